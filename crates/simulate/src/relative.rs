//! The genome of a related accession, along which contigs can be ordered.
//!
//! Its chromosomes are rows of *stretches* of the simulated ones. Every third chromosome has an inversion, and the first and the last
//! have exchanged their ends. Each block of a stretch then gains substitutions and short indels at a rate of its own, as in a mosaic of haplotypes.
//! It also loses pieces as long as a transposon, and gains copies of other places.

use std::ops::Range;

use thresh_dna::LETTERS;

use crate::plant::patches::mutated;
use crate::random::Rng;
use crate::shard::pieces;
use crate::strand::reverse_complement_in_place;
use crate::{Alleles, Genome};

const BLOCK_BASES: u64 = 250_000;
const SHORT_INDELS: f64 = 0.1;
/// Long insertions and deletions together, for each other difference.
const LONG_INDELS: f64 = 0.005;
const LONG_INDEL_BASES: Range<u64> = 500..9000;

/// A part of a simulated chromosome, as it lies in the relative.
#[derive(Clone)]
pub struct Stretch {
    chromosome: u64,
    range: Range<u64>,
    reversed: bool,
}

/// Computes the relative's chromosomes, a block at a time.
#[derive(Clone, Copy)]
pub struct Relative<'a> {
    pub genome: &'a Genome,
    /// Differences per base.
    pub divergence: f64,
    pub rng: Rng,
}

impl Relative<'_> {
    /// Gives the blocks of one of its chromosomes, in order.
    pub fn blocks(&self, chromosome: u64) -> Vec<Stretch> {
        let cut = |Stretch { chromosome, range, reversed }| {
            let mut blocks =
                Vec::from_iter(pieces(range, BLOCK_BASES).map(|range| Stretch { chromosome, range, reversed }));
            if reversed {
                blocks.reverse();
            }
            blocks
        };
        self.stretches(chromosome).into_iter().flat_map(cut).collect()
    }

    fn stretches(&self, chromosome: u64) -> [Stretch; 4] {
        let (karyotype, mut rng) = (&self.genome.karyotype, self.rng.child(chromosome));
        let (len, last) = (karyotype.len(chromosome), karyotype.count() - 1);
        let start = len / 10 + rng.below(len / 2);
        let end = start + if chromosome % 3 == 1 { len / 50 + rng.below(len / 12) } else { 0 };
        let donor = if chromosome == 0 || chromosome == last { last - chromosome } else { chromosome };
        let breakpoint = |chromosome| karyotype.len(chromosome) / 10 * 9;
        [
            Stretch { chromosome, range: 0..start, reversed: false },
            Stretch { chromosome, range: start..end, reversed: true },
            Stretch { chromosome, range: end..breakpoint(chromosome), reversed: false },
            Stretch { chromosome: donor, range: breakpoint(donor)..karyotype.len(donor), reversed: false },
        ]
    }

    /// Computes the letters of a block.
    pub fn letters(&self, Stretch { chromosome, range, reversed }: Stretch) -> Vec<u8> {
        let mut rng = self.rng.child(chromosome).child(range.start);
        let rate = self.divergence * 2.0 * rng.unit();
        let original = self.genome.alleles(chromosome, range, Alleles::Haplotype(0));
        let (mut letters, mut rest) = (Vec::with_capacity(original.len()), original.into_iter());
        while let Some(letter) = rest.next() {
            let draw = rng.unit() / rate;
            letters.push(if (SHORT_INDELS..1.0).contains(&draw) { mutated(letter, 1.0, rng) } else { letter });
            if draw < SHORT_INDELS {
                let long = LONG_INDEL_BASES.start + rng.below(LONG_INDEL_BASES.end - LONG_INDEL_BASES.start);
                let len = if draw < LONG_INDELS { long } else { 1 + rng.below(8) };
                if rng.bernoulli(0.5) {
                    rest.nth(len as usize - 1);
                } else if draw < LONG_INDELS {
                    let (donor, start) = self.genome.any_place(&mut rng);
                    let end = self.genome.karyotype.len(donor).min(start + len);
                    letters.extend(self.genome.alleles(donor, start..end, Alleles::Haplotype(0)));
                } else {
                    letters.extend((0..len).map(|_| LETTERS[rng.index(4)]));
                }
            }
        }
        if reversed {
            reverse_complement_in_place(&mut letters);
        }
        letters
    }
}
