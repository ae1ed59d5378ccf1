//! Which member owns each shard. Every member works this out alike, from what all of them hold.
//!
//! A shard stays wherever the most of its work is already done. The rest go, heaviest first, to whoever has the least
//! left to count for its share. Ties go to the greatest share, and then to the last rank: the heaviest shard takes the
//! most memory to count, and the first ranks spend theirs on reductions and on leading.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// The share of a member that is as fast as most.
pub(super) const FULL_SHARE: u64 = 1000;

/// What one member holds of a table.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Inventory {
    /// The digest of the plan that the rest was made under.
    pub plan: Option<u64>,
    pub counted: Vec<u32>,
    /// Copies of shards that other members counted.
    pub replicas: Vec<u32>,
    pub inboxes: Vec<InboxInventory>,
}

/// Shards whose super-k-mers arrive together.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct InboxInventory {
    pub shards: Vec<u32>,
    pub is_complete: bool,
}

impl Inventory {
    pub fn shards(&self) -> usize {
        self.counted.len() + self.inboxes.iter().map(|inbox| inbox.shards.len()).sum::<usize>()
    }
}

/// How an owner comes by a shard, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Means {
    Counted,
    Replica,
    /// From its inbox of this index, which has all its messages.
    Complete(usize),
    /// From its inbox of this index, which may be a new one that follows the old.
    Incomplete(usize),
}

/// The owner of each shard, and its means. Each member has a share, out of [`FULL_SHARE`].
pub(super) fn place(inventories: &[Inventory], weights: &[u64], shares: &[u64]) -> Vec<(usize, Means)> {
    let mut placed: Vec<Option<(usize, Means)>> = vec![None; weights.len()];
    for (rank, inventory) in inventories.iter().enumerate() {
        let mut offer = |shards: &[u32], means| {
            for &shard in shards {
                let place = &mut placed[shard as usize];
                *place = place.filter(|&(_, best)| best <= means).or(Some((rank, means)));
            }
        };
        offer(&inventory.counted, Means::Counted);
        offer(&inventory.replicas, Means::Replica);
        for (index, inbox) in inventory.inboxes.iter().enumerate() {
            offer(&inbox.shards, if inbox.is_complete { Means::Complete(index) } else { Means::Incomplete(index) });
        }
    }
    let burden = |rank: usize, weight: u64| weight * FULL_SHARE / shares[rank];
    let mut loads = vec![0; inventories.len()];
    for (place, weight) in placed.iter().zip(weights) {
        if let Some((rank, Means::Complete(_) | Means::Incomplete(_))) = place {
            loads[*rank] += burden(*rank, *weight);
        }
    }
    let mut by_load: BTreeSet<_> = (0..).zip(loads).map(|(rank, load)| (load, Reverse((shares[rank], rank)))).collect();
    let mut unplaced: Vec<usize> = (0..weights.len()).filter(|&shard| placed[shard].is_none()).collect();
    unplaced.sort_by_key(|&shard| Reverse(weights[shard]));
    for shard in unplaced {
        let (load, Reverse((share, rank))) = by_load.pop_first().expect("a team has members");
        placed[shard] = Some((rank, Means::Incomplete(inventories[rank].inboxes.len())));
        by_load.insert((load + burden(rank, weights[shard].max(1)), Reverse((share, rank))));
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
            Inventory { counted: vec![2], replicas: vec![0, 3], ..Inventory::default() },
            Inventory::default(),
        ];
        let new = Means::Incomplete(0);
        let expected = [
            (0, Means::Counted),
            (0, Means::Complete(0)),
            (1, Means::Counted),
            (1, Means::Replica),
            (1, new),
            (2, new),
        ];
        assert_eq!(place(&inventories, &[9, 9, 9, 9, 4, 5], &[FULL_SHARE; 3]), expected);
    }

    #[test]
    fn a_slow_member_gets_its_share_and_not_the_heaviest_shard() {
        let weights = [[20].as_slice(), &[10; 88]].concat();
        let placement = place(&vec![Inventory::default(); 3], &weights, &[FULL_SHARE, FULL_SHARE, FULL_SHARE / 4]);
        assert_ne!(placement[0].0, 2);
        assert_eq!(placement.iter().filter(|place| place.0 == 2).count(), 10);
    }
}
