//! Serves reads of any size from few, long replies, so that each byte is fetched about once.
//!
//! A read takes the *cursor* that stands at its offset, which is a reply that is still coming, and leaves it for the next read. Readers
//! that know their range announce it, and get one reply for all of it. Any other gets a short one, and longer ones as it goes on. The
//! system's socket buffers do the reading ahead. Each thread keeps its last few *spans* of bytes, since searches step back a little.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::{JoinHandle, ThreadId};

use parking_lot::Mutex;
use ureq::BodyReader;

use super::request::{Version, changed, get};
use super::retry::{is_passing, may_pass, seconds_of_outages, with_retries};
use super::versions::{confirmed_version_of, doubt, note_reading, version_of};
use crate::remote::Remote;

const SPAN_BYTES: u64 = 64 << 10;
/// A read of more than a span is no search, and goes straight into its buffer.
const MOST_DIRECT_BYTES: u64 = 1 << 20;
const SPANS_PER_THREAD: usize = 3;
/// Each reply that a reader goes on from is followed by one so many times as long, up to a limit.
const GROWTH: u64 = 4;
const MOST_REPLY_BYTES: u64 = 256 << 20;
/// A thread may have one cursor for its slice, one for its next, and some that it has left behind.
const MOST_CURSORS: usize = 512;
/// Each reply that is half read holds a connection, and servers limit those. So a thread keeps only its latest.
const REPLIES_PER_THREAD: usize = 2;

static RECEIVED_BYTES: AtomicU64 = AtomicU64::new(0);

/// A number that changes while this process receives bytes of objects, however slowly, or waits out the outage of a server.
pub fn activity() -> u64 {
    RECEIVED_BYTES.load(Relaxed) + seconds_of_outages()
}

/// Counts the bytes as they come.
struct Counted<'a>(&'a mut BodyReader<'static>);

impl Read for Counted<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|&count| _ = RECEIVED_BYTES.fetch_add(count as u64, Relaxed))
    }
}

/// One version of one object.
#[derive(Debug, PartialEq)]
struct Target {
    name: String,
    version: Version,
}

struct Span {
    of: Arc<Target>,
    offset: u64,
    bytes: Vec<u8>,
}

thread_local! {
    static SPANS: RefCell<VecDeque<Span>> = const { RefCell::new(VecDeque::new()) };
}

struct Cursor {
    /// What is left of its reply.
    range: Range<u64>,
    /// The length of the reply that is to follow.
    next_bytes: u64,
    body: Body,
}

enum Body {
    Unasked,
    Awaited(JoinHandle<io::Result<BodyReader<'static>>>),
    /// With the thread that read from it last.
    Coming(BodyReader<'static>, ThreadId),
}

/// An open object at a URL.
pub struct AtUrl {
    target: Arc<Target>,
    /// The oldest comes first.
    cursors: Mutex<VecDeque<Cursor>>,
}

impl std::fmt::Debug for AtUrl {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.target.fmt(out)
    }
}

impl Target {
    fn get(&self, range: Range<u64>) -> io::Result<BodyReader<'static>> {
        let reply =
            get(&self.name, range).and_then(|it| if it.version == self.version { Ok(it.body) } else { Err(changed()) });
        if reply.as_ref().is_err_and(|error| !is_passing(error)) {
            doubt(&self.name);
        }
        reply
    }
}

impl AtUrl {
    pub fn open(name: &str) -> io::Result<Self> {
        let target = Target { name: name.to_owned(), version: version_of(name)?.0 };
        Ok(Self { target: target.into(), cursors: Mutex::default() })
    }

