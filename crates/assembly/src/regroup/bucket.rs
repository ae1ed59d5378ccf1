//! Makes a batch of the reads in a bucket. Its bytes do not depend on the order in which they have come.
//!
//! In the bucket, each read is a [`Header`] and then its bases in whole words, with zeros after the last.

use thresh_dna::{Instructions, Stretches, prefetch};
use thresh_reads::{Batch, BatchBuilder, PackedRead};
use thresh_shuffle::Word;

/// Reads are ordered by so many bits, of which the first are of their locus and the others of their flank.
const ORDER_BITS: u32 = 28;
const LOCUS_BITS: u32 = 15;
/// The keys of the reads are sorted by so many digits of so many bits.
const DIGITS: usize = 4;
const DIGIT_BITS: u32 = 11;
const LEAST_PLACE_BITS: u32 = u64::BITS - DIGITS as u32 * DIGIT_BITS;
pub(super) const PADDING_WORDS: usize = Stretches::PADDING / size_of::<Word>();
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

    /// That of the read at the start of some words.
    #[inline(always)]
    fn of(words: &[Word]) -> Self {
        Self(u64::from_le_bytes(words[0]))
    }

    /// The number of words that its bases fill.
    #[inline(always)]
    fn words(self) -> usize {
        self.len().div_ceil(32)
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

/// The batch of the reads in some words, which are followed by [`PADDING_WORDS`].
pub(super) fn sort(padded: &[Word]) -> Batch {
    let place_bits = (usize::BITS - padded.len().leading_zeros()).max(LEAST_PLACE_BITS);
    let from = |key: u64| &padded[(key & ((1 << place_bits) - 1)) as usize..];
    let mut keys = sorted(keys_of(padded, place_bits));
    for alike in keys.chunk_by_mut(|a, b| (a ^ b) >> place_bits == 0).filter(|it| it.len() > 1) {
        let read = |key| &from(key)[..=Header::of(from(key)).words()];
        if alike[1..].iter().any(|&other| read(other) != read(alike[0])) {
            alike.sort_unstable_by_key(|&key| read(key));
        }
    }
    let mut builder = BatchBuilder::with_room_for(32 * (padded.len() - keys.len()));
    Instructions::best().run(
        #[inline(always)]
        || {
            for (at, &key) in keys.iter().enumerate() {
                let later = from(keys[(at + READS_AHEAD).min(keys.len() - 1)]).as_ptr();
                [later, later.wrapping_byte_add(47)].into_iter().for_each(prefetch);
                builder.push_read(PackedRead::at_start_of(from(key)[1..].as_flattened(), Header::of(from(key)).len()));
            }
        },
    );
    builder.finish(false)
}

/// A key has a read's order, then a hash of its first and last bases, and in so many bits where it is.
fn keys_of(padded: &[Word], place_bits: u32) -> Vec<u64> {
    let (mut keys, mut at) = (Vec::with_capacity(padded.len() / 5), 0);
    while at < padded.len() - PADDING_WORDS {
        let header = Header::of(&padded[at..]);
        let [first, last] = [1, header.words()].map(|word| u64::from_le_bytes(padded[at + word]));
        let hash = (first ^ last.rotate_left(31)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        keys.push((header.0 & !(u64::MAX >> ORDER_BITS) | hash >> ORDER_BITS) >> place_bits << place_bits | at as u64);
        at += 1 + header.words();
    }
    keys
}

/// Sorts keys by all but their [`LEAST_PLACE_BITS`], a digit at a time.
fn sorted(mut keys: Vec<u64>) -> Vec<u64> {
    let digit = |key: u64, at: usize| (key >> (LEAST_PLACE_BITS + DIGIT_BITS * at as u32)) as usize % (1 << DIGIT_BITS);
    let (mut places, mut other) = ([[0_u32; 1 << DIGIT_BITS]; DIGITS], vec![0; keys.len()]);
    keys.iter().for_each(|&key| (0..DIGITS).for_each(|at| places[at][digit(key, at)] += 1));
    for (at, places) in places.iter_mut().enumerate() {
        places.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for &key in &keys {
            let place = &mut places[digit(key, at)];
            (other[*place as usize], *place) = (key, *place + 1);
        }
        std::mem::swap(&mut keys, &mut other);
    }
    keys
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
            sort(&[&words[..], &[[0xa7; 8]; PADDING_WORDS]].concat())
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
