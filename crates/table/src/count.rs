//! Counts a shard: first its equal super-k-mers, then, a partition at a time, the k-mers of the distinct ones.
//!
//! K-mers below the threshold exist only in the table of the partition being counted. If memory is too short for
//! a table of all distinct super-k-mers, it is emptied whenever it is full, and some are unrolled more than once.

use std::io;
use std::sync::Arc;

use thresh_dna::{Solid, with_width};

use crate::bins::Bins;
use crate::budget::Budget;
use crate::hash_table::{CARRIED_FLAG, Counts, FLAG_BITS, STAGE, State, bytes_per_key, state_of};
use crate::instructions::Instructions;
use crate::kmer_counter::KmerCounter;
use crate::layout::Layout;
use crate::plan::Plan;
use crate::quota::{Claim, Quota};
use crate::record::{CARRIED, Record, RecordSlice, SLACK};
use crate::shard::{Keep, Shard};
use crate::tally::{Tallier, Tally};

/// A counted shard.
pub struct Counted {
    /// Its totals.
    pub tally: Tally,
    /// What answers lookups, if that was asked for.
    pub kept: Option<Shard>,
}

/// Roughly what a [`Counter`] asks of the budget, for reads of 150 bases at 40x.
///
/// The records in which a read begins and ends are seldom those of another read. Those between them mostly repeat.
pub fn table_bytes(k: usize, total_kmers: u64, nodes: usize) -> u64 {
    let reads = total_kmers / (151 - k as u64);
    let distinct_records = 2 * reads / Layout::new(k, total_kmers, nodes).shards() as u64;
    // A capacity is a power of two, which on average leaves room for half as many again.
    distinct_records * 3 / 2 * with_width!(k, W => bytes_per_key::<Record<W>>()) as u64
}

/// One thread's tables for counting shards.
pub struct Counter<const W: usize> {
    k: usize,
    records: Counts<Record<W>>,
    quota: Quota,
    /// The shard's distinct records, by partition.
    partitions: Vec<Vec<u8>>,
    /// The room for those.
    claim: Claim,
    kmer_counter: KmerCounter<W>,
}

impl<const W: usize> Counter<W> {
    /// The tables start empty and grow to fit.
    pub fn new(plan: &Plan) -> Self {
        assert_eq!(W, plan.k().div_ceil(32), "a k-mer has as many words as it needs");
        let (records, quota, claim) = Default::default();
        let partitions = vec![Vec::new(); plan.partitions()];
        Self { k: plan.k(), records, quota, partitions, claim, kmer_counter: KmerCounter::new() }
    }

    /// Counts a shard whose messages have all been added, and hands over the solid k-mers of each partition that has any.
    ///
    /// The records are taken out of the bins and freed, so a second count of the shard is an error. The order of the
    /// k-mers within a partition depends on the order in which messages arrived.
    ///
    /// If the threshold is not known yet, count with a `min_count` of 2 and keep the shard, then call [`Shard::solids`].
    pub fn count(
        &mut self,
        bins: &Bins,
        shard: u32,
        min_count: u64,
        keep: Keep,
        mut on_partition: impl FnMut(&[Solid<W>]),
    ) -> io::Result<Counted> {
        let (mut tallier, budget) = (Tallier::new(), bins.budget());
        self.shed_table(budget);
        self.clear_partitions();
        let bin = bins.take(shard)?;
        tallier.add_inserts(bin.inserts);
        let bin_bytes = bin.bytes();
        let drained = bin.drain(|padded| {
            tallier.add_inserts(self.add_records(padded, budget));
            self.cover_partitions(budget, bin_bytes)
        });
        self.sort_by_partition();
        self.partitions.iter_mut().for_each(|stream| stream.extend_from_slice(&[0; SLACK]));
        drained.and_then(|()| self.cover_partitions(budget, bin_bytes))?;
        self.shed_table(budget);
        let mut kept = Shard::new(self.k, shard, min_count, keep, budget);
        for records in &self.partitions {
            let solids = self.kmer_counter.solids(
                RecordSlice { padded: records, k: self.k },
                min_count,
                budget,
                &mut tallier,
            )?;
            if let Some(kept) = &mut kept {
                kept.push(records, solids)?;
            }
            if !solids.is_empty() {
                on_partition(solids);
            }
        }
        self.kmer_counter.give_back(budget);
        Ok(Counted { tally: tallier.finish(self.k), kept })
    }

    /// Merges the equal records of each due shard, while messages still arrive. After an error the bins must be dropped.
    pub fn condense(&mut self, bins: &Bins) -> io::Result<()> {
        loop {
            self.clear_partitions();
            let mut inserts = 0;
            let Some(picked) = bins.pick(|padded| inserts += self.add_records(padded, bins.budget()))? else {
                return Ok(());
            };
            self.sort_by_partition();
            bins.put_back(picked, &self.partitions, inserts)?;
        }
    }

    fn shed_table(&mut self, budget: &Budget) {
        if self.quota.is_wanted_back(budget) {
            (self.records, self.quota) = Default::default();
        }
    }

    /// A shortage names the most that they may grow to, or it would only lead to the next.
    fn cover_partitions(&mut self, budget: &Arc<Budget>, bytes_max: usize) -> io::Result<()> {
        let bytes = self.partitions.iter().map(Vec::len).sum();
        self.claim.cover(bytes, budget).or_else(|error| match error.kind() {
            io::ErrorKind::OutOfMemory => self.claim.cover(bytes_max.max(bytes), budget),
            _ => Err(error),
        })
    }

    /// Every partition is in turn the heavy one of some shard. The room for that is not kept.
    fn clear_partitions(&mut self) {
        self.claim = Claim::default();
        let usual = self.partitions.iter().map(Vec::len).sum::<usize>() / self.partitions.len();
        for stream in &mut self.partitions {
            stream.clear();
            if stream.capacity() > 4 * usual {
                *stream = Vec::new();
            }
        }
    }

    /// Returns how many there were.
    fn add_records(&mut self, padded: &[u8], budget: &Arc<Budget>) -> usize {
        Instructions::best().run(
            #[inline(always)]
            || self.add_stream(RecordSlice { padded, k: self.k }, budget),
        )
    }

    #[inline(always)]
    fn add_stream(&mut self, stream: RecordSlice, budget: &Arc<Budget>) -> usize {
        let mut entries = stream.entries().map(
            #[inline(always)]
            |(_, entry)| (stream.record(entry), state_of(entry.weight)),
        );
        let mut inserts = 0;
        while let added @ 1.. = self.records.add_from(STAGE, &mut entries) {
            inserts += added;
            if !self.quota.admits::<Record<W>>(self.records.len_bound(), budget) {
                self.sort_by_partition();
            }
        }
        inserts
    }

    /// Empties the table of records.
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

#[inline(always)]
fn encode<const W: usize>(record: Record<W>, state: State, k: usize, stream: &mut Vec<u8>) {
    if state >> FLAG_BITS > 0 {
        record.encode(state >> FLAG_BITS, k, stream);
    }
    if state & CARRIED_FLAG != 0 {
        record.encode(CARRIED, k, stream);
    }
}
