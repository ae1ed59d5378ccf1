//! The leader's decisions. It takes events and returns effects, and knows no socket and no clock.
//!
//! The team changes when a member is lost, when living members cannot work together, when one holds up all the rest,
//! and when a node on standby is worth the restart that admitting it costs. A job that cannot go on pauses, and fails
//! once it has made no headway for the pause limit.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use thresh_report::Fault;

use super::ledger::{Command, Ledger, Outcome, View};
use super::liveness::Liveness;
use super::messages::{Beat, Bulletin, Hello, Phase, Report, Roster, State, beat_interval};
use super::status::{NodeStatus, Pause, Role, Status};
use super::strikes::{Breakage, Strikes};
use crate::config::{Config, Location};
use crate::source::{Declared, Supply, hash_of, list_numbers};

/// The first team waits this long after the latest arrival for nodes that have not come.
const GATHERING: Duration = Duration::from_secs(5);
/// Complaints about one fault come from many nodes, and the culprit is found from them all.
const SETTLING: Duration = Duration::from_millis(300);
/// A leader is replaced only after a silence, which counts against it as a member too.
const FORMER_LEADER_SILENCE: Duration = Duration::from_millis(1000);

pub(crate) enum Event {
    Tick,
    /// No process listens at this node's address.
    Gone(usize),
    /// The ledger has changed.
    Committed(Arc<Ledger>),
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

/// Why a beat was not taken.
pub(crate) enum Unheard {
    Stranger,
    Refused(String),
}

/// A node that is alive, as far as the leader knows.
struct Follower {
    incarnation: u64,
    location: Location,
    /// Until the ledger holds them.
    inputs: Option<Vec<Declared>>,
    beat_number: u64,
    report: Report,
    /// Whether its last beat showed more work done than the one before.
    advancing: bool,
}

pub(crate) struct Coordinator {
    config: Arc<Config>,
    terms: BTreeMap<String, String>,
    ledger: Arc<Ledger>,
    followers: BTreeMap<usize, Follower>,
    liveness: Liveness,
    strikes: Strikes,
    /// Members of the present view that are to be left out, and why.
    lost: BTreeMap<usize, String>,
    /// Why each node that is not in the team left it.
    departures: BTreeMap<usize, String>,
    /// When the first complaint about the present view came, and whom all of them accuse.
    complaints: Option<(Duration, BTreeSet<usize>)>,
    proposing: bool,
    stopping: bool,
    epoch_began: Duration,
    last_arrival: Duration,
    client_seen: Duration,
    /// Since when the job has paused or regrouped without getting further than `furthest`.
    troubled_since: Option<Duration>,
    furthest: (usize, Phase),
    pause: Option<String>,
}

impl Coordinator {
    /// Takes over a job. Its members have from now until the time-out to find their new leader.
    pub fn new(now: Duration, config: Arc<Config>, ledger: Arc<Ledger>, former: Option<usize>) -> (Self, Vec<Effect>) {
        let mut liveness = Liveness::new(now, beat_interval(config.terms.peers.len()));
        ledger.view.members.keys().for_each(|&node| liveness.expect(node, now));
        let former = former.filter(|&node| node != config.node && ledger.view.members.contains_key(&node));
        former.inspect(|&node| liveness.expect(node, now.saturating_sub(FORMER_LEADER_SILENCE)));
        let coordinator = Self {
            terms: config.terms.by_name(),
            config,
            ledger,
            followers: BTreeMap::new(),
            liveness,
            strikes: Strikes::default(),
            lost: BTreeMap::new(),
            departures: BTreeMap::new(),
            complaints: None,
            proposing: false,
            stopping: false,
            epoch_began: now,
            last_arrival: now,
            client_seen: now,
            troubled_since: None,
            furthest: (0, Phase::Start),
            pause: None,
        };
        (coordinator, former.map(Effect::Probe).into_iter().collect())
    }

    pub fn on(&mut self, now: Duration, event: Event) -> Vec<Effect> {
        match event {
            Event::Tick => self.tick(now),
            Event::Gone(node) => self.lose(node, "its process is gone"),
            Event::Committed(ledger) => self.adopt(now, ledger),
            Event::Answered => self.proposing = false,
            Event::ClientSeen => self.client_seen = now,
            Event::Stop => self.stopping = true,
        }
        self.decide(now)
    }

