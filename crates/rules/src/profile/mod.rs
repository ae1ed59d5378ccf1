//! Profiles the genome from the [sampled](crate::Sampling) k-mers: the depth of one copy, its size and heterozygosity, and
//! what else is in the reads. The choice of k, the thresholds, the rules for pairs and the report all use this one estimate.
//!
//! 1. If most reads were given twice, all counts are halved.
//! 2. The heaviest peak of the spectrum at a small k belongs to the genome. Thinner k-mers that are not variants of the
//!    genome's are [foreign](Foreign), and are left out of all that follows.
//! 3. The peak with the most k-mers is that of one copy, or of the alleles of a very heterozygous sample.
//! 4. The figures are read off a [`Mixture`] of peaks. Uneven coverage can look like a peak at half of one copy's depth, so
//!    that peak may only be as large as the [pairs of k-mers](VariantPairs) that differ in one base allow.
//!
//! A given genome size chooses among the peaks in steps 2 and 3.
//!
//! The contigs depend on the result, so it must be the same on every machine. Floating-point arithmetic is, but the
//! system's logarithms and powers are not, so those of the `libm` crate are used. `journal/right-peak.md` compares the
//! results with the truth.

mod mixture;
mod peaks;
mod variants;

use std::ops::Range;

use libm::pow;
use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use self::mixture::Mixture;
use self::peaks::{Foreign, Window, halved, peaks, share_given_twice};
use self::variants::{EvenPairs, VARIANT_POSITIONS};
pub use self::variants::{VARIANT_K, VariantPairs};
use crate::SpectrumPeak;

/// If the reads are too short or too thin for a peak at [`VARIANT_K`], it is looked for at this k.
const SMALLER_K: usize = 21;
/// Two sequences that differ by more than this are taken for subgenomes. Spectra cannot tell those from haplotypes.
const GREATEST_HETEROZYGOSITY: f64 = 0.014;
/// Two sequences whose divergence is in this range could well be either haplotypes or subgenomes.
const DOUBTFUL_DIVERGENCE: Range<f64> = 0.012..0.045;
/// Two copies of a genome make at least so many pairs for each position in a k-mer that only one of them has.
const LEAST_PAIRED_SHARE: f64 = 0.003;
/// A given genome size picks a peak only if the size that follows from that peak, divided by the given one, is in this
/// range. Organelles raise the ratio.
const SIZE_TOLERANCE: Range<f64> = 0.75..1.6;
/// Only so many peaks are compared with a given size.
const MOST_PEAKS: usize = 3;

/// What is known of the reads before their k-mers are counted.
pub struct ReadFacts<'a> {
    /// The number of reads.
    pub reads: u64,
    /// The number of pairs among them. Each is two reads.
    pub pairs: u64,
    /// The exact number of k-mer occurrences in the reads, at a given k.
    pub occurrences: &'a dyn Fn(usize) -> u64,
    /// The spectrum of the [sampled](crate::Sampling) k-mers, at a given k. Its counts are exact, so it has the shape of
    /// the whole spectrum, with fewer k-mers. It may be called only if [`crate::Options::needs_sample`].
    pub sampled_spectrum: &'a dyn Fn(usize) -> Spectrum,
    /// The sampled k-mers that differ in one base.
    pub variant_pairs: Option<&'a VariantPairs>,
}

/// What the k-mers say of the genome and the reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GenomeProfile {
    /// The bases in one haplotype of all subgenomes. Each copy of an organelle counts.
    pub size: f64,
    /// The share of the bases at which the two haplotypes differ.
    pub heterozygosity: f64,
    /// Wrong calls for each base that was read.
    pub error_rate: f64,
    /// Thinner sequence that is unrelated to the genome.
    pub contaminant: Option<Contaminant>,
    /// The share of the distinct reads that were given twice, if many were.
    pub given_twice: Option<f64>,
    /// Set if the genome has two copies of nearly everything, which could be either haplotypes or subgenomes.
    pub two_copies: Option<TwoCopies>,
    /// If most variants within one copy are carried by a minority of the reads, the usual share of that minority.
    pub minor_variant_share: Option<f64>,
    /// The least count of the genome's sampled k-mers. Most rarer ones are errors or foreign.
    least_true_count: u64,
    /// The depth of one copy over the [`repeated_kmers`], which is about the same at every k.
    depth_per_repeated_kmer: f64,
}

/// Sequence that is not the genome's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contaminant {
    /// Its share of the reads.
    pub share: f64,
    /// Its depth, as a share of that of one copy of the genome.
    pub relative_depth: f64,
    /// The count below which its k-mers lie, as a share of the same.
    relative_end: f64,
}

