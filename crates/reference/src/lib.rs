//! The single-machine assembler that defines the right answer.
//!
//! It shares the parser and [`thresh_rules`] with the cluster, and nothing else. K-mers are counted one by one in
//! ordinary hash maps, junctions are found by sorting, and unitigs are walked from end to end. It runs on rayon's
//! current thread pool, whose size changes no result.

mod counts;
mod junctions;
mod output;
mod reads;
mod round;
mod unitig;
mod walk;

use thresh_dna::with_width;
use thresh_rules::Options;

pub use crate::output::{Assembly, Round};
pub use crate::reads::Reads;
use crate::round::Outcome;

/// Assembles reads. Every k of `options` must be odd and from 15 to 127.
pub fn assemble(reads: &Reads, options: &Options) -> Assembly {
    let occurrences = |k| reads.summary.kmers(k);
    let run = |k, previous: &[_]| with_width!(k, W => round::run::<W>(reads, options, k, previous));

    let mut outcome = run(options.first_k(occurrences), &[]);
    let spectrum = outcome.spectrum.clone();
    let mut rounds = Vec::new();
    for k in options.later_ks(occurrences, &spectrum) {
        rounds.push(figures(&outcome));
        outcome = run(k, &outcome.contigs);
    }
    let k = outcome.rules.k;
    if !options.unitigs {
        outcome.contigs = with_width!(k, W => round::written::<W>(outcome.contigs, &outcome.rules));
    }
    rounds.push(figures(&outcome));
    Assembly {
        contigs: output::fasta(&outcome.contigs, k),
        gfa: options.gfa.then(|| with_width!(k, W => output::gfa::<W>(&outcome.contigs, k))),
        spectrum,
        reads: reads.summary.reads,
        bases: reads.summary.bases,
        rounds,
    }
}

fn figures(Outcome { rules, spectrum, contigs }: &Outcome) -> Round {
    let solid = spectrum.at_least(rules.min_count);
    Round { k: rules.k, min_count: rules.min_count, solid, contigs: contigs.len() as u64 }
}
