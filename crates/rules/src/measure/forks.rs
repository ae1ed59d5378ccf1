//! Heterozygosity and close subgenomes, from a sample of the graph's forks.
//!
//! A *fork* is a junction with one unitig on one side and two on the other. Sequence of one copy forks only where the
//! haplotypes differ, so its forks for each k-mer are the heterozygosity. Uneven coverage and contaminants give many k-mers
//! half of a copy's depth, but make no forks. Likewise sequence of two copies forks where the two differ.

use std::ops::Range;

use super::one_copy::{CURVES, OneCopy, curve_of};
use super::survey::{Group, Length, Survey};
use super::{Merged, SimilarCopies};

/// The depths, in copies, that are taken for one copy.
pub(super) const ONE_COPY: Range<f64> = 0.72..1.45;
/// An arm with less of a fork's reads is an error, or a variant of a few of many copies.
const LEAST_SHARE_OF_ARM: f64 = 0.2;
/// Depth varies along a genome, so further k-mers of a unitig say no more about its end.
const MOST_KMERS_COUNTED: f64 = 500.0;
/// Many alleles begin at no plain fork: those in repeats, and those whose other arm was taken for an error.
const ALLELES_PER_ARM: f64 = 2.0;
/// Few alleles are deeper, so they have no more k-mers than the pieces below this.
const MOST_COPIES_OF_ALLELE: f64 = 0.82;
/// Uneven coverage gives half of a copy's depth to at most this share of the k-mers. Any more are alleles, with or without forks.
const MOST_THIN_BY_BIAS: f64 = 0.33;
/// Where the peaks overlap, a rough fit takes many pieces of two copies for one.
const TWO_COPIES_PER_SEEN: f64 = 1.5;
/// Copies that differ more are taken for subgenomes without a doubt.
const GREATEST_DOUBTFUL_DIVERGENCE: f64 = 0.024;
/// A few equal repeats can make up as much of a genome as close subgenomes have in common, but they fork far less often.
const LEAST_SHARE_OF_FORKS: f64 = 0.25;
/// The k-mers that all subgenomes share are at least so frequent beside those that some share.
const LEAST_SHARE_OF_ALL: f64 = 0.35;

/// The sampled forks. Each stands for `weight` places at which copies begin to differ.
pub(super) struct Forks {
    /// The depth of each in copies, and its arms with theirs.
    forks: Vec<(f64, [(Group, f64); 2])>,
    weight: f64,
}

/// The k-mers of the pieces that have so many copies.
fn kmers_with(copies: Range<f64>, groups: &[(Group, f64)]) -> f64 {
    groups.iter().filter(|it| copies.contains(&it.1)).map(|it| it.0.kmers).sum()
}

fn near(copies: u64) -> Range<f64> {
    copies as f64 - 0.5..copies as f64 + 0.5
}

/// The number of subgenomes, from 2 to 4, if the groups of several copies are what those have in common.
pub(super) fn subgenomes(groups: &[(Group, f64)]) -> u64 {
    let bases = [2, 3, 4].map(|count| (count, count as f64 * kmers_with(near(count), groups)));
    let most = bases.iter().map(|it| it.1).fold(0.0, f64::max);
    bases.into_iter().rfind(|it| it.1 >= LEAST_SHARE_OF_ALL * most).map_or(2, |it| it.0)
}

impl Forks {
    pub fn of(survey: &Survey, one_copy: &OneCopy, kmers_per_read: f64) -> Self {
        let fork = |ends: &[_]| {
            let &[(first, a), (second, b), (third, c)] = ends else { return None };
            let pieces = match (first == second, second == third) {
                (false, true) => [a, b, c],
                (true, false) => [c, a, b],
                _ => return None,
            };
            let groups = pieces.map(|it| survey.group_of(it));
            let copies = groups.map(|it| one_copy.copies(&it));
            let weights = groups.map(|it| (it.kmers + kmers_per_read).min(MOST_KMERS_COUNTED));
            let sum: f64 = copies.iter().zip(weights).map(|(copies, weight)| copies * weight).sum();
            let is_even = copies[1].min(copies[2]) > LEAST_SHARE_OF_ARM * (copies[1] + copies[2]);
            is_even.then(|| {
                (sum / (weights[0] + (weights[1] + weights[2]) / 2.0), [1, 2].map(|arm| (groups[arm], copies[arm])))
            })
        };
        let ends = survey.sampled_ends();
        let junctions = ends.chunk_by(|a, b| a.0 >> 1 == b.0 >> 1);
        Self { forks: junctions.filter_map(fork).collect(), weight: survey.one_in as f64 / 2.0 }
    }

