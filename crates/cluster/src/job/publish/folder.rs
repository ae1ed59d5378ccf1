//! The names in the output folder, and the order in which files take them.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use thresh_dna::Spectrum;
use thresh_exchange::Interrupted;
use thresh_report::write_synced;
use thresh_rules::format::spectrum_tsv;

use super::manifest::Manifest;
use crate::job::crew::Crew;
use crate::out::{self, CONTIGS, DRAFT_PREFIX, GRAPH, MANIFEST, MARK};
use crate::protocol::ledger::Outcome;

pub(super) const PART_PREFIX: &str = "part-";
const SPECTRUM: &str = "spectrum.tsv";

/// The name of the part that holds the text of `rank`. Copy 0 is on that member, and copy 1 on its partner.
pub(super) fn part_name(crew: &Crew, file: &str, rank: usize, copy: usize) -> String {
    format!("{}{rank:04}{}-{file}", epoch_prefix(crew, PART_PREFIX), ["", "-copy"][copy])
}

/// Drafts the small files.
pub(super) fn draft_summaries(crew: &Crew, spectrum: &Spectrum, manifest: &Manifest) -> io::Result<()> {
    write_synced(&draft(crew, SPECTRUM), spectrum_tsv(spectrum))?;
    if crew.config().terms.parts {
        write_synced(&draft(crew, MANIFEST), serde_json::to_vec_pretty(manifest)?)?;
    }
    if crew.config().terms.serve {
        let job = crew.station.bulletin.borrow().job;
        write_synced(&draft(crew, MARK), out::mark(crew.config(), job))?;
    }
    Ok(())
}

/// Gives this member's parts the names by which a manifest may know them.
pub(super) fn name_parts(crew: &Crew, manifest: &Manifest) -> io::Result<()> {
    let out = &crew.config().out;
    let copies = manifest.values().flat_map(|document| &document.parts).flat_map(|part| &part.copies);
    for copy in copies.filter(|copy| copy.holder == crew.team.rank()) {
        fs::rename(draft(crew, &copy.file), out.join(&copy.file))?;
    }
    File::open(out)?.sync_all()
}

pub(super) fn draft(crew: &Crew, name: &str) -> PathBuf {
    draft_by(crew, crew.config().incarnation, name)
}

/// A draft is named for the process that makes it. Hosts may share a folder, and nodes of one host may not: what an
/// earlier job has left in one must never be taken for the draft of rank 0.
pub(super) fn draft_by(crew: &Crew, incarnation: u64, name: &str) -> PathBuf {
    crew.config().out.join(format!("{}{incarnation:x}-{name}", epoch_prefix(crew, DRAFT_PREFIX)))
}

/// Renames this epoch's drafts into place. Those of earlier epochs go first, so that a stale member that wakes up here
/// cannot put a manifest of parts that are gone over the right one.
pub(super) fn reveal(crew: &Crew) -> io::Result<()> {
    let (terms, out) = (&crew.config().terms, &crew.config().out);
    let folder = File::open(out)?;
    clear_earlier(crew, DRAFT_PREFIX)?;
    fs::rename(draft(crew, SPECTRUM), out.join(SPECTRUM))?;
    if terms.options.gfa && !terms.parts {
        fs::rename(draft(crew, GRAPH), out.join(GRAPH))?;
    }
    if terms.serve {
        fs::rename(draft(crew, MARK), out.join(MARK))?;
    }
    folder.sync_all()?;
    let last = if terms.parts { MANIFEST } else { CONTIGS };
    fs::rename(draft(crew, last), out.join(last))?;
    folder.sync_all()
}

/// Removes the drafts or the parts that earlier epochs have left.
pub(super) fn clear_earlier(crew: &Crew, kind: &str) -> io::Result<()> {
    let out = &crew.config().out;
    for name in fs::read_dir(out)?.filter_map(|entry| entry.ok()?.file_name().into_string().ok()) {
        let epoch = name.strip_prefix(kind).and_then(|rest| rest.split_once('-')?.0.parse::<u64>().ok());
        if epoch.is_some_and(|epoch| epoch < crew.roster.epoch) {
            // Another host that shares the folder may have been quicker.
            let _ = fs::remove_file(out.join(name));
        }
    }
    Ok(())
}

fn epoch_prefix(crew: &Crew, kind: &str) -> String {
    format!("{kind}{}-", crew.roster.epoch)
}

/// Every member would meet the same trouble with a shared folder, so it ends the job, which can then be resumed.
/// A stale member, whose draft a later epoch has cleared away, is not listened to.
pub(super) fn cannot_write(crew: &Crew, error: impl std::fmt::Display) -> Interrupted {
    let (out, host) = (crew.config().out.display(), &crew.config().location.host);
    crew.fail(Outcome::Failed(format!(
        "cannot write in {out} on {host}: {error}; make room or mend it, and run the same command again"
    )))
}
