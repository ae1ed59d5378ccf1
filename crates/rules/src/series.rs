//! Chooses the k and the solid threshold of each round, as far as the user does not give them.
//!
//! A greater k tells more repeats apart, but fewer reads contain each k-mer. Pairs tell repeats apart and bridge gaps
//! themselves, so they need only one round unless they are thin or the genome is small and has few repeats. For single
//! reads there are at most three rounds. The first has a k that is small enough for ample coverage, and it measures
//! that coverage. The middle one has the greatest k that still leaves few gaps. The last has the greatest k whose gaps
//! can be filled by carried and rescued k-mers.
//!
//! In this file, `occurrences(k)` is the number of k-mers in the reads, counted with repetition.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::{GenomeProfile, Haplotypes, Options, ReadFacts, RoundSpec, SpectrumPeak};

const LEAST_K: usize = 15;
const GREATEST_FIRST_K: usize = 63;
const GREATEST_K: usize = 127;
/// The default k for `--unitigs`, which is the one that other tools for building unitigs use.
const UNITIGS_K: usize = 31;

/// Pairs that are too thin or too short for this k get a round at [`GAP_FILLING_K`] first. There are then too few mates
/// to bridge all gaps, and such reads are few enough to count twice.
const LEAST_K_WITH_FEW_GAPS: usize = 69;
const GAP_FILLING_K: usize = 25;
/// At any coverage, a real library has dips that hardly a pair spans. In a genome with as few repeats as a bacterium's, they
/// cause most of the breaks. So it too gets a round at [`GAP_FILLING_K`], if that takes no more than some seconds.
const NEARLY_UNIQUE_PERMILLE: u64 = 850;
const MOST_OCCURRENCES_COUNTED_TWICE: u64 = 2_000_000_000;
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
        let profile = options.needs_sample().then(|| GenomeProfile::of(facts, options.genome_size)).flatten();
        let choice = Choice { options, facts, profile };
        let rounds = |ks: Vec<usize>| ks.into_iter().map(|k| choice.round(k)).collect();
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

    fn round(&self, k: usize) -> RoundSpec {
        let given = RoundSpec::given(self.options, k);
        if !self.options.needs_sample() {
            return given;
        }
        let peak = self.peak(k).map(|(peak, _)| peak);
        let times = self.profile.map_or(1, |profile| profile.times_given());
        let is_misleading = times > 1 || self.profile.is_some_and(|profile| profile.contaminant.is_some());
        RoundSpec {
            k,
            // Where only one of the two copies of a read was trimmed, a count is odd.
            min_count: given.min_count.or(Some(times * (SpectrumPeak::min_count(peak) - 1) + 1)),
            peak: peak.filter(|_| is_misleading).map(|peak| peak.times(times)),
            copy_tenths: self.profile.map(|it| (10.0 * it.depth(self.facts, k)).round() as u64),
        }
    }

    fn ks_with_pairs(&self) -> Vec<usize> {
        let is_mostly_paired = 4 * self.facts.pairs >= self.facts.reads;
        if !self.options.ks.is_empty() || !is_mostly_paired {
            return self.ks_without_pairs();
        }
        let k = self.k_for_pairs();
        let fills_gaps = self.fills_gaps_first(k);
        let k = k.min(self.greatest_k_for_alleles().unwrap_or(k));
        (fills_gaps && k > GAP_FILLING_K).then_some(GAP_FILLING_K).into_iter().chain([k]).collect()
    }

    /// Whether a round at [`GAP_FILLING_K`] comes before the one for pairs. In a genome that is mostly repeats, unitigs at
    /// so small a k are too short to span any gap.
    fn fills_gaps_first(&self, k: usize) -> bool {
        let unique_permille = || self.peak(GAP_FILLING_K).map(|(peak, _)| peak.unique_permille);
        if k < LEAST_K_WITH_FEW_GAPS {
            return k >= GAP_FILLING_K + LEAST_RISE && unique_permille().is_none_or(|unique| unique >= 500);
        }
        (self.facts.occurrences)(GAP_FILLING_K) <= MOST_OCCURRENCES_COUNTED_TWICE
            && unique_permille().is_some_and(|unique| unique >= NEARLY_UNIQUE_PERMILLE)
    }

    /// The alleles of a very heterozygous diploid are merged between k-mers that both haplotypes have, and a great k leaves
    /// too few of those.
    fn greatest_k_for_alleles(&self) -> Option<usize> {
        let copies =
            self.profile?.two_copies.filter(|it| it.are_haplotypes && self.options.haplotypes != Haplotypes::Keep)?;
        let is_enough_shared = |k| libm::pow(1.0 - copies.divergence, k as f64) >= LEAST_SHARED_KMERS;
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
        [vec![first], peak.map_or(Vec::new(), |(peak, _)| later_ks(first, self.facts.occurrences, peak))].concat()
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

/// Chooses the k of each further round, given the k and the peak of the first.
fn later_ks(first: usize, occurrences: impl Fn(usize) -> u64, peak: SpectrumPeak) -> Vec<usize> {
    let coverage_at = |k| expected_coverage(peak, (first, occurrences(first)), (k, occurrences(k)));
    let greatest_with = |tenths, limit| greatest_k(limit, |k| k >= first + LEAST_RISE && coverage_at(k) >= tenths);
    let Some(last) = greatest_with(LAST_COVERAGE_TENTHS, GREATEST_K) else { return Vec::new() };
    let last_has_gaps = coverage_at(last) < MIDDLE_COVERAGE_TENTHS;
    let middle = greatest_with(MIDDLE_COVERAGE_TENTHS, last - LEAST_RISE).filter(|_| last_has_gaps);
    middle.into_iter().chain([last]).collect()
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
