//! What the coordinator tells nodes, clients and the council.

use std::time::Duration;

use super::Coordinator;
use crate::protocol::job_state::{JobState, ViewRecord};
use crate::protocol::messages::{JobUpdate, Phase, View};
use crate::protocol::status::{NodeStatus, Pause, Role, Status};
use crate::source::hash_of;

impl Coordinator {
    /// The number, incarnation and host of each node that is fit to vote. `None` while members are yet to be heard from.
    pub fn candidates(&self) -> Option<impl Iterator<Item = (usize, u64, &str)>> {
        let is_accounted_for = |node| self.followers.contains_key(node) || self.lost.contains_key(node);
        let is_known = self.followers.len() == self.nodes()
            || self.job_state.view.epoch > 0 && self.job_state.view.members.keys().all(is_accounted_for);
        is_known.then(|| self.followers.iter().map(|(&node, it)| (node, it.incarnation, it.location.host.as_str())))
    }

    pub fn is_raft_group_whole(&self) -> bool {
        self.is_raft_group_whole
    }

    pub fn job_state(&self) -> &JobState {
        &self.job_state
    }

    /// What every node is told, sources included.
    pub fn job_update(&self, voters: Vec<usize>) -> JobUpdate {
        let ViewRecord { epoch, ref members, link_timeout, spans_hosts, .. } = self.job_state.view;
        let absent = (0..self.nodes()).filter(|node| !members.contains_key(node)).collect();
        let (sources_version, outcome) = (self.job_state.sources_version(), self.outcome().cloned());
        JobUpdate {
            version: hash_of(&(
                self.config.incarnation,
                self.job_state.job,
                epoch,
                sources_version,
                &outcome,
                self.job_state.is_stopping,
                &voters,
            )),
            job: self.job_state.job.unwrap_or_default(),
            leader: self.config.node,
            voters,
            view: View { epoch, absent, link_timeout, spans_hosts },
            admitted: false,
            sources_version,
            sources: (epoch > 0).then(|| self.job_state.sources.clone()),
            faults: self.job_state.faults.clone(),
            is_stopping: self.job_state.is_stopping,
            outcome,
        }
    }

    pub fn status(&self, now: Duration, voters: Vec<usize>) -> Status {
        let view = &self.job_state.view;
        let place_of = |&node| {
            self.report_of(node).map_or((0, 0, Phase::START), |report| (report.position, report.k, report.phase))
        };
        let (_, k, phase) = view.members.keys().map(place_of).min_by_key(|place| place.0).unwrap_or_default();
        let in_phase =
            || self.reports().map(|(_, report)| report).filter(|report| (report.k, report.phase) == (k, phase));
        let node_status = |node| {
            let follower = self.followers.get(&node);
            let is_member = view.members.contains_key(&node) && !self.lost.contains_key(&node);
            NodeStatus {
                node,
                host: follower.map(|follower| follower.location.host.clone()),
                role: if is_member { Role::Member } else { follower.map_or(Role::Absent, |_| Role::Standby) },
                phase: self.report_of(node).map(|report| report.phase),
            }
        };
        Status {
            epoch: view.epoch,
            leader: self.config.node,
            voters,
            is_raft_group_whole: self.is_raft_group_whole,
            phase,
            k,
            done: in_phase().map(|report| report.done).sum(),
            total: in_phase().map(|report| report.total).sum(),
            batch_size: self.job_state.sources.first().map_or(0, |source| source.declared.batch_size),
            saved: view.epoch > 0 && view.members.keys().all(|&node| self.report_of(node).is_some_and(|it| it.saved)),
            published: self.is_published(),
            open_streams: self.open_streams(),
            waiting_for: self.strikes.waited_for(),
            pause: self.pause.clone().map(|reason| Pause { reason, seconds_left: self.time_left(now).as_secs() }),
            outcome: self.outcome().cloned(),
            nodes: (0..self.nodes()).map(node_status).collect(),
            faults: self.job_state.faults.clone(),
        }
    }
}
