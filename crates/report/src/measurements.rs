//! What is measured of the reads and the finished contigs, beyond the totals in `run.json`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;
use thresh_rules::measure::Genome;

use crate::SampledKmer;

/// Depths are binned on a logarithmic scale, with so many bins for each doubling.
pub(crate) const DEPTH_BINS_PER_DOUBLING: f64 = 6.0;
/// A smaller share of equal reads can come from chance or from PCR.
const LEAST_SHARE_GIVEN_TWICE: f64 = 0.08;

/// The data from which the warnings and the charts are made.
#[derive(Clone, Debug, Default)]
pub struct Measurements {
    /// The spectrum of all k-mers of the first round.
    pub spectrum: Spectrum,
    /// What the last graph shows of the genome, unless the coverage is too low to tell.
    pub genome: Option<Genome>,
    /// Whether the assembly has found a given size of the genome to fit, and has gone by it.
    pub fits_size: bool,
    /// Some of the k-mers of length [`COMPLETENESS_K`](crate::COMPLETENESS_K) that the reads have more than once.
    pub sampled_kmers: Vec<SampledKmer>,
    /// The rarest of the sampled k-mers.
    pub rare_kmers: RareKmers,
    /// The number of the reads of over 512 bases, and their bases.
    pub long_reads: (u64, u64),
    /// Whether some reads were taken as single reads although nobody could look for their mates, as in a stream.
    pub may_have_overlooked_mates: bool,
    /// The depth and the GC content of the contigs.
    pub depths: ContigDepths,
    /// The depth in reads, as `contigs.tsv` has it, of a contig whose k-mers have a mean count of one.
    pub reads_per_count: f64,
}

/// The numbers of sampled k-mers that a single read accounts for. Nearly all of them hold an error.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RareKmers {
    /// Those that occur once.
    pub once: u64,
    /// Those that occur twice, at the same distance from the end of the same bases. An error that recurs in the reads of a
    /// repeat hardly ever does.
    pub in_two_equal_reads: u64,
}

impl RareKmers {
    /// The share of the distinct reads that were given twice, if many were.
    pub(crate) fn share_given_twice(self) -> Option<f64> {
        let share = self.in_two_equal_reads as f64 / (self.once + self.in_two_equal_reads) as f64;
        (self.in_two_equal_reads >= 50 && share >= LEAST_SHARE_GIVEN_TWICE).then_some(share)
    }
}

/// The bases in contigs, for each percentage of G and C and each bin of depth. A depth is the mean count of a contig's k-mers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ContigDepths(pub(crate) BTreeMap<(u8, u8), u64>);

impl ContigDepths {
    /// Adds a contig, of whose bases `gc` are G or C.
    pub fn add(&mut self, length: u64, gc: u64, depth: f64) {
        let bin = ((100 * gc / length) as u8, (DEPTH_BINS_PER_DOUBLING * depth.log2()) as u8);
        *self.0.entry(bin).or_default() += length;
    }

    /// Adds other contigs.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(bin, bases)| *self.0.entry(bin).or_default() += bases);
    }
}
