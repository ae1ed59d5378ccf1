//! OUT, the folder of an assembly: what it holds, and whether another may be written there.
//!
//! An assembly is *finished* once its last file has got its name. That is `contigs.fa`, or `manifest.json` if the contigs
//! are left in parts. An evaluation, a table or a matrix is kept alike, with a last file of its own. From then on OUT *holds*
//! it for as long as its receipt is there, even if the user compresses or moves some of its files. How one assembly takes
//! the place of another is in the module `swap`.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::io;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::folder::{Folder, split};
use crate::private::{self, Private, is_draft, open, remove_drafts};
use crate::receipt::{REMEDY, Receipt};
use crate::replacing::{
    Look, ensure_no_clash_in, ensure_no_foreign_parts, ensure_replaceable_in, held_receipt, is_foreign_in,
    time_of_change,
};
pub use crate::results::*;
use crate::{destructive, parts};

/// The id of the finished assembly in `out`, if there is one that thresh has written and that still has its last file.
pub fn finished(out: &Path) -> io::Result<Option<u64>> {
    let Some(out) = open(out)? else { return Ok(None) };
    Ok(finished_receipt(&out)?.map(|receipt| receipt.id))
}

/// The id of the assembly that `out` holds, which only `--force` may replace.
pub fn held(out: &Path) -> io::Result<Option<u64>> {
    Ok(held_with_reads(out)?.map(|(id, _)| id))
}

/// The same, with the [digest of its reads](crate::Drafts::with_reads).
pub fn held_with_reads(out: &Path) -> io::Result<Option<(u64, Option<u64>)>> {
    let Some(out) = open(out)? else { return Ok(None) };
    Ok(held_receipt(&out)?.map(|receipt| (receipt.id, receipt.reads)))
}

/// What the command asked for that has made the finished assembly in `out`, if that has this id.
pub fn request_of(out: &Path, id: u64) -> Option<Value> {
    finished_receipt(&open(out).ok()??).ok()?.filter(|receipt| receipt.id == id).map(|receipt| receipt.request)
}

/// The id of the assembly which `out` holds, and what its command asked for, whatever has become of its files.
pub fn held_request(out: &Path) -> io::Result<Option<(u64, Value)>> {
    open(out)?.map_or(Ok(None), |out| Ok(held_receipt(&out)?.map(|receipt| (receipt.id, receipt.request))))
}

/// Makes the names in OUT outlast a power cut, in case their publisher has not.
pub fn sync(out: &Path) -> io::Result<()> {
    Folder::named(out)?.sync()
}

/// The names that the files of that assembly were given. There are none if its receipt cannot be read.
pub fn held_names(out: &Path) -> Vec<String> {
    let receipt = open(out).ok().flatten().and_then(|out| held_receipt(&out).ok()?);
    receipt.map_or_else(Vec::new, Receipt::into_names)
}

/// Fails if `out` holds an assembly, unless `may_replace` accepts its id.
pub fn ensure_unfinished(out: &Path, may_replace: impl FnOnce(u64) -> bool) -> io::Result<()> {
    open(out)?.map_or(Ok(()), |out| ensure_replaceable_in(&out, may_replace, "choose another OUT, or add --force"))
}

/// Whether `out` has a file of this name that thresh did not make.
pub fn is_foreign(out: &Path, name: &str) -> io::Result<bool> {
    open(out)?.map_or(Ok(false), |out| Ok(!is_untouched(&out, name) && is_foreign_in(&out, name)?))
}

/// Fails if writing files of these names would overwrite one that thresh did not make. Every node asks this at its start,
/// so a large file is read only if it has been touched. The publisher reads all before it replaces any.
pub fn ensure_no_clash<'a>(out: &Path, names: impl IntoIterator<Item = &'a str>) -> io::Result<()> {
    let Some(out) = &open(out)? else { return Ok(()) };
    ensure_no_clash_in(out, names.into_iter().filter(|name| !is_untouched(out, name)))?;
    ensure_no_foreign_parts(out, Look::AtStart, |_| false)
}

/// Makes `out` if need be, and tries whether a file can be made in it.
pub fn ensure_writable(out: &Path) -> io::Result<()> {
    destructive::scratch_file(&Folder::named_or_new(out)?.locate(".")).map(drop)
}

/// The files that publishing a new assembly in `out` would delete.
pub fn replaceable(out: &Path) -> io::Result<Vec<PathBuf>> {
    let Some(folder) = open(out)? else { return Ok(Vec::new()) };
    let listed = Receipt::read(&folder, RECEIPT)?.into_iter().flat_map(|it| it.files).map(|entry| entry.name);
    let unlisted = folder.own_names(|name| id_of_part(name).is_some() || is_draft(name))?;
    Ok(listed.chain(unlisted).map(|name| out.join(name)).collect())
}

/// The refusal of a job that reads one of those.
pub fn would_replace(input: &Path) -> String {
    format!("{} is an input, and would be replaced; choose another OUT", input.display())
}

/// Whether `out` holds a finished assembly whose swap is over, and all of whose files are unchanged. If its writer has died
/// just before the end, this completes the swap.
pub fn looks_whole(out: &Path) -> bool {
    let Ok(Some(out)) = &crate::recover(out).and_then(|()| open(out)) else { return false };
    let Ok(Some(receipt)) = finished_receipt(out) else { return false };
    let is_unchanged = |name: &str| is_untouched(out, name) || receipt.covers(out, name).unwrap_or(false);
    receipt.pending.is_none() && receipt.files.iter().all(|entry| is_unchanged(&entry.name))
}

