//! Leaves one haplotype in the contigs, and makes alternates of the other.
//!
//! The [alleles](super::alleles) of neighbouring sections make *runs*. The runs of a draft are cut out of it, and what is left are its
//! *pieces*. Where a run of a heterozygous sample goes on to the end of the longer draft, the piece that follows is joined to that end. So each haplotype
//! carries the contig across the other's breaks. So do the arcs of the graph, once only one of them is left.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::Vertex;
use super::alleles::{Allele, SECTION, Site};
use super::layout::{Draft, Member, positions, quantile};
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
/// Copies that share this percentage of their markers are under 0.3% apart, which subgenomes hardly are.
const NEAR_PERCENT: usize = 50;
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
    /// Those of them that are tied.
    tied: usize,
    /// The sum of their percentages of shared markers.
    shared: usize,
    /// Whether it is sure enough to join two drafts.
    may_join: bool,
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
            let (tied, shared) = (usize::from(next.is_tied), usize::from(next.shared_percent));
            match fitting.max_by_key(|run| run.sections) {
                Some(run) => {
                    let (sections, tied, shared) = (run.sections + 1, run.tied + tied, run.shared + shared);
                    *run = Self { ends: [run.ends[0], next], sections, tied, shared, may_join: false };
                }
                None => open.push(Self { ends: [next; 2], sections: 1, tied, shared, may_join: false }),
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

    fn is_near(&self) -> bool {
        self.shared >= NEAR_PERCENT * self.sections
    }

    fn is_tied(&self) -> bool {
        2 * self.tied > self.sections
    }

    /// The weight and the span of its own members, and those of the other draft's.
    fn sizes(&self, drafts: &[Draft]) -> [[i64; 2]; 2] {
        [self.ends.map(|it| it.own), self.ends.map(|it| it.other.site)].map(|[one, other]| {
            let members = one.member.min(other.member) as usize..=one.member.max(other.member) as usize;
            weight_and_span(&drafts[one.draft as usize].members[members])
        })
    }

    /// The mean depth of the two drafts.
    fn depth(&self, drafts: &[Draft]) -> i64 {
        let [own, other] = self.sizes(drafts);
        (own[0] + other[0]) * DEPTH_SPAN / (own[1] + other[1])
    }

    /// Whether the reads of both drafts together are too few for two copies, or those of its own for half of one.
    fn is_thin(&self, drafts: &[Draft], full_depth: i64) -> bool {
        let [[weight, span], other] = self.sizes(drafts);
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
    quantile(windows.map(|window| (depth(weight_and_span(window)), window.len())).collect(), 75)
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
        let is_open = ends[other_side].joint.is_none() && !drafts[draft].is_circular && run.may_join;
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

    /// Joins the ends that the graph links, where all its other ways have been purged. Repeats that others hold still are in the way.
    fn follow_links(&mut self, drafts: &[Draft], is_novel: impl Fn(u32) -> bool) {
        let outer = |draft: &Draft, side: usize| [0, draft.members.len() - 1][side];
        let inward = |draft: &Draft, side: usize| Vertex(draft.members[outer(draft, side)].entry.to.0 ^ side as u32);
        // For the first vertex of each draft on either strand, the open end of a piece that is there.
        let mut entries = BTreeMap::<Vertex, Option<(usize, usize)>>::new();
        for (_, draft) in (0..).zip(drafts).filter(|it| !is_novel(it.0)) {
            entries.extend([0, 1].map(|side| (inward(draft, side), None)));
        }
        for (number, side) in (0..self.0.len()).flat_map(|number| [(number, 0), (number, 1)]) {
            let (draft, end) = (&drafts[self.0[number].draft], self.0[number].ends[side]);
            if end.member == outer(draft, side) && !draft.is_circular {
                entries.insert(inward(draft, side), end.joint.is_none().then_some((number, side)));
            }
        }
        let only_way = |(number, side): (usize, usize)| {
            let links = drafts[self.0[number].draft].links[side].iter();
            match Vec::from_iter(links.filter_map(|arc| Some((*arc, *entries.get(&arc.to)?))))[..] {
                [(arc, Some(to))] => Some((arc, to)),
                _ => None,
            }
        };
        let is_mutual =
            |&(from, (_, to)): &(_, (_, (usize, usize)))| from < to && only_way(to).map(|it| it.1) == Some(from);
        let ways = entries.values().flatten().filter_map(|&from| Some((from, only_way(from)?)));
        for (from, (arc, to)) in Vec::from_iter(ways.filter(is_mutual)) {
            let site = |tokens, span| Site { draft: 0, position: 0, member: 0, tokens: [tokens; 2], spans: [span; 2] };
            self.0[from.0].ends[from.1].joint = Some((site(arc.after, arc.overlap), to.0, to.1));
            self.0[to.0].ends[to.1].joint = Some((site(arc.before, 0), from.0, from.1));
        }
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
            joined.extend((!members.is_empty()).then_some(Draft { members, is_circular, ..Draft::default() }));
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
                        is_alternate: true,
                        ..Draft::default()
                    });
                }
                start = last + 1;
            }
        }
        rest
    }
}

