//! Which processes are alive, which of them are the team, and what each has last said. All other parts read this.

pub(super) mod early_losses;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use thresh_report::Fault;

use self::early_losses::{EarlyLosses, find_first_processes};
use super::inputs::Inputs;
use crate::config::Config;
use crate::protocol::copies::Redundancy;
use crate::protocol::job_state::{JobManifest, JobState, Outcome, Process, Touched, hosts_in};
use crate::protocol::messages::{Effort, Heartbeat, Hello, Past, Phase, Report, State, heartbeat_interval};
use crate::protocol::view::View;
use crate::source::{Declared, SourceKind, hash_of, list_numbers};
use crate::spec::FolderBeside;

/// TCP sends a lost packet again after this time at the earliest, if no other follows it.
const RETRANSMISSION: Duration = Duration::from_millis(200);

/// A longer gap between events means that the leader itself did not run. That time is held against nobody.
const OWN_STALL: Duration = Duration::from_millis(500);

/// A process that is alive, as far as the leader knows.
pub(super) struct Follower {
    pub incarnation: u64,
    pub address: String,
    /// Its manifest has been taken out, for the adoption of a job. Its inputs are [shared](Inputs::share).
    pub hello: Hello,
    /// The job of that manifest.
    pub manifest_job: Option<u64>,
    /// Whether that manifest has the very OUT for it that it has now.
    pub has_had_its_out: bool,
    /// See [`JobManifest::is_blank`].
    is_manifest_blank: bool,
    /// Why its inputs do not fit the job, if they do not. It is told at its next heartbeat.
    pub misfit: Option<String>,
    heartbeat_number: u64,
    /// When a heartbeat last came late by a [`RETRANSMISSION`] or more.
    delayed: Option<Duration>,
    pub knows_of_stop: bool,
    /// Whether the job has gone on since it said which nodes are gone.
    has_been_heeded: bool,
    /// The [`Heartbeat::foreign_version`] that came with its hello.
    foreign_version: Option<u64>,
    pub report: Report,
    /// When that report came, and when the one before it did.
    pub reported: [Duration; 2],
    pub arrived: Duration,
    /// See [`find_first_processes`].
    pub is_as_first: bool,
}

impl Follower {
    /// Whether its word that other nodes are gone still holds.
    fn vouches(&self) -> bool {
        !self.hello.gone.is_empty() && self.report.job.is_none() && !self.has_been_heeded
    }

    pub fn has_other_out(&self, node: usize, manifest: &JobManifest) -> bool {
        manifest.has_other_out(node, self.hello.out.digest)
    }

    /// Whether nothing shows that its folder has been that of a member of this job.
    pub fn is_blank(&self, job: u64) -> bool {
        self.report.job.is_none() && (self.manifest_job != Some(job) || self.is_manifest_blank)
    }

    /// Whether its node has had a host of its name before this `latest` process.
    pub fn has_former_name(&self, latest: &Process) -> bool {
        latest.moves.iter().any(|&(_, host)| host == hash_of(&self.hello.location.host))
    }

    pub fn has_former_ip(&self, latest: &Process) -> bool {
        self.hello.ip.is_some_and(|ip| latest.former_ips.contains(&ip))
    }

    pub fn runs_in(&self, folder: &FolderBeside) -> bool {
        folder.segment.as_ref().is_some_and(|name| self.hello.segment_prefixes.iter().any(|it| name.starts_with(it)))
    }

    pub fn absent_file(&self) -> Option<&str> {
        self.hello.inputs.iter().find(|input| input.kind == SourceKind::AbsentFile).map(|input| &*input.name)
    }
}

/// The epochs whose teams these views and followers show to have begun their work.
pub(super) fn epochs_that_have_met<'a>(
    views: impl Iterator<Item = &'a View>,
    followers: impl Iterator<Item = &'a Follower>,
) -> impl Iterator<Item = u64> {
    let at_work = followers.filter(|it| it.report.phase != Phase::START).map(|it| it.report.epoch);
    views.filter_map(|view| view.epochs().next()).chain(at_work)
}