/// The two sequences of a very heterozygous diploid, or of an inbred tetraploid.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TwoCopies {
    /// The share of the bases at which they differ.
    pub divergence: f64,
    /// Whether they were taken for haplotypes.
    pub are_haplotypes: bool,
}

impl GenomeProfile {
    /// Profiles the genome, whose size may be known. Gives `None` if no peak stands clear of the errors, as at very low
    /// coverage.
    pub fn of(facts: &ReadFacts, given_size: Option<u64>) -> Option<Self> {
        let given_twice = share_given_twice(&(facts.sampled_spectrum)(VARIANT_K));
        let mut samples = [VARIANT_K, SMALLER_K].into_iter().map(|k| Sample::new(facts, k, given_twice));
        let (peaks, sample) = samples.find_map(|sample| Some((sample.peaks()?, sample)))?;
        let by_itself = sample.profile(peaks[0], None);
        let has_given_size =
            |profile: &Self| given_size.is_none_or(|size| Self::sizes_agree(profile.size, size as f64));
        let readings = peaks.iter().take(MOST_PEAKS).flat_map(|&peak| [false, true].map(|it| (peak, Some(it))));
        let others = readings.map(|(peak, are_haplotypes)| sample.profile(peak, are_haplotypes));
        Some([by_itself].into_iter().chain(others).find(has_given_size).unwrap_or(by_itself))
    }

    /// Profiles the genome from the spectrum of all k-mers of one length, which shows less than the sample does.
    pub fn of_spectrum(k: usize, spectrum: &Spectrum) -> Option<Self> {
        let (occurrences, sampled_spectrum) = (&|_| spectrum.occurrences(), &|_| spectrum.clone());
        let facts = ReadFacts { reads: 0, pairs: 0, occurrences, sampled_spectrum, variant_pairs: None };
        let sample = Sample::new(&facts, k, share_given_twice(spectrum));
        Some(sample.profile(sample.peaks()?[0], None))
    }

    /// Whether an estimate of a genome's size is near enough to a given size to be of the same genome.
    pub fn sizes_agree(estimated: f64, given: f64) -> bool {
        SIZE_TOLERANCE.contains(&(estimated / given))
    }

    /// The share of the reads that are the genome's.
    pub fn share_of_reads(&self) -> f64 {
        1.0 - self.contaminant.map_or(0.0, |it| it.share)
    }

    /// Whether a sampled k-mer is more likely to be the genome's than an error or foreign. `variant_count` is the count of the
    /// most frequent k-mer that differs from it in one base, since the same error recurs in the reads of a repeat.
    pub fn is_true_kmer(&self, count: u32, variant_count: u32) -> bool {
        u64::from(count) >= self.least_true_count && f64::from(count) > self.error_rate * f64::from(variant_count)
    }

    /// The mean count of a k-mer of one copy. In a heterozygous sample, this is that of a k-mer that both haplotypes have.
    ///
    /// Errors are not spread evenly over real reads, so the share of the k-mers that they spoil is measured at each k.
    pub(crate) fn depth(&self, facts: &ReadFacts, k: usize) -> f64 {
        self.depth_per_repeated_kmer * repeated_kmers(facts, k, self.given_twice)
    }

    /// How often most reads were given.
    pub(crate) fn times_given(&self) -> u64 {
        times_given(self.given_twice)
    }

    /// The genome's peak at some k, as if each read had been given once, and the spectrum that it is in.
    pub(crate) fn peak(&self, facts: &ReadFacts, k: usize) -> Option<(SpectrumPeak, Spectrum)> {
        let spectrum = spectrum_at(facts, k, self.given_twice);
        let depth = self.depth(facts, k) / self.times_given() as f64;
        let least_count = self.contaminant.map_or(0.0, |it| it.relative_end * depth);
        let peak = SpectrumPeak::at(&spectrum, least_count.round() as u64, depth as u64 + 1)?;
        let true_permille = (peak.true_permille as f64 / self.share_of_reads()).min(1000.0) as u64;
        // A contaminant fills the valley or moves it, so it is put where a clean sample of this coverage has it.
        let usual_valley = ((peak.coverage_tenths + 20) / 40).min((peak.coverage_tenths / 10).isqrt());
        let valley = if self.contaminant.is_some() { usual_valley } else { peak.valley };
        Some((SpectrumPeak { valley, true_permille, ..peak }, spectrum))
    }
}

