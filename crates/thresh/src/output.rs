//! The output folder, before and after a job.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use thresh_cluster::out::{DRAFT_PREFIX, MARK, is_finished, refusal, withdraw};

use crate::args::Assembly;

/// Makes sure that no result of an earlier run could be taken for this one's. Call it once nothing else can be refused.
pub fn prepare(assembly: &Assembly, serves: bool) -> Result<()> {
    check(assembly, serves)?;
    if is_of_another_run(&assembly.out, serves) {
        withdraw(&assembly.out);
    } else if !serves {
        // A job that died between its mark and its contigs would come back, and take these for its own.
        let _ = fs::remove_file(assembly.out.join(MARK));
    }
    Ok(())
}

/// A marked assembly may be that of the very job that `serves`, which its nodes find out as they join.
fn is_of_another_run(out: &Path, serves: bool) -> bool {
    is_finished(out) && !(serves && out.join(MARK).exists())
}

/// Makes sure that results can and may be written.
pub fn check(assembly: &Assembly, serves: bool) -> Result<()> {
    let out = &assembly.out;
    ensure!(assembly.force || !is_of_another_run(out, serves), refusal(out));
    let probe = out.join(format!("{DRAFT_PREFIX}probe-{}", fastrand::u64(..)));
    let writable = fs::create_dir_all(out).and_then(|()| fs::write(&probe, "")).and_then(|()| fs::remove_file(&probe));
    writable.with_context(|| format!("cannot write in {}; choose another OUT", out.display()))
}

/// Removes what nodes that were interrupted have left.
pub fn sweep(out: &Path) {
    let entries = fs::read_dir(out).into_iter().flatten().flatten();
    let drafts = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(DRAFT_PREFIX));
    drafts.for_each(|draft| drop(fs::remove_file(draft.path())));
}
