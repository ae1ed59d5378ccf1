//! Joins unitigs by the read pairs, step by step as [`thresh_rules::pairs`] describes it.

mod anchors;
mod bases;
mod bubbles;
mod consensus;
mod joins;
mod loops;
mod mate_pairs;
mod recruit;
mod scaffolds;

use rayon::prelude::*;
use thresh_dna::with_width;
use thresh_reads::Batch;
use thresh_rules::pairs::consensus::{CONTEXT, ReadCounts, Stop};
use thresh_rules::pairs::scaffolds::ScaffoldRules;
use thresh_rules::pairs::{
    DepthSurvey, Library, MOST_ANCHORS_BEHIND, MOST_LATER_EXTENSIONS, PairRules, Unusable, is_worth_extending_again,
};
use thresh_rules::{Options, Rules};

use self::anchors::Anchors;
use self::consensus::Extended;
use self::joins::Layout;
use self::recruit::{AnchorIndex, Recruited, has_indexed_kmer};
use self::scaffolds::Scaffolded;
use crate::contigs::Sequences;
use crate::graph::UnitigGraph;
use crate::reads::Reads;

/// Gives the sorted contigs, alternates and scaffolds of a graph, or the reason why the pairs cannot be used.
/// `round` has the rules that built it. The graph is left with its alleles merged. Also gives the share of the
/// ordinary pairs that were found to be mate pairs, if they were left out.
pub fn contigs(
    graph: &mut UnitigGraph,
    reads: &Reads,
    options: &Options,
    round: Option<&Rules>,
) -> Result<(Scaffolded, Option<u64>), Unusable> {
    let (copy_tenths, molecule_tenths) = round.map_or((None, None), |it| (it.copy_tenths, it.molecule_tenths));
    let (k, rules) = (graph.k, PairRules { molecule_tenths, ..rules(graph, reads, options, copy_tenths) });
    if rules.collapses {
        *graph = bubbles::merge_alleles(graph, &rules);
    }
    let coverages = graph.unitigs.par_iter().map(|unitig| unitig.corrected(&rules)).collect();
    let anchors = Anchors { graph, rules, coverages };

    let join = |batches: &[Batch]| with_width!(k, W => join::<W>(&anchors, &Vec::from_iter(batches), reads));
    let (first, library) = join(reads.ordinary())?;
    let without = || mate_pairs::without_distant_pairs(&first.0.contigs, &rules, reads.ordinary());
    match library.may_hold_mate_pairs().then(without).flatten() {
        Some((batches, percent)) => Ok((join(&batches)?.0, Some(percent))),
        None => Ok((first, None)),
    }
}

/// Orders contigs that are the unitigs of a graph into scaffolds, if there are mate pairs.
pub fn scaffold_unitigs(
    graph: &UnitigGraph,
    sequences: Sequences,
    reads: &Reads,
    options: &Options,
    copy_tenths: Option<u64>,
) -> Scaffolded {
    match reads.mate_libraries().next() {
        Some(_) => scaffolds::add(sequences, &rules(graph, reads, options, copy_tenths), None, |_| Vec::new(), reads),
        None => (sequences, Vec::new()),
    }
}

fn rules(graph: &UnitigGraph, reads: &Reads, options: &Options, copy_tenths: Option<u64>) -> PairRules {
    let (k, mut survey) = (graph.k, DepthSurvey::new(copy_tenths));
    graph.unitigs.iter().for_each(|unitig| survey.add(unitig.coverage(k), unitig.gc_bases(), k));
    survey.rules(options, k, reads.summary.reads, reads.summary.kmers(k))
}

