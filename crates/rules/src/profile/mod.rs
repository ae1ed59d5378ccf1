//! Profiles the genome from the [sampled](crate::Sampling) k-mers: the depth of one copy, its size and heterozygosity, and
//! what else is in the reads. The choice of k, the thresholds, the rules for pairs and the report all use this one estimate.
//!
//! 1. If most reads were given twice, all counts are halved.
//! 2. The heaviest peak of the spectrum at a small k belongs to the genome. Thinner k-mers that are not variants of the
//!    genome's are [foreign](Foreign), and are left out of all that follows. So is a peak of [unrelated] k-mers
//!    that runs into the genome's, if a given size needs that.
//! 3. The peak with the most k-mers is that of one copy, or of the alleles of a very heterozygous sample, or of what close
//!    subgenomes share. That is decided by how much the [similar copies](SimilarCopies) differ.
//! 4. The figures are read off a [`Mixture`] of peaks. Uneven coverage can look like a peak at half of one copy's depth, so
//!    that peak may only be as large as the [pairs of k-mers](VariantPairs) that differ in one base allow.
//!
//! A given genome size chooses among the peaks in steps 2 and 3. If none fits, the size alone says how many subgenomes share
//! the main peak, unless the pairs refute that, or at what depth to look for a peak that a thinner one hides. If a rough size fits
//! two numbers of subgenomes, the pairs' [shares] of the reads decide.
//!
//! The contigs depend on the result, so it must be the same on every machine. Floating-point arithmetic is, but the
//! system's logarithms and powers are not, so those of the `libm` crate are used. `journal/right-peak.md` compares the
//! results with the truth.

mod copies;
mod mixture;
mod peaks;
pub(crate) mod recurrent;
mod shares;
mod unrelated;
mod variants;

use std::iter::{once, successors};
use std::ops::Range;

use libm::{log, pow};
use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use self::copies::Reading;
pub use self::copies::SimilarCopies;
use self::mixture::Mixture;
use self::peaks::{Foreign, halved, share_given_twice};
use self::variants::{EvenPairs, VARIANT_POSITIONS};
pub use self::variants::{VARIANT_K, VariantPairs};
use crate::SpectrumPeak;
use crate::peak::{Window, first_valley, peaks};

/// If the reads are too short or too thin for a peak at [`VARIANT_K`], it is looked for at this k.
const SMALLER_K: usize = 21;
/// A given genome size picks a peak only if the size that follows from that peak, divided by the given one, is in this
/// range. Organelles raise the ratio.
const SIZE_TOLERANCE: Range<f64> = 0.75..1.6;
/// A given size should be right to within a quarter. A profile that is further from it gives way to any that is nearer.
const GREATEST_GOOD_DISTANCE: f64 = 4.0 / 3.0;
/// A size that is further from the given one by this share costs a profile one unit of the logarithm of its likelihood. The cost
/// grows with the square, so that a few pairs do not overrule an exact size.
const SIZE_SPREAD: f64 = 0.1;
/// The pairs show more than four haplotypes if the logarithm of their likelihood is then greater by so much.
const LEAST_ODDS_OF_ALLELES: f64 = 15.0;
/// Closer copies are taken for the haplotypes of an autopolyploid, however many they are.
const LEAST_OUTBRED_DIVERGENCE: f64 = 0.008;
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
    /// Set if the genome has several copies of nearly everything, which could be either haplotypes or subgenomes.
    pub copies: Option<SimilarCopies>,
    /// Whether the genome is taken to have several subgenomes.
    pub has_subgenomes: bool,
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

impl GenomeProfile {
    /// Profiles the genome, whose size may be known. Gives `None` if no peak stands clear of the errors, as at very low
    /// coverage.
    pub fn of(facts: &ReadFacts, given_size: Option<u64>) -> Option<Self> {
        let given_twice = share_given_twice(&(facts.sampled_spectrum)(VARIANT_K));
        let mut samples = [VARIANT_K, SMALLER_K].into_iter().map(|k| Sample::new(facts, k, given_twice));
        let (peaks, sample) = samples.find_map(|sample| Some((peaks(&sample.spectrum)?, sample)))?;
        Some(sample.choose(&peaks, given_size))
    }

