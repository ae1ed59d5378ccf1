//! Decides who reads each batch of a node's share in one pass: the node itself, or another that has run out of work.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::protocol::ScanId;

/// The batches that this member is to read in one pass over the reads.
pub(crate) struct Backlog {
    pub id: ScanId,
    /// By the batch's number: the rank that has taken it, if one has.
    takers: Mutex<BTreeMap<usize, Option<usize>>>,
}

impl Backlog {
    pub fn new(id: ScanId, batches: impl Iterator<Item = usize>) -> Arc<Self> {
        Arc::new(Self { id, takers: Mutex::new(batches.map(|batch| (batch, None)).collect()) })
    }

    /// Whether it falls to `rank` to read this batch.
    pub fn grant(&self, id: ScanId, batch: usize, rank: usize) -> bool {
        id == self.id && self.takers.lock().get_mut(&batch).is_some_and(|taker| *taker.get_or_insert(rank) == rank)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_granted_to_one_member_however_often_it_asks() {
        let backlog = Backlog::new((2, 0), [4, 5].into_iter());
        let asks = [((1, 0), 5, 3), ((2, 0), 5, 7), ((2, 0), 5, 7), ((2, 0), 5, 3), ((2, 0), 6, 3)];
        assert_eq!(asks.map(|(id, batch, rank)| backlog.grant(id, batch, rank)), [false, true, true, false, false]);
    }
}
