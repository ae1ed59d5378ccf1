//! Cuts the [runs](super::purge) of the other haplotype out of the drafts, and joins the *pieces* that are left.
//!
//! Where a run of a heterozygous sample goes on to the end of the longer draft, the piece that follows is joined to that end. So each
//! haplotype carries the contig across the other's breaks. So do the arcs of the graph, once their rivals are gone.

use std::collections::BTreeMap;

use super::{LONGEST_INSERTION, Run};
use crate::hifi::Vertex;
use crate::hifi::alleles::{Allele, Site};
use crate::hifi::layout::{Beside, Draft, positions};
use crate::hifi::overlaps::Arc;

/// A run reaches an end if it comes so near.
const NEAR_END: i64 = 50_000;
/// A draft of so few reads lies within a fork, and is no way of its own.
const FORK_READS: usize = 3;
/// A way from a fork is followed to about so many drafts, through those of up to so many reads.
const WAY_DRAFTS: usize = 8;
const WAY_READS: usize = 20;
/// Two ways out of a repeat share at most a read's length of it, which makes no longer run than this.
const LONGEST_SHARED: i64 = 30_000;

/// The position of a piece or of a draft, and one of its sides.
type Side = (usize, usize);

/// The drafts as the graph links them.
struct Ways<'a> {
    drafts: &'a [Draft],
    runs: &'a [Vec<Run>],
    /// The end of a draft that each vertex enters.
    entered: BTreeMap<Vertex, Side>,
}

impl Ways<'_> {
    /// The ends that an end leads into.
    fn onward(&self, (draft, side): Side) -> impl Iterator<Item = Side> {
        self.drafts[draft].links[side].iter().filter_map(|arc| self.entered.get(&arc.to).copied())
    }

    /// The draft that is entered by an end, and those that follow through a few short ones.
    fn way(&self, entry: Side) -> Vec<usize> {
        let (mut ends, mut done) = (vec![entry], 0);
        while let Some(&(draft, side)) = ends.get(done).filter(|_| ends.len() < WAY_DRAFTS) {
            let is_short = self.drafts[draft].members.len() <= WAY_READS;
            ends.extend(self.onward((draft, 1 - side)).filter(|_| is_short));
            done += 1;
        }
        ends.into_iter().map(|it| it.0).collect()
    }

    /// Whether each way on from an end meets the one that is taken, or runs alongside it. That a way has been purged is no evidence
    /// for another unless they are alleles, since it may be that of another chromosome.
    fn are_alleles(&self, from: Side, taken: Side) -> bool {
        let taken = self.way(taken);
        self.onward(from).map(|rival| self.way(rival)).all(|way| {
            // The start of a dead end runs alongside any other way out of its repeat.
            let lies_beside = |own: usize, others: &[usize]| {
                let is_telling = |run: &&Run| {
                    way.len() > 1 || run.span() > LONGEST_SHARED || 5 * run.span() >= 4 * self.drafts[own].span()
                };
                self.runs[own]
                    .iter()
                    .filter(is_telling)
                    .any(|run| others.contains(&(run.ends[0].other.site.draft as usize)))
            };
            way.iter().any(|it| taken.contains(it) || lies_beside(*it, &taken))
                || taken.iter().any(|&it| lies_beside(it, &way))
        })
    }
}

impl Draft {
    fn outer(&self, side: usize) -> End {
        End { member: [0, self.members.len() - 1][side], position: [0, self.span()][side], joint: None }
    }
}

/// Where a position of a draft with these runs lies in another, if one of them ends near it.
fn beside(position: i64, runs: &[Run], drafts: &[Draft]) -> Option<Beside> {
    let distance = |it: &Allele| position - i64::from(it.own.position);
    let nearest = runs.iter().flat_map(|run| run.ends).min_by_key(|it| distance(it).abs())?;
    let (site, is_reversed) = (nearest.other.site, nearest.other.is_reversed);
    let vertex = drafts[site.draft as usize].members[site.member as usize].entry.to;
    let offset = i64::from(site.spans[usize::from(is_reversed)]) + distance(&nearest);
    let vertex = if is_reversed { vertex.flipped() } else { vertex };
    (distance(&nearest).abs() <= LONGEST_INSERTION).then_some(Beside { vertex, offset })
}

