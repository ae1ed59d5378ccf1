//! Starts one node of a job whose addresses the user has listed with `--peers`.

use std::collections::BTreeMap;
use std::net::{TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use thresh_cluster::{BEFORE_READER, Client, Config, DiskRoom, Outcome};
use thresh_files::{Access, NodeFiles};
use thresh_transport::{Endpoint, Secret};

use super::node;
use super::node::{PlatformHook, StandaloneNode};
use crate::args::{Job, peer_list};
use crate::client::pipes::Pipes;
use crate::host::machine;
use crate::output::end::End;
use crate::record::{
    Attempt, Claims, Cleanup, Found, Identity, Launcher, NodeDisk, Refusal, Scope, Survey, jobs_beside, upgrade,
};
use crate::sizing::input_size;
use crate::sizing::resources::Resources;
use crate::state::lock::{FolderLock, TIME_TO_DIE};
use crate::state::sick_disk::SickDisk;
use crate::state::{PEERS, SECRET, StateDir, unless_hung};
use crate::{inputs, output, setup};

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
    let claims = Claims::on_out(job, &Launcher::Peers, Scope::Node(node_id), || existing_state(job))?;
    if peers.len() > 1
        && let Some(secret_file) = &known_secret(job)
        && let Some(disk) = SickDisk::find(&StateDir::path_of(job), Duration::from_secs(job.cluster.pause_limit))
    {
        return run_without_folder(job, (peers, node_id), secret_file, claims, disk, hook);
    }
    let state = StateDir::of(job)?;
    let lock = state.lock(&job.assembly.out, Access::Shared)?;
    if job.assembly.force {
        end_run_with_other_reads(job, &state, &peers, node_id)?;
    }
    upgrade::run(job, Launcher::Peers, &state, Some(node_id))?;
    let node_lock = state.lock_node(node_id, TIME_TO_DIE)?;
    state.ensure_replaceable(&[PEERS])?;
    let secret_file = state.secret_file(job)?;

    let survey = Survey::take(job, &state, Launcher::Peers, Scope::Node(node_id))?;
    let mut attempt = survey.attempt(peers.len(), &setup::host(job))?;
    let (listener, resources) = (listen_as_peer(&peers, node_id)?, resources(job, &peers, node_id)?);
    let config = attempt.configure(job, claims, peers, &resources)?;
    let mut config = Config { node: node_id, finished_jobs: survey.finished_jobs(), ..config };
    compare_pipes(&mut attempt.pipes, &config, &listener, &secret_file)?;

    attempt.begin(&state, node_id)?;
    let (cleanup, disk) = (attempt.cleanup(), NodeDisk::open(&state, &attempt.placement, node_id)?);
    config.jobs_beside = jobs_beside(&cleanup.identity, &state, (node_id, attempt.resumed.as_ref()))?;
    config.unconfirmed_streams.extend(attempt.pipes.unread());
    config.disk_room = Some(room_for(&config, Some(&state)));
    let listing_lock = state.write_peers(&config, &config.spec.peers, node_id)?;
    let folder = disk.folder.clone();
    let node = StandaloneNode { config, disk, listener, secret_file, shows_progress: node_id == 0 };
    let end = node.run(attempt.pipes, hook)?;
    cleanup.run(&state, &end.outcome, Some(&end));
    // It has waited in vain for peers that have seen the job end. Another sample's command would look the same, so it does not succeed.
    let is_over = matches!(end.outcome, Outcome::Refused(_))
        && claims.published.is_some_and(|it| !thresh_files::out::is_serving(&job.assembly.out, it))
        && output::check_result(job).is_ok();
    if is_over {
        cleanup.give_up_finished(&folder).unwrap_or_else(|error| tracing::warn!("{error:#}"));
    }
    drop((listing_lock, node_lock, lock));
    if is_over || cleanup.removes_state(&end.outcome) {
        state.remove_if_unused();
    }
    end.into_result(job)
}

/// The file of the job's secret, if nothing has to be written in the state folder to get that.
fn known_secret(job: &Job) -> Option<PathBuf> {
    // A node without its folder gives up no earlier job, which may be what fills the disk.
    let may_make_room =
        || job.assembly.force && existing_state(job).is_some_and(|it| it.folders().is_ok_and(|it| !it.is_empty()));
    let in_state = || {
        Some(StateDir::path_of(job).join(SECRET))
            .filter(|it| unless_hung(job, || Secret::load(it).is_ok() && !may_make_room()))
    };
    job.cluster.secret_file.clone().or_else(in_state)
}

