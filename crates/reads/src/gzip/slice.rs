//! Inflates one slice of a gzip file, with or without knowing the text before it.
//!
//! The slice for a range of the file's bytes runs from the first deflate block that starts at or after the range's
//! start up to the first that starts at or after its end. The readers on both sides of a boundary search from the same
//! byte and so find the same block. If no block starts within the range, the slice is empty.
//!
//! The search for a block can be misled, but then the slice before fails, because its decoder does not end there. So
//! if all slices up to some point succeed, their text is that of a decoder that started at the beginning of the file.

use std::collections::VecDeque;
use std::ops::Range;

use sirocco::Format;
use sirocco::inflate::Decoder;

use super::blocks::{self, Finder, PROOF_BYTES};
use super::history::{self, HISTORY_BYTES, History};
use super::markers::Markers;
use crate::frames::{self, Output, Seal};
use crate::input::Input;
use crate::limits;
use crate::object::Object;
use crate::slice_failure::{BEYOND_SLICE_BYTES, Failure};

const GROWTH_BYTES: usize = 1 << 20;
/// Markers are first tried after so much text, and then whenever that has doubled.
const FIRST_MARKING_BYTES: usize = 128 << 10;
const SEARCH_STEP_BYTES: usize = 16 << 10;

/// The bounds beyond which a stream is given up as unusual.
#[derive(Clone, Copy)]
pub struct Limits {
    /// How far the search for a block goes.
    pub search_bytes: usize,
    /// How much text a slice may have.
    pub text_bytes: usize,
}

/// The text of a slice.
#[derive(Default)]
pub struct Piece {
    /// The history, followed by the text. It keeps its length when it is reused, so that it is zeroed only once.
    buffer: Vec<u8>,
    unread: Range<usize>,
    /// Where members end in the buffer, with the CRC and the size that their trailers give.
    trailers: VecDeque<(usize, [u32; 2])>,
    /// What it adds to the CRCs of streams of bzip2.
    pub seals: Vec<Seal>,
}

impl Piece {
    /// Consumes text up to the end of the current member, but no more than `most_bytes`.
    pub fn take_text(&mut self, most_bytes: usize) -> &[u8] {
        let range = self.take_range(most_bytes);
        &self.buffer[range]
    }

    /// Does the same, but returns where the text lies in the buffer.
    pub fn take_range(&mut self, most_bytes: usize) -> Range<usize> {
        let end = self.trailers.front().map_or(self.unread.end, |&(end, _)| end);
        let start = self.unread.start;
        self.unread.start += most_bytes.min(end - start);
        start..self.unread.start
    }

    /// Consumes the trailer of the current member, if all of its text has been taken.
    pub fn take_trailer(&mut self) -> Option<[u32; 2]> {
        self.trailers.pop_front_if(|&mut (end, _)| end == self.unread.start).map(|(_, trailer)| trailer)
    }

    /// Lets `work` use the buffer apart from the piece.
    pub fn lend_buffer<T>(&mut self, work: impl FnOnce(&mut Self, &mut Vec<u8>) -> T) -> T {
        let mut buffer = std::mem::take(&mut self.buffer);
        let result = work(self, &mut buffer);
        self.buffer = buffer;
        result
    }

    /// Where the text ends in the buffer.
    pub fn end(&self) -> usize {
        self.unread.end
    }

    /// Returns the history followed by all of the text, consumed or not.
    pub fn with_history(&mut self) -> &mut [u8] {
        &mut self.buffer[..self.unread.end]
    }
}

/// One thread's decoder and buffers.
pub struct Slicer {
    finder: Finder,
    /// One for each pass.
    decoders: [Box<Decoder>; 2],
    history_blocks: [Vec<u8>; 2],
    /// The bytes of the file from `compressed_offset` on, of which `held` have been read. It is not emptied for the next slice, so
    /// that it need not be zeroed again.
    compressed: Vec<u8>,
    held: usize,
    compressed_offset: u64,
    /// The loaded slice is `lead_in`, which replaces its first byte, followed by `compressed[body_start..]`.
    lead_in: Vec<u8>,
    body_start: usize,
    ends_file: bool,
    /// The text of the second pass, with its history. That pass stops at the end of the first member, because later
    /// members cannot copy from the history. It is empty if the history was known.
    second_text: Vec<u8>,
    second_end: usize,
    /// They take the place of the rest of the second pass.
    markers: Option<Markers>,
    limits: Limits,
}

