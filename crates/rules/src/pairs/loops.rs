//! Joins chains through a repeat of two copies that no pair spans, if there is only one way to pass through both.
//!
//! The two terminal repeats of a young retrotransposon are the usual case, and a tandem duplication is another. The genome
//! reads A R B R C. Two open ends run into each side of the repeat R, and one on each side belongs to the chain B. The
//! only other reading is A R C with a separate circle of B and R, which would have to be as deep as the chromosome.
//! Large plasmids often are, so B must be short enough for a retrotransposon.
//!
//! Inverted copies are left alone, since B could then lie either way round.

use super::{Depth, Hit, PairRules};
use crate::{Coverage, UnitigEnd};

/// A deeper repeat may well have a third copy, whose neighbours have not been seen.
const DEEPEST_REPEAT: Depth = Depth::percent(250);
/// Two anchors may be of different molecules if one has this percentage of the other's depth, and exceeds it by so many standard
/// deviations.
const LEAST_PERCENT_OF_OTHER_MOLECULE: u128 = 112;
const DEVIATIONS: u128 = 4;
/// The longest retrotransposons of plants have about so many k-mers.
const MOST_KMERS_IN_LOOP: u64 = 25_000;

/// An open end whose extension runs into a repeat of two copies. Those of one repeat are ordered by the side that they enter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Approach {
    /// The end by which the repeat is entered.
    pub repeat: UnitigEnd,
    /// The open end.
    pub from: UnitigEnd,
    /// A number that all anchors of its chain have, and no others.
    pub chain: u64,
    /// The number of bases between the open end and the repeat. It is negative if they overlap.
    pub gap: i32,
    /// Whether the anchor of the open end may be part of a loop. A [deep](Depth::is_deep) one is passed more than once, and a very long
    /// one may be a plasmid's.
    pub suits_loop: bool,
    /// Its depth as it was read. In a small genome, a few plasmids can pass for a bias of their GC, which would even them out.
    pub depth: Depth,
    /// About the number of the pairs in its nearer half, as far as this holds it. The other half may make an approach too.
    pub pairs: u16,
}

/// Whether the anchors of two approaches clearly differ in depth from those of two others.
fn differ_in_depth(groups: [[&Approach; 2]; 2]) -> bool {
    let pairs = groups.map(|two| two.iter().map(|it| u128::from(it.pairs)).sum::<u128>().max(1));
    let sums =
        groups.map(|two| two.iter().map(|it| 100 * u128::from(it.pairs) * it.depth.parts() as u128).sum::<u128>());
    let [one, other] = [0, 1].map(|at| sums[at] / pairs[at]);
    100 * one.max(other) > LEAST_PERCENT_OF_OTHER_MOLECULE * one.min(other)
        && one.abs_diff(other).pow(2) * pairs[0] * pairs[1] > DEVIATIONS.pow(2) * one * other * (pairs[0] + pairs[1])
}

impl PairRules {
    /// The approach of an open end to the longest deep anchor on its path, if that seems to have two copies. The coverage of
    /// its own anchor is given as it was read, and corrected for GC bias.
    pub fn approach(
        &self,
        from: UnitigEnd,
        [anchor, corrected]: [Coverage; 2],
        chain: u64,
        path: &[Hit],
    ) -> Option<Approach> {
        let deep = path.iter().filter(|hit| Depth(hit.depth).is_deep());
        let hit = deep.max_by_key(|hit| (hit.kmers, hit.exit.unitig()))?;
        let is_entered_once = path.iter().filter(|it| it.exit.unitig() == hit.exit.unitig()).count() == 1;
        (Depth(hit.depth) <= DEEPEST_REPEAT && hit.is_exact[0] && is_entered_once).then(|| Approach {
            repeat: hit.exit.opposite(),
            from,
            chain,
            gap: hit.start,
            suits_loop: !self.depth(corrected).is_deep() && anchor.kmers <= MOST_KMERS_IN_LOOP,
            depth: self.depth(anchor),
            pairs: (anchor.total_count / self.kmers_per_read / 4).min(u16::MAX.into()) as u16,
        })
    }
}

/// Decides from all approaches to a repeat of `len` bases, which are in order. Gives the two joins through it, each as the
/// positions of an approach to its first end and of one to its last.
pub fn joins_through_repeat(approaches: &[Approach], len: usize) -> Option<[[usize; 2]; 2]> {
    if !approaches.iter().map(|it| it.repeat.side()).eq([0, 0, 1, 1]) {
        return None;
    }
    let is_loop = |&[first, last]: &[usize; 2]| approaches[first].chain == approaches[last].chain;
    let [[first, last]] = Vec::from_iter([[0, 2], [0, 3], [1, 2], [1, 3]].into_iter().filter(is_loop))[..] else {
        return None;
    };
    let is_suited = approaches[first].suits_loop && approaches[last].suits_loop;
    // Each end of the loop is joined to the approach on the far side that is not its own.
    let other_on_same_side = |approach: usize| approach ^ 1;
    let joins = [[first, other_on_same_side(last)], [other_on_same_side(first), last]];
    let overlap = |join: [usize; 2]| join.iter().map(|&at| (-approaches[at].gap).max(0) as usize).sum::<usize>();
    // A loop that is deeper than its neighbours, or thinner, is a plasmid.
    let is_molecule = differ_in_depth(
        [[first, last], [first, last].map(other_on_same_side)].map(|two| two.map(|at| &approaches[at])),
    );
    (is_suited && !is_molecule && joins.into_iter().all(|join| overlap(join) <= len)).then_some(joins)
}
