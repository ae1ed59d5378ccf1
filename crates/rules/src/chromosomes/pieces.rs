//! Measures the pieces of the contigs in contact ends.
//!
//! Some sequence is far more visible to Hi-C than other, through its restriction sites, its GC content and its repeats. So from here
//! on, each stretch counts as long as the number of contact ends in it. Contacts then depend on distance alone, and the
//! likelihood of an order is a sum over the contacts. Such *stretched* positions run through all pieces, as bases do through all contigs.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Position;

/// With fewer contacts than this for each megabase, weak joins cannot be told from telomeres.
pub(super) const AMPLE_CONTACTS_PER_MB: u64 = 1500;
/// A piece with less than one part in so many of its share of the ends stays unplaced, unless it has the ends of so many bases. Its few are
/// mostly of misplaced reads, as in a contig without a restriction site.
const LEAST_ENDS_PARTS: u64 = 7;
const AMPLE_BASES: u64 = 1000;

/// The size of the whole problem.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Depth {
    /// The bases in all contigs.
    pub bases: u64,
    /// Twice the number of contacts, or those of their ends that [count](super::profile).
    pub ends: u64,
}

impl Depth {
    /// The ends that so many bases have on average.
    pub fn ends_in(self, bases: u64) -> u64 {
        (u128::from(bases) * u128::from(self.ends) / u128::from(self.bases.max(1))) as u64
    }

    pub(super) fn contacts_per_mb(self) -> u64 {
        self.ends_in(500_000)
    }

    pub(super) fn is_ample(self) -> bool {
        self.contacts_per_mb() >= AMPLE_CONTACTS_PER_MB
    }
}

/// What the contigs say about one end of a piece, or of a scaffold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tip {
    /// Nothing.
    #[default]
    Open,
    /// It is the end of a chromosome.
    Telomere,
    /// Its contig has been cut at this position, but may be sound. The cut is undone unless a better partner is found.
    Doubted(Position),
}

/// A contig, or a part of one that has been cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// Its positions.
    pub bases: Range<Position>,
    /// So many of the last are a run of N at which it has been cut.
    pub gap: u64,
    /// Its first, and its last.
    pub tips: [Tip; 2],
    /// Its stretched positions. The first names it, unless it has none.
    pub ends: Range<u64>,
}

impl Piece {
    /// The number of its contact ends.
    pub fn weight(&self) -> u64 {
        self.ends.end - self.ends.start
    }

    /// Whether it takes part in the ordering.
    pub fn is_usable(&self, depth: Depth) -> bool {
        let len = self.bases.end - self.bases.start;
        self.weight() >= depth.ends_in(AMPLE_BASES.min(len / LEAST_ENDS_PARTS)).max(3)
    }
}
