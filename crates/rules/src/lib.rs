//! Defines what an assembly is: its options, its canonical form, the rules of each step and the file formats.
//!
//! The cluster and the single-machine reference share these definitions and the parser, and nothing else.
//!
//! # Unitigs
//!
//! The first k-1 bases of a k-mer and its last k-1 bases are its *junctions*, where it meets other k-mers. A junction
//! and its reverse complement are the same junction. A unitig runs through a junction if exactly one k-mer of the graph
//! enters it, exactly one leaves it, and it is not its own reverse complement.
//!
//! # Canonical form
//!
//! - A unitig, contig, alternate or scaffold is written on the strand whose first k-mer has the lesser [`sort_key`]. If
//!   both strands begin with the same k-mer, it is written on the strand that comes first alphabetically.
//! - A unitig that is a cycle of n k-mers is written as n + k - 1 letters. It starts with the k-mer that has the least
//!   [`sort_key`] among all of its k-mers on both strands. A circle that [`pairs`] have closed is cut where they say.
//! - Unitigs are sorted by the [`sort_key`] of their first k-mer, and numbered from 0. That number is the id of a unitig
//!   in its graph, and its name under [`Options::unitigs`].
//! - Contigs are sorted longest first, then by that key, and then alphabetically. So are the scaffolds, and the
//!   alternates, whose first [bases](alternates::KEY_BASES) stand in for their first k-mer. Each is [named](format::Names) by its position in that order.
//! - Of contigs that are equal, only the one with the greatest total count is written, and likewise of alternates. A contig
//!   or an alternate that a longer contig holds letter for letter, on either strand, is not written, unless it is a contig
//!   of fewer than [`LEAST_HELD_KMERS`] k-mers.
//!
//! No k-mer is in two unitigs or twice in one, so the ties above can only occur among sequences that are longer paths.
//! The sort key begins with a hash, so equal ranges of keys hold equal shares of any graph, and nodes can sort
//! without sampling.
//!
//! # The assembly
//!
//! The input has single reads, *ordinary pairs*, and libraries that the user has given as [mate pairs](pairs::mate_pairs).
//! The two ends of a longer single read count as an ordinary pair. See [`library`].
//! Steps 1 to 3 use the reads of all of these. Any [long reads](long_reads) take part only at the end of step 4.
//!
//! 1. **Trim.** The reads are [trimmed](trim), if [`Options::trim`] is set. No later step sees what was cut off.
//! 2. **Guess.** A [sample](Sampling) of their k-mers gives a [`Guess`] of the depth of one copy, unless it has no peak.
//!    [`Series::choose`] then chooses each k and solid threshold that the options leave open. It gives one series for
//!    single reads and, if there are ordinary pairs, another for use with those.
//! 3. **Build the graph.** Each k of the series has one *round*, as described below. The last leaves a cleaned graph of
//!    unitigs. Their depths [check](Check) the guess. If they refute it, the graph is built once more, by the
//!    [corrected](Series::corrected) rounds.
//! 4. **Join.** The ordinary pairs join those unitigs into contigs, as [`pairs`] describes. Where alleles are
//!    [collapsed](Haplotypes), those of a simple bubble are merged first, and those that joining sets aside
//!    become the [`alternates`]. If there are no ordinary pairs, the unitigs are the contigs.
//!    - If the contigs show that many of the ordinary pairs are [mate pairs or Hi-C](pairs::distant), they are joined
//!      once more from the same graph. The distant pairs take no part in that, nor in step 5.
//!    - If the pairs turn out to be [unusable](pairs::Unusable), step 3 is done again with the series for single reads,
//!      and the unitigs are the contigs.
//!    - Long reads then cut and join those contigs.
//!    - Every k-mer that a round has kept, and that no contig holds, becomes part of an [alternate](alternates).
//! 5. **Scaffold.** The pairs that were used in step 4, and any libraries of mate pairs, order the contigs into
//!    [scaffolds](pairs::scaffolds). If there are neither, no scaffolds are written.
//!
//! With [`Options::unitigs`], no sample is taken, steps 4 and 5 are left out, and the unitigs themselves are written. The
//! command line then turns trimming off too. The modules [`format`](mod@format), [`table`] and [`agp`] define the text of
//! the files.
//!
//! # A round
//!
//! With [`Options::unitigs`], steps 4 to 6 of a round are left out.
//!
//! 1. **Count** the k-mers of the reads. The round's [`Rules`] follow from their spectrum and from the
//!    [`RoundSpec`]. A k-mer is *solid* if its count is at least [`Rules::min_count`].
//! 2. **Carry.** Every k-mer of the unitigs that the previous round [passes on](Carrying) is marked as *carried*,
//!    or every k-mer of what the [`piles`] spell.
//!    Unitigs are read as they would be written, so no k-mer spans the place where a cycle is cut open. The mark
//!    changes neither the count of a k-mer nor the spectrum.
//! 3. **Compact** the k-mers that are solid or carried into unitigs. These are the *graph*.
//! 4. **Rescue.** A walk starts at each end of each unitig, facing away from it. It asks [`Rules::rescue_step`] what to
//!    do there, and at each junction that it comes to. All walks see the graph of step 3, and do not see each other. If
//!    a walk ends in [`RescueStep::Bridge`], its k-mers are added to the graph with their counts. A k-mer that several
//!    walks find is added once. The graph is then compacted again. A bridge meets the graph only at the ends of
//!    unitigs, so this joins unitigs and never splits one.
//! 5. **Clean.** Remove all unitigs for which [`Rules::is_artifact`] holds, all at once, and compact the graph again.
//!    [`CAUTIOUS_PASSES`] and [`MOST_CLEANING_PASSES`] say how often this is done.
//! 6. **Filter.** Leave out each unitig for which [`Rules::is_left_out`] holds, all at once. The graph is not compacted
//!    afterwards. In the last round that includes the short ones, unless pairs are to join them.
//!
//! Of the unitigs that leave the graph, the [trusted](Rules::is_trusted) ones are set aside for the [`alternates`]. No rule of a
//! round depends on an order or a name, so there are no ties to settle.
//!
//! # An evaluation
//!
//! `thresh evaluate` makes no assembly. It counts the k-mers of the reads as they were given, at one k, and compares those
//! of any one or two assemblies with them. [`evaluation`] defines the figures and the files.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

