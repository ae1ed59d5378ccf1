//! Finds the peaks among the depths of some k-mers. The [early guess](crate::Guess) and [its check](crate::Check) both
//! go by them.
//!
//! Depths are compared by their ratio, so a peak is as wide at any coverage. The contigs depend on the result, which must
//! be the same on every machine. Floating-point arithmetic is, but the system's logarithms and powers are not, so those of
//! the `libm` crate are used.

use libm::{exp, exp2, lgamma, log};
use thresh_dna::Spectrum;

/// The standard deviation of the logarithm of the depths that count as near to a given one.
const WIDTH: f64 = 0.14;
const STEPS_PER_DOUBLING: f64 = 16.0;
/// No thinner peak stands clear of the errors.
pub(crate) const LEAST_PEAK: f64 = 3.5;
/// The k-mers that four copies share are at most so many times as deep as those of one.
pub(crate) const MOST_COPIES: f64 = 4.5;

/// The chance of a count, given its mean.
pub(crate) fn poisson(count: f64, mean: f64) -> f64 {
    exp(count * log(mean) - mean - lgamma(count + 1.0))
}

/// The number of k-mers at each depth, in ascending order of depth.
#[derive(Clone, Debug)]
pub(crate) struct Depths(Vec<(f64, f64)>);

impl Depths {
    /// Takes a histogram in which a depth of one is written as `unit`. What was read once is left out, as most errors are.
    pub fn new(histogram: &Spectrum, unit: u64) -> Self {
        Self(histogram.rows_in(unit + 1..).map(|(depth, kmers)| (depth as f64 / unit as f64, kmers as f64)).collect())
    }

    /// The k-mers of some of the depths.
    pub fn only(&self, is_wanted: impl Fn(f64) -> bool) -> Self {
        Self(self.0.iter().copied().filter(|row| is_wanted(row.0)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The sum over all k-mers of a function of their depth.
    pub fn sum(&self, term: impl Fn(f64) -> f64) -> f64 {
        self.0.iter().map(|&(depth, kmers)| kmers * term(depth)).sum()
    }

    /// The same over the k-mers near a depth, each of which weighs the less the further away it is.
    pub fn near(&self, middle: f64, term: impl Fn(f64) -> f64) -> f64 {
        let rows = self.0.iter().filter(|row| (middle / 2.0..2.0 * middle).contains(&row.0));
        let closeness = |widths: f64| exp(-widths * widths / 2.0);
        rows.map(|&(depth, kmers)| kmers * term(depth) * closeness(log(depth / middle) / WIDTH)).sum()
    }

    /// The occurrences of the k-mers near a depth.
    pub fn occurrences_near(&self, middle: f64) -> f64 {
        self.near(middle, |depth| depth)
    }

    /// The depths at which [`Self::near`] is greater than on either side, each with that sum, the greatest first.
    pub fn peaks(&self, term: impl Fn(f64) -> f64 + Copy) -> Vec<(f64, f64)> {
        let last = self.0.last().map_or(0.0, |row| 2.0 * row.0);
        let depths = (0..).map(|step| exp2(f64::from(step) / STEPS_PER_DOUBLING)).take_while(|&it| it < last);
        let sums = Vec::from_iter(depths.map(|depth| (depth, self.near(depth, term))));
        let mut peaks =
            Vec::from_iter(sums.windows(3).filter(|it| it[0].1 < it[1].1 && it[1].1 >= it[2].1).map(|it| it[1]));
        peaks.sort_by(|a, b| b.1.total_cmp(&a.1));
        peaks
    }

    /// The peak with the most occurrences, and their number. Depth beyond `ample` adds none, or else an organelle could
    /// outweigh the nucleus.
    pub fn heaviest(&self, ample: f64) -> Option<(f64, f64)> {
        self.peaks(|depth| depth.min(ample)).first().copied()
    }

    /// The peak with the most k-mers in the genome that has the heaviest. That may be of what several copies share.
    pub fn fullest(&self, ample: f64) -> Option<f64> {
        let (heaviest, _) = self.heaviest(ample)?;
        let least = (heaviest / MOST_COPIES).max(LEAST_PEAK.min(0.6 * heaviest));
        let is_of_genome = |depth: &f64| (least..1.3 * heaviest).contains(depth);
        Some(self.peaks(|_| 1.0).into_iter().map(|(depth, _)| depth).find(is_of_genome).unwrap_or(heaviest))
    }
}