    pub fn on_beat(&mut self, now: Duration, beat: Beat) -> Result<Vec<Effect>, Unheard> {
        let node = beat.node;
        let is_new = self.followers.get(&node).is_none_or(|known| known.incarnation != beat.incarnation);
        if is_new {
            self.welcome(now, node, beat.incarnation, beat.hello.ok_or(Unheard::Stranger)?)?;
        }
        self.liveness.hear(node, now);
        if let Some(inputs) = &self.followers[&node].inputs
            && self.ledger.declarations.contains_key(&self.slot(node))
        {
            let verdict = self.check_inputs(node, inputs);
            self.followers.get_mut(&node).expect("it is known").inputs = None;
            verdict.inspect_err(|_| self.lose(node, "its inputs differ"))?;
        }
        let follower = self.followers.get_mut(&node).expect("it is known");
        if beat.number <= follower.beat_number {
            return Ok(Vec::new());
        }
        let is_news = follower.report.state != beat.report.state;
        follower.advancing = (follower.report.done, follower.report.total) != (beat.report.done, beat.report.total);
        (follower.beat_number, follower.report) = (beat.number, beat.report);

        let mut effects = self.take_complaint(now, node);
        if is_news || is_new && self.followers.len() == self.nodes() {
            effects.extend(self.decide(now));
        }
        Ok(effects)
    }

    fn welcome(&mut self, now: Duration, node: usize, incarnation: u64, hello: Hello) -> Result<(), Unheard> {
        if let Some((name, ours)) = self.terms.iter().find(|&(name, ours)| hello.terms.get(name) != Some(ours)) {
            let theirs = hello.terms.get(name).map_or("not set", String::as_str);
            let difference = format!("its `{name}` is {theirs}, but node {}'s is {ours}", self.config.node);
            return Err(Unheard::Refused(format!("node {node} cannot join: {difference}; give all the same options")));
        }
        self.check_inputs(node, &hello.inputs)?;
        if self.ledger.view.members.get(&node).is_some_and(|&member| member != incarnation) {
            self.lose(node, "it was restarted");
            self.strikes.pardon(node);
        }
        self.liveness.expect(node, now);
        self.last_arrival = now;
        let (location, inputs, report) = (hello.location, Some(hello.inputs), Report::default());
        self.followers
            .insert(node, Follower { incarnation, location, inputs, beat_number: 0, report, advancing: true });
        Ok(())
    }

    fn check_inputs(&self, node: usize, inputs: &[Declared]) -> Result<(), Unheard> {
        let refusal = if !self.ledger.declarations.contains_key(&self.slot(node)) {
            let absent = inputs.iter().find(|input| input.supply == Supply::AbsentFile);
            absent.map(|input| format!("node {node} cannot find `{}`; check the path", input.name))
        } else if inputs.is_empty() && self.config.terms.own_inputs {
            // A blank replacement for a lost host can still do its share of the work.
            None
        } else {
            self.ledger.changed_input(self.slot(node), inputs).map(|change| {
                format!("the inputs are not those that this job began with: {change}; restore them, or start afresh with --force")
            })
        };
        refusal.map_or(Ok(()), |refusal| Err(Unheard::Refused(refusal)))
    }

    fn take_complaint(&mut self, now: Duration, node: usize) -> Vec<Effect> {
        let Some(State::Broken { accused, .. }) = self.report_of(node).map(|report| report.state.clone()) else {
            return Vec::new();
        };
        let (_, probed) = self.complaints.get_or_insert_with(|| (now, BTreeSet::new()));
        accused.into_iter().filter(|&accused| probed.insert(accused)).map(Effect::Probe).collect()
    }

    fn tick(&mut self, now: Duration) {
        let passed = self.liveness.tick(now);
        let timeout = self.liveness.timeout();
        for node in self.liveness.give_up(now) {
            self.lose(node, &format!("it was silent for over {timeout:.1?}"));
        }
        let members = self.ledger.view.members.len();
        let busy: Vec<_> =
            self.reports().filter(|(_, report)| report.state == State::Working && !report.waiting).collect();
        let few_are_busy = members > 2 && busy.len() <= (members / 16).max(1) && self.reports().count() == members;
        // One node may rightly spend minutes on a compressed file that only it can read.
        let lags =
            |(node, report): &&(usize, &Report)| report.phase != Phase::Ingest || !self.followers[node].advancing;
        let holding_up: Vec<usize> = busy.iter().filter(|_| few_are_busy).filter(lags).map(|&(node, _)| node).collect();
        self.strikes.note_lag(&holding_up, passed);
        for node in self.strikes.laggards(now - self.epoch_began) {
            self.bench(now, node, "it held up all the others");
        }
        let reached = self.reports().map(|(_, report)| (report.k, report.phase)).min().unwrap_or_default();
        let is_calm = self.pause.is_none() && self.complaints.is_none() && self.lost.is_empty();
        if is_calm && (reached > self.furthest || now - self.epoch_began > 3 * self.ledger.view.patience) {
            self.furthest = self.furthest.max(reached);
            self.troubled_since = None;
        }
    }

