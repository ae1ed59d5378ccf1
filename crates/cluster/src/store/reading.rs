//! Reads replicas. One that fails is mended if it can be, and otherwise dropped from the list.

use std::io;
use std::sync::Arc;

use parking_lot::MutexGuard;
use thresh_reads::{Batch, Summary};

use super::parity::is_damage;
use super::segment;
use super::{Replica, State, Store};
use crate::source::{BatchId, BatchVersion};

impl Store {
    /// Reads a batch of a complete source, which has one version under each name, and verifies its checksum.
    pub fn get(&self, id: BatchId) -> io::Result<Batch> {
        let mut versions: Vec<Replica> = self.state.lock().visible(id..=id).cloned().collect();
        if versions.len() > 1 {
            return Err(io::Error::other(format!("another version of batch {} has arrived", id.ordinal)));
        }
        self.read(versions.pop())
    }

    /// The digest of such a batch.
    pub fn digest(&self, id: BatchId) -> Option<u64> {
        let state = self.state.lock();
        let mut versions = state.visible(id..=id);
        versions.next().filter(|_| versions.next().is_none()).map(|replica| replica.version.digest)
    }

    /// The totals of one version of a batch, if it is listed.
    pub fn summary(&self, version: BatchVersion) -> Option<Arc<Summary>> {
        Some(self.state.lock().replicas.get(&(version.id, version.digest))?.summary.clone())
    }

    /// Reads one version of a batch, and verifies its checksum.
    pub fn get_version(&self, version: BatchVersion) -> io::Result<Batch> {
        let replica = self.state.lock().replicas.get(&(version.id, version.digest)).cloned();
        self.read(replica)
    }

    /// The same on a thread that may block.
    pub async fn fetch(self: &Arc<Self>, version: BatchVersion) -> io::Result<Batch> {
        let store = self.clone();
        self.platform.scheduler.offload(move || store.get_version(version)).await
    }

    fn read(&self, replica: Option<Replica>) -> io::Result<Batch> {
        let replica = replica.ok_or_else(|| io::Error::other("a saved batch has gone"))?;
        let _running = self.begin_disk_work();
        self.read_or_mend(&replica).map_err(|error| {
            let ordinal = replica.version.id.ordinal;
            self.forget(replica.version);
            if is_damage(&error) {
                self.scrub();
            } else {
                self.state.lock().unreadable.push(replica);
            }
            io::Error::new(error.kind(), format!("cannot read the saved copy of batch {ordinal}: {error}"))
        })
    }

    /// A replica that its parity has mended is written afresh. If that fails, it is mended again at the next reading.
    fn read_or_mend(&self, replica: &Replica) -> io::Result<Batch> {
        replica.read().or_else(|error| {
            let Some(batch) = replica.mend() else { return Err(error) };
            tracing::warn!(
                "the saved copy of batch {} has been mended ({error}); check the disk",
                replica.version.id.ordinal
            );
            if let Ok(mut state) = self.write_again(replica, &batch) {
                state.has_mended_replicas = true;
            }
            Ok(batch)
        })
    }

    /// Moves a replica to a new record, and does not sync that.
    pub(super) fn write_again(&self, old: &Replica, batch: &Batch) -> io::Result<MutexGuard<'_, State>> {
        let (mut state, place) =
            self.append(|file, at| segment::write_replica(file, at, old.version, old.is_first, batch))?;
        if let Some(listed) = state.replicas.get_mut(&old.key()) {
            (listed.file, listed.offset) = place;
        }
        Ok(state)
    }

    /// Drops every damaged replica from the list. Damage seldom comes alone, and each discovery costs an epoch.
    fn scrub(&self) {
        let Some(_alone) = self.scrubbing.try_lock() else { return };
        let all: Vec<Replica> = self.state.lock().replicas.values().cloned().collect();
        let damaged = all
            .iter()
            .inspect(|_| self.note_activity())
            .filter(|replica| self.read_or_mend(replica).is_err_and(|error| is_damage(&error)));
        for replica in damaged {
            self.forget(replica.version);
            self.state.lock().has_dropped_replicas = true;
        }
    }

    /// Tries again to read the replicas that could not be read, and lists those that now can be, along with the extras.
    pub fn retry_unreadable(&self) {
        {
            let mut state = self.state.lock();
            (state.has_dropped_replicas, state.has_begun) = (false, true);
            state.replicas.values_mut().for_each(|replica| replica.is_extra = false);
        }
        self.scan_gaps(&self.activity, |_| true);
        self.list_readable(false);
    }

    pub(super) fn list_readable(&self, is_extra: bool) {
        let unreadable = self.state.lock().unreadable.clone();
        for replica in unreadable {
            let (read, mut state) = (self.read_or_mend(&replica), self.state.lock());
            if read.as_ref().err().is_none_or(is_damage) {
                state.unreadable.retain(|other| other.key() != replica.key());
            }
            if read.is_ok() {
                self.note_activity();
                let key = replica.key();
                state.list(Replica { is_extra, ..replica });
                state.replicas.entry(key).and_modify(|listed| listed.is_extra &= is_extra);
            }
        }
    }

    /// Drops a replica from the list. It stays on the disk.
    pub fn forget(&self, version: BatchVersion) {
        self.state.lock().replicas.remove(&(version.id, version.digest));
    }
}
