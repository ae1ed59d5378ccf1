//! Numbers that are packed into exactly as many bits as they need, for the network.

use std::ops::Range;

use thresh_shuffle::Word;

/// The number of bits that every number up to `greatest` fits in.
#[inline]
pub(crate) fn width_of(greatest: u64) -> u32 {
    u64::BITS - greatest.leading_zeros()
}

/// The most bits of a number that is put or taken at once.
pub(crate) const WIDEST: u32 = 120;
/// The words that are moved together when a long string of bits is copied. The compiler makes vectors of them, and a fixed
/// number of words takes no branch that depends on the length of a read.
pub(crate) const BLOCK_WORDS: usize = 8;
const BLOCK_BYTES: usize = BLOCK_WORDS * size_of::<Word>();

/// The lowest `width` bits of a number. It keeps all 64 if `width` is that or more.
#[inline(always)]
pub(crate) fn lowest(number: u64, width: u32) -> u64 {
    number & !u64::MAX.unbounded_shl(width)
}

/// So many bytes from a place on. Those beyond the end are zero.
#[inline(always)]
fn bytes_at<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    #[cold]
    fn padded<const N: usize>(rest: &[u8]) -> [u8; N] {
        std::array::from_fn(|at| rest.get(at).copied().unwrap_or(0))
    }
    let rest = bytes.get(at..).unwrap_or_default();
    rest.first_chunk().copied().unwrap_or_else(|| padded(rest))
}

/// The words that begin at some bit of a string of bytes. Bits beyond its end are zero.
#[inline(always)]
pub(crate) fn block_at(bytes: &[u8], bit: usize) -> [u64; BLOCK_WORDS] {
    let [these, next]: [[u8; BLOCK_BYTES]; 2] = [bytes_at(bytes, bit / 8), bytes_at(bytes, bit / 8 + 1)];
    let mut block = [0; BLOCK_WORDS];
    for (word, (&this, &next)) in block.iter_mut().zip(these.as_chunks().0.iter().zip(next.as_chunks().0)) {
        *word = u64::from_le_bytes(this) >> (bit % 8) | u64::from_le_bytes(next) << (8 - bit % 8);
    }
    block
}

/// Appends the words in which some numbers are packed that all have the same `width`, of at most 64 bits.
#[inline(always)]
pub(crate) fn pack_all(numbers: &[u64], width: u32, out: &mut Vec<Word>) {
    let (first, words) = (out.len(), (numbers.len() * width as usize).div_ceil(64));
    out.resize(first + words + 1, Word::default());
    let (room, mut begun, mut len) = (&mut out[first..], 0, 0);
    for &number in numbers {
        begun |= number << (len % 64);
        room[len / 64] = begun.to_le_bytes();
        let (is_full, rest) = (len % 64 + width as usize >= 64, number >> 1 >> (63 - len % 64));
        (begun, len) = (std::hint::select_unpredictable(is_full, rest, begun), len + width as usize);
    }
    room[len / 64] = begun.to_le_bytes();
    out.truncate(first + words);
}

/// Visits the places of the bits that are set in some words, in order.
#[inline(always)]
pub(crate) fn for_each_set_bit(words: &[Word], mut visit: impl FnMut(usize)) {
    for (first, &word) in (0..).step_by(64).zip(words) {
        let mut left = u64::from_le_bytes(word);
        while left != 0 {
            visit(first + left.trailing_zeros() as usize);
            left &= left - 1;
        }
    }
}

/// Packs numbers one after another, from the lowest bit of the first word on.
#[derive(Clone, Default)]
pub(crate) struct BitWriter {
    /// The words that have been begun, and perhaps some more. Bits beyond `len` are arbitrary.
    words: Vec<Word>,
    len: usize,
    /// The latest number that was [put as a difference](Self::put_with_similar).
    latest: u64,
}

impl BitWriter {
    /// Appends a number that fits in `width` bits, which may be from 0 to [`WIDEST`].
    #[inline(always)]
    pub fn put(&mut self, number: impl Into<u128>, width: u32) {
        let (number, used) = (number.into(), self.len % 8);
        debug_assert!(width <= WIDEST && number >> width == 0);
        let room = self.room();
        *room = (number << used | u128::from(room[0] & ((1 << used) - 1))).to_le_bytes();
        self.len += width as usize;
    }

