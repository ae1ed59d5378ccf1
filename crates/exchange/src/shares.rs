//! Divides the range of a hash among the nodes of a team, so that a slower node can be given less of every exchange.
//!
//! The range is cut into equal *slots*, and each node gets a run of as many slots as its share. The runs are in the
//! order of the ranks, so data that is sorted by hash stays sorted from the first node to the last.

use serde::{Deserialize, Serialize};

/// What a node has to work with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Capacity {
    /// The threads of its program.
    pub threads: usize,
    /// The size of its pool.
    pub pool_bytes: u64,
}

/// Which node owns each hash. All nodes of a team have the same shares.
#[derive(Debug)]
pub struct Shares {
    slots: Vec<Slot>,
}

#[derive(Clone, Copy, Debug)]
struct Slot {
    rank: u16,
    /// The position of this slot among those of its node.
    position: u8,
    /// The number of slots that its node has.
    share: u8,
}

impl Shares {
    /// Gives each rank a part of the hashes in proportion to its share, which must not be zero.
    pub fn new(shares: &[u8]) -> Self {
        assert!(!shares.contains(&0), "every node owns some hashes");
        let slots_of = |(rank, &share)| (0..share).map(move |position| Slot { rank, position, share });
        Self { slots: (0..).zip(shares).flat_map(slots_of).collect() }
    }

    /// The share of each rank.
    pub fn all(&self) -> impl Iterator<Item = u8> {
        self.slots.iter().filter(|slot| slot.position == 0).map(|slot| slot.share)
    }

    /// The rank that owns a uniformly distributed hash. It depends only on the high bits.
    #[inline]
    pub fn rank_of(&self, hash: u64) -> usize {
        self.slot_of(hash).0.rank.into()
    }

    /// The rank that owns a hash, and which of so many equal parts of that node's hashes it is in. A greater hash never
    /// gets a lesser pair.
    #[inline]
    pub fn locate(&self, hash: u64, parts: u32) -> (usize, u32) {
        let (slot, within_slot) = self.slot_of(hash);
        let scaled = u64::from(slot.position) * u64::from(parts) + (((within_slot >> 32) * u64::from(parts)) >> 32);
        (slot.rank.into(), (scaled / u64::from(slot.share)) as u32)
    }

    /// The slot of a hash, and how far into the slot it lies, out of 2^64.
    #[inline]
    fn slot_of(&self, hash: u64) -> (Slot, u64) {
        let scaled = u128::from(hash) * self.slots.len() as u128;
        (self.slots[(scaled >> 64) as usize], scaled as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashes_keep_their_order_and_fill_each_part_of_a_node_by_its_share() {
        const HASHES: u64 = 49 * 5 * 100;
        let (sizes, parts) = ([32, 1, 16], 5);
        let shares = Shares::new(&sizes);
        let hashes = (0..HASHES).map(|at| u64::MAX / HASHES * at + u64::MAX / HASHES / 2);
        let places: Vec<_> = hashes.clone().map(|hash| shares.locate(hash, parts)).collect();
        assert!(places.is_sorted() && hashes.zip(&places).all(|(hash, place)| shares.rank_of(hash) == place.0));
        let counts: Vec<_> = places.chunk_by(|a, b| a == b).map(<[_]>::len).collect();
        assert_eq!(counts, sizes.map(|share| [100 * usize::from(share); 5]).concat());
        assert_eq!([0, u64::MAX].map(|hash| shares.locate(hash, u32::MAX)), [(0, 0), (2, u32::MAX - 1)]);
    }
}
