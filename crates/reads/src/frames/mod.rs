//! Decodes any range of a file of bzip2, or of xz or zstd that was compressed in several pieces.
//!
//! Such a file is a series of *frames*, each of which a stock decoder can take by itself. bzip2 and xz call them blocks. The slice for a
//! range of the file's bytes has the frames that start in that range. Its reader decodes all bytes up to where the next slice's reader
//! begins, so if all slices succeed, their text is that of a decoder that started at the beginning of the file.

mod bzip2;
pub mod xz;
pub mod zstd;

use std::io::{ErrorKind, Read};
use std::ops::Range;

pub use self::bzip2::Seal;
use crate::object::Object;
use crate::slice_failure::{BEYOND_SLICE_BYTES, Failure};

/// A slice may have this much text. `xz -6` puts 24 MiB into a frame, and `pzstd -19` 32 MiB.
pub const MOST_TEXT_BYTES: usize = 128 << 20;
const GROWTH_BYTES: usize = 1 << 20;
/// A search reads so far ahead at a time.
const STEP_BYTES: u64 = 64 << 10;

/// How the frames of a file are found.
#[derive(Clone, Copy)]
pub enum Framing<'a> {
    Bzip2,
    Xz(&'a xz::Index),
    Zstd,
}

/// The size of a file's first frame.
#[derive(Clone, Copy, Debug)]
pub struct FrameSize {
    pub bytes: u64,
    /// It is a guess if the file does not say.
    pub text_bytes: u64,
}

impl FrameSize {
    /// Gives `None` unless the file has several frames, of which a thread has room for two.
    pub fn of(object: &Object, framing: Framing) -> Option<Self> {
        let size = match framing {
            Framing::Bzip2 => bzip2::first_frame(object),
            Framing::Xz(index) => index.first_frame(),
            Framing::Zstd => zstd::first_frame(object),
        };
        size.filter(|it| it.text_bytes <= most_text_bytes() as u64 / 2)
    }
}

/// The size for slices of about `wanted` bytes, in a file of frames of about `frame` bytes. It is a little under a whole number of
/// those, so that hardly any slice gets one more than the others.
pub fn whole_frames(wanted: u64, frame: u64) -> u64 {
    (wanted / frame.max(1)).max(1) * frame - frame / 10
}

fn most_text_bytes() -> usize {
    MOST_TEXT_BYTES.min(crate::limits::slice_text_bytes())
}

/// The text of a slice, in a buffer that keeps its length when it is reused.
pub struct Output<'a> {
    pub buffer: &'a mut Vec<u8>,
    pub end: usize,
    /// The checksums that only all slices together can confirm.
    pub seals: &'a mut Vec<Seal>,
}

impl Output<'_> {
    fn add(&mut self, mut decoder: impl Read) -> Result<(), Failure> {
        loop {
            if self.end == self.buffer.len() {
                let grown = Some(self.end + GROWTH_BYTES).filter(|&size| size <= most_text_bytes());
                self.buffer.resize(grown.ok_or(Failure::Unusual)?, 0);
            }
            match decoder.read(&mut self.buffer[self.end..]) {
                Ok(0) => return Ok(()),
                Ok(count) => self.end += count,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(_) => return Err(Failure::Unusual),
            }
        }
    }
}

/// Adds the text of the slice for a range of a file to `output`. `compressed` is memory for the slice's bytes.
pub fn decode(
    object: &Object,
    framing: Framing,
    range: Range<u64>,
    compressed: &mut Vec<u8>,
    output: &mut Output,
) -> Result<(), Failure> {
    let load = |compressed| {
        let announced = range.end + BEYOND_SLICE_BYTES;
        object.announce(range.start..announced);
        // A slice is at least nine tenths of a frame.
        Loaded {
            announced,
            frame_bytes: (range.end - range.start) * 10 / 9,
            ..Loaded::new(object, range.start, compressed)
        }
    };
    match framing {
        Framing::Bzip2 => bzip2::decode(&mut load(compressed), range, output),
        Framing::Xz(index) => index.decode(object, range, compressed, output),
        Framing::Zstd => zstd::decode(&mut load(compressed), range, output),
    }
}

/// The bytes of a file from some offset on, which are read as they are asked for.
struct Loaded<'a> {
    object: &'a Object,
    start: u64,
    bytes: &'a mut Vec<u8>,
    /// The end of what has been [announced](Object::announce).
    announced: u64,
    /// A guess of the size of a frame.
    frame_bytes: u64,
}

impl<'a> Loaded<'a> {
    fn new(object: &'a Object, start: u64, bytes: &'a mut Vec<u8>) -> Self {
        bytes.clear();
        Self { object, start, bytes, announced: start, frame_bytes: 0 }
    }

    /// Asks at once for all of the frame that starts here, if it ends beyond the slice. A server would else be asked for more and more. It is taken
    /// to be as large as the one `before` it.
    fn expect_frame(&mut self, start: u64, before: Option<u64>) -> Result<(), Failure> {
        let bytes = before.map_or(self.frame_bytes, |before| start - before);
        let end = start + bytes + bytes / 32 + STEP_BYTES;
        if end > self.announced {
            self.get(self.start..self.announced)?;
            self.object.announce(self.start + self.bytes.len() as u64..end);
            self.announced = end;
        }
        Ok(())
    }

    /// Gives fewer bytes only at the end of the file.
    fn get(&mut self, range: Range<u64>) -> Result<&[u8], Failure> {
        let [start, end] = [range.start, range.end].map(|it| (it.min(self.object.size()) - self.start) as usize);
        let held = self.bytes.len();
        if end > most_text_bytes() {
            return Err(Failure::Unusual);
        } else if end > held {
            self.bytes.resize(end, 0);
            self.object
                .read_exact_at(&mut self.bytes[held..], self.start + held as u64)
                .map_err(Failure::Unreadable)?;
        }
        Ok(&self.bytes[start..end])
    }
}

#[cfg(test)]
mod tests;
