//! Reads BAM and CRAM, in any order of the records, into batches.
//!
//! Only primary records count, each turned back to the strand on which it was sequenced. The file's bytes are cut into
//! *spans*, which any thread on any host can decode alone. Batch `i` holds the pairs whose mates both start in span `i`, or, if
//! most reads there were not sequenced in pairs, those reads. All other reads are *leftovers*. In a file that is sorted by
//! position they are the few whose mates lie far away.
//!
//! Leftovers are then divided by a hash of their names into *groups*, whose number follows from their total size. Each
//! group gives two more batches: one of the pairs that meet in it, and one of the reads that are still single.
//!
//! So batches depend only on the file and on the batch size. [`Alignments::for_each_batch`] makes them in one process, and
//! the crate `thresh-slices` on a team.
//!
//! A span finds its first record by the look of the bytes. The reader of each span repeats that search for the next one, and
//! fails unless it leads to where its own last record ends. So no record is skipped or read twice.

mod bam;
mod container;
mod cram;
mod dictionary;
mod genome;
mod leftover;
mod leftovers;
mod records;
mod reference;

use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

use self::bam::Bam;
use self::cram::Cram;
pub use self::cram::is_decoding;
pub use self::leftovers::{Groups, Leftovers};
use self::records::Records;
pub use self::reference::set_cram_reference;
use crate::batch::Batch;
use crate::compression::{COMPRESSED_BUFFER_BYTES, Raw, RawError};
use crate::error::{AlignmentError, Cause, InputError, MateError};
use crate::input::Input;
use crate::interleaved::are_too_few;
use crate::object::Object;
use crate::workers::{deliver_all_but_last, share};

/// The reads of a file are estimated from so many places. That decides its spans, so saved batches depend on these.
const SAMPLED_PLACES: u64 = 8;
const SAMPLED_BYTES: u64 = 128 << 10;

/// A format of alignments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Bam,
    Cram,
}

impl Kind {
    /// Tells the format from the first 64 KiB of a file.
    pub fn detect(head: &[u8]) -> Option<Self> {
        if head.starts_with(b"CRAM") { Some(Self::Cram) } else { bam::is_bam(head).then_some(Self::Bam) }
    }

    /// Fails unless a file is whole, given its last bytes. Gives the memory that reading it needs besides that of the threads, and
    /// its [`Input::container_bases`].
    pub fn inspect(self, file: &Object, tail: &[u8]) -> Result<[u64; 2], Cause> {
        let (decoder_bytes, container_bases, end_mark) = match self {
            Self::Bam => (0, 0, bam::END_MARK),
            Self::Cram => {
                let cram = Cram::open(file).map_err(|error| self.explain(error, 0))?;
                (cram.needed_bytes(), cram.container_bases(), cram::END_MARK)
            }
        };
        if !tail.ends_with(end_mark) {
            return Err(AlignmentError::CutShort(self.name()).into());
        }
        Ok([leftovers::MEMORY_BYTES + decoder_bytes, container_bases])
    }

    /// The bytes of FASTQ that one byte usually stands for. A span is smaller still if its file is compressed better.
    pub fn text_per_byte(self) -> u64 {
        match self {
            Self::Bam => 8,
            Self::Cram => 16,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::Bam => "BAM",
            Self::Cram => "CRAM",
        }
    }

    /// Tells what a decoder's error is due to. It was at work from `offset` of the file on.
    fn explain(self, error: io::Error, offset: u64) -> Cause {
        match error.downcast().map_err(io::Error::downcast) {
            Ok(RawError(error)) => Cause::Unreadable(error),
            Err(Ok(cause)) => cause,
            Err(Err(error)) if thresh_files::is_disk_failure(&error) => Cause::Unreadable(error),
            Err(Err(error)) => {
                AlignmentError::Damaged { format: self.name(), offset, detail: error.to_string() }.into()
            }
        }
    }
}

enum Decoder {
    Bam(Bam),
    Cram(Box<Cram>),
}

impl Decoder {
    fn open(input: &Input) -> Result<Self, InputError> {
        let decoder = match kind_of(input) {
            Kind::Bam => Bam::open(input.object()).map(Decoder::Bam),
            Kind::Cram => Cram::open(input.object()).map(|cram| Decoder::Cram(cram.into())),
        };
        decoder.map_err(|error| explain(input, error, 0))
    }

    /// The offset of the block or the container with the first record.
    fn start(&self) -> u64 {
        match self {
            Self::Bam(bam) => bam.start(),
            Self::Cram(cram) => cram.start(),
        }
    }

