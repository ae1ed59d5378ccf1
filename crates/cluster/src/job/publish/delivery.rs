//! Brings the text of the large results into their drafts, all in one exchange. A member writes what it can by itself,
//! and sends the rest to the members that hold the drafts.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use thresh_exchange::{Post, Result, Sink};
use thresh_graph::Text;

use super::checksum::combined;
use super::folder::OutFolder;
use super::packing::{pack, unpack};
use super::routes::{BLOCK_BYTES, Route};
use crate::job::context::Member;

/// A host that is sent all of the text keeps about this much of it in its page cache.
const CACHED_BYTES: u64 = 128 << 20;
/// The disk is given a draft in requests that grow with it, to this size. A piece is too small for a disk that serves only so many
/// requests a second.
const MOST_REQUEST_BYTES: u64 = 4 << 20;
const DRAFT_BYTES_PER_REQUEST_BYTE: u64 = 64;
/// The tag of a message holds the number of a result above these bits, and an offset in them.
const OFFSET_BITS: u32 = 56;

/// Marks the tag of a message whose text is [packed](pack). That is not worth it within one host.
const IS_PACKED: u64 = 1 << 63;

/// A stretch of one result that this member has written or sent.
struct Span {
    result: usize,
    offset: u64,
    bytes: u64,
    crc32: u32,
}

/// Writes or sends all of this member's pieces, as their routes say. Gives the checksum of its range of each result.
pub(super) fn deliver(out: &OutFolder, texts: &[(&'static str, Text)], routes: &[Route]) -> Result<Vec<u32>> {
    let mut pieces = Vec::new();
    for (number, ((_, text), route)) in texts.iter().zip(routes).enumerate() {
        let offsets =
            text.sizes.iter().scan(route.range.start, |next, size| Some(std::mem::replace(next, *next + size)));
        pieces.extend(offsets.enumerate().map(|(piece, offset)| (number, piece, offset)));
    }
    // Only one thread at a time can write into a file, so the results take turns, and all end together.
    pieces.sort_by_key(|&(number, piece, _)| (piece << 20) / texts[number].1.sizes.len());
    out.reporter.expect(pieces.len());
    let by_result = routes.iter().map(|route| route.made.clone()).collect();
    let received = (!out.config.spec.parts).then(AtomicU64::default);
    let files = Arc::new(Files { by_result, received, failure: Mutex::default() });
    let delivered = out.member.team.exchange_into(files.clone(), |post| {
        out.member.team.for_each(pieces.len(), <(Vec<u8>, Vec<_>)>::default, |(buffer, spans), task| {
            let ((number, piece, offset), route) = (pieces[task], &routes[pieces[task].0]);
            texts[number].1.write(piece, buffer, |start, text| {
                let offset = offset + start;
                let direct = route.direct.as_ref().map_or(0..0, |(_, direct)| direct.clone());
                let [from, to] =
                    [direct.start, direct.end].map(|at| (at.saturating_sub(offset) as usize).min(text.len()));
                for (span, draft) in [(0..from, None), (from..to, route.direct.as_ref()), (to..text.len(), None)] {
                    let (at, bytes) = (offset + span.start as u64, &text[span]);
                    if bytes.is_empty() {
                        continue;
                    }
                    let crc32 = crc32fast::hash(bytes);
                    spans.push(Span { result: number, offset: at, bytes: bytes.len() as u64, crc32 });
                    assert!(at < 1 << OFFSET_BITS, "an offset fits into a tag");
                    let tag = (number as u64) << OFFSET_BITS | at;
                    match draft {
                        Some((draft, _)) => write_out(draft, bytes, at).map_err(|error| out.cannot_write(error))?,
                        None => {
                            route.holders.iter().try_for_each(|&holder| send(out.member, post, holder, tag, bytes))?
                        }
                    }
                }
                Ok(())
            })?;
            out.reporter.advance();
            Ok(())
        })
    });
    let delivered =
        delivered.map_err(|cause| files.failure.lock().take().map_or(cause, |error| out.cannot_write(error)))?;
    let mut spans: Vec<_> = delivered.into_iter().flat_map(|(_, spans)| spans).collect();
    spans.sort_unstable_by_key(|span| (span.result, span.offset));
    let of_result =
        |number| spans.iter().filter(move |span| span.result == number).map(|span| (span.crc32, span.bytes));
    Ok((0..texts.len()).map(|number| combined(of_result(number))).collect())
}

/// Sends some text to a member that writes it.
fn send(member: &Member, post: &Post, to: usize, tag: u64, text: &[u8]) -> Result<()> {
    if member.shares_host_with(to) {
        return post.send(to, tag, text);
    }
    let mut packed = Vec::with_capacity(text.len() / 3);
    pack(text, &mut packed);
    post.send(to, tag | IS_PACKED, &packed)
}

/// Receives text from other members, and writes it into the draft that is meant for its result and its sender.
struct Files {
    by_result: Vec<BTreeMap<usize, Arc<File>>>,
    /// The bytes that have come, unless the drafts are parts, which are small enough to stay in the cache.
    received: Option<AtomicU64>,
    /// Why a draft could not be written. Any other local error, such as one in reading a spill, is not OUT's.
    failure: Mutex<Option<io::Error>>,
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
        let text = if tag & IS_PACKED == 0 { Cow::Borrowed(bytes) } else { Cow::Owned(unpack(bytes)) };
        let written = write_out(file, &text, offset);
        self.note_received(text.len() as u64);
        written.map_err(|error| io::Error::other(self.failure.lock().insert(error).to_string()))
    }
}

/// Writes a piece of a draft, and lets the disk begin on it, so that little is left for the sync.
fn write_out(draft: &File, text: &[u8], offset: u64) -> io::Result<()> {
    draft.write_all_at(text, offset)?;
    let whole = settled_before(offset)..settled_before(offset + text.len() as u64);
    #[cfg(target_os = "linux")]
    if !whole.is_empty() {
        let (fd, len) = (std::os::fd::AsRawFd::as_raw_fd(draft), whole.end - whole.start);
        // SAFETY: the call takes no pointer. It only gives a hint, and the sync reports any write that has failed.
        unsafe { libc::sync_file_range(fd, whole.start as _, len as _, libc::SYNC_FILE_RANGE_WRITE) };
    }
    Ok(())
}

/// The end of the requests that can be made once a member has written up to this offset. The last one is held back, since other
/// threads may still be writing there, and a page that is on its way to the disk may block them.
fn settled_before(offset: u64) -> u64 {
    let request = 1 << (offset / DRAFT_BYTES_PER_REQUEST_BYTE).clamp(BLOCK_BYTES, MOST_REQUEST_BYTES).ilog2();
    (offset / request).saturating_sub(1) * request
}
