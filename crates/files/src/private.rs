//! A writer's private folder, in which the old assembly waits during a swap, and what becomes of its files afterwards.
//!
//! A private folder is never simply deleted. It is [cleared](clear), by its own writer or by any later one, under two rules:
//!
//! 1. If the writer's new assembly has not got its last file, what there is of it goes, and the old receipt comes back.
//! 2. A file that has been set aside comes back if the receipt in OUT lists it, and is deleted otherwise.
//!
//! Several processes may clear one folder at once, and each may be paused or killed at any call. So they too change a
//! visible name only by moving a file into or out of the folder, which fails once that has been deleted. Every file gets a
//! fresh name there, so none replaces another, and a name that has been listed still means the same file.

use std::io::{self, ErrorKind};
use std::path::Path;

use crate::folder::Folder;
use crate::receipt::{REMEDY, Receipt};
use crate::results::{RECEIPT, given_up_mark, id_of_part, id_of_slip, is_last, serving_mark};
use crate::{destructive, name};

/// What the name of every draft begins with.
pub const DRAFT_PREFIX: &str = ".draft-";
/// What the name of a private folder ends with.
pub(crate) const SWAP: &str = "swap";
/// The draft of the receipt that stands while the new files get their names.
pub(crate) const FIRST_RECEIPT: &str = "first-receipt";
/// The draft of the receipt that stands once all have them.
pub(crate) const FINAL_RECEIPT: &str = "final-receipt";
/// It comes before the name that a file had until it was set aside.
const ASIDE: &str = "was-";

/// The epoch of an attempt, the id of its result, and the number of one of its processes.
pub(crate) type Writer = [u64; 3];

pub(crate) fn draft_name(writer: Writer, name: &str) -> String {
    name::checked(DRAFT_PREFIX, writer, name)
}

pub(crate) fn is_draft(name: &str) -> bool {
    name::parse::<3>(DRAFT_PREFIX, name).is_some()
}

/// Whether a call has failed because a file or a folder has been deleted. NFS says "stale" if another host has done so.
pub(crate) fn is_gone(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
}

pub(crate) struct Private<'a> {
    out: &'a Folder,
    writer: Writer,
    pub folder: Folder,
}

impl<'a> Private<'a> {
    /// Nothing can be moved into a folder that has been deleted, even while it is open, so a writer whose folder a later
    /// attempt has cleared can publish nothing.
    pub fn open(out: &'a Folder, writer: Writer) -> io::Result<Self> {
        Ok(Self { out, writer, folder: out.users_folder(&draft_name(writer, SWAP), REMEDY)? })
    }

    /// Takes a file out of OUT, if it is still there.
    pub fn set_aside(&self, name: &str) -> io::Result<()> {
        let hidden = draft_name([0, 0, crate::unique_number()], &[ASIDE, name].concat());
        match destructive::rename((self.out, name), (&self.folder, &hidden)) {
            Err(error) if error.kind() == ErrorKind::NotFound && !self.out.has(name)? => Ok(()),
            moved => moved,
        }
    }

    /// Deletes a file that has been set aside, so that it cannot come back.
    pub fn discard(&self, name: &str) -> io::Result<()> {
        self.names()?.iter().filter(|it| former_name(it) == Some(name)).try_for_each(|hidden| self.delete(hidden))
    }

    /// Writes and syncs the draft of a receipt.
    pub fn draft_receipt(&self, draft: &str, receipt: &Receipt) -> io::Result<()> {
        self.folder.create_checked(&draft_name(self.writer, draft), &serde_json::to_vec_pretty(receipt)?).map(drop)
    }

    /// Gives that draft a name in OUT.
    pub fn install_receipt(&self, draft: &str, name: &str) -> io::Result<()> {
        destructive::rename((&self.folder, &draft_name(self.writer, draft)), (self.out, name))?;
        self.sync()
    }

    /// Makes the moves between the two folders survive a power cut.
    pub fn sync(&self) -> io::Result<()> {
        self.folder.sync().and_then(|()| self.out.sync())
    }

    /// The receipt that the swap has set aside, with its name here.
    pub fn old_receipt(&self) -> io::Result<Option<(String, Receipt)>> {
        for hidden in self.names()?.into_iter().filter(|it| former_name(it) == Some(RECEIPT)) {
            if let Some(old) = Receipt::read(&self.folder, &hidden)?.filter(|it| it.pending != Some(self.writer)) {
                return Ok(Some((hidden, old)));
            }
        }
        Ok(None)
    }

    pub fn names(&self) -> io::Result<Vec<String>> {
        let mut names = self.folder.list()?;
        names.sort_unstable();
        Ok(names)
    }

    /// Takes one step towards deleting the folder. Gives whether no more is to be done.
    fn clear_further(&self) -> io::Result<bool> {
        // NFS keeps a deleted file under such a name for as long as some process has it open.
        let is_expected = |name: &String| is_draft(name) || name.starts_with(".nfs");
        let names = self.names()?;
        // A folder that holds anything else is one of the user's, to which another user has given this name.
        if !names.iter().all(is_expected) {
            return Ok(true);
        }
        let [first_receipt, final_receipt] = [FIRST_RECEIPT, FINAL_RECEIPT].map(|it| draft_name(self.writer, it));
        if names.contains(&first_receipt) {
            return destructive::remove_file(&self.folder, &first_receipt).map(|()| false);
        }
        if names.contains(&final_receipt) || names.iter().any(|it| former_name(it).is_some()) {
            let (receipt, old) = (Receipt::read(self.out, RECEIPT)?, self.old_receipt()?);
            // The receipts must have been read while these were the files here.
            if self.names()? != names {
                return Ok(false);
            }
            match (receipt, old) {
                (Some(new), _) if new.pending == Some(self.writer) => return self.end_swap(&new).map(|()| false),
                (None, Some((hidden, _))) => return self.put_back(&hidden, RECEIPT).map(|()| false),
                // Another swap is under way, and the old assembly is needed if that fails.
                (Some(other), Some(_)) if other.pending.is_some() && !other.has_last_file(self.out)? => {
                    return Ok(true);
                }
                (Some(receipt), _) => self.put_back_listed(&receipt, &names)?,
                (None, None) => {}
            }
            // What makes the files needless has to be durable before they are deleted.
            self.sync()?;
        }
        names.iter().filter(|it| is_draft(it)).try_for_each(|it| self.delete(it))?;
        destructive::remove_folder(self.out, &draft_name(self.writer, SWAP)).map(|()| true)
    }