fn compare_pipes(pipes: &mut Pipes, config: &Config, listener: &TcpListener, secret_file: &Path) -> Result<()> {
    if !pipes.must_be_compared() {
        return Ok(());
    }
    let work = format!("node {} is comparing a pipe with its saved reads", config.node);
    node::keep_callers_waiting((config, listener, secret_file), &work, || pipes.compare(true))
}

fn existing_state(job: &Job) -> Option<StateDir> {
    StateDir::existing(&StateDir::path_of(job))
}

/// See [`crate::state::sick_disk`].
fn run_without_folder(
    job: &Job,
    (peers, node_id): (Vec<String>, usize),
    secret_file: &Path,
    claims: Claims,
    mut disk: SickDisk,
    hook: PlatformHook,
) -> Result<()> {
    let (inputs, pipes) =
        inputs::declare(job, &[], |_| false, &format!("{BEFORE_READER}{node_id}"), &setup::host(job))?;
    tracing::warn!("{}; this node only supplies its reads, and leaves the work to the others", disk.trouble);
    let _lock = FolderLock::take(&[&job.assembly.out], Access::Shared)?;
    let endpoint = Endpoint::new(&Secret::load_or_create(secret_file)?);
    let (identity, listener) = (Identity::of(job, Launcher::Peers)?, listen_as_peer(&peers, node_id)?);
    let listing = if disk.hangs() { None } else { unless_hung(job, || list_folders(job, &identity, node_id)) };
    let saved = if disk.hangs() {
        None
    } else {
        unless_hung(job, || find_saved_state(job, node_id, peers.len())).transpose()?
    };
    let (is_full, is_read, resources) = (disk.is_full(), saved.is_some(), resources(job, &peers, node_id)?);
    let is_folder_unread = !is_read && listing.as_ref().is_none_or(|it| it.has_own);
    let (mut config, mut pipes) = match saved {
        Some((attempt, files, finished_jobs)) => {
            disk.read_from(files);
            (Config { finished_jobs, ..attempt.configure(job, claims, peers, &resources)? }, attempt.pipes)
        }
        None => {
            // A spool that cannot be written is done without, but one that hangs would hold the pipe up.
            let spools = if disk.hangs() { std::env::temp_dir() } else { StateDir::path_of(job) };
            let config = Config { forfeited: claims.forfeited, ..setup::configure(job, peers, inputs, 0, &resources)? };
            (config, Pipes::new(pipes, &spools, job.cluster.use_saved_pipes))
        }
    };
    config.jobs_beside = listing.map(|it| it.beside).unwrap_or_default();
    let disk_room = is_full.then(|| room_for(&config, None));
    let spill_dir = StateDir::path_of(job);
    let mut config = Config { node: node_id, spill_dir, lacks_folder: true, is_folder_unread, disk_room, ..config };
    compare_pipes(&mut pipes, &config, &listener, secret_file)?;
    config.unconfirmed_streams.extend(pipes.unread());
    let (runtime, endpoint) = (node::runtime_for(&config)?, Arc::new(endpoint));
    let (config, client) = node::client_beside(config, &endpoint);
    let (threads, mut ended) = (config.threads, None);
    let outcome = runtime.block_on(pipes.feed_beside(&client, async {
        let (disk, folder) = (Arc::new(disk), StateDir::path_of(job));
        let (node, outcome) =
            node::run_on((disk, &folder), config, listener, endpoint, hook, |_| (), |_, _| false).await?;
        ended = Some(node);
        Ok(outcome)
    }))?;
    let end = End::of(&ended.expect("only the node gives an outcome"), (node_id, threads), outcome);
    if matches!(end.outcome, Outcome::Published(_)) && !job.cluster.keep_state {
        let cleared = if is_full {
            clear_full_disk(job, identity, &end, is_read && end.was_read_whole)
        } else {
            Err(anyhow!("its disk is sick"))
        };
        let place = StateDir::path_of(job);
        cleared.unwrap_or_else(|error| tracing::warn!("nothing in {} is cleared away: {error:#}", place.display()));
    }
    end.into_result(job)
}

/// Gives the folder that this command would resume on a sound disk, and the node's records of finished jobs. It gives
/// `None` if there is none, or it cannot be read, and fails if it speaks against the command.
fn find_saved_state(job: &Job, node_id: usize, nodes: usize) -> Option<Result<(Attempt, NodeFiles, Vec<u64>)>> {
    let state = existing_state(job)?;
    let survey = Survey::take(job, &state, Launcher::Peers, Scope::Node(node_id)).ok()?;
    let attempt = match survey.attempt(nodes, &setup::host(job)) {
        Err(error) if error.is::<Refusal>() => return Some(Err(error)),
        attempt => attempt.ok()?,
    };
    let files = attempt.resumed.as_ref()?.folders.first()?.open_to_read().ok()?;
    let can_be_opened = files.list().ok()?.iter().all(|name| files.open(name).is_ok());
    can_be_opened.then(|| Ok((attempt, files, survey.finished_jobs())))
}

