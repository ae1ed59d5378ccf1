//! Joins the unitigs of the distributed graph into contigs and scaffolds by the read pairs. [`thresh_rules::pairs`] has
//! the rules, and explains the words *anchor*, *extension*, *path* and *connection*. This crate moves the data, and
//! [`contigs`] lists the steps.
//!
//! | Stage | Step | Who does the work | What travels |
//! |---|---|---|---|
//! | `placing` | `AnchorIndex::build` | The owner of each k-mer's fingerprint | 8 to 10 bytes for every third k-mer near an end of an anchor |
//! | | `PlacedReads::place` | The same owners | 4 bytes there and up to 8 back, for one or two k-mers of each read |
//! | `evidence` | `Recruiter` | The node that holds each batch | About one read for each pair, to its anchor's owner |
//! | | `Evidence::extend` | The owner of each anchor | About every 18th k-mer of each extension, to be looked up |
//! | | `Evidence::extend_again` | The same owners | The reads of the few anchors behind an open end |
//! | `layout` | `Layout::of` | The same owners | Connections between anchors |
//! | | `Layout::close_loops` | The owner of each repeat | The open ends that run into one of two copies |
//! | | `Layout::spell` | The owner of each chain | Each anchor once |
//! | `scaffolds` | `PlacedMatePairs::place` | The owner of each seed's fingerprint | Only if there are mate pairs: every third seed of the contigs, and two seeds of each read |
//! | | `scaffolds::add` | The owner of each anchor, and then of each contig | The pairs that lie in two anchors, without their bases; then each contig |
//!
//! Each stage imports only from those before it, and counts what goes in and what comes out: see [`Joined::totals`].
//!
//! Every function that takes a [`Team`] is collective: all nodes must call it, in the same order. No node holds more
//! than its share of anything, and all that grows with the input is kept in the node's memory pool, one bucket at a
//! time. Repeats cost no more than other sequence: a task seldom asks twice about a frequent k-mer, short repeats are
//! not anchors, and a deep anchor is sent only a sample of its reads.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod bits;
mod chains;
mod distant;
mod evidence;
mod layout;
mod packed;
mod placing;
mod scaffolds;
mod setting;
mod totals;

use thresh_exchange::{Result, Team};
use thresh_graph::{Sequences, UnitigGraph};
use thresh_rules::pairs::{Library, MOST_LATER_EXTENSIONS, PairRules, Unusable, is_worth_extending_again};

use crate::distant::Distant;
use crate::evidence::{Evidence, ExtensionMemo, Recruiter};
pub use crate::evidence::{PassStore, SavedPass};
pub use crate::layout::Figures;
use crate::layout::Layout;
use crate::placing::{AnchorIndex, PlacedReads, PlacementMemo};
pub use crate::placing::{Batches, MateLibraries};
use crate::setting::Setting;
pub use crate::totals::Total;
use crate::totals::Totals;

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
    placements: PlacementMemo,
    /// The extensions by the reads of each end alone.
    first_extensions: ExtensionMemo,
}

