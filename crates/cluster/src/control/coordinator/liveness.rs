//! Decides when a node whose heartbeats have stopped is given up for dead.
//!
//! The time-out is three times the longest gap lately seen between the heartbeats of a node that turned out to be
//! alive, so it stretches on an overloaded machine. When many nodes fall silent at once, the likelier cause is the network or a shared machine, so they get
//! longer. So does a member that the others still hear over their links. One that they miss too is given up sooner, and in a
//! large calm team about as soon as in a small one.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::protocol::messages::heartbeat_interval;
use crate::protocol::view::least_link_timeout;

const LEAST_TIMEOUT: Duration = Duration::from_millis(2500);
const MOST_TIMEOUT: Duration = Duration::from_secs(60);
/// Nodes that fall silent together, or that nobody misses, get this many time-outs.
const TIMEOUTS_IN_DOUBT: u32 = 4;

pub(super) struct Liveness {
    heard: BTreeMap<usize, Duration>,
    /// When each node was last heard after a silence of over [`Liveness::check_limit`], and the time before that.
    returned: BTreeMap<usize, [Duration; 2]>,
    least_timeout: Duration,
    /// The same for a member that the others miss.
    least_timeout_if_missed: Duration,
    worst_gap: Duration,
    ticked: Duration,
}

impl Liveness {
    pub fn new(now: Duration, nodes: usize) -> Self {
        // The more nodes there are, the longer is the longest pause that some sound one makes.
        let least_timeout = LEAST_TIMEOUT.max(least_link_timeout(nodes) / 2);
        Self {
            heard: BTreeMap::new(),
            returned: BTreeMap::new(),
            least_timeout,
            least_timeout_if_missed: LEAST_TIMEOUT + heartbeat_interval(nodes) - heartbeat_interval(1),
            worst_gap: Duration::ZERO,
            ticked: now,
        }
    }

    pub fn timeout(&self) -> Duration {
        (3 * self.worst_gap).min(MOST_TIMEOUT).max(self.least_timeout)
    }

    fn timeout_if_missed(&self) -> Duration {
        (2 * self.worst_gap).max(self.least_timeout_if_missed).min(self.least_timeout)
    }

    /// The time for the check of a link. It grows with the gaps between heartbeats, so that an overloaded machine does not fail it.
    pub fn check_limit(&self) -> Duration {
        self.timeout() * 2 / 5
    }

    /// Counts a node's silence from `since`, without learning from it.
    pub fn expect(&mut self, node: usize, since: Duration) {
        self.heard.insert(node, since);
    }

    /// Like [`Liveness::expect`], for the former leader, whose silence is what caused the election.
    pub fn expect_soon(&mut self, node: usize, now: Duration) {
        self.expect(node, now.saturating_sub(self.timeout_if_missed() * 2 / 5));
    }

    /// Records the end of a node's silence, if it was a long one.
    pub fn note_return(&mut self, node: usize, now: Duration) {
        if self.heard.get(&node).is_some_and(|&before| now.saturating_sub(before) > self.check_limit()) {
            let returned = self.returned.entry(node).or_default();
            *returned = [now, returned[0]];
        }
    }

    pub fn hear(&mut self, node: usize, now: Duration) {
        self.note_return(node, now);
        if let Some(before) = self.heard.insert(node, now) {
            if now.saturating_sub(before) > self.least_timeout / 3 {
                tracing::debug!("node {node} is heard again after {:.1?}", now - before);
            }
            // One node that was stopped for an hour says little about the others.
            self.worst_gap = self.worst_gap.max(now.saturating_sub(before).min(self.timeout() / 2));
        }
    }

    pub fn forget(&mut self, node: usize) {
        self.heard.remove(&node);
    }

    pub fn has_heard_since(&self, node: usize, since: Duration) -> bool {
        self.heard.get(&node).is_some_and(|&heard| heard > since)
    }

    pub fn has_returned_since(&self, node: usize, since: Duration) -> bool {
        self.returned.get(&node).is_some_and(|returned| returned[0] > since)
    }

    /// The node that has fallen silent twice, if no other has at all. The second silence need not be over.
    pub fn alone_keeps_falling_silent(&self, since: Duration, now: Duration) -> Option<usize> {
        let ended = self.returned.iter().flat_map(|(&node, times)| times.map(|it| (it > since).then_some(node)));
        let nodes = Vec::from_iter(ended.flatten().chain(self.silences(now, self.check_limit()).map(|it| it.0)));
        nodes.get(1).copied().filter(|second| nodes.iter().all(|it| it == second))
    }

    /// A leader that has not run for so long shows that others may not either.
    pub fn note_stall(&mut self, stall: Duration) {
        self.worst_gap = self.worst_gap.max(stall.min(self.timeout()));
    }