    fn lose(&mut self, node: usize, why: &str) {
        self.followers.remove(&node);
        self.liveness.forget(node);
        self.leave_out(node, why);
    }

    fn bench(&mut self, now: Duration, node: usize, why: &str) {
        self.strikes.bench(now, node);
        self.leave_out(node, why);
    }

    fn leave_out(&mut self, node: usize, why: &str) {
        if self.ledger.view.members.contains_key(&node) {
            self.lost.entry(node).or_insert_with(|| why.to_owned());
            self.departures.insert(node, self.lost[&node].clone());
        }
    }

    fn adopt(&mut self, now: Duration, ledger: Arc<Ledger>) {
        let is_new_epoch = ledger.view.epoch != self.ledger.view.epoch;
        self.ledger = ledger;
        if is_new_epoch {
            (self.epoch_began, self.complaints) = (now, None);
        }
        // A member may have been lost while its view was being committed.
        let members = &self.ledger.view.members;
        self.lost.retain(|node, _| !is_new_epoch && members.contains_key(node));
        for (&node, &incarnation) in members.iter().filter(|_| is_new_epoch) {
            if self.followers.get(&node).is_some_and(|follower| follower.incarnation != incarnation) {
                self.lost.insert(node, "it was restarted".to_owned());
            } else if !self.followers.contains_key(&node) {
                self.liveness.expect(node, now);
            }
        }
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
            let witnesses = self.followers.values().map(|follower| follower.incarnation);
            let members = self.ledger.view.members.values().copied();
            commands.push(Command::End(outcome, witnesses.chain(members).chain([self.config.incarnation]).collect()));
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

    /// What the ledger must hold before a team can form.
    fn bookkeeping(&self) -> Vec<Command> {
        let mut commands = Vec::new();
        if self.ledger.job.is_none() {
            commands.push(Command::Found(hash_of(&self.config.incarnation)));
        }
        if self.ledger.outcome.is_some() {
            commands.push(Command::Restart);
        }
        let undeclared =
            self.followers.iter().filter(|&(&node, _)| !self.ledger.declarations.contains_key(&self.slot(node)));
        let by_slot: BTreeMap<_, _> =
            undeclared.filter_map(|(&node, it)| Some((self.slot(node), it.inputs.as_ref()?))).collect();
        commands.extend(by_slot.into_iter().map(|(slot, inputs)| Command::Declare(slot, inputs.clone())));
        commands
    }

    /// The next view, if it is time for one, and the faults that call for it.
    fn regrouping(&mut self, now: Duration, bookkeeping: &[Command]) -> Option<(View, Vec<Fault>)> {
        if !bookkeeping.is_empty() || !self.undeclared().is_empty() || self.is_gathering(now) {
            return None;
        }
        let breakage = self.lost.is_empty().then(|| self.judge_complaints(now)).flatten();
        let old = &self.ledger.view;
        // A member that has not found this leader yet is not lost until its time is up.
        let mut members = old.members.clone();
        members.retain(|node, _| !self.lost.contains_key(node));
        let kept = members.len();
        let available =
            self.followers.iter().filter(|&(&node, it)| it.inputs.is_none() && !self.strikes.is_benched(now, node));
        members.extend(available.map(|(&node, follower)| (node, follower.incarnation)));

        let is_idle = self.reports().any(|(_, report)| !matches!(report.state, State::Working | State::Broken { .. }));
        let is_worth_admitting = members.len() - kept > if is_idle { 0 } else { kept / 3 };
        // Only a council that has lost entries can be behind its nodes.
        let latest = self.followers.values().map(|follower| follower.report.epoch).fold(old.epoch, u64::max);
        let is_due = !self.lost.is_empty() || breakage.is_some() || is_worth_admitting || latest > old.epoch;
        if !is_due || members.len() < self.config.terms.copies() {
            return None;
        }
        let least_patience = Duration::from_secs(6) + 20 * Duration::from_millis(members.len() as u64);
        let patience =
            (old.patience * if breakage.is_some() { 3 } else { 2 } / 2).clamp(least_patience, 4 * least_patience);
        let hosts: BTreeSet<_> = self.followers.values().map(|follower| &follower.location.host).collect();
        let spans_hosts = old.spans_hosts && kept > 0 || hosts.len() > 1;
        Some((View { epoch: latest + 1, members, patience, spans_hosts }, self.faults(now, kept, breakage)))
    }

    /// Once all who are accused have shown themselves alive, benches the repeat offenders and says what happened.
    fn judge_complaints(&mut self, now: Duration) -> Option<String> {
        let (since, accused) = self.complaints.as_ref()?;
        let has_answered = |&node: &usize| self.liveness.has_heard_since(node, *since + SETTLING / 2);
        if now < *since + SETTLING || !accused.iter().all(has_answered) {
            return None;
        }
        let (mut breakages, mut causes) = (BTreeSet::<Breakage>::new(), BTreeMap::new());
        for (node, report) in self.reports() {
            let State::Broken { accused, cause } = &report.state else { continue };
            let others = if accused.is_empty() { &[node][..] } else { accused };
            breakages.extend(others.iter().map(|&other| (node.min(other), node.max(other))));
            causes.insert(node, cause.clone());
        }
        self.complaints = None;
        for node in self.strikes.blame(now, &breakages, self.config.node) {
            self.bench(now, node, causes.get(&node).map_or("others cannot reach it", String::as_str));
        }
        causes.pop_first().map(|(node, cause)| format!("node {node} reports: {cause}"))
    }

    fn faults(&self, now: Duration, kept: usize, breakage: Option<String>) -> Vec<Fault> {
        let phase = self.reports().map(|(_, report)| report.phase).min().unwrap_or_default().to_string();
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
    fn is_gathering(&self, now: Duration) -> bool {
        let is_afresh =
            self.followers.values().all(|follower| follower.report.epoch == 0) && self.reports_are_due_from_none();
        let are_all_here = self.followers.values().filter(|follower| follower.inputs.is_none()).count() == self.nodes();
        is_afresh && !are_all_here && now < self.last_arrival + GATHERING
    }

    fn reports_are_due_from_none(&self) -> bool {
        self.followers.iter().all(|(node, follower)| self.ledger.view.members.get(node) != Some(&follower.incarnation))
    }

    fn reason_to_pause(&self, now: Duration, bookkeeping: &[Command]) -> Option<String> {
        if !bookkeeping.is_empty() || self.is_gathering(now) {
            return None;
        }
        let undeclared = self.undeclared();
        if !undeclared.is_empty() {
            return Some(format!(
                "nodes {} have not joined and named their inputs; start them",
                list_numbers(undeclared)
            ));
        }
        let is_usable = |node: &usize| self.followers.contains_key(node) && !self.strikes.is_benched(now, *node);
        let missing = || {
            let missing: Vec<usize> = (0..self.nodes()).filter(|node| !is_usable(node)).collect();
            let known = missing.iter().find_map(|node| Some(format!(" (node {node}: {})", self.departures.get(node)?)));
            format!(
                "nodes {} are missing{}",
                list_numbers(missing.iter().map(|&n| n as u64)),
                known.unwrap_or_default()
            )
        };
        if !self.lost.is_empty() || self.ledger.view.members.is_empty() {
            return Some(format!("too few nodes are left to keep two copies: {}; start them again", missing()));
        }
        self.reports().find_map(|(_, report)| match &report.state {
            State::Paused(what) if self.ledger.view.members.len() < self.nodes() => {
                Some(format!("{what}; {}", missing()))
            }
            State::Paused(what) => Some(what.clone()),
            _ => None,
        })
    }

    fn ending(&self, now: Duration, latest_fault: Option<&Fault>) -> Option<Outcome> {
        let limit = self.config.pause_limit.as_secs();
        let reached = self.reports().find_map(|(_, report)| match &report.state {
            State::Reached(outcome) if *outcome != Outcome::Published || !self.config.terms.serve => {
                Some(outcome.clone())
            }
            _ => None,
        });
        if reached.is_some() {
            reached
        } else if self.stopping {
            Some(if self.is_published() {
                Outcome::Published
            } else {
                Outcome::Failed("stopped by a client".to_owned())
            })
        } else if let Some(reason) = self.pause.as_ref().or(latest_fault.map(|fault| &fault.what)) {
            self.time_left(now).is_zero().then(|| Outcome::Failed(format!("no headway for {limit} s: {reason}")))
        } else {
            let is_forsaken = self.is_awaiting_streams() && now > self.client_seen + self.config.pause_limit;
            is_forsaken.then(|| Outcome::Failed(format!("no client for {limit} s: {}", self.want_of_streams())))
        }
    }

    fn time_left(&self, now: Duration) -> Duration {
        (self.troubled_since.unwrap_or(now) + self.config.pause_limit).saturating_sub(now)
    }

    fn open_streams(&self) -> Vec<String> {
        let open = self.ledger.sources.iter().filter(|source| source.is_stream() && source.closed.is_none());
        open.map(|source| source.declared.name.clone()).collect()
    }

    fn want_of_streams(&self) -> String {
        format!("streams {:?} are still open; submit the rest of their reads and close them", self.open_streams())
    }

    fn is_awaiting_streams(&self) -> bool {
        self.reports().any(|(_, report)| report.state == State::AwaitingStreams) && !self.open_streams().is_empty()
    }

    fn is_published(&self) -> bool {
        self.followers.values().any(|follower| follower.report.state == State::Reached(Outcome::Published))
    }

    fn nodes(&self) -> usize {
        self.config.terms.peers.len()
    }

    fn slot(&self, node: usize) -> usize {
        if self.config.terms.own_inputs { node } else { 0 }
    }

    fn undeclared(&self) -> Vec<u64> {
        let slots = 0..=self.slot(self.nodes() - 1);
        slots.filter(|slot| !self.ledger.declarations.contains_key(slot)).map(|slot| slot as u64).collect()
    }

    /// What a member has said of the present epoch.
    fn report_of(&self, node: usize) -> Option<&Report> {
        let (view, follower) = (&self.ledger.view, self.followers.get(&node)?);
        let is_current = follower.report.epoch == view.epoch && view.members.get(&node) == Some(&follower.incarnation);
        is_current.then_some(&follower.report)
    }

    fn reports(&self) -> impl Iterator<Item = (usize, &Report)> {
        self.ledger.view.members.keys().filter_map(|&node| Some((node, self.report_of(node)?)))
    }

    /// How the run that this process belongs to has ended.
    pub fn outcome(&self) -> Option<&Outcome> {
        let (outcome, witnesses) = self.ledger.outcome.as_ref()?;
        witnesses.contains(&self.config.incarnation).then_some(outcome)
    }

    /// The number, incarnation and host of each node that is fit to vote. `None` while members are yet to be heard from.
    pub fn candidates(&self) -> Option<impl Iterator<Item = (usize, u64, &str)>> {
        let is_accounted_for = |node| self.followers.contains_key(node) || self.lost.contains_key(node);
        let is_known = self.ledger.view.epoch > 0 && self.ledger.view.members.keys().all(is_accounted_for);
        is_known.then(|| self.followers.iter().map(|(&node, it)| (node, it.incarnation, it.location.host.as_str())))
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    /// What every node is told, sources included.
    pub fn bulletin(&self, voters: Vec<usize>) -> Bulletin {
        let View { epoch, ref members, patience, spans_hosts } = self.ledger.view;
        let absent = (0..self.nodes()).filter(|node| !members.contains_key(node)).collect();
        let (sources_version, outcome) = (self.ledger.sources_version(), self.outcome().cloned());
        Bulletin {
            edition: hash_of(&(self.config.incarnation, epoch, sources_version, &outcome, &voters)),
            job: self.ledger.job.unwrap_or_default(),
            leader: self.config.node,
            voters,
            roster: Roster { epoch, absent, patience, spans_hosts },
            admitted: false,
            sources_version,
            sources: (epoch > 0).then(|| self.ledger.sources.clone()),
            faults: self.ledger.faults.clone(),
            outcome,
        }
    }

    pub fn status(&self, now: Duration, voters: Vec<usize>) -> Status {
        let view = &self.ledger.view;
        let place_of = |&node| self.report_of(node).map_or((0, Phase::Start), |report| (report.k, report.phase));
        let (k, phase) = view.members.keys().map(place_of).min().unwrap_or_default();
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
            phase,
            k,
            done: in_phase().map(|report| report.done).sum(),
            total: in_phase().map(|report| report.total).sum(),
            saved: view.epoch > 0 && view.members.keys().all(|&node| self.report_of(node).is_some_and(|it| it.saved)),
            published: self.is_published(),
            open_streams: self.open_streams(),
            waiting_for: self.strikes.waited_for(),
            pause: self.pause.clone().map(|reason| Pause { reason, seconds_left: self.time_left(now).as_secs() }),
            outcome: self.outcome().cloned(),
            nodes: (0..self.nodes()).map(node_status).collect(),
            faults: self.ledger.faults.clone(),
        }
    }
}
