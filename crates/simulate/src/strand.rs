//! The other strand of a sequence of letters.

/// The letters of the other strand. The input must be upper-case ACGT.
#[inline]
pub fn reverse_complement(letters: &[u8]) -> impl Iterator<Item = u8> {
    // Bit 1 tells C and G from A and T. Unlike a table, this vectorises.
    letters.iter().rev().map(|&letter| letter ^ if letter & 2 == 0 { b'A' ^ b'T' } else { b'C' ^ b'G' })
}
