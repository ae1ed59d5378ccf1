//! Spells the stretches that are read too thinly for a great k, so that they can be carried into its round.
//!
//! The reads of such a stretch seldom overlap by k bases, but mostly by a *mark*, which is far shorter. The few reads that share a
//! mark are aligned by it, and what two of them agree on is longer than k. So no graph at a smaller k is needed.
//!
//! 1. Each word of [`MARK_LENGTH`] bases in a read is a mark if its [middle](middle_hash) has a lesser hash than the
//!    [`MARK_REACH`] words of that length on either side. The marks are counted by their [fingerprints](fingerprint).
//! 2. A read [joins](Piling::joins) the *pile* of each of its marks that is thin. A letter other than ACGT splits a read.
//! 3. Each pile is [spelt](Piling::spell). Every k-mer of the result is carried.
//!
//! `journal/piles.md` compares this with a whole round at a smaller k.

use serde::{Deserialize, Serialize};
use thresh_dna::{Spectrum, mix};

use crate::peak::Totals;
use crate::trusted::LEAST_TRUSTED_COUNT;

/// The length of a mark.
pub const MARK_LENGTH: usize = 2 * MARK_REACH + MIDDLE_LENGTH;
/// Marks lie more than so many bases apart, and on average twice as many.
pub const MARK_REACH: usize = 16;
/// The length of the middle of a mark.
pub const MIDDLE_LENGTH: usize = 7;
/// The bits that [`middle_hash`] flips.
pub const MIDDLE_SALT: u16 = 0x2d4b;
/// The odd number by which it then multiplies.
pub const MIDDLE_FACTOR: u16 = 0x9e37;
/// The bits of a fingerprint. In the reads of a genome of 16 Gb, one mark in 500 shares its own with another.
pub const FINGERPRINT_BITS: u32 = 40;
/// The most bases of an [`Arm`].
pub const LONGEST_ARM: usize = 128;

/// A mark that is read more often is never thin.
const MOST_THIN_COUNT: u64 = 8;
/// Nor is it if the thin ones would then have more than one in so many of all occurrences. That bounds the cost.
const OCCURRENCES_PER_THIN: u128 = 5;
/// The greatest [level](Piling::level).
const DEEPEST_LEVEL: u64 = 15;
/// A read is *shallow* if none of its marks has a greater level. That stands for a count of up to 16.
const SHALLOW_LEVEL: u8 = 9;
/// Beside a mark whose level is greater by more than this, one that three or more reads have may be an error too.
const MOST_LEVELS_ABOVE: u8 = 8;
/// The reads of a pile must together have so many other marks. Fewer may all have errors, and so hide a deep molecule.
const LEAST_OTHER_MARKS: usize = 3;

/// The hash of the middle of a mark, given on the strand on which it is the lesser.
#[inline(always)]
pub fn middle_hash(canonical: u16) -> u16 {
    (canonical ^ MIDDLE_SALT).wrapping_mul(MIDDLE_FACTOR)
}

/// The fingerprint of a mark, given its bases on each strand from the middle one to the end.
#[inline(always)]
pub fn fingerprint([one, other]: [u64; 2]) -> u64 {
    mix(one.min(other).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ one.max(other)) >> (u64::BITS - FINGERPRINT_BITS)
}

/// The bases of one strand of a read, from the middle one of a mark on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Arm {
    /// They are packed like those of a k-mer, and are zero beyond the length.
    pub words: [u64; LONGEST_ARM / 32],
    /// Their number.
    pub len: usize,
}

impl Arm {
    /// The base at a position.
    #[inline]
    pub fn base(&self, at: usize) -> u8 {
        (self.words[at / 32] >> (at % 32 * 2)) as u8 & 3
    }

    /// Changes the base at a position.
    pub fn set(&mut self, at: usize, base: u8) {
        self.words[at / 32] ^= u64::from(self.base(at) ^ base) << (at % 32 * 2);
    }

    /// Its share of the mark.
    pub fn of_mark(&self) -> u64 {
        self.words[0] & ((1 << (MARK_LENGTH + 1)) - 1)
    }

    /// The first position from `start` on at which its words differ from those of another.
    fn first_difference(&self, other: &Self, start: usize) -> usize {
        let differences = (start / 32..self.words.len()).map(|word| {
            let from = start.max(32 * word);
            (from, (self.words[word] ^ other.words[word]) >> (from % 32 * 2))
        });
        let first = differences.into_iter().find(|&(_, bits)| bits != 0);
        first.map_or(LONGEST_ARM, |(from, bits)| from + bits.trailing_zeros() as usize / 2)
    }

