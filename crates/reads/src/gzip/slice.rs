//! Inflates one slice of a gzip file without knowing the text before it.
//!
//! Every failure here is a `None`. The serial decoder then finds out what, if anything, is wrong.

use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use sirocco::Format;
use sirocco::inflate::Decoder;

use super::blocks::{self, Finder, PROOF_BYTES};
use super::history::{self, HISTORY_BYTES, History};

/// A slice with more text than this is given up. Reads compress four to eight times, and a slice may be triple.
const MAX_TEXT_BYTES: usize = 48 << 20;
const GROWTH_BYTES: usize = 1 << 20;
const SEARCH_STEP_BYTES: u64 = 32 << 10;

/// How a file is cut. Worker `i` has slices `i`, `i + workers` and so on; those of worker 0 are twice as long.
#[derive(Clone, Copy)]
pub struct Slicing {
    pub file_bytes: u64,
    pub slice_bytes: u64,
    pub workers: u64,
}

impl Slicing {
    /// The last slice takes in the remainder, so that every slice is long enough to hold the start of a block.
    pub fn slices(self) -> u64 {
        let units = self.file_bytes / self.slice_bytes;
        (units - (units + self.workers - 1) / (self.workers + 1)).max(1)
    }

    pub fn offset(self, slice: u64) -> u64 {
        (slice + slice.div_ceil(self.workers)) * self.slice_bytes
    }
}

/// The text of a slice.
#[derive(Default)]
pub struct Piece {
    /// Starts with a history. Keeps its length when reused, so that it is zeroed only once.
    buffer: Vec<u8>,
    unread: Range<usize>,
    /// Where members end in the buffer, with the CRC and the size that their trailers give.
    trailers: VecDeque<(usize, [u32; 2])>,
}

impl Piece {
    /// Copies out text, up to the end of a member.
    pub fn take_text(&mut self, out: &mut [u8]) -> usize {
        let end = self.trailers.front().map_or(self.unread.end, |&(end, _)| end);
        let count = out.len().min(end - self.unread.start);
        out[..count].copy_from_slice(&self.buffer[self.unread.start..][..count]);
        self.unread.start += count;
        count
    }

    /// The trailer of the member whose text has just been taken.
    pub fn take_trailer(&mut self) -> Option<[u32; 2]> {
        self.trailers.pop_front().map(|(_, trailer)| trailer)
    }
}

/// The texts of both passes, each with its history. The second stops with the first member, as copying from it does.
pub struct Draft<'a> {
    first: &'a mut [u8],
    second: &'a [u8],
}

impl Draft<'_> {
    /// The history of the next slice.
    pub fn history_after(&self, history: &History) -> History {
        let start = self.first.len() - HISTORY_BYTES;
        let mut end = self.first[start..].to_vec();
        history.fill_in(&mut end, self.second.get(start..).unwrap_or_default());
        History::new(&end)
    }

    pub fn fill_in(&mut self, history: &History) {
        history.fill_in(self.first, self.second);
    }
}

/// One worker's view of the file, and its memory.
pub struct Slicer<'a> {
    file: &'a File,
    slicing: Slicing,
    finder: Finder,
    decoder: Box<Decoder>,
    history_blocks: [Vec<u8>; 2],
    /// The loaded slice: what stands for its first byte, all its bytes, and whether it ends the file.
    lead_in: Vec<u8>,
    compressed: Vec<u8>,
    is_last: bool,
    second_text: Vec<u8>,
}

impl<'a> Slicer<'a> {
    pub fn new(file: &'a File, slicing: Slicing) -> Self {
        let (finder, decoder) = (Finder::new(), Box::new(Decoder::new(Format::Deflate)));
        let history_blocks = [0, 1].map(|pass| blocks::history_block(history::made_up(pass)));
        let [lead_in, compressed, second_text] = Default::default();
        Self { file, slicing, finder, decoder, history_blocks, lead_in, compressed, is_last: false, second_text }
    }

    /// Reads a slice, and makes it a deflate stream of its own but for the history.
    pub fn load(&mut self, slice: u64) -> Option<()> {
        let start = self.first_block(slice)?;
        self.is_last = slice + 1 == self.slicing.slices();
        if self.is_last {
            self.read(start / 8..self.slicing.file_bytes)?;
        } else {
            let stop = self.first_block(slice + 1).filter(|&stop| stop / 8 > start / 8)?;
            self.read(start / 8..stop / 8 + 1)?;
            blocks::lead_out(&mut self.compressed, stop % 8);
        }
        self.lead_in = blocks::lead_in(*self.compressed.first()?, start % 8);
        Some(())
    }