pub(super) struct Roster {
    pub config: Arc<Config>,
    /// The time of the event that is being handled, without the time for which the leader was `stalled`.
    pub now: Duration,
    stalled: Duration,
    /// By how much the job's clock is known to be ahead of this process's, which may have started later.
    head_start: f64,
    pub state: Arc<JobState>,
    pub followers: BTreeMap<usize, Follower>,
    pub early_losses: EarlyLosses,
    pub inputs: Inputs,
    /// The latest process of each node, by job, in any manifest that this leader has seen.
    processes: BTreeMap<u64, BTreeMap<usize, Process>>,
    /// The incarnations that have told this leader that nodes are gone.
    vouchers: BTreeSet<u64>,
    /// The node numbers of the present team.
    pub members: BTreeSet<usize>,
    /// Members that are to be left out of the next team.
    pub lost: BTreeSet<usize>,
    /// The phase in which each of those was, if it had said.
    pub phases_of_lost: BTreeMap<usize, Phase>,
    /// Why each node was last left out.
    pub departures: BTreeMap<usize, String>,
    /// What has made the present team give up, though it has lost no member.
    pub breakdown: Option<String>,
    /// The position and the phase of the foremost member of the present team.
    pub reached: (u32, Phase),
    pub epoch_began: Duration,
    /// The member that has lost the leadership in the present epoch, if one has.
    pub former_leader: Option<usize>,
}

impl Roster {
    pub fn new(now: Duration, config: Arc<Config>) -> Self {
        let (stalled, state, followers, inputs, members, lost, departures, breakdown, reached) = Default::default();
        Self {
            config,
            now,
            stalled,
            state,
            followers,
            early_losses: EarlyLosses::default(),
            inputs,
            processes: BTreeMap::new(),
            vouchers: BTreeSet::new(),
            members,
            lost,
            phases_of_lost: BTreeMap::new(),
            departures,
            breakdown,
            reached,
            epoch_began: now,
            former_leader: None,
            head_start: 0.0,
        }
    }

    /// Moves on to the time of an event, and gives for how long the leader has not run before it.
    pub fn advance(&mut self, now: Duration) -> Duration {
        let stall = Some(now - self.stalled - self.now).filter(|&gap| gap > OWN_STALL).unwrap_or_default();
        (self.now, self.stalled) = (now - self.stalled - stall, self.stalled + stall);
        stall
    }

    /// The time since the start of the job, as far as this leader knows. It is no earlier than any fault on record.
    pub fn job_seconds(&self) -> f64 {
        self.head_start + (self.now + self.stalled).as_secs_f64()
    }

    /// Takes the job state that Raft has committed, and gives the one before it.
    pub fn take_state(&mut self, state: Arc<JobState>) -> Arc<JobState> {
        self.note_processes(&state.manifest);
        let before = std::mem::replace(&mut self.state, state);
        let latest_fault = self.manifest().faults.last().map_or(0.0, |fault| fault.at_seconds);
        self.head_start += (latest_fault - self.job_seconds()).max(0.0);
        if before.manifest.job != self.manifest().job {
            for node in Vec::from_iter(self.followers.keys().copied()) {
                let misfit = self.misfit(self.manifest(), node, &self.followers[&node].hello.inputs);
                self.followers.entry(node).and_modify(|follower| follower.misfit = misfit);
            }
        }
        if before.manifest.view.epoch != self.manifest().view.epoch {
            self.members = self.manifest().view.members(self.nodes()).into_iter().collect();
            (self.breakdown, self.reached, self.lost, self.phases_of_lost) = Default::default();
            self.former_leader.take_if(|_| before.manifest.view.epoch > 0);
            self.epoch_began = self.now;
        }
        before
    }

    /// Lists a new process, and gives the manifest that it has brought.
    pub fn add(&mut self, heartbeat: &Heartbeat, mut hello: Hello) -> Option<JobManifest> {
        let &Heartbeat { node, incarnation, ref report, foreign_version, .. } = heartbeat;
        let manifest = hello.manifest.take().inspect(|it| self.note_processes(it));
        let misfit = self.misfit(self.manifest(), node, &hello.inputs);
        self.vouchers.extend((!hello.gone.is_empty()).then_some(incarnation));
        self.inputs.share(node, report.epoch == 0, &mut hello.inputs);
        // A process that this leader has given up has been silent until now.
        let reported =
            [if report.epoch > 0 && self.departures.contains_key(&node) { Duration::ZERO } else { self.now }; 2];
        let (manifest_job, report) = (manifest.as_ref().map(|it| it.job), report.clone());
        let follower = Follower {
            incarnation,
            address: heartbeat.address.clone(),
            has_had_its_out: manifest.as_ref().is_some_and(|it| it.has_had_out(node, hello.out.digest)),
            hello,
            manifest_job,
            is_manifest_blank: manifest.as_ref().is_some_and(|it| it.is_blank),
            misfit,
            heartbeat_number: 0,
            delayed: None,
            knows_of_stop: false,
            has_been_heeded: false,
            foreign_version,
            report,
            reported,
            arrived: self.now,
            is_as_first: false,
        };
        self.followers.insert(node, follower);
        self.early_losses.note_arrival(node);
        find_first_processes(self);
        manifest
    }

