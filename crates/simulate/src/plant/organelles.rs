//! The circular genomes of the plastid and the mitochondrion.
//!
//! They get a fixed share of the fragments, as they do in a real library, so their depth grows with the nuclear genome.
//! In 16 Gb, the plastid is about 3,700 times as deep as the chromosomes and the mitochondrion about 370 times.

use std::ops::Range;

use thresh_dna::reverse_complement_word;

use super::{append_words, random_word};
use crate::Recipe;
use crate::random::Rng;
use crate::words::WORD_BASES;

/// The organelles' names in `genome.fa`.
pub const NAMES: [&str; 2] = ["plastid", "mitochondrion"];
/// Their lengths in wheat.
const REAL_BASES: [u64; 2] = [135_000, 450_000];
/// The plastid's share of the organelles' fragments.
const PLASTID_SHARE: f64 = 0.75;

/// Computes any stretch of either organelle.
pub struct Organelles {
    words: [u64; 2],
    rng: Rng,
}

impl Organelles {
    /// In a small genome each organelle shrinks to a two-hundredth of it, so that it is still deeper than the rest.
    pub fn new(recipe: &Recipe) -> Self {
        let most = (recipe.genome_size / 200).max(2 * recipe.insert_size);
        let words = REAL_BASES.map(|bases| bases.min(most).div_ceil(WORD_BASES));
        Self { words, rng: Rng::new(recipe.seed, "organelles") }
    }

    pub fn len(&self, organelle: u64) -> u64 {
        self.words[organelle as usize] * WORD_BASES
    }

    /// Chooses the organelle and the start of a fragment.
    pub fn place(&self, rng: &mut Rng) -> (u64, u64) {
        let organelle = u64::from(!rng.bernoulli(PLASTID_SHARE));
        (organelle, rng.below(self.len(organelle)))
    }

    /// Appends a stretch, which may run on round the circle. The last sixth of the plastid is an inverted repeat of its
    /// fourth sixth.
    pub fn append(&self, organelle: u64, range: Range<u64>, out: &mut Vec<u8>) {
        let (words, sequence) = (self.words[organelle as usize], self.rng.child(organelle));
        let word = |at: u64| match words - 1 - at % words {
            from_end if organelle == 0 && from_end < words / 6 => {
                reverse_complement_word(random_word(sequence, words / 2 + from_end))
            }
            _ => random_word(sequence, at % words),
        };
        append_words(range, word, out);
    }
}
