//! Finds the genome's peak in a k-mer spectrum.
//!
//! Errors make a spectrum fall steeply from count 1, and the genome makes it rise again. The *valley* between the two
//! is the count at which a k-mer becomes more likely to be true than false. Mean counts are kept as whole numbers of
//! tenths, so that every machine computes the same values.

use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

/// The least threshold that is chosen automatically. At any coverage that can be assembled, nearly all k-mers that are
/// seen once are errors, and rescue finds the ones that are not.
pub const LEAST_MIN_COUNT: u64 = 2;

/// If the median k-mer is deeper than so many copies of the genome, it belongs to something else.
const MOST_MEDIAN_COPIES: u64 = 3;

/// Describes the genome's peak in a spectrum, and the valley that separates it from the errors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpectrumPeak {
    /// The count at the lowest point before the spectrum first rises. If no k-mer has any of several counts there, it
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
        let mut passed = 0;
        let (median, _) = spectrum.rows_in(least_count..).find(|&(_, kmers)| {
            passed += u128::from(kmers);
            2 * passed >= beyond.kmers
        })?;
        let median = if median > MOST_MEDIAN_COPIES * depth { depth } else { median };
        let peak = Totals::of(spectrum, least_count..=2 * median);

        // If the coverage is too low to make a peak, the first rise is only noise far out in the tail. A real peak may
        // have fewer distinct k-mers than the errors of very deep reads, or fewer occurrences than satellite repeats,
        // but hardly both.
        let repeated = Totals::of(spectrum, if least_count > valley { least_count } else { LEAST_MIN_COUNT }..);
        let is_real = 4 * peak.kmers >= repeated.kmers || 2 * peak.occurrences >= repeated.occurrences;
        (is_real && peak.kmers > 0).then(|| Self {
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

/// See [`SpectrumPeak::valley`].
pub(crate) fn first_valley(spectrum: &Spectrum) -> Option<u64> {
    let (rise, _) = spectrum.rows().find(|&(count, kmers)| count > 1 && kmers > spectrum.at(count - 1))?;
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
