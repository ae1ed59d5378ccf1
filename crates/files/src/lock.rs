//! Locks on a folder, or on something in it.
//!
//! What is locked is a private file in the folder. A lock on the folder itself would reach no other client of NFS, and
//! anybody who can read the folder could take it. The last holder deletes the file, so whoever has locked it makes sure
//! that it still has its name.

use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::folder::Folder;
use crate::status::PRIVATE;
use crate::{destructive, name};

const LOCK_PREFIX: &str = ".thresh-lock-";
const REMEDY: &str = "choose another folder";

/// Whom a lock keeps out.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// Only those who want it alone.
    Shared,
    /// All others.
    Exclusive,
}

/// An advisory lock, which ends when it is dropped or with its process. On a filesystem that has no locks, every lock is
/// granted.
pub struct Lock {
    folder: Folder,
    pub(crate) name: String,
    file: File,
}

impl Lock {
    /// Locks what is called `subject` in a folder. Gives `None` if another process holds the lock, or has just let go.
    pub fn try_take(folder: &Path, subject: &str, access: Access) -> io::Result<Option<Self>> {
        let (folder, name) = (Folder::named(folder)?, file_name(subject));
        let file = match folder.open(&name, File::options().read(true).write(true).create(true).mode(PRIVATE), REMEDY) {
            Err(error) if error.kind() == ErrorKind::StaleNetworkFileHandle => return Ok(None),
            opened => opened?,
        };
        let is_held = try_lock(&file, access) && is_named(&folder, &name, &file)?;
        // Some cleaners delete empty files of any age.
        if is_held && file.metadata().is_ok_and(|it| it.len() == 0) {
            let _ = (&file).write_all(b"\n");
        }
        Ok(is_held.then(|| Self { folder, name, file }))
    }

    /// Whether some process is seen to hold this lock. It changes nothing in the folder, which may be read-only.
    pub fn is_held(folder: &Path, subject: &str) -> bool {
        let open =
            |write| Folder::named(folder)?.open(&file_name(subject), File::options().read(true).write(write), REMEDY);
        // NFS lets only a writer try. Whoever holds it alone is only asking the same.
        let is_shared = |file: File| !try_lock(&file, Access::Exclusive) && try_lock(&file, Access::Shared);
        (0..2).all(|_| open(true).or_else(|_| open(false)).is_ok_and(is_shared))
    }

    /// The file that [`Lock::try_take`] locks.
    pub fn path(folder: &Path, subject: &str) -> PathBuf {
        folder.join(file_name(subject))
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        let Self { folder, name, file } = self;
        let _ = file.unlock();
        if try_lock(file, Access::Exclusive) && is_named(folder, name, file).is_ok_and(|is_named| is_named) {
            let _ = destructive::remove_file(folder, name);
        }
    }
}

pub(crate) fn is_lock(name: &str) -> bool {
    name::parse::<1>(LOCK_PREFIX, name).is_some()
}

/// Each user has their own, since none may open another's.
fn file_name(subject: &str) -> String {
    name::checked(LOCK_PREFIX, [rustix::process::geteuid().as_raw().into()], subject)
}

fn try_lock(file: &File, access: Access) -> bool {
    let locked = if access == Access::Shared { file.try_lock_shared() } else { file.try_lock() };
    !matches!(locked, Err(TryLockError::WouldBlock))
}

/// The name is opened and not just looked up, because only then does NFS ask its server.
fn is_named(folder: &Folder, name: &str, file: &File) -> io::Result<bool> {
    let compare =
        || Ok(folder.open(name, File::options().read(true), REMEDY)?.metadata()?.ino() == file.metadata()?.ino());
    compare().or_else(|error: io::Error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle => Ok(false),
        _ => Err(error),
    })
}
