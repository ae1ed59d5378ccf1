//! Chooses which nodes are voters: five or three, spread so that the loss of one rack or host leaves a majority.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::raft::VoterId;
use crate::source::hash_of;
use crate::spec::{Location, host_part};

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

/// The best voters among live processes, which are given with their places and in order of preference.
///
/// The first is always chosen. Surviving the loss of a rack or a host comes before size. Four voters are no safer than three, so
/// there are never four. With fewer than three candidates, the answer is `None`.
pub(crate) fn choose(candidates: &[(VoterId, &Location)]) -> Option<BTreeSet<VoterId>> {
    // Voters that are less than this distance apart may be lost together, and must then be under half.
    [(5, 2), (3, 2), (5, 1), (3, 1), (5, 0), (3, 0)].into_iter().find_map(|(size, distance)| {
        let mut picked = BTreeMap::<_, &Location>::new();
        for &(id, place) in candidates {
            let near = picked.values().filter(|other| other.distance(place) < distance).count();
            picked.extend((picked.len() < size && near < size / 2).then_some((id, place)));
        }
        (picked.len() == size).then(|| picked.into_keys().collect())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(hosts: &str) -> Option<Vec<usize>> {
        chosen_in_racks(hosts, "")
    }

    fn chosen_in_racks(hosts: &str, racks: &str) -> Option<Vec<usize>> {
        let place = |(node, host): (usize, char)| Location {
            host: host.into(),
            rack: racks.chars().nth(node).map(String::from),
        };
        let places = Vec::from_iter(hosts.char_indices().map(place));
        let candidate = |node| (VoterId { node, incarnation: 0 }, &places[node]);
        let candidates: Vec<_> = (0..hosts.len()).map(candidate).collect();
        choose(&candidates).map(|voters| voters.iter().map(|id| id.node).collect())
    }

    #[test]
    fn no_host_holds_a_majority_when_there_are_three() {
        assert_eq!(chosen("aaabbc"), Some(vec![0, 1, 3, 4, 5]));
        assert_eq!(chosen("aaabc"), Some(vec![0, 3, 4]));
    }

    #[test]
    fn no_rack_holds_a_majority_when_there_are_three() {
        assert_eq!(chosen_in_racks("abcdefghi", "xxxyyyzzz"), Some(vec![0, 1, 3, 4, 6]));
        assert_eq!(chosen_in_racks("abcdef", "xxxxyz"), Some(vec![0, 4, 5]));
        assert_eq!(chosen_in_racks("aaabcd", "xxxxyy"), Some(vec![0, 1, 3, 4, 5]));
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
