//! Inflates one gzip file on several threads, with a stock decoder.
//!
//! Deflate cannot be entered in the middle: its blocks start at unmarked bits, and copy from the 32 KiB of text before
//! them, the *history*. So the file is cut into slices of about a megabyte, and for each a worker
//!
//! 1. finds the first block by the look of its header ([`blocks`]);
//! 2. inflates up to the next slice's first block, twice, after two made-up histories ([`mod@slice`]). Bytes on which
//!    the two texts differ were copied from the history, and their difference says from where ([`history`]);
//! 3. waits for the true history from the worker before it, hands on the next, and fills in those bytes.
//!
//! The first worker instead waits for its history and inflates once, so it does twice as much as each other in the same
//! time. Members may start anywhere: BGZF is inflated like any other gzip, and needs hardly any second pass.
//!
//! The reader checks every member's CRC. When a worker cannot go on, for damage or because the stream is unusual, the
//! reader starts again with the serial decoder, which has the last word on what is valid.
//!
//! A team that [shares a file](crate::slices) has longer slices, and ends their second pass early ([`markers`]).
//!
//! A file of [frames](crate::frames) goes the same way, but each slice is decoded once, and needs no history.

mod blocks;
pub mod history;
pub mod markers;
pub mod slice;

use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::Scope;

use crc32fast::Hasher;

use self::history::{HISTORY_BYTES, History};
use self::slice::{Limits, Piece, Slicer};
use crate::compression::Decompressed;
use crate::error::Cause;
use crate::frames::{Seal, whole_frames};
use crate::input::Input;
use crate::object::InOrder;
use crate::window::Text;

/// Compressed bytes per slice: enough that finding its ends takes a few percent of the time.
pub const SLICE_BYTES: u64 = 1 << 20;
/// Inflating a file in parallel takes twice the work, so it gains too little with fewer threads than this.
pub const PARALLEL_GZIP_THREADS: usize = 4;
/// One thread parses all the text, and cannot keep up with more inflating threads than this. bzip2 and xz are far slower.
const MOST_WORKERS: usize = 8;
const MOST_WORKERS_ON_FRAMES: usize = 64;
/// As much text as a batch usually has.
const REREAD_STEP_BYTES: u64 = 8 << 20;

/// A slice with more text than this is given up. Reads compress four to eight times, and a slice may be of triple size.
const MAX_TEXT_BYTES: usize = 48 << 20;

/// How a file is cut. Worker `i` has slices `i`, `i + workers` and so on, and in gzip those of worker 0 are twice as long.
#[derive(Clone, Copy)]
struct Slicing {
    file_bytes: u64,
    slice_bytes: u64,
    workers: u64,
    is_gzip: bool,
}

impl Slicing {
    /// Returns the number of slices. The last one takes in the remainder of the file.
    fn slices(self) -> u64 {
        let units = self.file_bytes / self.slice_bytes;
        (units - u64::from(self.is_gzip) * ((units + self.workers - 1) / (self.workers + 1))).max(1)
    }

    fn offset(self, slice: u64) -> u64 {
        (slice + u64::from(self.is_gzip) * slice.div_ceil(self.workers)) * self.slice_bytes
    }

    fn range(self, slice: u64) -> Range<u64> {
        self.offset(slice)..if slice + 1 == self.slices() { self.file_bytes } else { self.offset(slice + 1) }
    }
}

/// The text of a compressed file. Its workers end with it, or soon after it is dropped.
pub struct ParallelText<'a> {
    input: &'a Input,
    workers: Vec<Link>,
    slices: u64,
    next_slice: u64,
    piece: Piece,
    /// Of the text so far: of the current member, and of those before it.
    member_crc: Hasher,
    member_bytes: u32,
    earlier_crc: Hasher,
    stream_crc: u32,
    serial: Option<Decompressed<'a>>,
    on_rereading: &'a (dyn Fn() -> bool + Sync),
}

/// The reader's connection to a worker. A worker that fails hangs up, and so in turn do all after it.
struct Link {
    pieces: Receiver<Piece>,
    spent: SyncSender<Piece>,
}

impl<'a> ParallelText<'a> {
    /// Does what [`Self::spawn`] does, if the file can be divided, and it and the `threads` are enough. Beside gzip, one of those is left for parsing.
    pub fn if_worthwhile(
        scope: &'a Scope<'a, '_>,
        input: &'a Input,
        threads: usize,
        on_rereading: &'a (dyn Fn() -> bool + Sync),
    ) -> Option<Self> {
        let (slice_bytes, workers) = match input.is_gzip() {
            _ if threads < 2 || input.size() < 3 * SLICE_BYTES => return None,
            true if threads < PARALLEL_GZIP_THREADS => return None,
            true => (SLICE_BYTES, (threads - 1).min(MOST_WORKERS)),
            false => (whole_frames(SLICE_BYTES, input.frame_size()?.bytes), threads.min(MOST_WORKERS_ON_FRAMES)),
        };
        Some(Self::spawn(scope, input, slice_bytes, workers, on_rereading))
    }

