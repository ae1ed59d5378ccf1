//! The leader's decisions. The coordinator takes events and returns effects, and knows no socket and no clock.
//!
//! | Module | What it decides |
//! |---|---|
//! | `adoption` | Which job a new Raft group runs: one from the nodes' manifests, or a new one |
//! | `admission` | Which processes belong to the job |
//! | `liveness` | That a node is dead, because its heartbeats have stopped |
//! | `links` | Whom to leave out when live members cannot reach each other |
//! | `deadline` | What to do when a step does not finish |
//! | `holdups` | Which host keeps the others waiting for longer than a new epoch would take |
//! | `view_change` | When an epoch starts, and who is in its team |
//! | `ending` | When the job pauses, and when it ends |
//! | `status` | What nodes, clients and Raft are told |

mod admission;
mod adoption;
mod deadline;
mod ending;
mod holdups;
mod links;
mod liveness;
mod status;
#[cfg(test)]
mod tests;
mod view_change;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use self::deadline::Deadline;
use self::holdups::{Holdups, Member, Verdict};
use self::links::Links;
use self::liveness::Liveness;
use self::view_change::Quarantine;
use crate::config::Config;
use crate::protocol::job_state::{Command, JobManifest, JobState, Outcome};
use crate::protocol::messages::{Awaited, Hello, Phase, Report, State};

pub(crate) enum Event {
    Tick,
    /// The result of [`Effect::Probe`].
    Probed {
        node: usize,
        is_gone: bool,
    },
    /// The result of [`Effect::CheckLink`]. It is `None` if the leader could not reach the node that was to check.
    LinkChecked {
        from: usize,
        to: usize,
        works: Option<bool>,
    },
    /// The job state has changed.
    Committed(Arc<JobState>),
    /// The last proposal has been committed or refused.
    Answered,
    /// A client has more reads to come, and may be waiting for this member.
    ClientSeen(Option<Awaited>),
    /// A client wants the job to end without its contigs.
    Stop,
}

#[derive(Debug)]
pub(crate) enum Effect {
    Propose(Command),
    /// See whether this node's process is still there.
    Probe(usize),
    /// Have one node try to connect to another within this time.
    CheckLink {
        from: usize,
        to: usize,
        limit: Duration,
    },
    /// Tell the user.
    Warn(String),
}

/// Why a heartbeat was not taken.
pub(crate) enum Rejection {
    /// The process has yet to introduce itself to this leader.
    Unknown,
    /// This job has succeeded, and the process has been started for the next one. It must wait until this one is gone.
    Early,
    Refused(String),
}

/// A process that is alive, as far as the leader knows.
struct Follower {
    incarnation: u64,
    /// Its manifest has been taken out, into [`Coordinator::manifests`].
    hello: Hello,
    /// The job of that manifest.
    manifest_job: Option<u64>,
    /// Why its inputs do not fit the job, if they do not. It is told at its next heartbeat.
    misfit: Option<String>,
    heartbeat_number: u64,
    report: Report,
}

pub(crate) struct Coordinator {
    config: Arc<Config>,
    spec: BTreeMap<String, String>,
    state: Arc<JobState>,
    /// The node numbers of the present team.
    members: BTreeSet<usize>,
    followers: BTreeMap<usize, Follower>,
    /// The manifests that followers have brought, merged by job.
    manifests: BTreeMap<u64, JobManifest>,
    /// Members that are to be left out of the next team.
    lost: BTreeSet<usize>,
    /// Why each node was last left out.
    departures: BTreeMap<usize, String>,
    liveness: Liveness,
    links: Links,
    deadline: Deadline,
    holdups: Holdups,
    /// The nodes that the user has been told are sick.
    named: BTreeSet<usize>,
    quarantine: Quarantine,
    /// What has made the present team give up, though it has lost no member.
    breakdown: Option<String>,
    /// Why the job is to fail at once.
    failure: Option<Outcome>,
    pause: Option<String>,
    /// Since when the job has been pausing or changing its team without getting further than `furthest`.
    troubled_since: Option<Duration>,
    /// The furthest position that a whole team has reached.
    furthest: u32,
    /// The position and the phase of the foremost member of the present team.
    reached: (u32, Phase),
    epoch_began: Duration,
    last_arrival: Duration,
    client_seen: Duration,
    awaited_by_client: Option<Awaited>,
    is_proposing: bool,
    /// What the user is told once the view change that has been proposed is committed.
    unannounced: Vec<String>,
    /// What is to be returned from the present call.
    effects: Vec<Effect>,
}

