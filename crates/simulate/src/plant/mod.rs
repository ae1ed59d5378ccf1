//! What the profile `plant` adds to a simulation, to make it about as hard to assemble as a real plant.
//!
//! [`nuclear`] lays out nested transposons, [`organelles`] adds a plastid and a mitochondrion, [`variants`] makes two
//! haplotypes of each chromosome, and [`qualities`] draws quality scores and then errors that follow them. Like the
//! rest of the simulator, they compute any part from its position alone. The profile `cereal` lays [`patches`] over that.

pub mod nuclear;
pub mod organelles;
pub mod patches;
pub mod qualities;
pub mod variants;

use std::ops::Range;

use thresh_dna::spell_word;

use crate::random::Rng;
use crate::words::WORD_BASES;

/// The share of G and C is constant over this many words of random sequence.
const GC_WINDOW_WORDS: u64 = 32;

/// Appends a stretch of the sequence whose word number `at` is `word(at)`.
fn append_words(range: Range<u64>, mut word: impl FnMut(u64) -> u64, out: &mut Vec<u8>) {
    for at in range.start / WORD_BASES..range.end.div_ceil(WORD_BASES) {
        let first = at * WORD_BASES;
        let wanted = range.start.saturating_sub(first) as usize..(range.end - first).min(WORD_BASES) as usize;
        out.extend_from_slice(&spell_word(word(at)).as_flattened()[wanted]);
    }
}

/// Gives word `at` of an endless random sequence whose share of G and C varies between 25% and 75%, and averages 47%.
fn random_word(sequence: Rng, at: u64) -> u64 {
    const LOW_BITS: u64 = u64::MAX / 3;
    let mut rng = sequence.child(2 * at);
    let [low, a, b, c] = std::array::from_fn(|_| rng.word());
    let is_gc = match sequence.child(2 * (at / GC_WINDOW_WORDS) + 1).below(16) {
        0 => a & b,
        1..7 => a & (b | c),
        7..13 => a,
        13..15 => a | (b & c),
        _ => a | b,
    };
    // C and G are the bases whose two bits differ.
    low & LOW_BITS | ((low ^ is_gc) & LOW_BITS) << 1
}

/// The probability that a fragment is amplified and sequenced. It is 1 at 45% GC, and `1 / (1 + bias)` at 20% and 70%.
pub fn gc_efficiency(fragment: &[u8], bias: f64) -> f64 {
    if fragment.is_empty() {
        return 1.0;
    }
    let gc = fragment.iter().filter(|&&letter| letter == b'C' || letter == b'G').count();
    let distance = (gc as f64 / fragment.len() as f64 - 0.45) / 0.25;
    1.0 / (1.0 + bias * distance * distance)
}
