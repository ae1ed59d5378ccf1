//! A checksum of a set of k-mers, which shows that building and cleaning the graph neither lost nor invented any.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};
use thresh_dna::{Instructions, Kmer, KmerLanes};

use crate::piece::Piece;
use crate::sequence::Sequence;

/// The size and the checksum of a set of k-mers. Adding the values of two disjoint sets gives that of their union.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KmerChecksum {
    /// The number of k-mers.
    pub kmers: u64,
    /// The wrapping sum of the digests of their canonical forms.
    pub checksum: u64,
}

impl KmerChecksum {
    pub(crate) fn of<'a, const W: usize>(pieces: impl IntoIterator<Item = Piece<'a>>, k: usize) -> Self {
        let instructions = Instructions::best();
        pieces.into_iter().map(|piece| Self::of_sequence::<W>(instructions, piece.sequence, k)).sum()
    }

    pub(crate) fn of_sequence<const W: usize>(instructions: Instructions, sequence: Sequence, k: usize) -> Self {
        let checksum = instructions.run(
            #[inline(always)]
            || {
                let mut checksum = 0_u64;
                for_each_digest::<W>(
                    instructions,
                    sequence,
                    k,
                    #[inline(always)]
                    |digests, _| checksum = digests.into_iter().fold(checksum, u64::wrapping_add),
                );
                checksum
            },
        );
        Self { kmers: (sequence.len() + 1).saturating_sub(k) as u64, checksum }
    }
}

/// Visits the digests of a sequence's canonical k-mers in order, in blocks. Each comes with the number of its digests, and
/// is filled up with zeros.
///
/// Each k-mer is cut out of the words around it, and not rolled on from the one before. So no k-mer waits for another,
/// and the compiler can work on several at once.
#[inline(always)]
pub(crate) fn for_each_digest<const W: usize>(
    instructions: Instructions,
    sequence: Sequence,
    k: usize,
    mut visit: impl FnMut([u64; LANES], usize),
) {
    let kmers = (sequence.len() + 1).saturating_sub(k);
    for start in (0..kmers).step_by(32) {
        // The other strand of the 32nd k-mer from `start` begins first.
        let forward = Windows::<W>::at(sequence, start as isize);
        let backward = Windows::<W>::at(sequence.reversed_if(true), (kmers - start) as isize - 32);
        let count = (kmers - start).min(32) as u64;
        for first in (0..count).step_by(LANES) {
            let mut lanes = KmerLanes::<W, LANES>::EMPTY;
            for (lane, at) in (0..LANES).zip(first..) {
                lanes.set_lesser(lane, forward.kmer(at, k), backward.kmer(31 - at, k));
            }
            let mut digests = lanes.digests(instructions);
            for (digest, at) in digests.iter_mut().zip(first..) {
                *digest = if at < count { *digest } else { 0 };
            }
            visit(digests, LANES.min((count - first) as usize));
        }
    }
}

/// The number of k-mers that are worked on together.
const LANES: usize = 16;

/// The words that hold 32 consecutive k-mers. Each word comes with the one after it.
struct Windows<const W: usize>([[u64; 2]; W]);

impl<const W: usize> Windows<W> {
    #[inline(always)]
    fn at(sequence: Sequence, start: isize) -> Self {
        let (mut words, mut word) = ([[0; 2]; W], sequence.window(start));
        for (two, next) in words.iter_mut().zip(1..) {
            *two = [word, sequence.window(start + 32 * next)];
            word = two[1];
        }
        Self(words)
    }

    #[inline(always)]
    fn kmer(&self, at: u64, k: usize) -> Kmer<W> {
        let shift = 2 * at % 64;
        Kmer(self.0.map(|[word, next]| word >> shift | next << 1 << (63 - shift))).prefix(k)
    }
}

impl Add for KmerChecksum {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self { kmers: self.kmers + other.kmers, checksum: self.checksum.wrapping_add(other.checksum) }
    }
}

impl Sum for KmerChecksum {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

#[cfg(test)]
mod tests {
    use thresh_dna::with_width;

    use super::*;
    use crate::sequence::SequenceBuf;

    #[test]
    fn the_checksum_is_that_of_the_kmers_taken_one_by_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, len) in
            [15, 31, 33, 63, 65, 97, 127].into_iter().flat_map(|k| (k - 1..k + 100).map(move |len| (k, len)))
        {
            let bases: SequenceBuf = (0..len).map(|_| rng.u8(..4)).collect();
            let sequence = bases.sequence().reversed_if(rng.bool());
            with_width!(k, W => {
                let one = |at| KmerChecksum { kmers: 1, checksum: sequence.kmer::<W>(at, k).canonical(k).digest() };
                let expected: KmerChecksum = (0..len + 1 - k).map(one).sum();
                for instructions in Instructions::available() {
                    assert_eq!(KmerChecksum::of_sequence::<W>(instructions, sequence, k), expected, "{k} {len}");
                }
            });
        }
    }
}
