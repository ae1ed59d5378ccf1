//! Chooses the state folder of a task, which matters most if it has no `--state-dir`.
//!
//! A host's scratch space is fast, but many sites wipe it when an allocation ends, and no task can tell whether this one does.
//! One crash may end an allocation. So reads that cannot be read again, or are to be kept, are saved in `OUT/state`,
//! and the scratch space gets only their [backups](super::backups).

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use thresh_files::Mount;
use xxhash_rust::xxh3::xxh3_64;

use crate::args::Job;
use crate::host::slurm_step::Step;
use crate::inputs::is_gone;
use crate::process::patience::Patience;
use crate::record::{Cleanup, Found, Identity, Launcher, Milestone, Scope};
use crate::state::{StateDir, unless_hung};

/// The system's folder for temporary files that are meant to outlast a restart.
const LASTING: &str = "/var/tmp";

/// How long a task waits for scratch space that it can do without. The rest of the pause limit is left for going on.
pub fn patience_with_scratch(job: &Job) -> Patience {
    Patience::of_seconds((job.cluster.pause_limit / 4).clamp(2, 30))
}

/// Gives the task's state folder. `shared` is `OUT/state`.
pub fn choose(
    job: &'static Job,
    step: &Step,
    launcher: &Launcher,
    shared: &StateDir,
    patience: &Patience,
) -> Result<StateDir> {
    let identity = Identity::of(job, launcher.clone())?;
    let lacks_files = job.assembly.paths()?.iter().any(|path| is_gone(path));
    let by_default = || {
        let (scratch, must_last) =
            (scratch_path(shared.path()), job.cluster.keep_state || !job.cluster.stream.is_empty());
        let in_out = jobs_in(job, &identity, shared)?;
        // Copies are fetched, and are saved again at the end. But what a stream brings meanwhile could be wiped.
        let are_copies =
            |it: &Found| it.folders.iter().any(|it| it.record().is_ok_and(|it| it.is_some_and(|it| it.is_copy)));
        let has_only_copies = !in_out.is_empty() && in_out.iter().all(are_copies) && job.cluster.stream.is_empty();
        if has_only_copies || !must_last && in_out.is_empty() {
            return private_folder(&scratch);
        }
        // An earlier release has saved all jobs in the scratch space. So that is done without only if OUT has the whole job.
        let is_needed = move |it: &Found| lacks_files || it.has_stream() || it.record.milestone == Milestone::Kept;
        let is_partly_elsewhere = |it: &Found| {
            identity.concerns(&it.record)
                && it.disks.is_some()
                && is_needed(it)
                && (it.folders.is_empty()
                    || it.record.is_of_earlier_release() && Some(it.folders.len()) < it.record.nodes)
        };
        let must_answer = Found::all(job, &identity, Some(shared), Scope::AtMost(1))?.iter().any(is_partly_elsewhere);
        let (identity, path) = (identity.clone(), scratch.clone());
        let look = move || {
            let Some(scratch) = StateDir::existing(&path) else { return Ok(false) };
            anyhow::Ok(scratch.has_old_folders()? || jobs_in(job, &identity, &scratch)?.iter().any(is_needed))
        };
        let is_in_scratch = if must_answer { look() } else { patience.wait_for(look).unwrap_or(Ok(false)) };
        if is_in_scratch? { private_folder(&scratch) } else { Ok(shared.clone()) }
    };
    let state = unless_hung(job, || if job.cluster.state_dir.is_some() { StateDir::of(job) } else { by_default() })?;
    // Whatever cannot be read is left for later checks to report.
    let jobs = unless_hung(job, || jobs_in(job, &identity, &state)).into_iter().flatten();
    // With more folders than tasks, the hosts probably share them.
    let shared_by_hosts = jobs.filter(|it| it.folders.len() > step.tasks_here || state.path() == shared.path());
    match shared_by_hosts.max_by_key(|it| (it.record.command == Some(identity.command), it.record.generation)) {
        Some(resumed) => super::fallbacks::choose(&state, &resumed, step.task),
        None => Ok(state),
    }
}

/// The jobs of this OUT that the command may mean, and that have folders in `state`.
fn jobs_in(job: &Job, identity: &Identity, state: &StateDir) -> Result<Vec<Found>> {
    let may_be_meant = |it: &Found| !it.record.is_replaced || it.record.names == identity.names;
    let mut all = Found::all(job, identity, Some(state), Scope::AtMost(1))?;
    all.retain(|it| identity.concerns(&it.record) && it.is_at_home && it.disks.is_some() && may_be_meant(it));
    Ok(all.into_iter().filter(|it| !it.folders.is_empty()).collect())
}

