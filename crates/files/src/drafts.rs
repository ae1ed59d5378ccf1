//! Drafts: results that are being written, under hidden names in the folder where they will end up.
//!
//! A node can be paused at any point, and wake up after other nodes have taken over and published. It must then be
//! unable to harm their files. So every step by which a writer changes a visible name needs something of its own: it
//! renames one of its drafts into place, or it moves an old file into its private folder. Deleting a writer's drafts
//! and its folder therefore fences it off, without a lock that a paused process could hold for ever.
//!
//! In a folder without the sticky bit, another user can give a draft's name to any file of this user's, such as the
//! contigs of an earlier sample. So a draft is known by its inode, and its name only says where to look.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use crate::folder::{Folder, Pulse};
use crate::privacy::mode_of_results;
use crate::private::{Private, SWAP, Writer, draft_name, remove_drafts};
use crate::receipt::{Entry, REMEDY};
use crate::{FirstOut, destructive};

/// The drafts of one writer. Those that have not been renamed are deleted when this is dropped.
pub struct Drafts {
    path: PathBuf,
    /// It is opened at the first use, since a node that writes nothing need not have it.
    folder: OnceLock<Folder>,
    pub(crate) first_out: Option<FirstOut>,
    /// The inode of each draft that this writer has made, by the name of its result.
    inodes: Mutex<BTreeMap<String, u64>>,
    /// See [`Drafts::hold_lock`].
    lock: Mutex<Option<File>>,
    pulse: Option<Pulse>,
    pub(crate) id: u64,
    pub(crate) reads: Option<u64>,
    pub(crate) epoch: u64,
    /// See [`Drafts::in_turn`].
    pub(crate) turn: u64,
    writer: u64,
}

impl Drafts {
    /// The epoch of a writer that acts once its job has ended, and so prevails over all of its attempts.
    pub const LAST_EPOCH: u64 = u64::MAX;

    /// `id` names the result. Of two attempts at it, the one with the greater `epoch` prevails. `writer` must differ
    /// between the processes of one attempt. Nothing is made on disk yet.
    pub fn new(folder: &Path, id: u64, epoch: u64, writer: u64) -> Self {
        let (first_out, inodes, lock, pulse) = Default::default();
        Self {
            path: folder.to_owned(),
            folder: OnceLock::new(),
            first_out,
            inodes,
            lock,
            pulse,
            id,
            reads: None,
            epoch,
            turn: 0,
            writer,
        }
    }

    /// The drafts of a result that one process makes in one attempt.
    pub fn of_lone_writer(folder: &Path) -> Self {
        Self::new(folder, crate::unique_number(), 0, 0)
    }

    /// Gives the digest of the reads that the result is made of. One of other reads is another result, whatever its id.
    pub fn with_reads(mut self, reads: Option<u64>) -> Self {
        self.reads = reads;
        self
    }

    /// Gives the number of times that this attempt has published before. It may divide the results otherwise this time, so its
    /// parts get other names.
    pub fn in_turn(mut self, turn: u64) -> Self {
        self.turn = turn;
        self
    }

    /// Has `pulse` called at each step. Replacing thousands of parts on a file server takes long, and must not be taken for
    /// a hang.
    pub fn with_pulse(mut self, pulse: impl Fn() + Send + Sync + 'static) -> Self {
        self.pulse = Some(Arc::new(pulse));
        self
    }

    /// Has every step fail if the path leads to another folder than this, and lets no later result there count as forfeited.
    pub fn only_in(mut self, first_out: Option<FirstOut>) -> Self {
        self.first_out = first_out;
        self
    }

    pub(crate) fn folder(&self) -> io::Result<&Folder> {
        if let Some(folder) = self.folder.get() {
            return Ok(folder);
        }
        let opened = Folder::named(&self.path);
        let folder = match &self.first_out {
            // It could be opened at the start, so this host may have lost a mount that others still have.
            Some(first) => opened
                .and_then(|folder| first.ensure_is(&folder).map(|()| folder))
                .map_err(|error| io::Error::new(io::ErrorKind::NotConnected, error))?,
            None => opened?,
        };
        Ok(self.folder.get_or_init(|| folder.with_pulse(self.pulse.clone())))
    }

    /// Makes the private folder, without which this writer can neither remove an old result nor install a new one.
    /// It must be called before a later attempt can have begun, so that such an attempt finds the folder and deletes it.
    pub fn make_private_folder(&self) -> io::Result<()> {
        self.folder()?.create_folder(&self.draft_of(SWAP))
    }

