//! The replies by which a unitig learns what is at its ends.

use thresh_rules::EndKind;

use crate::shuffle::{Record, Word};

/// What a junction table tells the unitig store about one end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Reply {
    /// The end stays where it is, and is of this kind.
    Kind(EndKind),
    /// The unitig is to be glued to its neighbour at this end.
    Glue,
    /// The unitig is likely to be an error.
    LikelyError,
}

/// A reply, together with the number of the end that it is for.
pub(super) struct ReplyRecord {
    pub end: u32,
    pub reply: Reply,
}

/// A reply is sent as its position in this list.
const REPLIES: [Reply; 9] = [
    Reply::Kind(EndKind::DeadEnd),
    Reply::Kind(EndKind::WeakBranch),
    Reply::Kind(EndKind::FaintBranch),
    Reply::Kind(EndKind::LoneFaintBranch),
    Reply::Kind(EndKind::DoubtfulBranch),
    Reply::Kind(EndKind::LoneDoubtfulBranch),
    Reply::Kind(EndKind::Supported),
    Reply::Glue,
    Reply::LikelyError,
];

impl Reply {
    /// Encodes the reply in four bits.
    #[inline]
    pub fn code(self) -> u64 {
        REPLIES.iter().position(|&reply| reply == self).expect("every reply is listed") as u64
    }

    /// Decodes the lowest four bits of a word.
    #[inline]
    pub fn from_code(word: u64) -> Self {
        REPLIES[word as usize & 15]
    }
}

impl Record<'_> for ReplyRecord {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        (u64::from(self.end) << 4 | self.reply.code()).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let word = u64::take(words);
        Self { end: (word >> 4) as u32, reply: Reply::from_code(word) }
    }
}
