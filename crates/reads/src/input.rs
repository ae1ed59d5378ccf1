//! An open regular file of reads. If it is uncompressed, any one of its batches can be made without the others.
//!
//! A batch other than the first has to find its first record from the look of the lines, and damage could mislead that
//! search. So the reader of each batch also checks the record that follows its last one. A well-formed record is
//! certain to be found by the search of the batch that it belongs to. It follows by induction that if every batch can
//! be made, the batches together have parsed each byte of the file once, exactly as one reader from the start would.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::alignments::Kind;
use crate::batch::Batch;
use crate::bgzf;
use crate::builder::BatchBuilder;
use crate::compression::{COMPRESSED_BUFFER_BYTES, Codec, Decompressed, ensure_may_be_empty};
use crate::direct::{AlignedBuffer, Direct, Reader};
use crate::error::{Cause, Damage, InputError};
use crate::frames::{FrameSize, Framing, xz};
use crate::object::{InOrder, Object};
use crate::parse::{Format, Limit, Parser};
use crate::read_ahead::{Mates, ReadAhead};
use crate::window::{Text, Window, sized_buffer};

/// The bytes at either end of a file that make its fingerprint. They also hold the last block of BGZF.
const FINGERPRINT_BYTES: u64 = 64 << 10;
/// The text from which a compression ratio is estimated.
const SAMPLE_BYTES: u64 = 8 << 20;
/// The number of bytes that are read where only a record or two are needed.
const SHORT_READ_BYTES: u64 = 4 << 10;
/// A line of this length within so much of the text's start marks long reads.
const LONG_LINE_BYTES: usize = 1 << 10;
const TELLING_TEXT_BYTES: usize = 16 << 10;
/// How far a compressed file is read ahead of its decompression.
const READ_AHEAD_BYTES: usize = 4 << 20;

/// An open regular file that starts like FASTQ, FASTA, BAM or CRAM.
#[derive(Debug)]
pub struct Input {
    name: String,
    object: Arc<Object>,
    direct: Direct,
    size: u64,
    fingerprint: u64,
    long_window_bytes: u64,
    container_bases: u64,
    codec: Codec,
    format: Format,
    is_wrapped: bool,
    /// If it has this, the fields about its text mean nothing.
    kind: Option<Kind>,
    frame_size: OnceLock<Option<FrameSize>>,
    xz_index: OnceLock<Option<xz::Index>>,
    has_long_lines: OnceLock<bool>,
}

/// Memory that one thread reuses from batch to batch.
#[derive(Default)]
pub struct Scratch {
    aligned_buffer: AlignedBuffer,
    buffer: Vec<u8>,
    pub(crate) builder: BatchBuilder,
}

impl Input {
    /// Opens a file and looks at both its ends. Refuses a pipe, without opening it.
    pub fn open(path: impl AsRef<Path>) -> Result<Self, InputError> {
        let name = path.as_ref().display().to_string();
        Self::over(&name, Object::open(path.as_ref()).map_err(|error| Cause::from(error).in_file(&name))?)
    }

    /// Does the same for an open object, which errors will call `name`.
    pub fn over(name: &str, object: Object) -> Result<Self, InputError> {
        Self::head_of(&object)
            .and_then(|head| Self::inspect(object.into(), head, name.to_owned()))
            .map_err(|cause| cause.in_file(name))
    }

    /// Opens a file if it is sound BAM or CRAM. It fails only if a failing disk leaves that open.
    pub fn open_alignments(path: impl AsRef<Path>) -> Result<Option<Self>, InputError> {
        match Self::open_if(path.as_ref(), |head| Kind::detect(head).is_some()) {
            Err(error) if error.is_disk_failure() => Err(error),
            opened => Ok(opened.ok().flatten()),
        }
    }

    /// The [`Self::long_window_bytes`] of a file, or 0 if it cannot be opened.
    pub fn long_window_bytes_at(path: &Path) -> u64 {
        let has_any = |head: &[u8]| Kind::detect(head).is_some() || crate::compression::long_window_of(head) > 0;
        Self::open_if(path, has_any).ok().flatten().map_or(0, |it| it.long_window_bytes)
    }

