//! The rules by which a few long reads join the contigs of the short ones. No read is aligned to a contig.
//!
//! [`LongReads`] says which reads these are. They are neither trimmed nor counted.
//!
//! 1. **Place.** The *anchors* are the [sampled](seeds::anchors) 31-mers that occur once in all contigs, and in one that
//!    [may be joined](may_be_joined), but in no unitig that [may have several copies](may_have_copies).
//!    The anchors that a read hits make [chains](placing::chains). A chain
//!    [places](placing::place) the read if it has a fair share of the anchors that it should have. The read *strays* where it goes
//!    on beside anchors that it misses, as a chimera does, or a true read at a misjoin.
//! 2. **Survey.** The chains show how many errors the reads have, and whether they [can be used](Survey::verdict) at all.
//! 3. **Cut** each contig into [pieces](pieces::cut) where reads stray from it and none or too few go through. Most stay whole.
//! 4. **Join.** Each end of a piece sees where its reads [lead](joins::exits). Where they disagree, the pieces with few anchors
//!    are [set aside](joins::doubtful), in [`joins::ASIDE_ROUNDS`] rounds. Two ends are then joined if each
//!    [chooses](joins::choice) the other.
//! 5. **Fill** each gap with the [consensus](draft::Draft::new) of the reads that span it or reach into it, and of the two pieces.
//!    The join is undone if those reads [refute](draft::Draft::is_refuted) the one that spans it.
//! 6. **Polish** it by the [tiles], which are sampled k-mers of the short reads, in [`POLISHING_ROUNDS`] rounds. The bases that
//!    no tile then matches are written in lower case, and so are those of which the long reads were not sure.
//! 7. **[Spell](spelling)** each chain of joined pieces, from its lesser open end, and a circle from the first end of its least
//!    piece. A piece that is joined to nothing is [left out](Options::leaves_out_covered_pieces) if it lies in a gap that was
//!    filled. As always, the k-mers that no contig has become [alternates](crate::alternates).
//!
//! Contigs are named by their positions in the sorted order, before any is left out for being part of another. Pieces are numbered
//! in that order too. Their ends are numbered like those of unitigs. Bases take a byte each. Ties between reads are settled by
//! their bases, so nothing depends on their order.

mod align;
pub mod draft;
mod given;
pub mod joins;
pub mod pieces;
pub mod placing;
pub mod seeds;
pub mod spelling;
mod survey;
#[cfg(test)]
mod tests;
pub mod tiles;
mod votes;

pub use self::given::LongReads;
pub use self::survey::{Survey, Unused};
pub(crate) use self::votes::polished;
use crate::pairs::PairRules;
use crate::{Coverage, Haplotypes, Options};

/// Each round lets more tiles be found. Further ones would mend next to nothing.
pub const POLISHING_ROUNDS: usize = 3;
/// Chance hardly gives so many k-mers of two copies the depth of one and a half, but uneven coverage gives that to those of one.
const LEAST_SURE_KMERS: u64 = 2000;

/// Whether reads are placed in a contig. One of several copies would join places that lie far apart.
pub fn may_be_joined(rules: &PairRules, contig: Coverage, gc_bases: u64) -> bool {
    !rules.depth(rules.corrected(contig, gc_bases)).is_deep()
}

/// Whether the 31-mers of a unitig with this corrected coverage are no anchors. The contigs may well have one copy of a repeat and
/// lack the others, and the reads of all copies would then be placed there.
pub fn may_have_copies(rules: &PairRules, unitig: Coverage) -> bool {
    let depth = rules.depth(unitig);
    if unitig.kmers < LEAST_SURE_KMERS { depth.is_nearer_to_two_copies() } else { depth.is_deep() }
}

impl Options {
    /// The options of the steps that come before long reads. Those make long contigs of short ones, so the least length waits.
    pub fn before_long_reads(&self) -> Self {
        Self { min_contig_len: self.min_contig_len.min(Self::DEFAULT.min_contig_len), ..self.clone() }
    }

    /// Whether a piece that lies in a filled gap is left out. The gap may have the other allele.
    pub fn leaves_out_covered_pieces(&self) -> bool {
        self.haplotypes != Haplotypes::Keep
    }
}

/// The other strand of some bases.
pub fn reverse_complement(bases: &[u8]) -> Vec<u8> {
    bases.iter().rev().map(|base| base ^ 3).collect()
}
