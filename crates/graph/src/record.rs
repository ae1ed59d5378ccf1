//! The flat form in which values are sent between nodes and kept in buckets.

use std::marker::PhantomData;

use serde::{Serialize, de::DeserializeOwned};
use thresh_dna::Kmer;
use thresh_rules::Coverage;

/// The bits of a word that hold the number of k-mers of a [`Coverage`].
const KMERS_BITS: u32 = 16;
/// Those that hold its balanced count. The rest is for its total count.
const BALANCED_BITS: u32 = 19;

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
pub(crate) fn take_words<'a>(words: &mut &'a [Word], count: usize) -> &'a [Word] {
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

/// A coverage takes one word. If one of its numbers does not fit, that word is zero, and the three follow in a word each.
impl Record<'_> for Coverage {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let (marked_kmers, balanced) = (
            self.kmers << 3
                | u64::from(self.is_lopsided) << 2
                | u64::from(self.is_carried) << 1
                | u64::from(self.has_alleles),
            u64::from(self.balanced_count),
        );
        let counts_fit = balanced >> BALANCED_BITS == 0 && self.total_count >> (64 - KMERS_BITS - BALANCED_BITS) == 0;
        if (1..1 << KMERS_BITS).contains(&marked_kmers) && counts_fit {
            ((self.total_count << BALANCED_BITS | balanced) << KMERS_BITS | marked_kmers).write(out);
        } else {
            [0, marked_kmers, balanced, self.total_count].write(out);
        }
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let [marked_kmers, balanced, total_count] = match u64::take(words) {
            0 => Record::take(words),
            all => {
                let counts = all >> KMERS_BITS;
                [all & ((1 << KMERS_BITS) - 1), counts & ((1 << BALANCED_BITS) - 1), counts >> BALANCED_BITS]
            }
        };
        Self {
            kmers: marked_kmers >> 3,
            is_lopsided: marked_kmers & 4 != 0,
            is_carried: marked_kmers & 2 != 0,
            total_count,
            balanced_count: balanced as u32,
            has_alleles: marked_kmers & 1 == 1,
        }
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
