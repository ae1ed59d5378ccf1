//! The last stage: orders the sorted contigs into scaffolds, by the rules of [`thresh_rules::pairs::scaffolds`].
//!
//! It needs no index and no reads, but only the positions that placing has found.

mod gaps;
mod spans;
mod spell;

use thresh_exchange::{Result, Team};
use thresh_graph::{Contigs, StoredContigs};
use thresh_rules::pairs::scaffolds::ScaffoldRules;

use self::gaps::Gaps;
use crate::placing::{Batches, PlacedReads};
use crate::setting::Setting;

/// Spells the scaffolds. Each contig is in exactly one of those that all nodes give.
pub(crate) fn of(
    team: &Team,
    setting: Setting,
    placed: &PlacedReads,
    batches: &Batches,
    contigs: &Contigs,
) -> Result<Vec<StoredContigs>> {
    let rules = ScaffoldRules::new(setting.rules, setting.library);
    let spans = spans::gather(team, setting, &rules, (placed, batches.all_pairs), contigs)?;
    let gaps = Gaps::choose(team, &rules, contigs.names(), spans)?;
    spell::scaffolds(team, setting, contigs, &gaps)
}