    fn with(&self, copies: Range<f64>) -> impl Iterator<Item = &[(Group, f64); 2]> {
        self.forks.iter().filter(move |it| copies.contains(&it.0)).map(|it| &it.1)
    }

    fn places(&self, copies: Range<f64>) -> f64 {
        self.weight * self.with(copies).count() as f64
    }

    /// For each curve, the k-mers of half a copy, of one and of two, relative to the first two. Each group comes with its copies.
    pub fn mixtures(&self, groups: &[(Group, f64)]) -> [[f64; 3]; CURVES] {
        std::array::from_fn(|curve| {
            let kmers =
                |it: &Group| if it.length > Length::Short && curve_of(it.length) == curve { it.kmers } else { 0.0 };
            let of_arms: f64 = self.with(0.0..ONE_COPY.end).flatten().map(|it| kmers(&it.0)).sum();
            let [near_half, thin, all, two] =
                [0.35..0.65, 0.0..MOST_COPIES_OF_ALLELE, 0.0..ONE_COPY.end, ONE_COPY.end..2.5].map(|copies| {
                    groups.iter().filter(|it| copies.contains(&it.1)).map(|it| kmers(&it.0)).sum::<f64>()
                });
            let all = all.max(1.0);
            let half = ((ALLELES_PER_ARM * self.weight * of_arms).min(thin) / all)
                .max(2.0 * (near_half / all - MOST_THIN_BY_BIAS))
                .min(0.9);
            [half, 1.0 - half, (TWO_COPIES_PER_SEEN * two / all).min(1.0)]
        })
    }

    /// The share of the bases at which the haplotypes differ, given the genome's groups with their copies. Forks of up to
    /// `most_copies` are taken for alleles.
    pub fn heterozygosity(&self, groups: &[(Group, f64)], merged: Merged, most_copies: f64) -> f64 {
        let places = self.places(0.0..most_copies) + merged.bubbles as f64;
        // At least the flanks of the forks are common to both haplotypes.
        places / (kmers_with(ONE_COPY, groups) - merged.kmers as f64).max(10.0 * places).max(1.0)
    }

    /// The length of one haplotype's share of the long alleles, in which the two have no k-mer in common. Very long
    /// arms are rather the thin parts of a bacterium, which meet at a repeat.
    pub fn unlike_bases(&self) -> f64 {
        let is_long_allele = |it: &(Group, f64)| it.0.length == Length::Longer && it.1 < ONE_COPY.start;
        let arms = self.with(0.0..ONE_COPY.end).filter(|arms| arms.iter().all(is_long_allele)).flatten();
        self.weight * arms.map(|it| it.0.kmers).sum::<f64>() / 2.0
    }

    /// The subgenomes of a genome of this size, if they are so close that they could be haplotypes.
    pub fn similar_copies(&self, groups: &[(Group, f64)], size: f64, k: usize) -> Option<SimilarCopies> {
        let count = subgenomes(groups);
        let share = count as f64 * kmers_with(near(count), groups) / size;
        let divergence = 1.0 - libm::pow(share.min(1.0), 1.0 / k as f64);
        let forks = self.places(near(count)) / kmers_with(near(count), groups);
        (divergence <= GREATEST_DOUBTFUL_DIVERGENCE && forks >= LEAST_SHARE_OF_FORKS * divergence)
            .then_some(SimilarCopies { count, divergence: 2.0 * divergence.max(forks) / count as f64 })
    }
}
