//! Leaves one haplotype in the contigs, and makes alternates of the other.
//!
//! The [alleles](super::alleles) of neighbouring sections make *runs*. The runs of a draft are cut out of it, and what is left are its
//! *pieces*. Where a run goes on to the end of the longer draft, the piece that follows is joined to that end. So each haplotype
//! carries the contig across the other's breaks.

use std::cmp::Reverse;

use super::alleles::{Allele, SECTION, Site};
use super::layout::{Draft, Member, positions};
use super::overlaps::Arc;
use crate::{Haplotypes, Options};

/// Haplotypes differ by insertions of up to so many compressed bases.
const LONGEST_INSERTION: i64 = 120_000;
/// A run reaches an end if it comes so near.
const NEAR_END: i64 = 50_000;
/// A run has at least so many sections, unless they are half of its draft. A transposon fills two.
const FEWEST_SECTIONS: usize = 3;
/// A run that joins has at least so many, which few duplications fill.
const FEWEST_TO_JOIN: usize = 6;
/// A sample is heterozygous throughout if the runs are this percentage of its drafts. They would be half.
/// In any other, only the runs count whose depths show it.
const HETEROZYGOUS_PERCENT: i64 = 35;
/// A depth is the weight of the reads that begin within so many compressed bases.
const DEPTH_SPAN: i64 = 1 << 20;
/// It is measured in windows of so many members.
const WINDOW_MEMBERS: usize = 64;
/// The compressed bases in a hundred bases of a genome.
const COMPRESSED_PERCENT: u64 = 70;

/// Sections of one draft that lie alongside one other, in order.
#[derive(Clone, Copy)]
struct Run {
    /// The first and the last.
    ends: [Allele; 2],
    sections: usize,
}

impl Run {
    /// Takes the alleles of one draft in order.
    fn all(alleles: &[Allele], draft_span: i64) -> Vec<Self> {
        let (mut open, mut runs) = (Vec::<Self>::new(), Vec::new());
        for &next in alleles {
            runs.extend(
                open.extract_if(.., |run| i64::from(next.own.position - run.ends[1].own.position) > LONGEST_INSERTION),
            );
            let shift = |run: &Self| (run.ends[1].diagonal() - next.diagonal()).abs();
            let fitting =
                open.iter_mut().filter(|run| run.ends[1].course() == next.course() && shift(run) <= LONGEST_INSERTION);
            match fitting.max_by_key(|run| run.sections) {
                Some(run) => *run = Self { ends: [run.ends[0], next], sections: run.sections + 1 },
                None => open.push(Self { ends: [next; 2], sections: 1 }),
            }
        }
        runs.extend(open);
        let covered = |run: &Self| 2 * run.sections as i64 * i64::from(SECTION);
        runs.retain(|run| covered(run) > run.span() && (run.sections >= FEWEST_SECTIONS || covered(run) >= draft_span));
        runs.sort_by_key(|run| run.ends[0]);
        // One that lies within another is a repeat in that one's insertion.
        runs.dedup_by(|later, earlier| later.ends[1].own.position <= earlier.ends[1].own.position);
        runs
    }

    fn span(&self) -> i64 {
        i64::from(self.ends[1].own.position - self.ends[0].own.position + SECTION)
    }

    /// Whether the reads of both drafts together are too few for two copies, or those of its own for half of one.
    fn is_thin(&self, drafts: &[Draft], full_depth: i64) -> bool {
        let of_sites = |[one, other]: [Site; 2]| {
            let members = one.member.min(other.member) as usize..=one.member.max(other.member) as usize;
            weight_and_span(&drafts[one.draft as usize].members[members])
        };
        let ([weight, span], other) =
            (of_sites(self.ends.map(|it| it.own)), of_sites(self.ends.map(|it| it.other.site)));
        let (both, expected) = (weight + other[0], |span: i64| full_depth * span / DEPTH_SPAN);
        10 * weight < 3 * expected(span) || 10 * (both + 2 * both.isqrt()) < 8 * expected(span + other[1])
    }
}

/// The weight of some members, and about the compressed bases within which those reads begin.
fn weight_and_span(members: &[Member]) -> [i64; 2] {
    let span = positions(members)[members.len() - 1] + i64::from(members[0].span / 4);
    [members.iter().map(|it| i64::from(it.weight)).sum(), span.max(1)]
}

