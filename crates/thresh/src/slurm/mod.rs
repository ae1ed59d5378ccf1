//! Makes the tasks of one `srun` the nodes of one job.
//!
//! They meet in `OUT/state`, which also holds the secret. Their saved batches go to node-local scratch.

mod flags;
mod rendezvous;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use thresh_cluster::{Config, Declared, SourceKind};

use self::rendezvous::{PeerList, Registration, Rendezvous};
use crate::args::Job;
use crate::node::{self, PlatformHook, StandaloneNode};
use crate::resources::Resources;
use crate::resume::{self, Attempt};
use crate::slurm_step::Step;
use crate::state::{PEERS, STATE, StateDir, read_json};
use crate::{machine, output, setup};

/// The file in a node's folder that says which series of attempts its state belongs to.
const LINEAGE: &str = "lineage.json";

/// Runs this task's node until the job ends.
pub fn run(job: &Job, step: &Step, hook: PlatformHook) -> Result<()> {
    let forfeited = output::check_for_job(job)?;
    let shared = StateDir::create(&job.assembly.out.join(STATE))?;
    let state = job.cluster.state_dir.as_deref().map_or_else(|| scratch(shared.path()), StateDir::create)?;
    let _lock = state.lock_for(step.task, &job.assembly.out)?;
    shared.ensure_replaceable(&[PEERS])?;
    // The secret is left out, since it goes with OUT, while the hosts' scratch folders may stay behind.
    let mark = resume::identity(job, &[b"slurm", shared.path().as_os_str().as_encoded_bytes()]);
    let host_name = job.cluster.host.clone().unwrap_or_else(|| step.node_name.clone());
    let attempt = Attempt::check(job, &state, mark, step.task..step.task + 1, step.tasks, &host_name)?;
    ensure!(
        !attempt.has_pipes(),
        "the tasks of srun cannot share a pipe; use --stream NAME, and `thresh submit` the reads"
    );
    state.ensure_room(&attempt.inputs, step.tasks_here, step.tasks)?;
    let (inputs, own) = (attempt.inputs.clone(), state.node(step.task));
    let lineage = read_json(own.path(), LINEAGE).filter(|_| attempt.is_resuming());

    let host = job.cluster.address.clone().unwrap_or_else(|| step.address());
    let listener = node::listen(&host, 0).with_context(|| format!("cannot listen on {host}; check --address"))?;
    let registration = Registration { address: format!("{host}:{}", listener.local_addr()?.port()), lineage };
    let secret_file = shared.secret_file(job)?;
    let secret = thresh_files::read_secret(&secret_file)?;
    let rendezvous = Rendezvous::new(&shared, mark, step, job.cluster.pause_limit)?;
    let Some(list) = rendezvous.join(&registration, inputs.iter().any(|input| input.kind == SourceKind::Stream))?
    else {
        tracing::warn!("task {} has started too late, and the job goes on without it", step.task);
        return Ok(());
    };
    let cleanup = attempt.cleanup();
    let (_, no_pipes) = attempt.begin(&state)?;
    own.write_json(LINEAGE, &list.lineage)?;
    let shows_progress = list.first_present() == step.task;
    let warning = shows_progress.then(|| flags::warn_if_missing(step));

    let mut config = configure(job, step, list, inputs, &secret)?;
    config.location.host = host_name;
    config.forfeited = forfeited;
    if shows_progress {
        shared.write_peers(&config.spec)?;
        tracing::info!("tasks keep their state in {}", state.path().display());
    }
    let node = StandaloneNode { config, node_id: step.task, state, cleanup, listener, secret_file, shows_progress };
    let outcome = node.run(no_pipes, hook)?;
    rendezvous.clear();
    if cleanup.removes_state(&outcome) {
        shared.remove_if_unused();
    }
    // A short job, such as a first trial of a script, can end before a busy controller has answered.
    drop(warning.map(JoinHandle::join));
    node::into_result(job, outcome)
}

/// The lineage is part of the job's identity, so that a job that starts afresh ignores the manifests of an earlier one.
fn configure(job: &Job, step: &Step, list: PeerList, inputs: Vec<Declared>, secret: &[u8]) -> Result<Config> {
    let identity = xxhash_rust::xxh3::xxh3_64_with_seed(secret, list.lineage ^ step.tasks as u64);
    let resources = Resources::of_one_node(job, step.cores.min(machine::cores()), step.tasks_here)?;
    let config = setup::configure(job, list.peers, inputs, identity, &resources)?;
    tracing::debug!("task {} has {} threads and {} MiB", step.task, config.threads, config.memory >> 20);
    Ok(config)
}

/// A folder on this machine's own disk, named so that a later attempt at the same output finds it again.
fn scratch(shared: &Path) -> Result<StateDir> {
    let user = rustix::process::getuid().as_raw();
    let root = std::env::var_os("SLURM_TMPDIR").map_or_else(std::env::temp_dir, PathBuf::from);
    let output = xxhash_rust::xxh3::xxh3_64(shared.as_os_str().as_encoded_bytes());
    let state = StateDir::create(&root.join(format!("thresh-{user}-{output:016x}")))?;
    // Another user could predict the name and make the folder first, in order to read what is saved there.
    let folder = state.path().symlink_metadata()?;
    let is_private = folder.is_dir() && folder.uid() == user && folder.mode() & 0o077 == 0;
    ensure!(is_private, "{} is not yours alone; choose another place with --state-dir", state.path().display());
    Ok(state)
}
