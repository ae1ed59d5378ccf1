//! Remembers the files that do not answer, so that this process does not wait for them again.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use parking_lot::RwLock;

static PATHS: RwLock<BTreeSet<PathBuf>> = RwLock::new(BTreeSet::new());

/// Has every look at these paths fail at once, and at no others.
pub fn set_hung(paths: BTreeSet<PathBuf>) {
    *PATHS.write() = paths;
}

/// Whether nothing may ask the system about this path, or about any folder on it.
pub fn is_hung(path: &Path) -> bool {
    PATHS.read().contains(path)
}

/// Like [`Path::metadata`], unless the file is [known to hang](set_hung).
pub(crate) fn metadata_of(path: &Path) -> io::Result<Metadata> {
    ensure_not_hung(path).and_then(|()| path.metadata())
}

pub(crate) fn ensure_not_hung(path: &Path) -> io::Result<()> {
    if is_hung(path) { Err(io::Error::new(ErrorKind::TimedOut, "it does not answer")) } else { Ok(()) }
}
