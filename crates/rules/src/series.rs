//! Chooses the k and the solid threshold of each round, as far as the user does not give them.
//!
//! A greater k tells more repeats apart, but fewer reads contain each k-mer. Pairs tell repeats apart and bridge short gaps
//! themselves, so they need only one round before the last, which assembles the stretches that are read thinly. For single
//! reads there are at most three rounds. The first has a k that is small enough for ample coverage, or for thin stretches
//! if the later ones have that. The middle one has the greatest k that still leaves few gaps. The last has the greatest k whose gaps
//! can be filled by carried and rescued k-mers.
//!
//! In this file, `occurrences(k)` is the number of k-mers in the reads, counted with repetition.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::{GenomeProfile, Haplotypes, Options, ReadFacts, RoundSpec, SimilarCopies, SpectrumPeak};

const LEAST_K: usize = 15;
const GREATEST_FIRST_K: usize = 63;
const GREATEST_K: usize = 127;
/// The default k for `--unitigs`, which is the one that other tools for building unitigs use.
const UNITIGS_K: usize = 31;

/// The k of the round that fills gaps, in a genome of which at least so many thousandths are unique at that k.
const GAP_FILLING_K: usize = 25;
const MOSTLY_UNIQUE_PERMILLE: u64 = 500;
/// A graph for pairs needs this k-mer coverage, in tenths, and a further 8x for every 100 bases of k.
const PAIRED_COVERAGE_TENTHS: u64 = 20;
/// The least k-mer coverage, in tenths, that leaves few gaps.
const MIDDLE_COVERAGE_TENTHS: u64 = 80;
/// The least k-mer coverage, in tenths, whose gaps can be filled.
const LAST_COVERAGE_TENTHS: u64 = 40;
/// The least share of a haplotype's k-mers that the other must have too, if the two are to be collapsed.
const LEAST_SHARED_KMERS: f64 = 1.0 / 3.0;
/// A round that raises k by less than this gains too little to be worth its time.
const LEAST_RISE: usize = 12;

/// The rounds of an assembly, in order, and the profile from which they follow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Series {
    /// The rounds that build the graph in which pairs are used, or `None` if there are no pairs to use.
    pub with_pairs: Option<Vec<RoundSpec>>,
    /// The rounds for single reads, and for pairs that turn out to be [unusable](crate::pairs::Unusable). There is at
    /// least one.
    pub without_pairs: Vec<RoundSpec>,
    /// The profile of the genome, if a sample was taken and has a peak.
    pub profile: Option<GenomeProfile>,
}

impl Series {
    /// Chooses the rounds.
    pub fn choose(options: &Options, facts: &ReadFacts) -> Self {
        Self::choose_despite(options, facts, false)
    }

    /// The same, given whether the reads have recurrent errors of deep molecules, which the sample lacks.
    pub(crate) fn choose_despite(options: &Options, facts: &ReadFacts, has_deep_errors: bool) -> Self {
        let profile = options.needs_sample().then(|| GenomeProfile::of(facts, options.genome_size)).flatten();
        let choice = Choice { options, facts, profile, has_deep_errors };
        let rounds = |ks: Vec<usize>| ks.iter().map(|&k| choice.round(k, ks.len() > 1 && k == ks[0])).collect();
        Self {
            with_pairs: (facts.pairs > 0 && !options.unitigs).then(|| rounds(choice.ks_with_pairs())),
            without_pairs: rounds(choice.ks_without_pairs()),
            profile,
        }
    }

    /// The round that runs first.
    pub fn first_round(&self) -> RoundSpec {
        self.with_pairs.as_ref().unwrap_or(&self.without_pairs)[0]
    }
}

/// All that the choice depends on.
struct Choice<'a> {
    options: &'a Options,
    facts: &'a ReadFacts<'a>,
    profile: Option<GenomeProfile>,
    has_deep_errors: bool,
}

