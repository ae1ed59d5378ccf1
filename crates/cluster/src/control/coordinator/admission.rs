//! Who may join, and what the job commits to when they do.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Coordinator, Effect, Follower, Unheard};
use crate::protocol::job_state::{Command, Outcome};
use crate::protocol::messages::{Heartbeat, Hello, Report};
use crate::source::{Declared, SourceKind, hash_of};

impl Coordinator {
    pub fn on_heartbeat(&mut self, now: Duration, heartbeat: Heartbeat) -> Result<Vec<Effect>, Unheard> {
        let node = heartbeat.node;
        let is_new = self.followers.get(&node).is_none_or(|known| known.incarnation != heartbeat.incarnation);
        if is_new {
            self.welcome(now, node, heartbeat.incarnation, heartbeat.hello.ok_or(Unheard::Stranger)?)?;
        }
        self.liveness.hear(node, now);
        let was_unchecked = self.followers[&node].inputs.is_some();
        if let Some(inputs) = &self.followers[&node].inputs
            && self.job_state.declarations.contains_key(&self.slot(node))
        {
            let verdict = self.check_inputs(node, inputs);
            self.followers.get_mut(&node).expect("it is known").inputs = None;
            verdict.inspect_err(|_| self.lose(node, "its inputs differ"))?;
        }
        if self.has_other_out(node) && !self.are_all_newcomers() {
            self.lose(node, "its OUT differs");
            let remedy = "give it the same, or if it is meant for another job, wait for this one to end";
            return Err(Unheard::Refused(format!("node {node} had another OUT in the job that is running; {remedy}")));
        }
        let follower = &self.followers[&node];
        if heartbeat.number <= follower.heartbeat_number {
            return Ok(Vec::new());
        }
        let is_news = follower.report.state != heartbeat.report.state;
        self.note_movement(node, &heartbeat.report);
        let follower = self.followers.get_mut(&node).expect("it is known");
        (follower.heartbeat_number, follower.report) = (heartbeat.number, heartbeat.report);
        if let Some(report) = self.report_of(node).filter(|report| report.position >= self.reached.0) {
            self.reached = (report.position, report.phase);
        }

        let mut effects = self.take_complaint(now, node);
        let are_all_checked = || self.followers.values().all(|follower| follower.inputs.is_none());
        if is_news || self.followers.len() == self.nodes() && (is_new || was_unchecked && are_all_checked()) {
            effects.extend(self.decide(now));
        }
        Ok(effects)
    }

    fn welcome(&mut self, now: Duration, node: usize, incarnation: u64, hello: Hello) -> Result<(), Unheard> {
        let has_predecessor = self.job_state.view.members.contains_key(&node) || self.followers.contains_key(&node);
        if hello.job.is_none() && has_predecessor && matches!(self.outcome(), Some(Outcome::Published(_))) {
            return Err(Unheard::Early);
        }
        if let Some((name, ours)) = self.spec.iter().find(|&(name, ours)| hello.spec.get(name) != Some(ours)) {
            let theirs = hello.spec.get(name).map_or("not set", String::as_str);
            let difference = format!("its `{name}` is {theirs}, but node {}'s is {ours}", self.config.node);
            return Err(Unheard::Refused(format!("node {node} cannot join: {difference}; give all the same options")));
        }
        // A node must know its job before the job counts on it. It could otherwise sleep through the end of this one
        // unawares, and bring its inputs into the next.
        let (theirs, ours) = hello.job.zip(self.job_state.job).ok_or(Unheard::Stranger)?;
        if theirs != ours {
            return Err(Unheard::OtherJob);
        }
        self.check_inputs(node, &hello.inputs)?;
        if self.job_state.view.members.get(&node).is_some_and(|&member| member != incarnation) {
            self.lose(node, "it was restarted");
            self.strikes.pardon(node);
        }
        self.liveness.expect(node, now);
        self.last_arrival = now;
        self.recalled.merge(&hello.recollection);
        let (location, out, inputs, report) = (hello.location, hello.out, Some(hello.inputs), Report::default());
        self.followers.insert(node, Follower { incarnation, location, out, inputs, heartbeat_number: 0, report });
        Ok(())
    }

    /// If so, it may be of the next job in its host's loop, and must not get this one's contigs.
    pub(super) fn has_other_out(&self, node: usize) -> bool {
        self.job_state.view.outs.get(&node).is_some_and(|&out| out != self.followers[&node].out)
    }

    fn check_inputs(&self, node: usize, inputs: &[Declared]) -> Result<(), Unheard> {
        let refusal = if !self.job_state.declarations.contains_key(&self.slot(node)) {
            let absent = inputs.iter().find(|input| input.kind == SourceKind::AbsentFile);
            absent.map(|input| format!("node {node} cannot find `{}`; check the path", input.name))
        } else if inputs.is_empty() && self.config.spec.own_inputs {
            // A blank replacement for a lost host can still do its share of the work.
            None
        } else {
            self.job_state.changed_input(self.slot(node), inputs).map(|change| {
                format!("the inputs are not those that this job began with: {change}; restore them, or start afresh with --force")
            })
        };
        refusal.map_or(Ok(()), |refusal| Err(Unheard::Refused(refusal)))
    }

    /// What the job state must hold before a team can form.
    pub(super) fn bookkeeping(&self) -> Vec<Command> {
        let mut commands = Vec::new();
        if self.job_state.job.is_none() {
            commands.push(Command::Found(hash_of(&self.config.incarnation)));
        }
        if self.job_state.outcome.is_some() {
            commands.push(Command::Restart);
        }
        let undeclared =
            self.followers.iter().filter(|&(&node, _)| !self.job_state.declarations.contains_key(&self.slot(node)));
        let by_slot: BTreeMap<_, _> =
            undeclared.filter_map(|(&node, it)| Some((self.slot(node), it.inputs.as_ref()?))).collect();
        commands.extend(by_slot.into_iter().map(|(slot, inputs)| Command::Declare(slot, inputs.clone())));
        let reopened = self.job_state.sources.iter().filter(|source| source.is_open());
        commands.extend(reopened.filter_map(|it| Some(Command::Close(it.id, *self.recalled.closed.get(&it.id)?))));
        commands
    }

    pub(super) fn slot(&self, node: usize) -> usize {
        if self.config.spec.own_inputs { node } else { 0 }
    }

    pub(super) fn undeclared(&self) -> Vec<u64> {
        let slots = 0..=self.slot(self.nodes() - 1);
        slots.filter(|slot| !self.job_state.declarations.contains_key(slot)).map(|slot| slot as u64).collect()
    }
}
