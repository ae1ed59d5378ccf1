//! The spectra of the sampled k-mers, which [`Sampling`] defines, computed one k at a time.

use std::cell::RefCell;
use std::collections::HashMap;

use rayon::prelude::*;
use thresh_dna::{Kmer, Spectrum, with_width};
use thresh_reads::Batch;
use thresh_rules::{CENTRE_LENGTH, MOST_CENTRE_OCCURRENCES, MateLengths, Options, ReadFacts, Sampling};

use crate::reads::Reads;
use crate::unitig::kmers;

/// Gives `work` what is known of the reads. Each spectrum is computed when it is first asked for.
pub fn with_facts<T>(reads: &Reads, options: &Options, work: impl FnOnce(&ReadFacts) -> T) -> T {
    let (sampling, spectra) = (Sampling::new(reads.summary.kmers(CENTRE_LENGTH)), RefCell::new(HashMap::new()));
    let mut mates = MateLengths::default();
    reads.ordinary().iter().flat_map(Batch::pairs).for_each(|pair| mates.add(pair.map(|read| read.len())));
    work(&ReadFacts {
        reads: reads.summary.reads,
        pairs: reads.count_ordinary_pairs(options),
        mates,
        occurrences: &|k| reads.summary.kmers(k),
        sampled_spectrum: &|k| spectra.borrow_mut().entry(k).or_insert_with(|| spectrum(reads, sampling, k)).clone(),
    })
}

fn spectrum(reads: &Reads, sampling: Sampling, k: usize) -> Spectrum {
    let centres = sampled_counts::<1>(reads, sampling, CENTRE_LENGTH);
    let mut spectrum = Spectrum::default();
    with_width!(k, W => for ((centre, _), count) in sampled_counts::<W>(reads, sampling, k) {
        if centres[&(centre, centre)] <= MOST_CENTRE_OCCURRENCES as u64 {
            spectrum.add(count, 1);
        }
    });
    spectrum
}

/// The count of each k-mer whose centre is sampled, by its canonical centre and its canonical self.
fn sampled_counts<const W: usize>(reads: &Reads, sampling: Sampling, k: usize) -> HashMap<(Kmer<1>, Kmer<W>), u64> {
    let occurrences = reads.batches.par_iter().flat_map_iter(|batch| {
        let (mut spans, mut found) = (Vec::new(), Vec::new());
        let stretches = batch.stretches(&mut spans);
        for span in stretches.spans {
            let bases = || span.clone().map(|at| stretches.base(at as usize));
            let centres = kmers::<1>(bases().skip((k - CENTRE_LENGTH) / 2), CENTRE_LENGTH);
            let sampled = centres.zip(kmers::<W>(bases(), k)).filter(|&(centre, _)| sampling.includes(centre));
            found.extend(sampled.map(|(centre, kmer)| (centre.canonical(CENTRE_LENGTH), kmer.canonical(k))));
        }
        found
    });
    let mut counts = HashMap::new();
    occurrences.collect::<Vec<_>>().into_iter().for_each(|occurrence| *counts.entry(occurrence).or_default() += 1);
    counts
}
