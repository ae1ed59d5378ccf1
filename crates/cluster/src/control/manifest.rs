//! Keeps a node's copy of the [`JobManifest`], in memory and on its disk.
//!
//! A node writes down what each job update tells it, and gives that to every leader that it meets. So the manifest
//! survives for as long as any node's disk does. Two things wait for it to be synced: a node's program does not start
//! before the job's id is on its disk, and the closing of a stream is not acknowledged before it is on two hosts.
//!
//! Two files are written in turn, each with a sequence number and a checksum, so a power cut can tear only the newer.
//!
//! A node may come with the disk of another job of the same name. If it holds batches of that job, their manifest is
//! copied to a file `displaced-JOB` before it is written over. Batches whose manifest is lost get such a file that is empty.
//! Whoever clears the folder away looks for these.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::config::JobSpec;
use crate::out;
use crate::platform::{Disk, File, Platform};
use crate::protocol::job_state::{JobKey, JobManifest, Mending};
use crate::protocol::messages::heartbeat_interval;
use crate::protocol::raft::LastTeam;
use crate::source::{Declared, Source};

const FILES: [&str; 2] = ["manifest-0", "manifest-1"];
const DISPLACED: &str = "displaced-";

/// The job and the sources' version that this process last synced, if any, or why its last attempt failed.
type Synced = Result<Option<(u64, u64)>, String>;

pub(crate) struct ManifestFile {
    platform: Platform,
    /// Seeds the checksum, so that the files of a job with another secret are as unreadable as damaged ones.
    seed: u64,
    latest: watch::Sender<Option<JobManifest>>,
    synced: watch::Sender<Synced>,
    /// The sequence number of the last write that succeeded. The lock is held while writing.
    sequence: Mutex<u64>,
    /// The file that the last write which succeeded went to.
    latest_file: Mutex<Option<Arc<dyn File>>>,
    /// The manifests of other jobs that have to be copied before the next write. `None` stands for one that is lost.
    displaced: Mutex<Vec<Option<JobManifest>>>,
}

