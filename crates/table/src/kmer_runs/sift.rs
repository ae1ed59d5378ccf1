//! Reads the counts out of the runs, once all records of a partition have been added.
//!
//! Hardly any of this is done k-mer by k-mer. A count changes only where a record begins or ends, so the counts are kept as
//! [`Level`]s, and the solid k-mers are found as stretches of bits.

use std::ops::Range;

use thresh_dna::{Solid, SolidStretch};
use thresh_rules::trusted::balanced_count;

use super::bases::{digest_sum, is_flipped};
use super::bits::{Bits, RankedBits};
use super::{KmerRuns, Meeting};
use crate::record::{RecordSlice, bases_at};
use crate::tally::Tallier;
use crate::weight::Weight;

/// Consecutive k-mers of one weight. They end where the next level begins.
#[derive(Clone, Copy, Default)]
pub(super) struct Level {
    pub weight: Weight,
    first: u32,
}

/// What is known of each junction of the runs, or of the k-mer that leaves it.
#[derive(Default)]
pub(super) struct Sums {
    levels: Vec<Level>,
    /// The first k-mer of each level.
    pub level_starts: RankedBits,
    /// The k-mers that are carried, or were seen often enough.
    pub solid: Bits,
    /// The others.
    pub rare: Bits,
    /// The junctions that another partition owns.
    pub foreign: Bits,
    /// The k-mers that another partition owns, because their canonical form begins with a foreign junction.
    disowned: Bits,
    /// The junctions that a solid k-mer of another run may touch.
    forks: Bits,
    /// The stretches of solid k-mers that have no such junction inside.
    stretches: Vec<Range<u32>>,
}

impl Sums {
    #[inline(always)]
    pub fn weight_of(&self, kmer: usize) -> Weight {
        self.levels[self.level_starts.last_up_to(kmer)].weight
    }

    /// Visits the parts of some consecutive k-mers that each have one weight.
    #[inline(always)]
    fn for_each_level(&self, mut kmers: Range<usize>, mut visit: impl FnMut(Weight, Range<usize>)) {
        let mut level = self.level_starts.last_up_to(kmers.start);
        while !kmers.is_empty() {
            let end = kmers.end.min(self.levels[level + 1].first as usize);
            visit(self.levels[level].weight, kmers.start..end);
            (kmers.start, level) = (end, level + 1);
        }
    }
}

impl<const W: usize> KmerRuns<W> {
    /// Finds the k-mers that are carried or were seen at least `min_count` times. No record can be added after that.
    #[inline(always)]
    pub fn add_up(&mut self, records: RecordSlice, min_count: u64) {
        self.find_levels(min_count);
        let Sums { solid, foreign, disowned, forks, stretches, .. } = &mut self.sums;
        [&mut *foreign, disowned, forks].into_iter().for_each(|bits| bits.reset(self.len));
        for run in &self.runs {
            let (first, last) = (run.first_junction as usize, run.first_junction as usize + usize::from(run.kmers) - 1);
            foreign.set_if(run.foreign[0], first);
            foreign.set_if(run.foreign[1], last + 1);
            disowned.set_if(run.foreign[0] & !is_flipped::<W>(records, run.first_base as usize), first);
            disowned.set_if(run.foreign[1] & is_flipped::<W>(records, run.first_base as usize + last - first), last);
        }
        for &Meeting { end, other } in &self.meetings {
            forks.set_if(solid.window(end as usize - 1) & 3 != 0, other as usize);
        }
        solid.list_stretches(Some(forks), stretches);
    }

    /// Turns the rises into levels, which leaves them zero.
    #[inline(always)]
    fn find_levels(&mut self, min_count: u64) {
        let Sums { levels, level_starts, solid, rare, .. } = &mut self.sums;
        [&mut level_starts.bits, solid, rare].into_iter().for_each(|bits| bits.reset(self.len));
        let blocks = &mut self.rises.as_chunks_mut::<64>().0[..self.len.div_ceil(64)];
        for (starts, block) in level_starts.bits.0.iter_mut().zip(&*blocks) {
            *starts = (0..64).fold(0, |bits, at| bits | u64::from(block[at] != Weight::default()) << at);
        }
        // K-mers that are only carried have no weight, and must lie between two levels too.
        [0, self.len - 1].into_iter().for_each(|junction| level_starts.bits.set_if(true, junction));
        level_starts.finish();
        levels.resize(level_starts.bits.count(), Level::default());
        let (mut weight, mut levels, mut are_frequent, mut are_seen) = (Weight::default(), levels.iter_mut(), 0, 0);
        for (at, (block, &(mut starts))) in blocks.iter_mut().zip(&level_starts.bits.0).enumerate() {
            [are_frequent, are_seen] = [are_frequent, are_seen].map(|bits: u64| (bits as i64 >> 63) as u64);
            while starts != 0 {
                let (place, onwards) = (starts.trailing_zeros(), starts | starts.wrapping_neg());
                weight += std::mem::take(&mut block[place as usize]);
                *levels.next().expect("they were counted") = Level { weight, first: 64 * at as u32 + place };
                are_frequent = are_frequent & !onwards | (onwards * u64::from(weight.count() >= min_count));
                are_seen = are_seen & !onwards | (onwards * u64::from(weight.count() > 0));
                starts &= starts - 1;
            }
            solid.0[at] = are_frequent & are_seen | self.carried.0[at];
            rare.0[at] = are_seen & !solid.0[at];
        }
    }

