//! A few thousand k-mers of the reads with their exact counts, which are looked for in the finished contigs.
//!
//! They show how complete an assembly is, at far less cost than looking for all k-mers. Of the sampled k-mers that
//! occur more than once, those with the least hashes are kept, so the choice does not depend on the nodes.
//!
//! The sketch also counts the rare k-mers that show whether reads were given twice.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};
use thresh_dna::{mix, reverse_complement_word};
use thresh_graph::Sequence;
use thresh_report::{COMPLETENESS_K, RareKmers};
use thresh_rules::{CENTRE_LENGTH, MOST_CENTRE_OCCURRENCES};
use thresh_table::Window;

/// With so many k-mers, a completeness is right to within half a percentage point.
const MOST_KMERS: usize = 1 << 14;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sketch {
    /// They are in order of hash.
    kmers: Vec<Counted>,
    pub rare_kmers: RareKmers,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Counted {
    /// See [`packed`].
    kmer: u64,
    count: u32,
    /// The count of its most frequent variant.
    variant_count: u32,
}

impl Counted {
    fn hash(&self) -> u64 {
        mix(self.kmer)
    }
}

impl Sketch {
    /// Counts the k-mers of windows that [`Spectra::of`](thresh_table::Spectra::of) has sorted.
    pub fn of(windows: &[Window]) -> Self {
        let mut sketch = Self::default();
        let centres = windows.chunk_by(|a, b| a.centre() == b.centre());
        for same_centre in centres.filter(|same| same.len() <= MOST_CENTRE_OCCURRENCES) {
            let kmers: Vec<_> = same_centre.iter().filter_map(|it| Some((it.arms_of_31mer()?, it))).collect();
            let distinct = kmers.chunk_by(|a, b| a.0 == b.0);
            for same in distinct.clone().filter(|same| same[0].1.reaches_an_end()) {
                sketch.rare_kmers.once += u64::from(same.len() == 1);
                sketch.rare_kmers.in_two_equal_reads += u64::from(matches!(same, [one, other] if one == other));
            }
            let counted = distinct.filter(|same| same.len() > 1).map(|same| (same[0].0, same.len() as u32));
            // The first bases of each arm are in the centre.
            let flanks = |arms: [u32; 2]| arms[0] >> (CENTRE_LENGTH - 1) | arms[1] >> (CENTRE_LENGTH - 1) << 16;
            let counts = BTreeMap::from_iter(counted.clone().map(|(arms, count)| (flanks(arms), count)));
            for (arms, count) in counted {
                let changes =
                    (0..COMPLETENESS_K - CENTRE_LENGTH).flat_map(|at| [1, 2, 3].map(|change| change << (2 * at)));
                let variant_count =
                    changes.filter_map(|it| counts.get(&(flanks(arms) ^ it)).copied()).max().unwrap_or(0);
                sketch.kmers.push(Counted { kmer: packed(same_centre[0].centre(), arms), count, variant_count });
            }
        }
        sketch.merge(Self::default())
    }

    /// Adds the sketch of the k-mers with other centres.
    pub fn merge(mut self, other: Self) -> Self {
        self.kmers.extend(other.kmers);
        self.kmers.sort_by_cached_key(|kmer| (kmer.hash(), *kmer));
        self.kmers.truncate(MOST_KMERS);
        self.rare_kmers.once += other.rare_kmers.once;
        self.rare_kmers.in_two_equal_reads += other.rare_kmers.in_two_equal_reads;
        self
    }

    /// The position in the sketch of the k-mer in the middle of a window.
    pub fn find(&self, window: &Window) -> Option<usize> {
        self.kmers.binary_search_by_key(&mix(packed(window.centre(), window.arms_of_31mer()?)), Counted::hash).ok()
    }

    /// The count of the k-mer at each position, and that of its most frequent variant.
    pub fn counts(&self) -> impl ExactSizeIterator<Item = (u32, u32)> {
        self.kmers.iter().map(|kmer| (kmer.count, kmer.variant_count))
    }

    /// Makes an index of the k-mers for finding their relatives.
    pub fn relatives(&self) -> Relatives {
        let mut by_arm = Vec::new();
        for (position, &Counted { kmer, .. }) in self.kmers.iter().enumerate() {
            let (after, before, middle) = ((kmer >> 32) as u32, kmer as u32 >> 2, kmer as u32 & 3);
            by_arm.push((after, before << 2 | middle ^ 3, position));
            by_arm.push((before, after << 2 | middle, position));
        }
        by_arm.sort_unstable();
        let mut may_have = FixedBitSet::with_capacity(1 << FILTER_BITS);
        for arm in by_arm.iter().flat_map(|it| [it.0.into(), reverse_complement_word(it.0.into()) >> (64 - 2 * ARM)]) {
            (0..4).for_each(|skipped| may_have.insert(Relatives::bit_of(arm >> (2 * skipped) & PROBE_MASK)));
            may_have.insert(Relatives::bit_of(arm));
        }
        let start = |high_bits: u32| by_arm.partition_point(|it| it.0 >> LOW_ARM_BITS < high_bits) as u32;
        Relatives { starts: (0..1 << (2 * ARM as u32 - LOW_ARM_BITS)).map(start).collect(), by_arm, may_have }
    }
}

/// The bases of a 31-mer on each side of its middle one.
const ARM: usize = COMPLETENESS_K / 2;
/// Wherever an arm lies in a packed sequence, it covers three whole bytes. Those are a *probe*.
const PROBE_MASK: u64 = (1 << 24) - 1;
/// A filter of two to the power of this many bits lets 4% of all words through.
const FILTER_BITS: u32 = 23;
/// Without so many bits, an arm has about as many values as a sketch has arms.
const LOW_ARM_BITS: u32 = 2 * ARM as u32 - (2 * MOST_KMERS).ilog2();

/// Finds the k-mers of a sketch that differ in one base from a k-mer of a contig. Two such k-mers have one arm in common.
pub(crate) struct Relatives {
    /// Each arm of each k-mer, its other sixteen bases as they are read on the other strand, and its position in the sketch.
    by_arm: Vec<(u32, u32, usize)>,
    /// Where the arms begin that have each value of the high bits.
    starts: Vec<u32>,
    /// Has the bit of each of those arms and of each of their probes, on both strands.
    may_have: FixedBitSet,
}

impl Relatives {
    /// Visits the position in the sketch of each k-mer that has a relative in a contig.
    pub fn find_all(&self, contig: Sequence, mut visit: impl FnMut(usize)) {
        let bases_at = |at: usize, len: usize| contig.window(at as isize) & ((1 << (2 * len)) - 1);
        let may_have = |word| self.may_have.contains(Self::bit_of(word));
        let probes = contig.packed().windows(3).map(|it| u32::from_le_bytes([it[0], it[1], it[2], 0]));
        for (byte, _) in probes.enumerate().filter(|&(_, probe)| may_have(probe.into())) {
            let starts = (4 * byte).saturating_sub(3)..(4 * byte + 1).min(contig.len() + 1 - ARM);
            for start in starts.filter(|&start| may_have(bases_at(start, ARM))) {
                // The arm ends one k-mer on this strand, and one on the other.
                let places = [start.checked_sub(ARM + 1), Some(start).filter(|it| it + COMPLETENESS_K <= contig.len())];
                for (strand, place) in places.into_iter().enumerate() {
                    let Some(kmer) = place.map(|at| bases_at(at, COMPLETENESS_K)) else { continue };
                    let strands = [kmer, reverse_complement_word(kmer) >> 2];
                    self.find((strands[strand] >> 32) as u32, (strands[1 - strand] >> 30) as u32).for_each(&mut visit);
                }
            }
        }
    }

    /// The positions of the k-mers that have an arm, and differ in one base from the rest.
    fn find(&self, arm: u32, rest: u32) -> impl Iterator<Item = usize> {
        let from = self.starts[(arm >> LOW_ARM_BITS) as usize] as usize;
        let differs_once = |bits: u32| ((bits | bits >> 1) & 0x5555_5555).count_ones() == 1;
        let same_arm = self.by_arm[from..].iter().skip_while(move |it| it.0 < arm).take_while(move |it| it.0 == arm);
        same_arm.filter(move |it| differs_once(it.1 ^ rest)).map(|it| it.2)
    }

    fn bit_of(word: u64) -> usize {
        (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - FILTER_BITS)) as usize
    }
}

