//! Leaves one haplotype in the contigs, and makes alternates of the other.
//!
//! The [alleles](super::alleles) of neighbouring sections make *runs*. Those that depths and third copies show to be of
//! the other haplotype are [cut out](super::pieces).

mod depth;
mod pieces;

use std::cmp::Reverse;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use self::depth::{DEPTH_SPAN, Depths, weight_and_span};
use self::pieces::Pieces;
use super::COMPRESSED_PERCENT;
use super::alleles::{Allele, SECTION, Site};
use super::layout::{Draft, divide_too_long};
use crate::{Haplotypes, Options};

/// Haplotypes differ by insertions of up to so many compressed bases.
pub(super) const LONGEST_INSERTION: i64 = 120_000;
/// A run has at least so many sections, unless they are half of its draft. A transposon fills two.
const FEWEST_SECTIONS: usize = 3;
/// A run that joins has at least so many, which few duplications fill.
const FEWEST_TO_JOIN: usize = 6;
/// Copies that share this percentage of their markers are under 0.3% apart, which subgenomes hardly are.
const NEAR_PERCENT: usize = 50;

/// Those that share this percentage are under 0.07% apart. They are judged first.
const TWIN_PERCENT: usize = 85;

/// A draft is a misreading of a near copy that is so many times as deep.
const DEEPER_TIMES: i64 = 20;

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
    /// The weight and the span of its own members, and those of the other draft's.
    sizes: [[i64; 2]; 2],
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
                    *run = Self { ends: [run.ends[0], next], sections, tied, shared, ..*run };
                }
                None => {
                    open.push(Self { ends: [next; 2], sections: 1, tied, shared, may_join: false, sizes: [[0; 2]; 2] })
                }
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

    /// Whether a later run of its draft goes on along the same, after a stretch of about one length in both.
    /// The haplotypes are then only too far apart there to share markers.
    pub fn resumes_in(&self, later: &Self) -> bool {
        let (from, to) = (self.ends[1], later.ends[0]);
        let own = i64::from(to.own.position - from.own.position);
        self.may_join
            && later.may_join
            && from.course() == to.course()
            && 2 * (to.diagonal() - from.diagonal()).abs() < own
    }

    fn is_twin(&self) -> bool {
        self.shared >= TWIN_PERCENT * self.sections
    }

    /// Its own draft and its members there, and the same of the other.
    fn places(&self) -> [(usize, Range<usize>); 2] {
        [self.ends.map(|it| it.own), self.ends.map(|it| it.other.site)].map(|[one, other]| {
            (one.draft as usize, one.member.min(other.member) as usize..one.member.max(other.member) as usize + 1)
        })
    }

    /// The mean depth of the two drafts.
    fn depth(&self) -> i64 {
        let [own, other] = self.sizes;
        (own[0] + other[0]) * DEPTH_SPAN / (own[1] + other[1])
    }

    /// Whether its own reads are too few for half of a copy.
    fn is_erroneous(&self, copy_depth: i64) -> bool {
        let [[weight, span], _] = self.sizes;
        10 * weight < 3 * (copy_depth * span / DEPTH_SPAN)
    }

    /// Whether the reads of both drafts together are too few for two copies.
    fn is_thin(&self, copy_depth: i64) -> bool {
        let [own, other] = self.sizes;
        let both = own[0] + other[0];
        10 * (both + 2 * both.isqrt()) < 8 * (copy_depth * (own[1] + other[1]) / DEPTH_SPAN)
    }
}

/// Gives the runs their sizes. The haplotypes of a subgenome may be laid out apart, so the reads of a twin count for its draft when
/// that is compared with a more distant one.
fn measure(runs: &mut [Vec<Run>], drafts: &[Draft]) {
    let mut twins = vec![Vec::new(); drafts.len()];
    for run in runs.iter_mut().flatten() {
        run.sizes = run.places().map(|(draft, members)| weight_and_span(&drafts[draft].members[members]));
        let [_, (draft, members)] = run.places();
        twins[draft].extend(run.is_twin().then_some((members, run.sizes[0][0])));
    }
    // For each draft that has any, the weight of the twins before each member, in sixteenths.
    let before = |(twins, draft): (Vec<(Range<usize>, i64)>, &Draft)| {
        let mut weights = vec![0; if twins.is_empty() { 0 } else { draft.members.len() + 1 }];
        for (members, weight) in twins {
            let share = 16 * weight / members.len() as i64;
            weights[1..][members].iter_mut().for_each(|it| *it += share);
        }
        (1..weights.len()).for_each(|at| weights[at] += weights[at - 1]);
        weights
    };
    let before = Vec::from_iter(twins.into_iter().zip(drafts).map(before));
    for run in runs.iter_mut().flatten().filter(|run| !run.is_twin()) {
        for ((draft, members), size) in run.places().into_iter().zip(&mut run.sizes) {
            size[0] += before[draft].get(members.end).map_or(0, |end| (end - before[draft][members.start]) / 16);
        }
    }
}

/// What the user has said about the haplotypes.
#[derive(Clone, Copy)]
pub struct Stated {
    haplotypes: Haplotypes,
    /// The compressed bases in one haplotype.
    genome_span: Option<i64>,
}

