//! The last bases of an end, and how two that overlap are spliced. [`overlaps`](super::overlaps) and [`spans`](super::spans) say which
//! are tried.

use std::cmp::Ordering;

use super::PairRules;
use super::consensus::{Consensus, Stop};
use crate::UnitigEnd;

/// A tip begins with up to so many bases of its anchor.
pub const TIP_CONTEXT: usize = 256;

/// The last bases of an end, on the strand that runs out through it.
#[derive(Clone, Debug)]
pub struct Tip {
    /// The end.
    pub end: UnitigEnd,
    /// The bases, one to a byte.
    pub bases: Vec<u8>,
    /// How many of them are the anchor's. The others are its extension.
    pub of_anchor: usize,
    /// How many of the extension's are [uncontested](super::consensus::Reach::uncontested).
    pub uncontested: usize,
    /// Why the extension ends.
    pub stop: Stop,
}

/// An overlap of two tips, as one of them sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overlap {
    /// The end of the other tip.
    pub neighbour: UnitigEnd,
    /// The number of bases between the two anchors. It is negative if they overlap too.
    pub gap: i32,
    /// Those bases, on the strand that runs towards the neighbour.
    pub between: Vec<u8>,
    /// Whether it is enough for a join. Otherwise it is only a rival of others.
    pub is_enough: bool,
}

/// The overlap by which an end offers to be joined, given all that were found for it. Two ends are joined if both offer.
pub fn sole_overlap<'a>(mut found: impl Iterator<Item = &'a Overlap>) -> Option<&'a Overlap> {
    found.next().filter(|&first| first.is_enough && found.all(|it| it == first))
}

impl Tip {
    /// Its bases as a tip that faces it would have them.
    pub(super) fn facing(&self) -> impl Iterator<Item = u8> {
        reversed(&self.bases)
    }

    /// The pairs of bases that meet if its last `len` overlap those of another.
    pub(super) fn laid_over(&self, other: &Self, len: usize) -> impl Iterator<Item = (u8, u8)> {
        self.bases[self.bases.len() - len..].iter().copied().zip(other.facing())
    }

    /// The number of bases between its anchor and that of another, if the two overlap by `len` bases.
    pub(super) fn gap_to(&self, other: &Self, len: usize) -> i32 {
        (self.bases.len() - self.of_anchor + other.bases.len() - other.of_anchor) as i32 - len as i32
    }

    /// The number of bases that are not in doubt.
    fn sure(&self) -> usize {
        self.of_anchor + self.uncontested
    }
}

impl PairRules {
    /// Splices two tips by their last `len` bases, and gives the overlap as the first sees it. Where they differ, the one that
    /// is surer decides. It is not enough if neither is, or if more than
    /// `most_unsure` bases are in doubt in one tip and missing from the other.
    pub(super) fn splice(&self, [one, other]: [&Tip; 2], len: usize, most_unsure: usize) -> Overlap {
        let (start, gap) = (one.bases.len() - len, one.gap_to(other, len));
        let mut all = Vec::from_iter(one.bases[..start].iter().copied().chain(other.facing()));
        let (second_starts, second_is_sure) = (all.len() - other.of_anchor, all.len() - other.sure());
        let (mut is_settled, mut of_anchors) = (true, 0);
        for (at, (base, _)) in (start..).zip(one.laid_over(other, len)).filter(|(_, (a, b))| a != b) {
            let own = u8::from(at < one.sure()) + u8::from(at < one.of_anchor);
            let others = u8::from(at >= second_is_sure) + u8::from(at >= second_starts);
            match own.cmp(&others) {
                Ordering::Greater => all[at] = base,
                Ordering::Less => {}
                Ordering::Equal if at < one.of_anchor => of_anchors += 1,
                Ordering::Equal => is_settled = false,
            }
        }
        let unsure = start.saturating_sub(one.sure()) + second_is_sure.saturating_sub(one.bases.len());
        let can_splice = -gap < one.of_anchor.min(other.of_anchor) as i32 && self.may_overlap(of_anchors);
        // An overlap does not count the units of an array. A unit may be long, so both tips are searched whole.
        let is_enough = is_settled && can_splice && unsure <= most_unsure && !all.has_tandem_repeat();
        let between = all.get(one.of_anchor..second_starts).unwrap_or_default().to_vec();
        Overlap { neighbour: other.end, gap, between, is_enough }
    }
}

impl Overlap {
    /// The same overlap as the neighbour of `end` sees it.
    pub(super) fn seen_towards(&self, end: UnitigEnd) -> Self {
        Self { neighbour: end, between: reversed(&self.between).collect(), ..*self }
    }
}

pub(super) fn reversed(bases: &[u8]) -> impl Iterator<Item = u8> {
    bases.iter().rev().map(|base| base ^ 3)
}

#[cfg(test)]
impl Tip {
    /// The tip of the last end of a unitig, of which it has 100 bases.
    pub(super) fn for_test(id: u64, bases: &[u8], uncontested: usize) -> Self {
        Self { end: UnitigEnd::both(id)[1], bases: bases.to_vec(), of_anchor: 100, uncontested, stop: Stop::OutOfReads }
    }
}