/// What the user has said about the haplotypes.
#[derive(Clone, Copy)]
pub struct Stated {
    haplotypes: Haplotypes,
    /// The compressed bases in one haplotype.
    genome_span: Option<u64>,
}

impl Stated {
    /// Takes it from the options of a job whose reads have so many bases.
    pub fn new(options: &Options, read_bases: u64) -> Self {
        let size = options.genome_size.or(options.copy_depth_tenths.map(|tenths| 10 * read_bases / tenths.max(1)));
        let genome_span = size.map(|size| size / 100 * COMPRESSED_PERCENT);
        Self { haplotypes: options.haplotypes, genome_span }
    }
}

/// The drafts without their other haplotype, and then the alternates. `alleles` are those of all sections, in any order.
/// A draft `is_novel` if it has a pair of tokens that no longer one has. Any other is a repeat that those hold, and becomes an alternate.
///
/// Also says whether most of the genome was in pairs that could as well be two subgenomes.
pub fn purged(
    mut drafts: Vec<Draft>,
    mut alleles: Vec<Allele>,
    is_novel: impl Fn(u32) -> bool,
    stated: Stated,
) -> (Vec<Draft>, bool) {
    let alternates = drafts.split_off(drafts.partition_point(|draft| !draft.is_alternate));
    alleles.retain(|_| stated.haplotypes != Haplotypes::Keep);
    alleles.sort_unstable();
    let collapses = stated.haplotypes == Haplotypes::Collapse;
    let mut runs = vec![Vec::new(); drafts.len()];
    for alleles in alleles.chunk_by(|a, b| a.own.draft == b.own.draft) {
        let number = alleles[0].own.draft as usize;
        runs[number] = Run::all(alleles, drafts[number].span());
    }
    let all = drafts.iter().map(Draft::span).sum::<i64>();
    // Close subgenomes look just like haplotypes, but make the genome as large as the drafts.
    let fits_size = stated.genome_span.map(|span| 3 * all as u64 <= 4 * span);
    // More than two copies are haplotypes only on the user's word.
    let is_pair = |run: &Run| !run.is_tied() || collapses;
    let pairs = || runs.iter().flatten().filter(|run| is_pair(run));
    let in_pairs = pairs().map(Run::span).sum::<i64>();
    let is_heterozygous = collapses || 100 * in_pairs >= HETEROZYGOUS_PERCENT * all && fits_size != Some(true);
    let is_doubtful = is_heterozygous
        && !collapses
        && fits_size.is_none()
        && 2 * pairs().filter(|run| run.is_near()).map(Run::span).sum::<i64>() < in_pairs;
    let haplotype_depth = quantile(pairs().map(|run| (run.depth(&drafts), run.sections)).collect(), 50);
    let (full_depth, mut pieces) = (full_depth(&drafts), Pieces::default());
    // Two drafts that each have the reads of both haplotypes are two copies.
    let is_allele = |run: &Run| is_heterozygous && is_pair(run) && 3 * run.depth(&drafts) < 5 * haplotype_depth;
    for (number, mut runs) in runs.into_iter().enumerate().filter(|it| is_novel(it.0 as u32)) {
        runs.retain(|run| is_allele(run) || run.is_thin(&drafts, full_depth));
        // Chance makes some duplications thin, and their flanks must stay.
        let is_nearly_all = 5 * runs.iter().map(Run::span).sum::<i64>() >= 4 * drafts[number].span();
        runs.retain(|run| is_heterozygous || is_nearly_all || run.span() > LONGEST_INSERTION);
        runs.iter_mut().for_each(|run| run.may_join = is_allele(run) && run.sections >= FEWEST_TO_JOIN);
        pieces.add(number, &runs, &drafts);
    }
    if is_heterozygous {
        pieces.follow_links(&drafts, is_novel);
    }
    let mut contigs = pieces.joined(&drafts);
    contigs.sort_by_cached_key(|draft| Reverse(draft.span()));
    (contigs.into_iter().chain(pieces.rest(&drafts)).chain(alternates).collect(), is_doubtful)
}
