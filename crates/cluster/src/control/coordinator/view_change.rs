//! Decides when an epoch starts, and who is in its team.
//!
//! The team changes when it has lost a member, when it has broken down, and when nodes on standby are worth the restart
//! that admitting them costs. A live node that was left out stays in quarantine for a while, and after that for as
//! long as it is unfit. But a job that is paused has nothing to lose, and takes such nodes back as *suppliers*: they may
//! have reads that no other node has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use thresh_report::Fault;

use super::{Coordinator, Effect};
use crate::config::host_part;
use crate::protocol::job_state::{JobState, Stay, ViewChange};
use crate::protocol::messages::{State, View, next_epoch};

/// A node's first quarantine. Each further one is twice as long, so that any job has the time to finish in the end.
const FIRST_QUARANTINE: Duration = Duration::from_secs(5);

/// A sick host may make the team wait for the cost of an epoch each time that it is tried again. So it first stays out
/// for this many times that cost.
const COSTS_IN_QUARANTINE: u32 = 10;

/// The nodes that have been left out while they were alive, each with the time at which its stay began.
#[derive(Default)]
pub(super) struct Quarantine(BTreeMap<usize, (Duration, Stay)>);

impl Quarantine {
    /// Takes over from an earlier leader.
    pub fn resume(now: Duration, stays: &BTreeMap<usize, Stay>) -> Self {
        Self(stays.iter().map(|(&node, stay)| (node, (now, stay.clone()))).collect())
    }

    /// What a later leader needs to know.
    fn stays(&self, now: Duration) -> BTreeMap<usize, Stay> {
        let rest =
            |(since, stay): &(_, Stay)| Stay { length: stay.length.saturating_sub(now - *since), ..stay.clone() };
        self.0.iter().map(|(&node, stay)| (node, rest(stay))).collect()
    }

    pub fn times(&self, node: usize) -> u32 {
        self.0.get(&node).map_or(0, |(_, stay)| stay.times)
    }

    pub fn sickness(&self, node: usize) -> Option<&str> {
        self.0.get(&node)?.1.sickness.as_deref()
    }

    fn begin(&mut self, now: Duration, node: usize, first_length: Duration, sickness: Option<String>) {
        let length = first_length.saturating_mul(2u32.saturating_pow(self.times(node)));
        self.0.insert(node, (now, Stay { times: self.times(node) + 1, length, sickness }));
    }

    fn holds(&self, now: Duration, node: usize, is_job_paused: bool) -> bool {
        let length = |stay: &Stay| if is_job_paused { FIRST_QUARANTINE / 5 } else { stay.length };
        self.0.get(&node).is_some_and(|(since, stay)| now - *since < length(stay))
    }
}

impl Coordinator {
    /// Gives up a process that is dead, silent or refused.
    pub(super) fn lose(&mut self, node: usize, why: &str) {
        self.followers.remove(&node);
        self.liveness.forget(node);
        self.leave_out(node, why);
    }

    /// Leaves out a member that is alive, and puts it in quarantine.
    pub(super) fn evict(&mut self, now: Duration, node: usize, why: &str) {
        self.quarantine.begin(now, node, FIRST_QUARANTINE, None);
        self.leave_out(node, why);
    }

    /// Like [`Coordinator::evict`], for a member that has kept the others waiting for longer than an epoch's `cost`.
    pub(super) fn evict_sick(&mut self, now: Duration, node: usize, sickness: String, cost: Duration) {
        self.leave_out(node, &sickness);
        self.quarantine.begin(now, node, cost.saturating_mul(COSTS_IN_QUARANTINE), Some(sickness));
    }

    fn leave_out(&mut self, node: usize, why: &str) {
        if self.members.contains(&node) && self.lost.insert(node) {
            self.departures.insert(node, why.to_owned());
        }
    }

