//! The read batches that a node keeps on its disk.
//!
//! A batch is named by its source and its ordinal, and is saved on two or three nodes. Each saved copy is a replica. Clients
//! can send different reads under one name, so a name may have several versions, which their digests tell apart.
//!
//! | Module | What it does |
//! |---|---|
//! | `opening` | Finds what earlier processes have saved |
//! | `reading` | Reads replicas, and mends or drops those that fail |
//! | `streams` | Keeps bindings, and the lists that close streams |
//! | [`submit`] | Takes batches from clients, and refuses other reads than those that were acknowledged |
//! | [`placement`] | Chooses the nodes that hold the further replicas |
//! | [`replicator`] | Sends those |
//! | `extras` | Takes the replicas that nodes send each other without a team |
//! | `syncing` | Makes all that durable, and saves again what has been deleted |
//! | `patrol` | Looks for damage to replicas that nothing else reads |
//! | `dropped` | Voids the batches of a file that is read anew |
//! | `proven` | Remembers which batches of a compressed file have passed its checksum |
//! | `segment`, `parity` | The format of the files, and how a record is mended |
//! | [`manifest_format`], `first_manifest` | The formats of the record of their sources |
//!
//! # Invariants
//!
//! - Nothing on the disk is ever overwritten or deleted while the job runs. So no fault, and no disagreement between
//!   two leaders, can make one version of a batch destroy another.
//! - A client closes a stream with the list of its batches' digests. From then on the store shows only those versions.
//! - Every replica that the store lists passed its checksum when it was last read. One that fails and cannot be mended is dropped from the
//!   list, so that the team finds a single replica in its next epoch and makes another.
//! - Once the store is fenced at an epoch, it takes no batch that is sent in an earlier one. So whatever is
//!   acknowledged in one epoch is in the lists with which both of its holders begin the next. So it is with bindings.
//! - Once its node has begun its last hand-over, it takes no batch from a team. None is acknowledged that the hand-over could miss.
//! - After a failed sync nothing is known of what is on the disk, and the store takes no more.

mod dropped;
mod extras;
mod first_manifest;
#[cfg(test)]
mod formats;
pub mod manifest_format;
mod open_calls;
mod opening;
mod parity;
mod patrol;
pub mod placement;
mod proven;
mod reading;
pub mod replicator;
mod segment;
mod streams;
pub mod submit;
mod syncing;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use thresh_reads::{Batch, Sampling, Sketch, Summary};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use self::segment::Record;
pub use self::segment::saved_bytes;
use crate::binding::Bindings;
use crate::platform::{File, Platform};
use crate::protocol::Durability;
use crate::source::{BatchDigests, BatchId, BatchVersion, SourceChecksum, SourceId};

const SEGMENT_PREFIX: &str = "batches-";

/// Each write that is under way has a thread, which keeps memory of its own for long afterwards. When replicas are restored,
/// hundreds may come at once.
const MOST_WRITES: usize = 4;

/// What is known of a replica without reading it.
#[derive(Clone)]
pub(crate) struct Replica {
    pub version: BatchVersion,
    /// Whether this node read the batch or got it from a client. If not, another node sent it here as the second copy.
    pub is_first: bool,
    /// Whether the source ends with this batch.
    pub is_last: bool,
    pub summary: Arc<Summary>,
    /// Only a first replica has one.
    pub sketch: Option<Arc<Sketch>>,
    /// The size of the encoded batch.
    pub bytes: u64,
    /// Whether it has come [without a team](extras) since the last inventory, and so is hidden from the job's program.
    is_extra: bool,
    file: Arc<dyn File>,
    offset: u64,
}

/// The name of a batch and the digest of one of its versions.
pub(crate) type Key = (BatchId, u64);
/// A segment, and the offset at which a record begins.
type Place = (Arc<dyn File>, u64);

impl Replica {
    /// Measures a batch, which is too slow to do under a lock. The result makes the replica once its place is known.
    fn of(version: BatchVersion, is_first: bool, batch: &Batch) -> impl FnOnce(Place) -> Self + use<> {
        let bytes = batch.bytes().len() as u64;
        let (is_last, summary) = (batch.is_last(), batch.summary().into());
        let sketch = is_first.then(|| Sketch::of(batch, &Sampling::default()).into());
        move |(file, offset)| Self { version, is_first, is_last, summary, sketch, bytes, is_extra: false, file, offset }
    }

