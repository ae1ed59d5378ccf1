//! Chooses the state folder of a task that has no `--state-dir`.
//!
//! A host's scratch space is fast, but many sites wipe it when an allocation ends, and no task can tell whether this one does.
//! One crash may end an allocation. So reads that cannot be read again, or are to be kept, are saved in `OUT/state`.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use xxhash_rust::xxh3::xxh3_64;

use crate::args::Job;
use crate::inputs::is_gone;
use crate::lock::TIME_TO_DIE;
use crate::record::{Found, Identity, Launcher, Scope, Stage};
use crate::slurm_step::Step;
use crate::state::{StateDir, unless_hung};

/// Gives the task's state folder. `shared` is `OUT/state`.
pub fn choose(job: &Job, launcher: &Launcher, shared: &StateDir) -> Result<StateDir> {
    if job.cluster.state_dir.is_some() {
        return StateDir::of(job);
    }
    let identity = Identity::of(job, launcher.clone())?;
    let jobs_in = |state: &StateDir| {
        let all = Found::all(job, &identity, Some(state), Scope::AtMost(1))?.into_iter();
        anyhow::Ok(all.filter(|it| it.record.launcher == *launcher && it.disks.is_some() && !it.folders.is_empty()))
    };
    let lacks_files = job.assembly.paths()?.iter().any(|path| is_gone(path));
    let must_last = job.cluster.keep_state || !job.cluster.stream.is_empty();
    let may_be_meant = |it: &Found| !it.record.is_replaced || it.record.names == identity.names;
    unless_hung(job, || {
        // An earlier release has saved all jobs in the scratch space.
        let is_needed =
            |it: Found| may_be_meant(&it) && (lacks_files || it.has_stream() || it.record.stage == Stage::Kept);
        let is_in_scratch = match StateDir::existing(&scratch_path(shared)) {
            Some(scratch) => scratch.has_old_folders()? || jobs_in(&scratch)?.any(is_needed),
            None => false,
        };
        if !is_in_scratch && (must_last || jobs_in(shared)?.any(|it| may_be_meant(&it))) {
            // A task that hangs where Slurm cannot end it still has its folder. Its successor begins an empty one beside that.
            let task = Step::current().map_or(0, |step| step.task);
            let spare = shared.path().join(format!("spare-{task}"));
            let has_job = |state: &StateDir| anyhow::Ok(jobs_in(state)?.any(|it| may_be_meant(&it)));
            let is_taken = || shared.lock_node(task, TIME_TO_DIE).is_err();
            let needs_spare =
                StateDir::existing(&spare).map_or(Ok(false), |it| has_job(&it))? || has_job(shared)? && is_taken();
            return if needs_spare { StateDir::create(&spare) } else { Ok(shared.clone()) };
        }
        scratch(shared)
    })
}

/// Gives this host's folder in the scratch space, if it has one and the task has chosen another.
pub fn unused_scratch(job: &Job, state: &StateDir, shared: &StateDir) -> Option<StateDir> {
    let path = Some(scratch_path(shared)).filter(|it| job.cluster.state_dir.is_none() && it != state.path())?;
    StateDir::existing(&path)
}

/// A digest of where a task looks for folders. Slurm gives each job another `SLURM_TMPDIR`, and removes the last.
pub fn digest(job: &Job, state: &StateDir, shared: &StateDir) -> u64 {
    match job.cluster.state_dir {
        Some(_) => digest_of(state.path()),
        None if std::env::var_os("SLURM_TMPDIR").is_some() => digest_of(Path::new("")),
        None => digest_of(&scratch_path(shared)),
    }
}

/// The host's scratch space.
pub fn scratch_root() -> PathBuf {
    std::env::var_os("SLURM_TMPDIR").map_or_else(std::env::temp_dir, PathBuf::from)
}

/// It is named so that a later attempt at the same output finds it again.
fn scratch_path(shared: &StateDir) -> PathBuf {
    scratch_root().join(format!("thresh-{}-{:016x}", rustix::process::getuid().as_raw(), digest_of(shared.path())))
}

fn scratch(shared: &StateDir) -> Result<StateDir> {
    let state = StateDir::create(&scratch_path(shared))?;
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
