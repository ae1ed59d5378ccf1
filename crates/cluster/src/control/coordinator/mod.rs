//! The leader's decisions. The coordinator takes events and returns effects, and knows no socket and no clock.
//!
//! Each part owns its state, reads the `roster` of processes, and says what it wants done. Only this file carries that out.
//!
//! | Part | What it decides |
//! |---|---|
//! | `adoption` | Which job a new Raft group runs: one from the nodes' manifests, or a new one |
//! | `liveness` | That a node is dead, because its heartbeats have stopped |
//! | `holdups` | That a host keeps the others waiting for longer than a new epoch would take |
//! | `slow_links` | Which end of a slow link is at fault |
//! | `links` | Whom to leave out when live members cannot reach each other |
//! | `deadline` | What to do when the job makes no progress, and when it ends |
//! | `quarantine` | When a node that was left out alive may come back |
//!
//! The other modules only read: `admission` says which processes belong to the job, `blame` what time the team loses to whom,
//! `room` whether a new job fits on the disks,
//! `view_change` who is in the next team or why the job pauses, `succession` whether a job may go on without the absent nodes,
//! and `status` what nodes, clients and Raft are told.

mod admission;
mod adoption;
mod blame;
mod deadline;
mod events;
mod holdups;
mod inputs;
mod links;
mod liveness;
mod odd_out;
mod quarantine;
mod room;
mod roster;
mod slow_links;
mod status;
mod succession;
#[cfg(test)]
mod tests;
mod view_change;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use self::adoption::Adoption;
use self::deadline::Deadline;
use self::events::Order;
pub(crate) use self::events::{Effect, Event};
use self::holdups::Holdups;
use self::links::Links;
use self::liveness::Liveness;
use self::quarantine::Quarantine;
use self::roster::Roster;
use crate::config::Config;
use crate::protocol::Response;
use crate::protocol::job_state::{Command, JobState};
use crate::protocol::messages::{Handover, Heartbeat, State};
use crate::protocol::view::LEAST_LINK_TIMEOUT;

pub(crate) struct Coordinator {
    roster: Roster,
    adoption: Adoption,
    liveness: Liveness,
    holdups: Holdups,
    links: Links,
    deadline: Deadline,
    quarantine: Quarantine,
    /// The last process of each node whose address has refused the leader.
    given_up_for_dead: BTreeMap<usize, u64>,
    /// The nodes whose addresses have refused the leader since it has known of a stop.
    refusing: BTreeSet<usize>,
    /// See [`crate::protocol::messages::JobUpdate::does_team_copy`].
    pub does_team_copy: bool,
    /// See [`crate::protocol::messages::JobUpdate::has_job_begun`].
    pub has_job_begun: bool,
    /// See [`crate::protocol::messages::JobUpdate::are_reads_settled`].
    are_reads_settled: bool,
    is_proposing: bool,
    /// When this leader first knew of a client's stop, and whether that has been [final](succession::is_stop_final) since.
    stop: Option<(Duration, bool)>,
    /// What the user is told once the view change that has been proposed is committed.
    unannounced: Vec<String>,
    /// What is to be returned from the present call.
    effects: Vec<Effect>,
}

impl Coordinator {
    /// Takes over a job. `former` is the node that led before, which has already been silent for a while, and has `left` this.
    pub fn new(now: Duration, config: Arc<Config>, job: Arc<JobState>, former: Option<usize>, left: Handover) -> Self {
        let former = former.filter(|&node| node != config.node);
        let mut coordinator = Self {
            adoption: Adoption::new(now),
            liveness: Liveness::new(now, config.spec.peers.len()),
            holdups: Holdups::resume(left.debtor, former),
            links: Links::new(job.team.broken_links.clone()),
            deadline: Deadline::resume(now, left.trouble),
            quarantine: Quarantine::resume(now, &job.team.quarantine),
            roster: Roster::new(now, config),
            given_up_for_dead: BTreeMap::new(),
            refusing: BTreeSet::new(),
            does_team_copy: false,
            has_job_begun: false,
            are_reads_settled: false,
            is_proposing: false,
            stop: None,
            unannounced: Vec::new(),
            effects: Vec::new(),
        };
        coordinator.take_state(job);
        coordinator.roster.former_leader = former;
        if let Some(former) = former.filter(|node| coordinator.roster.members.contains(node)) {
            coordinator.liveness.expect_soon(former, now);
            coordinator.effects.push(Effect::Probe(former));
        }
        coordinator
    }

