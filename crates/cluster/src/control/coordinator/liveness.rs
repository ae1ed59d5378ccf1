//! When a silent node is given up.
//!
//! The time-out follows the longest gap lately seen between the heartbeats of a node that turned out to be alive. Time for
//! which the leader itself did not run is not held against anyone. And when many fall silent at once, the likelier
//! cause is the network or a shared machine, so they get several times as long.

use std::collections::BTreeMap;
use std::time::Duration;

const LEAST_TIMEOUT: Duration = Duration::from_millis(2500);
const MOST_TIMEOUT: Duration = Duration::from_secs(60);
/// A pause between ticks that is longer than this is the leader's own.
const OWN_STALL: Duration = Duration::from_millis(500);
/// The memory of a gap fades over about this long.
const FADING: Duration = Duration::from_secs(60);
const BRAKE: u32 = 4;

pub(super) struct Liveness {
    heard: BTreeMap<usize, Duration>,
    least_timeout: Duration,
    worst_gap: Duration,
    ticked: Duration,
}

impl Liveness {
    pub fn new(now: Duration, heartbeat_interval: Duration) -> Self {
        let least_timeout = LEAST_TIMEOUT.max(8 * heartbeat_interval);
        Self { heard: BTreeMap::new(), least_timeout, worst_gap: Duration::ZERO, ticked: now }
    }

    pub fn timeout(&self) -> Duration {
        (3 * self.worst_gap).min(MOST_TIMEOUT).max(self.least_timeout)
    }

    /// Counts a node's silence from `since`, without learning from it.
    pub fn expect(&mut self, node: usize, since: Duration) {
        self.heard.insert(node, since);
    }

    pub fn hear(&mut self, node: usize, now: Duration) {
        if let Some(before) = self.heard.insert(node, now) {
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

    /// Gives the time that has passed while the leader was running.
    pub fn tick(&mut self, now: Duration) -> Duration {
        let passed = now - std::mem::replace(&mut self.ticked, now);
        self.worst_gap = self.worst_gap.mul_f64(1.0 - passed.div_duration_f64(FADING).min(1.0));
        if passed <= OWN_STALL {
            return passed;
        }
        self.worst_gap = self.worst_gap.max(passed.min(self.timeout()));
        self.heard.values_mut().for_each(|heard| *heard = now.min(*heard + passed));
        Duration::ZERO
    }

    /// Forgets the nodes that have been silent for too long, and gives them.
    pub fn give_up(&mut self, now: Duration) -> Vec<usize> {
        let silent_for = |limit| self.heard.iter().filter(move |&(_, &heard)| now.saturating_sub(heard) > limit);
        let many = silent_for(self.timeout() / 2).count() > (self.heard.len() / 4).max(1);
        let silent: Vec<usize> =
            silent_for(self.timeout() * if many { BRAKE } else { 1 }).map(|(&node, _)| node).collect();
        silent.iter().for_each(|&node| self.forget(node));
        silent
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT: Duration = Duration::from_millis(250);

    /// The first time that any of eight nodes is given up, in heartbeats, when node n heartbeats at time t if `heartbeats(n, t)`.
    fn first_eviction(leader_runs: impl Fn(u32) -> bool, heartbeats: impl Fn(usize, u32) -> bool) -> Option<u32> {
        let mut liveness = Liveness::new(Duration::ZERO, BEAT);
        (0..400).filter(|&time| leader_runs(time)).find(|&time| {
            liveness.tick(time * BEAT);
            let evicts = !liveness.give_up(time * BEAT).is_empty();
            (0..8).filter(|&node| heartbeats(node, time)).for_each(|node| liveness.hear(node, time * BEAT));
            evicts
        })
    }

    #[test]
    fn one_silent_node_is_given_up_soon_and_many_only_later() {
        assert_eq!(first_eviction(|_| true, |node, time| node > 0 || time == 0), Some(11));
        assert_eq!(first_eviction(|_| true, |node, time| node > 3 || time == 0), Some(41));
    }

    #[test]
    fn the_time_out_follows_a_network_that_grows_slower() {
        let ever_rarer = |node, time: u32| node > 0 || time.isqrt().pow(2) == time;
        assert_eq!(first_eviction(|_| true, ever_rarer), None);
    }

    #[test]
    fn a_leader_that_was_stopped_blames_nobody() {
        assert_eq!(first_eviction(|time| !(10..200).contains(&time), |_, _| true), None);
    }
}
