//! The differences between the two haplotypes of a chromosome.
//!
//! Positions count along the chromosome's *union*, which has the bases of both haplotypes. An indel is then a run of
//! the union that one haplotype lacks. The variants in each window of 32 bases follow from the window's number, so a
//! haplotype can be read from any position without knowing the indels before it.

use std::ops::Range;

use thresh_dna::{LETTERS, base_of};

use crate::Recipe;
use crate::random::{Binomial, Rng};

const WINDOW: u64 = 32;
/// The share of variants that are indels.
const INDEL_SHARE: f64 = 0.1;
const LONGEST_INDEL: u64 = 20;
/// In the profile `cereal`, a haplotype also lacks stretches as long as a transposon: at most one in so many windows, and of so many.
const STRUCTURAL_SPACING: u64 = 2048;
const STRUCTURAL_WINDOWS: Range<u64> = 8..320;
/// The share of variants that are such stretches.
const STRUCTURAL_SHARE: f64 = 0.0005;
/// The IUPAC letter for each two bases.
const EITHER: [&[u8; 4]; 4] = [b"AMRW", b"MCSY", b"RSGK", b"WYKT"];

/// Which version of a chromosome to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Alleles {
    /// One haplotype, 0 or 1.
    Haplotype(u64),
    /// Both at once. A SNP is an IUPAC letter, and bases that only one haplotype has are in lower case.
    Both,
}

/// Computes the variants of any stretch of a chromosome.
pub struct Variants {
    snps: Binomial,
    indel_probability: f64,
    structural_probability: f64,
    rng: Rng,
    structural: Rng,
}

impl Variants {
    pub fn new(recipe: &Recipe, heterozygosity: f64) -> Self {
        Self {
            snps: Binomial::new(WINDOW as usize, heterozygosity * (1.0 - INDEL_SHARE)),
            indel_probability: heterozygosity * INDEL_SHARE * WINDOW as f64,
            structural_probability: recipe
                .cereal
                .map_or(0.0, |_| heterozygosity * STRUCTURAL_SHARE * (STRUCTURAL_SPACING * WINDOW) as f64),
            rng: Rng::new(recipe.seed, "variants"),
            structural: Rng::new(recipe.seed, "structural variants"),
        }
    }

    /// Gives the offsets in a window that one haplotype lacks, and that haplotype. `rng` is the window's.
    fn indel(&self, chromosome: u64, window: u64, rng: &mut Rng) -> Option<(Range<u64>, Alleles)> {
        // An indel avoids its first window's first base, so that two never touch.
        let mut structural = self.structural.child(chromosome).child(window / STRUCTURAL_SPACING);
        if structural.bernoulli(self.structural_probability) {
            let windows =
                STRUCTURAL_WINDOWS.start + structural.below(STRUCTURAL_WINDOWS.end - STRUCTURAL_WINDOWS.start);
            let (first, window) = (structural.below(STRUCTURAL_SPACING - windows), window % STRUCTURAL_SPACING);
            if (first..first + windows).contains(&window) {
                return Some((u64::from(window == first)..WINDOW, Alleles::Haplotype(structural.below(2))));
            }
        }
        rng.bernoulli(self.indel_probability).then(|| {
            let len = 1 + u64::from(rng.word().trailing_zeros()) + rng.below(8) / 7 * rng.below(LONGEST_INDEL);
            let len = len.min(LONGEST_INDEL);
            let first = 1 + rng.below(WINDOW - len);
            (first..first + len, Alleles::Haplotype(rng.below(2)))
        })
    }

    /// Turns the letters of the union from `start` on into those of the given alleles.
    pub fn apply(&self, chromosome: u64, start: u64, alleles: Alleles, letters: &mut Vec<u8>) {
        let end = start + letters.len() as u64;
        for window in start / WINDOW..end.div_ceil(WINDOW) {
            let mut rng = self.rng.child(chromosome).child(window);
            let index = |offset| Some(window * WINDOW + offset).filter(|at| (start..end).contains(at));
            // One bit for each position of the window that already has a variant.
            let mut taken = 0u64;
            if let Some((offsets, lacking)) = self.indel(chromosome, window, &mut rng) {
                taken = (1 << offsets.end) - (1 << offsets.start);
                for at in offsets.filter_map(index) {
                    let letter = &mut letters[(at - start) as usize];
                    if alleles == Alleles::Both {
                        letter.make_ascii_lowercase();
                    } else if alleles == lacking {
                        *letter = b'-';
                    }
                }
            }
            for _ in 0..self.snps.draw(&mut rng) {
                let (offset, change, carrier) = (rng.below(WINDOW), 1 + rng.index(3), Alleles::Haplotype(rng.below(2)));
                if let Some(at) = index(offset).filter(|_| taken >> offset & 1 == 0) {
                    let letter = &mut letters[(at - start) as usize];
                    let base = base_of(*letter).expect("no variant is here yet") as usize;
                    if alleles == Alleles::Both {
                        *letter = EITHER[base][base ^ change];
                    } else if alleles == carrier {
                        *letter = LETTERS[base ^ change];
                    }
                }
                taken |= 1 << offset;
            }
        }
        letters.retain(|&letter| letter != b'-');
    }
}