    pub fn on(&mut self, now: Duration, event: Event) -> Vec<Effect> {
        let now = self.advance(now);
        match event {
            Event::Tick => self.tick(now),
            Event::Gone(node) => self.take_refusal(node),
            Event::LinksChecked(ordered, results) => self.links.take_checks(now, ordered, &results),
            Event::Committed(state) => self.take_state(state),
            Event::Answered => self.is_proposing = false,
            Event::ClientSeen => self.deadline.note_client(now),
            Event::NodeStarting => self.deadline.note_starting_node(now),
        }
        self.decide();
        std::mem::take(&mut self.effects)
    }

    /// The error is what the sender is told, if its heartbeat is not taken.
    pub fn on_heartbeat(&mut self, now: Duration, mut heartbeat: Heartbeat) -> Result<Vec<Effect>, Response> {
        let now = self.advance(now);
        let node = heartbeat.node;
        let has_got_manifest = self.roster.manifest().job == 0
            && heartbeat.hello.as_ref().is_some_and(|it| it.manifest.is_some())
            && self.roster.followers.get(&node).is_some_and(|it| it.manifest_job.is_none());
        let is_new = has_got_manifest || !self.is_introduced(node, heartbeat.incarnation, heartbeat.foreign_version);
        if is_new {
            let hello = heartbeat.hello.take().filter(|_| node < self.roster.nodes()).ok_or(Response::Introduce)?;
            self.adoption.note_finished(&hello.finished_jobs);
            if admission::is_early(&self.roster, &self.adoption, &heartbeat, &hello) {
                return Err(Response::NotLeader(None));
            }
            let manifest = self.roster.add(&heartbeat, hello);
            self.adoption.note_arrival(&self.roster, manifest);
            self.check_membership(node);
            if node == self.roster.config.node {
                self.deadline.note_earlier_work(&heartbeat.report);
            }
            // Others may only have been slow to find this leader, but the former one was silent before the election too.
            if self.roster.former_leader == Some(node) {
                self.liveness.note_return(node, now);
            }
            self.liveness.expect(node, now);
            // A thin link falls silent when it is used, and drains when it is not. The team gets time to work without it.
            if heartbeat.report.epoch > 0 && self.roster.has_relapsed(node) {
                self.quarantine.begin((now, now), node, String::new(), None);
            }
        } else if let Some(hello) = heartbeat.hello.take() {
            self.roster.followers.entry(node).and_modify(|it| it.hello.past = hello.past);
        }
        self.liveness.hear(node, now);
        if self.adoption.has_rival(&self.roster) {
            return Err(Response::NotLeader(None));
        }
        if let Some(reason) = admission::refusal(&self.roster, &self.adoption, node) {
            self.lose(node, "it was started for another job");
            return Err(Response::Refused(reason));
        }
        // Taking back a node that was lost to a broken link would break the team again. For any other node, a forwarded
        // heartbeat may only mean that the leader is busy.
        if heartbeat.is_forwarded && !self.roster.stays(node) && self.roster.departures.contains_key(&node) {
            self.links.presume_broken(self.roster.config.node, node);
        }
        if let Some(before) = self.roster.take_report(heartbeat) {
            let latest = &self.roster.followers[&node].report;
            self.has_job_begun |= latest.job == Some(self.roster.manifest().job);
            self.deadline.note_progress(&before, latest);
            self.effects.extend(self.links.take_complaint(&self.roster, node));
            let has_changed = before.state != latest.state;
            if before.synced_manifest != latest.synced_manifest {
                self.settle_reads();
            }
            if let Some(State::CannotCopy(why)) = self.roster.report_of(node).map(|it| &it.state) {
                self.roster.break_down(format!("no further copies of the results can be made: {why}"));
            }
            match self.roster.report_of(node).filter(|it| it.is_leaving) {
                Some(_) if !self.roster.manifest().view.suppliers.contains(&node) => {
                    self.roster.break_down(format!("node {node} has been asked to leave"))
                }
                Some(it) if it.has_handed_over => self.roster.leave_out(node, "it has left"),
                _ => {}
            }
            if has_changed || is_new && self.roster.followers.len() == self.roster.nodes() {
                self.decide();
            }
        }
        Ok(std::mem::take(&mut self.effects))
    }

