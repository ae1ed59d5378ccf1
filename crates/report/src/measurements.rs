//! What is measured of the reads and the finished contigs, beyond the totals in `run.json`.

use std::collections::BTreeMap;
use std::ops::Range;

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
/// Sequences that have too many copies for a dispersed repeat are of a molecule if they have so many k-mers together. That is the
/// length from which one contig can be flagged as an organelle's. The unit of a satellite is shorter.
const LEAST_MOLECULE_IN_PIECES: u64 = 2000;
/// The long contigs of one genome that runs into the peak of another have at most this share of the other's depth.
const GREATEST_THINNER_DEPTH: f64 = 0.62;
/// With a smaller share of the reads, they could well be a few thin stretches or a sex chromosome.
const LEAST_THINNER_SHARE: f64 = 0.05;
/// The long contigs between and below the two genomes have less than this share of the bases of either.
const MOST_STRAY_SHARE: f64 = 0.2;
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
    /// The number of contigs for each whole depth.
    contigs: Spectrum,
    /// The bases in long contigs that are no circles, for each tenth of depth.
    long: Spectrum,
    /// The bases in those of them that are very long.
    very_long: Spectrum,
    /// The bases in all contigs, by whole depth, by [`least_organelle_depth`], and by whether they are long.
    by_kind: BTreeMap<(u64, Option<u64>, bool), u64>,
    /// The k-mers in all contigs and alternates, however short, for each whole depth.
    kmers: Spectrum,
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

/// The bases and the mean depth of the contigs from so many tenths of depth up to half as many again.
fn group(contigs: &Spectrum, first: u64) -> (u64, f64) {
    let rows = contigs.rows_in(first..=first * 3 / 2);
    let (bases, tenths) = rows.fold((0, 0), |sums, (tenths, bases)| (sums.0 + bases, sums.1 + tenths * bases));
    (bases, tenths as f64 / 10.0 / bases as f64)
}

impl ContigDepths {
    /// Adds a contig, of whose bases `gc` are G or C.
    pub fn add(&mut self, length: u64, gc: u64, depth: f64, is_circular: bool) {
        let bin = ((100 * gc / length) as u8, (DEPTH_BINS_PER_DOUBLING * depth.log2()) as u8);
        *self.by_gc.entry(bin).or_default() += length;
        let is_long = length >= LEAST_LONG_CONTIG;
        let tenths = (10.0 * depth).round() as u64;
        self.contigs.add(depth.round() as u64, 1);
        self.long.add(tenths, if is_long && !is_circular { length } else { 0 });
        self.very_long.add(tenths, if length >= LEAST_VERY_LONG_CONTIG && !is_circular { length } else { 0 });
        let kind = (depth.round() as u64, least_organelle_depth(length, 1000 * gc / length, is_circular), is_long);
        *self.by_kind.entry(kind).or_default() += length;
    }

    /// Adds the k-mers of a contig or an alternate, given the sum of their counts.
    pub fn add_kmers(&mut self, kmers: u64, total_count: u64) {
        self.kmers.add((total_count + kmers / 2) / kmers, kmers);
    }

    /// Adds other contigs.
    pub fn merge(&mut self, other: Self) {
        other.by_gc.into_iter().for_each(|(bin, bases)| *self.by_gc.entry(bin).or_default() += bases);
        self.contigs.merge(&other.contigs);
        self.long.merge(&other.long);
        self.very_long.merge(&other.very_long);
        self.kmers.merge(&other.kmers);
        other.by_kind.into_iter().for_each(|(kind, bases)| *self.by_kind.entry(kind).or_default() += bases);
    }