    /// Opens a file only if its head is wanted, and else spares the look at its records.
    fn open_if(path: &Path, is_wanted: impl Fn(&[u8]) -> bool) -> Result<Option<Self>, InputError> {
        let name = path.display().to_string();
        let open = || {
            let object = Object::open(path)?;
            let head = Self::head_of(&object)?;
            is_wanted(&head).then(|| Self::inspect(object.into(), head, name.clone())).transpose()
        };
        open().map_err(|cause| cause.in_file(&name))
    }

    fn head_of(object: &Object) -> Result<Vec<u8>, Cause> {
        let mut head = vec![0; object.size().min(FINGERPRINT_BYTES) as usize];
        object.read_exact_at(&mut head, 0)?;
        Ok(head)
    }

    fn inspect(object: Arc<Object>, mut sample: Vec<u8>, name: String) -> Result<Self, Cause> {
        let size = object.size();
        let (codec, head_hash) = (Codec::detect(&sample), xxh3_64_with_seed(&sample, size));
        let (long_window_bytes, kind) = (crate::compression::long_window_of(&sample), Kind::detect(&sample));
        if size > FINGERPRINT_BYTES {
            object.read_exact_at(&mut sample, size - FINGERPRINT_BYTES)?;
        }
        let fingerprint = xxh3_64_with_seed(&sample, head_hash);
        let (direct, container_bases, is_wrapped, frame_size, xz_index, has_long_lines) = Default::default();
        let format = Format::Fastq;
        let input = Self {
            name,
            object,
            direct,
            size,
            fingerprint,
            long_window_bytes,
            container_bases,
            codec,
            format,
            is_wrapped,
            kind,
            frame_size,
            xz_index,
            has_long_lines,
        };
        if let Some(alignments) = kind {
            let [long_window_bytes, container_bases] = alignments.inspect(&input.object, &sample)?;
            return Ok(Self { long_window_bytes, container_bases, ..input });
        } else if size == 0 {
            ensure_may_be_empty(&input.name)?;
        } else if codec == Codec::Gzip && bgzf::is_cut(&sample) {
            return Err(Cause::UnclosedBgzf);
        }
        let tail = (codec == Codec::Plain && !sample.ends_with(b"\n")).then(|| sample.clone());
        let text = Decompressed::new(InOrder::new(input.object()))?;
        let parser = Parser::from_start(Window::new(text, 0, sized_buffer(&mut sample, size.min(SHORT_READ_BYTES))))?;
        let (format, is_wrapped) = (parser.format(), parser.begins_wrapped()?);
        if let Some(tail) = tail.filter(|_| format == Format::Fasta)
            && let Err(cause @ Cause::Text { damage: Damage::ShorterThanOthers, .. }) = parse_fasta_tail(&tail, size)
        {
            return Err(cause);
        }
        Ok(Self { format, is_wrapped, ..input })
    }

    /// Its bytes on disk when it was opened.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// A hash of its size and of 64 KiB at either end. A change confined to the middle goes unnoticed.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    /// What its decoder needs if its first frame was compressed with a long window, as by `zstd --long`, and otherwise 0.
    /// BAM and CRAM need some for the reads that wait for their mates, and for the reference.
    pub fn long_window_bytes(&self) -> u64 {
        self.long_window_bytes
    }

    /// About the most bases in one container, if it is CRAM, and otherwise 0. Those all go into one batch.
    pub fn container_bases(&self) -> u64 {
        self.container_bases
    }

    /// Its bytes from the start.
    pub(crate) fn buffered(&self) -> impl BufRead + Send {
        BufReader::with_capacity(COMPRESSED_BUFFER_BYTES, InOrder::new(self.object()))
    }

    /// Fails if it is FASTQ.
    pub fn ensure_fasta(&self) -> Result<(), InputError> {
        let is_fastq = self.format == Format::Fastq && self.estimated_text_bytes() > 0;
        if is_fastq { Err(Cause::NotFasta.in_file(&self.name)) } else { Ok(()) }
    }

    /// Whether it is compressed.
    pub fn is_compressed(&self) -> bool {
        self.codec != Codec::Plain || self.has_alignments()
    }

    /// Whether it is BAM or CRAM, which [`crate::alignments`] reads.
    pub fn has_alignments(&self) -> bool {
        self.kind.is_some()
    }

    /// Whether it is CRAM.
    pub fn is_cram(&self) -> bool {
        self.kind == Some(Kind::Cram)
    }

    pub(crate) fn kind(&self) -> Option<Kind> {
        self.kind
    }

