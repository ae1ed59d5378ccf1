//! The single-machine assembler that defines the right answer.
//!
//! It shares the parser and [`thresh_rules`] with the cluster, and nothing else. K-mers are counted one by one in
//! ordinary hash maps, junctions are found by sorting, and unitigs are walked from end to end. It runs on rayon's
//! current thread pool, whose size changes no result.

mod counts;
mod junctions;
mod output;
mod reads;
mod unitig;
mod walk;

use rayon::prelude::*;
use thresh_dna::{Kmer, with_width};
use thresh_rules::Options;

use crate::counts::Counts;
pub use crate::output::{Assembly, Round};
pub use crate::reads::Reads;
use crate::unitig::Unitig;
use crate::walk::Single;

/// Assembles reads. Every k of `options` must be odd and from 15 to 127.
pub fn assemble(reads: &Reads, options: &Options) -> Assembly {
    let mut assembly = Assembly { reads: reads.reads, bases: reads.bases, ..Assembly::default() };
    let ks = if options.ks.is_empty() { &[31] } else { &options.ks[..] };
    let mut contigs = Vec::new();
    for &k in ks {
        contigs = with_width!(k, W => round::<W>(reads, options, k, &contigs, &mut assembly));
    }
    let k = ks[ks.len() - 1];
    assembly.contigs = output::fasta(&contigs, k);
    assembly.gfa = options.gfa.then(|| with_width!(k, W => output::gfa::<W>(&contigs, k)));
    assembly
}

fn round<const W: usize>(
    reads: &Reads,
    options: &Options,
    k: usize,
    previous: &[Unitig],
    assembly: &mut Assembly,
) -> Vec<Unitig> {
    let counts = Counts::<W>::of(reads, k);
    let spectrum = counts.spectrum();
    let min_count = options.min_count.unwrap_or(2);
    let kmers = graph_kmers(&counts, min_count, previous, k);
    drop(counts);
    let contigs = walk::unitigs(&kmers, k);
    assembly.rounds.push(Round { k, min_count, solid: spectrum.at_least(min_count), contigs: contigs.len() as u64 });
    if assembly.rounds.len() == 1 {
        assembly.spectrum = spectrum;
    }
    contigs
}

/// The k-mers that are solid, or in a contig of the previous round, each once.
fn graph_kmers<const W: usize>(counts: &Counts<W>, min_count: u64, previous: &[Unitig], k: usize) -> Vec<Single<W>> {
    let carried = previous.par_iter().flat_map_iter(|contig| contig.kmers(k)).map(|kmer: Kmer<W>| kmer.canonical(k));
    let carried = carried.map(|kmer| Single { kmer, count: counts.get(kmer), carried: true });
    let solid = counts.iter().filter(|&(_, count)| count >= min_count);
    let solid = solid.map(|(kmer, count)| Single { kmer, count, carried: false });
    let mut kmers: Vec<_> = carried.chain(solid).collect();
    kmers.par_sort_unstable_by_key(|single| (single.kmer, !single.carried));
    kmers.dedup_by_key(|single| single.kmer);
    kmers
}
