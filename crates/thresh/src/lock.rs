//! Keeps running jobs out of each other's folders.
//!
//! The locks are advisory, and end with their process. On a filesystem that has no locks, every lock is granted.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Result, bail};

/// Holds locks on folders until it is dropped.
pub struct FolderLock(#[expect(dead_code, reason = "they are locked while they are open")] Vec<File>);

impl FolderLock {
    /// Locks the folders for a process that is the whole job, or has started all of its nodes.
    pub fn exclusive(folders: &[&Path]) -> Result<Self> {
        Self::take(folders, File::try_lock)
    }

    /// Locks the folders for one node of a job whose other nodes may lock them too.
    pub fn shared(folders: &[&Path]) -> Result<Self> {
        Self::take(folders, File::try_lock_shared)
    }

    fn take(folders: &[&Path], lock: fn(&File) -> Result<(), TryLockError>) -> Result<Self> {
        let mut folders: Vec<_> = folders.iter().map(|folder| folder.canonicalize()).collect::<Result<_, _>>()?;
        folders.dedup();
        let take = |folder: &Path| {
            let file = File::open(folder)?;
            if let Err(TryLockError::WouldBlock) = lock(&file) {
                bail!("{} is in use by a running job; end that, or choose another folder", folder.display());
            }
            Ok(file)
        };
        folders.iter().map(|folder| take(folder)).collect::<Result<_>>().map(Self)
    }
}
