//! The modes, the owners and the inodes by which files are judged, and what `/proc` says.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;

/// The mode of a result. The umask decides who may read it, but it cannot let others write.
pub(crate) const READABLE: u32 = 0o644;

/// The mode of a file of the state.
pub(crate) const PRIVATE: u32 = 0o600;

pub(crate) const OTHERS_WRITE: u32 = 0o022;

pub(crate) const OTHERS_ENTER: u32 = 0o011;

pub(crate) const ROOT: u32 = 0;

/// The numbers of a device and of a file on it.
pub(crate) type Inode = (u64, u64);

pub(crate) fn inode_of(found: &Metadata) -> Inode {
    (found.dev(), found.ino())
}

/// Reads a file below `/proc`, where no other user can put a link.
#[allow(clippy::disallowed_methods)]
pub(crate) fn read_proc(name: &str) -> Option<String> {
    std::fs::read_to_string(format!("/proc/{name}")).ok()
}
