//! Estimates the genome's size and heterozygosity, the coverage and the error rate from k-mer spectra.
//!
//! 1. The spectrum at a small k, where coverage is ample and most k-mers are homozygous, shows which peak is that of
//!    single-copy sequence.
//! 2. Uneven coverage and contaminants can look like a peak at half of that depth. Its k-mers are taken for alleles only if
//!    enough of them have a partner that differs in one base.
//! 3. The figures are read off the [`Mixture`] at the greatest k whose peaks are still well apart. A great k makes more of
//!    the genome unique, and keeps errors that recur in repeats from passing for alleles.
//!
//! `journal/estimates.md` compares the results with the truth.

use serde::{Deserialize, Serialize, Serializer};
use thresh_dna::Spectrum;
use thresh_rules::{CENTRE_LENGTH, SpectrumPeak};

use crate::mixture::Mixture;

/// The values of k at which spectra are of use here.
pub const ESTIMATE_KS: [usize; 6] = [21, 31, 47, 63, 79, 95];
/// If the spectrum at this k has no peak, greater ones are tried, and then smaller ones.
const USUAL_FIRST_K: usize = 31;
/// From this depth on, the peaks at the depth and at half of it can be told apart.
const AMPLE_DEPTH: f64 = 16.0;
/// Two sequences that differ by more than this are taken for subgenomes. Spectra cannot tell those from haplotypes.
const GREATEST_HETEROZYGOSITY: f64 = 0.016;

/// The positions of a 31-mer at which a variant can be seen, which are those outside its centre.
const VARIANT_POSITIONS: f64 = (USUAL_FIRST_K - CENTRE_LENGTH) as f64;
/// The peak at half of the depth is not of alleles if it implies over so many times the heterozygosity that their pairs do.
const GREATEST_EXCESS: f64 = 2.0;

/// The spectrum of all k-mers of some length, or of a sample of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SpectrumAtK {
    /// The length of the k-mers.
    pub k: usize,
    /// Their spectrum.
    pub spectrum: Spectrum,
    /// The occurrences of all k-mers of that length in the reads, whether sampled or not.
    pub occurrences: u64,
}

/// What the k-mers say of the genome and the reads.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Estimate {
    /// The bases in one haplotype of all subgenomes.
    #[serde(rename = "estimated_genome_size")]
    pub genome_size: u64,
    /// The share of the bases at which the two haplotypes differ.
    #[serde(rename = "estimated_heterozygosity")]
    pub heterozygosity: f64,
    /// The bases that were read for each base of the genome, after trimming.
    #[serde(rename = "estimated_coverage")]
    pub coverage: f64,
    /// Wrong calls for each base that was read.
    #[serde(rename = "estimated_error_rate")]
    pub error_rate: f64,
}

impl Estimate {
    /// Estimates from spectra in ascending order of k, whose reads hold `bases`. Gives `None` if no peak stands clear of
    /// the errors, as at very low coverage. [`Measurements`](crate::Measurements) describes the `variant_pairs`.
    pub fn of(spectra: &[SpectrumAtK], variant_pairs: Option<&Spectrum>, bases: u64) -> Option<Self> {
        let (small, usual) = spectra.split_at(spectra.partition_point(|it| it.k < USUAL_FIRST_K));
        let (first, fit) = usual.iter().chain(small).find_map(|it| Some((it, it.fit_single_copy()?)))?;
        let pairs = variant_pairs.filter(|_| first.k == USUAL_FIRST_K);
        let most_heterozygosity = pairs.map_or(1.0, |pairs| first.paired_variants(fit, pairs));
        let has_alleles = heterozygosity(fit.half, fit.single, first.k) <= GREATEST_EXCESS * most_heterozygosity;
        let fit = if has_alleles { fit } else { Mixture::fit(&first.spectrum, fit.depth, false) };
        let depth_at = |other: &SpectrumAtK| {
            let unspoilt = (1.0 - fit.erroneous).powf(other.k as f64 / first.k as f64 - 1.0);
            fit.depth * unspoilt * other.occurrences as f64 / first.occurrences as f64
        };
        let last = spectra.iter().rfind(|it| it.k > first.k && depth_at(it) >= AMPLE_DEPTH);
        let (last, fit) =
            last.map_or((first, fit), |last| (last, Mixture::fit(&last.spectrum, depth_at(last), has_alleles)));
        let genome_size = (last.occurrences as f64 * (1.0 - fit.erroneous) / fit.depth).max(1.0);
        Some(Self {
            genome_size: genome_size as u64,
            heterozygosity: if has_alleles {
                heterozygosity(fit.half, fit.single, last.k).min(most_heterozygosity)
            } else {
                most_heterozygosity
            },
            coverage: bases as f64 / genome_size,
            error_rate: per_base(fit.erroneous, last.k),
        })
    }

