//! How a read is placed in an anchor.
//!
//! Here a *read* is the longest run of ACGT among its letters (the first, if several are equally long), cut to
//! [`LONGEST_READ`] bases. The first [indexed](super::is_indexed) k-mer among its first [`SEARCHED_KMERS`] is looked
//! up, and so is the last one among as many at its other end, [if that may lie elsewhere](needs_last_kmer). If the first is
//! not found, one [from the middle](middle_kmers) may take its place. Each that is found gives a [`Placement`], and two equal
//! placements count as one.

use std::ops::Range;

use super::{PairRules, Position};
use crate::UnitigEnd;

/// Bases beyond this many are not used to extend anchors.
pub const LONGEST_READ: usize = 400;
/// How many k-mers at each end of a read are searched for one that is indexed.
pub const SEARCHED_KMERS: usize = 32;
/// How many are searched in its middle.
pub const MIDDLE_KMERS: usize = 8;

/// Where the k-mers start among which a read of `len` bases has its middle one, which is the first that is indexed. It has one only if its
/// outer k-mers leave bases between them. The one variant that tells its copy of a repeat from the others may lie there.
#[inline]
pub fn middle_kmers(len: usize, k: usize) -> Option<Range<usize>> {
    (len > 2 * k).then(|| (len - k) / 2..(len - k) / 2 + MIDDLE_KMERS)
}

/// Whether the last k-mer of a read is looked up, given what was found for its first, and at which bases the two start.
/// It is not if the anchor of the first reaches that far, because no other unitig can follow before the anchor ends.
#[inline]
pub fn needs_last_kmer(first: Option<Position>, [first_start, last_start]: [usize; 2]) -> bool {
    first.is_none_or(|position| first_start + usize::from(position.after) < last_start)
}

/// How a whole read lies in an anchor, which is read on the read's strand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Placement {
    /// The end that the read points towards.
    pub(super) end: UnitigEnd,
    /// Where the read starts, counted from that end. It is negative.
    pub(super) from_end: i32,
    /// Where the read starts, counted from the anchor's first base.
    pub(super) from_start: i32,
    /// The anchor keeps one in 2 to this power of its reads.
    pub(super) halvings: u32,
}

impl Placement {
    /// Whether two placements of one read count as one.
    #[inline(always)]
    pub fn agrees_with(self, other: Self) -> bool {
        // A distance from the far end of a long anchor is not exact, so either of the two may show that they agree.
        (self.end == other.end) & ((self.from_end == other.from_end) | (self.from_start == other.from_start))
    }

    /// Whether a k-mer at this position faces the read in the same copy of its anchor. In a deep one, it may lie in the next unit of a
    /// tandem array.
    #[inline(always)]
    pub fn faces(self, position: Position) -> bool {
        (position.end == self.end.opposite()) & !position.depth.is_nearer_to_two_copies()
    }
}

impl PairRules {
    /// The placements of a read, given where its two k-mers were found, and at which of its bases they start.
    #[inline]
    pub fn placements(
        &self,
        found: [Option<Position>; 2],
        starts: [usize; 2],
    ) -> impl Iterator<Item = Placement> + use<> {
        let [first, last] = [0, 1].map(|kmer| found[kmer].map(|position| self.place(position, starts[kmer])));
        first.into_iter().chain(last.filter(|&last| first.is_none_or(|first| !first.agrees_with(last))))
    }

    /// Places a read whose k-mer that starts at base `at` has this position.
    #[inline(always)]
    pub fn place(&self, position: Position, at: usize) -> Placement {
        Placement {
            end: position.end,
            from_end: -(i32::from(position.after) + (self.k + at) as i32),
            from_start: i32::from(position.before) - at as i32,
            halvings: position.depth.halvings(),
        }
    }
}