    /// Profiles the genome from the spectrum of all k-mers of one length, which shows less than the sample does.
    pub fn of_spectrum(k: usize, spectrum: &Spectrum, given_size: Option<u64>) -> Option<Self> {
        Self::beyond_errors(k, spectrum, given_size, None)
    }

    /// The same, given the count at which the errors of deep molecules end, if that need not be guessed.
    pub(crate) fn beyond_errors(
        k: usize,
        spectrum: &Spectrum,
        given_size: Option<u64>,
        end: Option<u64>,
    ) -> Option<Self> {
        let (occurrences, sampled_spectrum) = (&|_| spectrum.occurrences(), &|_| spectrum.clone());
        let facts = ReadFacts { reads: 0, pairs: 0, occurrences, sampled_spectrum, variant_pairs: None };
        let sample = Sample::new(&facts, k, share_given_twice(spectrum));
        let mut peaks = peaks(&sample.spectrum)?;
        let end_of_errors = end.or_else(|| recurrent::end_of_errors(k, &sample.spectrum, &peaks)).unwrap_or(0);
        peaks.retain(|it| it.depth() > end_of_errors as f64);
        (!peaks.is_empty()).then(|| Sample { end_of_errors, ..sample }.choose(&peaks, given_size))
    }

    /// Whether an estimate of a genome's size is near enough to a given size to be of the same genome.
    pub fn sizes_agree(estimated: f64, given: f64) -> bool {
        SIZE_TOLERANCE.contains(&(estimated / given))
    }

    /// The share of the reads that are the genome's.
    pub fn share_of_reads(&self) -> f64 {
        1.0 - self.contaminant.map_or(0.0, |it| it.share)
    }

    /// The same if a share of the genome's reads turns out to be of a contaminant, and one copy to be so many times as deep.
    pub fn beside(&self, share: f64, relative_depth: f64, deeper: f64) -> Self {
        let relative_end = (1.0 + relative_depth) / 2.0;
        Self {
            size: self.size * (1.0 - share) / deeper,
            contaminant: Some(Contaminant {
                share: 1.0 - self.share_of_reads() * (1.0 - share),
                relative_depth,
                relative_end,
            }),
            depth_per_repeated_kmer: self.depth_per_repeated_kmer * deeper,
            ..*self
        }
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

    /// The depth of one copy in the spectrum that the profile was [made of](Self::of_spectrum).
    pub fn depth_in(&self, spectrum: &Spectrum) -> f64 {
        self.depth_per_repeated_kmer
            * spectrum.occurrences() as f64
            * repeated_share(spectrum.clone(), self.given_twice)
    }

    /// The count at which that spectrum is lowest between the errors and the genome. It is the first valley, unless a
    /// contaminant or the errors that recur in deep reads make rises of their own.
    pub(crate) fn lowest_point(&self, spectrum: &Spectrum) -> Option<u64> {
        // Any copy could have alleles, at half of its depth.
        let haplotypes = self.copies.filter(|it| it.are_haplotypes).map_or(1, |it| it.count);
        let (valley, last) = (first_valley(spectrum)?, (0.4 * self.depth_in(spectrum) / haplotypes as f64) as u64);
        let height = |&count: &u64| Window::of(spectrum, count..count + count / 2 + 1).kmers / (count / 2 + 1);
        let counts = successors(Some(valley), |count| Some(count + 1 + count / 16).filter(|&next| next <= last));
        counts.min_by_key(height)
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
    as_if_given_once((facts.sampled_spectrum)(k), given_twice)
}

fn as_if_given_once(spectrum: Spectrum, given_twice: Option<f64>) -> Spectrum {
    if times_given(given_twice) == 2 { halved(&spectrum) } else { spectrum }
}

/// The share of the occurrences that are of k-mers from more than one read. Nearly all others hold an error.
fn repeated_share(spectrum: Spectrum, given_twice: Option<f64>) -> f64 {
    let spectrum = as_if_given_once(spectrum, given_twice);
    1.0 - spectrum.at(1) as f64 / spectrum.occurrences().max(1) as f64
}

/// The number of those occurrences in all reads.
fn repeated_kmers(facts: &ReadFacts, k: usize, given_twice: Option<f64>) -> f64 {
    (facts.occurrences)(k) as f64 * repeated_share((facts.sampled_spectrum)(k), given_twice)
}

/// The sample at one k, as it would be if each read had been given once.
struct Sample<'a> {
    facts: &'a ReadFacts<'a>,
    given_twice: Option<f64>,
    k: usize,
    spectrum: Spectrum,
    /// The pairs of variants, which are known only at [`VARIANT_K`].
    pairs: Option<(VariantPairs, EvenPairs)>,
    /// The count at which the [recurrent] errors of a very deep molecule end, or zero if they make no peak.
    end_of_errors: u64,
}

impl<'a> Sample<'a> {
    fn new(facts: &'a ReadFacts<'a>, k: usize, given_twice: Option<f64>) -> Self {
        let pairs = facts.variant_pairs.filter(|_| k == VARIANT_K).map(|pairs| {
            let pairs = if times_given(given_twice) == 2 { pairs.halved() } else { pairs.clone() };
            let even = EvenPairs::of(&pairs);
            (pairs, even)
        });
        Self { facts, given_twice, k, spectrum: spectrum_at(facts, k, given_twice), pairs, end_of_errors: 0 }
    }

