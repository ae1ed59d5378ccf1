//! Reads any range of a plain file, of gzip, or of a file of [frames](crate::frames), so that many threads on many hosts can share one file.
//!
//! This module does the work on a single slice. The crate `thresh-slices` decides who reads which, and passes the
//! results between nodes. A slice is read in two steps:
//!
//! 1. [`SliceReader::inflate`], for compressed files only, gives the slice's [`Carry`]. Combining the carries of all earlier slices
//!    gives the slice's place in the text, and the tail of the text before it.
//! 2. [`SliceReader::parse`] packs the slice's records into [`Chunk`]s, and gives a [`SliceSummary`]. Adding the
//!    summaries to a [`Position`] in order checks that the slices fit together, and numbers their records.
//!
//! A record belongs to the slice in whose text it starts. In a compressed file, a slice has the text before it but not the
//! text after it, so the boundaries are moved back by an overlap: up to 16 KiB, or almost 128 KiB if the file begins with long reads.

mod carry;
mod inflated;
mod loan;
mod position;

use std::io::{self, ErrorKind};
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::carry::Carry;
use self::carry::LONG_TAIL_BYTES;
use self::inflated::InflatedText;
pub use self::loan::Loan;
use self::position::Names;
pub use self::position::{Position, SliceFailure, SliceSummary};
use crate::batch::Batch;
use crate::builder::BatchBuilder;
pub use crate::compression::Codec;
use crate::error::Cause;
pub use crate::frames::whole_frames;
use crate::gzip::history::HISTORY_BYTES;
use crate::gzip::slice::{Limits, Piece, Slicer};
use crate::input::{Input, Scratch};
use crate::names::{Template, name_in};
use crate::parse::{Format, Limit, Parser};
use crate::slice_failure::{BEYOND_SLICE_BYTES, Failure};
use crate::window::{Text, Window};

/// Real compressors start a block at least every few hundred kilobytes, and slices are sized for 32 MiB of text or less.
const LIMITS: Limits = Limits { search_bytes: 4 << 20, text_bytes: 128 << 20 };

/// The outer error is this host's failure to read the file, and the inner one is a property of the file.
pub type SliceResult<T> = io::Result<Result<T, SliceFailure>>;

/// How a file's records are to be packed. It must be the same for all slices of the file.
#[derive(Clone, Copy)]
pub struct Packing {
    /// The lane's [`crate::Lane::batch_span`]. No chunk crosses a multiple of this offset in the text.
    pub batch_span: u64,
    /// The most text in a chunk, apart from the end of its last record.
    pub chunk_bytes: u64,
    /// Whether chunks get hashes of their reads' names.
    pub hashes_names: bool,
    /// Whether each first mate should be followed by its second. That needs `hashes_names`.
    pub is_interleaved: bool,
}

/// Consecutive records of one file.
#[derive(Clone)]
pub struct Chunk {
    /// The records' sequences. There is at least one.
    pub reads: Batch,
    /// A hash of each record's name, which is the same for two mates. Only two files of mates need those.
    pub name_hashes: Vec<u32>,
}

/// The memory for reading one slice at a time.
#[derive(Default)]
pub struct SliceReader {
    scratch: Scratch,
    slicer: Option<Slicer>,
    piece: Piece,
    inflated_from: Option<Traits>,
}

/// What has to be known of a compressed file to inflate and parse one of its slices.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Traits {
    size: u64,
    is_fastq: bool,
    has_long_lines: bool,
}

impl Traits {
    fn of(input: &Input) -> Self {
        Self { size: input.size(), is_fastq: input.format() == Format::Fastq, has_long_lines: input.has_long_lines() }
    }
}

impl Input {
    /// Whether it is a gzip file.
    pub fn is_gzip(&self) -> bool {
        self.codec() == Codec::Gzip
    }

    /// About the bytes of each of its frames, if it has several.
    pub fn frame_bytes(&self) -> Option<u64> {
        self.frame_size().map(|it| it.bytes)
    }

    /// Asks the operating system to start reading the slice for a range, and from now on no more than it is asked for.
    pub fn prefetch(&self, range: Range<u64>) {
        let own_frames =
            (self.codec() == Codec::Xz).then(|| self.xz_index()).flatten().map(|it| it.bytes_of(range.clone()));
        self.object().prefetch(own_frames.unwrap_or(range.start..range.end + BEYOND_SLICE_BYTES));
    }
}

