//! The state folder, in which a job keeps what it needs to resume.
//!
//! ```text
//! secret        the job's secret, unless it was given in another file
//! peers         every node's address and the job's name, for clients
//! launch.json   what `assemble` gave the nodes that it started
//! rendezvous-*/ where the tasks of `srun` find each other
//! lineage-*/    which of the folders on the hosts of `srun` are the job's
//! node-N/       one node's saved batches and checkpoints, its `pid`, and notes on what it was started with
//! node-N.of-*/  the same of another job, set aside until that job is resumed
//! node-N.old-*/ the same of a job that has been replaced, if its reads cannot be read again
//! .thresh-*     locks, records of finished jobs, and marks that say which of these thresh has made, and for which job
//! ```
//!
//! The user's own files may be here too, even under these names. [`thresh_files`] tells them apart.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use thresh_cluster::{Config, Declared, SavedJob, SourceKind, out_digest};
use thresh_files::{Access, Lock, Mark, MarkedFolder, NodeFiles, SharedFolder};
use thresh_transport::Secret;

use crate::args::Job;
use crate::exit::{self, Transient};
use crate::input_size::InputSize;
use crate::listing::{Listing, place_of};
use crate::lock::{self, FolderLock};

/// The name of the state folder in OUT, where it is unless the user says otherwise.
pub const STATE: &str = "state";
pub const SECRET: &str = "secret";
pub const PEERS: &str = "peers";
pub const LAUNCH: &str = "launch.json";
pub const LINEAGE_PREFIX: &str = "lineage-";

const FIRST_ATTEMPT: &str = "inputs.json";
const NODE_PREFIX: &str = "node-";
const WAITING: &str = ".of-";
const BATCHES: &str = "batches-";

/// Two copies of a file's batches are smaller than this many times the file, unless it is compressed unusually well.
const MOST_GROWTH: u64 = 8;

/// However short the pause limit, a first look into the state folder may take this many seconds.
const LEAST_SECONDS_FOR_A_LOOK: u64 = 10;

/// Takes a short look into the state folder before any node watches that disk, and ends the process if it hangs.
pub fn unless_hung<T>(job: &Job, look: impl FnOnce() -> T) -> T {
    let (seconds, (_looking, done)) = (job.cluster.pause_limit.max(LEAST_SECONDS_FOR_A_LOOK), mpsc::channel::<()>());
    let place = job.cluster.state_dir.as_ref().map_or("the state folder".to_owned(), |it| it.display().to_string());
    std::thread::spawn(move || {
        // Seconds are counted one by one, so that a stop of this process does not count.
        if (0..seconds).all(|_| done.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout)) {
            let remedy = "repair that disk, or choose another --state-dir";
            exit::with(&Transient(format!("no answer from {place} for {seconds}s; {remedy}")).into());
        }
    });
    look()
}

#[derive(Clone)]
pub struct StateDir(SharedFolder);

impl StateDir {
    pub fn create(path: &Path) -> Result<Self> {
        let made = SharedFolder::create(path).map(Self);
        made.with_context(|| format!("cannot make {}; choose another --state-dir", path.display()))
    }

    /// The one that `--state-dir` names, or else the one in OUT.
    pub fn of(job: &Job) -> Result<Self> {
        unless_hung(job, || Self::create(&Self::path_of(job)))
    }

    /// The same, if it is there already and can be used.
    pub fn existing(job: &Job) -> Option<Self> {
        let path = Self::path_of(job);
        path.is_dir().then(|| Self::create(&path).ok())?
    }

    /// Where that is, or would be.
    pub fn path_of(job: &Job) -> PathBuf {
        job.cluster.state_dir.clone().unwrap_or_else(|| job.assembly.out.join(STATE))
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn shared_folder(&self) -> SharedFolder {
        self.0.clone()
    }

    pub fn node(&self, node_id: usize) -> NodeDir {
        self.folder(node_id, "")
    }

    /// Where a node's folder waits while another job uses its name: for any command with its mark, or for only one.
    pub fn waiting(&self, node_id: usize, mark: Mark, command: Option<u64>) -> NodeDir {
        self.folder(node_id, &format!("{WAITING}{:016x}", mark.job ^ mark.build ^ command.unwrap_or(0)))
    }

    /// Where a node's folder is kept that no command will look for.
    pub fn replaced(&self, node_id: usize, id: u64) -> NodeDir {
        self.folder(node_id, &format!(".old-{id:016x}"))
    }

    fn folder(&self, node_id: usize, ending: &str) -> NodeDir {
        NodeDir(MarkedFolder::at(self.path().join(format!("{NODE_PREFIX}{node_id}{ending}"))))
    }

    fn names(&self) -> Result<Vec<String>> {
        let name = |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into_owned());
        let names = fs::read_dir(self.path()).and_then(|entries| entries.map(name).collect());
        names.with_context(|| format!("cannot list {}", self.path().display()))
    }