    /// Whether the process of this follower is the one that the present team counts on.
    pub fn is_admitted(&self, node: usize) -> bool {
        let is_listed =
            self.followers.get(&node).is_some_and(|it| self.state.incarnations.get(&node) == Some(&it.incarnation));
        is_listed || self.report_of(node).is_some()
    }

    pub(super) fn check_membership(&mut self, node: usize) {
        if self.members.contains(&node) && !self.is_admitted(node) {
            self.leave_out(node, "it was restarted");
            self.quarantine.0.remove(&node);
        }
    }

    pub(super) fn take_state(&mut self, now: Duration, state: Arc<JobState>) {
        let before = std::mem::replace(&mut self.state, state);
        let is_adopted = before.manifest.job != self.manifest().job;
        if is_adopted {
            Vec::from_iter(self.followers.keys().copied()).into_iter().for_each(|node| self.check_inputs(node));
        }
        let view = &self.manifest().view;
        if view.epoch == before.manifest.view.epoch {
            return;
        }
        self.members = view.members(self.nodes()).into_iter().collect();
        (self.epoch_began, self.breakdown, self.reached) = (now, None, Default::default());
        self.lost.clear();
        self.effects.extend(self.unannounced.drain(..).map(Effect::Warn));
        self.links.begin_epoch();
        self.deadline.begin_epoch();
        let is_resumed = is_adopted && !self.followers.is_empty();
        for node in self.members.clone() {
            if self.followers.contains_key(&node) {
                self.check_membership(node);
            } else if is_resumed && self.is_cold_start() {
                self.leave_out(node, "it has not been started again");
            } else {
                // It has not found this leader yet, or it was lost while its view was being committed.
                self.liveness.expect(node, now);
                self.effects.extend(is_resumed.then_some(Effect::Probe(node)));
            }
        }
    }

    /// Whether a node on standby may join a team that has these members so far.
    pub(super) fn may_join(&self, now: Duration, node: usize, team: &BTreeMap<usize, u64>) -> bool {
        let is_paused = self.pause.is_some();
        self.followers.contains_key(&node)
            && self.refusal(now, node).is_none()
            && !self.quarantine.holds(now, node, is_paused)
            && (is_paused || self.is_fit(node, team))
    }

    fn is_fit(&self, node: usize, team: &BTreeMap<usize, u64>) -> bool {
        let is_stuck = self.followers.get(&node).is_some_and(|follower| follower.report.is_stuck);
        !is_stuck && self.links.cut_off_from(node).all(|other| !team.contains_key(&other))
    }

