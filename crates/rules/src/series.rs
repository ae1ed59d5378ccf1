//! The k of each round, when the user gives none.
//!
//! A greater k tells more repeats apart, but fewer reads hold each k-mer. The series is at most three rounds: one with
//! ample coverage, which also measures it; the greatest k that still has few gaps; and the greatest k whose gaps the
//! carried contigs and rescue can fill. `occurrences(k)` is the number of k-mer occurrences in the reads.

use thresh_dna::Spectrum;

use crate::Options;
use crate::thresholds::SpectrumPeak;

const LEAST_K: usize = 15;
const GREATEST_FIRST_K: usize = 63;
const GREATEST_K: usize = 127;
/// What other builders of unitigs use by default.
const UNITIGS_K: usize = 31;

const MIDDLE_COVERAGE_TENTHS: u64 = 80;
const LAST_COVERAGE_TENTHS: u64 = 40;
/// A round that raises k by less than this does not pay for its time.
const LEAST_RISE: usize = 12;

impl Options {
    /// The k of the first round.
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

    /// The k of each further round, given the spectrum of the first.
    pub fn later_ks(&self, occurrences: impl Fn(usize) -> u64, first_spectrum: &Spectrum) -> Vec<usize> {
        if self.unitigs || !self.ks.is_empty() {
            return self.ks.iter().skip(1).copied().collect();
        }
        let Some(shape) = SpectrumPeak::of(first_spectrum) else { return Vec::new() };
        let first = self.first_k(&occurrences);
        let coverage_at = |k| expected_coverage(shape, (first, occurrences(first)), (k, occurrences(k)));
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

/// Scales the coverage measured at one k to a greater one. Each k comes with its occurrences.
fn expected_coverage(shape: SpectrumPeak, (measured_k, measured): (usize, u64), (k, occurrences): (usize, u64)) -> u64 {
    let mut tenths = u128::from(shape.coverage_tenths) * u128::from(occurrences) * 1000 / u128::from(measured);
    // Each further `measured_k` bases spoil the same share of k-mers again, and fewer bases spoil in proportion.
    for start in (measured_k..k).step_by(measured_k) {
        let spoilt = (1000 - shape.true_permille) as usize * measured_k.min(k - start) / measured_k;
        tenths = tenths * (1000 - spoilt as u128) / 1000;
    }
    (tenths / 1000) as u64
}
