//! Makes alternates of the kept k-mers that no contig has, as [`thresh_rules::alternates`] describes it.

use std::collections::BTreeSet;

use rayon::prelude::*;
use thresh_dna::{Kmer, with_width};
use thresh_rules::alternates::stretches;

use crate::contigs::{Contig, Sequences};
use crate::graph::UnitigGraph;
use crate::unitig::{Unitig, kmers};

impl Sequences {
    /// Adds the alternates that are needed for all k-mers of the graph and of its kept unitigs to be written.
    pub fn completed(mut self, graph: &UnitigGraph) -> Self {
        for k in BTreeSet::from_iter(graph.all_kept().map(|(k, _)| k)).into_iter().rev() {
            let unitigs = Vec::from_iter(graph.all_kept().filter(|&(own, _)| own == k).map(|(_, unitig)| unitig));
            let more = with_width!(k, W => self.missing::<W>(&unitigs, k));
            self.alternates.extend(more);
        }
        self
    }

    fn missing<const W: usize>(&self, unitigs: &[&Unitig], k: usize) -> Vec<Contig> {
        let sequences = self.contigs.par_iter().chain(&self.alternates);
        let of_sequence = sequences.flat_map_iter(|it| kmers::<W>(it.bases.iter().copied(), k));
        let mut written: Vec<_> = of_sequence.map(|kmer| kmer.canonical(k)).collect();
        written.par_sort_unstable();
        let is_missing = |kmer: &Kmer<W>| written.binary_search(&kmer.canonical(k)).is_err();
        let alternates = unitigs.par_iter().flat_map_iter(|unitig| {
            let missing = unitig.kmers(k).enumerate().filter(|(_, kmer)| is_missing(kmer)).map(|(at, _)| at..at + 1);
            let coverage = unitig.coverage(k);
            stretches(missing, coverage.kmers as usize).into_iter().map(move |stretch| Contig {
                bases: unitig.bases[stretch.start..stretch.end + k - 1].to_vec(),
                total_count: coverage.count_of(stretch.len()),
                earlier_k: (k < self.k).then_some(k),
                ..Contig::default()
            })
        });
        alternates.collect()
    }
}
