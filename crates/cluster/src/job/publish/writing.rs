//! Writes the large results as synced drafts. Each member of the team holds one contiguous range of the text of each.
//!
//! The text is then read back and compared with its checksum, in case another program or the filesystem has damaged it.
//! Those reads usually come from the page cache, so they do not test the disk.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use rustix::fs::{SeekFrom, seek};
use serde::{Deserialize, Serialize};
use thresh_exchange::{Interrupted, Result, Scheduler};
use thresh_files::Drafts;
use thresh_graph::Text;
use tokio::time::timeout;

use super::checksum::{self, combined};
use super::delivery::{Checksums, deliver};
use super::folder::OutFolder;
use super::manifest::{Document, Manifest, Part};
use super::routes::{self, BLOCK_BYTES, Route};
use crate::store::Store;

/// A sync that is slower than this is taken to hang.
const SYNCED_BYTES_PER_SECOND_MIN: u64 = 4 << 20;

/// What a member tells the others of its range of one result, once all that it has written is synced.
#[derive(Clone, Serialize, Deserialize)]
struct Written {
    bytes: u64,
    crc32: u32,
    /// The offsets and the checksum of the first block that it has written by itself from another host than rank 0's.
    first_block: Option<(Range<u64>, u32)>,
}

pub(super) struct DraftWriter<'a> {
    pub out: &'a OutFolder<'a>,
    pub scheduler: &'a Arc<dyn Scheduler>,
    /// It keeps the account of this node's work on disks, to which the syncs belong.
    pub store: &'a Store,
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
        let route = if self.out.config.spec.parts { routes::to_parts } else { routes::to_whole };
        let routes = route(self.out, drafts, texts)?;
        let checksums = deliver(self.out, self.scheduler.clone(), texts, &routes)?;

        // Rank 0 syncs what its whole host has written.
        let is_remote = !self.out.member.shares_host_with(0);
        let mut to_sync: Vec<_> = routes.iter().flat_map(|route| route.made.values().cloned()).collect();
        to_sync.dedup_by(|a, b| Arc::ptr_eq(a, b));
        to_sync.extend(routes.iter().filter(|_| is_remote).filter_map(|route| Some(route.direct.as_ref()?.0.clone())));
        let done_meanwhile = self.sync(to_sync, meanwhile)?;

        let describe = |(route, checksums): (&Route, &Checksums)| {
            let first_block = route.direct.as_ref().filter(|_| is_remote).map(|(draft, direct)| {
                let block = direct.start..direct.start + BLOCK_BYTES;
                self.crc32_of(draft, block.clone()).map(|crc32| (block, crc32))
            });
            let bytes = route.range.end - route.range.start;
            Ok(Written { bytes, crc32: checksums.whole, first_block: first_block.transpose()? })
        };
        let own = routes.iter().zip(&checksums).map(describe).collect::<Result<Vec<_>>>()?;
        let written = self.out.member.team.all_gather(own)?;

        let mut manifest = Manifest::new();
        for (number, (route, &(name, _))) in routes.into_iter().zip(texts).enumerate() {
            let ranges: Vec<&Written> = written.iter().map(|of_rank| &of_rank[number]).collect();
            self.read_back(name, &route, &ranges, checksums[number].direct)?;
            let crc32 = combined(ranges.iter().map(|range| (range.crc32, range.bytes)));
            let parts =
                ranges.iter().zip(route.copies).map(|(it, copies)| Part { bytes: it.bytes, crc32: it.crc32, copies });
            let bytes = ranges.iter().map(|it| it.bytes).sum();
            manifest.insert(name, Document { bytes, crc32, parts: parts.collect() });
        }
        Ok((manifest, done_meanwhile))
    }

    /// Syncs drafts, with a time-out that grows with their size. One host may have to sync what the whole team has written,
    /// so the leader must not take it for a slow node meanwhile.
    fn sync<T>(&self, files: Vec<Arc<File>>, meanwhile: impl FnOnce() -> Result<T>) -> Result<T> {
        let bytes: u64 = files.iter().filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum();
        let limit = 2 * self.out.member.view.disk_timeout() + Duration::from_secs(bytes / SYNCED_BYTES_PER_SECOND_MIN);
        // Files that are synced together can share the commits of the filesystem's journal.
        let syncs: Vec<_> = files.into_iter().map(|file| self.scheduler.offload(move || file.sync_data())).collect();
        let done_meanwhile = meanwhile()?;
        let _writing = self.store.begin_disk_work();
        let syncing = async {
            for sync in syncs {
                sync.await?;
            }
            io::Result::Ok(())
        };
        let hung =
            |_| Interrupted::Local(format!("{} has not answered for {limit:.0?}", self.out.config.out.display()));
        let synced = self.out.member.team.wait(async { timeout(limit, syncing).await })?;
        synced.map_err(hung)?.map_err(|error| self.out.cannot_write(error))?;
        Ok(done_meanwhile)
    }

    /// Checks the drafts of one result, as far as this member has made them or has written into them by itself.
    fn read_back(&self, name: &str, route: &Route, ranges: &[&Written], direct_crc32: u32) -> Result<()> {
        let verify = |file: &File, range, crc32, advice: &str| match self.crc32_of(file, range)? == crc32 {
            true => Ok(()),
            false => Err(self.out.cannot_write(format!("a draft of {name} does not hold what was written{advice}"))),
        };
        if self.out.config.spec.parts {
            for (&rank, part) in &route.made {
                verify(part, 0..ranges[rank].bytes, ranges[rank].crc32, "")?;
            }
        } else if let Some(draft) = route.made.get(&0) {
            ensure_filled(draft, ranges.iter().map(|range| range.bytes).sum())
                .map_err(|it| self.out.cannot_write(it))?;
            // One host cannot read the whole output back, since that may be larger than its cache. But one block of each
            // range shows whether the filesystem keeps what several hosts write into one file.
            for (block, crc32) in ranges.iter().filter_map(|range| range.first_block.clone()) {
                verify(draft, block, crc32, " (if its filesystem lets only one host write a file, use --parts)")?;
            }
        }
        route.direct.as_ref().map_or(Ok(()), |(draft, direct)| verify(draft, direct.clone(), direct_crc32, ""))
    }

    fn crc32_of(&self, file: &File, range: Range<u64>) -> Result<u32> {
        checksum::of_range(&self.out.member.team, file, range).map_err(|cause| self.out.blame(cause))
    }
}

/// Other processes have written into the draft by its name, so this makes sure that their text went into this very file,
/// and is still there: a range that is missing leaves it short, or leaves a hole.
fn ensure_filled(draft: &File, expected: u64) -> io::Result<()> {
    // An empty file has no hole to seek, and some filesystems cannot seek one.
    let filled = seek(draft, SeekFrom::Hole(0)).or_else(|_| draft.metadata().map(|it| it.len()))?;
    let damage = || io::Error::other(format!("a draft breaks off after {filled} of {expected} bytes"));
    (filled == expected).then_some(()).ok_or_else(damage)
}
