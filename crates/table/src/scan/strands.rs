//! Both strands of a block of bases, copied so that any base of either can be had at the start of a byte.

use thresh_dna::reverse_complement_word;

use crate::record::{SLACK, word_at};

/// Bases in a block at most.
pub const BLOCK: usize = 2048;

/// Where the two strands start in a copy, in bytes.
const FORWARD: usize = 8;
const REVERSE: usize = FORWARD + BLOCK / 4 + 8;
const COPY: usize = REVERSE + BLOCK / 4 + SLACK;

/// A *place* counts the bases of a copy. What lies around the strands means nothing.
pub struct Strands {
    /// Copy `c` starts at place `c`.
    copies: [[u8; COPY]; 4],
    len: usize,
}

impl Strands {
    pub fn new() -> Self {
        Self { copies: [[0; _]; _], len: 0 }
    }

    /// Takes a whole number of words.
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

    /// The bases from a place on.
    #[inline(always)]
    pub fn from(&self, place: usize) -> &[u8] {
        &self.copies[place % 4][place / 4..]
    }
}
