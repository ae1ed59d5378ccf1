//! Brings together the ends of unitigs that are at the same junction.
//!
//! Each end is sent to the bucket that the hash of its junction picks. The node that holds the bucket then sees all
//! ends at that junction, and can reply to the buckets that hold their unitigs. That finds the links.

use thresh_exchange::{Result, Team};
use thresh_shuffle::{self as shuffle, Bucket, BucketId, BucketLayout, Inbox, Outbox, Record, Word, sorted_by_hash};

use crate::graph::UnitigGraph;
use crate::junction::JunctionSide;
use crate::piece::Piece;

/// The first word of a record holds two flags, and then `reply_to` and `end` in so many bits each.
const BUCKET_BITS: u32 = 23;
const END_BITS: u32 = 26;

/// What the owner of a junction is told about one unitig end that is there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct EndRecord<const W: usize> {
    /// The [key](JunctionSide::key) of the junction.
    pub junction: [u64; W],
    /// Which [side](JunctionSide) of it the end is on.
    pub enters: bool,
    palindrome: bool,
    /// The bucket that holds the unitig, to which any reply is sent.
    pub reply_to: BucketId,
    /// Twice the position of the unitig in that bucket, plus one for its last end.
    pub end: u32,
}

impl<const W: usize> EndRecord<W> {
    /// The length of a record in words.
    pub const WORDS: usize = 1 + W;

    /// Sends the records of both ends of a unitig to their junctions. It has this `position` in its bucket.
    #[inline]
    pub fn send_both(unitig: &Piece, k: usize, reply_to: BucketId, position: usize, outbox: &mut Outbox) -> Result<()> {
        assert!(reply_to >> BUCKET_BITS == 0 && (2 * position) >> END_BITS == 0, "a graph has less than a terabyte");
        (0..2).try_for_each(|end| {
            let side @ JunctionSide { enters, palindrome, .. } = JunctionSide::<W>::at_end(unitig.sequence, end, k);
            let record = Self { junction: side.key(), enters, palindrome, reply_to, end: (2 * position + end) as u32 };
            outbox.send_by_hash(side.junction.digest(), &record)
        })
    }

    /// Reads the records of a bucket, and sorts them by junction.
    pub fn sorted(bucket: &Bucket) -> Vec<Self> {
        let mut ends = Vec::with_capacity(bucket.words() / Self::WORDS);
        bucket.records::<Self>().for_each(|end| ends.push(end));
        let mut ends = sorted_by_hash(ends, |end| end.junction[0]);
        if !ends.is_sorted_by_key(|end| end.junction) {
            ends.sort_by_key(|end| end.junction);
        }
        ends
    }

    #[inline]
    pub fn is_at_same_junction(&self, other: &Self) -> bool {
        self.junction == other.junction
    }

    /// The ends that this one is linked to, given all the ends at its junction.
    pub fn neighbours<'a>(&self, all: &'a [Self]) -> impl Iterator<Item = &'a Self> {
        all.iter().filter(|other| self.palindrome || self.enters != other.enters)
    }
}

impl<const W: usize> Record<'_> for EndRecord<W> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let Self { junction, enters, palindrome, reply_to, end } = *self;
        let flags = u64::from(enters) | u64::from(palindrome) << 1;
        ((u64::from(end) << BUCKET_BITS | u64::from(reply_to)) << 2 | flags, junction).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let (small, junction): (u64, _) = Record::take(words);
        Self {
            junction,
            enters: small & 1 != 0,
            palindrome: small & 2 != 0,
            reply_to: (small >> 2) as BucketId & ((1 << BUCKET_BITS) - 1),
            end: (small >> (2 + BUCKET_BITS)) as u32,
        }
    }
}

/// Calls `reply` once for each junction at which unitigs of the graph end, with all the ends that are there.
/// Returns the replies, in the buckets of the graph.
pub(crate) fn for_each_junction<const W: usize>(
    team: &Team,
    graph: &UnitigGraph,
    reply: impl Fn(&[EndRecord<W>], &mut Outbox) -> Result<()> + Sync,
) -> Result<Inbox> {
    let words = 2 * graph.ids().total() * EndRecord::<W>::WORDS as u64;
    let (_, ends) =
        shuffle::all_to_all(team, BucketLayout::for_words(team, words), graph.buckets(), |bucket, outbox| {
            let reply_to = graph.ids().local_bucket_id(bucket);
            graph
                .bucket(bucket)?
                .pieces()
                .enumerate()
                .try_for_each(|(at, (_, unitig))| EndRecord::<W>::send_both(&unitig, graph.k(), reply_to, at, outbox))
        })?;
    let (_, replies) =
        shuffle::all_to_all(team, graph.ids().layout(team, words), ends.non_empty(), |index, outbox| {
            EndRecord::sorted(&ends.take(index)?)
                .chunk_by(EndRecord::is_at_same_junction)
                .try_for_each(|ends| reply(ends, outbox))
        })?;
    Ok(replies)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_greatest_numbers_come_back_as_they_were_written() {
        let (reply_to, end) = ((1 << BUCKET_BITS) - 1, (1 << END_BITS) - 2);
        let record = EndRecord { junction: [u64::MAX, 7], enters: true, palindrome: false, reply_to, end };
        let mut words = Vec::new();
        record.write(&mut words);
        assert_eq!(Vec::from_iter(EndRecord::read_all(&words)), [record]);
    }
}
