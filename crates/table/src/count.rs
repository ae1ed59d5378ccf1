//! Counts one shard. Its equal super-k-mers are merged and sorted by partition, and then the k-mers of each partition
//! are counted in turn. K-mers below the threshold exist only in the hash table of the partition that is being counted.
//!
//! It is fastest to merge the whole shard in one hash table, since only the distinct records then have to be sorted.
//! But that table takes several times the size of the shard. When memory is short, the records are sorted first and are
//! merged one partition at a time, in a small table. If even the sorted records do not fit, they go to buckets that
//! can spill.

use std::io;
use std::sync::Arc;

use thresh_dna::Solid;
use thresh_pool::{Buckets, Pool};

use crate::bins::Bins;
use crate::hash_table::{CARRIED_FLAG, Counts, FLAG_BITS, STAGE, State, bytes_per_key, state_of};
use crate::kmer_counter::KmerCounter;
use crate::plan::Plan;
use crate::quota::{ListQuota, OWN_BYTES_MAX, TableQuota};
use crate::record::{CARRIED, Record, RecordSlice, SLACK, encoded_len};
use crate::shard::{Keep, Shard};
use crate::tally::{Tallier, Tally};
use thresh_dna::Instructions;

/// The result of counting a shard.
pub struct Counted {
    /// The spectrum and the other totals of the shard.
    pub tally: Tally,
    /// The shard in the form that answers lookups, unless [`Keep::Nothing`] was asked for.
    pub kept: Option<Shard>,
}

/// A table for a whole shard may take one part in so many of the pool. The tables of k-mers need the memory more.
const WHOLE_SHARD_TABLES_PER_POOL: u64 = 16;
/// The same limit for the sorted records of one shard.
const SORTED_SHARDS_PER_POOL: u64 = 8;
/// The table for one partition starts with room for at most so many records, since there may be few distinct ones.
const EXPECTED_RECORDS_MAX: usize = 1 << 13;

/// One thread's hash tables and buffers for counting shards.
pub struct Counter<const W: usize> {
    k: usize,
    records: Counts<Record<W>>,
    records_quota: TableQuota,
    /// Whether records are sorted before they are merged. It is set for good once a whole shard has not fitted.
    sorts_first: bool,
    /// The records of the present shard, by partition.
    partitions: Vec<Vec<u8>>,
    /// The number of records that have been put into the table since this was last reset.
    inserts: usize,
    kmer_counter: KmerCounter<W>,
}

impl<const W: usize> Counter<W> {
    /// The tables start empty and grow as needed.
    pub fn new(plan: &Plan) -> Self {
        assert_eq!(W, plan.k().div_ceil(32), "a k-mer has as many words as it needs");
        let (records, records_quota, sorts_first, inserts) = Default::default();
        let (partitions, kmer_counter) = (vec![Vec::new(); plan.partitions()], KmerCounter::new());
        Self { k: plan.k(), records, records_quota, sorts_first, partitions, inserts, kmer_counter }
    }

    /// Counts a shard whose messages have all been added, and hands over the solid k-mers of each partition that has any.
    ///
    /// A partition whose solid k-mers do not fit in memory is handed over as several smaller partitions. The order of
    /// the k-mers within a partition depends on the order in which messages arrived. Counting frees the shard's bin, so
    /// a second count of the same shard is an error.
    ///
    /// If the threshold is not known yet, count with a `min_count` of 2 and keep the shard, then call [`Shard::solids`].
    pub fn count(
        &mut self,
        bins: &Bins,
        shard: u32,
        min_count: u64,
        keep: Keep,
        mut on_partition: impl FnMut(&[Solid<W>]) -> io::Result<()>,
    ) -> io::Result<Counted> {
        let (mut tallier, pool) = (Tallier::new(), bins.pool());
        let (mut quota, mut overflow) = (ListQuota::default(), None);
        self.clear_partitions();
        let earlier_inserts = bins.drain(shard, |padded| {
            self.add(padded, pool);
            self.limit_partitions(&mut quota, &mut overflow, pool)
        });
        // The table is emptied even after an error, since this counter may be given another shard.
        self.flush();
        self.inserts += earlier_inserts?;
        self.limit_partitions(&mut quota, &mut overflow, pool)?;

        let (mut kept, mut each_once) = (Shard::new(self.k, shard, min_count, keep, pool), Vec::new());
        for partition in 0..self.partitions.len() {
            self.merge_partition(partition, overflow.as_ref(), pool)?;
            let records = &mut self.partitions[partition];
            let _reservation = overflow.as_ref().map(|_| pool.reserve(records.len())).transpose()?;
            records.extend_from_slice(&[0; SLACK]);
            let slice = RecordSlice { padded: records, k: self.k };
            each_once.clear();
            let wanted = (keep == Keep::RareCounts).then_some(&mut each_once);
            let all_solids =
                self.kmer_counter.count(slice, min_count, pool, &mut tallier, wanted, &mut on_partition)?;
            let is_shorter = (1..slice.len()).contains(&each_once.len());
            each_once.extend_from_slice(&[0; SLACK]);
            kept.iter_mut()
                .try_for_each(|kept| kept.push(if is_shorter { &each_once } else { records }, all_solids))?;
            if overflow.is_some() {
                *records = Vec::new();
            }
        }
        self.kmer_counter.release(pool);
        tallier.add_inserts(self.inserts);
        Ok(Counted { tally: tallier.finish(self.k), kept })
    }

