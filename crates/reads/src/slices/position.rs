//! Adds up the slices of a file in order, and checks that they fit together.
//!
//! Each slice finds its first record by the look of the lines, which damage or a very long record could mislead. So
//! every slice must begin exactly where the last record of the slice before it ended. If they all do, they have parsed
//! the text just as one reader from the start would. The CRCs of gzip members are put together from the slices' CRCs.

use std::ops::Range;

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};

use super::SliceFailure;
use crate::gzip::slice::Piece;

/// What a slice holds, without its reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SliceSummary {
    pub(super) file_end: u64,
    pub(super) text_end: u64,
    pub(super) parsed_to: u64,
    /// The text from the start of its first record to the end of its last, or `None` if it found no record.
    pub(super) spanned: Option<Range<u64>>,
    /// The number of its records.
    pub records: u64,
    /// For each batch that begins in this slice, the number of the slice's records that come before it.
    pub batch_starts: Vec<u64>,
    pub(super) checksums: Option<Checksums>,
}

/// The CRC-32 and the length of a piece of text.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Crc {
    value: u32,
    bytes: u64,
}

impl Crc {
    fn then(self, next: Self) -> Self {
        let mut hasher = Hasher::new_with_initial_len(self.value, self.bytes);
        hasher.combine(&Hasher::new_with_initial_len(next.value, next.bytes));
        Self { value: hasher.finalize(), bytes: self.bytes + next.bytes }
    }

    fn matches(self, trailer: [u32; 2]) -> bool {
        [self.value, self.bytes as u32] == trailer
    }
}

/// What a slice contributes to the checks of the gzip members that it overlaps.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Checksums {
    /// If a member ends in the slice: the text up to the first such end, and that member's trailer.
    head: Option<(Crc, [u32; 2])>,
    /// Whether the members that lie wholly within the slice match their trailers.
    are_inner_sound: bool,
    /// The text after the last end of a member, or all of it if there is none.
    tail: Crc,
}

impl Checksums {
    /// Consumes the piece's text and trailers.
    pub fn of(piece: &mut Piece) -> Self {
        let (mut head, mut are_inner_sound) = (None, true);
        loop {
            let text = piece.take_text(usize::MAX);
            let crc = Crc { value: crc32fast::hash(text), bytes: text.len() as u64 };
            match piece.take_trailer() {
                Some(trailer) if head.is_none() => head = Some((crc, trailer)),
                Some(trailer) => are_inner_sound &= crc.matches(trailer),
                None => return Self { head, are_inner_sound, tail: crc },
            }
        }
    }
}

/// A boundary between two slices of a file, with all that is known of the slices before it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    /// The offset in the file at which the next slice's range starts.
    pub file_offset: u64,
    /// The length of the text so far.
    pub text_bytes: u64,
    /// All records that start before this offset of the text have been packed, and no others.
    pub parsed_to: u64,
    /// The number of those records.
    pub records: u64,
    /// The offset in the text at which the last of them ends.
    next_record: u64,
    /// The text so far of the current gzip member.
    member: Crc,
}

impl Position {
    /// Returns the position after the next slice.
    pub fn after(mut self, slice: &SliceSummary) -> Result<Self, SliceFailure> {
        if let Some(Checksums { head, are_inner_sound, tail }) = slice.checksums {
            if !are_inner_sound || head.is_some_and(|(crc, trailer)| !self.member.then(crc).matches(trailer)) {
                return Err(SliceFailure::WrongChecksum);
            }
            self.member = if head.is_some() { tail } else { self.member.then(tail) };
        }
        let next_record = match &slice.spanned {
            Some(spanned) if spanned.start == self.next_record => spanned.end,
            None if self.next_record >= slice.parsed_to => self.next_record,
            _ => return Err(SliceFailure::Unusual),
        };
        Ok(Self {
            file_offset: slice.file_end,
            text_bytes: slice.text_end,
            parsed_to: slice.parsed_to,
            records: self.records + slice.records,
            next_record,
            member: self.member,
        })
    }
}