impl Slicer {
    pub fn new(limits: Limits) -> Self {
        Self {
            finder: Finder::new(),
            decoders: [(); 2].map(|()| Box::new(Decoder::new(Format::Deflate))),
            history_blocks: [0, 1].map(|pass| blocks::history_block(history::made_up(pass))),
            compressed: Vec::new(),
            held: 0,
            compressed_offset: 0,
            lead_in: Vec::new(),
            body_start: 0,
            ends_file: false,
            second_text: Vec::new(),
            second_end: 0,
            markers: None,
            limits,
        }
    }

    /// Reads the slice for a range of the file, and makes it a deflate stream that lacks only its history.
    pub fn load(&mut self, file: &Object, range: Range<u64>) -> Result<(), Failure> {
        file.announce(range.start..range.end + BEYOND_SLICE_BYTES);
        self.held = 0;
        self.compressed_offset = range.start;
        let length = (range.end - range.start) as usize;
        self.read_up_to(file, length + SEARCH_STEP_BYTES + PROOF_BYTES)?;
        let start = match range.start {
            0 => Some(8 * (self.held - skip_header(&self.compressed[..self.held])?.len()) as u64),
            _ => self.first_block(file, 0)?,
        };
        let stop = self.first_block(file, length)?;
        self.compressed.truncate(self.held);
        self.ends_file = start.is_some() && stop.is_none();
        let start = match (start, stop) {
            _ if start == stop => {
                self.compressed = vec![0];
                blocks::lead_out(&mut self.compressed, 0);
                0
            }
            (Some(start), Some(stop)) if start / 8 < stop / 8 => {
                self.compressed.truncate(stop as usize / 8 + 1);
                blocks::lead_out(&mut self.compressed, stop % 8);
                start
            }
            (Some(start), None) => start,
            _ => return Err(Failure::Unusual),
        };
        self.lead_in = blocks::lead_in(*self.compressed.get(start as usize / 8).ok_or(Failure::CutOff)?, start % 8);
        self.body_start = start as usize / 8 + 1;
        Ok(())
    }

    /// The loaded slice but for its first byte, with what replaces that, and whether it ends the file.
    pub fn loaded(&self) -> (&[u8], (Vec<u8>, bool)) {
        (&self.compressed[self.body_start..], (self.lead_in.clone(), self.ends_file))
    }

    /// Takes what another slicer has [loaded](Self::loaded).
    pub fn take_loaded(&mut self, body: Vec<u8>, (lead_in, ends_file): (Vec<u8>, bool)) {
        (self.compressed, self.body_start, self.lead_in, self.ends_file) = (body, 0, lead_in, ends_file);
    }

    /// Inflates the loaded slice into `piece`: once if its history is known, and otherwise twice, or until [`Markers`] can stand in if
    /// it `may_mark`. The piece's text is then wrong until [`History::fill_in`] and those have corrected it.
    pub fn inflate(&mut self, known: Option<&History>, may_mark: bool, piece: &mut Piece) -> Result<(), Failure> {
        // Input that runs out in any other slice means that its end was not really the start of a block.
        self.inflate_members(known, may_mark, piece).map_err(|it| if self.ends_file { it } else { Failure::Unusual })
    }