/// Which folders of the job a sick disk has.
#[derive(Default)]
struct Listing {
    has_own: bool,
    /// See [`Config::jobs_beside`].
    beside: BTreeMap<(u64, usize), thresh_cluster::FolderBeside>,
}

/// It gives `None` if the disk cannot even be listed.
fn list_folders(job: &Job, identity: &Identity, node_id: usize) -> Option<Listing> {
    let Some(state) = existing_state(job) else {
        return matches!(StateDir::path_of(job).try_exists(), Ok(false)).then(Listing::default);
    };
    let survey = Survey::take(job, &state, Launcher::Peers, Scope::Node(node_id)).ok()?;
    let beside = jobs_beside(identity, &state, (node_id, survey.meant())).ok()?;
    Some(Listing { has_own: survey.meant().is_some() || state.has_old_folders().ok()?, beside })
}

/// Deleting takes no room. Only the manifests say which folders are of the job that has succeeded. A folder that the job
/// has not read may hold acknowledged reads that it has forgotten.
fn clear_full_disk(job: &Job, identity: Identity, end: &End, is_read: bool) -> Result<()> {
    let Some(state) = existing_state(job) else { return Ok(()) };
    let locks = (state.lock(&job.assembly.out, Access::Shared)?, state.lock_node(end.node, Duration::ZERO)?);
    for found in Found::all(job, &identity, Some(&state), Scope::Node(end.node))?.iter().filter(|_| !is_read) {
        ensure!(
            !(found.has_batches && found.manifests.iter().any(|it| end.may_have_forgotten(it))),
            "{} could not be read at the start, and may hold other reads of a stream; remove it if they are not needed",
            found.path.display()
        );
    }
    Cleanup { identity, id: None, keep_state: false, is_resuming: true, earlier: None }.run(
        &state,
        &end.outcome,
        Some(end),
    );
    drop(locks);
    state.remove_if_unused();
    Ok(())
}

fn resources(job: &Job, peers: &[String], node_id: usize) -> Result<Resources> {
    let neighbours = peers.iter().filter(|peer| host_of(peer) == host_of(&peers[node_id])).count();
    Resources::of_one_node(job, machine::cores() / neighbours, neighbours)
}

/// There is no `state` folder if the disk is full.
fn room_for(config: &Config, state: Option<&StateDir>) -> DiskRoom {
    let free_bytes = state.map_or(0, StateDir::free_bytes);
    let filesystem = state.and_then(StateDir::filesystem).unwrap_or_else(thresh_files::unique_number);
    DiskRoom { free_bytes, filesystem, packed_per_byte: input_size::packed_per_byte(&config.inputs, config.threads) }
}

/// A forced run takes forced commands on other hosts for restarts of its nodes, and they would succeed with its contigs. So
/// if it still runs this node, with other reads, it is made to fail.
fn end_run_with_other_reads(job: &Job, state: &StateDir, peers: &[String], node_id: usize) -> Result<()> {
    let is_running = state.lock_node(node_id, Duration::ZERO).is_err();
    let survey = || Survey::take(job, state, Launcher::Peers, Scope::Node(node_id));
    if is_running && survey()?.names_other_reads(&setup::host(job))? {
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

/// A host often gives its own name a loopback address, though others reach it by that name. So the job is on one host only if all
/// names have one.
fn listen_as_peer(peers: &[String], node_id: usize) -> Result<TcpListener> {
    let address = &peers[node_id];
    let is_loopback = |peer: &String| peer.to_socket_addrs().is_ok_and(|mut all| all.all(|it| it.ip().is_loopback()));
    let (host, port) = address.rsplit_once(':').expect("peers have ports");
    ensure!(port != "0", "the peer `{address}` needs a fixed port");
    let is_one_host = is_loopback(address) && peers.iter().all(is_loopback);
    let listener = if is_one_host { thresh_transport::listen(address) } else { node::listen(host, port.parse()?) };
    listener.with_context(|| format!("cannot listen on {address}; check --rank, or choose another port"))
}

fn host_of(address: &str) -> Option<&str> {
    address.rsplit_once(':').map(|(host, _)| host)
}
