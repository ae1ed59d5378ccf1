//! Finds the genome's peak in the spectrum of all k-mers, where no [guess](crate::Guess) has been made of it.
//!
//! Errors make a spectrum fall steeply from count 1, and the genome makes it rise again. The *valley* between the two
//! is the count at which a k-mer becomes more likely to be true than false. Mean counts are kept as whole numbers of
//! tenths, so that every machine computes the same values.

use std::iter::successors;
use std::ops::{Range, RangeBounds};

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

/// The least threshold that is chosen automatically. At any coverage that can be assembled, nearly all k-mers that are
/// seen once are errors, and rescue finds the ones that are not.
pub const LEAST_MIN_COUNT: u64 = 2;

/// Depth beyond this does not make a peak weigh more. Otherwise an organelle could outweigh the nucleus.
pub(crate) const AMPLE_COUNT: u64 = 48;

/// Describes the genome's peak in a spectrum, and the valley that separates it from the errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpectrumPeak {
    /// The count at the lowest point before the spectrum first rises for good. If no k-mer has any of several counts there, it
    /// is the first of them.
    pub valley: u64,
    /// The mean count, in tenths, of the k-mers beyond the valley, leaving out those of high-copy repeats.
    pub coverage_tenths: u64,
}

impl SpectrumPeak {
    /// Finds the peak, or returns `None` if the coverage is too low for the genome to be told apart from the errors.
    pub fn of(spectrum: &Spectrum) -> Option<Self> {
        let valley = first_valley(spectrum)?;
        let peak = Totals::of(spectrum, valley..=2 * median_from(spectrum, valley)?);
        has_peak(spectrum, valley, &peak)
            .then(|| Self { valley, coverage_tenths: (10 * peak.occurrences / peak.kmers) as u64 })
    }

    /// The least count of a solid k-mer in a spectrum with this peak, or with none.
    pub(crate) fn min_count(peak: Option<Self>) -> u64 {
        peak.map_or(0, |peak| peak.valley.min(peak.coverage_tenths / 30)).max(LEAST_MIN_COUNT)
    }

    /// The peak that there is if each read is given so many times.
    pub(crate) fn times(self, times: u64) -> Self {
        Self { valley: times * self.valley, coverage_tenths: times * self.coverage_tenths }
    }
}

/// The k-mers whose counts lie in a range about as wide as a peak.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Window {
    pub kmers: u64,
    pub occurrences: u64,
}

impl Window {
    pub fn of(spectrum: &Spectrum, counts: Range<u64>) -> Self {
        spectrum.rows_in(counts).fold(Self::default(), |window, (count, kmers)| Self {
            kmers: window.kmers + kmers,
            occurrences: window.occurrences + count * kmers,
        })
    }

    /// Overlapping windows from one count on. Each ends at 5/3 of its first count.
    pub fn all_from(spectrum: &Spectrum, first: u64) -> impl Iterator<Item = Self> {
        let starts = successors(Some(first), |start| Some(start + 1 + start / 16));
        let starts = starts.take_while(|&start| spectrum.rows_in(start..).next().is_some());
        starts.map(|start| Self::of(spectrum, start..start * 5 / 3 + 1)).filter(|window| window.kmers > 0)
    }

    pub fn depth(self) -> f64 {
        self.occurrences as f64 / self.kmers as f64
    }

    /// How much of an assembly the window's k-mers could make, which grows with their number and, up to a point, their depth.
    pub fn weight(self) -> u64 {
        self.occurrences.min(AMPLE_COUNT * self.kmers)
    }
}

/// If the coverage is too low to make a peak, the genome lies among the errors, and the first rise is an organelle or noise
/// far out in the tail. So a real peak must prevail over the errors in some way. Those of deep reads may have more k-mers
/// than it, and repeats more occurrences, but then the repeats too lie beyond the valley.
fn has_peak(spectrum: &Spectrum, valley: u64, peak: &Totals) -> bool {
    let heaviest = |first| Window::all_from(spectrum, first).map(Window::weight).max();
    let [repeated, beyond] = [LEAST_MIN_COUNT, valley].map(|least| Totals::of(spectrum, least..));
    heaviest(LEAST_MIN_COUNT) <= heaviest(valley)
        || 4 * peak.kmers >= repeated.kmers
        || 3 * beyond.occurrences >= 2 * repeated.occurrences
        || 2 * peak.occurrences >= repeated.occurrences
}

/// The count of the median k-mer among those that have at least `least_count`.
fn median_from(spectrum: &Spectrum, least_count: u64) -> Option<u64> {
    let (all, mut passed) = (Totals::of(spectrum, least_count..).kmers, 0);
    spectrum.rows_in(least_count..).find_map(|(count, kmers)| {
        passed += u128::from(kmers);
        (2 * passed >= all).then_some(count)
    })
}

/// See [`SpectrumPeak::valley`].
pub(crate) fn first_valley(spectrum: &Spectrum) -> Option<u64> {
    // The errors of deep reads reach far, and chance makes rises on their slope. Such a rise is small, the spectrum falls on
    // after it, and many k-mers lie there.
    let is_chance = |count: u64, kmers: u64, before: u64| {
        let width = count.div_ceil(2);
        let next = Window::of(spectrum, count..count + width).kmers;
        kmers - before <= 3 * (kmers + before).isqrt() && next / width < before && next > spectrum.at_least(count) / 25
    };
    let is_rise = |&(count, kmers): &(u64, u64)| {
        count > 1 && kmers > spectrum.at(count - 1) && !is_chance(count, kmers, spectrum.at(count - 1))
    };
    let (rise, _) = spectrum.rows().find(is_rise)?;
    let (before, _) = spectrum.rows_in(..rise).last().unwrap_or_default();
    Some((before + 1).min(rise - 1))
}

/// The number of distinct k-mers whose counts lie in some range, and the sum of their counts.
#[derive(Default)]
pub(crate) struct Totals {
    pub kmers: u128,
    pub occurrences: u128,
}

impl Totals {
    pub fn of(spectrum: &Spectrum, counts: impl RangeBounds<u64>) -> Self {
        let mut totals = Self::default();
        for (count, kmers) in spectrum.rows().filter(|(count, _)| counts.contains(count)) {
            totals.kmers += u128::from(kmers);
            totals.occurrences += u128::from(count) * u128::from(kmers);
        }
        totals
    }
}
