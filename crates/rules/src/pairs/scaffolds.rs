//! The rules by which pairs order contigs into scaffolds, where the sequence between them could not be spelt.
//!
//! 1. A pair whose mates lie in two anchors gives two [`Reach`]es. If both anchors lie near the ends of two contigs, and
//!    the mates point out of those ends, the pair is a [`Span`].
//! 2. Each end of a contig is [judged](ScaffoldRules::judge) by its spans. Two ends are joined if each chooses the other.
//! 3. Each chain of joined contigs is a scaffold. It is spelt from its lesser open end, and a circle is cut before the
//!    first end of its least contig. Scaffolds are put in the same form and order as contigs, with A for N.
//!
//! Contigs are named here by their positions, and their ends are numbered like those of unitigs.

use super::{Library, PairRules, Placement};
use crate::agp::written_gap;
use crate::alternates::Location;
use crate::{Coverage, UnitigEnd};

/// A join needs so many different fragments.
const LEAST_FRAGMENTS: usize = 3;
/// Another neighbour is a rival if it has at least two fragments, and more than one for every so many of the best.
const RIVAL_RATIO: usize = 5;
/// A contig is joined only if it is this many of the longest inserts long. Most false joins are to shorter ones.
const LEAST_INSERTS: usize = 2;

/// Says how far from an end of an anchor a read starts that points out of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    /// That end.
    pub end: UnitigEnd,
    /// The bases from the start of the read to that end.
    pub distance: u16,
}

/// Says the same of an end of a contig.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ContigReach {
    /// That end.
    pub end: UnitigEnd,
    /// The bases from the start of the read to that end.
    pub distance: u16,
    /// Those of them that lie beyond the read's anchor.
    pub flank: u16,
}

/// A pair whose mates point out of two contigs, as one of the two ends sees it. Spans are ordered so that those of one
/// end are together, and among them those to one neighbour.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    /// That end and the other.
    pub ends: [UnitigEnd; 2],
    /// The [`ContigReach::distance`] of each mate. Pairs that agree in these are copies of one fragment.
    pub distances: [u16; 2],
    /// The [`ContigReach::flank`] of each mate.
    pub flanks: [u16; 2],
}

impl Span {
    /// The span of a pair from each of its ends, unless both are of one contig.
    pub fn both(one: ContigReach, other: ContigReach) -> impl Iterator<Item = Self> {
        let seen_from = |[a, b]: [ContigReach; 2]| Self {
            ends: [a.end, b.end],
            distances: [a.distance, b.distance],
            flanks: [a.flank, b.flank],
        };
        [[one, other], [other, one]].map(seen_from).into_iter().filter(move |_| one.end.unitig() != other.end.unitig())
    }
}

/// The neighbour that an end of a contig has chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The end by which the neighbour is entered.
    pub neighbour: UnitigEnd,
    /// The number of letters N between the two.
    pub len: usize,
}

/// The rules for the contigs of one graph and one library.
pub struct ScaffoldRules {
    rules: PairRules,
    longest_insert: i32,
    /// For each length of the shortest insert that can span a gap, the mean slack, in tenths, of the pairs that do. It
    /// never rises.
    ///
    /// The *slack* of a pair is the number of bases by which it is longer than that. A pair with more slack has more
    /// places in which it spans the gap, so long inserts are seen more often than the library has them. A gap is
    /// estimated by finding its pairs' mean slack here, which allows for that.
    mean_slacks: Vec<u64>,
}

impl ScaffoldRules {
    /// Derives the rules from those by which the contigs were made.
    pub fn new(rules: &PairRules, library: &Library) -> Self {
        let mut least = u64::MAX;
        let mean_slack = |shortest: u64| {
            let (mut places, mut slacks) = (0_u128, 0_u128);
            for (insert, reads) in library.sizes.rows().filter(|&(insert, _)| insert <= library.longest as u64) {
                let Some(slack) = insert.checked_sub(shortest).map(u128::from) else { continue };
                places += u128::from(reads) * (slack + 1);
                slacks += u128::from(reads) * (slack + 1) * slack;
            }
            least = least.min((10 * slacks).checked_div(places)? as u64);
            Some(least)
        };
        Self { rules: *rules, longest_insert: library.longest, mean_slacks: (0..).map_while(mean_slack).collect() }
    }

