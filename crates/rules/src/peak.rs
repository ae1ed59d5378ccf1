//! Finds the genome's peak in a k-mer spectrum.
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

/// If the median k-mer is deeper than so many copies of the genome, it belongs to something else.
const MOST_MEDIAN_COPIES: u64 = 3;
/// Depth beyond this does not make a peak weigh more. Otherwise an organelle could outweigh the nucleus.
pub(crate) const AMPLE_COUNT: u64 = 48;

/// Describes the genome's peak in a spectrum, and the valley that separates it from the errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpectrumPeak {
    /// The count at the lowest point before the spectrum first rises for good. If no k-mer has any of several counts there, it
    /// is the first of them.
    pub valley: u64,
    /// The least count of the genome's k-mers. It is the valley, unless a contaminant's k-mers lie beyond that.
    pub least_count: u64,
    /// The mean count, in tenths, of the k-mers beyond the valley, leaving out those of high-copy repeats.
    pub coverage_tenths: u64,
    /// The share of all occurrences that lie beyond the valley, in thousandths.
    pub true_permille: u64,
    /// The share of those that belong to the peak, rather than to repeats, in thousandths.
    pub unique_permille: u64,
}

impl SpectrumPeak {
    /// Finds the peak, or returns `None` if the coverage is too low for the genome to be told apart from the errors.
    pub fn of(spectrum: &Spectrum) -> Option<Self> {
        Self::at(spectrum, 0, u64::MAX / MOST_MEDIAN_COPIES)
    }

    /// The same for a genome whose k-mers have at least `least_count`, and of which one copy has about `depth`.
    pub(crate) fn at(spectrum: &Spectrum, least_count: u64, depth: u64) -> Option<Self> {
        let valley = first_valley(spectrum)?;
        let least_count = least_count.max(valley);
        let beyond = Totals::of(spectrum, least_count..);
        let median = median_from(spectrum, least_count)?;
        let median = if median > MOST_MEDIAN_COPIES * depth { depth } else { median };
        let peak = Totals::of(spectrum, least_count..=2 * median);
        (peaks(spectrum).is_some() && peak.kmers > 0).then(|| Self {
            valley,
            least_count,
            coverage_tenths: (10 * peak.occurrences / peak.kmers) as u64,
            unique_permille: (1000 * peak.occurrences / beyond.occurrences) as u64,
            true_permille: (1000 * beyond.occurrences / Totals::of(spectrum, ..).occurrences) as u64,
        })
    }

    /// The least count of a solid k-mer in a spectrum with this peak, or with none.
    pub(crate) fn min_count(peak: Option<Self>) -> u64 {
        peak.map_or(0, |peak| peak.valley.min(peak.coverage_tenths / 30)).max(LEAST_MIN_COUNT)
    }

    /// A lower threshold, which keeps thin stretches of the genome. It is the least that adds no more than half as many
    /// k-mers as are solid anyway. Errors then seldom meet each other, so that cleaning can remove them.
    pub(crate) fn min_count_for_thin_stretches(self, spectrum: &Spectrum) -> u64 {
        let usual = Self::min_count(Some(self));
        (LEAST_MIN_COUNT..usual)
            .find(|&count| 2 * spectrum.at_least(count) <= 3 * spectrum.at_least(usual))
            .unwrap_or(usual)
    }

    /// The peak that there is if each read is given so many times.
    pub(crate) fn times(self, times: u64) -> Self {
        let [valley, least_count, coverage_tenths] =
            [self.valley, self.least_count, self.coverage_tenths].map(|it| times * it);
        Self { valley, least_count, coverage_tenths, ..self }
    }

    /// The same peak with the coverage of its thinner part, if it is wider than chance alone would make it. That is so
    /// if many k-mers belong to one haplotype, or if coverage is uneven, and it is those k-mers that leave gaps.
    pub fn of_thinner_part(self, spectrum: &Spectrum) -> Self {
        // A sixth of the k-mers of one peak lie more than a standard deviation below its mean, and the variance of a
        // count is its mean. Each count stands for the tenths that round to it.
        let (sixth, mut passed) = (spectrum.at_least(self.least_count) / 6, 0);
        let low = spectrum.rows_in(self.least_count..).find_map(|(count, kmers)| {
            passed += kmers;
            (passed > sixth).then(|| 10 * count + 5 - 10 * (passed - sixth) / kmers)
        });
        let implied = low.map_or(u64::MAX, |tenths| tenths + (10 * tenths).isqrt() + 5);
        Self { coverage_tenths: self.coverage_tenths.min(implied), ..self }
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

    /// The window with the most k-mers among those of the same genome that are not deeper than this one. The genome's k-mers
    /// have at least `least_count`.
    pub fn fullest_up_to(self, spectrum: &Spectrum, least_count: u64) -> Self {
        let first = first_valley(spectrum).unwrap_or(0).max(least_count).max((self.depth() / 5.0) as u64);
        let windows = Self::all_from(spectrum, first).take_while(|it| it.depth() < 1.2 * self.depth());
        windows.max_by_key(|window| window.kmers).unwrap_or(self)
    }

    /// How much of an assembly the window's k-mers could make, which grows with their number and, up to a point, their depth.
    pub fn weight(self) -> u64 {
        self.occurrences.min(AMPLE_COUNT * self.kmers)
    }
}

/// The windows beyond the errors that weigh more than those around them, the heaviest first. Gives `None` if the genome has
/// no peak. This is the only judge of that.
pub(crate) fn peaks(spectrum: &Spectrum) -> Option<Vec<Window>> {
    let valley = first_valley(spectrum)?;
    let mut windows: Vec<_> = Window::all_from(spectrum, valley).collect();
    windows.sort_by_key(|window| std::cmp::Reverse(window.weight()));
    let heaviest = windows.first()?.weight();

    // If the coverage is too low to make a peak, the genome lies among the errors, and the first rise is an organelle or noise
    // far out in the tail. So a real peak must prevail over the errors in some way. Those of deep reads may have more k-mers
    // than it, and repeats more occurrences, but then the repeats too lie beyond the valley.
    let outweighs_all = Window::all_from(spectrum, LEAST_MIN_COUNT).all(|window| window.weight() <= heaviest);
    let [repeated, beyond] = [LEAST_MIN_COUNT, valley].map(|least| Totals::of(spectrum, least..));
    let peak = Totals::of(spectrum, valley..=2 * median_from(spectrum, valley)?);
    let is_real = outweighs_all
        || 4 * peak.kmers >= repeated.kmers
        || 3 * beyond.occurrences >= 2 * repeated.occurrences
        || 2 * peak.occurrences >= repeated.occurrences;

    let is_near = |a: &Window, b: &Window| (0.6..1.0 / 0.6).contains(&(a.depth() / b.depth()));
    let is_peak = |&(at, window): &(usize, &Window)| !windows[..at].iter().any(|heavier| is_near(heavier, window));
    is_real.then(|| windows.iter().enumerate().filter(is_peak).map(|(_, &window)| window).collect())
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
    kmers: u128,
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
