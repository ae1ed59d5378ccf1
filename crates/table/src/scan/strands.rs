//! Holds both strands of a block of bases in four copies, each shifted by one more base. Any subsequence of either
//! strand then starts on a byte boundary in one of them, and can be loaded without shifting.

use thresh_dna::reverse_complement_word;

use crate::record::{SLACK, word_at};

/// The most bases that a block can have.
pub const BLOCK: usize = 2048;

/// Where the two strands start in a copy, in bytes.
const FORWARD: usize = 8;
const REVERSE: usize = FORWARD + BLOCK / 4 + 8;
const COPY: usize = REVERSE + BLOCK / 4 + SLACK;

/// The four copies. A *place* is an offset in bases into the unshifted copy, which holds the forward strand and then
/// the reverse strand. The bytes around the strands mean nothing.
pub struct Strands {
    /// Copy number `c` is shifted so that it starts at the place `c`.
    copies: [[u8; COPY]; 4],
    len: usize,
}

impl Strands {
    pub fn new() -> Self {
        Self { copies: [[0; _]; _], len: 0 }
    }

    /// Fills the copies from packed bases, which must be a whole number of words.
    #[inline(always)]
    pub fn load(&mut self, packed: &[u8]) {
        self.len = 4 * packed.len();
        let [copy, shifted @ ..] = &mut self.copies;
        copy[FORWARD..][..packed.len()].copy_from_slice(packed);
        for (word, reverse) in packed.as_chunks().0.iter().rev().zip(copy[REVERSE..].as_chunks_mut().0) {
            *reverse = reverse_complement_word(u64::from_le_bytes(*word)).to_le_bytes();
        }
        for (shifted, shift) in shifted.iter_mut().zip([2, 4, 6]) {
            for (at, bytes) in shifted[..REVERSE + packed.len()].as_chunks_mut().0.iter_mut().enumerate() {
                *bytes = (word_at(copy, 8 * at) >> shift | word_at(copy, 8 * at + 8) << (64 - shift)).to_le_bytes();
            }
        }
    }

    /// The place of the bases that start at a position of the block.
    #[inline(always)]
    pub fn forward(start: usize) -> usize {
        4 * FORWARD + start
    }

    /// The place of the reverse complement of the bases that end before a position.
    #[inline(always)]
    pub fn reverse(&self, end: usize) -> usize {
        4 * REVERSE + self.len - end
    }

    /// The packed bases that start at a place.
    #[inline(always)]
    pub fn from(&self, place: usize) -> &[u8] {
        &self.copies[place % 4][place / 4..]
    }
}
