//! The names in the output folder, and the order in which files take them.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use thresh_dna::Spectrum;
use thresh_exchange::Interrupted;
use thresh_report::write_synced;
use thresh_rules::format::spectrum_tsv;

use super::manifest::Manifest;
use crate::job::context::EpochContext;
use crate::out::{self, CONTIGS, DRAFT_PREFIX, GRAPH, MANIFEST, MARK};
use crate::protocol::job_state::Outcome;

pub(super) const PART_PREFIX: &str = "part-";
const SPECTRUM: &str = "spectrum.tsv";

/// The name of the part that holds the text of `rank`. Copy 0 is on that member, and copy 1 on its partner.
pub(super) fn part_name(context: &EpochContext, file: &str, rank: usize, copy: usize) -> String {
    format!("{}{rank:04}{}-{file}", epoch_prefix(context, PART_PREFIX), ["", "-copy"][copy])
}

/// Drafts the small files.
pub(super) fn draft_summaries(context: &EpochContext, spectrum: &Spectrum, manifest: &Manifest) -> io::Result<()> {
    write_synced(&draft(context, SPECTRUM), spectrum_tsv(spectrum))?;
    if context.config().spec.parts {
        write_synced(&draft(context, MANIFEST), serde_json::to_vec_pretty(manifest)?)?;
    }
    if context.config().spec.serve {
        let job = context.node.job_update.borrow().job;
        write_synced(&draft(context, MARK), out::mark(context.config(), job))?;
    }
    Ok(())
}

/// Gives this member's parts the names by which a manifest may know them.
pub(super) fn name_parts(context: &EpochContext, manifest: &Manifest) -> io::Result<()> {
    let out = &context.config().out;
    let copies = manifest.values().flat_map(|document| &document.parts).flat_map(|part| &part.copies);
    for copy in copies.filter(|copy| copy.holder == context.team.rank()) {
        fs::rename(draft(context, &copy.file), out.join(&copy.file))?;
    }
    File::open(out)?.sync_all()
}

pub(super) fn draft(context: &EpochContext, name: &str) -> PathBuf {
    draft_by(context, context.config().incarnation, name)
}

/// A draft is named for the process that makes it. Hosts may share a folder, and nodes of one host may not: what an
/// earlier job has left in one must never be taken for the draft of rank 0.
pub(super) fn draft_by(context: &EpochContext, incarnation: u64, name: &str) -> PathBuf {
    context.config().out.join(format!("{}{incarnation:x}-{name}", epoch_prefix(context, DRAFT_PREFIX)))
}

/// Renames this epoch's drafts into place. Those of earlier epochs go first, so that a stale member that wakes up here
/// cannot put a manifest of parts that are gone over the right one.
pub(super) fn reveal(context: &EpochContext) -> io::Result<()> {
    let (spec, out) = (&context.config().spec, &context.config().out);
    let folder = File::open(out)?;
    clear_earlier(context, DRAFT_PREFIX)?;
    fs::rename(draft(context, SPECTRUM), out.join(SPECTRUM))?;
    if spec.options.gfa && !spec.parts {
        fs::rename(draft(context, GRAPH), out.join(GRAPH))?;
    }
    if spec.serve {
        fs::rename(draft(context, MARK), out.join(MARK))?;
    }
    folder.sync_all()?;
    let last = if spec.parts { MANIFEST } else { CONTIGS };
    fs::rename(draft(context, last), out.join(last))?;
    folder.sync_all()
}

/// Removes the drafts or the parts that earlier epochs have left.
pub(super) fn clear_earlier(context: &EpochContext, kind: &str) -> io::Result<()> {
    let out = &context.config().out;
    for name in fs::read_dir(out)?.filter_map(|entry| entry.ok()?.file_name().into_string().ok()) {
        let epoch = name.strip_prefix(kind).and_then(|rest| rest.split_once('-')?.0.parse::<u64>().ok());
        if epoch.is_some_and(|epoch| epoch < context.view.epoch) {
            // Another host that shares the folder may have been quicker.
            let _ = fs::remove_file(out.join(name));
        }
    }
    Ok(())
}

fn epoch_prefix(context: &EpochContext, kind: &str) -> String {
    format!("{kind}{}-", context.view.epoch)
}

/// Every member would meet the same trouble with a shared folder, so it ends the job, which can then be resumed.
/// A stale member, whose draft a later epoch has cleared away, is not listened to.
pub(super) fn cannot_write(context: &EpochContext, error: impl std::fmt::Display) -> Interrupted {
    let (out, host) = (context.config().out.display(), &context.config().location.host);
    context.fail(Outcome::Failed(format!(
        "cannot write in {out} on {host}: {error}; make room or mend it, and run the same command again"
    )))
}