    pub fn key(&self) -> Key {
        (self.version.id, self.version.digest)
    }

    fn read(&self) -> io::Result<Batch> {
        self.batch_in(segment::read(&*self.file, self.offset, self.bytes)?)
    }

    fn mend(&self) -> Option<Batch> {
        self.batch_in(segment::mend(&*self.file, self.offset, self.bytes)?).ok()
    }

    fn batch_in(&self, record: Record) -> io::Result<Batch> {
        match record {
            Record::Replica { version, batch, .. } if version == self.version => Ok(batch),
            _ => Err(io::Error::new(ErrorKind::InvalidData, "another record is in its place")),
        }
    }
}

/// One node's saved batches. Its methods block on the disk, unless they are `async` or only look at the lists.
pub(crate) struct Store {
    platform: Platform,
    incarnation: u64,
    state: Mutex<State>,
    /// The kernel reports a failed write-back to one sync only, so syncs take turns.
    syncing: Arc<tokio::sync::Mutex<()>>,
    /// It has a permit for each write that may be under way.
    writing: Arc<Semaphore>,
    /// Held by the one thread that is checking every replica.
    scrubbing: Mutex<()>,
    /// Whatever waits for the disk holds a clone of this, and leaves in it when it began and ended.
    disk_work: Arc<Mutex<Option<Range<Instant>>>>,
    activity: Arc<AtomicU64>,
}

/// Counts as waiting for the disk until it is dropped.
pub(crate) struct DiskWork(Arc<Mutex<Option<Range<Instant>>>>, Instant);

impl Drop for DiskWork {
    fn drop(&mut self) {
        *self.0.lock() = Some(self.1..Instant::now());
    }
}

#[derive(Default)]
struct State {
    replicas: BTreeMap<Key, Replica>,
    /// See [`Store::uncounted`].
    uncounted: BTreeSet<Key>,
    dropped: dropped::Dropped,
    /// See [`Store::proven_checksums`]. Each comes with the epoch in which it was written.
    proven: BTreeMap<SourceId, Vec<(u64, SourceChecksum)>>,
    /// Replicas that could not be read for a reason that may pass. They are listed again once they can be.
    unreadable: Vec<Replica>,
    /// The parts of segments that could not be read when the store was opened, likewise.
    unscanned: Vec<(Arc<dyn File>, segment::Gap)>,
    /// Whether some of those may have hidden bindings.
    has_had_gaps: bool,
    /// Whether this process has begun an epoch.
    has_begun: bool,
    /// The lists with which clients have asked to close streams, each with the latest epoch in which it came. The job's
    /// state says which of them counts.
    digest_lists: BTreeMap<(SourceId, SourceChecksum), (u64, Arc<BatchDigests>)>,
    /// For each closed stream, the list that counts.
    selected: BTreeMap<SourceId, Arc<BatchDigests>>,
    /// What the records in the segments bind each stream to.
    bindings: BTreeMap<SourceId, Bindings>,
    /// Such records that have been found and not yet merged, each with the epoch in which it was written.
    found_bindings: Vec<(u64, SourceId, Bindings)>,
    /// Bindings that are in no segment, since the disk was unfit when they came.
    noted_bindings: BTreeMap<SourceId, Bindings>,
    /// See [`Store::known_epochs`].
    known_epochs: BTreeSet<u64>,
    /// Whether a search for damage has dropped replicas since the team last took an inventory.
    has_dropped_replicas: bool,
    /// Whether any has been mended and written afresh since the patrol last saw to a sync.
    has_mended_replicas: bool,
    /// The earliest epoch that is not over.
    fence: u64,
    /// See [`Store::take_no_more`].
    is_handing_over: bool,
    /// All segments, except those that have been deleted and made good.
    segments: Vec<Arc<dyn File>>,
    /// Segments that no thread is writing, with their lengths. Writers to one file would wait for each other.
    idle_segments: Vec<(Arc<dyn File>, u64)>,
    segments_made: usize,
    /// Those of the segments that earlier processes have left.
    segment_prefixes: BTreeSet<String>,
    unsynced: Vec<Arc<dyn File>>,
    /// Whether the folder has a new file, whose name needs a sync of its own.
    has_unsynced_names: bool,
    syncing_since: Option<Instant>,
    sync_failure: Option<String>,
    /// Whether segments have been deleted, and could not be saved again.
    has_lost_segments: bool,
}

