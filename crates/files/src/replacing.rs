//! Decides whether what OUT holds may be replaced. A command asks at its start, and again around the swap.

use std::collections::BTreeSet;
use std::fs::Metadata;
use std::io;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;

use crate::folder::Folder;
use crate::private::{Private, is_gone};
use crate::receipt::{Entry, REMEDY, Receipt};
use crate::results::{MANIFEST, RECEIPT, id_of_part, id_of_slip, kind_of};
use crate::{parts, private};

/// During a swap, the old assembly is held until the new one is finished.
pub(crate) fn held_receipt(out: &Folder) -> io::Result<Option<Receipt>> {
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

pub(crate) fn time_of_change(file: &Metadata) -> (i64, i64) {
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
            // A team that publishes twice may divide the results in another way, and give other bytes the same names.
            if let Some(edited) = first_without_slip(out, false, parts::damaged(out, &manifest, is_in_doubt)?)? {
                return Ok(Some(edited));
            }
        }
        here.retain(|name| !listed.contains(name));
        first_without_slip(out, look == Look::AtStart, here)
    };
    // Another node may be in the middle of a swap, so a part is foreign only if it looks so twice.
    match find()? {
        Some(name) if find()?.as_ref() == Some(&name) => Err(out.refusal(&name, REMEDY)),
        _ => Ok(()),
    }
}

/// Names one of these parts that no slip lists as it is.
fn first_without_slip(out: &Folder, trusts_times: bool, mut parts: BTreeSet<String>) -> io::Result<Option<String>> {
    for name in out.own_names(|name| !parts.is_empty() && id_of_slip(name).is_some())? {
        let listed = read_slip(out, &name)?;
        let written = out.own_file(&name)?.filter(|_| trusts_times).and_then(|it| it.modified().ok());
        for part in &listed {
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

/// The parts that a slip lists. There are none if it is missing or damaged.
pub(crate) fn read_slip(out: &Folder, name: &str) -> io::Result<Vec<Entry>> {
    match Receipt::read(out, name) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(Vec::new()),
        read => Ok(read?.map_or_else(Vec::new, |slip| slip.files)),
    }
}

/// Whether a writer has begun a swap that is neither over nor undone.
fn is_in_swap(out: &Folder) -> io::Result<bool> {
    let has_begun = |writer| Private::open(out, writer).and_then(|it| it.names()).is_ok_and(|it| !it.is_empty());
    Ok(private::writers(out)?.into_iter().any(has_begun))
}

pub(crate) fn is_foreign_in(out: &Folder, name: &str) -> io::Result<bool> {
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
