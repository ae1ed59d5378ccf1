//! The folder that `thresh simulate` writes. It replaces all files of an earlier simulation, and no others.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use serde_json::Value;

use crate::drafts::Drafts;
use crate::folder::Folder;
use crate::private::{FINAL_RECEIPT, remove_drafts};
use crate::receipt::{Entry, Receipt};

const RECEIPT_ENDING: &str = "thresh-simulation.json";
const REMEDY: &str = "choose another folder with -o";

/// The files of one simulation, which are drafts until all are complete.
pub struct SimulatedFiles {
    drafts: Drafts,
    receipt: String,
    simulation: Value,
    finished: Vec<Entry>,
}

impl SimulatedFiles {
    /// Fails if one of `names` is taken by a file that thresh did not make. Shards that write into one folder at the
    /// same time must differ in `prefix`, which gives each a receipt of its own. They must agree in `simulation`, since
    /// `*.fq` would otherwise name reads that do not belong together.
    pub fn begin(path: &Path, prefix: &str, simulation: Value, names: &[String]) -> io::Result<Self> {
        let receipt = format!("{prefix}{RECEIPT_ENDING}");
        let id = xxhash_rust::xxh3::xxh3_64(receipt.as_bytes());
        let folder = &Folder::named_or_new(path)?;
        Receipt::read(folder, &receipt)?;
        names.iter().try_for_each(|name| ensure_replaceable(folder, name))?;
        ensure_no_other(folder, &receipt, &simulation, names)?;
        remove_drafts(folder, |[_, owner, _]| owner == id)?;
        let drafts = Drafts::new(path, id, 0, crate::unique_number());
        drafts.make_private_folder()?;
        Ok(Self { drafts, receipt, simulation, finished: Vec::new() })
    }

    /// Makes the draft of a file.
    pub fn create(&self, name: &str) -> io::Result<File> {
        self.drafts.create(name)
    }

    /// Records that a draft is complete and has this checksum.
    pub fn finish(&mut self, name: &str, crc32: u32) -> io::Result<()> {
        self.drafts.entry(name, crc32).map(|entry| self.finished.push(entry))
    }

    /// Renames the finished drafts into place. Other files of the earlier simulation go, since `*.fq` would otherwise
    /// name the reads of two genomes.
    pub fn install(self) -> io::Result<()> {
        let folder = self.drafts.folder()?;
        self.finished.iter().try_for_each(|entry| ensure_replaceable(folder, &entry.name))?;
        let names: Vec<_> = self.finished.iter().map(|entry| entry.name.clone()).collect();
        ensure_no_other(folder, &self.receipt, &self.simulation, &names)?;
        let earlier = Receipt::read(folder, &self.receipt)?.map_or(Ok(Vec::new()), |it| it.intact(folder))?;
        let (private, mut listed) = (self.drafts.private_folder()?, self.finished.clone());
        for entry in earlier {
            if names.contains(&entry.name) || receipts_that_list(folder, &entry.name)?.len() > 1 {
                listed.push(entry);
            } else {
                private.set_aside(&entry.name)?;
            }
        }
        private.draft_receipt(FINAL_RECEIPT, &Receipt::new(self.drafts.id, self.simulation.clone(), listed))?;
        private.install_receipt(FINAL_RECEIPT, &self.receipt)?;
        let (last, others) = names.split_last().expect("a simulation has at least one file");
        others.iter().try_for_each(|name| self.drafts.rename_into_place(name)).and_then(|()| folder.sync())?;
        self.drafts.rename_into_place(last).and_then(|()| folder.sync())
    }
}

/// The receipts of all shards, with their names. A file that is no receipt of this user's is passed over.
fn receipts(folder: &Folder) -> io::Result<Vec<(String, Receipt)>> {
    let mut receipts = Vec::new();
    for name in folder.own_names(|name| name.ends_with(RECEIPT_ENDING))? {
        match Receipt::read(folder, &name) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            receipt => receipts.extend(receipt?.map(|receipt| (name, receipt))),
        }
    }
    Ok(receipts)
}

/// Every shard writes the same genome and probes, so any shard's receipt may be the one that lists a file.
fn receipts_that_list(folder: &Folder, name: &str) -> io::Result<Vec<String>> {
    let if_listing = |(it, receipt): (String, Receipt)| Ok(receipt.covers(folder, name)?.then_some(it));
    receipts(folder)?.into_iter().map(if_listing).filter_map(Result::transpose).collect()
}

fn ensure_replaceable(folder: &Folder, name: &str) -> io::Result<()> {
    let is_free = !folder.has(name)? || !receipts_that_list(folder, name)?.is_empty();
    if is_free { Ok(()) } else { Err(folder.refusal(name, REMEDY)) }
}

/// Fails if a shard of another simulation has a file here that would stay. Deleting it is left to the user, since the
/// other shards of this one may be replacing such files at the same time.
fn ensure_no_other(folder: &Folder, own: &str, simulation: &Value, names: &[String]) -> io::Result<()> {
    for (_, other) in receipts(folder)?.iter().filter(|(name, it)| name != own && it.request != *simulation) {
        if let Some(left) = other.intact(folder)?.iter().find(|entry| !names.contains(&entry.name)) {
            let path = folder.path().join(&left.name);
            let message = format!("{} is of another simulation; delete the files of that, or {REMEDY}", path.display());
            return Err(io::Error::new(ErrorKind::AlreadyExists, message));
        }
    }
    Ok(())
}
