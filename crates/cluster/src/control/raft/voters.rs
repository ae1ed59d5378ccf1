//! Chooses which nodes are voters: five or three, spread so that the loss of one host leaves a majority.

use std::collections::{BTreeMap, BTreeSet};

use crate::config::host_part;
use crate::protocol::raft::VoterId;
use crate::source::hash_of;

/// The nodes that are expected to found a new job's first group, on as many hosts as there are.
pub(crate) fn seeds(peers: &[String]) -> Vec<usize> {
    let mut on_host = BTreeMap::new();
    let mut by_turn: Vec<(usize, usize)> = Vec::new();
    for (node, address) in peers.iter().enumerate() {
        let earlier = on_host.entry(host_part(address)).or_insert(0);
        by_turn.push((*earlier, node));
        *earlier += 1;
    }
    by_turn.sort_unstable();
    by_turn.into_iter().take(if peers.len() < 5 { 3 } else { 5 }).map(|(_, node)| node).collect()
}

/// The order in which nodes that are not voters take turns to found a group. It is shuffled, so that the loss of the first
/// hosts does not take all the early turns.
pub(crate) fn founders(nodes: usize) -> Vec<usize> {
    let mut order = Vec::from_iter(0..nodes);
    order.sort_by_cached_key(hash_of);
    order
}

/// The best voters among live processes, which are given with their hosts and in order of preference.
///
/// The first is always chosen. Surviving the loss of a host comes before size. Four voters are no safer than three, so
/// there are never four. With fewer than three candidates, the answer is `None`.
pub(crate) fn choose(candidates: &[(VoterId, &str)]) -> Option<BTreeSet<VoterId>> {
    let pick = |size: usize, most_on_a_host: usize| {
        let mut on_host = BTreeMap::new();
        let has_room = |(_, host): &&(VoterId, &str)| {
            *on_host.entry(host.to_string()).and_modify(|count| *count += 1).or_insert(1) <= most_on_a_host
        };
        let picked: BTreeSet<_> = candidates.iter().filter(has_room).take(size).map(|&(id, _)| id).collect();
        (picked.len() == size).then_some(picked)
    };
    [(5, 2), (3, 1), (5, 5), (3, 3)].into_iter().find_map(|(size, most_on_a_host)| pick(size, most_on_a_host))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(hosts: &str) -> Option<Vec<usize>> {
        let candidate = |node| (VoterId { node, incarnation: 0 }, &hosts[node..=node]);
        let candidates: Vec<_> = (0..hosts.len()).map(candidate).collect();
        choose(&candidates).map(|voters| voters.iter().map(|id| id.node).collect())
    }

    #[test]
    fn no_host_holds_a_majority_when_there_are_three() {
        assert_eq!(chosen("aaabbc"), Some(vec![0, 1, 3, 4, 5]));
        assert_eq!(chosen("aaabc"), Some(vec![0, 3, 4]));
    }

    #[test]
    fn with_fewer_hosts_preference_decides() {
        assert_eq!(chosen("aaaaab"), Some(vec![0, 1, 2, 3, 4]));
    }

    #[test]
    fn the_group_shrinks_to_three_and_no_further() {
        assert_eq!(chosen("aaaa"), Some(vec![0, 1, 2]));
        assert_eq!(chosen("ab"), None);
    }
}
