//! A bit for each junction of a partition's runs, or for the k-mer that leaves it.

use std::ops::Range;

/// The bits, followed by at least a word of zeros.
#[derive(Default)]
pub struct Bits(pub Vec<u64>);

impl Bits {
    /// Clears all, and makes room for so many.
    #[inline(always)]
    pub fn reset(&mut self, len: usize) {
        self.0.clear();
        self.resize(len);
    }

    #[inline(always)]
    pub fn resize(&mut self, len: usize) {
        self.0.resize(len / 64 + 2, 0);
    }

    #[inline(always)]
    pub fn get(&self, at: usize) -> bool {
        self.0[at / 64] >> (at % 64) & 1 == 1
    }

    #[inline(always)]
    pub fn set_if(&mut self, condition: bool, at: usize) {
        self.0[at / 64] |= u64::from(condition) << (at % 64);
    }

    /// Sets from 1 to 64 consecutive bits.
    #[inline(always)]
    pub fn set_all_if(&mut self, condition: bool, range: Range<usize>) {
        let ones = u128::from((u64::MAX >> (64 - range.len())) * u64::from(condition)) << (range.start % 64);
        self.0[range.start / 64] |= ones as u64;
        self.0[range.start / 64 + 1] |= (ones >> 64) as u64;
    }

    /// The 64 bits from one on.
    #[inline(always)]
    pub fn window(&self, at: usize) -> u64 {
        ((u128::from(self.0[at / 64]) | u128::from(self.0[at / 64 + 1]) << 64) >> (at % 64)) as u64
    }

    #[inline(always)]
    pub fn count(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Lists the stretches of set bits, none of which has over 63. A further one begins at each of the `cuts`.
    #[inline(always)]
    pub fn list_stretches(&self, cuts: Option<&Self>, stretches: &mut Vec<Range<u32>>) {
        /// So many starts are written at a time. Writing too many costs less than a loop whose length cannot be predicted.
        const AT_ONCE: usize = 4;
        let (mut len, mut before) = (0, 0);
        for (at, &word) in self.0.iter().enumerate() {
            let mut starts = word & (!(word << 1 | before) | cuts.map_or(0, |cuts| cuts.0[at]));
            if stretches.len() < len + 64 {
                stretches.resize(2 * len + 1024, 0..0);
            }
            let mut next = len;
            (len, before) = (len + starts.count_ones() as usize, word >> 63);
            loop {
                for stretch in &mut stretches[next..][..AT_ONCE] {
                    stretch.start = 64 * at as u32 + starts.trailing_zeros();
                    starts &= starts.wrapping_sub(1);
                }
                next += AT_ONCE;
                if next >= len {
                    break;
                }
            }
        }
        stretches.truncate(len);
        for stretch in stretches {
            let second = stretch.start as usize + 1;
            let stops = !self.window(second) | cuts.map_or(0, |cuts| cuts.window(second));
            stretch.end = second as u32 + stops.trailing_zeros();
        }
    }
}

/// Bits that can say how many of them are set up to any one.
#[derive(Default)]
pub struct RankedBits {
    pub bits: Bits,
    /// The number of set bits before each word.
    before: Vec<u32>,
}

impl RankedBits {
    /// Must be called between setting the bits and asking for ranks.
    #[inline(always)]
    pub fn finish(&mut self) {
        self.before.resize(self.bits.0.len(), 0);
        let mut ones = 0;
        for (before, word) in self.before.iter_mut().zip(&self.bits.0) {
            (*before, ones) = (ones, ones + word.count_ones());
        }
    }

    /// Makes room for so many bits, and keeps those that it has.
    pub fn resize(&mut self, len: usize) {
        self.bits.resize(len);
        self.before.resize(self.bits.0.len(), 0);
    }

    /// Sets a bit in the word of the last set one or in the next. Up to the word after it, that needs no [`Self::finish`].
    #[inline(always)]
    pub fn push(&mut self, at: usize) {
        self.bits.set_if(true, at);
        self.before[at / 64 + 1] = self.before[at / 64] + self.bits.0[at / 64].count_ones();
    }

    /// The number, among the set bits, of the last that is not after this position. If there is none, it is huge.
    #[inline(always)]
    pub fn last_up_to(&self, at: usize) -> usize {
        (self.before[at / 64] + (self.bits.0[at / 64] << (63 - at % 64)).count_ones()).wrapping_sub(1) as usize
    }
}
