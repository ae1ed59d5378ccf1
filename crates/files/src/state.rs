//! The folders in which nodes keep their state. Each is inside its job's folder, is closed to other users, and is marked
//! with the job that it belongs to.
//!
//! A mark is a file whose name says all. So it is made in one step, and cannot be found half written.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::{RwLock, RwLockReadGuard};

use crate::folder::{Folder, split};
use crate::private::{is_draft, is_gone};
use crate::status::PRIVATE;
use crate::{DRAFT_PREFIX, destructive, name};

const JOB_MARK: &str = ".thresh-job-";
/// What the user can do about a file that is in the way of the state.
pub(crate) const REMEDY: &str = "choose another --state-dir";
/// The names of the files in a node's folder, where `#` stands for 16 hexadecimal digits and `N` for a number. Any other
/// file there is the user's, and is never deleted.
const NODE_FILES: &[&str] = &[BATCHES, CHECKPOINTS, DROPPED, "disk-probe", MANIFEST, "pid", RECORD];
const BATCHES: &str = "batches-#-N";
const MANIFEST: &str = "manifest-N";
const DROPPED: &str = "dropped-#-N";
const CHECKPOINTS: &str = "checkpoint-#-#-#";

/// The file by which a later command knows a node's folder. It is written before the node starts.
pub const RECORD: &str = "record.json";

/// The beginnings of the names that are deleted before the rest, in this order.
const DELETED_FIRST: [&str; 2] = [MANIFESTS, "batches-"];
/// Files of this size are deleted side by side.
const LARGE_BYTES: u64 = 16 << 20;
const MANIFESTS: &str = "manifest-";
/// A copy is synced piece by piece, so that a slow disk can be told from one that hangs.
const PIECE_BYTES: u64 = 64 << 20;

/// Says whose a folder is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Mark {
    /// The format of the files in it.
    pub build: u64,
    /// The identity of the job.
    pub job: u64,
}

/// The folder that holds the marked folders of one job. It has no files, so it goes exactly when the last of those has.
pub struct JobFolder(pub PathBuf);

impl JobFolder {
    /// Makes it unless it is there, so that only this user can enter it and no power cut takes it away.
    pub fn create(&self) -> io::Result<()> {
        let (parent, name) = split(&self.0)?;
        let parent = Folder::named(parent)?;
        parent.create_folder(&name).or_else(|error| if parent.has(&name)? { Ok(()) } else { Err(error) })?;
        self.look(|_| Ok(()))?.ok_or_else(|| parent.refusal(&name, REMEDY))?;
        parent.sync()
    }

    /// The names in it, or `None` if it is not a folder of this user's. Fails if others can change it.
    pub fn list(&self) -> io::Result<Option<Vec<String>>> {
        self.look(Folder::list)
    }

