//! The names of unitigs and of their ends.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The position of a unitig in the canonical order of its graph, from 0 and without gaps. It depends only on the
/// graph's sequences, and not on the number of nodes or threads.
pub type UnitigId = u64;

/// One of the two ends of a unitig. Ends are ordered by the unitig's id, with the first end before the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UnitigEnd(u64);

impl UnitigEnd {
    /// The first end of a unitig, where its sequence begins, and the last end, where its sequence stops.
    #[inline]
    pub fn both(unitig: UnitigId) -> [Self; 2] {
        [Self(2 * unitig), Self(2 * unitig + 1)]
    }

    /// The unitig that this is an end of.
    #[inline]
    pub fn unitig(self) -> UnitigId {
        self.0 / 2
    }

    /// Whether this is the end at which the unitig's sequence stops.
    #[inline]
    pub fn is_last(self) -> bool {
        self.0 % 2 == 1
    }

    /// The other end of the same unitig.
    #[inline]
    pub fn opposite(self) -> Self {
        Self(self.0 ^ 1)
    }

    /// Gives the other end if `reverse` is set, and otherwise this one.
    #[inline]
    pub fn opposite_if(self, reverse: bool) -> Self {
        Self(self.0 ^ u64::from(reverse))
    }

    /// The end's place in a pair of values that a unitig has for its ends: 0 for the first and 1 for the last.
    #[inline]
    pub fn side(self) -> usize {
        usize::from(self.is_last())
    }

    /// Twice the unitig's id, plus one for the last end. This numbers all ends from 0 without gaps.
    #[inline]
    pub fn number(self) -> u64 {
        self.0
    }

    /// The numbers of the ends of some consecutive unitigs.
    #[inline]
    pub fn numbers(unitigs: Range<UnitigId>) -> Range<u64> {
        2 * unitigs.start..2 * unitigs.end
    }

    /// The end's place among those of the unitigs from `first` on.
    #[inline]
    pub fn place_from(self, first: UnitigId) -> usize {
        (self.0 - 2 * first) as usize
    }

    /// The end that has this [place](Self::place_from).
    #[inline]
    pub fn at_place(first: UnitigId, place: usize) -> Self {
        Self(2 * first + place as u64)
    }

    /// The end that has this [`number`](Self::number).
    #[inline]
    pub fn from_number(number: u64) -> Self {
        Self(number)
    }
}
