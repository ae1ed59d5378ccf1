//! Writes the results, and puts them in place.
//!
//! Each member of the team holds a contiguous range of each file's text. Usually all ranges go into one draft, which
//! rank 0 makes: members that can open it write there themselves, and the others send their text. Under `--parts`, each
//! writes a part of its own, and a partner writes a copy of it. Drafts and parts are named for their epoch, so a node
//! that has been left out of the team can harm none but its own. `contigs.fa`, or the manifest of the parts, appears
//! last, when everything else is synced.

mod checksum;
mod confirm;
mod folder;
mod manifest;
mod packing;
mod record;
mod routes;
mod writing;

use thresh_assembly::Finished;
use thresh_evaluate::Places;
use thresh_exchange::{Interrupted, Result, Team};
use thresh_files::out::{AGP, ALTERNATES, CONTIGS, COPIES, ERRORS, GRAPH, SCAFFOLDS, SEQUENCES, SPECTRUM, TABLE};
use thresh_graph::{Sequences, Text};
use thresh_report::{Evaluation, Round, Run};
use thresh_rules::evaluation::Comparison;
use thresh_rules::format::spectrum_tsv;
use thresh_rules::{NoContigs, Options};

pub(super) use self::confirm::{Confirmed, confirm};
use self::folder::Small;
use crate::job::context::EpochContext;
use crate::job::ingest::Reads;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::Phase;
use crate::source::Source;

pub(super) fn publish(
    context: &EpochContext,
    reads: &Reads,
    trimming: Option<thresh_report::Trimming>,
    finished: &Finished,
) -> Result<()> {
    context.enter(finished.graph.k(), Phase::PUBLISH);
    let drafts = folder::drafts(context);
    let texts = texts(&context.team, &context.config().spec.options, finished)?;
    let (manifest, measured) = writing::write(context, &drafts, &texts, || record::measure(&context.team, finished))?;
    context.team.wait_for_self(context.node.store.sync())??;
    let (run, measurements) = record::describe(context, reads, trimming, finished, measured, manifest[CONTIGS].crc32)?;
    if run.contigs == 0 {
        return Err(fail_without_contigs(context, &run));
    }
    let render = || thresh_report::render(&context.config().out, &run, &measurements);
    let small = Small {
        tables: vec![(SPECTRUM, spectrum_tsv(&measurements.spectrum))],
        reports: if context.team.rank() == 0 { render() } else { Vec::new() },
        summary: run.summary(),
        warnings: run.warnings,
    };
    folder::put_in_place(context, &drafts, &manifest, &small).map(|()| confirm::remember(context, &manifest))
}

/// Does the same for the evaluation of the assemblies with these names.
pub(super) fn publish_evaluation(
    context: &EpochContext,
    reads: &Reads,
    names: &[String],
    comparison: &Comparison,
    places: &Places,
) -> Result<()> {
    context.enter(comparison.k, Phase::PUBLISH);
    let (drafts, config) = (folder::drafts(context), context.config());
    let texts = Vec::from_iter([SEQUENCES, ERRORS].into_iter().zip(places.texts(&context.team)?));
    let (manifest, ()) = writing::write(context, &drafts, &texts, || Ok(()))?;
    context.team.wait_for_self(context.node.store.sync())??;
    let job = record::describe_job(context, reads)?;
    let evaluation = Evaluation::new(job, names, comparison, config.input_warnings.clone());
    let render = || thresh_report::render_evaluation(&config.out, &evaluation, comparison);
    let spectrum = spectrum_tsv(&comparison.copies.spectrum(|_| true));
    let small = Small {
        tables: vec![(SPECTRUM, spectrum), (COPIES, comparison.copies.tsv(names.len()))],
        reports: if context.team.rank() == 0 { render() } else { Vec::new() },
        summary: evaluation.summary(),
        warnings: evaluation.warnings,
    };
    folder::put_in_place(context, &drafts, &manifest, &small).map(|()| confirm::remember(context, &manifest))
}

/// This member's range of each large file, with its name.
fn texts<'a>(team: &Team, options: &Options, finished: &'a Finished) -> Result<Vec<(&'static str, Text<'a>)>> {
    let (Sequences { contigs, alternates, scaffolds, .. }, mut texts) = (&finished.sequences, Vec::new());
    if options.gfa {
        texts.push((GRAPH, Text::of_graph(team, &finished.graph, contigs, options)?));
    }
    if let Some(alternates) = alternates {
        texts.push((ALTERNATES, Text::of_alternates(team, alternates, contigs, options)?));
        texts.push((TABLE, Text::of_table(team, contigs, finished.scale, options)?));
    }
    if let Some(scaffolds) = scaffolds {
        texts.extend([SCAFFOLDS, AGP].into_iter().zip(Text::of_scaffolds(team, scaffolds, options)?));
    }
    texts.push((CONTIGS, Text::of_contigs(team, contigs, options)?));
    Ok(texts)
}

/// Ends the job because it has made no contig, and says the likely reason.
fn fail_without_contigs(context: &EpochContext, run: &Run) -> Interrupted {
    let (Round { k, min_count, kmers_solid: solid, .. }, last) = (&run.rounds[0], &run.rounds[run.rounds.len() - 1]);
    let (reads, bases, kmers) = (run.job.reads, run.job.bases, run.kmers_total);
    let figures = NoContigs { reads, bases, k: *k, kmers, min_count: *min_count, solid: *solid, last_k: last.k };
    // After `BadInput` the state is removed. Streamed reads stay, since they may do with other options.
    let has_streamed_reads = reads > 0 && context.node.sources().iter().any(Source::is_stream);
    let outcome = if has_streamed_reads { Outcome::Refused } else { Outcome::BadInput };
    context.fail(outcome(figures.explain(&run.options)))
}