    /// Starts up to `threads` workers. Each has the memory for three slices' text.
    ///
    /// If the serial decoder has to take over, `on_rereading` is called for every [`REREAD_STEP_BYTES`] that it skips,
    /// and says whether to go on.
    pub fn spawn(
        scope: &'a Scope<'a, '_>,
        input: &'a Input,
        slice_bytes: u64,
        threads: usize,
        on_rereading: &'a (dyn Fn() -> bool + Sync),
    ) -> Self {
        let slicing =
            Slicing { file_bytes: input.size(), slice_bytes, workers: threads as u64, is_gzip: input.is_gzip() };
        let slices = slicing.slices();
        let threads = threads.min(slices as usize);
        let (mut to_workers, from_previous): (Vec<_>, Vec<_>) = (0..threads).map(|_| sync_channel(1)).unzip();
        to_workers[0].send(History::default()).expect("the receiver is at hand");
        to_workers.rotate_left(1);
        let workers = (0..).zip(from_previous.into_iter().zip(to_workers)).map(|(first, (histories, next))| {
            let ((to_reader, pieces), (spent, from_reader)) = (sync_channel(1), sync_channel(2));
            let mut slicer = Slicer::new(Limits { search_bytes: slice_bytes as usize, text_bytes: MAX_TEXT_BYTES });
            let ring = Ring { is_first: first == 0 && input.is_gzip(), histories, next, to_reader };
            let pieces_to_fill = [Piece::default(), Piece::default()].into_iter().chain(from_reader);
            let mut jobs = (first..slices).step_by(threads).zip(pieces_to_fill);
            scope.spawn(move || {
                jobs.try_for_each(|(slice, piece)| ring.work(&mut slicer, input, slicing.range(slice), piece))
            });
            Link { pieces, spent }
        });
        let (workers, piece, crc) = (workers.collect(), Piece::default(), Hasher::new);
        Self {
            input,
            workers,
            slices,
            next_slice: 0,
            piece,
            member_crc: crc(),
            member_bytes: 0,
            earlier_crc: crc(),
            stream_crc: 0,
            serial: None,
            on_rereading,
        }
    }

    /// Gives the current piece back to its worker and waits for the next. Fails if that worker has.
    fn next_piece(&mut self) -> Option<()> {
        let link = |slice: u64| &self.workers[slice as usize % self.workers.len()];
        if let Some(previous) = self.next_slice.checked_sub(1) {
            // A worker that has no slices left takes nothing back.
            link(previous).spent.send(std::mem::take(&mut self.piece)).ok();
        }
        self.piece = link(self.next_slice).pieces.recv().ok()?;
        self.stream_crc = Seal::follow(self.stream_crc, &self.piece.seals)?;
        self.next_slice += 1;
        Some(())
    }

    /// Replaces the workers by the serial decoder. It must agree on the text so far, which no CRC may have covered yet.
    fn fall_back(&mut self, offset: u64, buffer: &mut [u8]) -> Result<(), Cause> {
        tracing::debug!(offset, "a file cannot be decoded in parallel from here on");
        self.workers.clear();
        let mut serial = Decompressed::new(InOrder::new(self.input.object()))?;
        let (mut skipped, mut crc) = (0, Hasher::new());
        while skipped < offset {
            let wanted = buffer.len().min((offset - skipped) as usize);
            let count @ 1.. = serial.read(skipped, &mut buffer[..wanted])? else {
                return Err(wrong_crc(self.input, offset));
            };
            crc.update(&buffer[..count]);
            if skipped % REREAD_STEP_BYTES + count as u64 >= REREAD_STEP_BYTES && !(self.on_rereading)() {
                return Err(std::io::Error::other("the reading was called off").into());
            }
            skipped += count as u64;
        }
        self.serial = Some(serial);
        self.earlier_crc.combine(&self.member_crc);
        if crc.finalize() == self.earlier_crc.clone().finalize() { Ok(()) } else { Err(wrong_crc(self.input, offset)) }
    }
}

impl Text for ParallelText<'_> {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        loop {
            if let Some(serial) = &mut self.serial {
                return serial.read(offset, buffer);
            }
            let text = self.piece.take_text(buffer.len());
            let count = text.len();
            buffer[..count].copy_from_slice(text);
            if count > 0 {
                self.member_crc.update(&buffer[..count]);
                self.member_bytes = self.member_bytes.wrapping_add(count as u32);
                return Ok(count);
            } else if let Some(trailer) = self.piece.take_trailer() {
                self.earlier_crc.combine(&self.member_crc);
                let found = [std::mem::take(&mut self.member_crc).finalize(), std::mem::take(&mut self.member_bytes)];
                if found != trailer {
                    return Err(wrong_crc(self.input, offset));
                }
            } else if self.next_slice == self.slices {
                return Ok(0);
            } else if self.next_piece().is_none() {
                self.fall_back(offset, buffer)?;
            }
        }
    }
}

fn wrong_crc(input: &Input, offset: u64) -> Cause {
    Cause::Compression { codec: input.codec().name(), offset, detail: "the text does not match its checksum".into() }
}

/// A worker's connections: histories go round the ring of workers, and pieces go to the reader.
struct Ring {
    is_first: bool,
    histories: Receiver<History>,
    next: SyncSender<History>,
    to_reader: SyncSender<Piece>,
}

impl Ring {
    fn work(&self, slicer: &mut Slicer, input: &Input, range: Range<u64>, mut piece: Piece) -> Option<()> {
        let mut known = None;
        if input.is_gzip() {
            slicer.load(input.object(), range).ok()?;
            known = if self.is_first { Some(self.histories.recv().ok()?) } else { None };
            slicer.inflate(known.as_ref(), false, &mut piece).ok()?;
        } else {
            slicer.decode_frames(input, range, None, &mut piece).ok()?;
        }
        let history = known.or_else(|| self.histories.recv().ok())?;
        let [mut next, second_tail] = slicer.tails(&piece, HISTORY_BYTES);
        history.fill_in(&mut next, &second_tail);
        // Sending fails only after the last slice, whose history nobody waits for.
        self.next.send(History::new(&next)).ok();
        history.fill_in(piece.with_history(), slicer.second_pass());
        self.to_reader.send(piece).ok()
    }
}

#[cfg(test)]
mod tests;
