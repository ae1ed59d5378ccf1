//! The grammar of FASTQ and FASTA.
//!
//! A FASTQ record is `@name`, letters, `+anything`, and a quality score for each letter, each on a line of its own. A FASTA record
//! is `>name` and any number of lines of letters. A letter is one of the alphabet or of `.-*?`, and a score is any printable
//! character but a space. No line may hold a zero byte, since those are the holes of an unfinished download. Lines end in
//! LF or CR LF. A FASTA header may hold no other CR, or a file with CR alone would pass for one empty read. The last line
//! needs no line end, unless it is a header, or ends a FASTA record that is shorter than the many equally long ones before it.
//!
//! What editors add is passed over: a byte order mark, spaces and tabs at the ends of lines, and blank lines between records.
//!
//! In *wrapped* FASTQ, letters and scores may take several lines. The start of a record then cannot be told by the look of the
//! lines, so such a text has one reader. That must be known beforehand, so the first wrapped line must begin within [`HEAD_BYTES`].

use xxhash_rust::xxh3::Xxh3Default;

use crate::builder::BatchBuilder;
use crate::error::{Cause, Damage, Place};
use crate::foreign;
use crate::limits;
use crate::names::{MAX_HEADER_BYTES, name_in};
use crate::pack::is_letter;
use crate::quality::{PHRED_33, SCORES, SCORES_SEARCHED, low_quality_tail, tail_at_offset};
use crate::window::{Text, Then, Window};

/// The start of a text, which shows whether it is wrapped.
const HEAD_BYTES: u64 = 64 << 10;
/// After so many equally long records, a shorter one without a line end is taken to be cut. Trimmed reads end so once in 270 files at worst.
const TELLING_RUN: u64 = 100;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// The rules by which a text becomes batches. A stream whose first batches are saved must go on by the rules that it began with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Reading {
    /// Those of the first release: U is an unknown letter, and all scores are in Phred+33.
    First,
    /// U is T, and Phred+64 is recognised.
    Second,
    /// The same batches, but index reads are refused as mates, and so is an interleaved text whose only orphan is its last read.
    #[default]
    #[serde(rename = "Third")]
    Current,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Fastq,
    Fasta,
}