impl SliceReader {
    /// Inflates the slice for a range of a compressed file's bytes, and keeps its text for [`Self::parse`].
    ///
    /// If the carry of all text `before` it is given, gzip takes less time, and the result includes that carry.
    pub fn inflate(&mut self, input: &Input, range: Range<u64>, before: Option<&Carry>) -> SliceResult<Carry> {
        let slicer = self.slicer.get_or_insert_with(|| Slicer::new(LIMITS));
        let (history, traits) = (before.map(Carry::history), Traits::of(input));
        let decoded = match input.is_gzip() {
            true => slicer
                .load(input.object(), range)
                .and_then(|()| slicer.inflate(history.as_ref(), traits.is_fastq, &mut self.piece)),
            false => slicer.decode_frames(input, range, history.as_ref(), &mut self.piece),
        };
        Ok(sort_failure(decoded)?.map(|()| self.finish_inflating(traits, before)))
    }

    fn finish_inflating(&mut self, traits: Traits, before: Option<&Carry>) -> Carry {
        self.inflated_from = Some(traits);
        let (slicer, text_bytes) = (self.slicer.as_ref().expect("it has inflated"), self.piece.end() - HISTORY_BYTES);
        let tail_bytes = if traits.has_long_lines { LONG_TAIL_BYTES } else { HISTORY_BYTES };
        let own = Carry::new(text_bytes as u64, slicer.tails(&self.piece, tail_bytes));
        before.map(|before| before.then(&own)).unwrap_or(own)
    }

    /// Packs the records of the slice for a range of a file's bytes. For a compressed file, the slice must just have been
    /// inflated, and `before` must be the carry of all text before it. For an uncompressed file `before` is `None`.
    pub fn parse(
        &mut self,
        input: &Input,
        range: Range<u64>,
        before: Option<&Carry>,
        packing: Packing,
    ) -> SliceResult<(SliceSummary, Vec<Chunk>)> {
        if let Some(before) = before {
            return self.parse_inflated(range.end, before, packing);
        }
        self.scratch.builder.clear();
        let mut slice = Packer::new(range.end, range.end, range.clone(), packing);
        let packed = input.parse_range(range, &mut self.scratch, |parser, builder| slice.pack(parser, builder));
        Packer::finish(packed.map(|()| Some(slice)))
    }

    /// The same for a compressed file, which this node need not see. The slice ends at this byte of it.
    pub fn parse_inflated(
        &mut self,
        end: u64,
        before: &Carry,
        packing: Packing,
    ) -> SliceResult<(SliceSummary, Vec<Chunk>)> {
        self.scratch.builder.clear();
        Packer::finish(self.pack_inflated(end, before, packing))
    }

    /// Returns `None` if the slice's last record may go on beyond its text.
    fn pack_inflated(&mut self, end: u64, before: &Carry, packing: Packing) -> Result<Option<Packer>, Cause> {
        let (text_start, text_bytes) = (before.text_bytes(), self.piece.end() - HISTORY_BYTES);
        let text_end = text_start + text_bytes as u64;
        let Traits { size, is_fastq, has_long_lines } = self.inflated_from.expect("the slice has been inflated");
        let format = if is_fastq { Format::Fastq } else { Format::Fasta };
        let overlap = match has_long_lines {
            // The search for a record begins one byte earlier.
            true => LONG_TAIL_BYTES as u64 - 1,
            // Small batches get a small overlap, so that tests can have many slices in a small file.
            false => packing.batch_span.clamp(1 << 10, HISTORY_BYTES as u64 / 2),
        };
        // Hosts disagree about the lines if one has failed to read the file's start.
        if overlap.min(text_start) >= (before.earlier_text().len() + HISTORY_BYTES) as u64 {
            return Ok(None);
        }
        let is_last = end == size;
        let range =
            text_start.saturating_sub(overlap)..if is_last { text_end } else { text_end.saturating_sub(overlap) };
        let mut slice = Packer::new(end, text_end, range.clone(), packing);
        slice.summary.seals.clone_from(&self.piece.seals);

        let slicer = self.slicer.as_ref().expect("the slice has been inflated");
        slice.summary.had_markers = slicer.markers().is_some();
        self.piece.lend_buffer(|piece, buffer| {
            let mut text = InflatedText::new(slicer, piece, buffer, before);
            let parser = if range.is_empty() {
                None
            } else if range.start == 0 {
                Some(Parser::from_start(Window::new(&mut text, 0, buffer))?)
            } else {
                let first = format.find_record(&mut Window::new(&mut text, range.start - 1, buffer), range.end)?;
                first.map(|first| Parser::from_record(Window::new(&mut text, first, buffer), format))
            };
            if let Some(mut parser) = parser {
                slice.pack(&mut parser, &mut self.scratch.builder)?;
                if !is_last && parser.is_at_end()? {
                    return Ok(None);
                }
            }
            slice.summary.checksums = Some(text.finish(buffer));
            Ok(Some(slice))
        })
    }
}

