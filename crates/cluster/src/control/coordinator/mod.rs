//! The leader's decisions. It takes events and returns effects, and knows no socket and no clock.
//!
//! The team changes when a member is lost, when living members cannot work together, when one holds up all the rest,
//! and when a node on standby is worth the restart that admitting it costs. A job that cannot go on pauses, and fails
//! once it has made no headway for the pause limit.

mod admission;
mod hold_ups;
mod liveness;
mod outlook;
mod regrouping;
mod standstill;
mod strikes;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use self::liveness::Liveness;
use self::strikes::Strikes;
use crate::config::{Config, Location};
use crate::protocol::job_state::{Command, JobState};
use crate::protocol::messages::{Phase, Recollection, Report, heartbeat_interval};
use crate::source::Declared;

/// A leader is replaced only after a silence, which counts against it as a member too.
const FORMER_LEADER_SILENCE: Duration = Duration::from_millis(1000);

pub(crate) enum Event {
    Tick,
    /// No process listens at this node's address.
    Gone(usize),
    /// A probe has ended without finding that.
    NotGone(usize),
    /// The job state has changed.
    Committed(Arc<JobState>),
    /// Whether every voter now has its seat and answers.
    CouncilWhole(bool),
    /// The last proposal has been committed or refused.
    Answered,
    /// A client has more reads to come.
    ClientSeen,
    /// A client wants the job to end.
    Stop,
}

#[derive(Debug)]
pub(crate) enum Effect {
    Propose(Command),
    /// See whether this node's process is still there.
    Probe(usize),
    /// Tell the user.
    Warn(String),
}

/// Why a heartbeat was not taken.
pub(crate) enum Unheard {
    /// The node has yet to say hello to this job.
    Stranger,
    /// It has said hello to another.
    OtherJob,
    /// Its predecessor saw this job succeed, so it has come for the next, and must not take this one's end for its own.
    Early,
    Refused(String),
}

/// A node that is alive, as far as the leader knows.
struct Follower {
    incarnation: u64,
    location: Location,
    out: u64,
    /// Until the job state holds them.
    inputs: Option<Vec<Declared>>,
    heartbeat_number: u64,
    report: Report,
}

pub(crate) struct Coordinator {
    config: Arc<Config>,
    spec: BTreeMap<String, String>,
    job_state: Arc<JobState>,
    followers: BTreeMap<usize, Follower>,
    /// All that nodes have said they heard from earlier leaders. Only old disks can leave the job state behind it.
    recalled: Recollection,
    liveness: Liveness,
    strikes: Strikes,
    /// Members of the present view that are to be left out, and why.
    lost: BTreeMap<usize, String>,
    /// The furthest that a member has come in the present view. Phases end in barriers, so only reports lag behind it.
    reached: (u32, Phase),
    /// Why each node that is not in the team left it.
    departures: BTreeMap<usize, String>,
    /// When the first complaint about the present view came, and whom all of them accuse.
    complaints: Option<(Duration, BTreeSet<usize>)>,
    /// The accused whose probes are under way.
    probing: BTreeSet<usize>,
    is_raft_group_whole: bool,
    proposing: bool,
    stopping: bool,
    epoch_began: Duration,
    /// For how long no member's report has changed.
    stillness: Duration,
    last_arrival: Duration,
    client_seen: Duration,
    /// Since when the job has paused or regrouped without getting further than `furthest`.
    troubled_since: Option<Duration>,
    furthest: u32,
    pause: Option<String>,
}

impl Coordinator {
    /// Takes over a job. Its members have from now until the time-out to find their new leader.
    pub fn new(
        now: Duration,
        config: Arc<Config>,
        job_state: Arc<JobState>,
        former: Option<usize>,
    ) -> (Self, Vec<Effect>) {
        let mut liveness = Liveness::new(now, heartbeat_interval(config.spec.peers.len()));
        job_state.view.members.keys().for_each(|&node| liveness.expect(node, now));
        let former = former.filter(|&node| node != config.node && job_state.view.members.contains_key(&node));
        former.inspect(|&node| liveness.expect(node, now.saturating_sub(FORMER_LEADER_SILENCE)));
        let coordinator = Self {
            spec: config.spec.by_name(),
            config,
            job_state,
            followers: BTreeMap::new(),
            recalled: Recollection::default(),
            liveness,
            strikes: Strikes::default(),
            lost: BTreeMap::new(),
            reached: (0, Phase::START),
            departures: BTreeMap::new(),
            complaints: None,
            probing: BTreeSet::new(),
            is_raft_group_whole: true,
            proposing: false,
            stopping: false,
            epoch_began: now,
            stillness: Duration::ZERO,
            last_arrival: now,
            client_seen: now,
            troubled_since: None,
            furthest: 0,
            pause: None,
        };
        (coordinator, former.map(Effect::Probe).into_iter().collect())
    }

