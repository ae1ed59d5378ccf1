//! The durable state of this node's seats.
//!
//! It is edited in memory, and one task writes all of it to the slate, so edits made during one write share the next.
//! A failed write is retried until it succeeds. To Raft that is only a slow disk; meanwhile the seats stand down.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};

use crate::Slate;
use crate::record::{Record, SeatReport};
use crate::types::{Membership, SeatId};
use crate::wire::{seal, unseal};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Disk {
    Idle,
    Writing,
    Failing,
}

pub(crate) struct Archive {
    job: u64,
    slate: Arc<dyn Slate>,
    /// Oldest first.
    records: Mutex<Vec<Record>>,
    waiting: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
    wanted: Notify,
    disk: watch::Sender<Disk>,
}

impl Archive {
    /// A slate that is unreadable, corrupt or another job's counts as empty.
    pub fn open(job: u64, slate: Arc<dyn Slate>) -> Self {
        let blob = slate.load().inspect_err(|error| tracing::warn!(%error, "cannot read the council's state"));
        let records = Mutex::new(blob.ok().flatten().and_then(|blob| unseal(job, &blob)).unwrap_or_default());
        Self {
            job,
            slate,
            records,
            waiting: Mutex::default(),
            wanted: Notify::new(),
            disk: watch::Sender::new(Disk::Idle),
        }
    }

    pub fn insert(&self, record: Record) {
        self.records.lock().push(record);
    }

    /// Reads or edits a record. A seat that has been discarded, and is shutting down, sees `None`.
    pub fn with<T>(&self, id: SeatId, visit: impl FnOnce(&mut Record) -> T) -> Option<T> {
        self.records.lock().iter_mut().find(|record| record.id == id).map(visit)
    }

    /// Discards the seats older than `id` that a committed membership, which has `id`, no longer needs.
    pub fn discard_superseded(&self, id: SeatId, committed: &Membership) {
        let mut records = self.records.lock();
        let is_member = |id| committed.get_node(&id).is_some();
        if is_member(id) && records.iter().any(|record| record.id == id) {
            let mut older = true;
            records.retain(|record| {
                older &= record.id != id;
                !older || is_member(record.id)
            });
        }
    }

    pub fn report(&self, is_running: impl Fn(SeatId) -> bool) -> Vec<SeatReport> {
        self.records.lock().iter().map(|record| record.report(is_running(record.id))).collect()
    }

    pub fn disk(&self) -> Disk {
        *self.disk.borrow()
    }

    pub async fn until_failing(&self) {
        let _ = self.disk.subscribe().wait_for(|disk| *disk == Disk::Failing).await;
    }

    /// Calls `done` once all edits so far are durable. Such calls happen in order.
    pub fn after_sync(&self, done: impl FnOnce() + Send + 'static) {
        self.waiting.lock().push(Box::new(done));
        self.wanted.notify_one();
    }

    pub async fn sync(&self) {
        let (done, synced) = oneshot::channel();
        self.after_sync(|| done.send(()).unwrap_or(()));
        if synced.await.is_err() {
            // The node is being dropped, and nothing may be acknowledged.
            std::future::pending().await
        }
    }

    pub async fn keep_writing(self: Arc<Self>) {
        loop {
            let served = std::mem::take(&mut *self.waiting.lock());
            if served.is_empty() {
                self.disk.send_replace(Disk::Idle);
                self.wanted.notified().await;
                continue;
            }
            self.disk.send_replace(Disk::Writing);
            while let Err(error) = self.slate.store(self.encode()).await {
                if self.disk.send_replace(Disk::Failing) != Disk::Failing {
                    tracing::warn!(%error, "cannot save the council's state; leaving the council until that works");
                }
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            served.into_iter().for_each(|done| done());
        }
    }

    fn encode(&self) -> Vec<u8> {
        seal(self.job, &*self.records.lock())
    }
}
