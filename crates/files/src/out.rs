//! OUT, the folder of an assembly: whether one may be written there, and how it takes the place of an older one.
//!
//! An assembly is finished if and only if its last file is there. That is `contigs.fa`, or `manifest.json` if the
//! contigs are left in parts. An evaluation is kept like an assembly, with `errors.bed` as its last file. The swap keeps this true at every moment:
//!
//! 1. All new files are written and synced as drafts, while the old assembly is untouched.
//! 2. [`Drafts::remove_old_assembly`] removes the old last file, then the other old files, and then their receipt.
//! 3. [`Drafts::publish`] writes the new receipt, renames the new files into place, and renames the last file last.
//!
//! If that is interrupted, OUT has no last file and a receipt for all that is left, so a rerun needs no `--force`.

use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::drafts::{Drafts, is_draft, remove_drafts};
use crate::folder::{Folder, split};
pub use crate::parts::MANIFEST;
use crate::receipt::{Entry, REMEDY, Receipt};
use crate::{destructive, name, parts};

/// The contigs.
pub const CONTIGS: &str = "contigs.fa";
/// The sequence that only the other haplotype has.
pub const ALTERNATES: &str = "alternates.fa";
/// The table of the contigs.
pub const TABLE: &str = "contigs.tsv";
/// The scaffolds.
pub const SCAFFOLDS: &str = "scaffolds.fa";
/// The contigs and the gaps of each scaffold.
pub const AGP: &str = "scaffolds.agp";
/// The graph.
pub const GRAPH: &str = "graph.gfa";
/// The k-mer spectrum.
pub const SPECTRUM: &str = "spectrum.tsv";
/// The figures of each sequence of an assembly that has been evaluated.
pub const SEQUENCES: &str = "sequences.tsv";
/// The stretches of that assembly whose k-mers are in no read. It is the last file of an evaluation.
pub const ERRORS: &str = "errors.bed";
/// The k-mer spectrum, split by the copies in that assembly.
pub const COPIES: &str = "copies.tsv";
/// The list of the files that thresh has written in OUT.
pub const RECEIPT: &str = "thresh-assembly.json";

const LAST_FILES: [&str; 3] = [CONTIGS, ERRORS, MANIFEST];
const PART_PREFIX: &str = "part-";
const SERVING_PREFIX: &str = ".serving-";

/// The id of the finished assembly in `out`, if there is one that thresh has written.
pub fn finished(out: &Path) -> io::Result<Option<u64>> {
    let Some(out) = open(out)? else { return Ok(None) };
    Ok(finished_receipt(&out)?.map(|receipt| receipt.id))
}

/// Fails if `out` holds a finished assembly, unless `may_replace` accepts its id.
pub fn ensure_unfinished(out: &Path, may_replace: impl FnOnce(u64) -> bool) -> io::Result<()> {
    open(out)?.map_or(Ok(()), |out| ensure_unfinished_in(&out, may_replace))
}

/// Whether `out` has a file of this name that thresh did not make.
pub fn is_foreign(out: &Path, name: &str) -> io::Result<bool> {
    open(out)?.map_or(Ok(false), |out| is_foreign_in(&out, name))
}

/// Fails if writing files of these names would overwrite one that thresh did not make.
pub fn ensure_no_clash<'a>(out: &Path, names: impl IntoIterator<Item = &'a str>) -> io::Result<()> {
    open(out)?.map_or(Ok(()), |out| ensure_no_clash_in(&out, names))
}

/// Makes `out` if need be, and tries whether a file can be made in it.
pub fn ensure_writable(out: &Path) -> io::Result<()> {
    destructive::scratch_file(&Folder::named_or_new(out)?.locate(".")).map(drop)
}

