//! A buffer that slides over a text, so that neither a batch nor a line has to fit in memory.

use std::ops::Range;

use crate::error::Cause;

/// The size of the buffer. It is large enough to make the cost of system calls small, and small enough that the text is
/// still in the level-2 cache when it is parsed.
pub const WINDOW_BYTES: usize = 128 << 10;

/// A decompressed text, from some offset on.
pub trait Text {
    /// Reads the bytes at `offset`, which is where the previous call ended. Returns how many were read, which is zero
    /// only at the end of the text.
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Cause>;

    /// Adds the bytes at `offset` to the few that are `unread` in a window's buffer, and returns where all of those then
    /// lie. Each call is given the buffer as the last one left it.
    fn refill(&mut self, offset: u64, buffer: &mut Vec<u8>, unread: Range<usize>) -> Result<Range<usize>, Cause> {
        refill_by_reading(buffer, unread, |rest| self.read(offset, rest))
    }
}

/// Does the work of [`Text::refill`] by moving the unread bytes to the front, and letting `read` fill the rest.
pub fn refill_by_reading(
    buffer: &mut [u8],
    unread: Range<usize>,
    read: impl FnOnce(&mut [u8]) -> Result<usize, Cause>,
) -> Result<Range<usize>, Cause> {
    buffer.copy_within(unread.clone(), 0);
    Ok(0..unread.len() + read(&mut buffer[unread.len()..])?)
}

impl<T: Text + ?Sized> Text for Box<T> {
    fn read(&mut self, offset: u64, buffer: &mut [u8]) -> Result<usize, Cause> {
        (**self).read(offset, buffer)
    }

    fn refill(&mut self, offset: u64, buffer: &mut Vec<u8>, unread: Range<usize>) -> Result<Range<usize>, Cause> {
        (**self).refill(offset, buffer, unread)
    }
}

/// What a piece of a line is followed by.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Then {
    MoreOfLine,
    NextLine,
    EndOfText,
    ZeroByte,
}

pub struct Window<'a, T> {
    text: T,
    buffer: &'a mut Vec<u8>,
    /// The unread part of the buffer is `start..end`.
    start: usize,
    end: usize,
    /// Where in the text that part ends.
    end_offset: u64,
    exhausted: bool,
}

/// Resizes `buffer` for a window on about `expected_bytes` of text, so that small inputs get small buffers.
pub fn sized_buffer(buffer: &mut Vec<u8>, expected_bytes: u64) -> &mut Vec<u8> {
    buffer.resize(expected_bytes.clamp(16, WINDOW_BYTES as u64) as usize, 0);
    buffer
}

impl<'a, T: Text> Window<'a, T> {
    pub fn new(text: T, offset: u64, buffer: &'a mut Vec<u8>) -> Self {
        Self { text, buffer, start: 0, end: 0, end_offset: offset, exhausted: false }
    }

    /// Returns the offset in the text of the next unread byte.
    pub fn offset(&self) -> u64 {
        self.end_offset - (self.end - self.start) as u64
    }

    /// Returns the unread bytes in the buffer. There are at least `wanted` of them, unless the text ends first.
    #[inline]
    pub fn peek(&mut self, wanted: usize) -> Result<&[u8], Cause> {
        while self.end - self.start < wanted && !self.exhausted {
            self.slide()?;
        }
        Ok(&self.buffer[self.start..self.end])
    }

    pub fn consume(&mut self, count: usize) {
        self.start += count;
    }

    #[cold]
    fn slide(&mut self) -> Result<(), Cause> {
        let unread = self.text.refill(self.end_offset, self.buffer, self.start..self.end)?;
        let count = unread.len() - (self.end - self.start);
        (self.start, self.end, self.end_offset) = (unread.start, unread.end, self.end_offset + count as u64);
        self.exhausted = count == 0;
        Ok(())
    }

    /// Consumes as much of the current line as is in the buffer, and returns it without its line ending. A line ends
    /// with LF, with CRLF, or with a CR at the end of the text.
    #[inline]
    pub fn piece_of_line(&mut self) -> Result<(&[u8], Then), Cause> {
        self.peek(2)?;
        let unread = &self.buffer[self.start..self.end];
        let stop = memchr::memchr2(b'\n', 0, unread);
        let piece = &unread[..stop.unwrap_or(unread.len())];
        let piece = piece.strip_suffix(b"\r").unwrap_or(piece);
        let (taken, then) = match stop {
            Some(at) if unread[at] == 0 => return Ok((&unread[..at], Then::ZeroByte)),
            Some(at) => (at + 1, Then::NextLine),
            None if self.exhausted => (unread.len(), Then::EndOfText),
            // A final CR stays in the window until we see what follows it.
            None => (piece.len(), Then::MoreOfLine),
        };
        self.start += taken;
        Ok((piece, then))
    }

    /// Consumes these few bytes if they come next, and returns whether they did.
    pub fn skip(&mut self, bytes: &[u8]) -> Result<bool, Cause> {
        let are_next = self.peek(bytes.len())?.starts_with(bytes);
        self.consume(if are_next { bytes.len() } else { 0 });
        Ok(are_next)
    }

    /// Consumes the next `count` bytes, or all that are left, and returns them.
    pub fn take(&mut self, count: usize) -> Result<Vec<u8>, Cause> {
        let mut bytes = Vec::new();
        while bytes.len() < count
            && let unread @ [_, ..] = self.peek(1)?
        {
            let taken = unread.len().min(count - bytes.len());
            bytes.extend_from_slice(&unread[..taken]);
            self.consume(taken);
        }
        Ok(bytes)
    }

    /// Moves past the next LF. May give up once it is at or beyond `limit`.
    pub fn skip_line(&mut self, limit: u64) -> Result<(), Cause> {
        while self.offset() < limit {
            let unread = self.peek(1)?;
            let (stop, length) = (memchr::memchr(b'\n', unread), unread.len());
            self.consume(stop.map_or(length, |at| at + 1));
            if stop.is_some() || length == 0 {
                break;
            }
        }
        Ok(())
    }

    /// Moves past lines that are empty or have only spaces and tabs, and returns the first byte after them.
    #[inline]
    pub fn skip_blank_lines(&mut self) -> Result<Option<u8>, Cause> {
        loop {
            match self.peek(2)? {
                [b'\n', ..] | [b'\r'] => self.consume(1),
                [b'\r', b'\n', ..] => self.consume(2),
                // The last blank of an indented line stays, so that the line is refused.
                [b' ' | b'\t'] | [b' ' | b'\t', b' ' | b'\t' | b'\r' | b'\n', ..] => self.consume(1),
                unread => return Ok(unread.first().copied()),
            }
        }
    }
}
