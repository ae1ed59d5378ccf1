//! Keeps a node's copy of the [`JobManifest`], in memory and on its disk.
//!
//! A node writes down what each job update tells it, and gives that to every leader that it meets. So the manifest
//! survives for as long as any node's disk does. Two things wait for it to be synced: a node's program does not start
//! before the job's id is on its disk, and the closing of a stream is not acknowledged before it is on two hosts.
//!
//! Two files are written in turn, each with a sequence number and a checksum, so a power cut can tear only the newer. The turn passes
//! only with a sync.
//!
//! A node may come with the disk of another job of the same name. If it holds batches of that job, or batches whose
//! manifest is lost, the folder is [left to them](Disk::begin_anew) before anything is written.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::out;
use crate::platform::{Disk, File, Platform};
use crate::protocol::job_state::{JobKey, JobManifest, Mending};
use crate::protocol::messages::heartbeat_interval;
use crate::protocol::raft::LastTeam;
use crate::source::{Declared, Source, SourceChecksum, SourceId};
use crate::spec::JobSpec;
use crate::store::manifest_format;

const FILES: [&str; 2] = ["manifest-0", "manifest-1"];

/// The job and the sources' version that this process last synced, if any, or why its last attempt failed.
type Synced = Result<Option<(u64, u64)>, String>;

pub(crate) struct ManifestFile {
    platform: Platform,
    /// Seeds the checksum, so that the files of a job with another secret are as unreadable as damaged ones.
    seed: u64,
    latest: watch::Sender<Option<JobManifest>>,
    synced: watch::Sender<Synced>,
    /// The job of the latest manifest on the disk.
    saved_job: Mutex<Option<u64>>,
    /// The sequence number of the last write that was synced, or that this process has found. The lock is held while writing.
    sequence: Mutex<u64>,
    /// The file that the last write which succeeded went to.
    latest_file: Mutex<Option<Arc<dyn File>>>,
    other_jobs: Mutex<OtherJobs>,
    /// The number of nodes, once the run has succeeded. Every later write says so.
    success: OnceLock<usize>,
    /// The incarnation of this process, once it is sure to end. Every later write says so.
    leaver: OnceLock<u64>,
    /// The checksum of each source, once a team with this node has had all reads.
    pub sealed: watch::Sender<Option<BTreeMap<SourceId, SourceChecksum>>>,
}

/// The jobs whose batches this process has found in its folder, and has not joined. The id 0 stands for a lost manifest.
#[derive(Default)]
struct OtherJobs {
    /// The one that gets the folder before the next write.
    due: Option<u64>,
    /// Those that have got it. Their batches are no longer where the next process of this node will look.
    left: Vec<u64>,
}

impl ManifestFile {
    /// Reads what an earlier process left. It blocks.
    ///
    /// A file that cannot be read is an error, since going on would write over what may be the last copy.
    pub fn open(platform: Platform, seed: u64, nodes: usize) -> io::Result<Self> {
        let (sequence, mut manifest) = read_latest(&*platform.disk, seed)?.unzip();
        manifest.iter_mut().for_each(|manifest| resize(manifest, nodes));
        let saved_job = Mutex::new(manifest.as_ref().map(|it| it.job));
        let (latest, synced) = (watch::Sender::new(manifest), watch::Sender::new(Ok(None)));
        Ok(Self {
            platform,
            seed,
            latest,
            synced,
            saved_job,
            sequence: Mutex::new(sequence.unwrap_or(0)),
            latest_file: Mutex::default(),
            other_jobs: Mutex::default(),
            success: OnceLock::new(),
            leaver: OnceLock::new(),
            sealed: watch::Sender::default(),
        })
    }

    pub fn latest(&self) -> Option<JobManifest> {
        self.latest.borrow().clone()
    }

