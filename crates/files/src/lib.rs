//! Decides which files thresh has made. No other crate deletes or replaces a file.
//!
//! thresh shares its folders with the user's files, so a familiar name such as `report.html` proves nothing. A file
//! counts as made by thresh only on one of three kinds of evidence:
//!
//! | Evidence | Used for | Module |
//! |---|---|---|
//! | A receipt in the same folder lists its size and checksum | Results, simulated reads | `receipt` |
//! | Its name contains a checksum of that name, which no other program would write | Drafts, parts, marks | `name` |
//! | A mark beside it names its content, or the job that its folder belongs to | State | `state` |
//!
//! The system calls that destroy data are all in `destructive`. `clippy.toml` lists them, and every crate of the
//! product denies `clippy::disallowed_methods`, so a call anywhere else fails the lint.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod destructive;
mod drafts;
mod name;
pub mod out;
mod receipt;
mod simulation;
mod state;

pub use destructive::scratch_file;
pub use drafts::{DRAFT_PREFIX, Drafts};
pub use receipt::Entry;
pub use simulation::SimulatedFiles;
pub use state::{Mark, MarkedFolder, NodeFiles, SharedFolder};

use std::io;
use std::path::Path;

/// The error for a file that is in the way and that thresh may not touch.
fn not_ours(path: &Path, remedy: &str) -> io::Error {
    let path = path.display();
    let message = format!("{path} was not made by thresh, or has been changed since; move it away, or {remedy}");
    io::Error::new(io::ErrorKind::AlreadyExists, message)
}

/// The names in a folder. A folder that cannot be listed has none, so nothing in it is deleted.
fn names_in(folder: &Path) -> Vec<String> {
    let entries = std::fs::read_dir(folder).into_iter().flatten().flatten();
    entries.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect()
}

/// Unlike [`Path::exists`], this also sees a symbolic link that leads nowhere.
fn is_taken(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

/// Makes the names in a folder survive a power cut.
fn sync_folder(folder: &Path) -> io::Result<()> {
    std::fs::File::open(folder)?.sync_all()
}
