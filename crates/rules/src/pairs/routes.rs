//! Where the branches of a fork lead, which tells alleles from the copies of a repeat, and says which allele stays.
//!
//! Among repeats, the two haplotypes seldom make simple bubbles. Each has anchors of its own, some of which are dead ends. A
//! choice that looked only at the next anchor would often take such a dead end, or another allele than the fork at the far side.
//!
//! So each end has a [`Route`]: the next few anchors beyond it, by the branches that are chosen there. In one *hop*, each anchor tells
//! the neighbours of each of its ends the route beyond the other end, all at once. An end keeps the route that each neighbour has told
//! it last. Where two branches meet again, the fork takes the cheaper way. Costs are the same in both directions, so the two forks
//! of a bubble agree.

use std::cmp::Reverse;
use std::ops::RangeInclusive;

use thresh_dna::mix;

use super::{Depth, LONGEST_INSERT, PairRules, Position};
use crate::UnitigEnd;

/// The hops that are taken once the extensions are final. Repeats are set aside between each two of these runs.
pub const ROUTING_HOPS: [usize; 3] = [4, 2, 1];
/// The anchors of a route that a neighbour is told.
pub const TOLD_ANCHORS: usize = 4;
/// A branch whose route has fewer anchors than this is a dead end.
const LEAST_ANCHORS_OF_A_WAY: usize = 3;
/// An inexact connection costs as much as so many further bases.
const INEXACT_BASES: i32 = 30;
/// An anchor that is thinner than this may be an error. Each 32nd of a copy that it lacks costs so many bases.
const THIN_DEPTH: Depth = Depth::percent(50);
const THIN_BASES: i32 = 4;
/// No doubt about one anchor costs so many bases. A way that is cheaper by more than that lacks part of the other.
const MOST_BASES_OF_DOUBT: i32 = INEXACT_BASES + THIN_BASES * THIN_DEPTH.0 as i32;
/// Mates may have skipped so many bases of a tandem array.
const SKIPPED_BASES: RangeInclusive<u64> = MOST_BASES_OF_DOUBT as u64 + 1..=LONGEST_INSERT as u64;
/// Where the doubts are known, so many show that too.
const SHORT_UNITS: RangeInclusive<u64> = INEXACT_BASES as u64 + 6..=LONGEST_INSERT as u64;
/// The lowest bits of a cost, in which hashes of the connections add up. They decide between ways of equal length.
const TIE_BITS: u32 = 15;
const COST_BITS: u32 = 30;
const _: () = assert!(2 * Position::MOST_UNITIGS < 1 << (u64::BITS - COST_BITS));

/// Up to [`TOLD_ANCHORS`], in order. Each word has the end by which one is entered, above the cost of the way through it. The words after
/// the last are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route(pub [u64; TOLD_ANCHORS]);

/// A neighbour, and the route that it has told.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Branch {
    /// The words of a [`Route`] that begins with the neighbour.
    way: [u64; 1 + TOLD_ANCHORS],
    /// The bases of its cost that stand for doubts about the neighbour.
    doubt: u64,
}

impl Route {
    /// The route of a dead end.
    pub const NONE: Self = Self([0; _]);
}

/// How two branches of a fork go on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Course {
    /// They lead to the same anchor.
    Meeting,
    /// One is a dead end, as far as is known.
    DeadEnd,
    /// They lead to different places.
    Parting,
}

impl Branch {
    fn anchors(&self) -> &[u64] {
        &self.way[..self.way.iter().take_while(|&&word| word != 0).count()]
    }

    /// The words that the two have for the first anchor of both.
    fn meeting(&self, other: &Self) -> Option<[u64; 2]> {
        let in_other = |own: u64| other.anchors().iter().find(|&word| word >> COST_BITS == own >> COST_BITS);
        self.anchors().iter().find_map(|&own| Some([own, *in_other(own)?]))
    }

    pub(super) fn course(&self, other: &Self) -> Course {
        match self.meeting(other) {
            Some(_) => Course::Meeting,
            None if self.anchors().len().min(other.anchors().len()) < LEAST_ANCHORS_OF_A_WAY => Course::DeadEnd,
            None => Course::Parting,
        }
    }

    /// Of two branches that do not meet, the one with more anchors is preferred, or else the nearer.
    fn rank(&self) -> impl Ord + use<> {
        (Reverse(self.anchors().len()), self.way[0] % (1 << COST_BITS))
    }

    /// Whether it leads straight to the second anchor of another branch, and lacks more of that one's bases than an inexact connection explains.
    fn skips_unit_of(&self, other: &Self) -> bool {
        let bases = |word: u64| (word % (1 << COST_BITS)) >> TIE_BITS;
        let lacking = bases(other.way[1]).saturating_sub(other.doubt + bases(self.way[0]));
        self.way[0] >> COST_BITS == other.way[1] >> COST_BITS && SHORT_UNITS.contains(&lacking)
    }