    /// The latest team of a job of so many nodes.
    pub fn last_team(&self, nodes: usize) -> LastTeam {
        let latest = self.latest.borrow();
        let Some(JobManifest { view, voters, .. }) = &*latest else { return LastTeam::default() };
        let members = if view.epoch == 0 { Vec::new() } else { view.members(nodes) };
        LastTeam { epoch: view.epoch, voters: voters.clone(), members }
    }

    /// Reads the latest manifest, if there is one, without copying it.
    pub fn inspect<T>(&self, read: impl FnOnce(&JobManifest) -> T) -> Option<T> {
        self.latest.borrow().as_ref().map(read)
    }

    /// The nodes that were voters when a leader was last heard.
    pub fn last_voters(&self) -> Vec<usize> {
        self.latest.borrow().as_ref().map(|it| it.voters.clone()).unwrap_or_default()
    }

    /// Leaves the folder to the batches of this job before the next write. `None` stands for one whose manifest is lost.
    pub fn leave_folder_to(&self, job: Option<u64>) {
        self.other_jobs.lock().due.get_or_insert(job.unwrap_or(0));
    }

    /// Takes in what the leader says. Closings that the leader has yet to learn of are kept.
    pub fn merge(&self, mut heard: JobManifest) {
        self.latest.send_modify(|latest| {
            if let Some(known) = latest.as_ref().filter(|known| known.job == heard.job) {
                heard.close_like(known);
            }
            heard.arguments.audience.adopt();
            heard.is_blank &= latest.as_ref().is_none_or(|known| known.job != heard.job || known.is_blank);
            *latest = Some(heard);
        });
    }

    /// The [`JobManifest::sources_version`] of the copy that this process last synced.
    pub fn synced_version(&self) -> Option<u64> {
        self.synced.borrow().as_ref().ok()?.map(|(_, version)| version)
    }

    /// Whether the node goes by this job, and its next process would too.
    pub fn has_saved(&self, job: u64) -> bool {
        *self.saved_job.lock() == Some(job) && self.inspect(|it| it.job) == Some(job)
    }

    /// Wakes after each attempt to sync.
    pub fn watch_synced(&self) -> watch::Receiver<Synced> {
        self.synced.subscribe()
    }

    /// Waits until the job's id and sources are on this node's disk. Without them, its saved batches would be of no use.
    pub async fn await_job(&self, job: u64) -> Result<(), String> {
        let mut synced = self.synced.subscribe();
        let result = synced.wait_for(|it| it.as_ref().map_or(true, |it| it.is_some_and(|(of, _)| of == job))).await;
        result.expect("the sender is a field of this").clone().map(drop)
    }

    /// Waits until the latest sources and arguments are on this node's disk, however many attempts that takes.
    pub async fn await_latest(&self) {
        let latest = self.inspect(|it| (it.job, it.sources_version()));
        let _ = self.synced.subscribe().wait_for(|it| *it == Ok(latest)).await;
    }

    /// Writes and syncs the manifest after each change. It never returns.
    pub async fn keep_saving(self: Arc<Self>) {
        let mut changes = self.latest.subscribe();
        while changes.changed().await.is_ok() {
            let manifest = changes.borrow_and_update().clone().expect("a manifest is only ever replaced");
            let result = self.write(manifest.clone(), true).await;
            if result.is_err() {
                changes.mark_changed();
            }
            let _earlier = self.synced.send_replace(
                result
                    .map(|()| Some((manifest.job, manifest.sources_version())))
                    .map_err(|it| format!("cannot save the job's manifest: {it}")),
            );
            if self.synced.borrow().is_err() {
                sleep(heartbeat_interval(0)).await;
            }
        }
    }

    /// Saves the manifest again if its file has been deleted, and gives whether it had.
    pub async fn restore(self: Arc<Self>) -> io::Result<bool> {
        let Some(file) = self.latest_file.lock().clone() else { return Ok(false) };
        if !self.platform.scheduler.offload(move || file.is_deleted()).await {
            return Ok(false);
        }
        let mut synced = self.synced.subscribe();
        self.latest.send_modify(|_| ());
        synced.changed().await.expect("the sender is a field of this");
        synced.borrow().as_ref().map(|_| true).map_err(|cause| io::Error::other(cause.clone()))
    }

