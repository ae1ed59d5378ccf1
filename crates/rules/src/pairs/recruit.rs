//! Which reads an end of an anchor collects for its extension, once they have their [`Placement`]s.

use thresh_dna::mix;

use super::{Inserts, PairRules, Placement, Position};
use crate::UnitigEnd;

/// The number of bases at the start of each mate from which a [`Signature`] is made.
pub const SIGNATURE_BASES: usize = 12;

/// A hash of the first bases of a read and of its mate.
///
/// Of the reads with one signature, an end uses only one. So the PCR duplicates of a fragment count once, and so does a
/// read that reaches an end twice, through its own k-mers and through those of its mate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signature(u64);

impl Signature {
    /// Takes the first [`SIGNATURE_BASES`] of a read and of its mate, packed. Those that a short read lacks are zero.
    #[inline]
    pub fn new(read: u64, mate: u64) -> Self {
        Self(mix(read << 32 | mate | 1 << 31))
    }

    /// The part that is sent with the read and compared.
    #[inline]
    pub fn short(self) -> u16 {
        self.0 as u16
    }

    /// Whether an anchor keeps the read. A deep anchor keeps a sample, which is chosen by content.
    #[inline]
    pub fn is_kept_by(self, placement: &Placement) -> bool {
        (self.0 >> 16) & ((1 << placement.halvings.min(63)) - 1) == 0
    }
}

impl Placement {
    /// The three things that a read of `len` bases may send, each after whether it does. See [`PairRules::recruits`].
    #[inline(always)]
    pub fn possible_recruits(self, inserts: &Inserts, len: usize, faces_mate: bool) -> [(bool, Recruit); 3] {
        let Self { end, from_end, from_start, .. } = self;
        let overhang = from_end + len as i32;
        [
            (overhang > 0, Recruit::Ahead { end, bases: overhang as usize }),
            (from_start < 0, Recruit::Behind { end: end.opposite(), bases: -from_start as usize }),
            ((from_end + inserts.longest > 0) & !faces_mate, Recruit::Mate { end, insert_start: from_end }),
        ]
    }
}

/// What one end of an anchor is sent of a pair. Bases are sent on the strand that runs out through that end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recruit {
    /// The read's last `bases` bases lie just beyond this end.
    Ahead {
        /// The end.
        end: UnitigEnd,
        /// How far the read hangs over it.
        bases: usize,
    },
    /// The reverse complement of the read's first `bases` bases lies just beyond this end.
    Behind {
        /// The end.
        end: UnitigEnd,
        /// How far the read hangs over it.
        bases: usize,
    },
    /// The reverse complement of the whole mate lies one insert on, and may reach beyond this end.
    Mate {
        /// The end.
        end: UnitigEnd,
        /// Where the insert begins, counted from that end. It is negative.
        insert_start: i32,
    },
}

impl PairRules {
    /// What a placed read of `len` bases sends to the ends of its anchor, given what was found for its mate's k-mers.
    ///
    /// A mate that faces the read in the same anchor is not sent. If it hangs over the end, its own placement sends that part.
    #[inline]
    pub fn recruits(
        &self,
        inserts: &Inserts,
        placement: Placement,
        len: usize,
        mate: [Option<Position>; 2],
    ) -> impl Iterator<Item = Recruit> {
        let faces_mate = mate.into_iter().flatten().any(|position| placement.faces(position));
        let possible = placement.possible_recruits(inserts, len, faces_mate);
        possible.into_iter().filter_map(|(is_sent, recruit)| is_sent.then_some(recruit))
    }
}
