//! The owner's side of the exchange: appends each shard's records as they arrive, in memory or else on disk.
//!
//! A shard is a list of chunks of whole records. When the budget refuses a new chunk, the shard's open one is written
//! out and filled again. A shard that was never granted one gets a small buffer beyond the budget.
//!
//! At the usual coverage most records are repeats. So a shard that has grown enough becomes *due*: a worker takes its
//! chunks, merges equal records, and puts back what is left, and the emptied chunks take new records. That changes no
//! count, and may be done at any time or never. [`MergePolicy`] says whether it is worth doing.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;

use crate::budget::{Budget, Extent, Purpose, Reservation, Spillable};
use crate::merge_policy::MergePolicy;
use crate::message;
use crate::pages::{HUGE_PAGE, Pages};
use crate::plan::Plan;
use crate::record::SLACK;

/// The most that a shard takes beyond the budget, so that it need not write each message by itself.
const OVERDRAFT: usize = 32 << 10;
/// A shard is due whenever it has grown by one part in so many of its expected size.
const PERIODS: u64 = 3;

/// The records that one destination has received.
pub struct Bins {
    /// Ascending by shard. A bin is taken when its shard is counted.
    bins: Vec<(u32, Arc<Mutex<Option<Bin>>>)>,
    budget: Arc<Budget>,
    chunk_bytes: usize,
    bytes: AtomicU64,
    period: usize,
    due: Mutex<Vec<u32>>,
    /// Chunks of the usual size that condensing has emptied.
    spare: Mutex<Vec<Chunk>>,
    policy: Mutex<MergePolicy>,
}

/// A due shard, whose records are out of the bins until they are put back.
pub(crate) struct Picked {
    shard: u32,
    bytes: usize,
}

/// The records of one shard.
#[derive(Default)]
pub(crate) struct Bin {
    /// The last is open.
    chunks: Vec<Chunk>,
    spilled: Vec<Extent>,
    /// Zero from when it is due until it has been condensed.
    bytes_until_due: usize,
    /// The work that has gone into condensing it.
    pub inserts: usize,
}

impl Bins {
    /// An empty bins for these shards.
    pub fn new(plan: &Plan, shards: &[u32], budget: &Arc<Budget>) -> Self {
        let period = (plan.shard_bytes / PERIODS) as usize + 1;
        // Shards grow in step. If they also ripened together, the bins would be as large as all are at their largest.
        let bin = |(turn, &shard): (usize, &u32)| {
            let bytes_until_due = period.div_ceil(2) + period * turn / shards.len();
            let bin = Arc::new(Mutex::new(Some(Bin { bytes_until_due, ..Bin::default() })));
            budget.admit(&bin);
            (shard, bin)
        };
        let mut bins: Vec<_> = shards.iter().enumerate().map(bin).collect();
        bins.sort_by_key(|bin| bin.0);
        // Half of each shard's last chunk is wasted, and every shard should get a chunk before the budget runs out.
        let share = budget.storage_max() / shards.len().max(1) as u64;
        let chunk_bytes = match (plan.shard_bytes / 2).min(share / 4) as usize {
            HUGE_PAGE.. => HUGE_PAGE,
            bytes => (bytes / 4).next_power_of_two(),
        };
        Self {
            bins,
            budget: budget.clone(),
            chunk_bytes,
            bytes: AtomicU64::new(0),
            period,
            due: Mutex::default(),
            spare: Mutex::default(),
            policy: Mutex::new(MergePolicy::new(plan.shard_bytes > share)),
        }
    }

    /// Takes a message of this destination. After an error the bins may hold part of it, and must be dropped.
    pub fn add(&self, mut message: &[u8]) -> io::Result<()> {
        self.bytes.fetch_add(message.len() as u64, Relaxed);
        while !message.is_empty() {
            let (shard, records) = message::take(&mut message)?;
            let mut bin = self.bin(shard)?.lock();
            let bin = bin.as_mut().ok_or_else(|| already_counted(shard))?;
            self.append(bin, records)?;
            if (1..=records.len()).contains(&bin.bytes_until_due) {
                self.due.lock().push(shard);
            }
            bin.bytes_until_due = bin.bytes_until_due.saturating_sub(records.len());
        }
        Ok(())
    }

    /// The size of all messages added.
    pub fn bytes(&self) -> u64 {
        self.bytes.load(Relaxed)
    }

    /// Removes what some due shard has in memory, and visits that in pieces followed by [`SLACK`] bytes.
    pub(crate) fn pick(&self, mut visit: impl FnMut(&[u8])) -> io::Result<Option<Picked>> {
        let is_worthwhile = self.policy.lock().condenses();
        let Some(shard) = self.due.lock().pop_if(|_| is_worthwhile) else { return Ok(None) };
        let chunks = self.bin(shard)?.lock().as_mut().map(|bin| std::mem::take(&mut bin.chunks));
        let mut bytes = 0;
        for mut chunk in chunks.ok_or_else(|| already_counted(shard))?.into_iter().filter(|chunk| chunk.len > 0) {
            visit(chunk.padded());
            bytes += std::mem::take(&mut chunk.len);
            if chunk.reservation.is_some() && chunk.bytes.len() == self.chunk_bytes {
                self.spare.lock().push(chunk);
            }
        }
        Ok(Some(Picked { shard, bytes }))
    }

