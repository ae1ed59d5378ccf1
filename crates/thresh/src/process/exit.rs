//! The exit codes, by which a pipeline can tell whether to run a command again.
//!
//! An error counts as permanent unless it is marked as [`Transient`], or the system has failed or run out of something. Clap
//! itself exits with 2 if it cannot parse the command line.

use std::io::{self, ErrorKind, Write};
use std::sync::{OnceLock, mpsc};
use std::time::Duration;

use rustix::io::Errno;
use thresh_cluster::PANICS_RECUR;
use thresh_reads::{Cause, InputError};

use super::log;

/// The input, the options or the folders are at fault, and the same command would fail again.
const REFUSED: i32 = 1;
/// The machines or the network are at fault, and the same command resumes the job. This is `EX_TEMPFAIL` of sysexits.h.
pub const TRY_AGAIN: i32 = 75;
/// A bug in thresh. This is the code that Rust gives a panic.
pub const PANICKED: i32 = 101;

/// The standard library, tokio and rayon panic with these words if the system refuses them a thread.
const CANNOT_START_THREAD: [&str; 3] = ["failed to spawn thread", "can't spawn worker thread", "ThreadPoolBuildError"];
pub const NO_MORE_THREADS: &str =
    "cannot start another thread; use fewer --threads or --nodes, or raise the limit on processes (ulimit -u)";

/// What a process does between a panic and its end, and for how long at most.
static AFTER_PANIC: OnceLock<Box<dyn Fn() + Send + Sync>> = OnceLock::new();
const TIME_AFTER_PANIC: Duration = Duration::from_secs(1);

/// A failure that is worth retrying, with its reason.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Transient(pub String);

/// A job has failed since its nodes keep meeting a bug.
#[derive(Debug, thiserror::Error)]
#[error("{PANICS_RECUR}")]
pub struct Panicked;

/// Ends the process with this error.
pub fn with(error: &anyhow::Error) -> ! {
    // The exit code has to be right even if the log is on a full disk.
    let _ = writeln!(io::stderr(), "error: {}", log::made_safe(&format!("{error:#}")));
    std::process::exit(code(error))
}

/// Makes a panic in any thread end the whole process. The other nodes then take over its work, which is safer than going
/// on with a broken invariant.
pub fn on_any_panic() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        if thresh_reads::alignments::is_decoding() {
            return;
        }
        let is_want_of_threads = |message: &str| CANNOT_START_THREAD.iter().any(|words| message.contains(words));
        if panic.payload_as_str().is_some_and(is_want_of_threads) {
            with(&Transient(NO_MORE_THREADS.to_owned()).into());
        }
        report(panic);
        // This thread never goes on, and may hold any lock.
        let (done, is_done) = mpsc::channel();
        let _ = std::thread::Builder::new().spawn(move || done.send(AFTER_PANIC.get().map(|work| work())));
        let _ = is_done.recv_timeout(TIME_AFTER_PANIC);
        std::process::exit(PANICKED);
    }));
}

/// Has a thread of its own do this before a panic ends the process. Only the first call counts.
pub fn after_panic(work: impl Fn() + Send + Sync + 'static) {
    AFTER_PANIC.get_or_init(|| Box::new(work));
}

/// Gives the exit code for a command that has failed.
pub fn code(error: &anyhow::Error) -> i32 {
    if error.is::<Panicked>() {
        return PANICKED;
    }
    let is_transient = error.chain().any(|it| match it.downcast_ref() {
        Some(InputError { cause: Cause::Unreadable(cause) | Cause::Scratch(cause), .. }) => may_pass(cause),
        _ => it.is::<Transient>() || it.downcast_ref().is_some_and(may_pass),
    });
    if is_transient { TRY_AGAIN } else { REFUSED }
}

/// Whether an error is that of a disk, a file server or a shortage.
pub fn may_pass(error: &io::Error) -> bool {
    use ErrorKind::{OutOfMemory, QuotaExceeded, StaleNetworkFileHandle, StorageFull, WouldBlock};
    // Starting a process fails with `WouldBlock` when there are too many.
    matches!(error.kind(), OutOfMemory | QuotaExceeded | StaleNetworkFileHandle | StorageFull | WouldBlock)
        || Errno::from_io_error(error) == Some(Errno::IO)
        || thresh_files::is_lost_server(error)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_disk_is_worth_retrying_and_a_missing_file_is_not() {
        let code_of = |kind| code(&anyhow::Error::from(io::Error::from(kind)).context("cannot write"));
        assert_eq!([code_of(ErrorKind::StorageFull), code_of(ErrorKind::NotFound)], [75, 1]);
        let code_of = |errno: Errno| code(&InputError::unreadable("reads.fq".as_ref(), errno.into()).into());
        assert_eq!([Errno::STALE, Errno::IO, Errno::ACCESS].map(code_of), [75, 75, 1]);
        assert_eq!([Errno::NOTCONN, Errno::TIMEDOUT, Errno::HOSTDOWN, Errno::SHUTDOWN].map(code_of), [75; 4]);
    }
}
