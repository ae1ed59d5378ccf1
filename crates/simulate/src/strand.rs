//! The reverse complement of a sequence of ASCII letters.

/// Gives the letters of the other strand. The input must be upper-case ACGT.
#[inline]
pub fn reverse_complement(letters: &[u8]) -> impl Iterator<Item = u8> {
    letters.iter().rev().map(|&letter| complement(letter))
}

/// Replaces the letters by those of the other strand.
pub fn reverse_complement_in_place(letters: &mut [u8]) {
    letters.reverse();
    letters.iter_mut().for_each(|letter| *letter = complement(*letter));
}

#[inline]
fn complement(letter: u8) -> u8 {
    // Bit 1 is set in C and G, and clear in A and T. Unlike a lookup in a table, this can be vectorised.
    letter ^ if letter & 2 == 0 { b'A' ^ b'T' } else { b'C' ^ b'G' }
}
