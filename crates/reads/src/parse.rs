//! The grammar of FASTQ and FASTA.
//!
//! A FASTQ record is four lines: `@name`, letters, `+anything`, and a quality score for each letter. A FASTA record
//! is `>name` and any number of lines of letters. Blank lines may stand between records. A letter is one of the
//! alphabet or of `.-*?`. No line may hold a zero byte, since those are the holes of an unfinished download. Lines end in
//! LF or CR LF. A FASTA header may hold no other CR, or a file with CR alone would pass for one empty read.

use xxhash_rust::xxh3::Xxh3Default;

use crate::builder::BatchBuilder;
use crate::error::{Cause, Damage, Place};
use crate::limits;
use crate::names::{MAX_HEADER_BYTES, name_in};
use crate::pack::is_letter;
use crate::quality::{SCORES_SEARCHED, low_quality_tail};
use crate::window::{Text, Then, Window};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Fastq,
    Fasta,
}

impl Format {
    /// Detects the format from the first line that is not blank, and leaves the window at that line. An empty text
    /// counts as FASTQ.
    pub fn detect(window: &mut Window<impl Text>) -> Result<Self, Cause> {
        if window.peek(4)?.starts_with(b"BAM\x01") {
            return Err(Cause::Unsupported { format: "BAM", command: "samtools fastq" });
        }
        match window.skip_blank_lines()? {
            None | Some(b'@') => Ok(Self::Fastq),
            Some(b'>') => Ok(Self::Fasta),
            Some(byte) => Err(Cause::Text {
                place: Place { offset: window.offset(), number: Some(1), name: String::new() },
                damage: Damage::UnknownFormat(byte),
            }),
        }
    }

    /// The offset of the first record that starts after the window's position and before `limit`.
    ///
    /// In FASTA, that is the next line with a `>`. In FASTQ a line of qualities may start with `@` too, so we want
    /// three lines that start with `@`, with something else, and with `+`. Every well-formed record passes. Between
    /// two of them nothing else does: only qualities start with `@`, and they are followed by blank lines and an `@`.
    pub fn find_record(self, window: &mut Window<impl Text>, limit: u64) -> Result<Option<u64>, Cause> {
        // The offsets of the two lines before this one, for those that start with `@` and lie before `limit`.
        let mut headers = [None, None];
        loop {
            window.skip_line(if headers == [None, None] { limit } else { u64::MAX })?;
            let offset = window.offset();
            if offset >= limit && headers == [None, None] {
                return Ok(None);
            }
            match (self, window.peek(1)?.first(), headers) {
                (_, None, _) => return Ok(None),
                (Self::Fasta, Some(b'>'), _) => return Ok(Some(offset)),
                (Self::Fastq, Some(b'+'), [Some(header), _]) => return Ok(Some(header)),
                (Self::Fastq, Some(b'@'), _) => headers = [None, (offset < limit).then_some(offset)],
                _ => headers = [headers[1], None],
            }
        }
    }
}

/// Takes the letters of a record, piece by piece.
pub trait Sink {
    fn take(&mut self, letters: &[u8]) -> Result<(), Damage>;
}

impl Sink for BatchBuilder {
    #[inline]
    fn take(&mut self, letters: &[u8]) -> Result<(), Damage> {
        let most = limits::batch_letters();
        if self.bases() + letters.len() > most {
            return Err(Damage::TooLong { most });
        }
        if self.extend(letters) { Ok(()) } else { check_letters(letters) }
    }
}

impl Sink for Vec<u8> {
    fn take(&mut self, letters: &[u8]) -> Result<(), Damage> {
        self.extend_from_slice(letters);
        check_letters(letters)
    }
}

impl Sink for Xxh3Default {
    fn take(&mut self, letters: &[u8]) -> Result<(), Damage> {
        self.update(letters);
        check_letters(letters)
    }
}

/// Checks letters and drops them.
impl Sink for () {
    fn take(&mut self, letters: &[u8]) -> Result<(), Damage> {
        check_letters(letters)
    }
}

