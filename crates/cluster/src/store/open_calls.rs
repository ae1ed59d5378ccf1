//! Adds up the time for which each member has owed this node the acknowledgement of a second copy.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A member that keeps up seldom owes so many acknowledgements at once.
const LEAST_CALLS_BEHIND: usize = 4;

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

    pub fn is_any_open(&self) -> bool {
        self.0.lock().values().any(|owed| owed.calls > 0)
    }

    /// Whether a node owes several acknowledgements, and more than all others together.
    pub fn is_behind(&self, node: usize) -> bool {
        let all = self.0.lock();
        let calls = all.get(&node).map_or(0, |owed| owed.calls);
        calls >= LEAST_CALLS_BEHIND && 2 * calls > all.values().map(|owed| owed.calls).sum()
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_behind_only_while_it_owes_several_calls_and_most_of_all() {
        let calls = OpenCalls::default();
        let mut open = Vec::from([7, 7, 7].map(|node| calls.open(node)));
        assert!(!calls.is_behind(7));
        open.extend([7, 1, 2, 3].map(|node| calls.open(node)));
        assert_eq!([7, 1, 9].map(|node| calls.is_behind(node)), [true, false, false]);
        open.push(calls.open(1));
        assert!(!calls.is_behind(7));
    }
}
