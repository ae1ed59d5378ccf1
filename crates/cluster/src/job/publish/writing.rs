//! Writes the large results as synced drafts. Each member of the team holds one contiguous range of the text of each.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use thresh_exchange::{Interrupted, Result, Scheduler};
use thresh_files::Drafts;
use thresh_graph::Text;

use super::checksum::combined;
use super::delivery::deliver;
use super::folder::OutFolder;
use super::folders::Folders;
use super::manifest::{Document, Manifest, Part};
use super::reading_back::{Written, read_back};
use super::routes::{self, Route};
use crate::platform::File as _;
use crate::stopwatch::unless_still;
use crate::store::Store;

/// A sync that is slower than this is taken to hang.
const SYNCED_BYTES_PER_SECOND_MIN: u64 = 4 << 20;

pub(super) struct DraftWriter<'a> {
    pub out: &'a OutFolder<'a>,
    pub folders: &'a Folders,
    pub scheduler: &'a Arc<dyn Scheduler>,
    /// It keeps the account of this node's work on disks, to which the syncs belong.
    pub store: &'a Arc<Store>,
}

impl DraftWriter<'_> {
    /// Writes, syncs and verifies the drafts of all results. The whole team must call this. It calls `meanwhile` while the
    /// disks are busy.
    pub fn write<T>(
        &self,
        drafts: &Drafts,
        texts: &[(&'static str, Text)],
        meanwhile: impl FnOnce() -> Result<T>,
    ) -> Result<(Manifest, T)> {
        let routes = match self.out.config.spec.parts {
            true => routes::to_parts(self.out, drafts, &self.folders.part_holders, texts)?,
            false => routes::to_whole(self.out, drafts, &self.folders.further, texts)?,
        };
        let checksums = deliver(self.out, texts, &routes)?;

        // Rank 0 syncs what its whole host has written.
        let is_remote = !self.out.member.shares_host_with(0);
        let mut to_sync: Vec<_> = routes.iter().flat_map(|route| route.made.values().cloned()).collect();
        to_sync.dedup_by(|a, b| Arc::ptr_eq(a, b));
        to_sync.extend(routes.iter().filter(|_| is_remote).filter_map(|route| Some(route.direct.as_ref()?.0.clone())));
        let done_meanwhile = self.sync(to_sync, meanwhile)?;

        let describe = |(route, crc32): (&Route, u32)| Written {
            bytes: route.range.end - route.range.start,
            crc32,
            is_direct: route.direct.is_some(),
        };
        let written = self.out.member.team.all_gather(Vec::from_iter(routes.iter().zip(checksums).map(describe)))?;

        read_back(self.out, drafts, texts, &routes, &written)?;

        let mut manifest = Manifest::new();
        for (number, (route, &(name, _))) in routes.into_iter().zip(texts).enumerate() {
            let ranges: Vec<&Written> = written.iter().map(|of_rank| &of_rank[number]).collect();
            let crc32 = combined(ranges.iter().map(|range| (range.crc32, range.bytes)));
            let parts =
                ranges.iter().zip(route.copies).map(|(it, copies)| Part { bytes: it.bytes, crc32: it.crc32, copies });
            let bytes = ranges.iter().map(|it| it.bytes).sum();
            manifest.insert(name, Document { bytes, crc32, parts: parts.collect() });
        }
        Ok((manifest, done_meanwhile))
    }

    /// Syncs drafts. They may show no progress for a time that grows with their size, since some filesystems do it all
    /// in one call. One host may have to sync what the whole team has written,
    /// so the leader must not take it for a slow node meanwhile.
    fn sync<T>(&self, files: Vec<Arc<File>>, meanwhile: impl FnOnce() -> Result<T>) -> Result<T> {
        let bytes: u64 = files.iter().filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum();
        let limit = sync_limit(bytes, self.out.member.view.disk_timeout(), self.out.config.pause_limit);
        // Files that are synced together can share the commits of the filesystem's journal.
        let start = |file: Arc<File>| {
            let store = self.store.clone();
            let sync = move || file.write_back(&|| store.note_activity()).and_then(|()| file.sync_data());
            self.scheduler.offload(sync)
        };
        let syncs: Vec<_> = files.into_iter().map(start).collect();
        let done_meanwhile = meanwhile()?;
        let _writing = self.store.begin_disk_work();
        let syncing = async {
            for sync in syncs {
                sync.await?;
                self.store.note_activity();
            }
            io::Result::Ok(())
        };
        let hung = || Interrupted::Local(format!("{} has not answered for {limit:.0?}", self.out.config.out.display()));
        let synced = self.out.member.team.wait(unless_still(limit, || self.store.activity(), syncing))?;
        synced.ok_or_else(hung)?.map_err(|error| self.out.cannot_write(error))?;
        Ok(done_meanwhile)
    }
}

/// A user who allows a long pause may know that OUT is slow. Half of it is left for going on without this node.
fn sync_limit(bytes: u64, disk_timeout: Duration, pause_limit: Duration) -> Duration {
    (2 * disk_timeout + Duration::from_secs(bytes / SYNCED_BYTES_PER_SECOND_MIN)).max(pause_limit / 2)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_may_take_longer_if_the_job_may_pause_for_longer() {
        let limit = |pause_limit| sync_limit(0, Duration::from_secs(24), Duration::from_secs(pause_limit)).as_secs();
        assert_eq!([10, 3600].map(limit), [48, 1800]);
    }
}
