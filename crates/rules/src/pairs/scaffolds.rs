//! The rules by which pairs order contigs into scaffolds, where the sequence between them could not be spelt.
//!
//! 1. A pair whose mates lie in two anchors gives two [`Reach`]es. If both anchors lie near the ends of two contigs that
//!    [may be joined](ScaffoldRules::is_joinable), and the mates point out of those ends, the pair is a [`Span`].
//!    [Mate pairs](super::mate_pairs) are placed in the contigs themselves, and give spans too.
//! 2. Each end of a contig is [judged](ScaffoldRules::judge) by its spans. Two ends are joined if each chooses the other.
//! 3. Each chain of joined contigs is a scaffold. It is spelt from its lesser open end, and a circle is cut before the
//!    first end of its least contig. See [`ScaffoldRules::spacing`] for what lies between two contigs.
//!    Scaffolds are put in the same form and order as contigs, with A for N.
//! 4. With mate pairs, steps 2 and 3 are done in several [passes](ScaffoldRules::passes). In each later one, the scaffolds
//!    so far take the place of the contigs, and the spans are [carried on](ScaffoldRules::in_scaffold) to their ends. So the
//!    pairs of several short contigs count together. A contig that nothing has joined is stepped over, and stays alone.
//!
//! Contigs and scaffolds are named here by their positions, and their ends are numbered like those of unitigs.

use std::cmp::Reverse;

use super::gap_size::InsertSizes;
use super::mate_pairs::{MateLibrary, ReadStart, SHORTEST_INSERT};
use super::{Inserts, LONGEST_INSERT, PairRules, Placement};
use crate::agp::written_gap;
use crate::alternates::Location;
use crate::{Coverage, UnitigEnd};

/// A join needs so many different fragments.
const LEAST_FRAGMENTS: usize = 3;
/// With fewer than this, its reads must start over a stretch of a read's length in each contig. Those of a false join mostly
/// crowd into one short anchor, which is a repeat of two copies that was taken for one.
const AMPLE_FRAGMENTS: usize = 10;
/// Another neighbour is a rival if it has at least two fragments, and more than one for every so many of the best.
const RIVAL_RATIO: usize = 3;
/// A contig is joined only if it is this many of the longest inserts long. Most false joins are to shorter ones.
const LEAST_INSERTS: usize = 2;
/// Neighbours may overlap by so many bases, since both may have been extended over the same ones.
const MOST_OVERLAP: i32 = LONGEST_INSERT as i32;
/// So many bases of each end are searched for an overlap.
pub const SEARCHED_BASES: usize = 2 * MOST_OVERLAP as usize;
/// Shorter overlaps than this are not even looked at.
const CHANCE_OVERLAP: usize = 24;
/// An overlap is written once only if it has at least so many bases.
const LEAST_OVERLAP: usize = 160;
/// It may differ by so many from the estimate, which is poor between short contigs.
const MOST_ERROR: i32 = 1000;
/// Mate pairs join nothing shorter. Such a contig has few pairs, is often a repeat, and gives a poor estimate of its gaps.
const LEAST_LEN: i32 = 1000;
/// Further passes would join next to nothing.
const PASSES_WITH_MATE_PAIRS: usize = 4;

/// Says how far from an end of an anchor a read starts that points out of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    /// That end.
    pub end: UnitigEnd,
    /// The bases from the start of the read to that end.
    pub distance: u16,
}

/// Says the same of an end of a contig.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ContigReach {
    /// That end.
    pub end: UnitigEnd,
    /// The read's library. The ordinary pairs have number 0, and the libraries of mate pairs follow.
    pub library: u16,
    /// The bases from the start of the read to that end.
    pub distance: u16,
    /// A distance at which another read could have been placed too. It is no greater.
    pub nearest: u16,
    /// About the length of the contig, or `u16::MAX` if it is longer than any insert.
    pub contig_len: u16,
}

/// A pair whose mates reach the ends of two contigs, as the first of those ends sees it.
pub type Span = [ContigReach; 2];

