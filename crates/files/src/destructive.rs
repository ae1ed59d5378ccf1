//! Every call by which thresh deletes, replaces or shortens a file.
//!
//! The functions here do not ask whose file it is. They are private to this crate, whose other modules call them only
//! with evidence that thresh made the file.

#![expect(clippy::disallowed_methods, reason = "this is the one place where they are allowed")]

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

use crate::folder::Folder;
use crate::status::inode_of;

/// Deletes a file. One that is already gone is no error, since several nodes may clean the same folder.
pub(crate) fn remove_file(folder: &Folder, name: &str) -> io::Result<()> {
    unless_gone(fs::remove_file(folder.locate(name)))
}

/// Deletes a folder, which must be empty. Nothing here deletes a folder together with what is in it.
pub(crate) fn remove_folder(parent: &Folder, name: &str) -> io::Result<()> {
    unless_gone(fs::remove_dir(parent.locate(name)))
}

/// Moves a file in one step, replacing whatever has the new name.
pub(crate) fn rename(from: (&Folder, &str), to: (&Folder, &str)) -> io::Result<()> {
    let (from, to) = (from.0.locate(from.1), to.0.locate(to.1));
    // The time tells a file from a later one that has got its inode.
    let look_at = |path: &Path| path.symlink_metadata().ok().map(|it| (inode_of(&it), it.modified().ok()));
    let moved = look_at(&from);
    match fs::rename(from, &to) {
        // NFS asks again if the answer is lost, and is then told that the file is gone.
        Err(error) if error.kind() == ErrorKind::NotFound && moved.is_some() && look_at(&to) == moved => Ok(()),
        renamed => renamed,
    }
}

/// Cuts a file to a length.
pub(crate) fn truncate(file: &File, bytes: u64) -> io::Result<()> {
    file.set_len(bytes)
}

/// A file without a name in `folder`, for data that is spilled from memory. The system deletes it when it is closed.
pub fn scratch_file(folder: &Path) -> io::Result<File> {
    // Such a file does no harm wherever a link may put it, but a new folder could.
    match tempfile::tempfile_in(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            tempfile::tempfile_in(Folder::named_or_private(folder)?.locate("."))
        }
        made => made,
    }
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
