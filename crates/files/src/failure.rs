//! Tells a disk or a mount that has failed from a mistake of the user's or of thresh.

use std::io::{self, ErrorKind};

use rustix::io::Errno;

/// Whether this is how a filesystem reports its own failure. One that meets damage usually turns itself read-only.
pub fn is_disk_failure(error: &io::Error) -> bool {
    use ErrorKind::{NotConnected, ReadOnlyFilesystem, StaleNetworkFileHandle};
    matches!(error.kind(), NotConnected | ReadOnlyFilesystem | StaleNetworkFileHandle)
        || matches!(Errno::from_io_error(error), Some(Errno::IO | Errno::UCLEAN | Errno::BADMSG))
        || is_lost_server(error)
}

/// Whether this process or its kernel has run out of something, which says nothing about the disk.
pub fn is_shortage_of_host(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM | Errno::NOBUFS))
}

/// Whether the system has lost touch with a server. FUSE, NFS, CIFS and Lustre each say that in their own way.
pub fn is_lost_server(error: &io::Error) -> bool {
    const ERRNOS: [Errno; 9] = [
        Errno::NOTCONN,
        Errno::CONNABORTED,
        Errno::TIMEDOUT,
        Errno::HOSTDOWN,
        Errno::HOSTUNREACH,
        Errno::NETDOWN,
        Errno::NETUNREACH,
        Errno::REMOTEIO,
        Errno::SHUTDOWN,
    ];
    Errno::from_io_error(error).is_some_and(|it| ERRNOS.contains(&it))
}

/// The same error in other words. That of a failing disk has no kind of its own, and gets another that is worth a new try.
pub fn reworded(error: &io::Error, words: String) -> io::Error {
    io::Error::new(if is_disk_failure(error) { ErrorKind::StaleNetworkFileHandle } else { error.kind() }, words)
}
