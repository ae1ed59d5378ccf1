//! The spectra and the variants of the sampled k-mers, which [`Sampling`] defines, computed one k at a time.

use std::cell::RefCell;
use std::collections::HashMap;
use std::convert::Infallible;

use rayon::prelude::*;
use thresh_dna::{Kmer, Spectrum, with_width};
use thresh_rules::{CENTRE_LENGTH, DeepReads, MarkCounts, ReadFacts, Sampler, Sampling, VARIANT_K, VariantPairs};

use crate::reads::Reads;
use crate::unitig::kmers;

pub struct PlainSampler<'a>(pub &'a Reads);

/// Says what is sampled.
pub struct Scope {
    sampling: Sampling,
    without: Option<DeepReads>,
}

impl Sampler for PlainSampler<'_> {
    /// The spectra are computed when they are asked for.
    type Sample = (Scope, VariantPairs, RefCell<HashMap<usize, Spectrum>>);
    type Error = Infallible;

    fn sample(&self, sampling: Sampling, without: Option<&DeepReads>) -> Result<Self::Sample, Infallible> {
        let scope = Scope { sampling, without: without.cloned() };
        let pairs = variant_pairs(self.0, &scope);
        Ok((scope, pairs, RefCell::default()))
    }

    fn count_marks(&self, counts: MarkCounts) -> Result<MarkCounts, Infallible> {
        self.0.batches.par_iter().for_each(|batch| counts.add(batch.stretches(&mut Vec::new())));
        Ok(counts)
    }

    fn with_facts<T>(&self, (scope, pairs, spectra): &Self::Sample, judge: impl FnOnce(&ReadFacts) -> T) -> T {
        let reads = self.0;
        judge(&ReadFacts {
            reads: reads.summary.reads,
            pairs: reads.ordinary().iter().map(|batch| batch.summary().pairs).sum(),
            occurrences: &|k| reads.summary.kmers(k),
            sampled_spectrum: &|k| spectra.borrow_mut().entry(k).or_insert_with(|| spectrum(reads, scope, k)).clone(),
            variant_pairs: Some(pairs),
        })
    }
}

fn spectrum(reads: &Reads, scope: &Scope, k: usize) -> Spectrum {
    let centres = sampled_counts::<1>(reads, scope, CENTRE_LENGTH);
    let mut spectrum = Spectrum::default();
    with_width!(k, W => for ((centre, _), count) in sampled_counts::<W>(reads, scope, k) {
        if centres[&(centre, centre)] <= scope.sampling.most_occurrences as u64 {
            spectrum.add(count, 1);
        }
    });
    spectrum
}

fn variant_pairs(reads: &Reads, scope: &Scope) -> VariantPairs {
    let (centres, flank) = (sampled_counts::<1>(reads, scope, CENTRE_LENGTH), (VARIANT_K - CENTRE_LENGTH) / 2);
    let mut by_centre = HashMap::<_, Vec<_>>::new();
    for ((centre, kmer), count) in sampled_counts::<1>(reads, scope, VARIANT_K) {
        if count > 1 && centres[&(centre, centre)] <= scope.sampling.most_occurrences as u64 {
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
fn sampled_counts<const W: usize>(reads: &Reads, scope: &Scope, k: usize) -> HashMap<(Kmer<1>, Kmer<W>), u64> {
    let occurrences = reads.batches.par_iter().flat_map_iter(|batch| {
        let (mut spans, mut found) = (Vec::new(), Vec::new());
        let stretches = batch.stretches(&mut spans);
        for span in scope.without.as_ref().map_or_else(|| stretches.spans.to_vec(), |deep| deep.others(stretches)) {
            let bases = || span.clone().map(|at| stretches.base(at as usize));
            let centres = kmers::<1>(bases().skip((k - CENTRE_LENGTH) / 2), CENTRE_LENGTH);
            let sampled = centres.zip(kmers::<W>(bases(), k)).filter(|&(centre, _)| scope.sampling.includes(centre));
            found.extend(sampled.map(|(centre, kmer)| (centre.canonical(CENTRE_LENGTH), kmer.canonical(k))));
        }
        found
    });
    let mut counts = HashMap::new();
    occurrences.collect::<Vec<_>>().into_iter().for_each(|occurrence| *counts.entry(occurrence).or_default() += 1);
    counts
}