    /// The next view, if it is time for one.
    pub(super) fn view_change(&self, now: Duration) -> Option<ViewChange> {
        if self.is_cold_start() && self.is_gathering(now) {
            return None;
        }
        // A member that has not found this leader yet stays until its time is up.
        let incarnation =
            |node| self.followers.get(&node).map(|it| it.incarnation).or(self.state.incarnations.get(&node).copied());
        let mut team: BTreeMap<usize, u64> =
            self.members.difference(&self.lost).map(|&node| Some((node, incarnation(node)?))).collect::<Option<_>>()?;
        let kept = team.len();
        for (&node, follower) in &self.followers {
            if !team.contains_key(&node) && self.may_join(now, node, &team) {
                team.insert(node, follower.incarnation);
            }
        }
        let old = &self.manifest().view;
        let newcomers = team.len() - kept;
        let is_idle = self.reports().any(|(_, report)| !matches!(report.state, State::Working | State::Broken { .. }));
        // Only its fault has been seen of a node that was left out alive, so it is no reason to interrupt the work.
        let untried = team.keys().filter(|&&node| !self.members.contains(&node) && self.quarantine.times(node) == 0);
        let is_worth_admitting = newcomers > 0 && is_idle || untried.count() > kept / 3;
        // A follower that has heard of a later epoch, from another group, ignores this one.
        let latest = self.manifests.values().map(|it| it.view.epoch).fold(old.epoch, u64::max);
        let is_due = !self.lost.is_empty() || self.breakdown.is_some() || is_worth_admitting || latest > old.epoch;
        if !is_due || team.len() < self.config.spec.copies() {
            return None;
        }

        let is_new = |node: &usize| !self.members.contains(node) || self.lost.contains(node);
        let is_suspect = |node| self.pause.is_some() && self.quarantine.times(node) > 0;
        let is_supplier = |&node: &usize| {
            (is_new(&node) || old.suppliers.contains(&node))
                && (!self.is_fit(node, &team) || is_suspect(node) || self.quarantine.holds(now, node, false))
        };
        let suppliers: Vec<usize> = team.keys().copied().filter(is_supplier).collect();
        // Pings queue behind batches on a sick supplier's link, so links get the longest time-out while it is a member.
        let timeout_so_far =
            match (suppliers.iter().any(|&node| self.quarantine.sickness(node).is_some()), old.suppliers.is_empty()) {
                (true, _) => Duration::MAX,
                (false, true) => old.link_timeout,
                (false, false) => Duration::ZERO,
            };
        let view = View {
            epoch: next_epoch(latest, self.config.incarnation),
            absent: (0..self.nodes()).filter(|node| !team.contains_key(node)).collect(),
            suppliers,
            link_timeout: self.links.timeout(timeout_so_far, team.len()),
            spans_hosts: self.spans_hosts(),
        };
        let mut outs =
            if kept == 0 && self.is_cold_start() { BTreeMap::new() } else { self.manifest().arguments.outs.clone() };
        outs.extend(team.keys().filter_map(|&node| Some((node, self.followers.get(&node)?.hello.out))));
        let (broken_links, faults) = (self.links.broken().clone(), self.faults(now, kept));
        Some(ViewChange {
            view,
            incarnations: team,
            outs,
            broken_links,
            quarantine: self.quarantine.stays(now),
            faults,
        })
    }

    /// Whether the job has two hosts, up or down. Only all of its nodes together can show that it has moved to one. Of
    /// nodes that have never been seen, only the addresses are known.
    fn spans_hosts(&self) -> bool {
        let (view, peers) = (&self.manifest().view, &self.config.spec.peers);
        let mut hosts = self.followers.values().map(|follower| &follower.hello.location.host);
        let first_host = hosts.next();
        let is_unseen = |peer: &String| self.followers.keys().all(|&node| host_part(&peers[node]) != host_part(peer));
        hosts.any(|host| Some(host) != first_host)
            || self.followers.len() < self.nodes()
                && (view.spans_hosts || view.epoch == 0 && peers.iter().any(is_unseen))
    }

    fn faults(&self, now: Duration, kept: usize) -> Vec<Fault> {
        let phase = self.reached.1.to_string();
        let fault = |node, what| Fault { at_seconds: now.as_secs_f64(), phase: phase.clone(), node, what };
        let is_resumed = kept == 0 && self.is_cold_start() && self.manifests.contains_key(&self.manifest().job);
        if let Some(unheard) = self.unheard_commands().filter(|_| is_resumed) {
            let what = format!(
                "every node was restarted, but the commands of nodes {unheard} have not been heard, so the reads are \
                 those that the job began with"
            );
            vec![fault(None, what)]
        } else if self.lost.is_empty() {
            self.breakdown.iter().map(|what| fault(None, what.clone())).collect()
        } else if kept == 0 && self.is_cold_start() {
            vec![fault(None, "every node was restarted".to_owned())]
        } else {
            self.lost
                .iter()
                .map(|&node| fault(Some(node), format!("lost node {node}: {}", self.departures[&node])))
                .collect()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hopeless_node_stays_out_for_ever_longer_unless_the_job_is_paused() {
        let mut quarantine = Quarantine::default();
        (0..10).for_each(|_| quarantine.begin(Duration::ZERO, 1, FIRST_QUARANTINE, None));
        assert!(quarantine.holds(Duration::from_secs(2000), 1, false));
        assert!(!quarantine.holds(Duration::from_secs(6), 1, true));
    }
}
