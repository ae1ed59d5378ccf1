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
//! - A linear contig is written on the strand whose first k-mer has the lesser [`sort_key`].
//! - A cycle of n k-mers is written as n + k - 1 letters, starting with the k-mer of least [`sort_key`] among all of its
//!   k-mers on both strands.
//! - Contigs are sorted by the [`sort_key`] of their first k-mer, and named 0, 1, 2 and so on. Sort keys are hashes, so equal
//!   ranges of them hold equal shares of any assembly, and nodes can sort without sampling.
//!
//! # Contigs
//!
//! An assembly is one *round* for each k: first [`Options::first_k`], then [`Options::later_ks`], which is known once
//! the first spectrum is. A round goes as follows. With [`Options::unitigs`], steps 4, 5 and the filter of 6 are left
//! out.
//!
//! 1. **Count** the k-mers of the reads. The round's [`Rules`] follow from their spectrum.
//! 2. **Carry.** Every k-mer of every contig of the previous round, however short, is flagged as *carried*. Contigs
//!    are read as they would be written, so no k-mer goes round a cycle's cut. Flags change no count and no spectrum.
//! 3. **Compact** the *graph*, the k-mers that are solid or carried, into unitigs.
//! 4. **Rescue.** A walk starts at the junction at each end of each unitig, facing away from it, and asks
//!    [`Rules::step`] what to do there and at each junction that it comes to. All walks see the graph of step 3, and
//!    not each other. The k-mers of those that end in [`RescueStep::Bridge`] join the graph with their counts, each once,
//!    though several walks may find it. Then compact again. A bridge meets the graph only at the ends of unitigs, so
//!    this joins unitigs and never splits one.
//! 5. **Clean**, [`CLEANING_PASSES`] times: remove, all at once, the unitigs that are [`Rules::could_be_error`] and of
//!    which neither end [`Coverage::is_held`]; then compact again. That one rule removes tips, the weak sides of
//!    bubbles, false connections and islands.
//! 6. The unitigs that remain are the round's contigs. **Write** those of the last round that pass
//!    [`Rules::is_long_enough`] and of which neither end [`Rules::is_likely_error`], in canonical form, with links only among
//!    them. Ends are judged among all of the contigs, written or not.
//!
//! No rule depends on a strand, an order or a name, so there are no ties to settle. A unitig with credible coverage is
//! never removed, whatever its neighbours' coverage: that keeps the subgenomes of a polyploid apart.

mod clean;
pub mod format;
mod rescue;
mod series;
mod thresholds;

use serde::{Deserialize, Serialize};
use thresh_dna::Kmer;

pub use crate::clean::{CLEANING_PASSES, Coverage};
pub use crate::rescue::{JunctionCounts, RESCUE_STEPS, RescueStep};
pub use crate::thresholds::{LEAST_MIN_COUNT, Rules};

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
pub fn sort_key<const W: usize>(kmer: Kmer<W>) -> (u64, Kmer<W>) {
    (kmer.digest(), kmer)
}
