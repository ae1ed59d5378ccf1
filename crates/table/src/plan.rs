//! Where every junction and k-mer belongs. All nodes and clients of a job hold the same plan.

use serde::{Deserialize, Serialize};

use crate::layout::Layout;

/// One partition of one shard.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    bytemuck::Pod,
    bytemuck::Zeroable,
)]
#[repr(C)]
pub struct Place {
    /// Below [`Plan::shards`].
    pub shard: u32,
    /// Within the shard.
    pub partition: u32,
}

/// What senders do with the super-k-mers of a slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Heat {
    /// Send each as it comes.
    Cold,
    /// Send each distinct one of a batch once, with its weight.
    Combined,
    /// Deal their junctions out over all shards, so many consecutive ones at a time. The number is odd.
    Split(u8),
}

/// The partitioning of one round of one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub(crate) layout: Layout,
    /// By slot.
    pub(crate) heat: Vec<Heat>,
    /// By shard.
    pub(crate) weights: Vec<u64>,
    /// Whether split junctions are combined too.
    pub(crate) combine: bool,
    /// How many partitions of each shard take split junctions. They take nothing else, so a cold super-k-mer knows
    /// that its neighbour is foreign without asking whether that was split.
    pub(crate) split_partitions: u32,
    /// The expected size of a shard's records.
    pub(crate) shard_bytes: u64,
}

impl Plan {
    /// The length of a k-mer.
    pub fn k(&self) -> usize {
        self.layout.k
    }

    /// The number of shards, 16 or more for each node, or 4 in the largest teams.
    pub fn shards(&self) -> usize {
        self.layout.shards()
    }

    /// The expected size of a shard's records.
    pub fn shard_bytes(&self) -> u64 {
        self.shard_bytes
    }

    /// The expected load of a shard, in no particular unit, and never zero.
    pub fn weight(&self, shard: u32) -> u64 {
        self.weights[shard as usize]
    }

    /// The number of partitions in a shard.
    pub(crate) fn partitions(&self) -> usize {
        (1 << self.layout.partition_bits) + self.split_partitions as usize
    }

    pub(crate) fn place_of(&self, home: u32) -> Place {
        Place { shard: self.layout.shard_of(home), partition: self.layout.partition_of(home) }
    }
}
