//! Counts the bytes that go to and from disk, by the place in the program that made their container.

use std::collections::BTreeMap;
use std::panic::Location;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;

/// Where a container was made.
pub(crate) type Origin = &'static Location<'static>;

/// What the containers of one origin have moved.
#[derive(Default)]
pub(crate) struct Account {
    pub written: AtomicU64,
    pub read: AtomicU64,
}

#[derive(Default)]
pub(crate) struct Ledger(Mutex<BTreeMap<Origin, Arc<Account>>>);

impl Ledger {
    pub fn account(&self, origin: Origin) -> Arc<Account> {
        self.0.lock().entry(origin).or_default().clone()
    }

    /// Logs what has been moved since the last time. `bench/spills` makes a table of these lines.
    pub fn log(&self, phase: &str) {
        for (origin, account) in &*self.0.lock() {
            let [written, read] = [&account.written, &account.read].map(|bytes| bytes.swap(0, Relaxed));
            if written + read > 0 {
                tracing::trace!(spill_of = %format_args!("{}:{}", origin.file(), origin.line()), %phase, written, read);
            }
        }
    }
}
