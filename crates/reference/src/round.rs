//! One value of k, step by step as [`thresh_rules`] describes it.

use rayon::prelude::*;
use thresh_dna::{Kmer, Spectrum};
use thresh_rules::{CLEANING_PASSES, Coverage, JunctionCounts, Options, RescueStep, Rules};

use crate::counts::Counts;
use crate::junctions::End;
use crate::reads::Reads;
use crate::unitig::Unitig;
use crate::walk::{CountedKmer, Piece, junctions, unitigs};

pub struct Outcome {
    pub rules: Rules,
    pub spectrum: Spectrum,
    pub contigs: Vec<Unitig>,
}

pub fn run<const W: usize>(reads: &Reads, options: &Options, k: usize, previous: &[Unitig]) -> Outcome {
    let counts = Counts::<W>::of(reads, k);
    let spectrum = counts.spectrum();
    let rules = Rules::new(options, k, &spectrum);
    let table = Table { rules, counts, carried: carried_kmers(previous, k) };
    let graph = table.graph();
    // Without rescue, the counts can give their memory to the walk.
    let table = (!options.unitigs).then_some(table);
    let mut contigs = unitigs(&graph, k);
    drop(graph);
    if let Some(table) = table {
        contigs = rescue(contigs, &table);
        for _ in 0..CLEANING_PASSES {
            contigs = clean::<W>(contigs, &rules);
        }
    }
    Outcome { rules, spectrum, contigs }
}

/// All that is known of any k-mer.
struct Table<const W: usize> {
    rules: Rules,
    counts: Counts<W>,
    /// Canonical, ascending and distinct.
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
    /// The k-mers that are solid or carried, each once.
    fn graph(&self) -> Vec<CountedKmer<W>> {
        let is_solid = |single: &CountedKmer<W>| single.count >= self.rules.min_count;
        let counted = self.counts.iter().map(|(kmer, count)| CountedKmer { kmer, count });
        let carried = self.carried.par_iter().map(|&kmer| CountedKmer { kmer, count: self.counts.get(kmer) });
        counted.filter(is_solid).chain(carried.filter(|single| !is_solid(single))).collect()
    }

    /// Looks up the junction at the back of a k-mer.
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

    /// The k-mers of the bridge that starts after a k-mer, or none.
    fn bridge(&self, mut kmer: Kmer<W>) -> Vec<CountedKmer<W>> {
        let mut taken = Vec::new();
        loop {
            match self.rules.step(&self.after(kmer), taken.len()) {
                RescueStep::Take { base, count } => {
                    kmer = kmer.successor(base, self.rules.k);
                    taken.push(CountedKmer { kmer: kmer.canonical(self.rules.k), count });
                }
                RescueStep::Bridge => return taken,
                RescueStep::Stop => return Vec::new(),
            }
        }
    }
}

fn rescue<const W: usize>(mut graph: Vec<Unitig>, table: &Table<W>) -> Vec<Unitig> {
    let k = table.rules.k;
    let outward = |unitig: &Unitig| [unitig.first(k).reverse_complement(k), unitig.last(k)];
    let mut rescued: Vec<_> = graph.par_iter().flat_map_iter(outward).flat_map_iter(|end| table.bridge(end)).collect();
    rescued.par_sort_unstable_by_key(|single| single.kmer);
    rescued.dedup_by_key(|single| single.kmer);
    graph.extend(rescued.iter().map(|single| {
        let mut alone = Unitig::default();
        single.append_to(&mut alone, false, k);
        alone
    }));
    unitigs::<W>(&graph, k)
}

fn clean<const W: usize>(graph: Vec<Unitig>, rules: &Rules) -> Vec<Unitig> {
    let held = at_either_end::<W>(&graph, rules.k, |unitig, leads_on, rivals| unitig.is_held(leads_on, rivals));
    let stays =
        |(unitig, held): (Unitig, bool)| (held || !rules.could_be_error(unitig.weight(rules.k))).then_some(unitig);
    unitigs::<W>(&graph.into_iter().zip(held).filter_map(stays).collect::<Vec<_>>(), rules.k)
}

/// The contigs of the last round that are written.
pub fn written<const W: usize>(contigs: Vec<Unitig>, rules: &Rules) -> Vec<Unitig> {
    let doubted = at_either_end::<W>(&contigs, rules.k, |contig, leads_on, rivals| {
        rules.is_likely_error(contig, leads_on, rivals)
    });
    let stays = |(contig, doubted): (Unitig, bool)| {
        (!doubted && rules.is_long_enough(contig.weight(rules.k))).then_some(contig)
    };
    contigs.into_iter().zip(doubted).filter_map(stays).collect()
}

/// For each unitig, whether one of its ends passes a test. The test is given the unitig, whether that end leads on, and
/// the unitigs on the same side of its junction.
fn at_either_end<const W: usize>(
    graph: &[Unitig],
    k: usize,
    test: impl Fn(Coverage, bool, Vec<Coverage>) -> bool + Sync,
) -> Vec<bool> {
    let weight = |end: End| graph[end.path()].weight(k);
    let junctions = junctions::<W>(graph, k);
    let passing = junctions.groups().flat_map_iter(|group| {
        group.iter().filter(|arrival| {
            let leads_on = group.iter().any(|other| arrival.leads_to(other));
            let rivals = group.iter().filter(|other| arrival.is_beside(other)).map(|other| weight(other.end));
            test(weight(arrival.end), leads_on, rivals.collect())
        })
    });
    let mut passed = vec![false; graph.len()];
    for arrival in passing.collect::<Vec<_>>() {
        passed[arrival.end.path()] = true;
    }
    passed
}
