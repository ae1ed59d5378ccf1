//! Counts a shard: first its equal super-k-mers, then, a partition at a time, the k-mers of the distinct ones.
//!
//! K-mers below the threshold exist only in the table of the partition being counted.

use std::io;

use thresh_dna::Solid;

use crate::counts::{CARRIED_FLAG, Counts, FLAG_BITS, STAGE, state_of};
use crate::kernel::Instructions;
use crate::pile::Pile;
use crate::plan::Plan;
use crate::record::{CARRIED, Record, SLACK, Stream};
use crate::shard::Shard;
use crate::tally::{Tallier, Tally};
use crate::unroll::Unroller;

/// A counted shard.
pub struct Counted {
    /// Its totals.
    pub tally: Tally,
    /// What answers lookups, if that was asked for.
    pub kept: Option<Shard>,
}

/// One thread's tables for counting shards.
pub struct Counter<const W: usize> {
    k: usize,
    records: Counts<Record<W>>,
    /// The shard's distinct records, by partition.
    partitions: Vec<Vec<u8>>,
    unroller: Unroller<W>,
}

impl<const W: usize> Counter<W> {
    /// The tables start empty and grow to fit.
    pub fn new(plan: &Plan) -> Self {
        assert_eq!(W, plan.k().div_ceil(32), "a k-mer has as many words as it needs");
        let partitions = vec![Vec::new(); plan.partitions()];
        Self { k: plan.k(), records: Counts::default(), partitions, unroller: Unroller::new() }
    }

    /// Counts a shard whose parcels have all been added, and hands over the solid k-mers of each partition that has any.
    ///
    /// The records are taken out of the pile and freed, so a second count of the shard is an error. The order of the
    /// k-mers within a partition depends on the order in which parcels arrived.
    ///
    /// If the threshold is not known yet, count with a `min_count` of 2 and `keep`, then call [`Shard::solids`].
    pub fn count(
        &mut self,
        pile: &Pile,
        shard: u32,
        min_count: u64,
        keep: bool,
        mut on_partition: impl FnMut(&[Solid<W>]),
    ) -> io::Result<Counted> {
        let mut tallier = Tallier::new();
        let (heap, instructions) = (pile.take(shard)?, Instructions::best());
        let drained = heap.drain(|padded| {
            instructions.run(
                #[inline(always)]
                || tallier.add_inserts(self.add_records(padded)),
            )
        });
        instructions.run(
            #[inline(always)]
            || self.sort_by_partition(),
        );
        drained?;
        let mut kept = keep.then(|| Shard::new(self.k, shard, min_count, pile.budget()));
        for records in &self.partitions {
            let solids = self.unroller.solids(Stream { padded: records, k: self.k }, min_count, &mut tallier);
            if let Some(kept) = &mut kept {
                kept.push(records, solids)?;
            }
            if !solids.is_empty() {
                on_partition(solids);
            }
        }
        Ok(Counted { tally: tallier.finish(self.k), kept })
    }

    /// Returns how many there were.
    #[inline(always)]
    fn add_records(&mut self, padded: &[u8]) -> usize {
        let stream = Stream { padded, k: self.k };
        let mut entries = stream.entries().map(
            #[inline(always)]
            |(_, entry)| (stream.record(entry), state_of(entry.weight)),
        );
        let mut inserts = 0;
        while let added @ 1.. = self.records.add_from(STAGE, &mut entries) {
            inserts += added;
        }
        inserts
    }

    #[inline(always)]
    fn sort_by_partition(&mut self) {
        self.partitions.iter_mut().for_each(Vec::clear);
        self.records.drain(
            #[inline(always)]
            |record, state| {
                let stream = &mut self.partitions[record.header().partition()];
                if state >> FLAG_BITS > 0 {
                    record.encode(state >> FLAG_BITS, self.k, stream);
                }
                if state & CARRIED_FLAG != 0 {
                    record.encode(CARRIED, self.k, stream);
                }
            },
        );
        self.partitions.iter_mut().for_each(|stream| stream.extend_from_slice(&[0; SLACK]));
    }
}