    fn look<T>(&self, read: impl Fn(&Folder) -> io::Result<T>) -> io::Result<Option<T>> {
        let (parent, name) = split(&self.0)?;
        let parent = Folder::named(parent)?;
        let look = |folder: Folder| {
            parent.fix_name(&name, &folder)?;
            Ok((parent.protects(&folder)?, read(&folder)?))
        };
        match parent.again_if_replaced(|| parent.users_folder(&name, REMEDY).and_then(look)) {
            Ok((true, found)) => Ok(Some(found)),
            Ok((false, _)) => Err(parent.refusal(&name, REMEDY)),
            Err(error) if is_gone(&error) || error.kind() == ErrorKind::AlreadyExists => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Fails if it is a link of this user's, or has another owner though it `is_known` to be of this user's job, or no other user
    /// can have made it here. It has then been moved or restored.
    pub fn ensure_usable_or_foreign(&self, is_known: bool) -> io::Result<()> {
        let (parent, name) = split(&self.0)?;
        let parent = Folder::named(parent)?;
        let found = match parent.locate(&name).symlink_metadata() {
            Err(error) if is_gone(&error) => return Ok(()),
            found => found?,
        };
        let is_hidden =
            if parent.has_own_uid(&found) { found.is_symlink() } else { is_known || !parent.is_shared()? };
        let remedy = "if its reads are needed, put the folder itself here, as your own";
        if is_hidden { Err(parent.refusal(&name, remedy)) } else { Ok(()) }
    }

    /// Removes it if nothing is in it.
    pub fn remove_if_empty(&self) {
        if self.list().is_ok_and(|names| names.is_some_and(|it| it.is_empty())) {
            let remove =
                |(parent, name): (Folder, String)| destructive::remove_folder(&parent, &name).and(parent.sync());
            let _ = Folder::above(&self.0).and_then(remove);
        }
    }
}

/// A folder that thresh has made for one job, and that only its owner can enter.
#[derive(Clone)]
pub struct MarkedFolder(PathBuf);

impl MarkedFolder {
    /// Nothing is made on disk yet.
    pub fn at(path: PathBuf) -> Self {
        Self(path)
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// Gives `None` if the folder is absent or empty. Fails if it is another user's, is not marked, or is open to others.
    pub fn mark(&self) -> io::Result<Option<Mark>> {
        match self.find() {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => Ok(found?.mark),
        }
    }

    /// Whether it holds a mark, whoever has made that. This is a reason to keep away from a folder, but not to trust it.
    pub fn seems_marked(&self) -> bool {
        let names = Folder::named(&self.0).and_then(|folder| folder.list());
        names.is_ok_and(|names| names.iter().any(|name| name::parse::<2>(JOB_MARK, name).is_some()))
    }

    /// Whether it is certain that there is no mark here, not even in a folder that [`MarkedFolder::mark`] refuses.
    pub fn is_surely_unmarked(&self) -> bool {
        match Folder::named(&self.0).and_then(|folder| folder.list()) {
            Ok(names) => names.iter().all(|name| name::parse::<2>(JOB_MARK, name).is_none()),
            // A link may lead to a disk that is not mounted.
            Err(error) if error.kind() == ErrorKind::NotFound => !self.0.is_symlink(),
            Err(error) => error.kind() == ErrorKind::NotADirectory,
        }
    }

    /// Makes the folder and marks it, unless it has this mark already. Fails if it has another.
    pub fn create(&self, mark: Mark) -> io::Result<()> {
        let (parent, name) = split(&self.0)?;
        let parent = Folder::named(parent)?;
        parent.create_folder(&name).or_else(|error| if parent.has(&name)? { Ok(()) } else { Err(error) })?;
        let mut found = self.find()?;
        // The user may have made it empty, with a umask that lets the group write. Others may have done so meanwhile.
        if !found.parent.protects(&found.folder)? {
            found.folder.close_to_others()?;
            found = self.find()?;
        }
        match found.mark {
            Some(other) if other == mark => Ok(()),
            Some(_) => Err(io::Error::other(format!("{} belongs to another job; {REMEDY}", self.0.display()))),
            None => found.folder.touch(&job_mark(mark), REMEDY).and_then(|_| found.folder.sync()),
        }
    }

    /// The same for a folder that is to hold reads. It is closed to other users, and is not begun where that has no effect.
    pub fn create_closed(&self, mark: Mark) -> io::Result<()> {
        self.create(mark)?;
        let Found { folder, .. } = self.find()?;
        // A filesystem with fixed modes may refuse the change, or ignore it.
        let stays_open = || io::Result::Ok(folder.close_to_others().is_err() || folder.is_within_reach()?);
        // A job that an earlier release has begun there can still be finished.
        if !folder.is_within_reach()? || !stays_open()? || folder.list()?.iter().any(|it| NodeFiles::is_ours(it)) {
            return Ok(());
        }
        self.remove(|_| false)?;
        let complaint = format!(
            "other users could read the reads in {}, since its filesystem does not keep the mode 700; {REMEDY}",
            self.0.display()
        );
        Err(io::Error::new(ErrorKind::AlreadyExists, complaint))
    }

    /// Replaces the mark in one step.
    pub fn change_mark(&self, new: Mark) -> io::Result<()> {
        let Found { folder, mark, .. } = &self.find_marked()?;
        mark.iter().try_for_each(|&old| destructive::rename((folder, &job_mark(old)), (folder, &job_mark(new))))?;
        folder.sync()
    }

    /// Opens the folder for a node, and makes its name survive a power cut, which the files in it depend on.
    pub fn open(&self) -> io::Result<NodeFiles> {
        let Found { parent, folder, mark, .. } = self.find_marked()?;
        let mut notes = Vec::new();
        for name in folder.own_names(|name| name == RECORD)? {
            notes.push((name.clone(), folder.read(&name, REMEDY)?));
        }
        parent.sync().map(|()| NodeFiles {
            folder: folder.into(),
            mark,
            notes,
            may_write: true,
            is_closed: false.into(),
        })
    }

    /// Opens it for somebody who only looks, and who therefore makes no file in a folder that another is deleting.
    pub fn open_to_read(&self) -> io::Result<NodeFiles> {
        let Found { folder, mark, .. } = self.find_marked()?;
        Ok(NodeFiles { folder: folder.into(), mark, notes: Vec::new(), may_write: false, is_closed: false.into() })
    }

    /// The names of the files in it.
    pub fn list(&self) -> io::Result<Vec<String>> {
        self.find()?.folder.list()
    }

    /// Gives a node's folder a name that is free. Fails if a file of the user's would move with it.
    pub fn move_to(&self, other: &Self) -> io::Result<()> {
        let Found { parent, name, folder, .. } = self.find_marked()?;
        let is_ours = |it: &String| NodeFiles::is_ours(it) || name::parse::<2>(JOB_MARK, it).is_some() || is_draft(it);
        if let Some(foreign) = folder.list()?.into_iter().find(|name| !is_ours(name)) {
            return Err(folder.refusal(&foreign, REMEDY));
        }
        if other.mark()?.is_some() {
            return Err(io::Error::other(format!(
                "cannot move {} to {}; {REMEDY}",
                self.0.display(),
                other.0.display()
            )));
        }
        let (new_parent, new_name) = split(&other.0)?;
        let new_parent = Folder::named(new_parent)?;
        destructive::rename((&parent, &name), (&new_parent, &new_name))?;
        new_parent.sync()
    }

    /// Moves a node's batches and checkpoints to another node's folder, but for those whose names are taken there.
    pub fn hand_work_to(&self, other: &Self) -> io::Result<()> {
        let (from, to) = (&self.find_marked()?.folder, &other.find_marked()?.folder);
        for name in from.own_names(is_work)? {
            if !to.has(&name)? {
                destructive::rename((from, &name), (to, &name))?;
            }
        }
        to.sync()
    }

    /// The sizes of the files that [`Self::hand_work_to`] would move. A folder that is absent has none.
    pub fn work(&self) -> io::Result<BTreeMap<String, u64>> {
        let folder = match self.find() {
            Err(error) if is_gone(&error) => return Ok(BTreeMap::new()),
            found => found?.folder,
        };
        let size = |name: String| Some(folder.own_file(&name).transpose()?.map(|it| (name, it.len())));
        folder.list()?.into_iter().filter(|name| is_work(name)).filter_map(size).collect()
    }

    /// Copies a file to another node's folder, where it gets its name once it is whole and synced. It calls `advance` as it does.
    pub fn copy_file_to(&self, name: &str, other: &Self, advance: &dyn Fn()) -> io::Result<()> {
        let original = self.find_marked()?.folder.open(name, File::options().read(true), REMEDY)?;
        let (to, draft) =
            (&other.find_marked()?.folder, name::checked(DRAFT_PREFIX, [0, 0, crate::unique_number()], name));
        let mut copy = to.create(&draft, PRIVATE, b"")?;
        let mut fill = || {
            while io::copy(&mut (&original).take(PIECE_BYTES), &mut copy)? > 0 {
                copy.sync_data()?;
                advance();
            }
            destructive::rename((to, &draft), (to, name))
        };
        fill().inspect_err(|_| drop(destructive::remove_file(to, &draft)))?;
        to.sync()
    }

    /// Replaces a small file in one step. After a power cut or a full disk, it has its old content or its new.
    pub fn write(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let Found { parent, name: own_name, folder, mark } = &self.find_marked()?;
        write_note(folder, name, content)?;
        // Where locks do not reach other hosts, one of those may have been removing the folder. One of the two sees the other.
        // One that is upgrading it has only changed the mark.
        let has_any_mark = || io::Result::Ok(folder.list()?.iter().any(|it| name::parse::<2>(JOB_MARK, it).is_some()));
        if !mark.iter().try_fold(true, |_, &mark| folder.has(&job_mark(mark)))? && !has_any_mark()? {
            destructive::remove_file(folder, name)?;
            let _ = destructive::remove_folder(parent, own_name);
        }
        Ok(())
    }

    /// The same for a file that is of no use once its writer has ended. It is not synced, so it may be found empty.
    pub fn write_unsynced(&self, name: &str, content: &[u8]) -> io::Result<()> {
        let (folder, draft) = (&self.find_marked()?.folder, note_draft());
        folder.create(&draft, PRIVATE, content)?;
        destructive::rename((folder, &draft), (folder, name))
    }

    /// Makes a file whose name says all, unless it is there, so that it survives a power cut.
    pub fn touch(&self, name: &str) -> io::Result<()> {
        let Found { parent, folder, .. } = self.find_marked()?;
        folder.touch(name, REMEDY)?;
        folder.sync().and_then(|()| parent.sync())
    }

    /// Gives a draft a name, unless that is taken. Of several processes that try at once, one is told `true`.
    pub fn name_unless_taken(&self, draft: &str, name: &str) -> io::Result<bool> {
        self.find_marked()?.folder.name_unless_taken(draft, name)
    }

    /// Deletes the files whose names `is_ours` accepts, and then the mark and the folder. If the user has put other
    /// files here, those stay, and the folder is theirs from then on. A folder without a mark is left alone. No power cut
    /// brings back what has been deleted.
    pub fn remove(&self, is_ours: impl Fn(&str) -> bool) -> io::Result<()> {
        let Ok(Found { parent, name, folder, mark: Some(mark) }) = &self.find() else { return Ok(()) };
        let mark = job_mark(*mark);
        remove_in_order(folder, |name| name != mark && (is_draft(name) || is_ours(name)))?;
        destructive::remove_file(folder, &mark)?;
        let remove_late_files = |_| {
            remove_in_order(folder, |name| !self.seems_marked() && (is_draft(name) || is_ours(name)))?;
            destructive::remove_folder(parent, name)
        };
        if destructive::remove_folder(parent, name).or_else(remove_late_files).is_ok() {
            parent.sync()
        } else {
            folder.sync()
        }
    }

    /// Deletes the files whose names `is_ours` accepts, so that no power cut brings them back. The folder stays.
    pub fn remove_files(&self, is_ours: impl Fn(&str) -> bool) -> io::Result<()> {
        remove_in_order(&self.find_marked()?.folder, is_ours)
    }

    /// The same, and the drafts that killed processes have left. Nobody may be writing here.
    pub fn remove_files_and_drafts(&self, is_ours: impl Fn(&str) -> bool) -> io::Result<()> {
        self.remove_files(|name| is_draft(name) || is_ours(name))
    }

    fn find(&self) -> io::Result<Found> {
        let (parent, name) = split(&self.0)?;
        let parent = Folder::named(parent)?;
        let folder = parent.users_folder(&name, REMEDY)?;
        let names = folder.list()?;
        let mut mark = None;
        for (name, [build, job]) in names.iter().filter_map(|name| Some((name, name::parse(JOB_MARK, name)?))) {
            mark = mark.or(folder.own_file(name)?.map(|_| Mark { build, job }));
        }
        // A mark that has gone since the listing belongs to a folder that another node is deleting.
        if mark.is_none() && names.iter().try_fold(false, |any, name| io::Result::Ok(any || folder.has(name)?))? {
            return Err(parent.not_ours(&name, REMEDY));
        }
        if mark.is_some() && !parent.protects(&folder)? {
            return Err(parent.refusal(&name, REMEDY));
        }
        Ok(Found { parent, name, folder, mark })
    }

    fn find_marked(&self) -> io::Result<Found> {
        let found = self.find()?;
        if found.mark.is_some() { Ok(found) } else { Err(found.parent.refusal(&found.name, REMEDY)) }
    }
}

/// A [`MarkedFolder`] that has been opened, and is this user's own.
struct Found {
    parent: Folder,
    name: String,
    folder: Folder,
    /// It is `None` if the folder is empty.
    mark: Option<Mark>,
}

/// What a node may do to its own files. Its folder stays open, so it does not matter what becomes of the folder's name.
pub struct NodeFiles {
    folder: Arc<Folder>,
    mark: Option<Mark>,
    /// The names and the contents of the notes, as they were when the folder was opened.
    notes: Vec<(String, Vec<u8>)>,
    may_write: bool,
    /// Whoever makes a name in the folder holds this for reading.
    is_closed: RwLock<bool>,
}

impl NodeFiles {
    /// How long [`NodeFiles::close`] waits for a file that is being made.
    pub const LONGEST_CLOSING: Duration = Duration::from_secs(5);

    /// Whether a node gives its files such names.
    pub fn is_ours(name: &str) -> bool {
        NODE_FILES.iter().any(|pattern| name::fits(name, pattern))
    }

    /// Whether a file of this name holds saved reads, or says which of those count. Any other can be made again.
    pub fn is_of_saved_reads(name: &str) -> bool {
        [BATCHES, DROPPED, MANIFEST].iter().any(|pattern| name::fits(name, pattern))
    }

    /// The names of the node's files.
    pub fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.folder.list()?.into_iter().filter(|name| Self::is_ours(name)).collect())
    }

    /// Opens a file, and keeps its content. Unless the folder was opened only to read, it can be written, and is made if it
    /// is not there.
    pub fn open(&self, name: &str) -> io::Result<File> {
        debug_assert!(Self::is_ours(name), "`{name}` would never be deleted; add it to NODE_FILES in {}", file!());
        let _open = self.keep_open()?;
        let may_write = self.may_write;
        self.folder.open(name, File::options().read(true).write(may_write).create(may_write).mode(PRIVATE), REMEDY)
    }

    /// Gives a test of whether no file has this name any more.
    pub fn watch_name(&self, name: &str) -> impl Fn() -> bool + Send + Sync + use<> {
        let (folder, name) = (self.folder.clone(), name.to_owned());
        move || matches!(folder.has(&name), Ok(false))
    }

    /// Replaces `to` in one step.
    pub fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let _open = self.keep_open()?;
        destructive::rename((&self.folder, from), (&self.folder, to))
    }

