//! Joins the contigs of the short reads by a few long reads. [`thresh_rules::long_reads`] has the rules and explains the words.
//! This crate moves the data, and [`join`] lists the steps.
//!
//! | Module | Who does the work | What travels |
//! |---|---|---|
//! | `anchors` | The owner of each seed's hash | 16 bytes for every twelfth base of the contigs, the deep unitigs and the reads, and as many back for each hit |
//! | `placing` | The node that holds each read, and the owner of each contig | A few words for each chain, there and back |
//! | `joins` | The same | A few words for each placement, and a bit for each piece |
//! | `gaps` | The owner of each gap | The parts of the reads that lie in it, and the ends of its two pieces |
//! | `polish` | The owner of each tile's seed | 32 bytes for each tile, and 80 for each seed of a gap |
//! | `spell` | The owner of each chain of pieces | Each piece and each fill once |
//!
//! Every function that takes a [`Team`] is collective. All that grows with the input is in the node's pool, but for the bit that
//! says whether a piece is set aside. Deep contigs have no anchors, so an organelle draws no reads to its node. Nothing is saved:
//! after a fault, the stage is done again from the contigs.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod anchors;
mod bases;
mod gaps;
mod joins;
mod placing;
mod polish;
mod reads;
mod segments;
mod spell;

use thresh_exchange::{Result, Team};
use thresh_graph::{Contigs, StoredContigs, UnitigGraph};
use thresh_pairs::Total;
use thresh_rules::Options;
use thresh_rules::long_reads::Survey;
use thresh_rules::long_reads::spelling::Figures;
use thresh_rules::long_reads::tiles::Tiling;
use thresh_rules::pairs::PairRules;

use crate::joins::{Joins, Pieces};
pub use crate::reads::Collector;
use crate::reads::ReadLists;

/// All that the reads show of one chunk of the contigs is in memory together. So beyond this depth the chunks get smaller.
const DEPTH_OF_FULL_CHUNKS: u64 = 32;

/// What the long reads have made of the contigs.
pub struct Joined {
    /// This node's share of the new ones.
    pub lists: Vec<StoredContigs>,
    /// What the reads of all nodes have shown.
    pub survey: Survey,
    /// What they have done.
    pub figures: Figures,
    /// What must have been conserved.
    pub totals: Vec<Total>,
}

/// Joins the contigs in the `lists` of all nodes. If the survey finds that the reads cannot be used, the contigs stay as they were.
pub fn join(
    team: &Team,
    graph: &UnitigGraph,
    rules: &PairRules,
    options: &Options,
    lists: Vec<StoredContigs>,
    reads: Vec<Collector>,
) -> Result<Joined> {
    let total = |what, [expected, found]: [u64; 2]| Total { what, expected, found };
    let reads = ReadLists::new(team, reads)?;
    let (contigs, checksums) = Contigs::sorted(team, rules.k, lists, reads.team_words / DEPTH_OF_FULL_CHUNKS)?;
    let mut totals = vec![total("the contigs in which long reads are placed", checksums)];
    let found = anchors::look_up(team, graph, rules, &contigs, &reads)?;
    let (placements, [of_chains, mut own]) = placing::place(team, &contigs, &reads, &found)?;
    let (pieces, passages) = Pieces::cut(team, &contigs, found.anchors, placements, &reads, &mut own)?;
    let survey = Survey::new(rules).merge(of_chains).merge(team.all_reduce(own, Survey::merge)?);
    if survey.verdict().is_err() {
        let lists = spell::unchanged(team, &contigs, options)?;
        return Ok(Joined { lists, survey, figures: Figures::default(), totals });
    }
    let joins = Joins::choose(team, rules, &pieces, passages)?;
    let drafts = gaps::draft(team, &pieces, &joins, reads)?;
    let drafts = polish::polish(team, graph, Tiling::new(rules.k, &survey), drafts)?;
    let (lists, figures, checksums) = spell::spell(team, options, &pieces, &joins, drafts)?;
    totals.push(total("the pieces and the fills in the contigs", checksums));
    Ok(Joined { lists, survey, figures, totals })
}
