//! Writes the results, and puts them in place.
//!
//! Each member of the team holds a contiguous range of each file's text. Usually all write their ranges into one draft
//! on the host of rank 0. Under `--parts`, each writes a part of its own, and a partner writes a copy of it. Drafts and
//! parts are named for their epoch, so a node that has been left out of the team can harm none but its own.
//! `contigs.fa`, or the manifest of the parts, appears last, when everything else is synced.

mod checksum;
mod confirm;
mod folder;
mod manifest;
mod record;
mod writing;

use thresh_assembly::{Sequences, Statistics};
use thresh_exchange::{Interrupted, Result};
use thresh_files::Drafts;
use thresh_files::out::{ALTERNATES, CONTIGS, GRAPH};
use thresh_graph::{FastaWriter, GfaWriter, UnitigGraph};
use thresh_report::{Round, Run};
use thresh_rules::NoContigs;

pub(crate) use self::confirm::Publication;
pub(super) use self::confirm::{Confirmed, confirm};
use self::manifest::Manifest;
use self::writing::{Text, WritePiece, rendered};
use crate::job::context::EpochContext;
use crate::job::ingest::Reads;
use crate::protocol::job_state::Outcome;
use crate::protocol::messages::Phase;
use crate::source::Source;

pub(super) fn publish(
    context: &EpochContext,
    reads: &Reads,
    trimming: Option<thresh_report::Trimming>,
    sequences: &Sequences,
    graph: &UnitigGraph,
    statistics: &Statistics,
) -> Result<()> {
    let contigs = &sequences.contigs;
    context.enter(contigs.k(), Phase::PUBLISH);
    let drafts = folder::drafts(context);
    let manifest = write_drafts(context, &drafts, sequences, graph)?;
    context.team.wait_for_self(context.node.store.sync())??;
    let (run, measurements) = record::describe(context, reads, trimming, statistics, contigs, manifest[CONTIGS].crc32)?;
    if run.contigs == 0 {
        return Err(fail_without_contigs(context, &run));
    }
    folder::put_in_place(context, &drafts, &manifest, &run, &measurements)?;
    confirm::remember(context, &manifest);
    Ok(())
}

fn write_drafts(
    context: &EpochContext,
    drafts: &Drafts,
    sequences: &Sequences,
    graph: &UnitigGraph,
) -> Result<Manifest> {
    let (team, options) = (&*context.team, &context.config().spec.options);
    let Sequences { contigs, alternates } = sequences;
    let writer = FastaWriter::new(contigs);
    let sizes = team.map((0..writer.pieces()).collect(), |piece| writer.bytes(piece))?;
    let fasta = Text { name: CONTIGS, sizes, write_piece: &|piece, out| writer.write(piece, out) };
    let mut manifest = Manifest::from([(CONTIGS, writing::write(context, drafts, &fasta)?)]);
    let mut measure_and_write = |name, pieces: usize, write_piece: &WritePiece| -> Result<()> {
        let sizes =
            team.map((0..pieces).collect(), |piece| Ok(rendered(write_piece, piece, &mut Vec::new())?.len() as u64))?;
        manifest.insert(name, writing::write(context, drafts, &Text { name, sizes, write_piece })?);
        Ok(())
    };
    match alternates.as_ref().map(FastaWriter::of_alternates) {
        Some(writer) => measure_and_write(ALTERNATES, writer.pieces(), &|piece, out| writer.write(piece, out))?,
        None if options.unitigs => (),
        None => measure_and_write(ALTERNATES, 0, &|_, _| Ok(()))?,
    }
    if options.gfa {
        let writer =
            if options.unitigs { GfaWriter::new(team, graph)? } else { GfaWriter::with_paths(team, graph, contigs)? };
        measure_and_write(GRAPH, writer.pieces(), &|piece, out| writer.write(piece, out))?;
    }
    Ok(manifest)
}

/// Ends the job because it has made no contig, and says the likely reason.
fn fail_without_contigs(context: &EpochContext, run: &Run) -> Interrupted {
    let (Round { k, min_count, kmers_solid: solid, .. }, last) = (&run.rounds[0], &run.rounds[run.rounds.len() - 1]);
    let (reads, bases, kmers) = (run.reads, run.bases, run.kmers_total);
    let figures = NoContigs { reads, bases, k: *k, kmers, min_count: *min_count, solid: *solid, last_k: last.k };
    // After `BadInput` the state is removed. Streamed reads stay, since they may do with other options.
    let has_streamed_reads = reads > 0 && context.node.sources().iter().any(Source::is_stream);
    let outcome = if has_streamed_reads { Outcome::Refused } else { Outcome::BadInput };
    context.fail(outcome(figures.explain(&run.options)))
}