impl Format {
    /// Detects the format from the first line that is not blank, and leaves the window at that line. An empty text
    /// counts as FASTQ.
    fn detect(window: &mut Window<impl Text>) -> Result<Self, Cause> {
        window.skip(BYTE_ORDER_MARK)?;
        let first = window.skip_blank_lines()?;
        let place = Place { offset: window.offset(), number: Some(1), name: String::new() };
        match first {
            Some(b'@') if foreign::is_sam_header(window.peek(4)?) => Err(foreign::SAM),
            None | Some(b'@') => Ok(Self::Fastq),
            Some(b'>') => Ok(Self::Fasta),
            Some(byte) => Err(foreign::identify(&window.take(foreign::TELLING_BYTES)?)
                .unwrap_or(Cause::Text { place, damage: Damage::UnknownFormat(byte) })),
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
            // The first line begins after a byte order mark.
            let rest_of_mark = BYTE_ORDER_MARK.get(window.offset() as usize..).unwrap_or_default();
            if rest_of_mark.is_empty() || !window.skip(rest_of_mark)? {
                window.skip_line(if headers == [None, None] { limit } else { u64::MAX })?;
            }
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

/// Packs letters by [`Reading::First`].
struct WithoutU<'a>(&'a mut BatchBuilder);

impl Sink for WithoutU<'_> {
    fn take(&mut self, letters: &[u8]) -> Result<(), Damage> {
        let unknown_for_u = |&letter: &u8| if letter.eq_ignore_ascii_case(&b'U') { b'N' } else { letter };
        self.0.take(&Vec::from_iter(letters.iter().map(unknown_for_u)))
    }
}

/// Checks letters and drops them.
impl Sink for () {
    fn take(&mut self, letters: &[u8]) -> Result<(), Damage> {
        check_letters(letters)
    }
}

fn is_alphabetic(letters: &[u8]) -> bool {
    // This loop has no branch, so it is vectorised.
    letters.iter().fold(true, |all, byte| all & byte.is_ascii_alphabetic())
}

fn check_letters(letters: &[u8]) -> Result<(), Damage> {
    if is_alphabetic(letters) {
        return Ok(());
    }
    letters.iter().find(|byte| !is_letter(byte)).map_or(Ok(()), |&byte| Err(Damage::NotALetter(byte)))
}

fn check_scores(scores: &[u8]) -> Result<(), Damage> {
    if scores.iter().fold(true, |all, byte| all & SCORES.contains(byte)) {
        return Ok(());
    }
    scores.iter().find(|byte| !SCORES.contains(byte)).map_or(Ok(()), |&byte| Err(Damage::NotAScore(byte)))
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
    /// What follows the letters that [`Self::fasta_letters`] has read last, and the number of all that it has read.
    then: Then,
    letters: u64,
    /// The length and the number of the latest FASTA records that are equally long.
    run: (u64, u64),
    /// Whether what has been read of the current line ends in spaces or tabs.
    ends_in_blank: bool,
    /// A record may go on in a further line that begins before this offset. It is `u64::MAX` once one has.
    may_wrap_until: u64,
    /// Whether the header of the next record has been read, by [`Self::next_name`].
    has_next_header: bool,
    reading: Reading,
}

impl<'a, T: Text> Parser<'a, T> {
    /// Makes a parser for a window that is at the start of its text.
    pub fn from_start(mut window: Window<'a, T>) -> Result<Self, Cause> {
        let format = Format::detect(&mut window)?;
        Ok(Self { records_before: Some(0), may_wrap_until: HEAD_BYTES, ..Self::from_record(window, format) })
    }

    /// Makes a parser for a window that is at the start of a record in the middle of its text.
    pub fn from_record(window: Window<'a, T>, format: Format) -> Self {
        let (header, qualities) = Default::default();
        Self {
            window,
            format,
            header,
            qualities,
            record_offset: 0,
            records_before: None,
            then: Then::NextLine,
            letters: 0,
            run: (0, 0),
            ends_in_blank: false,
            may_wrap_until: 0,
            has_next_header: false,
            reading: Reading::Current,
        }
    }

    pub fn by(self, reading: Reading) -> Self {
        Self { reading, ..self }
    }

    /// Whether the text is wrapped FASTQ. Damage only ends the search, and is reported when the text is read.
    pub fn begins_wrapped(mut self) -> Result<bool, Cause> {
        let mut search = || {
            while self.format == Format::Fastq && self.offset() < HEAD_BYTES && !self.is_at_end()? {
                self.record(&mut ())?;
            }
            Ok(())
        };
        match search() {
            Err(Cause::Unreadable(error)) => Err(error.into()),
            _ => Ok(self.may_wrap_until == u64::MAX),
        }
    }

    pub fn reading(&self) -> Reading {
        self.reading
    }

    pub fn format(&self) -> Format {
        self.format
    }

    /// Where the next record starts.
    pub fn offset(&self) -> u64 {
        if self.has_next_header { self.record_offset } else { self.window.offset() }
    }

    pub fn is_at_end(&mut self) -> Result<bool, Cause> {
        Ok(!self.has_next_header && self.window.peek(1)?.is_empty())
    }

    /// The first word in the header of the record that [`Self::record`] last read.
    pub fn name(&self) -> &[u8] {
        name_in(self.header.get(1..).unwrap_or_default())
    }

