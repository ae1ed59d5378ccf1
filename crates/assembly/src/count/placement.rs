//! Decides which node owns each shard. Every node computes the same answer from the inventories of all nodes.
//!
//! A shard stays on the node where most of its work has already been done. The other shards are dealt out, heaviest first,
//! each to the node that would be the first to have counted it, given its speed and what it has left. A tie goes to the faster node, and then to
//! the higher rank. That is because the heaviest shard needs the most memory, and the lowest ranks already use more
//! than the others for reductions and for leading the job.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// Loads are reckoned for a member with this share.
const FULL_SHARE: u64 = 1000;

/// What one member holds of a table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Inventory {
    /// The digest of the plan under which its shards and inboxes were made.
    pub plan: Option<u64>,
    pub counted: Vec<u32>,
    pub inboxes: Vec<InboxInventory>,
}

/// The shards of one inbox, and whether it has received a message from every batch.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct InboxInventory {
    pub shards: Vec<u32>,
    pub is_complete: bool,
}

impl Inventory {
    pub fn shards(&self) -> usize {
        self.counted.len() + self.inboxes.iter().map(|inbox| inbox.shards.len()).sum::<usize>()
    }

    /// Those of them that need no further message.
    pub fn complete_shards(&self) -> usize {
        let complete = self.inboxes.iter().filter(|inbox| inbox.is_complete);
        self.counted.len() + complete.map(|inbox| inbox.shards.len()).sum::<usize>()
    }
}

/// Where the owner of a shard gets its content from. The variants that need less work come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ShardSource {
    /// It has counted the shard already.
    Counted,
    /// From its inbox of this index, which has all its messages.
    Complete(usize),
    /// From its inbox of this index, which may be one of the new ones that follow the old.
    Incomplete(usize),
}

/// Gives the rank that owns each shard, and where it gets the content from. Each member gets work in proportion to its share.
///
/// The shards that are new to a member are dealt to its new inboxes in the order `waves`, over and over.
pub(super) fn place(
    inventories: &[Inventory],
    weights: &[u64],
    shares: &[u64],
    waves: &[usize],
) -> Vec<(usize, ShardSource)> {
    let mut placed: Vec<Option<(usize, ShardSource)>> = vec![None; weights.len()];
    for (rank, inventory) in inventories.iter().enumerate() {
        let mut offer = |shards: &[u32], source| {
            for &shard in shards {
                let place = &mut placed[shard as usize];
                *place = place.filter(|&(_, best)| best <= source).or(Some((rank, source)));
            }
        };
        offer(&inventory.counted, ShardSource::Counted);
        for (index, inbox) in inventory.inboxes.iter().enumerate() {
            offer(
                &inbox.shards,
                if inbox.is_complete { ShardSource::Complete(index) } else { ShardSource::Incomplete(index) },
            );
        }
    }
    let burden = |rank: usize, weight: u64| weight * FULL_SHARE / shares[rank];
    let mut loads = vec![0; inventories.len()];
    for (place, weight) in placed.iter().zip(weights) {
        if let Some((rank, ShardSource::Complete(_) | ShardSource::Incomplete(_))) = place {
            loads[*rank] += burden(*rank, *weight);
        }
    }
    let mut by_share = BTreeMap::<u64, BTreeSet<_>>::new();
    for (rank, load) in loads.into_iter().enumerate() {
        by_share.entry(shares[rank]).or_default().insert((load, Reverse(rank)));
    }
    let mut unplaced: Vec<usize> = (0..weights.len()).filter(|&shard| placed[shard].is_none()).collect();
    unplaced.sort_by_key(|&shard| Reverse(weights[shard]));
    let mut next_waves = vec![waves.iter().cycle(); inventories.len()];
    for shard in unplaced {
        let with_it = |&(load, Reverse(rank)): &(u64, _)| (load + burden(rank, weights[shard].max(1)), Reverse(rank));
        let alike = by_share.values_mut().rev().min_by_key(|it| it.first().map(|first| with_it(first).0));
        let alike = alike.expect("a team has members");
        let (load, Reverse(rank)) = with_it(&alike.pop_first().expect("some member has this share"));
        alike.insert((load, Reverse(rank)));
        let wave = next_waves[rank].next().expect("there is a wave");
        placed[shard] = Some((rank, ShardSource::Incomplete(inventories[rank].inboxes.len() + wave)));
    }
    placed.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_lost_shards_move_and_they_go_to_the_least_busy() {
        let inbox = |shards: &[u32]| InboxInventory { shards: shards.to_vec(), is_complete: true };
        let inventories = [
            Inventory { counted: vec![0], inboxes: vec![inbox(&[1, 2])], ..Inventory::default() },
            Inventory { counted: vec![2, 3], ..Inventory::default() },
            Inventory::default(),
        ];
        let new = ShardSource::Incomplete(0);
        let expected = [
            (0, ShardSource::Counted),
            (0, ShardSource::Complete(0)),
            (1, ShardSource::Counted),
            (1, ShardSource::Counted),
            (1, new),
            (2, new),
        ];
        assert_eq!(place(&inventories, &[9, 9, 9, 9, 4, 5], &[FULL_SHARE; 3], &[0]), expected);
    }

    #[test]
    fn a_small_member_gets_no_shard_that_it_would_finish_after_the_others() {
        let shares = [FULL_SHARE / 4, FULL_SHARE, FULL_SHARE];
        let placement = place(&vec![Inventory::default(); 3], &[10; 14], &shares, &[0]);
        assert_eq!(placement.iter().filter(|place| place.0 == 0).count(), 1);
    }

    #[test]
    fn a_slow_member_gets_its_share_and_not_the_heaviest_shard() {
        let weights = [[20].as_slice(), &[10; 88]].concat();
        let placement =
            place(&vec![Inventory::default(); 3], &weights, &[FULL_SHARE, FULL_SHARE, FULL_SHARE / 4], &[0]);
        assert_ne!(placement[0].0, 2);
        assert_eq!(placement.iter().filter(|place| place.0 == 2).count(), 10);
    }
}