    /// Whether this process has introduced itself, and has heard from no other leader since.
    pub fn is_introduced(&self, node: usize, incarnation: u64, foreign_version: Option<u64>) -> bool {
        self.roster.is_introduced(node, incarnation, foreign_version)
    }

    fn advance(&mut self, now: Duration) -> Duration {
        self.liveness.note_stall(self.roster.advance(now));
        self.roster.now
    }

    fn settle_reads(&mut self) {
        let manifest = self.roster.manifest();
        self.are_reads_settled =
            self.are_reads_settled || manifest.has_stream() && !manifest.has_open_stream() && self.are_closings_saved();
    }

    fn tick(&mut self, now: Duration) {
        let passed = self.liveness.tick(now);
        for (node, silence) in self.liveness.silent(now, |node| self.roster.is_missed(node)) {
            self.lose(node, &format!("it was silent for {silence:.1?}"));
        }
        if self.roster.state.outcome.is_some() {
            return;
        }
        self.settle_reads();
        let (roster, stays) = (&self.roster, |node| !self.roster.followers[&node].report.is_leaving);
        self.does_team_copy = roster.is_whole() && !roster.redundancy_of_team().is_short_of(roster.redundancy(stays));
        let debtor = self.holdups.debtor().filter(|&(_, debt)| debt > 0.0).map(|(node, _)| node);
        let orders = self.links.watch(&self.roster, &self.liveness, &self.quarantine, debtor);
        self.carry_out(orders);
        let orders = self.deadline.watch(&self.roster, &self.quarantine, passed);
        self.carry_out(orders);
        if self.roster.is_whole() && !self.links.has_complaints() {
            self.deadline.watch_sound_team(&self.roster);
            // The hosts that take over from a leaving one are the busiest, and must not be taken for sick.
            if !self.roster.reports().any(|(_, it)| it.is_leaving) {
                self.holdups.tick(&self.roster, &self.deadline, passed);
            }
            self.effects.extend(self.holdups.mention(&self.roster));
            // A node beyond a partition goes with the rest of its side, in one epoch.
            if self.holdups.debtor().is_none_or(|(node, _)| !self.liveness.silent_together(now).contains(&node)) {
                let stays = |node| self.roster.stays(node);
                let staying = self.roster.followers.iter().filter(|(_, it)| !it.report.is_leaving);
                let ready =
                    staying.map(|(&node, _)| node).filter(|&it| stays(it) || self.may_join(it, stays)).collect();
                let orders = self.holdups.judge(&self.roster, &self.quarantine, &self.deadline, ready);
                if orders.iter().any(|order| matches!(order, Order::Evict(..))) {
                    self.deadline.note_retry();
                }
                self.carry_out(orders);
            }
        }
    }

    fn carry_out(&mut self, orders: Vec<Order>) {
        for order in orders {
            match order {
                Order::Evict(node, why, cost) => {
                    if self.quarantine.times(node) == 0 && self.links.cut_off_from(node).next().is_some() {
                        self.deadline.note_finding();
                    }
                    self.roster.leave_out(node, &why);
                    self.quarantine.begin((self.roster.epoch_began, self.roster.now), node, why, cost);
                }
                Order::Rebuild(why) => self.roster.break_down(why),
                Order::Do(effect) => self.effects.push(effect),
            }
        }
    }

    /// A node's address has refused the leader. If its process has been heard again since that last happened, the fault is
    /// with the link, and a job that needs to hear every node can go on without one of its ends.
    fn take_refusal(&mut self, node: usize) {
        self.refusing.extend(self.stop.map(|_| node));
        let process = self.roster.followers.get(&node).map(|it| it.incarnation);
        if process.is_some_and(|it| self.given_up_for_dead.insert(node, it) == Some(it)) {
            self.links.presume_broken(self.roster.config.node, node);
        } else {
            self.lose(node, "its process is gone");
        }
    }

