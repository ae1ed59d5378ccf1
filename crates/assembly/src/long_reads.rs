//! The stage that joins the contigs by long reads.
//!
//! [`thresh_rules::long_reads`] describes the steps, and [`thresh_long_reads`] carries them out.

use thresh_exchange::Result;
use thresh_graph::UnitigGraph;
use thresh_long_reads::{Collector, Joined};
use thresh_reads::Batch;
use thresh_report::{Library, LongReadUse, UsedFor};
use thresh_rules::library::{GivenAs, Kind};
use thresh_rules::long_reads::Survey;
use thresh_rules::long_reads::spelling::Figures;
use thresh_rules::pairs::PairRules;
use thresh_rules::warning::Code;

use crate::context::Context;
use crate::contigs::Statistics;
use crate::count::revise_shares;
use crate::drafts::{Draft, Spelt};
use crate::progress::Phase;

/// The long reads are placed, and the gaps that they span are filled.
const SPAN: Phase = Phase::named("span");

/// What the long reads have shown and done.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Outcome(Survey, Figures);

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

impl Outcome {
    /// Adds the long reads to the figures, and warns if they could not be used.
    pub fn record(self, context: &Context, statistics: &mut Statistics) {
        let (Self(survey, figures), long) = (self, context.reads_of(GivenAs::LongReads));
        let [reads, bases] = long.totals();
        statistics.libraries.push(Library {
            kind: Kind::Long,
            used_for: if survey.verdict().is_ok() { UsedFor::Contigs } else { UsedFor::Nothing },
            lanes: long.lanes.iter().map(|&lane| context.reads.lanes[lane].files.clone()).collect(),
            reads,
            bases,
            read_lengths: vec![(bases + reads / 2) / reads],
            inserts: None,
        });
        statistics.long_reads = Some(LongReadUse::new(reads, bases, &survey, figures));
        statistics.warnings.extend(Code::UnusedLongReads.if_any(survey.verdict().err()));
    }
}
