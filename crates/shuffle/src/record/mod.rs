//! The flat form in which values are sent between nodes and kept in buckets.

mod of_rules;

use std::marker::PhantomData;
use std::ops::Range;

use serde::{Serialize, de::DeserializeOwned};
use thresh_dna::Kmer;

/// Eight little-endian bytes. Records are made of these rather than of `u64`s, so that they can be read in place from
/// a message that is not aligned in memory.
pub type Word = [u8; 8];

/// A value that can be written as one or more words and read back. It may borrow from the words that it is read from.
///
/// Numbers, k-mers, sequences, unitig ends and tuples of them are records already, so most stages need not implement
/// this. Records come only from other nodes of the same job, so reading a malformed one panics.
pub trait Record<'a>: Sized {
    /// Appends the record to `out`.
    fn write(&self, out: &mut Vec<Word>);

    /// Reads the record at the start of `words`, and advances `words` past it.
    fn take(words: &mut &'a [Word]) -> Self;

    /// Reads records that follow one another.
    #[inline]
    fn read_all(words: &'a [Word]) -> impl Iterator<Item = Self> {
        Records(words, PhantomData)
    }
}

/// How far ahead of the present record a reader fetches words from memory.
const READ_AHEAD_WORDS: usize = 128;

/// The compiler would not inline a closure here, and each record would then pass through memory.
struct Records<'a, R>(&'a [Word], PhantomData<R>);

impl<'a, R: Record<'a>> Iterator for Records<'a, R> {
    type Item = R;

    #[inline(always)]
    fn next(&mut self) -> Option<R> {
        // Each record says where the next begins, so the processor cannot read ahead by itself.
        thresh_dna::prefetch(self.0.as_ptr().wrapping_add(READ_AHEAD_WORDS));
        if self.0.is_empty() { None } else { Some(R::take(&mut self.0)) }
    }
}

/// Splits the first `count` words off a record that is being read.
#[inline]
pub fn take_words<'a>(words: &mut &'a [Word], count: usize) -> &'a [Word] {
    words.split_off(..count).expect("a record is never cut short")
}

impl Record<'_> for u64 {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        out.push(self.to_le_bytes());
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        Self::from_le_bytes(take_words(words, 1)[0])
    }
}

impl<const N: usize> Record<'_> for [u64; N] {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        out.extend_from_slice(&self.map(u64::to_le_bytes));
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let taken = take_words(words, N);
        std::array::from_fn(|at| u64::from_le_bytes(taken[at]))
    }
}

impl<const W: usize> Record<'_> for Kmer<W> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        self.0.write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        Self(Record::take(words))
    }
}

/// A stretch of a sequence.
impl Record<'_> for Range<usize> {
    fn write(&self, out: &mut Vec<Word>) {
        ((self.start << 32 | self.end) as u64).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let word = u64::take(words);
        (word >> 32) as usize..word as u32 as usize
    }
}

/// A list of words of any length is written as its length followed by the words.
impl<'a> Record<'a> for &'a [Word] {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        (self.len() as u64).write(out);
        out.extend_from_slice(self);
    }

    #[inline]
    fn take(words: &mut &'a [Word]) -> Self {
        let count = u64::take(words) as usize;
        take_words(words, count)
    }
}

/// A value that is mostly small numbers. Each is written with as few bytes as it needs.
pub struct Compact<T>(pub T);

impl<T: Serialize> Compact<T> {
    /// Like [`Record::write`], for a value that may be borrowed.
    #[inline]
    pub fn append_to(&self, out: &mut Vec<Word>) {
        let bytes = out.len() * size_of::<Word>();
        postcard::to_extend(&self.0, ByteWriter { out, bytes }).expect("plain data can be encoded");
    }
}

impl<T: Serialize + DeserializeOwned> Record<'_> for Compact<T> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        self.append_to(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let (value, rest) = postcard::take_from_bytes(words.as_flattened()).expect("another node encoded it");
        *words = &words[words.len() - rest.len() / size_of::<Word>()..];
        Self(value)
    }
}

/// Appends bytes to a list of words, of which so many bytes are in use.
struct ByteWriter<'a> {
    out: &'a mut Vec<Word>,
    bytes: usize,
}

impl Extend<u8> for ByteWriter<'_> {
    #[inline]
    fn extend<I: IntoIterator<Item = u8>>(&mut self, bytes: I) {
        for byte in bytes {
            if self.bytes.is_multiple_of(size_of::<Word>()) {
                self.out.push(Word::default());
            }
            self.out.as_flattened_mut()[self.bytes] = byte;
            self.bytes += 1;
        }
    }
}

macro_rules! tuple_record {
    ($($field:tt: $type:ident),+) => {
        impl<'a, $($type: Record<'a>),+> Record<'a> for ($($type,)+) {
            #[inline]
            fn write(&self, out: &mut Vec<Word>) {
                $(self.$field.write(out);)+
            }

            #[inline]
            fn take(words: &mut &'a [Word]) -> Self {
                ($($type::take(words),)+)
            }
        }
    };
}

tuple_record!(0: A, 1: B);
tuple_record!(0: A, 1: B, 2: C);
tuple_record!(0: A, 1: B, 2: C, 3: D);
