//! How to find the node that holds a unitig, given its id.

use std::ops::Range;
use std::sync::Arc;

use thresh_exchange::{Result, Team};
pub use thresh_rules::{UnitigEnd, UnitigId};
use thresh_shuffle::{BucketId, BucketLayout};

/// Says where each id is held. Every bucket holds a contiguous range of ids, and so does every node.
///
/// Each node knows the first id of all buckets in the team, which takes a megabyte for a graph of 25 GB. It can therefore
/// address a record to any unitig without asking another node. Cloning this is cheap.
#[derive(Clone, Debug)]
pub struct IdRanges {
    layout: BucketLayout,
    rank: usize,
    buckets: Ranges,
    /// The same for whole nodes. It stays in the cache, however large the graph is.
    nodes: Ranges,
}

/// Consecutive ranges of ids, from 0 on.
#[derive(Clone, Debug)]
struct Ranges {
    /// The first id in each range, followed by the number of ids.
    starts: Arc<[u64]>,
    /// The range of every id that is a multiple of 2 to the power of `step_bits`. Most ranges hold one or two of those.
    guide: Arc<[u32]>,
    step_bits: u32,
}

impl Ranges {
    fn new(starts: Vec<u64>) -> Self {
        let total = starts[starts.len() - 1];
        let step_bits = (total / starts.len() as u64).max(1).ilog2();
        let range_of = |id| (starts.partition_point(|&start| start <= id) - 1) as u32;
        let guide = (0..total).step_by(1 << step_bits).map(range_of).collect();
        Self { starts: starts.into(), guide, step_bits }
    }

    #[inline]
    fn total(&self) -> u64 {
        self.starts[self.starts.len() - 1]
    }

    /// The number of the range that holds an id.
    #[inline(always)]
    fn find(&self, id: u64) -> u32 {
        assert!(id < self.total(), "there is no id {id}");
        let mut range = self.guide[(id >> self.step_bits) as usize];
        range += u32::from(self.starts[range as usize + 1] <= id);
        while self.starts[range as usize + 1] <= id {
            range += 1;
        }
        range
    }

    #[inline]
    fn get(&self, range: usize) -> Range<u64> {
        self.starts[range]..self.starts[range + 1]
    }
}

impl IdRanges {
    /// Numbers the items of all buckets of the team in order, given how many there are in each.
    pub fn new(team: &Team, layout: BucketLayout, counts: impl IntoIterator<Item = u64>) -> Self {
        let mut starts = vec![0];
        for count in counts {
            starts.push(starts[starts.len() - 1] + count);
        }
        assert_eq!(starts.len() - 1, team.size() * layout.buckets_per_node);
        let nodes = Ranges::new(starts.iter().copied().step_by(layout.buckets_per_node).collect());
        Self { layout, rank: team.rank(), buckets: Ranges::new(starts), nodes }
    }

    /// Numbers other items in the same buckets, given how many there are in each of this node's. This takes one step.
    #[track_caller]
    pub fn renumbered(&self, team: &Team, counts: Vec<u64>) -> Result<Self> {
        Ok(Self::new(team, self.layout, team.all_gather(counts)?.into_iter().flatten()))
    }

    /// The number of ids on all nodes together.
    pub fn total(&self) -> u64 {
        self.nodes.total()
    }

    /// The layout for a shuffle to the buckets of [`bucket_of`](Self::bucket_of), whose records take about `words`
    /// words on all nodes together.
    pub fn layout(&self, team: &Team, words: u64) -> BucketLayout {
        self.layout.with_volume(team, words)
    }

    /// The bucket that holds an id.
    #[inline]
    pub fn bucket_of(&self, id: u64) -> BucketId {
        self.buckets.find(id)
    }

    /// The position of the bucket that holds one of this node's ids, among the node's buckets.
    #[inline]
    pub fn local_bucket_of(&self, id: u64) -> usize {
        (self.bucket_of(id) - self.local_bucket_id(0)) as usize
    }

    /// The rank of the node that holds an id, and the position of the id among those of that node.
    #[inline]
    pub fn locate(&self, id: u64) -> (usize, usize) {
        let rank = self.nodes.find(id) as usize;
        (rank, (id - self.of_node(rank).start) as usize)
    }

    /// The ids that the node with this rank holds.
    #[inline]
    pub fn of_node(&self, rank: usize) -> Range<u64> {
        self.nodes.get(rank)
    }

    /// The ids that this node holds.
    #[inline]
    pub fn local(&self) -> Range<u64> {
        self.of_node(self.rank)
    }

    /// The ids in any bucket of the team.
    pub fn of_bucket(&self, bucket: BucketId) -> Range<u64> {
        self.buckets.get(bucket as usize)
    }

    /// The number of buckets on this node.
    pub fn local_buckets(&self) -> usize {
        self.layout.buckets_per_node
    }

    /// The ids in one of this node's buckets, given its position among them.
    #[inline]
    pub fn of_local_bucket(&self, bucket: usize) -> Range<u64> {
        self.buckets.get(self.local_bucket_id(bucket) as usize)
    }

    /// The number of ids in each bucket of the team.
    pub(crate) fn counts(&self) -> Vec<u64> {
        self.buckets.starts.windows(2).map(|bounds| bounds[1] - bounds[0]).collect()
    }

    /// The first id in any bucket of the team.
    #[inline]
    pub(crate) fn first_in(&self, bucket: BucketId) -> u64 {
        self.buckets.starts[bucket as usize]
    }

    #[inline]
    pub(crate) fn local_bucket_id(&self, bucket: usize) -> BucketId {
        self.layout.bucket_id(self.rank, bucket)
    }
}
