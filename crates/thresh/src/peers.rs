//! Starts one node of a job whose addresses the user has listed with `--peers`.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use thresh_cluster::{BEFORE_READER, Client, Config, Declared, DiskRoom, Outcome};
use thresh_files::{Access, Mark, NodeFiles};
use thresh_transport::{Endpoint, Secret};

use crate::args::{Job, peer_list};
use crate::discard::Cleanup;
use crate::end::End;
use crate::exit::Transient;
use crate::finished::FinishedJobs;
use crate::lock::{FolderLock, TIME_TO_DIE};
use crate::node::{self, PlatformHook, StandaloneNode};
use crate::resources::Resources;
use crate::resume::{self, Attempt};
use crate::sick_disk::SickDisk;
use crate::state::{PEERS, StateDir, unless_hung};
use crate::{input_size, inputs, machine, output, setup};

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
    let published = resume::own_result(job);
    let forfeited = output::check_for_resumed_job(job, published)?;
    // Without a folder, only the command can say what the secret is. The others must be enough for two copies.
    if let Some(secret_file) = job.cluster.secret_file.as_deref().filter(|_| peers.len() > 2)
        && let Some(disk) = SickDisk::find(&StateDir::path_of(job), Duration::from_secs(job.cluster.pause_limit))
    {
        return run_without_folder(job, (peers, node_id), secret_file, (published, forfeited), disk, hook);
    }
    let state = StateDir::of(job)?;
    let lock = state.lock(&job.assembly.out, Access::Shared)?;
    if job.assembly.force {
        end_run_with_other_reads(job, &state, &peers, node_id)?;
    }
    state.lock_node(node_id, TIME_TO_DIE)?;
    state.ensure_replaceable(&[PEERS])?;
    let secret_file = state.secret_file(job)?;
    let mark = identity(job, &peers);

    let mut attempt = Attempt::check(job, &state, mark, node_id..node_id + 1, peers.len(), &setup::host(job))?;
    if published.is_some() && !attempt.is_resuming() {
        // A finished result has been let pass for the sake of state that has turned out to be another job's.
        output::check_for_job(job)?;
    }
    let listener = listen_as_peer(&peers[node_id])?;
    let mut config = configure(job, (peers, node_id), attempt.inputs.clone(), mark)?;
    let finished_jobs = FinishedJobs::new(&state, mark, node_id);
    (config.forfeited, config.published, config.finished_jobs) = (forfeited, published, finished_jobs.list()?);
    attempt.doubt_streams_of_other_command(job, &mut config);

    if attempt.must_compare_pipes() {
        let work = format!("node {node_id} is comparing a pipe with its saved reads");
        node::keep_callers_waiting((&config, &listener, &secret_file), &work, || attempt.compare_pipes())?;
    }

    let cleanup = attempt.cleanup();
    let (_, pipes) = attempt.begin(&state)?;
    config.jobs_beside = resume::jobs_beside(job, &state, mark, node_id)?;
    config.unconfirmed_streams.extend(pipes.unread());
    config.disk_room = Some(room_for(&config, state.free_bytes()));
    state.write_peers(&config, node_id)?;
    // State that is kept is meant to be used again.
    let (shows_progress, finished_jobs) = (node_id == 0, (!job.cluster.keep_state).then_some(&finished_jobs));
    let node = StandaloneNode { config, node_id, state: &state, listener, secret_file, shows_progress, finished_jobs };
    let end = node.run(pipes, hook)?;
    cleanup.run(&state, &end.outcome, Some(&end));
    finished_jobs.inspect(|it| it.tidy(&state));
    drop(lock);
    if cleanup.removes_state(&end.outcome) {
        state.remove_if_unused();
    }
    end.into_result(job)
}