    fn note_processes(&mut self, manifest: &JobManifest) {
        let known = self.processes.entry(manifest.job).or_default();
        for (&node, process) in &manifest.arguments.processes {
            if known.get(&node) < Some(process) {
                known.insert(node, process.clone());
            }
        }
    }

    /// The process that was last made a member of this job for this node.
    pub fn latest_process(&self, job: u64, node: usize) -> Option<&Process> {
        self.processes.get(&job)?.get(&node)
    }

    /// That process, if the node's follower has [come elsewhere](Self::predecessor_elsewhere) while it may only be cut off.
    pub fn unconfirmed_predecessor(&self, job: u64, node: usize) -> Option<&Process> {
        self.predecessor_elsewhere(job, node).filter(|former| !former.has_left)
    }

    /// That process, if the node's follower is another in another place, and it is not said to be gone. The place is the same if
    /// the follower has its host's name and IP address, and its address or its folder. Less shows nothing, since a name can be moved and
    /// a folder copied. Where a launcher draws the ports, and ends the last run, the host or the folder will do.
    pub fn predecessor_elsewhere(&self, job: u64, node: usize) -> Option<&Process> {
        let new = self.followers.get(&node)?;
        let former = self.latest_process(job, node).filter(|it| it.incarnation != new.incarnation)?;
        let has_its_host =
            former.host == hash_of(&new.hello.location.host) && former.ip.is_none_or(|ip| new.hello.ip == Some(ip));
        let has_its_folder = new.report.job.is_none() && !new.is_blank(job);
        let is_in_its_place = match former.address {
            Some(address) => has_its_host && (has_its_folder || address == hash_of(&new.address)),
            None => has_its_host || has_its_folder,
        };
        (!is_in_its_place && !self.is_said_to_be_gone(node)).then_some(former)
    }

    /// The host that each node had in this job's team of this epoch, as far as that is known.
    pub fn hosts_in(&self, job: u64, epoch: u64) -> BTreeMap<usize, u64> {
        self.processes.get(&job).map(|it| hosts_in(epoch, it)).unwrap_or_default()
    }

    /// The latest process of each node, once this `team` of incarnations has been formed for this `epoch`.
    pub fn processes_with(
        &self,
        team: &BTreeMap<usize, u64>,
        epoch: u64,
        are_most_replaced: bool,
    ) -> BTreeMap<usize, Process> {
        let mut processes = self.processes.get(&self.manifest().job).cloned().unwrap_or_default();
        // A member that has yet to find this leader is listed already.
        for (&node, follower) in self.followers.iter().filter(|(node, _)| team.contains_key(node)) {
            let (incarnation, host) = (follower.incarnation, hash_of(&follower.hello.location.host));
            let listed = processes.get(&node);
            if listed.is_none_or(|it| it.incarnation != incarnation) {
                let since = if listed.is_none() && follower.hello.past == Past::None { 0 } else { epoch };
                let mut moves = listed.map(|it| it.moves.clone()).unwrap_or_default();
                // A node that was not in the first team has had no host until now.
                let former = listed.map(|it| it.host).or((self.manifest().view.epoch > 0).then_some(0));
                moves.extend(former.filter(|&it| it != host).map(|it| (epoch, it)));
                let has_returned = follower.report.job.is_some();
                let address = self.config.spec.own_inputs.then(|| hash_of(&follower.address));
                let mut replaced = listed.map(|it| it.replaced.clone()).unwrap_or_default();
                // A process that is back on the node's only earlier host, with its folder, shows that the one there has ended.
                let is_back = |it: &Process| {
                    it.moves.len() == 1
                        && it.replaced.0.len() == 1
                        && follower.has_former_name(it)
                        && follower.has_former_ip(it)
                };
                let is_home = listed.is_some_and(is_back) && !has_returned && !follower.is_blank(self.manifest().job);
                replaced.0.retain(|&it| it != incarnation && !is_home);
                let predecessor = self.unconfirmed_predecessor(self.manifest().job, node);
                let has_replaced_majority = predecessor.is_some() && are_most_replaced
                    || !replaced.0.is_empty() && listed.is_some_and(|it| it.has_replaced_majority);
                replaced.0.extend(predecessor.map(|it| it.incarnation));
                let ips = listed.into_iter().flat_map(|it| it.former_ips.iter().copied().chain(it.ip));
                let former_ips = ips.filter(|&ip| Some(ip) != follower.hello.ip).collect();
                let process = Process {
                    since,
                    incarnation,
                    has_returned,
                    host,
                    moves,
                    address,
                    ip: follower.hello.ip,
                    has_left: false,
                    replaced,
                    has_replaced_majority,
                    former_ips,
                };
                processes.insert(node, process);
            }
        }
        for (&node, process) in &mut processes {
            process.replaced.0.retain(|_| !self.is_said_to_be_gone(node));
            process.has_left |= self.knows(node, process.incarnation) && self.followers[&node].report.is_leaving
                || !self.followers.contains_key(&node) && self.is_said_to_be_gone(node);
        }
        processes
    }

