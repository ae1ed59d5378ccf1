//! What is measured of the reads and the finished contigs, beyond the totals in `run.json`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;
use thresh_rules::table::least_organelle_depth;
use thresh_rules::{CENTRE_LENGTH, Contaminant, GenomeProfile, VARIANT_K};

/// The length of the k-mers that are looked for in the contigs.
pub const COMPLETENESS_K: usize = VARIANT_K;
/// Depths are binned on a logarithmic scale, with so many bins for each doubling.
pub(crate) const DEPTH_BINS_PER_DOUBLING: f64 = 6.0;
/// Repeats of many copies make only short contigs, so a contig of this length with so many copies is not the nucleus's,
/// whatever its GC content.
const LEAST_LONG_CONTIG: u64 = 3000;
const MANY_COPIES: f64 = 10.0;
/// A contig with fewer copies than this may well be a repeat of two, even if it is flagged as an organelle's.
const LEAST_DEEP_COPIES: f64 = 2.5;
/// A genome that is deeper than the main one has so many bases in long contigs. Most organelles have fewer, and collapsed
/// repeats do not share one depth.
const LEAST_DEEP_GENOME: u64 = 1_000_000;
/// A smaller one must have contigs of this length, which few transposons reach.
const LEAST_VERY_LONG_CONTIG: u64 = 10_000;
/// From this share of foreign reads on, a sample is called a mixture, however small the other genome is.
pub(crate) const MIXTURE_SHARE: f64 = 0.25;

/// A k-mer that is rarer than the genome's usually are is an error if a variant of it is so many times as frequent.
const LEAST_RATIO_TO_ERROR: u32 = 3;
/// Any k-mer is an error if a contig with a variant of it is so many times as deep, at its own and greater k.
const LEAST_RATIO_TO_DEEP_CONTIG: u32 = 20;
/// A smaller share of equal reads can come from chance or from PCR.
const LEAST_SHARE_GIVEN_TWICE: f64 = 0.08;

/// The data from which the estimates and the charts are made.
#[derive(Clone, Debug, Default)]
pub struct Measurements {
    /// The spectrum of all k-mers of the first round.
    pub spectrum: Spectrum,
    /// The profile of the genome, if the sample of the k-mers has a peak. A job for unitigs takes no sample.
    pub profile: Option<GenomeProfile>,
    /// Some of the k-mers of length [`COMPLETENESS_K`] that the reads have more than once.
    pub sampled_kmers: Vec<SampledKmer>,
    /// The rarest of the sampled k-mers.
    pub rare_kmers: RareKmers,
    /// The number of the reads of over 512 bases, and their bases.
    pub long_reads: (u64, u64),
    /// Whether some reads were taken as single reads although nobody could look for their mates, as in a stream.
    pub may_have_overlooked_mates: bool,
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
    /// The mean count of the deepest contig with a k-mer that differs from it in one base, or zero if there is none.
    pub relative_depth: u32,
    /// Its copies in the contigs.
    pub copies: u8,
}

impl SampledKmer {
    fn is_error_of_deep_contig(&self) -> bool {
        self.count <= self.relative_depth / LEAST_RATIO_TO_DEEP_CONTIG
    }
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

impl Measurements {
    /// The profile's contaminant, unless the contigs show that it is the errors of a molecule too deep to be sampled.
    pub(crate) fn contaminant(&self, profile: &GenomeProfile) -> Option<Contaminant> {
        let thin = || self.sampled_kmers.iter().filter(|it| !profile.is_true_kmer(it.count, 0));
        let occurrences = |is_error: bool| -> u64 {
            thin().filter(|it| it.is_error_of_deep_contig() == is_error).map(|it| u64::from(it.count)).sum()
        };
        profile.contaminant.filter(|_| occurrences(true) <= occurrences(false))
    }

