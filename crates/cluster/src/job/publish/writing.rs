//! Writes the large results as synced drafts, all in one exchange. Each member of the team holds one contiguous range
//! of the text of each.
//!
//! The text is then read back and compared with its checksum, in case another program or the filesystem has damaged it.
//! Those reads usually come from the page cache, so they do not test the disk.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rustix::fs::{SeekFrom, seek};
use serde::{Deserialize, Serialize};
use thresh_exchange::{Interrupted, Post, Result, Scheduler, Sink};
use thresh_files::Drafts;
use thresh_graph::Text;
use tokio::time::timeout;

use super::checksum::{self, combined};
use super::folder::cannot_write;
use super::manifest::{Document, Manifest, Part};
use super::packing::{pack, unpack};
use super::routes::{self, BLOCK_BYTES, Route};
use crate::job::context::EpochContext;

/// A sync that is slower than this is taken to hang.
const SYNCED_BYTES_PER_SECOND_MIN: u64 = 4 << 20;
/// A host that is sent all of the text keeps about this much of it in its page cache.
const CACHED_BYTES: u64 = 128 << 20;
/// The tag of a message holds the number of a result above these bits, and an offset in them.
const OFFSET_BITS: u32 = 56;

/// Marks the tag of a message whose text is [packed](pack). That is not worth it within one host.
const IS_PACKED: u64 = 1 << 63;

/// Receives text from other members, and writes it into the draft that is meant for its result and its sender.
struct Files {
    by_result: Vec<BTreeMap<usize, Arc<File>>>,
    scheduler: Arc<dyn Scheduler>,
    /// The bytes that have come, unless the drafts are parts, which are read back whole.
    received: Option<AtomicU64>,
}

impl Files {
    /// Takes what has reached the disk out of the page cache now and then, so that the same pages are used again. In a
    /// virtual machine, fresh ones can take six times as long as the writing.
    fn note_received(&self, bytes: u64) {
        let Some(before) = self.received.as_ref().map(|received| received.fetch_add(bytes, Relaxed)) else { return };
        if before / CACHED_BYTES != (before + bytes) / CACHED_BYTES {
            self.by_result
                .iter()
                .filter_map(|files| files.get(&0))
                .for_each(|draft| crate::platform::File::uncache(&**draft));
        }
    }
}

impl Sink for Files {
    fn accept(&self, from: usize, tag: u64, bytes: &[u8]) -> io::Result<()> {
        let (result, offset) = ((tag & !IS_PACKED) >> OFFSET_BITS, tag % (1 << OFFSET_BITS));
        let file = &self.by_result[result as usize][&from];
        let text = || if tag & IS_PACKED == 0 { Cow::Borrowed(bytes) } else { Cow::Owned(unpack(bytes)) };
        // OUT may be on a slow file server, and the threads that serve links also send this node's heartbeats.
        let mut written = Ok(());
        self.scheduler.step_aside(&mut || {
            let text = text();
            written = write_out(file, &text, offset);
            self.note_received(text.len() as u64);
        });
        written
    }
}

/// Writes a piece of a draft, and lets the disk begin on it, so that little is left for the sync.
fn write_out(draft: &File, text: &[u8], offset: u64) -> io::Result<()> {
    draft.write_all_at(text, offset)?;
    // A page that is on its way to the disk may block the writer of the next piece, so the outermost ones are left.
    let whole = offset.next_multiple_of(BLOCK_BYTES)..(offset + text.len() as u64) / BLOCK_BYTES * BLOCK_BYTES;
    #[cfg(target_os = "linux")]
    if !whole.is_empty() {
        let (fd, len) = (std::os::fd::AsRawFd::as_raw_fd(draft), whole.end - whole.start);
        // SAFETY: the call takes no pointer. It only gives a hint, and the sync reports any write that has failed.
        unsafe { libc::sync_file_range(fd, whole.start as _, len as _, libc::SYNC_FILE_RANGE_WRITE) };
    }
    Ok(())
}

/// What a member tells the others of its range of one result, once all that it has written is synced.
#[derive(Clone, Serialize, Deserialize)]
struct Written {
    bytes: u64,
    crc32: u32,
    /// The offsets and the checksum of the first block that it has written by itself from another host than rank 0's.
    first_block: Option<(Range<u64>, u32)>,
}