    /// Gives the time that has passed since the last tick.
    pub fn tick(&mut self, now: Duration) -> Duration {
        let passed = now - std::mem::replace(&mut self.ticked, now);
        // The memory of a long gap fades over about a minute.
        self.worst_gap = self.worst_gap.mul_f64(1.0 - passed.div_duration_f64(MOST_TIMEOUT).min(1.0));
        passed
    }

    /// The nodes that have fallen silent, if they are many.
    pub fn silent_together(&self, now: Duration) -> Vec<usize> {
        // They must be seen to be many before the first is given up.
        let least = (self.timeout() / 2).mul_f64(self.timeout_if_missed().div_duration_f64(self.least_timeout));
        let silent = Vec::from_iter(self.silences(now, least).map(|(node, _)| node));
        if silent.len() > (self.heard.len() / 4).max(1) { silent } else { Vec::new() }
    }

    /// The nodes that have been silent for too long, each with that time. `is_missed` says whether the other members do
    /// not hear a node either, if they can tell.
    pub fn silent(&self, now: Duration, is_missed: impl Fn(usize) -> Option<bool>) -> Vec<(usize, Duration)> {
        let (timeout, are_many) = (self.timeout(), !self.silent_together(now).is_empty());
        let limit = |node| match is_missed(node) {
            None if !are_many => timeout,
            Some(true) if !are_many => self.timeout_if_missed(),
            // Its heartbeats may be lost in a crowded network, or on the leader's own link, while it does its part.
            _ => timeout * TIMEOUTS_IN_DOUBT,
        };
        let moment = self.timeout_if_missed() / 2;
        let (due, others): (Vec<_>, Vec<_>) = self.silences(now, moment).partition(|&(node, it)| it > limit(node));
        // Nodes that were cut off together are due a moment apart. The first waits for the rest, so that all cost one epoch.
        let waits = !others.is_empty() && due.iter().all(|&(node, silence)| silence < limit(node) + moment);
        if waits { Vec::new() } else { due }
    }

    fn silences(&self, now: Duration, least: Duration) -> impl Iterator<Item = (usize, Duration)> {
        self.heard.iter().map(move |(&node, &heard)| (node, now.saturating_sub(heard))).filter(move |it| it.1 > least)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEARTBEAT: Duration = Duration::from_millis(250);

    /// The first time that any of eight nodes is given up, in heartbeats, when node n heartbeats at time t if `heartbeats(n, t)`.
    fn first_eviction(heartbeats: impl Fn(usize, u32) -> bool) -> Option<u32> {
        let mut liveness = Liveness::new(Duration::ZERO, 8);
        (0..400).find(|&time| {
            liveness.tick(time * HEARTBEAT);
            let evicts = !liveness.silent(time * HEARTBEAT, |_| None).is_empty();
            (0..8).filter(|&node| heartbeats(node, time)).for_each(|node| liveness.hear(node, time * HEARTBEAT));
            evicts
        })
    }

    #[test]
    fn one_silent_node_is_given_up_soon_and_many_only_later() {
        assert_eq!(first_eviction(|node, time| node > 0 || time == 0), Some(11));
        assert_eq!(first_eviction(|node, time| node > 3 || time == 0), Some(41));
    }

    #[test]
    fn two_nodes_that_fall_silent_a_heartbeat_apart_are_given_up_when_the_second_is_due() {
        assert_eq!(first_eviction(|node, time| node > 1 || time <= node as u32), Some(12));
    }

    #[test]
    fn a_second_silence_counts_before_it_ends_unless_another_node_is_silent_too() {
        let (mut liveness, at) = (Liveness::new(Duration::ZERO, 2), Duration::from_secs);
        liveness.hear(0, at(0));
        liveness.hear(0, at(4));
        for (now, other_heard, expected) in [(5, 5, None), (7, 7, Some(0)), (7, 4, None)] {
            liveness.expect(1, at(other_heard));
            assert_eq!(liveness.alone_keeps_falling_silent(at(1), at(now)), expected);
        }
    }

    #[test]
    fn a_large_team_gives_a_missed_node_up_soon_unless_sound_ones_have_lately_paused_for_half_as_long() {
        for (pause, expected) in [(1, 11), (8, 17), (16, 18)] {
            let mut liveness = Liveness::new(Duration::ZERO, 240);
            liveness.hear(1, Duration::ZERO);
            (0..240).for_each(|node| liveness.hear(node, pause * HEARTBEAT));
            let given_up = (1..).find(|beats| {
                (1..240).for_each(|node| liveness.hear(node, (pause + beats) * HEARTBEAT));
                !liveness.silent((pause + beats) * HEARTBEAT, |_| Some(true)).is_empty()
            });
            assert_eq!(given_up, Some(expected));
        }
    }

    #[test]
    fn the_time_out_follows_a_network_that_grows_slower() {
        let ever_rarer = |node, time: u32| node > 0 || time.isqrt().pow(2) == time;
        assert_eq!(first_eviction(ever_rarer), None);
    }
}
