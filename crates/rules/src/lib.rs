//! What an assembly is: its options, canonical form, cleaning rules and file formats.
//!
//! These definitions are all that the reference and the cluster share, besides the parser.
//!
//! # Unitigs
//!
//! K-mers meet at *junctions*, their first and last k-1 bases, taken on either strand. A unitig runs through a
//! junction if exactly one solid k-mer enters it, exactly one leaves it, and it is not its own reverse complement.
//!
//! # Canonical form
//!
//! - A linear contig is written on the strand whose first k-mer has the lesser [`rank`].
//! - A cycle of n k-mers is written as n + k - 1 letters, starting with the k-mer of least [`rank`] among all of its
//!   k-mers on both strands.
//! - Contigs are sorted by the [`rank`] of their first k-mer, and named 0, 1, 2 and so on. Ranks are hashes, so equal
//!   ranges of them hold equal shares of any assembly, and nodes can sort without sampling.

pub mod format;

use serde::{Deserialize, Serialize};
use thresh_dna::Kmer;

/// Everything that the result depends on, besides the reads.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Options {
    /// The k of each round, ascending. Empty means that it is chosen from the reads.
    pub ks: Vec<usize>,
    /// The least count of a solid k-mer. `None` means that it is chosen from the spectrum.
    pub min_count: Option<u64>,
    /// Write every maximal unitig, with no cleaning and no length filter.
    pub unitigs: bool,
    /// The least length of a contig that is written, unless `unitigs` is set.
    pub min_contig_len: usize,
    /// Write the graph as well.
    pub gfa: bool,
}

/// The place of a k-mer, on the given strand, in the order that makes output canonical.
#[inline]
pub fn rank<const W: usize>(kmer: Kmer<W>) -> (u64, Kmer<W>) {
    (kmer.digest(), kmer)
}