/// What the pairs have made of a graph.
pub struct Joined {
    /// This node's share of the contigs, the alternates and the scaffolds.
    pub sequences: Sequences,
    /// The inserts, as measured in the graph.
    pub library: Library,
    /// The libraries of mate pairs, as measured in the contigs.
    pub mate_libraries: MateLibraries,
    /// The share of the ordinary pairs that were found to be mate pairs, and were not used.
    pub mate_pair_percent: Option<u64>,
    /// The lanes that look like mate pairs.
    pub lanes_of_mate_pairs: Vec<usize>,
    /// The figures of all nodes together.
    pub figures: Figures,
    /// What the stages must have conserved. The contigs may be published only if each of these adds up.
    pub totals: Vec<Total>,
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
/// each node should pass the same `memo` and `stores` to the next attempt. If there are mate pairs among the pairs, the
/// unitigs are joined again without those, and each join has its own store.
pub fn contigs<const W: usize>(
    team: &Team,
    graph: &UnitigGraph,
    rules: &PairRules,
    batches: &Batches,
    memo: &Memo,
    stores: [&dyn PassStore; 2],
    announce: impl Fn(Step),
) -> Result<Result<Joined, Unusable>> {
    let first = match join::<W>(team, graph, rules, batches, memo, stores[0], &announce)? {
        Ok(first) if first.library.may_hold_mate_pairs() => first,
        other => return Ok(other),
    };
    let Some(distant) = Distant::find(team, rules, batches, &first.sequences.contigs)? else { return Ok(Ok(first)) };
    let Joined { lanes_of_mate_pairs, mut totals, sequences, .. } = first;
    drop(sequences);
    let batches = Batches { get: &|number| distant.hide(number, (batches.get)(number)?), ..*batches };
    let second = join::<W>(team, graph, rules, &batches, &Memo::default(), stores[1], &announce)?;
    Ok(second.map(|second| {
        totals.extend(&second.totals);
        Joined { mate_pair_percent: Some(distant.percent), lanes_of_mate_pairs, totals, ..second }
    }))
}

fn join<const W: usize>(
    team: &Team,
    graph: &UnitigGraph,
    rules: &PairRules,
    batches: &Batches,
    memo: &Memo,
    store: &dyn PassStore,
    announce: &dyn Fn(Step),
) -> Result<Result<Joined, Unusable>> {
    let totals = &Totals::default();
    let index = AnchorIndex::build::<W>(team, graph, rules, totals)?;
    let (placed, inserts) = PlacedReads::place::<W>(team, &index, rules, batches, &memo.placements, totals)?;
    let lanes_of_mate_pairs = placed.lanes_of_mate_pairs.clone();
    let library = match inserts.library() {
        Ok(library) => library,
        Err(unusable) => return Ok(Err(unusable)),
    };

    announce(Step::Recruit);
    let setting = Setting { graph, rules, library: &library, totals };
    let mut recruiter = Recruiter::new(setting, &placed, batches);
    let evidence = match Evidence::restore(team, setting, store)? {
        Some(evidence) => {
            announce(Step::Extend);
            evidence
        }
        None => {
            let (memo, on_recruited) = (&memo.first_extensions, || announce(Step::Extend));
            let evidence = Evidence::extend::<W>(team, setting, &index, &mut recruiter, memo, on_recruited)?;
            evidence.save(store)?;
            evidence
        }
    };
    let mut layout = Layout::of(team, evidence)?;
    while layout.evidence.pass < MOST_LATER_EXTENSIONS {
        let open_ends = layout.open_ends(team)?;
        if layout.evidence.open_before.is_some_and(|before| !is_worth_extending_again(before, open_ends)) {
            break;
        }
        let requests = layout.requests_of_open_ends(team, open_ends)?;
        layout.evidence.extend_again::<W>(team, &index, &recruiter, requests, open_ends)?;
        layout.evidence.save(store)?;
        layout.renew(team)?;
    }
    drop((index, recruiter));

    announce(Step::Spell);
    let mut alternates = layout.alternates(team)?;
    alternates.extend(graph.variants(team)?);
    let (contigs, figures) = layout.spell(team)?;
    let mut sequences = Sequences::of_lists(team, rules.k, contigs, alternates)?;
    let mate_libraries = scaffolds::add(team, rules, Some((setting, &placed)), batches, &mut sequences, totals)?;
    let (totals, figures) = totals.of_team(team, figures)?;
    Ok(Ok(Joined { sequences, figures, totals, library, mate_libraries, mate_pair_percent: None, lanes_of_mate_pairs }))
}

/// Adds scaffolds to contigs that were made without pairs. Also gives what must have been conserved.
pub fn scaffold_by_mate_pairs(
    team: &Team,
    rules: &PairRules,
    batches: &Batches,
    sequences: &mut Sequences,
) -> Result<(MateLibraries, Vec<Total>)> {
    let totals = Totals::default();
    Ok((scaffolds::add(team, rules, None, batches, sequences, &totals)?, totals.of_team(team, 0)?.0))
}