/// One end of a piece.
#[derive(Clone, Copy)]
struct End {
    member: usize,
    /// The compressed bases of the draft before it.
    position: i64,
    /// The cut at which it is joined, and the piece and the side of the end that it is joined to.
    joint: Option<(Site, usize, usize)>,
}

impl End {
    fn at(site: Site) -> Self {
        Self { member: site.member as usize, position: site.position.into(), joint: None }
    }
}

/// A part of a draft that stays among the contigs.
struct Piece {
    draft: usize,
    ends: [End; 2],
    /// Whether it is the start of a purged draft, and only leads from one piece to another.
    is_bridge: bool,
}

/// The pieces of the drafts so far, in order.
#[derive(Default)]
pub(super) struct Pieces(Vec<Piece>);

impl Pieces {
    /// The piece and the side of the open end that the other draft of a run has just beyond one of the run's ends.
    /// It is among the first so many.
    fn end_beyond(&self, count: usize, run: &Run, side: usize, drafts: &[Draft]) -> Option<Side> {
        let (site, other_side) = (run.ends[side].other.site, side ^ usize::from(run.ends[side].other.is_reversed));
        let place = (site.draft as usize, i64::from(site.position));
        let number = self.0[..count].partition_point(|it| (it.draft, it.ends[0].position) < place).checked_sub(1)?;
        let Piece { draft, ends, .. } = self.0[number];
        let is_within = draft == place.0
            && place.1 < ends[1].position
            && (ends[0].member..=ends[1].member).contains(&(site.member as usize));
        let is_open = ends[other_side].joint.is_none() && !drafts[draft].is_circular && run.may_join;
        (is_within && is_open && (ends[other_side].position - place.1).abs() <= NEAR_END)
            .then_some((number, other_side))
    }

    /// Adds what the runs leave of the next draft.
    pub fn add(&mut self, number: usize, runs: &[Run], drafts: &[Draft]) {
        let (draft, span) = (&drafts[number], drafts[number].span());
        let outer = [0, 1].map(|side| draft.outer(side));
        let is_other_haplotype = 2 * runs.iter().map(Run::span).sum::<i64>() >= span;
        if runs.is_empty() || draft.is_circular {
            return self.0.extend((!is_other_haplotype).then_some(Piece {
                draft: number,
                ends: outer,
                is_bridge: false,
            }));
        }
        // A short run amid a draft that has few is more likely a duplication, so the draft stays whole there.
        let from_end = |run: &Run| i64::from(run.ends[0].own.position).min(span - i64::from(run.ends[1].own.position));
        let is_cut_out = |run: &&Run| is_other_haplotype || run.span() > LONGEST_INSERTION || from_end(run) <= NEAR_END;
        let runs = Vec::from_iter([None].into_iter().chain(runs.iter().filter(is_cut_out).map(Some)).chain([None]));
        for beside in runs.windows(2) {
            let ends = [0, 1].map(|side| beside[side].map_or(outer[side], |run| End::at(run.ends[1 - side].own)));
            let mut others = [0, 1].map(|side| self.end_beyond(self.0.len(), beside[side]?, 1 - side, drafts));
            others[1] = others[1].filter(|it| others[0].is_none_or(|first| first.0 != it.0));
            let least_len = match (0..2).filter(|&side| others[side].is_some()).count() {
                2 => 0,
                _ if beside[0].zip(beside[1]).is_some_and(|(one, other)| one.resumes_in(other)) => continue,
                _ if is_other_haplotype && (0..2).any(|side| beside[side].is_some() && others[side].is_none()) => {
                    LONGEST_INSERTION
                }
                _ => NEAR_END,
            };
            if ends[1].position - ends[0].position > least_len && ends[0].member <= ends[1].member {
                self.0.push(Piece { draft: number, ends, is_bridge: false });
                for (side, (run, other)) in (0..2).filter_map(|side| Some((side, beside[side].zip(others[side])?))) {
                    self.join(side, run.ends[1 - side], other);
                }
            }
        }
    }

    /// Joins one end of the last piece to another, at the cut of an allele.
    fn join(&mut self, side: usize, allele: Allele, (other, other_side): Side) {
        let last = self.0.len() - 1;
        self.0[last].ends[side].joint = Some((allele.own, other, other_side));
        self.0[other].ends[other_side] =
            End { joint: Some((allele.other.site, last, side)), ..End::at(allele.other.site) };
    }

