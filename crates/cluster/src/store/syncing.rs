//! Makes what has been written durable.
//!
//! A file that has been deleted, as by a cleaner of scratch space, can still be read until this process ends. So a sync
//! that meets one writes its records to another, and syncs that.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;

use super::{Replica, Store};
use crate::platform::File;

/// A sync gives up if the files to which it has moved the records are deleted so many times too.
const MOST_MOVES: usize = 3;
const REMEDY: &str = "keep cleaners away from that folder";

impl Store {
    /// Makes durable all that was put before the call. Callers that come together share one sync.
    pub async fn sync(self: &Arc<Self>) -> io::Result<()> {
        let (store, turn) = (self.clone(), self.syncing.clone().lock_owned().await);
        self.state.lock().syncing_since = Some(Instant::now());
        let sync = move || {
            let synced = store.sync_in_turn();
            store.state.lock().syncing_since = None;
            drop(turn);
            synced
        };
        self.platform.scheduler.offload(sync).await
    }

    /// For how long the present sync has been running, or zero if there is none.
    pub fn sync_age(&self) -> Duration {
        self.state.lock().syncing_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Saves again whatever has been deleted, with all that a later process needs in order to find it.
    /// `restore_manifest` does that for the job's manifest, and gives whether it had been deleted.
    pub async fn restore_folder(
        self: &Arc<Self>,
        restore_manifest: impl Future<Output = io::Result<bool>>,
    ) -> io::Result<()> {
        let store = self.clone();
        let look = move || (store.note_deleted_segments(), store.platform.disk.restore_notes());
        let (lacks_segments, has_lacked_notes) = self.platform.scheduler.offload(look).await;
        let has_lacked_others = async { Ok(has_lacked_notes? | restore_manifest.await?) }.await.map_err(cannot_keep);
        if lacks_segments {
            self.sync().await?;
        }
        if has_lacked_others? && !lacks_segments {
            warn_of_cleaner();
        }
        Ok(())
    }

    /// Leaves all segments that have been deleted to the next sync, and gives whether there are any.
    fn note_deleted_segments(&self) -> bool {
        let mut deleted = self.state.lock().segments.clone();
        deleted.retain(|file| file.is_deleted());
        deleted.iter().for_each(|file| self.state.lock().note_unsynced(file));
        !deleted.is_empty()
    }

    fn sync_in_turn(&self) -> io::Result<()> {
        let (mut moves, mut has_met_cleaner) = (0, false);
        loop {
            let deleted = self.sync_files().unwrap_or_else(|error| {
                self.state.lock().sync_failure.get_or_insert(error.to_string());
                Vec::new()
            });
            self.state.lock().check_syncs()?;
            if deleted.is_empty() {
                break;
            }
            moves += 1;
            has_met_cleaner |= deleted.iter().any(|file| !file.is_outside());
            let moved = match moves <= MOST_MOVES {
                true => self.move_records(&deleted),
                false => Err(io::Error::other("they are deleted again and again")),
            };
            let mut state = self.state.lock();
            state.has_lost_segments = moved.is_err();
            moved.inspect_err(|_| deleted.iter().for_each(|file| state.note_unsynced(file))).map_err(cannot_keep)?;
        }
        if has_met_cleaner {
            warn_of_cleaner();
        }
        Ok(())
    }

    /// Syncs the files that have been written to, and gives those that turn out to be deleted, or lie outside the folder.
    fn sync_files(&self) -> io::Result<Vec<Arc<dyn File>>> {
        let (files, names) = {
            let mut state = self.state.lock();
            (std::mem::take(&mut state.unsynced), std::mem::take(&mut state.has_unsynced_names))
        };
        let mut deleted = Vec::new();
        for file in files {
            if file.is_outside() {
                deleted.push(file);
                continue;
            }
            match file.write_back(&|| self.note_activity()).and_then(|()| file.sync()) {
                Err(_) if file.is_deleted() => deleted.push(file),
                // After a failed sync Linux still serves the lost writes from its cache, and the next process would take
                // them to be saved.
                synced => synced.inspect_err(|_| file.uncache())?,
            }
        }
        if names { self.platform.disk.sync() } else { Ok(()) }.map(|()| deleted)
    }

    /// Writes the replicas in these segments to others, with all that is known of the streams.
    fn move_records(&self, deleted: &[Arc<dyn File>]) -> io::Result<()> {
        // The mark comes first, since a folder that has files and no mark is taken for the user's.
        self.platform.disk.restore_notes()?;
        let is_deleted = |file: &Arc<dyn File>| deleted.iter().any(|it| Arc::ptr_eq(it, file));
        let mut idle = std::mem::take(&mut self.state.lock().idle_segments);
        idle.retain(|(file, _)| !file.is_deleted());
        self.state.lock().idle_segments.append(&mut idle);

        self.put_stream_records(self.stream_records())?;
        let replicas: Vec<Replica> =
            self.state.lock().replicas.values().filter(|it| is_deleted(&it.file)).cloned().collect();
        for old in replicas {
            let Ok(batch) = self.get_version(old.version) else {
                self.state.lock().has_dropped_replicas = true;
                continue;
            };
            let mut state = self.write_again(&old, &batch)?;
            // The disk is not stuck, however long all of this takes.
            state.syncing_since = Some(Instant::now());
            self.note_activity();
        }
        self.state.lock().segments.retain(|file| !is_deleted(file));
        self.note_deleted_segments();
        Ok(())
    }
}

fn cannot_keep(cause: io::Error) -> io::Error {
    io::Error::other(format!("cannot keep the files in the state folder: {cause}; {REMEDY}"))
}

fn warn_of_cleaner() {
    tracing::warn!("files that were deleted from the state folder are saved again; {REMEDY}");
}
