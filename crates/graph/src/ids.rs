//! How to find the node that holds a unitig, given its id.

use std::ops::Range;
use std::sync::Arc;

use thresh_exchange::{Result, Team};
pub use thresh_rules::{UnitigEnd, UnitigId};

use crate::shuffle::{BucketId, BucketLayout, Record, Word};

impl Record<'_> for UnitigEnd {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        self.number().write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        Self::from_number(u64::take(words))
    }
}

impl Record<'_> for Option<UnitigEnd> {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        self.map_or(0, |end| end.number() + 1).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        u64::take(words).checked_sub(1).map(UnitigEnd::from_number)
    }
}

/// Says where each id is held. Every bucket holds a contiguous range of ids, and so does every node.
///
/// Each node knows the first id of all buckets in the team, which takes a megabyte for a graph of 25 GB. It can therefore
/// address a record to any unitig without asking another node. Cloning this is cheap.
#[derive(Clone, Debug)]
pub struct IdRanges {
    layout: BucketLayout,
    rank: usize,
    /// The first id in each bucket of the team, followed by the number of ids.
    starts: Arc<[u64]>,
    /// The bucket of every id that is a multiple of 2 to the power of `step_bits`. Most buckets hold one or two of those.
    guide: Arc<[BucketId]>,
    step_bits: u32,
}

impl IdRanges {
    /// Numbers the items of all buckets in order, given how many there are in each of this node's buckets.
    pub(crate) fn new(team: &Team, layout: BucketLayout, counts: Vec<u64>) -> Result<Self> {
        assert_eq!(counts.len(), layout.buckets_per_node);
        let mut starts = vec![0];
        for count in team.all_gather(counts)?.into_iter().flatten() {
            starts.push(starts[starts.len() - 1] + count);
        }
        let total = starts[starts.len() - 1];
        let step_bits = (total / starts.len() as u64).max(1).ilog2();
        let bucket_of = |id| (starts.partition_point(|&start| start <= id) - 1) as BucketId;
        let guide = (0..total).step_by(1 << step_bits).map(bucket_of).collect();
        Ok(Self { layout, rank: team.rank(), starts: starts.into(), guide, step_bits })
    }

    /// The number of ids on all nodes together.
    pub fn total(&self) -> u64 {
        self.starts[self.starts.len() - 1]
    }

    /// The layout for a shuffle to the buckets of [`bucket_of`](Self::bucket_of), whose records take about `words`
    /// words on all nodes together.
    pub fn layout(&self, team: &Team, words: u64) -> BucketLayout {
        self.layout.with_volume(team, words)
    }

    /// The bucket that holds an id.
    #[inline]
    pub fn bucket_of(&self, id: u64) -> BucketId {
        assert!(id < self.total(), "there is no id {id}");
        let mut bucket = self.guide[(id >> self.step_bits) as usize];
        bucket += BucketId::from(self.starts[bucket as usize + 1] <= id);
        while self.starts[bucket as usize + 1] <= id {
            bucket += 1;
        }
        bucket
    }

    /// The position of the bucket that holds one of this node's ids, among the node's buckets.
    #[inline]
    pub fn local_bucket_of(&self, id: u64) -> usize {
        (self.bucket_of(id) - self.local_bucket_id(0)) as usize
    }

    /// The rank of the node that holds an id, and the position of the id among those of that node.
    #[inline]
    pub fn locate(&self, id: u64) -> (usize, usize) {
        let rank = self.layout.rank_of(self.bucket_of(id));
        (rank, (id - self.of_node(rank).start) as usize)
    }

    /// The ids that the node with this rank holds.
    #[inline]
    pub fn of_node(&self, rank: usize) -> Range<u64> {
        let buckets = self.layout.buckets_per_node;
        self.starts[rank * buckets]..self.starts[(rank + 1) * buckets]
    }

    /// The ids that this node holds.
    #[inline]
    pub fn local(&self) -> Range<u64> {
        self.of_node(self.rank)
    }

    /// The number of buckets on this node.
    pub fn local_buckets(&self) -> usize {
        self.layout.buckets_per_node
    }

    /// The ids in one of this node's buckets, given its position among them.
    #[inline]
    pub fn of_local_bucket(&self, bucket: usize) -> Range<u64> {
        let bucket = self.local_bucket_id(bucket) as usize;
        self.starts[bucket]..self.starts[bucket + 1]
    }

    #[inline]
    pub(crate) fn local_bucket_id(&self, bucket: usize) -> BucketId {
        self.layout.bucket_id(self.rank, bucket)
    }
}
