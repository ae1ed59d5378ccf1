//! Counts one shard. Its super-k-mers are sorted by partition, and then the k-mers of each partition are counted in turn.
//! K-mers below the threshold exist only in the hash table of the partition that is being counted.
//!
//! Up to k = 32, equal records are merged first. It is fastest to do that for the whole shard in one hash table, since only the
//! distinct records then have to be sorted. But that table takes several times the size of the shard. When memory is short, the
//! records are sorted first and are merged one partition at a time, in a small table. If even the sorted records do not fit,
//! they go to buckets that can spill.
//!
//! Above k = 32, records are always sorted first, and most equal ones are merged as they are counted. They are merged beforehand
//! only if they are to be kept, or if their partition is huge.

use std::io;
use std::sync::Arc;

use thresh_dna::{Solid, Solids};
use thresh_pool::{Buckets, Pool, Priority};

use crate::bins::Bins;
use crate::hash_table::{CARRIED_FLAG, Counts, STAGE, State, bytes_per_key, state_of, weight_of};
use crate::kmer_counter::{KmerCounter, Wanted, one_by_one};
use crate::plan::Plan;
use crate::quota::{ListQuota, OWN_BYTES_MAX, TableQuota};
use crate::record::{Header, Record, RecordSlice, SLACK, encoded_len};
use crate::shard::{Keep, Shard};
use crate::tally::{Tallier, Tally};
use crate::weight::Weight;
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
/// A partition with more bytes of records than this is *huge*.
const USUAL_PARTITION_BYTES_MAX: usize = 1 << 20;

/// One thread's hash tables and buffers for counting shards.
pub struct Counter<const W: usize> {
    k: usize,
    records: Counts<Record<W>>,
    records_quota: TableQuota,
    /// Whether records are sorted before they are merged. It is set for good once a whole shard has not fitted.
    sorts_first: bool,
    /// The records of the present shard, in [two lists](list_of) for each partition.
    lists: Vec<Vec<u8>>,
    /// The number of records that have been put into the table since this was last reset.
    inserts: usize,
    kmer_counter: KmerCounter<W>,
}

impl<const W: usize> Counter<W> {
    /// The tables start empty and grow as needed.
    pub fn new(plan: &Plan) -> Self {
        assert_eq!(W, plan.k().div_ceil(32), "a k-mer has as many words as it needs");
        let (records, records_quota, inserts) = Default::default();
        let (lists, kmer_counter) = (vec![Vec::new(); 2 * plan.partitions()], KmerCounter::new());
        Self { k: plan.k(), records, records_quota, sorts_first: W > 1, lists, inserts, kmer_counter }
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
        on_partition: impl FnMut(&[Solid<W>]) -> io::Result<()>,
    ) -> io::Result<Counted> {
        self.count_as(false, (bins, shard), min_count, keep, &mut one_by_one(on_partition))
    }

    /// Does the same, but hands the solid k-mers over in stretches wherever that is faster.
    pub fn count_in_stretches(
        &mut self,
        bins: &Bins,
        shard: u32,
        min_count: u64,
        keep: Keep,
        mut on_partition: impl FnMut(Solids<W>) -> io::Result<()>,
    ) -> io::Result<Counted> {
        self.count_as(keep < Keep::RecordsAndSolids, (bins, shard), min_count, keep, &mut on_partition)
    }

    fn count_as(
        &mut self,
        stretches: bool,
        (bins, shard): (&Bins, u32),
        min_count: u64,
        keep: Keep,
        on_partition: &mut dyn FnMut(Solids<W>) -> io::Result<()>,
    ) -> io::Result<Counted> {
        let (mut tallier, pool) = (Tallier::new(), bins.pool());
        let (mut quota, mut overflow) = (ListQuota::default(), None);
        self.clear_partitions();
        let earlier_inserts = bins.drain::<W>(shard, |padded| {
            self.add(padded, pool);
            self.limit_partitions(&mut quota, &mut overflow, pool)
        });
        // The table is emptied even after an error, since this counter may be given another shard.
        self.flush();
        self.inserts += earlier_inserts?;
        self.limit_partitions(&mut quota, &mut overflow, pool)?;

        let (mut kept, mut records, mut for_walks) = (Shard::new(self.k, shard, min_count, keep, pool), vec![], vec![]);
        for partition in 0..self.lists.len() / 2 {
            let is_huge = self.lists_of(partition).iter().map(Vec::len).sum::<usize>() > USUAL_PARTITION_BYTES_MAX;
            if W == 1 || keep >= Keep::Records || is_huge || overflow.is_some() {
                self.merge_partition(partition, overflow.as_ref(), pool)?;
            }
            let [first, later] = self.lists_of(partition);
            if is_huge || overflow.is_some() {
                records = std::mem::take(first);
                records.reserve_exact(later.len() + SLACK);
                records.extend_from_slice(&std::mem::take(later));
            } else {
                records.clear();
                [first, later].into_iter().for_each(|list| records.extend_from_slice(list));
            }
            let _reservation = overflow.as_ref().map(|_| pool.reserve(records.len())).transpose()?;
            records.extend_from_slice(&[0; SLACK]);
            for_walks.clear();
            let wanted = Wanted { stretches, for_walks: (keep == Keep::ForWalks).then_some(&mut for_walks) };
            let slice = RecordSlice { padded: &records, k: self.k };
            let solids = self.kmer_counter.count(slice, min_count, pool, &mut tallier, wanted, on_partition)?;
            // What is picked for the walks is little, and is read at each of their hops.
            let (records, priority) =
                if for_walks.is_empty() { (&records, Priority::Low) } else { (&for_walks, Priority::High) };
            kept.iter_mut().try_for_each(|kept| kept.push(records, solids, priority))?;
        }
        self.kmer_counter.release(pool);
        tallier.add_inserts(self.inserts);
        Ok(Counted { tally: tallier.finish(self.k), kept })
    }