    /// Whether it is a text that can be read in [slices](crate::slices).
    pub fn is_divisible(&self) -> bool {
        !self.is_wrapped && !self.has_alignments() && (!self.codec.has_frames() || self.frame_size().is_some())
    }

    /// See [`FrameSize::of`]. The first call may read some megabytes.
    pub(crate) fn frame_size(&self) -> Option<FrameSize> {
        *self.frame_size.get_or_init(|| FrameSize::of(&self.object, self.framing()?))
    }

    /// Whether its text begins with long reads. Damage is left to the reading of the batches.
    pub(crate) fn has_long_lines(&self) -> bool {
        let start = || {
            let (text, mut buffer) = (Decompressed::new(InOrder::new(self.object()))?, vec![0; TELLING_TEXT_BYTES]);
            Window::new(text, 0, &mut buffer).take(TELLING_TEXT_BYTES)
        };
        let has_any = |text: Vec<u8>| text.split(|&it| it == b'\n').any(|line| line.len() > LONG_LINE_BYTES);
        *self.has_long_lines.get_or_init(|| start().is_ok_and(has_any))
    }

    pub(crate) fn framing(&self) -> Option<Framing<'_>> {
        match self.codec {
            _ if self.long_window_bytes > 0 => None,
            Codec::Bzip2 => Some(Framing::Bzip2),
            Codec::Xz => self.xz_index().map(Framing::Xz),
            Codec::Zstd => Some(Framing::Zstd),
            Codec::Plain | Codec::Gzip => None,
        }
    }

    pub(crate) fn xz_index(&self) -> Option<&xz::Index> {
        self.xz_index.get_or_init(|| xz::Index::of(&self.object)).as_ref()
    }

    /// The number of its batches, if it is plain and divisible. Only then can they be made one by one.
    pub fn batches(&self, batch_bytes: u64) -> Option<u64> {
        (self.codec == Codec::Plain && self.is_divisible()).then(|| self.size.div_ceil(batch_bytes).max(1))
    }

    /// The size of its text: exact if it is plain or small, otherwise judged by decompressing the first 8 MiB.
    pub fn estimated_text_bytes(&self) -> u64 {
        if let Some(kind) = self.kind {
            return self.size * kind.text_per_byte();
        } else if self.codec == Codec::Plain {
            return self.size;
        }
        let (mut stream, mut buffer, mut text_bytes) = (InOrder::new(self.object()), Vec::new(), 0);
        let buffer = sized_buffer(&mut buffer, self.size);
        // Damage only cuts the sample short here. Reading the batches will report it.
        if let Ok(mut text) = Decompressed::new(&mut stream) {
            while text_bytes < SAMPLE_BYTES
                && let Ok(count @ 1..) = text.read(text_bytes, buffer)
            {
                text_bytes += count as u64;
            }
        }
        (u128::from(text_bytes) * u128::from(self.size) / u128::from(stream.offset.max(1))) as u64
    }

    /// Makes one batch. Panics unless `ordinal` is less than [`Self::batches`].
    pub fn read_batch(&self, ordinal: u64, batch_bytes: u64, scratch: &mut Scratch) -> Result<Batch, InputError> {
        let batches = self.batches(batch_bytes).expect("only a plain file is read batch by batch");
        assert!(ordinal < batches, "{} has no batch {ordinal}", self.name);
        let start = ordinal * batch_bytes;
        scratch.builder.clear();
        self.pack(start..start + batch_bytes, scratch).map_err(|cause| cause.in_file(&self.name))?;
        Ok(scratch.builder.finish(ordinal + 1 == batches))
    }

    /// Packs the records that start in a range of the file.
    fn pack(&self, range: Range<u64>, scratch: &mut Scratch) -> Result<(), Cause> {
        self.parse_range(range.clone(), scratch, |parser, builder| {
            parser.pack(Limit::offset(range.end), builder, &mut |_| ())?;
            // FASTA needs no such check: the parser has stopped at a line that starts with `>`, which the next batch's
            // search cannot miss.
            if self.format == Format::Fastq && !parser.is_at_end()? {
                parser.record(&mut ())?;
            }
            Ok(())
        })
    }

    /// Calls `parse` with a parser at the first record that starts in a range of the file, unless there is none.
    pub(crate) fn parse_range(
        &self,
        range: Range<u64>,
        scratch: &mut Scratch,
        parse: impl FnOnce(&mut Parser<Section>, &mut BatchBuilder) -> Result<(), Cause>,
    ) -> Result<(), Cause> {
        self.object.announce(range.start.saturating_sub(1)..range.end + SHORT_READ_BYTES);
        let in_file = range.start..range.end.min(self.size);
        let mut direct = self.object.file().and_then(|it| self.direct.reader(it, in_file, &mut scratch.aligned_buffer));
        let buffer = sized_buffer(&mut scratch.buffer, self.size.min(range.end - range.start));
        let mut parser = if range.start == 0 {
            Parser::from_start(Window::new(self.section(range.end, direct.as_mut()), 0, buffer))?
        } else {
            let mut window = Window::new(self.section(range.start, direct.as_mut()), range.start - 1, buffer);
            let Some(first) = self.format.find_record(&mut window, range.end)? else { return Ok(()) };
            Parser::from_record(Window::new(self.section(range.end, direct.as_mut()), first, buffer), self.format)
        };
        parse(&mut parser, &mut scratch.builder)
    }

    fn section<'a, 'b>(&'a self, wanted_end: u64, direct: Option<&'a mut Reader<'b>>) -> Section<'a, 'b> {
        Section { input: self, wanted_end, direct }
    }

    /// Reads the file from its start on a thread of its own, with direct I/O where that is faster.
    pub(crate) fn read_ahead(&self) -> ReadAhead {
        let (object, (offset, direct, aligned_buffer)) = (self.object.clone(), Default::default());
        let whole = WholeFile { object, offset, direct, aligned_buffer };
        ReadAhead::start(move || Ok(whole), READ_AHEAD_BYTES, Mates::new(std::time::Duration::MAX))
    }

    pub(crate) fn name(&self) -> &str {
        &self.name
    }

    pub(crate) fn object(&self) -> &Object {
        &self.object
    }

    pub(crate) fn format(&self) -> Format {
        self.format
    }

    /// How it is compressed. That of BAM and CRAM means nothing.
    pub fn codec(&self) -> Codec {
        self.codec
    }
}

