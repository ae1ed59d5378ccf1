//! The plan, which says which partition every junction and k-mer belongs to. All nodes and clients of a job hold the
//! same plan.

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
    /// The number of the shard, which is less than [`Plan::shards`].
    pub shard: u32,
    /// The number of the partition within the shard.
    pub partition: u32,
}

/// What senders do with the super-k-mers of a slot, which is a group of minimizers that the sample judges together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Heat {
    /// Each super-k-mer is sent as it comes.
    Cold,
    /// Each distinct super-k-mer of a batch is sent once, with the number of its occurrences.
    Combined,
    /// The junctions are spread over all shards, in groups of `run` consecutive ones. That number is odd.
    Split {
        run: u8,
        /// Whether equal super-k-mers, and equal pieces of them, are combined too.
        combine: bool,
    },
}

/// The partitioning of one round of one job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub(crate) layout: Layout,
    /// The treatment of each slot.
    pub(crate) heat: Vec<Heat>,
    /// The expected load of each shard.
    pub(crate) weights: Vec<u64>,
    /// Whether senders also combine the equal pieces of super-k-mers that they have split.
    pub(crate) combine: bool,
    /// How many partitions of each shard take the junctions of split minimizers. These partitions take nothing else, so
    /// an ordinary super-k-mer knows that a junction with another home is foreign without asking whether it was split.
    pub(crate) split_partitions: u32,
    /// The expected size of a shard's records.
    pub(crate) shard_bytes: u64,
}

impl Plan {
    /// The length of a k-mer.
    pub fn k(&self) -> usize {
        self.layout.k
    }

    /// The number of shards. There are 16 or more for each node, except in the largest teams, which have at least 4.
    pub fn shards(&self) -> usize {
        self.layout.shards()
    }

    /// The expected size of a shard's records.
    pub fn shard_bytes(&self) -> u64 {
        self.shard_bytes
    }

    /// The expected load of a shard, relative to the others. It is never zero.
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
