//! Lets the folder of a job keep the name under which this command first saw it.
//!
//! A user who can write to the state folder can exchange the names of two jobs' folders, though they can enter neither. What was
//! decided for one job would then be done to the other. So the folders there are held open, and no path leads through one of them
//! under any other name.

use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::status::{Inode, inode_of};

/// It is never locked during a call to a disk, which may hang.
static SEEN: Mutex<Vec<Seen>> = Mutex::new(Vec::new());

#[derive(Clone, Serialize, Deserialize)]
struct Seen {
    parent: Inode,
    name: OsString,
    inode: Inode,
    /// While this is open, no other folder gets the inode. It is `None` if only the process that has started this one holds it.
    #[serde(skip)]
    held: Option<Arc<File>>,
}

impl Seen {
    /// NFS gives the inode of a deleted folder away even while that is open.
    fn exists(&self) -> bool {
        self.held.as_ref().is_none_or(|it| it.metadata().is_ok_and(|it| it.nlink() > 0))
    }
}

/// The names under which one process has seen the folders of jobs, for the processes that it starts.
#[derive(Serialize, Deserialize)]
pub struct FirstNames(Vec<Seen>);

impl FirstNames {
    /// Those that this process has seen.
    pub fn seen() -> Self {
        Self(all_that(|_| true))
    }

    /// Makes this process keep to them too.
    pub fn adopt(self) {
        SEEN.lock().extend(self.0);
    }
}

fn all_that(is_chosen: impl Fn(&Seen) -> bool) -> Vec<Seen> {
    let mut chosen = Vec::from_iter(SEEN.lock().iter().filter(|it| is_chosen(it)).cloned());
    chosen.retain(Seen::exists);
    chosen
}

/// Notes that a folder has this name in `parent`.
pub(crate) fn note(parent: &File, name: &str, folder: &File) -> io::Result<()> {
    let (parent, inode) = (inode_of(&parent.metadata()?), inode_of(&folder.metadata()?));
    if all_that(|it| it.inode == inode && it.held.is_some()).is_empty() {
        let held = Some(folder.try_clone()?.into());
        SEEN.lock().push(Seen { parent, name: name.into(), inode, held });
    }
    Ok(())
}

/// Gives the folder that `path` means. That is the one which has been `opened` there, unless this first had another name.
pub(crate) fn folder_for(path: &Path, opened: File) -> io::Result<File> {
    let Some(name) = path.file_name().filter(|_| !SEEN.lock().is_empty()) else { return Ok(opened) };
    let inode = inode_of(&opened.metadata()?);
    let Some(other) = all_that(|it| it.inode == inode && it.name != name).pop() else { return Ok(opened) };
    let meant = all_that(|it| it.parent == other.parent && it.name == name).into_iter().rev().find_map(|it| it.held);
    let (path, first) = (path.display(), other.name.display());
    let complaint = || format!("{path} was called {first} when this command began; run the command again");
    meant.ok_or_else(|| io::Error::other(complaint()))?.try_clone()
}
