//! Lays the reads of the cleaned graph out as drafts of contigs.

use std::cmp::Reverse;
use std::ops::Range;

use super::Vertex;
use super::graph::Graph;
use super::overlaps::Arc;
use crate::{Haplotypes, Options};

/// A path of fewer reads than this, with those that they contain, is left out.
const LEAST_WEIGHT: u64 = 3;
/// Cleaning makes alternates only of paths with fewer compressed bases than this.
const LONGEST_REMOVED: i64 = 40_000;

/// A short one is an allele if one of its reads has this percentage of the usual support. Otherwise it is an error that recurs.
const ALLELE_PERCENT: i64 = 25;
/// The reads that share such an error make no longer path.
const MOST_ERRONEOUS_READS: usize = 12;

/// An end remembers so many reads that it overlaps, by at least so many compressed bases.
const MOST_OVERLAPPED: usize = 16;
const LEAST_OVERLAPPED: u32 = 1500;

/// A read in a draft.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its strand, and how it overlaps the member before it. The first member of a circle overlaps the last.
    pub entry: Arc,
    /// Its compressed bases.
    pub span: u32,
    /// As in the graph.
    pub weight: u32,
}

/// A path of reads that is to be spelt.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Draft {
    /// The reads, in order.
    pub members: Vec<Member>,
    /// Whether the last leads to the first.
    pub is_circular: bool,
    /// Whether it is written to `alternates.fa`.
    pub is_alternate: bool,
    /// The arcs that lead on from its first end and from its last, where those are ends of paths of the graph.
    pub links: [Vec<Arc>; 2],
    /// The reads that those two ends overlap, though cleaning may have removed the arcs, the longest overlaps first.
    pub overlapped: [Vec<Vertex>; 2],
    /// Where those two ends belong, if it is an alternate.
    pub beside: [Option<Beside>; 2],
}

/// The compressed bases before each of some consecutive members.
pub(super) fn positions(members: &[Member]) -> Vec<i64> {
    let advance = |two: &[Member]| i64::from(two[0].span) - i64::from(two[1].entry.overlap);
    let mut positions = vec![0];
    members.windows(2).for_each(|two| positions.push(positions[positions.len() - 1] + advance(two)));
    positions
}

/// The least of some values below which lies some percentage of their weights, or 0 if there are none.
pub(super) fn quantile(mut weighted: Vec<(i64, usize)>, percent: usize) -> i64 {
    weighted.sort_unstable();
    let mut left = percent * weighted.iter().map(|it| it.1).sum::<usize>() / 100;
    let is_reached = |&(_, weight): &(i64, usize)| left.checked_sub(weight).inspect(|&rest| left = rest).is_none();
    weighted.into_iter().find(is_reached).map_or(0, |it| it.0)
}

impl Draft {
    /// Its compressed bases.
    pub fn span(&self) -> i64 {
        self.members.iter().map(|it| i64::from(it.span) - i64::from(it.entry.overlap)).sum()
    }

    /// The vertex by which an arc enters it on one side.
    pub(super) fn inward(&self, side: usize) -> Vertex {
        if side == 0 { self.members[0].entry.to } else { self.members[self.members.len() - 1].entry.to.flipped() }
    }

    /// Some of its members, as they would be by themselves on either strand.
    pub(super) fn part(&self, range: Range<usize>, reverse: bool) -> Vec<Member> {
        let mut part = self.members[range].to_vec();
        let mut entry = Arc::default();
        if reverse {
            part.reverse();
            for member in &mut part {
                let mirrored = member.entry.mirrored(Vertex::default()).1;
                (member.entry, entry) = (Arc { to: member.entry.to.flipped(), ..entry }, mirrored);
            }
        }
        part[0].entry = Arc { to: part[0].entry.to, ..Arc::default() };
        part
    }
}

