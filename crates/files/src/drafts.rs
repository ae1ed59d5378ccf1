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
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, OnceLock};

use crate::folder::{Folder, READABLE};
use crate::receipt::{Entry, REMEDY, Receipt};
use crate::{destructive, name};

/// What the name of every draft begins with.
pub const DRAFT_PREFIX: &str = ".draft-";
/// What the name of a private folder ends with.
const SWAP: &str = "swap";

/// The drafts of one writer. Those that have not been renamed are deleted when this is dropped.
pub struct Drafts {
    path: PathBuf,
    /// It is opened at the first use, since a node that writes nothing need not have it.
    folder: OnceLock<Folder>,
    /// The inode of each draft that this writer has made, by the name of its result.
    inodes: Mutex<BTreeMap<String, u64>>,
    pub(crate) id: u64,
    pub(crate) epoch: u64,
    writer: u64,
}

impl Drafts {
    /// `id` names the result. Of two attempts at it, the one with the greater `epoch` prevails. `writer` must differ
    /// between the processes of one attempt. Nothing is made on disk yet.
    pub fn new(folder: &Path, id: u64, epoch: u64, writer: u64) -> Self {
        Self { path: folder.to_owned(), folder: OnceLock::new(), inodes: Mutex::default(), id, epoch, writer }
    }

    /// The drafts of a result that one process makes in one attempt.
    pub fn of_lone_writer(folder: &Path) -> Self {
        Self::new(folder, fastrand::u64(..), 0, 0)
    }

    pub(crate) fn folder(&self) -> io::Result<&Folder> {
        match self.folder.get() {
            Some(folder) => Ok(folder),
            None => Folder::named(&self.path).map(|folder| self.folder.get_or_init(|| folder)),
        }
    }

    /// Makes the private folder, without which this writer can neither remove an old result nor install a new one.
    /// It must be called before a later attempt can have begun, so that such an attempt finds the folder and deletes it.
    pub(crate) fn make_private_folder(&self) -> io::Result<()> {
        self.folder()?.create_folder(&self.draft_of(SWAP))
    }

    /// Makes an empty draft, open for reading and writing.
    pub fn create(&self, name: &str) -> io::Result<File> {
        let file = self.folder()?.create(&self.draft_of(name), READABLE, &[])?;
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
        Ok(Entry::new(name, &self.find(name)?, crc32))
    }

    /// Writes and syncs a whole draft.
    pub fn write(&self, name: &str, content: &[u8]) -> io::Result<Entry> {
        let mut draft = self.create(name)?;
        draft.write_all(content).and_then(|()| draft.sync_data())?;
        self.entry(name, crc32fast::hash(content))
    }

    /// Gives a draft its final name.
    pub(crate) fn rename_into_place(&self, name: &str) -> io::Result<()> {
        let (folder, draft) = (self.folder()?, self.draft_of(name));
        // Another user may have exchanged the draft, or taken the name, since they were last looked at.
        self.find(name)?;
        folder.ensure_free_or_own(name, REMEDY)?;
        destructive::rename((folder, &draft), (folder, name))
    }

    /// Describes a draft. Fails if its name now leads to another file than the one that this writer has made.
    fn find(&self, name: &str) -> io::Result<Metadata> {
        let found = self.folder()?.open(&self.draft_of(name), File::options().read(true), REMEDY)?.metadata()?;
        if self.inode_of(name) == Some(found.ino()) { Ok(found) } else { Err(exchanged(name)) }
    }