    /// Deletes a file, if it is there.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        destructive::remove_file(&self.folder, name)
    }

    /// Makes the creating, renaming and deleting of files durable.
    pub fn sync(&self) -> io::Result<()> {
        self.folder.sync()
    }

    /// Writes the folder's mark and its notes again if they have been deleted, and gives whether any had.
    pub fn restore_notes(&self) -> io::Result<bool> {
        let (_open, mut has_restored) = (self.keep_open()?, false);
        if let Some(mark) = self.mark.map(job_mark)
            && !self.folder.has(&mark)?
        {
            self.folder.touch(&mark, REMEDY).and_then(|_| self.folder.sync())?;
            has_restored = true;
        }
        for (name, content) in &self.notes {
            if !self.folder.has(name)? {
                write_note(&self.folder, name, content)?;
                has_restored = true;
            }
        }
        Ok(has_restored)
    }

    /// Cuts an open file to a length.
    pub fn truncate(file: &File, bytes: u64) -> io::Result<()> {
        destructive::truncate(file, bytes)
    }

    /// Lets no more files be made. A node's threads can outlive its work, and a file that one of them made while the
    /// folder is being removed would stay there without a mark. It does not wait for a disk that hangs.
    pub fn close(&self) {
        if let Some(mut is_closed) = self.is_closed.try_write_for(Self::LONGEST_CLOSING) {
            *is_closed = true;
        }
    }

    fn keep_open(&self) -> io::Result<RwLockReadGuard<'_, bool>> {
        Some(self.is_closed.read()).filter(|it| !**it).ok_or_else(|| io::Error::other("the node has ended"))
    }
}

