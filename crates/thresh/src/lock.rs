//! Keeps running jobs out of each other's folders.
//!
//! The locks are advisory, and end with their process. On a filesystem that has no locks, every lock is granted.

use std::fs::{File, TryLockError};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};

/// How long to wait for a lock that another process holds. A killed process keeps its locks until its memory has been
/// freed, and a script may run the command again before that.
const TIME_TO_DIE: Duration = Duration::from_secs(2);

/// Holds locks on folders until it is dropped.
pub struct FolderLock(#[expect(dead_code, reason = "they are locked while they are open")] Vec<File>);

impl FolderLock {
    /// Locks the folders for a process that is the whole job, or has started all of its nodes.
    pub fn exclusive(folders: &[&Path]) -> Result<Self> {
        Self::take(folders, File::try_lock, TIME_TO_DIE)
    }

    /// Like [`FolderLock::exclusive`], but it does not wait for a process that may be dying.
    pub fn exclusive_at_once(folders: &[&Path]) -> Result<Self> {
        Self::take(folders, File::try_lock, Duration::ZERO)
    }

    /// Locks the folders for one node of a job whose other nodes may lock them too.
    pub fn shared(folders: &[&Path]) -> Result<Self> {
        Self::take(folders, File::try_lock_shared, TIME_TO_DIE)
    }

    fn take(folders: &[&Path], lock: fn(&File) -> Result<(), TryLockError>, patience: Duration) -> Result<Self> {
        let mut folders: Vec<_> = folders.iter().map(|folder| folder.canonicalize()).collect::<Result<_, _>>()?;
        folders.dedup();
        let take = |folder: &Path| {
            let (file, began) = (File::open(folder)?, Instant::now());
            while let Err(TryLockError::WouldBlock) = lock(&file) {
                if began.elapsed() >= patience {
                    bail!("{} is in use by a running job; end that, or choose another folder", folder.display());
                }
                sleep(patience / 100);
            }
            Ok(file)
        };
        folders.iter().map(|folder| take(folder)).collect::<Result<_>>().map(Self)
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
        assert!(FolderLock::shared(&[folder.path()]).is_err());
    }
}
