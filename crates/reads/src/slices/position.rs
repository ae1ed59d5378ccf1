//! Adds up the slices of a file in order, and checks that they fit together.
//!
//! Each slice finds its first record by the look of the lines, which damage or a very long record could mislead. So
//! every slice must begin exactly where the last record of the slice before it ended. If they all do, they have parsed
//! the text just as one reader from the start would. The CRCs of gzip members are put together from the slices' CRCs.

use std::ops::Range;

use crc32fast::Hasher;
use serde::{Deserialize, Serialize};

use crate::frames::Seal;

/// Why a file cannot be read in slices beyond some point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SliceFailure {
    /// The file is damaged, or has very long records or an unusual compression. A reader that starts at the beginning
    /// of the file can tell which, and can read it unless it is damaged.
    Unusual,
    /// The file ends in the middle of a member or a frame.
    CutOff,
    /// The text of a member or a stream does not match its CRC or its length.
    WrongChecksum,
    /// A read of an interleaved file is not followed by its mate. The ordinals of later batches depend on all such reads
    /// before them, so only one reader can go on.
    Orphan,
}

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
    pub(super) seals: Vec<Seal>,
    /// Only an interleaved file has these.
    pub(super) names: Option<Names>,
    /// Whether its text was inflated with [markers](crate::gzip::markers).
    pub(super) had_markers: bool,
}

/// What the names of a slice's records say of their pairing. A slice does not know whether it begins with a second mate.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Names {
    /// The hashes of the first and of the last.
    ends: [u32; 2],
    /// Whether the records form pairs if the first record begins one, and if the second does.
    are_paired_from: [bool; 2],
}

impl Names {
    pub fn of(hashes: &[u32]) -> Option<Self> {
        let ends = [*hashes.first()?, *hashes.last()?];
        let are_paired_from = [0, 1].map(|start| hashes[start..].as_chunks().0.iter().all(|[a, b]| a == b));
        Some(Self { ends, are_paired_from })
    }
}

/// The CRC-32 and the length of a piece of text.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Crc {
    pub value: u32,
    pub bytes: u64,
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
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Checksums {
    /// If a member ends in the slice: the text up to the first such end, and that member's trailer.
    head: Option<(Crc, [u32; 2])>,
    /// Whether a member that lies wholly within the slice does not match its trailer.
    has_damaged_member: bool,
    /// The text after the last end of a member, or all of it if there is none.
    pub tail: Crc,
}

impl Checksums {
    /// Notes the end of a member, given the CRC of that part of its text which lies in the slice.
    pub fn end_member(&mut self, crc: Crc, trailer: [u32; 2]) {
        match self.head {
            None => self.head = Some((crc, trailer)),
            Some(_) => self.has_damaged_member |= !crc.matches(trailer),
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
    /// The same for a stream of bzip2.
    stream_crc: u32,
    /// In an interleaved file, the hash of the latest name.
    last_name: u32,
    /// Whether a name that is not ASCII may have been misread. Only one reader can then tell whether a name or a CRC is wrong.
    pub may_have_misread: bool,
}

impl Position {
    /// Returns the position after the next slice.
    pub fn after(mut self, slice: &SliceSummary) -> Result<Self, SliceFailure> {
        self.may_have_misread |= slice.had_markers;
        if let Some(Checksums { head, has_damaged_member, tail }) = slice.checksums {
            if has_damaged_member || head.is_some_and(|(crc, trailer)| !self.member.then(crc).matches(trailer)) {
                return Err(if self.may_have_misread { SliceFailure::Unusual } else { SliceFailure::WrongChecksum });
            }
            self.member = if head.is_some() { tail } else { self.member.then(tail) };
        }
        self.stream_crc = Seal::follow(self.stream_crc, &slice.seals).ok_or(SliceFailure::WrongChecksum)?;
        let next_record = match &slice.spanned {
            Some(spanned) if spanned.start == self.next_record => spanned.end,
            None if self.next_record >= slice.parsed_to => self.next_record,
            _ => return Err(SliceFailure::Unusual),
        };
        if let Some(Names { ends: [first, last], are_paired_from }) = slice.names {
            let is_within_pair = self.records % 2 == 1;
            if !are_paired_from[usize::from(is_within_pair)] || is_within_pair && first != self.last_name {
                return Err(SliceFailure::Orphan);
            }
            self.last_name = last;
        }
        Ok(Self {
            file_offset: slice.file_end,
            text_bytes: slice.text_end,
            parsed_to: slice.parsed_to,
            records: self.records + slice.records,
            next_record,
            ..self
        })
    }
}
