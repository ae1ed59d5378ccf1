//! Reads a pipe or a compressed file on a thread of its own, into a bounded queue.
//!
//! Only one thread can decompress a file, and it should not also have to wait for the disk.
//!
//! One program often writes both mates' pipes in turn, as `samtools fastq -1 a -2 b` does. It blocks as soon as either
//! pipe is full, so a reader that takes megabytes from one pipe before it turns to the other would wait for ever.
//! Opening a named pipe blocks in the same way. Each of the two pipes is therefore opened and drained by its own thread.
//!
//! A program that writes all of one pipe before the other still blocks, once the queue is full. It cannot be told from
//! two programs of which one is late, so the reader waits for a while, and then fails.

use std::collections::VecDeque;
use std::io::{self, BufRead, Cursor, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

const READ_BYTES: usize = 256 << 10;
/// A wait is counted in these steps, so that time for which the process is stopped does not count.
const TICK: Duration = Duration::from_millis(250);

/// The bytes of a pipe or a file. If it is dropped early, its thread ends as soon as the pipe lets it.
pub(crate) struct ReadAhead {
    shared: Arc<(Mutex<Queue>, Condvar)>,
    current: Cursor<Vec<u8>>,
    mates: Mates,
}

/// What the two pipes of a lane know of each other.
#[derive(Clone)]
pub(crate) struct Mates {
    full_queues: Arc<AtomicUsize>,
    /// How long one pipe may bring nothing while the other's queue is full.
    patience: Duration,
}

impl Mates {
    pub fn new(patience: Duration) -> Self {
        Self { full_queues: Arc::default(), patience }
    }
}

#[derive(Default)]
struct Queue {
    blocks: VecDeque<Vec<u8>>,
    bytes: usize,
    /// How the pipe ended, once it has.
    end: Option<io::Result<()>>,
    is_abandoned: bool,
}

impl ReadAhead {
    /// Starts to read what `open` gives, at most about `most_bytes` ahead. A failure to open it is reported by the first read.
    pub fn start<R: Read>(
        open: impl FnOnce() -> io::Result<R> + Send + 'static,
        most_bytes: usize,
        mates: Mates,
    ) -> Self {
        let shared = Arc::new((Mutex::new(Queue::default()), Condvar::new()));
        let reader = Self { shared: shared.clone(), current: Cursor::default(), mates: mates.clone() };
        std::thread::spawn(move || {
            let end = open().and_then(|file| drain(file, &shared, most_bytes, &mates));
            shared.0.lock().end = Some(end);
            shared.1.notify_all();
        });
        reader
    }
}

fn drain(
    mut file: impl Read,
    (queue, changed): &(Mutex<Queue>, Condvar),
    most_bytes: usize,
    mates: &Mates,
) -> io::Result<()> {
    let mut buffer = vec![0; READ_BYTES];
    loop {
        let block = match file.read(&mut buffer) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            count => buffer[..count?].to_vec(),
        };
        let mut queue = queue.lock();
        while queue.bytes >= most_bytes && !queue.is_abandoned {
            mates.full_queues.fetch_add(1, Relaxed);
            changed.wait(&mut queue);
            mates.full_queues.fetch_sub(1, Relaxed);
        }
        if block.is_empty() || queue.is_abandoned {
            return Ok(());
        }
        queue.bytes += block.len();
        queue.blocks.push_back(block);
        changed.notify_all();
    }
}

fn stall(patience: Duration) -> io::Error {
    let complaint = format!(
        "it has brought nothing for {} s, while the pipe of its mates is full. Have both written at the same time, or \
         give files. If its writer is merely late, raise --pause-limit, or --timeout for `submit`",
        patience.as_secs()
    );
    io::Error::new(io::ErrorKind::TimedOut, complaint)
}

impl BufRead for ReadAhead {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.current.fill_buf()?.is_empty() {
            let (mut queue, changed) = (self.shared.0.lock(), &self.shared.1);
            let mut stalled = Duration::ZERO;
            while queue.blocks.is_empty() && queue.end.is_none() {
                if stalled > self.mates.patience {
                    return Err(stall(self.mates.patience));
                }
                if changed.wait_for(&mut queue, TICK).timed_out() && self.mates.full_queues.load(Relaxed) > 0 {
                    stalled += TICK;
                }
            }
            if let Some(block) = queue.blocks.pop_front() {
                queue.bytes -= block.len();
                self.current = Cursor::new(block);
                changed.notify_all();
            } else if let Some(Err(error)) = &queue.end {
                return Err(io::Error::new(error.kind(), error.to_string()));
            }
        }
        self.current.fill_buf()
    }

    fn consume(&mut self, count: usize) {
        self.current.consume(count);
    }
}

impl Read for ReadAhead {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.current.read(buffer)
    }
}

impl Drop for ReadAhead {
    fn drop(&mut self) {
        self.shared.0.lock().is_abandoned = true;
        self.shared.1.notify_all();
    }
}
