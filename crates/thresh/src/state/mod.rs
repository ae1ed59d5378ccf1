//! The state folder, in which a job keeps what it needs to resume.
//!
//! ```text
//! secret           the job's secret, unless it was given in another file
//! peers            every node's address and the job's name, for clients
//! launch.json      what `assemble` gave the nodes that it started
//! rendezvous-*/    where the tasks of `srun` find each other
//! job-ID/node-N/   one node's saved batches and checkpoints, its `pid`, and its copy of the job's record
//!                  In `OUT/state` it may be a copy, which a stop for the time limit has saved
//! job-ID/hosts/    in `OUT/state` under `srun`: the record, and files that name its disks and its last team
//! .thresh-*        locks, and marks that say which of these thresh has made
//! ```
//!
//! The user's own files may be here too, even under these names. [`thresh_files`] tells them apart.

pub mod first_release;
pub mod listing;
pub mod lock;
pub mod meetings;
pub mod record;
pub mod sick_disk;

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use thresh_cluster::{Config, Declared, SavedJob, SourceKind, out_digest};
use thresh_files::{Access, JobFolder, Lock, Mark, MarkedFolder, Mount, NodeFiles, RECORD, SharedFolder};
use thresh_transport::Secret;

use self::first_release::may_be_old_folder;
use self::listing::{Listing, lock_of, place_of};
use self::lock::FolderLock;
use self::record::{FORMAT, Milestone, Record};
use crate::args::Job;
use crate::process::look::Look;
use crate::sizing::input_size::saved_bytes_of;

/// The name of the state folder in OUT, where it is unless the user says otherwise.
pub const STATE: &str = "state";
pub const SECRET: &str = "secret";
pub const PEERS: &str = "peers";
pub const LAUNCH: &str = "launch.json";

const JOB_PREFIX: &str = "job-";
const NODE_PREFIX: &str = "node-";
const HOSTS: &str = "hosts";

/// A file's batches are smaller than this many times the file, unless it is compressed unusually well.
const MOST_GROWTH: u64 = 4;

/// A client holds the lock of the list of peers only for a moment, even on a crowded machine.
const TIME_FOR_CLIENTS: Duration = Duration::from_secs(30);