    fn inodes(&self) -> MutexGuard<'_, BTreeMap<String, u64>> {
        self.inodes.lock().expect("nothing panics under this lock")
    }

    /// Takes a file out of sight. It is deleted with the private folder.
    pub(crate) fn discard(&self, name: &str) -> io::Result<()> {
        let (folder, private) = (self.folder()?, self.private_folder()?);
        match destructive::rename((folder, name), (&private, &self.draft_of(name))) {
            // Another node that shares the folder has been quicker.
            Err(error) if error.kind() == ErrorKind::NotFound && folder.has(&self.draft_of(SWAP)) => Ok(()),
            moved => moved,
        }
    }

    /// Writes the receipt, and then renames the drafts into place in the order given. The last one gets its name only
    /// when the names of all the others are on disk.
    pub(crate) fn install(&self, receipt_name: &str, request: serde_json::Value, new: &[Entry]) -> io::Result<()> {
        let (folder, private, draft) = (self.folder()?, self.private_folder()?, self.draft_of("receipt"));
        let mut files = Receipt::read(folder, receipt_name)?.map_or(Vec::new(), |old| old.intact(folder));
        files.extend_from_slice(new);
        let receipt = serde_json::to_vec_pretty(&Receipt::new(self.id, request, files))?;
        private.create(&draft, READABLE, &receipt)?.sync_data()?;
        destructive::rename((&private, &draft), (folder, receipt_name))?;
        folder.sync()?;

        let (last, others) = new.split_last().expect("a result has at least one file");
        others.iter().try_for_each(|entry| self.rename_into_place(&entry.name))?;
        folder.sync()?;
        self.rename_into_place(&last.name)?;
        folder.sync()
    }

    fn draft_of(&self, name: &str) -> String {
        self.draft_by(self.writer, name)
    }

    fn draft_by(&self, writer: u64, name: &str) -> String {
        name::checked(DRAFT_PREFIX, [self.epoch, self.id, writer], name)
    }

    /// Nothing can be moved into a folder that has been deleted, even while it is open, so a writer whose folder a
    /// later attempt has deleted can still publish nothing.
    fn private_folder(&self) -> io::Result<Folder> {
        self.folder()?.users_folder(&self.draft_of(SWAP), REMEDY)
    }
}

impl Drop for Drafts {
    fn drop(&mut self) {
        // What cannot be deleted now is deleted by the next job that publishes here.
        let is_own = |owner| owner == [self.epoch, self.id, self.writer];
        let _ = self.folder.get().map(|folder| remove_drafts(folder, is_own));
    }
}

fn exchanged(name: &str) -> io::Error {
    io::Error::other(format!(
        "the draft of {name} has been exchanged for another file; see who can write to the folder"
    ))
}

pub(crate) fn is_draft(name: &str) -> bool {
    name::parse::<3>(DRAFT_PREFIX, name).is_some()
}

/// Deletes this user's drafts whose epoch, id and writer are chosen.
pub(crate) fn remove_drafts(folder: &Folder, is_chosen: impl Fn([u64; 3]) -> bool) -> io::Result<()> {
    for name in folder.own_names(|name| name::parse(DRAFT_PREFIX, name).is_some_and(&is_chosen)) {
        match folder.own_file(&name) {
            Some(_) => destructive::remove_file(folder, &name)?,
            None => remove_private_folder(folder, &name)?,
        }
    }
    Ok(())
}

/// Everything in a private folder has the name of a draft. A folder that holds anything else is one of the user's, to
/// which another user has given this name, and it stays.
fn remove_private_folder(folder: &Folder, name: &str) -> io::Result<()> {
    const ATTEMPTS: usize = 1000;
    for _ in 0..ATTEMPTS {
        let (private, names) = match folder.users_folder(name, REMEDY).and_then(|it| it.list().map(|names| (it, names)))
        {
            Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => return Ok(()),
            opened => opened?,
        };
        // NFS keeps a deleted file under such a name for as long as some process has it open.
        if !names.iter().all(|name| is_draft(name) || name.starts_with(".nfs")) {
            return Ok(());
        }
        let drafts: Vec<_> = names.iter().filter(|name| is_draft(name)).collect();
        drafts.iter().try_for_each(|name| destructive::remove_file(&private, name))?;
        match destructive::remove_folder(folder, name) {
            // Its writer is still moving files into it, and has only a few to move.
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty && drafts.len() == names.len() => {}
            removed => return removed,
        }
    }
    destructive::remove_folder(folder, name)
}
