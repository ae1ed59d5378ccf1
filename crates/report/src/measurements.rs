//! What is measured of the reads and the finished contigs, beyond the totals in `run.json`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;
use thresh_rules::{CENTRE_LENGTH, GenomeProfile, VARIANT_K};

/// The length of the k-mers that are looked for in the contigs.
pub const COMPLETENESS_K: usize = VARIANT_K;
/// Depths are binned on a logarithmic scale, with so many bins for each doubling.
pub(crate) const DEPTH_BINS_PER_DOUBLING: f64 = 6.0;
/// Repeats of many copies make only short contigs, so a deep contig of this length is taken for an organelle's.
const LEAST_ORGANELLE_CONTIG: u64 = 3000;
/// An organelle's contigs have at least so many times the depth of the nuclear genome.
const LEAST_ORGANELLE_COPIES: f64 = 10.0;

/// A genome that is deeper than the main one has at least so many times its depth, and so many bases in long contigs. Most
/// organelles have fewer, and collapsed repeats do not share one depth.
const LEAST_DEEP_GENOME: (f64, u64) = (2.5, 1_000_000);

/// The data from which the estimates and the charts are made.
#[derive(Clone, Debug, Default)]
pub struct Measurements {
    /// The spectrum of all k-mers of the first round.
    pub spectrum: Spectrum,
    /// The profile of the genome, if the sample of the k-mers has a peak. A job for unitigs takes no sample.
    pub profile: Option<GenomeProfile>,
    /// Some of the k-mers of length [`COMPLETENESS_K`] that the reads have more than once.
    pub sampled_kmers: Vec<SampledKmer>,
    /// The number of the reads of over 512 bases, and their bases.
    pub long_reads: (u64, u64),
    /// The depth and the GC content of the contigs.
    pub depths: ContigDepths,
}

/// A k-mer of the reads that was looked for in the contigs.
#[derive(Clone, Copy, Debug)]
pub struct SampledKmer {
    /// Its count in the reads.
    pub count: u32,
    /// The count of the most frequent k-mer that differs from it in one base.
    pub variant_count: u32,
    /// Its copies in the contigs.
    pub copies: u8,
}

impl Measurements {
    /// The share of the genome's distinct k-mers that are in the contigs, as Merqury defines it.
    ///
    /// The genome's k-mers are not simply those beyond the first valley of the spectrum, since errors that recur in the reads
    /// of repeats reach far beyond it.
    pub(crate) fn completeness(&self) -> Option<f64> {
        let profile = self.profile?;
        let frequent = || self.sampled_kmers.iter().filter(|it| profile.is_true_kmer(it.count, 0));
        let count = |is_true: bool, is_found: bool| {
            let is_such = |it: &&SampledKmer| {
                profile.is_true_kmer(it.count, it.variant_count) == is_true && (it.copies > 0) == is_found
            };
            frequent().filter(is_such).count() as f64
        };
        // A variant is seen only outside the centre of a k-mer, so errors within the centre pass for missing k-mers.
        let unseen_errors = count(false, false) * CENTRE_LENGTH as f64 / (COMPLETENESS_K - CENTRE_LENGTH) as f64;
        let (found, missing) = (count(true, true), (count(true, false) - unseen_errors).max(0.0));
        (found + missing > 0.0).then(|| found / (found + missing))
    }
}

/// Histograms of the depth of contigs, which is the mean count of their k-mers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ContigDepths {
    /// The bases in contigs, for each percentage of G and C and each bin of depth.
    pub(crate) by_gc: BTreeMap<(u8, u8), u64>,
    /// The bases in long contigs, for each whole depth.
    long: Spectrum,
}

impl ContigDepths {
    /// Adds a contig, of whose bases `gc` are G or C.
    pub fn add(&mut self, length: u64, gc: u64, depth: f64) {
        let bin = ((100 * gc / length) as u8, (DEPTH_BINS_PER_DOUBLING * depth.log2()) as u8);
        *self.by_gc.entry(bin).or_default() += length;
        self.long.add(depth.round() as u64, if length >= LEAST_ORGANELLE_CONTIG { length } else { 0 });
    }

    /// Adds other contigs.
    pub fn merge(&mut self, other: Self) {
        other.by_gc.into_iter().for_each(|(bin, bases)| *self.by_gc.entry(bin).or_default() += bases);
        self.long.merge(&other.long);
    }

    /// The bases and the depth, in copies, of a genome that is deeper than the main one, given the depth of one copy of that.
    pub(crate) fn deeper_genome(&self, copy_depth: f64) -> Option<(u64, f64)> {
        let window = |(first, _)| {
            let rows = self.long.rows_in(first..=first * 3 / 2);
            let (bases, depths) = rows.fold((0, 0), |sums, (depth, bases)| (sums.0 + bases, sums.1 + depth * bases));
            (bases, depths as f64 / bases as f64 / copy_depth)
        };
        let windows = self.long.rows_in((LEAST_DEEP_GENOME.0 * copy_depth) as u64..).map(window);
        windows.max_by_key(|window| window.0).filter(|window| window.0 >= LEAST_DEEP_GENOME.1)
    }

    /// The bases by which organelles and a deeper genome inflate an estimate of the genome's size, given the depth of one copy.
    pub(crate) fn bases_of_deep_copies(&self, copy_depth: f64) -> f64 {
        let least =
            self.deeper_genome(copy_depth).map_or(f64::MAX, |(_, copies)| 0.7 * copies).min(LEAST_ORGANELLE_COPIES);
        let copies = self.long.rows().map(|(depth, bases)| (depth as f64 / copy_depth, bases as f64));
        copies.filter(|&(copies, _)| copies >= least).map(|(copies, bases)| copies * bases).sum()
    }
}