    fn estimate(&self, input: &Input) -> Result<[u64; 2], InputError> {
        let (size, file) = (input.size(), input.object());
        let (step, mut sums) = (size.div_ceil(SAMPLED_PLACES), [0; 3]);
        for start in (0..size).step_by(step as usize) {
            let found = match self {
                Self::Bam(bam) => bam.count(file, start..size.min(start + step.min(SAMPLED_BYTES))),
                Self::Cram(cram) => cram.count(file, start),
            };
            let found = found.map_err(|error| explain(input, error, start))?;
            sums.iter_mut().zip(found).for_each(|(sum, more)| *sum += more);
        }
        let [reads, bases, bytes] = sums;
        Ok([reads, bases].map(|sum| (u128::from(sum) * u128::from(size) / u128::from(bytes.max(1))) as u64))
    }
}

fn kind_of(input: &Input) -> Kind {
    input.kind().expect("the file has alignments")
}

fn explain(input: &Input, error: io::Error, offset: u64) -> InputError {
    kind_of(input).explain(error, offset).in_file(input.name())
}

/// Estimates the reads and the bases of a file for which [`Input::has_alignments`] holds. That needs no reference.
pub fn estimate(input: &Input) -> Result<[u64; 2], InputError> {
    Decoder::open(input)?.estimate(input)
}

/// A digest of the bytes after the header, which copies of the file share. It is `None` if there are no records.
pub(crate) fn digest_of_start(input: &Input) -> Result<Option<u64>, InputError> {
    let start = Decoder::open(input)?.start();
    let mut bytes = Vec::new();
    let read = Positioned::new(input.object(), start).take(SAMPLED_BYTES).read_to_end(&mut bytes);
    read.map_err(|error| explain(input, error, start))?;
    Ok((bytes.len() > cram::END_MARK.len()).then(|| xxh3_64(&bytes)))
}

/// An open file of BAM or CRAM. All threads of a process should share one, since it holds the reference.
pub struct Alignments<'a> {
    input: &'a Input,
    decoder: Decoder,
    batch_bytes: u64,
    span_bytes: u64,
    is_interleaved: bool,
    /// See [`Self::neighbours`].
    neighbours: [AtomicU64; 2],
}

impl<'a> Alignments<'a> {
    /// Opens a file for which [`Input::has_alignments`] holds.
    ///
    /// A reference without an index is read through now, and `on_progress` is called often meanwhile. If that gives `false`, the reading ends.
    pub fn open(input: &'a Input, batch_bytes: u64, on_progress: &dyn Fn() -> bool) -> Result<Self, InputError> {
        let decoder = Decoder::open(input)?;
        let [_, bases] = decoder.estimate(input)?;
        // About half of FASTQ is bases.
        let as_fastq = u128::from(batch_bytes) * u128::from(input.size()) / u128::from(2 * bases.max(1));
        let span_bytes = as_fastq.clamp(1, batch_bytes.div_ceil(kind_of(input).text_per_byte()).into()) as u64;
        if let Decoder::Cram(cram) = &decoder {
            cram.open_reference(on_progress).map_err(|error| explain(input, error, 0))?;
        }
        Ok(Self { input, decoder, batch_bytes, span_bytes, is_interleaved: false, neighbours: Default::default() })
    }

    /// Says whether the user has given the file as one in which each first mate is followed by its second.
    pub fn interleaved(self, is_interleaved: bool) -> Self {
        Self { is_interleaved, ..self }
    }

    /// If it is interleaved, the reads with mates and those without, in the spans that have been read. See [`ensure_pairs`].
    pub fn neighbours(&self) -> [u64; 2] {
        self.neighbours.each_ref().map(|count| count.load(Relaxed))
    }

    /// The number of its spans.
    pub fn spans(&self) -> u64 {
        self.input.size().div_ceil(self.span_bytes)
    }

    /// The bytes of the file that are a span.
    pub fn range(&self, span: u64) -> Range<u64> {
        span * self.span_bytes..self.input.size().min((span + 1) * self.span_bytes)
    }

    /// Makes the batch of a span, and adds its other reads to `leftovers`.
    pub fn read_span(&self, span: u64, leftovers: &Mutex<Leftovers>) -> Result<Batch, InputError> {
        let (range, mut records) = (self.range(span), Records::default());
        let read = match &self.decoder {
            Decoder::Bam(bam) => bam.read(self.input.object(), range.clone(), &mut records),
            Decoder::Cram(cram) => cram.read(self.input.object(), range.clone(), &mut records),
        };
        let in_file = |cause: Cause| cause.in_file(self.input.name());
        read.map_err(|error| explain(self.input, error, range.start))?;
        if self.is_interleaved {
            for (count, more) in self.neighbours.iter().zip(records.pair_neighbours(span)) {
                count.fetch_add(more, Relaxed);
            }
        }
        let (batch, rest) = records.into_span();
        if self.is_interleaved && range.contains(&self.decoder.start()) {
            batch.ensure_no_index().map_err(|error| in_file(Cause::Mates(error)))?;
        }
        leftovers.lock().add(&rest).map_err(|error| in_file(Cause::Scratch(error)))?;
        Ok(batch)
    }

