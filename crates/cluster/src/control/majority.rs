//! Says whether some nodes are most of a team. Two sets that have no node in common never both are.
//!
//! Every member counts, and every host weighs the same. So a team on three hosts outlives any one of them, even one that
//! has most of its nodes. Leaders may have been given different addresses, so those count only before the first team.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use crate::source::hash_of;
use crate::spec::host_part;

/// The weight of a host, which its members share.
const HOST_WEIGHT: i64 = 1 << 32;

/// The members of a team, by host.
pub(super) struct Electorate {
    hosts: BTreeMap<u64, Vec<usize>>,
    nodes: usize,
    /// The host of node 0, if that is known.
    first_host: Option<u64>,
    /// The member whose side wins a tie, if there is one.
    casting_vote: Option<usize>,
}

impl Electorate {
    /// `hosts` has a digest of the name of each node's host, as far as they are known. If there are no members, as
    /// before the first team, all nodes stand in for them.
    pub fn new(members: &[usize], peers: &[String], hosts: &BTreeMap<usize, u64>) -> Self {
        let mut by_host = BTreeMap::<_, Vec<_>>::new();
        for node in (0..peers.len()).filter(|node| members.is_empty() || members.binary_search(node).is_ok()) {
            let host = hosts.get(&node).copied().unwrap_or_else(|| hash_of(&host_part(&peers[node])));
            by_host.entry(host).or_default().push(node);
        }
        Self { hosts: by_host, nodes: peers.len(), first_host: hosts.get(&0).copied(), casting_vote: None }
    }

    /// If so, a tie goes to the first member, by preference one on the job's first host. A team that serves lookups can
    /// outlive only one of two hosts, and the user must know which.
    pub fn led_by_first(self, is_so: bool) -> Self {
        let on_first_host = self.first_host.and_then(|host| self.hosts.get(&host)?.first());
        Self { casting_vote: on_first_host.or(self.hosts.values().flatten().min()).copied().filter(|_| is_so), ..self }
    }

    /// Whether the nodes that count outweigh the others. A tie is broken by any casting vote, by the number of members,
    /// then by that of all nodes, and then by that of the first three or five.
    pub fn is_won(&self, counts: impl Fn(usize) -> bool) -> bool {
        let by_first = || lead(0..self.nodes.min(if self.nodes < 5 { 3 } else { 5 }), &counts).cmp(&0);
        let by_nodes = || lead(0..self.nodes, &counts).cmp(&0);
        self.by_weight(&counts)
            .then(lead(self.casting_vote, &counts).cmp(&0))
            .then(self.by_members(&counts))
            .then_with(by_nodes)
            .then_with(by_first)
            .is_gt()
    }

    /// Whether the members that count are exactly half, by weight and by number, and the first is among them.
    pub fn is_first_half(&self, counts: impl Fn(usize) -> bool) -> bool {
        self.by_weight(&counts).then(self.by_members(&counts)).is_eq()
            && self.hosts.values().flatten().min().is_some_and(|&first| counts(first))
    }

    fn by_weight(&self, counts: impl Fn(usize) -> bool) -> Ordering {
        let lead_on = |nodes: &Vec<usize>| HOST_WEIGHT * lead(nodes.iter().copied(), &counts) / nodes.len() as i64;
        self.hosts.values().map(lead_on).sum::<i64>().cmp(&0)
    }

    /// Compares the number of members that count with that of the others.
    pub fn by_members(&self, counts: impl Fn(usize) -> bool) -> Ordering {
        lead(self.hosts.values().flatten().copied(), counts).cmp(&0)
    }

    /// Whether the members that do not count are all on one host, of two or more.
    pub fn lacks_only_one_host(&self, counts: impl Fn(usize) -> bool) -> bool {
        let lacking = self.hosts.values().filter(|nodes| !nodes.iter().all(|&node| counts(node)));
        self.hosts.len() > 1 && lacking.count() <= 1
    }

    /// Whether there are two hosts, and the members that count are just those of one.
    pub fn is_one_of_two_hosts(&self, counts: impl Fn(usize) -> bool) -> bool {
        self.hosts.len() == 2 && self.lacks_only_one_host(&counts) && self.lacks_only_one_host(|node| !counts(node))
    }
}

/// By how many the nodes that count outnumber the others.
fn lead(nodes: impl IntoIterator<Item = usize>, counts: impl Fn(usize) -> bool) -> i64 {
    nodes.into_iter().map(|node| if counts(node) { 1 } else { -1 }).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peers(hosts: impl IntoIterator<Item = usize>) -> Vec<String> {
        hosts.into_iter().enumerate().map(|(node, host)| format!("host{host}:{node}")).collect()
    }

    #[test]
    fn any_one_host_of_three_may_be_lost_however_the_nodes_are_dealt_out() {
        for hosts in [vec![0, 0, 0, 0, 0, 1, 2], Vec::from_iter((0..96).map(|node| node % 3))] {
            let peers = peers(hosts.clone());
            let team = Electorate::new(&[], &peers, &BTreeMap::new());
            assert!((0..3).all(|lost| team.is_won(|node| hosts[node] != lost)));
        }
    }

    #[test]
    fn of_two_sides_exactly_one_wins() {
        for hosts in [&[0, 0, 0, 0, 0, 1, 2, 3][..], &[0, 0, 0, 1, 1, 1, 2, 2], &[0; 8], &[0, 1, 2, 3, 4, 5, 6, 7]] {
            let peers = peers(hosts.iter().copied());
            for (team, side) in (0..256).flat_map(|team| (0..128).map(move |side| (team, side))) {
                let members = Vec::from_iter((0..8).filter(|node| team >> node & 1 == 1));
                let team = Electorate::new(&members, &peers, &BTreeMap::new());
                assert_ne!(team.is_won(|node| side >> node & 1 == 1), team.is_won(|node| side >> node & 1 == 0));
                let team = team.led_by_first(true);
                assert_ne!(team.is_won(|node| side >> node & 1 == 1), team.is_won(|node| side >> node & 1 == 0));
            }
        }
    }
}