impl Stated {
    /// Takes it from the options of a job whose reads have so many bases.
    pub fn new(options: &Options, read_bases: u64) -> Self {
        let size = options.genome_size.or(options.copy_depth_tenths.map(|tenths| 10 * read_bases / tenths.max(1)));
        let genome_span = size.map(|size| (size / 100 * COMPRESSED_PERCENT).min(1 << 50) as i64);
        Self { haplotypes: options.haplotypes, genome_span }
    }
}

/// What purging has found out about the sample.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ploidy {
    /// The depth of one copy with all its haplotypes, as a percentage of the [usual one](super::Figures::median_tenths) of the contigs.
    pub copy_percent: u64,
    /// Whether most of the genome was in pairs that could as well be two subgenomes.
    pub is_doubtful: bool,
}

/// The drafts without their other haplotype, and then the alternates. `alleles` are those of all sections, in any order.
/// A draft `is_novel` if it has a pair of tokens that no longer one has. Any other is a repeat that those hold, and becomes an alternate.
pub fn purged(
    mut drafts: Vec<Draft>,
    mut alleles: Vec<Allele>,
    is_novel: impl Fn(u32) -> bool,
    stated: Stated,
) -> (Vec<Draft>, Ploidy) {
    let alternates = drafts.split_off(drafts.partition_point(|draft| !draft.is_alternate));
    depth::restore_weights(&mut drafts, &alternates);
    alleles.sort_unstable();
    let [collapses, keeps] = [Haplotypes::Collapse, Haplotypes::Keep].map(|it| it == stated.haplotypes);
    let (mut runs, mut is_variant) = (vec![Vec::new(); drafts.len()], vec![false; drafts.len()]);
    let depths = Vec::from_iter(drafts.iter().map(|it| depth::stretch(&it.members)[0]));
    for alleles in alleles.chunk_by(|a, b| a.own.draft == b.own.draft) {
        let number = alleles[0].own.draft as usize;
        runs[number] = Run::all(alleles, drafts[number].span());
        // An organelle or an amplicon is written once, though its recurring errors are as deep as the genome.
        let is_in_molecule = |it: &&Allele| {
            let other = it.other.site.draft as usize;
            (drafts[other].is_circular || is_variant[other] || depths[other] > DEEPER_TIMES * depths[number])
                && usize::from(it.shared_percent) >= NEAR_PERCENT
        };
        is_variant[number] =
            5 * alleles.iter().filter(is_in_molecule).count() as i64 * i64::from(SECTION) >= 4 * drafts[number].span();
    }
    measure(&mut runs, &drafts);
    let spans = Vec::from_iter(drafts.iter().map(Draft::span));
    // More than two copies are haplotypes only on the user's word.
    let is_pair = |run: &Run| !run.is_tied() || collapses;
    // The ways through the repeats of an organelle say nothing about the nucleus.
    let pairs = || runs.iter().zip(&is_variant).filter(|it| !it.1).flat_map(|it| it.0).filter(|run| is_pair(run));
    let depths = Depths::new(&drafts, &Vec::from_iter(pairs().map(|run| [run.depth(), run.span()])), stated);
    let is_heterozygous = collapses || depths.is_heterozygous && !keeps;
    let is_doubtful = is_heterozygous
        && !collapses
        && depths.fits_size.is_none()
        && pairs().map(|run| if run.is_near() { run.span() } else { -run.span() }).sum::<i64>() < 0;
    // Two drafts that each have the reads of both haplotypes are two copies.
    let is_allele = |run: &Run| is_heterozygous && is_pair(run) && 3 * run.depth() < 5 * depths.side;
    let is_surplus = |run: &Run| match keeps {
        true => run.is_erroneous(depths.window),
        false => {
            is_allele(run)
                || run.is_erroneous(depths.copy)
                || (is_pair(run) || run.sections < FEWEST_TO_JOIN) && run.is_thin(depths.copy)
        }
    };
    let mut pieces = Pieces::default();
    for (number, runs) in runs.iter_mut().enumerate().filter(|it| is_novel(it.0 as u32) && !is_variant[it.0]) {
        runs.retain(is_surplus);
        // Chance makes some duplications thin, and their flanks must stay.
        let is_nearly_all = 5 * runs.iter().map(Run::span).sum::<i64>() >= 4 * drafts[number].span();
        runs.retain(|run| is_heterozygous || is_nearly_all || run.span() > LONGEST_INSERTION);
        runs.iter_mut().for_each(|run| run.may_join = is_allele(run) && run.sections >= FEWEST_TO_JOIN);
        // What lies beyond a mere overlap may be in no other contig, and the graph's link leads on to it.
        runs.retain(|run| !is_heterozygous || run.may_join || !run.is_overlap(&drafts, &spans));
        pieces.add(number, runs, &drafts);
    }
    if is_heterozygous {
        pieces.follow_links(&runs, &drafts, is_novel);
    }
    let (mut contigs, rest) = (pieces.joined(&drafts), pieces.rest(&runs, &drafts));
    divide_too_long(&mut contigs);
    contigs.sort_by_cached_key(|draft| Reverse(draft.span()));
    let copy_percent = (100 * depths.copy
        / depth::usual(&Vec::from_iter(contigs.iter().map(|it| depth::stretch(&it.members)))).max(1))
        as u64;
    (contigs.into_iter().chain(rest).chain(alternates).collect(), Ploidy { copy_percent, is_doubtful })
}
