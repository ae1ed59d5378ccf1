//! The folder that `thresh simulate` writes. It replaces all files of an earlier simulation, and no others.

use std::fs::File;
use std::io;
use std::path::Path;

use crate::drafts::{Drafts, remove_drafts};
use crate::folder::Folder;
use crate::receipt::{Entry, Receipt};

const RECEIPT_ENDING: &str = "thresh-simulation.json";

/// The files of one simulation, which are drafts until all are complete.
pub struct SimulatedFiles {
    drafts: Drafts,
    receipt: String,
    finished: Vec<Entry>,
}

impl SimulatedFiles {
    /// Fails if one of `names` is taken by a file that thresh did not make. Shards that write into one folder at the
    /// same time must differ in `prefix`, which gives each a receipt of its own.
    pub fn begin(path: &Path, prefix: &str, names: &[String]) -> io::Result<Self> {
        let receipt = format!("{prefix}{RECEIPT_ENDING}");
        let id = xxhash_rust::xxh3::xxh3_64(receipt.as_bytes());
        let folder = &Folder::named_or_new(path)?;
        Receipt::read(folder, &receipt)?;
        names.iter().try_for_each(|name| ensure_replaceable(folder, name))?;
        remove_drafts(folder, |[_, owner, _]| owner == id)?;
        let drafts = Drafts::new(path, id, 0, fastrand::u64(..));
        drafts.make_private_folder()?;
        Ok(Self { drafts, receipt, finished: Vec::new() })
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
        let earlier = Receipt::read(folder, &self.receipt)?.map_or(Vec::new(), |it| it.intact(folder));
        for Entry { name, .. } in earlier.iter().filter(|old| self.finished.iter().all(|new| new.name != old.name)) {
            if receipts_that_list(folder, name).all(|receipt| receipt == self.receipt) {
                self.drafts.discard(name)?;
            }
        }
        self.drafts.install(&self.receipt, serde_json::Value::Null, &self.finished)
    }
}

/// Every shard writes the same genome and probes, so any shard's receipt may be the one that lists a file.
fn receipts_that_list(folder: &Folder, name: &str) -> impl Iterator<Item = String> {
    let lists =
        move |receipt: &String| matches!(Receipt::read(folder, receipt), Ok(Some(it)) if it.covers(folder, name));
    folder.own_names(|name| name.ends_with(RECEIPT_ENDING)).into_iter().filter(lists)
}

fn ensure_replaceable(folder: &Folder, name: &str) -> io::Result<()> {
    let is_listed = || receipts_that_list(folder, name).next().is_some();
    if !folder.has(name) || is_listed() { Ok(()) } else { Err(folder.refusal(name, "choose another folder with -o")) }
}
