//! Reads off a spectrum, without a model, what else is in the sample besides the genome.

use std::iter::successors;
use std::ops::Range;

use thresh_dna::Spectrum;

use super::variants::VariantPairs;
use crate::peak::Window;

/// Half of the k-mers with one error are seen in a pair, since the other half have it in their centre.
const ERRORS_PER_PAIR: f64 = 2.0;
/// Alleles are seen in pairs less often than errors are, since real variants come in clusters, and some are indels.
const MOST_ALLELES_PER_PAIR: f64 = 8.0;
/// A smaller share of foreign sequence cannot be told from errors, and moves no estimate.
const LEAST_FOREIGN_SHARE: f64 = 0.02;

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

    /// The mean count of its k-mers.
    pub fn depth(self) -> f64 {
        self.occurrences / self.kmers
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
