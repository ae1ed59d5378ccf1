//! The sampled k-mers by which reads are placed in the contigs, and contigs in a relative.
//!
//! Whether a k-mer is a *seed* depends on eight bases around its middle, in a way that is the same on both strands. So two
//! sequences that share some bases share their seeds, and 32 places are tested in a few operations on words.

use std::ops::{AddAssign, Range};

use serde::{Deserialize, Serialize};
use thresh_dna::{mix, reverse_complement_word};

use super::Position;

/// The lower bit of each base in a word.
const LOW_BITS: u64 = 0x5555_5555_5555_5555;

/// Four in ten k-mers of this length survive a divergence of 2%.
const RELATIVE_K: usize = 41;
const RELATIVE_ONE_IN: usize = 16;
/// The lengths that the seeds of Hi-C reads may have. They are few, since each one in use takes an index of the contigs.
const READ_KS: [usize; 5] = [21, 31, 43, 63, 95];
/// A seed has at most this percentage of the length of a read.
const SEED_PERCENT: usize = 45;
/// A length is used if it is the best for one pair in so many.
const USED_FOR_ONE_IN: u64 = 16;
/// Seeds of 63 bases are so many times as often doubled as unique in two haplotypes that are 0.3% apart. At 0.4%, Hi-C still orders each.
const HIDING_RATIO: u64 = 5;

/// Which k-mers are seeds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Seeding {
    /// Their length, which is odd and at least 15.
    pub k: usize,
    /// One k-mer in so many is a seed: 4, 8 or 16.
    pub one_in: usize,
}

/// A seed of a sequence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seed {
    /// A hash of its bases, which is the same for both strands.
    pub key: u64,
    /// The place of its middle base.
    pub centre: usize,
    /// Whether that base is G or T.
    pub is_reversed: bool,
}

/// Where a seed lies among all the sequences of a genome, and on which strand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Site(pub u64);

impl Site {
    /// The site of a seed of bases that begin at `first`.
    #[inline]
    pub fn of(seed: Seed, first: Position) -> Self {
        Self((first + seed.centre as u64) << 1 | u64::from(seed.is_reversed))
    }

    /// The position of the seed's middle base.
    #[inline]
    pub fn centre(self) -> Position {
        self.0 >> 1
    }

    /// Whether that base is G or T.
    #[inline]
    pub fn is_reversed(self) -> bool {
        self.0 & 1 == 1
    }
}

impl Seeding {
    /// For a relative.
    pub fn for_relative() -> Self {
        Self { k: RELATIVE_K, one_in: RELATIVE_ONE_IN }
    }

    /// Visits the seeds in a stretch of ACGT from left to right, but for those less than `step` bases after the last.
    /// `word` gives the 32 bases from a place in the stretch on. Those beyond the stretch may be any.
    #[inline]
    pub fn for_each(
        self,
        stretch: Range<usize>,
        step: usize,
        word: impl Fn(usize) -> u64,
        mut visit: impl FnMut(Seed),
    ) {
        let arm = self.k / 2;
        let (mut next, end) = (stretch.start + arm, stretch.end.saturating_sub(arm));
        while next < end {
            let (first, mirrored) = (next, |far: usize| word(next - far) ^ word(next + far));
            let (one, other) = (mirrored(1) ^ mirrored(4), mirrored(2) ^ mirrored(7));
            let mut centres = one & one >> 1 & LOW_BITS >> (64 - 2 * (end - first).min(32));
            centres &= match self.one_in {
                4 => u64::MAX,
                8 => other,
                _ => other & other >> 1,
            };
            while centres != 0 {
                let centre = first + centres.trailing_zeros() as usize / 2;
                centres &= centres - 1;
                if centre >= next {
                    visit(seed_at(centre, arm, &word));
                    next = centre + step;
                }
            }
            next = next.max(first + 32);
        }
    }
}

/// The sites of the seeds that the contigs have once, and those of the ones that they have twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copies(pub [u64; 2]);

impl Copies {
    /// Whether the contigs have most of their sequence twice.
    pub fn are_doubled(self) -> bool {
        self.0[1] > self.0[0]
    }

    /// Whether the two copies are so alike that too little can be placed in either.
    pub fn hide_each_other(self) -> bool {
        self.0[1] > HIDING_RATIO * self.0[0]
    }
}

/// For each length of seeds, the pairs of Hi-C that it is best for. A longer seed is more often unique, but must end before the
/// ligation junction.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ReadLengths([u64; READ_KS.len()]);

/// The longest seed that suits a pair with mates of these lengths.
fn longest_k([one, other]: [usize; 2]) -> usize {
    one.min(other) * SEED_PERCENT / 100
}

