//! Cuts the [runs](super::purge) of the other haplotype out of the drafts, and joins the *pieces* that are left.
//!
//! Where a run of a heterozygous sample goes on to the end of the longer draft, the piece that follows is joined to that end. So each
//! haplotype carries the contig across the other's breaks. So do the arcs of the graph, once their rivals are gone.

use std::collections::BTreeMap;

use super::{LONGEST_INSERTION, Run};
use crate::hifi::alleles::{Allele, Site};
use crate::hifi::layout::{Beside, Draft, positions};
use crate::hifi::overlaps::Arc;

/// A run reaches an end if it comes so near.
const NEAR_END: i64 = 50_000;
/// A draft of so few reads lies within a fork, and is no way of its own.
const FORK_READS: usize = 3;

/// The position of a piece or of a draft, and one of its sides.
type Side = (usize, usize);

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
        let Piece { draft, ends } = self.0[number];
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
            return self.0.extend((!is_other_haplotype).then_some(Piece { draft: number, ends: outer }));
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
                _ if is_other_haplotype && (0..2).any(|side| beside[side].is_some() && others[side].is_none()) => {
                    LONGEST_INSERTION
                }
                _ => NEAR_END,
            };
            if ends[1].position - ends[0].position > least_len && ends[0].member <= ends[1].member {
                self.0.push(Piece { draft: number, ends });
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

    /// Joins the ends that the graph links, where all of its other ways have been purged. A repeat that others hold has not been.
    pub fn follow_links(&mut self, runs: &[Vec<Run>], drafts: &[Draft], is_novel: impl Fn(u32) -> bool) {
        let sides = |count: usize| (0..count).flat_map(|number| [(number, 0), (number, 1)]);
        let (count, inward) = (self.0.len(), |(draft, side): Side| drafts[draft].inward(side));
        let is_repeat = |&(draft, _): &Side| !is_novel(draft as u32) && drafts[draft].members.len() > FORK_READS;
        let mut kept = BTreeMap::from_iter(sides(drafts.len()).filter(is_repeat).map(|it| (inward(it), None)));
        let outer = sides(count).filter(|&end| !self.links(end, drafts).is_empty());
        kept.extend(outer.map(|(number, side)| (inward((self.0[number].draft, side)), Some((number, side)))));
        let only_way = |end: Side| match Vec::from_iter(
            self.links(end, drafts).iter().filter_map(|arc| Some((*arc, *kept.get(&arc.to)?))),
        )[..]
        {
            [(arc, Some(to))] => Some((arc, to)),
            _ => None,
        };
        let ways = sides(count).filter_map(|from| only_way(from).map(|(arc, to)| (from, arc, to)));
        let mutual = ways.filter(|&(from, _, to)| from < to && only_way(to).is_some_and(|it| it.1 == from));
        Vec::from_iter(mutual).into_iter().for_each(|(from, arc, to)| self.link(from, arc, to));

        let long = sides(drafts.len()).filter(|it| drafts[it.0].members.len() > FORK_READS);
        let entered = BTreeMap::from_iter(long.map(|it| (inward(it), it)));
        for from in sides(count) {
            let ways = self
                .links(from, drafts)
                .iter()
                .filter(|arc| entered.contains_key(&arc.to) || kept.contains_key(&arc.to));
            if let [&arc] = Vec::from_iter(ways)[..]
                && !kept.contains_key(&arc.to)
            {
                self.bridge(count, (from, arc, entered[&arc.to]), runs, drafts);
            }
        }
    }

    /// Leads on from an end by its only arc, through the start of a purged draft, to the piece that this is an allele of.
    fn bridge(
        &mut self,
        count: usize,
        (from, arc, (draft, side)): (Side, Arc, Side),
        runs: &[Vec<Run>],
        drafts: &[Draft],
    ) {
        let mut ends = [0, 1].map(|side| drafts[draft].outer(side));
        let Some(run) = [runs[draft].first(), runs[draft].last()][side] else { return };
        ends[1 - side] = End::at(run.ends[side].own);
        let other = self.end_beyond(count, run, side, drafts).filter(|other| other.0 != from.0);
        if let Some(other) = other.filter(|_| ends[1].position - ends[0].position <= NEAR_END) {
            self.0.push(Piece { draft, ends });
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
                let Piece { draft, ends } = self.0[number];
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

    /// The parts of the drafts that are in no piece.
    pub fn rest(&self, runs: &[Vec<Run>], drafts: &[Draft]) -> Vec<Draft> {
        let (mut pieces, mut rest) = (self.0.iter().peekable(), Vec::new());
        for (number, draft) in drafts.iter().enumerate() {
            let (mut start, len) = (0, draft.members.len());
            let kept =
                std::iter::from_fn(|| pieces.next_if(|it| it.draft == number)).map(|it| it.ends.map(|end| end.member));
            for [first, last] in kept.chain([[len; 2]]) {
                if first > start + 1 || first == start + len {
                    let (members, positions) = (draft.part(start..first, false), positions(&draft.members));
                    let ends = [positions[start], positions[first - 1] + i64::from(draft.members[first - 1].span)];
                    let beside = ends.map(|position| beside(position, &runs[number], drafts));
                    rest.push(Draft { members, is_alternate: true, beside, ..Draft::default() });
                }
                start = last + 1;
            }
        }
        rest
    }
}
