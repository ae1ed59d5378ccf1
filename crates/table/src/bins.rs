//! Where an owner keeps the super-k-mers that it receives until it counts them. There is one bin for each shard.
//!
//! The bins are [`Buckets`] of the node's pool, so they spill to disk when memory is short. Records that come coded stay so until they are counted.
//!
//! At the usual coverage most records are repeats of others. A bin that has grown enough is therefore *due* for merging:
//! a worker takes the records that it has in memory, merges the equal ones, and puts the result back. This changes no
//! count, so it may be done at any time or never. The [`MergePolicy`] says whether it is worth the time.
//!
//! If the pool is nearly full all the same, workers empty the bins in turn, and write their records to disk as
//! [differences](crate::differences). The more records a bin has by then, the more of them are like another. So the pool keeps only
//! plain records, and a bin has twice its share of it when its turn comes.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard, RwLock};
use thresh_pool::{Buckets, Chunk, Pool};

use crate::differences::{ByPartition, Coder, decode};
use crate::merge_policy::MergePolicy;
use crate::message;
use crate::plan::Plan;
use crate::record::{RecordSlice, SLACK};
use crate::unsorted::Unsorted;

/// A bin that grows to its expected size is due so many times on the way.
const MERGES_PER_BIN: u64 = 3;

/// The code of a bin is written in pieces of about this size.
const CODE_BYTES: usize = 256 << 10;
/// A bin is not worth coding if it has less than one part in so many of its expected size in memory, or less than a few disk blocks.
const CODINGS_PER_BIN: u64 = 16;
const LEAST_CODED_BYTES: u64 = 16 << 10;
/// A bin that has more than one part in so many of the pool is not coded either, since that would take too much working memory.
const POOL_PER_CODED_BYTE: u64 = 6;
/// So many bins are tried before a worker goes back to its batches.
const TURNS_AT_ONCE: usize = 8;