impl ManifestFile {
    /// Reads what an earlier process left. It blocks.
    ///
    /// A file that cannot be read is an error, since going on would write over what may be the last copy.
    pub fn open(platform: Platform, seed: u64) -> io::Result<Self> {
        let (sequence, manifest) = read_latest(&*platform.disk, seed)?.unzip();
        let (latest, synced) = (watch::Sender::new(manifest), watch::Sender::new(Ok(None)));
        Ok(Self {
            platform,
            seed,
            latest,
            synced,
            sequence: Mutex::new(sequence.unwrap_or(0)),
            latest_file: Mutex::default(),
            displaced: Mutex::default(),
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

    /// Has the manifest of another job kept on the disk, though the next write replaces it. Given `None`, it has it
    /// noted that there are batches which no manifest accounts for.
    pub fn keep_displaced(&self, manifest: Option<JobManifest>) {
        self.displaced.lock().push(manifest);
    }

    /// Takes in what the leader says. Closings that the leader has yet to learn of are kept.
    pub fn merge(&self, mut heard: JobManifest) {
        self.latest.send_modify(|latest| {
            let known = latest.iter().filter(|known| known.job == heard.job).flat_map(JobManifest::closings);
            Vec::from_iter(known).into_iter().for_each(|(source, checksum)| heard.close(source, checksum));
            *latest = Some(heard);
        });
    }

    /// The [`JobManifest::sources_version`] of the copy that this process last synced.
    pub fn synced_version(&self) -> Option<u64> {
        self.synced.borrow().as_ref().ok()?.map(|(_, version)| version)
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
        if let Some(mut manifest) = self.latest() {
            (manifest.view.absent, manifest.faults) = ((0..nodes).collect(), Vec::new());
            let _ = self.write(manifest, false).await;
        }
    }

    /// Leaves the next process of this node a [`JobManifest::has_lost_touch`]. Nothing but an exit code depends on that.
    pub async fn note_loss_of_touch(self: &Arc<Self>) {
        if let Some(manifest) = self.latest() {
            let _ = self.write(JobManifest { has_lost_touch: true, ..manifest }, false).await;
        }
    }

    async fn write(self: &Arc<Self>, manifest: JobManifest, sync: bool) -> io::Result<()> {
        let this = self.clone();
        let write = move || {
            // A write that is under way may hang in its sync. Only the last write of all can meet it, and is skipped.
            let mut sequence = this.sequence.try_lock().ok_or(io::ErrorKind::WouldBlock)?;
            let displaced = this.displaced.lock().clone();
            for other in &displaced {
                match other {
                    Some(other) => drop(this.write_file(&displaced_name(other.job), 0, other, true)?),
                    None => this.platform.disk.open(&displaced_name(0)).and_then(|_| this.platform.disk.sync())?,
                }
            }
            this.displaced.lock().drain(..displaced.len());
            let next = *sequence + 1;
            let file = this.write_file(FILES[next as usize % 2], next, &manifest, sync)?;
            (*sequence, *this.latest_file.lock()) = (next, Some(file));
            Ok(())
        };
        self.platform.scheduler.offload(write).await
    }

    fn write_file(&self, name: &str, sequence: u64, manifest: &JobManifest, sync: bool) -> io::Result<Arc<dyn File>> {
        let body = postcard::to_stdvec(&(sequence, manifest)).expect("a manifest can be encoded");
        let header = [body.len() as u64, xxh3_64_with_seed(&body, self.seed)].map(u64::to_le_bytes);
        let file = self.platform.disk.open(name)?;
        file.write_at(0, &[header.as_flattened(), &body].concat())?;
        if sync {
            file.sync()?;
            self.platform.disk.sync()?;
        }
        Ok(file)
    }
}

/// What the manifest in a node's folder says that the batches there belong to.
pub struct SavedJob {
    /// The job's id.
    pub id: u64,
    /// The sources of all of its nodes.
    pub sources: Arc<Vec<Source>>,
    mending: Mending,
    /// The incarnations of the members of its last team.
    team: Vec<u64>,
}

impl SavedJob {
    /// Gives `None` if there is no sound manifest of a job with this [`crate::Config::job_id`].
    pub fn read(disk: &dyn Disk, job_id: u64) -> io::Result<Option<Self>> {
        Ok(read_latest(disk, job_id)?.map(|(_, manifest)| Self::of(manifest)))
    }

    pub(crate) fn of(manifest: JobManifest) -> Self {
        let team = incarnations_of_team(&manifest);
        Self { id: manifest.job, team, sources: manifest.sources, mending: manifest.arguments.mending }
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
        let id = out::id_of(key, &spec.options, spec.evaluation.as_ref(), spec.parts);
        id == found || (key.closings.is_none() || spec.evaluation.is_some()) && out::are_akin(id, found)
    }

    /// If the folder also holds batches of a job other than `job`, makes it that job's again, and gives `true`. If their
    /// manifest is lost, it is left with none.
    pub fn restore_displaced(disk: &dyn Disk, job: Option<u64>) -> io::Result<bool> {
        let is_of_other = |name: &String| name.starts_with(DISPLACED) && Some(name) != job.map(displaced_name).as_ref();
        let Some(name) = disk.list()?.into_iter().filter(is_of_other).max() else { return Ok(false) };
        disk.remove(FILES[1])?;
        disk.sync()?;
        disk.rename(&name, FILES[0])?;
        disk.sync().map(|()| true)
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

fn incarnations_of_team(manifest: &JobManifest) -> Vec<u64> {
    let processes = manifest.arguments.processes.iter();
    processes.filter(|(node, _)| !manifest.view.absent.contains(node)).map(|(_, it)| it.incarnation).collect()
}

fn displaced_name(job: u64) -> String {
    format!("{DISPLACED}{job:016x}")
}

fn read_latest(disk: &dyn Disk, seed: u64) -> io::Result<Option<(u64, JobManifest)>> {
    let mut found = Vec::new();
    for name in disk.list()?.iter().filter(|name| FILES.contains(&name.as_str())) {
        found.extend(read(disk, name, seed).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot read `{name}`: {error}; repair the disk, or remove that file"))
        })?);
    }
    Ok(found.into_iter().max_by_key(|&(sequence, _)| sequence))
}

/// Gives the file's sequence number and manifest, or `None` if it is torn, damaged or another job's.
fn read(disk: &dyn Disk, name: &str, seed: u64) -> io::Result<Option<(u64, JobManifest)>> {
    let file = disk.open(name)?;
    let mut bytes = vec![0; file.size()? as usize];
    file.read_at(0, &mut bytes)?;
    let decode = || {
        let (length, rest) = bytes.split_first_chunk()?;
        let (checksum, rest) = rest.split_first_chunk()?;
        let body = rest.get(..usize::try_from(u64::from_le_bytes(*length)).ok()?)?;
        (xxh3_64_with_seed(body, seed) == u64::from_le_bytes(*checksum)).then(|| postcard::from_bytes(body).ok())?
    };
    Ok(decode())
}