impl Graph {
    /// Cleans the graph and gives its paths, the longest first. After them come the alternates: the short paths of what cleaning has
    /// removed. A long one may have lain between two repeats that another chromosome has too, so purging decides about it.
    pub fn lay_out(mut self, options: &Options) -> Vec<Draft> {
        let supports = self.vertices().step_by(2).map(|it| (self.node(it).support.into(), 1));
        let usual_support = quantile(supports.collect(), 50);
        let mut drafts = self.drafts(|_, _| true);
        self.invert();
        let is_well_read = |graph: &Self, path: &[Vertex]| {
            let support = path.iter().map(|&it| graph.node(it).support.into()).fold(0, i64::max);
            // One long read may contain all others of its allele. One with an error near its end is only a tip.
            let is_way =
                path.len() > 1 || [path[0], path[0].flipped()].iter().all(|&it| graph.arc_to_draft(it).is_some());
            path.len() > MOST_ERRONEOUS_READS || is_way && 100 * support >= ALLELE_PERCENT * usual_support
        };
        let removed = self.drafts(is_well_read);
        let longest = if options.haplotypes == Haplotypes::Keep { 0 } else { LONGEST_REMOVED };
        drafts.extend(removed.into_iter().map(|it| Draft { is_alternate: it.span() < longest, ..it }));
        drafts.sort_by_cached_key(|draft| (draft.is_alternate, Reverse(draft.span())));
        drafts
    }

    fn drafts(&mut self, is_wanted: impl Fn(&Self, &[Vertex]) -> bool) -> Vec<Draft> {
        self.clean();
        let mut drafts = self.take_circles(true);
        self.simplify();
        drafts.extend(self.take_circles(false));
        self.remove_unanchored();
        let is_closed = |path: &[Vertex]| self.arcs(path[path.len() - 1]).len() == 1 && self.entries(path[0]) == 1;
        let kept = self.unitigs().into_iter().filter(|path| self.weight(path) >= LEAST_WEIGHT && is_wanted(self, path));
        drafts.extend(kept.map(|path| self.draft(&path, is_closed(&path))));
        drafts
    }

    /// A path that `may_close` is a circle if its last read leads to its first.
    pub(super) fn draft(&self, path: &[Vertex], may_close: bool) -> Draft {
        let (first, last) = (path[0], path[path.len() - 1]);
        let closing = self.arc(last, first).filter(|_| may_close);
        let entries = path.windows(2).map(|two| self.arc(two[0], two[1]).expect("it is a path"));
        let named = |vertex: Vertex| Vertex::new(self.node(vertex).id, vertex.is_reversed());
        let by_id = |arc: Arc| Arc { to: named(arc.to), ..arc };
        let member =
            |arc: Arc| Member { entry: by_id(arc), span: self.node(arc.to).span, weight: self.node(arc.to).weight };
        let links = [first.flipped(), last].map(|end| self.arcs(end).iter().copied().map(by_id).collect());
        let overlapped = [first.flipped(), last]
            .map(|end| self.overlapped(end, LEAST_OVERLAPPED).take(MOST_OVERLAPPED).map(named).collect());
        let before = |arc: Arc| Beside {
            vertex: by_id(arc).to.flipped(),
            offset: i64::from(self.node(arc.to).span) - i64::from(arc.overlap),
        };
        let after = |arc: Arc| Beside { vertex: by_id(arc).to, offset: arc.overlap.into() };
        let beside = [self.arc_to_draft(first.flipped()).map(before), self.arc_to_draft(last).map(after)];
        let entries = [closing.unwrap_or(Arc { to: first, ..Arc::default() })].into_iter().chain(entries);
        Draft {
            members: entries.map(member).collect(),
            is_circular: closing.is_some(),
            is_alternate: false,
            links,
            overlapped,
            beside,
        }
    }
}

/// Where an end of an alternate would lie in a read of another draft.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Beside {
    /// The read, on the strand of the alternate.
    pub vertex: Vertex,
    /// The compressed bases from its start.
    pub offset: i64,
}
