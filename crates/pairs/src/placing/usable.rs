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
    /// The bases of the whole batch, which are followed by padding.
    packed: &'a [u8],
    start: u32,
    len: u32,
}

impl<'a> Usable<'a> {
    #[inline(always)]
    pub fn of(read: PackedRead<'a>) -> Self {
        let run = if read.has_unknown() { longest_run(read) } else { 0..read.len() };
        Self {
            packed: read.packed(),
            start: read.span().start + run.start as u32,
            len: run.len().min(LONGEST_READ) as u32,
        }
    }

    #[inline]
    pub fn len(self) -> usize {
        self.len as usize
    }

    /// The 32 bases from a position on. Those beyond the end are arbitrary.
    #[inline(always)]
    fn word(self, at: usize) -> u64 {
        let at = self.start as usize + at;
        let bytes = self.packed[at / 4..].first_chunk().expect("the bases are followed by padding");
        (u128::from_le_bytes(*bytes) >> (at % 4 * 2)) as u64
    }

    #[inline]
    pub fn first_bases(self) -> u64 {
        self.word(0) & ((1 << (2 * self.len().min(SIGNATURE_BASES))) - 1)
    }

    /// Where the two k-mers that are looked up start.
    #[inline(always)]
    pub fn outermost_indexed(self, k: usize, syncmers: Syncmers) -> [Option<usize>; 2] {
        let kmers = (self.len() + 1).saturating_sub(k);
        let indexed = |group: Range<usize>| {
            let bases = self.word(group.start + middle_start(k));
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

    #[inline(always)]
    pub fn kmer<const W: usize>(self, at: usize, k: usize) -> Kmer<W> {
        let mut kmer = Kmer([0; W]);
        for word in 0..W {
            kmer.0[word] = self.word(at + 32 * word);
        }
        kmer.prefix(k)
    }

    /// Packs some of the bases, or their reverse complement.
    #[inline]
    pub fn pack(self, range: Range<usize>, is_reversed: bool, bits: &mut BitWriter) {
        for done in (0..range.len()).step_by(32) {
            let count = (range.len() - done).min(32);
            let bases = match is_reversed {
                false => self.word(range.start + done) & u64::MAX >> (64 - 2 * count),
                true => reverse_complement_word(self.word(range.end - done - count)) >> (64 - 2 * count),
            };
            bits.put(bases, 2 * count as u32);
        }
    }
}

#[cold]
fn longest_run(read: PackedRead) -> Range<usize> {
    read.stretches().fold(0..0, |best, run| if run.len() > best.len() { run } else { best })
}
