//! Brings together the ends of unitigs that are at the same junction.
//!
//! Each end is sent to the bucket that the hash of its junction picks. The node that holds the bucket then sees all
//! ends at that junction, and can reply to the buckets that hold their unitigs. Cleaning and finding links both work
//! this way.

use thresh_exchange::{Result, Team};
use thresh_rules::Coverage;

use crate::graph::UnitigGraph;
use crate::junction::JunctionSide;
use crate::piece::Piece;
use crate::shuffle::{self, Bucket, BucketId, BucketLayout, Inbox, Outbox, Record, Word};

/// The first word of a record holds five bits of flags, and then `reply_to` and `end` in so many bits each.
const BUCKET_BITS: u32 = 24;
const END_BITS: u32 = 35;

/// What the owner of a junction is told about one unitig end that is there.
#[derive(Clone, Copy)]
pub(crate) struct EndRecord<const W: usize> {
    pub side: JunctionSide<W>,
    /// The first base of the unitig beyond the junction. Together with `side`, it identifies the k-mer at this end.
    pub base: u8,
    /// Whether this record says that the unitig has been removed from the graph.
    pub is_removed: bool,
    /// The bucket that holds the unitig, to which any reply is sent.
    pub reply_to: BucketId,
    /// Twice the number of the unitig, plus one for its last end.
    pub end: u64,
    pub coverage: Coverage,
}

impl<const W: usize> EndRecord<W> {
    /// The length of a record in words, unless its unitig is extremely long or deep.
    pub const WORDS: usize = 2 + W;

    /// Sends the records of both ends of a unitig to their junctions. Replies will identify the unitig by `number`.
    #[inline]
    pub fn send_both(
        unitig: &Piece,
        k: usize,
        reply_to: BucketId,
        number: u64,
        is_removed: bool,
        outbox: &mut Outbox,
    ) -> Result<()> {
        (0..2).try_for_each(|end| {
            let kmer = unitig.inward::<W>(end, k);
            let (side, base) = (JunctionSide::before(kmer, kmer.reverse_complement(k), k), kmer.base(k - 1));
            let (end, coverage) = (2 * number + end as u64, unitig.coverage(k));
            outbox.send_by_hash(side.junction.digest(), &Self { side, base, is_removed, reply_to, end, coverage })
        })
    }

    /// Reads the records of a bucket, and sorts them by junction.
    pub fn sorted(bucket: &Bucket) -> Vec<Self> {
        let mut ends = Vec::with_capacity(bucket.words() / Self::WORDS);
        bucket.records::<Self>().for_each(|end| ends.push(end));
        ends.sort_unstable_by_key(|end| end.side.junction);
        ends
    }

    #[inline]
    pub fn is_at_same_junction(&self, other: &Self) -> bool {
        self.side.junction == other.side.junction
    }

    /// The ends that this one is linked to, given all the ends at its junction.
    pub fn neighbours<'a>(&self, all: &'a [Self]) -> impl Iterator<Item = &'a Self> {
        all.iter().filter(|other| self.side.faces(&other.side))
    }

    /// Whether this end is linked to no other, given all the ends at its junction.
    pub fn is_dead_end(&self, all: &[Self]) -> bool {
        self.neighbours(all).next().is_none()
    }

    /// The coverage of each unitig on this side of the junction, including this one, given all the ends there.
    pub fn branches(&self, all: &[Self]) -> impl Iterator<Item = Coverage> {
        all.iter().filter(|other| other.side.enters == self.side.enters).map(|branch| branch.coverage)
    }
}

impl<const W: usize> Record<'_> for EndRecord<W> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let Self { side, base, is_removed, reply_to, end, coverage } = *self;
        assert!(reply_to >> BUCKET_BITS == 0 && end >> END_BITS == 0, "a graph has fewer than 2^34 unitigs");
        let flags = base | u8::from(is_removed) << 2 | u8::from(side.enters) << 3 | u8::from(side.palindrome) << 4;
        ((end << BUCKET_BITS | u64::from(reply_to)) << 5 | u64::from(flags), side.junction, coverage).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let (small, junction, coverage): (u64, _, _) = Record::take(words);
        Self {
            side: JunctionSide { junction, enters: small & 8 != 0, palindrome: small & 16 != 0 },
            base: small as u8 & 3,
            is_removed: small & 4 != 0,
            reply_to: (small >> 5) as BucketId & ((1 << BUCKET_BITS) - 1),
            end: small >> (5 + BUCKET_BITS),
            coverage,
        }
    }
}

/// Calls `reply` once for each junction at which unitigs of the graph end, with all the ends that are there. The
/// records number the unitigs by their ids. Returns the replies, in the buckets of the graph.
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
                .try_for_each(|(id, unitig)| EndRecord::<W>::send_both(&unitig, graph.k(), reply_to, id, false, outbox))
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
    use thresh_dna::Kmer;

    use super::*;

    #[test]
    fn the_greatest_numbers_come_back_as_they_were_written() {
        for (kmers, total_count) in [(1, 0), ((1 << 24) - 1, (1 << 40) - 1), (1 << 24, 5), (7, 1 << 40)] {
            let side = JunctionSide { junction: Kmer([3, 4]), enters: true, palindrome: false };
            let (reply_to, end, coverage) =
                ((1 << BUCKET_BITS) - 1, (1 << END_BITS) - 2, Coverage::new(kmers, total_count));
            let mut words = Vec::new();
            EndRecord { side, base: 2, is_removed: false, reply_to, end, coverage }.write(&mut words);
            let read = EndRecord::<2>::read_all(&words).map(|it| (it.side, it.base, it.reply_to, it.end, it.coverage));
            assert_eq!(read.collect::<Vec<_>>(), [(side, 2, reply_to, end, coverage)]);
        }
    }
}
