//! When the team changes, and who is in the next one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use thresh_report::Fault;

use super::strikes::breakages;
use super::{Coordinator, Effect};
use crate::config::host_part;
use crate::protocol::job_state::{Command, JobState, ViewRecord};
use crate::protocol::messages::{GATHERING, LEAST_LINK_TIMEOUT, State};

/// Complaints about one fault come from many nodes, and the culprit is found from them all.
const SETTLING: Duration = Duration::from_millis(300);
const PATIENCE_PER_MEMBER: Duration = Duration::from_millis(20);

impl Coordinator {
    pub(super) fn take_complaint(&mut self, now: Duration, node: usize) -> Vec<Effect> {
        let Some(State::Broken { accused, .. }) = self.report_of(node).map(|report| report.state.clone()) else {
            return Vec::new();
        };
        let (_, probed) = self.complaints.get_or_insert_with(|| (now, BTreeSet::new()));
        let newly_accused: Vec<_> = accused.into_iter().filter(|&accused| probed.insert(accused)).collect();
        self.probing.extend(&newly_accused);
        newly_accused.into_iter().map(Effect::Probe).collect()
    }

    pub(super) fn lose(&mut self, node: usize, why: &str) {
        self.followers.remove(&node);
        self.probing.remove(&node);
        self.liveness.forget(node);
        self.leave_out(node, why);
    }

    pub(super) fn bench(&mut self, now: Duration, node: usize, why: &str) {
        self.strikes.bench(now, node);
        self.leave_out(node, why);
    }

    /// A node whose disk or program still hangs would stall the job again, so it is tried only if the job is paused anyway.
    pub(super) fn is_benched(&self, now: Duration, node: usize) -> bool {
        let is_stuck = self.followers.get(&node).is_some_and(|follower| follower.report.is_stuck);
        is_stuck && self.pause.is_none() || self.strikes.is_benched(now, node, self.pause.is_some())
    }

    fn leave_out(&mut self, node: usize, why: &str) {
        if self.job_state.view.members.contains_key(&node) {
            self.lost.entry(node).or_insert_with(|| why.to_owned());
            self.departures.insert(node, self.lost[&node].clone());
        }
    }

    pub(super) fn adopt(&mut self, now: Duration, job_state: Arc<JobState>) {
        let is_new_epoch = job_state.view.epoch != self.job_state.view.epoch;
        self.job_state = job_state;
        let members = &self.job_state.view.members;
        if !is_new_epoch {
            return self.lost.retain(|node, _| members.contains_key(node));
        }
        (self.epoch_began, self.complaints, self.reached) = (now, None, Default::default());
        self.lost.clear();
        // A member may have been lost while its view was being committed.
        for (&node, &incarnation) in members {
            if self.followers.get(&node).is_some_and(|follower| follower.incarnation != incarnation) {
                self.lost.insert(node, "it was restarted".to_owned());
            } else if !self.followers.contains_key(&node) {
                self.liveness.expect(node, now);
            }
        }
    }

    /// The next view, if it is time for one, and the faults that call for it.
    pub(super) fn regrouping(&mut self, now: Duration, bookkeeping: &[Command]) -> Option<(ViewRecord, Vec<Fault>)> {
        if !bookkeeping.is_empty() || !self.undeclared().is_empty() || self.is_gathering(now) {
            return None;
        }
        let breakage = if self.lost.is_empty() { self.judge_complaints(now) } else { None };
        let old = &self.job_state.view;
        // A member that has not found this leader yet is not lost until its time is up.
        let mut members = old.members.clone();
        members.retain(|node, _| !self.lost.contains_key(node));
        let kept = members.len();
        let may_join = |node| !self.is_benched(now, node) && (kept == 0 || !self.has_other_out(node));
        let available = self.followers.iter().filter(|&(&node, it)| it.inputs.is_none() && may_join(node));
        members.extend(available.clone().map(|(&node, follower)| (node, follower.incarnation)));

        let is_idle = self.reports().any(|(_, report)| !matches!(report.state, State::Working | State::Broken { .. }));
        let newcomers = members.len() - kept;
        let is_worth_admitting = newcomers > 0 && (is_idle || newcomers > kept / 3);
        // Only a council that has lost entries can be behind its nodes.
        let heard_of = self.followers.values().map(|follower| follower.report.epoch).chain([self.recalled.epoch]);
        let latest = heard_of.fold(old.epoch, u64::max);
        let is_behind = latest > old.epoch;
        let is_due = !self.lost.is_empty() || breakage.is_some() || is_worth_admitting || is_behind;
        if !is_due || members.len() < self.config.spec.copies() {
            return None;
        }
        // What breaks sooner than any time-out, such as a failing disk, would not be helped by a longer one.
        let may_have_timed_out = breakage.is_some() && now >= self.epoch_began + old.link_timeout;
        let link_timeout = next_patience(old.link_timeout, members.len(), may_have_timed_out);
        let spans_hosts = self.spans_hosts();
        let mut outs = if kept == 0 { BTreeMap::new() } else { old.outs.clone() };
        outs.extend(available.map(|(&node, follower)| (node, follower.out)));
        Some((
            ViewRecord { epoch: latest + 1, members, outs, link_timeout, spans_hosts },
            self.faults(now, kept, breakage),
        ))
    }

