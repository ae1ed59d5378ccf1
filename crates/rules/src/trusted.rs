//! The one test that tells sequence from sequencing errors, for cleaning and for an evaluation alike.
//!
//! A k-mer is *trusted* if it was read at least three times, on both strands in balance, and more often than the errors of its
//! deepest *neighbour* explain. A neighbour is a k-mer that differs from it in one base. Chance errors fail by their count, and
//! those that depend on the bases before them fail by their strands. A true k-mer that fails cannot be told from an error.

use std::iter::successors;
use std::ops::Range;

use thresh_dna::Spectrum;

use crate::peak::Totals;

/// A k-mer that was read less often is never trusted.
pub const LEAST_TRUSTED_COUNT: u64 = 3;
/// Errors reach a trusted count with less than this probability.
const MOST_CHANCE: f64 = 1e-5;
/// A normal variable exceeds its mean by so many standard deviations with less than that probability.
const ERROR_DEVIATIONS: f64 = 4.5;
/// Beyond this mean, the count of an error is taken to be normal.
const MOST_POISSON_MEAN: f64 = 200.0;
/// The strands of a true k-mer differ by at most so many standard deviations,
const STRAND_DEVIATIONS: u128 = 4;
/// or else the rarer has at least one in so many of its reads. In deep sequence even a slight bias is beyond chance.
const MOST_READS_PER_RARER: u64 = 4;
/// No reads are taken to be noisier than this, which is about one wrong base in twenty.
const MOST_ERROR_MILLIONTHS: u64 = 16_000;
/// Chance can leave the rare k-mers a little fewer than the errors are expected to be.
const BOUND_MARGIN: f64 = 1.1;

/// Whether a k-mer is trusted. It was read `count` times, of which `rarer_strand` were on the strand that has fewer.
/// One particular error has on average `error_millionths` of the count of the true k-mer.
pub fn is_trusted(count: u64, rarer_strand: u64, deepest_neighbour: u64, error_millionths: u64) -> bool {
    is_balanced(count, rarer_strand) && count >= least_trusted_count(deepest_neighbour, error_millionths)
}

/// The part of [`is_trusted`] that needs no neighbour: whether a k-mer was read often enough, and evenly on both strands.
#[inline]
pub fn is_balanced(count: u64, rarer_strand: u64) -> bool {
    let excess = u128::from(count - 2 * rarer_strand);
    let is_even = excess * excess <= STRAND_DEVIATIONS.pow(2) * u128::from(count);
    (count >= LEAST_TRUSTED_COUNT) & (rarer_strand > 0) & (is_even | (MOST_READS_PER_RARER * rarer_strand >= count))
}

/// The count of a k-mer that [is balanced](is_balanced), and 0 for any other. A unitig keeps the greatest of these.
#[inline]
pub fn balanced_count(count: u64, rarer_strand: u64) -> u32 {
    count.min(u32::MAX.into()) as u32 * u32::from(is_balanced(count, rarer_strand))
}

/// The other part of [`is_trusted`]: the least count that the errors of a neighbour do not explain.
pub fn least_trusted_count(deepest_neighbour: u64, error_millionths: u64) -> u64 {
    let mean = deepest_neighbour as f64 * error_millionths as f64 / 1e6;
    if mean > MOST_POISSON_MEAN {
        return (mean + ERROR_DEVIATIONS * libm::sqrt(mean)) as u64;
    }
    let (mut count, mut chance_of_count, mut chance_of_at_least) = (0, libm::exp(-mean), 1.0);
    while chance_of_at_least > MOST_CHANCE {
        chance_of_at_least -= chance_of_count;
        count += 1;
        chance_of_count *= mean / count as f64;
    }
    count.max(LEAST_TRUSTED_COUNT)
}

