//! A piece of a unitig, and the flat record in which it is kept and sent. Whole unitigs and contigs use the same
//! record.
//!
//! A record is a header word followed by the packed bases. From its lowest bit, the header holds two bits that say
//! which ends are open, one that says whether it has merged alleles, one for the end at which it is glued next, one that
//! says whether it is carried, two that say how it has left the graph, and then the length and the [`Counts`]. If one of those numbers does not fit, they are all
//! zero, and follow the header in a word each.

use std::ops::Add;

use serde::{Deserialize, Serialize};
use thresh_dna::Kmer;
use thresh_rules::{Coverage, sort_key};
use thresh_shuffle::{Record, Word};

use crate::fields;
use crate::sequence::{Sequence, SequenceBuf};

/// The marks of a piece. A glued piece has those of both its parts.
pub(crate) const HAS_ALLELES: u8 = 1 << 2;
pub(crate) const SET_ASIDE: u8 = 1 << 5;
pub(crate) const DELETED: u8 = 1 << 6;
const GLUED_END_SHIFT: u32 = 3;
const CARRIED_SHIFT: u32 = 4;
const FLAG_BITS: u32 = 7;
/// The bits of a header for the length, the balanced count, the total count and that of the rarer strands.
const NUMBER_BITS: [u32; 4] = [11, 11, 18, 17];

/// What a path keeps of the counts of its k-mers.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counts {
    /// Their sum.
    pub total: u64,
    /// The sum of their counts on the strand that has fewer.
    pub rarer: u64,
    /// See [`Coverage::balanced_count`].
    pub balanced: u32,
    /// See [`Coverage::is_carried`].
    pub is_carried: bool,
}

impl Counts {
    /// The coverage of a path of so many k-mers with these counts.
    #[inline]
    pub fn coverage(self, kmers: u64) -> Coverage {
        Coverage {
            balanced_count: self.balanced,
            is_lopsided: Coverage::are_lopsided(self.total, self.rarer),
            is_carried: self.is_carried,
            ..Coverage::new(kmers, self.total)
        }
    }
}

impl Add for Counts {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self {
            total: self.total + other.total,
            rarer: self.rarer + other.rarer,
            balanced: self.balanced.max(other.balanced),
            is_carried: self.is_carried | other.is_carried,
        }
    }
}

/// A path of k-mers without branches. Its ends are numbered: 0 is the front and 1 the back.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Piece<'a> {
    /// The bases of the path.
    pub sequence: Sequence<'a>,
    pub counts: Counts,
    /// For each end, whether it is *open*, which means that the unitig continues beyond it in another piece.
    pub open: [bool; 2],
    /// The record that this piece was read from.
    pub record: &'a [Word],
}

impl<'a> Piece<'a> {
    /// Reads the record at the start of `words`.
    #[inline(always)]
    pub fn read(words: &'a [Word]) -> Self {
        let word = |at: usize| u64::from_le_bytes(words[at]);
        let header = word(0);
        let numbers = fields::unpack(header >> FLAG_BITS, NUMBER_BITS);
        let (start, [len, balanced, total, rarer]) =
            if numbers[0] == 0 { (5, [word(1), word(2), word(3), word(4)]) } else { (1, numbers) };
        let len = len as usize;
        let record = &words[..start + len.div_ceil(32)];
        let open = [header & 1 != 0, header & 2 != 0];
        Self {
            sequence: Sequence::new(&record[start..], len),
            counts: Counts { total, rarer, balanced: balanced as u32, is_carried: header >> CARRIED_SHIFT & 1 != 0 },
            open,
            record,
        }
    }

    /// Those of [`HAS_ALLELES`], [`SET_ASIDE`] and [`DELETED`] that it has.
    #[inline]
    pub fn marks(&self) -> u8 {
        self.record[0][0] & (HAS_ALLELES | SET_ASIDE | DELETED)
    }

