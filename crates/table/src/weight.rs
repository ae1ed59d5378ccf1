//! How often a sequence was read, and on which strands, in one word that is added like a number.
//!
//! ```text
//! bits 0 to 2     clear, for the flags of a hash table
//! bits 3 to 46    the count
//! bits 47 to 63   the reads that had the reverse complement, modulo 2^17
//! ```
//!
//! The strands wrap off the top of the word, so they never touch the count. They are exact for as long as the count is below
//! [`STRANDED_COUNTS`], and are ignored from there on. Counting them thus takes no memory and no further addition.

use std::ops::{Add, AddAssign, Sub};

use thresh_dna::STRANDED_COUNTS;

/// The lowest bits of a weight are zero, so that a hash table can keep flags there.
pub const FLAG_BITS: u32 = 3;

const REVERSED_SHIFT: u32 = u64::BITS - STRANDED_COUNTS.ilog2();
const REVERSED: u64 = u64::MAX << REVERSED_SHIFT;

/// The reads of a super-k-mer or a k-mer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Weight(pub u64);

impl Weight {
    /// The weight of sequence that is carried over from the previous round.
    pub const CARRIED: Self = Self(0);

    /// The bits that hold the count.
    pub const COUNT_BITS: u64 = !REVERSED >> FLAG_BITS << FLAG_BITS;

    /// So many reads, of which some had the reverse complement.
    #[inline(always)]
    pub const fn new(count: u64, reversed: u64) -> Self {
        Self(count << FLAG_BITS | reversed << REVERSED_SHIFT)
    }

    #[inline(always)]
    pub fn count(self) -> u64 {
        (self.0 & !REVERSED) >> FLAG_BITS
    }

    #[inline(always)]
    pub fn reversed(self) -> u64 {
        self.0 >> REVERSED_SHIFT
    }

    /// The weight of the reverse complement if the condition holds.
    #[inline(always)]
    pub fn flipped_if(self, condition: bool) -> Self {
        let flipped = Self::new(self.count(), self.count().wrapping_sub(self.reversed()));
        std::hint::select_unpredictable(condition, flipped, self)
    }

    /// The weight if each read counted so many times.
    #[inline(always)]
    pub fn times(self, factor: u64) -> Self {
        Self(self.0.wrapping_mul(factor))
    }

    /// The reads on the strand that has fewer.
    #[inline(always)]
    pub fn rarer_strand(self) -> u64 {
        (self.count() - u64::from(self.strand_excess())) / 2
    }

    /// See [`Solid::strand_excess`](thresh_dna::Solid::strand_excess).
    #[inline(always)]
    pub fn strand_excess(self) -> u32 {
        let count = self.count();
        if count < STRANDED_COUNTS { count.abs_diff(2 * self.reversed()) as u32 } else { 0 }
    }
}

impl Add for Weight {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl AddAssign for Weight {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

/// A difference of weights may be negative. It makes sense again once it is added to a weight that is great enough.
impl Sub for Weight {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}