/// Writes, syncs and verifies the drafts of all results. The whole team must call this. It calls `meanwhile` while the
/// disks are busy.
pub(super) fn write<T>(
    context: &EpochContext,
    drafts: &Drafts,
    texts: &[(&'static str, Text)],
    meanwhile: impl FnOnce() -> Result<T>,
) -> Result<(Manifest, T)> {
    let route = if context.config().spec.parts { routes::to_parts } else { routes::to_whole };
    let routes = route(context, drafts, texts)?;
    let checksums = deliver(context, texts, &routes)?;

    // Rank 0 syncs what its whole host has written.
    let is_remote = context.locations[0].host != context.config().location.host;
    let mut to_sync: Vec<_> = routes.iter().flat_map(|route| route.made.values().cloned()).collect();
    to_sync.dedup_by(|a, b| Arc::ptr_eq(a, b));
    to_sync.extend(routes.iter().filter(|_| is_remote).filter_map(|route| Some(route.direct.as_ref()?.0.clone())));
    let done_meanwhile = sync(context, to_sync, meanwhile)?;

    let describe = |(route, checksums): (&Route, &Checksums)| {
        let first_block = route.direct.as_ref().filter(|_| is_remote).map(|(draft, direct)| {
            let block = direct.start..direct.start + BLOCK_BYTES;
            crc32_of(context, draft, block.clone()).map(|crc32| (block, crc32))
        });
        let bytes = route.range.end - route.range.start;
        Ok(Written { bytes, crc32: checksums.whole, first_block: first_block.transpose()? })
    };
    let written = context.team.all_gather(routes.iter().zip(&checksums).map(describe).collect::<Result<Vec<_>>>()?)?;

    let mut manifest = Manifest::new();
    for (number, (route, &(name, _))) in routes.into_iter().zip(texts).enumerate() {
        let ranges: Vec<&Written> = written.iter().map(|of_rank| &of_rank[number]).collect();
        read_back(context, name, &route, &ranges, checksums[number].direct)?;
        let crc32 = combined(ranges.iter().map(|range| (range.crc32, range.bytes)));
        let parts =
            ranges.iter().zip(route.copies).map(|(it, copies)| Part { bytes: it.bytes, crc32: it.crc32, copies });
        manifest
            .insert(name, Document { bytes: ranges.iter().map(|it| it.bytes).sum(), crc32, parts: parts.collect() });
    }
    Ok((manifest, done_meanwhile))
}

/// Checks the drafts of one result, as far as this member has made them or has written into them by itself.
fn read_back(context: &EpochContext, name: &str, route: &Route, ranges: &[&Written], direct_crc32: u32) -> Result<()> {
    let verify = |file: &File, range, crc32, advice: &str| match crc32_of(context, file, range)? == crc32 {
        true => Ok(()),
        false => Err(cannot_write(context, format!("a draft of {name} does not hold what was written{advice}"))),
    };
    if context.config().spec.parts {
        for (&rank, part) in &route.made {
            verify(part, 0..ranges[rank].bytes, ranges[rank].crc32, "")?;
        }
    } else if let Some(draft) = route.made.get(&0) {
        ensure_filled(draft, ranges.iter().map(|range| range.bytes).sum()).map_err(|it| cannot_write(context, it))?;
        // One host cannot read the whole output back, since that may be larger than its cache. But one block of each
        // range shows whether the filesystem keeps what several hosts write into one file.
        for (block, crc32) in ranges.iter().filter_map(|range| range.first_block.clone()) {
            verify(draft, block, crc32, " (if its filesystem lets only one host write a file, use --parts)")?;
        }
    }
    route.direct.as_ref().map_or(Ok(()), |(draft, direct)| verify(draft, direct.clone(), direct_crc32, ""))
}

fn crc32_of(context: &EpochContext, file: &File, range: Range<u64>) -> Result<u32> {
    checksum::of_range(&context.team, file, range).map_err(|cause| blame_out(context, cause))
}

/// Other processes have written into the draft by its name, so this makes sure that their text went into this very file,
/// and is still there: a range that is missing leaves it short, or leaves a hole.
fn ensure_filled(draft: &File, expected: u64) -> io::Result<()> {
    // An empty file has no hole to seek, and some filesystems cannot seek one.
    let filled = seek(draft, SeekFrom::Hole(0)).or_else(|_| draft.metadata().map(|it| it.len()))?;
    let damage = || io::Error::other(format!("a draft breaks off after {filled} of {expected} bytes"));
    (filled == expected).then_some(()).ok_or_else(damage)
}

/// Reports a local I/O error as a problem with OUT. It would otherwise be taken for a fault of this node's state folder.
fn blame_out(context: &EpochContext, cause: Interrupted) -> Interrupted {
    if let Interrupted::Local(error) = cause { cannot_write(context, error) } else { cause }
}

/// Syncs drafts, with a time-out that grows with their size. One host may have to sync what the whole team has written,
/// so the leader must not take it for a slow node meanwhile.
fn sync<T>(context: &EpochContext, files: Vec<Arc<File>>, meanwhile: impl FnOnce() -> Result<T>) -> Result<T> {
    let bytes: u64 = files.iter().filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum();
    let limit = 2 * context.view.disk_timeout() + Duration::from_secs(bytes / SYNCED_BYTES_PER_SECOND_MIN);
    // Files that are synced together can share the commits of the filesystem's journal.
    let syncs: Vec<_> =
        files.into_iter().map(|file| context.node.scheduler.offload(move || file.sync_data())).collect();
    let done_meanwhile = meanwhile()?;
    let _writing = context.node.store.begin_disk_work();
    let syncing = async {
        for sync in syncs {
            sync.await?;
        }
        io::Result::Ok(())
    };
    let hung = |_| Interrupted::Local(format!("{} has not answered for {limit:.0?}", context.config().out.display()));
    context
        .team
        .wait(async { timeout(limit, syncing).await })?
        .map_err(hung)?
        .map_err(|error| cannot_write(context, error))?;
    Ok(done_meanwhile)
}

/// The checksums of one member's range of one result.
struct Checksums {
    whole: u32,
    /// That of the text that the member has written by itself.
    direct: u32,
}

/// Sends some text to a member that writes it.
fn send(context: &EpochContext, post: &Post, to: usize, tag: u64, text: &[u8]) -> Result<()> {
    if context.locations[to].host == context.config().location.host {
        return post.send(to, tag, text);
    }
    let mut packed = Vec::with_capacity(text.len() / 3);
    pack(text, &mut packed);
    post.send(to, tag | IS_PACKED, &packed)
}

/// Writes or sends all of this member's pieces, as their routes say.
fn deliver(context: &EpochContext, texts: &[(&'static str, Text)], routes: &[Route]) -> Result<Vec<Checksums>> {
    let mut pieces = Vec::new();
    for (number, ((_, text), route)) in texts.iter().zip(routes).enumerate() {
        let offsets =
            text.sizes.iter().scan(route.range.start, |next, size| Some(std::mem::replace(next, *next + size)));
        pieces.extend(offsets.enumerate().map(|(piece, offset)| (number, piece, offset)));
    }
    // Only one thread at a time can write into a file, so the results take turns, and all end together.
    pieces.sort_by_key(|&(number, piece, _)| (piece << 20) / texts[number].1.sizes.len());
    context.reporter.expect(pieces.len());
    let by_result = routes.iter().map(|route| route.made.clone()).collect();
    let received = (!context.config().spec.parts).then(AtomicU64::default);
    let files = Arc::new(Files { by_result, received, scheduler: context.node.scheduler.clone() });
    let delivered = context.team.exchange_into(files, |post| {
        context.team.for_each(pieces.len(), <(Vec<u8>, Vec<_>)>::default, |(buffer, checksums), task| {
            let ((number, piece, offset), route) = (pieces[task], &routes[pieces[task].0]);
            buffer.clear();
            texts[number].1.write(piece, buffer)?;
            context.reporter.advance();
            let direct = route.direct.as_ref().map_or(0..0, |(_, direct)| direct.clone());
            let [from, to] =
                [direct.start, direct.end].map(|at| (at.saturating_sub(offset) as usize).min(buffer.len()));
            for (span, draft) in [(0..from, None), (from..to, route.direct.as_ref()), (to..buffer.len(), None)] {
                let (at, bytes) = (offset + span.start as u64, &buffer[span]);
                if bytes.is_empty() {
                    continue;
                }
                checksums.push((number, at, draft.is_some(), (crc32fast::hash(bytes), bytes.len() as u64)));
                let tag = (number as u64) << OFFSET_BITS | at;
                match draft {
                    Some((draft, _)) => write_out(draft, bytes, at)?,
                    None => route.holders.iter().try_for_each(|&holder| send(context, post, holder, tag, bytes))?,
                }
            }
            Ok(())
        })
    });
    let delivered = delivered.map_err(|cause| blame_out(context, cause))?;
    let mut spans: Vec<_> = delivered.into_iter().flat_map(|(_, checksums)| checksums).collect();
    spans.sort_unstable();
    let checksums = |number| {
        let of_result = || spans.iter().filter(move |span| span.0 == number);
        let direct = of_result().filter(|&&(_, _, is_direct, _)| is_direct);
        Checksums { whole: combined(of_result().map(|span| span.3)), direct: combined(direct.map(|span| span.3)) }
    };
    Ok((0..texts.len()).map(checksums).collect())
}
