//! The part of a read that is placed and recruited.

use std::ops::Range;

use thresh_dna::{Kmer, reverse_complement_word};
use thresh_graph::shuffle::Word;
use thresh_reads::PackedRead;
use thresh_rules::pairs::{LONGEST_READ, SEARCHED_KMERS, SIGNATURE_BASES};

use super::index::indexed_bits;

/// The part of a read that is used: the first of its longest runs of ACGT, up to [`LONGEST_READ`] bases.
#[derive(Clone, Copy)]
pub(crate) struct Usable<'a> {
    /// The read up to the end of that part.
    read: PackedRead<'a>,
    start: usize,
}

impl<'a> Usable<'a> {
    #[inline]
    pub fn of(read: PackedRead<'a>) -> Self {
        let longer = |best: Range<usize>, run: Range<usize>| if run.len() > best.len() { run } else { best };
        let run = if read.has_unknown() { read.stretches().fold(0..0, longer) } else { 0..read.len() };
        Self { read: read.truncated(run.end.min(run.start + LONGEST_READ)), start: run.start }
    }

    #[inline]
    pub fn len(self) -> usize {
        self.read.len() - self.start
    }

    /// Up to 32 bases from a position on, of which the first `count` are kept.
    #[inline]
    fn word(self, at: usize, count: usize) -> u64 {
        self.read.word(self.start + at) & u64::MAX >> (64 - 2 * count)
    }

    #[inline]
    pub fn first_bases(self) -> u64 {
        if self.len() == 0 { 0 } else { self.word(0, SIGNATURE_BASES) }
    }

    /// Where the two k-mers that are looked up start.
    #[inline]
    pub fn outermost_indexed(self, k: usize) -> [Option<usize>; 2] {
        let Some(last_kmer) = self.len().checked_sub(k) else { return [None; 2] };
        let (kmers, last_start) = (SEARCHED_KMERS.min(last_kmer + 1), (last_kmer + 1).saturating_sub(SEARCHED_KMERS));
        let [first, last] = [0, last_start].map(|at| indexed_bits(self.word(at, 32), self.word(at + k - 1, 32), kmers));
        [
            (first != 0).then(|| first.trailing_zeros() as usize / 2),
            last.checked_ilog2().map(|bit| last_start + bit as usize / 2),
        ]
    }

    #[inline]
    pub fn kmer<const W: usize>(self, at: usize, k: usize) -> Kmer<W> {
        Kmer(std::array::from_fn(|word| self.word(at + 32 * word, 32))).prefix(k)
    }

    /// Packs some of the bases, or their reverse complement, and gives the words that this fills.
    #[inline]
    pub fn pack(self, range: Range<usize>, is_reversed: bool, words: &mut [Word]) -> &[Word] {
        let words = &mut words[..range.len().div_ceil(32)];
        for (index, word) in words.iter_mut().enumerate() {
            let count = (range.len() - 32 * index).min(32);
            let bases = match is_reversed {
                false => self.word(range.start + 32 * index, count),
                true => reverse_complement_word(self.word(range.end - 32 * index - count, 32)) >> (64 - 2 * count),
            };
            *word = bases.to_le_bytes();
        }
        words
    }
}