fn check_letters(letters: &[u8]) -> Result<(), Damage> {
    // This loop has no branch, so it is vectorised.
    if letters.iter().fold(true, |all, byte| all & byte.is_ascii_alphabetic()) {
        return Ok(());
    }
    letters.iter().find(|byte| !is_letter(byte)).map_or(Ok(()), |&byte| Err(Damage::NotALetter(byte)))
}

/// Where packing stops.
#[derive(Clone, Copy)]
pub struct Limit {
    offset: u64,
    reads: u64,
}

impl Limit {
    /// Stops before the first record that starts at or after this offset of the text.
    pub fn offset(offset: u64) -> Self {
        Self { offset, reads: u64::MAX }
    }

    /// Stops when the builder holds this many reads.
    pub fn reads(reads: u64) -> Self {
        Self { offset: u64::MAX, reads }
    }
}

/// Reads records. Between calls, its window is at the start of one or at the end of the text.
pub struct Parser<'a, T> {
    window: Window<'a, T>,
    format: Format,
    /// The header line of the current record.
    header: Vec<u8>,
    /// The last [`SCORES_SEARCHED`] qualities of the current record. FASTA has none.
    qualities: Vec<u8>,
    record_offset: u64,
    /// The records before the current one, if the parser has seen them all.
    records_before: Option<u64>,
    /// Whether [`Self::fasta_letters`] has stopped in the middle of a line.
    is_within_line: bool,
}

impl<'a, T: Text> Parser<'a, T> {
    /// Makes a parser for a window that is at the start of its text.
    pub fn from_start(mut window: Window<'a, T>) -> Result<Self, Cause> {
        let format = Format::detect(&mut window)?;
        Ok(Self { records_before: Some(0), ..Self::from_record(window, format) })
    }

    /// Makes a parser for a window that is at the start of a record in the middle of its text.
    pub fn from_record(window: Window<'a, T>, format: Format) -> Self {
        let (header, qualities) = Default::default();
        Self { window, format, header, qualities, record_offset: 0, records_before: None, is_within_line: false }
    }

    pub fn format(&self) -> Format {
        self.format
    }

    pub fn offset(&self) -> u64 {
        self.window.offset()
    }

    pub fn is_at_end(&mut self) -> Result<bool, Cause> {
        Ok(self.window.peek(1)?.is_empty())
    }

    /// The first word in the header of the record that [`Self::record`] last read.
    pub fn name(&self) -> &[u8] {
        name_in(self.header.get(1..).unwrap_or_default())
    }

    /// Packs records until `limit` is reached or the text ends. Passes each one's header line, without its `@` or `>`,
    /// to `on_header`.
    pub fn pack(
        &mut self,
        limit: Limit,
        builder: &mut BatchBuilder,
        on_header: &mut impl FnMut(&[u8]),
    ) -> Result<(), Cause> {
        while self.offset() < limit.offset && builder.reads() < limit.reads && !self.is_at_end()? {
            self.record(builder)?;
            builder.end_read(low_quality_tail(&self.qualities));
            on_header(self.header.get(1..).unwrap_or_default());
            #[cfg(target_arch = "x86_64")]
            self.pack_quickly(limit, builder, on_header)?;
        }
        Ok(())
    }

    /// Packs as many records as the fast path will take.
    #[cfg(target_arch = "x86_64")]
    fn pack_quickly(
        &mut self,
        limit: Limit,
        builder: &mut BatchBuilder,
        on_header: &mut impl FnMut(&[u8]),
    ) -> Result<(), Cause> {
        let (bytes, reads_before) = (limit.offset.saturating_sub(self.offset()) as usize, builder.reads());
        let text = self.window.peek(0)?;
        let fits = builder.bases() + text.len() <= limits::batch_letters();
        if self.format == Format::Fastq && fits && crate::pack::avx2::is_available() {
            // SAFETY: the CPU has the features that the function is compiled for.
            let taken = unsafe { crate::fast_path::pack_records(text, bytes, limit.reads, builder, on_header) };
            self.window.consume(taken);
            self.count_records(builder.reads() - reads_before);
        }
        Ok(())
    }

    /// Reads one record, and the blank lines after it.
    pub fn record(&mut self, sink: &mut impl Sink) -> Result<(), Cause> {
        if self.format == Format::Fastq {
            self.begin_record();
            return self.fastq_record(sink).inspect(|()| self.count_records(1));
        }
        self.fasta_header()?;
        while self.fasta_letters(sink)? {}
        Ok(())
    }