impl Store {
    pub fn is_empty(&self) -> bool {
        self.state.lock().segments.is_empty()
    }

    /// How the names of its segments begin, those that it has yet to make included. No other folder has such names.
    pub fn segment_prefixes(&self) -> BTreeSet<String> {
        self.state.lock().segment_prefixes.iter().cloned().chain([self.own_prefix()]).collect()
    }

    fn own_prefix(&self) -> String {
        format!("{SEGMENT_PREFIX}{:016x}", self.incarnation)
    }

    /// Rises during work that goes through whole files, which is checking them and syncing them.
    pub fn activity(&self) -> u64 {
        self.activity.load(Relaxed)
    }

    pub fn note_activity(&self) {
        self.activity.fetch_add(1, Relaxed);
    }

    /// Refuses from now on every batch that is sent in an earlier epoch.
    pub fn fence(&self, epoch: u64) {
        let mut state = self.state.lock();
        state.fence = state.fence.max(epoch);
    }

    /// Refuses from now on every batch that is sent in any epoch, since the node is about to hand over those that it has.
    pub fn take_no_more(&self) {
        self.state.lock().is_handing_over = true;
    }

    pub fn takes_no_more(&self) -> bool {
        self.state.lock().is_handing_over
    }

    /// The sources of which there is any replica.
    pub fn sources(&self) -> BTreeSet<SourceId> {
        self.state.lock().replicas.keys().map(|(id, _)| id.source).collect()
    }

    /// The replicas of a source's batches, by ascending ordinal.
    pub fn replicas(&self, source: SourceId) -> Vec<Replica> {
        let first = BatchId { source, ordinal: 0 };
        self.state.lock().visible(first..=BatchId { source, ordinal: u64::MAX }).cloned().collect()
    }

    /// Writes a replica, unless a sound one is already here, and does not sync it.
    ///
    /// Returns `false` if `epoch`, in which the batch was sent, is over.
    pub fn put(&self, epoch: u64, version: BatchVersion, is_first: bool, batch: &Batch) -> io::Result<bool> {
        let key = (version.id, version.digest);
        // Reading a damaged replica drops it from the list, so that it is written afresh.
        let is_here = self.get_version(version).is_ok();
        {
            let mut state = self.state.lock();
            state.check_syncs()?;
            // A sync would show it if the replica's file has been deleted meanwhile.
            let is_in_time = state.takes_batches_of(epoch);
            if let Some(replica) = state.replicas.get_mut(&key) {
                replica.is_extra &= !is_in_time;
                let file = replica.file.clone();
                state.note_unsynced(&file);
            }
            if !is_in_time || is_here {
                return Ok(is_in_time);
            }
        }
        let write = |file: &dyn File, offset| segment::write_replica(file, offset, version, is_first, batch);
        let replica_at = Replica::of(version, is_first, batch);
        let (mut state, place) = self.append(write)?;
        let is_in_time = state.takes_batches_of(epoch);
        if is_in_time {
            state.unreadable.retain(|other| other.key() != key);
            state.replicas.insert(key, replica_at(place));
        }
        Ok(is_in_time)
    }

    /// Lets `write` add a record at the end of a segment. The caller lists it before it gives up the lock, so that a sync
    /// which finds the segment deleted knows all that was in it.
    fn append(
        &self,
        write: impl FnOnce(&dyn File, u64) -> io::Result<u64>,
    ) -> io::Result<(MutexGuard<'_, State>, Place)> {
        let (idle, _running) = (self.state.lock().idle_segments.pop(), self.begin_disk_work());
        let (file, offset) = idle.map_or_else(|| self.new_segment(), Ok)?;
        let written = write(&*file, offset);

        let mut state = self.state.lock();
        state.idle_segments.push((file.clone(), *written.as_ref().unwrap_or(&offset)));
        written.map_err(|error| io::Error::new(error.kind(), format!("cannot save a batch: {error}")))?;
        state.note_unsynced(&file);
        Ok((state, (file, offset)))
    }

