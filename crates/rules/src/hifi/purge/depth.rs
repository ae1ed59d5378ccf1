//! The depth of one copy of the genome, with all its haplotypes. Purging and the flags of the contigs go by it.
//!
//! Where haplotypes are laid out apart, each has half of that depth, and so has each of two close subgenomes. The *pairs* are taken
//! for haplotypes if little else is as deep as one of their sides: the rest is then homozygous, and as deep as both.

use foldhash::HashMap;

use super::Stated;
use crate::hifi::layout::{Draft, Member, positions};
use crate::hifi::quantile;

/// A depth is the weight of the reads that begin within so many compressed bases.
pub(super) const DEPTH_SPAN: i64 = 1 << 20;
/// It is measured in windows of so many members.
const WINDOW_MEMBERS: usize = 64;
/// Sequence counts by its reads up to this depth, which is about 25x, and beyond that by its length. So neither a large and thin
/// contaminant nor a small and deep one passes for the genome.
const AMPLE_DEPTH: i64 = DEPTH_SPAN / 400;
/// The pairs are haplotypes if they and the sequence that is as deep as both are this percentage of what has either depth.
const DIPLOID_PERCENT: i64 = 70;
/// If over this percentage of that is as deep as both, it has the depth of one copy, though the haplotypes of the rest are not found.
const HOMOZYGOUS_PERCENT: i64 = 22;
/// The pairs are no haplotypes if purging them would leave less than this percentage of a stated size.
const LEFT_PERCENT: i64 = 70;
/// A sample is heterozygous if those are this percentage of it. In any other, only the runs count whose own depths show it.
const HETEROZYGOUS_PERCENT: i64 = 50;
/// From this percentage on, they tell the depth better than the windows, which may hold both half and whole depths.
const TELLING_PERCENT: i64 = 10;

/// A depth, and the compressed bases that have it.
pub(super) type Stretch = [i64; 2];

/// The weight of some members, and about the compressed bases within which those reads begin.
pub(super) fn weight_and_span(members: &[Member]) -> [i64; 2] {
    let span = positions(members)[members.len() - 1] + i64::from(members[0].span / 4);
    [members.iter().map(|it| i64::from(it.weight)).sum(), span.max(1)]
}

pub(super) fn stretch(members: &[Member]) -> Stretch {
    let [weight, span] = weight_and_span(members);
    [weight * DEPTH_SPAN / span, span]
}

/// What a stretch counts for.
fn mass(&[depth, span]: &Stretch) -> i64 {
    depth.min(AMPLE_DEPTH) * span / 64
}

/// The median depth of some stretches.
pub(super) fn usual(all: &[Stretch]) -> i64 {
    quantile(all.iter().map(|it| (it[0], mass(it) as usize)).collect(), 50)
}

/// Adds the weight of each alternate to the members that it lies beside. A short bubble has taken it from them.
pub(super) fn restore_weights(drafts: &mut [Draft], alternates: &[Draft]) {
    let mut taken = HashMap::<_, u32>::default();
    for alternate in alternates {
        let half = u32::try_from(weight_and_span(&alternate.members)[0] / 2).unwrap_or(u32::MAX);
        for beside in alternate.beside.iter().flatten() {
            taken.entry(beside.vertex.read()).and_modify(|it| *it = it.saturating_add(half)).or_insert(half);
        }
    }
    for member in drafts.iter_mut().flat_map(|it| &mut it.members) {
        member.weight = member.weight.saturating_add(taken.get(&member.entry.to.read()).copied().unwrap_or(0));
    }
}

/// What the depths of the drafts and of their pairs show.
pub(super) struct Depths {
    /// That of one copy.
    pub copy: i64,
    /// The usual one of the drafts, which may hold one haplotype each.
    pub window: i64,
    /// The usual one of each side of a pair.
    pub side: i64,
    /// Whether much of the genome is in pairs of haplotypes.
    pub is_heterozygous: bool,
    /// Whether the drafts are no larger than the stated size allows, if there is one.
    pub fits_size: Option<bool>,
}

impl Depths {
    /// Each of the `pairs` has the mean depth of its two sides, and the span of one.
    pub fn new(drafts: &[Draft], pairs: &[Stretch], stated: Stated) -> Self {
        let windows = Vec::from_iter(drafts.iter().flat_map(|it| it.members.chunks(WINDOW_MEMBERS)).map(stretch));
        let near = |all: &[Stretch], depth: i64| {
            Vec::from_iter(all.iter().copied().filter(|it| 3 * it[0] >= 2 * depth && 2 * it[0] < 3 * depth))
        };
        let span = |all: &[Stretch]| all.iter().map(|it| it[1]).sum::<i64>();
        // If many pairs have half the depth of the usual ones, they are the haplotypes, and those are subgenomes.
        let (window, side) = (usual(&windows), usual(pairs));
        let mut thinner = near(pairs, side / 2);
        thinner.retain(|it| 5 * it[0] < 3 * side);
        let side = if 3 * span(&thinner) > span(&near(pairs, side)) { usual(&thinner) } else { side };
        let (pairs, halves) = (near(pairs, side), span(&near(&windows, side)));
        let mut deeper = near(&windows, 2 * side);
        deeper.retain(|it| 2 * it[0] >= 3 * side);
        let wholes = span(&deeper);
        // Close subgenomes look just like haplotypes, but make the genome as large as the drafts.
        let fits_size = stated.genome_span.map(|size| 3 * drafts.iter().map(Draft::span).sum::<i64>() <= 4 * size);
        let is_diploid = 200 * (span(&pairs) + wholes) >= DIPLOID_PERCENT * (halves + 2 * wholes);
        // What is left of these depths must still make the stated size. Two subgenomes run alongside for at most half of that.
        let leaves_size = |size: i64| 100 * (halves + wholes - span(&pairs)) >= LEFT_PERCENT * size;
        let may_be_haplotypes = fits_size != Some(true) && stated.genome_span.is_none_or(leaves_size);
        let are_haplotypes =
            may_be_haplotypes && (is_diploid || stated.genome_span.is_some_and(|size| 20 * span(&pairs) >= 11 * size));
        let percent = 200 * pairs.iter().map(mass).sum::<i64>() / windows.iter().map(mass).sum::<i64>().max(1);
        let are_telling = percent >= TELLING_PERCENT && 3 * window >= 2 * side;
        let are_wholes_many =
            may_be_haplotypes && 100 * wholes > HOMOZYGOUS_PERCENT * (halves + wholes) && 3 * window >= 2 * side;
        let copy = match (are_haplotypes && are_telling, are_wholes_many) {
            (true, _) => window.max(2 * side),
            (false, true) => window.max(usual(&deeper)),
            (false, false) => window,
        };
        Self { copy, window, side, is_heterozygous: are_haplotypes && percent >= HETEROZYGOUS_PERCENT, fits_size }
    }
}
