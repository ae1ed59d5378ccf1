//! Lays the reads of the cleaned graph out as drafts of contigs.

use std::cmp::Reverse;
use std::ops::Range;

use super::clean::Usual;
use super::graph::Graph;
use super::overlaps::Arc;
use super::{Vertex, quantile};
use crate::{Haplotypes, Options};

/// A path of fewer reads than this, with those that they contain, is left out.
const LEAST_WEIGHT: u64 = 3;
/// Cleaning makes alternates only of paths with fewer compressed bases than this.
const LONGEST_REMOVED: i64 = 40_000;

/// A short one is an allele if one of its reads has this percentage of the usual support. Otherwise it is an error that recurs.
const ALLELE_PERCENT: i64 = 25;
/// The reads that share such an error make no longer path.
const MOST_ERRONEOUS_READS: usize = 12;

/// Under `--haplotypes keep`, it is a contig from this percentage on, and from so many reads.
const KEPT_PERCENT: i64 = 45;
const KEPT_SUPPORT: i64 = 7;
/// Any path needs that percentage if it has fewer compressed bases than this, since the misreadings of a deep amplicon make hundreds.
const LONGEST_SCRAP: i64 = 4000;
/// What cleaning removes is cleaned and laid out in its turn so often. What it removes then is laid out as it is.
const LATER_PASSES: usize = 3;

/// A draft with this percentage of the usual depth is of a deep molecule.
const FIRST_PERCENT: u128 = 2000;

/// No draft has more compressed bases, which is about 1.5 Gb.
const LONGEST_DRAFT: i64 = 1 << 30;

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

impl Draft {
    /// Its compressed bases.
    pub fn span(&self) -> i64 {
        self.members.iter().map(|it| i64::from(it.span) - i64::from(it.entry.overlap)).sum()
    }

    fn weight(&self) -> u128 {
        self.members.iter().map(|it| u128::from(it.weight)).sum()
    }

    /// Whether only its [differences](super::differences) from another draft are written.
    pub fn is_short_alternate(&self) -> bool {
        self.is_alternate && self.span() < LONGEST_REMOVED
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

/// Ends each draft before its places outgrow their 32 bits, and adds the rest as further drafts.
pub(super) fn divide_too_long(drafts: &mut Vec<Draft>) {
    let mut number = 0;
    while let Some(draft) = drafts.get_mut(number) {
        if draft.span() > LONGEST_DRAFT {
            let (len, cut) =
                (draft.members.len(), positions(&draft.members).partition_point(|&it| it < LONGEST_DRAFT / 2));
            let part = |range| Draft {
                members: draft.part(range, false),
                is_alternate: draft.is_alternate,
                ..Draft::default()
            };
            let rest = part(cut..len);
            *draft = part(0..cut);
            drafts.push(rest);
        }
        number += 1;
    }
}

impl Graph {
    /// Cleans the graph and gives its paths: circles and deep molecules, the heaviest first, and then the others, the longest first.
    /// After them come the alternates: the short paths of what cleaning has removed. A long one may have lain between two repeats that
    /// another chromosome has too, so purging decides about it.
    ///
    /// Cleaning only decides which reads are laid out together. Each ends in a draft, unless its path is too thin to be true.
    pub fn lay_out(mut self, options: &Options) -> Vec<Draft> {
        let supports = self.vertices().step_by(2).map(|it| (self.node(it).support.into(), self.node(it).span as usize));
        let usual_support = quantile(supports.collect(), 50);
        let has_support = |graph: &Self, path: &[Vertex], hundredths: i64| {
            path.len() > MOST_ERRONEOUS_READS
                || path.iter().any(|&it| 100 * i64::from(graph.node(it).support) >= hundredths)
        };
        self.clean();
        let usual = self.usual();
        let is_scrap = |graph: &Self, path: &[Vertex]| {
            !has_support(graph, path, KEPT_PERCENT * usual_support)
                && !graph.is_closed(path)
                && graph.draft(path, false).span() < LONGEST_SCRAP
        };
        let mut drafts = self.drafts(usual, true, |graph, path| Some(is_scrap(graph, path)));
        // Purging compares a draft with those before it. A circle or a deep molecule is to stay, however short it is.
        let is_deep = |draft: &Draft| usual.percent([draft.weight(), draft.span().max(1) as u128]) >= FIRST_PERCENT;
        let mut first =
            Vec::from_iter(drafts.extract_if(.., |draft| !draft.is_alternate && (draft.is_circular || is_deep(draft))));
        for pass in 0..=LATER_PASSES {
            if !self.invert() {
                break;
            }
            let is_cleaned = pass < LATER_PASSES;
            if is_cleaned {
                self.clean();
            }
            let is_alternate = |graph: &Self, path: &[Vertex]| {
                let is_kept = options.haplotypes == Haplotypes::Keep
                    && path.len() > 1
                    && has_support(graph, path, (KEPT_PERCENT * usual_support).max(100 * KEPT_SUPPORT));
                has_support(graph, path, ALLELE_PERCENT * usual_support)
                    .then(|| !is_cleaned || !is_kept && graph.draft(path, false).span() < LONGEST_REMOVED)
            };
            let is_short_circle = |draft: &Draft| draft.is_circular && draft.span() < LONGEST_REMOVED;
            let removed = self.drafts(usual, is_cleaned, is_alternate).into_iter();
            drafts.extend(removed.map(|it| Draft { is_alternate: it.is_alternate || is_short_circle(&it), ..it }));
        }
        first.sort_by_cached_key(|draft| Reverse(draft.weight()));
        drafts.sort_by_cached_key(|draft| (draft.is_alternate, Reverse(draft.span())));
        drafts.splice(..0, first);
        drafts
    }

    /// Lays out the reads that are in use, unless it `simplifies` them away. `is_alternate` says nothing of a path that is left out.
    fn drafts(
        &mut self,
        usual: Usual,
        simplifies: bool,
        is_alternate: impl Fn(&Self, &[Vertex]) -> Option<bool>,
    ) -> Vec<Draft> {
        let mut drafts = Vec::new();
        if simplifies {
            drafts = self.take_circles(usual, true);
            self.simplify(usual);
            drafts.extend(self.take_circles(usual, false));
            self.remove_unanchored(usual);
        }
        let mut aside = Vec::new();
        for path in self.unitigs() {
            let is_alternate = is_alternate(self, &path).filter(|_| self.weight(&path) >= LEAST_WEIGHT);
            drafts.extend(
                is_alternate.map(|is_alternate| Draft { is_alternate, ..self.draft(&path, self.is_closed(&path)) }),
            );
            aside.extend(path.into_iter().filter(|_| is_alternate != Some(false)));
        }
        aside.into_iter().for_each(|vertex| self.set_aside(vertex));
        divide_too_long(&mut drafts);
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
