//! The bases of a read, four to a byte.

use std::ops::Range;

use thresh_dna::mix;

/// The bases of a longer read are not used beyond so many.
pub const LONGEST_READ: usize = 1 << 20;

/// The four bases in each byte.
static UNPACKED: [[u8; 4]; 256] = {
    let (mut table, mut byte) = ([[0; 4]; 256], 0_u8);
    while {
        table[byte as usize] = [byte & 3, byte >> 2 & 3, byte >> 4 & 3, byte >> 6];
        byte < u8::MAX
    } {
        byte += 1;
    }
    table
};

/// A read's bases, in words of 32 with the first in the lowest bits. The bits past the end are zero.
#[derive(Clone, Copy)]
pub struct Bases<'a> {
    /// The words, as little-endian bytes.
    pub words: &'a [[u8; 8]],
    /// The number of bases.
    pub len: usize,
}

impl<'a> Bases<'a> {
    /// Packs a read into `words`, given a function that gives its 32 bases from any position on.
    pub fn pack(len: usize, window: impl Fn(usize) -> u64, words: &'a mut Vec<[u8; 8]>) -> Self {
        let len = len.min(LONGEST_READ);
        let word = |at: usize| window(at) & u64::MAX >> (2 * 32_usize.saturating_sub(len - at));
        words.clear();
        words.extend((0..len).step_by(32).map(|at| word(at).to_le_bytes()));
        Self { words, len }
    }

    /// The same for bases that take a byte each.
    pub fn of_bytes(bases: &[u8], words: &'a mut Vec<[u8; 8]>) -> Self {
        let window = |at: usize| bases[at..].iter().take(32).rfold(0, |word, &base| word << 2 | u64::from(base));
        Self::pack(bases.len(), window, words)
    }

    /// The hash by which the reads are put in order.
    pub fn hash(self) -> u64 {
        let add = |state: u64, word: &[u8; 8]| mix(state ^ u64::from_le_bytes(*word)).wrapping_add(1);
        mix(self.words.iter().fold(self.len as u64, add))
    }

    /// Appends some of the bases to `out`, one to a byte, or their reverse complement.
    #[inline]
    pub fn unpack(self, range: Range<usize>, reverse: bool, out: &mut Vec<u8>) {
        let (start, bytes) = (out.len(), &self.words.as_flattened()[range.start / 4..range.end.div_ceil(4)]);
        out.resize(start + 4 * bytes.len(), 0);
        let fours = out[start..].as_chunks_mut().0.iter_mut();
        fours.zip(bytes).for_each(|(four, &byte)| *four = UNPACKED[usize::from(byte)]);
        out.drain(start..start + range.start % 4);
        out.truncate(start + range.len());
        if reverse {
            out[start..].reverse();
            out[start..].iter_mut().for_each(|base| *base ^= 3);
        }
    }
}