    /// Appends two numbers. The first has a `first_width` of at most 60 bits. The second is often the same as the last that
    /// was put in this way, or a little greater. So only its difference is put, in the least of some `widths` that it fits in.
    /// Those are two or four, and ascend from 0 to that of the second number itself.
    #[inline(always)]
    pub fn put_with_similar<const N: usize>(&mut self, first: u64, first_width: u32, second: u64, widths: [u32; N]) {
        let difference = lowest(second.wrapping_sub(std::mem::replace(&mut self.latest, second)), widths[N - 1]);
        let choice = widths[..N - 1].iter().map(|&width| usize::from(difference >> width != 0)).sum::<usize>();
        let first_width = N.ilog2() + first_width;
        let both = u128::from(difference) << (first_width % 64) | u128::from(first << N.ilog2() | choice as u64);
        self.put(both, first_width + widths[choice % N]);
    }

    /// Appends some bits of a string of bytes. They must not begin in its first byte.
    #[inline(always)]
    pub fn put_bits(&mut self, bytes: &[u8], mut bits: Range<usize>) {
        loop {
            let (used, count) = (self.len % 8, bits.len().min(8 * (BLOCK_BYTES - 1)));
            let room = self.room::<BLOCK_BYTES>();
            let (earlier, block) = (room[0], block_at(bytes, bits.start - used));
            room.as_chunks_mut().0.iter_mut().zip(block).for_each(|(room, word)| *room = word.to_le_bytes());
            room[0] = earlier & ((1 << used) - 1) | block[0] as u8 & u8::MAX << used;
            (self.len, bits.start) = (self.len + count, bits.start + count);
            if bits.is_empty() {
                return;
            }
        }
    }

    /// The bytes from the one on that the next bit goes into.
    #[inline(always)]
    fn room<const N: usize>(&mut self) -> &mut [u8; N] {
        if size_of_val(&self.words[..]) < self.len / 8 + N {
            self.grow();
        }
        self.words.as_flattened_mut()[self.len / 8..].first_chunk_mut().expect("the words have grown")
    }

    #[cold]
    fn grow(&mut self) {
        self.words.resize(self.words.len() * 3 / 2 + 2 * BLOCK_WORDS, Word::default());
    }

    /// The number of bits so far.
    #[inline]
    pub fn len(&self) -> usize {
        self.len
    }

    /// The words that hold those bits.
    pub fn words(&self) -> &[Word] {
        &self.words[..self.len.div_ceil(64)]
    }

    /// Starts again, and keeps the memory.
    pub fn clear(&mut self) {
        (self.len, self.latest) = (0, 0);
    }
}

/// Reads back what a [`BitWriter`] has packed.
pub(crate) struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
    latest: u64,
}

impl<'a> BitReader<'a> {
    #[inline]
    pub fn new(words: &'a [Word]) -> Self {
        Self { bytes: words.as_flattened(), position: 0, latest: 0 }
    }

    /// At least the next [`WIDEST`] bits, which are not taken yet.
    #[inline(always)]
    fn peek(&self) -> u128 {
        u128::from_le_bytes(bytes_at(self.bytes, self.position / 8)) >> (self.position % 8)
    }

    /// Takes the next number, which was put with the same `width` of at most 64.
    #[inline(always)]
    pub fn take(&mut self, width: u32) -> u64 {
        let number = lowest(self.peek() as u64, width);
        self.position += width as usize;
        number
    }

    /// Takes two numbers of which the second [is like the one before](BitWriter::put_with_similar).
    #[inline(always)]
    pub fn take_with_similar<const N: usize>(&mut self, first_width: u32, widths: [u32; N]) -> (u64, u64) {
        let (bits, passed) = (self.peek(), N.ilog2() + first_width);
        let width = widths[bits as usize % N];
        self.latest = lowest(self.latest.wrapping_add(lowest((bits >> (passed % 64)) as u64, width)), widths[N - 1]);
        self.position += (passed + width) as usize;
        (lowest(bits as u64 >> N.ilog2(), first_width), self.latest)
    }

