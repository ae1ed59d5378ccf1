//! Sequences of any length, packed at two bits a base, that can be read on either strand without being copied.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_dna::{Kmer, mix, reverse_complement_word, spell_word};
use thresh_shuffle::{Record, Word, take_words};

/// A borrowed sequence of bases. A base is a number from 0 to 3, as in [`thresh_dna`].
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

    /// Reads the [packed form](Self::words) of so many bases at the start of `words`, and advances `words` past it.
    #[inline]
    pub fn take_bases(words: &mut &'a [Word], len: usize) -> Self {
        Self::new(take_words(words, len.div_ceil(32)), len)
    }

    /// Appends that packed form, without the length.
    #[inline]
    pub fn write_bases(self, out: &mut Vec<Word>) {
        out.extend(self.words().map(u64::to_le_bytes));
    }

    /// Appends that of some of its bases.
    #[inline(always)]
    pub fn write_part(self, bases: Range<usize>, out: &mut Vec<Word>) {
        let mut at = bases.start;
        while at < bases.end {
            (self.window(at as isize) & first_bases(bases.end - at)).write(out);
            at += 32;
        }
    }

    /// The number of bases.
    #[inline]
    pub fn len(self) -> usize {
        self.len
    }

    /// Whether there are no bases. Unitigs and contigs are never empty.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.len == 0
    }

    /// Returns the reverse complement if `reverse` is set, and otherwise the sequence as it is.
    #[inline]
    pub fn reversed_if(self, reverse: bool) -> Self {
        Self { reversed: self.reversed ^ reverse, ..self }
    }

    /// Returns the 32 bases that start at `at`, packed in a word. Positions outside the sequence get arbitrary bases,
    /// which lets this work without a branch.
    #[inline(always)]
    pub fn window(self, at: isize) -> u64 {
        let start = std::hint::select_unpredictable(self.reversed, self.len as isize - 32 - at, at);
        let load = |index: isize| u64::from_le_bytes(self.words[(index as usize).min(self.words.len() - 1)]);
        let pair = u128::from(load(start >> 5)) | u128::from(load((start >> 5) + 1)) << 64;
        let forward = (pair >> ((start & 31) * 2)) as u64;
        std::hint::select_unpredictable(self.reversed, reverse_complement_word(forward), forward)
    }

    /// The base at a position.
    #[inline]
    pub fn base(self, at: usize) -> u8 {
        debug_assert!(at < self.len);
        self.window(at as isize) as u8 & 3
    }

    /// The bases, from first to last.
    #[inline]
    pub fn bases(self) -> impl Iterator<Item = u8> + 'a {
        self.words().flat_map(|word| (0..32).map(move |at| (word >> (2 * at)) as u8 & 3)).take(self.len)
    }

    /// Appends some of the bases to a list, at a byte each.
    pub fn list_bases(self, range: Range<usize>, out: &mut Vec<u8>) {
        let end = out.len() + range.len();
        for word in range.step_by(32).map(|at| self.window(at as isize)) {
            out.extend((0..32).map(|at| (word >> (2 * at)) as u8 & 3));
        }
        out.truncate(end);
    }

    /// Copies some of the bases.
    #[inline]
    pub fn part(self, range: Range<usize>) -> SequenceBuf {
        let mut part = SequenceBuf::with_capacity(range.len());
        part.append(self, range);
        part
    }

    /// The k-mer that starts at a position.
    #[inline(always)]
    pub fn kmer<const W: usize>(self, at: usize, k: usize) -> Kmer<W> {
        debug_assert!(at + k <= self.len);
        let mut words = [0; W];
        for (index, word) in words.iter_mut().enumerate() {
            *word = self.window((at + 32 * index) as isize);
        }
        Kmer(words).prefix(k)
    }

    /// The packed form, 32 bases to a word with the first in the lowest bits. Bits past the end are zero.
    #[inline]
    pub fn words(self) -> impl ExactSizeIterator<Item = u64> + 'a {
        (0..self.words.len()).map(
            #[inline(always)]
            move |word| {
                let bases =
                    if self.reversed { self.window(32 * word as isize) } else { u64::from_le_bytes(self.words[word]) };
                bases & first_bases(self.len - 32 * word)
            },
        )
    }

    /// The number of bases that are G or C.
    #[inline]
    pub fn gc_bases(self) -> u64 {
        let Some((&last, whole)) = self.words.split_last() else { return 0 };
        let last = u64::from_le_bytes(last) & first_bases(self.len - 32 * whole.len());
        gc_bases_in(whole.iter().copied().map(u64::from_le_bytes)) + gc_bases_in([last])
    }

    /// The number of positions at which two sequences differ, as far as both go.
    pub fn mismatches(self, other: Self) -> usize {
        let len = self.len.min(other.len);
        let differing = |at: usize| (self.window(at as isize) ^ other.window(at as isize)) & first_bases(len - at);
        (0..len)
            .step_by(32)
            .map(differing)
            .map(|bits| ((bits | bits >> 1) & (u64::MAX / 3)).count_ones() as usize)
            .sum()
    }

    /// The memory of a sequence that has not been reversed: four bases to a byte, with the first in the lowest bits.
    pub fn packed(self) -> &'a [u8] {
        assert!(!self.reversed, "only the forward strand is in memory");
        self.words.as_flattened()
    }

    /// A hash of the bases on this strand.
    pub fn checksum(self) -> u64 {
        self.continue_checksum(self.len as u64)
    }

    /// Adds these bases to the checksum of a longer sequence, in which whole words come before them.
    pub(crate) fn continue_checksum(self, state: u64) -> u64 {
        self.words().fold(state, |state, word| mix(state ^ word).wrapping_add(1))
    }

    /// Appends the sequence to `out` as letters of ACGT.
    #[inline]
    pub fn write_letters(self, out: &mut Vec<u8>) {
        let end = out.len() + self.len;
        for word in self.words() {
            out.extend_from_slice(spell_word(word).as_flattened());
        }
        out.truncate(end);
    }

    /// Returns the packed form of this sequence followed by `next`. The first `overlap` bases of `next` must equal the
    /// last of this sequence, and they appear only once.
    #[inline]
    pub(crate) fn followed_by(self, next: Self, overlap: usize) -> impl Iterator<Item = u64> + 'a {
        let offset = self.len - overlap;
        let len = offset + next.len;
        (0..len.div_ceil(32)).map(
            #[inline(always)]
            move |word| {
                let at = 32 * word;
                let own = first_bases(self.len.saturating_sub(at));
                (self.window(at as isize) & own | next.window(at as isize - offset as isize) & !own)
                    & first_bases(len - at)
            },
        )
    }
}

