//! Joins the unitigs of the distributed graph into contigs and scaffolds by the read pairs. [`thresh_rules::pairs`] has
//! the rules, and explains the words *anchor*, *extension*, *path* and *connection*. This crate moves the data, and
//! [`contigs`] lists the steps.
//!
//! | Stage | Step | Who does the work | What travels |
//! |---|---|---|---|
//! | `placing` | `AnchorIndex::build` | The owner of each k-mer's fingerprint | 8 to 10 bytes for every third k-mer near an end of an anchor |
//! | | `PlacedReads::place` | The same owners | 4 bytes there and up to 8 back, for one or two k-mers of each read |
//! | | `measure_inserts` | The owner of each anchor | 24 bytes for each mate that is shorter than k |
//! | `evidence` | `Recruiter` | The node that holds each batch | About one read for each pair, to its anchor's owner |
//! | | `Evidence::extend` | The owner of each anchor | About every 18th k-mer of each extension, to be looked up |
//! | | `Evidence::extend_again` | The same owners | The reads of the few anchors behind an open end |
//! | `layout` | `Layout::of` | The same owners | Connections between anchors |
//! | | `Layout::join` | The same owners | The routes beyond the ends, if alleles are collapsed, and an offer for each end |
//! | | `Joins::close_loops` | The owner of each repeat | The open ends that run into one of two copies |
//! | | `Joins::spell` | The owner of each chain | Each anchor once |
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
pub mod chains;
mod distant;
mod end_lists;
mod evidence;
mod layout;
mod packed;
mod placing;
mod scaffolds;
mod setting;
mod totals;
mod waypoints;

use std::cell::OnceCell;

use thresh_exchange::{Result, Team};
use thresh_graph::{Contigs, Sequences, StoredContigs, UnitigGraph};
use thresh_rules::pairs::distant::DistantPairs;
use thresh_rules::pairs::{Inserts, MOST_LATER_EXTENSIONS, PairRules, Unusable};

use crate::distant::Distant;
use crate::evidence::{Evidence, ExtensionMemo, Pass, Recruiter};
pub use crate::evidence::{PassStore, Passes, SavedPasses};
pub use crate::layout::Figures;
use crate::layout::{Layout, OpenEnds};
pub use crate::placing::{Batches, LaneSamples, LaneShare, MateLibraries, PlacementMemo};
use crate::placing::{IndexMemo, LazyIndex, PlacedMatePairs, PlacedReads, measure_inserts};
use crate::setting::Setting;
pub use crate::totals::Total;
use crate::totals::Totals;
pub use crate::waypoints::Waypoints;

/// A team under churn places its reads in so many portions.
const PORTIONS_UNDER_CHURN: usize = 3;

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

/// What the pairs have made of a graph.
pub struct Joined {
    /// This node's share of the contigs, the alternates and the scaffolds.
    pub sequences: Sequences,
    /// The inserts, as measured in the graph.
    pub inserts: Inserts,
    /// The libraries of mate pairs, as measured in the contigs.
    pub mate_libraries: MateLibraries,
    /// The ordinary pairs that were found to lie far apart, if they were left out.
    pub distant: Option<DistantPairs>,
    /// The inserts of each lane, those pairs included.
    pub lanes: LaneSamples,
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

/// What the caller does between the steps.
pub struct Hooks<'a> {
    /// Is told of each step as it begins.
    pub announce: &'a dyn Fn(Step),
    /// Keeps the placements and the contigs.
    pub waypoints: &'a dyn Waypoints,
    /// Makes the sequences of the contigs and the alternates that were spelt, as [`Sequences::of_lists`] does. It may make other
    /// contigs of them first, which the scaffolds then consist of.
    pub finish: &'a dyn Fn(Vec<StoredContigs>, Vec<StoredContigs>) -> Result<Sequences>,
}

/// Joins the unitigs of a graph into contigs, or says why the pairs cannot be used. If the team is interrupted,
/// each node should pass the same `memo` and `stores` to the next attempt. If many of the pairs lie far apart, the
/// unitigs are joined again without those, and each join has its own store.
pub fn contigs<const W: usize>(
    team: &Team,
    graph: &UnitigGraph,
    rules: &PairRules,
    batches: &Batches,
    memo: &Memo,
    stores: [&dyn PassStore; 2],
    hooks: &Hooks,
) -> Result<Result<Joined, Unusable>> {
    let first = match join::<W>(team, graph, rules, batches, memo, stores[0], hooks)? {
        Ok(first) if first.inserts.may_have_distant_pairs() || batches.looks_ligated => first,
        other => return Ok(other),
    };
    let Some(distant) = Distant::find(team, rules, batches, &first.sequences.contigs)? else { return Ok(Ok(first)) };
    let Joined { lanes, mut totals, sequences, .. } = first;
    drop(sequences);
    let batches = Batches { get: &|number| distant.hide(number, (batches.get)(number)?), may_move: false, ..*batches };
    let hooks = &Hooks { waypoints: &(), ..*hooks };
    let second = join::<W>(team, graph, rules, &batches, &Memo::default(), stores[1], hooks)?;
    Ok(second.map(|second| {
        totals.extend(&second.totals);
        Joined { distant: Some(distant.counts), lanes, totals, ..second }
    }))
}

