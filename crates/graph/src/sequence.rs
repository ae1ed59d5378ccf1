//! Packed sequences of any length, read on either strand without being copied.

use thresh_dna::{Kmer, reverse_complement_word, spell_word};

/// Eight little-endian bytes. Records are made of these so that they can be read in place from unaligned messages.
pub(crate) type Word = [u8; 8];

/// A borrowed, non-empty sequence of bases.
#[derive(Clone, Copy, Debug)]
pub struct Sequence<'a> {
    words: &'a [Word],
    len: usize,
    reversed: bool,
}

impl<'a> Sequence<'a> {
    #[inline]
    pub(crate) fn new(words: &'a [Word], len: usize) -> Self {
        debug_assert_eq!(words.len(), len.div_ceil(32));
        Self { words, len, reversed: false }
    }

    /// The number of bases.
    #[inline]
    #[expect(clippy::len_without_is_empty, reason = "a sequence is never empty")]
    pub fn len(self) -> usize {
        self.len
    }

    /// The other strand if `reverse` is set, else the same.
    #[inline]
    pub(crate) fn reversed_if(self, reverse: bool) -> Self {
        Self { reversed: self.reversed ^ reverse, ..self }
    }

    /// The 32 bases from `at` on. Those that lie outside the sequence are arbitrary, which spares all branches.
    #[inline(always)]
    pub(crate) fn window(self, at: isize) -> u64 {
        let start = std::hint::select_unpredictable(self.reversed, self.len as isize - 32 - at, at);
        let load = |index: isize| u64::from_le_bytes(self.words[(index as usize).min(self.words.len() - 1)]);
        let pair = u128::from(load(start >> 5)) | u128::from(load((start >> 5) + 1)) << 64;
        let forward = (pair >> ((start & 31) * 2)) as u64;
        std::hint::select_unpredictable(self.reversed, reverse_complement_word(forward), forward)
    }

    /// The base at a position.
    #[inline]
    pub(crate) fn base(self, at: usize) -> u8 {
        self.window(at as isize) as u8 & 3
    }

    /// The k-mer that starts at a position.
    #[inline]
    pub(crate) fn kmer<const W: usize>(self, at: usize, k: usize) -> Kmer<W> {
        Kmer(std::array::from_fn(|word| self.window((at + 32 * word) as isize))).prefix(k)
    }

    /// Calls `visit` with every k-mer in turn, and its reverse complement.
    #[inline]
    pub(crate) fn for_each_kmer<const W: usize>(self, k: usize, mut visit: impl FnMut(Kmer<W>, Kmer<W>)) {
        let mut forward = self.kmer::<W>(0, k);
        let mut backward = forward.reverse_complement(k);
        visit(forward, backward);
        for start in (k..self.len).step_by(32) {
            let mut bases = self.window(start as isize);
            for _ in 0..32.min(self.len - start) {
                forward = forward.successor(bases as u8 & 3, k);
                backward = backward.predecessor(!bases as u8 & 3, k);
                visit(forward, backward);
                bases >>= 2;
            }
        }
    }

    /// The packed form, 32 bases to a word with the first in the lowest bits. Bits past the end are zero.
    #[inline]
    pub(crate) fn words(self) -> impl ExactSizeIterator<Item = u64> + 'a {
        (0..self.words.len()).map(move |word| self.window(32 * word as isize) & first_bases(self.len - 32 * word))
    }

    /// Appends the letters.
    #[inline]
    pub fn write_letters(self, out: &mut Vec<u8>) {
        let end = out.len() + self.len;
        for word in self.words() {
            out.extend_from_slice(spell_word(word).as_flattened());
        }
        out.truncate(end);
    }

    /// The packed form of this sequence followed by `next`, whose first `overlap` bases are this one's last.
    #[inline]
    pub(crate) fn followed_by(self, next: Self, overlap: usize) -> impl Iterator<Item = u64> + 'a {
        let offset = self.len - overlap;
        let len = offset + next.len;
        (0..len.div_ceil(32)).map(move |word| {
            let at = 32 * word;
            let own = first_bases(self.len.saturating_sub(at));
            (self.window(at as isize) & own | next.window(at as isize - offset as isize) & !own) & first_bases(len - at)
        })
    }
}

/// Packs bases one at a time.
#[derive(Default)]
pub(crate) struct Packer {
    words: Vec<Word>,
    len: usize,
}

impl Packer {
    /// Begins again, with the bases of a k-mer.
    #[inline]
    pub fn restart<const W: usize>(&mut self, kmer: Kmer<W>, k: usize) {
        self.words.clear();
        self.words.extend(kmer.0.map(u64::to_le_bytes));
        self.len = k;
    }

    #[inline]
    pub fn push(&mut self, base: u8) {
        if self.len.is_multiple_of(32) {
            self.words.push(Word::default());
        }
        let word = &mut self.words[self.len / 32];
        *word = (u64::from_le_bytes(*word) | u64::from(base) << (self.len % 32 * 2)).to_le_bytes();
        self.len += 1;
    }

    #[inline]
    pub fn sequence(&self) -> Sequence<'_> {
        Sequence::new(&self.words, self.len)
    }
}

/// The bits of a word's first `count` bases, or of all 32.
#[inline]
fn first_bases(count: usize) -> u64 {
    !u64::MAX.unbounded_shl(2 * count.min(32) as u32)
}
