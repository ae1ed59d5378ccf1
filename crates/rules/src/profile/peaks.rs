//! Reads off a spectrum, without a model, which of its peaks could be the genome's and what else is in the sample.

use std::iter::successors;
use std::ops::Range;

use thresh_dna::Spectrum;

use super::variants::VariantPairs;
use crate::peak::first_valley;

/// Depth beyond this does not make a peak weigh more. Otherwise an organelle could outweigh the nucleus.
const AMPLE_COUNT: u64 = 48;
/// Half of the k-mers with one error are seen in a pair, since the other half have it in their centre.
const ERRORS_PER_PAIR: f64 = 2.0;
/// Alleles are seen in pairs less often than errors are, since real variants come in clusters, and some are indels.
const MOST_ALLELES_PER_PAIR: f64 = 8.0;
/// A smaller share of foreign sequence cannot be told from errors, and moves no estimate.
const LEAST_FOREIGN_SHARE: f64 = 0.02;

/// The k-mers whose counts lie in a range about as wide as a peak.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Window {
    pub kmers: u64,
    pub occurrences: u64,
}

impl Window {
    fn of(spectrum: &Spectrum, counts: Range<u64>) -> Self {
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

/// The windows beyond the errors that weigh more than those around them, the heaviest first.
pub(super) fn peaks(spectrum: &Spectrum) -> Vec<Window> {
    let mut windows: Vec<_> =
        first_valley(spectrum).into_iter().flat_map(|it| Window::all_from(spectrum, it)).collect();
    windows.sort_by_key(|window| std::cmp::Reverse(window.weight()));
    let is_near = |a: &Window, b: &Window| (0.6..1.0 / 0.6).contains(&(a.depth() / b.depth()));
    let is_peak = |&(at, window): &(usize, &Window)| !windows[..at].iter().any(|heavier| is_near(heavier, window));
    windows.iter().enumerate().filter(is_peak).map(|(_, &window)| window).collect()
}

/// Sequence that is thinner than the genome and unrelated to it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Foreign {
    /// Its k-mers lie below this count, and nearly all of the genome's do not.
    pub end: u64,
    pub kmers: f64,
    pub occurrences: f64,
}

impl Foreign {
    /// Finds the foreign sequence below a peak of the genome.
    ///
    /// Errors and alleles are thin too, but differ in one base from k-mers of the genome. So are the k-mers of places with
    /// poor coverage, but those get rarer as the count falls. What is foreign has no such relatives, and stands above a valley.
    pub fn below(peak: f64, spectrum: &Spectrum, pairs: &VariantPairs) -> Option<Self> {
        let starts = successors(Some(2), |start| Some(start + 1 + start / 8));
        let bins: Vec<_> = (starts.clone().zip(starts.skip(1)))
            .take_while(|&(start, _)| (start as f64) < 0.8 * peak)
            .map(|(start, end)| Bin::of(start..end, peak, spectrum, pairs))
            .collect();
        let with_valley = |valley: usize| {
            let mut foreign = Self { end: 0, kmers: 0.0, occurrences: 0.0 };
            for bin in &bins[..valley] {
                let excess = (bin.unrelated_height - bins[valley].unrelated_bound).max(0.0) * bin.width();
                foreign.kmers += excess;
                foreign.occurrences += excess * bin.middle();
                if excess > bin.kmers / 3.0 {
                    foreign.end = bin.counts.end;
                }
            }
            foreign
        };
        let foreign = (0..bins.len()).map(with_valley).max_by(|a, b| a.occurrences.total_cmp(&b.occurrences))?;
        (foreign.occurrences >= LEAST_FOREIGN_SHARE * spectrum.occurrences() as f64).then_some(foreign)
    }
}

/// A narrow range of counts.
struct Bin {
    counts: Range<u64>,
    kmers: f64,
    /// The k-mers for each count that are surely not variants of the genome's.
    unrelated_height: f64,
    /// The most that may not be, given chance and that each pair holds only two k-mers.
    unrelated_bound: f64,
}

impl Bin {
    fn of(counts: Range<u64>, peak: f64, spectrum: &Spectrum, pairs: &VariantPairs) -> Self {
        let kmers = Window::of(spectrum, counts.clone()).kmers as f64;
        let is_here = |count: f64| counts.contains(&(count as u64));
        let is_split_peak = |lesser: f64, greater: f64| {
            5.0 * lesser > greater && (0.7 * peak..1.4 * peak).contains(&(lesser + greater))
        };
        let alleles = pairs.count(|lesser, greater| is_split_peak(lesser, greater) && is_here(lesser))
            + pairs.count(|lesser, greater| is_split_peak(lesser, greater) && is_here(greater));
        let errors = pairs.count(|lesser, greater| is_here(lesser) && 5.0 * lesser <= greater);
        let width = (counts.end - counts.start) as f64;
        let unrelated = kmers - MOST_ALLELES_PER_PAIR * alleles - ERRORS_PER_PAIR * errors;
        let bound = (kmers - ERRORS_PER_PAIR * (alleles + errors)).max(0.0) + 2.0 * kmers.sqrt();
        Self { counts, kmers, unrelated_height: unrelated / width, unrelated_bound: bound / width }
    }

    fn width(&self) -> f64 {
        (self.counts.end - self.counts.start) as f64
    }

    fn middle(&self) -> f64 {
        (self.counts.start + self.counts.end - 1) as f64 / 2.0
    }
}

/// The share of the distinct reads that were given twice, if it is too great to come from PCR.
///
/// The k-mers of errors then have a count of two instead of one. Whatever the depths of a sample's sequences are, chance
/// makes the square of the number of k-mers seen twice at most 1.5 times the product of those seen once and three times.
pub(super) fn share_given_twice(spectrum: &Spectrum) -> Option<f64> {
    let [once, twice, thrice] = [1, 2, 3].map(|count| spectrum.at(count) as f64);
    let share = twice / (once + twice);
    (share > 0.1 && twice * twice > 4.0 * (once + 10.0) * (thrice + 10.0)).then_some(share)
}

/// The spectrum that there would be if each read had been given once instead of twice.
pub(super) fn halved(spectrum: &Spectrum) -> Spectrum {
    let mut halved = Spectrum::default();
    spectrum.rows().for_each(|(count, kmers)| halved.add(count.div_ceil(2), kmers));
    halved
}