    /// Reads the header of a FASTA record, which [`Self::fasta_letters`] must then read to its end.
    pub fn fasta_header(&mut self) -> Result<(), Cause> {
        self.begin_record();
        self.header_line()
    }

    /// Reads some more letters of a FASTA record, at most a line or a window of them. Gives `false` at its end.
    pub fn fasta_letters(&mut self, sink: &mut impl Sink) -> Result<bool, Cause> {
        if !self.is_within_line && self.window.skip_blank_lines()?.is_none_or(|first| first == b'>') {
            self.count_records(1);
            return Ok(false);
        }
        let (piece, then) = self.window.piece_of_line()?;
        sink.take(piece).map_err(|damage| self.damaged(damage))?;
        self.is_within_line = matches!(then, Then::MoreOfLine);
        if matches!(then, Then::ZeroByte) { Err(self.damaged(Damage::ZeroByte)) } else { Ok(true) }
    }

    fn begin_record(&mut self) {
        self.record_offset = self.offset();
        self.header.clear();
    }

    fn count_records(&mut self, count: u64) {
        self.records_before = self.records_before.map(|before| before + count);
    }

    fn fastq_record(&mut self, sink: &mut impl Sink) -> Result<(), Cause> {
        if let Some(&first) = self.window.peek(1)?.first().filter(|&&first| first != b'@') {
            return Err(self.damaged(Damage::NoHeader(first)));
        }
        self.header_line()?;
        let (letters, _) = self.line(|piece| sink.take(piece))?;
        match self.window.peek(1)?.first() {
            Some(b'+') => self.line(|_| Ok(()))?,
            Some(_) => return Err(self.damaged(Damage::NoSeparator)),
            None => return Err(self.damaged(Damage::CutOff)),
        };
        match self.quality_line()? {
            (qualities, _) if qualities == letters => self.window.skip_blank_lines().map(drop),
            (qualities, Then::EndOfText) if qualities < letters => Err(self.damaged(Damage::CutOff)),
            (qualities, _) => Err(self.damaged(Damage::UnequalQuality { letters, qualities })),
        }
    }

    fn quality_line(&mut self) -> Result<(u64, Then), Cause> {
        let mut last = std::mem::take(&mut self.qualities);
        last.clear();
        let outcome = self.line(|piece| {
            last.extend_from_slice(piece);
            last.drain(..last.len().saturating_sub(SCORES_SEARCHED));
            Ok(())
        });
        self.qualities = last;
        outcome
    }

    fn header_line(&mut self) -> Result<(), Cause> {
        loop {
            let (piece, then) = self.window.piece_of_line()?;
            self.header.extend_from_slice(&piece[..piece.len().min(MAX_HEADER_BYTES - self.header.len())]);
            if self.format == Format::Fasta && piece.contains(&b'\r') {
                return Err(self.damaged(Damage::CarriageReturn));
            }
            match then {
                Then::MoreOfLine => {}
                Then::ZeroByte => return Err(self.damaged(Damage::ZeroByte)),
                Then::NextLine | Then::EndOfText => return Ok(()),
            }
        }
    }

    /// Hands a line to `take` in pieces, and returns its length and what ended it.
    #[inline]
    fn line(&mut self, mut take: impl FnMut(&[u8]) -> Result<(), Damage>) -> Result<(u64, Then), Cause> {
        let mut length = 0;
        loop {
            let (piece, then) = self.window.piece_of_line()?;
            length += piece.len() as u64;
            take(piece).map_err(|damage| self.damaged(damage))?;
            match then {
                Then::MoreOfLine => {}
                Then::ZeroByte => return Err(self.damaged(Damage::ZeroByte)),
                Then::NextLine | Then::EndOfText => return Ok((length, then)),
            }
        }
    }

    #[cold]
    fn damaged(&self, damage: Damage) -> Cause {
        let name = String::from_utf8_lossy(self.name()).chars().take(100).collect();
        let number = self.records_before.map(|before| before + 1);
        Cause::Text { place: Place { offset: self.record_offset, number, name }, damage }
    }
}
