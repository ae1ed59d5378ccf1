//! Counts the k-mers of one partition's distinct super-k-mers, and keeps the solid ones.
//!
//! K-mers of one word go into a hash table one by one. Longer ones cost too much for that, and are counted on
//! [`KmerRuns`], unless memory is so short that they have to be done in passes.

use std::io;
use std::sync::Arc;

use thresh_dna::{Kmer, Solid};

use crate::budget::Budget;
use crate::hash_table::{CARRIED_FLAG, Counts, FLAG_BITS, STAGE, State, state_of};
use crate::instructions::Instructions;
use crate::kmer_runs::KmerRuns;
use crate::quota::{Claim, Quota};
use crate::record::{Entry, HEADER_BASES, RecordSlice, bases_at};
use crate::tally::Tallier;

/// The occurrence that a canonical k-mer and its state stand for.
#[inline(always)]
pub fn solid_of<const W: usize>(kmer: Kmer<W>, state: State) -> Solid<W> {
    let foreign = [state & 1 != 0, state & 2 != 0];
    Solid { kmer, count: state >> FLAG_BITS, foreign, owned: !foreign[0], carried: state & CARRIED_FLAG != 0 }
}

/// The inverse of [`solid_of`].
pub fn state_of_solid<const W: usize>(solid: &Solid<W>) -> State {
    let flags = u64::from(solid.foreign[0]) | u64::from(solid.foreign[1]) << 1;
    solid.count << FLAG_BITS | flags | (u64::from(solid.carried) * CARRIED_FLAG)
}

/// A larger table is sized by growing, since a partition with so many k-mers may have few distinct ones.
const EXPECTED_MAX: usize = 1 << 17;

/// What whoever is handed solid k-mers may take for each, to compact or to copy them.
const HANDLING_BYTES: usize = 20;

/// The room for so many solid k-mers.
pub fn solids_bytes<const W: usize>(solids: usize) -> usize {
    solids * (size_of::<Solid<W>>() + HANDLING_BYTES)
}

/// One thread's table of k-mers.
pub struct KmerCounter<const W: usize> {
    instructions: Instructions,
    /// At most one of the two holds memory, under the one quota.
    kmers: Counts<Kmer<W>>,
    runs: KmerRuns<W>,
    quota: Quota,
    solids: Vec<Solid<W>>,
    claim: Claim,
}

impl<const W: usize> KmerCounter<W> {
    const USES_RUNS: bool = W > 1;

    pub fn new() -> Self {
        let (kmers, runs, quota, claim) = Default::default();
        Self { instructions: Instructions::best(), kmers, runs, quota, solids: Vec::new(), claim }
    }

    /// The k-mers of a partition that are carried or seen `min_count` times. All go into the tally.
    pub fn solids(
        &mut self,
        records: RecordSlice,
        min_count: u64,
        budget: &Arc<Budget>,
        tallier: &mut Tallier<W>,
    ) -> io::Result<&[Solid<W>]> {
        self.give_back(budget);
        let counted = self.instructions.run(
            #[inline(always)]
            || self.count(records, budget),
        );
        let solid = match counted {
            Ok(inserts) => {
                tallier.add_inserts(inserts);
                self.instructions.run(
                    #[inline(always)]
                    || {
                        if Self::USES_RUNS {
                            self.sift_runs(records, min_count, tallier)
                        } else {
                            self.sift(0, min_count, tallier)
                        }
                    },
                )
            }
            Err(Overflow { offset }) => {
                self.count_in_passes(records, records.len() / offset + 2, min_count, budget, tallier)?
            }
        };
        self.claim.cover(solids_bytes::<W>(solid), budget)?;
        self.shed_table(budget);
        Ok(&self.solids[..solid])
    }

    /// Gives up the room that the last partition's solid k-mers claimed, and the table if others need its room.
    pub fn give_back(&mut self, budget: &Budget) {
        self.shed_table(budget);
        if self.solids.len() > self.quota.keys() + STAGE {
            self.solids = Vec::new();
        }
        self.claim = Claim::default();
    }

    fn shed_table(&mut self, budget: &Budget) {
        if self.quota.is_wanted_back(budget) {
            (self.kmers, self.runs, self.quota) = Default::default();
        }
    }

    /// Returns the number of inserts.
    #[inline(always)]
    fn count(&mut self, records: RecordSlice, budget: &Arc<Budget>) -> Result<usize, Overflow> {
        // Two or three times too many, which keeps collisions rare.
        let expected = (records.len() / W).min(EXPECTED_MAX);
        let is_admitted = self.quota.admits::<Kmer<W>>(expected, budget);
        let expected = if is_admitted { expected } else { self.quota.keys() };
        if Self::USES_RUNS {
            self.runs.expect(expected)
        } else {
            self.kmers.expect(expected)
        }
        let mut inserts = 0;
        for (offset, entry) in records.entries() {
            let held = if Self::USES_RUNS { self.runs.len } else { self.kmers.len_bound() };
            if !self.quota.admits::<Kmer<W>>(held, budget) || Self::USES_RUNS && !self.runs.can_take(entry) {
                return Err(Overflow { offset });
            }
            if Self::USES_RUNS {
                self.runs.add(records, entry)
            } else {
                add_kmers(records, entry, &mut self.kmers)
            }
            inserts += entry.header.kmers();
        }
        Ok(inserts)
    }