    /// The share of the genome's distinct k-mers that are in the contigs.
    ///
    /// The genome's k-mers are not simply those beyond the first valley of the spectrum. Errors that recur in the reads of
    /// repeats reach far beyond it, and thin stretches of the genome lie before it. Those count unless the reads have a
    /// contaminant, from which they cannot be told.
    pub(crate) fn completeness(&self) -> Option<f64> {
        let profile = self.profile?;
        let has_contaminant = self.contaminant(&profile).is_some();
        // A variant is seen only outside the centre of a k-mer, so each that is seen stands for so many more.
        let unseen_variants = CENTRE_LENGTH as f64 / (COMPLETENESS_K - CENTRE_LENGTH) as f64;
        let (mut found, mut missing) = (0.0, 0.0);
        for it in &self.sampled_kmers {
            let is_thin = !profile.is_true_kmer(it.count, 0);
            if it.is_error_of_deep_contig() || is_thin && has_contaminant {
                continue;
            }
            let is_true = match is_thin {
                true => {
                    it.variant_count < LEAST_RATIO_TO_ERROR * it.count || !profile.is_true_kmer(it.variant_count, 0)
                }
                false => profile.is_true_kmer(it.count, it.variant_count),
            };
            if it.copies > 0 {
                found += f64::from(is_true);
                continue;
            }
            let kmers = match (is_thin && it.relative_depth > 0, is_true) {
                // It is an error of a contig, unless its variant is seen to be thin too, as a homoeologue is. Of the k-mers
                // that were read only twice, too many errors would pass that test.
                (true, _) => f64::from(is_true && it.variant_count > 0 && it.count > 2) * (1.0 + unseen_variants),
                (false, true) => 1.0,
                // As many errors within the centre have passed for missing k-mers.
                (false, false) => -unseen_variants,
            };
            // A thin stretch lacks about as many k-mers that were read too seldom to be judged as k-mers that were read three times.
            missing += if is_thin && it.count == 3 { 2.0 * kmers } else { kmers };
        }
        let missing = f64::max(missing, 0.0);
        (found + missing > 0.0).then(|| found / (found + missing))
    }
}

/// Histograms of the depth of contigs, which is the mean count of their k-mers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ContigDepths {
    /// The bases in contigs, for each percentage of G and C and each bin of depth.
    pub(crate) by_gc: BTreeMap<(u8, u8), u64>,
    /// The bases in long contigs that are no circles, for each whole depth.
    long: Spectrum,
    /// Those of them that are in very long contigs.
    very_long: Spectrum,
    /// The bases in all contigs, by whole depth, by [`least_organelle_depth`], and by whether they are long.
    by_kind: BTreeMap<(u64, Option<u64>, bool), u64>,
}

/// The contigs, divided into those of the main genome and the deeper ones.
#[derive(Clone, Copy, Default)]
pub(crate) struct DeepShare {
    /// The bases in the deeper contigs.
    pub deep_bases: f64,
    /// The same, counted once for each copy.
    pub deep_copies: f64,
    /// The bases in the other contigs, counted likewise.
    pub other_copies: f64,
}

impl ContigDepths {
    /// Adds a contig, of whose bases `gc` are G or C.
    pub fn add(&mut self, length: u64, gc: u64, depth: f64, is_circular: bool) {
        let bin = ((100 * gc / length) as u8, (DEPTH_BINS_PER_DOUBLING * depth.log2()) as u8);
        *self.by_gc.entry(bin).or_default() += length;
        let is_long = length >= LEAST_LONG_CONTIG;
        self.long.add(depth.round() as u64, if is_long && !is_circular { length } else { 0 });
        self.very_long
            .add(depth.round() as u64, if length >= LEAST_VERY_LONG_CONTIG && !is_circular { length } else { 0 });
        let kind = (depth.round() as u64, least_organelle_depth(length, 1000 * gc / length, is_circular), is_long);
        *self.by_kind.entry(kind).or_default() += length;
    }

    /// Adds other contigs.
    pub fn merge(&mut self, other: Self) {
        other.by_gc.into_iter().for_each(|(bin, bases)| *self.by_gc.entry(bin).or_default() += bases);
        self.long.merge(&other.long);
        self.very_long.merge(&other.very_long);
        other.by_kind.into_iter().for_each(|(kind, bases)| *self.by_kind.entry(kind).or_default() += bases);
    }

    /// The bases and the depth, in copies, of a genome that is deeper than the main one, given the depth of one copy of that.
    /// `size` is the profile's, which counts each copy of everything.
    pub(crate) fn deeper_genome(&self, copy_depth: f64, size: f64) -> Option<(u64, f64)> {
        let fullest_window = |contigs: &Spectrum| {
            let window = |(first, _)| {
                let rows = contigs.rows_in(first..=first * 3 / 2);
                let (bases, depths) =
                    rows.fold((0, 0), |sums, (depth, bases)| (sums.0 + bases, sums.1 + depth * bases));
                (bases, depths as f64 / bases as f64 / copy_depth)
            };
            contigs.rows_in((LEAST_DEEP_COPIES * copy_depth) as u64..).map(window).max_by_key(|window| window.0)
        };
        let small =
            || fullest_window(&self.very_long).filter(|&(bases, copies)| bases as f64 * copies >= MIXTURE_SHARE * size);
        fullest_window(&self.long).filter(|window| window.0 >= LEAST_DEEP_GENOME).or_else(small)
    }

    /// Sets organelles and a deeper genome apart, since they inflate an estimate of the genome's size.
    pub(crate) fn deep_share(&self, copy_depth: f64, size: f64) -> DeepShare {
        let least_if_long = self.deeper_genome(copy_depth, size).map_or(MANY_COPIES, |it| MANY_COPIES.min(0.7 * it.1));
        let mut share = DeepShare::default();
        for (&(depth, least_percent, is_long), &bases) in &self.by_kind {
            let (copies, bases) = (depth as f64 / copy_depth, bases as f64);
            let is_organelle = least_percent.is_some_and(|it| copies >= LEAST_DEEP_COPIES.max(it as f64 / 100.0));
            if is_organelle || is_long && copies >= least_if_long {
                share.deep_bases += bases;
                share.deep_copies += copies * bases;
            } else {
                share.other_copies += copies * bases;
            }
        }
        share
    }
}
