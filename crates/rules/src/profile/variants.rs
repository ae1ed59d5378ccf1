//! Pairs of sampled k-mers that differ in one base, which show how the peaks of a spectrum are related.
//!
//! The two alleles of a site make a pair of about equal counts, which add up to the depth of one copy. An error makes a pair
//! with the far more frequent k-mer that was misread. The k-mers of an unrelated genome make none. Smudgeplot uses the same
//! evidence.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::CENTRE_LENGTH;

/// The length of the k-mers that are compared.
pub const VARIANT_K: usize = 31;
/// The positions at which a variant can be seen, which are those outside the centre.
pub(super) const VARIANT_POSITIONS: usize = VARIANT_K - CENTRE_LENGTH;
/// Counts are rounded to so many leading bits, which keeps the histogram small.
const COUNT_BITS: u32 = 6;

/// Twice the number of pairs for each lesser and greater count. Two k-mers of the same count find each other, and each adds
/// half of their pair.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VariantPairs(BTreeMap<(u32, u32), u64>);

impl VariantPairs {
    /// Adds the pairs among the k-mers of one sampled centre that occur more than once. Each k-mer is given as the bases
    /// outside its centre, two bits each in any fixed order, and its count.
    ///
    /// Each k-mer is paired with the most frequent of those that differ from it in one base, unless that is rarer. Gives
    /// the count of that variant for each k-mer, or zero if it has none.
    pub fn add_centre(&mut self, kmers: &[(u32, u32)]) -> Vec<u32> {
        let counts: BTreeMap<_, _> = kmers.iter().copied().collect();
        let pair = |&(flanks, count): &(u32, u32)| {
            let changes = (0..VARIANT_POSITIONS).flat_map(|position| [1, 2, 3].map(|change| change << (2 * position)));
            let variant = changes.filter_map(|change| counts.get(&(flanks ^ change)).copied()).max().unwrap_or(0);
            if variant >= count {
                self.add(count, variant, if variant == count { 1 } else { 2 });
            }
            variant
        };
        kmers.iter().map(pair).collect()
    }

    fn add(&mut self, lesser: u32, greater: u32, halves: u64) {
        let rounded = |count: u32| {
            let shift = (count.ilog2() + 1).saturating_sub(COUNT_BITS);
            count >> shift << shift
        };
        *self.0.entry((rounded(lesser), rounded(greater))).or_default() += halves;
    }

    /// Adds the pairs of other centres.
    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(&(lesser, greater), &pairs)| self.add(lesser, greater, pairs));
    }

    /// The pairs that there would be if each read had been given once instead of twice.
    pub(super) fn halved(&self) -> Self {
        let mut halved = Self::default();
        for (&(lesser, greater), &pairs) in self.0.iter().filter(|((lesser, _), _)| *lesser > 2) {
            halved.add(lesser.div_ceil(2), greater.div_ceil(2), pairs);
        }
        halved
    }

    /// Each lesser and greater count, with its number of pairs.
    pub(super) fn rows(&self) -> impl Iterator<Item = (u32, u32, f64)> {
        self.0.iter().map(|(&(lesser, greater), &halves)| (lesser, greater, halves as f64 / 2.0))
    }

    /// The number of pairs whose lesser and greater count pass a test.
    pub(super) fn count(&self, passes: impl Fn(f64, f64) -> bool) -> f64 {
        self.sum(|lesser, greater| passes(lesser, greater).into())
    }

    /// The sum over all pairs of a function of their lesser and greater count.
    pub(super) fn sum(&self, term: impl Fn(f64, f64) -> f64) -> f64 {
        self.rows().map(|(lesser, greater, pairs)| pairs * term(lesser.into(), greater.into())).sum()
    }
}

/// Twice the number of pairs of which neither k-mer is over three times as frequent as the other, by the sum of their counts.
#[derive(Clone)]
pub(super) struct EvenPairs(Spectrum);

impl EvenPairs {
    pub fn of(pairs: &VariantPairs) -> Self {
        let mut sums = Spectrum::default();
        for (&(lesser, greater), &pairs) in pairs.0.iter().filter(|((lesser, greater), _)| 3 * lesser >= *greater) {
            sums.add((lesser + greater).into(), pairs);
        }
        Self(sums)
    }

    /// The pairs whose counts add up to about so many copies. Those that share one copy are alleles.
    pub fn sharing(&self, copies: f64, copy_depth: f64) -> f64 {
        let [least, most] = [copies - 0.55, copies + 0.45].map(|copies| copies * copy_depth);
        // A count stands for the values that round to it, so that the result does not jump as the depth changes.
        let share_within = |sum: f64| ((sum + 0.5).min(most) - (sum - 0.5).max(least)).max(0.0);
        self.0
            .rows_in(least as u64..=most as u64 + 1)
            .map(|(sum, pairs)| share_within(sum as f64) * pairs as f64 / 2.0)
            .sum()
    }
}
