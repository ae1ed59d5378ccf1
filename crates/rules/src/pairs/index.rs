//! Which k-mers are in the index of the anchors, and by what key.

use thresh_dna::{Kmer, mix, reverse_complement_word};

/// The number of bases in the middle of a k-mer that decide whether it is indexed.
pub const MIDDLE_BASES: usize = 7;
/// The number of bits in a [`fingerprint`].
pub const FINGERPRINT_BITS: u32 = 48;
/// The length of the words that are compared in the middle of a k-mer.
const WORD_BASES: usize = 5;

/// Where the [`MIDDLE_BASES`] of a k-mer begin. Since k is odd, they are the same bases on both strands.
#[inline]
pub fn middle_start(k: usize) -> usize {
    (k - MIDDLE_BASES) / 2
}

/// Whether a k-mer is one of those that are indexed and looked up, given its [`MIDDLE_BASES`], packed.
///
/// These are open syncmers (Edgar, 2021): of the three words in those bases, none has a lesser hash than the central one.
/// That is a third of all k-mers, and the same ones on both strands. They are spaced far more evenly than a random third
/// would be, so every anchor has several, and a read has one within a base or two of each of its ends.
pub fn is_indexed(middle: u32) -> bool {
    let hash = |at: usize| {
        let word = u64::from(middle) >> (2 * at) & ((1 << (2 * WORD_BASES)) - 1);
        // The hash of zero is zero, which would favour runs of A.
        mix(word.min(reverse_complement_word(word) >> (64 - 2 * WORD_BASES)) + 1)
    };
    let central = hash((MIDDLE_BASES - WORD_BASES) / 2);
    (0..=MIDDLE_BASES - WORD_BASES).all(|at| central <= hash(at))
}

/// Stands for a k-mer and its reverse complement in the index of the anchors. Only its highest [`FINGERPRINT_BITS`] can
/// be set. Also says whether `forward` is the lesser of the two.
///
/// In the index of a 16 Gb genome, one k-mer in 80,000 shares its fingerprint with another. The index then keeps the least
/// [`Position::to_word`](super::Position::to_word), taken on the lesser strand. A read that is misplaced in this way
/// casts one stray vote.
#[inline]
pub fn fingerprint<const W: usize>(forward: Kmer<W>, reverse: Kmer<W>) -> (u64, bool) {
    let is_lesser = forward < reverse;
    (reverse.replaced_if(is_lesser, forward).digest() & !(u64::MAX >> FINGERPRINT_BITS), is_lesser)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_third_of_the_kmers_are_indexed_and_the_same_on_both_strands() {
        let all = 1 << (2 * MIDDLE_BASES);
        let reversed = |middle: u32| (reverse_complement_word(middle.into()) >> (64 - 2 * MIDDLE_BASES)) as u32;
        assert!((0..all).all(|middle| is_indexed(middle) == is_indexed(reversed(middle))));
        // Words that are equal tie, which adds a little.
        assert_eq!(100 * (0..all).filter(|&middle| is_indexed(middle)).count() / all as usize, 34);
    }
}