    /// Whether this is preferred to another branch. Of two that meet, the cheaper way is, unless it may be no allele, but the way of
    /// mates that skip a unit of a tandem array.
    fn beats(&self, other: &Self) -> bool {
        match self.meeting(other) {
            Some(_) if self.skips_unit_of(other) || other.skips_unit_of(self) => other.skips_unit_of(self),
            Some([own, others]) if SKIPPED_BASES.contains(&(own.abs_diff(others) >> TIE_BITS)) => own > others,
            Some([own, others]) => own < others,
            None => self.rank() < other.rank(),
        }
    }

    /// The position of the branch that a fork takes. Three can beat each other in a circle, so it is the one that the fewest beat.
    pub(super) fn best(all: &[Self]) -> usize {
        let losses = |own: &Self| all.iter().filter(|&other| other != own && other.beats(own)).count();
        (0..all.len())
            .min_by_key(|&at| (losses(&all[at]), all[at].rank(), all[at].way[0]))
            .expect("a fork has branches")
    }
}

impl PairRules {
    /// The branch that a connection of `end` leads into, given the route that its neighbour has told.
    #[inline]
    pub(super) fn branch(&self, end: UnitigEnd, by: &Connection, beyond: Route) -> Branch {
        let lacking = i32::from(THIN_DEPTH.0.saturating_sub(by.depth.0));
        let doubt = INEXACT_BASES * i32::from(by.is_inexact) + THIN_BASES * lacking;
        let bases = by.gap + i32::from(by.kmers) + self.k as i32 - 1 + doubt;
        let tie = mix(end.number() + by.neighbour.number()) % ((1 << TIE_BITS) / (1 + TOLD_ANCHORS as u64));
        let cost = (bases.max(1) as u64) << TIE_BITS | tie;
        let way = std::array::from_fn(|at| match at.checked_sub(1).map(|at| beyond.0[at]) {
            None => by.neighbour.number() << COST_BITS | cost,
            Some(0) => 0,
            Some(word) => word + cost,
        });
        Branch { way, doubt: doubt as u64 }
    }

    /// The route of an end that has [chosen](super::Verdict::choice) this connection, given what its neighbour has told.
    #[inline]
    pub fn route(&self, end: UnitigEnd, by: &Connection, beyond: Route) -> Route {
        Route(*self.branch(end, by, beyond).way.first_chunk().expect("a branch is longer than a route"))
    }
}

/// The evidence of one extension that an end is followed by another anchor.
///
/// Connections are ordered so that those to one neighbour are together, and the most reliable of them comes first. That
/// one gives the sequence in between. Both ends of a connection put it in the same place among the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection {
    /// The end by which the neighbour is entered.
    pub neighbour: UnitigEnd,
    /// The number of the neighbour's k-mers, up to a limit.
    pub kmers: u16,
    /// Whether the extension differs from one of the two anchors where it leaves the first or enters the second. If
    /// that is an indel, the gap is wrong by its length.
    pub is_inexact: bool,
    /// Where in the extension the first of the two anchors ends.
    pub offset: i32,
    /// The end whose extension it is.
    pub source: UnitigEnd,
    /// The number of bases between the two anchors. It is negative if they overlap.
    pub gap: i32,
    /// The depth of the neighbour.
    pub depth: Depth,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A branch that enters by an end of its own, and meets all others after so many bases.
    fn way(entry: u64, bases: u64) -> Branch {
        Branch { way: [entry << COST_BITS | 50 << TIE_BITS, 9 << COST_BITS | bases << TIE_BITS, 0, 0, 0], doubt: 0 }
    }

    #[test]
    fn the_longer_way_is_taken_only_if_mates_can_have_skipped_the_difference() {
        let best = [30, 300, 5000].map(|more| Branch::best(&[way(1, 200), way(2, 200 + more)]));
        assert_eq!(best, [0, 1, 0]);
    }

    #[test]
    fn a_way_straight_to_the_meeting_loses_if_it_lacks_a_short_unit() {
        let straight = Branch { way: [9 << COST_BITS | 200 << TIE_BITS, 0, 0, 0, 0], doubt: 0 };
        let best = |(more, doubt): (u64, u64)| Branch::best(&[straight, Branch { doubt, ..way(2, 200 + more) }]);
        assert_eq!([(35, 0), (36, 0), (60, 60)].map(best), [0, 1, 0]);
    }

    #[test]
    fn the_order_of_three_branches_that_beat_each_other_in_a_circle_does_not_matter() {
        let [a, b, c] = [way(1, 200), way(2, 260), way(3, 320)];
        assert!(a.beats(&b) && b.beats(&c) && c.beats(&a));
        let orders = [[a, b, c], [a, c, b], [b, a, c], [b, c, a], [c, a, b], [c, b, a]];
        assert_eq!(orders.map(|all| all[Branch::best(&all)]), [a; 6]);
    }
}