    /// Goes over the records several times, and counts the k-mers of one range of hashes each time.
    #[cold]
    fn count_in_passes(
        &mut self,
        records: RecordSlice,
        passes: usize,
        min_count: u64,
        budget: &Arc<Budget>,
        tallier: &mut Tallier<W>,
    ) -> io::Result<usize> {
        self.kmers.drain(|_, _| ());
        self.runs = KmerRuns::default();
        let (mut of_record, mut solid) = (Counts::default(), 0);
        of_record.expect(4 * STAGE);
        for pass in 0..passes as u64 {
            for (_, entry) in records.entries() {
                add_kmers(records, entry, &mut of_record);
                tallier.add_inserts(entry.header.kmers());
                of_record.drain(|kmer: Kmer<W>, state| {
                    if ((kmer.digest() >> 32) * passes as u64) >> 32 == pass {
                        self.kmers.add(kmer, state);
                    }
                });
            }
            solid = self.sift(solid, min_count, tallier);
            if pass == 0 {
                // All passes are alike, so the room for the others can be made before it is used, and in one piece.
                let foreseen = solid * passes + solid * passes / 16;
                self.claim.cover(solids_bytes::<W>(foreseen), budget)?;
                self.solids.reserve_exact(foreseen);
            }
        }
        if Self::USES_RUNS {
            self.kmers = Counts::default();
        }
        Ok(solid)
    }

    /// Empties the runs into `solids`, and returns where they end.
    #[inline(always)]
    fn sift_runs(&mut self, records: RecordSlice, min_count: u64, tallier: &mut Tallier<W>) -> usize {
        self.solids.clear();
        self.runs.sift(records, min_count, tallier, &mut self.solids);
        tallier.add_solids(&self.solids);
        self.solids.len()
    }

    /// Empties the table into `solids` from `first` on, and returns where they end.
    #[inline(always)]
    fn sift(&mut self, first: usize, min_count: u64, tallier: &mut Tallier<W>) -> usize {
        if self.solids.len() < first + self.kmers.len_bound() {
            self.solids.resize(first + self.kmers.len_bound(), solid_of(Kmer([0; W]), 0));
        }
        let (solids, mut len) = (&mut *self.solids, first);
        self.kmers.drain(
            #[inline(always)]
            |kmer, state| {
                let solid = solid_of(kmer, state);
                tallier.add_count(solid.count, solid.owned);
                solids[len] = solid;
                len += usize::from((solid.count >= min_count) | solid.carried);
            },
        );
        tallier.add_solids(&solids[first..len]);
        len
    }
}

/// The table was full when it had the records before this offset.
struct Overflow {
    offset: usize,
}

/// Adds the canonical k-mers of a record.
#[inline(always)]
fn add_kmers<const W: usize>(records: RecordSlice, entry: Entry, counts: &mut Counts<Kmer<W>>) {
    let (k, state, first) = (records.k, state_of(entry.weight), 4 * entry.start + HEADER_BASES);
    let mut forward = bases_at::<W>(records.padded, first, k);
    let mut reverse = forward.reverse_complement(k);
    let Kmer([mut coming, mut later]) = bases_at(records.padded, first + k, 64);
    let (first_flipped, mut flipped) = (less(reverse, forward), false);
    let canonical = std::iter::repeat_with(
        #[inline(always)]
        || {
            flipped = less(reverse, forward);
            let kmer = forward.replaced_if(flipped, reverse);
            let base = coming as u8 & 3;
            (forward, reverse) = (forward.successor(base, k), reverse.predecessor(base ^ 3, k));
            // A record of one-word k-mers has too few to need the second word.
            (coming, later) = (coming >> 2 | if W > 1 { later << 62 } else { 0 }, later >> 2);
            (kmer, state)
        },
    );
    let kmers = counts.add_from(entry.header.kmers(), canonical);
    // The flag of a foreign junction changes sides when its k-mer changes strands.
    let foreign = entry.header.foreign().map(u64::from);
    counts.flag(kmers - 1, foreign[0] << u32::from(first_flipped));
    counts.flag(0, foreign[1] << u32::from(!flipped));
}

/// `a < b`, without a branch.
#[inline(always)]
fn less<const W: usize>(a: Kmer<W>, b: Kmer<W>) -> bool {
    a.0.iter().zip(b.0).fold(false, |borrow, (a, b)| a.borrowing_sub(b, borrow).1)
}
