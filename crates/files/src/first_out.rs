//! Remembers OUT as a command has found it. A node may wake at any later time, and must then harm nothing that has come since.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use serde::{Deserialize, Serialize};

use crate::folder::Folder;
use crate::private::is_gone;
use crate::receipt::Receipt;
use crate::results::RECEIPT;

/// Tells a folder from another that has got its path since, and its result from any later one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FirstOut {
    /// The device is left out, since that changes if a filesystem is mounted again.
    inode: u64,
    /// While this is open, no other folder gets the inode. NFS may give it away all the same, and then calls this stale.
    #[serde(skip)]
    held: Option<Arc<File>>,
    /// The id in its receipt, and when that file was made. Kept reads give the same id again, and so does a backup.
    result: Option<(u64, SystemTime)>,
}

impl FirstOut {
    /// Looks at the folder which has this path now.
    pub fn of(path: &Path) -> io::Result<Self> {
        let folder = Folder::named(path)?;
        let held = crate::open_input(folder.locate("."))?;
        Ok(Self { inode: held.metadata()?.ino(), held: Some(Arc::new(held)), result: result_in(&folder)? })
    }

    /// What tells the result that it held, if any, from every other.
    pub fn result(&self) -> Option<(u64, SystemTime)> {
        self.result
    }

    /// Whether it held a result with this id.
    pub fn has_held(&self, id: u64) -> bool {
        self.result.is_some_and(|(held, _)| held == id)
    }

    /// Whether the folder at this path still holds the very result that it held then.
    pub fn has_same_result(&self, path: &Path) -> bool {
        Folder::named(path).and_then(|folder| result_in(&folder)).is_ok_and(|now| now.is_some() && now == self.result)
    }

    pub(crate) fn ensure_is(&self, folder: &Folder) -> io::Result<()> {
        let is_stale = self.held.as_ref().is_some_and(|it| it.metadata().is_err_and(|error| is_gone(&error)));
        if is_stale || folder.locate(".").metadata()?.ino() != self.inode {
            return Err(io::Error::other("the folder at this path has appeared since this command began"));
        }
        Ok(())
    }

    /// Whether its result has given way to another, whatever id that has.
    pub(crate) fn is_outdated(&self, folder: &Folder) -> io::Result<bool> {
        Ok(self.result.zip(result_in(folder)?).is_some_and(|(then, now)| then != now))
    }
}

/// Gives `None` amid a swap too. The time of modification serves where the filesystem keeps no time of birth.
fn result_in(out: &Folder) -> io::Result<Option<(u64, SystemTime)>> {
    let id = Receipt::read(out, RECEIPT)?.filter(|it| it.pending.is_none()).map(|it| it.id);
    Ok(id.zip(out.own_file(RECEIPT)?.and_then(|it| it.created().or_else(|_| it.modified()).ok())))
}
