//! Postpones the signals that end a node, so that it can first [hand over](thresh_cluster::Node::leave) what only it has, or
//! [note its end](thresh_cluster::Node::note_end).
//!
//! The process still ends by that signal, and keeps its state. A second one of its kind ends it at once.

use std::io::{self, BufRead, Read};
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering::Relaxed};
use std::time::Duration;

use libc::{c_int, sighandler_t};

const POLL: Duration = Duration::from_millis(100);

/// The first signal that has come, or 0.
static PENDING: AtomicI32 = AtomicI32::new(0);

static IS_TIME_UP: AtomicBool = AtomicBool::new(false);

/// From now on, SIGUSR1 does not end the process, but says that its time is nearly up.
pub fn expect_time_limit() {
    extern "C" fn note(_: c_int) {
        IS_TIME_UP.store(true, Relaxed);
    }
    set_handler(libc::SIGUSR1, note as extern "C" fn(c_int) as sighandler_t);
}

pub fn is_time_up() -> bool {
    IS_TIME_UP.load(Relaxed)
}

pub async fn await_time_limit() {
    while !is_time_up() {
        tokio::time::sleep(POLL).await;
    }
}

/// The signals take effect once this is dropped. It holds what each did before.
pub struct Postponement(Vec<(c_int, sighandler_t)>);

impl Postponement {
    /// Postpones SIGTERM, and those of the `others` that the process has not been told to ignore, as by `nohup`.
    pub fn begin(others: &[c_int]) -> Self {
        let signals = others.iter().copied().filter(|&it| !is_ignored(it)).chain([libc::SIGTERM]);
        Self(signals.map(|it| (it, set_handler(it, note as extern "C" fn(c_int) as sighandler_t))).collect())
    }

    pub async fn await_signal(&self) -> c_int {
        loop {
            match pending() {
                Some(signal) => return signal,
                None => tokio::time::sleep(POLL).await,
            }
        }
    }
}

impl Drop for Postponement {
    fn drop(&mut self) {
        self.0.iter().for_each(|&(signal, handler)| _ = set_handler(signal, handler));
        if let Some(signal) = pending() {
            end_by(signal);
        }
    }
}

/// A pipe that never shows its end if the process has got such a signal or SIGUSR1, or does within a moment. The program that feeds it has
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
            while pending().is_some() || is_time_up() {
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

pub fn end_by(signal: c_int) -> ! {
    // SAFETY: it only sends a signal.
    unsafe { libc::raise(signal) };
    // The first process of a container ignores that.
    std::process::exit(128 + signal)
}

fn pending() -> Option<c_int> {
    Some(PENDING.load(Relaxed)).filter(|&it| it != 0)
}

extern "C" fn note(signal: c_int) {
    set_handler(signal, libc::SIG_DFL);
    // Ctrl-C cuts a hand-over short. SIGHUP does not, since it often follows SIGTERM at a shutdown.
    if PENDING.compare_exchange(0, signal, Relaxed, Relaxed).is_err() && signal == libc::SIGINT {
        // SAFETY: a handler may send a signal.
        unsafe { libc::raise(signal) };
    }
}

fn is_ignored(signal: c_int) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and without a new action the call only fills in the present one.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action) == 0 && action.sa_sigaction == libc::SIG_IGN
    }
}

fn set_handler(signal: c_int, handler: sighandler_t) -> sighandler_t {
    // SAFETY: the handlers are the process's earlier one, the default, and those named `note`, which do only what a handler may.
    unsafe { libc::signal(signal, handler) }
}
