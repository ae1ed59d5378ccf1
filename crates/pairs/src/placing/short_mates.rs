//! A mate that is too short to be placed, as it is sent to the owner of its read's anchor.

use thresh_dna::reverse_complement_word;
use thresh_graph::{Sequence, UnitigEnd};
use thresh_rules::pairs::{Room, SHORT_MATE_SEED};
use thresh_shuffle::{Record, Word};

use crate::bits::lowest;

/// A mate that is shorter than k, and whose read is placed.
pub(super) struct ShortMate {
    /// The room of the read.
    pub room: Room,
    /// The first bases of the mate.
    pub seed: u64,
}

impl Record<'_> for ShortMate {
    fn write(&self, out: &mut Vec<Word>) {
        (self.room.end, self.seed << u16::BITS | u64::from(self.room.to_end)).write(out);
    }

    fn take(words: &mut &[Word]) -> Self {
        let (end, rest): (UnitigEnd, u64) = Record::take(words);
        Self { room: Room { end, to_end: rest as u16 }, seed: rest >> u16::BITS }
    }
}

impl ShortMate {
    /// The insert, given the anchor on the strand of the read.
    pub fn insert(&self, anchor: Sequence) -> Option<usize> {
        const STARTS_PER_WORD: usize = 32 - SHORT_MATE_SEED + 1;
        let wanted = reverse_complement_word(self.seed) >> (64 - 2 * SHORT_MATE_SEED);
        let read_start = anchor.len() as isize - self.room.to_end as isize;
        let last = read_start + self.room.longest_insert() as isize - SHORT_MATE_SEED as isize;
        let found = (read_start.max(0)..=last).step_by(STARTS_PER_WORD).find_map(|first| {
            let word = anchor.window(first);
            let matches = |at: &usize| lowest(word >> (2 * at), 2 * SHORT_MATE_SEED as u32) == wanted;
            Some(first + (0..STARTS_PER_WORD).find(matches)? as isize)
        });
        found.filter(|&start| start <= last).map(|start| (start - read_start) as usize + SHORT_MATE_SEED)
    }
}