fn times_given(given_twice: Option<f64>) -> u64 {
    if given_twice.is_some_and(|share| share > 0.5) { 2 } else { 1 }
}

fn spectrum_at(facts: &ReadFacts, k: usize, given_twice: Option<f64>) -> Spectrum {
    let spectrum = (facts.sampled_spectrum)(k);
    if times_given(given_twice) == 2 { halved(&spectrum) } else { spectrum }
}

/// The share of the occurrences that are of k-mers from more than one read. Nearly all others hold an error.
fn repeated_share(facts: &ReadFacts, k: usize, given_twice: Option<f64>) -> f64 {
    let spectrum = spectrum_at(facts, k, given_twice);
    1.0 - spectrum.at(1) as f64 / spectrum.occurrences().max(1) as f64
}

/// The number of those occurrences in all reads.
fn repeated_kmers(facts: &ReadFacts, k: usize, given_twice: Option<f64>) -> f64 {
    (facts.occurrences)(k) as f64 * repeated_share(facts, k, given_twice)
}

/// The sample at one k, as it would be if each read had been given once.
struct Sample<'a> {
    facts: &'a ReadFacts<'a>,
    given_twice: Option<f64>,
    k: usize,
    spectrum: Spectrum,
    /// The pairs of variants, which are known only at [`VARIANT_K`].
    pairs: Option<(VariantPairs, EvenPairs)>,
}

impl<'a> Sample<'a> {
    fn new(facts: &'a ReadFacts<'a>, k: usize, given_twice: Option<f64>) -> Self {
        let pairs = facts.variant_pairs.filter(|_| k == VARIANT_K).map(|pairs| {
            let pairs = if times_given(given_twice) == 2 { pairs.halved() } else { pairs.clone() };
            let even = EvenPairs::of(&pairs);
            (pairs, even)
        });
        Self { facts, given_twice, k, spectrum: spectrum_at(facts, k, given_twice), pairs }
    }

    /// The peaks that could be the genome's, the likeliest first, or `None` if the genome has none.
    fn peaks(&self) -> Option<Vec<Window>> {
        let peaks = peaks(&self.spectrum);
        let heaviest = peaks.first()?;
        // If the coverage is too low to make a peak, the genome lies among the errors and outweighs what does make one.
        let outweighs_all = Window::all_from(&self.spectrum, 2).all(|window| window.weight() <= heaviest.weight());
        (outweighs_all || SpectrumPeak::of(&self.spectrum).is_some()).then_some(peaks)
    }

    /// Profiles the genome that a peak belongs to. `are_haplotypes` says what two copies of it are, if that is known.
    fn profile(&self, peak: Window, are_haplotypes: Option<bool>) -> GenomeProfile {
        let (pairs, even_pairs) = self.pairs.as_ref().map(|(all, even)| (all, even)).unzip();
        let foreign = pairs.and_then(|pairs| Foreign::below(peak.depth(), &self.spectrum, pairs));
        let least_count = foreign.map_or(0, |it| it.end);
        let fit = |depth| Mixture::fit(&self.spectrum, depth, least_count, even_pairs);

        let fullest = fit(peak.fullest_up_to(&self.spectrum, least_count).depth());
        let divergence = self.divergence_of_two_copies(fullest);
        let is_doubtful = self.has_doubtful_ploidy(fullest);
        let are_haplotypes = are_haplotypes.filter(|_| is_doubtful);
        let are_haplotypes = divergence.is_some_and(|it| are_haplotypes.unwrap_or(it < GREATEST_HETEROZYGOSITY));
        let fit = if are_haplotypes { fit(2.0 * fullest.depth) } else { fullest };

        // Uneven coverage swells the peak at half depth, and errors make pairs. So both estimates can be too high, but
        // for different reasons.
        let by_peak = heterozygosity(fit.half, fit.single, self.k);
        let by_pairs = even_pairs.map_or(1.0, |pairs| pairs.sharing(1.0, fit.depth) / self.variant_positions(fit));
        let error_rate = per_base(fit.erroneous, self.k);
        let error_rate = if foreign.is_some() { self.rise_of_rare_kmers().clamp(0.0, error_rate) } else { error_rate };
        let times = times_given(self.given_twice);
        let occurrences = (self.facts.occurrences)(self.k) / times;
        GenomeProfile {
            size: (occurrences as f64 * (1.0 - fit.erroneous) / fit.depth).max(1.0),
            heterozygosity: by_peak.min(by_pairs),
            error_rate,
            contaminant: foreign.map(|foreign| Contaminant {
                share: 1.0 - (1.0 - fit.erroneous) / pow(1.0 - error_rate, self.k as f64),
                relative_depth: foreign.occurrences / foreign.kmers / fit.depth,
                relative_end: foreign.end as f64 / fit.depth,
            }),
            given_twice: self.given_twice,
            two_copies: (divergence.filter(|it| DOUBTFUL_DIVERGENCE.contains(it) && is_doubtful))
                .map(|divergence| TwoCopies { divergence, are_haplotypes }),
            minor_variant_share: pairs.and_then(|pairs| self.minor_variant_share(pairs, fit)),
            least_true_count: times * (fit.least_true_count - 1) + 1,
            depth_per_repeated_kmer: times as f64 * fit.depth / repeated_kmers(self.facts, self.k, self.given_twice),
        }
    }

