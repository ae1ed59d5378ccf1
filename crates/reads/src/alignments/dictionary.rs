//! The sequences that a CRAM file names.

use std::io;

use crate::error::{AlignmentError, Cause};

/// Reads may reach beyond the end of a sequence. These spaces count as N, and for no checksum.
pub const PADDING: usize = 1 << 10;

/// What the header of a CRAM file says.
pub struct Dictionary {
    /// It has only the reference sequences and the read groups.
    pub header: noodles_sam::Header,
    /// One for each sequence.
    pub md5s: Vec<Option<u128>>,
    pub is_sorted: bool,
}

impl Dictionary {
    /// Fails unless the sequence of this number has an MD5.
    pub fn ensure_md5(&self, number: usize) -> io::Result<()> {
        match self.header.reference_sequences().get_index(number) {
            Some((name, _)) if self.md5s[number].is_none() => {
                Err(refusal(AlignmentError::NoChecksum(name.to_string())))
            }
            _ => Ok(()),
        }
    }

    pub fn number_of(&self, name: &[u8]) -> Option<usize> {
        self.header.reference_sequences().get_index_of(name)
    }
}

pub(crate) fn refusal(error: AlignmentError) -> io::Error {
    io::Error::other(Cause::Alignments(error))
}
