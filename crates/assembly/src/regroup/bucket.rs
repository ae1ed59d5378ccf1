//! Makes a batch of the reads in a bucket. Its bytes do not depend on the order in which they have come.
//!
//! In the bucket, each read is a [`Header`] and then its bases in whole words, with zeros after the last.

use thresh_dna::{Instructions, prefetch};
use thresh_reads::{Batch, BatchBuilder};
use thresh_shuffle::Word;

/// Reads are ordered by so many bits of their locus, and then by those of their flank that fill half a word.
const LOCUS_BITS: u32 = 20;
/// How far ahead of the one that is copied the reads are fetched from memory.
const READS_AHEAD: usize = 8;

/// A read's order in its high half, and its length in the low one.
#[derive(Clone, Copy)]
pub(super) struct Header(u64);

impl Header {
    /// The high bits of the `locus` have chosen the bucket, so its low ones are used.
    #[inline(always)]
    pub fn new(locus: u64, flank: u64, len: usize) -> Self {
        Self((locus << (64 - LOCUS_BITS) | flank >> LOCUS_BITS) >> 32 << 32 | len as u64)
    }

    #[inline(always)]
    fn len(self) -> usize {
        self.0 as u32 as usize
    }
}

impl From<Header> for Word {
    #[inline(always)]
    fn from(header: Header) -> Self {
        header.0.to_le_bytes()
    }
}

/// The header of the read at the start of some words, and its bases.
#[inline(always)]
fn read_at(words: &[Word]) -> (Header, &[Word]) {
    let header = Header(u64::from_le_bytes(words[0]));
    (header, &words[1..=header.len().div_ceil(32)])
}

/// The batch of these reads.
pub(super) fn sort(words: &[Word]) -> Batch {
    // A key has a read's order, then a hash of its bases, and then where it is.
    let (place_bits, mut keys, mut at) = (usize::BITS - words.len().leading_zeros(), Vec::new(), 0);
    keys.reserve(words.len() / 5);
    while at < words.len() {
        let (header, bases) = read_at(&words[at..]);
        let hash = u64::from_le_bytes(bases[0]).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        keys.push((header.0 >> 32 << 32 | hash >> 32) >> place_bits << place_bits | at as u64);
        at += 1 + bases.len();
    }
    let from = |key: u64| &words[(key & ((1 << place_bits) - 1)) as usize..];
    keys.sort_unstable();
    for alike in keys.chunk_by_mut(|a, b| (a ^ b) >> place_bits == 0).filter(|it| it.len() > 1) {
        let read = |key| from(key)[..=read_at(from(key)).1.len()].iter().map(|&word| u64::from_le_bytes(word));
        alike.sort_unstable_by(|&one, &other| read(one).cmp(read(other)));
    }
    let mut builder = BatchBuilder::default();
    Instructions::best().run(
        #[inline(always)]
        || {
            for (at, &key) in keys.iter().enumerate() {
                keys.get(at + READS_AHEAD).inspect(|&&later| prefetch(from(later).as_ptr()));
                let (header, bases) = read_at(from(key));
                builder.push_words(bases, header.len());
            }
        },
    );
    builder.finish(false)
}

#[cfg(test)]
mod tests {
    use thresh_dna::LETTERS;

    use super::*;

    #[test]
    fn the_batch_has_every_read_and_the_same_bytes_in_whatever_order_they_come() {
        let mut rng = fastrand::Rng::with_seed(1);
        // Many reads have the same order and begin alike, and some are equal.
        let mut read = |_| {
            let len = rng.usize(..4) * 32 + rng.usize(1..4) % 3 * 31 + 1;
            (rng.u64(..3), Vec::from_iter((0..len).map(|_| u8::from(rng.u8(..) < 4))))
        };
        let mut reads = Vec::from_iter((0..2000).map(&mut read));
        let batch_of = |reads: &[(u64, Vec<u8>)]| {
            let mut words = Vec::new();
            for (locus, bases) in reads {
                words.push(Header::new(*locus, 0, bases.len()).into());
                let word = |bases: &[u8]| bases.iter().rfold(0, |later, &base| later << 2 | u64::from(base));
                words.extend(bases.chunks(32).map(|bases| word(bases).to_le_bytes()));
            }
            sort(&words)
        };
        let first = batch_of(&reads);
        rng.shuffle(&mut reads);
        assert_eq!(batch_of(&reads), first);
        let letters = |(_, bases): &(u64, Vec<u8>)| Vec::from_iter(bases.iter().map(|&it| LETTERS[usize::from(it)]));
        let (mut found, mut expected) = (Vec::from_iter(first.reads()), Vec::from_iter(reads.iter().map(letters)));
        [&mut found, &mut expected].into_iter().for_each(|reads| reads.sort_unstable());
        assert!(found == expected);
    }
}
