//! The batches that a node holds, and how a batch comes to be on two nodes. A streamed batch also has a
//! [`Pledge`], which is on three.
//!
//! # Invariants
//!
//! - What a store lists was written whole, and checked out when last read. A copy that fails its check is
//!   forgotten, so the next roll call finds one copy and makes another. Damage seldom comes alone, and each discovery
//!   costs an epoch, so the first has the whole store checked.
//! - Once it is fenced at an epoch, a store takes nothing from an earlier one. So whatever is acknowledged in one
//!   epoch is in the holdings with which both of its holders begin the next, and likewise for its witnesses.
//! - After a failed sync, nothing is known of what is on the disk, and the store takes no more.

mod pledges;
pub mod replicator;
mod segment;
pub mod submit;
pub mod witnesses;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
pub(crate) use segment::Stamp;
use thresh_reads::{Batch, Summary};
use tokio::time::{Instant, timeout_at};

use self::segment::Record;
use crate::platform::{File, Platform};
use crate::protocol::Durability;
use crate::source::{BatchId, Pledge, SourceId};

const SEGMENT_PREFIX: &str = "batches-";

/// What is known of a copy without reading it.
#[derive(Clone)]
pub(crate) struct Replica {
    pub stamp: Stamp,
    pub digest: u64,
    pub is_last: bool,
    pub summary: Arc<Summary>,
    file: Arc<dyn File>,
    offset: u64,
}

impl Replica {
    fn new(stamp: Stamp, batch: &Batch, file: Arc<dyn File>, offset: u64) -> Self {
        Self { stamp, digest: batch.digest(), is_last: batch.is_last(), summary: batch.summary().into(), file, offset }
    }

    fn read(&self) -> io::Result<Batch> {
        match segment::read(&*self.file, self.offset)? {
            Record::Copy(stamp, batch) if stamp.id == self.stamp.id && batch.digest() == self.digest => Ok(batch),
            _ => Err(io::Error::new(ErrorKind::InvalidData, "another is in its place")),
        }
    }
}

pub(crate) struct Store {
    platform: Platform,
    incarnation: u64,
    state: Mutex<State>,
    /// The kernel reports a failed write-back to one sync only, so syncs take turns.
    syncing: Arc<tokio::sync::Mutex<()>>,
    scrubbing: Mutex<()>,
}

#[derive(Default)]
struct State {
    held: BTreeMap<BatchId, Replica>,
    pledges: BTreeMap<BatchId, Pledge>,
    /// The earliest epoch that is not over.
    fence: u64,
    /// Segments that no thread is writing, with their lengths. Writers to one file would wait for each other.
    idle: Vec<(Arc<dyn File>, u64)>,
    segments_made: usize,
    unsynced: Vec<Arc<dyn File>>,
    has_unsynced_names: bool,
    syncing_since: Option<Instant>,
    failure: Option<String>,
}

impl Store {
    /// Takes in whatever is sound in the node's folder. It blocks.
    pub fn open(platform: Platform, incarnation: u64) -> io::Result<Self> {
        let (mut state, mut copies) = (State::default(), Vec::new());
        let mut names = platform.disk.list()?;
        names.sort();
        for name in names.iter().filter(|name| name.starts_with(SEGMENT_PREFIX)) {
            let file = platform.disk.open(name)?;
            let take_in = |offset, record| match record {
                Record::Copy(stamp, batch) => copies.push(Replica::new(stamp, &batch, file.clone(), offset)),
                Record::Pledge(pledge) => state.learn(pledge),
            };
            if let Err(error) = segment::scan(&*file, take_in) {
                tracing::warn!("cannot read all of {name}: {error}; other copies of its batches will be used");
            }
            // The process that wrote it may have died before it synced.
            state.note_unsynced(&file);
            state.has_unsynced_names = true;
        }
        // Of several under one name, the pledged one counts, or else the latest.
        let is_pledged = |held: &Replica| state.pledges.get(&held.stamp.id).is_some_and(|it| it.digest == held.digest);
        copies.sort_by_key(|held| (is_pledged(held), held.stamp.epoch));
        state.held.extend(copies.into_iter().map(|held| (held.stamp.id, held)));
        Ok(Self {
            platform,
            incarnation,
            state: Mutex::new(state),
            syncing: Arc::default(),
            scrubbing: Mutex::default(),
        })
    }

    /// Refuses from now on whatever is of an earlier epoch.
    pub fn fence(&self, epoch: u64) {
        let mut state = self.state.lock();
        state.fence = state.fence.max(epoch);
    }

    /// The copies held of a source, in order.
    pub fn replicas(&self, source: SourceId) -> Vec<Replica> {
        self.state.lock().held.range(BatchId::all_of(source)).map(|(_, held)| held.clone()).collect()
    }

    /// Writes a copy, unless a sound one is already here, and does not sync it. It blocks.
    ///
    /// Gives `false` if the copy's epoch is over.
    pub fn put(&self, stamp: Stamp, batch: &Batch) -> io::Result<bool> {
        let is_held = |state: &State| state.held.get(&stamp.id).is_some_and(|held| held.digest == batch.digest());
        // A copy that is damaged is forgotten by reading it, and then written afresh.
        if is_held(&self.state.lock()) {
            let _ = self.get(stamp.id);
        }
        {
            let state = self.state.lock();
            state.check()?;
            if stamp.epoch < state.fence || is_held(&state) {
                return Ok(stamp.epoch >= state.fence);
            }
        }
        let (file, offset) = self.append(|file, offset| segment::write_copy(file, offset, stamp, batch))?;
        let held = Replica::new(stamp, batch, file, offset);

        let mut state = self.state.lock();
        let is_in_time = stamp.epoch >= state.fence;
        if is_in_time && !is_held(&state) {
            state.held.insert(stamp.id, held);
        }
        Ok(is_in_time)
    }

