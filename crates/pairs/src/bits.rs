//! Numbers that are packed into exactly as many bits as they need, for the network.

use thresh_graph::shuffle::Word;

/// The number of bits that every number up to `greatest` fits in.
#[inline]
pub(crate) fn width_of(greatest: u64) -> u32 {
    u64::BITS - greatest.leading_zeros()
}

/// Packs numbers one after another, from the lowest bit of the first word on.
#[derive(Clone, Default)]
pub(crate) struct BitWriter {
    /// The words that have been begun, and perhaps some more. Bits beyond `len` in the last that was begun are zero.
    words: Vec<Word>,
    len: usize,
    /// The latest number that was [put as a repeating one](Self::put_repeating).
    repeating: u64,
}

impl BitWriter {
    /// Appends a number that fits in `width` bits, which may be from 0 to 64.
    #[inline(always)]
    pub fn put(&mut self, number: u64, width: u32) {
        debug_assert!(width_of(number) <= width);
        let (word, used) = (self.len / 64, self.len % 64);
        if self.words.len() < word + 2 {
            self.grow();
        }
        let both = u128::from(number) << used | u128::from(u64::from_le_bytes(self.words[word]));
        self.words[word..word + 2].copy_from_slice(both.to_le_bytes().as_chunks().0);
        self.len += width as usize;
    }

    /// Appends a number that is often the same as the last one that was put in this way, and then takes only one bit.
    #[inline(always)]
    pub fn put_repeating(&mut self, number: u64, width: u32) {
        let is_new = std::mem::replace(&mut self.repeating, number) != number;
        self.put(is_new.into(), 1);
        self.put(number * u64::from(is_new), width * u32::from(is_new));
    }

    #[cold]
    fn grow(&mut self) {
        self.words.resize(2 * self.words.len() + 8, Word::default());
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
        self.words.iter_mut().take(1).for_each(|word| *word = Word::default());
        (self.len, self.repeating) = (0, 0);
    }
}

/// Reads back what a [`BitWriter`] has packed.
pub(crate) struct BitReader<'a> {
    words: &'a [Word],
    position: usize,
    repeating: u64,
}

impl<'a> BitReader<'a> {
    pub fn new(words: &'a [Word]) -> Self {
        Self { words, position: 0, repeating: 0 }
    }

    /// Takes the next number, which was put with the same `width`.
    #[inline(always)]
    pub fn take(&mut self, width: u32) -> u64 {
        let load = |word: usize| u128::from(self.words.get(word).map_or(0, |&word| u64::from_le_bytes(word)));
        let both = load(self.position / 64) | load(self.position / 64 + 1) << 64;
        let number = (both >> (self.position % 64)) as u64 & !u64::MAX.unbounded_shl(width);
        self.position += width as usize;
        number
    }

    /// Takes a number that was [put as a repeating one](BitWriter::put_repeating).
    #[inline(always)]
    pub fn take_repeating(&mut self, width: u32) -> u64 {
        let is_new = self.take(1) == 1;
        let new = self.take(width * u32::from(is_new));
        self.repeating = std::hint::select_unpredictable(is_new, new, self.repeating);
        self.repeating
    }

    /// Passes over so many bits.
    pub fn skip(&mut self, bits: usize) {
        self.position += bits;
    }

    /// The number of bits that have been taken.
    #[inline]
    pub fn position(&self) -> usize {
        self.position
    }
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
    fn a_number_that_repeats_takes_one_bit_until_the_writer_is_cleared() {
        let (numbers, mut writer) = ([7, 7, 7, 0, 0, 7], BitWriter::default());
        for _ in 0..2 {
            writer.clear();
            numbers.into_iter().for_each(|number| writer.put_repeating(number, 20));
            assert_eq!(writer.len(), numbers.len() + 3 * 20);
            let mut reader = BitReader::new(writer.words());
            assert_eq!(numbers.map(|_| reader.take_repeating(20)), numbers);
        }
    }
}
