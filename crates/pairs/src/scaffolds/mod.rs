//! The last stage: orders the sorted contigs into scaffolds, by the rules of [`thresh_rules::pairs::scaffolds`].
//!
//! Of the ordinary pairs, it needs only the positions that placing has found. Mate pairs are placed now, in the contigs.

mod gaps;
mod spans;
mod spell;

use thresh_exchange::{Result, Team, Urgency};
use thresh_graph::Sequences;
use thresh_rules::pairs::PairRules;
use thresh_rules::pairs::scaffolds::ScaffoldRules;

use self::gaps::Gaps;
use self::spans::{Ordinary, Spans};
use self::spell::Joined;
use crate::layout::Figures;
use crate::placing::{Batches, MateLibraries, PlacedMatePairs, PlacedReads};
use crate::setting::Setting;
use crate::totals::{Total, Totals};

/// What is known once the scaffolds have been added.
pub struct Outcome {
    /// The libraries of mate pairs, as measured in the contigs.
    pub libraries: MateLibraries,
    /// What all stages must have conserved. The contigs may be published only if each of these adds up.
    pub totals: Vec<Total>,
    /// The figures of all nodes together.
    pub figures: Figures,
}

/// Adds the scaffolds to the sequences. Each contig is in exactly one of those that all nodes then have. `ordinary` is
/// given if the contigs were joined by pairs.
pub(crate) fn add(
    team: &Team,
    rules: &PairRules,
    ordinary: Option<(Setting, &PlacedReads)>,
    batches: &Batches,
    sequences: &mut Sequences,
    (totals, figures): (&Totals, Figures),
) -> Result<Outcome> {
    let contigs = &sequences.contigs;
    let mate_pairs = PlacedMatePairs::place(team, rules, batches, contigs, totals)?;
    let usable = mate_pairs.libraries.iter().map(|library| library.as_ref().ok());
    let rules = ScaffoldRules::new(rules, ordinary.map(|(setting, _)| setting.inserts), usable);
    let ordinary = ordinary.map(|(setting, placed)| Ordinary { setting, placed, all_pairs: batches.all_pairs });
    let spans = Spans::gather(team, &rules, ordinary, &mate_pairs, contigs)?;
    let libraries = mate_pairs.into_libraries();
    let spell_longer = |sequences: &Sequences| {
        let (contigs, scaffolds) = (&sequences.contigs, sequences.scaffolds.as_ref());
        let carried = scaffolds.map(|it| spans.in_scaffolds(team, &rules, contigs.names(), it)).transpose()?;
        let parts = scaffolds.map_or(Joined::Contigs(contigs), Joined::Scaffolds);
        let gaps = Gaps::choose(team, &rules, parts.all().names(), carried.as_ref().unwrap_or(&spans))?;
        spell::scaffolds(team, &rules, parts, &gaps, &totals.scaffolded_contigs)
    };
    let mut longer = spell_longer(sequences)?;
    for _ in 1..rules.passes() {
        sequences.add_scaffolds(team, longer)?;
        longer = spell_longer(sequences)?;
    }
    // The copies of checkpoints must arrive before anything is published, and this is the last exchange that can wait for them.
    team.hurry(Urgency::Low);
    let (totals, figures) = totals.of_team_after(team, figures, || sequences.add_scaffolds(team, longer))?;
    Ok(Outcome { libraries, totals, figures })
}
