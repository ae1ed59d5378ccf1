//! Adds up the time for which each member has owed this node the acknowledgement of a second copy.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct OpenCalls(Mutex<BTreeMap<usize, Owed>>);

struct Owed {
    calls: usize,
    total: Duration,
    /// Of the batches that it has taken.
    bytes: u64,
    counted_until: Instant,
}

impl Owed {
    fn count(&mut self) -> &mut Self {
        let before = std::mem::replace(&mut self.counted_until, Instant::now());
        self.total += (self.counted_until - before) * u32::from(self.calls > 0);
        self
    }
}

/// Keeps a call open until it is dropped.
pub(crate) struct OpenCall<'a>(&'a OpenCalls, usize);

impl OpenCalls {
    pub fn open(&self, node: usize) -> OpenCall<'_> {
        let nothing = Owed { calls: 0, total: Duration::ZERO, bytes: 0, counted_until: Instant::now() };
        self.0.lock().entry(node).or_insert(nothing).count().calls += 1;
        OpenCall(self, node)
    }

    pub fn count_taken(&self, node: usize, bytes: usize) {
        self.0.lock().entry(node).and_modify(|owed| owed.bytes += bytes as u64);
    }

    /// Each node with its time and its bytes. Calls that are open together count once.
    pub fn totals(&self) -> Vec<(usize, Duration, u64)> {
        self.0.lock().iter_mut().map(|(&node, owed)| (node, owed.count().total, owed.bytes)).collect()
    }
}

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        self.0.0.lock().get_mut(&self.1).expect("it is listed").count().calls -= 1;
    }
}