    /// Merges the equal records in each bin that is due, while messages still arrive, and then makes room in a pool that is nearly
    /// full. After an error the bins must be dropped.
    pub fn condense(&mut self, bins: &Bins) -> io::Result<()> {
        loop {
            self.clear_partitions();
            let Some(merging) = bins.take_due(|padded| self.add(padded, bins.pool()))? else {
                return bins.code_while_full::<W>();
            };
            self.flush();
            (0..self.lists.len() / 2).try_for_each(|partition| self.merge_partition(partition, None, bins.pool()))?;
            bins.put_back(merging, &self.lists, self.inserts)?;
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
        let (slice, lists) = (RecordSlice { padded, k: self.k }, &mut *self.lists);
        Instructions::best().run(
            #[inline(always)]
            || {
                for (_, entry) in slice.entries() {
                    let record = Record::<W>::load(&padded[entry.start..]);
                    record.encode(entry.weight, slice.k, &mut lists[list_of(entry.header)]);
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
        let Self { k, records, lists, .. } = self;
        Instructions::best().run(
            #[inline(always)]
            || {
                records.drain(
                    #[inline(always)]
                    |record, state| encode(record, state, *k, &mut lists[list_of(record.header())]),
                )
            },
        );
    }

    /// Leaves a partition with each of its distinct records once, including those that went to `overflow`.
    fn merge_partition(&mut self, partition: usize, overflow: Option<&Buckets>, pool: &Arc<Pool>) -> io::Result<()> {
        if !self.sorts_first && overflow.is_none() {
            return Ok(());
        }
        let sorted = std::mem::take(self.lists_of(partition));
        let bytes: usize = sorted.iter().map(Vec::len).sum();
        self.records.expect((bytes / encoded_len(1, self.k) / 2).min(EXPECTED_RECORDS_MAX));
        for (at, mut sorted) in (2 * partition..).zip(sorted) {
            sorted.extend_from_slice(&[0; SLACK]);
            self.insert(&sorted, u64::MAX, pool);
            if self.lists[at].is_empty() {
                sorted.clear();
                self.lists[at] = sorted;
            }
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

    fn lists_of(&mut self, partition: usize) -> &mut [Vec<u8>; 2] {
        &mut self.lists.as_chunks_mut().0[partition]
    }

    /// Moves the sorted records to `overflow` if they have outgrown what the pool grants.
    fn limit_partitions(
        &mut self,
        quota: &mut ListQuota,
        overflow: &mut Option<Buckets>,
        pool: &Arc<Pool>,
    ) -> io::Result<()> {
        // The lists grow by doubling, so on average they take half as much again as they hold.
        let bytes = self.lists.iter().map(Vec::len).sum::<usize>() * 3 / 2;
        if bytes as u64 <= pool.limit() / SORTED_SHARDS_PER_POOL + OWN_BYTES_MAX && quota.admits(bytes, pool) {
            return Ok(());
        }
        let overflow = overflow.get_or_insert_with(|| Buckets::for_bulk(self.lists.len() / 2, 1 << 20, SLACK, pool));
        (0..).zip(&mut self.lists).try_for_each(|(at, records)| overflow.append(at / 2, &std::mem::take(records)))
    }

    /// Empties the partitions. If they have far more room than a shard needs, it frees the largest. Without that, every
    /// partition would in time keep the room that it needed in the one shard where it was the heaviest.
    fn clear_partitions(&mut self) {
        self.inserts = 0;
        let most_room = 4 * self.lists.iter().map(Vec::len).sum::<usize>();
        let has_too_much = self.lists.iter().map(Vec::capacity).sum::<usize>() > most_room;
        let most_each = if has_too_much { most_room / self.lists.len() } else { usize::MAX };
        for records in &mut self.lists {
            records.clear();
            if records.capacity() > most_each {
                *records = Vec::new();
            }
        }
    }
}

/// The list for a record. The first of a partition's two has the super-k-mers that no end of a read has cut short. They are counted
/// first, so that each of the others is mostly found in one piece.
#[inline(always)]
fn list_of(header: Header) -> usize {
    2 * header.partition() + usize::from(!(header.foreign()[0] & header.foreign()[1]))
}

/// Appends a record with its weight, and once more as [`Weight::CARRIED`] if it has that flag.
#[inline(always)]
fn encode<const W: usize>(record: Record<W>, state: State, k: usize, out: &mut Vec<u8>) {
    if weight_of(state).count() > 0 {
        record.encode(weight_of(state), k, out);
    }
    if state & CARRIED_FLAG != 0 {
        record.encode(Weight::CARRIED, k, out);
    }
}
