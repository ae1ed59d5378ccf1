//! Sorts by shard the records that arrive in [groups](crate::message).
//!
//! A message has only a few records for each shard. Appending so few to a bin would cost a lock and a cache miss each
//! time. So the records of a group wait here, as they came, until each of its shards has a few kilobytes.

use std::io;

use parking_lot::Mutex;
use thresh_dna::{Instructions, with_width};
use thresh_pool::Pool;

use crate::differences::end_of_copies;
use crate::plan::Plan;
use crate::record::{Record, RecordSlice, SLACK};

/// A group is sorted once it has so many bytes for each of its shards, if memory is not short.
const BYTES_PER_SHARD: usize = 4 << 10;
/// The records that wait take no more than one part in so many of the size of the pool.
const PARTS_OF_POOL: u64 = 256;

/// The records that wait for one set of bins.
pub struct Unsorted {
    k: usize,
    group_shards: usize,
    /// The records of each group, and the size at which they are sorted.
    groups: Vec<(Mutex<Vec<u8>>, usize)>,
}

impl Unsorted {
    /// Gives `None` if senders sort the records by shard under this plan.
    pub fn new(plan: &Plan, shards: usize, pool: &Pool) -> Option<Self> {
        let group_shards = plan.layout.group_shards;
        let bytes = (pool.limit() / PARTS_OF_POOL / shards.max(1) as u64).min(BYTES_PER_SHARD as u64) as usize;
        let group = |first| (Mutex::default(), bytes * group_shards.min(shards - first));
        let groups = || (0..shards).step_by(group_shards).map(group).collect();
        (group_shards > 1).then(|| Self { k: plan.k(), group_shards, groups: groups() })
    }

    /// Takes records of a group. Now and then it passes a shard's records to `append`, with the position of that shard
    /// among those of the destination.
    pub fn add(&self, group: usize, records: &[u8], append: impl Fn(usize, &[u8]) -> io::Result<()>) -> io::Result<()> {
        let (waiting, limit) = self.groups.get(group).ok_or_else(|| io::Error::other("records came for no group"))?;
        let mut waiting = waiting.lock();
        // A full list is sorted without the lock, so that other threads can go on receiving.
        let full = (waiting.len() + records.len() > *limit).then(|| std::mem::take(&mut *waiting));
        if waiting.is_empty() {
            waiting.reserve_exact(records.len().max(*limit) + SLACK);
        }
        waiting.extend_from_slice(records);
        drop(waiting);
        full.map_or(Ok(()), |full| self.sort(group, full, append))
    }

    /// Passes all waiting records to `append`.
    pub fn flush(&self, append: impl Fn(usize, &[u8]) -> io::Result<()>) -> io::Result<()> {
        let mut groups = self.groups.iter().enumerate();
        groups.try_for_each(|(group, (waiting, _))| self.sort(group, std::mem::take(&mut waiting.lock()), &append))
    }

    pub fn is_empty(&self) -> bool {
        self.groups.iter().all(|(waiting, _)| waiting.lock().is_empty())
    }

    fn sort(
        &self,
        group: usize,
        mut records: Vec<u8>,
        append: impl Fn(usize, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let room = 2 * BYTES_PER_SHARD.min(records.len());
        let mut by_shard: Vec<Vec<u8>> = (0..self.group_shards).map(|_| Vec::with_capacity(room)).collect();
        records.extend_from_slice(&[0; SLACK]);
        let (slice, mut offset) = (RecordSlice { padded: &records, k: self.k }, 0);
        with_width!(self.k, W => Instructions::best().run(
            #[inline(always)]
            || {
                while offset < slice.len() {
                    let (sorted, entry) = (&mut by_shard[usize::from(records[offset])], slice.entry(offset + 1));
                    let end = end_of_copies(&records, entry);
                    if end == entry.end {
                        Record::<W>::load(&records[entry.start..]).encode(entry.weight, slice.k, sorted);
                    } else {
                        sorted.extend_from_slice(&records[offset + 1..end]);
                    }
                    offset = end;
                }
            },
        ));
        let mut shards = (group * self.group_shards..).zip(&by_shard).filter(|(_, sorted)| !sorted.is_empty());
        shards.try_for_each(|(position, sorted)| append(position, sorted))
    }
}