    /// The numbers of the nodes that may have a folder here, in place or set aside.
    pub fn node_numbers(&self) -> Result<BTreeSet<usize>> {
        let number = |name: &String| name.strip_prefix(NODE_PREFIX)?.split('.').next()?.parse().ok();
        Ok(self.names()?.iter().filter_map(number).collect())
    }

    /// The folders of all nodes that have been set aside until their jobs are resumed.
    pub fn all_waiting(&self) -> Result<Vec<NodeDir>> {
        let names = self.names()?.into_iter().filter(|name| name.starts_with(NODE_PREFIX) && name.contains(WAITING));
        Ok(names.map(|name| NodeDir(MarkedFolder::at(self.path().join(name)))).collect())
    }

    /// The numbers of the nodes whose folders are in place and have this mark.
    pub fn nodes_marked(&self, mark: Mark) -> Result<Vec<usize>> {
        let marked = |node| self.node(node).has_mark(mark).map(|has_mark| has_mark.then_some(node)).transpose();
        self.node_numbers()?.into_iter().filter_map(marked).collect()
    }

    /// Locks `out` and this folder for a command.
    pub fn lock(&self, out: &Path, access: Access) -> Result<FolderLock> {
        // The last process of the job before may be removing this folder.
        let is_gone = |error: &anyhow::Error| error.downcast_ref().is_some_and(|it: &io::Error| is_absent(it));
        match FolderLock::take(&[out, self.path()], access) {
            Err(error) if is_gone(&error) => FolderLock::take(&[out, Self::create(self.path())?.path()], access),
            taken => taken,
        }
    }

    /// Locks the name of a node's folder. A running node holds this, and so does whoever moves or deletes its folder.
    pub fn lock_node(&self, node_id: usize, patience: Duration) -> Result<Lock> {
        lock::acquire(self.path(), &format!("{NODE_PREFIX}{node_id}"), Access::Exclusive, patience)
    }

    /// Gives the path of the job's secret, which is made if it is not there.
    pub fn secret_file(&self, job: &Job) -> Result<PathBuf> {
        let path = job.cluster.secret_file.clone().unwrap_or_else(|| self.path().join(SECRET));
        if job.cluster.secret_file.is_none() {
            self.0.write_once(SECRET, Secret::random_text()?.as_bytes()).map_err(|it| cannot_write(&path, it))?;
        }
        Secret::load_or_create(&path)?;
        Ok(std::path::absolute(path)?)
    }

    /// Fails if the user has a file of one of these names here.
    pub fn ensure_replaceable(&self, names: &[&str]) -> Result<()> {
        Ok(names.iter().try_for_each(|name| self.0.ensure_replaceable(name))?)
    }

    /// Replaces a file in one step, even if other nodes do so at the same time.
    pub fn write(&self, name: &str, content: &str) -> Result<()> {
        self.0.write(name, content.as_bytes()).map_err(|error| cannot_write(&self.path().join(name), error))
    }

    /// Tells clients how to reach the job.
    pub fn write_peers(&self, config: &Config, rank: usize) -> Result<()> {
        let place = place_of(self.path()).map_err(|error| cannot_write(&self.path().join(PEERS), error))?;
        let (addresses, out) = (config.spec.peers.join("\n"), Some((rank, out_digest(&config.out))));
        self.write(PEERS, &Listing { addresses, place: Some(place), out, name: Some(config.spec.name()) }.to_string())
    }

