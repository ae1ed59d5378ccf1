//! Brings together the ends of unitigs that are at the same junction.
//!
//! Each end is sent to the bucket that the hash of its junction picks. The node that holds the bucket then sees all
//! ends at that junction, and can reply to the buckets that hold their unitigs. Cleaning, finding links and flagging
//! likely errors all work this way.

use thresh_exchange::{Result, Team};
use thresh_rules::Coverage;

use crate::graph::{Unitig, UnitigGraph};
use crate::junction::JunctionSide;
use crate::piece::Piece;
use crate::shuffle::{self, Bucket, BucketId, BucketLayout, Inbox, Outbox, Record, Word};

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
    /// The length of a record in words.
    pub const WORDS: usize = 4 + W;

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
        let [a, b, c, d] = reply_to.to_le_bytes();
        let small =
            u64::from_le_bytes([a, b, c, d, base, is_removed.into(), side.enters.into(), side.palindrome.into()]);
        ([small, end, coverage.kmers, coverage.total_count], side.junction).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let ([small, end, kmers, total_count], junction): ([u64; 4], _) = Record::take(words);
        let [a, b, c, d, base, is_removed, enters, palindrome] = small.to_le_bytes();
        Self {
            side: JunctionSide { junction, enters: enters != 0, palindrome: palindrome != 0 },
            base,
            is_removed: is_removed != 0,
            reply_to: BucketId::from_le_bytes([a, b, c, d]),
            end,
            coverage: Coverage { kmers, total_count },
        }
    }
}

/// Calls `reply` once for each junction at which unitigs of the graph end, with all the ends that are there. The
/// records number the unitigs by their ids, and give their `coverage`. Returns the replies, in the buckets of the graph.
pub(crate) fn for_each_junction<const W: usize>(
    team: &Team,
    graph: &UnitigGraph,
    coverage: impl Fn(Unitig) -> Coverage + Sync,
    reply: impl Fn(&[EndRecord<W>], &mut Outbox) -> Result<()> + Sync,
) -> Result<Inbox> {
    let words = 2 * graph.ids().total() * EndRecord::<W>::WORDS as u64;
    let (_, ends) =
        shuffle::all_to_all(team, BucketLayout::for_words(team, words), graph.buckets(), |bucket, outbox| {
            let reply_to = graph.ids().local_bucket_id(bucket);
            graph.bucket(bucket)?.pieces().try_for_each(|(id, unitig)| {
                let total_count = coverage(Unitig::new(id, unitig)).total_count;
                EndRecord::<W>::send_both(&Piece { total_count, ..unitig }, graph.k(), reply_to, id, false, outbox)
            })
        })?;
    let (_, replies) =
        shuffle::all_to_all(team, graph.ids().layout(team, words), ends.non_empty(), |index, outbox| {
            EndRecord::sorted(&ends.take(index)?)
                .chunk_by(EndRecord::is_at_same_junction)
                .try_for_each(|ends| reply(ends, outbox))
        })?;
    Ok(replies)
}
