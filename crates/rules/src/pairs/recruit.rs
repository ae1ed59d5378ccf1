//! Which reads an end of an anchor collects for its extension.
//!
//! Here a *read* is the longest run of ACGT among its letters (the first, if several are equally long), cut to
//! [`LONGEST_READ`] bases. The first [indexed](super::is_indexed) k-mer among its first [`SEARCHED_KMERS`] is looked
//! up, and so is the last one among as many at its other end, [if that may lie elsewhere](needs_last_kmer). Each that
//! is found gives a [`Placement`], and two equal placements count as one. Single reads are not placed.

use thresh_dna::mix;

use super::{Library, PairRules, Position};
use crate::UnitigEnd;

/// Bases beyond this many are not used to extend anchors.
pub const LONGEST_READ: usize = 400;
/// How many k-mers at each end of a read are searched for one that is indexed.
pub const SEARCHED_KMERS: usize = 32;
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
    halvings: u32,
}

impl Placement {
    /// Whether two placements of one read count as one.
    #[inline(always)]
    pub fn agrees_with(self, other: Self) -> bool {
        // A distance from the far end of a long anchor is not exact, so either of the two may show that they agree.
        (self.end == other.end) & ((self.from_end == other.from_end) | (self.from_start == other.from_start))
    }

    /// Whether a k-mer at this position faces the read in the same anchor.
    #[inline(always)]
    pub fn faces(self, position: Position) -> bool {
        position.end == self.end.opposite()
    }

    /// The three things that a read of `len` bases may send, each after whether it does. See [`PairRules::recruits`].
    #[inline(always)]
    pub fn possible_recruits(self, library: &Library, len: usize, faces_mate: bool) -> [(bool, Recruit); 3] {
        let Self { end, from_end, from_start, .. } = self;
        let overhang = from_end + len as i32;
        [
            (overhang > 0, Recruit::Ahead { end, bases: overhang as usize }),
            (from_start < 0, Recruit::Behind { end: end.opposite(), bases: -from_start as usize }),
            ((from_end + library.longest > 0) & !faces_mate, Recruit::Mate { end, insert_start: from_end }),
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

    /// What a placed read of `len` bases sends to the ends of its anchor, given what was found for its mate's k-mers.
    ///
    /// A mate that faces the read in the same anchor is not sent. If it hangs over the end, its own placement sends that part.
    #[inline]
    pub fn recruits(
        &self,
        library: &Library,
        placement: Placement,
        len: usize,
        mate: [Option<Position>; 2],
    ) -> impl Iterator<Item = Recruit> {
        let faces_mate = mate.into_iter().flatten().any(|position| placement.faces(position));
        let possible = placement.possible_recruits(library, len, faces_mate);
        possible.into_iter().filter_map(|(is_sent, recruit)| is_sent.then_some(recruit))
    }
}
