//! Genomes are made and mutated a word of packed bases at a time.

use crate::random::{Binomial, Rng};

pub const WORD_BASES: u64 = 32;
/// The share of a satellite's bases that differ from its monomer.
pub const SATELLITE_AGE: f64 = 0.003;

/// Changes as many bases of a word as `substitutions` draws.
#[inline]
pub fn substitute(word: u64, substitutions: &Binomial, rng: &mut Rng) -> u64 {
    (0..substitutions.draw(rng)).fold(word, |word, _| {
        let choice = rng.below(3 * WORD_BASES);
        word ^ (1 + choice / WORD_BASES) << (choice % WORD_BASES * 2)
    })
}