    /// The reaches of a pair, given the first placement of each mate, if it may span the gap between two anchors.
    #[inline]
    pub fn reaches(&self, mates: [Placement; 2]) -> Option<[Reach; 2]> {
        let fits = -(mates[0].from_end + mates[1].from_end) <= self.longest_insert + self.rules.k as i32;
        (fits && mates[0].end.unitig() != mates[1].end.unitig())
            .then(|| mates.map(|mate| Reach { end: mate.end, distance: -mate.from_end as u16 }))
    }

    /// Whether a contig may be joined to others. Pairs step over a short one, and a deep one has several places.
    pub fn is_joinable(&self, len: usize, total_count: u64) -> bool {
        let coverage = Coverage { kmers: (len + 1 - self.rules.k) as u64, total_count };
        len >= LEAST_INSERTS * self.longest_insert as usize && !self.rules.depth(coverage).is_deep()
    }

    /// Whether any read in a unitig can reach an end of its contig.
    pub fn is_near_an_end(&self, Location { contig_len, visit, .. }: Location) -> bool {
        visit.start.min(contig_len - visit.start - visit.len) < self.longest_insert as usize
    }

    /// Carries a reach on from an anchor to the end of its contig, unless that is too far away.
    pub fn in_contig(&self, reach: Reach, Location { contig, contig_len, visit }: Location) -> Option<ContigReach> {
        let points_to_last = reach.end.is_last() != visit.is_reversed;
        let flank = if points_to_last { contig_len - visit.start - visit.len } else { visit.start };
        let (end, distance) =
            (UnitigEnd::both(contig)[usize::from(points_to_last)], flank + usize::from(reach.distance));
        (distance < self.longest_insert as usize).then_some(ContigReach {
            end,
            distance: distance as u16,
            flank: flank as u16,
        })
    }

    /// Chooses the neighbour of an end, given all of its spans in order. It needs several fragments, and no rival.
    pub fn judge(&self, spans: &[Span]) -> Option<Gap> {
        let mut fragments = spans.to_vec();
        fragments.dedup_by_key(|span| (span.ends, span.distances));
        let mut by_neighbour: Vec<_> = fragments.chunk_by(|a, b| a.ends == b.ends).collect();
        by_neighbour.sort_by_key(|spans| std::cmp::Reverse(spans.len()));
        let (best, rival) = (by_neighbour.first()?, by_neighbour.get(1).map_or(0, |spans| spans.len()));
        if best.len() < LEAST_FRAGMENTS || rival > 1 && RIVAL_RATIO * rival > best.len() {
            return None;
        }
        Some(Gap { neighbour: best[0].ends[1], len: written_gap(self.gap(best, spans)) })
    }

    /// Estimates the distance between two contigs, which is negative if they overlap. Both ends get the same figure.
    fn gap(&self, fragments: &[Span], spans: &[Span]) -> i32 {
        let (k, all) = (self.rules.k as u64, || spans.iter().filter(|span| span.ends == fragments[0].ends));
        // A mate needs only k bases in its anchor, unless no read hangs over the end. Then all of it must lie there.
        let nearest = |side: usize| {
            let at_most = |span: &Span| u64::from(span.flanks[side]) + k + self.rules.kmers_per_read - 1;
            all().map(|span| u64::from(span.distances[side]).min(at_most(span))).min().expect("there is a span")
        };
        let (nearest, distances) = (nearest(0) + nearest(1), fragments.iter().flat_map(|span| span.distances));
        let slack = 10 * distances.map(u64::from).sum::<u64>() / fragments.len() as u64 - 10 * nearest;
        self.mean_slacks.partition_point(|&mean| mean > slack) as i32 - nearest as i32
    }
}
