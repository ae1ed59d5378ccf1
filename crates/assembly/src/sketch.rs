//! A few thousand k-mers of the reads with their exact counts, which are looked for in the finished contigs.
//!
//! They show how complete an assembly is, at far less cost than looking for all k-mers. Of the sampled k-mers that
//! occur more than once, those with the least hashes are kept, so the choice does not depend on the nodes.
//!
//! The sketch also holds the pairs of sampled k-mers that differ in one base, from which the genome is profiled.

use serde::{Deserialize, Serialize};
use thresh_dna::mix;
use thresh_rules::{CENTRE_LENGTH, MOST_CENTRE_OCCURRENCES, VariantPairs};
use thresh_table::Window;

/// With so many k-mers, a completeness is right to within half a percentage point.
const MOST_KMERS: usize = 1 << 14;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Sketch {
    /// The hash of each k-mer, its count, and that of its most frequent variant, in order of hash.
    kmers: Vec<(u64, u32, u32)>,
    pub variant_pairs: VariantPairs,
}

impl Sketch {
    /// Counts the k-mers of windows that [`Spectra::of`](thresh_table::Spectra::of) has sorted.
    pub fn of(windows: &[Window]) -> Self {
        let mut sketch = Self::default();
        let centres = windows.chunk_by(|a, b| a.centre() == b.centre());
        for same_centre in centres.filter(|same| (2..=MOST_CENTRE_OCCURRENCES).contains(&same.len())) {
            let kmers: Vec<_> = same_centre.iter().filter_map(Window::arms_of_31mer).collect();
            let repeated = kmers.chunk_by(|a, b| a == b).filter(|same| same.len() > 1);
            let counted = repeated.map(|same| (same[0], same.len() as u32));
            // The first bases of each arm are in the centre.
            let flanks = |arms: [u32; 2]| arms[0] >> (CENTRE_LENGTH - 1) | arms[1] >> (CENTRE_LENGTH - 1) << 16;
            let by_flanks: Vec<_> = counted.clone().map(|(arms, count)| (flanks(arms), count)).collect();
            for ((arms, count), variant_count) in counted.zip(sketch.variant_pairs.add_centre(&by_flanks)) {
                sketch.kmers.push((hash(same_centre[0].centre(), arms), count, variant_count));
            }
        }
        sketch.merge(Self::default())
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

    /// The count of the k-mer at each position, and that of its most frequent variant.
    pub fn counts(&self) -> impl ExactSizeIterator<Item = (u32, u32)> {
        self.kmers.iter().map(|kmer| (kmer.1, kmer.2))
    }
}

fn hash(centre: u32, arms: [u32; 2]) -> u64 {
    mix(mix(centre.into()) ^ u64::from(arms[0]) << 32 ^ u64::from(arms[1]))
}
