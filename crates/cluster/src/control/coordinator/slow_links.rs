//! Says whose fault the busy links are.
//!
//! A link has two ends. It counts against the host whose links have lately been the slower in all, since a sick host is at
//! one end of every slow link and its partners are not. Each member names only its busiest link, and gives a sum for the
//! rest, so that heartbeats stay small. That sum counts against its own host.
//!
//! If one link is all that is slow, its ends come out nearly alike. The one that has moved more data is then given the benefit
//! of the doubt. Otherwise its other links, which are a little busy because they work, would tip the scales against it.
//! But heartbeats have connections of their own, so an end that delays those too gets no such benefit.

use std::collections::BTreeMap;

use crate::protocol::messages::Effort;

/// The links of an end that moves all the data must be slower by this part than those of an end that moves none.
const BENEFIT: f32 = 0.6;
/// The links of an end that delays heartbeats count so many times.
const WEIGHT_OF_DELAYS: f32 = 4.0;

/// A host's links to the host of this node, or those that no report names, with the part of the time that they were busy.
pub(super) type BusyLinks = (Option<usize>, f32);

/// What the reports say of one host's network.
#[derive(Default)]
pub(super) struct Network {
    /// The time for which its links were busy, added up, and divided among them by how slow they were.
    pub links: Vec<BusyLinks>,
    /// The time for which the busiest of those that have been named was busy.
    pub slowest: f32,
    /// The same with both directions of each link added up. Each end reports only one of them.
    pub slowest_both_ways: f32,
    /// The bytes that get from it to other hosts in a second, over the links that they have named.
    pub delivered: f32,
}

/// How slow the links of each host have lately been: the squares of their busy parts, added up over links and time. So one
/// slow link weighs more than the many quick ones of a host that relays.
#[derive(Default)]
pub(super) struct SlowLinks(BTreeMap<usize, f32>);

impl SlowLinks {
    /// `hosts` has the reports of each host's members, and `host_of` the host of each member. The time that has `passed` is
    /// in link time-outs, over which earlier slowness is forgotten.
    pub fn networks(
        &mut self,
        hosts: &BTreeMap<usize, Vec<Effort>>,
        host_of: &BTreeMap<usize, usize>,
        passed: f32,
        delays_heartbeats: impl Fn(usize) -> bool,
    ) -> BTreeMap<usize, Network> {
        let mut networks = BTreeMap::from_iter(hosts.keys().map(|&host| (host, Network::default())));
        // With two hosts, a slow link could be the fault of either.
        if hosts.len() < 3 {
            return networks;
        }
        let square = |(partner, busy): BusyLinks| busy * busy / partner.map_or(hosts.len() - 2, |_| 1) as f32;
        self.0.values_mut().for_each(|slowness| *slowness *= (-passed).exp());
        let mut named = BTreeMap::<_, f32>::new();
        for (&host, efforts) in hosts {
            let unnamed = (None, efforts.iter().map(|it| it.other_links.busy).fold(0.0, f32::max));
            *self.0.entry(host).or_default() += square(unnamed) * passed;
            networks.entry(host).or_default().links.push(unnamed);
            for (node, link) in efforts.iter().filter_map(|effort| effort.slowest_link) {
                let Some(&from) = host_of.get(&node) else { continue };
                named.entry((from, host)).and_modify(|busy| *busy = busy.max(link.busy)).or_insert(link.busy);
                networks.entry(from).or_default().delivered += link.speed;
            }
        }
        for (&(a, b), busy) in &named {
            [a, b].into_iter().for_each(|end| *self.0.entry(end).or_default() += busy * busy * passed);
        }
        // The copies that a host is sent are in its speed, and in none of its links.
        let carried_by = |it: &Effort| it.links().map(|link| link.speed).sum::<f32>().max(it.speed);
        let carried = |host| hosts[&host].iter().map(carried_by).sum::<f32>();
        for (&(a, b), &busy) in &named {
            let suspicion = |end, other| {
                let weight = if delays_heartbeats(end) { WEIGHT_OF_DELAYS } else { 1.0 };
                self.0[&end] * weight * (1.0 + BENEFIT * carried(other) / (carried(a) + carried(b) + 1.0))
            };
            let (worse, partner) = if (suspicion(a, b), a) > (suspicion(b, a), b) { (a, b) } else { (b, a) };
            let network = networks.entry(worse).or_default();
            network.links.push((Some(partner), busy));
            network.slowest = network.slowest.max(busy);
            network.slowest_both_ways = network.slowest_both_ways.max(busy + named.get(&(b, a)).unwrap_or(&0.0));
        }
        for Network { links, .. } in networks.values_mut() {
            let (busy, squares) =
                links.iter().fold((0.0, f32::MIN_POSITIVE), |sum, &it| (sum.0 + it.1, sum.1 + square(it)));
            links.iter_mut().for_each(|link| link.1 = busy * square(*link) / squares);
        }
        networks
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::protocol::messages::LinkUse;

    #[test]
    fn a_lone_slow_link_counts_against_the_end_that_delays_heartbeats() {
        let receiver = Effort { slowest_link: Some((0, LinkUse { busy: 0.9, speed: 100.0 })), ..Effort::default() };
        let hosts = BTreeMap::from([(0, vec![Effort::default()]), (1, vec![receiver]), (2, vec![Effort::default()])]);
        let host_of = BTreeMap::from([(0, 0), (1, 1), (2, 2)]);
        for end in [0, 1] {
            let networks = SlowLinks::default().networks(&hosts, &host_of, 0.1, |host| host == end);
            assert_eq!((networks[&end].slowest, networks[&(1 - end)].slowest), (0.9, 0.0));
        }
    }
}