impl Choice<'_> {
    /// The genome's peak and the spectrum that it is in, as they would be if no read had been given twice.
    fn peak(&self, k: usize) -> Option<(SpectrumPeak, Spectrum)> {
        let Some(profile) = self.profile else {
            let spectrum = (self.facts.sampled_spectrum)(k);
            return Some((SpectrumPeak::of(&spectrum)?, spectrum));
        };
        profile.peak(self.facts, k)
    }

    /// The first of several rounds `fills_gaps`, and so takes a lower threshold.
    fn round(&self, k: usize, fills_gaps: bool) -> RoundSpec {
        let given = RoundSpec::given(self.options, k);
        if !self.options.needs_sample() {
            return given;
        }
        let (peak, spectrum) = self.peak(k).unzip();
        let min_count = match peak.zip(spectrum) {
            Some((peak, spectrum)) if fills_gaps => peak.min_count_for_thin_stretches(&spectrum),
            _ => SpectrumPeak::min_count(peak),
        };
        let times = self.profile.map_or(1, |profile| profile.times_given());
        let is_misleading =
            self.has_deep_errors || times > 1 || self.profile.is_some_and(|profile| profile.contaminant.is_some());
        RoundSpec {
            k,
            // Where only one of the two copies of a read was trimmed, a count is odd.
            min_count: given.min_count.or(Some(times * (min_count - 1) + 1)),
            peak: peak.filter(|_| is_misleading).map(|peak| peak.times(times)),
            copy_tenths: self.profile.map(|it| (10.0 * it.depth(self.facts, k)).round() as u64),
            wrong_millionths: self.profile.filter(|_| self.has_deep_errors).map(|it| (1e6 * it.error_rate) as u64),
            kmers_per_read: (self.facts.occurrences)(k).checked_div(self.facts.reads),
        }
    }

    fn ks_with_pairs(&self) -> Vec<usize> {
        let is_mostly_paired = 4 * self.facts.pairs >= self.facts.reads;
        if !self.options.ks.is_empty() || !is_mostly_paired {
            return self.ks_without_pairs();
        }
        let k = self.k_for_pairs().min(self.greatest_k_for_alleles().unwrap_or(GREATEST_K));
        self.gap_filling_k(k).into_iter().chain([k]).collect()
    }

    /// The k of the round that comes before the one at `k`. Any real library has stretches that are read too thinly for a
    /// great k, and that no pair spans. A small k covers them best. But only unitigs of at least `k` bases are carried, so
    /// among subgenomes and repeats the unitig that one substitution makes must be longer than that.
    fn gap_filling_k(&self, k: usize) -> Option<usize> {
        let smaller = if self.is_mostly_unique() { 0 } else { (k / 2 + 5) | 1 }.clamp(GAP_FILLING_K, GREATEST_FIRST_K);
        (k >= smaller + LEAST_RISE).then_some(smaller)
    }

    fn is_mostly_unique(&self) -> bool {
        self.profile.is_none_or(|it| !it.has_subgenomes)
            && self.peak(GAP_FILLING_K).is_none_or(|it| it.0.unique_permille >= MOSTLY_UNIQUE_PERMILLE)
    }

    /// The alleles of a very heterozygous diploid are merged between k-mers that both haplotypes have, and a great k leaves
    /// too few of those.
    fn greatest_k_for_alleles(&self) -> Option<usize> {
        let is_collapsed = |it: &SimilarCopies| it.are_haplotypes && self.options.haplotypes != Haplotypes::Keep;
        let copies = self.profile?.copies.filter(|it| it.is_doubtful && is_collapsed(it))?;
        let is_enough_shared = |k| libm::pow(1.0 - copies.least_divergence, k as f64) >= LEAST_SHARED_KMERS;
        Some(greatest_k(GREATEST_K, is_enough_shared)?.max(GAP_FILLING_K + LEAST_RISE))
    }

    /// The greatest k at which the graph has few enough gaps. Each step up in k makes more unitigs unique, and so makes
    /// more anchors. That gain is large while k is small and shrinks as it grows, so a greater k must have more coverage.
    fn k_for_pairs(&self) -> usize {
        let occurrences = self.facts.occurrences;
        let first = self.options.first_k(occurrences);
        let least = first.min(GAP_FILLING_K);
        let measure = |k| self.peak(k).map(|(peak, spectrum)| (k, peak.of_thinner_part(&spectrum)));
        let Some((measured_k, peak)) = measure(first).or_else(|| measure(least)) else { return least };
        let coverage_at = |k| expected_coverage(peak, (measured_k, occurrences(measured_k)), (k, occurrences(k)));
        greatest_k(GREATEST_K, |k| k >= least && coverage_at(k) >= PAIRED_COVERAGE_TENTHS + 4 * k as u64 / 5)
            .unwrap_or(least)
    }

    fn ks_without_pairs(&self) -> Vec<usize> {
        if !self.options.ks.is_empty() {
            return self.options.ks.clone();
        }
        let first = self.options.first_k(self.facts.occurrences);
        let peak = if self.options.unitigs { None } else { self.peak(first) };
        let Some((peak, _)) = peak else { return vec![first] };
        let (later, has_gaps) = later_ks(first, self.facts.occurrences, peak);
        // If the second round has few gaps of its own, the first is needed only for the stretches that are read thinly.
        let first = if !has_gaps && self.is_mostly_unique() { first.min(GAP_FILLING_K) } else { first };
        [vec![first], later].concat()
    }
}

