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

mod contigs;
mod counts;
mod evaluation;
mod gfa;
mod graph;
mod junctions;
mod output;
mod pairs;
mod reads;
mod round;
mod sample;
mod trim;
mod unitig;
mod walk;

use thresh_dna::{Spectrum, with_width};
use thresh_rules::pairs::Unusable;
use thresh_rules::{CENTRE_LENGTH, Options, ReadFacts, RoundSpec, Rules, Series};

pub use crate::contigs::{Contig, Sequences};
pub use crate::evaluation::{Evaluation, Record, evaluate, records};
pub use crate::gfa::gfa;
pub use crate::graph::{Flags, Links, UnitigGraph};
pub use crate::junctions::End;
pub use crate::output::{Assembly, Round};
pub use crate::reads::Reads;
use crate::round::Outcome;
pub use crate::trim::{trim, trim_mate_pairs};
pub use crate::unitig::Unitig;

/// Chooses the rounds for reads that need no more trimming.
pub fn series(reads: &Reads, options: &Options) -> Series {
    if !options.needs_sample() {
        let (occurrences, sampled_spectrum) = (&|k| reads.summary.kmers(k), &|_| Spectrum::default());
        let facts =
            ReadFacts { reads: reads.summary.reads, pairs: 0, occurrences, sampled_spectrum, variant_pairs: None };
        return Series::choose(options, &facts);
    }
    let Ok(sampled) = Series::of_reads(options, reads.summary.kmers(CENTRE_LENGTH), &sample::PlainSampler(reads));
    sampled.series
}

/// Assembles reads. Every k of `options` must be odd and from 15 to 127.
pub fn assemble(reads: &Reads, options: &Options) -> Assembly {
    let (given, trimmed) = (&reads.summary, options.trim.then(|| reads.trimmed()));
    let reads = trimmed.as_ref().unwrap_or(reads);
    let series = series(reads, options);
    let (mut unusable_pairs, mut mate_pair_percent) = (None, None);
    let with_pairs = series.with_pairs.and_then(|specs| {
        let mut built = build_graph(reads, options, &specs, true);
        let contigs = pairs::contigs(&mut built.graph, reads, options, Some(&built.rules))
            .map_err(|reason| unusable_pairs = Some(reason));
        let (contigs, percent) = contigs.ok()?;
        mate_pair_percent = percent;
        Some((contigs, built))
    });
    let ((sequences, mate_libraries), Built { graph, rules, spectrum, rounds }) = with_pairs.unwrap_or_else(|| {
        let built = build_graph(reads, options, &series.without_pairs, false);
        let (k, unitigs) = (built.graph.k, built.graph.unitigs.iter().enumerate());
        let contigs = unitigs.map(|(id, unitig)| Contig::of_unitig(id, unitig, k)).collect();
        let sequences = Sequences { k, contigs, alternates: built.graph.alternates(), scaffolds: None };
        let scaffold = |sorted| pairs::scaffold_unitigs(&built.graph, sorted, reads, options, built.rules.copy_tenths);
        (if options.unitigs { (sequences, Vec::new()) } else { scaffold(sequences.sorted()) }, built)
    });
    let scale = rules.depth_scale(reads.summary.bases);
    Assembly {
        contigs: sequences.contigs_fasta(options),
        alternates: (!options.unitigs).then(|| sequences.alternates_fasta(options)),
        table: (!options.unitigs).then(|| sequences.table(scale, options)),
        scaffolds: sequences.scaffold_texts(options),
        gfa: options.gfa.then(|| gfa(&graph, &sequences.contigs, options)),
        spectrum,
        reads: given.reads,
        bases: given.bases,
        rounds,
        unusable_pairs,
        mate_libraries,
        mate_pair_percent,
    }
}

/// The filtered graph of the last round and its rules, with the spectrum of the first and the figures of all.
struct Built {
    graph: UnitigGraph,
    rules: Rules,
    spectrum: Spectrum,
    rounds: Vec<Round>,
}

fn build_graph(reads: &Reads, options: &Options, specs: &[RoundSpec], has_pairs: bool) -> Built {
    // Short unitigs can be anchors, so with pairs the length filter waits for the contigs.
    let options = &Options { min_contig_len: if has_pairs { 0 } else { options.min_contig_len }, ..options.clone() };
    let run =
        |spec: RoundSpec, previous: &[_]| with_width!(spec.k, W => round::run::<W>(reads, options, spec, previous));
    let mut outcome = run(specs[0], &[]);
    let spectrum = outcome.spectrum.clone();
    let mut rounds = Vec::new();
    for &spec in &specs[1..] {
        rounds.push(figures(&outcome));
        outcome = run(spec, &outcome.graph.unitigs);
    }
    if !options.unitigs {
        outcome.graph = outcome.graph.without_flagged(&outcome.rules, has_pairs);
    }
    rounds.push(figures(&outcome));
    Built { graph: outcome.graph, rules: outcome.rules, spectrum, rounds }
}

/// Joins the unitigs of a graph by the pairs among the reads. Gives the sorted sequences, or the reason why the pairs
/// cannot be used. The graph is left with its alleles merged.
pub fn join_by_pairs(graph: &mut UnitigGraph, reads: &Reads, options: &Options) -> Result<Sequences, Unusable> {
    Ok(pairs::contigs(graph, reads, options, None)?.0.0)
}

/// Builds the cleaned graph of a single round at `k`, with all of its unitigs and without minor variants, and returns it
/// with that round's rules.
pub fn cleaned_graph(reads: &Reads, options: &Options, k: usize) -> (UnitigGraph, Rules) {
    let Outcome { graph, rules, .. } =
        with_width!(k, W => round::run::<W>(reads, options, RoundSpec::given(options, k), &[]));
    (UnitigGraph { variants: Vec::new(), ..graph }, rules)
}

fn figures(Outcome { rules, spectrum, graph }: &Outcome) -> Round {
    let solid = spectrum.at_least(rules.min_count);
    Round { k: rules.k, min_count: rules.min_count, solid, contigs: graph.unitigs.len() as u64 }
}