    /// Whether another writer of the same attempt has made its private folder in this very folder.
    pub fn shares_folder_with(&self, writer: u64) -> io::Result<bool> {
        self.folder()?.has(&self.draft_by(writer, SWAP))
    }

    /// Deletes this writer's drafts and its private folder. A swap that has not been decided is undone.
    pub fn withdraw(&self) -> io::Result<()> {
        // NFS cannot delete a file that is open.
        self.lock.lock().expect("nothing panics under this lock").take();
        self.folder.get().map_or(Ok(()), |folder| remove_drafts(folder, |writer| writer == self.writer()))
    }

    /// Makes an empty draft, and keeps it locked if the filesystem has locks.
    pub(crate) fn hold_lock(&self, name: &str) -> io::Result<()> {
        let file = self.create(name)?;
        let _ = file.try_lock();
        *self.lock.lock().expect("nothing panics under this lock") = Some(file);
        Ok(())
    }

    /// Makes an empty draft, open for reading and writing.
    pub fn create(&self, name: &str) -> io::Result<File> {
        let file = self.folder()?.create(&self.draft_of(name), mode_of_results(), &[])?;
        self.inodes().insert(name.to_owned(), file.metadata()?.ino());
        Ok(file)
    }

    /// The inode of a draft, if this writer has made it. Other writers need that for [`Drafts::open_by`].
    pub fn inode_of(&self, name: &str) -> Option<u64> {
        self.inodes().get(name).copied()
    }

    /// Opens, for reading and writing, the draft that another writer of the same attempt has made.
    pub fn open_by(&self, writer: u64, name: &str, inode: u64) -> io::Result<File> {
        let file = self.folder()?.open(&self.draft_by(writer, name), File::options().read(true).write(true), REMEDY)?;
        if file.metadata()?.ino() == inode { Ok(file) } else { Err(exchanged(name)) }
    }

    /// Describes a draft that is complete and has this checksum.
    pub fn entry(&self, name: &str, crc32: u32) -> io::Result<Entry> {
        Ok(Entry::new(name, &self.open(name)?.metadata()?, crc32))
    }

    /// Writes and syncs a whole draft, and reads it back.
    pub fn write(&self, name: &str, content: &[u8]) -> io::Result<Entry> {
        let draft = self.folder()?.create_checked(&self.draft_of(name), content)?;
        self.inodes().insert(name.to_owned(), draft.metadata()?.ino());
        self.entry(name, crc32fast::hash(content))
    }

    /// Gives a draft its final name.
    pub(crate) fn rename_into_place(&self, name: &str) -> io::Result<()> {
        let (folder, draft) = (self.folder()?, self.draft_of(name));
        // Another user may have exchanged the draft, or taken the name, since they were last looked at.
        self.open(name)?;
        folder.ensure_free_or_own(name, REMEDY)?;
        destructive::rename((folder, &draft), (folder, name))
    }

    /// Opens a draft to read it. Fails if its name now leads to another file than the one that this writer has made.
    pub(crate) fn open(&self, name: &str) -> io::Result<File> {
        let file = self.folder()?.open(&self.draft_of(name), File::options().read(true), REMEDY)?;
        if self.inode_of(name) == Some(file.metadata()?.ino()) { Ok(file) } else { Err(exchanged(name)) }
    }

    fn inodes(&self) -> MutexGuard<'_, BTreeMap<String, u64>> {
        self.inodes.lock().expect("nothing panics under this lock")
    }

    pub(crate) fn writer(&self) -> Writer {
        [self.epoch, self.id, self.writer]
    }

    pub(crate) fn private_folder(&self) -> io::Result<Private<'_>> {
        Private::open(self.folder()?, self.writer())
    }

    fn draft_of(&self, name: &str) -> String {
        self.draft_by(self.writer, name)
    }

    fn draft_by(&self, writer: u64, name: &str) -> String {
        draft_name([self.epoch, self.id, writer], name)
    }
}

impl Drop for Drafts {
    fn drop(&mut self) {
        // What cannot be done now is done by the next job that publishes here.
        let _ = self.withdraw();
    }
}

fn exchanged(name: &str) -> io::Error {
    io::Error::other(format!(
        "the draft of {name} has been exchanged for another file; see who can write to the folder"
    ))
}