    pub fn free_bytes(&self) -> u64 {
        rustix::fs::statvfs(self.path()).map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize))
    }

    /// Refuses a new job if the saved batches of the nodes `here`, out of `nodes` that share the inputs, cannot fit.
    pub fn ensure_room(&self, inputs: &[Declared], here: usize, nodes: usize) -> Result<()> {
        let files = inputs.iter().filter_map(|input| match input.kind {
            SourceKind::File(facts) => Some((input.files(), facts.size)),
            _ => None,
        });
        let files: Vec<_> = files.collect();
        let share = |bytes: u64| bytes / nodes as u64 * here as u64;
        let free = self.free_bytes();
        if share(files.iter().map(|(_, size)| size).sum()) < free / MOST_GROWTH || self.has_node_folder()? {
            return Ok(());
        }
        let paths: Vec<_> = files.into_iter().flat_map(|(lane, _)| lane.into_files()).collect();
        let packed =
            paths.par_iter().map(|path| Ok(InputSize::of(Path::new(path))?.packed_bytes())).sum::<Result<u64>>()?;
        let needed = share(packed * nodes.min(2) as u64);
        ensure!(
            needed <= free,
            "the saved reads need about {} in {}, but {} is free; make room, or choose another --state-dir",
            ByteSize(needed),
            self.path().display(),
            ByteSize(free)
        );
        Ok(())
    }

    fn has_node_folder(&self) -> Result<bool> {
        Ok(self.node_numbers()?.into_iter().any(|node| matches!(self.node(node).mark(), Ok(Some(_)))))
    }

    /// Removes the other files that thresh has made here, if it is certain that no job needs them. The caller must have
    /// given up its own locks here.
    pub fn remove_if_unused(&self) {
        let Ok(lock) = lock::acquire(self.path(), lock::WHOLE, Access::Exclusive, Duration::ZERO) else { return };
        let may_be_of_a_job = |name: &String| {
            [NODE_PREFIX, LINEAGE_PREFIX].iter().any(|prefix| name.starts_with(prefix))
                && !MarkedFolder::at(self.path().join(name)).is_surely_unmarked()
        };
        if self.names().is_ok_and(|names| !names.iter().any(may_be_of_a_job)) {
            // These are small, and the next job can use or replace them.
            let _ = self.0.remove(&[SECRET, PEERS, LAUNCH], lock);
        }
    }
}

/// What a job began with. Its saved batches are of these inputs, whatever a later attempt has named.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct FirstAttempt {
    /// A random number that the folders share which one command has made.
    pub id: u64,
    /// A digest of that command's OUT, and of the names of its reads.
    pub command: u64,
    pub nodes: usize,
    pub inputs: Vec<Declared>,
    /// Whether it is certain that the folder has batches of no other inputs, such as another node's under `--peers`.
    pub has_all_inputs: bool,
    /// Whether the job has run to its end, so that its state is here only because of `--keep-state`.
    pub has_succeeded: bool,
    /// The command that has taken that state up again since, until it has succeeded too.
    pub later_command: Option<u64>,
    /// Whether the job has no more use for its reads, and has begun to delete this folder.
    pub is_spent: bool,
    /// Whether the job has begun anew without reading this folder whole, and may have forgotten acknowledged batches.
    pub was_unread: bool,
}

impl FirstAttempt {
    pub fn new(command: u64, nodes: usize, inputs: &[Declared], has_all_inputs: bool) -> Self {
        let (id, inputs) = (fastrand::u64(..), inputs.to_vec());
        Self {
            id,
            command,
            nodes,
            inputs,
            has_all_inputs,
            has_succeeded: false,
            later_command: None,
            is_spent: false,
            was_unread: false,
        }
    }

    /// Makes a node's folder if it is not there, and notes this in it.
    pub fn create_folder(&self, state: &StateDir, node_id: usize, mark: Mark) -> Result<()> {
        let folder = state.node(node_id);
        folder.create(mark)?;
        match folder.first_attempt()?.filter(|first| !first.is_spent) {
            None => {
                let has_all_inputs = self.has_all_inputs && !folder.has_saved_reads()?;
                folder.note_first_attempt(&Self {
                    has_all_inputs,
                    is_spent: false,
                    was_unread: false,
                    ..self.clone()
                })?;
            }
            // The job can run without this, so a full disk is no reason to fail.
            Some(first) if first.has_succeeded && first.later_command != self.later_command => {
                let _ = folder.note_first_attempt(&Self { later_command: self.later_command, ..first });
            }
            Some(_) => {}
        }
        Ok(())
    }
}

/// The folder of one node.
#[derive(Clone)]
pub struct NodeDir(MarkedFolder);

impl NodeDir {
    pub fn path(&self) -> &Path {
        self.0.path()
    }

    /// Gives `None` if the folder has not been made yet, and fails if the user has something else under its name.
    pub fn mark(&self) -> Result<Option<Mark>> {
        self.0.mark().map_err(|error| cannot_read(self.path(), error))
    }

    /// The same, but what is the user's has no mark. It fails only if it cannot tell.
    pub fn has_mark(&self, mark: Mark) -> Result<bool> {
        match self.0.mark() {
            Err(error) if is_refusal(&error) || error.kind() == ErrorKind::StaleNetworkFileHandle => Ok(false),
            found => Ok(found.map_err(|error| cannot_read(self.path(), error))? == Some(mark)),
        }
    }

    pub fn create(&self, mark: Mark) -> Result<()> {
        self.0.create(mark).map_err(|error| cannot_write(self.path(), error))
    }

    pub fn open(&self) -> Result<NodeFiles> {
        self.0.open().with_context(|| format!("cannot use {}", self.path().display()))
    }

    pub fn open_to_read(&self) -> Result<NodeFiles> {
        self.0.open_to_read().with_context(|| format!("cannot use {}", self.path().display()))
    }

