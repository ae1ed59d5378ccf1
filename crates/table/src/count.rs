//! Counts one shard. Its super-k-mers are first sorted by partition. Then, one partition at a time, the equal
//! super-k-mers are merged and the k-mers of the distinct ones are counted. Both hash tables thus stay in the cache.
//!
//! K-mers below the threshold exist only in the hash table of the partition that is being counted.
//!
//! If the sorted records do not fit in memory, they go to buckets that can spill. If the table of super-k-mers cannot
//! grow, it is emptied whenever it is full, so some equal records stay apart, which costs time and changes no count.

use std::io;
use std::sync::Arc;

use thresh_dna::Solid;
use thresh_pool::{Buckets, Pool};

use crate::bins::Bins;
use crate::hash_table::{CARRIED_FLAG, Counts, FLAG_BITS, STAGE, State, bytes_per_key, state_of};
use crate::instructions::Instructions;
use crate::kmer_counter::KmerCounter;
use crate::plan::Plan;
use crate::quota::{ListQuota, TableQuota};
use crate::record::{CARRIED, Record, RecordSlice, SLACK, encoded_len};
use crate::shard::{Keep, Shard};
use crate::tally::{Tallier, Tally};

/// The result of counting a shard.
pub struct Counted {
    /// The spectrum and the other totals of the shard.
    pub tally: Tally,
    /// The shard in the form that answers lookups, unless [`Keep::Nothing`] was asked for.
    pub kept: Option<Shard>,
}

/// The table of super-k-mers starts with room for at most so many, since a large partition may have few distinct ones.
const EXPECTED_RECORDS_MAX: usize = 1 << 13;

/// One thread's hash tables and buffers for counting shards.
pub struct Counter<const W: usize> {
    k: usize,
    /// The records of the present shard, by partition.
    partitions: Vec<Vec<u8>>,
    merger: Merger<W>,
    kmer_counter: KmerCounter<W>,
}

impl<const W: usize> Counter<W> {
    /// The tables start empty and grow as needed.
    pub fn new(plan: &Plan) -> Self {
        assert_eq!(W, plan.k().div_ceil(32), "a k-mer has as many words as it needs");
        let (k, partitions) = (plan.k(), vec![Vec::new(); plan.partitions()]);
        Self { k, partitions, merger: Merger { k, ..Merger::default() }, kmer_counter: KmerCounter::new() }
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
            self.sort_by_partition(padded);
            if quota.admits(self.partitions.iter().map(Vec::len).sum(), pool) {
                return Ok(());
            }
            let overflow =
                overflow.get_or_insert_with(|| Buckets::for_bulk(self.partitions.len(), 1 << 20, SLACK, pool));
            (0..).zip(&mut self.partitions).try_for_each(|(at, records)| overflow.append(at, &std::mem::take(records)))
        })?;
        tallier.add_inserts(earlier_inserts);

        let mut kept = Shard::new(self.k, shard, min_count, keep, pool);
        for (partition, records) in self.partitions.iter_mut().enumerate() {
            self.merger.begin(records.len());
            self.merger.add_unpadded(records, pool);
            if let Some(overflow) = &overflow {
                overflow.drain(partition, |padded| {
                    self.merger.add(padded, pool);
                    Ok(())
                })?;
            }
            tallier.add_inserts(self.merger.finish(pool));
            let distinct = &mut self.merger.distinct;
            let _reservation = pool.reserve(distinct.len())?;
            distinct.extend_from_slice(&[0; SLACK]);
            let slice = RecordSlice { padded: distinct, k: self.k };
            let all_solids = self.kmer_counter.count(slice, min_count, pool, &mut tallier, &mut on_partition)?;
            kept.iter_mut().try_for_each(|kept| kept.push(distinct, all_solids))?;
        }
        self.kmer_counter.release(pool);
        Ok(Counted { tally: tallier.finish(self.k), kept })
    }

    /// Merges the equal records in each bin that is due, while messages still arrive. After an error the bins must be
    /// dropped.
    pub fn condense(&mut self, bins: &Bins) -> io::Result<()> {
        loop {
            self.clear_partitions();
            let Some(merging) = bins.take_due(|padded| self.sort_by_partition(padded))? else { return Ok(()) };
            let mut inserts = 0;
            for records in &mut self.partitions {
                self.merger.begin(records.len());
                self.merger.add_unpadded(records, bins.pool());
                inserts += self.merger.finish(bins.pool());
                records.clear();
                records.extend_from_slice(&self.merger.distinct);
            }
            bins.put_back(merging, &self.partitions, inserts)?;
        }
    }

    fn sort_by_partition(&mut self, padded: &[u8]) {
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

    /// Empties the partitions, and frees those that have grown far beyond the usual size. Without that, every
    /// partition would in time keep the room that it needed in the one shard where it was the heaviest.
    fn clear_partitions(&mut self) {
        let usual = self.partitions.iter().map(Vec::len).sum::<usize>() / self.partitions.len();
        for records in &mut self.partitions {
            records.clear();
            if records.capacity() > 4 * usual {
                *records = Vec::new();
            }
        }
    }
}

/// Merges the equal records of one partition at a time.
#[derive(Default)]
struct Merger<const W: usize> {
    k: usize,
    records: Counts<Record<W>>,
    quota: TableQuota,
    inserts: usize,
    /// The result: each distinct record once, with the number of its occurrences as its weight.
    distinct: Vec<u8>,
}

impl<const W: usize> Merger<W> {
    /// Begins a partition that has about so many bytes of records.
    fn begin(&mut self, bytes: usize) {
        // An error may have left the last partition unfinished.
        self.records.drain(|_, _| ());
        self.records.expect((bytes / encoded_len(1, self.k) / 2).min(EXPECTED_RECORDS_MAX));
        self.inserts = 0;
        self.distinct.clear();
        self.distinct.shrink_to(1 << 20);
    }

    fn add_unpadded(&mut self, records: &mut Vec<u8>, pool: &Arc<Pool>) {
        records.extend_from_slice(&[0; SLACK]);
        self.add(records, pool);
    }

    fn add(&mut self, padded: &[u8], pool: &Arc<Pool>) {
        Instructions::best().run(
            #[inline(always)]
            || {
                let slice = RecordSlice { padded, k: self.k };
                let mut entries = slice.entries().map(
                    #[inline(always)]
                    |(_, entry)| (slice.record(entry), state_of(entry.weight)),
                );
                while let added @ 1.. = self.records.add_from(STAGE, &mut entries) {
                    self.inserts += added;
                    if !self.quota.admits(self.records.len_bound(), bytes_per_key::<Record<W>>(), pool) {
                        self.flush();
                    }
                }
            },
        );
    }

    /// Completes `distinct`, and returns the number of records that were added.
    fn finish(&mut self, pool: &Pool) -> usize {
        self.flush();
        if self.quota.is_wanted_back(pool) {
            (self.records, self.quota) = Default::default();
        }
        self.inserts
    }

    fn flush(&mut self) {
        let Self { k, records, distinct, .. } = self;
        Instructions::best().run(
            #[inline(always)]
            || {
                records.drain(
                    #[inline(always)]
                    |record, state| encode(record, state, *k, distinct),
                )
            },
        );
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