    /// Notes that the run has succeeded, so that a later run on kept state does not report this one's faults as its own.
    /// Nothing depends on that, so it is not synced.
    pub async fn note_success(self: &Arc<Self>, nodes: usize) {
        self.success.get_or_init(|| nodes);
        self.write_note().await;
    }

    /// Notes that this process ends, so that one which comes with its folder on another host need not fear that it lives on.
    pub async fn note_leaving(self: &Arc<Self>, incarnation: u64) {
        let is_listed = |it: &JobManifest| it.arguments.processes.values().any(|it| it.incarnation == incarnation);
        if self.leaver.set(incarnation).is_ok() && self.inspect(is_listed) == Some(true) {
            self.write_note().await;
        }
    }

    /// It waits for a write that is under way.
    async fn write_note(self: &Arc<Self>) {
        while let Some(manifest) = self.latest()
            && self.write(manifest, false).await.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
        {
            sleep(heartbeat_interval(0) / 10).await;
        }
    }

    /// Leaves the next process of this node a [`JobManifest::has_lost_touch`]. Nothing but an exit code depends on that.
    pub async fn note_loss_of_touch(self: &Arc<Self>) {
        if let Some(manifest) = self.latest() {
            let _ = self.write(JobManifest { has_lost_touch: true, ..manifest }, false).await;
        }
    }

    async fn write(self: &Arc<Self>, mut manifest: JobManifest, sync: bool) -> io::Result<()> {
        let this = self.clone();
        let write = move || {
            // A write that is under way may hang in its sync. Only the last write of all can meet it.
            let mut sequence = this.sequence.try_lock().ok_or(io::ErrorKind::WouldBlock)?;
            if let Some(&nodes) = this.success.get() {
                (manifest.view.absent, manifest.faults) = ((0..nodes).collect(), Vec::new());
            }
            if let Some(&leaver) = this.leaver.get() {
                let processes = Arc::make_mut(&mut manifest.arguments).processes.values_mut();
                processes.for_each(|process| process.has_left |= process.incarnation == leaver);
            }
            // An earlier process may have left its last write unsynced.
            if *sequence > 0 && this.latest_file.lock().is_none() {
                this.platform.disk.open(file_of(*sequence))?.sync()?;
            }
            this.prepare_folder(manifest.job)?;
            let file = this.write_file(*sequence + 1, &manifest, sync)?;
            *sequence += u64::from(sync);
            *this.latest_file.lock() = Some(file);
            *this.saved_job.lock() = Some(manifest.job);
            Ok(())
        };
        self.platform.scheduler.offload(write).await
    }

    fn prepare_folder(&self, job: u64) -> io::Result<()> {
        let due = self.other_jobs.lock().due;
        if let Some(other) = due.filter(|&other| other != job)
            && self.platform.disk.begin_anew(other)?
        {
            self.other_jobs.lock().left.push(other);
        }
        let mut others = self.other_jobs.lock();
        others.due.take_if(|it| Some(*it) == due);
        if others.left.contains(&job) { Err(io::Error::other("it has set this job's folder aside")) } else { Ok(()) }
    }

    fn write_file(&self, sequence: u64, manifest: &JobManifest, sync: bool) -> io::Result<Arc<dyn File>> {
        let file = self.platform.disk.open(file_of(sequence))?;
        file.write_at(0, &manifest_format::encode(sequence, manifest, self.seed))?;
        if sync {
            file.sync()?;
            self.platform.disk.sync()?;
        }
        Ok(file)
    }
}

fn file_of(sequence: u64) -> &'static str {
    FILES[sequence as usize % 2]
}

