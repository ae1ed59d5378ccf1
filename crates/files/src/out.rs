//! OUT, the folder of an assembly: what it holds, and whether another may be written there.
//!
//! An assembly is *finished* once its last file has got its name. That is `contigs.fa`, or `manifest.json` if the contigs
//! are left in parts. An evaluation, a table or a matrix is kept alike, with a last file of its own. From then on OUT *holds*
//! it for as long as its receipt is there, even if the user compresses or moves some of its files. How one assembly takes
//! the place of another is in the module `swap`.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::folder::{Folder, split};
use crate::private::{self, Private, is_draft, is_gone, remove_drafts};
use crate::receipt::{REMEDY, Receipt};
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
        damaged = parts::first_damaged(&folder, &folder.read(MANIFEST, REMEDY)?, |name, _| written.contains(name))?;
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

/// Gives `None` if there is no such folder.
pub(crate) fn open(out: &Path) -> io::Result<Option<Folder>> {
    match Folder::named(out) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}

fn finished_receipt(out: &Folder) -> io::Result<Option<Receipt>> {
    let Some(receipt) = Receipt::read(out, RECEIPT)? else { return Ok(None) };
    Ok(receipt.has_last_file(out)?.then_some(receipt))
}

/// During a swap, the old assembly is held until the new one is finished.
fn held_receipt(out: &Folder) -> io::Result<Option<Receipt>> {
    let in_sight = || match Receipt::read(out, RECEIPT)? {
        Some(receipt) if receipt.pending.is_some() && !receipt.has_last_file(out)? => io::Result::Ok(None),
        receipt => Ok(receipt),
    };
    if let Some(receipt) = in_sight()? {
        return Ok(Some(receipt));
    }
    for writer in private::writers(out)? {
        match Private::open(out, writer).and_then(|private| private.old_receipt()) {
            Ok(Some((_, old))) => return Ok(Some(old)),
            Err(error) if !is_gone(&error) && error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
    }
    // The swap may have ended meanwhile.
    in_sight()
}

pub(crate) fn ensure_replaceable_in(
    out: &Folder,
    may_replace: impl FnOnce(u64) -> bool,
    remedy: &str,
) -> io::Result<()> {
    let Some(receipt) = held_receipt(out)?.filter(|receipt| !may_replace(receipt.id)) else { return Ok(()) };
    let kind = kind_of(&receipt.into_names());
    Err(io::Error::new(ErrorKind::AlreadyExists, format!("{} holds a finished {kind}; {remedy}", out.path().display())))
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

fn time_of_change(file: &Metadata) -> (i64, i64) {
    (file.ctime(), file.ctime_nsec())
}

/// When the parts in OUT are looked at.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Look {
    /// Every node takes this look, so it reads only parts that show signs of an edit.
    AtStart,
    /// A swap that another writer has begun may have set the manifest aside.
    BeforeSwap,
    /// All other swaps have been undone.
    InSwap,
}

/// Any assembly deletes the parts that it finds. So this fails unless each has the checksum that OUT's own manifest gives, or
/// else a slip. The user has edited any other, or has brought it here. It passes over those whose names `is_new` accepts.
pub(crate) fn ensure_no_foreign_parts(out: &Folder, look: Look, is_new: impl Fn(&str) -> bool) -> io::Result<()> {
    let find = || {
        let mut here = BTreeSet::from_iter(out.own_names(|name| id_of_part(name).is_some() && !is_new(name))?);
        let manifest = match (!here.is_empty()).then(|| out.read(MANIFEST, REMEDY)) {
            None => return Ok(None),
            Some(Err(error)) if is_gone(&error) && look != Look::InSwap && is_in_swap(out)? => return Ok(None),
            Some(Err(error)) if is_gone(&error) => Vec::new(),
            Some(read) => read?,
        };
        let listed = parts::listed(&manifest).unwrap_or_default();
        if let Some(first) = listed.intersection(&here).next() {
            if is_foreign_in(out, MANIFEST)? {
                return Ok(Some(first.clone()));
            }
            let written = out.own_file(RECEIPT)?.filter(|_| look == Look::AtStart).map(|it| time_of_change(&it));
            let is_untouched = |part: &Metadata, bytes| part.len() == bytes && Some(time_of_change(part)) <= written;
            let is_in_doubt = |name: &str, bytes| {
                here.contains(name) && !matches!(out.own_file(name), Ok(Some(part)) if is_untouched(&part, bytes))
            };
            if let Some(damaged) = parts::first_damaged(out, &manifest, is_in_doubt)? {
                return Ok(Some(damaged));
            }
        }
        here.retain(|name| !listed.contains(name));
        first_without_slip(out, look, here)
    };
    // Another node may be in the middle of a swap, so a part is foreign only if it looks so twice.
    match find()? {
        Some(name) if find()?.as_ref() == Some(&name) => Err(out.refusal(&name, REMEDY)),
        _ => Ok(()),
    }
}

/// Names one of these parts that no slip lists as it is.
fn first_without_slip(out: &Folder, look: Look, mut parts: BTreeSet<String>) -> io::Result<Option<String>> {
    for name in out.own_names(|name| !parts.is_empty() && id_of_slip(name).is_some())? {
        let slip = match Receipt::read(out, &name) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => None,
            read => read?,
        };
        let written = out.own_file(&name)?.filter(|_| look == Look::AtStart).and_then(|it| it.modified().ok());
        for part in slip.iter().flat_map(|slip| &slip.files) {
            let is_untouched =
                |it: Metadata| it.len() == part.bytes && it.modified().is_ok_and(|it| Some(it) < written);
            if parts.contains(&part.name)
                && (out.own_file(&part.name)?.is_some_and(is_untouched) || part.matches(out, &part.name)?)
            {
                parts.remove(&part.name);
            }
        }
    }
    Ok(parts.pop_first())
}

/// Whether a writer has begun a swap that is neither over nor undone.
fn is_in_swap(out: &Folder) -> io::Result<bool> {
    let has_begun = |writer| Private::open(out, writer).and_then(|it| it.names()).is_ok_and(|it| !it.is_empty());
    Ok(private::writers(out)?.into_iter().any(has_begun))
}

fn is_foreign_in(out: &Folder, name: &str) -> io::Result<bool> {
    // Another node may be in the middle of a swap, so the file and the receipt that are seen may not belong together.
    // A file is foreign only if it looks so each time.
    for _ in 0..3 {
        if !out.has(name)? || Receipt::read(out, RECEIPT)?.map_or(Ok(false), |receipt| receipt.covers(out, name))? {
            return Ok(false);
        }
    }
    Ok(true)
}

pub(crate) fn ensure_no_clash_in<'a>(out: &Folder, names: impl IntoIterator<Item = &'a str>) -> io::Result<()> {
    for name in names {
        if is_foreign_in(out, name)? {
            return Err(out.refusal(name, REMEDY));
        }
    }
    Ok(())
}