    /// Gives a shard records that stand for those picked. After an error the bins must be dropped.
    pub(crate) fn put_back(&self, picked: Picked, streams: &[Vec<u8>], inserts: usize) -> io::Result<()> {
        let left = streams.iter().map(Vec::len).sum();
        self.policy.lock().note_condensed(picked.bytes, left);
        let mut bin = self.bin(picked.shard)?.lock();
        let bin = bin.as_mut().ok_or_else(|| already_counted(picked.shard))?;
        // However heavy the shard, condensing it costs no more than twice what it has received.
        bin.bytes_until_due = self.period.max(left);
        bin.inserts += inserts;
        streams.iter().filter(|records| !records.is_empty()).try_for_each(|records| self.append(bin, records))
    }

    /// Removes a shard's records.
    pub(crate) fn take(&self, shard: u32) -> io::Result<Bin> {
        self.due.lock().clear();
        self.spare.lock().clear();
        self.bin(shard)?.lock().take().ok_or_else(|| already_counted(shard))
    }

    fn bin(&self, shard: u32) -> io::Result<&Mutex<Option<Bin>>> {
        let found = self.bins.binary_search_by_key(&shard, |bin| bin.0);
        Ok(&self.bins[found.map_err(|_| io::Error::other(format!("shard {shard} is not in this bins")))?].1)
    }

    pub(crate) fn budget(&self) -> &Arc<Budget> {
        &self.budget
    }

    fn append(&self, bin: &mut Bin, records: &[u8]) -> io::Result<()> {
        if bin.chunks.last_mut().is_some_and(|open| open.append(records)) {
            return Ok(());
        }
        let capacity = self.chunk_bytes.max(records.len() + SLACK);
        let spare = self.spare.lock().pop_if(|_| capacity == self.chunk_bytes);
        if let Some(chunk) = spare {
            bin.chunks.push(chunk);
        } else if let Some(reservation) = self.budget.reserve(Purpose::Bins, capacity) {
            let began = Instant::now();
            bin.chunks.push(Chunk::new(capacity, Some(reservation)));
            self.policy.lock().note_chunk(capacity, began.elapsed());
        } else if let Some(open) = bin.chunks.last_mut().filter(|open| open.len > 0) {
            bin.spilled.push(self.budget.spill(open.padded())?);
            open.len = 0;
        } else if bin.chunks.is_empty() {
            bin.chunks.push(Chunk::new(self.chunk_bytes.min(OVERDRAFT), None));
        }
        if !bin.chunks.last_mut().is_some_and(|open| open.append(records)) {
            bin.spilled.push(self.budget.spill(&[records, &[0; SLACK]].concat())?);
        }
        Ok(())
    }
}

fn already_counted(shard: u32) -> io::Error {
    io::Error::other(format!("shard {shard} has been counted, and its records are gone"))
}

impl Bin {
    pub fn bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.len).chain(self.spilled.iter().map(Extent::len)).sum()
    }

    /// Visits all records, in pieces followed by [`SLACK`] bytes, and frees each piece after its visit.
    pub fn drain(self, mut visit: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        self.chunks.into_iter().filter(|chunk| chunk.len > 0).try_for_each(|chunk| visit(chunk.padded()))?;
        let mut buffer = Vec::new();
        for extent in self.spilled {
            extent.read(&mut buffer)?;
            visit(&buffer)?;
        }
        Ok(())
    }
}

impl Spillable for Mutex<Option<Bin>> {
    fn evict(&self, budget: &Arc<Budget>) -> io::Result<()> {
        let Some(bin) = &mut *self.lock() else { return Ok(()) };
        while let Some(chunk) = bin.chunks.last() {
            if chunk.len > 0 {
                bin.spilled.push(budget.spill(chunk.padded())?);
            }
            bin.chunks.pop();
        }
        Ok(())
    }
}

struct Chunk {
    bytes: Pages<u8>,
    len: usize,
    reservation: Option<Reservation>,
}

impl Chunk {
    fn new(capacity: usize, reservation: Option<Reservation>) -> Self {
        Self { bytes: Pages::touched_apart(capacity), len: 0, reservation }
    }

    /// Appends all the records, or none if they do not fit.
    fn append(&mut self, records: &[u8]) -> bool {
        let fits = self.len + records.len() + SLACK <= self.bytes.len();
        if fits {
            self.bytes[self.len..][..records.len()].copy_from_slice(records);
            self.len += records.len();
        }
        fits
    }

    fn padded(&self) -> &[u8] {
        &self.bytes[..self.len + SLACK]
    }
}