    /// A result is deleted in OUT, as a draft. If a viewer has it open, NFS would otherwise keep it in this folder, which
    /// could then not be deleted.
    fn delete(&self, hidden: &str) -> io::Result<()> {
        if former_name(hidden).is_none() {
            return destructive::remove_file(&self.folder, hidden);
        }
        match destructive::rename((&self.folder, hidden), (self.out, hidden)) {
            Err(error) if !is_gone(&error) => Err(error),
            _ => destructive::remove_file(self.out, hidden),
        }
    }

    /// Completes a swap that has given the last file its name, and takes away the new files of any other.
    fn end_swap(&self, new: &Receipt) -> io::Result<()> {
        if new.has_last_file(self.out)? {
            self.out.sync()?;
            return self.install_receipt(FINAL_RECEIPT, RECEIPT);
        }
        new.intact(self.out)?.iter().try_for_each(|entry| self.set_aside(&entry.name))?;
        self.sync()?;
        self.set_aside(RECEIPT).and_then(|()| self.sync())
    }

    /// Puts back the files of the assembly that has this receipt, and its last file last.
    fn put_back_listed(&self, receipt: &Receipt, names: &[String]) -> io::Result<()> {
        let mut aside: Vec<_> = names.iter().filter_map(|hidden| Some((hidden, former_name(hidden)?))).collect();
        aside.sort_by_key(|&(_, name)| (is_last(name), id_of_slip(name).is_none()));
        for (hidden, name) in aside {
            let is_named_for_it = id_of_part(name).or(id_of_slip(name)) == Some(receipt.id)
                || [serving_mark, given_up_mark].iter().any(|mark| name == mark(receipt.id));
            let belongs = is_named_for_it || receipt.covers_as(&self.folder, hidden, name)?;
            // The file that has the name may be an equal one.
            if belongs && !receipt.covers(self.out, name)? {
                self.put_back(hidden, name)?;
            }
        }
        Ok(())
    }

    fn put_back(&self, hidden: &str, name: &str) -> io::Result<()> {
        if self.out.has(name)? {
            // Another process may have been quicker.
            return if self.folder.has(hidden)? { Err(self.out.not_ours(name, REMEDY)) } else { Ok(()) };
        }
        let is_ordered = is_last(name) || name == RECEIPT;
        let sync = || if is_ordered { self.sync() } else { Ok(()) };
        sync().and_then(|()| destructive::rename((&self.folder, hidden), (self.out, name))).and_then(|()| sync())
    }
}

/// The name that a file in a private folder had in OUT.
fn former_name(hidden: &str) -> Option<&str> {
    name::ending::<3>(DRAFT_PREFIX, hidden)?.strip_prefix(ASIDE)
}

/// The writers that have a private folder in `out`.
pub(crate) fn writers(out: &Folder) -> io::Result<Vec<Writer>> {
    let folders = out.own_names(|it| name::ending::<3>(DRAFT_PREFIX, it) == Some(SWAP))?;
    Ok(folders.iter().filter_map(|it| name::parse(DRAFT_PREFIX, it)).collect())
}

/// Fences off those of this user's writers that are chosen. It deletes their drafts, and clears their private folders.
pub(crate) fn remove_drafts(out: &Folder, is_chosen: impl Fn(Writer) -> bool) -> io::Result<()> {
    let mut with_folders = Vec::new();
    // The drafts go first, so that a writer cannot complete a swap that is being undone.
    for name in out.own_names(|name| name::parse(DRAFT_PREFIX, name).is_some_and(&is_chosen))? {
        match out.own_file(&name)? {
            Some(_) => destructive::remove_file(out, &name)?,
            None => with_folders.extend(name::parse::<3>(DRAFT_PREFIX, &name)),
        }
    }
    with_folders.into_iter().try_for_each(|writer| clear(out, writer))
}

/// Deletes the private folder of a writer whose drafts are gone, after putting back what OUT needs of it.
fn clear(out: &Folder, writer: Writer) -> io::Result<()> {
    /// The writer, and others who clear the folder, have only a few files to move.
    const ATTEMPTS: usize = 1000;
    let mut obstacle = io::Error::other(format!("{} keeps changing", out.path().display()));
    for _ in 0..ATTEMPTS {
        let step = match Private::open(out, writer) {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => return Ok(()),
            opened => opened.and_then(|private| private.clear_further()),
        };
        match step {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            Err(error) if is_gone(&error) || error.kind() == ErrorKind::DirectoryNotEmpty => obstacle = error,
            Err(error) => return Err(error),
        }
    }
    Err(obstacle)
}

/// Gives `None` if there is no such folder.
pub(crate) fn open(out: &Path) -> io::Result<Option<Folder>> {
    match Folder::named(out) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        opened => opened.map(Some),
    }
}
