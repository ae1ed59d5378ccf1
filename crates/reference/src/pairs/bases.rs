//! Sequences that have one base to a byte.

pub(super) fn reverse_complement(bases: &[u8]) -> Vec<u8> {
    bases.iter().rev().map(|base| base ^ 3).collect()
}

/// Packs up to 32 bases into a word, with the first in the lowest bits.
pub(super) fn pack(bases: &[u8]) -> u64 {
    bases.iter().rev().fold(0, |word, &base| word << 2 | u64::from(base))
}
