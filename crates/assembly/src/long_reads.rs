//! The stage that joins the contigs by long reads.
//!
//! [`thresh_rules::long_reads`] describes the steps, and [`thresh_long_reads`] carries them out.

use thresh_exchange::Result;
use thresh_graph::UnitigGraph;
use thresh_long_reads::{Collector, Joined};
use thresh_reads::Batch;
use thresh_rules::library::GivenAs;
use thresh_rules::pairs::PairRules;

use crate::context::Context;
use crate::count::revise_shares;
use crate::progress::Phase;
use crate::spelt::{Draft, Outcome, Spelt};

/// The long reads are placed, and the gaps that they span are filled.
const SPAN: Phase = Phase::named("span");

/// The bases of the long reads for each thousand of the others.
pub(crate) fn per_mille(context: &Context) -> u64 {
    let [_, bases] = context.reads_of(GivenAs::LongReads).totals();
    (1000 * bases).div_ceil(context.reads.summary.bases.max(1))
}

/// Joins the contigs, if the job has long reads. The whole team must call this.
pub(crate) fn join(
    context: &Context,
    graph: &UnitigGraph,
    rules: &dyn Fn() -> Result<PairRules>,
    draft: Draft<Spelt>,
) -> Result<Draft<Spelt>> {
    let (team, reads) = (context.team, context.reads_of(GivenAs::LongReads));
    if reads.is_empty() {
        return Ok(draft);
    }
    let (Spelt { contigs, alternates, .. }, rules) = (draft.sequences, &rules()?);
    revise_shares(context)?;
    context.enter(rules.k, SPAN);
    let collect =
        |collector: &mut Collector, _, batch: &Batch| batch.packed_reads().try_for_each(|it| collector.add(team, it));
    let collectors = reads.scan(Collector::default, collect)?;
    let Joined { lists, survey, figures, totals } =
        thresh_long_reads::join(team, graph, rules, reads.source.options, contigs, collectors)?;
    context.verify_totals(&totals)?;
    let sequences = Spelt { contigs: lists, alternates, are_unitigs: false };
    Ok(Draft { sequences, figures: draft.figures, long_reads: Some(Outcome(survey, figures)) })
}
