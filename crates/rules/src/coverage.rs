//! All that the rules know about a unitig, besides its ends.

use std::iter::Sum;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

/// The reads of a unitig are lopsided if the rarer strands of its k-mers have less than this share of them.
const LEAST_RARER_PERCENT: u64 = 22;

/// The length and the depth of a unitig.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// The number of k-mers in the unitig.
    pub kmers: u64,
    /// The sum of their counts.
    pub total_count: u64,
    /// The greatest count among its k-mers whose strands are [balanced](crate::trusted::is_balanced), or 0 if it has none.
    pub balanced_count: u32,
    /// Whether its reads [are lopsided](Self::are_lopsided).
    pub is_lopsided: bool,
    /// Whether it has a k-mer that was carried from the round before.
    pub is_carried: bool,
    /// Whether [alleles have been merged](crate::pairs::Bubble) in it, so that its reads are of two haplotypes.
    pub has_alleles: bool,
}

impl Coverage {
    /// The coverage of a unitig of which nothing else is known.
    #[inline]
    pub const fn new(kmers: u64, total_count: u64) -> Self {
        Self { kmers, total_count, balanced_count: 0, is_lopsided: false, is_carried: false, has_alleles: false }
    }

    /// Whether nearly all reads of some k-mers are on one strand, given the sums of their counts and of those on the rarer strand.
    #[inline]
    pub fn are_lopsided(total_count: u64, rarer_count: u64) -> bool {
        100 * u128::from(rarer_count) < u128::from(LEAST_RARER_PERCENT) * u128::from(total_count)
    }

    /// The mean count of its k-mers, in tenths.
    #[inline]
    pub(crate) fn mean_tenths(self) -> u64 {
        match self.total_count.checked_mul(10) {
            Some(tenths) => tenths / self.kmers,
            None => (10 * u128::from(self.total_count) / u128::from(self.kmers)) as u64,
        }
    }

    /// The total count of so many k-mers that have its mean count.
    pub fn count_of(self, kmers: usize) -> u64 {
        (u128::from(self.total_count) * kmers as u128 / u128::from(self.kmers)) as u64
    }
}

/// Says which unitigs of a round are carried into the next.
#[derive(Clone, Copy, Debug)]
pub struct Carrying {
    /// The k of the round.
    pub k: usize,
    /// That of the next one.
    pub next_k: usize,
    /// Whether the graphs are cleaned, which those of plain unitigs are not.
    pub cleans: bool,
}

impl Carrying {
    /// A unitig must hold a k-mer of the next round, and have been read well enough in this round or before.
    pub fn takes(self, unitig: Coverage) -> bool {
        unitig.kmers as usize + self.k > self.next_k && (!self.cleans || unitig.balanced_count > 0 || unitig.is_carried)
    }
}

/// Gives the length and the depth of several unitigs together.
impl AddAssign for Coverage {
    fn add_assign(&mut self, other: Self) {
        self.kmers += other.kmers;
        self.total_count += other.total_count;
        self.has_alleles |= other.has_alleles;
    }
}

impl Sum for Coverage {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut all = Self::default();
        parts.for_each(|part| all += part);
        all
    }
}