    /// Fills `span` from a cursor that has so many bytes left, and leaves that for the next read.
    fn fetch(&self, mut cursor: Cursor, span: &mut [u8]) -> io::Result<()> {
        let mut body = with_retries(&self.target.name, || {
            let mut body = match std::mem::replace(&mut cursor.body, Body::Unasked) {
                Body::Unasked => self.target.get(cursor.range.clone())?,
                Body::Awaited(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?,
                Body::Coming(body, _) => body,
            };
            Counted(&mut body)
                .read_exact(span)
                .map_err(|error| may_pass(format!("a reply was cut short ({})", error.kind())))?;
            Ok(body)
        })?;
        note_reading(&self.target.name);
        cursor.range.start += span.len() as u64;
        let Cursor { range: Range { start, end }, next_bytes, .. } = cursor;
        if start < end {
            self.leave(Cursor { body: Body::Coming(body, std::thread::current().id()), ..cursor });
        } else {
            // This lets the connection be used again.
            drop(body.read(&mut [0]));
            self.leave(self.cursor(end..end + next_bytes, MOST_REPLY_BYTES.min(GROWTH * next_bytes)));
        }
        Ok(())
    }

    fn cursor(&self, range: Range<u64>, next_bytes: u64) -> Cursor {
        Cursor { range: range.start..range.end.min(self.size()), next_bytes, body: Body::Unasked }
    }

    /// Of the cursors at an offset, this takes one that has been asked for, and else the latest.
    fn take(&self, offset: u64) -> Option<Cursor> {
        let mut cursors = self.cursors.lock();
        let here = cursors.iter().enumerate().filter(|(_, it)| it.range.start == offset);
        let (place, _) = here.max_by_key(|(_, it)| !matches!(it.body, Body::Unasked))?;
        cursors.remove(place)
    }

    fn leave(&self, cursor: Cursor) {
        let mut cursors = self.cursors.lock();
        cursors.extend(Some(cursor).filter(|it| !it.range.is_empty()));
        let thread = std::thread::current().id();
        let is_own = |&place: &usize| matches!(cursors[place].body, Body::Coming(_, reader) if reader == thread);
        if let Some(stale) = (0..cursors.len()).rev().filter(is_own).nth(REPLIES_PER_THREAD) {
            cursors.remove(stale);
        }
        if cursors.len() > MOST_CURSORS {
            cursors.pop_front();
        }
    }
}

impl Remote for AtUrl {
    fn size(&self) -> u64 {
        self.target.version.size
    }

    fn announce(&self, range: Range<u64>) {
        SPANS.with_borrow_mut(VecDeque::clear);
        let is_prefetched = |it: &Cursor| it.range.start == range.start && matches!(it.body, Body::Awaited(_));
        if !self.cursors.lock().iter().any(is_prefetched) {
            self.leave(self.cursor(range, SPAN_BYTES));
        }
    }

    fn prefetch(&self, range: Range<u64>) {
        let (cursor, target) = (self.cursor(range, SPAN_BYTES), self.target.clone());
        let range = cursor.range.clone();
        if !range.is_empty()
            && let Ok(thread) = std::thread::Builder::new().spawn(move || target.get(range))
        {
            self.leave(Cursor { body: Body::Awaited(thread), ..cursor });
        }
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        if buffer.is_empty() {
            return Ok(0);
        } else if offset >= self.size() {
            return if confirmed_version_of(&self.target.name)?.0 == self.target.version {
                Ok(0)
            } else {
                Err(changed())
            };
        }
        SPANS.with_borrow_mut(|spans| {
            let has_offset = |it: &&Span| (it.offset..it.offset + it.bytes.len() as u64).contains(&offset);
            if let Some(span) = spans.iter().filter(has_offset).find(|it| it.of == self.target) {
                return (&span.bytes[(offset - span.offset) as usize..]).read(buffer);
            }
            let wanted = SPAN_BYTES.max(buffer.len() as u64);
            let cursor = self.take(offset).unwrap_or_else(|| self.cursor(offset..offset + wanted, GROWTH * wanted));
            // A reply whose last few bytes stayed unread would cost its connection.
            let left = cursor.range.end - offset;
            let direct = wanted.min(left.saturating_sub(SPAN_BYTES)).min(MOST_DIRECT_BYTES);
            if direct > SPAN_BYTES {
                return self.fetch(cursor, &mut buffer[..direct as usize]).map(|()| direct as usize);
            }
            let mut bytes = (spans.len() == SPANS_PER_THREAD)
                .then(|| spans.pop_front())
                .flatten()
                .map_or(Vec::new(), |it| it.bytes);
            bytes.resize(if left <= 2 * SPAN_BYTES { left } else { SPAN_BYTES } as usize, 0);
            self.fetch(cursor, &mut bytes)?;
            let count = (&bytes[..]).read(buffer);
            spans.push_back(Span { of: self.target.clone(), offset, bytes });
            count
        })
    }
}
