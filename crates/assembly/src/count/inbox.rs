//! Receives the super-k-mers of some shards of one node, those of each batch exactly once.
//!
//! A node has one inbox at first, or one for each of the [`waves`](super::waves), and gets more each time that it takes
//! over shards from a node that was lost.
//!
//! Each [part](super::parts) of a batch sends exactly one message to each inbox, even if it is empty. The inbox keeps one bit for
//! each quarter of a batch. It ignores a message from a part that it has already heard from, and it is complete when it has heard from all.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use thresh_exchange::Sink;
use thresh_pool::Pool;
use thresh_table::{Bins, Counter, Plan};
use tokio::sync::SetOnce;

use super::quarters::QUARTERS;

/// From the lowest bits up, a message's tag has its first quarter, the number of its quarters, and the index of the inbox.
const FIRST_BITS: u32 = 40;
const QUARTERS_BITS: u32 = FIRST_BITS + u8::BITS;

/// The tag of the message of some quarters of a batch to the inbox of this index.
pub(super) fn tag(inbox: usize, quarters: &Range<usize>) -> u64 {
    assert!(quarters.start >> FIRST_BITS == 0 && inbox >> (u64::BITS - QUARTERS_BITS) == 0, "both fit in a tag");
    (inbox << QUARTERS_BITS | quarters.len() << FIRST_BITS | quarters.start) as u64
}

pub(super) struct Inbox {
    pub bins: Bins,
    /// The quarters whose message has arrived.
    had: Mutex<FixedBitSet>,
    /// The number of quarters whose message is not yet wholly in the bins.
    unbinned: AtomicUsize,
    /// Set when that is zero, so that the shards can be counted.
    pub filled: SetOnce<()>,
    /// Set when a write has failed. Part of a message may have been added, so this inbox must not be counted.
    is_spoilt: AtomicBool,
}

impl Inbox {
    pub fn new(plan: &Plan, shards: &[u32], batches: usize, pool: &Arc<Pool>) -> Self {
        let had = Mutex::new(FixedBitSet::with_capacity(QUARTERS * batches));
        let (unbinned, filled) = (AtomicUsize::new(QUARTERS * batches), SetOnce::new());
        Self { bins: Bins::new(plan, shards, pool), had, unbinned, filled, is_spoilt: AtomicBool::new(false) }
    }

    /// An inbox whose bins already have the messages of some of its batches.
    pub fn resumed(bins: Bins, batches: usize, arrived: &FixedBitSet) -> io::Result<Self> {
        let mut had = FixedBitSet::with_capacity(QUARTERS * batches);
        arrived.ones().for_each(|batch| had.insert_range(QUARTERS * batch..QUARTERS * (batch + 1)));
        bins.flush()?;
        let (unbinned, filled) = (had.count_zeroes(..).into(), SetOnce::new_with(had.is_full().then_some(())));
        Ok(Self { bins, had: Mutex::new(had), unbinned, filled, is_spoilt: AtomicBool::new(false) })
    }

    /// Saves memory by merging equal super-k-mers that have arrived so far, in the bins where that pays.
    pub fn condense<const W: usize>(&self, counter: &mut Counter<W>) -> io::Result<()> {
        counter.condense(&self.bins).inspect_err(|_| self.is_spoilt.store(true, Relaxed))
    }

    /// Says which of its shards it is still to receive. The others have been placed elsewhere after a fault.
    pub fn expect(&self, shards: &[u32]) -> io::Result<()> {
        self.bins.expect(shards).inspect_err(|_| self.is_spoilt.store(true, Relaxed))
    }

    /// Adds the batches whose message has not arrived.
    pub fn add_lacking(&self, batches: &mut FixedBitSet) {
        batches.extend(self.had.lock().zeroes().map(|quarter| quarter / QUARTERS));
    }

    pub fn is_complete(&self) -> bool {
        self.had.lock().is_full()
    }

    pub fn is_spoilt(&self) -> bool {
        self.is_spoilt.load(Relaxed)
    }
}

/// The inboxes of one node, each at the index that a message's [`tag`] names.
pub(super) struct Inboxes(pub Vec<Arc<Inbox>>);

impl Sink for Inboxes {
    fn accept(&self, _: usize, tag: u64, message: &[u8]) -> io::Result<()> {
        let (inbox, first) = (&self.0[(tag >> QUARTERS_BITS) as usize], tag as usize % (1 << FIRST_BITS));
        if inbox.had.lock().put(first) {
            return Ok(());
        }
        let quarters = usize::from((tag >> FIRST_BITS) as u8);
        inbox.had.lock().insert_range(first..first + quarters);
        inbox.bins.add(message).inspect_err(|_| inbox.is_spoilt.store(true, Relaxed))?;
        if inbox.unbinned.fetch_sub(quarters, SeqCst) == quarters {
            inbox.bins.flush().inspect_err(|_| inbox.is_spoilt.store(true, Relaxed))?;
            inbox.filled.set(()).expect("one message is the last");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use thresh_table::{Remedies, Sample};

    use super::*;

    #[test]
    fn a_batch_is_lacking_until_each_of_its_parts_has_come_however_often_the_others_have() {
        let plan = Sample::new(15, 1000, 1).into_plan(Remedies::default());
        let inbox = Arc::new(Inbox::new(&plan, &[0], 2, &Pool::unlimited()));
        let arrivals: [(_, &[usize]); _] =
            [(2..4, &[0, 1]), (2..4, &[0, 1]), (4..8, &[0]), (2..4, &[0]), (0..2, &[]), (4..8, &[])];
        for (quarters, expected) in arrivals {
            Inboxes(vec![inbox.clone()]).accept(0, tag(0, &quarters), &[]).unwrap();
            let mut lacking = FixedBitSet::with_capacity(2);
            inbox.add_lacking(&mut lacking);
            assert_eq!(Vec::from_iter(lacking.ones()), expected);
            assert_eq!([inbox.is_complete(), inbox.filled.initialized()], [expected.is_empty(); 2]);
        }
    }
}
