//! The spectra and the variants of the sampled k-mers, which [`Sampling`] defines, computed one k at a time.

use std::collections::HashMap;

use rayon::prelude::*;
use thresh_dna::{Kmer, Spectrum, with_width};
use thresh_rules::{CENTRE_LENGTH, MOST_CENTRE_OCCURRENCES, Sampling, VARIANT_K, VariantPairs};

use crate::reads::Reads;
use crate::unitig::kmers;

pub fn spectrum(reads: &Reads, k: usize) -> Spectrum {
    let centres = sampled_counts::<1>(reads, CENTRE_LENGTH);
    let mut spectrum = Spectrum::default();
    with_width!(k, W => for ((centre, _), count) in sampled_counts::<W>(reads, k) {
        if centres[&(centre, centre)] <= MOST_CENTRE_OCCURRENCES as u64 {
            spectrum.add(count, 1);
        }
    });
    spectrum
}

pub fn variant_pairs(reads: &Reads) -> VariantPairs {
    let (centres, flank) = (sampled_counts::<1>(reads, CENTRE_LENGTH), (VARIANT_K - CENTRE_LENGTH) / 2);
    let mut by_centre = HashMap::<_, Vec<_>>::new();
    for ((centre, kmer), count) in sampled_counts::<1>(reads, VARIANT_K) {
        if count > 1 && centres[&(centre, centre)] <= MOST_CENTRE_OCCURRENCES as u64 {
            let strands = [kmer, kmer.reverse_complement(VARIANT_K)].map(|strand| strand.letters(VARIANT_K));
            let letters = strands.iter().find(|it| it[flank..][..CENTRE_LENGTH] == centre.letters(CENTRE_LENGTH));
            let letters = letters.expect("one strand has the canonical centre");
            let flanks = [&letters[..flank], &letters[VARIANT_K - flank..]].concat();
            let flanks = Kmer::<1>::from_letters(&flanks).expect("they are bases");
            by_centre.entry(centre).or_default().push((flanks.0[0] as u32, count as u32));
        }
    }
    let mut pairs = VariantPairs::default();
    by_centre.values().for_each(|kmers| _ = pairs.add_centre(kmers));
    pairs
}

/// The count of each k-mer whose centre is sampled, by its canonical centre and its canonical self.
fn sampled_counts<const W: usize>(reads: &Reads, k: usize) -> HashMap<(Kmer<1>, Kmer<W>), u64> {
    let sampling = Sampling::new(reads.summary.kmers(CENTRE_LENGTH));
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
