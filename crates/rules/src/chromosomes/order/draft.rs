//! What a draft of all chromosomes says about their tips.
//!
//! The telomeres of all chromosomes lie together, and the two of one touch as if they were joined. But they also touch the tips of the
//! other chromosomes, which the two sides of an array do not.

use foldhash::HashMap;

use super::layout::{Layout, Spot};
use crate::ends::UnitigEnd as End;

/// A scaffold is taken for a chromosome if the typical one is less than so many times as long.
const TYPICAL_RATIO: i64 = 4;
/// Each of its tips is one part in so many of it.
const TIP_PARTS: i64 = 12;
/// An end is judged by its contacts within one part in so many of a typical chromosome.
const END_PARTS: i64 = 30;
/// It is taken to have so many more that say nothing, so that a few decide nothing.
const PRIOR_CONTACTS: f64 = 40.0;

/// The scaffolds at one time.
pub(super) struct Draft {
    spots: Vec<Spot>,
    /// The length of each that is taken for a chromosome.
    lens: Vec<Option<i64>>,
    typical_len: i64,
}

impl Layout<'_> {
    pub(super) fn draft(&self) -> Draft {
        let mut draft = Draft { spots: self.spots.clone(), lens: Vec::new(), typical_len: self.n50() };
        draft.lens = self.scaffolds.iter().map(|it| Some(it.len()).filter(|&len| draft.is_chromosome(len))).collect();
        draft
    }

    /// The share of the contacts of an end that lead to the tips of other chromosomes, as a multiple of that by chance.
    pub(super) fn to_tips(&self, draft: &Draft, end: End) -> f64 {
        let (number, reach) = (end.unitig() as usize, draft.typical_len / END_PARTS);
        let len = self.scaffolds[number].len();
        draft.to_tips(self.far_ends(number, if end.is_last() { len - reach..len } else { 0..reach }, &draft.spots))
    }
}

impl Draft {
    /// The number of the scaffolds that are taken for chromosomes.
    pub fn chromosomes(&self) -> usize {
        self.lens.iter().flatten().count()
    }

    /// Whether a scaffold of this length is taken for one.
    pub fn is_chromosome(&self, len: i64) -> bool {
        TYPICAL_RATIO * len > self.typical_len
    }

    /// Takes the scaffold and the place of each far end. The two scaffolds that have the most may be of the same chromosome,
    /// and do not count.
    fn to_tips(&self, far_ends: impl Iterator<Item = (usize, i64)>) -> f64 {
        let mut counts = HashMap::<usize, [u32; 2]>::default();
        for (scaffold, place) in far_ends {
            let Some(len) = self.lens[scaffold] else { continue };
            let [all, at_tips] = counts.entry(scaffold).or_default();
            (*all, *at_tips) = (*all + 1, *at_tips + u32::from(TIP_PARTS * place.min(len - place) < len));
        }
        let mut counts = Vec::from_iter(counts.into_values());
        counts.sort_unstable();
        let [all, at_tips] = [0, 1].map(|kind| f64::from(counts.iter().rev().skip(2).map(|it| it[kind]).sum::<u32>()));
        (at_tips * TIP_PARTS as f64 / 2.0 + PRIOR_CONTACTS) / (all + PRIOR_CONTACTS)
    }
}
