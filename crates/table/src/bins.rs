//! Where an owner keeps the super-k-mers that it receives until it counts them. There is one bin for each shard.
//!
//! The bins are [`Buckets`] of the node's pool, so they spill to disk when memory is short.
//!
//! At the usual coverage most records are repeats of others. A bin that has grown enough is therefore *due* for merging:
//! a worker takes the records that it has in memory, merges the equal ones, and puts the result back. This changes no
//! count, so it may be done at any time or never. The [`MergePolicy`] says whether it is worth the time.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use thresh_pool::{Buckets, Pool};

use crate::merge_policy::MergePolicy;
use crate::message;
use crate::plan::Plan;
use crate::record::SLACK;

/// A bin that grows to its expected size is due so many times on the way.
const MERGES_PER_BIN: u64 = 3;

/// The records that one owner has received for some shards.
pub struct Bins {
    /// The shards in ascending order. A shard's position here is the number of its bin.
    shards: Vec<u32>,
    records: Buckets,
    /// The state of each bin, or `None` once it has been counted.
    states: Vec<Mutex<Option<BinState>>>,
    pool: Arc<Pool>,
    received_bytes: AtomicU64,
    /// The growth after which a bin is due again.
    period: usize,
    due_shards: Mutex<Vec<u32>>,
    policy: Mutex<MergePolicy>,
}

struct BinState {
    /// This stays zero from when the bin is due until it has been merged.
    bytes_until_due: usize,
    /// The number of hash table inserts that merging this bin has cost.
    inserts: usize,
}

/// A bin whose records have been taken out for merging, and must be put back.
pub(crate) struct Merging {
    shard: u32,
    bytes: usize,
}

impl Bins {
    /// An empty bin for each of these shards.
    pub fn new(plan: &Plan, shards: &[u32], pool: &Arc<Pool>) -> Self {
        let (mut shards, count) = (shards.to_vec(), shards.len());
        shards.sort_unstable();
        let period = (plan.shard_bytes / MERGES_PER_BIN) as usize + 1;
        // Bins grow at the same rate. They are due at different times, so that they are not all at their largest at once.
        let state = |bin| BinState { bytes_until_due: period.div_ceil(2) + period * bin / count, inserts: 0 };
        Self {
            shards,
            records: Buckets::for_bulk(count, plan.shard_bytes, SLACK, pool),
            states: (0..count).map(|bin| Mutex::new(Some(state(bin)))).collect(),
            pool: pool.clone(),
            received_bytes: AtomicU64::new(0),
            period,
            due_shards: Mutex::default(),
            policy: Mutex::new(MergePolicy::new(plan.shard_bytes * count as u64 > pool.limit())),
        }
    }

    /// Adds a message from a [`Cutter`](crate::Cutter). After an error the bins may hold part of it, and must be dropped.
    pub fn add(&self, mut message: &[u8]) -> io::Result<()> {
        self.received_bytes.fetch_add(message.len() as u64, Relaxed);
        while !message.is_empty() {
            let (shard, records) = message::take(&mut message)?;
            let (bin, mut state) = self.lock(shard)?;
            self.records.append(bin, records)?;
            if (1..=records.len()).contains(&state.bytes_until_due) {
                self.due_shards.lock().push(shard);
            }
            state.bytes_until_due = state.bytes_until_due.saturating_sub(records.len());
        }
        Ok(())
    }

    /// The size of all messages that have been added.
    pub fn bytes(&self) -> u64 {
        self.received_bytes.load(Relaxed)
    }

    /// Removes the records that a due bin has in memory, and visits them in slices that end in [`SLACK`] further bytes.
    pub(crate) fn take_due(&self, mut visit: impl FnMut(&[u8])) -> io::Result<Option<Merging>> {
        let is_worthwhile = self.policy.lock().should_merge(self.records.is_memory_slow());
        let Some(shard) = self.due_shards.lock().pop_if(|_| is_worthwhile) else { return Ok(None) };
        let (bin, mut bytes) = (self.lock(shard)?.0, 0);
        for chunk in self.records.take_resident(bin) {
            visit(chunk.padded());
            bytes += chunk.records().len();
            self.records.recycle(chunk);
        }
        Ok(Some(Merging { shard, bytes }))
    }

    /// Gives a bin the merged form of the records that were taken from it. After an error the bins must be dropped.
    pub(crate) fn put_back(&self, merging: Merging, merged: &[Vec<u8>], inserts: usize) -> io::Result<()> {
        let bytes = merged.iter().map(Vec::len).sum();
        self.policy.lock().note_merged(merging.bytes, bytes);
        let (bin, mut state) = self.lock(merging.shard)?;
        // A bin must double before it is due again, so merging reads at most twice what the bin has received.
        state.bytes_until_due = self.period.max(bytes);
        state.inserts += inserts;
        merged.iter().try_for_each(|records| self.records.append(bin, records))
    }

    /// Closes a shard's bin, and visits its records in slices that end in [`SLACK`] further bytes. Each slice is freed
    /// after its visit. Returns the number of inserts that merging the bin has cost.
    pub(crate) fn drain(&self, shard: u32, visit: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<usize> {
        self.due_shards.lock().clear();
        let bin = self.bin_of(shard)?;
        let state = self.states[bin].lock().take().ok_or_else(|| already_counted(shard))?;
        self.records.drain(bin, visit)?;
        Ok(state.inserts)
    }

    pub(crate) fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    fn bin_of(&self, shard: u32) -> io::Result<usize> {
        self.shards.binary_search(&shard).map_err(|_| io::Error::other(format!("shard {shard} has no bin here")))
    }

    fn lock(&self, shard: u32) -> io::Result<(usize, MappedMutexGuard<'_, BinState>)> {
        let bin = self.bin_of(shard)?;
        let state = MutexGuard::try_map(self.states[bin].lock(), Option::as_mut);
        Ok((bin, state.map_err(|_| already_counted(shard))?))
    }
}

fn already_counted(shard: u32) -> io::Error {
    io::Error::other(format!("shard {shard} has been counted, and its records are gone"))
}