/// Gives the folder that the task has on its own, if any. Other tasks may have cleared `OUT/state` away already.
pub fn without_home(job: &Job, launcher: &Launcher) -> Option<StateDir> {
    let in_scratch = scratch_path(launcher.home()?.as_ref());
    StateDir::existing(&if job.cluster.state_dir.is_some() { StateDir::path_of(job) } else { in_scratch })
}

/// Gives up what earlier jobs have left in this host's scratch space, if the task has chosen another folder.
pub fn tidy_unused_scratch(job: &Job, [state, shared]: [&StateDir; 2], cleanup: Cleanup, patience: &Patience) {
    let path = scratch_path(shared.path());
    if job.cluster.state_dir.is_none() && path != state.path() {
        let _ = patience.wait_for(move || StateDir::existing(&path).map(|it| cleanup.give_up_all_in(&it)));
    }
}

/// A digest of where a task looks for folders. Slurm gives each job another `SLURM_TMPDIR`, and removes the last.
pub fn digest(job: &Job, state: &StateDir, shared: &StateDir) -> u64 {
    match job.cluster.state_dir {
        Some(_) => digest_of(state.path()),
        None if state.path().parent().is_some_and(|it| it.starts_with(shared.path())) => digest_of(state.path()),
        None if std::env::var_os("SLURM_TMPDIR").is_some() => digest_of(Path::new("")),
        None => digest_of(&scratch_path(shared.path())),
    }
}

/// Where a task spills that saves its reads in OUT.
pub fn for_spills(job: &Job) -> PathBuf {
    job.cluster.state_dir.as_ref().map_or_else(scratch_root, |_| StateDir::path_of(job))
}

/// The host's scratch space.
fn scratch_root() -> PathBuf {
    std::env::var_os("SLURM_TMPDIR").map_or_else(std::env::temp_dir, PathBuf::from)
}

/// It is named so that a later attempt at the same output finds it again.
fn scratch_path(shared: &Path) -> PathBuf {
    scratch_root().join(format!("thresh-{}-{:016x}", rustix::process::getuid().as_raw(), digest_of(shared)))
}

/// Makes the folder for the backups of what this host saves in `OUT/state`, or finds the one that it has.
///
/// They are in the scratch space. But one that `is_needed` must outlast the allocation, which the loss of OUT's host ends. So it
/// goes to [`LASTING`] if that is on the host's own disk and has as much room, unless a `TMPDIR` says where such files belong.
pub fn for_backups(shared: &StateDir, is_needed: bool) -> Result<StateDir> {
    let (root, in_scratch) = (scratch_root(), scratch_path(shared.path()).with_extension("backup"));
    let lasting = Path::new(LASTING).join(in_scratch.file_name().expect("it has just been given one"));
    let room = |path: &Path| rustix::fs::statvfs(path).map_or(0, |it| it.f_bavail.saturating_mul(it.f_frsize));
    let is_by_default = root == Path::new("/tmp") || std::env::var_os("SLURM_TMPDIR").is_some();
    // One disk shows a little less room from one look to the next.
    let is_better = || {
        is_needed
            && is_by_default
            && Mount::at(LASTING.as_ref()).is_some_and(|it| it.is_own_disk())
            && room(LASTING.as_ref()) >= room(&root) / 10 * 9
    };
    let lasts = !in_scratch.exists() && (lasting.exists() || is_better());
    lasts.then(|| private_folder(&lasting).ok()).flatten().map_or_else(|| private_folder(&in_scratch), Ok)
}

fn private_folder(path: &Path) -> Result<StateDir> {
    let state = StateDir::create(path)?;
    // Another user could predict the name and make the folder first, in order to read what is saved there.
    let folder = state.path().symlink_metadata()?;
    let is_private =
        folder.is_dir() && folder.uid() == rustix::process::getuid().as_raw() && folder.mode() & 0o077 == 0;
    ensure!(is_private, "{} is not yours alone; choose another place with --state-dir", state.path().display());
    Ok(state)
}

fn digest_of(path: &Path) -> u64 {
    xxh3_64(path.as_os_str().as_encoded_bytes())
}