    /// Lets `write` add a record at the end of a segment, and gives where the record begins.
    fn append(&self, write: impl FnOnce(&dyn File, u64) -> io::Result<u64>) -> io::Result<(Arc<dyn File>, u64)> {
        let idle = self.state.lock().idle.pop();
        let (file, offset) = idle.map_or_else(|| self.new_segment(), Ok)?;
        let written = write(&*file, offset);

        let mut state = self.state.lock();
        state.idle.push((file.clone(), *written.as_ref().unwrap_or(&offset)));
        written.map_err(|error| io::Error::new(error.kind(), format!("cannot save a batch: {error}")))?;
        state.note_unsynced(&file);
        Ok((file, offset))
    }

    fn new_segment(&self) -> io::Result<(Arc<dyn File>, u64)> {
        let number = {
            let mut state = self.state.lock();
            state.segments_made += 1;
            state.segments_made
        };
        let file = self.platform.disk.open(&format!("{SEGMENT_PREFIX}{:016x}-{number}", self.incarnation))?;
        self.state.lock().has_unsynced_names = true;
        Ok((file, 0))
    }

    /// Reads a copy and checks it. It blocks.
    pub fn get(&self, id: BatchId) -> io::Result<Batch> {
        let held =
            self.state.lock().held.get(&id).cloned().ok_or_else(|| io::Error::other("a saved batch has gone"))?;
        held.read().map_err(|error| {
            self.forget(id);
            self.scrub();
            io::Error::new(error.kind(), format!("a saved copy of batch {} is lost: {error}", id.ordinal))
        })
    }

    /// Forgets every copy that is damaged for certain. One that merely cannot be read just now is kept.
    fn scrub(&self) {
        let Some(_alone) = self.scrubbing.try_lock() else { return };
        let all: Vec<Replica> = self.state.lock().held.values().cloned().collect();
        let is_damage = |error: io::Error| matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof);
        all.iter().filter(|held| held.read().is_err_and(is_damage)).for_each(|held| self.forget(held.stamp.id));
    }

    pub fn forget(&self, id: BatchId) {
        self.state.lock().held.remove(&id);
    }

    /// Makes durable all that was put before the call. Callers that come together share one sync.
    pub async fn sync(self: &Arc<Self>) -> io::Result<()> {
        let (store, turn) = (self.clone(), self.syncing.clone().lock_owned().await);
        self.state.lock().syncing_since = Some(Instant::now());
        let sync = move || {
            let _turn = turn;
            let (files, names) = {
                let mut state = store.state.lock();
                (std::mem::take(&mut state.unsynced), std::mem::take(&mut state.has_unsynced_names))
            };
            // Linux goes on serving writes that it has given up, which the next process would take to be saved.
            let synced = files.iter().try_for_each(|file| file.sync().inspect_err(|_| file.uncache()));
            let synced = synced.and_then(|()| if names { store.platform.disk.sync() } else { Ok(()) });
            let mut state = store.state.lock();
            state.syncing_since = None;
            state.failure = state.failure.take().or(synced.err().map(|error| error.to_string()));
            state.check()
        };
        self.platform.scheduler.offload(sync).await
    }

    /// For how long the sync that is under way has been.
    pub fn sync_age(&self) -> Duration {
        self.state.lock().syncing_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// [`Store::put`] without blocking, followed by a pledge and a sync as far as `care` asks for them.
    pub async fn take(
        self: &Arc<Self>,
        stamp: Stamp,
        batch: Batch,
        durability: Durability,
        limit: Duration,
    ) -> io::Result<bool> {
        let pledge = (durability == Durability::Pledge).then(|| Pledge::of(stamp.id, stamp.epoch, &batch));
        let write =
            move |store: &Store| Ok(store.put(stamp, &batch)? && pledge.map_or(Ok(true), |it| store.pledge(it))?);
        self.write(write, durability != Durability::Write, limit).await
    }

    /// Runs `write`, which blocks and gives whether it was in time, and then syncs if asked to.
    ///
    /// A disk may hang instead of failing. If a sync is under way, `limit` runs from its start, so that callers do not
    /// each wait out the same hang.
    pub async fn write(
        self: &Arc<Self>,
        write: impl FnOnce(&Store) -> io::Result<bool> + Send + 'static,
        sync: bool,
        limit: Duration,
    ) -> io::Result<bool> {
        let deadline = self.state.lock().syncing_since.filter(|_| sync).unwrap_or_else(Instant::now) + limit;
        let (store, hung) = (self.clone(), |_| io::Error::other(format!("a disk has not answered for {limit:.0?}")));
        let taken = async {
            let is_in_time = self.platform.scheduler.offload(move || write(&store)).await?;
            if is_in_time && sync {
                self.sync().await?;
            }
            Ok(is_in_time)
        };
        timeout_at(deadline, taken).await.map_err(hung)?
    }
}

impl State {
    fn note_unsynced(&mut self, file: &Arc<dyn File>) {
        if !self.unsynced.iter().any(|known| Arc::ptr_eq(known, file)) {
            self.unsynced.push(file.clone());
        }
    }

    fn check(&self) -> io::Result<()> {
        self.failure.as_ref().map_or(Ok(()), |cause| Err(io::Error::other(format!("its disk failed to sync: {cause}"))))
    }
}
