//! Takes the replicas that other nodes send [without a team](crate::copier), and says what there is to send.
//!
//! Such an *extra* belongs to no epoch. A team relies on its inventory, so the job's program sees it only from the next one on.
//! That may never begin, so the extra is *uncounted* until the copier has found its further copies.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use thresh_reads::Batch;

use super::{Key, Replica, Store, segment};
use crate::binding::StreamRecords;
use crate::source::BatchVersion;

impl Store {
    /// All replicas that may be needed, extras included.
    pub fn all_replicas(&self) -> Vec<Replica> {
        let state = self.state.lock();
        state.replicas.values().filter(|it| !state.is_ruled_out(it.key())).cloned().collect()
    }

    /// The replicas that have come as extras, and may lack further copies.
    pub fn uncounted(&self) -> BTreeSet<Key> {
        self.state.lock().uncounted.clone()
    }

    /// Notes that members of a team have all copies of these.
    pub fn note_counted(&self, keys: &BTreeSet<Key>) {
        self.state.lock().uncounted.retain(|key| !keys.contains(key));
    }

    /// Whether what it has synced will outlive the process.
    pub fn is_sound(&self) -> bool {
        let state = self.state.lock();
        state.sync_failure.is_none() && !state.has_lost_segments
    }

    /// Which of these versions it holds, if it is sound.
    pub fn holds(&self, versions: impl IntoIterator<Item = Key>) -> Option<FixedBitSet> {
        let (is_sound, state) = (self.is_sound(), self.state.lock());
        let held = versions.into_iter().enumerate().filter(|(_, key)| state.replicas.contains_key(key));
        is_sound.then(|| held.map(|(at, _)| at).collect())
    }

    /// How many replicas it lists, extras included.
    pub fn replica_count(&self) -> usize {
        self.state.lock().replicas.len()
    }

    /// Reads a replica for which no program waits. If that fails, the patrol tells the team.
    pub async fn fetch_unawaited(self: &Arc<Self>, version: BatchVersion) -> Option<Batch> {
        self.fetch(version).await.inspect_err(|_| self.state.lock().has_dropped_replicas = true).ok()
    }

    /// Writes an extra, unless a sound replica is already here, and does not sync it. Gives whether the store lists it now.
    pub fn put_extra(&self, version: BatchVersion, batch: &Batch) -> io::Result<bool> {
        self.state.lock().check_syncs()?;
        if self.get_version(version).is_err() {
            let (mut state, place) = self.append(|file, at| segment::write_replica(file, at, version, false, batch))?;
            state.list(Replica { is_extra: true, ..Replica::of(version, false, batch)(place) });
        }
        Ok(self.state.lock().replicas.contains_key(&(version.id, version.digest)))
    }

    pub fn stream_records(&self) -> StreamRecords {
        let lists = self.state.lock().digest_lists.clone();
        let lists = lists.into_iter().map(|((source, _), (epoch, digests))| (epoch, source, digests)).collect();
        StreamRecords { lists, bindings: self.bindings() }
    }

    /// Writes these records and takes them on, as if their node had joined a team with this one. It does not sync them.
    pub fn put_stream_records(&self, StreamRecords { lists, bindings }: StreamRecords) -> io::Result<()> {
        for (epoch, source, digests) in lists {
            let (mut state, _) =
                self.append(|file, at| segment::write_of_source(file, at, epoch, source, &*digests))?;
            state.note_list(epoch, source, digests);
        }
        let epoch = self.state.lock().fence;
        for (source, bindings) in bindings {
            let (mut state, _) =
                self.append(|file, at| segment::write_of_source(file, at, epoch, source, &bindings))?;
            state.bindings.entry(source).or_default().merge(bindings);
        }
        Ok(())
    }
}
