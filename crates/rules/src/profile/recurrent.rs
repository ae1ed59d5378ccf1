//! Recognises the peak that the errors of a very deep molecule make in a spectrum of all k-mers.
//!
//! Each k-mer of the molecule can be misread in 3k ways, and at a depth of some thousands all of them are seen several times.
//! So that peak is known by the number of its k-mers.

use std::ops::RangeInclusive;

use thresh_dna::Spectrum;

use crate::peak::{Window, first_valley};
use crate::thresholds::DEEP_COUNT;

/// One particular error is so many times rarer than the true k-mer even if 1.5% of all bases are wrong.
const LEAST_RATIO: f64 = 200.0;
/// The k-mers of the peak, as a share of the possible errors. Some of those lie before the valley.
const SHARE_OF_ERRORS: RangeInclusive<f64> = 0.5..=1.1;

/// The count at which the lowest of some peaks ends, if it is of such errors.
pub(super) fn end_of_errors(k: usize, spectrum: &Spectrum, peaks: &[Window]) -> Option<u64> {
    let molecule = peaks.iter().filter(|it| it.depth() >= DEEP_COUNT as f64).max_by_key(|it| it.occurrences)?;
    let lowest = peaks.iter().map(|it| it.depth()).min_by(f64::total_cmp)?;
    let end = (1.2 * lowest + 3.0 * lowest.sqrt()) as u64 + 1;
    let possible = 3 * k as u64 * spectrum.at_least(molecule.depth() as u64 / 2);
    let share = Window::of(spectrum, first_valley(spectrum)?..end).kmers as f64 / possible as f64;
    (LEAST_RATIO * lowest <= molecule.depth() && SHARE_OF_ERRORS.contains(&share)).then_some(end)
}
