//! What the spectrum says about errors and coverage.
//!
//! Errors make a spectrum fall steeply from count 1, and the genome makes it rise again. The *valley* between the two
//! is where a k-mer becomes likelier true than false. Every threshold is bounded both by the valley and by a share of
//! the coverage, so it stays below the lowest peak of a diploid or polyploid. Mean counts are in tenths.

use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::Options;

/// Singletons are nearly all errors at any coverage that can be assembled, and rescue finds the others.
pub const LEAST_MIN_COUNT: u64 = 2;

/// The thresholds of one round. Its methods are all the decisions that the round makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// The length of the round's k-mers.
    pub k: usize,
    /// The least count of a solid k-mer, given or chosen.
    pub min_count: u64,
    /// The greatest mean count of a unitig that cleaning may remove. Anything above is credible.
    pub error_tenths: u64,
    /// The count that one error in a repeat may reach, in millionths of the repeat's own.
    pub recurrent_error_millionths: u64,
    /// The least length of a contig that is written.
    pub min_contig_len: usize,
}

impl Rules {
    /// The rules of the round whose reads have this spectrum.
    pub fn new(options: &Options, k: usize, spectrum: &Spectrum) -> Self {
        let shape = SpectrumPeak::of(spectrum);
        let (valley, coverage) = shape.map_or((0, 0), |shape| (shape.valley, shape.coverage_tenths));
        // The share of singletons is about that of misread k-mers. One wrong base can misread a k-mer in 3k ways, so
        // each way gets a 3k-th of that share. A 2k-th allows for chance.
        let singletons = 1_000_000 * u128::from(spectrum.at(1)) / Totals::of(spectrum, ..).occurrences.max(1);
        Self {
            k,
            min_count: options.min_count.unwrap_or(valley.min(coverage / 30).max(LEAST_MIN_COUNT)),
            error_tenths: (10 * valley + 5).min(coverage / 3).max(10 * LEAST_MIN_COUNT),
            recurrent_error_millionths: singletons as u64 / (2 * k as u64),
            min_contig_len: options.min_contig_len,
        }
    }
}

/// A spectrum in which errors and the genome can be told apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SpectrumPeak {
    /// The lowest point before the first rise; of a run of empty counts, the first.
    pub valley: u64,
    /// The mean count of the k-mers beyond the valley, without those of high-copy repeats.
    pub coverage_tenths: u64,
    /// The share of all occurrences that lie beyond the valley, in thousandths.
    pub true_permille: u64,
}

impl SpectrumPeak {
    pub fn of(spectrum: &Spectrum) -> Option<Self> {
        let (rise, _) = spectrum.rows().find(|&(count, kmers)| count > 1 && kmers > spectrum.at(count - 1))?;
        let (before, _) = spectrum.rows().take_while(|&(count, _)| count < rise).last().unwrap_or_default();
        let valley = (before + 1).min(rise - 1);
        let beyond = Totals::of(spectrum, valley..);
        let mut passed = 0;
        let (median, _) = spectrum.rows().filter(|&(count, _)| count >= valley).find(|&(_, kmers)| {
            passed += u128::from(kmers);
            2 * passed >= beyond.kmers
        })?;
        let peak = Totals::of(spectrum, valley..=2 * median);

        // Where coverage is too low to make a peak, the first rise is a ripple far out in the tail. A real peak may be
        // outnumbered by the errors of very deep reads, or outweighed by satellites, but hardly both.
        let repeated = Totals::of(spectrum, LEAST_MIN_COUNT..);
        let is_real = 4 * peak.kmers >= repeated.kmers || 2 * peak.occurrences >= repeated.occurrences;
        is_real.then(|| Self {
            valley,
            coverage_tenths: (10 * peak.occurrences / peak.kmers) as u64,
            true_permille: (1000 * beyond.occurrences / Totals::of(spectrum, ..).occurrences) as u64,
        })
    }
}

/// The k-mers whose counts lie in some range.
#[derive(Default)]
struct Totals {
    kmers: u128,
    occurrences: u128,
}

impl Totals {
    fn of(spectrum: &Spectrum, counts: impl RangeBounds<u64>) -> Self {
        let mut mass = Self::default();
        for (count, kmers) in spectrum.rows().filter(|(count, _)| counts.contains(count)) {
            mass.kmers += u128::from(kmers);
            mass.occurrences += u128::from(count) * u128::from(kmers);
        }
        mass
    }
}
