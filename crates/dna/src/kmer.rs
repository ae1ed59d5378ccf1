//! A sequence of up to `32 * W` bases, packed in `W` words. Its length is not stored, so callers pass it.

use std::cmp::Ordering;

use crate::letters::{LETTERS, base_of};

pub(crate) const MIX_FACTOR: u64 = 0xd6e8_feb8_6659_fd93;
pub(crate) const DIGEST_SEED: u64 = 0x9e37_79b9_7f4a_7c15;

/// A k-mer or a (k-1)-mer. Base `i` is in bits `2i` and `2i + 1`, counting from the first word. Unused bits are zero.
///
/// K-mers are compared as if all of their words were one number. That order picks the canonical strand of a k-mer. The
/// order of the output is a different one, which is based on [`Kmer::digest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(transparent)]
pub struct Kmer<const W: usize>(pub [u64; W]);

/// A one-to-one hash of a word, in which every bit of the result depends on every bit of the argument.
#[inline]
pub fn mix(word: u64) -> u64 {
    let word = (word ^ word >> 32).wrapping_mul(MIX_FACTOR);
    let word = (word ^ word >> 32).wrapping_mul(MIX_FACTOR);
    word ^ word >> 32
}

/// The reverse complement of the 32 bases in a word.
#[inline]
pub fn reverse_complement_word(word: u64) -> u64 {
    let word = (!word).swap_bytes();
    let word = (word & 0x0f0f_0f0f_0f0f_0f0f) << 4 | word >> 4 & 0x0f0f_0f0f_0f0f_0f0f;
    (word & 0x3333_3333_3333_3333) << 2 | word >> 2 & 0x3333_3333_3333_3333
}

impl<const W: usize> Kmer<W> {
    /// Packs letters, or returns `None` if any of them is not one of ACGT.
    pub fn from_letters(letters: &[u8]) -> Option<Self> {
        let mut words = [0; W];
        for (at, &letter) in letters.iter().enumerate() {
            words[at / 32] |= u64::from(base_of(letter)?) << (at % 32 * 2);
        }
        Some(Self(words))
    }

    /// The first `len` bases as letters.
    pub fn letters(self, len: usize) -> Vec<u8> {
        (0..len).map(|at| LETTERS[usize::from(self.base(at))]).collect()
    }

    /// The base at a position.
    #[inline]
    pub fn base(self, at: usize) -> u8 {
        (self.0[at / 32] >> (at % 32 * 2)) as u8 & 3
    }

    /// The first `len` bases. Here and in the other methods, a length must be great enough to fill all words but the
    /// last.
    #[inline]
    pub fn prefix(mut self, len: usize) -> Self {
        self.0[W - 1] &= u64::MAX.unbounded_shr((64 * W - 2 * len) as u32);
        self
    }

    /// All bases but the first.
    #[inline]
    pub fn suffix(self) -> Self {
        self.shifted_down(2)
    }

    /// The k-mer that follows this one when the next base is `base`.
    #[inline]
    pub fn successor(self, base: u8, k: usize) -> Self {
        let mut next = self.suffix();
        next.0[W - 1] |= u64::from(base) << ((k - 1) % 32 * 2);
        next
    }

    /// The k-mer that precedes this one when the previous base is `base`.
    #[inline]
    pub fn predecessor(self, base: u8, k: usize) -> Self {
        Self(std::array::from_fn(|i| self.0[i] << 2 | if i == 0 { u64::from(base) } else { self.0[i - 1] >> 62 }))
            .prefix(k)
    }

    /// The reverse complement of a sequence of `len` bases.
    #[inline]
    pub fn reverse_complement(self, len: usize) -> Self {
        Self(std::array::from_fn(|i| reverse_complement_word(self.0[W - 1 - i]))).shifted_down(64 * W - 2 * len)
    }

    /// The lesser of the sequence and its reverse complement.
    #[inline]
    pub fn canonical(self, len: usize) -> Self {
        let other = self.reverse_complement(len);
        self.replaced_if(other.is_less_than(self), other)
    }

    /// Computes `self < other` without a branch.
    #[inline(always)]
    pub fn is_less_than(self, other: Self) -> bool {
        self.0.iter().zip(other.0).fold(false, |borrow, (own, other)| own.borrowing_sub(other, borrow).1)
    }

    /// Returns `other` if the condition holds and `self` if it does not, without a branch.
    #[inline]
    pub fn replaced_if(self, condition: bool, other: Self) -> Self {
        // The choice is made word by word. The compiler would choose between whole arrays through memory, and the
        // processor would then stall until the arrays had been stored.
        Self(std::array::from_fn(|i| std::hint::select_unpredictable(condition, other.0[i], self.0[i])))
    }

    /// A fixed hash of this strand. Contigs are sorted by it, so changing it would change every output.
    #[inline]
    pub fn digest(self) -> u64 {
        self.0.iter().fold(DIGEST_SEED, |state, &word| mix(state ^ word))
    }

    /// Shifts all words towards the first base, by 1 to 64 bits.
    #[inline]
    fn shifted_down(self, bits: usize) -> Self {
        let carry = |i: usize| if i + 1 < W { self.0[i + 1] << (64 - bits) } else { 0 };
        Self(std::array::from_fn(|i| self.0[i] >> 1 >> (bits - 1) | carry(i)))
    }
}

impl<const W: usize> Ord for Kmer<W> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.iter().rev().cmp(other.0.iter().rev())
    }
}

impl<const W: usize> PartialOrd for Kmer<W> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::with_width;

    fn other_strand(letters: &[u8]) -> Vec<u8> {
        letters.iter().rev().map(|&letter| LETTERS[usize::from(base_of(letter).unwrap() ^ 3)]).collect()
    }

    fn check_against_letters<const W: usize>(k: usize) {
        let letters: Vec<u8> = (0..=k).map(|at| LETTERS[mix((k << 8 | at) as u64) as usize % 4]).collect();
        let pack = |letters: &[u8]| Kmer::<W>::from_letters(letters).unwrap();
        let (first, second, junction) = (pack(&letters[..k]), pack(&letters[1..]), pack(&letters[1..k]));
        assert_eq!(first.letters(k), &letters[..k]);
        assert_eq!((first.suffix(), second.prefix(k - 1)), (junction, junction));
        assert_eq!(first.successor(second.base(k - 1), k), second);
        assert_eq!(second.predecessor(first.base(0), k), first);
        assert_eq!(first.reverse_complement(k), pack(&other_strand(&letters[..k])));
        assert_eq!(junction.reverse_complement(k - 1), pack(&other_strand(&letters[1..k])));
        assert_eq!(first.canonical(k), first.reverse_complement(k).canonical(k));
    }

    #[test]
    fn words_agree_with_letters_at_every_k() {
        crate::all_ks().for_each(|k| with_width!(k, W => check_against_letters::<W>(k)));
    }

    #[test]
    fn only_acgt_is_packed_in_either_case() {
        assert_eq!(Kmer::from_letters(b"acGT"), Some(Kmer([0b11_10_01_00])));
        assert_eq!(Kmer::<1>::from_letters(b"ACNT"), None);
    }

    #[test]
    fn the_digest_is_pinned() {
        assert_eq!(Kmer([0]).digest(), 0x4e17_cf67_001b_3979);
        assert_eq!(Kmer([1, 2, 3, 4]).digest(), 0x171f_28d4_c725_2467);
    }
}
