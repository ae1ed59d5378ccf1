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

/// A read is not thinned if its weight is over one in so many of the distinct reads of its place.
const HEAVY_ONE_IN: u32 = 8;
/// A read is of an insertion if it shares so many differences from the molecule with each of two others.
const OWN_DIFFERENCES: usize = 3;

/// The weight of a read once its molecule is thinned from one depth to another, or to under twice that. Most get 0.
/// One that stands for much of the molecule stays as it is, as the many equal reads of an amplicon do.
pub(super) fn thinned((read, weight): (ReadId, u32), from: u32, to: u32) -> u32 {
    let factor = if weight > (from / HEAVY_ONE_IN).max(1) { 1 } else { (from / to).max(1) };
    let stays = mix(u64::from(read) << 32 | u64::from(factor)).is_multiple_of(factor.into());
    if stays { weight.saturating_mul(factor) } else { 0 }
}

/// The depth of the molecule that a read of so many tokens is of, if the partners of its hot seeds span it.
pub(super) fn molecule_depth(len: usize, matches: &[Match], depth: Depth) -> Option<u32> {
    let is_alike = |it: &&Match| 2 * it.shared > it.own[1] - it.own[0];
    let hot = Vec::from_iter(matches.iter().filter(|it| depth.is_hot(it.greatest_count)).filter(is_alike));
    let mut counts = Vec::from_iter(hot.iter().map(|it| it.greatest_count));
    counts.sort_unstable();
    // A short read of an array shows no period by itself.
    let is_array = || 4 * hot.iter().filter(|it| is_periodic(it.tokens)).count() > hot.len();
    let is_spanned = |_: &u32| support(len, &hot) >= (depth.used() / 3).max(4);
    counts
        .get(counts.len() / 2)
        .copied()
        .filter(is_spanned)
        .filter(|_| !is_array() && !is_insertion(len, matches, &hot))
}

/// Whether a read is of a copy of the molecule in the genome. Its differences from the `hot` partners then recur together in other
/// reads, which errors do not.
fn is_insertion(len: usize, matches: &[Match], hot: &[&Match]) -> bool {
    // For each link, the hot partners that differ there less those that have it.
    let mut steps = vec![0_i32; len];
    for found in hot {
        let differing = found.differences.iter().map(|it| (it.own, 2));
        for ([from, to], weight) in differing.chain([(found.own, -1)]) {
            steps[from as usize] += weight;
            steps[to as usize] -= weight;
        }
    }
    (1..len).for_each(|at| steps[at] += steps[at - 1]);
    let begins = |&link: &usize| steps[link] > 0 && (link == 0 || steps[link - 1] <= 0);
    let places = Vec::from_iter((0..len).filter(begins).map(|link| link as u32 + 1));
    let shared = |found: &Match| {
        let is_within = |place: u32| found.runs().any(|[first, _, len]| (first..first + len).contains(&place));
        places.iter().filter(|&&place| is_within(place)).count()
    };
    places.len() >= OWN_DIFFERENCES && matches.iter().filter(|it| shared(it) >= OWN_DIFFERENCES).nth(1).is_some()
}

/// The weight of a read by the median count of its seeds. In a sample that is deeper than needed, all are thinned so. In any other, a
/// round that thins by counts takes those that have no seed of under two or three copies.
pub(super) fn thinned_by_counts(read: (ReadId, u32), counted: &[Counted], round: Round, depth: Depth) -> u32 {
    let is_too_deep = depth.0 >= 2 * AMPLE_DEPTH;
    let is_solid = |&count: &u32| Depth(depth.used()).is_solid(count);
    let mut counts = Vec::from_iter(counted.iter().map(|it| it.count).filter(is_solid));
    let least = counts.iter().copied().min().unwrap_or(0);
    if least == 0
        || round.thinning == Thinning::Never
        || !is_too_deep && (round.thinning != Thinning::ByCounts || 2 * least < 5 * depth.0)
    {
        return read.1;
    }
    let middle = counts.len() / 2;
    thinned(read, *counts.select_nth_unstable(middle).1, if is_too_deep { AMPLE_DEPTH } else { 2 * depth.0 })
}
