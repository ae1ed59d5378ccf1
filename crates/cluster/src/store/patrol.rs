//! Reads the replicas of streams again and again, so that damage to one copy is found while the other is still there.
//!
//! Nothing else would read a second copy until the first is lost, and a stream cannot be read again. A copy whose file has
//! been deleted can still be read until this process ends, so it is written anew. So is all that a later process needs in
//! order to find it. A node that cannot do that has a broken disk, and no longer counts as holding a copy.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Replica, Store, segment};
use crate::platform::File;
use crate::source::SourceId;

/// The rest before each pass, and the longest after one replica.
const REST: Duration = Duration::from_secs(10);
/// After each replica it rests this many times as long as the reading took, so it takes little from the job.
const REST_FOR_EACH_READ: u32 = 50;

impl Store {
    /// Returns only once a replica has been dropped from the list or cannot be kept, and says why. `restore_manifest` saves
    /// the job's manifest again if that has been deleted, and gives whether it had.
    pub async fn patrol<F: Future<Output = io::Result<bool>>>(
        self: Arc<Self>,
        streams: Vec<SourceId>,
        restore_manifest: impl Fn() -> F,
    ) -> io::Error {
        const REMEDY: &str = "keep cleaners away from that folder";
        loop {
            sleep(REST).await;
            if self.state.lock().has_dropped_replicas {
                return io::Error::other("a saved copy of a batch is damaged");
            }
            match self.restore_folder(streams.clone(), restore_manifest()).await {
                Ok(false) => {}
                Ok(true) => tracing::warn!("files that were deleted from the state folder are saved again; {REMEDY}"),
                Err(cause) => {
                    return io::Error::other(format!("cannot keep the files in the state folder: {cause}; {REMEDY}"));
                }
            }
            let mut uncached: Vec<Arc<dyn File>> = Vec::new();
            for replica in streams.iter().flat_map(|&stream| self.replicas(stream)) {
                let is_cached = !uncached.iter().any(|file| Arc::ptr_eq(file, &replica.file));
                uncached.extend(is_cached.then(|| replica.file.clone()));
                let (store, began) = (self.clone(), Instant::now());
                if let Err(error) = self.platform.scheduler.offload(move || store.verify(&replica, is_cached)).await {
                    return error;
                }
                sleep((began.elapsed() * REST_FOR_EACH_READ).min(REST)).await;
            }
        }
    }

    /// Saves again whatever has been deleted, and gives whether anything had.
    async fn restore_folder(
        self: &Arc<Self>,
        streams: Vec<SourceId>,
        restore_manifest: impl Future<Output = io::Result<bool>>,
    ) -> io::Result<bool> {
        let store = self.clone();
        // The mark comes first, since a folder that has files and no mark is taken for the user's.
        let restore = move || io::Result::Ok(store.platform.disk.restore_notes()? | store.restore_segments(&streams)?);
        if !(self.platform.scheduler.offload(restore).await? | restore_manifest.await?) {
            return Ok(false);
        }
        self.sync().await.map(|()| true)
    }

    fn restore_segments(&self, streams: &[SourceId]) -> io::Result<bool> {
        let mut deleted = self.state.lock().segments.clone();
        deleted.retain(|file| file.is_deleted());
        if deleted.is_empty() {
            return Ok(false);
        }
        let is_deleted = |file: &Arc<dyn File>| deleted.iter().any(|it| Arc::ptr_eq(it, file));
        self.state.lock().idle_segments.retain(|(file, _)| !is_deleted(file));
        let replicas = streams.iter().flat_map(|&stream| self.replicas(stream));
        self.write_anew(&Vec::from_iter(replicas.filter(|replica| is_deleted(&replica.file))))?;
        self.state.lock().segments.retain(|file| !is_deleted(file));
        Ok(true)
    }

    /// Writes these replicas again, with all bindings and the lists of the closed streams.
    fn write_anew(&self, replicas: &[Replica]) -> io::Result<()> {
        let (epoch, lists) = {
            let state = self.state.lock();
            (state.fence, state.selected.clone())
        };
        for (source, digests) in lists {
            self.put_digests(epoch, source, digests)?;
        }
        for (source, bindings) in self.bindings() {
            self.put_bindings(epoch, source, bindings)?;
        }
        for old in replicas {
            let Ok(batch) = self.get_version(old.version) else {
                self.state.lock().has_dropped_replicas = true;
                continue;
            };
            let place = self.append(|file, at| segment::write_replica(file, at, old.version, old.is_first, &batch))?;
            if let Some(listed) = self.state.lock().replicas.get_mut(&old.key()) {
                *listed = Replica::new(old.version, old.is_first, &batch, place);
            }
        }
        Ok(())
    }

    /// Nobody waits for this, so only a second try counts as work of the disk, and drops the replica if it fails too.
    fn verify(&self, replica: &Replica, is_cached: bool) -> io::Result<()> {
        // The page cache would hide what has happened to the disk.
        if is_cached {
            replica.file.uncache();
        }
        replica.read().or_else(|_| self.get_version(replica.version)).map(drop)
    }
}