    /// The errors for each base, from how many more k-mers are rare at a greater k. Foreign k-mers are as rare at any k.
    fn rise_of_rare_kmers(&self) -> f64 {
        let [smaller, greater] = [SMALLER_K, VARIANT_K].map(|k| repeated_share(self.facts, k, self.given_twice));
        per_base(1.0 - greater / smaller, VARIANT_K - SMALLER_K)
    }

    /// If the genome has two copies of much of its sequence, the share of the bases at which they differ.
    fn divergence_of_two_copies(&self, fit: Mixture) -> Option<f64> {
        // Uneven coverage also puts k-mers at twice the depth, but it makes no pairs.
        let has_two = self.pairs.as_ref().map_or(fit.double > 0.6 * fit.single, |(_, pairs)| {
            let paired_share = pairs.sharing(2.0, fit.depth) / self.variant_positions(fit);
            fit.double > 0.25 * fit.single && paired_share > LEAST_PAIRED_SHARE
        });
        has_two.then(|| heterozygosity(fit.single, fit.double, self.k))
    }

    /// Whether a genome with two copies of much of its sequence could be either a diploid or a tetraploid. It could not if
    /// the copies have alleles of their own, or if there often is a third.
    fn has_doubtful_ploidy(&self, fit: Mixture) -> bool {
        self.pairs.as_ref().is_none_or(|(_, pairs)| {
            let [of_one, of_two, of_three] = [1.0, 2.0, 3.0].map(|copies| pairs.sharing(copies, fit.depth));
            of_one < of_two / 2.0 && of_three / of_two < fit.double / fit.single
        })
    }

    /// The positions in sampled single-copy k-mers at which a variant could be seen.
    fn variant_positions(&self, fit: Mixture) -> f64 {
        let kmers = self.spectrum.occurrences() as f64 * (1.0 - fit.erroneous) * fit.single / fit.depth;
        (VARIANT_POSITIONS as f64 * kmers).max(1.0)
    }

    /// Alleles share the reads of a site evenly, and errors are the rarer the more reads have them. The variants of a second
    /// individual, whose reads are mixed in, make a peak between the two.
    fn minor_variant_share(&self, pairs: &VariantPairs, fit: Mixture) -> Option<f64> {
        let with_share = |shares: Range<f64>| {
            pairs.count(|lesser, greater| {
                let depth = lesser + greater;
                (0.6..1.4).contains(&(depth / fit.depth)) && shares.contains(&(lesser / depth))
            })
        };
        let [errors, minor, even] = [0.08..0.14, 0.14..0.3, 0.35..1.0].map(with_share);
        let is_mixed = minor > errors && minor > 2.0 * even && minor > (0.0005 * self.variant_positions(fit)).max(30.0);
        let is_median = |&share: &f64| 2.0 * with_share(0.14..share) >= minor;
        (15..=30).map(|percent| f64::from(percent) / 100.0).find(is_median).filter(|_| is_mixed)
    }
}

/// The heterozygosity at which these shares of the true occurrences have half of the single-copy depth, and all of it.
///
/// Where a k-mer is heterozygous in unique sequence, both of its alleles have half of the depth. In a repeat only the new
/// allele has, since other copies share the old one. The unique share of the genome follows from the single-copy peak.
fn heterozygosity(half: f64, single: f64, k: usize) -> f64 {
    let refine = |heterozygous: f64, _| (2.0 * half / (1.0 + (single / (1.0 - heterozygous)).min(1.0))).min(0.99);
    per_base((0..20).fold(0.0, refine), k)
}

/// The rate for each base at which this share of the k-mers is hit.
fn per_base(share: f64, k: usize) -> f64 {
    1.0 - pow(1.0 - share, 1.0 / k as f64)
}