    /// The incarnation that has taken the place of this one, which has this `report`, since it was last a member.
    pub fn replacement_of(&self, node: usize, incarnation: u64, report: &Report) -> Option<u64> {
        let latest = self.latest_process(self.manifest().job, node)?;
        (latest.incarnation != incarnation && (1..latest.since).contains(&report.epoch)).then_some(latest.incarnation)
    }

    /// Takes a follower's report, and gives the one before it. It gives `None` if a later heartbeat has overtaken this.
    pub fn take_report(&mut self, heartbeat: Heartbeat) -> Option<Report> {
        let interval = heartbeat_interval(self.nodes());
        let follower = self.followers.get_mut(&heartbeat.node).filter(|it| it.heartbeat_number < heartbeat.number)?;
        if follower.heartbeat_number > 0 && self.now >= follower.reported[0] + interval + RETRANSMISSION {
            follower.delayed = Some(self.now);
        }
        (follower.heartbeat_number, follower.reported) = (heartbeat.number, [self.now, follower.reported[0]]);
        follower.knows_of_stop |= heartbeat.knows_of_stop();
        let before = std::mem::replace(&mut follower.report, heartbeat.report);
        if let Some(report) = self.report_of(heartbeat.node).filter(|report| report.position >= self.reached.0) {
            self.reached = (report.position, report.phase);
        }
        find_first_processes(self);
        Some(before)
    }

    /// Gives up a process that is dead, silent or refused.
    pub fn remove(&mut self, node: usize, why: &str) {
        self.leave_out(node, why);
        if let Some(lost) = self.followers.remove(&node).filter(|_| self.manifest().job == 0) {
            self.early_losses.note_loss(node, lost);
            find_first_processes(self);
        }
    }

    pub fn leave_out(&mut self, node: usize, why: &str) {
        if self.members.contains(&node) && self.lost.insert(node) {
            self.departures.insert(node, why.to_owned());
            self.phases_of_lost.extend(self.report_of(node).map(|report| (node, report.phase)));
        }
    }

    pub fn break_down(&mut self, why: String) {
        self.breakdown = Some(why);
    }

    /// Whether nothing has happened yet that calls for a new epoch.
    pub fn is_whole(&self) -> bool {
        self.lost.is_empty() && self.breakdown.is_none()
    }

    pub fn manifest(&self) -> &JobManifest {
        &self.state.manifest
    }

    pub fn nodes(&self) -> usize {
        self.config.spec.peers.len()
    }

    /// What a member has said of the present epoch.
    pub fn report_of(&self, node: usize) -> Option<&Report> {
        let report = &self.followers.get(&node)?.report;
        (report.epoch == self.manifest().view.epoch && self.members.contains(&node)).then_some(report)
    }

    pub fn reports(&self) -> impl Iterator<Item = (usize, &Report)> {
        self.members.iter().filter_map(|&node| Some((node, self.report_of(node)?)))
    }

    /// Whether a node's latest heartbeat was late, or its next one is.
    pub fn is_late(&self, node: usize) -> bool {
        let limit = 5 * heartbeat_interval(self.nodes());
        let is_late = |[latest, before]: [Duration; 2]| (self.now - latest).max(latest - before) > limit;
        self.followers.get(&node).is_some_and(|it| is_late(it.reported))
    }