    /// Does the work of [`Lane::for_each_batch`](crate::Lane::for_each_batch).
    pub(crate) fn for_each_batch<E: From<InputError> + Send>(
        &self,
        threads: usize,
        deliver: impl Fn(u64, Batch) -> Result<(), E> + Sync,
    ) -> Result<u64, E> {
        let (next, leftovers) = (AtomicU64::new(0), Mutex::default());
        let of_span = |(): &mut ()| match next.fetch_add(1, Relaxed) {
            span if span < self.spans() => Ok(Some((span, self.read_span(span, &leftovers)?))),
            _ => Ok(None),
        };
        deliver_all_but_last(threads, of_span, &deliver)?;
        ensure_pairs(self.input.name(), self.neighbours())?;

        let (leftovers, name) = (leftovers.into_inner(), self.input.name());
        let groups = Groups::new(self.spans(), leftovers.bytes(), self.batch_bytes);
        let (remaining, orphans) = (Mutex::new((0..groups.count(), leftovers)), AtomicU64::new(0));
        let of_group = |singles: &mut Option<_>| {
            if singles.is_some() {
                return Ok(singles.take());
            }
            let mut remaining = remaining.lock();
            let Some(group) = remaining.0.next() else { return Ok(None) };
            let reads = remaining.1.take(groups, group).map_err(|error| Cause::Scratch(error).in_file(name))?;
            drop(remaining);
            let [pairs, rest] = groups.batches(group, &[reads], &orphans);
            *singles = Some(rest);
            Ok(Some(pairs))
        };
        share(threads, of_group, deliver).inspect(|_| warn_of_orphans(name, orphans.load(Relaxed)))
    }
}

/// Refuses a file that was given as interleaved and is not, given the [neighbours](Alignments::neighbours) of all its spans.
pub fn ensure_pairs(file: &str, [paired, orphans]: [u64; 2]) -> Result<(), InputError> {
    if are_too_few(paired, paired + orphans) { Err(Cause::Mates(MateError::TooFewPairs).in_file(file)) } else { Ok(()) }
}

/// Tells the user that a file has so many reads whose mates it lacks, as the parts of a file that was split have.
pub fn warn_of_orphans(file: &str, orphans: u64) {
    if orphans > 0 {
        tracing::warn!(
            "{orphans} reads in {file} have no mate there, or several, and are taken as single reads; if their mates are in other files, \
             join all with `samtools merge`"
        );
    }
}

/// Reads a file from some offset on, without moving the cursor that its other readers share. Its errors are [`RawError`]s.
struct Positioned<F> {
    file: F,
    offset: u64,
}

impl<F: std::borrow::Borrow<Object>> Positioned<F> {
    fn new(file: F, offset: u64) -> Self {
        Self { file, offset }
    }

    fn buffered(file: F, offset: u64) -> BufReader<Self> {
        BufReader::with_capacity(COMPRESSED_BUFFER_BYTES, Self::new(file, offset))
    }
}

impl<F: std::borrow::Borrow<Object>> Read for Positioned<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = Raw::call(|| self.file.borrow().read_at(buffer, self.offset))?;
        self.offset += count as u64;
        Ok(count)
    }
}

impl<F> Seek for Positioned<F> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(step) => self.offset.saturating_add_signed(step),
            SeekFrom::End(_) => return Err(io::ErrorKind::Unsupported.into()),
        };
        Ok(self.offset)
    }
}

/// Returns the first offset in a range of a file at which `is_start` holds. It is given the next `reach` bytes at least, unless
/// the file ends.
fn search(
    file: &Object,
    range: Range<u64>,
    reach: u64,
    mut is_start: impl FnMut(u64, &[u8]) -> io::Result<bool>,
) -> io::Result<Option<u64>> {
    const STEP_BYTES: u64 = 64 << 10;
    let mut bytes = Vec::with_capacity((STEP_BYTES + reach) as usize);
    for start in range.clone().step_by(STEP_BYTES as usize) {
        bytes.clear();
        let step = STEP_BYTES.min(range.end - start);
        Positioned::new(file, start).take(step + reach).read_to_end(&mut bytes)?;
        for at in 0..bytes.len().min(step as usize) {
            if is_start(start + at as u64, &bytes[at..])? {
                return Ok(Some(start + at as u64));
            }
        }
        if bytes.is_empty() {
            break;
        }
    }
    Ok(None)
}

/// The error for a span whose search does not lead to where the span before it has ended.
fn misfit() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "its records do not follow each other as they should")
}