    /// The bases and the depth, in copies, of a genome that is deeper than the main one, given the depth of one copy of that.
    /// `size` is the profile's, which counts each copy of everything.
    pub(crate) fn deeper_genome(&self, copy_depth: f64, size: f64) -> Option<(u64, f64)> {
        let fullest_window = |contigs: &Spectrum| {
            let rows = contigs.rows_in((10.0 * LEAST_DEEP_COPIES * copy_depth) as u64..);
            rows.map(|(first, _)| group(contigs, first)).max_by_key(|it| it.0).map(|it| (it.0, it.1 / copy_depth))
        };
        let small =
            || fullest_window(&self.very_long).filter(|&(bases, copies)| bases as f64 * copies >= MIXTURE_SHARE * size);
        fullest_window(&self.long).filter(|window| window.0 >= LEAST_DEEP_GENOME).or_else(small)
    }

    /// The profile without a thinner genome that it has counted, if the long contigs show one.
    ///
    /// In the spectrum, a peak near half of the depth looks like uneven coverage. But that evens out along a contig, or else
    /// gives contigs of every depth, whereas two genomes give two narrow groups with next to nothing between. So
    /// does a genome of which a part is read thinly, so this is only ever a doubt.
    pub(crate) fn without_thinner_genome(&self, profile: &GenomeProfile, copy_depth: f64) -> Option<GenomeProfile> {
        let fullest = |depths: Range<f64>| {
            let groups =
                self.long.rows_in(..(10.0 * depths.end) as u64).map(|(first, _)| (group(&self.long, first), first));
            let fullest = groups.filter(|(it, _)| depths.contains(&it.1)).max_by_key(|(it, _)| it.0);
            fullest.map(|((bases, depth), first)| (bases as f64, depth, first))
        };
        let (bases, depth, first) = fullest(0.85 * copy_depth..1.6 * copy_depth)?;
        let (thin_bases, thin_depth, thin_first) = fullest(0.0..GREATEST_THINNER_DEPTH * depth)?;
        let stray = (self.long.at_least(1) - self.long.at_least(first)) as f64 - thin_bases;
        let thin = self.kmers.rows_in(thin_first / 10..=(thin_first * 3 / 2).div_ceil(10));
        let share = thin.map(|(depth, kmers)| (depth * kmers) as f64).sum::<f64>() / (profile.size * copy_depth);
        let is_shown = stray < MOST_STRAY_SHARE * thin_bases.min(bases) && thin_bases * thin_depth < bases * depth;
        (is_shown && (LEAST_THINNER_SHARE..0.5).contains(&share))
            .then(|| profile.beside(share, thin_depth / depth, depth / copy_depth))
    }

    /// The least depth of the pieces of a molecule, if there may be one. Tandem arrays look the same.
    ///
    /// Each copy of a dispersed repeat that is left as a contig ends two others. So it cannot have far more copies than there are
    /// contigs of a few copies.
    pub(crate) fn least_depth_of_pieces(&self, copy_depth: f64) -> Option<u64> {
        let contigs = self.contigs.at_least(1) - self.contigs.at_least((MANY_COPIES * copy_depth) as u64 + 1);
        let least = (MANY_COPIES.max(2.0 * contigs as f64) * copy_depth) as u64;
        (self.kmers.at_least(least) >= LEAST_MOLECULE_IN_PIECES).then_some(least)
    }

    /// Sets organelles and a deeper genome apart, since they inflate an estimate of the genome's size. So do the `pieces` of a
    /// molecule, which have at least that depth.
    pub(crate) fn deep_share(&self, copy_depth: f64, size: f64, pieces: Option<u64>) -> DeepShare {
        let least_if_long = self.deeper_genome(copy_depth, size).map_or(MANY_COPIES, |it| MANY_COPIES.min(0.7 * it.1));
        let mut share = DeepShare::default();
        let least_of_pieces = pieces.unwrap_or(u64::MAX);
        for (depth, kmers) in self.kmers.rows_in(least_of_pieces..) {
            share.deep_bases += kmers as f64;
            share.deep_copies += (depth * kmers) as f64 / copy_depth;
        }
        for (&(depth, least_percent, is_long), &bases) in self.by_kind.range(..(least_of_pieces, None, false)) {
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