    pub fn write_json(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.0.write(name, &serde_json::to_vec(value)?).map_err(|error| cannot_write(&self.path().join(name), error))
    }

    /// Gives `None` if the note is missing or damaged.
    pub fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>> {
        match thresh_files::read_own(self.path(), name) {
            Err(error) if is_absent(&error) => Ok(None),
            read => Ok(serde_json::from_slice(&read.map_err(|it| cannot_read(&self.path().join(name), it))?).ok()),
        }
    }

    pub fn first_attempt(&self) -> Result<Option<FirstAttempt>> {
        self.read_json(FIRST_ATTEMPT)
    }

    pub fn note_first_attempt(&self, first: &FirstAttempt) -> Result<()> {
        self.write_json(FIRST_ATTEMPT, first)
    }

    /// Changes that note, if the folder has one.
    pub fn amend_note(&self, amend: impl FnOnce(&mut FirstAttempt)) -> Result<()> {
        let Some(old) = self.first_attempt()? else { return Ok(()) };
        let mut new = old.clone();
        amend(&mut new);
        if new == old { Ok(()) } else { self.note_first_attempt(&new) }
    }

    /// Whether it is what a success has left, whose deleting was cut short after the manifests had gone.
    pub fn is_half_deleted(&self) -> Result<bool> {
        Ok(self.first_attempt()?.is_some_and(|first| first.is_spent) && self.saved_job()?.is_none())
    }

    /// Notes which process runs the node, for the user.
    pub fn note_process(&self) -> Result<()> {
        let noted = self.0.write_unsynced("pid", std::process::id().to_string().as_bytes());
        noted.map_err(|error| cannot_write(&self.path().join("pid"), error))
    }

    /// What the node's manifest says, if it has a sound one.
    pub fn saved_job(&self) -> Result<Option<SavedJob>> {
        let Some(mark) = self.mark()? else { return Ok(None) };
        SavedJob::read(&self.open_to_read()?, mark.job).with_context(|| format!("cannot use {}", self.path().display()))
    }

    /// See [`SavedJob::restore_displaced`].
    pub fn restore_displaced_job(&self) -> Result<bool> {
        let restored = SavedJob::restore_displaced(&self.open()?, self.saved_job()?.map(|job| job.id));
        restored.with_context(|| format!("cannot use {}", self.path().display()))
    }

    pub fn move_to(&self, other: &Self) -> Result<()> {
        self.0.move_to(&other.0).map_err(|error| cannot_write(other.path(), error))
    }

    pub fn has_saved_reads(&self) -> Result<bool> {
        let names = self.0.list().map_err(|error| cannot_read(self.path(), error))?;
        Ok(names.iter().any(|name| name.starts_with(BATCHES)))
    }

    /// Only [`crate::discard::clear_away`] may call this.
    pub fn remove(&self) -> Result<()> {
        let removed = self.0.remove(NodeFiles::is_ours);
        removed.with_context(|| format!("cannot remove {}", self.path().display()))
    }
}

/// Gives `None` if the file is missing or damaged, or if another user could have written it.
pub fn read_json<T: DeserializeOwned>(folder: &Path, name: &str) -> Option<T> {
    serde_json::from_slice(&thresh_files::read_own(folder, name).ok()?).ok()
}

fn is_absent(error: &io::Error) -> bool {
    error.kind() == ErrorKind::NotFound
}

/// A refusal names the file and the remedy by itself.
fn is_refusal(error: &io::Error) -> bool {
    error.kind() == ErrorKind::AlreadyExists
}

fn cannot_read(path: &Path, cause: io::Error) -> anyhow::Error {
    if is_refusal(&cause) {
        return cause.into();
    }
    anyhow::Error::new(cause).context(format!("cannot read {}; repair the disk, and try again", path.display()))
}

fn cannot_write(path: &Path, cause: io::Error) -> anyhow::Error {
    if is_refusal(&cause) {
        return cause.into();
    }
    anyhow::Error::new(cause)
        .context(format!("cannot write {}; make room, or choose another --state-dir", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reading_the_manifest_of_a_folder_that_is_being_deleted_leaves_no_file() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = StateDir::create(scratch.path()).unwrap().node(0);
        for _ in 0..200 {
            folder.create(Mark { build: 1, job: 2 }).unwrap();
            ["manifest-0", "manifest-1"].iter().for_each(|name| folder.0.write_unsynced(name, b"").unwrap());
            std::thread::scope(|scope| {
                let removing = scope.spawn(|| folder.remove().unwrap());
                while !removing.is_finished() {
                    let _ = folder.saved_job();
                }
            });
            assert!(!folder.path().exists(), "{:?}", fs::read_dir(folder.path()).unwrap().next());
        }
    }
}