    /// The profile that agrees with the given size, if there is one, and otherwise the likeliest.
    fn choose(&self, peaks: &[Window], given_size: Option<u64>) -> GenomeProfile {
        let (first, plain) = (peaks[0], self.profiles(peaks[0])[0]);
        let likeliest = self.as_outbred(first, plain).unwrap_or(plain);
        let Some(size) = given_size.map(|size| size as f64) else { return likeliest };
        let distance = |it: &GenomeProfile| (it.size / size).max(size / it.size);
        let is_near = |it: &GenomeProfile| distance(it) <= GREATEST_GOOD_DISTANCE;
        let nearest = |profiles: Vec<GenomeProfile>| {
            let nearest = profiles.into_iter().min_by(|a, b| distance(a).total_cmp(&distance(b)));
            nearest.filter(|it| GenomeProfile::sizes_agree(it.size, size))
        };
        let peaks = || peaks.iter().copied().take(MOST_PEAKS);
        let suggested = peaks().find_map(|peak| nearest([self.profiles(peak), vec![likeliest]].concat()));
        let is_counted = likeliest.has_subgenomes && !likeliest.copies.is_some_and(|it| it.is_doubtful && it.count > 2);
        let is_good = suggested.is_some_and(|it| is_counted || is_near(&it));
        // Otherwise the size says how many subgenomes share a main peak, or else that some of the reads are of something else.
        let heaviest = peaks().map(Window::weight).max().unwrap_or(0);
        let allowed = || peaks().filter(|it| 2 * it.weight() >= heaviest).flat_map(|it| self.unlikely_profiles(it));
        let chosen = if is_good { suggested } else { nearest(allowed().chain(suggested).collect()) };
        let chosen = chosen.filter(is_near).or_else(|| nearest(self.possibly_beside(first).chain(chosen).collect()));
        let chosen = chosen.or_else(|| nearest(self.hidden_above(first, plain, size)));
        let rivals = || peaks().flat_map(|it| self.profiles(it)).chain(allowed());
        chosen.map_or(likeliest, |it| {
            self.recounted(it, size, || rivals().filter(|it| GenomeProfile::sizes_agree(it.size, size)))
        })
    }

    /// The chosen profile, unless a rival with one subgenome more or less explains the pairs and the given size better.
    fn recounted<I: Iterator<Item = GenomeProfile>>(
        &self,
        chosen: GenomeProfile,
        size: f64,
        rivals: impl FnOnce() -> I,
    ) -> GenomeProfile {
        let subgenomes = |it: &GenomeProfile| it.copies.filter(|it| !it.are_haplotypes).map(|it| it.count);
        let count = subgenomes(&chosen).filter(|_| chosen.copies.is_some_and(|it| it.is_doubtful));
        let Some((count, (pairs, _))) = count.zip(self.pairs.as_ref()) else { return chosen };
        let top = count as f64 * self.depth_of(chosen);
        let rivals = rivals().filter_map(|it| Some((subgenomes(&it).filter(|other| other.abs_diff(count) == 1)?, it)));
        let scored = once((count, chosen)).chain(rivals).map(|(count, it)| {
            (shares::likelihood(pairs, top, 2 * count) - pow(log(it.size / size) / SIZE_SPREAD, 2.0), it)
        });
        scored.reduce(|best, it| if it.0 > best.0 { it } else { best }).map_or(chosen, |(_, best)| best)
    }

