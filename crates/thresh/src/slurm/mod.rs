//! Makes the tasks of one `srun` the nodes of one job.
//!
//! They meet in `OUT/state`, which also holds the secret. Their saved batches go to node-local scratch.
//!
//! A job that is requeued may get other hosts, or the same in another order. So a task is not the node of its own number.
//! It claims a folder that its host has, and the list of peers numbers the nodes to match.

mod flags;
mod lineage;
pub mod namesakes;
mod peer_list;
mod rendezvous;

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread::JoinHandle;

use anyhow::{Context, Result, bail, ensure};
use thresh_files::Access;

use self::lineage::Lineages;
use self::peer_list::{Findings, Needs, PeerList, Registration};
use self::rendezvous::Rendezvous;
use crate::args::Job;
use crate::discard::Cleanup;
use crate::exit::Transient;
use crate::lock::FolderLock;
use crate::node::{self, PlatformHook, StandaloneNode};
use crate::resources::Resources;
use crate::resume::{self, Attempt};
use crate::slurm_step::Step;
use crate::state::{PEERS, STATE, StateDir, unless_hung};
use crate::{inputs, machine, output, setup};

/// Runs this task's node until the job ends.
pub fn run(job: &Job, step: &Step, hook: PlatformHook) -> Result<()> {
    let published = own_result(job);
    let forfeited = output::check_for_resumed_job(job, published)?;
    let (out, shared) = (&job.assembly.out, StateDir::create(&job.assembly.out.join(STATE))?);
    let state = own_state(job, &shared)?;
    let locks: [FolderLock; 2] = [shared.lock(out, Access::Shared)?, state.lock(out, Access::Shared)?];
    shared.ensure_replaceable(&[PEERS])?;
    let host_name = job.cluster.host.clone().unwrap_or_else(|| step.node_name.clone());
    let examine = |lineages: &Lineages| -> Result<_> {
        let found = lineages.choose_folder(step)?;
        let own = (step.task..step.task + 1, Vec::from_iter(found.clone()));
        let known = lineages.current().map_or(&[][..], |it| &it.inputs);
        let attempt = Attempt::check_with(job, &state, lineages.mark, own, known, step.tasks, &host_name)?;
        ensure!(
            !attempt.has_pipes(),
            "the tasks of srun cannot share a pipe; use --stream NAME, and `thresh submit` the reads"
        );
        Ok((found.filter(|_| attempt.is_resuming()), attempt))
    };
    let has_streams = !job.cluster.stream.is_empty();
    let lacks_files = job.assembly.paths()?.iter().any(|path| inputs::is_gone(path));
    let was_serving = job.cluster.serve && forfeited.is_some_and(|id| thresh_files::out::is_serving(out, id));
    let needs = Needs {
        tasks: step.tasks,
        has_streams,
        lacks_files,
        wants_saved_reads: lacks_files || has_streams && job.cluster.use_saved_pipes,
        may_have_published: published.is_some() || was_serving,
    };
    let (mut lineages, findings) = look_around(job, step, needs, &shared, &state)?;
    // Only the other tasks can tell whether a file that is gone has been saved.
    let examined = (lineages.current().is_some() || !lacks_files).then(|| examine(&lineages)).transpose()?;
    if published.is_some() && lineages.current().is_none() {
        // A finished result has been let pass for the sake of state that has turned out to be another job's.
        output::check_for_job(job)?;
    }
    examined.iter().try_for_each(|(_, it)| state.ensure_room(&it.inputs, step.tasks_here, step.tasks))?;
    // An earlier attempt has left its lineage in OUT, whatever has become of this host's disk. This one has yet to write it.
    let knows_no_job = lineages.current().is_none();

    let host = job.cluster.address.clone().unwrap_or_else(|| step.address());
    let listener = node::listen(&host, 0).with_context(|| format!("cannot listen on {host}; check --address"))?;
    let address = format!("{host}:{}", listener.local_addr()?.port());
    let disk = disk_name(job, step, &state);
    let claim = examined.as_ref().and_then(|(found, _)| found.as_ref()).map(lineage::claim).transpose()?;
    let registration = Registration { address, disk: disk.clone(), claim, findings };
    let secret_file = shared.secret_file(job)?;
    let rendezvous = Rendezvous::new(&shared, resume::identity(job, &[b"rendezvous"]), step, job.cluster.pause_limit)?;
    let list = rendezvous.join(&registration, |all| PeerList::of(all, lineages.current(), needs))?;
    if let Some(refusal) = &list.refusal {
        bail!("{refusal}");
    }
    // Whoever judges the job by the exit codes of its tasks must not hear of a success from one that knows of none.
    let place = list.tasks.get(&step.task).filter(|it| list.peers[it.node] == registration.address);
    let place = *place.ok_or_else(|| {
        Transient(format!(
            "task {} has started too late or a second time, and any others go on without it; if `thresh check` fails \
             once they have ended, run srun again",
            step.task
        ))
    })?;

    if published.is_some() && list.resumed.is_none() {
        output::check_for_job(job)?;
    }

    let home = list.resumed.as_ref().map_or(shared.path(), |it| Path::new(&it.home));
    let (found, mut attempt) = match examined {
        Some(examined) if home == lineages.home && (list.resumed.is_some() || !lacks_files) => examined,
        _ => {
            lineages = Lineages::of(job, list.resumed.clone(), &shared, &state)?;
            (None, examine(&lineages)?.1)
        }
    };

    let (node_id, mark) = (place.node, lineages.mark);
    resume::ensure_movable(&state.node(node_id), mark, job.assembly.force)?;
    let folder = lineages.folder_of(list.lineage, node_id)?.or(found.filter(|_| place.brings_folder));
    attempt.become_node(node_id, step.tasks, folder);
    let resources = Resources::of_one_node(job, step.cores.min(machine::cores()), step.tasks_here)?;
    let mut config = setup::configure(job, list.peers.clone(), attempt.inputs.clone(), mark.job, &resources)?;
    (config.location.host, config.forfeited, config.published) = (host_name, forfeited, published);
    config.is_first_process = knows_no_job && list.resumed.is_none();
    tracing::debug!("task {} has {} threads and {} MiB", step.task, config.threads, config.memory >> 20);

    let cleanup = Cleanup { is_resuming: list.resumed.is_some(), ..attempt.cleanup() };
    let (_, no_pipes) = attempt.begin(&state)?;
    if list.resumed.is_none() && !registration.findings.kept.is_empty() {
        lineages.supersede(&registration.findings.kept)?;
    }
    lineages.join(list.lineage, node_id, &disk, config.inputs.clone())?;
    let shows_progress = list.tasks.keys().next() == Some(&step.task);
    let warning = shows_progress.then(|| flags::warn_if_missing(step));
    // Each task writes the list, since any other may have died by now.
    shared.write_peers(&config, node_id)?;
    if shows_progress {
        tracing::info!("tasks keep their state in {}", state.path().display());
        list.loss.iter().for_each(|loss| tracing::warn!("{loss}"));
    }

    let node =
        StandaloneNode { config, node_id, state: &state, listener, secret_file, shows_progress, finished_jobs: None };
    let end = node.run(no_pipes, hook)?;
    if cleanup.removes_state(&end.outcome) {
        lineages.end(list.lineage);
    }
    cleanup.run(&state, &end.outcome, Some(&end));
    rendezvous.clear();
    drop(locks);
    if cleanup.removes_state(&end.outcome) {
        let other_home = (home != shared.path() && home.exists()).then(|| StateDir::create(home).ok()).flatten();
        [&state, &shared].into_iter().chain(&other_home).for_each(StateDir::remove_if_unused);
    }
    // A short job, such as a first trial of a script, can end before a busy controller has answered.
    drop(warning.map(JoinHandle::join));
    end.into_result(job)
}

