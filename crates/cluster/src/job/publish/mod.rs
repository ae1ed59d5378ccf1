//! Puts the results in place.
//!
//! Each member holds a contiguous range of each file's text. Either all write their ranges into one draft on the host
//! of rank 0, or each writes a part of its own and a partner a copy of it. Drafts and parts are named for their
//! epoch, so a stale member can harm none but its own. `contigs.fa`, or the manifest of the parts, appears last, by
//! rename, when everything else is synced.

mod checksum;
mod confirm;
mod folder;
mod manifest;
mod record;
mod writing;

use thresh_assembly::Statistics;
use thresh_dna::Spectrum;
use thresh_exchange::Result;
use thresh_graph::{Contigs, FastaWriter, GfaWriter, UnitigGraph};
use thresh_report::Run;

pub(crate) use self::confirm::Publication;
pub(super) use self::confirm::{Confirmed, confirm};
use self::folder::{PART_PREFIX, cannot_write};
use self::manifest::Manifest;
use self::writing::{Text, rendered};
use crate::job::context::EpochContext;
use crate::job::ingest::Reads;
use crate::out::{CONTIGS, GRAPH};
use crate::protocol::messages::Phase;

pub(super) fn publish(
    context: &EpochContext,
    reads: &Reads,
    contigs: &Contigs,
    graph: &UnitigGraph,
    statistics: &Statistics,
) -> Result<()> {
    context.enter(contigs.k(), Phase::PUBLISH);
    let manifest = write_drafts(context, contigs, graph)?;
    context.team.wait_for_self(context.node.store.sync())??;
    let run = record::describe(context, reads, statistics, contigs, manifest[CONTIGS].crc32)?;
    put_in_place(context, &manifest, &run, &statistics.tally.spectrum)?;
    confirm::remember(context, &manifest)
}

fn write_drafts(context: &EpochContext, contigs: &Contigs, graph: &UnitigGraph) -> Result<Manifest> {
    let (team, with_graph) = (&*context.team, context.config().spec.options.gfa);
    let writer = FastaWriter::new(contigs);
    let sizes = team.map((0..writer.pieces()).collect(), |piece| Ok(writer.bytes(piece)))?;
    let fasta = Text { name: CONTIGS, sizes, write_piece: &|piece, out| writer.write(piece, out) };
    let mut manifest = Manifest::from([(CONTIGS, writing::write(context, &fasta)?)]);
    if with_graph {
        let writer = GfaWriter::new(team, graph)?;
        let write_piece = &|piece, out: &mut Vec<u8>| writer.write(piece, out);
        let sizes = team.map((0..writer.pieces()).collect(), |piece| {
            Ok(rendered(write_piece, piece, &mut Vec::new()).len() as u64)
        })?;
        manifest.insert(GRAPH, writing::write(context, &Text { name: GRAPH, sizes, write_piece })?);
    }
    Ok(manifest)
}

fn put_in_place(context: &EpochContext, manifest: &Manifest, run: &Run, spectrum: &Spectrum) -> Result<()> {
    let (team, config) = (&*context.team, context.config());
    let (out, host) = (&config.out, &config.location.host);
    let is_first_on_host = context.locations.iter().position(|other| other.host == *host) == Some(team.rank());
    let reveals = team.rank() == 0 || config.spec.parts && is_first_on_host;
    let fail = |error: std::io::Error| cannot_write(context, error);
    if config.spec.parts {
        folder::name_parts(context, manifest).map_err(fail)?;
    }
    if reveals {
        folder::draft_summaries(context, spectrum, manifest).map_err(fail)?;
    }
    if team.rank() == 0 {
        team.check()?;
        thresh_report::write(out, run, spectrum).map_err(fail)?;
    }
    // Every draft is now older than the next epoch, which can therefore clear it away.
    context.barrier()?;
    if reveals {
        folder::reveal(context).map_err(fail)?;
    }
    if team.rank() == 0 {
        tracing::info!("wrote {} contigs of {} bases in {} on {host}", run.contigs, run.contig_bases, out.display());
    }
    context.barrier()?;
    // A host that is not in the team may hold an earlier manifest, whose parts must then stay.
    if reveals && context.view.absent.is_empty() {
        folder::clear_earlier(context, PART_PREFIX).map_err(fail)?;
    }
    Ok(())
}
