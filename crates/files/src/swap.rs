//! How a new assembly takes the place of an old one. The old one is deleted last:
//!
//! 1. All new files, and their receipts, are written and synced as drafts, while the old assembly is untouched.
//! 2. The old last file, the other old files and then their receipt are set aside in the writer's private folder.
//! 3. A pending receipt gets its name, then the new files, and then the new last file. That decides the swap.
//! 4. The final receipt takes the place of the pending one, and the private folder is [cleared](crate::private).
//!
//! So at every moment an assembly whose last file is in OUT is whole, and each of its files is listed. Until the swap is
//! decided, clearing the private folder undoes it. A writer that fails does that itself. If it is killed, the next
//! writer does, or the next command, by [`recover`].

use std::collections::BTreeSet;
use std::fs::{File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::Path;

use serde_json::Value;

use crate::drafts::Drafts;
use crate::folder::Folder;
use crate::private::{
    self, FINAL_RECEIPT, FIRST_RECEIPT, Private, SWAP, Writer, draft_name, is_gone, open, remove_drafts,
};
use crate::receipt::{Entry, REMEDY, Receipt};
use crate::replacing::{Look, ensure_no_clash_in, ensure_no_foreign_parts, ensure_replaceable_in, read_slip};
use crate::results::{
    GIVEN_UP_PREFIX, PART_PREFIX, RECEIPT, SLIP_PREFIX, id_of_part, id_of_serving_mark, id_of_slip, is_last,
    serving_mark,
};
use crate::{destructive, name};

/// The draft that a writer keeps locked from the start of its swap, to show that it is alive.
const LOCK: &str = "lock";
/// The last number in the name of a part has the rank in so many bits, and the [turn](Drafts::in_turn) above them.
const RANK_BITS: u32 = 32;

/// Puts back the old assembly in `out`, if a writer has died in the midst of replacing it.
///
/// Where locks do not reach, a writer that is alive may be taken for dead. It then fails, and nothing is lost.
pub fn recover(out: &Path) -> io::Result<()> {
    let Some(out) = &open(out)? else { return Ok(()) };
    for writer in private::writers(out)? {
        match has_died_in_swap(out, writer) {
            Ok(true) => remove_drafts(out, |it| it == writer).map_err(|error| not_undone(out, writer, &error))?,
            Err(error) if !is_gone(&error) && error.kind() != ErrorKind::AlreadyExists => return Err(error),
            _ => {}
        }
    }
    Ok(())
}

fn has_died_in_swap(out: &Folder, writer: Writer) -> io::Result<bool> {
    Ok(!Private::open(out, writer)?.names()?.is_empty() && !is_alive(out, writer)?)
}

fn is_alive(out: &Folder, writer: Writer) -> io::Result<bool> {
    match out.open(&draft_name(writer, LOCK), File::options().read(true), REMEDY) {
        Err(error) if is_gone(&error) => Ok(false),
        lock => Ok(matches!(lock?.try_lock_shared(), Err(TryLockError::WouldBlock))),
    }
}

fn not_undone(out: &Folder, writer: Writer, error: &io::Error) -> io::Error {
    let folder = out.path().join(draft_name(writer, SWAP));
    let message =
        format!("files of the old assembly may wait in {} for the next command to put back: {error}", folder.display());
    io::Error::new(error.kind(), message)
}

impl Drafts {
    /// Whether a writer holds the lock of a swap in `out`, so that [`recover`] would leave that swap alone.
    pub fn are_being_swapped(out: &Path) -> io::Result<bool> {
        let Some(out) = &open(out)? else { return Ok(false) };
        Ok(private::writers(out)?.into_iter().any(|writer| is_alive(out, writer).unwrap_or(false)))
    }

    /// Fails if publishing these files would overwrite one of the user's, or replace another assembly than the one that
    /// is `forfeited`. The user may have put either here while the job was running.
    ///
    /// No other file may keep one of the names of the `results`, even if those are left in parts or go to another folder.
    pub fn ensure_publishable(&self, files: &[Entry], results: &[&str], forfeited: Option<u64>) -> io::Result<()> {
        let names = BTreeSet::from_iter(files.iter().map(Entry::name).chain(results.iter().copied()));
        ensure_no_clash_in(self.folder()?, names)?;
        // A team that publishes again replaces its slips before the swap, and deletes its earlier parts after it.
        let out = self.folder()?;
        for name in out.list()?.iter().filter(|it| self.has_named(PART_PREFIX, it) || self.has_named(SLIP_PREFIX, it)) {
            out.ensure_free_or_own(name, REMEDY)?;
        }
        ensure_no_foreign_parts(out, Look::BeforeSwap, |_| false)?;
        self.ensure_replaceable(forfeited)
    }

    /// Replaces the assembly that is `forfeited`, or an earlier attempt at this one, or else fails and leaves that in
    /// place. `files` must end with the last file, and `parts` are those that have been installed in this folder.
    pub fn publish(&self, files: &[Entry], parts: &[&str], request: Value, forfeited: Option<u64>) -> io::Result<()> {
        self.swap(forfeited, |private, old| {
            let (out, (last, others)) = (self.folder()?, files.split_last().expect("a result has at least one file"));
            // Another job that has published here has deleted them.
            files.iter().try_for_each(|entry| self.open(&entry.name).map(drop))?;
            let open_part = |name: &str| out.open(name, File::options().read(true), REMEDY);
            parts.iter().try_for_each(|part| open_part(part).map(drop))?;
            let intact = old.as_ref().map_or(Ok(Vec::new()), |old| old.intact(out))?;
            let is_taken_over = |name: &&str| intact.iter().any(|old| old.name == *name);
            ensure_no_clash_in(out, files.iter().map(Entry::name).filter(|name| !is_taken_over(name)))?;

            let mut receipt = Receipt::new(self.id, request, files.to_vec());
            receipt.reads = self.reads;
            receipt.parts = parts.iter().map(|&part| part.to_owned()).collect();
            receipt.sign(out, &last.name, |it| if id_of_part(it).is_some() { open_part(it) } else { self.open(it) })?;
            private.draft_receipt(FINAL_RECEIPT, &receipt)?;
            // An earlier attempt has the same contigs, so its files stay until each is replaced.
            let is_earlier = old.as_ref().is_some_and(|it| it.id == self.id && it.has_results_of(files));
            let is_surplus = |name: &String| is_earlier && files.iter().all(|it| it.name != *name);
            let surplus = BTreeSet::from_iter(intact.iter().map(|it| it.name.clone()).filter(is_surplus));
            let (earlier, old) = if is_earlier { (old, None) } else { (None, old) };
            match earlier {
                Some(earlier) => {
                    receipt.files.extend_from_slice(&intact);
                    receipt.parts.extend(earlier.parts);
                }
                None => receipt.pending = Some(self.writer()),
            }
            private.draft_receipt(FIRST_RECEIPT, &receipt)?;

            self.set_old_aside(private, old.map(|old| (old.id, intact)))?;
            private.install_receipt(FIRST_RECEIPT, RECEIPT)?;
            others.iter().try_for_each(|entry| self.rename_into_place(&entry.name))?;
            out.sync()?;
            self.rename_into_place(&last.name)?;
            out.sync()?;
            private.install_receipt(FINAL_RECEIPT, RECEIPT)?;
            surplus.iter().try_for_each(|name| private.set_aside(name)).map(|()| crate::privacy::explain(out.path()))
        })
    }

    /// Removes the assembly that is `forfeited`, once its replacement has been published in another folder. It fails if a
    /// file would stay that has the name of one of the `results`, and could be taken for that.
    pub fn remove_old_assembly(&self, results: &[&str], forfeited: Option<u64>) -> io::Result<()> {
        self.swap(forfeited, |private, old| {
            let (out, old) = (self.folder()?, old.filter(|old| (old.id, old.reads) != (self.id, self.reads)));
            let intact = old.as_ref().map_or(Ok(Vec::new()), |old| old.intact(out))?;
            ensure_no_clash_in(out, results.iter().copied().filter(|name| intact.iter().all(|it| it.name != *name)))?;
            self.set_old_aside(private, old.map(|old| (old.id, intact)))?;
            // Without its receipt, nothing of it comes back.
            let Some((hidden, _)) = private.old_receipt()? else { return Ok(()) };
            destructive::remove_file(&private.folder, &hidden).and_then(|()| private.sync())
        })
    }

    /// Fences off earlier attempts and other jobs, and calls `change` with the receipt that OUT then has. If that fails,
    /// it is undone.
    fn swap(
        &self,
        forfeited: Option<u64>,
        change: impl FnOnce(&Private, Option<Receipt>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (out, private) = (self.folder()?, self.private_folder()?);
        self.hold_lock(LOCK)?;
        remove_drafts(out, |[epoch, id, _]| id != self.id || epoch < self.epoch)?;
        let old = Receipt::read(out, RECEIPT)?;
        self.ensure_replaceable(forfeited)?;
        change(&private, old).map_err(|error| match self.withdraw() {
            Ok(()) => error,
            Err(again) => io::Error::new(error.kind(), format!("{error}; {}", not_undone(out, self.writer(), &again))),
        })
    }

    fn ensure_replaceable(&self, forfeited: Option<u64>) -> io::Result<()> {
        let remedy = "it has appeared since this command began; choose another OUT, or run it again with --force";
        let out = self.folder()?;
        let is_outdated = self.first_out.as_ref().map_or(Ok(false), |it| it.is_outdated(out))?;
        ensure_replaceable_in(out, |id| id == self.id || Some(id) == forfeited && !is_outdated, remedy)
    }

    /// Step 2 of the swap, given the old assembly's id and intact files. The parts that unfinished jobs have left go too.
    fn set_old_aside(&self, private: &Private, old: Option<(u64, Vec<Entry>)>) -> io::Result<()> {
        let out = self.folder()?;
        ensure_no_foreign_parts(out, Look::InSwap, |it| self.has_named(PART_PREFIX, it))?;
        let listed = old.iter().flat_map(|(_, files)| files).map(|it| it.name.clone());
        let (last, mut others): (Vec<_>, Vec<_>) = listed.partition(|it| is_last(it));
        let keeps_mark = old.as_ref().is_none_or(|&(id, _)| id != self.id);
        let is_old_mark = |it: &str| id_of_serving_mark(it).is_some_and(|id| id != self.id || !keeps_mark);
        let is_old = |it: &str| id_of_part(it).is_some_and(|id| id != self.id) || is_old_mark(it);
        others.extend(out.own_names(|it| is_old(it) || name::parse::<1>(GIVEN_UP_PREFIX, it).is_some())?);
        let slips = out.own_names(|it| id_of_slip(it).is_some_and(|id| id != self.id))?;
        private.sync()?;
        for names in [last, others, slips, Vec::from_iter(old.map(|_| RECEIPT.to_owned()))] {
            if !names.is_empty() {
                names.iter().try_for_each(|name| private.set_aside(name)).and_then(|()| private.sync())?;
            }
        }
        Ok(())
    }

    /// Makes [`is_serving`](crate::out::is_serving) true of this assembly.
    pub fn begin_serving(&self) -> io::Result<()> {
        self.folder()?.touch(&serving_mark(self.id), REMEDY)?.sync_all()
    }

    /// The name of a part of the file `whole`. It differs from the name of every other publication's parts.
    pub fn part_name(&self, rank: usize, whole: &str) -> String {
        name::checked(PART_PREFIX, [self.epoch, self.id, self.turn << RANK_BITS | rank as u64], whole)
    }

    /// Whether this is a name that a writer of this attempt gives to a part, or to a slip.
    fn has_named(&self, prefix: &str, name: &str) -> bool {
        name::parse(prefix, name).is_some_and(|[epoch, id, _]| [epoch, id] == [self.epoch, self.id])
    }

    /// Renames drafts of parts into place, after their slip. Until a manifest lists them, they are not yet a result.
    pub fn install_parts(&self, parts: &[Entry]) -> io::Result<()> {
        let (out, slip) = (self.folder()?, name::checked(SLIP_PREFIX, self.writer(), "list"));
        // Until they are replaced, the parts of this writer's last publication must stay listed.
        let listed = [parts, &read_slip(out, &slip)?].concat();
        self.write(&slip, &serde_json::to_vec(&Receipt::new(self.id, Value::Null, listed))?)?;
        self.rename_into_place(&slip)?;
        out.sync()?;
        parts.iter().try_for_each(|part| self.rename_into_place(&part.name))?;
        out.sync()
    }

    /// Deletes the parts that earlier publications of this assembly have left, and then the slips of earlier attempts.
    pub fn remove_earlier_parts(&self) -> io::Result<()> {
        let out = self.folder()?;
        for (prefix, turn) in [(PART_PREFIX, self.turn), (SLIP_PREFIX, 0)] {
            let is_earlier =
                |[epoch, id, last]: [u64; 3]| id == self.id && (epoch, last >> RANK_BITS) < (self.epoch, turn);
            let names = out.own_names(|it| name::parse(prefix, it).is_some_and(is_earlier))?;
            // No later attempt needs them either, so this is harmless even if the writer has been fenced off.
            if !names.is_empty() {
                names.iter().try_for_each(|name| destructive::remove_file(out, name)).and_then(|()| out.sync())?;
            }
        }
        Ok(())
    }
}
