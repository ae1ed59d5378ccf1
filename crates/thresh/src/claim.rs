//! Keeps jobs out of each other's folders.
//!
//! A claim is an advisory lock, which ends with its process. Where a filesystem has no locks, every claim is granted.

use std::fs::{File, TryLockError};
use std::path::Path;

use anyhow::{Result, bail};

/// Holds folders for as long as it lives.
pub struct Claim(#[expect(dead_code, reason = "they are locked while they are open")] Vec<File>);

impl Claim {
    /// For a process that is, or has started, the whole job.
    pub fn alone(folders: &[&Path]) -> Result<Self> {
        Self::take(folders, File::try_lock)
    }

    /// For one node of several that may use the same folders.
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