    /// The host to whose network the heartbeats point that have lately been delayed. They point to the leader's host if they come
    /// from over two thirds of the others, and to another if they come from that alone.
    pub fn delaying_host(&self) -> Option<&str> {
        let is_recent = |time| self.now < time + self.manifest().view.link_timeout;
        let delayed = self.followers.iter().filter(|(_, it)| it.delayed.is_some_and(is_recent));
        let (hosts, own) = (BTreeSet::from_iter(delayed.map(|(&it, _)| self.host_of(it))), &*self.config.location.host);
        let first = hosts.first().copied().filter(|_| !hosts.contains(own))?;
        let all = || BTreeSet::from_iter(self.followers.keys().map(|&it| self.host_of(it))).len();
        if hosts.len() == 1 { Some(first) } else { (3 * hosts.len() > 2 * (all().max(3) - 1)).then_some(own) }
    }

    pub fn delays_heartbeats(&self, node: usize) -> bool {
        self.delaying_host() == Some(self.host_of(node))
    }

    /// Whom a member accuses, and of what, if its program has been interrupted.
    pub fn complaint_of(&self, node: usize) -> Option<(&[usize], &str)> {
        let State::Broken { accused, cause } = &self.report_of(node)?.state else { return None };
        Some((accused, cause))
    }

    /// Whether this node is a member that is not to be left out of the next team.
    pub fn stays(&self, node: usize) -> bool {
        self.members.contains(&node) && !self.lost.contains(&node)
    }

    /// Whether this leader has left a node out, which was the loss before that too.
    pub fn has_relapsed(&self, node: usize) -> bool {
        let are_its = |faults: &[Fault; 2]| faults.iter().all(|fault| fault.node == Some(node));
        self.departures.contains_key(&node)
            && !self.members.contains(&node)
            && self.manifest().faults.last_chunk().is_some_and(are_its)
    }

    /// It is empty unless the node is a follower.
    pub fn host_of(&self, node: usize) -> &str {
        self.followers.get(&node).map_or("", |it| &it.hello.location.host)
    }

    /// That of copies on the followers that `count`.
    pub fn redundancy(&self, counts: impl Fn(usize) -> bool) -> Redundancy {
        let counted = self.followers.iter().filter(|(node, _)| counts(**node));
        Redundancy::of(counted.map(|(_, it)| &it.hello.location), self.config.spec.most_copies)
    }

    /// That of the copies which the members that stay make among themselves. Suppliers get only second copies that no others can take.
    pub fn redundancy_of_team(&self) -> Redundancy {
        let stays = |node| self.stays(node) && !self.followers[&node].report.is_leaving;
        let (all, fit) = (
            self.redundancy(stays),
            self.redundancy(|node| stays(node) && !self.manifest().view.suppliers.contains(&node)),
        );
        Redundancy { hosts: fit.hosts.max(all.hosts.min(2)), nodes: fit.nodes.max(all.nodes.min(2)), ..fit }
    }

    /// A process's word lapses once the job has gone on, with it or without, since that node may be replaced later.
    pub fn is_said_to_be_gone(&self, node: usize) -> bool {
        self.followers.values().any(|it| it.vouches() && it.hello.gone.contains(&node))
    }

    /// The [`View::heeded`] of a team of this epoch.
    pub fn heeded_in(&self, epoch: u64) -> BTreeMap<u64, u64> {
        let mut heeded = BTreeMap::from_iter(self.vouchers.iter().map(|&it| (it, epoch)));
        for (&incarnation, &first) in self.views().flat_map(|view| &view.heeded) {
            heeded.entry(incarnation).and_modify(|it| *it = first.min(*it)).or_insert(first);
        }
        heeded
    }

    /// Ends the word of each process on which a team is known to have met. Any team counts, even one in doubt, since a word
    /// that lapses too soon is only asked for again.
    pub fn let_words_lapse(&mut self) {
        if !self.followers.values().any(Follower::vouches) {
            return;
        }
        let met = epochs_that_have_met(self.views(), self.followers.values()).max().unwrap_or(0);
        let heeded = self.heeded_in(u64::MAX);
        for follower in self.followers.values_mut() {
            follower.has_been_heeded |= heeded.get(&follower.incarnation).is_some_and(|&epoch| epoch <= met);
        }
    }

