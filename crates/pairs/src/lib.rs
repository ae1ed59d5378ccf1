//! Joins the unitigs of the distributed graph into contigs by the read pairs. [`thresh_rules::pairs`] has the rules, and
//! explains the words *anchor*, *extension*, *path* and *connection*. This crate moves the data, and
//! [`contigs`] lists the steps.
//!
//! | Step | Who does the work | What travels |
//! |---|---|---|
//! | [`survey`] | Every node, for its own unitigs | Histograms of depth |
//! | `AnchorIndex::build` | The owner of each k-mer's fingerprint | 16 bytes for every second k-mer near an end of an anchor |
//! | `PlacedReads::place` | The same owners | 16 bytes there and back, for two k-mers of each read |
//! | `PlacedReads::recruit` | The node that holds each batch | About one read for each pair, to its anchor's owner |
//! | `Anchors::extend` | The owner of each anchor | About every 14th k-mer of each extension, to be looked up |
//! | `Anchors::join` | The same owners | Connections between anchors |
//! | `Anchors::extend_open_ends` | The same owners | The reads of the few anchors behind an open end |
//! | `Anchors::spell` | The owner of each chain | Each anchor once |
//!
//! Every function that takes a [`Team`] is collective: all nodes must call it, in the same order.
//! No node holds more than its share of anything, and all that grows with the input is kept in the node's memory pool, one
//! bucket at a time. Repeats cost no more than other sequence: a batch asks for a frequent k-mer only once, short
//! repeats are not anchors, and a deep anchor is sent only a sample of its reads.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod anchors;
mod chains;
mod consensus;
mod extend;
mod index;
mod join;
mod memo;
mod place;
mod read;
mod spell;

use thresh_exchange::{Result, Team};
use thresh_graph::{Contigs, UnitigGraph};
use thresh_rules::pairs::{Library, PairRules, Unusable};

pub use crate::anchors::survey;
use crate::anchors::{Anchors, Setting};
use crate::index::AnchorIndex;
pub use crate::memo::Memo;
pub use crate::place::Batches;
use crate::place::PlacedReads;
pub use crate::spell::Figures;

/// What the pairs have made of a graph.
pub struct Joined {
    /// This node's share of the contigs.
    pub contigs: Contigs,
    /// The inserts, as measured in the graph.
    pub library: Library,
    /// The figures of all nodes together.
    pub figures: Figures,
}

/// The steps after the first, which are announced as they begin.
#[derive(Clone, Copy, Debug)]
pub enum Step {
    /// The reads are sent to the ends that recruit them.
    Recruit,
    /// The ends of the anchors are extended and joined.
    Extend,
    /// The chains of anchors are spelt out as contigs.
    Spell,
}

/// Joins the unitigs of a graph into contigs, or says why the pairs cannot be used. If the team is interrupted,
/// each node should pass the same `memo` to the next attempt.
pub fn contigs<const W: usize>(
    team: &Team,
    graph: &UnitigGraph,
    rules: &PairRules,
    batches: &Batches,
    memo: &Memo,
    announce: impl Fn(Step),
) -> Result<Result<Joined, Unusable>> {
    let index = AnchorIndex::<W>::build(team, graph, rules)?;
    let (placed, inserts) = PlacedReads::place(team, &index, rules, batches, memo)?;
    let library = match inserts.library() {
        Ok(library) => library,
        Err(unusable) => return Ok(Err(unusable)),
    };
    let setting = Setting { graph, rules, library: &library };
    announce(Step::Recruit);
    let recruits = placed.recruit(team, setting, batches)?;

    announce(Step::Extend);
    let mut anchors = Anchors::extend(team, setting, &index, &recruits, &memo.first_extensions)?;
    anchors.join(team)?;
    anchors.extend_open_ends(team, &index, recruits, &memo.second_extensions)?;
    drop(index);
    anchors.join(team)?;

    announce(Step::Spell);
    let (contigs, figures) = anchors.spell(team)?;
    Ok(Ok(Joined { contigs, library, figures }))
}