/// What the manifest in a node's folder says that the batches there belong to.
#[derive(Clone, Default)]
pub struct SavedJob {
    /// The job's id.
    pub id: u64,
    /// The sources of all of its nodes.
    pub sources: Arc<Vec<Source>>,
    /// The rules by which the batches of its streams are made.
    pub reading: thresh_reads::Reading,
    /// The number of nodes that it has last had, or 0 if it has had no team.
    pub nodes: usize,
    /// That of the last team that its node has heard of.
    pub epoch: u64,
    mending: Mending,
    /// The incarnations of the members of its last team.
    team: Vec<u64>,
}

impl SavedJob {
    /// The names of the files that it is read from.
    pub const FILES: [&str; 2] = FILES;

    /// Gives `None` if there is no sound manifest of a job with this [`crate::Config::job_id`].
    pub fn read(disk: &dyn Disk, job_id: u64) -> io::Result<Option<Self>> {
        Ok(read_latest(disk, job_id)?.map(|(_, manifest)| Self::of(manifest)))
    }

    /// Takes the content of the [`Self::FILES`] of two folders of one node, and gives what the first must have in order to
    /// know the later team and all closings of both. It gives `None` if that knows them, or is of another job.
    pub fn unite(own: &[Vec<u8>], other: &[Vec<u8>], job_id: u64) -> Option<Vec<Vec<u8>>> {
        let latest = |files: &[Vec<u8>]| {
            let all = files.iter().filter_map(|it| manifest_format::decode(it, job_id).ok()?);
            all.max_by_key(|&(sequence, _)| sequence)
        };
        let (_, theirs) = latest(other)?;
        let Some((sequence, ours)) = latest(own) else { return Some(other.to_vec()) };
        let (earlier, later) = if theirs.view.epoch > ours.view.epoch { (&ours, &theirs) } else { (&theirs, &ours) };
        let mut united = later.clone();
        united.close_like(earlier);
        let age = |it: &JobManifest| (it.view.epoch, it.closings().count());
        (ours.job == theirs.job && age(&united) > age(&ours))
            .then(|| vec![manifest_format::encode(sequence + 1, &united, job_id); FILES.len()])
    }

    pub(crate) fn of(manifest: JobManifest) -> Self {
        let (team, nodes, reading) = (incarnations_of_team(&manifest), nodes_of(&manifest), manifest.arguments.reading);
        Self {
            id: manifest.job,
            epoch: manifest.view.epoch,
            team,
            nodes,
            reading,
            sources: manifest.sources,
            mending: manifest.arguments.mending,
        }
    }

    /// Whether the job would go on with this input, as one of its sources or as the mending of one.
    pub fn admits(&self, input: &Declared, is_vouched_for: bool) -> bool {
        self.sources.iter().filter(|source| input.is_named_like(&source.declared)).any(|source| {
            input.id(self.id).is_none_or(|id| id == source.id)
                || self.mending.admits(input, &source.declared, is_vouched_for)
        })
    }

    /// Whether this job, with these options, may have published the result whose receipt has the id `found`.
    pub fn may_have_published(&self, spec: &JobSpec, found: u64) -> bool {
        let key = JobKey::new(self.id, &self.sources);
        let id = out::id_of(key, spec);
        id == found || key.closings.is_none() && out::are_akin(id, found)
    }

    /// Whether this job has made the assembly whose receipt has the id `found`, of the streams that it has closed.
    pub fn has_closings_of(&self, found: u64) -> bool {
        out::has_closings_of(JobKey::new(self.id, &self.sources), found)
    }

    /// Whether its folder may hold acknowledged batches that the job's `later` team has never heard of. It cannot if one
    /// process has been in both teams, or if its node has seen the job succeed, which leaves it no team.
    pub fn may_know_more_than(&self, later: &Self) -> bool {
        let is_unbroken = self.team.is_empty() || later.team.iter().any(|it| self.team.contains(it));
        self.id == later.id && self.has_stream() && !is_unbroken
    }

    /// Whether any of its reads came from a client or a pipe.
    pub fn has_stream(&self) -> bool {
        self.sources.iter().any(Source::is_stream)
    }

