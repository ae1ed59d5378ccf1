//! Counts every k-mer of the reads, in ordinary hash maps behind locks.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use rayon::prelude::*;
use thresh_dna::{Kmer, Spectrum};
use thresh_reads::Batch;

use crate::reads::Reads;
use crate::unitig::kmers;

/// The number of hash maps. It is high enough that threads seldom wait for each other, and that growing one map needs
/// little spare memory.
const MAPS: usize = 256;

/// The count of each canonical k-mer.
pub struct Counts<const W: usize> {
    maps: Vec<HashMap<Kmer<W>, u64, FixedState>>,
}

impl<const W: usize> Counts<W> {
    pub fn of(reads: &Reads, k: usize) -> Self {
        let maps: Vec<Mutex<HashMap<_, _, _>>> = (0..MAPS).map(|_| Mutex::default()).collect();
        let empty_bins = || vec![Vec::new(); MAPS];
        reads.batches.par_iter().enumerate().for_each_init(empty_bins, |bins, (ordinal, batch)| {
            for_each_kmer(batch, k, |kmer| bins[map_of(kmer)].push(kmer));
            // Threads start at different maps, because they would otherwise queue for each map in turn.
            for index in (0..MAPS).map(|step| (97 * ordinal + step) % MAPS) {
                let mut map = maps[index].lock();
                bins[index].drain(..).for_each(|kmer| *map.entry(kmer).or_default() += 1);
            }
        });
        Self { maps: maps.into_iter().map(Mutex::into_inner).collect() }
    }

    pub fn spectrum(&self) -> Spectrum {
        let of_map = |map: &HashMap<_, _, _>| {
            let mut spectrum = Spectrum::default();
            map.values().for_each(|&count| spectrum.add(count, 1));
            spectrum
        };
        self.maps.par_iter().map(of_map).reduce(Spectrum::default, |mut all, part| {
            all.merge(&part);
            all
        })
    }

    /// Every k-mer of the reads, with its count.
    pub fn iter(&self) -> impl ParallelIterator<Item = (Kmer<W>, u64)> {
        self.maps.par_iter().flat_map_iter(|map| map.iter().map(|(&kmer, &count)| (kmer, count)))
    }

    /// The count of a canonical k-mer.
    pub fn get(&self, kmer: Kmer<W>) -> u64 {
        self.maps[map_of(kmer)].get(&kmer).copied().unwrap_or(0)
    }
}

/// Visits every occurrence of a k-mer, in canonical form.
fn for_each_kmer<const W: usize>(batch: &Batch, k: usize, mut visit: impl FnMut(Kmer<W>)) {
    let mut spans = Vec::new();
    let stretches = batch.stretches(&mut spans);
    for span in stretches.spans {
        let bases = span.clone().map(|at| stretches.base(at as usize));
        kmers(bases, k).for_each(|kmer| visit(kmer.canonical(k)));
    }
}

fn map_of<const W: usize>(kmer: Kmer<W>) -> usize {
    kmer.digest() as usize % MAPS
}
