//! A k-mer as the files have it: a number whose highest bits are the first base, so that its order is alphabetical.

use thresh_dna::{Kmer, mix, spell_word};

/// The words are those of a little-endian number of 2k bits. The strand that thresh calls canonical has the lesser key too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Key<const W: usize>(pub Kmer<W>);

impl<const W: usize> Key<W> {
    pub const FIRST: Self = Self(Kmer([0; W]));
    /// It is greater than any key, since k is odd.
    pub const END: Self = Self(Kmer([u64::MAX; W]));

    #[inline]
    pub fn of(kmer: Kmer<W>, k: usize) -> Self {
        Self(reversed(kmer, k))
    }

    #[inline]
    pub fn write_letters(self, k: usize, out: &mut Vec<u8>) {
        write_letters(reversed(self.0, k), k, out);
    }

    /// The number whose lowest bits are set, so many of them.
    pub fn mask(bits: usize) -> Self {
        Self(Kmer(std::array::from_fn(|at| !u64::MAX.unbounded_shl(bits.saturating_sub(64 * at) as u32))))
    }

    /// The key that has `value` from this bit up, and no other bits.
    #[inline]
    pub fn shifted(value: u64, bit: usize) -> Self {
        let (word, wide) = (bit / 64, u128::from(value) << (bit % 64));
        Self(Kmer(std::array::from_fn(|at| {
            at.checked_sub(word).map_or(0, |it| wide.unbounded_shr(64 * it as u32) as u64)
        })))
    }

    /// The 64 bits from this one up.
    #[inline]
    pub fn bits_from(self, bit: usize) -> u64 {
        let word = |at: usize| u128::from(self.0.0.get(at).copied().unwrap_or(0));
        ((word(bit / 64 + 1) << 64 | word(bit / 64)) >> (bit % 64)) as u64
    }

    /// A hash of the record with this key and these values. The checksum of a table or a matrix is the sum of those.
    #[inline]
    pub fn digest(self, values: &[u64]) -> u64 {
        let add = |state: u64, value: &u64| (state.rotate_left(29) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.0.0.iter().fold(values.iter().fold(1, add), |state, word| mix(state ^ word))
    }
}

#[inline]
fn reversed<const W: usize>(kmer: Kmer<W>, k: usize) -> Kmer<W> {
    Kmer(kmer.0.map(|word| !word)).reverse_complement(k)
}

/// Appends the letters of a k-mer.
#[inline]
pub(crate) fn write_letters<const W: usize>(kmer: Kmer<W>, k: usize, out: &mut Vec<u8>) {
    let end = out.len() + k;
    out.extend_from_slice(kmer.0.map(spell_word).as_flattened().as_flattened());
    out.truncate(end);
}

#[cfg(test)]
mod tests {
    use thresh_dna::{LETTERS, all_ks, with_width};

    use super::*;

    fn check_against_letters<const W: usize>(k: usize) {
        let mut rng = fastrand::Rng::with_seed(k as u64);
        let mut draw = || Kmer::<W>::from_letters(&Vec::from_iter((0..k).map(|_| LETTERS[rng.usize(..4)]))).unwrap();
        for (a, b) in (0..50).map(|_| (draw().canonical(k), draw())) {
            assert!(a.letters(k) < a.reverse_complement(k).letters(k));
            assert_eq!(Key::of(a, k).cmp(&Key::of(b, k)), a.letters(k).cmp(&b.letters(k)));
            let (bit, mut letters) = (2 * (k - 13), Vec::new());
            Key::<W>::shifted(Key::of(b, k).bits_from(bit), bit).write_letters(k, &mut letters);
            assert_eq!(letters, [&b.letters(k)[..13], &b"A".repeat(k - 13)].concat());
        }
    }

    #[test]
    fn keys_are_in_alphabetical_order_at_every_k() {
        all_ks().for_each(|k| with_width!(k, W => check_against_letters::<W>(k)));
    }

    /// Users have tables with such checksums.
    #[test]
    fn the_digest_is_pinned() {
        assert_eq!(
            [Key(Kmer([0])).digest(&[2]), Key(Kmer([1, 2])).digest(&[3, 4, 5])],
            [2237931498273955032, 13623045735512994799]
        );
    }
}
