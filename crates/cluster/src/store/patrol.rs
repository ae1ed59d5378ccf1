//! Reads the replicas of streams again and again, so that damage to one copy is found while the other is still there.
//!
//! Nothing else would read a second copy until the first is lost, and a stream cannot be read again. A copy whose file has
//! been deleted can still be read until this process ends, so it is written anew.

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
    /// Returns only once a replica has been dropped from the list, and says why.
    pub async fn patrol(self: Arc<Self>, streams: Vec<SourceId>) -> io::Error {
        loop {
            sleep(REST).await;
            if self.state.lock().has_dropped_replicas {
                return io::Error::other("a saved copy of a batch is damaged");
            }
            let (mut uncached, mut deleted): (Vec<Arc<dyn File>>, _) = (Vec::new(), Vec::new());
            for replica in streams.iter().flat_map(|&stream| self.replicas(stream)) {
                let is_cached = !uncached.iter().any(|file| Arc::ptr_eq(file, &replica.file));
                uncached.extend(is_cached.then(|| replica.file.clone()));
                let (store, began) = (self.clone(), Instant::now());
                let look = move || match replica.file.is_deleted() {
                    true => Ok(Some(replica)),
                    false => store.verify(&replica, is_cached).map(|()| None),
                };
                match self.platform.scheduler.offload(look).await {
                    Ok(Some(replica)) => deleted.push(replica),
                    Ok(None) => sleep((began.elapsed() * REST_FOR_EACH_READ).min(REST)).await,
                    Err(error) => return error,
                }
            }
            if !deleted.is_empty() {
                self.rescue(deleted).await;
            }
        }
    }

    /// Saves again replicas whose files have been deleted. If that fails, the job may still finish with them as they are.
    async fn rescue(self: &Arc<Self>, deleted: Vec<Replica>) {
        let store = self.clone();
        let saved = async {
            self.platform.scheduler.offload(move || store.write_anew(&deleted)).await?;
            self.sync().await
        };
        let result =
            saved.await.map_or_else(|it| format!("cannot be saved again ({it})"), |()| "are saved again".into());
        tracing::warn!("batches that were deleted from the state folder {result}; keep cleaners away from that folder");
    }

    /// Writes these replicas and all bindings to new segments.
    fn write_anew(&self, replicas: &[Replica]) -> io::Result<()> {
        let epoch = {
            let mut state = self.state.lock();
            // The rest may have been deleted too.
            state.idle_segments.clear();
            state.fence
        };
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
