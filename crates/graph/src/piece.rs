//! A piece of a unitig, and the flat record in which it is kept and sent. Whole unitigs and contigs use the same
//! record.
//!
//! A record is a header word followed by the packed bases. From its lowest bit, the header holds two bits that say
//! which ends are open, one that says whether it has merged alleles, one for the end at which it is glued next, the
//! length in 21 bits, and the total count in 39 bits. If either number does not fit, the length field is zero, and
//! the two numbers follow the header in a word each.

use thresh_dna::Kmer;
use thresh_rules::Coverage;

use crate::record::{Record, Word};
use crate::sequence::{Sequence, SequenceBuf};

const HAS_ALLELES: u8 = 1 << 2;
const GLUED_END_SHIFT: u32 = 3;
const LEN_SHIFT: u32 = 4;
const LEN_BITS: u32 = 21;
const COUNT_SHIFT: u32 = LEN_SHIFT + LEN_BITS;

/// A path of k-mers without branches. Its ends are numbered: 0 is the front and 1 the back.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Piece<'a> {
    /// The bases of the path.
    pub sequence: Sequence<'a>,
    /// The sum of its k-mers' counts.
    pub total_count: u64,
    /// For each end, whether it is *open*, which means that the unitig continues beyond it in another piece.
    pub open: [bool; 2],
    /// The record that this piece was read from.
    pub record: &'a [Word],
}

impl<'a> Piece<'a> {
    /// Reads the record at the start of `words`.
    #[inline]
    pub fn read(words: &'a [Word]) -> Self {
        let word = |at: usize| u64::from_le_bytes(words[at]);
        let header = word(0);
        let (start, len, total_count) = match header >> LEN_SHIFT & ((1 << LEN_BITS) - 1) {
            0 => (3, word(1) as usize, word(2)),
            len => (1, len as usize, header >> COUNT_SHIFT),
        };
        let record = &words[..start + len.div_ceil(32)];
        let open = [header & 1 != 0, header & 2 != 0];
        Self { sequence: Sequence::new(&record[start..], len), total_count, open, record }
    }

    /// Whether alleles have been merged in it.
    #[inline]
    pub fn has_alleles(&self) -> bool {
        self.record[0][0] & HAS_ALLELES != 0
    }

    /// The first `len` bases from one end, on the strand that points into the piece.
    #[inline]
    pub fn inward<const W: usize>(&self, end: usize, len: usize) -> Kmer<W> {
        self.sequence.reversed_if(end == 1).kmer(0, len)
    }

    /// The length and the total count, by which the cleaning rules judge a unitig.
    #[inline]
    pub fn coverage(&self, k: usize) -> Coverage {
        Coverage::new((self.sequence.len() + 1 - k) as u64, self.total_count)
    }
}

impl<'a> Record<'a> for Piece<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        out.extend_from_slice(self.record);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let piece = Self::read(words);
        *words = &words[piece.record.len()..];
        piece
    }
}

/// A piece that is to be glued next at this end.
pub(crate) struct GluedAt<'a>(pub Piece<'a>, pub usize);

impl<'a> Record<'a> for GluedAt<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let header = out.len();
        self.0.write(out);
        out[header][0] |= (self.1 as u8) << GLUED_END_SHIFT;
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let piece = Piece::take(words);
        Self(piece, usize::from(piece.record[0][0] >> GLUED_END_SHIFT & 1))
    }
}

/// Appends a record, given the words of its `len` bases.
#[inline]
pub(crate) fn write(
    out: &mut Vec<Word>,
    open: [bool; 2],
    total_count: u64,
    len: usize,
    words: impl Iterator<Item = u64>,
) {
    let ends = u64::from(open[0]) | u64::from(open[1]) << 1;
    if len >> LEN_BITS == 0 && total_count >> (64 - COUNT_SHIFT) == 0 {
        out.push((ends | (len as u64) << LEN_SHIFT | total_count << COUNT_SHIFT).to_le_bytes());
    } else {
        out.extend([ends, len as u64, total_count].map(u64::to_le_bytes));
    }
    out.extend(words.map(u64::to_le_bytes));
}

/// Calls `write`, which must append one record, and notes in that record whether it has merged alleles.
#[inline]
pub(crate) fn with_alleles(out: &mut Vec<Word>, has_alleles: bool, write: impl FnOnce(&mut Vec<Word>)) {
    let header = out.len();
    write(out);
    out[header][0] |= u8::from(has_alleles) * HAS_ALLELES;
}

/// Appends the record of a whole unitig that is not a cycle, on its canonical strand.
#[inline]
pub(crate) fn write_linear<const W: usize>(out: &mut Vec<Word>, sequence: Sequence, total_count: u64, k: usize) {
    let sort_key = |reverse| thresh_rules::sort_key::<W>(sequence.reversed_if(reverse).kmer(0, k));
    write(out, [false; 2], total_count, sequence.len(), sequence.reversed_if(sort_key(true) < sort_key(false)).words());
}

/// Appends the record of a cycle of `period` k-mers, cut open at the k-mer with the least sort key. `sequence` must go
/// round the cycle at least once.
#[cold]
pub(crate) fn write_cycle<const W: usize>(
    out: &mut Vec<Word>,
    sequence: Sequence,
    period: usize,
    total_count: u64,
    k: usize,
) {
    let first_kmer_on = |reverse| {
        let sort_key = |at| thresh_rules::sort_key::<W>(sequence.reversed_if(reverse).kmer(at, k));
        (0..period).map(|at| (sort_key(at), at, reverse)).min().expect("a cycle has a k-mer")
    };
    let ((_, first), start, reverse) = first_kmer_on(false).min(first_kmer_on(true));
    let mut bases = SequenceBuf::default();
    bases.restart(first, k);
    for at in k..period + k - 1 {
        bases.push(sequence.reversed_if(reverse).base((start + at) % period));
    }
    write(out, [false; 2], total_count, period + k - 1, bases.sequence().words());
}