    /// The number of solid k-mers.
    #[inline(always)]
    pub fn solids(&self) -> usize {
        self.sums.solid.count()
    }

    /// The number of stretches in which they lie.
    pub fn stretches(&self) -> usize {
        self.sums.stretches.len()
    }

    /// The position in the records of the first base of a junction.
    #[inline(always)]
    pub(super) fn position_of(&self, junction: usize) -> usize {
        let run = &self.runs[self.run_starts.last_up_to(junction)];
        run.first_base as usize + junction - run.first_junction as usize
    }

    /// Adds every k-mer that this partition owns to the spectrum.
    #[inline(always)]
    pub fn tally_counts(&self, tallier: &mut Tallier<W>) {
        for [level, next] in self.sums.levels.array_windows() {
            tallier.add_counts(level.weight.count(), (next.first - level.first).into());
        }
        for run in &self.runs {
            let (first, last) = (run.first_junction as usize, run.first_junction as usize + usize::from(run.kmers) - 1);
            tallier.take_back(self.sums.weight_of(first).count(), self.sums.disowned.get(first));
            tallier.take_back(self.sums.weight_of(last).count(), self.sums.disowned.get(last) & (first != last));
        }
    }

    /// Lists the stretches of solid k-mers, and tallies those k-mers.
    #[inline(always)]
    pub fn list_stretches(&self, records: RecordSlice, tallier: &mut Tallier<W>, out: &mut Vec<SolidStretch>) {
        let (sums, k) = (&self.sums, records.k);
        for kmers in &sums.stretches {
            let (start, end) = (kmers.start as usize, kmers.end as usize);
            let owned = start + usize::from(sums.disowned.get(start))..end - usize::from(sums.disowned.get(end - 1));
            let first_base = self.position_of(start);
            let (mut total, mut rarer, mut balanced) = (0, 0, 0);
            tallier.add_checksum(
                owned.len() as u64,
                digest_sum::<W>(self.instructions, records, first_base + owned.start - start, owned.len()),
            );
            sums.for_each_level(
                start..end,
                #[inline(always)]
                |weight, kmers| {
                    let kmers = kmers.start.max(owned.start)..kmers.end.min(owned.end);
                    total += weight.count() * kmers.len() as u64;
                    rarer += weight.rarer_strand() * kmers.len() as u64;
                    balanced = balanced_count(weight.count(), weight.rarer_strand()).max(balanced);
                    if tallier.may_be_hot(weight.count()) {
                        let kmer = |at| bases_at::<W>(records.padded, first_base + at - start, k).canonical(k);
                        kmers.for_each(|at| tallier.add_hot(kmer(at), weight.count()));
                    }
                },
            );
            out.push(SolidStretch {
                first_base: first_base as u32,
                kmers: kmers.len() as u8,
                foreign: [sums.foreign.get(start), sums.foreign.get(end)],
                carried: self.carried.window(start) << (64 - kmers.len()) != 0,
                total,
                rarer,
                balanced,
            });
        }
    }

    /// Lists the solid k-mers one by one. Each is rolled on from the one before it in its stretch.
    #[inline(always)]
    pub fn list_solids(&self, records: RecordSlice, solids: &mut Vec<Solid<W>>) {
        let (sums, k) = (&self.sums, records.k);
        for kmers in &sums.stretches {
            let (start, end) = (kmers.start as usize, kmers.end as usize);
            let (first_base, ends) = (self.position_of(start), [sums.foreign.get(start), sums.foreign.get(end)]);
            let mut forward = bases_at::<W>(records.padded, first_base, k);
            let mut reverse = forward.reverse_complement(k);
            let mut coming = bases_at::<2>(records.padded, first_base + k, 64);
            sums.for_each_level(
                start..end,
                #[inline(always)]
                |weight, kmers| {
                    for at in kmers {
                        let flipped = reverse.is_less_than(forward);
                        let (kmer, base) = (forward.replaced_if(flipped, reverse), coming.base(0));
                        (forward, reverse) = (forward.successor(base, k), reverse.predecessor(base ^ 3, k));
                        coming = coming.suffix();
                        let ends = [ends[0] & (at == start), ends[1] & (at + 1 == end)];
                        let foreign = [ends[0] & !flipped | ends[1] & flipped, ends[1] & !flipped | ends[0] & flipped];
                        solids.push(Solid {
                            kmer,
                            count: weight.count(),
                            strand_excess: weight.strand_excess(),
                            foreign,
                            owned: !foreign[0],
                            carried: self.carried.get(at),
                        });
                    }
                },
            );
        }
    }
}
