//! The single-machine assembler that defines the right answer.
//!
//! It shares the parser and [`thresh_rules`] with the cluster, and nothing else. K-mers are counted one by one in
//! ordinary hash maps, junctions are found by sorting, and unitigs are walked from end to end. It runs on rayon's
//! current thread pool, whose size changes no result.
//!
//! Each round builds a cleaned [`UnitigGraph`]. The last one is filtered. If there are read pairs, they join its
//! unitigs into contigs and order those into scaffolds. Otherwise the unitigs are the contigs. Writing does not depend
//! on the graph: [`Sequences`] can be any paths.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod chromosomes;
mod contigs;
mod counts;
mod evaluation;
mod gfa;
mod graph;
mod hifi;
mod junctions;
mod long_reads;
mod missing;
mod output;
mod pairs;
mod piles;
mod reads;
mod roles;
mod round;
mod sample;
mod second_genome;
mod trim;
mod unitig;
mod walk;

use std::convert::Infallible;

use thresh_dna::{Spectrum, with_width};
use thresh_reads::Summary;
use thresh_rules::pairs::Unusable;
use thresh_rules::roles::Method;
use thresh_rules::{Carrying, Check, Options, ReadFacts, RoundSpec, Rules, Series, UnitigDepths};

pub use crate::contigs::{Contig, Sequences};
pub use crate::evaluation::{Evaluation, evaluate, records};
pub use crate::gfa::gfa;
pub use crate::graph::{Links, UnitigGraph};
pub use crate::junctions::End;
pub use crate::output::{Assembly, Round};
pub use crate::piles::marks;
pub use crate::reads::{Given, Reads, Record};
use crate::round::Outcome;
pub use crate::trim::{trim, trim_mate_pairs};
pub use crate::unitig::Unitig;

/// Chooses the rounds for reads that need no more trimming.
pub fn series(reads: &Reads, options: &Options) -> Series {
    sample::with_facts(reads, options, |facts| Series::choose(options, facts))
}

/// Assembles reads. Every k of `options` must be one of [`thresh_dna::all_ks`].
pub fn assemble(reads: &Reads, options: &Options) -> Assembly {
    let assembly = assemble_contigs(reads, options);
    Assembly { chromosomes: chromosomes::of_contigs(&assembly.contigs, &reads.evidence, options), ..assembly }
}

fn assemble_contigs(reads: &Reads, options: &Options) -> Assembly {
    match reads.method {
        None => assemble_contigs(&reads.with_roles(options), options),
        Some(Method::Kmers) => assemble_by_kmers(reads, options),
        Some(Method::Overlaps) => assemble_by_overlaps(reads, options),
    }
}

fn assemble_by_overlaps(reads: &Reads, options: &Options) -> Assembly {
    let complete = |sequences: Sequences| {
        if reads.summary.reads == 0 {
            return sequences;
        }
        let (options, trimmed) = (&options.beside_overlaps(), options.trim.then(|| reads.trimmed()));
        let reads = trimmed.as_ref().unwrap_or(reads);
        sample::with_facts(reads, options, |facts| {
            let rounds = Series::choose(options, facts).without_pairs;
            sequences.completed(&checked_graph(reads, options, facts, &rounds, false).graph)
        })
    };
    let Summary { reads: count, bases, .. } = Reads::from_batches(reads.long_batches.clone()).summary;
    let refused = |reason| Assembly { too_noisy: Some(reason), ..Assembly::default() };
    Assembly {
        reads: count,
        bases,
        ..hifi::assemble(&reads.long_batches, bases, options, complete).unwrap_or_else(refused)
    }
}

fn assemble_by_kmers(reads: &Reads, options: &Options) -> Assembly {
    let (given, trimmed) = (&reads.summary, options.trim.then(|| reads.trimmed()));
    let reads = trimmed.as_ref().unwrap_or(reads);
    sample::with_facts(reads, options, |facts| assemble_trimmed(reads, given, options, facts))
}

/// `given` are the totals of the reads before they were trimmed.
fn assemble_trimmed(reads: &Reads, given: &Summary, options: &Options, facts: &ReadFacts) -> Assembly {
    let series = Series::choose(options, facts);
    let (mut unusable_pairs, mut distant) = (None, None);
    let with_pairs = series.with_pairs.and_then(|specs| {
        let mut built = checked_graph(reads, options, facts, &specs, true);
        let contigs = pairs::contigs(&mut built.graph, reads, options, Some(&built.rules))
            .map_err(|reason| unusable_pairs = Some(reason));
        let (contigs, counts) = contigs.ok()?;
        distant = counts;
        Some((contigs, built))
    });
    let ((sequences, mate_libraries), Built { graph, rules, spectrum, rounds }) = with_pairs.unwrap_or_else(|| {
        let built = checked_graph(reads, options, facts, &series.without_pairs, false);
        let (k, unitigs) = (built.graph.k, built.graph.unitigs.iter().enumerate());
        let contigs = unitigs
            .zip(built.graph.are_circles())
            .map(|((id, it), is_circle)| Contig::of_unitig(id, it, is_circle))
            .collect();
        let sequences = Sequences { k, contigs, alternates: Vec::new(), scaffolds: None };
        let scaffold = |sorted| pairs::scaffold_unitigs(&built.graph, sorted, reads, options, &built.rules);
        (
            if options.unitigs {
                (sequences, Vec::new())
            } else {
                let rules = || pairs::rules(&built.graph, reads, options, Some(&built.rules));
                scaffold(
                    sequences.joined_by(&reads.long, &built.graph, options, rules).completed(&built.graph).sorted(),
                )
            },
            built,
        )
    });
    let scale = rules.depth_scale(reads.summary.bases);
    Assembly {
        contigs: sequences.contigs_fasta(options),
        alternates: (!options.unitigs).then(|| sequences.alternates_fasta(options)),
        table: (!options.unitigs).then(|| sequences.table(scale, options)),
        scaffolds: sequences.scaffold_texts(options),
        chromosomes: None,
        gfa: options.gfa.then(|| gfa(&graph, &sequences.contigs, options)),
        spectrum,
        reads: given.reads,
        bases: given.bases,
        rounds,
        unusable_pairs,
        mate_libraries,
        distant,
        too_noisy: None,
    }
}

