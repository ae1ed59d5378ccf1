//! Runs the round at one value of k, step by step as [`thresh_rules`] describes it.

use rayon::prelude::*;
use thresh_dna::{Kmer, Spectrum};
use thresh_rules::{CAUTIOUS_PASSES, JunctionCounts, MOST_CLEANING_PASSES, Options, RescueStep, RoundSpec, Rules};

use crate::counts::Counts;
use crate::graph::UnitigGraph;
use crate::reads::Reads;
use crate::unitig::Unitig;
use crate::walk::{CountedKmer, Piece, unitigs};

/// What a round has found.
pub struct Outcome {
    pub spec: RoundSpec,
    pub rules: Rules,
    pub spectrum: Spectrum,
    pub graph: UnitigGraph,
}

/// Builds the graph and, unless plain unitigs are wanted, cleans it. `previous` are the unitigs of the round before.
pub fn run<const W: usize>(
    reads: &Reads,
    options: &Options,
    spec: RoundSpec,
    has_pairs: bool,
    previous: &[Unitig],
) -> Outcome {
    let k = spec.k;
    let counts = Counts::<W>::of(reads, k);
    let spectrum = counts.spectrum();
    let rules = Rules { has_pairs, ..Rules::of_round(spec, &spectrum) };
    let table = Table { rules, counts, carried: carried_kmers(previous, k) };
    let kmers = table.graph_kmers();
    // If nothing is to be rescued, the counts are dropped here, so that compaction can use their memory.
    let table = (!options.unitigs).then_some(table);
    let mut graph = UnitigGraph { k, unitigs: unitigs(&kmers, k), kept: Vec::new() };
    drop(kmers);
    if let Some(table) = table {
        graph.unitigs = rescue(graph.unitigs, &table);
        for pass in 0..MOST_CLEANING_PASSES {
            let before = graph.unitigs.len();
            graph = graph.without_artifacts(&rules, pass);
            if graph.unitigs.len() == before && pass >= CAUTIOUS_PASSES {
                break;
            }
        }
    }
    Outcome { spec, rules, spectrum, graph }
}

/// Says how often any k-mer was read, and whether it is carried from the previous round.
struct Table<const W: usize> {
    rules: Rules,
    counts: Counts<W>,
    /// The carried k-mers in canonical form, sorted and without repetition.
    carried: Vec<Kmer<W>>,
}

fn carried_kmers<const W: usize>(contigs: &[Unitig], k: usize) -> Vec<Kmer<W>> {
    let mut kmers: Vec<_> =
        contigs.par_iter().flat_map_iter(|contig| contig.kmers::<W>(k)).map(|kmer| kmer.canonical(k)).collect();
    kmers.par_sort_unstable();
    kmers.dedup();
    kmers
}

impl<const W: usize> Table<W> {
    fn counted(&self, kmer: Kmer<W>, count: u64) -> CountedKmer<W> {
        let rarer_strand = self.counts.rarer_strand(kmer);
        CountedKmer { kmer, count, rarer_strand, is_carried: self.carried.binary_search(&kmer).is_ok() }
    }

    /// The k-mers that are solid or carried, each once.
    fn graph_kmers(&self) -> Vec<CountedKmer<W>> {
        let is_solid = |counted: &CountedKmer<W>| counted.count >= self.rules.min_count;
        let in_reads = self.counts.iter().map(|(kmer, count)| self.counted(kmer, count));
        let carried = self.carried.iter().map(|&kmer| self.counted(kmer, self.counts.get(kmer)));
        in_reads.filter(is_solid).chain(carried.filter(|counted| !is_solid(counted))).collect()
    }

    /// Looks up the k-mers at the junction that consists of the last k-1 bases of `kmer`.
    fn after(&self, kmer: Kmer<W>) -> JunctionCounts {
        let k = self.rules.k;
        let touching: [_; 8] = std::array::from_fn(|at| match at as u8 {
            base @ 0..4 => kmer.suffix().predecessor(base, k).canonical(k),
            base => kmer.successor(base - 4, k).canonical(k),
        });
        JunctionCounts {
            counts: touching.map(|kmer| self.counts.get(kmer)),
            carried: touching.map(|kmer| self.carried.binary_search(&kmer).is_ok()),
        }
    }

    /// Walks on from a k-mer at the end of a unitig. Returns the k-mers on the way if they form a bridge, and none
    /// otherwise.
    fn bridge(&self, mut kmer: Kmer<W>) -> Vec<CountedKmer<W>> {
        let mut taken = Vec::new();
        loop {
            match self.rules.rescue_step(&self.after(kmer), taken.len()) {
                RescueStep::Take { base, count } => {
                    kmer = kmer.successor(base, self.rules.k);
                    taken.push(CountedKmer {
                        kmer: kmer.canonical(self.rules.k),
                        count,
                        rarer_strand: 0,
                        is_carried: false,
                    });
                }
                RescueStep::Bridge => return taken,
                RescueStep::Stop => return Vec::new(),
            }
        }
    }
}

/// Adds the k-mers of all bridges between dead ends, and compacts the result.
fn rescue<const W: usize>(mut graph: Vec<Unitig>, table: &Table<W>) -> Vec<Unitig> {
    let k = table.rules.k;
    let outward = |unitig: &Unitig| [unitig.first(k).reverse_complement(k), unitig.last(k)];
    let mut rescued: Vec<_> = graph.par_iter().flat_map_iter(outward).flat_map_iter(|end| table.bridge(end)).collect();
    rescued.par_sort_unstable_by_key(|counted| counted.kmer);
    rescued.dedup_by_key(|counted| counted.kmer);
    graph.extend(rescued.iter().map(|counted| {
        let mut alone = Unitig::default();
        counted.append_to(&mut alone, false, k);
        alone
    }));
    unitigs::<W>(&graph, k)
}