impl Coordinator {
    /// Takes over a job. `former` is the node that led before, which has already been silent for a while.
    pub fn new(now: Duration, config: Arc<Config>, state: Arc<JobState>, former: Option<usize>) -> Self {
        let mut coordinator = Self {
            spec: config.spec.by_name(),
            liveness: Liveness::new(now, config.spec.peers.len()),
            links: Links::new(state.broken_links.clone()),
            config,
            state: Arc::default(),
            members: BTreeSet::new(),
            followers: BTreeMap::new(),
            manifests: BTreeMap::new(),
            lost: BTreeSet::new(),
            departures: BTreeMap::new(),
            deadline: Deadline::default(),
            holdups: Holdups::default(),
            named: BTreeSet::new(),
            quarantine: Quarantine::resume(now, &state.quarantine),
            breakdown: None,
            failure: None,
            pause: None,
            troubled_since: None,
            furthest: 0,
            reached: Default::default(),
            epoch_began: now,
            last_arrival: now,
            client_seen: now,
            awaited_by_client: None,
            is_proposing: false,
            unannounced: Vec::new(),
            effects: Vec::new(),
        };
        coordinator.take_state(now, state);
        if let Some(former) =
            former.filter(|&node| node != coordinator.config.node && coordinator.members.contains(&node))
        {
            coordinator.liveness.expect_soon(former, now);
            coordinator.effects.push(Effect::Probe(former));
        }
        coordinator
    }

    pub fn on(&mut self, now: Duration, event: Event) -> Vec<Effect> {
        match event {
            Event::Tick => self.tick(now),
            Event::Probed { node, is_gone } => self.take_probe(node, is_gone),
            Event::LinkChecked { from, to, works } => self.take_link_check(from, to, works),
            Event::Committed(state) => self.take_state(now, state),
            Event::Answered => self.is_proposing = false,
            Event::ClientSeen(awaited) => (self.client_seen, self.awaited_by_client) = (now, awaited),
            Event::Stop => self.failure = Some(Outcome::Refused("stopped by a client".to_owned())),
        }
        self.decide(now);
        std::mem::take(&mut self.effects)
    }

    fn tick(&mut self, now: Duration) {
        let passed = self.liveness.tick(now);
        let is_at_work = self.is_at_work();
        let debt = |node| (is_at_work && self.members.contains(&node)).then(|| self.holdups.debt(node));
        for (node, silence) in self.liveness.silent(now, debt) {
            self.lose(node, &format!("it was silent for {silence:.1?}"));
        }
        if self.state.outcome.is_none() {
            self.watch_links(now);
            self.watch_deadline(now, passed);
            self.watch_holdups(now, passed);
            self.watch_progress(now);
        }
    }

    /// Whether the team is whole, and all of it is running the program.
    fn is_at_work(&self) -> bool {
        self.lost.is_empty()
            && self.reports().next().is_some()
            && self.reports().all(|(_, report)| report.state == State::Working)
    }