    /// Inflates the loaded slice: once if its history is known, otherwise twice.
    pub fn inflate<'b>(&'b mut self, known: Option<&History>, piece: &'b mut Piece) -> Option<Draft<'b>> {
        let (lead_in, body, is_last) = (&self.lead_in[..], &self.compressed[1..], self.is_last);
        let [first_block, second_block] = &self.history_blocks;
        let (first_block, second_end) = match known {
            Some(history) => (&blocks::history_block(history.text()), 0),
            None => {
                (first_block, inflate(&mut self.decoder, &[second_block, lead_in, body], &mut self.second_text, 0)?.0)
            }
        };
        let (mut end, mut rest) = inflate(&mut self.decoder, &[first_block, lead_in, body], &mut piece.buffer, 0)?;
        // The input runs out after the lead-out, or in the last slice after a trailer.
        while is_last || !rest.is_empty() {
            let (trailer, after) = rest.split_first_chunk::<8>()?;
            piece.trailers.push_back((end, bytemuck::cast::<_, [u32; 2]>(*trailer).map(u32::from_le)));
            if is_last && after.is_empty() {
                break;
            }
            (end, rest) = inflate(&mut self.decoder, &[skip_header(after)?], &mut piece.buffer, end)?;
        }
        piece.unread = HISTORY_BYTES..end;
        Some(Draft { first: &mut piece.buffer[..end], second: &self.second_text[..second_end] })
    }

    /// The bit of the file at which a slice begins. The workers on either side of it find the same.
    fn first_block(&mut self, slice: u64) -> Option<u64> {
        if slice == 0 {
            self.read(0..SEARCH_STEP_BYTES)?;
            return Some(8 * (self.compressed.len() - skip_header(&self.compressed)?.len()) as u64);
        }
        let start = self.slicing.offset(slice);
        for offset in (start..start + self.slicing.slice_bytes).step_by(SEARCH_STEP_BYTES as usize) {
            self.read(offset..offset + SEARCH_STEP_BYTES + PROOF_BYTES as u64)?;
            if let Some(bit) = self.finder.first_block(&self.compressed, SEARCH_STEP_BYTES as usize) {
                return Some(8 * offset + bit);
            }
        }
        None
    }

    fn read(&mut self, range: Range<u64>) -> Option<()> {
        self.compressed.resize((range.end.min(self.slicing.file_bytes) - range.start) as usize, 0);
        self.file.read_exact_at(&mut self.compressed, range.start).ok()
    }
}

/// Inflates a stream that comes in parts, and ends in the last, into `text` from `start` on. Returns where its text
/// ends and what is left of that part.
fn inflate<'a>(
    decoder: &mut Decoder,
    parts: &[&'a [u8]],
    text: &mut Vec<u8>,
    start: usize,
) -> Option<(usize, &'a [u8])> {
    decoder.reset();
    let mut end = start;
    for (index, mut input) in parts.iter().copied().enumerate() {
        loop {
            if end == text.len() {
                text.resize(Some(end + GROWTH_BYTES).filter(|&size| size <= MAX_TEXT_BYTES)?, 0);
            }
            let progress = decoder.decompress(input, &mut text[start..], false).ok()?;
            (end, input) = (end + progress.output.len(), &input[progress.consumed..]);
            if progress.done {
                return (index + 1 == parts.len()).then_some((end, input));
            } else if !progress.full {
                break;
            }
        }
    }
    None
}

/// What follows a member's header (RFC 1952). Headers with a checksum of their own are left to the serial decoder.
fn skip_header(bytes: &[u8]) -> Option<&[u8]> {
    const EXTRA: u8 = 4;
    const NAME: u8 = 8;
    const COMMENT: u8 = 16;
    const IS_TEXT: u8 = 1;
    let (&[0x1f, 0x8b, 8, flags, ..], mut rest) = bytes.split_first_chunk::<10>()? else { return None };
    if flags & EXTRA != 0 {
        let (size, after) = rest.split_first_chunk()?;
        rest = after.get(u16::from_le_bytes(*size).into()..)?;
    }
    for _ in 0..(flags & (NAME | COMMENT)).count_ones() {
        rest = &rest[memchr::memchr(0, rest)? + 1..];
    }
    (flags & !(EXTRA | NAME | COMMENT | IS_TEXT) == 0).then_some(rest)
}