    /// Whether it may still take such reads.
    pub fn has_open_stream(&self) -> bool {
        self.sources.iter().any(Source::is_open)
    }
}

/// Gives what the file of a manifest says, and the same file for another [`crate::Config::job_id`], unless it is damaged.
pub fn reseed_manifest(file: &[u8], old_id: u64, new_id: u64) -> io::Result<Option<(SavedJob, Vec<u8>)>> {
    let reseed = |(sequence, manifest)| {
        let file = manifest_format::encode(sequence, &manifest, new_id);
        (SavedJob::of(manifest), file)
    };
    Ok(manifest_format::decode(file, old_id)?.map(reseed))
}

/// The number of nodes that the job had in its last team, or 0 before the first.
fn nodes_of(manifest: &JobManifest) -> usize {
    manifest.arguments.processes.keys().chain(&manifest.view.absent).max().map_or(0, |last| last + 1)
}

/// Fits a manifest to a run of so many nodes. Those that are new were absent from all earlier teams.
fn resize(manifest: &mut JobManifest, nodes: usize) {
    let new = if manifest.view.epoch == 0 { nodes } else { nodes_of(manifest) }..nodes;
    let JobManifest { view, voters, arguments, .. } = manifest;
    for absent in view.predecessors.values_mut().chain([&mut view.absent]) {
        absent.retain(|&node| node < nodes);
        absent.extend(new.clone());
    }
    voters.retain(|&node| node < nodes);
    Arc::make_mut(arguments).processes.retain(|&node, _| node < nodes);
}

fn incarnations_of_team(manifest: &JobManifest) -> Vec<u64> {
    let processes = manifest.arguments.processes.iter();
    processes.filter(|(node, _)| !manifest.view.absent.contains(node)).map(|(_, it)| it.incarnation).collect()
}

/// It keeps its cause, which says whether a retry may help.
#[derive(Debug, thiserror::Error)]
#[error("cannot read `{name}` ({remedy})")]
struct Unreadable {
    name: String,
    #[source]
    cause: io::Error,
    remedy: &'static str,
}

fn read_latest(disk: &dyn Disk, seed: u64) -> io::Result<Option<(u64, JobManifest)>> {
    let mut found = Vec::new();
    for name in disk.list()?.iter().filter(|name| FILES.contains(&name.as_str())) {
        let unreadable = |cause: io::Error| {
            let is_later = cause.kind() == io::ErrorKind::Unsupported;
            let remedy =
                if is_later { "resume with the version that wrote it" } else { "repair the disk, or remove that file" };
            io::Error::new(cause.kind(), Unreadable { name: name.clone(), cause, remedy })
        };
        found.extend(read(disk, name, seed).map_err(unreadable)?);
    }
    Ok(found.into_iter().max_by_key(|&(sequence, _)| sequence))
}

/// Gives the file's sequence number and manifest, or `None` if it is torn, damaged or another job's.
fn read(disk: &dyn Disk, name: &str, seed: u64) -> io::Result<Option<(u64, JobManifest)>> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    manifest_format::decode(&bytes, seed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::platform::platform_in;

    #[tokio::test]
    async fn notes_that_are_not_synced_leave_the_last_synced_manifest_alone() {
        let folder = tempfile::tempdir().unwrap();
        let file = Arc::new(ManifestFile::open(platform_in(folder.path()), 1, 3).unwrap());
        file.merge(JobManifest { job: 7, ..JobManifest::default() });
        file.write(file.latest().unwrap(), true).await.unwrap();
        let read = || std::fs::read(folder.path().join(file_of(1))).unwrap();
        let synced = read();
        file.note_success(3).await;
        file.note_loss_of_touch().await;
        assert!(read() == synced, "a power cut could now tear both files");
        assert!(ManifestFile::open(platform_in(folder.path()), 1, 3).unwrap().latest().unwrap().has_lost_touch);
    }
}
