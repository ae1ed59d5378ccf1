//! Lists the calls that have not been answered yet, so that a node or a client can tell the leader whom it waits for.

use std::collections::BTreeSet;

use parking_lot::Mutex;

use crate::protocol::messages::Awaited;

/// Oldest first.
#[derive(Default)]
pub(crate) struct OpenCalls(Mutex<Vec<Call>>);

#[derive(Clone, Copy, PartialEq, Eq)]
struct Call {
    node: usize,
    /// The number of nodes over which the caller spreads such calls.
    among: usize,
}

/// Keeps a call on the list until it is dropped.
pub(crate) struct OpenCall<'a>(&'a OpenCalls, Call);

impl OpenCalls {
    pub fn open(&self, node: usize, among: usize) -> OpenCall<'_> {
        self.0.lock().push(Call { node, among });
        OpenCall(self, Call { node, among })
    }

    /// The node that has owed an answer for the longest time.
    pub fn awaited(&self) -> Option<Awaited> {
        let calls = self.0.lock();
        let (oldest, owing) = (calls.first()?, BTreeSet::from_iter(calls.iter().map(|call| call.node)));
        Some(Awaited { node: oldest.node, is_behind: owing.len() <= (oldest.among / 2).max(1), step: 0 })
    }
}

impl Drop for OpenCall<'_> {
    fn drop(&mut self) {
        let mut calls = self.0.0.lock();
        let place = calls.iter().position(|&call| call == self.1).expect("it is listed");
        calls.remove(place);
    }
}
