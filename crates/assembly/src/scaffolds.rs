//! The stage that orders the sorted contigs into scaffolds, and measures in them the lanes that are still in doubt.

use thresh_exchange::Result;
use thresh_graph::Sequences;
use thresh_pairs::{Batches, Joiner, Outcome};
use thresh_rules::library::GivenAs;
use thresh_rules::pairs::PairRules;

use crate::context::Context;
use crate::libraries::Libraries;
use crate::paired_batches::with_batches;
use crate::progress::Phase;
use crate::spelt::Draft;

/// Sequences that have their scaffolds, if there are any pairs for those. The figures are now those of all nodes.
pub(crate) struct Scaffolded<'a> {
    pub draft: Draft<Sequences>,
    pub libraries: Libraries<'a>,
}

/// Orders the contigs by the pairs that have joined them, and by any mate pairs. The whole team must call this.
pub(crate) fn by_pairs<'a>(
    context: &Context<'a>,
    rules: &PairRules,
    joiner: &Joiner,
    mut draft: Draft<Sequences>,
) -> Result<Scaffolded<'a>> {
    let mut libraries = Libraries::new(&context.reads, Some(joiner.lanes.clone()));
    let Outcome { libraries: measured, totals, figures } =
        joiner.scaffold(context.team, &mut draft.sequences, draft.figures)?;
    libraries.add(&context.reads_of(GivenAs::MatePairs).lanes, measured);
    context.verify_totals(&totals)?;
    context.verify("the k-mers in the contigs, with those left out,", figures.accounted_for, figures.in_graph)?;
    settle_doubts(context, rules, &draft.sequences, &mut libraries)?;
    Ok(Scaffolded { draft: Draft { figures, ..draft }, libraries })
}

/// Orders contigs that were made without pairs, if there are mate pairs. The whole team must call this.
pub(crate) fn by_mate_pairs<'a>(
    context: &Context<'a>,
    k: usize,
    rules: &dyn Fn() -> Result<PairRules>,
    mut draft: Draft<Sequences>,
) -> Result<Scaffolded<'a>> {
    let (mut libraries, lanes) = (Libraries::new(&context.reads, None), context.reads_of(GivenAs::MatePairs).lanes);
    if !lanes.is_empty() || !libraries.in_doubt(false).is_empty() {
        context.enter(k, Phase::SPELL);
        let (team, rules) = (context.team, rules()?);
        if !lanes.is_empty() {
            let scaffold =
                |batches: &Batches| thresh_pairs::scaffold_by_mate_pairs(team, &rules, batches, &mut draft.sequences);
            let outcome = with_batches(context, k, &lanes, scaffold)?;
            context.verify_totals(&outcome.totals)?;
            libraries.add(&lanes, outcome.libraries);
        }
        settle_doubts(context, &rules, &draft.sequences, &mut libraries)?;
    }
    Ok(Scaffolded { draft, libraries })
}

/// Measures the lanes in the contigs of which the anchors have not shown what they are.
fn settle_doubts(context: &Context, rules: &PairRules, sequences: &Sequences, libraries: &mut Libraries) -> Result<()> {
    /// Each has several histograms on every thread, which are not in the pool.
    const LANES_AT_ONCE: usize = 48;
    let measure =
        |batches: &Batches| thresh_pairs::measure_in_contigs(context.team, rules, batches, &sequences.contigs);
    // This pass is not saved, so a team that may not last for it does without the finer medians.
    for lanes in libraries.in_doubt(!context.tuning.is_under_churn).chunks(LANES_AT_ONCE) {
        libraries.add(lanes, with_batches(context, rules.k, lanes, measure)?);
    }
    Ok(())
}
