//! Joins the unitigs of the distributed graph into contigs and scaffolds by the read pairs. [`thresh_rules::pairs`] has
//! the rules, and explains the words *anchor*, *extension*, *path* and *connection*. This crate moves the data, and
//! [`Joiner`] lists the steps.
//!
//! | Stage | Step | Who does the work | What travels |
//! |---|---|---|---|
//! | `placing` | `LazyIndex::get` | The owner of each k-mer's fingerprint | 7 to 9 bytes for every third k-mer near an end of an anchor |
//! | | `PlacedReads::place` | The same owners | 4 bytes there and up to 8 back, for one or two k-mers of each read |
//! | | `measure_inserts` | The owner of each anchor | 24 bytes for each mate that is shorter than k |
//! | `evidence` | `Recruiter` | The node that holds each batch | About one read for each pair, to its anchor's owner |
//! | | `Evidence::extend` | The owner of each anchor | About every 18th k-mer of each extension, to be looked up |
//! | | `Evidence::extend_again` | The same owners | The reads of the few anchors behind an open end |
//! | `layout` | `Layout::of` | The same owners | Connections between anchors |
//! | | `Layout::join` | The same owners | The routes beyond the ends, if alleles are collapsed, and an offer for each end |
//! | | `Joins::join_overlaps` | The owner of each seed | Only in a mostly unique genome: the last bases of each open end, about 60 times |
//! | | `Joins::use_spans` | The owner of each anchor | Only there and in thin reads: 8 bytes for each end that a pair spans, 32 more near an open end, and the last bases of each open end |
//! | | `Joins::close_loops` | The owner of each repeat | The open ends that run into one of two copies |
//! | | `Joins::spell` | The owner of each chain | Each anchor once |
//! | `scaffolds` | `PlacedMatePairs::place` | The owner of each seed's fingerprint | Only if there are mate pairs: every third seed of the contigs, and two seeds of each read |
//! | | `scaffolds::add` | The owner of each anchor, and then of each contig | The pairs that lie in two anchors, without their bases; then each contig |
//!
//! Each stage imports only from those before it, and counts what goes in and what comes out: see [`Totals`].
//!
//! Every function that takes a [`Team`] is collective: all nodes must call it, in the same order. No node holds more
//! than its share of anything, and all that grows with the input is kept in the node's memory pool, one bucket at a
//! time. Repeats cost no more than other sequence: a task seldom asks twice about a frequent k-mer, short repeats are
//! not anchors, and a deep anchor is sent only a sample of its reads.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod bits;
pub mod chains;
mod distant;
mod end_lists;
mod evidence;
mod joiner;
mod layout;
mod packed;
mod placing;
mod scaffolds;
mod setting;
mod totals;
mod waypoints;

use thresh_exchange::{Result, Team};
use thresh_graph::{Contigs, Sequences};
use thresh_rules::pairs::PairRules;

pub use crate::distant::Distant;
use crate::evidence::ExtensionMemo;
pub use crate::evidence::{PassStore, Passes, SavedPasses};
pub use crate::joiner::{Input, Joiner, Step};
pub use crate::layout::Figures;
pub use crate::placing::{Batches, LaneSamples, LaneShare, MateLibraries, PlacementMemo};
use crate::placing::{IndexMemo, PlacedMatePairs};
pub use crate::scaffolds::Outcome;
pub use crate::totals::{Total, Totals};
pub use crate::waypoints::Waypoints;

/// What a node remembers of its work when the team changes, so that the loss of another node does not undo it. It may be
/// used only with one graph and one set of reads.
///
/// The two most costly steps give small results: where the reads of a batch lie, and the extension of an end. Both are
/// pure functions of the graph and the reads, and batch numbers and unitig ids do not depend on the team. So a new team
/// looks up only the batches, and recruits for and extends only the ends, that nobody remembers. Once a pass of
/// extension is complete it is in the [`PassStore`], and is not repeated at all. Nothing here is needed for a right
/// answer.
#[derive(Default)]
pub struct Memo {
    /// Where the reads of each batch lie.
    pub placements: PlacementMemo,
    /// Its tables of the index. If memory is short, they go after the last pass of extension.
    index: IndexMemo,
    /// The extensions by the reads of each end alone.
    first_extensions: ExtensionMemo,
}

/// Adds scaffolds to contigs that were made without pairs.
pub fn scaffold_by_mate_pairs(
    team: &Team,
    rules: &PairRules,
    batches: &Batches,
    sequences: &mut Sequences,
) -> Result<Outcome> {
    scaffolds::add(team, rules, None, batches, sequences, (&Totals::default(), Figures::default()))
}

/// Measures the lanes in [`Batches::mate_libraries`] in some contigs, and makes no use of them.
pub fn measure_in_contigs(
    team: &Team,
    rules: &PairRules,
    batches: &Batches,
    contigs: &Contigs,
) -> Result<MateLibraries> {
    Ok(PlacedMatePairs::place(team, rules, batches, contigs, &Totals::default())?.into_libraries())
}
