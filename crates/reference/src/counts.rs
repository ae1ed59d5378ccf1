//! Counts every k-mer of the reads, in ordinary hash maps behind locks, and keeps the counts in sorted lists.

use std::collections::HashMap;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use rayon::prelude::*;
use thresh_dna::{Kmer, STRANDED_COUNTS, Spectrum};
use thresh_reads::Batch;

use crate::reads::Reads;
use crate::unitig::kmers;

/// The number of parts into which the k-mers are divided by a hash. It is high enough that threads seldom wait for each
/// other, and that growing one map needs little spare memory.
const PARTS: usize = 256;
/// A hash map takes three times the memory of a sorted list, so one pass over the reads counts only about this many
/// occurrences.
const OCCURRENCES_PER_PASS: u64 = 1 << 30;

/// The count of each canonical k-mer.
pub struct Counts<const W: usize> {
    parts: Vec<Tallies<W>>,
}

/// Two sorted lists. Most k-mers are errors that are seen once, and those need no count.
struct Tallies<const W: usize> {
    singletons: Vec<Kmer<W>>,
    /// It has the occurrences on each strand.
    repeated: Vec<(Kmer<W>, [u64; 2])>,
}

impl<const W: usize> Counts<W> {
    pub fn of(reads: &Reads, k: usize) -> Self {
        Self::in_passes(reads, k, reads.summary.kmers(k).div_ceil(OCCURRENCES_PER_PASS).max(1) as usize)
    }

    fn in_passes(reads: &Reads, k: usize, passes: usize) -> Self {
        let numbers: Vec<usize> = (0..PARTS).collect();
        Self { parts: numbers.chunks(PARTS.div_ceil(passes)).flat_map(|wanted| count(reads, k, wanted)).collect() }
    }

    pub fn spectrum(&self) -> Spectrum {
        let of_part = |part: &Tallies<W>| {
            let mut spectrum = Spectrum::default();
            spectrum.add(1, part.singletons.len() as u64);
            part.repeated.iter().for_each(|&(_, [one, other])| spectrum.add(one + other, 1));
            spectrum
        };
        self.parts.par_iter().map(of_part).reduce(Spectrum::default, |mut all, part| {
            all.merge(&part);
            all
        })
    }

    /// Every k-mer of the reads, with its count.
    pub fn iter(&self) -> impl Iterator<Item = (Kmer<W>, u64)> {
        self.parts.iter().flat_map(|part| {
            let repeated = part.repeated.iter().map(|&(kmer, [one, other])| (kmer, one + other));
            part.singletons.iter().map(|&kmer| (kmer, 1)).chain(repeated)
        })
    }

    /// The count of a canonical k-mer.
    pub fn get(&self, kmer: Kmer<W>) -> u64 {
        self.strands(kmer).iter().sum()
    }

    /// The occurrences of a canonical k-mer on the strand that has fewer.
    pub fn rarer_strand(&self, kmer: Kmer<W>) -> u64 {
        rarer_strand(self.strands(kmer))
    }

    /// The occurrences on the two strands, in either order.
    fn strands(&self, kmer: Kmer<W>) -> [u64; 2] {
        let Tallies { singletons, repeated } = &self.parts[part_of(kmer)];
        match repeated.binary_search_by_key(&kmer, |&(kmer, _)| kmer) {
            Ok(found) => repeated[found].1,
            Err(_) => [singletons.binary_search(&kmer).is_ok().into(), 0],
        }
    }
}

/// The lesser of a k-mer's occurrences on the two strands, as far as those are told apart.
pub fn rarer_strand([one, other]: [u64; 2]) -> u64 {
    if one + other < STRANDED_COUNTS { one.min(other) } else { (one + other) / 2 }
}

/// Counts the k-mers of some consecutive parts, in one pass over the reads.
fn count<const W: usize>(reads: &Reads, k: usize, wanted: &[usize]) -> Vec<Tallies<W>> {
    let maps: Vec<Mutex<HashMap<_, [u64; 2], FixedState>>> = wanted.iter().map(|_| Mutex::default()).collect();
    let empty_bins = || vec![Vec::new(); maps.len()];
    reads.batches.par_iter().enumerate().for_each_init(empty_bins, |bins, (ordinal, batch)| {
        for_each_kmer(batch, k, |read| {
            let kmer = read.canonical(k);
            if let Some(bin) = bins.get_mut(part_of(kmer).wrapping_sub(wanted[0])) {
                bin.push((kmer, kmer == read));
            }
        });
        // Threads start at different maps, because they would otherwise queue for each map in turn.
        for index in (0..maps.len()).map(|step| (97 * ordinal + step) % maps.len()) {
            let mut map = maps[index].lock();
            bins[index].drain(..).for_each(|(kmer, strand)| map.entry(kmer).or_default()[usize::from(strand)] += 1);
        }
    });
    let sorted = |map: Mutex<HashMap<_, _, _>>| {
        let mut all: Vec<(Kmer<W>, [u64; 2])> = map.into_inner().into_iter().collect();
        all.sort_unstable();
        let mut singletons: Vec<_> =
            all.extract_if(.., |&mut (_, [one, other])| one + other == 1).map(|(kmer, _)| kmer).collect();
        singletons.shrink_to_fit();
        all.shrink_to_fit();
        Tallies { singletons, repeated: all }
    };
    maps.into_par_iter().map(sorted).collect()
}

/// Visits every occurrence of a k-mer, on the strand of its read.
fn for_each_kmer<const W: usize>(batch: &Batch, k: usize, mut visit: impl FnMut(Kmer<W>)) {
    let mut spans = Vec::new();
    let stretches = batch.stretches(&mut spans);
    for span in stretches.spans {
        let bases = span.clone().map(|at| stretches.base(at as usize));
        kmers(bases, k).for_each(&mut visit);
    }
}

fn part_of<const W: usize>(kmer: Kmer<W>) -> usize {
    kmer.digest() as usize % PARTS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_number_of_passes_changes_no_count() {
        let letters: Vec<u8> = (0..3000).map(|at| b"ACGT"[thresh_dna::mix(at % 2000) as usize % 4]).collect();
        let reads = Reads::from_letters([letters]);
        let [one, seven] = [1, 7].map(|passes| Counts::<1>::in_passes(&reads, 21, passes));
        assert!(one.iter().eq(seven.iter()) && one.iter().all(|(kmer, count)| seven.get(kmer) == count));
        assert_eq!(seven.spectrum().rows().collect::<Vec<_>>(), [(1, 1020), (2, 980)]);
    }

    #[test]
    fn the_strands_of_a_k_mer_are_counted_apart() {
        let reads = Reads::from_letters(["AAC", "AACC", "AAC", "GTT", "CCA", "CCA"].map(|it| it.as_bytes().to_vec()));
        let counts = Counts::<1>::of(&reads, 3);
        let kmers = [b"AAC", b"ACC", b"CCA"].map(|it| Kmer::from_letters(it).unwrap().canonical(3));
        assert_eq!(kmers.map(|it| (counts.get(it), counts.rarer_strand(it))), [(4, 1), (1, 0), (2, 0)]);
    }
}