    /// Takes so many bits, or a whole block if that has fewer, and fills the rest of the block with zeros.
    #[inline(always)]
    pub fn take_block(&mut self, bits: usize) -> [u64; BLOCK_WORDS] {
        let mut block = block_at(self.bytes, self.position);
        for (first, word) in (0..).step_by(64).zip(&mut block) {
            *word &= first_bits(bits as i64 - first);
        }
        self.position += bits.min(8 * BLOCK_BYTES);
        block
    }

    /// Passes over so many bits.
    #[inline]
    pub fn skip(&mut self, bits: usize) {
        self.position += bits;
    }

    /// The number of bits that have been taken.
    #[inline]
    pub fn position(&self) -> usize {
        self.position
    }
}

/// A word whose first `count` bits are set. That may be fewer than none or more than all. This suits vectors.
#[inline(always)]
pub(crate) fn first_bits(count: i64) -> u64 {
    let count = count.max(0) as u64;
    !(if count < 64 { u64::MAX << count } else { 0 })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_width_come_back_and_fill_no_more_bits_than_that() {
        let (mut rng, mut writer) = (fastrand::Rng::with_seed(1), BitWriter::default());
        for count in (0..300).rev() {
            let widths: Vec<u32> = (0..count).map(|_| rng.u32(..=64)).collect();
            let numbers: Vec<u64> = widths.iter().map(|&width| rng.u64(..).unbounded_shr(64 - width)).collect();
            writer.clear();
            numbers.iter().zip(&widths).for_each(|(&number, &width)| writer.put(number, width));
            assert_eq!(writer.words().len(), widths.iter().sum::<u32>().div_ceil(64) as usize);
            let mut reader = BitReader::new(writer.words());
            assert!(widths.iter().map(|&width| reader.take(width)).eq(numbers));
        }
    }

    #[test]
    fn numbers_of_one_width_are_packed_together_as_they_are_one_by_one() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (width, count) in (1..=64).flat_map(|width| (0..70).map(move |count| (width, count))) {
            let (numbers, mut words) = (Vec::from_iter((0..count).map(|_| rng.u64(..) >> (64 - width))), Vec::new());
            pack_all(&numbers, width, &mut words);
            assert_eq!(words.len(), (count * width as usize).div_ceil(64));
            let mut reader = BitReader::new(&words);
            assert!(numbers.into_iter().all(|number| reader.take(width) == number));
        }
    }

    #[test]
    fn a_number_like_the_one_before_takes_few_bits_until_the_writer_is_cleared() {
        let (numbers, widths, mut writer) = ([7, 7, 7, 107, 0, 0, 1 << 56], [0, 3, 9, 57], BitWriter::default());
        for _ in 0..2 {
            writer.clear();
            numbers.into_iter().for_each(|number| writer.put_with_similar(!number >> 4, 60, number, widths));
            assert_eq!(writer.len(), 62 * numbers.len() + 3 + 9 + 2 * 57);
            let mut reader = BitReader::new(writer.words());
            assert_eq!(numbers.map(|_| reader.take_with_similar(60, widths)), numbers.map(|it| (!it >> 4, it)));
        }
    }

    #[test]
    fn strings_of_bits_come_back_in_blocks_between_other_numbers() {
        let (mut rng, mut writer) = (fastrand::Rng::with_seed(1), BitWriter::default());
        let bytes = Vec::from_iter((0..300).map(|_| rng.u8(..)));
        let ranges =
            Vec::from_iter((0..1200).map(|len| (rng.usize(8..=2400 - len), len)).map(|(at, len)| at..at + len));
        for range in &ranges {
            writer.put_bits(&bytes, range.clone());
            writer.put(2_u64, 3);
        }
        let mut reader = BitReader::new(writer.words());
        for range in ranges {
            for start in range.clone().step_by(64 * BLOCK_WORDS) {
                let block = reader.take_block(range.end - start);
                let bit = |at: usize| at < range.end && bytes[at / 8] >> (at % 8) & 1 == 1;
                assert!((0..64 * BLOCK_WORDS).all(|at| (block[at / 64] >> (at % 64) & 1 == 1) == bit(start + at)));
            }
            assert_eq!(reader.take(3), 2);
        }
    }
}
