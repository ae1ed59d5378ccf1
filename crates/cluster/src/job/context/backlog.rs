//! Who cuts each of a scanner's batches: the scanner itself, or a member that has asked to relieve it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::protocol::ScatterId;

/// The batches that this member is to cut in one scatter.
pub(crate) struct Backlog {
    id: ScatterId,
    /// By the batch's number: the rank that has taken it, if one has.
    takers: Mutex<BTreeMap<usize, Option<usize>>>,
}

impl Backlog {
    pub fn new(id: ScatterId, batches: impl Iterator<Item = usize>) -> Arc<Self> {
        Arc::new(Self { id, takers: Mutex::new(batches.map(|batch| (batch, None)).collect()) })
    }

    /// Whether it falls to `rank` to cut this batch.
    pub fn grant(&self, id: ScatterId, batch: usize, rank: usize) -> bool {
        id == self.id && self.takers.lock().get_mut(&batch).is_some_and(|taker| *taker.get_or_insert(rank) == rank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_granted_to_one_member_however_often_it_asks() {
        let backlog = Backlog::new((2, 0, 31), [4, 5].into_iter());
        let asks = [((1, 0, 31), 5, 3), ((2, 0, 31), 5, 7), ((2, 0, 31), 5, 7), ((2, 0, 31), 5, 3), ((2, 0, 31), 6, 3)];
        assert_eq!(asks.map(|(id, batch, rank)| backlog.grant(id, batch, rank)), [false, true, true, false, false]);
    }
}
