//! Chooses the k of each round when the user gives none.
//!
//! A greater k tells more repeats apart, but fewer reads contain each k-mer. There are at most three rounds. The first
//! has a k that is small enough for ample coverage, and it measures that coverage. The middle one has the greatest k
//! that still leaves few gaps. The last has the greatest k whose gaps can be filled by carried and rescued k-mers.
//!
//! In this file, `occurrences(k)` is the number of k-mers in the reads, counted with repetition.

use thresh_dna::Spectrum;

use crate::Options;
use crate::thresholds::SpectrumPeak;

const LEAST_K: usize = 15;
const GREATEST_FIRST_K: usize = 63;
const GREATEST_K: usize = 127;
/// The default k for `--unitigs`, which is the one that other tools for building unitigs use.
const UNITIGS_K: usize = 31;

/// The least k-mer coverage, in tenths, that leaves few gaps.
const MIDDLE_COVERAGE_TENTHS: u64 = 80;
/// The least k-mer coverage, in tenths, whose gaps can be filled.
const LAST_COVERAGE_TENTHS: u64 = 40;
/// A round that raises k by less than this gains too little to be worth its time.
const LEAST_RISE: usize = 12;

impl Options {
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

    /// Chooses the k of each further round, given the spectrum of the first.
    pub fn later_ks(&self, occurrences: impl Fn(usize) -> u64, first_spectrum: &Spectrum) -> Vec<usize> {
        if self.unitigs || !self.ks.is_empty() {
            return self.ks.iter().skip(1).copied().collect();
        }
        let Some(peak) = SpectrumPeak::of(first_spectrum) else { return Vec::new() };
        let first = self.first_k(&occurrences);
        let coverage_at = |k| expected_coverage(peak, (first, occurrences(first)), (k, occurrences(k)));
        let greatest_with = |tenths, limit| greatest_k(limit, |k| k >= first + LEAST_RISE && coverage_at(k) >= tenths);
        let Some(last) = greatest_with(LAST_COVERAGE_TENTHS, GREATEST_K) else { return Vec::new() };
        let last_has_gaps = coverage_at(last) < MIDDLE_COVERAGE_TENTHS;
        let middle = greatest_with(MIDDLE_COVERAGE_TENTHS, last - LEAST_RISE).filter(|_| last_has_gaps);
        middle.into_iter().chain([last]).collect()
    }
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