/// Finds the command's own job or, if that has not begun, the one job that has kept the same reads on this host.
fn look_around<'a>(
    job: &Job,
    step: &Step,
    needs: Needs,
    shared: &StateDir,
    state: &'a StateDir,
) -> Result<(Lineages<'a>, Findings)> {
    let (mut lineages, mut findings) = (Lineages::open(job, shared.path(), state)?, Findings::default());
    if lineages.current().is_none() {
        findings.kept = lineages.kept(job, needs)?;
        let namesakes = [namesakes::of_srun(job)?, namesakes::local(job, shared)?, namesakes::local(job, state)?];
        let kept_elsewhere = || lineages.kept_elsewhere(job).filter(|_| needs.wants_saved_reads);
        findings.objection = namesakes.into_iter().flatten().next().or_else(kept_elsewhere);
    }
    if let [kept] = &findings.kept[..] {
        lineages = Lineages::of(job, Some(kept.clone()), shared, state)?;
    }
    if needs.has_streams || needs.lacks_files {
        findings.crowded = lineages.crowded(step)?;
    }
    Ok((lineages, findings))
}

/// See [`resume::own_result`]. A host that is new to the job has nothing to go by, and leaves it to the others.
fn own_result(job: &Job) -> Option<u64> {
    let shared = job.assembly.out.join(STATE);
    let found = resume::result_in_the_way(job).filter(|_| shared.is_dir())?;
    let state = own_state(job, &StateDir::create(&shared).ok()?).ok()?;
    unless_hung(job, || resume::has_published(job, &state, found)).unwrap_or(true).then_some(found)
}

fn own_state(job: &Job, shared: &StateDir) -> Result<StateDir> {
    unless_hung(job, || job.cluster.state_dir.as_deref().map_or_else(|| scratch(shared.path()), StateDir::create))
}

/// See [`Registration::disk`]. Slurm gives each job another `SLURM_TMPDIR`, and removes the last.
fn disk_name(job: &Job, step: &Step, state: &StateDir) -> String {
    let is_slurms = job.cluster.state_dir.is_none() && std::env::var_os("SLURM_TMPDIR").is_some();
    let path = if is_slurms { Path::new("") } else { state.path() };
    format!("{}+{:x}", step.node_name, xxhash_rust::xxh3::xxh3_64(path.as_os_str().as_encoded_bytes()))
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
