//! Presents an inflated slice as a text that can be parsed.
//!
//! A slice is far larger than the processor's cache, and needs three passes: the bytes that were copied from the
//! history are filled in, the CRC is computed, and the records are parsed. All three are therefore done on one block
//! before going on to the next, so that the text is fetched from memory only once. The parser's window is the slice's own
//! buffer, so nothing is copied. Only a slice of long reads is prepared at once, and moved to make room for the longer tail before it.

use std::ops::Range;

use crc32fast::Hasher;

use super::Carry;
use super::position::{Checksums, Crc};
use crate::error::Cause;
use crate::gzip::history::{HISTORY_BYTES, History};
use crate::gzip::markers::{Markers, Meanings};
use crate::gzip::slice::{Piece, Slicer};
use crate::window::{Text, WINDOW_BYTES};

pub(super) struct InflatedText<'a> {
    piece: &'a mut Piece,
    second_pass: &'a [u8],
    history: History,
    markers: Option<(&'a Markers, Meanings)>,
    /// The offset in the file's text at which the slice's own text starts.
    text_start: u64,
    /// The bytes of earlier text that have been put in front of the piece in its buffer.
    front: usize,
    /// How much of the piece, counted from the start of its history, has been filled in and added to the CRCs.
    prepared: usize,
    member: Hasher,
    checksums: Checksums,
}

impl<'a> InflatedText<'a> {
    /// The `piece` has lent its buffer, which each later call must be given.
    pub fn new(slicer: &'a Slicer, piece: &'a mut Piece, buffer: &mut Vec<u8>, before: &Carry) -> Self {
        let (history, text_start, earlier) = (before.history(), before.text_bytes(), before.earlier_text());
        let (second_pass, member, checksums) = (slicer.second_pass(), Hasher::new(), Checksums::default());
        let markers = slicer.markers().map(|markers| (markers, markers.meanings(&history)));
        let (front, end) = (earlier.len(), piece.end());
        let mut text = Self { piece, second_pass, history, markers, text_start, front, prepared: 0, member, checksums };
        text.fill_in(buffer, HISTORY_BYTES);
        if front > 0 {
            text.prepare(buffer, end);
            buffer.reserve_exact((front + end).saturating_sub(buffer.len()));
            buffer.resize(buffer.len().max(front + end), 0);
            buffer.copy_within(..end, front);
            buffer[..front].copy_from_slice(earlier);
        }
        text
    }

    /// Returns the CRCs of the whole slice, including any part that has not been read.
    pub fn finish(mut self, buffer: &mut [u8]) -> Checksums {
        self.prepare(buffer, self.piece.end());
        self.checksums.tail.value = self.member.finalize();
        self.checksums
    }

    fn fill_in(&mut self, buffer: &mut [u8], end: usize) {
        let second = &self.second_pass[self.prepared.min(self.second_pass.len())..end.min(self.second_pass.len())];
        self.history.fill_in(&mut buffer[self.prepared..end], second);
        if let Some((markers, meanings)) = &self.markers {
            meanings.replace(&mut buffer[markers.within(self.prepared..end)]);
        }
        self.prepared = end;
    }

    /// Fills in the piece up to `end`, and adds that much to the CRCs of its members.
    fn prepare(&mut self, buffer: &mut [u8], end: usize) {
        let mut left = end.saturating_sub(self.prepared);
        self.fill_in(buffer, self.prepared + left);
        loop {
            let text = &buffer[self.piece.take_range(left)];
            self.member.update(text);
            self.checksums.tail.bytes += text.len() as u64;
            left -= text.len();
            let Some(trailer) = self.piece.take_trailer() else { return };
            let bytes = std::mem::take(&mut self.checksums.tail.bytes);
            self.checksums.end_member(Crc { value: std::mem::take(&mut self.member).finalize(), bytes }, trailer);
        }
    }
}

/// A window may begin anywhere in the tail before the slice or in the slice, any number of times.
impl Text for &mut InflatedText<'_> {
    fn read(&mut self, _: u64, _: &mut [u8]) -> Result<usize, Cause> {
        unreachable!("a slice is read only through a window")
    }

    fn refill(&mut self, offset: u64, buffer: &mut Vec<u8>, unread: Range<usize>) -> Result<Range<usize>, Cause> {
        let start = ((self.front + HISTORY_BYTES) as u64 + offset - self.text_start) as usize;
        let end = (self.front + self.piece.end()).min(start + WINDOW_BYTES);
        self.prepare(buffer, end.saturating_sub(self.front));
        Ok(start - unread.len()..end)
    }
}