    /// Merges the equal records in each bin that is due, while messages still arrive. After an error the bins must be
    /// dropped.
    pub fn condense(&mut self, bins: &Bins) -> io::Result<()> {
        loop {
            self.clear_partitions();
            let Some(merging) = bins.take_due(|padded| self.add(padded, bins.pool()))? else { return Ok(()) };
            self.flush();
            (0..self.partitions.len()).try_for_each(|partition| self.merge_partition(partition, None, bins.pool()))?;
            bins.put_back(merging, &self.partitions, self.inserts)?;
        }
    }

    /// Takes in some of the shard's records.
    fn add(&mut self, padded: &[u8], pool: &Arc<Pool>) {
        if self.sorts_first {
            return self.sort(padded);
        }
        if !self.insert(padded, pool.limit() / WHOLE_SHARD_TABLES_PER_POOL, pool) {
            self.flush();
            (self.records, self.records_quota) = Default::default();
            self.sorts_first = true;
        }
    }

    /// Appends each record to its partition as it is.
    fn sort(&mut self, padded: &[u8]) {
        let (slice, partitions) = (RecordSlice { padded, k: self.k }, &mut *self.partitions);
        Instructions::best().run(
            #[inline(always)]
            || {
                for (_, entry) in slice.entries() {
                    let record = Record::<W>::load(&padded[entry.start..]);
                    record.encode(entry.weight, slice.k, &mut partitions[entry.header.partition()]);
                }
            },
        );
    }

    /// Puts records into the table, and says whether they all fitted. A table that cannot grow, or may not reserve more
    /// than `bytes_max`, is flushed whenever it is full. Some equal records then stay apart, which changes no count.
    fn insert(&mut self, padded: &[u8], bytes_max: u64, pool: &Arc<Pool>) -> bool {
        let (slice, key_bytes) = (RecordSlice { padded, k: self.k }, bytes_per_key::<Record<W>>());
        let keys_max = usize::try_from(bytes_max / 2).unwrap_or(usize::MAX) / key_bytes;
        Instructions::best().run(
            #[inline(always)]
            || {
                let mut entries = slice.entries().map(
                    #[inline(always)]
                    |(_, entry)| (slice.record(entry), state_of(entry.weight)),
                );
                let mut fits = true;
                while let added @ 1.. = self.records.add_from(STAGE, &mut entries) {
                    self.inserts += added;
                    let keys = self.records.len_bound();
                    let may_grow = keys <= keys_max.max(self.records_quota.keys()).max(STAGE);
                    if !(may_grow && self.records_quota.admits(keys, key_bytes, pool)) {
                        self.flush();
                        fits = false;
                    }
                }
                fits
            },
        )
    }

    /// Empties the table of records into the partitions.
    fn flush(&mut self) {
        let Self { k, records, partitions, .. } = self;
        Instructions::best().run(
            #[inline(always)]
            || {
                records.drain(
                    #[inline(always)]
                    |record, state| encode(record, state, *k, &mut partitions[record.header().partition()]),
                )
            },
        );
    }

    /// Leaves a partition with each of its distinct records once, including those that went to `overflow`.
    fn merge_partition(&mut self, partition: usize, overflow: Option<&Buckets>, pool: &Arc<Pool>) -> io::Result<()> {
        if !self.sorts_first && overflow.is_none() {
            return Ok(());
        }
        let mut sorted = std::mem::take(&mut self.partitions[partition]);
        self.records.expect((sorted.len() / encoded_len(1, self.k) / 2).min(EXPECTED_RECORDS_MAX));
        sorted.extend_from_slice(&[0; SLACK]);
        self.insert(&sorted, u64::MAX, pool);
        if self.partitions[partition].is_empty() {
            sorted.clear();
            self.partitions[partition] = sorted;
        }
        let mut insert = |padded: &[u8]| {
            self.insert(padded, u64::MAX, pool);
            Ok(())
        };
        let read_back = overflow.map_or(Ok(()), |overflow| overflow.drain(partition, &mut insert));
        self.flush();
        if self.records_quota.is_wanted_back(pool) {
            (self.records, self.records_quota) = Default::default();
        }
        read_back
    }

    /// Moves the sorted records to `overflow` if they have outgrown what the pool grants.
    fn limit_partitions(
        &mut self,
        quota: &mut ListQuota,
        overflow: &mut Option<Buckets>,
        pool: &Arc<Pool>,
    ) -> io::Result<()> {
        // The lists grow by doubling, so on average they take half as much again as they hold.
        let bytes = self.partitions.iter().map(Vec::len).sum::<usize>() * 3 / 2;
        if bytes as u64 <= pool.limit() / SORTED_SHARDS_PER_POOL + OWN_BYTES_MAX && quota.admits(bytes, pool) {
            return Ok(());
        }
        let overflow = overflow.get_or_insert_with(|| Buckets::for_bulk(self.partitions.len(), 1 << 20, SLACK, pool));
        (0..).zip(&mut self.partitions).try_for_each(|(at, records)| overflow.append(at, &std::mem::take(records)))
    }

    /// Empties the partitions, and frees those that have grown far beyond the usual size. Without that, every
    /// partition would in time keep the room that it needed in the one shard where it was the heaviest.
    fn clear_partitions(&mut self) {
        self.inserts = 0;
        let usual = self.partitions.iter().map(Vec::len).sum::<usize>() / self.partitions.len();
        for records in &mut self.partitions {
            records.clear();
            if records.capacity() > 4 * usual {
                *records = Vec::new();
            }
        }
    }
}

/// Appends a record with its count as the weight, and once more with the weight [`CARRIED`] if it has that flag.
#[inline(always)]
fn encode<const W: usize>(record: Record<W>, state: State, k: usize, out: &mut Vec<u8>) {
    if state >> FLAG_BITS > 0 {
        record.encode(state >> FLAG_BITS, k, out);
    }
    if state & CARRIED_FLAG != 0 {
        record.encode(CARRIED, k, out);
    }
}
