//! Log messages, which go to standard error.
//!
//! That may be a pipe or a terminal that nobody reads for a while, and a node that waited for it would seem to hang. So
//! a thread of its own writes the messages. Whoever logs waits for it only while it keeps up, so that no message is lost
//! if the process is then killed.

use std::collections::VecDeque;
use std::io::{self, IsTerminal, Write};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use thresh_cluster::Pause;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Wipes the progress bar, which another process may have drawn. It is drawn again beneath the message.
const CLEAR_LINE: &[u8] = b"\r\x1b[2K";
/// Some readers of a log end a line at these too.
const LINE_SEPARATORS: [char; 2] = ['\u{2028}', '\u{2029}'];
/// A log that takes longer than this over a message counts as blocked until it has caught up.
const PATIENCE: Duration = Duration::from_millis(500);
/// A blocked log drops the messages that come after so many.
const MOST_WAITING: usize = 4096;

/// The messages that have yet to be written, if there is a thread to write them.
static QUEUE: Mutex<Option<Queue>> = Mutex::new(None);
static CHANGED: Condvar = Condvar::new();

#[derive(Default)]
struct Queue {
    /// The first stays here until it has been written.
    messages: VecDeque<Vec<u8>>,
    is_blocked: bool,
    is_finished: bool,
}

pub fn start(level: Level) {
    if std::thread::Builder::new().spawn(keep_writing).is_ok() {
        *QUEUE.lock() = Some(Queue::default());
    }
    let prefix = if io::stderr().is_terminal() { CLEAR_LINE } else { b"" };
    let lines = tracing_subscriber::fmt::layer().with_writer(move || Prefixed(prefix)).with_target(false);
    tracing_subscriber::registry().with(lines).with(Targets::new().with_target("thresh", level)).init();
}

/// Waits until all messages have been written. Later ones are dropped, so that a log ends with how the command ended.
pub fn finish() {
    let mut guard = QUEUE.lock();
    guard.iter_mut().for_each(|queue| queue.is_finished = true);
    CHANGED.wait_while(&mut guard, has_messages);
}

fn has_messages(queue: &mut Option<Queue>) -> bool {
    queue.as_ref().is_some_and(|queue| !queue.messages.is_empty())
}

fn send(message: Vec<u8>) {
    let mut guard = QUEUE.lock();
    let Some(queue) = &mut *guard else { return write(&message) };
    if !queue.is_finished && queue.messages.len() < MOST_WAITING {
        queue.messages.push_back(message);
        CHANGED.notify_all();
    }
    if !queue.is_blocked {
        CHANGED.wait_while_for(&mut guard, has_messages, PATIENCE);
        guard.iter_mut().for_each(|queue| queue.is_blocked = !queue.messages.is_empty());
    }
}

fn keep_writing() {
    let mut guard = QUEUE.lock();
    loop {
        CHANGED.wait_while(&mut guard, |queue| !has_messages(queue));
        let message = std::mem::take(&mut guard.as_mut().expect("it has messages").messages[0]);
        parking_lot::MutexGuard::unlocked(&mut guard, || write(&message));
        let queue = guard.as_mut().expect("it has messages");
        queue.messages.pop_front();
        queue.is_blocked &= !queue.messages.is_empty();
        CHANGED.notify_all();
    }
}

fn write(message: &[u8]) {
    // A log on a full disk must not end the job.
    let _ = io::stderr().write_all(message);
}

/// Cuts the secrets off the URLs of a message, and spells out its control characters. A name in it can thus neither give orders to the
/// terminal nor forge a line.
pub fn made_safe(message: &str) -> String {
    let is_control = |it: char| it.is_control() || LINE_SEPARATORS.contains(&it);
    let spell = |it: char| if is_control(it) { it.escape_default().to_string() } else { it.into() };
    thresh_reads::url::redacted(message).chars().map(spell).collect()
}

/// Writes each message with its prefix in one system call, so that the messages of different nodes do not mix.
struct Prefixed(&'static [u8]);

impl Write for Prefixed {
    fn write(&mut self, message: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(message.strip_suffix(b"\n").unwrap_or(message));
        let line = Vec::from_iter(text.split(Pause::LINE_BREAK).map(made_safe)).join(Pause::LINE_BREAK);
        send([self.0, line.as_bytes(), b"\n"].concat());
        Ok(message.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_logged_once_the_log_is_finished() {
        *QUEUE.lock() = Some(Queue::default());
        finish();
        send(b"late".to_vec());
        assert!(!has_messages(&mut QUEUE.lock()));
    }
}
