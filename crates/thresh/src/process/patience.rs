//! Waits only so long for work on a disk that may hang, and that the process can do without.
//!
//! A call that hangs cannot be taken back. So the work runs on a thread of its own, which is then left behind.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

/// The time for which one disk may be silent. Once that has run out, neither this nor a clone touches the disk again.
#[derive(Clone)]
pub struct Patience {
    seconds: u64,
    has_run_out: Arc<AtomicBool>,
}

impl Patience {
    pub fn of_seconds(seconds: u64) -> Self {
        Self { seconds, has_run_out: Arc::default() }
    }

    /// Gives what `work` gives, or fails with [`ErrorKind::TimedOut`].
    pub fn wait_for<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> io::Result<T> {
        self.follow(|_| work(), &|| ())
    }

    /// The same for long work, which calls its argument as it advances. That begins the wait anew, and is passed `on_progress`.
    pub fn follow<T: Send + 'static>(
        &self,
        work: impl FnOnce(&(dyn Fn() + Sync)) -> T + Send + 'static,
        on_progress: &dyn Fn(),
    ) -> io::Result<T> {
        let silence = || io::Error::new(ErrorKind::TimedOut, format!("no answer for {}s", self.seconds));
        if self.has_run_out.load(Relaxed) {
            // Even to close its files could hang.
            std::mem::forget(work);
            return Err(silence());
        }
        let (sender, news) = mpsc::channel();
        std::thread::Builder::new().spawn(move || drop(sender.send(Some(work(&|| drop(sender.send(None)))))))?;
        // Seconds are counted one by one, so that a stop of this process does not count.
        let mut waited = 0;
        while waited < self.seconds {
            match news.recv_timeout(Duration::from_secs(1)) {
                Ok(Some(result)) => return Ok(result),
                Ok(None) => {
                    waited = 0;
                    on_progress();
                }
                Err(RecvTimeoutError::Timeout) => waited += 1,
                Err(RecvTimeoutError::Disconnected) => return Err(io::Error::other("a thread has panicked")),
            }
        }
        self.has_run_out.store(true, Relaxed);
        Err(silence())
    }
}