    /// Only all of a job's nodes together can show that it has moved to one host. Of those that have never been seen,
    /// the addresses are all that is known.
    fn spans_hosts(&self) -> bool {
        let (view, peers) = (&self.job_state.view, &self.config.spec.peers);
        let hosts: BTreeSet<_> = self.followers.values().map(|follower| &follower.location.host).collect();
        let addresses: BTreeSet<_> = self.followers.keys().map(|&node| host_part(&peers[node])).collect();
        let awaits_host = view.epoch == 0 && peers.iter().any(|peer| !addresses.contains(host_part(peer)));
        hosts.len() > 1 || self.followers.len() < self.nodes() && (view.spans_hosts || awaits_host)
    }

    /// Once all who are accused have shown themselves alive, benches the repeat offenders and says what happened.
    fn judge_complaints(&mut self, now: Duration) -> Option<String> {
        let (since, accused) = self.complaints.as_ref()?;
        // A beat alone proves little, since a busy leader may read it long after its sender has died.
        let has_answered =
            |node: &usize| !self.probing.contains(node) && self.liveness.has_heard_since(*node, *since + SETTLING / 2);
        if now < *since + SETTLING || !accused.iter().all(has_answered) {
            return None;
        }
        let (mut accusations, mut causes) = (BTreeSet::new(), BTreeMap::new());
        for (node, report) in self.reports() {
            let State::Broken { accused, cause } = &report.state else { continue };
            let others = if accused.is_empty() { &[node][..] } else { accused };
            accusations.extend(others.iter().map(|&other| (node, other)));
            causes.insert(node, cause.clone());
        }
        self.complaints = None;
        for node in self.strikes.blame(now, &breakages(&accusations), self.config.node) {
            self.bench(now, node, causes.get(&node).map_or("others cannot reach it", String::as_str));
        }
        causes.pop_first().map(|(node, cause)| format!("node {node} reports: {cause}"))
    }

    fn faults(&self, now: Duration, kept: usize, breakage: Option<String>) -> Vec<Fault> {
        let phase = self.reached.1.to_string();
        let fault = |node, what| Fault { at_seconds: now.as_secs_f64(), phase: phase.clone(), node, what };
        if self.lost.is_empty() {
            breakage.map(|what| fault(None, what)).into_iter().collect()
        } else if kept == 0 {
            vec![fault(None, "every node was restarted".to_owned())]
        } else {
            self.lost.iter().map(|(&node, why)| fault(Some(node), format!("lost node {node}: {why}"))).collect()
        }
    }

    /// Whether nodes that are all starting afresh may yet be joined by more.
    pub(super) fn is_gathering(&self, now: Duration) -> bool {
        let is_afresh = self.followers.values().all(|follower| follower.report.epoch == 0) && self.are_all_newcomers();
        // A seed that started too late for the founding has no seat yet. Until it has, one loss could end the council.
        let lacks_voter = self.job_state.view.epoch == 0 && !self.is_raft_group_whole;
        let may_more_come = (self.followers.len() < self.nodes() || lacks_voter) && now < self.last_arrival + GATHERING;
        // One that has come is waited for, however long the council takes to commit its inputs.
        is_afresh && (may_more_come || self.followers.values().any(|follower| follower.inputs.is_some()))
    }

    pub(super) fn are_all_newcomers(&self) -> bool {
        self.followers
            .iter()
            .all(|(node, follower)| self.job_state.view.members.get(node) != Some(&follower.incarnation))
    }
}

/// A link may be silent for longer in a larger team, and half as long again after each time-out among the living.
fn next_patience(link_timeout: Duration, members: usize, has_timed_out: bool) -> Duration {
    let least = LEAST_LINK_TIMEOUT + PATIENCE_PER_MEMBER * members as u32;
    let wanted = if has_timed_out { link_timeout * 3 / 2 } else { link_timeout };
    wanted.clamp(least, 4 * least)
}