/// The records that one owner has received for some shards.
pub struct Bins {
    k: usize,
    /// The shards in ascending order. A shard's position here is the number of its bin.
    shards: Vec<u32>,
    /// The bin of each shard that messages are for, in ascending order.
    expected: RwLock<Vec<usize>>,
    /// If shards are sent in groups, the records that have yet to be sorted into the bins: the plain ones, and the coded ones.
    unsorted: [Option<Unsorted>; 2],
    records: Buckets,
    /// The code of further records of each bin.
    coded: Buckets,
    least_coded_bytes: usize,
    /// Counts the turns to be coded, which the bins take in order.
    turns: AtomicUsize,
    /// The state of each bin, or `None` once it has been counted.
    states: Vec<Mutex<Option<BinState>>>,
    pool: Arc<Pool>,
    received_bytes: AtomicU64,
    /// The growth after which a bin is due again.
    period: usize,
    due_bins: Mutex<Vec<usize>>,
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
    bin: usize,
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
            k: plan.k(),
            shards,
            expected: RwLock::new((0..count).collect()),
            unsorted: [(); 2].map(|()| Unsorted::new(plan, count, pool)),
            records: Buckets::for_bulk(count, plan.shard_bytes, SLACK, pool),
            coded: Buckets::for_bulk(count, plan.shard_bytes, SLACK, pool),
            least_coded_bytes: (plan.shard_bytes / CODINGS_PER_BIN).max(LEAST_CODED_BYTES) as usize,
            turns: AtomicUsize::new(0),
            states: (0..count).map(|bin| Mutex::new(Some(state(bin)))).collect(),
            pool: pool.clone(),
            received_bytes: AtomicU64::new(0),
            period,
            due_bins: Mutex::default(),
            policy: Mutex::new(MergePolicy::new(plan.shard_bytes * count as u64 > pool.limit())),
        }
    }

    /// Says that the next messages are for these shards alone. At first they are for all. After an error the bins must be
    /// dropped.
    pub fn expect(&self, shards: &[u32]) -> io::Result<()> {
        self.flush()?;
        let mut bins = shards.iter().map(|&shard| self.bin_of(shard)).collect::<io::Result<Vec<_>>>()?;
        bins.sort_unstable();
        *self.expected.write() = bins;
        Ok(())
    }

    /// Adds a message from a [`Cutter`](crate::Cutter). After an error the bins may hold part of it, and must be dropped.
    pub fn add(&self, mut message: &[u8]) -> io::Result<()> {
        self.received_bytes.fetch_add(message.len() as u64, Relaxed);
        let expected = self.expected.read();
        while !message.is_empty() {
            let (group, is_coded, records) = message::take(&mut message)?;
            let append = |position: usize, records: &[u8]| self.append(&expected, position, is_coded, records);
            match &self.unsorted[usize::from(is_coded)] {
                Some(unsorted) => unsorted.add(group, records, append)?,
                None => append(group, records)?,
            }
        }
        Ok(())
    }

    /// Must be called between the last message and counting. After an error the bins must be dropped.
    pub fn flush(&self) -> io::Result<()> {
        let expected = self.expected.read();
        for (unsorted, is_coded) in self.unsorted.iter().flatten().zip([false, true]) {
            unsorted.flush(|position, records| self.append(&expected, position, is_coded, records))?;
        }
        Ok(())
    }

    /// Appends records to the bin at this position among the expected ones.
    fn append(&self, expected: &[usize], position: usize, is_coded: bool, records: &[u8]) -> io::Result<()> {
        let bin = *expected.get(position).ok_or_else(|| io::Error::other("records came for a shard with no bin"))?;
        let mut state = self.lock(bin)?;
        if is_coded {
            return self.coded.append(bin, records);
        }
        self.records.append(bin, records)?;
        if (1..=records.len()).contains(&state.bytes_until_due) {
            self.due_bins.lock().push(bin);
        }
        state.bytes_until_due = state.bytes_until_due.saturating_sub(records.len());
        Ok(())
    }

    /// The size of all messages that have been added.
    pub fn bytes(&self) -> u64 {
        self.received_bytes.load(Relaxed)
    }

    /// The size of the records and the code that a shard's bin holds.
    pub fn bytes_of(&self, shard: u32) -> usize {
        self.bin_of(shard).map_or(0, |bin| self.records.bytes(bin) + self.coded.bytes(bin))
    }

    /// Copies the records of a shard that has all of them, so that another node can count it. They make a message for that shard alone.
    pub fn pack(&self, shard: u32) -> io::Result<Vec<u8>> {
        let mut packed = Vec::with_capacity(self.bytes_of(shard) + self.bytes_of(shard) / 256 + 64);
        for (buckets, is_coded) in [(&self.records, false), (&self.coded, true)] {
            let add = |padded: &[u8]| message::append(&mut packed, (0, is_coded), &padded[..padded.len() - SLACK]);
            buckets.scan(self.bin_of(shard)?, add)?;
        }
        Ok(packed)
    }

    /// The bin of one shard that has been [packed](Self::pack).
    pub fn unpack(plan: &Plan, shard: u32, packed: &[u8], pool: &Arc<Pool>) -> io::Result<Self> {
        let bins = Self { unsorted: [None, None], ..Self::new(plan, &[shard], pool) };
        bins.add(packed).map(|()| bins)
    }

    /// Removes the records that a due bin has in memory, and visits them in slices that end in [`SLACK`] further bytes.
    pub(crate) fn take_due(&self, mut visit: impl FnMut(&[u8])) -> io::Result<Option<Merging>> {
        let is_worthwhile = self.policy.lock().should_merge(self.records.is_memory_slow());
        let Some(bin) = self.due_bins.lock().pop_if(|_| is_worthwhile) else { return Ok(None) };
        let mut bytes = 0;
        for chunk in self.records.take_resident(bin) {
            visit(chunk.padded());
            bytes += chunk.records().len();
            self.records.recycle(chunk);
        }
        Ok(Some(Merging { bin, bytes }))
    }

    /// Gives a bin the merged form of the records that were taken from it. After an error the bins must be dropped.
    pub(crate) fn put_back(&self, merging: Merging, merged: &[Vec<u8>], inserts: usize) -> io::Result<()> {
        let bytes = merged.iter().map(Vec::len).sum();
        self.policy.lock().note_merged(merging.bytes, bytes);
        let (bin, mut state) = (merging.bin, self.lock(merging.bin)?);
        // A bin must double before it is due again, so merging reads at most twice what the bin has received.
        state.bytes_until_due = self.period.max(bytes);
        state.inserts += inserts;
        merged.iter().try_for_each(|records| self.records.append(bin, records))
    }

    /// Writes bins to disk as differences, for as long as the pool is nearly full. After an error the bins must be dropped.
    pub(crate) fn code_while_full<const W: usize>(&self) -> io::Result<()> {
        let (k, mut coder, mut code) = (self.k, Coder::default(), Vec::new());
        while let Some(bin) = self.next_to_code() {
            let chunks = self.records.take_resident(bin);
            let (mut sorted, mut working) =
                (ByPartition::with_room_for(chunks.iter().map(Chunk::padded), k), Vec::new());
            for chunk in chunks {
                sorted.add::<W>(chunk.padded());
                let bytes = chunk.records().len();
                drop(chunk);
                working.push(self.pool.reserve(bytes)?);
            }
            code.reserve(2 * CODE_BYTES);
            let mut partitions = sorted.partitions().peekable();
            while let Some(records) = partitions.next() {
                coder.encode::<W>(records, &mut code);
                if code.len() >= CODE_BYTES || partitions.peek().is_none() {
                    self.coded.append_on_disk(bin, &code)?;
                    code.clear();
                }
            }
            // The bin is not locked meanwhile, since its records would wait for that. But it must not have been counted.
            drop(self.lock(bin)?);
        }
        Ok(())
    }

    fn next_to_code(&self) -> Option<usize> {
        let expected = self.pool.is_nearly_full().then(|| self.expected.read())?;
        let sizes = self.least_coded_bytes..=(self.pool.limit() / POOL_PER_CODED_BYTE) as usize;
        let turns = (0..expected.len().min(TURNS_AT_ONCE)).map(|_| self.turns.fetch_add(1, Relaxed));
        turns.map(|turn| expected[turn % expected.len()]).find(|&bin| sizes.contains(&self.records.resident_bytes(bin)))
    }

    /// Closes a shard's bin, and visits its records in slices that end in [`SLACK`] further bytes. Each slice is freed
    /// after its visit. Returns the number of inserts that merging the bin has cost.
    pub(crate) fn drain<const W: usize>(
        &self,
        shard: u32,
        mut visit: impl FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<usize> {
        self.due_bins.lock().clear();
        let bin = self.bin_of(shard)?;
        assert!(self.unsorted.iter().flatten().all(Unsorted::is_empty), "the bins have been flushed");
        let state = self.states[bin].lock().take().ok_or_else(|| already_counted(shard))?;
        self.coded.prefetch(bin);
        self.records.drain(bin, &mut visit)?;
        self.coded.drain(bin, |padded| decode::<W, _>(RecordSlice { padded, k: self.k }, &mut visit))?;
        Ok(state.inserts)
    }

    pub(crate) fn pool(&self) -> &Arc<Pool> {
        &self.pool
    }

    fn bin_of(&self, shard: u32) -> io::Result<usize> {
        self.shards.binary_search(&shard).map_err(|_| io::Error::other(format!("shard {shard} has no bin here")))
    }

    fn lock(&self, bin: usize) -> io::Result<MappedMutexGuard<'_, BinState>> {
        MutexGuard::try_map(self.states[bin].lock(), Option::as_mut).map_err(|_| already_counted(self.shards[bin]))
    }
}

fn already_counted(shard: u32) -> io::Error {
    io::Error::other(format!("shard {shard} has been counted, and its records are gone"))
}