    /// The mean count to expect of a single-copy k-mer, in reads of some length.
    pub(crate) fn depth(&self, k: usize, read_length: f64) -> f64 {
        self.coverage * (1.0 - (k - 1) as f64 / read_length).max(0.0) * (1.0 - self.error_rate).powi(k as i32)
    }

    /// Writes the four fields, as nulls if there is no estimate, so that `run.json` always has the same fields.
    pub(crate) fn serialize<S: Serializer>(estimate: &Option<Self>, serializer: S) -> Result<S::Ok, S::Error> {
        let fields = serde_json::json!({
            "estimated_genome_size": estimate.map(|it| it.genome_size),
            "estimated_heterozygosity": estimate.map(|it| it.heterozygosity),
            "estimated_coverage": estimate.map(|it| it.coverage),
            "estimated_error_rate": estimate.map(|it| it.error_rate),
        });
        fields.serialize(serializer)
    }
}

impl SpectrumAtK {
    /// Fits the spectrum, with the peak of single-copy sequence at the mixture's depth.
    ///
    /// That is usually the peak with the most k-mers. In a very heterozygous sample the alleles have more, and the peak at
    /// twice their depth is then nearly as heavy as theirs, or heavier.
    fn fit_single_copy(&self) -> Option<Mixture> {
        let fit = Mixture::fit(&self.spectrum, self.fullest_peak()?, true);
        let holds_alleles =
            fit.double > 0.6 * fit.single && heterozygosity(fit.single, fit.double, self.k) < GREATEST_HETEROZYGOSITY;
        Some(if holds_alleles { Mixture::fit(&self.spectrum, 2.0 * fit.depth, true) } else { fit })
    }

    /// The pairs of variants that share one copy's depth, for each position at which they could have been seen.
    /// Errors that recur in repeats make such pairs too, so this is an upper bound on the heterozygosity.
    fn paired_variants(&self, fit: Mixture, pairs: &Spectrum) -> f64 {
        let alleles = pairs.at_least(1) - pairs.at_least((1.4 * fit.depth) as u64 + 1);
        let single_copy_kmers = self.spectrum.occurrences() as f64 * (1.0 - fit.erroneous) * fit.single / fit.depth;
        alleles as f64 / (VARIANT_POSITIONS * single_copy_kmers).max(1.0)
    }

    /// The mean count in the window beyond the errors that has the most k-mers. A window ends at 5/3 of its first count.
    fn fullest_peak(&self) -> Option<f64> {
        let SpectrumPeak { valley, coverage_tenths, .. } = SpectrumPeak::of(&self.spectrum)?;
        let starts = std::iter::successors(Some(valley), |start| Some(start + 1 + start / 16));
        let window = |start: u64| {
            let rows = self.spectrum.rows().skip_while(|row| row.0 < start).take_while(|row| row.0 <= start * 5 / 3);
            rows.fold((0, 0), |(kmers, occurrences), row| (kmers + row.1, occurrences + row.0 * row.1))
        };
        let (kmers, occurrences) = starts.take_while(|start| *start <= coverage_tenths / 10).map(window).max()?;
        (kmers > 0).then(|| occurrences as f64 / kmers as f64)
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
    1.0 - (1.0 - share).powf(1.0 / k as f64)
}
