//! Says who is holding up the team at one moment.
//!
//! Each member reports which other member it is waiting for. Following those reports from a member leads to whoever
//! holds it up: a node that is silent, that waits for nobody, or that waits for its own disk. Or it leads to frames that
//! are on their way, and then both ends of their link are blamed. A sick host is at one end every time.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::messages::{Report, State};

/// What the leader knows of a member at one moment.
pub(super) struct Member<'a> {
    pub host: &'a str,
    /// What it has last said of the present epoch.
    pub report: Option<&'a Report>,
    /// The time since its last heartbeat, in the usual times between heartbeats.
    pub silence: f64,
}

pub(super) type Team<'a> = BTreeMap<usize, Member<'a>>;

/// How a node holds others up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    Silence,
    /// It waits for nobody, and yet it has not done its part.
    Program,
    Disk,
    Network,
}

impl Member<'_> {
    /// A heartbeat that had to be sent again is late, but not by this much.
    fn is_silent(&self) -> bool {
        self.silence > 3.0
    }

    /// Whether it has nothing to do until a client sends something.
    fn is_unoccupied(&self) -> bool {
        self.report.is_some_and(|report| report.state != State::Working && report.awaited.is_none())
    }
}

/// For each node and cause, the part of the other occupied members that it holds up. One that holds up a client holds
/// up the whole job.
pub(super) fn shares(team: &Team, by_client: Option<usize>) -> BTreeMap<(usize, Cause), f64> {
    let mut nodes_of = BTreeMap::<&str, Vec<usize>>::new();
    team.iter().for_each(|(&node, member)| nodes_of.entry(member.host).or_default().push(node));
    let with_hosts = |(culprits, cause): (Vec<usize>, Cause)| -> BTreeSet<(usize, Cause)> {
        let nodes = match cause {
            Cause::Silence | Cause::Program => culprits,
            // With two hosts, a slow link could be the fault of either.
            Cause::Network if nodes_of.len() < 3 => Vec::new(),
            Cause::Disk if nodes_of.len() < 2 => Vec::new(),
            // The nodes of a host share its disk and its network.
            Cause::Disk | Cause::Network => culprits.iter().flat_map(|it| &nodes_of[team[it].host]).copied().collect(),
        };
        nodes.into_iter().map(|node| (node, cause)).collect()
    };
    let occupied = Vec::from_iter(team.keys().copied().filter(|node| !team[node].is_unoccupied()));
    let (mut shares, mut held_by_itself) = (BTreeMap::new(), BTreeSet::new());
    for &start in &occupied {
        for (node, cause) in culprits(team, start).map(with_hosts).unwrap_or_default() {
            *shares.entry((node, cause)).or_default() += 1.0;
            held_by_itself.extend((node == start).then_some(node));
        }
    }
    for ((node, _), share) in &mut shares {
        *share /= (occupied.len() - usize::from(!team[node].is_unoccupied() && !held_by_itself.contains(node))) as f64;
    }
    if let Some(primary) = by_client.filter(|node| team.contains_key(node)) {
        let own_cause = if team[&primary].is_silent() { Cause::Silence } else { Cause::Network };
        let blamed = with_hosts(culprits(team, primary).unwrap_or((vec![primary], own_cause)));
        shares.retain(|&(node, _), _| blamed.iter().all(|&(other, _)| other != node));
        shares.extend(blamed.into_iter().map(|culprit| (culprit, 1.0)));
    }
    shares
}

/// Follows the waiting from one member to where it ends. It gives `None` if no particular node holds that member up.
fn culprits(team: &Team, start: usize) -> Option<(Vec<usize>, Cause)> {
    let mut path = vec![start];
    loop {
        let node = *path.last().expect("it has a start");
        let member = team.get(&node)?;
        let cause = match member.report.and_then(|report| report.awaited) {
            _ if member.is_silent() => Cause::Silence,
            Some(awaited) if awaited.node == node => return Some((vec![node], Cause::Disk)),
            Some(awaited) if awaited.is_behind => match path.iter().position(|&it| it == awaited.node) {
                Some(first) => return Some((slow_links(team, &path[first..]), Cause::Network)),
                None => {
                    path.push(awaited.node);
                    continue;
                }
            },
            // It waits for most of its peers, or has nothing left to do. So what is missing is on its way between the two.
            Some(_) => Cause::Network,
            None if member.is_unoccupied() => Cause::Network,
            None => Cause::Program,
        };
        let ends = if cause == Cause::Network { 2 } else { 1 };
        return (node != start).then(|| (path.split_off(path.len() - ends), cause));
    }
}

/// The ends of those links, in a circle of members that wait for each other, on which something must be on its way.
/// A member that is a step ahead of another may simply be waiting for it to catch up.
fn slow_links(team: &Team, circle: &[usize]) -> Vec<usize> {
    let waits = || circle.iter().filter_map(|&node| Some((node, team[&node].report?.awaited?)));
    let earliest = waits().map(|(_, awaited)| awaited.step).min();
    waits().filter(|(_, awaited)| Some(awaited.step) == earliest).flat_map(|(node, it)| [node, it.node]).collect()
}
