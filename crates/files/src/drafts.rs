//! Drafts: results that are being written, under hidden names in the folder where they will end up.
//!
//! A node can be paused at any point, and wake up after other nodes have taken over and published. It must then be
//! unable to harm their files. So every step by which a writer changes a visible name needs something of its own: it
//! renames one of its drafts into place, or it moves an old file into its private folder. Deleting a writer's drafts
//! and its folder therefore fences it off, without a lock that a paused process could hold for ever.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use crate::receipt::{Entry, Receipt};
use crate::{destructive, is_taken, name, names_in, sync_folder};

/// What the name of every draft begins with.
pub const DRAFT_PREFIX: &str = ".draft-";

/// The drafts of one writer. Those that have not been renamed are deleted when this is dropped.
pub struct Drafts {
    pub(crate) folder: PathBuf,
    pub(crate) id: u64,
    pub(crate) epoch: u64,
    writer: u64,
}

impl Drafts {
    /// `id` names the result. Of two attempts at it, the one with the greater `epoch` prevails. `writer` must differ
    /// between the processes of one attempt. Nothing is made on disk yet.
    pub fn new(folder: &Path, id: u64, epoch: u64, writer: u64) -> Self {
        Self { folder: folder.to_owned(), id, epoch, writer }
    }

    /// The drafts of a result that one process makes in one attempt.
    pub fn of_lone_writer(folder: &Path) -> Self {
        Self::new(folder, fastrand::u64(..), 0, 0)
    }

    /// Makes the private folder, without which this writer can neither remove an old result nor install a new one.
    /// It must be called before a later attempt can have begun, so that such an attempt finds the folder and deletes it.
    pub(crate) fn make_private_folder(&self) -> io::Result<()> {
        fs::create_dir(self.private_folder())
    }

    /// Where another writer of the same attempt has its draft of a file.
    pub fn path_by(&self, writer: u64, name: &str) -> PathBuf {
        self.folder.join(name::checked(DRAFT_PREFIX, [self.epoch, self.id, writer], name))
    }

    /// Makes an empty draft, open for reading and writing.
    pub fn create(&self, name: &str) -> io::Result<File> {
        File::create_new(self.path(name))
    }

    /// Describes a draft that is complete and has this checksum.
    pub fn entry(&self, name: &str, crc32: u32) -> io::Result<Entry> {
        Ok(Entry::new(name, &self.path(name).metadata()?, crc32))
    }

    /// Writes and syncs a whole draft.
    pub fn write(&self, name: &str, content: &[u8]) -> io::Result<Entry> {
        write_synced(&self.path(name), content)?;
        self.entry(name, crc32fast::hash(content))
    }

    /// Gives a draft its final name.
    pub(crate) fn rename_into_place(&self, name: &str) -> io::Result<()> {
        destructive::rename(&self.path(name), &self.folder.join(name))
    }

    /// Takes a file out of sight. It is deleted with the private folder.
    pub(crate) fn discard(&self, name: &str) -> io::Result<()> {
        match destructive::rename(&self.folder.join(name), &self.private_folder().join(name)) {
            // Another node that shares the folder has been quicker.
            Err(error) if error.kind() == ErrorKind::NotFound && is_taken(&self.private_folder()) => Ok(()),
            moved => moved,
        }
    }

    /// Writes the receipt, and then renames the drafts into place in the order given. The last one gets its name only
    /// when the names of all the others are on disk.
    pub(crate) fn install(&self, receipt_name: &str, request: serde_json::Value, new: &[Entry]) -> io::Result<()> {
        let (path, draft) = (self.folder.join(receipt_name), self.private_folder().join("receipt"));
        let mut files = Receipt::read(&path)?.map_or(Vec::new(), |old| old.intact(&self.folder));
        files.extend_from_slice(new);
        write_synced(&draft, &serde_json::to_vec_pretty(&Receipt::new(self.id, request, files))?)?;
        destructive::rename(&draft, &path)?;
        sync_folder(&self.folder)?;

        let (last, others) = new.split_last().expect("a result has at least one file");
        others.iter().try_for_each(|entry| self.rename_into_place(&entry.name))?;
        sync_folder(&self.folder)?;
        self.rename_into_place(&last.name)?;
        sync_folder(&self.folder)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.path_by(self.writer, name)
    }

    fn private_folder(&self) -> PathBuf {
        self.path("swap")
    }
}

impl Drop for Drafts {
    fn drop(&mut self) {
        // What cannot be deleted now is deleted by the next job that publishes here.
        let _ = remove_drafts(&self.folder, |owner| owner == [self.epoch, self.id, self.writer]);
    }
}

/// Deletes the drafts whose epoch, id and writer are chosen.
pub(crate) fn remove_drafts(folder: &Path, is_chosen: impl Fn([u64; 3]) -> bool) -> io::Result<()> {
    for name in names_in(folder).into_iter().filter(|name| name::parse(DRAFT_PREFIX, name).is_some_and(&is_chosen)) {
        let path = folder.join(name);
        if path.is_dir() { destructive::remove_tree(&path)? } else { destructive::remove_file(&path)? }
    }
    Ok(())
}

fn write_synced(path: &Path, content: &[u8]) -> io::Result<()> {
    let mut file = File::create_new(path)?;
    file.write_all(content)?;
    file.sync_data()
}
