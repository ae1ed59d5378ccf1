//! What one part of a gzip file passes on to the parts after it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::gzip::history::{HISTORY_BYTES, History};

/// The text that is passed on in a file of long reads. It holds a record of FASTQ with 65,000 bases.
pub(super) const LONG_TAIL_BYTES: usize = 128 << 10;

/// The length and the tail of the text of some consecutive slices.
///
/// The tail has 32 KiB. That of long reads has [`LONG_TAIL_BYTES`], or else all of the text and the history before it.
///
/// Deflate copies from up to 32 KiB back, its *history*. Slices that were inflated without their history have bytes
/// that are known only as "a copy of position `i` of the history". A carry keeps those as the `gzip::history` module
/// describes, as a difference between two passes. Combining carries is associative, so a team can do it along a tree
/// instead of handing the history from node to node.
#[derive(Clone, Serialize, Deserialize)]
pub struct Carry {
    text_bytes: u64,
    first_pass: Bytes,
    /// It may be shorter than the first pass. The bytes beyond its end do not depend on the history.
    second_pass: Bytes,
}

impl Carry {
    /// Returns the carry at the start of a file.
    pub fn at_start() -> Self {
        Self::new(0, [vec![0; HISTORY_BYTES], Vec::new()])
    }

    pub(super) fn new(text_bytes: u64, [first, second]: [Vec<u8>; 2]) -> Self {
        Self { text_bytes, first_pass: first.into(), second_pass: second.into() }
    }

    /// Returns the carry of these slices followed by the `next` ones.
    pub fn then(&self, next: &Self) -> Self {
        let reaches_back = next.first_pass.len() as u64 == HISTORY_BYTES as u64 + next.text_bytes;
        let room = if reaches_back { LONG_TAIL_BYTES - next.first_pass.len() } else { 0 };
        let after = |tail: &[u8]| {
            let (earlier, history) = tail.split_at(tail.len() - HISTORY_BYTES);
            let earlier = &earlier[earlier.len().saturating_sub(room)..];
            let mut text = [earlier, &next.first_pass].concat();
            History::new(history).fill_in(&mut text[earlier.len()..], &next.second_pass);
            Bytes::from(text)
        };
        let second_pass = if self.second_pass.is_empty() || next.second_pass.is_empty() {
            Bytes::new()
        } else {
            after(&[&self.second_pass[..], &self.first_pass[self.second_pass.len()..]].concat())
        };
        Self { text_bytes: self.text_bytes + next.text_bytes, first_pass: after(&self.first_pass), second_pass }
    }

    pub(super) fn text_bytes(&self) -> u64 {
        self.text_bytes
    }

    /// About the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.first_pass.len() + self.second_pass.len()
    }

    /// The part of the tail that lies before the history.
    pub(super) fn earlier_text(&self) -> &[u8] {
        &self.first_pass[..self.first_pass.len() - HISTORY_BYTES]
    }

    /// Returns the true history. The carry must reach back to the start of the file.
    pub(super) fn history(&self) -> History {
        assert!(self.second_pass.is_empty(), "the history is not known yet");
        History::new(&self.first_pass[self.earlier_text().len()..])
    }
}