    pub fn on(&mut self, now: Duration, event: Event) -> Vec<Effect> {
        let mut warning = None;
        match event {
            Event::Tick => warning = self.tick(now),
            Event::Gone(node) => self.lose(node, "its process is gone"),
            Event::NotGone(node) => _ = self.probing.remove(&node),
            Event::Committed(job_state) => self.adopt(now, job_state),
            Event::CouncilWhole(is_whole) => self.is_raft_group_whole = is_whole,
            Event::Answered => self.proposing = false,
            Event::ClientSeen => self.client_seen = now,
            Event::Stop => self.stopping = true,
        }
        warning.map(Effect::Warn).into_iter().chain(self.decide(now)).collect()
    }

    fn tick(&mut self, now: Duration) -> Option<String> {
        let passed = self.liveness.tick(now);
        let timeout = self.liveness.timeout();
        for node in self.liveness.give_up(now) {
            self.lose(node, &format!("it was silent for over {timeout:.1?}"));
        }
        let warning = self.watch_for_hold_ups(now, passed);
        let reached = self.reports().map(|(_, report)| report.position).min().unwrap_or_default();
        let is_calm = self.pause.is_none() && self.complaints.is_none() && self.lost.is_empty();
        let has_lasted = now - self.epoch_began > 3 * self.job_state.view.link_timeout && !self.stands_still();
        if is_calm && (reached > self.furthest || has_lasted) {
            self.furthest = self.furthest.max(reached);
            self.troubled_since = None;
        }
        warning
    }

    fn decide(&mut self, now: Duration) -> Vec<Effect> {
        if self.proposing || self.outcome().is_some() {
            return Vec::new();
        }
        let mut effects = Vec::new();
        let mut commands = self.bookkeeping();
        let regrouping = self.regrouping(now, &commands);
        let pause = self.reason_to_pause(now, &commands).filter(|_| regrouping.is_none());
        if pause.is_some() || regrouping.as_ref().is_some_and(|(_, faults)| !faults.is_empty()) {
            self.troubled_since.get_or_insert(now);
        }
        if let Some(reason) = pause.as_ref().filter(|_| pause != self.pause) {
            effects.push(Effect::Warn(format!("paused for up to {} s: {reason}", self.time_left(now).as_secs())));
        }
        self.pause = pause;

        if let Some(outcome) = self.ending(now, regrouping.as_ref().and_then(|(_, faults)| faults.last())) {
            let incarnations = self.followers.values().map(|follower| follower.incarnation);
            let members = self.job_state.view.members.values().copied();
            commands
                .push(Command::End(outcome, incarnations.chain(members).chain([self.config.incarnation]).collect()));
        } else if let Some((view, faults)) = regrouping {
            effects.extend(faults.iter().map(|fault| Effect::Warn(format!("{}; carrying on", fault.what))));
            commands.push(Command::Regroup(view, faults));
        }
        if !commands.is_empty() {
            self.proposing = true;
            effects.push(Effect::Propose(Command::All(commands)));
        }
        effects
    }

    fn nodes(&self) -> usize {
        self.config.spec.peers.len()
    }

    /// What a member has said of the present epoch.
    fn report_of(&self, node: usize) -> Option<&Report> {
        let (view, follower) = (&self.job_state.view, self.followers.get(&node)?);
        let is_current = follower.report.epoch == view.epoch && view.members.get(&node) == Some(&follower.incarnation);
        is_current.then_some(&follower.report)
    }

    fn reports(&self) -> impl Iterator<Item = (usize, &Report)> {
        self.job_state.view.members.keys().filter_map(|&node| Some((node, self.report_of(node)?)))
    }
}
