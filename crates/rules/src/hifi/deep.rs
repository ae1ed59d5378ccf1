//! Thins organelles and other molecules that are read far more deeply than the genome.
//!
//! In a large genome's reads, a plastid is so deep that each of its errors recurs as often as a seed of one copy. Counts alone cannot tell
//! such a read from one that joins two young transposons. So a read whose seeds are mostly hot also meets the partners of a few of
//! those. If they span all of it, it is of a deep molecule. Most such reads are left out, and the others take the majority's tokens.

use thresh_dna::mix;

use super::overlaps::support;
use super::seeds::{AMPLE_DEPTH, Counted};
use super::tokens::is_periodic;
use super::{Depth, Match, ReadId, Round, Thinning};

/// The weight of a read once its molecule is thinned from one depth to another, or to under twice that. Most get 0.
pub(super) fn thinned(read: ReadId, from: u32, to: u32) -> u32 {
    let weight = (from / to).max(1);
    if mix(u64::from(read) << 32 | u64::from(weight)).is_multiple_of(weight.into()) { weight } else { 0 }
}

/// The depth of the molecule that a read of so many tokens is of, if the partners of its hot seeds span it.
pub(super) fn molecule_depth(len: usize, matches: &[Match], depth: Depth) -> Option<u32> {
    let is_alike = |it: &&Match| 2 * it.shared > it.own[1] - it.own[0];
    let hot = Vec::from_iter(matches.iter().filter(|it| depth.is_hot(it.greatest_count)).filter(is_alike));
    let mut counts = Vec::from_iter(hot.iter().map(|it| it.greatest_count));
    counts.sort_unstable();
    // A short read of an array shows no period by itself.
    let is_array = || 4 * hot.iter().filter(|it| is_periodic(it.tokens)).count() > hot.len();
    counts.get(counts.len() / 2).copied().filter(|_| support(len, &hot) >= (depth.used() / 3).max(4) && !is_array())
}

/// The weight of a read by the median count of its seeds. In a sample that is deeper than needed, all are thinned so. In any other, a
/// round that thins by counts takes those that have no seed of under two or three copies.
pub(super) fn thinned_by_counts(read: ReadId, counted: &[Counted], round: Round, depth: Depth) -> u32 {
    let is_too_deep = depth.0 >= 2 * AMPLE_DEPTH;
    let is_solid = |&count: &u32| Depth(depth.used()).is_solid(count);
    let mut counts = Vec::from_iter(counted.iter().map(|it| it.count).filter(is_solid));
    let least = counts.iter().copied().min().unwrap_or(0);
    if least == 0
        || round.thinning == Thinning::Never
        || !is_too_deep && (round.thinning != Thinning::ByCounts || 2 * least < 5 * depth.0)
    {
        return 1;
    }
    let middle = counts.len() / 2;
    thinned(read, *counts.select_nth_unstable(middle).1, if is_too_deep { AMPLE_DEPTH } else { 2 * depth.0 })
}