    /// The name of the next record, unless the text ends.
    pub fn next_name(&mut self) -> Result<Option<&[u8]>, Cause> {
        if self.is_at_end()? {
            return Ok(None);
        }
        self.begin_record()?;
        self.has_next_header = true;
        Ok(Some(self.name()))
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
            if self.reading == Reading::First {
                self.record(&mut WithoutU(builder))?;
                builder.end_read(tail_at_offset(&self.qualities, PHRED_33));
            } else {
                self.record(builder)?;
                builder.end_read(low_quality_tail(&self.qualities));
            }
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
        if (self.format, self.reading) == (Format::Fastq, Reading::Current) && fits && crate::pack::avx2::is_available()
        {
            // SAFETY: the CPU has the features that the function is compiled for.
            let taken = unsafe { crate::fast_path::pack_records(text, bytes, limit.reads, builder, on_header) };
            self.window.consume(taken);
            self.count_records(builder.reads() - reads_before);
        }
        Ok(())
    }

    /// Reads one record, and the blank lines after it.
    pub fn record(&mut self, sink: &mut impl Sink) -> Result<(), Cause> {
        self.begin_record()?;
        if self.format == Format::Fastq {
            return self.fastq_body(sink).inspect(|()| self.count_records(1));
        }
        let (before, records_before, (usual, count)) = (self.letters, self.records_before, self.run);
        while self.fasta_letters(sink)? {}
        let length = self.letters - before;
        if self.then == Then::EndOfText && count >= TELLING_RUN && length < usual {
            self.records_before = records_before;
            return Err(self.damaged(Damage::ShorterThanOthers));
        }
        self.run = (length, if length == usual { count + 1 } else { 1 });
        Ok(())
    }

    /// Reads the header of a record. In FASTA, [`Self::fasta_letters`] must then read the record to its end.
    pub fn begin_record(&mut self) -> Result<(), Cause> {
        if std::mem::take(&mut self.has_next_header) {
            return Ok(());
        }
        self.record_offset = self.offset();
        self.header.clear();
        match self.window.peek(1)?.first() {
            Some(&first) if self.format == Format::Fastq && first != b'@' => Err(self.damaged(Damage::NoHeader(first))),
            _ => self.header_line(),
        }
    }

    /// Reads some more letters of a FASTA record, at most a line or a window of them. Gives `false` at its end.
    pub fn fasta_letters(&mut self, sink: &mut impl Sink) -> Result<bool, Cause> {
        if self.then != Then::MoreOfLine && self.window.skip_blank_lines()?.is_none_or(|first| first == b'>') {
            self.count_records(1);
            return Ok(false);
        }
        let (more, then) = self.piece(&mut |piece| sink.take(piece))?;
        (self.letters, self.then) = (self.letters + more, then);
        Ok(true)
    }

    /// Does what [`Self::fasta_letters`] does, but takes many lines at once if they are equally wide and have nothing but the alphabet.
    pub fn many_fasta_letters(&mut self, letters: &mut Vec<u8>) -> Result<bool, Cause> {
        /// So much is copied in vain, at most, for a line that has to be read by itself.
        const MOST_BYTES: usize = 8 << 10;
        let (text, before) = (self.window.peek(0)?, letters.len());
        let text = &text[..text.len().min(MOST_BYTES)];
        if self.then == Then::NextLine
            && let Some(width @ 1..) = memchr::memchr(b'\n', text)
            && text[width - 1].is_ascii_alphabetic()
        {
            let lines = text.chunks_exact(width + 1).take_while(|line| line[width] == b'\n');
            lines.for_each(|line| letters.extend_from_slice(&line[..width]));
            let new = &letters[before..];
            let count = match is_alphabetic(new) {
                true => new.len() / width,
                false => new.chunks(width).take_while(|line| is_alphabetic(line)).count(),
            };
            letters.truncate(before + count * width);
            self.window.consume(count * (width + 1));
            self.letters += (count * width) as u64;
            if count > 0 {
                return Ok(true);
            }
        }
        self.fasta_letters(letters)
    }

    fn count_records(&mut self, count: u64) {
        self.records_before = self.records_before.map(|before| before + count);
    }