    /// Joins two ends by an arc from the first.
    fn link(&mut self, from: Side, arc: Arc, to: Side) {
        let site = |tokens, span| Site { draft: 0, position: 0, member: 0, tokens: [tokens; 2], spans: [span; 2] };
        self.0[from.0].ends[from.1].joint = Some((site(arc.after, arc.overlap), to.0, to.1));
        self.0[to.0].ends[to.1].joint = Some((site(arc.before, 0), from.0, from.1));
    }

    /// The draft of an end, if that is open and still is the draft's own.
    fn ending<'a>(&self, (number, side): Side, drafts: &'a [Draft]) -> Option<&'a Draft> {
        let (draft, end) = (&drafts[self.0[number].draft], self.0[number].ends[side]);
        let is_outer = draft.members[end.member].entry.to.read() == draft.inward(side).read();
        (is_outer && end.joint.is_none() && !draft.is_circular).then_some(draft)
    }

    /// The arcs from such an end.
    fn links<'a>(&self, end: Side, drafts: &'a [Draft]) -> &'a [Arc] {
        self.ending(end, drafts).map_or(&[], |draft| &draft.links[end.1])
    }

    /// Joins the ends that the graph links, where all of its other ways are purged alleles. A repeat that others hold has not been.
    pub fn follow_links(&mut self, runs: &[Vec<Run>], drafts: &[Draft], is_novel: impl Fn(u32) -> bool) {
        let sides = |count: usize| (0..count).flat_map(|number| [(number, 0), (number, 1)]);
        let (count, inward) = (self.0.len(), |(draft, side): Side| drafts[draft].inward(side));
        let is_repeat = |&(draft, _): &Side| !is_novel(draft as u32) && drafts[draft].members.len() > FORK_READS;
        let mut kept = BTreeMap::from_iter(sides(drafts.len()).filter(is_repeat).map(|it| (inward(it), None)));
        let outer = sides(count).filter(|&end| !self.links(end, drafts).is_empty());
        kept.extend(outer.map(|(number, side)| (inward((self.0[number].draft, side)), Some((number, side)))));
        let ways = Ways { drafts, runs, entered: sides(drafts.len()).map(|it| (inward(it), it)).collect() };
        let are_alleles_of = |end: Side, taken: Side| ways.are_alleles(self.of_draft(end), self.of_draft(taken));
        let only_way = |end: Side| match Vec::from_iter(
            self.links(end, drafts).iter().filter_map(|arc| Some((*arc, *kept.get(&arc.to)?))),
        )[..]
        {
            [(arc, Some(to))] if are_alleles_of(end, to) => Some((arc, to)),
            _ => None,
        };
        let only = sides(count).filter_map(|from| only_way(from).map(|(arc, to)| (from, arc, to)));
        let mutual = only.filter(|&(from, _, to)| from < to && only_way(to).is_some_and(|it| it.1 == from));
        Vec::from_iter(mutual).into_iter().for_each(|(from, arc, to)| self.link(from, arc, to));

        let is_long = |arc: &Arc| ways.entered.get(&arc.to).is_some_and(|it| drafts[it.0].members.len() > FORK_READS);
        for from in sides(count) {
            let arcs = self.links(from, drafts).iter().filter(|arc| is_long(arc) || kept.contains_key(&arc.to));
            if let [&arc] = Vec::from_iter(arcs)[..]
                && !kept.contains_key(&arc.to)
                && ways.are_alleles(ways.entered[&arc.to], self.of_draft(from))
            {
                self.bridge(count, (from, arc, ways.entered[&arc.to]), &ways);
            }
        }
    }

    /// The same side of a piece's draft.
    fn of_draft(&self, (number, side): Side) -> Side {
        (self.0[number].draft, side)
    }

    /// Leads on from an end by its only arc, through the start of a purged draft, to the piece that this is an allele of.
    fn bridge(&mut self, count: usize, (from, arc, (draft, side)): (Side, Arc, Side), ways: &Ways) {
        let Ways { drafts, runs, .. } = ways;
        let mut ends = [0, 1].map(|side| drafts[draft].outer(side));
        let Some(run) = [runs[draft].first(), runs[draft].last()][side] else { return };
        ends[1 - side] = End::at(run.ends[side].own);
        // A short run is sure too if both drafts lead on to the same.
        let onward = [0, 1].map(|side| ways.onward((run.ends[0].other.site.draft as usize, side)));
        let meets = |end: Side| ways.onward((draft, 1 - side)).any(|it| it == end);
        let run = &Run { may_join: run.may_join || onward.into_iter().flatten().any(meets), ..*run };
        let other = self.end_beyond(count, run, side, drafts).filter(|other| other.0 != from.0);
        if let Some(other) = other.filter(|_| ends[1].position - ends[0].position <= NEAR_END) {
            self.0.push(Piece { draft, ends, is_bridge: true });
            self.join(1 - side, run.ends[side], other);
            self.link(from, arc, (self.0.len() - 1, side));
        }
    }

    /// The drafts that the chains of pieces make.
    pub fn joined(&self, drafts: &[Draft]) -> Vec<Draft> {
        let (mut is_left, mut joined) = (vec![true; self.0.len()], Vec::new());
        let ends = || (0..self.0.len()).flat_map(|number| [(number, 0), (number, 1)]);
        // What no walk from an open end reaches is a circle, which is left open.
        for first in ends().filter(|&(number, side)| self.0[number].ends[side].joint.is_none()).chain(ends()) {
            let (mut members, mut next, mut left_at) = (Vec::new(), Some(first), None::<(Site, usize)>);
            let mut last = first;
            while let Some((number, side)) = next.filter(|it| std::mem::take(&mut is_left[it.0])) {
                let Piece { draft, ends, .. } = self.0[number];
                let mut part = drafts[draft].part(ends[0].member..ends[1].member + 1, side == 1);
                if let Some(((from, exit), (to, ..))) = left_at.zip(ends[side].joint) {
                    let overlap = from.spans[exit] + to.spans[side];
                    part[0].entry = Arc { overlap, after: from.tokens[exit], before: to.tokens[side], ..part[0].entry };
                }
                members.extend(if drafts[draft].is_circular { drafts[draft].members.clone() } else { part });
                let joint = ends[1 - side].joint;
                last = (number, 1 - side);
                (next, left_at) = (joint.map(|it| (it.1, it.2)), joint.map(|it| (it.0, 1 - side)));
            }
            let is_circular = drafts[self.0[first.0].draft].is_circular;
            let overlapped =
                [first, last].map(|end| self.ending(end, drafts).map_or(Vec::new(), |it| it.overlapped[end.1].clone()));
            joined.extend((!members.is_empty()).then_some(Draft {
                members,
                is_circular,
                overlapped,
                ..Draft::default()
            }));
        }
        joined
    }

    /// The parts of the drafts that are in no piece. Each has all members that reach into it, so that their reads vote on it.
    pub fn rest(&self, runs: &[Vec<Run>], drafts: &[Draft]) -> Vec<Draft> {
        // The bridges come last, and are left in their drafts too.
        let (mut pieces, mut rest) = (self.0.iter().take_while(|it| !it.is_bridge).peekable(), Vec::new());
        for (number, draft) in drafts.iter().enumerate() {
            let (positions, [mut from, outer]) = (positions(&draft.members), [0, 1].map(|side| draft.outer(side)));
            let end_of = |member: usize| positions[member] + i64::from(draft.members[member].span);
            let kept = std::iter::from_fn(|| pieces.next_if(|it| it.draft == number)).map(|it| it.ends);
            for [to, next] in kept.chain([[outer; 2]]) {
                if from.member <= to.member && (from.position < to.position || from.member + 1 < to.member) {
                    let first = (0..from.member).rfind(|&it| end_of(it) <= from.position).map_or(0, |it| it + 1);
                    let end = (to.member + 1..positions.len()).find(|&it| positions[it] >= to.position);
                    let end = end.unwrap_or(positions.len());
                    let beside = [positions[first], end_of(end - 1)].map(|it| beside(it, &runs[number], drafts));
                    let members = draft.part(first..end, false);
                    rest.push(Draft { members, is_alternate: true, beside, ..Draft::default() });
                }
                from = next;
            }
        }
        rest
    }
}