impl Options {
    /// Whether [`Series::choose`] looks at the sampled k-mers.
    pub fn needs_sample(&self) -> bool {
        !self.unitigs
    }

    /// Chooses the k of the first round. By default it is the greatest k up to 63 at which the reads have more than
    /// five eighths as many k-mers as they have at the least k.
    pub fn first_k(&self, occurrences: impl Fn(usize) -> u64) -> usize {
        match self.ks.first() {
            Some(&k) => k,
            None if self.unitigs => UNITIGS_K,
            None => {
                let most = occurrences(LEAST_K);
                greatest_k(GREATEST_FIRST_K, |k| 8 * occurrences(k) > 5 * most).unwrap_or(LEAST_K)
            }
        }
    }
}

/// Chooses the k of each further round, given the k and the peak of the first. Also says whether they all leave many gaps.
fn later_ks(first: usize, occurrences: impl Fn(usize) -> u64, peak: SpectrumPeak) -> (Vec<usize>, bool) {
    let coverage_at = |k| expected_coverage(peak, (first, occurrences(first)), (k, occurrences(k)));
    let greatest_with = |tenths, limit| greatest_k(limit, |k| k >= first + LEAST_RISE && coverage_at(k) >= tenths);
    let Some(last) = greatest_with(LAST_COVERAGE_TENTHS, GREATEST_K) else { return (Vec::new(), true) };
    let last_has_gaps = coverage_at(last) < MIDDLE_COVERAGE_TENTHS;
    let middle = greatest_with(MIDDLE_COVERAGE_TENTHS, last - LEAST_RISE).filter(|_| last_has_gaps);
    (middle.into_iter().chain([last]).collect(), last_has_gaps && middle.is_none())
}

fn greatest_k(limit: usize, suits: impl Fn(usize) -> bool) -> Option<usize> {
    (LEAST_K..=limit).rev().step_by(2).find(|&k| suits(k))
}

/// Predicts the k-mer coverage, in tenths, at a greater k from the coverage measured at a lesser one. Each k is given
/// together with its number of occurrences.
fn expected_coverage(peak: SpectrumPeak, (measured_k, measured): (usize, u64), (k, occurrences): (usize, u64)) -> u64 {
    let mut tenths = u128::from(peak.coverage_tenths) * u128::from(occurrences) * 1000 / u128::from(measured);
    // Every further `measured_k` bases in a k-mer put an error into the same share of k-mers again. Fewer bases do so
    // in proportion.
    for start in (measured_k..k).step_by(measured_k) {
        let spoilt = (1000 - peak.true_permille) as usize * measured_k.min(k - start) / measured_k;
        tenths = tenths * (1000 - spoilt as u128) / 1000;
    }
    (tenths / 1000) as u64
}
