//! Counts subgenomes by how the two k-mers of a [pair](super::variants) share the reads of a site.
//!
//! The rarer k-mer is in one haplotype or in one subgenome, so it has a quarter or a half of the reads of two subgenomes, and a sixth
//! or a third of those of three. Unlike the peaks of the spectrum, these shares do not depend on the coverage of the site.

use libm::{exp, lgamma, log};

use super::variants::VariantPairs;

/// Pairs are used if their counts add up to so many times the depth that all copies share. Below that, further variants have taken
/// some of the copies from them.
const WHOLE_SITES: std::ops::Range<f64> = 0.9..1.5;
const FITTING_ROUNDS: usize = 30;

/// The logarithm of the chance of the pairs at the depth `top`, if so many haplotypes share that.
pub(super) fn likelihood(pairs: &VariantPairs, top: f64, haplotypes: usize) -> f64 {
    // Of four subgenomes, two can be nearer to each other than to the rest.
    let shares = [1, 2, 4].map(|carriers| (carriers as f64 / haplotypes as f64, 2 * carriers <= haplotypes));
    let is_used = |&(lesser, greater, _): &(u32, u32, f64)| {
        WHOLE_SITES.contains(&(f64::from(lesser + greater) / top)) && lesser >= least_count(lesser + greater)
    };
    let rows = Vec::from_iter(pairs.rows().filter(is_used).map(|(lesser, greater, pairs)| {
        let reads = lesser + greater;
        let [one, two, four] = shares.map(|(share, occurs)| if occurs { chance(lesser, reads, share) } else { 0.0 });
        // Repeats give a pair any shares.
        (pairs, [one, two, four, 1.0 / f64::from(reads / 2 + 1 - least_count(reads))])
    }));
    let mixed = |weights: [f64; 4], chances: [f64; 4]| {
        weights.iter().zip(chances).map(|(weight, chance)| weight * chance).sum::<f64>()
    };
    // How many of the sites have each share is found by expectation maximisation.
    let improve = |weights: [f64; 4], _| {
        let sites = [0, 1, 2, 3].map(|share| {
            rows.iter().map(|&(pairs, it)| pairs * weights[share] * it[share] / mixed(weights, it)).sum::<f64>()
        });
        sites.map(|it| it / sites.iter().sum::<f64>().max(f64::MIN_POSITIVE))
    };
    let weights = (0..FITTING_ROUNDS).fold([0.25; 4], improve);
    rows.iter().map(|&(pairs, chances)| pairs * log(mixed(weights, chances))).sum()
}

/// A k-mer that has fewer of so many reads may be an error.
fn least_count(reads: u32) -> u32 {
    (reads / 10 + 1).max(3)
}

/// The chance that the rarer k-mer has so many of the reads, if one k-mer has this share and neither is too rare to be used.
fn chance(lesser: u32, reads: u32, share: f64) -> f64 {
    let binomial = |part: u32| {
        let (part, rest) = (f64::from(part), f64::from(reads - part));
        let ways = lgamma(part + rest + 1.0) - lgamma(part + 1.0) - lgamma(rest + 1.0);
        exp(ways + part * log(share) + rest * log(1.0 - share))
    };
    let either_way = |part| binomial(part) + binomial(reads - part);
    either_way(lesser) / (1.0 - (0..least_count(reads)).map(either_way).sum::<f64>())
}