/// Reads the finished assembly in `out` through, and gives what its command asked for. Fails unless it is whole and
/// unchanged.
pub fn verify(out: &Path) -> io::Result<Value> {
    let unfinished = || io::Error::other(format!("{} holds no finished assembly", out.display()));
    let folder = open(out)?.ok_or_else(unfinished)?;
    let receipt = finished_receipt(&folder)?.ok_or_else(unfinished)?;
    // A reader would take another user's file for a result that was not written, or that is in parts.
    for name in folder.list()?.iter().filter(|name| is_repeatable(name)) {
        folder.ensure_not_anothers(name, REMEDY)?;
    }
    let mut damaged = None;
    for name in receipt.files.iter().map(|entry| &entry.name) {
        if !receipt.covers(&folder, name)? {
            damaged = Some(name.clone());
            break;
        }
    }
    if damaged.is_none() && receipt.files.iter().any(|entry| entry.name == MANIFEST) {
        let written = BTreeSet::from_iter(receipt.parts.iter().map(String::as_str));
        let manifest = folder.read(MANIFEST, REMEDY)?;
        damaged = parts::damaged(&folder, &manifest, |name, _| written.contains(name))?.pop_first();
    }
    let Some(name) = damaged else { return receipt.ensure_authentic(&folder).map(|()| receipt.request) };
    folder.ensure_free_or_own(&name, "assemble again")?;
    Err(io::Error::other(format!("{} is missing or changed", out.join(name).display())))
}

/// Describes a file in OUT, if it is this user's and no other can change it.
pub fn own_file(path: &Path) -> Option<Metadata> {
    let (out, name) = split(path).ok()?;
    Folder::named(out).ok()?.own_file(&name).ok()?
}

/// Deletes all drafts, and undoes any swap that was not decided. The caller must know that nothing is writing in `out`.
pub fn remove_all_drafts(out: &Path) {
    let _ = Folder::named(out).and_then(|out| remove_drafts(&out, |_| true));
}

/// Whether the job that wrote assembly `id` has stayed up to answer queries, and has not been stopped. Its nodes may
/// then be restarted although OUT is finished.
pub fn is_serving(out: &Path, id: u64) -> bool {
    own_file(&out.join(serving_mark(id))).is_some()
}

/// Records that the job that wrote assembly `id` has ended with success, so that no power cut undoes that. It neither
/// serves, nor has been stopped.
pub fn note_success(out: &Path, id: u64) {
    let _ = Folder::named(out).map(|out| (crate::stops::clear(&out), remove_mark(&out, &serving_mark(id))));
}

/// Undoes [`give_up`], once the command has made the very assembly `id` again.
pub fn take_back(out: &Path, id: u64) {
    let _ = Folder::named(out).and_then(|out| remove_mark(&out, &given_up_mark(id)));
}

fn remove_mark(out: &Folder, mark: &str) -> io::Result<()> {
    let remove = || matches!(out.own_file(mark), Ok(Some(_))).then(|| destructive::remove_file(out, mark));
    // A writer that is late may have set the mark aside, and may put it back at any moment.
    remove();
    for writer in private::writers(out).unwrap_or_default() {
        let _ = Private::open(out, writer).and_then(|private| private.discard(mark));
    }
    remove();
    out.sync()
}

/// Notes that a command has set out to replace the finished assembly in `out`, if `is_alike` accepts what that was asked
/// for. The note goes with the assembly, so it stays only if the command fails.
pub fn give_up(out: &Path, is_alike: impl FnOnce(&Value) -> bool) -> io::Result<()> {
    let Some(out) = open(out)? else { return Ok(()) };
    let Some(receipt) = finished_receipt(&out)?.filter(|receipt| is_alike(&receipt.request)) else { return Ok(()) };
    out.touch(&given_up_mark(receipt.id), REMEDY).and_then(|_| out.sync())
}

/// Whether [`give_up`] has noted that of the finished assembly in `out`.
pub fn is_given_up(out: &Path) -> io::Result<bool> {
    let Some(out) = open(out)? else { return Ok(false) };
    finished_receipt(&out)?.map_or(Ok(false), |receipt| Ok(out.own_file(&given_up_mark(receipt.id))?.is_some()))
}

fn finished_receipt(out: &Folder) -> io::Result<Option<Receipt>> {
    let Some(receipt) = Receipt::read(out, RECEIPT)? else { return Ok(None) };
    Ok(receipt.has_last_file(out)?.then_some(receipt))
}

/// Whether a large, listed file has its length, and has not been touched since its receipt got its name. Unlike the time of
/// modification, the time of change cannot be set back. `false` says only that the file has to be read.
fn is_untouched(out: &Folder, name: &str) -> bool {
    /// A smaller file is read in no time, and could be rewritten within one tick of the filesystem's clock.
    const LARGE_BYTES: u64 = 16 << 20;
    let Some(file) = out.own_file(name).ok().flatten().filter(|it| it.len() > LARGE_BYTES) else { return false };
    let (Ok(Some(written)), Ok(Some(receipt))) = (out.own_file(RECEIPT), Receipt::read(out, RECEIPT)) else {
        return false;
    };
    time_of_change(&file) <= time_of_change(&written)
        && receipt.files.iter().any(|it| it.name == name && it.bytes == file.len())
}
