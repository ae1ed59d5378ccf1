//! Leaves one haplotype in the contigs, and makes alternates of the other.
//!
//! The [alleles](super::alleles) of neighbouring sections make *runs*. Those that depths and third copies show to be of
//! the other haplotype are [cut out](super::pieces).

mod pieces;

use std::cmp::Reverse;

use self::pieces::Pieces;
use super::COMPRESSED_PERCENT;
use super::alleles::{Allele, SECTION, Site};
use super::layout::{Draft, Member, positions, quantile};
use crate::{Haplotypes, Options};

/// Haplotypes differ by insertions of up to so many compressed bases.
pub(super) const LONGEST_INSERTION: i64 = 120_000;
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

/// Sections of one draft that lie alongside one other, in order.
#[derive(Clone, Copy)]
pub(super) struct Run {
    /// The first and the last.
    pub ends: [Allele; 2],
    sections: usize,
    /// Those of them that are tied.
    tied: usize,
    /// The sum of their percentages of shared markers.
    shared: usize,
    /// Whether it is sure enough to join two drafts.
    pub may_join: bool,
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

    pub fn span(&self) -> i64 {
        i64::from(self.ends[1].own.position - self.ends[0].own.position + SECTION)
    }

    fn is_near(&self) -> bool {
        self.shared >= NEAR_PERCENT * self.sections
    }

    fn is_tied(&self) -> bool {
        2 * self.tied > self.sections
    }

    /// Whether it is only where two drafts overlap: its own goes on beyond an end of the other for longer than the run is.
    /// `spans` are those of the drafts.
    fn is_overlap(&self, drafts: &[Draft], spans: &[i64]) -> bool {
        let beyond = |site: Site, side: usize| {
            [site.position.into(), spans[site.draft as usize] - i64::from(site.position)][side]
        };
        let overhang = |side: usize| {
            let Allele { own, other, .. } = self.ends[side];
            beyond(own, side) - beyond(other.site, side ^ usize::from(other.is_reversed))
        };
        !drafts[self.ends[0].other.site.draft as usize].is_circular && overhang(0).max(overhang(1)) > self.span()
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
    let (mut runs, mut is_variant) = (vec![Vec::new(); drafts.len()], vec![false; drafts.len()]);
    for alleles in alleles.chunk_by(|a, b| a.own.draft == b.own.draft) {
        let number = alleles[0].own.draft as usize;
        runs[number] = Run::all(alleles, drafts[number].span());
        // An organelle is written once, though its recurring errors are as deep as the genome.
        let is_in_circle = |it: &&Allele| {
            drafts[it.other.site.draft as usize].is_circular && usize::from(it.shared_percent) >= NEAR_PERCENT
        };
        is_variant[number] =
            5 * alleles.iter().filter(is_in_circle).count() as i64 * i64::from(SECTION) >= 4 * drafts[number].span();
    }
    let spans = Vec::from_iter(drafts.iter().map(Draft::span));
    let all = spans.iter().sum::<i64>();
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
    for (number, runs) in runs.iter_mut().enumerate().filter(|it| is_novel(it.0 as u32) && !is_variant[it.0]) {
        runs.retain(|run| is_allele(run) || run.is_thin(&drafts, full_depth));
        // Chance makes some duplications thin, and their flanks must stay.
        let is_nearly_all = 5 * runs.iter().map(Run::span).sum::<i64>() >= 4 * drafts[number].span();
        runs.retain(|run| is_heterozygous || is_nearly_all || run.span() > LONGEST_INSERTION);
        runs.iter_mut().for_each(|run| run.may_join = is_allele(run) && run.sections >= FEWEST_TO_JOIN);
        // What lies beyond a mere overlap may be in no other contig, and the graph's link leads on to it.
        runs.retain(|run| !is_heterozygous || run.may_join || !run.is_overlap(&drafts, &spans));
        pieces.add(number, runs, &drafts);
    }
    let rest = pieces.rest(&runs, &drafts);
    if is_heterozygous {
        pieces.follow_links(&runs, &drafts, is_novel);
    }
    let mut contigs = pieces.joined(&drafts);
    contigs.sort_by_cached_key(|draft| Reverse(draft.span()));
    (contigs.into_iter().chain(rest).chain(alternates).collect(), is_doubtful)
}
