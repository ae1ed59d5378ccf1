//! A few thousand k-mers of the reads with their exact counts, which are looked for in the finished contigs.
//!
//! They show how complete an assembly is, at far less cost than looking for all k-mers. Of the sampled k-mers that
//! occur more than once, those with the least hashes are kept, so the choice does not depend on the nodes.
//!
//! The sketch also counts the sampled k-mers that differ from another in one base and are about as frequent, as the two
//! alleles of a site do. Smudgeplot uses the same evidence.

use serde::{Deserialize, Serialize};
use thresh_dna::{Spectrum, mix};
use thresh_rules::MOST_CENTRE_OCCURRENCES;
use thresh_table::Window;

/// With so many k-mers, a completeness is right to within half a percentage point.
const MOST_KMERS: usize = 1 << 14;
/// A k-mer's arm is shared by many others only in a repeat. Leaving those out bounds the work.
const MOST_SHARING_AN_ARM: usize = 16;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sketch {
    /// The hash and the count of each k-mer, in order of hash.
    kmers: Vec<(u64, u32)>,
    /// The spectrum of the pairs of k-mers that look like alleles, by the sum of their two counts.
    pub variant_pairs: Spectrum,
}

impl Sketch {
    /// Counts the k-mers of windows that [`Spectra::of`](thresh_table::Spectra::of) has sorted.
    pub fn of(windows: &[Window]) -> Self {
        let mut sketch = Self::default();
        let centres = windows.chunk_by(|a, b| a.centre() == b.centre());
        for same_centre in centres.filter(|same| (2..=MOST_CENTRE_OCCURRENCES).contains(&same.len())) {
            let kmers: Vec<_> = same_centre.iter().filter_map(Window::arms_of_31mer).collect();
            let repeated = kmers.chunk_by(|a, b| a == b).filter(|same| same.len() > 1);
            let mut counted: Vec<_> = repeated.map(|same| (same[0], same.len() as u32)).collect();
            sketch.kmers.extend(counted.iter().map(|&(arms, count)| (hash(same_centre[0].centre(), arms), count)));
            // Two k-mers that differ in one base have one arm in common.
            for shared in 0..2 {
                counted.sort_unstable_by_key(|(arms, _)| arms[shared]);
                let groups = counted.chunk_by(|a, b| a.0[shared] == b.0[shared]);
                for group in groups.filter(|group| group.len() <= MOST_SHARING_AN_ARM) {
                    sketch.add_variant_pairs(group, 1 - shared);
                }
            }
        }
        sketch.merge(Self::default())
    }

    /// Counts the pairs that differ in one base of an arm, and of which neither is over three times as frequent.
    fn add_variant_pairs(&mut self, kmers: &[([u32; 2], u32)], arm: usize) {
        for (at, &(arms, count)) in kmers.iter().enumerate() {
            for &(other_arms, other_count) in &kmers[..at] {
                let difference = arms[arm] ^ other_arms[arm];
                let differing_bases = ((difference | difference >> 1) & (u32::MAX / 3)).count_ones();
                if differing_bases == 1 && 3 * count.min(other_count) >= count.max(other_count) {
                    self.variant_pairs.add((count + other_count).into(), 1);
                }
            }
        }
    }

    /// Adds the sketch of the k-mers with other centres.
    pub fn merge(mut self, other: Self) -> Self {
        self.kmers.extend(other.kmers);
        self.kmers.sort();
        self.kmers.truncate(MOST_KMERS);
        self.variant_pairs.merge(&other.variant_pairs);
        self
    }

    /// The position in the sketch of the k-mer in the middle of a window.
    pub fn find(&self, window: &Window) -> Option<usize> {
        self.kmers.binary_search_by_key(&hash(window.centre(), window.arms_of_31mer()?), |kmer| kmer.0).ok()
    }

    /// The count of the k-mer at each position.
    pub fn counts(&self) -> impl ExactSizeIterator<Item = u32> {
        self.kmers.iter().map(|kmer| kmer.1)
    }
}

fn hash(centre: u32, arms: [u32; 2]) -> u64 {
    mix(mix(centre.into()) ^ u64::from(arms[0]) << 32 ^ u64::from(arms[1]))
}
