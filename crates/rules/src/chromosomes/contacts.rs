//! From Hi-C pairs to contacts.
//!
//! The first bases of each mate give a few [seeds](super::seeds). A seed that the contigs have exactly once is a [`Hit`]. Each
//! mate lies where its first hit does, since a ligation junction may follow. A pair whose mates lie at least [`NEAREST`] bases
//! apart is a [`Ligation`].
//!
//! All ligations whose mates begin in the same two bins, a *pixel* of the contact map, count once. That removes duplicates, also across lanes.
//! And if the contigs lack one copy of a repeat, its reads are placed in another. Their many close mates then all make one false pixel.

use std::fmt;
use std::ops::{AddAssign, Range};

use serde::{Deserialize, Serialize};
use thresh_dna::mix;

use super::seeds::{Seed, Seeding, Site};
use super::{Contact, Position};

/// Closer mates are mostly of fragments that were not cut, or not ligated to another.
pub const NEAREST: u64 = 1000;
/// The side of a pixel, in bases.
const PIXEL: u64 = 1 << 9;
/// No seed is taken from beyond so many bases of a mate.
const USED_BASES: usize = 256;
/// The seeds of a mate that are looked up lie at least this percentage of their length apart.
const STEP_PERCENT: usize = 25;
/// The bits of a seed's place in its mate, and of its strand.
pub const PLACE_BITS: u32 = USED_BASES.ilog2() + 1;
/// A library is taken to be of another sample if both mates of fewer pairs in a hundred can be placed.
const LEAST_PLACED_PERCENT: u64 = 3;
/// It is not Hi-C if fewer of a thousand placed pairs are [within reach](PairCounts::within_reach).
const LEAST_WITHIN_REACH_PER_MILLE: u64 = 5;

/// Visits the seeds of a mate that are looked up, in a stretch of ACGT. `word` is as for [`Seeding::for_each`].
#[inline]
pub fn seeds_of_mate(seeding: Seeding, stretch: Range<usize>, word: impl Fn(usize) -> u64, visit: impl FnMut(Seed)) {
    seeding.for_each(stretch.start..stretch.end.min(USED_BASES), seeding.k * STEP_PERCENT / 100, word, visit);
}

/// A seed of a mate that the contigs have once. Of the hits of one mate, the least is the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hit(pub u64);

impl Hit {
    /// Takes the site of the seed in its mate, and that in the contigs.
    #[inline]
    pub fn new(in_mate: Site, in_contigs: Site) -> Self {
        Self(in_mate.centre() << (65 - PLACE_BITS) | in_contigs.0 ^ u64::from(in_mate.is_reversed()))
    }

    fn centre(self) -> Position {
        self.0 << (PLACE_BITS - 1) >> PLACE_BITS
    }

    /// The position at which the mate begins.
    fn origin(self) -> Position {
        let before = self.0 >> (65 - PLACE_BITS);
        if self.0 & 1 == 1 { self.centre() + before } else { self.centre().saturating_sub(before) }
    }
}

/// The first hits of two mates that lie apart, in the order of their positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ligation(pub [Hit; 2]);

impl Ligation {
    /// A hash of its pixel. Of all ligations there, the least is kept.
    pub fn pixel(self) -> u64 {
        self.0.iter().fold(0, |hash, hit| mix(hash ^ (hit.origin() / PIXEL)))
    }

    /// The positions of the two seeds, which unlike the mates' first bases are sure to be in their contigs.
    pub fn contact(self) -> Contact {
        self.0.map(Hit::centre)
    }

    /// The same as sites, which are reversed if their mates lie on the other strand.
    pub fn sites(self) -> [Site; 2] {
        self.0.map(|hit| Site(hit.centre() << 1 | hit.0 & 1))
    }
}

/// What has become of the pairs of one library.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PairCounts {
    /// All pairs.
    pub pairs: u64,
    /// Those of which both mates were placed.
    pub placed: u64,
    /// Those of them whose mates lie apart, duplicates included.
    pub distant: u64,
    /// Those of them whose mates lie on one strand, less than ten times [`NEAREST`] apart. Half of the ligations at that distance
    /// give such a pair, but the two ends of one fragment never do, however long it is.
    pub within_reach: u64,
}

impl PairCounts {
    /// Counts a pair of which both mates have a hit.
    #[inline]
    pub fn add_placed(&mut self, mut firsts: [Hit; 2]) -> Option<Ligation> {
        firsts.sort_unstable_by_key(|hit| hit.centre());
        let distance = firsts[1].centre() - firsts[0].centre();
        self.placed += 1;
        self.distant += u64::from(distance >= NEAREST);
        let share_strand = (firsts[0].0 ^ firsts[1].0) & 1 == 0;
        self.within_reach += u64::from(share_strand && (NEAREST..10 * NEAREST).contains(&distance));
        (distance >= NEAREST).then_some(Ligation(firsts))
    }

    /// Says why the library is not used, if it is not.
    pub fn verdict(&self) -> Result<(), NotHiC> {
        if self.placed == 0 || 100 * self.placed < LEAST_PLACED_PERCENT * self.pairs {
            Err(NotHiC::Unplaced(*self))
        } else if 1000 * self.within_reach >= LEAST_WITHIN_REACH_PER_MILLE * self.placed {
            Ok(())
        } else if 2 * self.distant < self.placed {
            Err(NotHiC::Short)
        } else {
            Err(NotHiC::Random)
        }
    }
}

impl AddAssign for PairCounts {
    fn add_assign(&mut self, other: Self) {
        self.pairs += other.pairs;
        self.placed += other.placed;
        self.distant += other.distant;
        self.within_reach += other.within_reach;
    }
}

/// Why a library gives no contacts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NotHiC {
    /// Hardly any of its reads are in the contigs.
    Unplaced(PairCounts),
    /// Its mates lie side by side.
    Short,
    /// Its mates lie anywhere, or at the two ends of a long fragment.
    Random,
}

impl fmt::Display for NotHiC {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unplaced(PairCounts { pairs, placed, .. }) => write!(
                out,
                "only {placed} of its {pairs} pairs lie in the contigs; check that it is of the same sample, and that its \
                 reads are not far shorter than those of the other lanes"
            ),
            Self::Short => out.write_str(
                "its mates lie side by side, like those of ordinary pairs; check that it is Hi-C, and that its ligation worked",
            ),
            Self::Random => out.write_str(
                "its mates hardly ever lie near each other on one strand, as ligated ones do; check that it is Hi-C and not \
                 long inserts or mate pairs, that the two files are in step, and that the contigs are longer than a few kilobases",
            ),
        }
    }
}
