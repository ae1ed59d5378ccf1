//! What is measured of the reads and the finished contigs, beyond the totals in `run.json`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;
use thresh_rules::SpectrumPeak;

use crate::SpectrumAtK;

/// The length of the k-mers that are looked for in the contigs.
pub const COMPLETENESS_K: usize = 31;
/// Depths are binned on a logarithmic scale, with so many bins for each doubling.
pub(crate) const DEPTH_BINS_PER_DOUBLING: f64 = 6.0;
/// Repeats of many copies make only short contigs, so a deep contig of this length is taken for an organelle's.
const LEAST_ORGANELLE_CONTIG: u64 = 3000;
/// An organelle's contigs have at least so many times the depth of the nuclear genome.
const LEAST_ORGANELLE_COPIES: f64 = 10.0;

/// The data from which the estimates and the charts are made.
#[derive(Clone, Debug, Default)]
pub struct Measurements {
    /// The spectrum of all k-mers of the first round.
    pub spectrum: Spectrum,
    /// The spectra of the sampled k-mers at each of [`ESTIMATE_KS`](crate::ESTIMATE_KS). A job that is given its k and
    /// its threshold takes no sample, and has none.
    pub sampled_spectra: Vec<SpectrumAtK>,
    /// For some k-mers of length [`COMPLETENESS_K`] that the reads have more than once: their count in the reads, and their
    /// copies in the contigs.
    pub sampled_kmers: Vec<(u32, u8)>,
    /// The pairs of sampled 31-mers that differ in one base outside their centre and are about equally frequent, by the
    /// sum of their counts.
    pub variant_pairs: Option<Spectrum>,
    /// The depth and the GC content of the contigs.
    pub depths: ContigDepths,
}

impl Measurements {
    /// The share of the genome's distinct k-mers that are in the contigs, as Merqury defines it. The genome's k-mers are
    /// those beyond the valley of the spectrum.
    pub(crate) fn completeness(&self) -> Option<f64> {
        let spectrum = &self.sampled_spectra.iter().find(|it| it.k == COMPLETENESS_K)?.spectrum;
        let valley = SpectrumPeak::of(spectrum)?.valley;
        let reliable = || self.sampled_kmers.iter().filter(|&&(count, _)| u64::from(count) > valley);
        let (found, all) = (reliable().filter(|&&(_, copies)| copies > 0).count(), reliable().count());
        (all > 0).then(|| found as f64 / all as f64)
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

    /// The bases by which organelles inflate an estimate of the genome's size, given the depth of one copy.
    pub(crate) fn bases_of_organelle_copies(&self, copy_depth: f64) -> f64 {
        let copies = self.long.rows().map(|(depth, bases)| (depth as f64 / copy_depth, bases as f64));
        copies.filter(|&(copies, _)| copies >= LEAST_ORGANELLE_COPIES).map(|(copies, bases)| copies * bases).sum()
    }
}
