//! The part of a read that is placed and recruited.

use std::ops::Range;

use thresh_dna::{Kmer, reverse_complement_word};
use thresh_reads::PackedRead;
use thresh_rules::pairs::{LONGEST_READ, SEARCHED_KMERS, SIGNATURE_BASES, middle_start};

use super::syncmers::Syncmers;
use crate::bits::BitWriter;

/// The number of k-mers at one end of a read that are tested together. One of them is usually indexed.
const KMERS_AT_ONCE: usize = 4;
const _: () = assert!(SEARCHED_KMERS.is_multiple_of(KMERS_AT_ONCE));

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
    pub fn outermost_indexed(self, k: usize, syncmers: Syncmers) -> [Option<usize>; 2] {
        let kmers = (self.len() + 1).saturating_sub(k);
        let indexed = |group: Range<usize>| {
            let bases = self.word(group.start + middle_start(k), 32);
            syncmers.among::<KMERS_AT_ONCE>(bases) & ((1 << group.len()) - 1)
        };
        let searched = (0..kmers.min(SEARCHED_KMERS)).step_by(KMERS_AT_ONCE);
        let first = searched.clone().find_map(|start| {
            let found = indexed(start..kmers.min(start + KMERS_AT_ONCE));
            (found != 0).then(|| start + found.trailing_zeros() as usize)
        });
        let last = searched.map(|passed| kmers - passed).find_map(|end| {
            let start = end.saturating_sub(KMERS_AT_ONCE);
            Some(start + indexed(start..end).checked_ilog2()? as usize)
        });
        [first, last]
    }

    #[inline]
    pub fn kmer<const W: usize>(self, at: usize, k: usize) -> Kmer<W> {
        Kmer(std::array::from_fn(|word| self.word(at + 32 * word, 32))).prefix(k)
    }

    /// Packs some of the bases, or their reverse complement.
    #[inline]
    pub fn pack(self, range: Range<usize>, is_reversed: bool, bits: &mut BitWriter) {
        for done in (0..range.len()).step_by(32) {
            let count = (range.len() - done).min(32);
            let bases = match is_reversed {
                false => self.word(range.start + done, count),
                true => reverse_complement_word(self.word(range.end - done - count, 32)) >> (64 - 2 * count),
            };
            bits.put(bases, 2 * count as u32);
        }
    }
}