/// Whether a file of this name holds batches or a checkpoint, or says which batches are void.
fn is_work(name: &str) -> bool {
    [BATCHES, CHECKPOINTS, DROPPED].iter().any(|pattern| name::fits(name, pattern))
}

fn remove_in_order(folder: &Folder, is_ours: impl Fn(&str) -> bool) -> io::Result<()> {
    let mut names = folder.own_names(is_ours)?;
    // If this is cut short, nothing is left that promises batches which have gone.
    let turn = |name: &String| {
        (name == RECORD, DELETED_FIRST.iter().position(|it| name.starts_with(it)).unwrap_or(usize::MAX))
    };
    names.sort_by_key(turn);
    for names in names.chunk_by(|a, b| turn(a) == turn(b)) {
        // Deleting a large file takes a while, since the system has to free all of its pages. For a small one, a thread costs more than
        // it saves, above all in a process that clears a thousand folders.
        let is_large =
            |name: &&String| folder.own_file(name).is_ok_and(|it| it.is_some_and(|it| it.len() >= LARGE_BYTES));
        let (left, large) =
            (parking_lot::Mutex::new(names.iter()), names.iter().skip(1).filter(is_large).take(3).count());
        std::thread::scope(|scope| {
            let remove =
                || std::iter::from_fn(|| left.lock().next()).try_for_each(|it| destructive::remove_file(folder, it));
            let threads: Vec<_> = (0..large).map(|_| scope.spawn(remove)).collect();
            threads.into_iter().fold(remove(), |all, thread| all.and(thread.join().expect("deleting does not panic")))
        })?;
        // A manifest that came back after a power cut would revive a job that has ended.
        if names[0].starts_with(MANIFESTS) {
            folder.sync()?;
        }
    }
    // Files that came back without their mark would be taken for the user's.
    folder.sync()
}

pub(crate) fn write_note(folder: &Folder, name: &str, content: &[u8]) -> io::Result<()> {
    let draft = note_draft();
    folder.create(&draft, PRIVATE, content)?.sync_data()?;
    destructive::rename((folder, &draft), (folder, name))?;
    folder.sync()
}

/// A fresh name for the draft of a small file of the state.
pub(crate) fn note_draft() -> String {
    name::checked(DRAFT_PREFIX, [0, 0, crate::unique_number()], "note")
}

fn job_mark(Mark { build, job }: Mark) -> String {
    name::checked(JOB_MARK, [build, job], "state")
}
