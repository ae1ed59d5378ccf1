//! Tells a disk or a mount that has failed from a mistake of the user's or of thresh.

use std::io::{self, ErrorKind};

use rustix::io::Errno;

/// Whether this is how a filesystem reports its own failure. One that meets damage usually turns itself read-only.
pub fn is_disk_failure(error: &io::Error) -> bool {
    use ErrorKind::{NotConnected, ReadOnlyFilesystem, StaleNetworkFileHandle};
    matches!(error.kind(), NotConnected | ReadOnlyFilesystem | StaleNetworkFileHandle)
        || matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::SHUTDOWN | Errno::UCLEAN | Errno::BADMSG))
}

/// The same error in other words. That of a failing disk has no kind of its own, and gets another that is worth a new try.
pub fn reworded(error: &io::Error, words: String) -> io::Error {
    io::Error::new(if is_disk_failure(error) { ErrorKind::StaleNetworkFileHandle } else { error.kind() }, words)
}
