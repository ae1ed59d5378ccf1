//! Keeps running jobs out of each other's folders.

use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use thresh_files::{Access, Lock};

/// How long to wait for a lock that another process holds. A killed process keeps its locks until its memory has been
/// freed, and a script may run the command again before that.
pub const TIME_TO_DIE: Duration = Duration::from_secs(2);
/// The same for a node's lock in a folder that a local job has all to itself. Its holder has lost its launcher and so is dying, but
/// may first have to finish a sync.
pub const TIME_FOR_ORPHANS: Duration = Duration::from_secs(30);
/// What a lock is called if it is on a whole folder.
pub const WHOLE: &str = "all";

/// Holds locks on folders until it is dropped.
pub struct FolderLock(#[expect(dead_code, reason = "they are held until they are dropped")] Vec<Lock>);

impl FolderLock {
    /// Locks the folders for a process that is the whole job, or has started all of its nodes.
    pub fn exclusive(folders: &[&Path]) -> Result<Self> {
        Self::take(folders, Access::Exclusive)
    }

    /// The access is shared for one node of a job, since its other nodes may lock the folders too.
    pub fn take(folders: &[&Path], access: Access) -> Result<Self> {
        let mut folders: Vec<_> = folders.iter().map(|folder| folder.canonicalize()).collect::<Result<_, _>>()?;
        folders.dedup();
        folders.iter().map(|folder| acquire(folder, WHOLE, access, TIME_TO_DIE)).collect::<Result<_>>().map(Self)
    }
}

/// Locks a folder, or the entry of it that is called `subject`.
pub fn acquire(folder: &Path, subject: &str, access: Access, patience: Duration) -> Result<Lock> {
    let (began, file) = (Instant::now(), Lock::path(folder, subject));
    loop {
        let taken = Lock::try_take(folder, subject, access);
        if let Some(lock) = taken.with_context(|| format!("cannot lock {}", file.display()))? {
            return Ok(lock);
        }
        ensure!(
            began.elapsed() < patience,
            "{} is in use by a running job; end that, or choose another folder. If its host has died, remove {}",
            if subject == WHOLE { folder.to_owned() } else { folder.join(subject) }.display(),
            file.display()
        );
        sleep(patience / 100);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lock_is_awaited_for_a_moment_and_then_refused() {
        let folder = tempfile::tempdir().unwrap();
        let dying = FolderLock::exclusive(&[folder.path()]).unwrap();
        std::thread::spawn(move || {
            sleep(TIME_TO_DIE / 40);
            drop(dying);
        });
        let _held = FolderLock::exclusive(&[folder.path()]).unwrap();
        assert!(FolderLock::take(&[folder.path()], Access::Shared).is_err());
    }

    #[test]
    fn a_shared_lock_lasts_until_its_last_holder_goes_and_leaves_no_file() {
        let folder = tempfile::tempdir().unwrap();
        let [first, last] = [(); 2].map(|()| FolderLock::take(&[folder.path()], Access::Shared).unwrap());
        drop(first);
        assert!(acquire(folder.path(), WHOLE, Access::Exclusive, Duration::ZERO).is_err());
        drop(last);
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}