/// Tells this host's failures from those of the file.
fn sort_failure<T>(result: Result<T, Failure>) -> SliceResult<T> {
    match result {
        Ok(done) => Ok(Ok(done)),
        // The reader that takes over reports a file that has shrunk.
        Err(Failure::Unreadable(error)) if error.kind() != ErrorKind::UnexpectedEof => Err(error),
        Err(Failure::CutOff) => Ok(Err(SliceFailure::CutOff)),
        Err(_) => Ok(Err(SliceFailure::Unusual)),
    }
}

/// Collects the chunks and the summary of one slice.
struct Packer {
    range: Range<u64>,
    packing: Packing,
    summary: SliceSummary,
    chunks: Vec<Chunk>,
}

impl Packer {
    /// The slice ends at byte `file_end` of the file and at `text_end` of the text. Its records start within `range`.
    fn new(file_end: u64, text_end: u64, range: Range<u64>, packing: Packing) -> Self {
        let batches = range.end.div_ceil(packing.batch_span) - range.start.div_ceil(packing.batch_span);
        let summary = SliceSummary {
            file_end,
            text_end,
            parsed_to: range.end,
            spanned: None,
            records: 0,
            batch_starts: vec![0; batches as usize],
            checksums: None,
            seals: Vec::new(),
            names: None,
            had_markers: false,
        };
        Self { range, packing, summary, chunks: Vec::new() }
    }

    fn finish(packed: Result<Option<Self>, Cause>) -> SliceResult<(SliceSummary, Vec<Chunk>)> {
        match packed {
            Ok(Some(Self { summary, chunks, .. })) => Ok(Ok((summary, chunks))),
            Err(Cause::Unreadable(error)) => Err(error),
            Ok(None) | Err(_) => Ok(Err(SliceFailure::Unusual)),
        }
    }

    /// Packs the slice's records, given a parser at the first of them.
    fn pack(&mut self, parser: &mut Parser<impl Text>, builder: &mut BatchBuilder) -> Result<(), Cause> {
        let Packing { batch_span, chunk_bytes, hashes_names, is_interleaved } = self.packing;
        // Blank lines at the start of the text count as a part of its first record.
        let first = if self.range.start == 0 { 0 } else { parser.offset() };
        let (mut start, mut batch_starts) = (self.range.start, self.summary.batch_starts.iter_mut());
        while start < self.range.end {
            if start.is_multiple_of(batch_span) {
                *batch_starts.next().expect("there is one for each multiple") = self.summary.records;
            }
            start = (start + chunk_bytes).min((start + 1).next_multiple_of(batch_span)).min(self.range.end);
            let mut name_hashes = Vec::new();
            parser.pack(Limit::offset(start), builder, &mut |header| {
                if hashes_names {
                    name_hashes.push(Template::of(name_in(header)).hash() as u32);
                }
            })?;
            if builder.reads() > 0 {
                self.summary.records += builder.reads();
                self.chunks.push(Chunk { reads: builder.finish(false), name_hashes });
            }
        }
        if is_interleaved {
            let hashes = self.chunks.iter_mut().flat_map(|chunk| std::mem::take(&mut chunk.name_hashes));
            self.summary.names = Names::of(&Vec::from_iter(hashes));
        }
        self.summary.spanned = Some(first..parser.offset());
        Ok(())
    }
}