/// The key by which spans are sorted. Those of one end come together, and among them those to one neighbour. Spans with
/// equal keys are copies of one fragment.
pub fn span_key([own, other]: &Span) -> ([UnitigEnd; 2], u16, [u16; 2]) {
    ([own.end, other.end], own.library, [own.distance, other.distance])
}

impl MateLibrary {
    /// The span of a pair, if it may lie across the gap between two contigs. `number` is the library's among those of mate pairs.
    ///
    /// Mates that could be a short pair, which faces the other way, are left out.
    pub fn span(&self, number: usize, mates: [ReadStart; 2]) -> Option<Span> {
        let side = usize::from(self.faces_outwards);
        let sum = |side: usize| mates.iter().map(|mate| usize::from(mate.distances[side])).sum::<usize>();
        let fits = sum(side) < self.sizes.last()?.0 as usize + SHORTEST_INSERT && sum(1 - side) >= SHORTEST_INSERT;
        let are_joinable = mates[0].end.unitig() != mates[1].end.unitig() && !mates.iter().any(|it| it.depth.is_deep());
        (fits && are_joinable).then(|| {
            mates.map(|ReadStart { end, distances, .. }| ContigReach {
                end: end.opposite_if(self.faces_outwards),
                library: u16::try_from(number + 1).expect("there are fewer libraries than that"),
                distance: distances[side],
                nearest: distances[side],
                contig_len: distances[0].saturating_add(distances[1]),
            })
        })
    }
}

/// The neighbour that an end of a contig has chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    /// The end by which the neighbour is entered.
    pub neighbour: UnitigEnd,
    /// The estimated number of bases between the two. It is negative if they seem to overlap.
    pub estimate: i32,
}

/// All that the spans between two ends say. Both ends get the same figures.
struct Link {
    neighbour: UnitigEnd,
    /// The length of the end's own contig, and that of the neighbour.
    lens: [i32; 2],
    fragments: usize,
    /// The length of the stretch in which their reads start, in the contig where it is shorter.
    spread: usize,
    /// It is negative if the contigs overlap.
    gap: i32,
}

impl Link {
    /// Whether the neighbours of two links from one end cannot both lie where their links put them.
    fn conflicts_with(&self, other: &Self) -> bool {
        let overlap = (self.gap + self.lens[1]).min(other.gap + other.lens[1]) - self.gap.max(other.gap);
        self.neighbour.unitig() == other.neighbour.unitig() || overlap > MOST_OVERLAP
    }
}

/// The rules for the contigs of one graph and its libraries.
pub struct ScaffoldRules {
    rules: PairRules,
    /// The longest insert of the ordinary pairs.
    longest_insert: i32,
    /// The inserts of each library, by its number. One that is not used has none.
    libraries: Vec<InsertSizes>,
}

