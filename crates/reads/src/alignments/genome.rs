//! Reads single sequences from the FASTA file of a CRAM file's reference.
//!
//! A compressed file is unpacked into a scratch file. If the disk does not take that, it is decompressed up to each sequence that is wanted.

use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::Positioned;
use super::dictionary::{Dictionary, PADDING};
use crate::compression::{Codec, Decompressed};
use crate::error::Cause;
use crate::input::Input;
use crate::limits;
use crate::object::{InOrder, Object};
use crate::parse::{Format, Parser};
use crate::window::{Text, WINDOW_BYTES, Window};

const PROGRESS_BYTES: u64 = 8 << 20;

/// A FASTA file, with the offset of the first letter of each sequence of a [`Dictionary`].
pub struct Fasta {
    pub path: PathBuf,
    text: Seekable,
    offsets: Vec<Option<u64>>,
}

enum Seekable {
    Plain(Object),
    Compressed(Box<Mutex<Rewinding>>),
}

impl Fasta {
    /// Takes the offsets from the index of `samtools faidx` if there is one.
    pub fn open(path: &Path, dictionary: &Dictionary, on_progress: &dyn Fn() -> bool) -> Result<Self, Cause> {
        let mut step = 0;
        let mut pass = |offset: u64| {
            let goes_on = std::mem::replace(&mut step, offset / PROGRESS_BYTES) == step || on_progress();
            if goes_on { Ok(()) } else { Err(io::Error::other("the reading was called off")) }
        };
        let input = Input::open(path).map_err(|error| error.cause)?;
        if input.has_alignments() || input.format() != Format::Fasta {
            return Err(Cause::Unsupported { format: "no FASTA", remedy: "Give the FASTA file of the genome" });
        }
        let is_plain = input.codec() == Codec::Plain;
        let text = match if is_plain { Some(Object::open(path)?) } else { unpack(&input, &mut pass)? } {
            Some(file) => Seekable::Plain(file),
            None => Seekable::Compressed(Box::new(Rewinding::open(path)?.into())),
        };
        if let Some(offsets) = is_plain.then(|| offsets_in_index(path, dictionary)).flatten() {
            return Ok(Self { path: path.to_owned(), text, offsets });
        }
        let (mut offsets, mut buffer) = (vec![None; dictionary.md5s.len()], vec![0; WINDOW_BYTES]);
        let mut parser = Parser::from_start(Window::new(&text, 0, &mut buffer))?;
        while !parser.is_at_end()? {
            parser.begin_record()?;
            if let Some(number) = dictionary.number_of(parser.name()) {
                offsets[number].get_or_insert(parser.offset());
            }
            while parser.fasta_letters(&mut ())? {
                pass(parser.offset())?;
            }
        }
        drop(parser);
        Ok(Self { path: path.to_owned(), text, offsets })
    }

    /// Reads a sequence, but not much more of it than the `expected` letters.
    pub fn read(&self, number: usize, expected: usize) -> Result<Option<Vec<u8>>, Cause> {
        let Some(offset) = self.offsets[number] else { return Ok(None) };
        let (mut buffer, mut letters) =
            (vec![0; WINDOW_BYTES.min(expected + PADDING)], Vec::with_capacity(expected + PADDING));
        let mut parser = Parser::from_record(Window::new(&self.text, offset, &mut buffer), Format::Fasta);
        while letters.len() <= expected && parser.fasta_letters(&mut letters)? {}
        Ok(Some(letters))
    }
}

/// Gives `None` if the scratch file cannot be written.
fn unpack(input: &Input, mut pass: impl FnMut(u64) -> io::Result<()>) -> Result<Option<Object>, Cause> {
    let (mut text, mut offset, mut buffer) = (Decompressed::of_buffered(input.buffered())?, 0, vec![0; WINDOW_BYTES]);
    let mut scratch = limits::scratch_file();
    while let Ok(file) = &scratch
        && let count @ 1.. = text.read(offset, &mut buffer)?
    {
        scratch = file.write_all_at(&buffer[..count], offset).and(scratch);
        offset += count as u64;
        pass(offset)?;
    }
    let name = input.name();
    Ok(scratch
        .and_then(Object::of_file)
        .inspect_err(|error| tracing::warn!("cannot unpack {name}: {error}; reading it in place is slower"))
        .ok())
}

impl Text for &Seekable {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        match self {
            Seekable::Plain(file) => Decompressed::Plain(Box::new(Positioned::new(file, offset))).read(offset, buffer),
            Seekable::Compressed(text) => text.lock().read_at(offset, buffer),
        }
    }
}

/// Compressed text, which begins anew whenever an earlier part is wanted.
struct Rewinding {
    path: PathBuf,
    text: Decompressed<'static>,
    /// The text just before `end`. The reader of one sequence looks into the next ones.
    recent: Vec<u8>,
    end: u64,
}

impl Rewinding {
    fn open(path: &Path) -> Result<Self, Cause> {
        let text = Decompressed::new(InOrder::new(Object::open(path)?))?;
        Ok(Self { path: path.to_owned(), text, recent: Vec::new(), end: 0 })
    }

    fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        if offset < self.end - self.recent.len() as u64 {
            *self = Self::open(&self.path)?;
        }
        while self.end <= offset {
            let count @ 1.. = self.text.read(self.end, buffer)? else { return Ok(0) };
            if self.recent.len() > 4 * WINDOW_BYTES {
                self.recent.drain(..2 * WINDOW_BYTES);
            }
            self.recent.extend_from_slice(&buffer[..count]);
            self.end += count as u64;
        }
        let mut unread = &self.recent[self.recent.len() - (self.end - offset) as usize..];
        Ok(io::Read::read(&mut unread, buffer)?)
    }
}

/// Reads the index beside a FASTA file line by line, since a draft genome may have millions of sequences.
fn offsets_in_index(fasta: &Path, dictionary: &Dictionary) -> Option<Vec<Option<u64>>> {
    let mut offsets = vec![None; dictionary.md5s.len()];
    for line in BufReader::new(InOrder::new(Object::open(&fasta.with_added_extension("fai")).ok()?)).split(b'\n') {
        for entry in noodles_fasta::fai::io::Reader::new(&line.ok()?[..]).read_index().ok()?.as_ref() {
            if let Some(number) = dictionary.number_of(entry.name()) {
                offsets[number] = Some(entry.position());
            }
        }
    }
    Some(offsets)
}