/// The files that publishing a new assembly in `out` would delete.
pub fn replaceable(out: &Path) -> io::Result<Vec<PathBuf>> {
    let Some(folder) = open(out)? else { return Ok(Vec::new()) };
    let listed = Receipt::read(&folder, RECEIPT)?.into_iter().flat_map(|it| it.files).map(|entry| entry.name);
    let unlisted = folder.own_names(|name| name::parse::<3>(PART_PREFIX, name).is_some() || is_draft(name));
    Ok(listed.chain(unlisted).map(|name| out.join(name)).collect())
}

/// Whether `out` holds a finished assembly, all of whose files look unchanged.
pub fn looks_whole(out: &Path) -> bool {
    let Ok(Some(out)) = open(out) else { return false };
    finished_receipt(&out)
        .is_ok_and(|it| it.is_some_and(|it| it.files.iter().all(|entry| it.covers(&out, &entry.name))))
}

/// Reads the finished assembly in `out` through, and gives what its command asked for. Fails unless it is whole and
/// unchanged.
pub fn verify(out: &Path) -> io::Result<Value> {
    let unfinished = || io::Error::other(format!("{} holds no finished assembly", out.display()));
    let folder = open(out)?.ok_or_else(unfinished)?;
    let receipt = finished_receipt(&folder)?.ok_or_else(unfinished)?;
    let is_sound = |name: &str| receipt.files.iter().any(|it| it.name == name && it.has_same_content(&folder));
    let mut damaged = receipt.files.iter().map(|entry| entry.name.clone()).find(|name| !is_sound(name));
    if damaged.is_none() && receipt.files.iter().any(|entry| entry.name == MANIFEST) {
        damaged = parts::first_damaged(&folder, &folder.read(MANIFEST, REMEDY)?)?;
    }
    let Some(name) = damaged else { return Ok(receipt.request) };
    folder.ensure_free_or_own(&name, "assemble again")?;
    Err(io::Error::other(format!("{} is missing or changed", out.join(name).display())))
}

/// Describes a file in OUT, if it is this user's and no other can change it.
pub fn own_file(path: &Path) -> Option<Metadata> {
    let (out, name) = split(path).ok()?;
    Folder::named(out).ok()?.own_file(&name)
}

/// Deletes all drafts. The caller must know that nothing is writing in `out`.
pub fn remove_all_drafts(out: &Path) {
    let _ = Folder::named(out).and_then(|out| remove_drafts(&out, |_| true));
}

/// Whether the job that wrote assembly `id` has stayed up to answer queries, and has not been stopped. Its nodes may
/// then be restarted although OUT is finished.
pub fn is_serving(out: &Path, id: u64) -> bool {
    own_file(&out.join(serving_mark(id))).is_some()
}

/// Records that the job that wrote assembly `id` has been stopped.
pub fn end_serving(out: &Path, id: u64) {
    let out = Folder::named(out).ok().filter(|out| out.own_file(&serving_mark(id)).is_some());
    let _ = out.map(|out| destructive::remove_file(&out, &serving_mark(id)));
}

/// Gives `None` if there is no such folder.
fn open(out: &Path) -> io::Result<Option<Folder>> {
    match Folder::named(out) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}

fn finished_receipt(out: &Folder) -> io::Result<Option<Receipt>> {
    let is_finished = |receipt: &Receipt| {
        LAST_FILES.iter().any(|name| out.has(name) && receipt.files.iter().any(|it| it.name == *name))
    };
    Ok(Receipt::read(out, RECEIPT)?.filter(is_finished))
}

fn ensure_unfinished_in(out: &Folder, may_replace: impl FnOnce(u64) -> bool) -> io::Result<()> {
    let Some(receipt) = finished_receipt(out)?.filter(|receipt| !may_replace(receipt.id)) else { return Ok(()) };
    let kind = if receipt.files.iter().any(|it| it.name == ERRORS) { "evaluation" } else { "assembly" };
    let message = format!("{} holds a finished {kind}; choose another OUT, or add --force", out.path().display());
    Err(io::Error::new(ErrorKind::AlreadyExists, message))
}