/// Parses the records in the last bytes of a plain file of this size. Its last batch may have too few to show a cut.
fn parse_fasta_tail(tail: &[u8], size: u64) -> Result<(), Cause> {
    let (text, mut buffer) = (Decompressed::Plain(Box::new(tail)), Vec::new());
    let mut window = Window::new(text, size - tail.len() as u64, sized_buffer(&mut buffer, SHORT_READ_BYTES));
    if Format::Fasta.find_record(&mut window, size)?.is_some() {
        let mut parser = Parser::from_record(window, Format::Fasta);
        while !parser.is_at_end()? {
            parser.record(&mut ())?;
        }
    }
    Ok(())
}

/// A plain file's text, of which little is expected to be needed beyond `wanted_end`.
pub(crate) struct Section<'a, 'b> {
    input: &'a Input,
    wanted_end: u64,
    direct: Option<&'a mut Reader<'b>>,
}

impl Text for Section<'_, '_> {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        // Each read gets smaller as it nears the wanted end, and larger again if a long record runs past that.
        let useful = self.wanted_end.abs_diff(offset) + SHORT_READ_BYTES;
        let count = useful.min(self.input.size - offset).min(buffer.len() as u64) as usize;
        if let Some(bytes) = self.direct.as_mut().filter(|_| count > 0).and_then(|direct| direct.read(offset)) {
            let count = count.min(bytes.len());
            buffer[..count].copy_from_slice(&bytes[..count]);
            return Ok(count);
        }
        match self.input.object.read_exact_at(&mut buffer[..count], offset) {
            Ok(()) => Ok(count),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Err(Cause::Shrank(offset + count as u64)),
            Err(error) => Err(error.into()),
        }
    }
}

/// A file that one thread reads from its start to its end.
struct WholeFile {
    object: Arc<Object>,
    offset: u64,
    direct: Direct,
    aligned_buffer: AlignedBuffer,
}

impl Read for WholeFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let rest = self.offset..self.object.size();
        let mut direct = self.object.file().and_then(|it| self.direct.continued(it, rest, &mut self.aligned_buffer));
        let count = match direct.as_mut().and_then(|direct| direct.read(self.offset)) {
            Some(mut bytes) => bytes.read(buffer)?,
            None => InOrder::from(&*self.object, self.offset).read(buffer)?,
        };
        self.offset += count as u64;
        Ok(count)
    }
}