/// See [`crate::sick_disk`].
fn run_without_folder(
    job: &Job,
    (peers, node_id): (Vec<String>, usize),
    secret_file: &Path,
    (published, forfeited): (Option<u64>, Option<u64>),
    mut disk: SickDisk,
    hook: PlatformHook,
) -> Result<()> {
    let (inputs, pipes) =
        inputs::declare(job, &[], |_| false, &format!("{BEFORE_READER}{node_id}"), &setup::host(job))?;
    // What a pipe brings is compared with notes in the folder.
    ensure!(pipes.is_empty(), Transient(format!("{}; repair that disk, or choose another --state-dir", disk.trouble)));
    tracing::warn!("{}; this node only supplies its reads, and leaves the work to the others", disk.trouble);
    let _lock = FolderLock::take(&[&job.assembly.out], Access::Shared)?;
    let endpoint = Endpoint::new(&Secret::load_or_create(secret_file)?);
    let (mark, listener) = (identity(job, &peers), listen_as_peer(&peers[node_id])?);
    let saved =
        if disk.hangs() { None } else { unless_hung(job, || find_saved_state(job, mark, node_id, peers.len())) };
    let inputs = saved.as_ref().map_or(inputs, |(attempt, ..)| attempt.inputs.clone());
    let mut config = configure(job, (peers, node_id), inputs, mark)?;
    let (is_full, is_read) = (disk.is_full(), saved.is_some());
    let listing = if disk.hangs() { None } else { unless_hung(job, || list_folders(job, mark, node_id)) };
    let is_folder_unread = !is_read && listing.as_ref().is_none_or(|it| it.has_own);
    config.jobs_beside = listing.map(|it| it.beside).unwrap_or_default();
    if let Some((attempt, files, finished_jobs)) = saved {
        (config.published, config.finished_jobs) = (published, finished_jobs);
        attempt.doubt_streams_of_other_command(job, &mut config);
        disk.read_from(files);
    }
    let disk_room = is_full.then(|| room_for(&config, 0));
    let spill_dir = StateDir::path_of(job);
    let config =
        Config { node: node_id, spill_dir, forfeited, lacks_folder: true, is_folder_unread, disk_room, ..config };
    let (runtime, endpoint) = (node::runtime_for(&config)?, Arc::new(endpoint.for_links(config.workload(0).links)));
    let threads = config.threads;
    let (node, outcome) =
        runtime.block_on(node::run_on(Arc::new(disk), config, listener, endpoint, hook, |_| (), |_, _| false))?;
    let end = End::of(&node, (node_id, threads), outcome);
    if matches!(end.outcome, Outcome::Published(_)) && !job.cluster.keep_state {
        let cleared = if is_full {
            clear_full_disk(job, mark, &end, node_id, is_read && end.was_read_whole)
        } else {
            Err(anyhow!("its disk is sick"))
        };
        let place = StateDir::path_of(job);
        cleared.unwrap_or_else(|error| tracing::warn!("nothing in {} is cleared away: {error:#}", place.display()));
    }
    end.into_result(job)
}

/// Gives the folder that this command would resume on a sound disk, and the node's records of finished jobs. It gives
/// `None` if there is none, or it cannot be read.
fn find_saved_state(job: &Job, mark: Mark, node_id: usize, nodes: usize) -> Option<(Attempt, NodeFiles, Vec<u64>)> {
    let state = StateDir::existing(job)?;
    let attempt = Attempt::check(job, &state, mark, node_id..node_id + 1, nodes, &setup::host(job)).ok()?;
    let folder = attempt.resumed_folder().filter(|it| it.saved_job().is_ok())?;
    let (files, finished_jobs) = (folder.open_to_read().ok()?, FinishedJobs::new(&state, mark, node_id).list().ok()?);
    let can_be_opened = files.list().ok()?.iter().all(|name| files.open(name).is_ok());
    can_be_opened.then_some((attempt, files, finished_jobs))
}

/// Which folders of the job a sick disk has.
#[derive(Default)]
struct Listing {
    has_own: bool,
    /// See [`Config::jobs_beside`].
    beside: BTreeMap<(u64, usize), String>,
}

/// It gives `None` if the disk cannot even be listed.
fn list_folders(job: &Job, mark: Mark, node_id: usize) -> Option<Listing> {
    let Some(state) = StateDir::existing(job) else {
        return matches!(StateDir::path_of(job).try_exists(), Ok(false)).then(Listing::default);
    };
    let has_own = !resume::candidates(&state, node_id, mark, resume::command_digest(job).ok()?).ok()?.is_empty();
    Some(Listing { has_own, beside: resume::jobs_beside(job, &state, mark, node_id).ok()? })
}

/// Deleting takes no room. Only the manifests say which folders are of the job that has succeeded. A folder that the job
/// has not read may hold acknowledged reads that it has forgotten.
fn clear_full_disk(job: &Job, mark: Mark, end: &End, node_id: usize, is_read: bool) -> Result<()> {
    let Some(state) = StateDir::existing(job) else { return Ok(()) };
    if !is_read {
        let folder = state.node(node_id);
        ensure!(
            !(folder.saved_job()?.is_some_and(|it| end.may_have_forgotten(&it)) && folder.has_saved_reads()?),
            "{} could not be read at the start, and may hold other reads of a stream; remove it if they are not needed",
            folder.path().display()
        );
    }
    let (command, lock) = (resume::command_digest(job)?, state.lock(&job.assembly.out, Access::Shared)?);
    let cleanup = Cleanup { mark, command, id: None, keep_state: false, is_resuming: true, replaces_others: false };
    cleanup.run(&state, &end.outcome, Some(end));
    drop(lock);
    state.remove_if_unused();
    Ok(())
}

/// The addresses are left out, so that a job can be resumed after a host has been replaced.
fn identity(job: &Job, peers: &[String]) -> Mark {
    resume::identity(job, &[b"peers", &peers.len().to_le_bytes()])
}

fn configure(job: &Job, (peers, node_id): (Vec<String>, usize), inputs: Vec<Declared>, mark: Mark) -> Result<Config> {
    let neighbours = peers.iter().filter(|peer| host_of(peer) == host_of(&peers[node_id])).count();
    let resources = Resources::of_one_node(job, machine::cores() / neighbours, neighbours)?;
    setup::configure(job, peers, inputs, mark.job, &resources)
}

fn room_for(config: &Config, free_bytes: u64) -> DiskRoom {
    DiskRoom { free_bytes, packed_per_byte: input_size::packed_per_byte(&config.inputs) }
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
