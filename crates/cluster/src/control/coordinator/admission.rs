//! Takes heartbeats, and turns away the processes that do not belong to this job.

use std::time::Duration;

use super::{Coordinator, Effect, Follower, Rejection};
use crate::protocol::job_state::{JobManifest, Outcome};
use crate::protocol::messages::{Heartbeat, Hello};
use crate::source::{Declared, Source, SourceKind};

impl Coordinator {
    pub fn on_heartbeat(&mut self, now: Duration, mut heartbeat: Heartbeat) -> Result<Vec<Effect>, Rejection> {
        let node = heartbeat.node;
        let is_new = !self.knows(node, heartbeat.incarnation);
        if is_new {
            let hello = heartbeat.hello.take().filter(|_| node < self.nodes()).ok_or(Rejection::Unknown)?;
            self.welcome(now, &heartbeat, hello)?;
        }
        self.liveness.hear(node, now);
        if let Some(reason) = self.refusal(now, node) {
            self.lose(node, "it was started for another job");
            return Err(Rejection::Refused(reason));
        }
        // Taking back a node that was lost to a broken link would break the team again. For any other node, a forwarded
        // heartbeat may only mean that the leader is busy.
        if heartbeat.is_forwarded && self.departures.contains_key(&node) {
            self.links.presume_broken(self.config.node, node);
        }
        let follower = self.followers.get_mut(&node).expect("it has been welcomed");
        // Heartbeats can overtake each other.
        if heartbeat.number > follower.heartbeat_number {
            follower.heartbeat_number = heartbeat.number;
            let before = std::mem::replace(&mut follower.report, heartbeat.report);
            let latest = &self.followers[&node].report;
            self.deadline.note_progress(&before, latest);
            let is_news = before.state != latest.state;
            if let Some(report) = self.report_of(node).filter(|report| report.position >= self.reached.0) {
                self.reached = (report.position, report.phase);
            }
            self.take_complaint(now, node);
            if is_news || is_new && self.followers.len() == self.nodes() {
                self.decide(now);
            }
        }
        Ok(std::mem::take(&mut self.effects))
    }

    /// Whether this process has introduced itself, and has not been given up since.
    pub fn knows(&self, node: usize, incarnation: u64) -> bool {
        self.followers.get(&node).is_some_and(|known| known.incarnation == incarnation)
    }

    /// Whether this process may be sent a job update. One that is about to be refused must not take in the manifest.
    pub fn is_welcome(&self, now: Duration, node: usize, incarnation: u64) -> bool {
        self.knows(node, incarnation) && self.refusal(now, node).is_none()
    }

    fn welcome(&mut self, now: Duration, heartbeat: &Heartbeat, mut hello: Hello) -> Result<(), Rejection> {
        let &Heartbeat { node, incarnation, ref report, .. } = heartbeat;
        let has_predecessor = self.followers.contains_key(&node)
            || self.members.contains(&node) && self.state.incarnations.get(&node) != Some(&incarnation);
        if report.job.is_none() && has_predecessor && matches!(self.state.outcome, Some(Outcome::Published(_))) {
            return Err(Rejection::Early);
        }
        if let Some((name, ours)) = self.spec.iter().find(|&(name, ours)| hello.spec.get(name) != Some(ours)) {
            let theirs = hello.spec.get(name).map_or("not set", String::as_str);
            let difference = format!("its `{name}` is {theirs}, but node {}'s is {ours}", self.config.node);
            return Err(Rejection::Refused(format!(
                "node {node} cannot join: {difference}; give all the same options"
            )));
        }
        let manifest_job = hello.manifest.as_ref().map(|manifest| manifest.job);
        hello.manifest.take().into_iter().for_each(|manifest| self.take_manifest(manifest));
        self.followers.insert(
            node,
            Follower { incarnation, hello, manifest_job, misfit: None, heartbeat_number: 0, report: report.clone() },
        );
        self.check_inputs(node);
        self.check_membership(node);
        self.liveness.expect(node, now);
        self.last_arrival = now;
        Ok(())
    }

    pub(super) fn check_inputs(&mut self, node: usize) {
        let misfit = self.misfit(self.manifest(), node, &self.followers[&node].hello.inputs);
        self.followers.get_mut(&node).expect("it is a follower").misfit = misfit;
    }

    /// Why a node's inputs are not those of the job with this manifest, if they are not.
    pub(super) fn misfit(&self, manifest: &JobManifest, node: usize, inputs: &[Declared]) -> Option<String> {
        // A replacement for a lost host, which has none of its files, can still do its share of the work.
        if inputs.is_empty() && self.config.spec.own_inputs {
            return None;
        }
        let change = manifest.changed_input(self.naming_node(node), inputs)?;
        // Other hosts keep the old job unless they are forced too, and they never give up streamed reads.
        let remedy = match (self.config.spec.own_inputs, manifest.sources.iter().any(Source::is_stream)) {
            (false, _) => "start afresh with --force",
            (true, false) => "once no node of it is running, start afresh with --force on every host",
            (true, true) => "once no node of it is running, remove the state folder on every host to start afresh",
        };
        Some(format!("the inputs are not those that this job began with: {change}; restore them, or {remedy}"))
    }

    /// The node under which the manifest lists this node's inputs.
    pub(super) fn naming_node(&self, node: usize) -> usize {
        if self.config.spec.own_inputs { node } else { 0 }
    }

    /// Why a follower cannot take part in this job, if it cannot.
    pub(super) fn refusal(&self, now: Duration, node: usize) -> Option<String> {
        let (follower, manifest) = (&self.followers[&node], self.manifest());
        let left_over = || format!("node {node} is left over from an earlier job; start it again");
        if manifest.job == 0 {
            if follower.report.job.is_some_and(|job| self.is_left_over(job)) && !self.is_gathering(now) {
                return Some(left_over());
            }
            // A job that is resumed may have saved all that was in the file.
            let file = follower.absent_file().filter(|_| self.manifests.is_empty() && !self.is_gathering(now))?;
            Some(format!("node {node} cannot find `{file}`; check the path"))
        } else if follower.report.job.is_some_and(|job| job != manifest.job) {
            Some(left_over())
        } else if follower.has_other_out(node, manifest) && !self.is_cold_start() {
            // It may be the next job in its host's loop, which must not get this job's contigs.
            let remedy = "give it the same, or if it is meant for another job, wait for this one to end";
            Some(format!("node {node} had another OUT in the job that is running; {remedy}"))
        } else {
            follower.misfit.clone()
        }
    }
}

impl Follower {
    pub(super) fn has_other_out(&self, node: usize, manifest: &JobManifest) -> bool {
        manifest.arguments.outs.get(&node).is_some_and(|&out| out != self.hello.out)
    }

    pub(super) fn absent_file(&self) -> Option<&str> {
        self.hello.inputs.iter().find(|input| input.kind == SourceKind::AbsentFile).map(|input| &*input.name)
    }
}