    fn new_segment(&self) -> io::Result<(Arc<dyn File>, u64)> {
        let number = {
            let mut state = self.state.lock();
            state.segments_made += 1;
            state.segments_made
        };
        let file = self.platform.disk.open(&format!("{}-{number}", self.own_prefix()))?;
        self.state.lock().add_segment(file.clone());
        Ok((file, 0))
    }

    /// Whether anything is waiting for this node's disk.
    pub fn is_disk_busy(&self) -> bool {
        Arc::strong_count(&self.disk_work) > 1
    }

    /// When the latest piece of work on the disk began and ended.
    pub fn latest_disk_work(&self) -> Option<Range<Instant>> {
        self.disk_work.lock().clone()
    }

    pub fn begin_disk_work(&self) -> DiskWork {
        DiskWork(self.disk_work.clone(), Instant::now())
    }

    /// Runs `write` on a thread that may block, and then syncs if `durability` asks for it. `write` returns `false` if
    /// it came too late for its epoch, and so does this.
    ///
    /// A disk may hang instead of failing, so there is a time limit. If a sync is already running, the limit counts from
    /// its start, so that callers do not each wait out the same hang.
    pub async fn write(
        self: &Arc<Self>,
        write: impl FnOnce(&Store) -> io::Result<bool> + Send + 'static,
        durability: Durability,
        limit: Duration,
    ) -> io::Result<bool> {
        let (sync, _running) = (durability == Durability::Sync, self.begin_disk_work());
        let deadline = self.state.lock().syncing_since.filter(|_| sync).unwrap_or_else(Instant::now) + limit;
        let (store, hung) = (self.clone(), |_| io::Error::other(format!("a disk has not answered for {limit:.0?}")));
        let written = async {
            let permit = self.writing.clone().acquire_owned().await;
            let is_in_time = self.platform.scheduler.offload(move || (write(&store), permit).0).await?;
            if is_in_time && sync {
                self.sync().await?;
            }
            Ok(is_in_time)
        };
        timeout_at(deadline, written).await.map_err(hung)?
    }
}

impl State {
    fn takes_batches_of(&self, epoch: u64) -> bool {
        epoch >= self.fence && !self.is_handing_over
    }

    fn list(&mut self, replica: Replica) {
        if self.dropped.contains(replica.version) {
            return;
        }
        self.uncounted.extend(replica.is_extra.then(|| replica.key()));
        self.replicas.entry(replica.key()).or_insert(replica);
    }

    /// The replicas under these names that the job's program may use.
    fn visible(&self, names: RangeInclusive<BatchId>) -> impl Iterator<Item = &Replica> {
        let all = self.replicas.range((*names.start(), 0)..=(*names.end(), u64::MAX));
        all.filter(|&(&key, replica)| !replica.is_extra && !self.is_ruled_out(key)).map(|(_, replica)| replica)
    }

    /// Whether its stream has been closed without this version.
    fn is_ruled_out(&self, (id, digest): Key) -> bool {
        self.selected.get(&id.source).is_some_and(|digests| digests.get(id.ordinal) != Some(digest))
    }

    fn add_segment(&mut self, file: Arc<dyn File>) {
        self.segments.push(file);
        self.has_unsynced_names = true;
    }

    fn note_unsynced(&mut self, file: &Arc<dyn File>) {
        if !self.unsynced.iter().any(|known| Arc::ptr_eq(known, file)) {
            self.unsynced.push(file.clone());
        }
    }

    fn check_syncs(&self) -> io::Result<()> {
        let failure = self.sync_failure.as_ref();
        failure.map_or(Ok(()), |cause| Err(io::Error::other(format!("its disk failed to sync: {cause}"))))
    }
}
