//! Which members keep the pledge of a streamed batch.
//!
//! A pledge is on three members, on three hosts, or on as many of either as the team has. So it outlasts any two
//! nodes, where the batch itself outlasts one. The same rule tells a later team whether those whom it has lost could
//! have been all the witnesses of some batch.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::config::Location;

const WITNESSES: usize = 3;

/// Which ranks of a team share a host.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seating {
    /// A number for the host of each rank.
    hosts: Vec<usize>,
    host_count: usize,
}

impl Seating {
    pub fn of(locations: &[Location]) -> Self {
        let mut numbers = BTreeMap::new();
        let mut number = |host| {
            let next = numbers.len();
            *numbers.entry(host).or_insert(next)
        };
        let hosts = locations.iter().map(|location| number(&location.host)).collect();
        Self { hosts, host_count: numbers.len() }
    }

    /// Whether these ranks, which must differ, are enough to witness a batch.
    pub fn are_enough(&self, ranks: &[usize]) -> bool {
        ranks.len() >= WITNESSES.min(self.hosts.len()) && self.span_enough_hosts(ranks)
    }

    /// The ranks that must join `witnesses` for them to be enough. `turn` spreads that duty over the team.
    pub fn further_witnesses(&self, witnesses: &[usize], turn: usize) -> Vec<usize> {
        let mut all = witnesses.to_vec();
        while !self.are_enough(&all) {
            let needs_host = !self.span_enough_hosts(&all);
            let is_apart = |a: usize, b: usize| if needs_host { self.hosts[a] != self.hosts[b] } else { a != b };
            let fit: Vec<_> = (0..self.hosts.len()).filter(|&rank| all.iter().all(|&it| is_apart(rank, it))).collect();
            all.push(fit[turn % fit.len()]);
        }
        all.split_off(witnesses.len())
    }

    fn span_enough_hosts(&self, ranks: &[usize]) -> bool {
        let hosts: BTreeSet<_> = ranks.iter().map(|&rank| self.hosts[rank]).collect();
        hosts.len() >= WITNESSES.min(self.host_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seating(hosts: &str) -> Seating {
        Seating::of(&hosts.chars().map(|host| Location { host: host.into(), rack: None }).collect::<Vec<_>>())
    }

    #[test]
    fn witnesses_are_three_and_as_far_apart_as_the_team_allows() {
        let cases: [(&str, &[usize], &[usize]); _] = [
            ("a", &[0], &[]),
            ("aa", &[1], &[0]),
            ("aaaa", &[0, 1], &[2]),
            ("aaab", &[0, 1], &[3]),
            ("aabb", &[0, 2], &[1]),
            ("aabbc", &[0, 1, 2], &[4]),
            ("aabbc", &[], &[0, 2, 4]),
        ];
        for (hosts, witnesses, further) in cases {
            assert_eq!(seating(hosts).further_witnesses(witnesses, 0), further, "{hosts}");
        }
    }

    #[test]
    fn neither_two_nodes_nor_one_host_of_several_are_enough() {
        assert!(!seating("aaaa").are_enough(&[0, 1]));
        assert!(!seating("aaab").are_enough(&[0, 1, 2]));
        assert!(!seating("aabbc").are_enough(&[0, 1, 2, 3]));
        assert!(seating("aaab").are_enough(&[0, 1, 3]));
    }
}