    fn lose(&mut self, node: usize, why: &str) {
        self.roster.remove(node, why);
        self.liveness.forget(node);
    }

    fn check_membership(&mut self, node: usize) {
        let roster = &mut self.roster;
        if !roster.members.contains(&node) || roster.is_admitted(node) {
            return;
        }
        if roster.has_missed_the_start(node) {
            roster.break_down(format!("node {node} has missed the start of the epoch"));
        } else {
            roster.leave_out(node, "it was restarted");
            self.quarantine.forget(node);
        }
    }

    fn take_state(&mut self, state: Arc<JobState>) {
        let before = self.roster.take_state(state);
        if before.manifest.view.epoch == self.roster.manifest().view.epoch {
            return;
        }
        self.effects.extend(self.unannounced.drain(..).map(Effect::Warn));
        self.links.begin_epoch();
        self.deadline.begin_epoch();
        let is_same_job = before.manifest.job == self.roster.manifest().job;
        let is_resumed = !is_same_job && !self.roster.followers.is_empty();
        for node in self.roster.members.clone() {
            if self.roster.followers.contains_key(&node) {
                self.check_membership(node);
            } else if is_resumed && self.roster.is_cold_start() {
                self.roster.leave_out(node, "it has not been started again");
            } else {
                // It has not found this leader yet, or it was lost while its view was being committed. It may also
                // have died with the former leader, and would then count against a founding until its time is up.
                self.liveness.expect(node, self.roster.now);
                self.effects.extend((is_resumed || is_same_job).then_some(Effect::Probe(node)));
            }
        }
    }

    /// Whether the job's end must wait until more nodes have said that they know of a stop. They say nothing once they have exited.
    fn is_spreading_stop(&mut self) -> bool {
        let roster = &self.roster;
        roster.state.stop.is_some() && {
            if self.stop.is_none() {
                self.effects.extend(roster.unheard_nodes().into_iter().map(Effect::Probe));
            }
            let (since, is_final) = self.stop.get_or_insert((roster.now, false));
            *is_final = *is_final || succession::is_stop_final(roster, &self.refusing);
            !*is_final && roster.now < *since + roster.manifest().view.link_timeout.max(LEAST_LINK_TIMEOUT)
        }
    }

    /// Proposes the next change to the job state, if one is due. There is one proposal at a time.
    fn decide(&mut self) {
        self.roster.let_words_lapse();
        let is_spreading_stop = self.is_spreading_stop();
        let (roster, adoption) = (&self.roster, &self.adoption);
        if self.is_proposing || roster.state.outcome.is_some() {
            return;
        }
        if let Some(command) = adoption::news_of_damage(roster).or_else(|| admission::discord(roster)) {
            self.is_proposing = true;
            return self.effects.push(Effect::Propose(command));
        }
        // The last node to come may show an earlier one to be odd. That is refused at its next heartbeat.
        if odd_out::is_any_in_doubt(roster) {
            return;
        }
        let has_job = roster.manifest().job != 0;
        let next = match adoption.forgotten_command(roster).or_else(|| adoption::forsaken_pipe(roster)) {
            Some(command) => Ok(command),
            None if (!has_job || roster.is_cold_start()) && adoption.is_gathering(roster) => Err(None),
            None if has_job => self.view_change().map(Box::new).map(Command::ChangeView),
            None => adoption.command(roster).map(|command| room::check(roster, command)).map_err(Some),
        };
        let (change, pause) = next.map_or_else(|pause| (None, pause), |command| (Some(command), None));
        let faults = if let Some(Command::ChangeView(change)) = &change { &change.faults[..] } else { &[] };
        self.effects.extend(self.deadline.note_trouble(roster, pause, faults).map(Effect::Warn));
        self.unannounced = faults.iter().map(|fault| format!("{}; carrying on", fault.what)).collect();
        let outcome = self.deadline.outcome(roster, faults.last()).filter(|_| !is_spreading_stop);
        if let Some(command) = outcome.map(Command::End).or(change) {
            self.is_proposing = true;
            self.effects.push(Effect::Propose(command));
        }
    }
}
