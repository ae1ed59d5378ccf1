//! A sample of the k-mers that gives a true spectrum at every k, before anything else is counted.
//!
//! The *centre* of a k-mer is its middle [`CENTRE_LENGTH`] bases. A k-mer is in the sample if the hash of its centre is
//! small. That depends on nothing but the k-mer, so either all of its occurrences are sampled or none, and its count in
//! the sample is its exact count. The sample is the same however the reads are ordered or divided. Every k has the
//! same centres, so one pass over the reads serves them all.
//!
//! A centre that occurs more than [`MOST_CENTRE_OCCURRENCES`] times in the reads is left out, with all of its k-mers.
//! It belongs to a satellite or an adapter, says nothing about coverage, and could outweigh the rest of the sample.

use serde::{Deserialize, Serialize};
use thresh_dna::Kmer;

/// The length of a centre. It is the least k, and it is odd, so both strands of a k-mer have their centre in one place.
pub const CENTRE_LENGTH: usize = 15;
/// See the module's description.
pub const MOST_CENTRE_OCCURRENCES: usize = 1 << 14;

/// The sample has about this many occurrences of centres. At a coverage of 40, they come from 13,000 places in the genome.
const WANTED_OCCURRENCES: u64 = 1 << 19;
/// At least one centre in so many is sampled. There are only 2^29, and a few hundred would not represent a large genome.
const SPARSEST: u64 = 1 << 15;

/// Says which centres are sampled.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sampling {
    /// A centre is sampled if its [`Sampling::hash`] is at most this.
    pub greatest_hash: u32,
}

impl Sampling {
    /// The sampling of reads that hold so many k-mers of length [`CENTRE_LENGTH`]. Small inputs are sampled in full.
    pub fn new(occurrences: u64) -> Self {
        let one_in = (occurrences / WANTED_OCCURRENCES).clamp(1, SPARSEST);
        Self { greatest_hash: u32::MAX / one_in as u32 }
    }

    /// One centre in so many is sampled.
    pub fn one_in(self) -> u64 {
        (u32::MAX / self.greatest_hash).into()
    }

    /// Whether a centre, on either strand, is sampled.
    pub fn includes(self, centre: Kmer<1>) -> bool {
        Self::hash(centre.canonical(CENTRE_LENGTH).0[0] as u32) <= self.greatest_hash
    }

    /// The hash of a canonical centre. It is cheap, since it is computed at every position of every read.
    #[inline(always)]
    pub fn hash(canonical_centre: u32) -> u32 {
        (canonical_centre ^ 0x1d87_2b41).wrapping_mul(0x9e37_79b1)
    }
}
