//! The single-machine assembler that defines the right answer.
//!
//! It shares the parser and [`thresh_rules`] with the cluster, and nothing else. K-mers are counted one by one in
//! ordinary hash maps, junctions are found by sorting, and unitigs are walked from end to end. It runs on rayon's
//! current thread pool, whose size changes no result.
//!
//! Each round builds a cleaned [`UnitigGraph`]. The last one is filtered, and its unitigs are written as the contigs.
//! Writing does not depend on the graph: [`sort_contigs`] and [`fasta`] take any sequences.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod contigs;
mod counts;
mod gfa;
mod graph;
mod junctions;
mod output;
mod reads;
mod round;
mod sample;
mod trim;
mod unitig;
mod walk;

use thresh_dna::with_width;
use thresh_rules::{Options, ReadFacts, RoundSpec, Rules};

pub use crate::contigs::{Contig, fasta, sort_contigs};
pub use crate::graph::{Flags, Links, UnitigGraph};
pub use crate::junctions::End;
pub use crate::output::{Assembly, Round};
pub use crate::reads::Reads;
use crate::round::Outcome;
pub use crate::trim::trim;
pub use crate::unitig::Unitig;

/// Assembles reads. Every k of `options` must be odd and from 15 to 127.
pub fn assemble(reads: &Reads, options: &Options) -> Assembly {
    let (given, trimmed) = (&reads.summary, options.trim.then(|| reads.trimmed()));
    let reads = trimmed.as_ref().unwrap_or(reads);
    let specs = options.rounds(&ReadFacts {
        reads: reads.summary.reads,
        pairs: reads.summary.pairs,
        occurrences: &|k| reads.summary.kmers(k),
        sampled_spectrum: &|k| sample::spectrum(reads, k),
    });
    let run = |spec: RoundSpec, previous: &[_]| with_width!(spec.k, W => round::run::<W>(reads, &options.for_round(spec), spec.k, previous));

    let mut outcome = run(specs[0], &[]);
    let spectrum = outcome.spectrum.clone();
    let mut rounds = Vec::new();
    for &spec in &specs[1..] {
        rounds.push(figures(&outcome));
        outcome = run(spec, &outcome.graph.unitigs);
    }
    let k = outcome.rules.k;
    if !options.unitigs {
        outcome.graph = outcome.graph.without_flagged(&outcome.rules);
    }
    rounds.push(figures(&outcome));
    let gfa = options.gfa.then(|| gfa::gfa(&outcome.graph));
    let contigs = sort_contigs(outcome.graph.unitigs.into_iter().map(Contig::from).collect(), k);
    Assembly { contigs: fasta(&contigs, k), gfa, spectrum, reads: given.reads, bases: given.bases, rounds }
}

/// Builds the cleaned graph of a single round at `k`, with all of its unitigs, and returns it with that round's rules.
pub fn cleaned_graph(reads: &Reads, options: &Options, k: usize) -> (UnitigGraph, Rules) {
    let Outcome { graph, rules, .. } = with_width!(k, W => round::run::<W>(reads, options, k, &[]));
    (graph, rules)
}

fn figures(Outcome { rules, spectrum, graph }: &Outcome) -> Round {
    let solid = spectrum.at_least(rules.min_count);
    Round { k: rules.k, min_count: rules.min_count, solid, contigs: graph.unitigs.len() as u64 }
}
