//! The stages that take contigs from their first spelling to [`Sequences`], whether or not pairs have joined them.

use thresh_exchange::Result;
use thresh_graph::Sequences;
use thresh_pairs::Figures;
use thresh_rules::pairs::PairRules;

use crate::context::Context;
use crate::contigs::{Assembly, Finished};
use crate::count::Revision;
use crate::long_reads;
use crate::scaffolds::{self, Scaffolded};
use crate::spelt::{Draft, Spelt};
use crate::stage::Stage;

/// Adds the stages that join spelt contigs further, and sort them. `rules` may take a step.
pub(crate) fn to_sequences<'a>(
    context: &'a Context,
    assembly: &'a Assembly,
    rules: &'a dyn Fn() -> Result<PairRules>,
    spelt: Stage<'a, Draft<Spelt>>,
) -> Stage<'a, Draft<Sequences>> {
    spelt.then("long reads", (), move |draft| long_reads::join(context, &assembly.graph, rules, draft)).then(
        "sort",
        (),
        move |draft| sort(context, assembly, draft),
    )
}

/// Takes the unitigs as the contigs, unless long reads join them. Mate pairs order them into scaffolds. The whole team must call this.
pub(crate) fn without_pairs(context: &Context, assembly: Assembly, key: u64) -> Result<Finished> {
    let (Context { team, options, reads, .. }, graph) = (context, &assembly.graph);
    let rules = || {
        let survey = graph.survey(team, assembly.rules.copy_tenths)?;
        Ok(survey.rules(options, graph.k(), |k| reads.summary.kmers(k)))
    };
    let unitigs = Stage::within(context, key, ()).then("unitigs", (), |()| {
        let contigs = Sequences::list_unitigs(team, graph)?;
        let sequences = Spelt { contigs, alternates: Vec::new(), are_unitigs: true };
        Ok(Draft { sequences, figures: Figures::default(), long_reads: None })
    });
    let scaffolded = to_sequences(context, &assembly, &rules, unitigs)
        .then("scaffolds", (), |draft| scaffolds::by_mate_pairs(context, graph.k(), &rules, draft))
        .run()?;
    finish(context, assembly, scaffolded)
}

/// Records what the libraries have been found to be and to do, and verifies the sequences.
pub(crate) fn finish(context: &Context, mut assembly: Assembly, scaffolded: Scaffolded) -> Result<Finished> {
    let Scaffolded { draft, libraries } = scaffolded;
    libraries.record(&mut assembly.statistics);
    draft.long_reads.inspect(|outcome| outcome.record(context, &mut assembly.statistics));
    assembly.finish(context, draft.sequences)
}

fn sort(context: &Context, assembly: &Assembly, draft: Draft<Spelt>) -> Result<Draft<Sequences>> {
    let Draft { sequences: Spelt { contigs, alternates, are_unitigs }, figures, long_reads } = draft;
    let revision = Revision::begin(context);
    let sequences = Sequences::sort(context.team, &assembly.graph, [contigs, alternates], !are_unitigs, || {
        revision.finish(context)
    })?;
    // They may be saved next, and damaged ones would then fail every later run too.
    assembly.verify(context, &sequences)?;
    Ok(Draft { sequences, figures, long_reads })
}
