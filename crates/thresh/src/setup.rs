//! Turns the command line into a node's configuration.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use thresh_cluster::{Config, Declared, JobSpec, Location, SourceKind};
use thresh_exchange::Routing;
use thresh_files::FirstOut;

use crate::args::Job;
use crate::host::machine;
use crate::output;
use crate::output::receipt::Receipt;
use crate::process::memory;
use crate::sizing::pipe_memory::PipeMemory;
use crate::sizing::resources::{NODES_FOR_A_STREAM, Resources};

/// Work stealing is used from this many batches for each node. With fewer, its messages cost more time than it saves.
const WORK_STEALING_FROM_BATCHES: usize = 64;
const SEND_BUFFER_RANGE: std::ops::RangeInclusive<u64> = 4 << 10..=1 << 30;

/// The name of this machine. Copies of a batch go to nodes that differ in it.
pub fn host(job: &Job) -> String {
    job.cluster.host.clone().unwrap_or_else(machine::host_name)
}

/// The configuration that all nodes on this machine have in common. Each fills in its own number, incarnation and
/// folder. A node ignores whatever it finds on disk or hears that has another `job_id`.
pub fn configure(
    job: &Job,
    peers: Vec<String>,
    inputs: Vec<Declared>,
    job_id: u64,
    resources: &Resources,
) -> Result<Config> {
    let cluster = &job.cluster;
    ensure!(
        cluster.send_buffer.is_none_or(|bytes| SEND_BUFFER_RANGE.contains(&bytes)),
        "--send-buffer must be from 4K to 1G"
    );
    ensure!(
        cluster.stream.is_empty() || peers.len() >= NODES_FOR_A_STREAM,
        "--stream needs two nodes, since a batch is acknowledged only once two hold it; use more nodes"
    );
    // A name is part of the job's identity, so a named command finds no other sample's state.
    let are_streams_confirmed = cluster.use_saved_pipes || cluster.job_name.is_some();
    let files = inputs.iter().filter(|input| input.kind != SourceKind::Stream).map(|it| it.files().map(PathBuf::from));
    let input_warnings = crate::inputs::warn_of_overlooked_mates(&job.assembly, files);
    let gone = cluster.gone.clone().unwrap_or_default();
    ensure!(
        gone.iter().all(|&node| node < peers.len()),
        "--gone takes ranks below {}, the number of nodes",
        peers.len()
    );
    let mut config = Config {
        job_id,
        finished_jobs: Vec::new(),
        jobs_beside: Default::default(),
        spec: spec(job, peers)?,
        node: 0,
        incarnation: 0,
        late_address: None,
        pipe_checksums: Default::default(),
        is_first_process: false,
        lacks_folder: false,
        is_folder_unread: false,
        disk_room: None,
        gone,
        location: Location { host: host(job), rack: cluster.rack.clone() },
        writes_steps: cluster.steps,
        request: output::request(job)?,
        inputs,
        input_warnings,
        unconfirmed_streams: if are_streams_confirmed { Vec::new() } else { cluster.stream.clone() },
        has_lost_record: false,
        means_saved_streams: cluster.use_saved_pipes,
        out: std::path::absolute(&job.assembly.out)?,
        first_out: FirstOut::of(&job.assembly.out).ok(),
        objection: None,
        may_lack_genomes: false,
        real_out: thresh_cluster::out_digest(
            &job.assembly.out.canonicalize().unwrap_or_else(|_| job.assembly.out.clone()),
        ),
        streams_of_results: if cluster.peers.is_some() { Receipt::streams_named_by(job) } else { Default::default() },
        resumed: None,
        force: job.assembly.force,
        forfeited: None,
        published: None,
        spill_dir: PathBuf::new(),
        overflow_dir: None,
        cram_reference: job.assembly.cram_reference().map(PathBuf::from),
        threads: 0,
        memory: 0,
        send_budget: 0,
        pause_limit: Duration::from_secs(cluster.pause_limit),
    };
    let pipes = PipeMemory::of(job, &config.inputs);
    resources.assign(&mut config, cluster.send_buffer, &pipes)?;
    resources.log(&config);
    memory::limit_reading(&config);
    Ok(config)
}

/// What the nodes at these addresses must agree on.
pub fn spec(job: &Job, peers: Vec<String>) -> Result<JobSpec> {
    let cluster = &job.cluster;
    Ok(JobSpec {
        job_name: cluster.job_name.clone(),
        run_id: cluster.run_id.clone(),
        keep_state: cluster.keep_state,
        options: job.options()?,
        task: job.task.clone(),
        peers,
        own_inputs: cluster.peers.is_some(),
        allows_overlaps: cluster.allow_overlaps,
        serve: cluster.serve,
        parts: cluster.parts,
        most_copies: cluster.copies.into(),
        routing: if cluster.relay { Routing::TwoHop } else { Routing::Auto },
        regroups: cluster.regroup,
        group_shards: None,
        most_gathered_bytes: None,
        work_stealing_from: WORK_STEALING_FROM_BATCHES,
    })
}
