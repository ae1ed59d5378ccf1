//! Tells a folder from another that has got its path since.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::folder::Folder;
use crate::private::is_gone;

/// Stands for one folder. The device is left out, since that changes if a filesystem is mounted again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FolderIdentity {
    inode: u64,
    /// While this is open, no other folder gets the inode. NFS may give it away all the same, and then calls this stale.
    #[serde(skip)]
    held: Option<Arc<std::fs::File>>,
}

impl FolderIdentity {
    /// That of the folder which has this path now.
    pub fn of(path: &Path) -> io::Result<Self> {
        let held = std::fs::File::open(Folder::named(path)?.locate("."))?;
        Ok(Self { inode: held.metadata()?.ino(), held: Some(Arc::new(held)) })
    }

    pub(crate) fn ensure_is(&self, folder: &Folder) -> io::Result<()> {
        let is_stale = self.held.as_ref().is_some_and(|it| it.metadata().is_err_and(|error| is_gone(&error)));
        if is_stale || folder.locate(".").metadata()?.ino() != self.inode {
            return Err(io::Error::other("the folder at this path has appeared since this command began"));
        }
        Ok(())
    }
}
