//! Joins unitigs by the read pairs, step by step as [`thresh_rules::pairs`] describes it.

mod anchors;
mod bases;
mod bubbles;
mod consensus;
mod joins;
mod loops;
mod mate_pairs;
mod overlaps;
mod recruit;
mod scaffolds;
mod spans;

use rayon::prelude::*;
use thresh_dna::with_width;
use thresh_reads::Batch;
use thresh_rules::pairs::consensus::{CONTEXT, ReadCounts, Stop};
use thresh_rules::pairs::distant::DistantPairs;
use thresh_rules::pairs::scaffolds::ScaffoldRules;
use thresh_rules::pairs::{DepthSurvey, Inserts, MOST_LATER_EXTENSIONS, PairRules, Unusable, is_worth_extending_again};
use thresh_rules::{Options, Rules};

use self::anchors::Anchors;
pub use self::bubbles::merge_alleles;
use self::consensus::Extended;
use self::joins::Layout;
use self::recruit::{AnchorIndex, Recruited, has_indexed_kmer};
use self::scaffolds::Scaffolded;
use crate::contigs::Sequences;
use crate::graph::UnitigGraph;
use crate::reads::Reads;

/// Gives the sorted contigs, alternates and scaffolds of a graph, or the reason why the pairs cannot be used.
/// `round` has the rules that built it. The graph is left with its alleles merged. Also counts the
/// ordinary pairs that lie far apart, if they were left out.
pub fn contigs(
    graph: &mut UnitigGraph,
    reads: &Reads,
    options: &Options,
    round: Option<&Rules>,
) -> Result<(Scaffolded, Option<DistantPairs>), Unusable> {
    let (k, rules) = (graph.k, rules(graph, reads, options, round));
    if rules.merges_bubbles() {
        *graph = merge_alleles(graph, &rules);
    }
    let coverages = graph.unitigs.par_iter().map(|unitig| unitig.corrected(&rules)).collect();
    let anchors = Anchors { graph, rules, coverages };

    let join = |batches: &[Batch]| with_width!(k, W => join::<W>(&anchors, &Vec::from_iter(batches), reads, options));
    let pairs = reads.ordinary_pairs(k);
    let (first, inserts) = join(&pairs)?;
    let without = || mate_pairs::without_distant_pairs(&first.0.contigs, &rules, &pairs);
    match (inserts.may_have_distant_pairs() || reads.ordinary_lengths().looks_ligated()).then(without).flatten() {
        Some((batches, counts)) => Ok((join(&batches)?.0, Some(counts))),
        None => Ok((first, None)),
    }
}

/// Orders contigs that are the unitigs of a graph into scaffolds, if there are mate pairs.
pub fn scaffold_unitigs(
    graph: &UnitigGraph,
    sequences: Sequences,
    reads: &Reads,
    options: &Options,
    round: &Rules,
) -> Scaffolded {
    match reads.mate_libraries().next() {
        Some(_) => scaffolds::add(sequences, &rules(graph, reads, options, Some(round)), None, |_| Vec::new(), reads),
        None => (sequences, Vec::new()),
    }
}

/// The rules for the pairs in a graph, given those of the round that built it.
pub fn rules(graph: &UnitigGraph, reads: &Reads, options: &Options, round: Option<&Rules>) -> PairRules {
    let (k, mut survey) = (graph.k, DepthSurvey::new(round.and_then(|it| it.copy_tenths)));
    graph.unitigs.iter().for_each(|unitig| unitig.add_to(&mut survey, k));
    if round.is_some_and(|it| it.has_pairs) {
        let ends = graph.map_ends(|unitig, _, branches| (unitig, branches));
        ends.into_iter().for_each(|(unitig, branches)| survey.add_end(unitig, branches.into_iter(), k));
    }
    let rules = survey.rules(&reads.options_of_short_ones(options), k, |k| reads.summary.kmers(k));
    round.map_or(rules, |round| rules.after(round))
}

