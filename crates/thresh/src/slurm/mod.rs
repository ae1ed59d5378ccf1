//! Makes the tasks of one `srun` the nodes of one job.
//!
//! They meet in `OUT/state`, which also holds the secret. Their saved batches go to node-local scratch.

mod flags;
mod meeting;
mod step;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use anyhow::{Context, Result, ensure};
use thresh_cluster::{Config, Declared, Outcome};

use self::meeting::{Card, Meeting, Roster};
pub use self::step::Step;
use crate::args::Job;
use crate::client::pipes::Pipes;
use crate::member::{self, Member};
use crate::setup::Share;
use crate::state::{PEERS, STATE, StateDir};
use crate::{Refit, inputs, machine, output, setup};

/// Names the council whose log is in a node's folder.
const LINEAGE: &str = "lineage.json";

/// One of the tasks of `srun`.
pub fn run(job: &Job, step: &Step, refit: Refit) -> Result<()> {
    job.assembly.options()?;
    output::check(&job.assembly, job.cluster.serve)?;
    let shared = StateDir::create(&job.assembly.out.join(STATE))?;
    let state = job.cluster.state_dir.as_deref().map_or_else(|| scratch(&shared.0), StateDir::create)?;
    let _claim = state.claim_for(step.task, &job.assembly.out)?;
    let own = StateDir(state.node(step.task));
    let inputs = admit(job, step, &state)?;

    let host = job.cluster.address.clone().unwrap_or_else(|| step.address());
    let listener = member::listen(&host, 0).with_context(|| format!("cannot listen on {host}; check --address"))?;
    let card = Card { address: format!("{host}:{}", listener.local_addr()?.port()), lineage: own.read_json(LINEAGE) };
    let secret_file = setup::secret_file(job, &shared)?;
    let secret = std::fs::read(&secret_file)?;
    let meeting = Meeting::new(&shared, step, job.cluster.pause_limit)?;
    let Some(roster) = meeting.attend(&card)? else {
        tracing::warn!("task {} has started too late, and the job goes on without it", step.task);
        return Ok(());
    };
    output::prepare(&job.assembly, job.cluster.serve)?;
    StateDir::create(&own.0)?.note_inputs(&inputs)?;
    own.write_json(LINEAGE, &roster.lineage)?;
    let shows_progress = roster.first_present() == step.task;
    let warning = shows_progress.then(|| flags::warn_if_missing(step));
    if shows_progress {
        shared.write(PEERS, &roster.peers.join("\n"))?;
        tracing::info!("tasks keep their state in {}", state.0.display());
    }

    let config = configure(job, step, roster, inputs, &secret)?;
    let member = Member { config, node_id: step.task, state, listener, secret_file, shows_progress };
    let outcome = member.serve(job, Pipes::default(), refit)?;
    meeting.clear();
    if !job.cluster.keep_state && !matches!(outcome, Outcome::Failed(_)) {
        shared.remove_if_unused();
    }
    // A short job, such as a first trial of a script, can end before a busy controller has answered.
    drop(warning.map(JoinHandle::join));
    member::conclude(outcome)
}

/// Looks at the inputs, discards this task's saved batches of others if forced to, and makes sure that there is room.
fn admit(job: &Job, step: &Step, state: &StateDir) -> Result<Vec<Declared>> {
    let earlier = StateDir(state.node(step.task)).first_inputs();
    let (inputs, pipes) = inputs::declare(job, earlier.as_deref().unwrap_or_default(), "")?;
    inputs::ensure_any(&inputs)?;
    ensure!(
        pipes.is_empty(),
        "the tasks of srun cannot share a pipe; use --stream NAME, and `thresh submit` the reads"
    );
    if job.assembly.force && earlier.is_some_and(|earlier| !inputs::are_same(&earlier, &inputs)) {
        state.remove_nodes(step.task..step.task + 1);
    }
    state.ensure_room(&inputs, step.tasks_here, step.tasks)?;
    Ok(inputs)
}

/// The lineage is part of the job's identity, so that a new council ignores the logs of an earlier one.
fn configure(job: &Job, step: &Step, roster: Roster, inputs: Vec<Declared>, secret: &[u8]) -> Result<Config> {
    let identity = [secret, &roster.lineage.to_le_bytes()].concat();
    let share = Share { cores: step.cores.min(machine::cores()), ..Share::among(step.tasks_here) };
    let mut config = setup::configure(job, roster.peers, inputs, &identity, share)?;
    config.location.host = job.cluster.host.clone().unwrap_or_else(|| step.node_name.clone());
    tracing::debug!("task {} has {} threads and {} MiB", step.task, config.threads, config.memory >> 20);
    Ok(config)
}

/// A folder on this machine's own disk, named so that a later attempt at the same output finds it again.
fn scratch(shared: &Path) -> Result<StateDir> {
    let user = rustix::process::getuid().as_raw();
    let root = std::env::var_os("SLURM_TMPDIR").map_or_else(std::env::temp_dir, PathBuf::from);
    let output = xxhash_rust::xxh3::xxh3_64(shared.as_os_str().as_encoded_bytes());
    let state = StateDir::create(&root.join(format!("thresh-{user}-{output:016x}")))?;
    // Anyone can foresee the name, and make the folder first.
    let folder = state.0.symlink_metadata()?;
    let is_private = folder.is_dir() && folder.uid() == user && folder.mode() & 0o077 == 0;
    ensure!(is_private, "{} is not yours alone; choose another place with --state-dir", state.0.display());
    Ok(state)
}
