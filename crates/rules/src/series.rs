//! Chooses the k and the solid threshold of each round, as far as the user does not give them.
//!
//! A greater k tells more repeats apart, but fewer reads contain each k-mer. Pairs tell repeats apart and bridge
//! gaps themselves, so they need only one round unless they are thin. For single reads there are at most three rounds. The first
//! has a k that is small enough for ample coverage, and it measures that coverage. The middle one has the greatest k
//! that still leaves few gaps. The last has the greatest k whose gaps can be filled by carried and rescued k-mers.
//!
//! In this file, `occurrences(k)` is the number of k-mers in the reads, counted with repetition.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::thresholds::SpectrumPeak;
use crate::{Options, Rules};

const LEAST_K: usize = 15;
const GREATEST_FIRST_K: usize = 63;
const GREATEST_K: usize = 127;
/// The default k for `--unitigs`, which is the one that other tools for building unitigs use.
const UNITIGS_K: usize = 31;

/// The least k-mer coverage, in tenths, that leaves few gaps.
/// Pairs that are too thin or too short for this k get a round at [`GAP_FILLING_K`] first. There are then too few mates
/// to bridge all gaps, and such reads are few enough to count twice.
const LEAST_K_WITH_FEW_GAPS: usize = 69;
const GAP_FILLING_K: usize = 25;
/// A graph for pairs needs this coverage of its k-mers, and 8 more for every 100 bases of k.
const PAIRED_COVERAGE_TENTHS: u64 = 20;
const MIDDLE_COVERAGE_TENTHS: u64 = 80;
/// The least k-mer coverage, in tenths, whose gaps can be filled.
const LAST_COVERAGE_TENTHS: u64 = 40;
/// A round that raises k by less than this gains too little to be worth its time.
const LEAST_RISE: usize = 12;

/// What is known of the reads before their k-mers are counted.
pub struct ReadFacts<'a> {
    /// The number of reads.
    pub reads: u64,
    /// The number of pairs among them. Each is two reads.
    pub pairs: u64,
    /// The exact number of k-mer occurrences in the reads, at a given k.
    pub occurrences: &'a dyn Fn(usize) -> u64,
    /// The spectrum of the [sampled](crate::Sampling) k-mers, at a given k. Its counts are exact, so it has the shape of
    /// the whole spectrum, with fewer k-mers. It may be called only if [`Options::needs_sample`].
    pub sampled_spectrum: &'a dyn Fn(usize) -> Spectrum,
}

/// What is decided about a round before it begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundSpec {
    /// The length of its k-mers.
    pub k: usize,
    /// The least count of a solid k-mer. It is `None` only for unitigs without a given threshold, which then follows
    /// from the spectrum of all k-mers.
    pub min_count: Option<u64>,
}

impl Options {
    /// Whether [`Options::rounds`] looks at the sampled spectra.
    pub fn needs_sample(&self) -> bool {
        !self.unitigs && (self.ks.is_empty() || self.min_count.is_none())
    }

    /// The rounds of the assembly, in order. There is at least one.
    pub fn rounds(&self, facts: &ReadFacts) -> Vec<RoundSpec> {
        self.with_thresholds(self.ks_of_rounds(facts), facts)
    }

    /// The rounds that build the graph in which pairs are used, or `None` if there are no pairs to use. Should the pairs
    /// then turn out to be [unusable](crate::pairs::Unusable), the assembly starts again with [`Options::rounds`].
    pub fn rounds_with_pairs(&self, facts: &ReadFacts) -> Option<Vec<RoundSpec>> {
        let is_mostly_paired = 4 * facts.pairs >= facts.reads;
        let ks = || {
            if self.ks.is_empty() && is_mostly_paired {
                let k = self.k_for_pairs(facts);
                let has_many_gaps = (GAP_FILLING_K + LEAST_RISE..LEAST_K_WITH_FEW_GAPS).contains(&k);
                // In a genome that is mostly repeats, unitigs at a small k are too short to span any gap.
                let fills_gaps = || {
                    SpectrumPeak::of(&(facts.sampled_spectrum)(GAP_FILLING_K)).is_none_or(|peak| peak.is_mostly_unique)
                };
                (has_many_gaps && fills_gaps()).then_some(GAP_FILLING_K).into_iter().chain([k]).collect()
            } else {
                self.ks_of_rounds(facts)
            }
        };
        (facts.pairs > 0 && !self.unitigs).then(|| self.with_thresholds(ks(), facts))
    }

    /// The greatest k at which the graph has few enough gaps. Each step up in k makes more unitigs unique, and so makes
    /// more anchors. That gain is large while k is small and shrinks as it grows, so a greater k must have more coverage.
    fn k_for_pairs(&self, facts: &ReadFacts) -> usize {
        let (first, occurrences) = (self.first_k(facts.occurrences), facts.occurrences);
        let least = first.min(GAP_FILLING_K);
        let measure = |k| {
            let spectrum = (facts.sampled_spectrum)(k);
            Some((k, SpectrumPeak::of(&spectrum)?.of_thinner_part(&spectrum)))
        };
        let Some((measured_k, peak)) = measure(first).or_else(|| measure(least)) else { return least };
        let coverage_at = |k| expected_coverage(peak, (measured_k, occurrences(measured_k)), (k, occurrences(k)));
        greatest_k(GREATEST_K, |k| k >= least && coverage_at(k) >= PAIRED_COVERAGE_TENTHS + 4 * k as u64 / 5)
            .unwrap_or(least)
    }

    fn with_thresholds(&self, ks: Vec<usize>, facts: &ReadFacts) -> Vec<RoundSpec> {
        let sampled_min_count =
            |k| (!self.unitigs).then(|| Rules::new(self, k, &(facts.sampled_spectrum)(k)).min_count);
        let round = |k| RoundSpec { k, min_count: self.min_count.or_else(|| sampled_min_count(k)) };
        ks.into_iter().map(round).collect()
    }

    /// These options with the threshold of one round, from which [`Rules::new`] makes the rules of that round.
    pub fn for_round(&self, round: RoundSpec) -> Self {
        Self { min_count: round.min_count, ..self.clone() }
    }

    fn ks_of_rounds(&self, facts: &ReadFacts) -> Vec<usize> {
        if !self.ks.is_empty() {
            return self.ks.clone();
        }
        let first = self.first_k(facts.occurrences);
        if self.unitigs {
            return vec![first];
        }
        [vec![first], later_ks(first, facts.occurrences, &(facts.sampled_spectrum)(first))].concat()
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

/// Chooses the k of each further round, given the k and the spectrum of the first.
fn later_ks(first: usize, occurrences: impl Fn(usize) -> u64, first_spectrum: &Spectrum) -> Vec<usize> {
    let Some(peak) = SpectrumPeak::of(first_spectrum) else { return Vec::new() };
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