    /// Takes the bases of another from its own end up to `len`.
    fn extend_from(&mut self, other: &Self, len: usize) {
        for (word, (own, bases)) in self.words.iter_mut().zip(other.words).enumerate() {
            let below = |end: usize| (1_u128 << (2 * end.saturating_sub(32 * word).min(32))) - 1;
            *own |= bases & (below(len) - below(self.len)) as u64;
        }
        self.len = len;
    }
}

/// One read of a pile.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PiledRead {
    /// The first has the lesser [share of the mark](Arm::of_mark).
    pub arms: [Arm; 2],
    /// Whether the first is on the strand that was read.
    pub is_forward: bool,
    /// The levels of this mark, and of the deepest one in the read.
    pub levels: [u8; 2],
    /// The number of the other marks in the read, as far as a byte holds it.
    pub other_marks: u8,
}

impl PiledRead {
    /// The first of the `arms` is on the strand that was read.
    pub fn new(arms: [Arm; 2], levels: [u8; 2], marks: usize) -> Self {
        let is_forward = arms[0].of_mark() < arms[1].of_mark();
        Self {
            arms: if is_forward { arms } else { [arms[1], arms[0]] },
            is_forward,
            levels,
            other_marks: (marks - 1).min(255) as u8,
        }
    }
}

/// Says which marks are thin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piling {
    /// How often most reads were given.
    times: u64,
    /// The greatest level of a thin mark.
    most_level: u8,
    /// Whether most k-mers that were read twice are errors, as those of PCR are in the overlapping mates of one fragment.
    pub(crate) errors_come_twice: bool,
}

impl Piling {
    /// The piling for reads that were given so many times. Given once, their words of [`MARK_LENGTH`] have this spectrum.
    pub fn new(spectrum: &Spectrum, times: u64) -> Self {
        let thin = |most: u64| Totals::of(spectrum, LEAST_TRUSTED_COUNT..=most).occurrences;
        let are_few = |&most: &u64| OCCURRENCES_PER_THIN * thin(most) <= spectrum.occurrences().into();
        let most = (LEAST_TRUSTED_COUNT..=MOST_THIN_COUNT).rev().find(are_few).unwrap_or(LEAST_TRUSTED_COUNT);
        Self { times, most_level: most as u8, errors_come_twice: false }
    }

    /// The count of a mark in four bits. It is exact for one that may be thin, and beyond that each doubling adds one.
    #[inline]
    pub fn level(self, count: u64) -> u8 {
        let count = count.div_ceil(self.times);
        let doublings = || u64::from(((count - 1) / MOST_THIN_COUNT).ilog2());
        (if count <= MOST_THIN_COUNT { count } else { DEEPEST_LEVEL.min(MOST_THIN_COUNT + 1 + doublings()) }) as u8
    }

    /// Whether a read joins the pile of a mark, given the levels of that mark and of its deepest one. An error recurs the more often,
    /// the deeper its sequence is, and the other marks of its reads mostly show that depth.
    #[inline]
    pub fn joins(self, [own, deepest]: [u8; 2]) -> bool {
        let most = if own == 2 { SHALLOW_LEVEL } else { (own + MOST_LEVELS_ABOVE).min(DEEPEST_LEVEL as u8 - 1) };
        (2..=self.most_level).contains(&own) && deepest <= most
    }

    /// Visits the arms of each sequence that a pile spells. It spells none unless most reads of its mark have joined it, and
    /// they are on both strands or all shallow. Equal reads count once. So do those that begin and end at the same places,
    /// since the duplicates of PCR share its errors.
    ///
    /// The first arm and then the second are extended by each base on which two reads agree. A read that is outvoted for the
    /// second time stops voting. Where errors come twice, two reads are outvoted by three. Where several
    /// bases are not outvoted, all go on, each with only the reads that have it.
    pub fn spell(self, pile: &mut Vec<PiledRead>, mut visit: impl FnMut([Arm; 2])) {
        let is_one_sided = pile.iter().all(|it| it.is_forward == pile[0].is_forward);
        let is_shallow = pile.iter().all(|it| it.levels[1] <= SHALLOW_LEVEL);
        if 2 * pile.len() as u64 <= self.times * u64::from(pile[0].levels[0]) || is_one_sided && !is_shallow {
            return;
        }
        if pile.iter().map(|it| usize::from(it.other_marks)).sum::<usize>() < LEAST_OTHER_MARKS {
            return;
        }
        pile.sort_unstable();
        pile.dedup_by_key(|it| it.arms);
        let place = |it: &PiledRead| (it.arms.map(|arm| arm.len), it.is_forward);
        pile.sort_by_key(place);
        pile.dedup_by_key(|it| place(it));
        let voters =
            Voters { reads: (1 << pile.len()) - 1, outvoted: 0, sure_votes: 2 + u32::from(self.errors_come_twice) };
        voters.extend(pile, 0, Arm::default(), &mut |first, voters| {
            voters.extend(pile, 1, Arm::default(), &mut |second, _| visit([first, second]))
        });
    }
}

