//! Brings together the ends of unitigs that are at the same junction.
//!
//! Each end is sent to the bucket that the hash of its junction picks. The node that holds the bucket then sees all
//! ends at that junction, and can reply to the buckets that hold their unitigs. Cleaning and finding links both work
//! this way.

use thresh_exchange::{Result, Team};
use thresh_rules::Coverage;
use thresh_rules::pairs::GcBin;

use crate::graph::UnitigGraph;
use crate::junction::JunctionSide;
use crate::outbox::sorted_by_hash;
use crate::piece::Piece;
use crate::shuffle::{self, Bucket, BucketId, BucketLayout, Inbox, Outbox, Record, Word};

/// The first word of a record holds 15 bits of small fields, and then `reply_to` and `end` in so many bits each.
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
    /// The first base of the unitig beyond the junction. Together with the side, it identifies the k-mer at this end.
    pub base: u8,
    /// Whether this record says that the unitig has been removed from the graph.
    pub is_removed: bool,
    /// The bucket that holds the unitig, to which any reply is sent.
    pub reply_to: BucketId,
    /// Twice the position of the unitig in that bucket, plus one for its last end.
    pub end: u32,
    pub coverage: Coverage,
    pub gc_bin: GcBin,
    /// Five bits of the fingerprint at the unitig's other end. The two arms of a bubble agree in them.
    pub far_junction: u8,
}

impl<const W: usize> EndRecord<W> {
    /// The length of a record in words, unless its unitig is extremely long or deep.
    pub const WORDS: usize = 2 + W;

    /// Sends the records of both ends of a unitig to their junctions. It has this `position` in its bucket.
    #[inline]
    pub fn send_both(
        unitig: &Piece,
        k: usize,
        reply_to: BucketId,
        position: usize,
        is_removed: bool,
        outbox: &mut Outbox,
    ) -> Result<()> {
        assert!(reply_to >> BUCKET_BITS == 0 && (2 * position) >> END_BITS == 0, "a graph has less than a terabyte");
        let sides = [0, 1].map(|end| JunctionSide::<W>::at_end(unitig.sequence, end, k));
        let (junctions, coverage) = (sides.map(|side| side.key()), unitig.coverage(k));
        let gc_bin = GcBin::of(coverage, unitig.sequence.gc_bases(), k);
        (0..2).try_for_each(|end| {
            let record = Self {
                junction: junctions[end],
                enters: sides[end].enters,
                palindrome: sides[end].palindrome,
                base: unitig.sequence.reversed_if(end == 1).base(k - 1),
                is_removed,
                reply_to,
                end: (2 * position + end) as u32,
                coverage,
                gc_bin,
                far_junction: junctions[end ^ 1][0] as u8 & 31,
            };
            outbox.send_by_hash(sides[end].junction.digest(), &record)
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

    /// Whether this end is linked to no other, given all the ends at its junction.
    pub fn is_dead_end(&self, all: &[Self]) -> bool {
        self.neighbours(all).next().is_none()
    }

    /// The coverage of each unitig on this side of the junction, including this one, given all the ends there.
    pub fn branches(&self, all: &[Self]) -> impl Iterator<Item = Coverage> {
        all.iter().filter(|other| other.enters == self.enters).map(|branch| branch.coverage)
    }
}

impl<const W: usize> Record<'_> for EndRecord<W> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let Self { junction, enters, palindrome, base, is_removed, reply_to, end, coverage, gc_bin, far_junction } =
            *self;
        let flags = base | u8::from(is_removed) << 2 | u8::from(enters) << 3 | u8::from(palindrome) << 4;
        let small = u64::from(far_junction) << 10 | u64::from(gc_bin.0) << 5 | u64::from(flags);
        ((u64::from(end) << BUCKET_BITS | u64::from(reply_to)) << 15 | small, junction, coverage).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let (small, junction, coverage): (u64, _, _) = Record::take(words);
        Self {
            junction,
            enters: small & 8 != 0,
            palindrome: small & 16 != 0,
            base: small as u8 & 3,
            is_removed: small & 4 != 0,
            reply_to: (small >> 15) as BucketId & ((1 << BUCKET_BITS) - 1),
            end: (small >> (15 + BUCKET_BITS)) as u32,
            coverage,
            gc_bin: GcBin((small >> 5) as u8 & 31),
            far_junction: (small >> 10) as u8 & 31,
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
            graph.bucket(bucket)?.pieces().enumerate().try_for_each(|(at, (_, unitig))| {
                EndRecord::<W>::send_both(&unitig, graph.k(), reply_to, at, false, outbox)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_greatest_numbers_come_back_as_they_were_written() {
        for (kmers, total_count) in [(1, 0), ((1 << 24) - 1, (1 << 40) - 1), (1 << 24, 5), (7, 1 << 40)] {
            let record = EndRecord {
                junction: [u64::MAX, 7],
                enters: true,
                palindrome: false,
                base: 2,
                is_removed: false,
                reply_to: (1 << BUCKET_BITS) - 1,
                end: (1 << END_BITS) - 2,
                coverage: Coverage::new(kmers, total_count),
                gc_bin: GcBin(29),
                far_junction: 30,
            };
            let mut words = Vec::new();
            record.write(&mut words);
            assert_eq!(Vec::from_iter(EndRecord::read_all(&words)), [record]);
        }
    }
}