/// Takes a short look into the state folder before any node watches that disk, and ends the process if it hangs.
pub fn unless_hung<T>(job: &Job, look: impl FnOnce() -> T) -> T {
    let place = job.cluster.state_dir.as_deref().unwrap_or("the state folder".as_ref());
    let _look = Look::at(place, job.cluster.pause_limit, "repair that disk, or choose another --state-dir");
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

    /// The one at this path, if it is there already and can be used.
    pub fn existing(path: &Path) -> Option<Self> {
        path.is_dir().then(|| Self::create(path).ok())?
    }

    /// Where the command's is, or would be.
    pub fn path_of(job: &Job) -> PathBuf {
        job.cluster.state_dir.as_deref().map_or_else(|| job.assembly.out.join(STATE), Self::named_by)
    }

    /// The one that a `--state-dir` means. That may be the folder of one job in it.
    pub fn named_by(state_dir: &Path) -> PathBuf {
        let root = job_at(state_dir).and_then(|_| Some(std::path::absolute(state_dir).ok()?.parent()?.to_owned()));
        root.unwrap_or_else(|| state_dir.to_owned())
    }

    /// The id of that job, if the command names one so.
    pub fn job_named_by(job: &Job) -> Option<u64> {
        job_at(job.cluster.state_dir.as_ref()?)
    }

    /// The same by its name alone, since only other hosts may have that folder.
    pub fn job_named_on_any_host(job: &Job) -> Option<u64> {
        id_of(job.cluster.state_dir.as_ref()?)
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn shared_folder(&self) -> &SharedFolder {
        &self.0
    }

    /// The folder of a node of a job, or without a node, that which lists its hosts. Nothing is made on disk yet.
    pub fn folder(&self, id: u64, node: Option<usize>) -> NodeDir {
        let name = node.map_or(HOSTS.to_owned(), |node| format!("{NODE_PREFIX}{node}"));
        NodeDir { id, node, folder: MarkedFolder::at(self.job_folder(id).0.join(name)) }
    }

    fn job_folder(&self, id: u64) -> JobFolder {
        JobFolder(self.path().join(format!("{JOB_PREFIX}{id:016x}")))
    }

    /// The first of a node's folders, from this id on, whose name is not taken.
    pub fn free_folder(&self, id: u64, node: usize) -> NodeDir {
        let is_free = |folder: &NodeDir| match folder.job_folder().list() {
            Ok(Some(_)) => matches!(folder.folder.mark(), Ok(None)),
            _ => folder.job_folder().0.symlink_metadata().is_err(),
        };
        let mut folders = (0..).map(|turn| self.folder(id.wrapping_add(turn), Some(node)));
        folders.find(is_free).expect("a folder has only so many names")
    }

    pub fn contains(&self, folder: &NodeDir) -> bool {
        self.job_folder(folder.id).0.canonicalize().ok() == folder.job_folder().0.canonicalize().ok()
    }

    /// Whether it is the folder at this path, or lies in that. Two mounts of one folder need have neither a path nor an inode in
    /// common, so it looks there for a file that it has just made here.
    pub fn is_within(&self, other: &Path) -> bool {
        let Ok(real) = other.canonicalize() else { return false };
        let subject = format!("probe-{:x}", thresh_files::unique_number());
        let is_seen = |_: Lock| Lock::path(other, &subject).exists();
        self.path().canonicalize().is_ok_and(|it| it.starts_with(real))
            || lock::acquire(self.path(), &subject, Access::Exclusive, Duration::ZERO).is_ok_and(is_seen)
    }

    fn job_ids(&self) -> Result<Vec<u64>> {
        Ok(self.names()?.iter().filter_map(|name| id_of(Path::new(name))).collect())
    }

    /// The folders in those of this user's jobs, by job and node.
    pub fn folders(&self) -> Result<Vec<NodeDir>> {
        let mut folders = Vec::new();
        for id in self.job_ids()? {
            let job = self.job_folder(id);
            for name in job.list().map_err(|error| cannot_read(&job.0, error))?.into_iter().flatten() {
                let folder = self.folder(id, name.strip_prefix(NODE_PREFIX).and_then(|number| number.parse().ok()));
                folders.extend(Some(folder).filter(|it| it.path().ends_with(&name)));
            }
        }
        folders.sort_by_key(|it| (it.id, it.node));
        Ok(folders)
    }

    /// Fails if a job may be here that [`Self::folders`] passes over, since other reads would take the place of its own.
    /// `is_known` tells the ids of the command's jobs from a colleague's.
    pub fn ensure_no_hidden_job(&self, is_known: impl Fn(u64) -> bool) -> Result<()> {
        for id in self.job_ids()? {
            let job = self.job_folder(id);
            let is_bare = |name: &String| MarkedFolder::at(job.0.join(name)).is_surely_unmarked();
            let may_hold_reads = || !names_in(&job.0).is_ok_and(|names| names.iter().all(is_bare));
            job.ensure_usable_or_foreign(is_known(id) && may_hold_reads())
                .map_err(|error| cannot_read(&job.0, error))?;
        }
        Ok(())
    }

    pub fn names(&self) -> Result<Vec<String>> {
        names_in(self.path()).with_context(|| format!("cannot list {}", self.path().display()))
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

    /// Locks a node's folders in all jobs. A running node holds this, and so does whoever changes one of them.
    pub fn lock_node(&self, node_id: usize, patience: Duration) -> Result<Lock> {
        lock::acquire(self.path(), &format!("{NODE_PREFIX}{node_id}"), Access::Exclusive, patience)
    }

    /// The same for one job's folder, under `srun`. Jobs with other OUTs may be running a node of that number here.
    pub fn lock_task(&self, job: u64, node_id: usize, patience: Duration) -> Result<[Lock; 2]> {
        let node = format!("{NODE_PREFIX}{node_id}");
        let take = |subject: &str, access| lock::acquire(self.path(), subject, access, patience);
        Ok([take(&format!("{JOB_PREFIX}{job:016x}-{node}"), Access::Exclusive)?, take(&node, Access::Shared)?])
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

    /// Tells clients how to reach the job. The caller holds the lock for as long as that runs: see [`Listing::is_shown_to_be_of`].
    pub fn write_peers(&self, config: &Config, addresses: &[String], rank: usize) -> Result<Lock> {
        let place = place_of(self.path()).map_err(|error| cannot_write(&self.path().join(PEERS), error))?;
        let (addresses, out) = (addresses.join("\n"), Some((rank, out_digest(&config.out))));
        let lock = lock::acquire(self.path(), &lock_of(&place), Access::Shared, TIME_FOR_CLIENTS)?;
        self.write(PEERS, &Listing { addresses, place: Some(place), out, name: Some(config.spec.name()) }.to_string())?;
        Ok(lock)
    }

    pub fn free_bytes(&self) -> u64 {
        free_bytes(self.path())
    }

    /// See [`thresh_cluster::DiskRoom::filesystem`]. A folder with a quota of its own shows that as the filesystem's size.
    pub fn filesystem(&self) -> Option<u64> {
        let size = rustix::fs::statvfs(self.path()).ok()?.f_blocks;
        Some(xxhash_rust::xxh3::xxh3_64_with_seed(Mount::at(self.path())?.name()?.as_bytes(), size))
    }

    /// Refuses a new job if the `copies` of the batches on the nodes `here`, out of `nodes` that share the inputs, cannot fit.
    pub fn ensure_room(&self, inputs: &[Declared], here: usize, nodes: usize, copies: u8) -> Result<()> {
        let share = |bytes: u64| bytes * nodes.min(copies.into()) as u64 / nodes as u64 * here as u64;
        let free = self.free_bytes();
        let lack = if matches!(self.has_job(), Ok(true)) { None } else { lack_of_room(inputs, free, share)? };
        let Some(needed) = lack else { return Ok(()) };
        bail!(
            "the saved reads need about {} in {}, but {} is free; make room, or choose another --state-dir",
            ByteSize(needed),
            self.path().display(),
            ByteSize(free)
        )
    }

    /// Whether a job may have more here than the record of its end.
    fn has_job(&self) -> Result<bool> {
        let is_over = |it: &NodeDir| {
            let is_bare = it.list().is_ok_and(|names| names.iter().all(|it| it == RECORD || !NodeFiles::is_ours(it)));
            is_bare && matches!(it.record(), Ok(Some(record)) if record.milestone == Milestone::Spent)
        };
        Ok(self.folders()?.iter().any(|it| !it.folder.is_surely_unmarked() && !is_over(it))
            || self.has_old_folders()?)
    }

    /// Whether a job of the first release may have folders here, under whatever name.
    pub fn has_old_folders(&self) -> Result<bool> {
        Ok(self.names()?.iter().any(|name| may_be_old_folder(self.path(), name)))
    }

    /// Removes the other files that thresh has made here, if it is certain that no job needs them. The caller must have
    /// given up its own locks here.
    pub fn remove_if_unused(&self) {
        let Ok(lock) = lock::acquire(self.path(), lock::WHOLE, Access::Exclusive, Duration::ZERO) else { return };
        // A process may have been killed before it could mark its folder.
        self.folders().iter().flatten().for_each(|it| JobFolder(it.path().to_owned()).remove_if_empty());
        self.job_ids().into_iter().flatten().for_each(|id| self.job_folder(id).remove_if_empty());
        if self.has_job().is_ok_and(|has_job| !has_job) {
            // These are small, and the next job can use or replace them.
            let _ = self.0.remove(&[SECRET, PEERS, LAUNCH], lock);
        }
    }
}

pub fn free_bytes(folder: &Path) -> u64 {
    rustix::fs::statvfs(folder).map_or(u64::MAX, |it| it.f_bavail.saturating_mul(it.f_frsize))
}

/// Gives the room that is `needed` for one copy of the batches of these inputs, if that is more than is `free`. It reads samples of
/// the files only if their sizes leave a doubt.
pub fn lack_of_room(inputs: &[Declared], free: u64, needed: impl Fn(u64) -> u64) -> Result<Option<u64>> {
    let files = Vec::from_iter(inputs.iter().filter_map(|input| match input.kind {
        SourceKind::File(facts) => Some((input, facts.size)),
        _ => None,
    }));
    if needed(files.iter().map(|(_, size)| size).sum()) < free / MOST_GROWTH {
        return Ok(None);
    }
    let saved = files.par_iter().map(|(input, _)| saved_bytes_of(input)).sum::<Result<u64>>()?;
    Ok(Some(needed(saved)).filter(|&it| it > free))
}

fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

/// The id in the name of a job's folder.
fn id_of(path: &Path) -> Option<u64> {
    let digits = path.file_name()?.to_str()?.strip_prefix(JOB_PREFIX)?;
    u64::from_str_radix(digits, 16).ok().filter(|id| format!("{id:016x}") == digits)
}

/// The id of the job whose folder this is. A state folder may have such a name too, and one of the first release even has
/// the folders of nodes. But only a state folder has locks and marks.
fn job_at(path: &Path) -> Option<u64> {
    let (id, names) = (id_of(path)?, names_in(path).ok()?);
    let has = |beginning: &str| names.iter().any(|it| it.starts_with(beginning));
    ((has(NODE_PREFIX) || has(HOSTS)) && !has(".thresh-")).then_some(id)
}

/// The folder of one node of one job, or that which lists the hosts of a job of `srun`.
#[derive(Clone)]
pub struct NodeDir {
    /// The number in the name of the job's folder.
    pub id: u64,
    pub node: Option<usize>,
    folder: MarkedFolder,
}

impl NodeDir {
    /// How the names of the files of saved batches begin.
    pub const BATCHES: &str = "batches-";
    /// The same for checkpoints.
    pub const CHECKPOINT: &str = "checkpoint-";
    /// How the names begin that stand for the disks of a job of `srun`.
    pub const DISK: &str = "disk@";
    /// The same for the members of its [last team](crate::record::LastTeam).
    pub const MEMBER: &str = "member@";

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn job_folder(&self) -> JobFolder {
        JobFolder(self.path().parent().expect("it is in its job's folder").to_owned())
    }

    /// That of the state folder which it is in.
    pub fn state_path(&self) -> PathBuf {
        self.job_folder().0.parent().expect("that is in a state folder").to_owned()
    }

    /// Gives `None` if the folder is gone or empty, or has lost its mark and holds no batches. Fails if it cannot be trusted.
    pub fn mark(&self) -> Result<Option<Mark>> {
        let has_batches =
            |names: Vec<String>| names.iter().any(|it| it.starts_with(Self::BATCHES) && NodeFiles::is_ours(it));
        let is_users = || self.folder.is_surely_unmarked() && !names_in(self.path()).is_ok_and(has_batches);
        match again_if_stale(|| self.folder.mark()) {
            Err(error) if is_absent(&error) || is_refusal(&error) && is_users() => Ok(None),
            mark => mark.map_err(|error| cannot_read(self.path(), error)),
        }
    }

    pub fn create(&self, mark: Mark) -> Result<()> {
        // Another node removes the job's folder if it finds that empty.
        let create_own = if self.node.is_some() { MarkedFolder::create_closed } else { MarkedFolder::create };
        let create = || self.job_folder().create().and_then(|()| create_own(&self.folder, mark));
        let created = create().or_else(|error| if is_absent(&error) { create() } else { Err(error) });
        created.map_err(|error| cannot_write(self.path(), error))
    }

    pub fn open(&self) -> Result<NodeFiles> {
        self.folder.open().with_context(|| format!("cannot use {}", self.path().display()))
    }

    pub fn open_to_read(&self) -> Result<NodeFiles> {
        self.folder.open_to_read().with_context(|| format!("cannot use {}", self.path().display()))
    }

    pub fn list(&self) -> Result<Vec<String>> {
        self.folder.list().map_err(|error| cannot_read(self.path(), error))
    }

    /// Gives `None` if it is missing or damaged, and fails if it is in another format.
    pub fn record(&self) -> Result<Option<Record>> {
        let path = self.path().join(RECORD);
        let text = match thresh_files::read_own(self.path(), RECORD) {
            Err(error) if is_absent(&error) => return Ok(None),
            read => read.map_err(|error| cannot_read(&path, error))?,
        };
        if !Record::is_sound(&text) {
            return Ok(None);
        }
        let record = serde_json::from_slice::<Record>(&text).ok();
        let format_of_other = || serde_json::from_slice::<serde_json::Value>(&text).ok()?["format"].as_u64();
        ensure!(
            record.as_ref().map(|it| it.format).or_else(format_of_other).is_none_or(|format| format == FORMAT),
            "{} was written by a later version of thresh; finish that job with it, or choose another --state-dir",
            path.display()
        );
        Ok(record)
    }

    /// Replaces it in one step, and syncs it.
    pub fn write_record(&self, record: &Record) -> Result<()> {
        let written = self.folder.write(RECORD, record.to_text()?.as_bytes());
        written.map_err(|error| cannot_write(&self.path().join(RECORD), error))
    }

    /// Notes that a disk has taken part in a job of `srun`. No task replaces what another has written.
    pub fn add_disk(&self, disk: &str) -> Result<()> {
        self.folder.touch(&format!("{}{disk}", Self::DISK)).map_err(|error| cannot_write(self.path(), error))
    }

    /// Notes a member of a team, and removes the notes that are of no more use.
    pub fn note_member(&self, member: &str, is_outdated: impl Fn(&str) -> bool) -> Result<()> {
        let name = [Self::MEMBER, member].concat();
        let noted = self.folder.touch(&name).and_then(|()| self.folder.remove_files(is_outdated));
        noted.map_err(|error| cannot_write(self.path(), error))
    }

    /// The content of the files of its manifest. One that is missing is empty, which counts as torn.
    pub fn manifests(&self) -> Result<Vec<Vec<u8>>> {
        let read = |name: &&str| match thresh_files::read_own(self.path(), name) {
            Err(error) if is_absent(&error) => Ok(Vec::new()),
            read => read.map_err(|error| cannot_read(self.path(), error)),
        };
        SavedJob::FILES.iter().map(read).collect()
    }

    /// Adds what those of another folder of the job know. See [`SavedJob::unite`].
    pub fn learn_from(&self, manifests: &[Vec<u8>], job_id: u64) -> Result<()> {
        let united = SavedJob::unite(&self.manifests()?, manifests, job_id).unwrap_or_default();
        let mut files = SavedJob::FILES.iter().zip(&united);
        files.try_for_each(|(name, it)| self.folder.write(name, it)).map_err(|error| cannot_write(self.path(), error))
    }

    /// Notes which process runs the node, for the user.
    pub fn note_process(&self) -> Result<()> {
        let noted = self.folder.write_unsynced("pid", std::process::id().to_string().as_bytes());
        noted.map_err(|error| cannot_write(&self.path().join("pid"), error))
    }

    /// What the node's manifest says, if it has a sound one.
    pub fn saved_job(&self) -> Result<Option<SavedJob>> {
        let Some(mark) = self.mark()?.filter(|_| self.node.is_some()) else { return Ok(None) };
        SavedJob::read(&self.open_to_read()?, mark.job).with_context(|| format!("cannot use {}", self.path().display()))
    }

    pub fn move_to(&self, other: &Self) -> Result<()> {
        other.take_in(&self.folder)
    }

    pub fn hand_work_to(&self, other: &Self) -> Result<()> {
        self.folder.hand_work_to(&other.folder).map_err(|error| cannot_write(other.path(), error))
    }

    /// See [`MarkedFolder::work`].
    pub fn work(&self) -> Result<BTreeMap<String, u64>> {
        self.folder.work().map_err(|error| cannot_read(self.path(), error))
    }

    pub fn copy_file_to(&self, name: &str, other: &Self, advance: &dyn Fn()) -> Result<()> {
        let copied = self.folder.copy_file_to(name, &other.folder, advance);
        copied
            .with_context(|| format!("cannot copy {name} from {} to {}", self.path().display(), other.path().display()))
    }

    /// Makes another folder this one.
    pub fn take_in(&self, other: &MarkedFolder) -> Result<()> {
        let moved = self.job_folder().create().and_then(|()| other.move_to(&self.folder));
        moved.map_err(|error| cannot_write(self.path(), error))
    }

    /// Only `record::discard` may call this or the next two.
    pub fn remove(&self) -> Result<()> {
        // A job of `srun` ends with the last of its disks, so that its record is never missed while it exists.
        let disks =
            if self.node.is_none() { self.folder.remove_files(|it| it.starts_with(Self::DISK)) } else { Ok(()) };
        let removed =
            disks.and_then(|()| self.folder.remove(|it| NodeFiles::is_ours(it) || it.starts_with(Self::MEMBER)));
        self.job_folder().remove_if_empty();
        removed.with_context(|| format!("cannot remove {}", self.path().display()))
    }

    pub fn remove_work(&self, is_chosen: impl Fn(&str) -> bool) -> Result<()> {
        let removed = self.folder.remove_files_and_drafts(|name| NodeFiles::is_ours(name) && is_chosen(name));
        removed.with_context(|| format!("cannot tidy {}", self.path().display()))
    }

    pub fn remove_all_but_record(&self) -> Result<()> {
        let removed = self.folder.remove_files(|name| name != RECORD && NodeFiles::is_ours(name));
        removed.with_context(|| format!("cannot remove {}", self.path().display()))
    }
}

/// Gives `None` if the file is missing or damaged, or if another user could have written it.
pub fn read_json<T: DeserializeOwned>(folder: &Path, name: &str) -> Option<T> {
    serde_json::from_slice(&thresh_files::read_own(folder, name).ok()?).ok()
}

/// The host of a disk of `srun`, whose name is that of the host, a `+`, and a hash of the path.
pub fn host_of_disk(disk: &str) -> &str {
    disk.rsplit_once('+').map_or(disk, |(host, _)| host)
}

/// NFS calls a folder stale if another host has deleted it, but also for a moment after other trouble. A second look tells which.
fn again_if_stale<T>(look: impl Fn() -> io::Result<T>) -> io::Result<T> {
    look().or_else(|error| if error.kind() == ErrorKind::StaleNetworkFileHandle { look() } else { Err(error) })
}

fn is_absent(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::StaleNetworkFileHandle)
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

    /// Two hosts do that at once if their filesystem has only local locks.
    #[test]
    fn writing_the_record_of_a_folder_that_is_being_deleted_leaves_no_file() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = StateDir::create(scratch.path()).unwrap().folder(7, Some(0));
        for _ in 0..200 {
            folder.create(Mark { build: 1, job: 2 }).unwrap();
            std::thread::scope(|scope| {
                let removing = scope.spawn(|| folder.remove().unwrap());
                while !removing.is_finished() {
                    let _ = folder.folder.write(RECORD, b"{}");
                }
            });
            assert!(names_in(folder.path()).unwrap_or_default().is_empty(), "{:?}", names_in(folder.path()));
        }
    }

    #[test]
    fn reading_the_manifest_of_a_folder_that_is_being_deleted_leaves_no_file() {
        let scratch = tempfile::tempdir().unwrap();
        let folder = StateDir::create(scratch.path()).unwrap().folder(7, Some(0));
        for _ in 0..200 {
            folder.create(Mark { build: 1, job: 2 }).unwrap();
            ["manifest-0", "manifest-1"].iter().for_each(|name| folder.folder.write_unsynced(name, b"").unwrap());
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
