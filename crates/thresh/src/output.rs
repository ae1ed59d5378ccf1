//! The output folder, before and after a job.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use thresh_cluster::{CONTIGS, DRAFT_PREFIX, GRAPH, MANIFEST};

use crate::args::Assembly;

/// Makes sure that no result of an earlier run could be taken for this one's. Call it once nothing else can be refused.
pub fn prepare(assembly: &Assembly) -> Result<()> {
    check(assembly)?;
    if is_finished(&assembly.out) {
        withdraw(&assembly.out);
    }
    Ok(())
}

pub fn is_finished(out: &Path) -> bool {
    [CONTIGS, MANIFEST].iter().any(|name| out.join(name).exists())
}

/// Makes sure that results can and may be written.
pub fn check(assembly: &Assembly) -> Result<()> {
    let out = &assembly.out;
    ensure!(
        assembly.force || !is_finished(out),
        "{} holds a finished assembly; choose another OUT, or add --force",
        out.display()
    );
    let probe = out.join(format!("{DRAFT_PREFIX}probe-{}", fastrand::u64(..)));
    let writable = fs::create_dir_all(out).and_then(|()| fs::write(&probe, "")).and_then(|()| fs::remove_file(&probe));
    writable.with_context(|| format!("cannot write in {}; choose another OUT", out.display()))
}

/// Removes the files that say that an assembly is finished.
pub fn withdraw(out: &Path) {
    // Not all of them are there.
    [CONTIGS, MANIFEST, GRAPH].iter().for_each(|name| drop(fs::remove_file(out.join(name))));
}

/// Removes what nodes that were interrupted have left.
pub fn sweep(out: &Path) {
    let entries = fs::read_dir(out).into_iter().flatten().flatten();
    let drafts = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX));
    drafts.for_each(|draft| drop(fs::remove_file(draft.path())));
}
