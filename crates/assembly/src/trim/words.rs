//! Compares 32 bases at a time.
//!
//! A word holds two bits for each base, with the first base lowest. A *mask* has the lower of those two bits set for
//! each base that it marks.

use thresh_rules::trim::ADAPTERS;

pub(super) const EVERY_BASE: u64 = 0x5555_5555_5555_5555;
/// The number of words that the compiler is given to work on together.
pub(super) const WORDS: usize = 8;
pub(super) const ADAPTER_WORDS: [[u64; 2]; 3] = {
    let [[a, b], [c, d], [e, f]] = ADAPTERS;
    [[pack(a), pack(b)], [pack(c), pack(d)], [pack(e), pack(f)]]
};

/// The words from a byte on.
#[inline(always)]
pub(super) fn words_at(bytes: &[u8], at: usize) -> [u64; WORDS] {
    let bytes: &[u8; 8 * WORDS] = bytes[at..].first_chunk().expect("padding follows");
    let mut words = [0; WORDS];
    for (word, bytes) in words.iter_mut().zip(bytes.as_chunks().0) {
        *word = u64::from_le_bytes(*bytes);
    }
    words
}

/// Marks the bases in which two words differ.
#[inline(always)]
pub(super) fn differences(a: u64, b: u64) -> u64 {
    ((a ^ b) | (a ^ b) >> 1) & EVERY_BASE
}

/// Marks the first `bases` bases, or all 32.
#[inline(always)]
pub(super) fn first_bases(bases: usize) -> u64 {
    EVERY_BASE.unbounded_shr(64 - 2 * bases.min(32) as u32)
}

/// How many of the first `bases` bases are marked.
#[inline(always)]
pub(super) fn count(mask: u64, bases: usize) -> usize {
    (mask & first_bases(bases)).count_ones() as usize
}

#[inline(always)]
pub(super) fn reverse_complement(word: u64) -> u64 {
    let reversed = (!word).reverse_bits();
    (reversed >> 1 & EVERY_BASE) | (reversed & EVERY_BASE) << 1
}

pub(super) const fn pack(letters: &[u8]) -> u64 {
    match letters {
        [] => 0,
        [b'A', rest @ ..] => pack(rest) << 2,
        [b'C', rest @ ..] => pack(rest) << 2 | 1,
        [b'G', rest @ ..] => pack(rest) << 2 | 2,
        [_, rest @ ..] => pack(rest) << 2 | 3,
    }
}
