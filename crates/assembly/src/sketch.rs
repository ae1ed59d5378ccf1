//! A few thousand k-mers of the reads with their exact counts, which are looked for in the finished contigs.
//!
//! They show how complete an assembly is, at far less cost than looking for all k-mers. Of the sampled k-mers that
//! occur more than once, those with the least hashes are kept, so the choice does not depend on the nodes.
//!
//! The sketch also holds the pairs of sampled k-mers that differ in one base, from which the genome is profiled, and
//! counts the rare k-mers that show whether reads were given twice.

use serde::{Deserialize, Serialize};
use thresh_dna::mix;
use thresh_report::RareKmers;
use thresh_rules::{CENTRE_LENGTH, Sampling, VARIANT_K, VariantPairs};
use thresh_table::Window;

/// With so many k-mers, a completeness is right to within half a percentage point.
const MOST_KMERS: usize = 1 << 14;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sketch {
    /// They are in order of hash.
    kmers: Vec<Counted>,
    pub variant_pairs: VariantPairs,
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
    pub fn of(windows: &[Window], sampling: Sampling) -> Self {
        let mut sketch = Self::default();
        let centres = windows.chunk_by(|a, b| a.centre() == b.centre());
        for same_centre in centres.filter(|same| same.len() <= sampling.most_occurrences) {
            let kmers: Vec<_> = same_centre.iter().filter_map(|it| Some((it.arms_of_31mer()?, it))).collect();
            let distinct = kmers.chunk_by(|a, b| a.0 == b.0);
            for same in distinct.clone().filter(|same| same[0].1.reaches_an_end()) {
                sketch.rare_kmers.once += u64::from(same.len() == 1);
                sketch.rare_kmers.in_two_equal_reads += u64::from(matches!(same, [one, other] if one == other));
            }
            let counted = distinct.filter(|same| same.len() > 1).map(|same| (same[0].0, same.len() as u32));
            // The first bases of each arm are in the centre.
            let flanks = |arms: [u32; 2]| arms[0] >> (CENTRE_LENGTH - 1) | arms[1] >> (CENTRE_LENGTH - 1) << 16;
            let by_flanks: Vec<_> = counted.clone().map(|(arms, count)| (flanks(arms), count)).collect();
            for ((arms, count), variant_count) in counted.zip(sketch.variant_pairs.add_centre(&by_flanks)) {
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
        self.variant_pairs.merge(&other.variant_pairs);
        self.rare_kmers.once += other.rare_kmers.once;
        self.rare_kmers.in_two_equal_reads += other.rare_kmers.in_two_equal_reads;
        self
    }

    /// Forgets the k-mers below a count.
    pub fn at_least(mut self, least_count: u64) -> Self {
        self.kmers.retain(|kmer| u64::from(kmer.count) >= least_count);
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
        let mut may_have = vec![false; 1 << FILTER_BITS];
        by_arm.iter().for_each(|it| may_have[it.0 as usize % (1 << FILTER_BITS)] = true);
        Relatives { by_arm, may_have }
    }
}

/// So many bits of an arm tell for most arms that no k-mer of the sketch has them.
const FILTER_BITS: u32 = 19;

/// Finds the k-mers of a sketch that differ in one base from a k-mer of a contig. Two such k-mers have one arm in common.
pub(crate) struct Relatives {
    /// Each arm of each k-mer, its other sixteen bases as they are read on the other strand, and its position in the sketch.
    by_arm: Vec<(u32, u32, usize)>,
    may_have: Vec<bool>,
}

impl Relatives {
    /// Visits the position in the sketch of each k-mer that has a relative among these bases.
    pub fn find_all(&self, bases: impl Iterator<Item = u8>, mut visit: impl FnMut(usize)) {
        let (mut forward, mut reverse) = (0_u64, 0_u64);
        for (at, base) in bases.enumerate() {
            forward = forward >> 2 | u64::from(base) << (2 * VARIANT_K - 2);
            reverse = (reverse << 2 | u64::from(base ^ 3)) & ((1 << (2 * VARIANT_K)) - 1);
            for (strand, other) in [(forward, reverse), (reverse, forward)] {
                let (arm, rest) = ((strand >> 32) as u32, (other >> 30) as u32);
                if at + 1 >= VARIANT_K && self.may_have[arm as usize % (1 << FILTER_BITS)] {
                    let from = self.by_arm.partition_point(|it| it.0 < arm);
                    let differs_once = |bits: u32| ((bits | bits >> 1) & 0x5555_5555).count_ones() == 1;
                    let same_arm = self.by_arm[from..].iter().take_while(|it| it.0 == arm);
                    same_arm.filter(|it| differs_once(it.1 ^ rest)).for_each(|it| visit(it.2));
                }
            }
        }
    }
}

/// A 31-mer in one word: its two [arms](Window::arms_of_31mer), and then its middle base.
fn packed(centre: u32, arms: [u32; 2]) -> u64 {
    u64::from(arms[0]) << 32 | u64::from(arms[1] << 2 | centre >> (CENTRE_LENGTH - 1) & 3)
}