    fn watch_holdups(&mut self, now: Duration, passed: Duration) {
        if !self.lost.is_empty() || self.links.has_complaints() || self.breakdown.is_some() {
            return;
        }
        let (view, publisher) = (&self.state.manifest.view, self.members.first().filter(|_| !self.config.spec.parts));
        let usual_gap = self.liveness.usual_gap(now);
        let member = |&node| {
            let follower = self.followers.get(&node)?;
            let report = Some(&follower.report).filter(|report| report.epoch == view.epoch);
            let (host, silence) =
                (&*follower.hello.location.host, self.liveness.silence(node, now).div_duration_f64(usual_gap));
            Some((node, Member { host, report, silence, is_publisher: publisher == Some(&node) }))
        };
        let team: holdups::Team = self.members.iter().filter_map(member).collect();
        let by_client = self.awaited_by_client.filter(|it| it.is_behind && now < self.client_seen + 4 * usual_gap);
        self.holdups.tick(passed, &team, by_client.map(|awaited| awaited.node));
        let cost = self.deadline.stretch(holdups::cost_of_epoch(&team, view.link_timeout));
        let mut sick = match self.holdups.verdict(&team, cost) {
            Some(Verdict::Reconnect(what)) => return self.breakdown = Some(what),
            Some(Verdict::Sick(sick)) => sick,
            None => Vec::new(),
        };
        for (node, complaint) in sick.iter().filter(|(node, _)| self.named.insert(*node)) {
            self.effects.push(Effect::Warn(format!("node {node} is sick: {complaint}")));
        }
        // A supplier was taken back for its reads, so it stays until they have been saved elsewhere, and no longer.
        let is_ingesting = |report: &Report| {
            [Phase::START, Phase::INGEST].contains(&report.phase) && report.state != State::AwaitingStreams
        };
        if team.values().any(|member| member.report.is_none_or(is_ingesting)) {
            sick.retain(|(node, _)| !view.suppliers.contains(node));
        } else if sick.is_empty() {
            sick.extend(
                view.suppliers.iter().filter_map(|&node| Some((node, self.quarantine.sickness(node)?.to_owned()))),
            );
        }
        let rest = Vec::from_iter(team.iter().filter(|(node, _)| sick.iter().all(|(it, _)| it != *node)));
        let hosts = BTreeSet::from_iter(rest.iter().map(|(_, member)| member.host));
        if !sick.is_empty() && rest.len() >= 2 && hosts.len() > usize::from(view.spans_hosts) {
            self.deadline.note_retry();
            self.holdups.forgive_all();
            sick.into_iter().for_each(|(node, complaint)| self.evict_sick(now, node, complaint, cost));
        }
    }

    /// Proposes the next change to the job state, if one is due. There is one proposal at a time.
    fn decide(&mut self, now: Duration) {
        if self.is_proposing || self.state.outcome.is_some() {
            return;
        }
        let change = if self.manifest().job == 0 {
            self.adoption(now).ok()
        } else {
            self.forgotten_command().or_else(|| self.view_change(now).map(Command::ChangeView))
        };
        let faults = if let Some(Command::ChangeView(change)) = &change { &change.faults[..] } else { &[] };
        let pause = if change.is_none() { self.reason_to_pause(now) } else { None };
        if pause.is_some() || !faults.is_empty() {
            self.troubled_since.get_or_insert(now);
        }
        if let Some(reason) = pause.as_ref().filter(|_| pause != self.pause) {
            self.effects.push(Effect::Warn(format!("paused for up to {} s: {reason}", self.time_left(now).as_secs())));
        }
        self.pause = pause;

        let ending = self.ending(now, faults.last());
        self.unannounced = faults.iter().map(|fault| format!("{}; carrying on", fault.what)).collect();
        if let Some(command) = ending.map(Command::End).or(change) {
            self.is_proposing = true;
            self.effects.push(Effect::Propose(command));
        }
    }

    pub fn state(&self) -> &JobState {
        &self.state
    }

    fn manifest(&self) -> &JobManifest {
        &self.state.manifest
    }

    fn nodes(&self) -> usize {
        self.config.spec.peers.len()
    }

    /// What a member has said of the present epoch.
    fn report_of(&self, node: usize) -> Option<&Report> {
        let report = &self.followers.get(&node)?.report;
        (report.epoch == self.manifest().view.epoch && self.members.contains(&node)).then_some(report)
    }

    fn reports(&self) -> impl Iterator<Item = (usize, &Report)> {
        self.members.iter().filter_map(|&node| Some((node, self.report_of(node)?)))
    }
}