    /// The subgenomes that three or four supposed haplotypes must be, if the pairs show six or eight.
    fn as_outbred(&self, peak: Window, likeliest: GenomeProfile) -> Option<GenomeProfile> {
        likeliest.copies.filter(|it| it.are_haplotypes && it.count > 2 && it.divergence >= LEAST_OUTBRED_DIVERGENCE)?;
        let pairs = &self.pairs.as_ref()?.0;
        let [three, four, six, eight] = [3, 4, 6, 8].map(|it| shares::likelihood(pairs, self.depth_of(likeliest), it));
        let count =
            (six.max(eight) > three.max(four) + LEAST_ODDS_OF_ALLELES).then_some(if six >= eight { 3 } else { 4 })?;
        let has_depth =
            |it: &GenomeProfile| (0.8..1.25).contains(&(count as f64 * self.depth_of(*it) / self.depth_of(likeliest)));
        self.unlikely_profiles(peak).filter(has_depth).find(|it| it.copies.is_some_and(|it| it.count == count))
    }

    /// The depth of one copy in this sample.
    fn depth_of(&self, profile: GenomeProfile) -> f64 {
        profile.depth(self.facts, self.k) / profile.times_given() as f64
    }

    fn foreign_below(&self, peak: Window) -> Option<Foreign> {
        Foreign::below(peak.depth(), &self.spectrum, &self.pairs.as_ref()?.0)
    }

    /// The profiles that the spectrum suggests for the genome of a peak, the likeliest first.
    fn profiles(&self, peak: Window) -> Vec<GenomeProfile> {
        let foreign = self.foreign_below(peak);
        let readings = self.readings(peak, foreign.map_or(self.end_of_errors, |it| it.end));
        let as_own = foreign.and_then(|it| self.taking_in(it, readings[0])).unwrap_or_default();
        as_own
            .into_iter()
            .map(|reading| self.profile(reading, None))
            .chain(readings.into_iter().map(|reading| self.profile(reading, foreign)))
            .collect()
    }

    /// Further profiles, which the spectrum merely allows. It takes a given size to choose one.
    fn unlikely_profiles(&self, peak: Window) -> impl Iterator<Item = GenomeProfile> {
        let readings = self.possible_subgenomes(peak, self.foreign_below(peak));
        readings.into_iter().map(|(reading, foreign)| self.profile(reading, foreign))
    }

    fn profile(&self, Reading { fit, copies }: Reading, foreign: Option<Foreign>) -> GenomeProfile {
        let (pairs, even_pairs) = self.pairs.as_ref().map(|(all, even)| (all, even)).unzip();
        // Uneven coverage swells the peak at half depth, and errors make pairs. So both estimates can be too high, but
        // for different reasons.
        let by_peak = heterozygosity(fit.half, fit.single(), self.k);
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
                relative_depth: foreign.depth() / fit.depth,
                relative_end: foreign.end as f64 / fit.depth,
            }),
            given_twice: self.given_twice,
            copies,
            has_subgenomes: copies.map_or(self.divergence_of_two_copies(fit).is_some(), |it| !it.are_haplotypes),
            minor_variant_share: pairs.and_then(|pairs| self.minor_variant_share(pairs, fit)),
            least_true_count: times * (fit.least_true_count - 1) + 1,
            depth_per_repeated_kmer: times as f64 * fit.depth / repeated_kmers(self.facts, self.k, self.given_twice),
        }
    }

    /// The errors for each base, from how many more k-mers are rare at a greater k. Foreign k-mers are as rare at any k.
    fn rise_of_rare_kmers(&self) -> f64 {
        let [smaller, greater] =
            [SMALLER_K, VARIANT_K].map(|k| repeated_share((self.facts.sampled_spectrum)(k), self.given_twice));
        per_base(1.0 - greater / smaller, VARIANT_K - SMALLER_K)
    }

    /// The positions in sampled single-copy k-mers at which a variant could be seen.
    fn variant_positions(&self, fit: Mixture) -> f64 {
        let kmers = self.spectrum.occurrences() as f64 * (1.0 - fit.erroneous) * fit.single() / fit.depth;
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