fn join<const W: usize>(
    anchors: &Anchors,
    batches: &[&Batch],
    reads: &Reads,
    options: &Options,
) -> Result<(Scaffolded, Inserts), Unusable> {
    let index = AnchorIndex::<W>::new(anchors);
    let inserts = index.sample_inserts(batches).inserts()?;
    let recruited = index.recruit(batches, &inserts);
    let extender = Extender { anchors, index: &index, inserts: &inserts, recruited: &recruited };

    let mut ends: Vec<Extended> = anchors.ends().map(|end| extender.extend(&[(end, 0)], false)).collect();
    let mut layout = Layout::of(anchors, &ends);
    let mut open_before = None;
    for _ in 0..MOST_LATER_EXTENSIONS {
        let count = layout.unconnected_ends(anchors);
        if open_before.replace(count).is_some_and(|before| !is_worth_extending_again(before, count)) {
            break;
        }
        let open = layout.open_ends(anchors, inserts.longest);
        let longer = |walk: &Vec<(usize, i32)>| Some((walk[0].0, extender.extend_again(walk, &ends[walk[0].0])?));
        open.par_iter().filter_map(longer).collect::<Vec<_>>().into_iter().for_each(|(end, new)| ends[end] = new);
        layout.connect(anchors, &ends);
    }
    layout.join(anchors, &ends);
    if anchors.rules.is_mostly_unique {
        overlaps::join_overlaps(&mut layout, anchors, &ends);
    }
    if anchors.rules.uses_spans() {
        spans::use_spans(&mut layout, anchors, &ends, &inserts, index.spans(batches, &inserts));
    }
    loops::close_loops(&mut layout, anchors, &ends);
    let (k, [contigs, alternates]) = (anchors.rules.k, layout.spell(anchors, &ends));
    let sequences =
        Sequences { k, contigs, alternates, scaffolds: None }
            .joined_by(&reads.long, anchors.graph, options, || anchors.rules);
    let sequences = sequences.completed(anchors.graph).sorted();

    let reaches = |rules: &ScaffoldRules| index.reaches(batches, rules);
    Ok((scaffolds::add(sequences, &anchors.rules, Some(&inserts), reaches, reads), inserts))
}

struct Extender<'a, const W: usize> {
    anchors: &'a Anchors<'a>,
    index: &'a AnchorIndex<'a, W>,
    inserts: &'a Inserts,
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
            self.recruited[other].iter().filter_map(move |read| read.moved_back(distance, self.inserts))
        });
        let caller = rules.caller(ends.iter().map(|&(other, _)| anchors.coverage(other / 2)).sum());
        let caller = if is_later { caller.for_later_extension() } else { caller };
        let reads = consensus::chosen(reads.collect());
        let mates = reads.iter().filter(|read| read.insert_start.is_some()).count() as u8;
        let counts = ReadCounts { overhangs: reads.len() as u8 - mates, mates };
        let extension = consensus::extend(&anchors.tail(end, CONTEXT), reads, self.inserts, caller);

        let with_tail = [anchors.tail(end, rules.k - 1), extension.bases.clone()].concat();
        let kmer_at = |at: i32| &with_tail[(at + rules.k as i32 - 1) as usize..][..rules.k];
        let starts = (0..extension.bases.len() as i32).map(|last_base| last_base + 1 - rules.k as i32);
        let probes = rules.probes(starts.filter(|&at| has_indexed_kmer(kmer_at(at), rules.k)));
        let found: Vec<_> = probes.map(|at| (at, self.index.find(kmer_at(at)))).collect();
        let mut path = Vec::new();
        rules.find_path(&found, &mut path);
        Extended { path, extension, counts }
    }

    /// Extends the first of some ends again, with the help of the others, which lie behind it. Gives what replaces the `earlier` extension.
    fn extend_again(&self, ends: &[(usize, i32)], earlier: &Extended) -> Option<Extended> {
        let new = (ends.len() > 1 || earlier.extension.stop == Stop::OutOfReads).then(|| self.extend(ends, true))?;
        let replaces = new.extension.stop.replaces(new.extension.bases.len(), earlier.extension.bases.len());
        replaces.then_some(Extended { counts: earlier.counts, ..new })
    }
}