    /// Reads what follows the header.
    fn fastq_body(&mut self, sink: &mut impl Sink) -> Result<(), Cause> {
        let (mut letters, _) = self.line(|piece| sink.take(piece))?;
        let mut is_wrapped = false;
        loop {
            match self.window.peek(1)?.first().copied() {
                Some(b'+') => break,
                Some(first) if is_letter(&first) && self.may_wrap(is_wrapped) => is_wrapped = true,
                Some(_) => return Err(self.damaged(Damage::NoSeparator)),
                None => return Err(self.damaged(Damage::CutOff)),
            }
            letters += self.line(|piece| sink.take(piece))?.0;
        }
        self.line(|_| Ok(()))?;
        self.qualities.clear();
        let (first_line, mut then) = self.quality_line()?;
        let mut qualities = first_line;
        while qualities < letters && then == Then::NextLine && self.may_wrap(is_wrapped) {
            is_wrapped = true;
            match self.quality_line() {
                Ok((more, next)) => (qualities, then) = (qualities + more, next),
                // That is probably the next header, so the scores are too few.
                Err(Cause::Text { damage: Damage::NotAScore(b' ' | b'\t'), .. }) => break,
                Err(cause) => return Err(cause),
            }
        }
        if qualities < letters && then == Then::EndOfText {
            return Err(self.damaged(Damage::CutOff));
        } else if qualities != letters {
            return Err(self.damaged(Damage::UnequalQuality { letters, qualities: first_line }));
        } else if is_wrapped {
            self.may_wrap_until = u64::MAX;
        }
        self.window.skip_blank_lines().map(drop)
    }

    fn may_wrap(&self, has_wrapped: bool) -> bool {
        has_wrapped || self.window.offset() < self.may_wrap_until
    }

    /// Adds a line to [`Self::qualities`].
    fn quality_line(&mut self) -> Result<(u64, Then), Cause> {
        let mut last = std::mem::take(&mut self.qualities);
        let outcome = self.line(|piece| {
            last.extend_from_slice(piece);
            last.drain(..last.len().saturating_sub(SCORES_SEARCHED));
            check_scores(piece)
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
                Then::EndOfText => return Err(self.damaged(Damage::CutOff)),
                Then::NextLine => return Ok(()),
            }
        }
    }

    /// Hands a line to `take` in pieces, and returns its length and what ended it.
    #[inline]
    fn line(&mut self, mut take: impl FnMut(&[u8]) -> Result<(), Damage>) -> Result<(u64, Then), Cause> {
        let mut length = 0;
        loop {
            let (more, then) = self.piece(&mut take)?;
            length += more;
            if then != Then::MoreOfLine {
                return Ok((length, then));
            }
        }
    }

    /// Does the same for one piece. Spaces and tabs at its end are left out, unless a later piece shows that the line goes on.
    #[inline]
    fn piece(&mut self, take: &mut impl FnMut(&[u8]) -> Result<(), Damage>) -> Result<(u64, Then), Cause> {
        let (piece, then) = self.window.piece_of_line()?;
        let length = piece.iter().rposition(|byte| !matches!(byte, b' ' | b'\t')).map_or(0, |last| last + 1);
        let blank = if self.ends_in_blank && length > 0 { take(b" ") } else { Ok(()) };
        self.ends_in_blank = then == Then::MoreOfLine && (length < piece.len() || self.ends_in_blank && length == 0);
        blank.and_then(|()| take(&piece[..length])).map_err(|damage| self.damaged(damage))?;
        if then == Then::ZeroByte { Err(self.damaged(Damage::ZeroByte)) } else { Ok((length as u64, then)) }
    }

    #[cold]
    fn damaged(&self, damage: Damage) -> Cause {
        let name = String::from_utf8_lossy(self.name()).chars().take(100).collect();
        let number = self.records_before.map(|before| before + 1);
        // A text whose lines end in CR alone is one long header.
        let damage =
            if damage == Damage::CutOff && self.header.contains(&b'\r') { Damage::CarriageReturn } else { damage };
        Cause::Text { place: Place { offset: self.record_offset, number, name }, damage }
    }
}
