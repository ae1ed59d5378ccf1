//! Starts one node of a job whose addresses the user has listed with `--peers`.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use thresh_cluster::Client;
use thresh_files::Access;
use thresh_transport::{Endpoint, Secret};

use crate::args::{Job, peer_list};
use crate::finished::FinishedJobs;
use crate::lock::TIME_TO_DIE;
use crate::node::{self, PlatformHook, StandaloneNode};
use crate::resources::Resources;
use crate::resume::{self, Attempt};
use crate::state::{PEERS, StateDir};
use crate::{machine, output, setup};

/// Runs the node until the job ends.
pub fn run(job: &Job, hook: PlatformHook) -> Result<()> {
    ensure!(
        job.cluster.job_name.is_some(),
        "--peers needs --job-name, since two samples can have the same command line; give all nodes of this job one \
         name that no other job has, such as the sample's"
    );
    let peers = peer_list(job.cluster.peers.as_deref().unwrap_or_default())?;
    let node_id = job.cluster.rank.filter(|&node_id| node_id < peers.len());
    let node_id = node_id.with_context(|| format!("--rank must be below {}, the number of peers", peers.len()))?;
    let forfeited = output::check_for_job(job)?;
    let state = StateDir::of(job)?;
    let lock = state.lock(&job.assembly.out, Access::Shared)?;
    if job.assembly.force {
        end_run_with_other_reads(job, &state, &peers, node_id)?;
    }
    state.lock_node(node_id, TIME_TO_DIE)?;
    state.ensure_replaceable(&[PEERS])?;
    let secret_file = state.secret_file(job)?;
    // The addresses are left out, so that a job can be resumed after a host has been replaced.
    let mark =
        resume::identity(job, &[b"peers", &thresh_files::read_secret(&secret_file)?, &peers.len().to_le_bytes()]);

    let attempt = Attempt::check(job, &state, mark, node_id..node_id + 1, peers.len(), &setup::host(job))?;
    let listener = listen_as_peer(&peers[node_id])?;
    let neighbours = peers.iter().filter(|peer| host_of(peer) == host_of(&peers[node_id])).count();
    state.ensure_room(&attempt.inputs, 1, peers.len())?;
    let resources = Resources::of_one_node(job, machine::cores() / neighbours, neighbours)?;
    let mut config = setup::configure(job, peers, attempt.inputs.clone(), mark.job, &resources)?;
    let finished_jobs = FinishedJobs::new(&state, mark, node_id);
    (config.forfeited, config.finished_jobs) = (forfeited, finished_jobs.list()?);
    attempt.doubt_streams_of_other_command(job, &mut config);

    let cleanup = attempt.cleanup();
    let (_, pipes) = attempt.begin(&state)?;
    config.unconfirmed_streams.extend(pipes.unread());
    state.write_peers(&config.spec)?;
    // State that is kept is meant to be used again.
    let (shows_progress, finished_jobs) = (node_id == 0, (!job.cluster.keep_state).then_some(&finished_jobs));
    let node = StandaloneNode { config, node_id, state: &state, listener, secret_file, shows_progress, finished_jobs };
    let (outcome, job_id) = node.run(pipes, hook)?;
    cleanup.run(&state, &outcome, job_id);
    finished_jobs.inspect(|it| it.tidy(&state));
    drop(lock);
    if cleanup.removes_state(&outcome) {
        state.remove_if_unused();
    }
    node::into_result(job, outcome)
}

/// A forced run takes forced commands on other hosts for restarts of its nodes, and they would succeed with its contigs. So
/// if it still runs this node, with other reads, it is made to fail.
fn end_run_with_other_reads(job: &Job, state: &StateDir, peers: &[String], node_id: usize) -> Result<()> {
    let is_running = state.lock_node(node_id, Duration::ZERO).is_err();
    if is_running && resume::names_other_reads(job, state, node_id, &setup::host(job))? {
        let endpoint = Arc::new(Endpoint::new(&Secret::load(&state.secret_file(job)?)?));
        let client = Client::new(endpoint, job.cluster.job_name.as_deref(), peers, Duration::ZERO);
        let out = std::path::absolute(&job.assembly.out)?;
        ensure!(
            !machine::runtime(1)?.block_on(client.supersede(node_id, out)),
            "node {node_id} was still running with other reads, and its job has been told to end; once it has, run the \
             command again on every host"
        );
    }
    Ok(())
}

fn listen_as_peer(address: &str) -> Result<TcpListener> {
    let (host, port) = address.rsplit_once(':').expect("peers have ports");
    ensure!(port != "0", "the peer `{address}` needs a fixed port");
    node::listen(host, port.parse()?)
        .with_context(|| format!("cannot listen on {address}; check --rank, or choose another port"))
}

fn host_of(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _)| host)
}