    /// The present view, and those with which the followers have come.
    fn views(&self) -> impl Iterator<Item = &View> {
        self.followers.values().map(|it| &it.hello.view).chain([&self.manifest().view])
    }

    /// Whether this node has found the leader, or has been given up.
    pub fn is_accounted_for(&self, node: &usize) -> bool {
        self.followers.contains_key(node) || self.lost.contains(node)
    }

    /// Whether other members do not hear this one either. It is `None` if they cannot tell, since it has no links to them.
    ///
    /// A node has links to at least about the square root of the team, and one witness is not enough. But once one of
    /// its links has been given up, there will be a new epoch anyway. A link to the leader's host does not count, since the
    /// fault may be with that. Nor does one to a member that is lost.
    ///
    /// Most voters have already missed the former leader. So any link to it counts, and so does one that only crawls.
    pub fn is_missed(&self, node: usize) -> Option<bool> {
        let is_deposed = self.former_leader == Some(node);
        let is_elsewhere =
            |&other: &usize| self.stays(other) && (is_deposed || self.host_of(other) != self.config.location.host);
        let has_lost_link = |&member: &usize| {
            let accused = self.complaint_of(member).map_or(&[][..], |it| it.0);
            if member == node {
                accused.iter().any(is_elsewhere)
            } else {
                accused.contains(&node) && is_elsewhere(&member)
            }
        };
        // A link that gets its share of a port which is merely full does not crawl.
        let crawls = |it: &Effort| {
            let least_speed = it.best_speed / (4 * self.members.len()) as f32;
            it.slowest_link.is_some_and(|(to, link)| to == node && link.busy > 0.5 && link.speed < least_speed)
        };
        let misses = |it: &Report| it.unheard.contains(&node) || is_deposed && crawls(&it.effort);
        let witnesses = self.reports().filter(|(_, report)| misses(report)).count();
        let others = self.members.len().saturating_sub(self.lost.len() + 1);
        let are_enough = witnesses >= others.isqrt().max(2) || witnesses > 0 && self.is_missed_by_watchers(node);
        self.stays(node).then_some(self.members.iter().any(has_lost_link) || are_enough)
    }

    /// Whether a member has watchers, and all of them say that they do not hear it.
    fn is_missed_by_watchers(&self, node: usize) -> bool {
        let members = Vec::from_iter(self.members.iter().copied());
        let Ok(rank) = members.binary_search(&node) else { return false };
        let mut watchers = self.config.spec.grid(members.len()).watchers(rank).peekable();
        watchers.peek().is_some()
            && watchers.all(|it| self.report_of(members[it]).is_some_and(|it| it.unheard.contains(&node)))
    }

    /// Whether this process has introduced itself, and has not been given up since.
    pub fn knows(&self, node: usize, incarnation: u64) -> bool {
        self.followers.get(&node).is_some_and(|known| known.incarnation == incarnation)
    }

    /// Whether this leader has heard all that the sender knows of the job.
    pub fn is_introduced(&self, node: usize, incarnation: u64, foreign_version: Option<u64>) -> bool {
        self.knows(node, incarnation)
            && (foreign_version.is_none() || foreign_version == self.followers[&node].foreign_version)
    }

    /// Whether the process of this follower is the one that the present team counts on.
    pub fn is_admitted(&self, node: usize) -> bool {
        let is_listed = self
            .followers
            .get(&node)
            .is_some_and(|it| self.state.team.incarnations.get(&node) == Some(&it.incarnation));
        is_listed || self.report_of(node).is_some()
    }

    /// Whether no live process has been in a team, so that the run is only beginning. A member that has yet to find
    /// this leader counts as alive.
    pub fn is_cold_start(&self) -> bool {
        self.followers.values().all(|follower| follower.report.epoch == 0)
            && self.state.team.incarnations.keys().all(|node| self.is_accounted_for(node))
    }

    /// Whether a member that has not begun the epoch need not be a new process, which a new Raft group cannot know. It need
    /// not if it has been in an earlier team, or if the others are still waiting to begin their first.
    pub fn has_missed_the_start(&self, node: usize) -> bool {
        let is_forming = !self.is_cold_start() && self.followers.values().all(|it| it.report.job.is_none());
        !self.state.team.incarnations.contains_key(&node) && (self.followers[&node].report.epoch > 0 || is_forming)
    }