/// The mean count of one particular error in the reads with this spectrum, in millionths of the count of the true k-mer. That is a
/// third of the rate of wrong bases. It is the one whose errors would give as many singletons as there are.
pub fn error_millionths(k: usize, reads: &Spectrum) -> u64 {
    let occurrences = |counts: Range<u64>| Totals::of(reads, counts).occurrences as f64;
    let repeated = Vec::from_iter(reads.rows_in(2..).map(|(count, kmers)| (count as f64, (count * kmers) as f64)));
    let all = occurrences(2..u64::MAX);
    let fits = |&millionths: &u64| {
        // These are the misread occurrences for each right one: all of them, and those with one wrong base.
        let share = millionths as f64 / 1e6;
        let (odds, single_odds) = (libm::pow(1.0 + 3.0 * share, k as f64) - 1.0, 3.0 * k as f64 * share);
        // Errors that recur are no singletons. They are also among the rows, where they must not count as right.
        let recurring = |count: f64| -single_odds * libm::expm1(-share * count);
        let singletons = repeated.iter().map(|&(count, read)| read * (odds - recurring(count) * (1.0 + odds)));
        // Most rates fit even if no error recurs, which spares the sum over the many rows of a large genome.
        1.001 * odds * all <= reads.at(1) as f64 || singletons.sum::<f64>() <= reads.at(1) as f64
    };
    // The errors of the k-mers near the usual count are among those that are far rarer.
    let mut passed = 0.0;
    let Some(&(usual, _)) = repeated.iter().find(|row| {
        passed += row.1;
        2.0 * passed > all
    }) else {
        return 0;
    };
    let near = (usual as u64 / 4).max(2)..4 * usual as u64;
    let most_odds = BOUND_MARGIN * occurrences(1..near.start) / occurrences(near.clone());
    let most = MOST_ERROR_MILLIONTHS.min((1e6 * (libm::pow(1.0 + most_odds, 1.0 / k as f64) - 1.0) / 3.0) as u64);
    let rates = Vec::from_iter(successors(Some(most), |it| it.checked_sub(1 + it / 50))).into_iter();
    let least = rates.clone().rev().take_while(fits).last().unwrap_or(0);
    // A deep molecule gives fewer singletons as errors get more. If it has most of the reads, a far higher rate may fit too,
    // which is the right one if its errors are there.
    let are_there = |&millionths: &u64| {
        let mean = usual * millionths as f64 / 1e6;
        let spread = 1.0 + 3.0 * libm::sqrt(mean);
        let found = occurrences((mean - spread).max(1.0) as u64..(mean + spread) as u64 + 1);
        mean > 1.0 && BOUND_MARGIN * found >= 3e-6 * (k as u64 * millionths) as f64 * occurrences(near.clone())
    };
    let has_most = 4.0 * occurrences(near.clone()) > 3.0 * all;
    rates.take_while(|it| has_most && 2 * it > 3 * least).find(|it| are_there(it) && fits(it)).unwrap_or(least)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_k_mer_needs_three_reads_and_both_strands() {
        let verdicts = [(2, 1), (3, 0), (3, 1), (40, 0), (40, 7), (40, 8), (10_000, 2499), (10_000, 2500)];
        let verdicts = verdicts.map(|(count, rarer)| is_trusted(count, rarer, 0, 1000));
        assert_eq!(verdicts, [false, false, true, false, false, true, false, true]);
    }

    /// A Poisson variable of mean 1 reaches 8 with probability 1.02e-5, and one of mean 10 reaches 26 with 1.8e-5.
    #[test]
    fn errors_of_a_deep_neighbour_explain_higher_counts() {
        assert_eq!([0, 30, 1000, 10_000].map(|depth| least_trusted_count(depth, 1000)), [3, 3, 9, 27]);
        assert!(!is_trusted(26, 13, 10_000, 1000) && is_trusted(27, 13, 10_000, 1000));
        let limits = (0..1_000_000).step_by(1000).map(|depth| least_trusted_count(depth, 1000));
        assert!(limits.is_sorted());
    }

    /// The expected spectrum of sequences that each have a length and a depth, if one particular error has this share.
    fn spectrum(k: usize, share: f64, sequences: &[(f64, f64)]) -> Spectrum {
        let mut spectrum = Spectrum::default();
        for &(mut kmers, mut mean) in sequences {
            for wrong_bases in 0..8 {
                for count in 1..(2.0 * mean) as u64 + 20 {
                    let chance = (count as f64 * mean.ln() - mean - libm::lgamma(count as f64 + 1.0)).exp();
                    spectrum.add(count, (kmers * chance).round() as u64);
                }
                (kmers, mean) = (kmers * 3.0 * (k - wrong_bases) as f64 / (wrong_bases + 1) as f64, mean * share);
            }
        }
        spectrum
    }

    #[test]
    fn the_rate_of_errors_is_found_however_deep_the_sequences_are() {
        let (nucleus, repeats) = ((1e6, 30.0), (1e5, 300.0));
        let mut samples = vec![vec![nucleus], vec![(1e6, 8.0)], vec![nucleus, repeats, (1e4, 3000.0)]];
        for depth in [500.0, 1500.0, 5000.0, 30_000.0] {
            samples.extend([vec![(1e5, depth)], vec![nucleus, (1e3, depth)], vec![nucleus, (1e5, depth)]]);
        }
        for (k, millionths) in [(15, 300), (21, 700), (21, 3300), (83, 700), (83, 2000)] {
            for sample in &samples {
                let found = error_millionths(k, &spectrum(k, millionths as f64 / 1e6, sample));
                // The last sequence is the deepest. If it has nearly all reads, the rate is only found roughly.
                let is_rough = matches!(sample.last(), Some((1e5, 1500.0..)));
                assert!(
                    found.abs_diff(millionths) <= millionths / if is_rough { 2 } else { 8 },
                    "{found} for {millionths} at k={k}: {sample:?}"
                );
            }
        }
        assert_eq!(error_millionths(21, &spectrum(21, 0.0, &[nucleus])), 0);
    }
}