    /// The first `len` bases from one end, on the strand that points into the piece.
    #[inline]
    pub fn inward<const W: usize>(&self, end: usize, len: usize) -> Kmer<W> {
        self.sequence.reversed_if(end == 1).kmer(0, len)
    }

    /// The length and the counts, by which the cleaning rules judge a unitig.
    #[inline]
    pub fn coverage(&self, k: usize) -> Coverage {
        self.counts.coverage((self.sequence.len() + 1 - k) as u64)
    }
}

impl<'a> Record<'a> for Piece<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        out.extend_from_slice(self.record);
    }

    #[inline(always)]
    fn take(words: &mut &'a [Word]) -> Self {
        let piece = Self::read(words);
        *words = &words[piece.record.len()..];
        piece
    }
}

/// A piece that is to be glued next at this end.
#[derive(Clone, Copy)]
pub(crate) struct GluedAt<'a>(pub Piece<'a>, pub usize);

impl<'a> Record<'a> for GluedAt<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let header = out.len();
        self.0.write(out);
        out[header][0] |= (self.1 as u8) << GLUED_END_SHIFT;
    }

    #[inline(always)]
    fn take(words: &mut &'a [Word]) -> Self {
        let piece = Piece::take(words);
        Self(piece, usize::from(piece.record[0][0] >> GLUED_END_SHIFT & 1))
    }
}

/// Appends a record, given the words of its `len` bases.
#[inline(always)]
pub(crate) fn write(
    out: &mut Vec<Word>,
    open: [bool; 2],
    counts: Counts,
    len: usize,
    words: impl Iterator<Item = u64>,
) {
    let flags = u64::from(open[0]) | u64::from(open[1]) << 1 | u64::from(counts.is_carried) << CARRIED_SHIFT;
    let numbers = [len as u64, counts.balanced.into(), counts.total, counts.rarer];
    if let Some(packed) = fields::pack(numbers, NUMBER_BITS) {
        out.push((packed << FLAG_BITS | flags).to_le_bytes());
    } else {
        out.push(flags.to_le_bytes());
        out.extend(numbers.map(u64::to_le_bytes));
    }
    for word in words {
        out.push(word.to_le_bytes());
    }
}

/// Calls `write`, which must append one record, and gives that record some marks.
#[inline(always)]
pub(crate) fn with_marks(out: &mut Vec<Word>, marks: u8, write: impl FnOnce(&mut Vec<Word>)) {
    let header = out.len();
    write(out);
    out[header][0] |= marks;
}

/// Appends the record of a whole unitig that is not a cycle, on its canonical strand.
#[inline(always)]
pub(crate) fn write_linear<const W: usize>(out: &mut Vec<Word>, sequence: Sequence, counts: Counts, k: usize) {
    let (first, other) = (sequence.kmer::<W>(0, k), sequence.kmer(sequence.len() - k, k).reverse_complement(k));
    write(out, [false; 2], counts, sequence.len(), sequence.reversed_if(sort_key(other) < sort_key(first)).words());
}

/// Appends the record of a cycle of `period` k-mers, cut open at the k-mer with the least sort key. `sequence` must go
/// round the cycle at least once.
#[cold]
pub(crate) fn write_cycle<const W: usize>(
    out: &mut Vec<Word>,
    sequence: Sequence,
    period: usize,
    counts: Counts,
    k: usize,
) {
    let first_kmer_on = |reverse| {
        let sort_key = |at| sort_key::<W>(sequence.reversed_if(reverse).kmer(at, k));
        (0..period).map(|at| (sort_key(at), at, reverse)).min().expect("a cycle has a k-mer")
    };
    let ((_, first), start, reverse) = first_kmer_on(false).min(first_kmer_on(true));
    let mut bases = SequenceBuf::default();
    bases.restart(first, k);
    for at in k..period + k - 1 {
        bases.push(sequence.reversed_if(reverse).base((start + at) % period));
    }
    write(out, [false; 2], counts, period + k - 1, bases.sequence().words());
}