/// The bases that two arms make together, of which both have the first.
pub fn bases_of([first, second]: [Arm; 2]) -> impl Iterator<Item = u8> {
    (1..first.len).rev().map(move |at| first.base(at) ^ 3).chain((0..second.len).map(move |at| second.base(at)))
}

/// Some reads of a pile, as one bit for each.
#[derive(Clone, Copy)]
struct Voters {
    reads: u64,
    /// Those that have had another base than the one that was taken.
    outvoted: u64,
    /// A base with so many votes is taken, however many another has.
    sure_votes: u32,
}

impl Voters {
    /// Extends one arm by the bases on which at least two reads agree. Visits each result with the reads that are left for it.
    fn extend(self, pile: &[PiledRead], side: usize, mut arm: Arm, visit: &mut dyn FnMut(Arm, Self)) {
        let arms =
            || (0..pile.len()).filter(|read| self.reads >> read & 1 == 1).map(|read| (read, &pile[read].arms[side]));
        let (leader, longest) = arms().max_by_key(|it| it.1.len).expect("a pile has reads");
        let others = arms().filter(|it| it.0 != leader);
        let end = others.clone().map(|it| it.1.len).max().unwrap_or(0).max(arm.len);
        let differences =
            others.filter_map(|(_, it)| Some(it.first_difference(longest, arm.len)).filter(|&at| at < it.len));
        let at = differences.min().unwrap_or(end);
        arm.extend_from(longest, at);
        let mut votes = [0_u64; 4];
        arms().filter(|it| at < it.1.len).for_each(|(read, it)| votes[usize::from(it.base(at))] |= 1 << read);
        let least = votes.iter().map(|reads| reads.count_ones()).fold(2, u32::max).min(self.sure_votes);
        let taken = (0..).zip(votes).filter(|(_, reads)| reads.count_ones() >= least);
        let forks = taken.clone().count();
        if forks == 0 {
            return visit(arm, self);
        }
        arm.len += 1;
        for (base, reads) in taken {
            let against = votes.iter().sum::<u64>() - reads;
            let reads = if forks > 1 { reads } else { self.reads & !(against & self.outvoted) };
            arm.set(at, base);
            Self { reads, outvoted: self.outvoted | against, ..self }.extend(pile, side, arm, visit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicates_do_not_confirm_each_other_though_one_is_misread() {
        let read = |lengths: [usize; 2], last_word| {
            let arms = [0, 1].map(|side| Arm { words: [side as u64, 0, last_word, 0], len: lengths[side] });
            PiledRead::new(arms, [2, 2], 4)
        };
        let spelt = |lengths| {
            let mut bases = 0;
            Piling { times: 1, most_level: 8, errors_come_twice: false }
                .spell(&mut vec![read([70, 81], 0), read(lengths, 1)], |arms| bases += arms[0].len);
            bases
        };
        assert_eq!([[70, 81], [75, 76]].map(spelt), [0, 64], "two independent reads are spelt up to their difference");
    }

    #[test]
    fn two_reads_make_no_fork_beside_three_if_errors_come_twice() {
        let sequences = |(reads, errors_come_twice): (usize, bool)| {
            let read = |at: usize| {
                let arms = [0, 1].map(|side| Arm { words: [side, u64::from(at < 2) * side, 0, 0], len: 60 + at });
                PiledRead::new(arms, [reads as u8; 2], 4)
            };
            let mut sequences = 0;
            Piling { times: 1, most_level: 8, errors_come_twice }
                .spell(&mut Vec::from_iter((0..reads).map(read)), |_| sequences += 1);
            sequences
        };
        assert_eq!([(4, true), (5, true), (5, false)].map(sequences), [2, 1, 2]);
    }
}