impl ScaffoldRules {
    /// Derives the rules from those by which the contigs were made, and from the libraries that can be used.
    pub fn new<'a>(
        rules: &PairRules,
        ordinary: Option<&Inserts>,
        mate_pairs: impl Iterator<Item = Option<&'a MateLibrary>>,
    ) -> Self {
        let longest_insert = ordinary.map_or(0, |library| library.longest);
        let sizes = ordinary.into_iter().flat_map(|library| library.sizes.rows_in(..=longest_insert as u64));
        let others = mate_pairs.map(|library| library.map_or(Vec::new(), |library| library.sizes.clone()));
        let all = std::iter::once(sizes.map(|(size, reads)| (size as i32, reads)).collect()).chain(others);
        Self { rules: *rules, longest_insert, libraries: all.map(InsertSizes::new).collect() }
    }

    /// About the length of a read.
    fn read_len(&self) -> usize {
        self.rules.k + self.rules.kmers_per_read as usize - 1
    }

    fn has_mate_pairs(&self) -> bool {
        self.libraries[1..].iter().any(|sizes| sizes.longest() > 0)
    }

    /// The number of passes. Only mate pairs reach beyond the nearest neighbour.
    pub fn passes(&self) -> usize {
        if self.has_mate_pairs() { PASSES_WITH_MATE_PAIRS } else { 1 }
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
        let coverage = Coverage::new((len + 1 - self.rules.k) as u64, total_count);
        len >= LEAST_INSERTS * self.longest_insert as usize && !self.rules.depth(coverage).is_deep()
    }

    /// Whether any ordinary read in a unitig can reach an end of its contig.
    pub fn is_near_an_end(&self, location: Location) -> bool {
        is_within(location, self.longest_insert)
    }

    /// Whether any read in a contig can reach an end of its scaffold.
    pub fn is_near_a_scaffold_end(&self, location: Location) -> bool {
        is_within(location, self.libraries.iter().map(InsertSizes::longest).fold(0, i32::max) + MOST_OVERLAP)
    }

    /// Carries a reach on from a contig to the end of its scaffold, unless that is too far away.
    pub fn in_scaffold(&self, reach: ContigReach, location: Location) -> Option<ContigReach> {
        let (end, flank) = outer_end(reach.end, location);
        let [distance, nearest] = [reach.distance, reach.nearest].map(|it| saturated(usize::from(it) + flank));
        let reach = ContigReach { end, distance, nearest, contig_len: saturated(location.contig_len), ..reach };
        (i32::from(distance) < self.farthest(reach)).then_some(reach)
    }

    /// Whether two reaches are of different contigs, and no further from their ends than one insert allows.
    pub fn is_span(&self, [one, other]: Span) -> bool {
        let is_near = i32::from(one.distance) + i32::from(other.distance) < self.farthest(one);
        is_near && one.end.unitig() != other.end.unitig()
    }

    fn farthest(&self, reach: ContigReach) -> i32 {
        self.libraries[usize::from(reach.library)].longest() + MOST_OVERLAP
    }

    /// Carries a reach on from an anchor to the end of its contig, unless that is too far away.
    pub fn in_contig(&self, reach: Reach, location: Location) -> Option<ContigReach> {
        let (end, flank) = outer_end(reach.end, location);
        let distance = flank + usize::from(reach.distance);
        // A mate needs only k bases in its anchor, unless no read hangs over the end. Then all of it must lie there.
        let nearest = distance.min(flank + self.read_len());
        let [distance, nearest, contig_len] = [distance, nearest, location.contig_len].map(saturated);
        (i32::from(distance) < self.longest_insert).then_some(ContigReach {
            end,
            library: 0,
            distance,
            nearest,
            contig_len,
        })
    }

    /// Chooses the neighbour of an end, given all of its spans in order. It is the one with the most fragments
    /// among those that have several, and no rival.
    pub fn judge(&self, spans: &[Span]) -> Option<Gap> {
        let (has_mate_pairs, by_neighbour) = (self.has_mate_pairs(), spans.chunk_by(|a, b| a[1].end == b[1].end));
        let least_len = if has_mate_pairs { LEAST_LEN } else { 0 };
        let mut links: Vec<_> = by_neighbour.filter_map(|spans| self.link(spans)).collect();
        links.retain(|link| link.lens[0].min(link.lens[1]) >= least_len && link.gap >= -MOST_OVERLAP);
        links.sort_by_key(|link| (Reverse(link.fragments), link.neighbour));
        let has_rival = |link: &Link| {
            let mut strong = links.iter().take_while(|other| RIVAL_RATIO * other.fragments > link.fragments);
            strong.any(|other| other.neighbour != link.neighbour && (!has_mate_pairs || other.conflicts_with(link)))
        };
        let is_supported = |link: &Link| {
            link.fragments >= if link.spread >= self.read_len() { LEAST_FRAGMENTS } else { AMPLE_FRAGMENTS }
        };
        let best = links.iter().find(|link| is_supported(link) && !has_rival(link))?;
        Some(Gap { neighbour: best.neighbour, estimate: best.gap })
    }

    /// The number of letters N that are written between two neighbours, or less than zero by as many bases as they share.
    /// `before` gives the bases of the first contig from the gap backwards, and `after` those of the second from the gap on.
    ///
    /// Mate pairs join many contigs that were both extended into one repeat, and so overlap. The overlap is written once
    /// if it is exact, if there is no other, and if the pairs agree. A tandem repeat could have any number of units, and
    /// makes overlaps of up to a read's length.
    pub fn spacing(&self, gap: Gap, before: impl Iterator<Item = u8>, after: impl Iterator<Item = u8>) -> isize {
        let written = written_gap(gap.estimate) as isize;
        if !self.has_mate_pairs() {
            return written;
        }
        let (mut before, after) =
            (Vec::from_iter(before.take(SEARCHED_BASES)), Vec::from_iter(after.take(SEARCHED_BASES)));
        before.reverse();
        let mut overlaps =
            (CHANCE_OVERLAP..before.len().min(after.len())).filter(|&len| before.ends_with(&after[..len]));
        let least = LEAST_OVERLAP.max(self.read_len() + 10);
        match [overlaps.next(), overlaps.next()] {
            [Some(len), None] if len >= least && (gap.estimate + len as i32).abs() <= MOST_ERROR => -(len as isize),
            _ => written,
        }
    }

    /// The link that the spans between two ends make, unless they are all of one fragment. Its gap is the mean of those
    /// that the libraries give, weighted by their precision.
    fn link(&self, spans: &[Span]) -> Option<Link> {
        let fragments = spans.chunk_by(|a, b| span_key(a) == span_key(b)).count();
        if fragments < 2 {
            return None;
        }
        let lens = [0, 1].map(|side| spans.iter().map(|span| i32::from(span[side].contig_len)).fold(0, i32::max));
        let (mut weighted_gaps, mut weights) = (0, 0);
        for spans in spans.chunk_by(|a, b| a[0].library == b[0].library) {
            let nearest = |side: usize| spans.iter().map(|span| i32::from(span[side].nearest)).fold(i32::MAX, i32::min);
            // A contig's ends are often repeats, where no read is placed. The far one is taken to be like the near one.
            let farthest = |side: usize| {
                let seen = spans.iter().map(|span| i32::from(span[side].distance));
                seen.fold(lens[side] - nearest(side) - self.rules.k as i32, i32::max)
            };
            let distances =
                spans.chunk_by(|a, b| span_key(a) == span_key(b)).map(|copies| copies[0].map(|it| it.distance));
            let (count, sum) =
                distances.fold((0, 0), |(count, sum), [a, b]| (count + 1, sum + i128::from(a) + i128::from(b)));
            let sizes = &self.libraries[usize::from(spans[0][0].library)];
            let gap = sizes.gap(&[0, 1].map(|side| nearest(side)..=farthest(side)), (sum / count) as i32);
            let weight = (count << 32) / i128::from(sizes.variance);
            (weighted_gaps, weights) = (weighted_gaps + weight * i128::from(gap), weights + weight);
        }
        let spread = |side: usize| {
            let starts = || spans.iter().map(|span| usize::from(span[side].distance));
            starts().fold(0, usize::max) - starts().fold(usize::MAX, usize::min)
        };
        Some(Link {
            neighbour: spans[0][1].end,
            lens,
            fragments,
            spread: spread(0).min(spread(1)),
            gap: (weighted_gaps / weights) as i32,
        })
    }
}

/// Whether a part of a contig comes nearer than this to one of its ends.
fn is_within(Location { contig_len, visit, .. }: Location, distance: i32) -> bool {
    visit.start.min(contig_len - visit.start - visit.len) < distance as usize
}

/// The end of a contig that lies beyond an end of one of its parts, and the bases between the two.
fn outer_end(end: UnitigEnd, Location { contig, contig_len, visit }: Location) -> (UnitigEnd, usize) {
    let is_last = end.is_last() != visit.is_reversed;
    let flank = if is_last { contig_len - visit.start - visit.len } else { visit.start };
    (UnitigEnd::both(contig)[usize::from(is_last)], flank)
}

fn saturated(bases: usize) -> u16 {
    bases.min(u16::MAX.into()) as u16
}