fn join<const W: usize>(
    team: &Team,
    graph: &UnitigGraph,
    rules: &PairRules,
    batches: &Batches,
    memo: &Memo,
    store: &dyn PassStore,
    Hooks { announce, waypoints, finish }: &Hooks,
) -> Result<Result<Joined, Unusable>> {
    let totals = &Totals::default();
    let (index, portions) = (
        LazyIndex::new(graph, rules, totals, &memo.index),
        if store.is_under_churn() { PORTIONS_UNDER_CHURN } else { 1 },
    );
    // A team that knows the inserts needs the placements only to recruit, and for the scaffolds.
    let known = OnceCell::new();
    let placed = &|| {
        if known.get().is_none() {
            waypoints.restore_placements()?;
            _ = known.set(PlacedReads::place::<W>(team, &index, batches, &memo.placements, portions)?);
        }
        Ok(known.get().expect("it has been set"))
    };
    let (sample, lanes) = match waypoints.inserts() {
        Some(saved) => saved,
        None => {
            let measured = measure_inserts(team, graph, placed()?, batches)?;
            waypoints.save_placements(&Vec::from_iter(placed()?.batches.iter().map(|it| it.0)), &measured)?;
            measured
        }
    };
    let inserts = match sample.inserts() {
        Ok(inserts) => inserts,
        Err(unusable) => return Ok(Err(unusable)),
    };

    let setting = Setting { graph, rules, inserts: &inserts, totals };
    let (mut sequences, figures) = match waypoints.contigs()? {
        Some((sequences, figures)) => (sequences, if team.rank() == 0 { figures } else { Figures::default() }),
        None => {
            announce(Step::Recruit);
            let layout = extend::<W>(
                team,
                setting,
                &index,
                Recruiter::new(setting, &|| placed(), batches),
                memo,
                store,
                announce,
            )?;
            // A later team needs the index for the scaffolds, to place the batches of a lost node. Mate pairs need its room.
            if team.pool().is_short() || !batches.mate_libraries.is_empty() {
                index.free();
            }
            let joins = layout.join(team)?;

            announce(Step::Spell);
            let ([contigs, alternates], figures) = joins.spell(team)?;
            let sequences = finish(contigs, alternates)?;
            waypoints.save_contigs(&sequences, &|| totals.of_team(team, figures))?;
            (sequences, figures)
        }
    };
    let mate_libraries = scaffolds::add(team, rules, Some((setting, placed()?)), batches, &mut sequences, totals)?;
    let (totals, figures) = totals.of_team(team, figures)?;
    Ok(Ok(Joined { sequences, figures, totals, inserts, mate_libraries, distant: None, lanes }))
}

/// Runs the passes of extension that are not in the `store`, and connects the anchors by all of them.
fn extend<'a, const W: usize>(
    team: &Team,
    setting: Setting<'a>,
    index: &LazyIndex,
    mut recruiter: Recruiter,
    memo: &Memo,
    store: &dyn PassStore,
    announce: &dyn Fn(Step),
) -> Result<Layout<'a>> {
    let (mut evidence, on_recruited) = (Evidence::new(team, setting)?, || announce(Step::Extend));
    let (first, pass) = (store.find(Passes::First)?, |number| Pass { number, index, store });
    let is_restored = first.is_some();
    let changes = if let Some(saved) = first {
        evidence.restore(team, saved).inspect(|_| on_recruited())?
    } else if let Some(saved) = store.find(Passes::WithoutPaths(0))? {
        on_recruited();
        evidence.finish_pass::<W>(team, index, saved)?
    } else {
        evidence.extend::<W>(team, pass(0), &mut recruiter, &memo.first_extensions, on_recruited)?
    };
    if !is_restored {
        evidence.save(store, Passes::First, 0)?;
    }
    let (mut layout, mut before, mut done) = (Layout::of(team, evidence, changes)?, None, 0);
    let later = (1..=MOST_LATER_EXTENSIONS).map(Passes::SomeLater).chain([Passes::Later]);
    for passes in later.rev().filter(|_| is_restored) {
        let Some(saved) = store.find(passes)? else { continue };
        (before, done) = (Some(OpenEnds::restored(saved.open)), passes.number() / 2);
        let changes = layout.evidence.restore(team, saved)?;
        layout.renew(team, changes)?;
        if passes == Passes::Later {
            return Ok(layout);
        }
        break;
    }
    for number in done + 1..=MOST_LATER_EXTENSIONS {
        let (open, changes) = if let Some(saved) = store.find(Passes::WithoutPaths(number))? {
            (OpenEnds::restored(saved.open), layout.evidence.finish_pass::<W>(team, index, saved)?)
        } else if let Some((open, requests)) = layout.requests_of_open_ends(team, before)? {
            (open, layout.evidence.extend_again::<W>(team, pass(number), &recruiter, requests, open.count)?)
        } else {
            break;
        };
        if store.is_under_churn() {
            layout.evidence.save(store, Passes::SomeLater(number), open.count)?;
        }
        layout.renew(team, changes)?;
        before = Some(open);
    }
    layout.evidence.save(store, Passes::Later, 0)?;
    Ok(layout)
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

/// Measures the lanes in [`Batches::mate_libraries`] in some contigs, and makes no use of them.
pub fn measure_in_contigs(
    team: &Team,
    rules: &PairRules,
    batches: &Batches,
    contigs: &Contigs,
) -> Result<MateLibraries> {
    Ok(PlacedMatePairs::place(team, rules, batches, contigs, &Totals::default())?.into_libraries())
}