    fn inflate_members(&mut self, known: Option<&History>, may_mark: bool, piece: &mut Piece) -> Result<(), Failure> {
        let (lead_in, body, ends_file) = (&self.lead_in[..], &self.compressed[self.body_start..], self.ends_file);
        let most_bytes = self.limits.text_bytes.min(limits::slice_text_bytes());
        let ([decoder, second_decoder], [first_block, second_block]) = (&mut self.decoders, &self.history_blocks);
        let true_block = known.map(|history| blocks::history_block(history.text()));
        let mut first = Pass::new(decoder, [true_block.as_ref().unwrap_or(first_block), lead_in, body], 0, most_bytes);
        (self.second_end, self.markers) = (0, None);
        if known.is_none() {
            let mut second = Pass::new(second_decoder, [second_block, lead_in, body], 0, most_bytes);
            let mut pause = if may_mark { FIRST_MARKING_BYTES } else { usize::MAX };
            while self.markers.is_none() && second.go_on(&mut self.second_text, pause)?.is_none() {
                if first.go_on(&mut piece.buffer, pause)?.is_some() {
                    return Err(Failure::Unusual);
                }
                self.markers = Markers::place(&mut piece.buffer, &self.second_text, pause - HISTORY_BYTES..pause);
                pause *= 2;
            }
            self.second_end = self.markers.as_ref().map_or(second.end, |markers| markers.range.start);
        }
        piece.trailers.clear();
        piece.seals.clear();
        let (mut end, mut left) = first.finish(&mut piece.buffer)?;
        self.markers.iter_mut().for_each(|markers| markers.range.end = end);
        // The input runs out after the lead-out or, at the end of the file, after a trailer.
        while ends_file || left > 0 {
            let (trailer, after) = body[body.len() - left..].split_first_chunk::<8>().ok_or(Failure::CutOff)?;
            piece.trailers.push_back((end, bytemuck::cast::<_, [u32; 2]>(*trailer).map(u32::from_le)));
            if ends_file && after.is_empty() {
                break;
            }
            (end, left) = Pass::new(decoder, [skip_header(after)?], end, most_bytes).finish(&mut piece.buffer)?;
        }
        piece.unread = HISTORY_BYTES..end;
        Ok(())
    }

    /// Does the work of both [`Self::load`] and [`Self::inflate`] for a file of [`frames`]. Nothing is copied from the history there, so
    /// the second pass has only that.
    pub fn decode_frames(
        &mut self,
        input: &Input,
        range: Range<u64>,
        known: Option<&History>,
        piece: &mut Piece,
    ) -> Result<(), Failure> {
        let begin = |text: &mut Vec<u8>, history: &mut dyn Iterator<Item = u8>| {
            text.resize(text.len().max(HISTORY_BYTES), 0);
            text.iter_mut().zip(history).for_each(|(byte, new)| *byte = new);
        };
        match known {
            Some(history) => begin(&mut piece.buffer, &mut history.text()),
            None => begin(&mut piece.buffer, &mut history::made_up(0)),
        }
        begin(&mut self.second_text, &mut history::made_up(1));
        (self.second_end, self.markers) = (if known.is_some() { 0 } else { HISTORY_BYTES }, None);
        piece.trailers.clear();
        piece.seals.clear();
        let mut output = Output { buffer: &mut piece.buffer, end: HISTORY_BYTES, seals: &mut piece.seals };
        frames::decode(
            input.object(),
            input.framing().ok_or(Failure::Unusual)?,
            range,
            &mut self.compressed,
            &mut output,
        )?;
        piece.unread = HISTORY_BYTES..output.end;
        Ok(())
    }

    /// Returns up to so many of the last bytes of the first pass, and as much of the same positions as depends on the history in the second.
    pub fn tails(&self, piece: &Piece, most_bytes: usize) -> [Vec<u8>; 2] {
        let (start, end) = (piece.unread.end.saturating_sub(most_bytes), piece.unread.end);
        let mut tails = [&piece.buffer[start..end], self.second_pass().get(start..).unwrap_or_default()].map(Vec::from);
        if let Some(markers) = &self.markers {
            // Markers begin where the second pass ends.
            let (unmarked, marked) = (tails[1].len(), &piece.buffer[markers.within(start..end)]);
            tails[1].extend(marked);
            for (tail, meanings) in tails.iter_mut().zip(&markers.in_passes) {
                meanings.replace(&mut tail[unmarked..][..marked.len()]);
            }
        }
        tails
    }

    /// The markers in the piece that was inflated last.
    pub fn markers(&self) -> Option<&Markers> {
        self.markers.as_ref()
    }

    /// Returns the text of the second pass, with its history. [`History::fill_in`] needs it to correct the piece.
    pub fn second_pass(&self) -> &[u8] {
        &self.second_text[..self.second_end]
    }