/// A sequence is written as its length followed by its packed form.
impl<'a> Record<'a> for Sequence<'a> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        (self.len as u64).write(out);
        self.write_bases(out);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let len = u64::take(words) as usize;
        Self::take_bases(words, len)
    }
}

/// An owned sequence, to which bases can be appended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SequenceBuf {
    words: Vec<Word>,
    len: usize,
}

impl SequenceBuf {
    /// An empty sequence with room for so many bases.
    #[inline]
    pub(crate) fn with_capacity(bases: usize) -> Self {
        Self { words: Vec::with_capacity(bases.div_ceil(32)), len: 0 }
    }

    /// Packs bases that take a byte each. Tests make their sequences this way.
    pub fn from_bases(bases: &[u8]) -> Self {
        let pack = |bases: &[u8]| bases.iter().rev().fold(0, |word, &base| word << 2 | u64::from(base)).to_le_bytes();
        Self { words: bases.chunks(32).map(pack).collect(), len: bases.len() }
    }

    /// Makes so many bases, given a function that gives the 32 from any position on.
    #[inline]
    pub fn from_windows(len: usize, window: impl Fn(usize) -> u64) -> Self {
        let word = |at: usize| (window(32 * at) & first_bases(len - 32 * at)).to_le_bytes();
        Self { words: (0..len.div_ceil(32)).map(word).collect(), len }
    }

    /// Removes all bases, and keeps the memory.
    #[inline]
    pub fn clear(&mut self) {
        self.words.clear();
        self.len = 0;
    }

    /// Replaces the contents with the bases of a k-mer.
    #[inline]
    pub fn restart<const W: usize>(&mut self, kmer: Kmer<W>, k: usize) {
        self.words.clear();
        self.words.extend(kmer.0.map(u64::to_le_bytes));
        self.len = k;
    }

    /// Appends a base.
    #[inline]
    pub fn push(&mut self, base: u8) {
        if self.len.is_multiple_of(32) {
            self.words.push(Word::default());
        }
        let word = &mut self.words[self.len / 32];
        *word = (u64::from_le_bytes(*word) | u64::from(base) << (self.len % 32 * 2)).to_le_bytes();
        self.len += 1;
    }

    /// Appends the first `count` bases of a word.
    #[inline]
    pub(crate) fn push_word(&mut self, word: u64, count: usize) {
        let (word, filled) = (word & first_bases(count), self.len % 32);
        if let Some(last) = self.words.last_mut().filter(|_| filled > 0) {
            *last = (u64::from_le_bytes(*last) | word << (2 * filled)).to_le_bytes();
        }
        self.words.push((word >> ((64 - 2 * filled) % 64)).to_le_bytes());
        self.len += count;
        self.words.truncate(self.len.div_ceil(32));
    }

    /// Appends some of the bases of a sequence, a word at a time.
    #[inline]
    pub fn append(&mut self, source: Sequence, range: Range<usize>) {
        assert!(range.end <= source.len, "the range lies within the sequence");
        let mut at = range.start;
        while at < range.end {
            let filled = self.len % 32;
            if filled == 0 {
                self.words.push(Word::default());
            }
            let (count, word) = ((32 - filled).min(range.end - at), &mut self.words[self.len / 32]);
            let more = (source.window(at as isize) & first_bases(count)) << (2 * filled);
            *word = (u64::from_le_bytes(*word) | more).to_le_bytes();
            (at, self.len) = (at + count, self.len + count);
        }
    }

    /// Borrows the sequence.
    #[inline]
    pub fn sequence(&self) -> Sequence<'_> {
        Sequence::new(&self.words, self.len)
    }
}

impl FromIterator<u8> for SequenceBuf {
    fn from_iter<I: IntoIterator<Item = u8>>(bases: I) -> Self {
        let mut buffer = Self::default();
        bases.into_iter().for_each(|base| buffer.push(base));
        buffer
    }
}

/// The G and C in some packed words. They are the bases whose two bits differ.
#[inline]
pub(crate) fn gc_bases_in(words: impl IntoIterator<Item = u64>) -> u64 {
    words.into_iter().map(|word| u64::from(((word ^ word >> 1) & (u64::MAX / 3)).count_ones())).sum()
}

/// A mask that keeps the first `count` bases of a word. It keeps the whole word if `count` is 32 or more.
#[inline]
fn first_bases(count: usize) -> u64 {
    !u64::MAX.unbounded_shl(2 * count.min(32) as u32)
}
