//! Places the mate pairs in the sorted contigs, as [`thresh_rules::pairs::mate_pairs`] describes it.

use rayon::prelude::*;
use thresh_dna::with_width;
use thresh_reads::{Batch, PackedRead};
use thresh_rules::pairs::distant::{DistantPairs, junctions_in};
use thresh_rules::pairs::mate_pairs::{MateLibrary, MateSample, NoMatePairs, ReadStart, SeedRules};
use thresh_rules::pairs::scaffolds::Span;
use thresh_rules::pairs::{PairRules, Position};

use super::recruit::{fingerprint_of, has_indexed_kmer, outermost_indexed, usable_bases};
use crate::contigs::Contig;
use crate::reads::Reads;

/// Measures each library, and gives the spans of all.
pub(super) fn spans(
    contigs: &[Contig],
    rules: &PairRules,
    reads: &Reads,
) -> (Vec<Result<MateLibrary, NoMatePairs>>, Vec<Span>) {
    let (mut libraries, mut spans) = (Vec::new(), Vec::new());
    if reads.mate_libraries().next().is_none() {
        return (libraries, spans);
    }
    let index = SeedIndex::new(contigs, SeedRules::new(rules, reads.mate_libraries().map(mean_read_len)));
    for (number, batches) in reads.mate_libraries().enumerate() {
        let pairs = batches.par_iter().flat_map_iter(|batch| batch.pairs());
        let (pairs, mut sample) =
            (pairs.map(|pair| pair.map(|read| index.place(read))).collect::<Vec<_>>(), MateSample::default());
        pairs.iter().for_each(|&pair| sample.add(pair));
        let library = sample.library(mean_read_len(batches));
        spans
            .extend(pairs.iter().filter_map(|&[first, second]| library.as_ref().ok()?.span(number, [first?, second?])));
        libraries.push(library);
    }
    (libraries, spans)
}

/// Gives the batches with their distant pairs emptied, and the counts, if there are many such pairs.
pub(super) fn without_distant_pairs(
    contigs: &[Contig],
    rules: &PairRules,
    batches: &[Batch],
) -> Option<(Vec<Batch>, DistantPairs)> {
    let index = SeedIndex::new(contigs, SeedRules::for_ordinary_pairs(rules));
    let judge = |batch: &Batch| {
        let mut counts = DistantPairs::default();
        let signs = batch.pairs().map(|pair| {
            let [first, second] = pair.map(|read| junctions_in(read.bases()));
            counts.count(pair.map(|read| index.place(read)), first | second)
        });
        (signs.collect::<Vec<_>>(), counts)
    };
    let (signs, counts): (Vec<_>, Vec<_>) = batches.par_iter().map(judge).unzip();
    let counts = counts.into_iter().reduce(|a, b| a + b)?.if_many()?;
    let without = |(batch, signs): (&Batch, Vec<_>)| batch.with_emptied(|read| counts.leaves_out()(signs[read / 2]));
    Some((batches.iter().zip(signs).map(without).collect(), counts))
}

fn mean_read_len(batches: &[Batch]) -> u64 {
    let reads = || batches.iter().flat_map(Batch::packed_reads);
    (reads().map(|read| read.len()).sum::<usize>() / reads().count().max(1)) as u64
}

struct SeedIndex {
    rules: SeedRules,
    /// The fingerprints that occur once, in ascending order, each with the position of its lesser strand.
    seeds: Vec<(u64, Position)>,
}

impl SeedIndex {
    fn new(contigs: &[Contig], rules: SeedRules) -> Self {
        let seeds = contigs.par_iter().enumerate().flat_map_iter(|(name, contig)| {
            let position =
                rules.positions(name as u64, contig.bases.len(), contig.total_count, contig.visits.iter().copied());
            let indexed =
                contig.bases.windows(rules.len).enumerate().filter(|(_, seed)| has_indexed_kmer(seed, rules.len));
            indexed.filter_map(move |(at, seed)| {
                let (key, is_lesser) = with_width!(seed.len(), W => fingerprint_of::<W>(seed));
                Some((key, position(at)?.reversed_if(!is_lesser)))
            })
        });
        let mut seeds: Vec<_> = seeds.collect();
        seeds.par_sort_unstable_by_key(|&(key, _)| key);
        let unique = seeds.chunk_by(|a, b| a.0 == b.0).filter(|same| same.len() == 1);
        Self { rules, seeds: unique.map(|same| same[0]).collect() }
    }

    fn place(&self, read: PackedRead) -> Option<ReadStart> {
        let (bases, len) = (usable_bases(read), self.rules.len);
        let find = |at: usize| {
            let (key, is_lesser) = with_width!(len, W => fingerprint_of::<W>(&bases[at..at + len]));
            let found = self.seeds.binary_search_by_key(&key, |&(key, _)| key).ok()?;
            Some(self.seeds[found].1.reversed_if(!is_lesser))
        };
        let starts = outermost_indexed(&bases, len);
        self.rules.place(starts.map(|at| find(at?)), starts.map(Option::unwrap_or_default))
    }
}