/// The filtered graph of the last round and its rules, with the spectrum of the first and the figures of all.
struct Built {
    graph: UnitigGraph,
    rules: Rules,
    spectrum: Spectrum,
    rounds: Vec<Round>,
}

/// Builds the graph by the guessed rounds, and once more if it refutes the guess.
fn checked_graph(reads: &Reads, options: &Options, facts: &ReadFacts, guessed: &[RoundSpec], has_pairs: bool) -> Built {
    let built = build_graph(reads, options, guessed, has_pairs);
    if options.unitigs {
        return built;
    }
    let (Built { graph, rules, .. }, mut depths) = (&built, UnitigDepths::default());
    graph.unitigs.iter().for_each(|unitig| depths.add(unitig.coverage(graph.k), graph.k));
    // The cluster has merged any alleles by now.
    let Ok(checked) = Check::new(options, graph.k, rules.copy_tenths).run(facts, &depths, || {
        let of_pairs = pairs::rules(graph, reads, options, Some(rules));
        let merged = (has_pairs && of_pairs.merges_bubbles()).then(|| pairs::merge_alleles(graph, &of_pairs));
        Ok::<_, Infallible>(second_genome::plain_depths(merged.as_ref().unwrap_or(graph)))
    });
    let Some(corrected) = Series::corrected(options, facts, guessed, has_pairs, checked.copy_tenths) else {
        return built;
    };
    drop(built);
    build_graph(reads, options, &corrected, has_pairs)
}

fn build_graph(reads: &Reads, options: &Options, specs: &[RoundSpec], has_pairs: bool) -> Built {
    // Short unitigs can be anchors, so with pairs the length filter waits for the contigs.
    let min_len = if has_pairs { 0 } else { reads.options_of_short_ones(options).min_contig_len };
    let run = |spec: RoundSpec, previous: &[_]| {
        let is_last = specs.last() == Some(&spec);
        let outcome = with_width!(spec.k, W => round::run::<W>(reads, options, spec, has_pairs && is_last, previous));
        let min_len = is_last.then_some(min_len);
        let graph = if options.unitigs { outcome.graph } else { outcome.graph.filtered(&outcome.rules, min_len) };
        Outcome { graph, ..outcome }
    };
    let mut outcome = run(specs[0], &specs[0].piling.map_or(Vec::new(), |piling| piles::spelt(reads, piling)));
    let spectrum = outcome.spectrum.clone();
    let mut rounds = Vec::new();
    for &spec in &specs[1..] {
        rounds.push(figures(&outcome));
        let UnitigGraph { k, unitigs, kept } = outcome.graph;
        let carrying = Carrying { k, next_k: spec.k, cleans: !options.unitigs };
        let (carried, left): (Vec<_>, Vec<_>) = unitigs.into_iter().partition(|it| carrying.takes(it.coverage(k)));
        outcome = run(spec, &carried);
        outcome.graph.kept.extend(kept.into_iter().chain(left.into_iter().map(|unitig| (k, unitig))));
    }
    rounds.push(figures(&outcome));
    Built { graph: outcome.graph, rules: outcome.rules, spectrum, rounds }
}

/// Joins the unitigs of a graph by the pairs among the reads. Gives the sorted sequences, or the reason why the pairs
/// cannot be used. The graph is left with its alleles merged.
pub fn join_by_pairs(graph: &mut UnitigGraph, reads: &Reads, options: &Options) -> Result<Sequences, Unusable> {
    Ok(pairs::contigs(graph, reads, options, None)?.0.0)
}

/// Builds the cleaned graph of a single round at `k`, with all of its unitigs and without any that were set aside, and returns it
/// with that round's rules.
pub fn cleaned_graph(reads: &Reads, options: &Options, k: usize) -> (UnitigGraph, Rules) {
    let Outcome { graph, rules, .. } =
        with_width!(k, W => round::run::<W>(reads, options, RoundSpec::given(options, k), false, &[]));
    (UnitigGraph { kept: Vec::new(), ..graph }, rules)
}

fn figures(Outcome { spec, rules, spectrum, graph }: &Outcome) -> Round {
    let solid = spectrum.at_least(rules.min_count);
    Round { spec: *spec, k: rules.k, min_count: rules.min_count, solid, contigs: graph.unitigs.len() as u64 }
}
