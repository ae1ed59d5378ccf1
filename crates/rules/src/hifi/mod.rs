//! How accurate long reads, such as PacBio's HiFi, are assembled alone. No k-mers are counted, and reads are never aligned.
//!
//! 1. **Cut** ([`tokens`]). Minimizers cut each read into *tokens* of about 115 bases. Reads are numbered in the order of a hash of
//!    their bases, so every tie is decided by content.
//! 2. **Find partners** ([`seeds`]). A *seed* is a run of a few tokens. All are counted, each read chooses about ten rare ones, and
//!    the reads that share those are its *partners*.
//! 3. **Correct** (`correct`). A read is [compared](matches) with each partner. Those of its own copy and haplotype outvote its
//!    errors, and expose chimeras. Steps 2 and 3 are done once for each of the [`ROUNDS`].
//! 4. **Overlap** ([`overlaps`]). Step 2 is done once more. The matches without a conflict make a string [`graph`].
//! 5. **Lay out** ([`layout`]). The graph is cleaned, and its paths are the *drafts* of the contigs and the alternates.
//! 6. **Purge** ([`purge`]). Where a draft has the [`alleles`] of a longer one, it becomes an alternate.
//! 7. **Spell** ([`spell`]). A draft is divided into [`tiles`], and the uncorrected reads of each vote on its bases.
//!    Of a short alternate, only the [`differences`] from its contig are written.
//!
//! Laying out and purging see the whole graph. All else is a function of one read, one seed, one read with its partners, or one tile.

pub mod alleles;
mod bases;
pub mod choice;
mod circles;
mod clean;
mod compare;
mod compress;
mod consensus;
mod correct;
mod deep;
pub mod differences;
mod figures;
pub mod graph;
pub mod layout;
pub mod overlaps;
pub mod places;
pub mod purge;
pub mod seeds;
pub mod spell;
mod survey;
#[cfg(test)]
mod tests;
pub mod tiles;
pub mod tokens;

pub use self::bases::Bases;
pub use self::compare::{Match, matches};
pub use self::figures::{END_BASES, Figures, begins_with_telomere};
pub use self::seeds::Depth;
pub use self::survey::{HEADER_K, NO_CONTIGS, TooNoisy, is_alternate, shared_per_mille, total_count};
pub use self::tokens::{Cut, Cutter, Token, flipped, span};

/// The rounds of correction. Short seeds survive the errors of uncorrected reads, and long ones tell more repeats apart.
pub const ROUNDS: [Round; 2] =
    [Round { seed_len: 4, thinning: Thinning::BySpanning }, Round { seed_len: 12, thinning: Thinning::ByCounts }];
/// The round that finds the overlaps.
pub const OVERLAPPING: Round = Round { seed_len: 8, thinning: Thinning::Never };
/// A read with fewer tokens is not used.
pub const FEWEST_TOKENS: usize = 8;
/// So many distinct reads can be assembled.
pub const MOST_READS: u64 = 1 << 31;
/// The compressed bases in a hundred bases of a genome.
const COMPRESSED_PERCENT: u64 = 70;

/// How the reads find their partners once.
#[derive(Clone, Copy, Debug, serde::Serialize)]
pub struct Round {
    /// The tokens in a seed.
    pub seed_len: usize,
    /// How it thins deep molecules.
    pub thinning: Thinning,
}

/// How a read is known to be of a deep molecule. A sample that is too deep as a whole is thinned by either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum Thinning {
    /// The partners of its hot seeds span it.
    BySpanning,
    /// It has no seed of under two or three copies.
    ByCounts,
    /// No read is left out, since the graph needs every read that another overlaps.
    Never,
}

impl Round {
    /// The weight that a read with these seeds has from now on, unless thinning removes it.
    pub fn weight(self, read: &Read, counted: &[seeds::Counted], depth: Depth) -> Option<u32> {
        Some(deep::thinned_by_counts((read.id, read.weight), counted, self, depth)).filter(|&weight| weight > 0)
    }
}

/// The position of a read among the distinct ones that are used, in the order of their [hashes](Bases::hash) and then their tokens.
pub type ReadId = u32;

/// A read, as the rounds pass it on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Read {
    /// Its id.
    pub id: ReadId,
    /// The number of reads that it stands for: itself, any with the same bases, and those that thinning has removed.
    pub weight: u32,
    /// The compressed bases that correction has cut off before its first token.
    pub skipped: u32,
    /// Its tokens.
    pub tokens: Vec<Token>,
}

impl Read {
    /// Whether it is used any further.
    pub fn is_usable(&self) -> bool {
        self.tokens.len() >= FEWEST_TOKENS && self.weight > 0
    }
}

/// One strand of a read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Vertex(pub u32);

impl Vertex {
    /// The read as it was given, or its other strand.
    #[inline]
    pub fn new(read: ReadId, is_reversed: bool) -> Self {
        Self(2 * read + u32::from(is_reversed))
    }

    /// The read.
    #[inline]
    pub fn read(self) -> ReadId {
        self.0 / 2
    }

    /// Whether it is the other strand than was given.
    #[inline]
    pub fn is_reversed(self) -> bool {
        self.0 & 1 == 1
    }

    /// The opposite strand.
    #[inline]
    pub fn flipped(self) -> Self {
        Self(self.0 ^ 1)
    }

    /// Its position in a list that has both strands of each read.
    #[inline]
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// The least of some values below which lies some percentage of their weights, or 0 if there are none.
fn quantile(mut weighted: Vec<(i64, usize)>, percent: usize) -> i64 {
    weighted.sort_unstable();
    let mut left = percent * weighted.iter().map(|it| it.1).sum::<usize>() / 100;
    let is_reached = |&(_, weight): &(i64, usize)| left.checked_sub(weight).inspect(|&rest| left = rest).is_none();
    weighted.into_iter().find(is_reached).map_or(0, |it| it.0)
}