fn join<const W: usize>(
    anchors: &Anchors,
    batches: &[&Batch],
    reads: &Reads,
) -> Result<(Scaffolded, Library), Unusable> {
    let index = AnchorIndex::<W>::new(anchors);
    let library = index.sample_inserts(batches).library()?;
    let recruited = index.recruit(batches, &library);
    let extender = Extender { anchors, index: &index, library: &library, recruited: &recruited };

    let mut ends: Vec<Extended> = anchors.ends().map(|end| extender.extend(&[(end, 0)], false)).collect();
    let mut layout = Layout::of(anchors, &ends);
    for _ in 0..MOST_LATER_EXTENSIONS {
        ends.par_iter_mut().enumerate().for_each(|(end, earlier)| extender.extend_again(&layout, end, earlier));
        let before = std::mem::replace(&mut layout, Layout::of(anchors, &ends));
        if !is_worth_extending_again(before.open_ends(), layout.open_ends()) {
            break;
        }
    }
    let alternates = [layout.alternates(anchors, &ends), anchors.graph.alternates()].concat();
    loops::close_loops(&mut layout, anchors, &ends);
    let (k, contigs) = (anchors.rules.k, layout.spell(anchors, &ends));
    let sequences = Sequences { k, contigs, alternates, scaffolds: None }.sorted();

    let reaches = |rules: &ScaffoldRules| index.reaches(batches, rules);
    Ok((scaffolds::add(sequences, &anchors.rules, Some(&library), reaches, reads), library))
}

struct Extender<'a, const W: usize> {
    anchors: &'a Anchors<'a>,
    index: &'a AnchorIndex<'a, W>,
    library: &'a Library,
    /// The reads of each end.
    recruited: &'a [Vec<Recruited<'a>>],
}

impl<const W: usize> Extender<'_, W> {
    /// Extends the first of some ends with the reads of all. Each end comes with its distance from the first.
    fn extend(&self, ends: &[(usize, i32)], is_later: bool) -> Extended {
        let (anchors, rules, end) = (self.anchors, &self.anchors.rules, ends[0].0);
        if !anchors.is_anchor(end / 2) {
            return Extended::default();
        }
        let reads = ends.iter().flat_map(|&(other, distance)| {
            self.recruited[other].iter().filter_map(move |read| read.moved_back(distance, self.library))
        });
        let caller = rules.caller(ends.iter().map(|&(other, _)| anchors.coverage(other / 2)).sum());
        let caller = if is_later { caller.for_later_extension() } else { caller };
        let reads = consensus::chosen(reads.collect());
        let mates = reads.iter().filter(|read| read.insert_start.is_some()).count() as u8;
        let counts = ReadCounts { overhangs: reads.len() as u8 - mates, mates };
        let extension = consensus::extend(&anchors.tail(end, CONTEXT), reads, self.library, caller);

        let with_tail = [anchors.tail(end, rules.k - 1), extension.bases.clone()].concat();
        let kmer_at = |at: i32| &with_tail[(at + rules.k as i32 - 1) as usize..][..rules.k];
        let starts = (0..extension.bases.len() as i32).map(|last_base| last_base + 1 - rules.k as i32);
        let probes = rules.probes(starts.filter(|&at| has_indexed_kmer(kmer_at(at), rules.k)));
        let found: Vec<_> = probes.map(|at| (at, self.index.find(kmer_at(at)))).collect();
        Extended { path: rules.path(&found), extension, counts }
    }

    /// Extends an open end again, with the help of the anchors behind it, if there are any.
    fn extend_again(&self, layout: &Layout, end: usize, earlier: &mut Extended) {
        if !layout.is_open(end) {
            return;
        }
        let mut ends = vec![(end, 0)];
        while let (last, distance) = ends[ends.len() - 1]
            && let Some(join) = &layout.joins[last ^ 1]
            && let distance = distance + self.anchors.len(last / 2).min(1 << 20) as i32 + join.gap
            && distance < self.library.longest
            && ends.len() <= MOST_ANCHORS_BEHIND
        {
            ends.push((join.neighbour, distance));
        }
        if ends.len() > 1 || earlier.extension.stop == Stop::OutOfReads {
            let new = self.extend(&ends, true);

            if new.extension.stop.replaces(new.extension.bases.len(), earlier.extension.bases.len()) {
                *earlier = Extended { counts: earlier.counts, ..new };
            }
        }
    }
}
