//! Estimates the size of a gap from the pairs that span it.
//!
//! A long insert has more places in which it spans a gap than a short one, unless the contigs are too short to hold it. So
//! the inserts that are seen are not a fair sample of the library. The estimate is the gap for which the expected distance
//! of the mates from the two ends, given those places, is the one that was seen.

use std::ops::RangeInclusive;

/// The distances between the starts of two mates in one library.
#[derive(Clone, Default)]
pub(super) struct InsertSizes {
    /// Each size in ascending order, with a number in proportion to its frequency.
    sizes: Vec<(i32, u64)>,
    /// Their variance, which is at least 1.
    pub variance: u64,
}

impl InsertSizes {
    pub fn new(sizes: Vec<(i32, u64)>) -> Self {
        let moment = |power| sizes.iter().map(|&(size, weight)| (size as u128).pow(power) * u128::from(weight)).sum();
        let [all, sum, squares]: [u128; 3] = [0, 1, 2].map(moment);
        Self { variance: ((squares * all - sum * sum) / (all * all).max(1)) as u64 + 1, sizes }
    }

    pub fn longest(&self) -> i32 {
        self.sizes.last().map_or(0, |&(size, _)| size)
    }

    /// The gap, which is negative if the contigs overlap. `ranges` are the distances from its end at which a mate can be found
    /// in each contig, and `mean` is the mean sum of the two distances that were seen.
    pub fn gap(&self, ranges: &[RangeInclusive<i32>; 2], mean: i32) -> i32 {
        // The search is among the gaps that the shortest and the longest insert would give.
        let (mut least, mut most) = (self.sizes.first().map_or(0, |&(size, _)| size) - mean, self.longest() - mean);
        while least < most {
            let gap = (least + most).div_euclid(2);
            let excesses = self.sizes.iter().map(|&(size, weight)| {
                i128::from(weight) * i128::from(places(ranges, size - gap)) * i128::from(size - gap - mean)
            });
            if excesses.sum::<i128>() > 0 { least = gap + 1 } else { most = gap }
        }
        least
    }
}

/// In how many ways two distances in these ranges make a sum.
fn places([one, other]: &[RangeInclusive<i32>; 2], sum: i32) -> i32 {
    (*one.end().min(&(sum - other.start())) - *one.start().max(&(sum - other.end())) + 1).max(0)
}
