//! Receives the super-k-mers of some shards of one node, those of each batch exactly once.
//!
//! A node has one inbox at first, or one for each of the [`waves`](super::waves), and gets more each time that it takes
//! over shards from a node that was lost.
//!
//! Each batch sends exactly one message to each inbox, even if it is empty. The inbox keeps one bit for each batch. It
//! ignores a message from a batch that it has already heard from, and it is complete when it has heard from all.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use thresh_exchange::Sink;
use thresh_pool::Pool;
use thresh_table::{Bins, Counter, Plan};
use tokio::sync::SetOnce;

/// The low bits of a message's tag are the number of its batch. The high bits are the index of the inbox.
const BATCH_BITS: u32 = 48;

/// The tag of a batch's message to the inbox of this index.
pub(super) fn tag(inbox: usize, batch: usize) -> u64 {
    assert!(batch >> BATCH_BITS == 0 && inbox >> (u64::BITS - BATCH_BITS) == 0, "both fit in a tag");
    (inbox as u64) << BATCH_BITS | batch as u64
}

pub(super) struct Inbox {
    pub bins: Bins,
    /// The batches whose message has arrived.
    had: Mutex<FixedBitSet>,
    /// The number of batches whose message is not yet wholly in the bins.
    unbinned: AtomicUsize,
    /// Set when that is zero, so that the shards can be counted.
    pub filled: SetOnce<()>,
    /// Set when a write has failed. Part of a message may have been added, so this inbox must not be counted.
    is_spoilt: AtomicBool,
}

impl Inbox {
    pub fn new(plan: &Plan, shards: &[u32], batches: usize, pool: &Arc<Pool>) -> Self {
        let had = Mutex::new(FixedBitSet::with_capacity(batches));
        let (unbinned, filled) = (AtomicUsize::new(batches), SetOnce::new());
        Self { bins: Bins::new(plan, shards, pool), had, unbinned, filled, is_spoilt: AtomicBool::new(false) }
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
        batches.extend(self.had.lock().zeroes());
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
        let (inbox, batch) = (&self.0[(tag >> BATCH_BITS) as usize], tag & ((1 << BATCH_BITS) - 1));
        if inbox.had.lock().put(batch as usize) {
            return Ok(());
        }
        inbox.bins.add(message).inspect_err(|_| inbox.is_spoilt.store(true, Relaxed))?;
        if inbox.unbinned.fetch_sub(1, SeqCst) == 1 {
            inbox.bins.flush().inspect_err(|_| inbox.is_spoilt.store(true, Relaxed))?;
            inbox.filled.set(()).expect("one message is the last");
        }
        Ok(())
    }
}