    /// Returns the first bit of `compressed`, from byte `from` on, at which a block starts, or `None` if the file ends
    /// first. In that case all the rest of the file has been read.
    fn first_block(&mut self, file: &Object, from: usize) -> Result<Option<u64>, Failure> {
        for at in (from..from + self.limits.search_bytes).step_by(SEARCH_STEP_BYTES) {
            let end = self.read_up_to(file, at + SEARCH_STEP_BYTES + PROOF_BYTES)?;
            if let Some(bit) = self.finder.first_block(&self.compressed[at..end], SEARCH_STEP_BYTES) {
                return Ok(Some(8 * at as u64 + bit));
            } else if end <= at + SEARCH_STEP_BYTES {
                return Ok(None);
            }
        }
        Err(Failure::Unusual)
    }

    /// Extends `compressed` to `length` bytes, or to the end of the file. Returns which of the two is less.
    fn read_up_to(&mut self, file: &Object, length: usize) -> Result<usize, Failure> {
        let (held, length) = (self.held, (file.size() - self.compressed_offset).min(length as u64) as usize);
        if held < length {
            self.compressed.resize(self.compressed.len().max(length), 0);
            self.held = length;
            file.read_exact_at(&mut self.compressed[held..length], self.compressed_offset + held as u64)
                .map_err(Failure::Unreadable)?;
        }
        Ok(length)
    }
}

/// The inflating of one deflate stream, which comes in parts and must end in the last one.
struct Pass<'a, const PARTS: usize> {
    decoder: &'a mut Decoder,
    /// What is left of each.
    parts: [&'a [u8]; PARTS],
    part: usize,
    /// Where its text begins in the buffer, and where it ends so far.
    start: usize,
    end: usize,
    most_bytes: usize,
}

impl<'a, const PARTS: usize> Pass<'a, PARTS> {
    fn new(decoder: &'a mut Decoder, parts: [&'a [u8]; PARTS], start: usize, most_bytes: usize) -> Self {
        decoder.reset();
        Self { decoder, parts, part: 0, start, end: start, most_bytes }
    }

    /// Returns where the text ends, and how many bytes of the last part are left.
    fn finish(mut self, text: &mut Vec<u8>) -> Result<(usize, usize), Failure> {
        let left = self.go_on(text, usize::MAX)?.expect("no text is so long");
        Ok((self.end, left))
    }

    /// Returns how many bytes of the last part are left, or `None` if the text reaches the offset `pause` before the stream ends.
    fn go_on(&mut self, text: &mut Vec<u8>, pause: usize) -> Result<Option<usize>, Failure> {
        while self.end < pause {
            let input = self.parts.get_mut(self.part).ok_or(Failure::CutOff)?;
            if self.end == text.len() {
                let size = Some(self.end + GROWTH_BYTES).filter(|&size| size <= self.most_bytes);
                text.resize(size.ok_or(Failure::Unusual)?, 0);
            }
            let room = self.start..pause.min(text.len());
            let progress = self.decoder.decompress(input, &mut text[room], false).map_err(|_| Failure::Unusual)?;
            (self.end, *input) = (self.end + progress.output.len(), &input[progress.consumed..]);
            if progress.done {
                return if self.part + 1 == PARTS { Ok(Some(input.len())) } else { Err(Failure::Unusual) };
            }
            self.part += usize::from(!progress.full);
        }
        Ok(None)
    }
}

/// Returns what follows a member's header (RFC 1952). A header with a checksum of its own counts as unusual.
fn skip_header(bytes: &[u8]) -> Result<&[u8], Failure> {
    const EXTRA: u8 = 4;
    const NAME: u8 = 8;
    const COMMENT: u8 = 16;
    const IS_TEXT: u8 = 1;
    let skip = || {
        let (&[0x1f, 0x8b, 8, flags, ..], mut rest) = bytes.split_first_chunk::<10>()? else { return None };
        if flags & EXTRA != 0 {
            let (size, after) = rest.split_first_chunk()?;
            rest = after.get(u16::from_le_bytes(*size).into()..)?;
        }
        for _ in 0..(flags & (NAME | COMMENT)).count_ones() {
            rest = &rest[memchr::memchr(0, rest)? + 1..];
        }
        (flags & !(EXTRA | NAME | COMMENT | IS_TEXT) == 0).then_some(rest)
    };
    skip().ok_or(Failure::Unusual)
}
