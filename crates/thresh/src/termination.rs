//! Postpones SIGTERM, so that a node can first [hand over](thresh_cluster::Node::leave) what only it has.
//!
//! The process still ends by that signal, and keeps its state. A second one ends it at once.

use std::io::{self, BufRead, Read};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

const POLL: Duration = Duration::from_millis(100);

static IS_PENDING: AtomicBool = AtomicBool::new(false);

/// SIGTERM takes effect once this is dropped. It holds what the signal did before.
pub struct Postponement(libc::sighandler_t);

impl Postponement {
    pub fn begin() -> Self {
        Self(set_handler(note as extern "C" fn(libc::c_int) as libc::sighandler_t))
    }

    pub async fn await_signal(&self) {
        while !IS_PENDING.load(Relaxed) {
            tokio::time::sleep(POLL).await;
        }
    }
}

impl Drop for Postponement {
    fn drop(&mut self) {
        set_handler(self.0);
        if IS_PENDING.load(Relaxed) {
            terminate();
        }
    }
}

/// A pipe that never shows its end if the process has got SIGTERM, or does within a moment. The program that feeds it has
/// then most likely got that too, so the end of the pipe says nothing about the end of its reads.
pub struct WatchedPipe<R> {
    reader: R,
    has_ended: bool,
}

impl<R> WatchedPipe<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, has_ended: false }
    }
}

impl<R: BufRead> BufRead for WatchedPipe<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        let bytes = self.reader.fill_buf();
        let is_end = bytes.as_ref().map_or_else(|error| error.kind() == io::ErrorKind::BrokenPipe, |it| it.is_empty());
        if is_end && !std::mem::replace(&mut self.has_ended, true) {
            std::thread::sleep(POLL);
            while IS_PENDING.load(Relaxed) {
                std::thread::park();
            }
        }
        bytes
    }

    fn consume(&mut self, bytes: usize) {
        self.reader.consume(bytes);
    }
}

impl<R: BufRead> Read for WatchedPipe<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?.read(buffer).inspect(|&bytes| self.consume(bytes))
    }
}

pub fn terminate() -> ! {
    // SAFETY: it only sends a signal.
    unsafe { libc::raise(libc::SIGTERM) };
    // The first process of a container ignores that.
    std::process::exit(128 + libc::SIGTERM)
}

extern "C" fn note(_: libc::c_int) {
    IS_PENDING.store(true, Relaxed);
    set_handler(libc::SIG_DFL);
}

fn set_handler(handler: libc::sighandler_t) -> libc::sighandler_t {
    // SAFETY: the handlers are the process's earlier one, the default, and `note`, which does only what a handler may.
    unsafe { libc::signal(libc::SIGTERM, handler) }
}
