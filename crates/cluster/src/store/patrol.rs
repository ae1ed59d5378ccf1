//! Reads the replicas of streams again and again, so that damage to one copy is found while the other is still there.
//!
//! Nothing else would read a second copy until the first is lost, and a stream cannot be read again.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Replica, Store};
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

    /// Nobody waits for this, so only a second try counts as work of the disk, and drops the replica if it fails too.
    fn verify(&self, replica: &Replica, is_cached: bool) -> io::Result<()> {
        // The page cache would hide what has happened to the disk.
        if is_cached {
            replica.file.uncache();
        }
        replica.read().or_else(|_| self.get_version(replica.version)).map(drop)
    }
}
