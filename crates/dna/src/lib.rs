//! K-mers, packed sequences and the k-mer spectrum.
//!
//! A base is two bits: A = 0, C = 1, G = 2, T = 3, so its complement is `base ^ 3`. Every packed form puts the first
//! base in the lowest bits. A k-mer can therefore be loaded straight from a packed sequence, at the price that numeric
//! order is not alphabetical order.

mod kmer;
mod spectrum;

use std::ops::Range;

pub use kmer::{Kmer, mix, reverse_complement_word};
pub use spectrum::Spectrum;

/// The letter of each base.
pub const LETTERS: [u8; 4] = *b"ACGT";

/// The base that a letter stands for, in either case.
pub fn base_of(letter: u8) -> Option<u8> {
    LETTERS.iter().position(|&known| known == letter.to_ascii_uppercase()).map(|base| base as u8)
}

/// The letters of the 32 bases of a word, in fours.
#[inline]
pub fn spell_word(word: u64) -> [[u8; 4]; 8] {
    const LETTERS_OF_BYTE: [[u8; 4]; 256] = {
        let mut table = [[0; 4]; 256];
        let mut at = 0;
        while at < 4 * 256 {
            table[at / 4][at % 4] = LETTERS[(at / 4) >> (at % 4 * 2) & 3];
            at += 1;
        }
        table
    };
    word.to_le_bytes().map(|byte| LETTERS_OF_BYTE[usize::from(byte)])
}

/// Runs of ACGT inside one packed sequence: what is left of a batch of reads once it is split at other letters.
#[derive(Clone, Copy)]
pub struct Stretches<'a> {
    /// Four bases to a byte, followed by at least [`Stretches::PADDING`] bytes that kernels may load and ignore.
    pub packed: &'a [u8],
    /// The runs, in bases: ascending and disjoint, but one may begin where the last one ends.
    pub spans: &'a [Range<u32>],
}

impl Stretches<'_> {
    /// Readable bytes after the last base.
    pub const PADDING: usize = 128;

    /// The base at a position.
    pub fn base(&self, at: usize) -> u8 {
        self.packed[at / 4] >> (at % 4 * 2) & 3
    }
}

/// A solid k-mer, as one partition of the table hands it to the graph.
///
/// Partitions own *junctions*, the (k-1)-mers at which k-mers meet, and see every k-mer that touches one of them. A
/// k-mer whose two junctions lie in different partitions is thus seen by both, each time with its full count and with
/// the other's junction marked foreign. Exactly one of the two sightings is `owned`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Solid<const W: usize> {
    /// In canonical form.
    pub kmer: Kmer<W>,
    /// Occurrences in the reads. Below the threshold only if `carried`.
    pub count: u64,
    /// Whether the junction of the first, and of the last, k-1 bases is another partition's. Never both.
    pub foreign: [bool; 2],
    /// Whether this is the sighting that stands for the k-mer in totals.
    pub owned: bool,
    /// Whether a contig of the previous round holds it.
    pub carried: bool,
}

/// Evaluates `$body` with the constant `$w` set to the number of words in a k-mer of length `$k`.
#[macro_export]
macro_rules! with_width {
    ($k:expr, $w:ident => $body:expr) => {
        $crate::with_width!($k, $w => $body, 1, 2, 3, 4)
    };
    ($k:expr, $w:ident => $body:expr, $($words:literal),+) => {
        match usize::div_ceil($k, 32) {
            $($words => {
                const $w: usize = $words;
                $body
            })+
            _ => unreachable!("k is at most 127"),
        }
    };
}