    pub fn unheard_nodes(&self) -> Vec<usize> {
        (0..self.nodes()).filter(|node| !self.followers.contains_key(node)).collect()
    }

    /// Lists the nodes that name reads of their own, and that this leader has not heard from, if there are any.
    pub fn unheard_commands(&self) -> Option<String> {
        let unheard = Some(self.unheard_nodes()).filter(|it| self.config.spec.own_inputs && !it.is_empty())?;
        Some(list_numbers(unheard.into_iter().map(|node| node as u64)))
    }

    /// Why a node's inputs are not those of the job with this manifest, if they are not.
    pub fn misfit(&self, manifest: &JobManifest, node: usize, inputs: &[Arc<Declared>]) -> Option<String> {
        // A replacement for a lost host, which has none of its files, can still do its share of the work.
        if inputs.is_empty() && self.config.spec.own_inputs {
            return None;
        }
        let change = manifest.changed_input(self.naming_node(node), inputs)?;
        // Other hosts keep the old job unless they are forced too, and they never give up streamed reads.
        let remedy = match (self.config.spec.own_inputs, manifest.has_stream()) {
            (false, _) => "start afresh with --force",
            (true, false) => "once no node of it is running, start afresh with --force on every host",
            (true, true) => "once no node of it is running, remove the state folder on every host to start afresh",
        };
        Some(format!("the inputs are not those that this job began with: {change}; restore them, or {remedy}"))
    }

    /// The followers that have been in no team.
    pub fn newcomers(&self) -> impl Iterator<Item = (usize, &Hello)> + Clone {
        self.followers.iter().filter(|(_, it)| it.report.epoch == 0).map(|(&node, it)| (node, &it.hello))
    }

    /// The job's touched files, once the newcomers that are `chosen` have been heard. What they name replaces what their
    /// predecessors have, and what the nodes have that they say are gone, if they ask for the saved reads.
    pub fn touched_files(&self, manifest: &JobManifest, is_chosen: impl Fn(usize) -> bool) -> Touched {
        let mut touched = manifest.arguments.touched.clone();
        // The first team has saved nothing that a file could differ from.
        let newcomers = self.newcomers().filter(|&(node, _)| manifest.view.epoch > 0 && is_chosen(node));
        for (node, hello) in newcomers.clone() {
            let is_vouched_for = |namer: &usize| hello.gone.contains(namer) && hello.means_saved_streams;
            touched.retain(|_, (namer, _)| *namer != self.naming_node(node) && !is_vouched_for(namer));
        }
        let stamps = manifest.sources.iter().filter_map(|source| Some((source.id, source.facts()?.stamp)));
        let began_with = BTreeMap::from_iter(stamps);
        for (node, hello) in newcomers.take(if self.config.spec.own_inputs { usize::MAX } else { 1 }) {
            let shown = hello.inputs.iter().filter_map(|it| it.id(manifest.job).zip(self.inputs.newest_stamp(it)));
            let others = shown.filter(|(id, stamp)| began_with.get(id).is_some_and(|first| first != stamp));
            touched.extend(others.map(|(id, stamp)| (id, (self.naming_node(node), stamp))));
        }
        touched
    }

    /// The node under which the manifest lists this node's inputs.
    pub fn naming_node(&self, node: usize) -> usize {
        if self.config.spec.own_inputs { node } else { 0 }
    }

    pub fn open_streams(&self) -> Vec<String> {
        let open = self.manifest().sources.iter().filter(|source| source.is_open());
        open.map(|source| source.declared.name.clone()).collect()
    }

    /// Whether the next team must look at the results again, since some copies that this one has seen may be going. Parts lie on all
    /// members, and the results of a stream take the place of its reads.
    pub fn may_be_losing_results(&self) -> bool {
        let (has_parts, leaving) = (self.config.spec.parts, self.reports().filter(|(_, it)| it.is_leaving).count());
        let are_some_leaving = !self.manifest().view.leaving.is_empty() || (1..self.members.len()).contains(&leaving);
        has_parts && !self.is_whole() || (has_parts || self.manifest().has_stream()) && are_some_leaving
    }

    /// Whether the present team has found the contigs in place, and has lost no member since.
    pub fn is_published(&self) -> bool {
        let is_published = |state: &State| matches!(state, State::Published | State::Reached(Outcome::Published(_)));
        self.lost.is_empty() && self.reports().any(|(_, report)| is_published(&report.state))
    }
}