impl ReadLengths {
    /// Counts a pair with mates of these lengths.
    #[inline]
    pub fn add(&mut self, lens: [usize; 2]) {
        self.0[READ_KS[1..].partition_point(|&k| k <= longest_k(lens))] += 1;
    }

    /// All that have been counted.
    pub fn pairs(&self) -> u64 {
        self.0.iter().sum()
    }

    /// Those that are used, once the pairs of all lanes have been counted.
    pub fn seedings(&self) -> ReadSeedings {
        let used = READ_KS.into_iter().zip(self.0).filter(|it| USED_FOR_ONE_IN * it.1 >= self.pairs().max(1));
        ReadSeedings(used.map(|(k, _)| Seeding { k, one_in: if k <= 31 { 4 } else { 8 } }).collect())
    }
}

impl AddAssign for ReadLengths {
    fn add_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(own, more)| *own += more);
    }
}

/// The seedings by which the pairs of a job are placed.
pub struct ReadSeedings(Vec<Seeding>);

impl ReadSeedings {
    /// From the shortest on.
    pub fn all(&self) -> &[Seeding] {
        &self.0
    }

    /// The longest that suits a pair with mates of these lengths, or else the shortest if both can have such a seed.
    #[inline]
    pub fn of_pair(&self, lens: [usize; 2]) -> Option<Seeding> {
        let suited = self.0.iter().rfind(|it| it.k <= longest_k(lens));
        suited.or(self.0.first()).copied().filter(|it| it.k <= lens[0].min(lens[1]))
    }
}

/// Both arms are read outwards from the middle, so the other strand has the same two.
#[inline]
fn seed_at(centre: usize, arm: usize, word: &impl Fn(usize) -> u64) -> Seed {
    let middle = word(centre) & 3;
    let is_reversed = middle >= 2;
    let mut key = 1 + middle.min(middle ^ 3);
    for done in (0..arm).step_by(32) {
        let len = (arm - done).min(32);
        let left = reverse_complement_word(word(centre - done - len)) >> (64 - 2 * len);
        let right = word(centre + 1 + done) & u64::MAX >> (64 - 2 * len);
        let [first, second] = if is_reversed { [right, left] } else { [left, right] };
        key = mix(mix(key.rotate_right(2) ^ first) ^ second);
    }
    Seed { key, centre, is_reversed }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seeds(seeding: Seeding, bases: &[u8], step: usize) -> Vec<Seed> {
        let word = |at: usize| (0..32).fold(0, |all, i| all | u64::from(*bases.get(at + i).unwrap_or(&2)) << (2 * i));
        let mut found = Vec::new();
        seeding.for_each(0..bases.len(), step, word, |seed| found.push(seed));
        found
    }

    #[test]
    fn both_strands_have_the_same_seeds_which_are_those_of_each_kmer_alone() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, one_in) in [(15, 4), (21, 4), (41, 16), (63, 8), (65, 8), (67, 8), (127, 16)] {
            let (seeding, bases) = (Seeding { k, one_in }, Vec::from_iter((0..8000).map(|_| rng.u8(..4))));
            let found = seeds(seeding, &bases, 1);
            assert!((found.len() * one_in).abs_diff(bases.len()) < 1000, "{} seeds", found.len());

            let alone =
                |(start, kmer)| seeds(seeding, kmer, 1).pop().map(|it| Seed { centre: start + it.centre, ..it });
            assert_eq!(found, Vec::from_iter(bases.windows(k).enumerate().filter_map(alone)));

            let other_strand = seeds(seeding, &Vec::from_iter(bases.iter().rev().map(|base| base ^ 3)), 1);
            let turned = |it: &Seed| Seed { centre: bases.len() - 1 - it.centre, is_reversed: !it.is_reversed, ..*it };
            assert_eq!(found, Vec::from_iter(other_strand.iter().rev().map(turned)));

            let mut spaced = found.clone();
            spaced.dedup_by(|later, earlier| later.centre < earlier.centre + 45);
            assert_eq!(seeds(seeding, &bases, 45), spaced);
        }
    }

    #[test]
    fn every_base_of_a_seed_changes_its_key() {
        let (seeding, mut rng) = (Seeding { k: 71, one_in: 4 }, fastrand::Rng::with_seed(2));
        let bases = Vec::from_iter((0..300).map(|_| rng.u8(..4)));
        let seed = seeds(seeding, &bases, 1)[0];
        for (at, change) in (seed.centre - 35..=seed.centre + 35).flat_map(|at| (1..4).map(move |it| (at, it))) {
            let mut changed = bases.clone();
            changed[at] ^= change;
            assert!(seeds(seeding, &changed, 1).iter().all(|it| it.key != seed.key));
        }
    }
}
