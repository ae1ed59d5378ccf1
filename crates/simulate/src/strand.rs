//! The reverse complement of a sequence of ASCII letters.

/// Gives the letters of the other strand. The input must be upper-case ACGT.
#[inline]
pub fn reverse_complement(letters: &[u8]) -> impl Iterator<Item = u8> {
    // Bit 1 is set in C and G, and clear in A and T. Unlike a lookup in a table, this can be vectorised.
    letters.iter().rev().map(|&letter| letter ^ if letter & 2 == 0 { b'A' ^ b'T' } else { b'C' ^ b'G' })
}
