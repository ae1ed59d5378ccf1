//! Counts one shard in two steps. It first merges the equal super-k-mers, and sorts the distinct ones by partition. It
//! then counts the k-mers of each partition in turn.
//!
//! K-mers below the threshold exist only in the hash table of the partition that is being counted.
//!
//! Both steps adapt when memory is short. If the table of super-k-mers cannot grow, it is emptied whenever it is full,
//! so some equal records stay apart, which costs time and changes no count. If the distinct records do not fit, they
//! go to buckets that can spill, and are read back one partition at a time.

use std::io;
use std::sync::Arc;

use thresh_dna::{Solid, with_width};
use thresh_pool::{Buckets, Pool, Reservation};

use crate::bins::Bins;
use crate::hash_table::{CARRIED_FLAG, Counts, FLAG_BITS, STAGE, State, bytes_per_key, state_of};
use crate::instructions::Instructions;
use crate::kmer_counter::KmerCounter;
use crate::layout::Layout;
use crate::plan::Plan;
use crate::quota::{ListQuota, TableQuota};
use crate::record::{CARRIED, Record, RecordSlice, SLACK};
use crate::shard::{Keep, Shard};
use crate::tally::{Tallier, Tally};

/// The result of counting a shard.
pub struct Counted {
    /// The spectrum and the other totals of the shard.
    pub tally: Tally,
    /// The shard in the form that answers lookups, unless [`Keep::Nothing`] was asked for.
    pub kept: Option<Shard>,
}

/// Roughly what a [`Counter`] reserves from the pool, for reads of 150 bases at a coverage of 40.
///
/// The records in which a read begins and ends are seldom those of another read. Those between them mostly repeat.
pub fn table_bytes(k: usize, total_kmers: u64, nodes: usize) -> u64 {
    let reads = total_kmers / (151 - k as u64);
    let distinct_records = 2 * reads / Layout::new(k, total_kmers, nodes).shards() as u64;
    // A capacity is a power of two, which on average leaves room for half as many again.
    distinct_records * 3 / 2 * with_width!(k, W => bytes_per_key::<Record<W>>()) as u64
}

/// One thread's hash tables and buffers for counting shards.
pub struct Counter<const W: usize> {
    k: usize,
    records: Counts<Record<W>>,
    records_quota: TableQuota,
    /// The distinct records of the present shard, by partition.
    partitions: Vec<Vec<u8>>,
    kmer_counter: KmerCounter<W>,
}

impl<const W: usize> Counter<W> {
    /// The tables start empty and grow as needed.
    pub fn new(plan: &Plan) -> Self {
        assert_eq!(W, plan.k().div_ceil(32), "a k-mer has as many words as it needs");
        let (records, records_quota) = Default::default();
        let partitions = vec![Vec::new(); plan.partitions()];
        Self { k: plan.k(), records, records_quota, partitions, kmer_counter: KmerCounter::new() }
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
        let (mut quota, mut overflow, mut inserts) = (ListQuota::default(), None, 0);
        self.clear_partitions();
        let earlier_inserts = bins.drain(shard, |padded| {
            inserts += self.add_records(padded, pool);
            self.limit_partitions(&mut quota, &mut overflow, pool)
        });
        // The table is emptied even after an error, since this counter may be given another shard.
        self.sort_by_partition();
        tallier.add_inserts(earlier_inserts? + inserts);
        self.limit_partitions(&mut quota, &mut overflow, pool)?;
        if self.records_quota.is_wasteful(inserts, pool) {
            (self.records, self.records_quota) = Default::default();
        }

        let mut kept = Shard::new(self.k, shard, min_count, keep, pool);
        for (partition, records) in self.partitions.iter_mut().enumerate() {
            let _reservation = overflow.as_ref().map(|from| read_back(from, partition, records, pool)).transpose()?;
            records.extend_from_slice(&[0; SLACK]);
            let slice = RecordSlice { padded: records, k: self.k };
            let all_solids = self.kmer_counter.count(slice, min_count, pool, &mut tallier, &mut on_partition)?;
            kept.iter_mut().try_for_each(|kept| kept.push(records, all_solids))?;
            if overflow.is_some() {
                *records = Vec::new();
            }
        }
        self.kmer_counter.release(pool);
        Ok(Counted { tally: tallier.finish(self.k), kept })
    }

    /// Merges the equal records in each bin that is due, while messages still arrive. After an error the bins must be
    /// dropped.
    pub fn condense(&mut self, bins: &Bins) -> io::Result<()> {
        loop {
            self.clear_partitions();
            let mut inserts = 0;
            let Some(merging) = bins.take_due(|padded| inserts += self.add_records(padded, bins.pool()))? else {
                return Ok(());
            };
            self.sort_by_partition();
            bins.put_back(merging, &self.partitions, inserts)?;
        }
    }

    /// Moves the distinct records to `overflow` if they have outgrown what the pool grants.
    fn limit_partitions(
        &mut self,
        quota: &mut ListQuota,
        overflow: &mut Option<Buckets>,
        pool: &Arc<Pool>,
    ) -> io::Result<()> {
        if quota.admits(self.partitions.iter().map(Vec::len).sum(), pool) {
            return Ok(());
        }
        let overflow = overflow.get_or_insert_with(|| Buckets::new(self.partitions.len(), pool));
        (0..).zip(&mut self.partitions).try_for_each(|(at, records)| overflow.append(at, &std::mem::take(records)))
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

    /// Adds records to the table, and returns how many there were.
    fn add_records(&mut self, padded: &[u8], pool: &Arc<Pool>) -> usize {
        Instructions::best().run(
            #[inline(always)]
            || self.add_slice(RecordSlice { padded, k: self.k }, pool),
        )
    }

    #[inline(always)]
    fn add_slice(&mut self, slice: RecordSlice, pool: &Arc<Pool>) -> usize {
        let mut entries = slice.entries().map(
            #[inline(always)]
            |(_, entry)| (slice.record(entry), state_of(entry.weight)),
        );
        let mut inserts = 0;
        while let added @ 1.. = self.records.add_from(STAGE, &mut entries) {
            inserts += added;
            if !self.records_quota.admits::<Record<W>>(self.records.len_bound(), pool) {
                self.sort_by_partition();
            }
        }
        inserts
    }

    /// Empties the table of records into the partitions.
    fn sort_by_partition(&mut self) {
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
}

/// Appends a partition's records that went to `overflow` to those that stayed in memory.
fn read_back(overflow: &Buckets, partition: usize, records: &mut Vec<u8>, pool: &Arc<Pool>) -> io::Result<Reservation> {
    let reservation = pool.reserve(overflow.bytes(partition))?;
    records.reserve_exact(overflow.bytes(partition) + SLACK);
    overflow.drain(partition, |more| {
        records.extend_from_slice(more);
        Ok(())
    })?;
    Ok(reservation)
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