/// The depth of both haplotypes together. It is the upper quartile, since many drafts may hold only one.
fn full_depth(drafts: &[Draft]) -> i64 {
    let depth = |[weight, span]: [i64; 2]| weight * DEPTH_SPAN / span;
    let windows = drafts.iter().flat_map(|draft| draft.members.chunks(WINDOW_MEMBERS));
    let mut depths = Vec::from_iter(windows.map(|window| (depth(weight_and_span(window)), window.len())));
    depths.sort_unstable();
    let mut left = 3 * depths.iter().map(|it| it.1).sum::<usize>() / 4;
    let is_reached = |&(_, members): &(i64, usize)| left.checked_sub(members).inspect(|&rest| left = rest).is_none();
    depths.into_iter().find(is_reached).map_or(0, |it| it.0)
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
struct Pieces(Vec<Piece>);

impl Pieces {
    /// The piece and the side of the open end that the other draft of a run has just beyond one of the run's ends.
    fn end_beyond(&self, run: &Run, side: usize, drafts: &[Draft]) -> Option<(usize, usize)> {
        let (site, other_side) = (run.ends[side].other.site, side ^ usize::from(run.ends[side].other.is_reversed));
        let place = (site.draft as usize, i64::from(site.position));
        let number = self.0.partition_point(|it| (it.draft, it.ends[0].position) < place).checked_sub(1)?;
        let Piece { draft, ends } = self.0[number];
        let is_within = draft == place.0
            && place.1 < ends[1].position
            && (ends[0].member..=ends[1].member).contains(&(site.member as usize));
        let is_open = ends[other_side].joint.is_none() && !drafts[draft].is_circular && run.sections >= FEWEST_TO_JOIN;
        (is_within && is_open && (ends[other_side].position - place.1).abs() <= NEAR_END)
            .then_some((number, other_side))
    }

    /// Adds what the runs leave of the next draft.
    fn add(&mut self, number: usize, runs: &[Run], drafts: &[Draft]) {
        let (draft, span) = (&drafts[number], drafts[number].span());
        let outer = [
            End { member: 0, position: 0, joint: None },
            End { member: draft.members.len() - 1, position: span, joint: None },
        ];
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
            let mut others = [0, 1].map(|side| self.end_beyond(beside[side]?, 1 - side, drafts));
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
    fn join(&mut self, side: usize, allele: Allele, (other, other_side): (usize, usize)) {
        let last = self.0.len() - 1;
        self.0[last].ends[side].joint = Some((allele.own, other, other_side));
        self.0[other].ends[other_side] =
            End { joint: Some((allele.other.site, last, side)), ..End::at(allele.other.site) };
    }

    /// The drafts that the chains of pieces make.
    fn joined(&self, drafts: &[Draft]) -> Vec<Draft> {
        let (mut is_left, mut joined) = (vec![true; self.0.len()], Vec::new());
        let ends = || (0..self.0.len()).flat_map(|number| [(number, 0), (number, 1)]);
        // What no walk from an open end reaches is a circle, which is left open.
        for first in ends().filter(|&(number, side)| self.0[number].ends[side].joint.is_none()).chain(ends()) {
            let (mut members, mut next, mut left_at) = (Vec::new(), Some(first), None::<(Site, usize)>);
            while let Some((number, side)) = next.filter(|it| std::mem::take(&mut is_left[it.0])) {
                let Piece { draft, ends } = self.0[number];
                let mut part = drafts[draft].part(ends[0].member..ends[1].member + 1, side == 1);
                if let Some(((from, exit), (to, ..))) = left_at.zip(ends[side].joint) {
                    let overlap = from.spans[exit] + to.spans[side];
                    part[0].entry = Arc { overlap, after: from.tokens[exit], before: to.tokens[side], ..part[0].entry };
                }
                members.extend(if drafts[draft].is_circular { drafts[draft].members.clone() } else { part });
                let joint = ends[1 - side].joint;
                (next, left_at) = (joint.map(|it| (it.1, it.2)), joint.map(|it| (it.0, 1 - side)));
            }
            let is_circular = drafts[self.0[first.0].draft].is_circular;
            joined.extend((!members.is_empty()).then_some(Draft { members, is_circular, is_alternate: false }));
        }
        joined
    }

    /// The parts of the drafts that are in no piece.
    fn rest(&self, drafts: &[Draft]) -> Vec<Draft> {
        let (mut pieces, mut rest) = (self.0.iter().peekable(), Vec::new());
        for (number, draft) in drafts.iter().enumerate() {
            let (mut start, len) = (0, draft.members.len());
            let kept =
                std::iter::from_fn(|| pieces.next_if(|it| it.draft == number)).map(|it| it.ends.map(|end| end.member));
            for [first, last] in kept.chain([[len; 2]]) {
                if first > start + 1 || first == start + len {
                    rest.push(Draft {
                        members: draft.part(start..first, false),
                        is_circular: false,
                        is_alternate: true,
                    });
                }
                start = last + 1;
            }
        }
        rest
    }
}

/// Whether the options let any alleles be taken out of the contigs.
pub fn seeks_alleles(options: &Options) -> bool {
    options.haplotypes != Haplotypes::Keep
}

/// The drafts without their other haplotype, and then the alternates. `alleles` are those of all sections, in any order.
pub fn purged(mut drafts: Vec<Draft>, mut alleles: Vec<Allele>, options: &Options) -> Vec<Draft> {
    let alternates = drafts.split_off(drafts.partition_point(|draft| !draft.is_alternate));
    alleles.sort_unstable();
    let mut runs = vec![Vec::new(); drafts.len()];
    for alleles in alleles.chunk_by(|a, b| a.own.draft == b.own.draft) {
        let number = alleles[0].own.draft as usize;
        runs[number] = Run::all(alleles, drafts[number].span());
    }
    let (all, in_runs) =
        (drafts.iter().map(Draft::span).sum::<i64>(), runs.iter().flatten().map(Run::span).sum::<i64>());
    // Close subgenomes look just like haplotypes, but make the genome as large as the drafts.
    let fits_size = options.genome_size.is_some_and(|size| 100 * all as u64 <= size * COMPRESSED_PERCENT * 4 / 3);
    let is_heterozygous =
        options.haplotypes == Haplotypes::Collapse || 100 * in_runs >= HETEROZYGOUS_PERCENT * all && !fits_size;
    let (full_depth, mut pieces) = (full_depth(&drafts), Pieces::default());
    for (number, mut runs) in runs.into_iter().enumerate() {
        runs.retain(|run| is_heterozygous || run.is_thin(&drafts, full_depth));
        pieces.add(number, &runs, &drafts);
    }
    let mut contigs = pieces.joined(&drafts);
    contigs.sort_by_cached_key(|draft| Reverse(draft.span()));
    contigs.into_iter().chain(pieces.rest(&drafts)).chain(alternates).collect()
}
