//! Divides the batches among their holders, so that every thread scans about as many.
//!
//! A batch is scanned by its first holder if that leaves the members even, since what a node has learnt of a batch serves it
//! in later epochs. Otherwise batches are passed on along the shortest chains of members that share some.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

/// The number of batches for each list of the ranks that may scan them.
pub(super) type Groups = BTreeMap<Vec<usize>, usize>;

/// For each group that is not all scanned by its first rank, how many batches each of its ranks has yet to be dealt.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Division(BTreeMap<Vec<usize>, Vec<usize>>);

impl Division {
    /// No rank gets more than about 5% above the mean for each of its `threads`, unless the holders leave no way.
    pub fn new(groups: &Groups, threads: &[usize]) -> Self {
        let (ranks, all_threads) = (threads.len(), threads.iter().sum::<usize>());
        let mut most = 1 + groups.values().sum::<usize>() / ranks * 21 / 20;
        loop {
            match Self::within(groups, &Vec::from_iter(threads.iter().map(|it| most * it * ranks / all_threads))) {
                Some(division) => return division,
                None => most += most.div_ceil(8),
            }
        }
    }

    /// Gives the rank that scans the next batch of a group. All of its holders must ask for its batches in the same order.
    pub fn deal(&mut self, group: &[usize]) -> usize {
        let Some(left) = self.0.get_mut(group) else { return group[0] };
        let place = left.iter().position(|&it| it > 0).expect("every batch has been counted");
        left[place] -= 1;
        group[place]
    }

    /// Finds a division in which no rank has more than its `most`, by augmenting paths.
    fn within(groups: &Groups, most: &[usize]) -> Option<Self> {
        let ranks = most.len();
        let (mut loads, mut seats, mut shares) = (vec![0; ranks], vec![Vec::new(); ranks], Vec::new());
        for (group, (holders, &count)) in groups.iter().enumerate() {
            loads[holders[0]] += count;
            holders.iter().enumerate().for_each(|(place, &rank)| seats[rank].push((group, place)));
            shares.push((holders, Vec::from_iter((0..holders.len()).map(|place| if place == 0 { count } else { 0 }))));
        }
        for source in 0..ranks {
            while loads[source] > most[source] {
                // For each rank that has been reached: through which group, from which place in it, and to which.
                let (mut reached, mut queue) = (BTreeMap::new(), VecDeque::from([source]));
                let sink = loop {
                    let rank = queue.pop_front()?;
                    if loads[rank] < most[rank] {
                        break rank;
                    }
                    for &(group, from) in seats[rank].iter().filter(|&&(group, from)| shares[group].1[from] > 0) {
                        for (to, &next) in shares[group].0.iter().enumerate() {
                            if next != source && !reached.contains_key(&next) {
                                reached.insert(next, (group, from, to));
                                queue.push_back(next);
                            }
                        }
                    }
                };
                let before = |&&(group, from, _): &&(usize, usize, usize)| reached.get(&shares[group].0[from]);
                let path = Vec::from_iter(std::iter::successors(reached.get(&sink), before).copied());
                let limits = path.iter().map(|&(group, from, _)| shares[group].1[from]);
                let moved = limits.fold((loads[source] - most[source]).min(most[sink] - loads[sink]), usize::min);
                for (group, from, to) in path {
                    shares[group].1[from] -= moved;
                    shares[group].1[to] += moved;
                }
                loads[source] -= moved;
                loads[sink] += moved;
            }
        }
        shares.retain(|(_, shares)| shares[1..].iter().any(|&it| it > 0));
        Some(Self(shares.into_iter().map(|(holders, shares)| (holders.clone(), shares)).collect()))
    }
}

/// The ranks that hold less than half of what each should scan, as one does that has joined with an empty disk.
pub(super) fn short_of_batches(groups: &Groups, ranks: usize) -> Vec<usize> {
    let (mut held, share) = (vec![0; ranks], groups.values().sum::<usize>() / ranks);
    groups.iter().for_each(|(holders, count)| holders.iter().for_each(|&rank| held[rank] += count));
    (0..ranks).filter(|&rank| 2 * held[rank] < share).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many batches each rank is dealt.
    fn loads(groups: &Groups, threads: &[usize]) -> Vec<usize> {
        let (mut division, mut loads) = (Division::new(groups, threads), vec![0; threads.len()]);
        groups.iter().for_each(|(group, &count)| (0..count).for_each(|_| loads[division.deal(group)] += 1));
        loads
    }

    #[test]
    fn the_batches_of_a_lost_host_are_passed_on_along_the_ring() {
        let ring = Groups::from_iter((0..16).flat_map(|it| [1, 15].map(|step| (vec![it, (it + step) % 16], 50))));
        assert!(Division::new(&ring, &[1; 16]).0.is_empty());
        let mut left = Groups::new();
        for (mut holders, count) in ring {
            holders.retain(|&it| it != 15);
            *left.entry(holders).or_default() += count;
        }
        assert_eq!(loads(&left, &[1; 15]).into_iter().max(), Some(112));
    }

    #[test]
    fn a_large_member_keeps_what_it_has_read_as_far_as_its_threads_go() {
        assert_eq!(loads(&[(vec![0, 1], 80), (vec![1, 0], 20)].into(), &[4, 1]), [80, 20]);
        assert_eq!(loads(&[(vec![1, 0], 100)].into(), &[4, 1]), [79, 21]);
    }

    #[test]
    fn holders_that_cannot_pass_batches_on_share_them_among_themselves() {
        let loads = loads(&[(vec![0, 1], 300), (vec![0, 2], 300)].into(), &[1; 12]);
        assert!(loads[..3].iter().all(|&it| it <= 225) && loads.iter().sum::<usize>() == 600, "{loads:?}");
    }
}