/// A 31-mer in one word: its two [arms](Window::arms_of_31mer), and then its middle base.
fn packed(centre: u32, arms: [u32; 2]) -> u64 {
    u64::from(arms[0]) << 32 | u64::from(arms[1] << 2 | centre >> (CENTRE_LENGTH - 1) & 3)
}

#[cfg(test)]
mod tests {
    use thresh_graph::SequenceBuf;

    use super::*;

    #[test]
    fn a_relative_is_found_wherever_it_lies_and_differs_and_nothing_else_is() {
        let mut rng = fastrand::Rng::with_seed(1);
        let kmer: [u8; COMPLETENESS_K] = std::array::from_fn(|_| rng.u8(..4));
        let after = kmer[ARM + 1..].iter().rev().fold(0, |word, &base| word << 2 | u32::from(base));
        let before = kmer[..ARM].iter().fold(0, |word, &base| word << 2 | u32::from(base ^ 3));
        let counted = Counted {
            kmer: packed(u32::from(kmer[ARM]) << (CENTRE_LENGTH - 1), [after, before]),
            count: 2,
            variant_count: 0,
        };
        let relatives = Sketch { kmers: vec![counted], ..Sketch::default() }.relatives();
        for _ in 0..5000 {
            let mut changed = kmer;
            (0..rng.usize(..3)).for_each(|_| changed[rng.usize(..COMPLETENESS_K)] = rng.u8(..4));
            let [left, right] = [(); 2].map(|()| Vec::from_iter((0..rng.usize(..9)).map(|_| rng.u8(..4))));
            let (mut bases, mut is_found) = ([&left[..], &changed, &right].concat(), false);
            if rng.bool() {
                bases = bases.iter().rev().map(|base| base ^ 3).collect();
            }
            relatives.find_all(SequenceBuf::from_bases(&bases).sequence(), |_| is_found = true);
            assert_eq!(is_found, kmer.iter().zip(changed).filter(|&(&a, b)| a != b).count() == 1);
        }
    }
}
