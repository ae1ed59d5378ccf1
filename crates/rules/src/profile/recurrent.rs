//! Recognises the peak that the errors of a very deep molecule make in a spectrum of all k-mers.
//!
//! Each k-mer of the molecule can be misread in 3k ways, and at a depth of some thousands all of them are seen several times.
//! So that peak is known by the number of its k-mers.

use std::ops::{Range, RangeInclusive};

use thresh_dna::Spectrum;

use crate::peak::Window;
use crate::thresholds::DEEP_COUNT;

/// One particular error is so many times rarer than the true k-mer even if 1.5% of all bases are wrong.
const LEAST_RATIO: f64 = 200.0;
/// The k-mers of the peak, as a share of the possible errors. Some of those are seen only once or twice.
const SHARE_OF_ERRORS: RangeInclusive<f64> = 0.5..=1.1;

/// The count at which the peak of such errors ends, if one of the peaks is theirs.
pub(crate) fn end_of_errors(k: usize, spectrum: &Spectrum, peaks: &[Window]) -> Option<u64> {
    let molecule = peaks.iter().filter(|it| it.depth() >= DEEP_COUNT as f64).max_by_key(|it| it.occurrences)?;
    let possible = 3 * k as u64 * spectrum.at_least(molecule.depth() as u64 / 2);
    let depths = peaks.iter().map(|it| it.depth()).filter(|depth| LEAST_RATIO * depth <= molecule.depth());
    // A genome of the same size has those errors below it, which makes too many k-mers together.
    let counts = depths.map(|depth| (depth as u64 / 8).max(3)..(1.2 * depth + 3.0 * depth.sqrt()) as u64 + 1);
    let share = |counts: &Range<u64>| Window::of(spectrum, counts.clone()).kmers as f64 / possible as f64;
    counts.filter(|counts| SHARE_OF_ERRORS.contains(&share(counts))).map(|counts| counts.end).next()
}