fn is_foreign_in(out: &Folder, name: &str) -> io::Result<bool> {
    // Another node may be in the middle of a swap, so the file and the receipt that are seen may not belong together.
    // A file is foreign only if it looks so each time.
    for _ in 0..3 {
        if !out.has(name) || Receipt::read(out, RECEIPT)?.is_some_and(|receipt| receipt.covers(out, name)) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn ensure_no_clash_in<'a>(out: &Folder, names: impl IntoIterator<Item = &'a str>) -> io::Result<()> {
    for name in names {
        if is_foreign_in(out, name)? {
            return Err(out.refusal(name, REMEDY));
        }
    }
    Ok(())
}

fn serving_mark(id: u64) -> String {
    name::checked(SERVING_PREFIX, [id], "job")
}

impl Drafts {
    /// Ends step 1 of the swap, given the files that this writer will publish. Where several attempts can overlap, it
    /// must be called before a later one can have begun.
    pub fn prepare_swap(&self, files: &[Entry]) -> io::Result<()> {
        // The user may have put a file here while the job was running.
        ensure_no_clash_in(self.folder()?, files.iter().map(|entry| entry.name.as_str()))?;
        self.make_private_folder()
    }

    /// Step 2 of the swap. It first fences off earlier attempts and other jobs. A finished assembly is removed only
    /// under `force`. Files of this very assembly, from an earlier attempt, stay until they are replaced.
    pub fn remove_old_assembly(&self, force: bool) -> io::Result<()> {
        let out = self.folder()?;
        remove_drafts(out, |[epoch, id, _]| id != self.id || epoch < self.epoch)?;
        ensure_unfinished_in(out, |id| force || id == self.id)?;
        let Some(old) = Receipt::read(out, RECEIPT)?.filter(|old| old.id != self.id) else { return Ok(()) };
        let (last, others): (Vec<_>, Vec<_>) =
            old.intact(out).into_iter().map(|entry| entry.name).partition(|name| LAST_FILES.contains(&name.as_str()));
        let is_old_part = |it: &str| name::parse(PART_PREFIX, it).is_some_and(|[_, id, _]| id != self.id);
        let others = [others, out.own_names(|it| is_old_part(it) || it == serving_mark(old.id))].concat();
        for names in [last, others, vec![RECEIPT.to_owned()]] {
            names.iter().try_for_each(|name| self.discard(name))?;
            out.sync()?;
        }
        Ok(())
    }

    /// Steps 2 and 3 of the swap. `files` must end with the contigs or the manifest.
    pub fn publish(&self, files: &[Entry], request: Value, force: bool) -> io::Result<()> {
        self.remove_old_assembly(force)?;
        self.install(RECEIPT, request, files)
    }

    /// Makes [`is_serving`] true of this assembly.
    pub fn begin_serving(&self) -> io::Result<()> {
        self.folder()?.touch(&serving_mark(self.id), REMEDY)?.sync_all()
    }

    /// The name of a part of the file `whole`. It differs from the name of every other attempt's parts.
    pub fn part_name(&self, rank: usize, whole: &str) -> String {
        name::checked(PART_PREFIX, [self.epoch, self.id, rank as u64], whole)
    }

    /// Renames drafts of parts into place. Until a manifest lists them, they are not yet a result.
    pub fn install_parts(&self, names: &[&str]) -> io::Result<()> {
        names.iter().try_for_each(|name| self.rename_into_place(name))?;
        self.folder()?.sync()
    }

    /// Deletes the parts that earlier attempts and unfinished jobs have left.
    pub fn remove_earlier_parts(&self) -> io::Result<()> {
        let is_earlier = |[epoch, id, _]: [u64; 3]| id != self.id || epoch < self.epoch;
        let parts = self.folder()?.own_names(|it| name::parse(PART_PREFIX, it).is_some_and(is_earlier));
        parts.into_iter().try_for_each(|name| self.discard(&name))
    }
}
