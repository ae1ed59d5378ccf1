//! Every call by which thresh deletes, replaces or shortens a file.
//!
//! The functions here do not ask whose file it is. They are private to this crate, whose other modules call them only
//! with evidence that thresh made the file.

#![expect(clippy::disallowed_methods, reason = "this is the one place where they are allowed")]

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;

/// Deletes a file. One that is already gone is no error, since several nodes may clean the same folder.
pub(crate) fn remove_file(path: &Path) -> io::Result<()> {
    unless_gone(fs::remove_file(path))
}

/// Deletes a folder with all that is in it, even if another process is still moving files into it.
pub(crate) fn remove_tree(path: &Path) -> io::Result<()> {
    const ATTEMPTS: usize = 20;
    let mut attempts = (0..ATTEMPTS).map(|_| unless_gone(fs::remove_dir_all(path)));
    attempts.find(Result::is_ok).unwrap_or_else(|| fs::remove_dir_all(path))
}

/// Deletes a folder if it is empty.
pub(crate) fn remove_if_empty(path: &Path) {
    let _ = fs::remove_dir(path);
}

/// Moves a file in one step, replacing whatever has the new name.
pub(crate) fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)
}

/// Cuts a file to a length.
pub(crate) fn truncate(file: &File, bytes: u64) -> io::Result<()> {
    file.set_len(bytes)
}

/// A file without a name in `folder`, for data that is spilled from memory. The system deletes it when it is closed.
pub fn scratch_file(folder: &Path) -> io::Result<File> {
    fs::create_dir_all(folder)?;
    tempfile::tempfile_in(folder)
}

fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
