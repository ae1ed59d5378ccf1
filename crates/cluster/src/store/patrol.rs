//! Reads replicas again and again, so that damage to one copy is found while the other is still there.
//!
//! Nothing else would read a second copy until the first is lost, and its source may be gone by then.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::{Key, Replica, Store};
use crate::platform::File;
use crate::source::SourceId;

/// The rest before each pass, and the longest after one replica.
const REST: Duration = Duration::from_secs(10);
/// After each replica it rests this many times as long as the reading took, so it takes little from the job.
const REST_FOR_EACH_READ: u32 = 50;

impl Store {
    /// Reads the replicas of each source while it `is_guarded`, and never returns. It calls `on_damage` for as long as the
    /// last inventory has a replica that has been dropped since.
    pub async fn patrol(self: &Arc<Self>, is_guarded: impl Fn(SourceId) -> bool, on_damage: impl Fn(io::Error)) {
        loop {
            sleep(REST).await;
            if self.state.lock().has_dropped_replicas {
                on_damage(io::Error::other("a saved copy of a batch is damaged"));
            }
            if !self.state.lock().unreadable.is_empty() {
                let store = self.clone();
                self.platform.scheduler.offload(move || store.list_readable(true)).await;
            }
            let all = Vec::from_iter(self.all_replicas().iter().map(Replica::key));
            let guarded = all.into_iter().filter(|(id, _)| is_guarded(id.source));
            self.verify(guarded, REST_FOR_EACH_READ).await.unwrap_or_else(&on_damage);
            if std::mem::take(&mut self.state.lock().has_mended_replicas) {
                self.sync().await.unwrap_or_else(&on_damage);
            }
        }
    }

    /// Reads those of these replicas that are here, and after each `rests` so many times as long as that took. It ends at the
    /// first that it drops from the list.
    pub async fn verify(self: &Arc<Self>, keys: impl Iterator<Item = Key>, rests: u32) -> io::Result<()> {
        let mut uncached: Vec<Arc<dyn File>> = Vec::new();
        for key in keys {
            let Some(replica) = self.state.lock().replicas.get(&key).cloned() else { continue };
            let is_cached = !uncached.iter().any(|file| Arc::ptr_eq(file, &replica.file));
            uncached.extend(is_cached.then(|| replica.file.clone()));
            let (store, began) = (self.clone(), Instant::now());
            self.platform.scheduler.offload(move || store.verify_one(&replica, is_cached)).await?;
            if rests > 0 {
                sleep((began.elapsed() * rests).min(REST)).await;
            }
        }
        Ok(())
    }

    /// Nobody waits for this, so only a second try counts as work of the disk, and drops the replica if it fails too.
    fn verify_one(&self, replica: &Replica, is_cached: bool) -> io::Result<()> {
        // The page cache would hide what has happened to the disk.
        if is_cached {
            replica.file.uncache();
        }
        let read = replica.read().or_else(|_| self.get_version(replica.version));
        read.map(drop).inspect_err(|_| self.state.lock().has_dropped_replicas = true)
    }
}