pub mod agp;
pub mod alternates;
mod check;
pub mod chromosomes;
pub mod circles;
mod clean;
mod coverage;
mod depths;
mod ends;
pub mod evaluation;
pub mod format;
mod guess;
pub mod hifi;
pub mod library;
pub mod long_reads;
mod mate_lengths;
pub mod measure;
mod no_contigs;
mod options;
pub mod pairs;
mod peak;
pub mod piles;
mod rescue;
pub mod roles;
mod sample;
pub mod second_genome;
mod series;
pub mod table;
mod thresholds;
pub mod trim;
pub mod trusted;
pub mod warning;

use thresh_dna::Kmer;

pub use crate::check::{Check, Checked, UnitigDepths};
pub use crate::clean::{CAUTIOUS_PASSES, EndKind, MOST_CLEANING_PASSES};
pub use crate::coverage::{Carrying, Coverage};
pub use crate::ends::{UnitigEnd, UnitigId};
pub use crate::guess::{Guess, ReadFacts};
pub use crate::mate_lengths::MateLengths;
pub use crate::no_contigs::NoContigs;
pub use crate::options::{Haplotypes, Options};
pub use crate::peak::{LEAST_MIN_COUNT, SpectrumPeak};
pub use crate::rescue::{JunctionCounts, RESCUE_STEPS, RescueStep};
pub use crate::sample::{CENTRE_LENGTH, MOST_CENTRE_OCCURRENCES, Sampling};
pub use crate::series::Series;
pub use crate::thresholds::{RoundSpec, Rules};

/// Shorter contigs are not looked for in longer ones, because that would take an index of nearly every k-mer. At the
/// default least length of a contig there are none.
pub const LEAST_HELD_KMERS: usize = 64;

/// The key by which k-mers are compared to choose the strand and the order of sequences. The two strands of a k-mer
/// have different keys.
#[inline]
pub fn sort_key<const W: usize>(kmer: Kmer<W>) -> (u64, Kmer<W>) {
    (kmer.digest(), kmer)
}
