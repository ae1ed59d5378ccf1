//! Runs one seed: starts the job, lets the faults strike, mends them, and demands that the job then ends as it should.

pub mod copies;
pub mod series;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use thresh_cluster::{Phase, Status};
use thresh_files::out::{finished, is_serving};

use crate::cluster::{CANNOT_START, CLIENT_PATIENCE, Cluster, Place, Role};
use crate::disk::Image;
use crate::entropy::{millis, one_in};
use crate::evaluation::COMPARE;
use crate::faults::{self, Blow};
use crate::judge::Judge;
use crate::needs::{Absence, History, NO_LEADER, Need};
use crate::network::Port;
use crate::schedule::{Fault, Kind, PHASES, Trigger};
use crate::workload::LONG_PAUSE_LIMIT;

/// A job must publish within this long of the end of its last fault.
const RECOVERY_LIMIT: Duration = Duration::from_secs(60);
/// After a success, every node must exit within this long of its pause limit.
const AFTERMATH: Duration = Duration::from_secs(40);
/// What the job lacks is looked up this often.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// A node may fail for a need that has ended this lately, since nodes stay a while before they exit.
const AGE_OF_NEED: Duration = Duration::from_secs(15);
const RESUBMISSION: Duration = Duration::from_secs(20);
const BACKUP_INTERVAL: Duration = Duration::from_millis(100);
/// An entry in the tally.
const REPLACEMENTS: &str = "jobs that waited until the user stepped in";

pub struct World {
    cluster: Cluster,
    judge: Arc<Judge>,
    /// Each with the time at which it struck.
    schedule: Vec<(Fault, Option<Duration>)>,
    in_force: Vec<Blow>,
    /// When each process that is down will be started, unless a fault keeps it down.
    starts: BTreeMap<Port, Duration>,
    /// The victims of a fault that is never mended, and that fault.
    forsaken: BTreeSet<Port>,
    lasting_fault: Option<Blow>,
    /// Processes that have exited with an error, and have not been in a team since. Whether they may exit is judged then.
    exited: BTreeSet<Port>,
    /// The faults that leaders have recorded, by their time and their text.
    recorded: BTreeSet<(u64, String)>,
    /// Clients that have closed their streams.
    done: BTreeSet<Port>,
    /// Processes that have given up, or been lost, for good.
    gone: BTreeSet<Port>,
    history: History,
    /// When the job last had each need, and when that was last looked up.
    needs: BTreeMap<Need, Duration>,
    last_review: Duration,
    saved_batches: usize,
    /// The reads of the disks whose nodes were starting at the last review.
    reads_at_start: usize,
    /// How many of those have counted as progress since the last fault.
    excused_reads: usize,
    /// The need for which a node has failed. The rest can then only follow it.
    failed_for: Option<Need>,
    /// Whether `stop` has ended the job where it was heard, and has rightly said that other nodes may be going on.
    is_stopped_in_part: bool,
    backups: Vec<Image>,
    next_backup: Duration,
    last_disturbed: Duration,
    /// When each acknowledged batch was last seen to be on no disk.
    last_lacked: BTreeMap<String, Duration>,
    /// When a process of another job last had each node's address.
    strangers_seen: BTreeMap<Port, Duration>,
    /// The latest epoch.
    epoch: u64,
    /// When an output first looked finished.
    finished: Option<Duration>,
}

impl World {
    pub fn new(judge: Arc<Judge>, schedule: Vec<Fault>) -> Self {
        Self::of(Cluster::new(judge), schedule)
    }

    fn of(cluster: Cluster, schedule: Vec<Fault>) -> Self {
        let judge = cluster.judge.clone();
        Self {
            starts: (0..cluster.roles.len()).map(|port| (port, judge.now() + millis(0..=300))).collect(),
            cluster,
            schedule: schedule.into_iter().map(|fault| (fault, None)).collect(),
            in_force: Vec::new(),
            forsaken: BTreeSet::new(),
            lasting_fault: None,
            exited: BTreeSet::new(),
            recorded: BTreeSet::new(),
            done: BTreeSet::new(),
            gone: BTreeSet::new(),
            history: History::default(),
            needs: BTreeMap::new(),
            last_review: Duration::ZERO,
            saved_batches: 0,
            reads_at_start: 0,
            excused_reads: 0,
            failed_for: None,
            is_stopped_in_part: false,
            backups: vec![Image::new(); judge.workload.nodes()],
            next_backup: Duration::ZERO,
            last_disturbed: judge.now(),
            last_lacked: BTreeMap::new(),
            strangers_seen: BTreeMap::new(),
            epoch: 0,
            finished: None,
            judge,
        }
    }

    /// Gives the digest of all that was sent.
    pub fn run(mut self) -> u64 {
        self.play(|_| false);
        self.cluster.network.lock().digest
    }

    /// Runs the job to its end, unless the user goes on to the next before that.
    fn play(&mut self, is_left: impl Fn(&Self) -> bool) {
        loop {
            self.mend();
            self.strike();
            self.start_processes();
            let exits = self.cluster.turn();
            self.observe();
            self.observe_strangers();
            std::mem::take(&mut self.cluster.have_left).into_iter().for_each(|node| self.check_hand_over(node));
            if is_left(self) {
                break;
            }
            if exits.iter().any(|(port, exit)| self.nodes().contains(port) && exit.is_ok()) {
                self.conclude(exits);
                break;
            }
            exits.into_iter().for_each(|(port, exit)| self.on_exit(port, exit));
            if let Some(need) = self.failed_for.or(self.present_needs().next()).filter(|_| self.is_deserted()) {
                self.judge.count(format!("failed loudly for want of: {need:?}"), 1);
                break;
            }
            self.demand_progress();
        }
        self.judge.check_nothing_is_destroyed();
    }

    fn nodes(&self) -> std::ops::Range<Port> {
        0..self.judge.workload.nodes()
    }

    fn is_deserted(&self) -> bool {
        self.nodes().all(|node| self.gone.contains(&node) || self.forsaken.contains(&node))
    }

    fn mend(&mut self) {
        let now = self.judge.now();
        for blow in Vec::from_iter(self.in_force.extract_if(.., |blow| blow.until <= Some(now))) {
            tracing::info!("{:?} of {:?} is over", blow.kind, blow.ports);
            blow.mend(&mut self.cluster);
            for &port in blow.ports.iter().filter(|&&port| !self.cluster.is_running(port)) {
                self.starts.insert(port, now + millis(0..=300));
            }
            // An old disk, and harm to another, can undo the closing of a stream. The job then asks for it again.
            if self.judge.harmed_nodes() >= 2 && blow.kind == Kind::OldDisk || self.has_lost_reads() && one_in(2) {
                self.starts.extend(self.done.iter().map(|&port| (port, now + RESUBMISSION)));
            }
            self.last_disturbed = now;
        }
    }

    fn strike(&mut self) {
        let now = self.judge.now();
        for number in 0..self.schedule.len() {
            let (fault, None) = self.schedule[number] else { continue };
            let is_due = match fault.trigger {
                Trigger::During { phase, odds } => self.place().is_some_and(|it| it.2 == phase) && one_in(odds),
                Trigger::After(delay) => self.schedule[number - 1].1.is_some_and(|struck| now >= struck + delay),
            };
            if is_due && !self.cluster.is_calm.load(Relaxed) {
                self.schedule[number].1 = Some(now);
                let ports = faults::choose(&self.cluster, fault.kind, fault.victims);
                let (other, until) = (fastrand::usize(self.nodes()), fault.lasts.map(|lasts| now + lasts));
                self.land(Blow { number, kind: fault.kind, ports, other, until });
            }
        }
    }

    fn land(&mut self, blow: Blow) {
        if blow.ports.is_empty() || blow.until.is_none() && !self.forsake(&blow) {
            return;
        }
        let (_, k, phase) = self.place().unwrap_or_default();
        tracing::info!("{:?} strikes {:?} in {phase}", blow.kind, blow.ports);
        self.judge.count(format!("faults in phase {phase}"), 1);
        self.judge.count(format!("faults of kind {:?}", blow.kind), 1);
        self.judge.count(
            "faults after the first round",
            usize::from(self.judge.workload.expected.rounds.first().is_some_and(|it| k > it.k)),
        );
        self.judge.count("faults during another", usize::from(!self.in_force.is_empty()));
        if blow.is_for_good() {
            self.gone.extend(&blow.ports);
        }
        self.note_circumstances(&blow);
        self.excused_reads = 0;
        self.judge.check_nothing_is_destroyed();
        blow.strike(&mut self.cluster, &self.backups);
        let victims = blow.ports.iter().copied().collect();
        self.judge.note_struck(blow.touched(&self.cluster, !self.is_minority(&victims)));
        self.last_disturbed = self.judge.now();
        match blow.until {
            Some(_) => self.in_force.push(blow),
            None => self.lasting_fault = Some(blow),
        }
        self.review();
    }

    /// Writes off the victims of a fault that is never mended, if the job can do without them.
    fn forsake(&mut self, blow: &Blow) -> bool {
        // It takes three hosts to tell whose network is sick. With fewer, the job is slow for as long as that lasts.
        if matches!(blow.kind, Kind::LossyLink | Kind::ThinLink)
            && self.judge.workload.hosts.iter().all(|&host| host < 2)
        {
            return false;
        }
        let victims = blow.ports.iter().copied().chain((blow.kind == Kind::BrokenLink).then_some(blow.other)).collect();
        if !self.history.voters.is_empty()
            && self.can_voters_spare(&victims)
            && !faults::are_needed(&self.cluster, &victims)
        {
            tracing::info!("nodes {victims:?} will never be mended");
            self.judge.count("faults never mended", 1);
            self.forsaken = victims;
        }
        !self.forsaken.is_empty()
    }

    /// Whether the nodes that are left can found a Raft group, if these stay silent.
    fn can_voters_spare(&self, silent: &BTreeSet<Port>) -> bool {
        self.is_minority(silent) && silent.range(self.nodes()).count() <= 2
    }

    /// Whether these are under half of the nodes, and at most half of any set of voters.
    fn is_minority(&self, ports: &BTreeSet<Port>) -> bool {
        let is_minority_of =
            |voters: &Vec<Port>| 2 * voters.iter().filter(|it| ports.contains(it)).count() <= voters.len();
        2 * ports.range(self.nodes()).count() < self.nodes().len() && self.history.voters.iter().all(is_minority_of)
    }

    /// That of the foremost node.
    fn place(&self) -> Option<Place> {
        let order = |phase| PHASES.iter().position(|&it| it == if phase == COMPARE { Phase::CLEAN } else { phase });
        self.cluster.places().max_by_key(|&(epoch, k, phase)| (epoch, k, order(phase)))
    }

    fn start_processes(&mut self) {
        let is_kept_down = |port| self.in_force.iter().any(|blow| blow.keeps_down() && blow.ports.contains(&port));
        let may_start = |port| !is_kept_down(port) && !self.cluster.has_stranger(port);
        let due = self.starts.extract_if(.., |&port, due| *due <= self.judge.now() && may_start(port));
        for (port, _) in Vec::from_iter(due) {
            if !self.gone.contains(&port) && !self.cluster.is_running(port) {
                self.cluster.start(port);
            }
        }
    }

    fn observe(&mut self) {
        let (now, (epoch, _, phase)) = (self.judge.now(), self.place().unwrap_or_default());
        self.epoch = self.epoch.max(epoch);
        for status in Vec::from_iter(self.cluster.statuses()) {
            let may_go_on_alone = self.may_go_on_alone(&status);
            for fault in
                status.faults.iter().filter(|it| self.recorded.insert((it.at_seconds.to_bits(), it.what.clone())))
            {
                let is_sound =
                    fault.node.is_some_and(|node| !self.judge.is_struck(node) && !self.exited.contains(&node));
                assert!(!is_sound || may_go_on_alone, "a host that was given no fault is left out: {}", fault.what);
            }
        }
        if let Some(status) = self.cluster.status() {
            let is_at_work =
                |node| self.cluster.place_of(node).is_some_and(|it| it.0 == status.epoch && it.2 != Phase::START);
            self.exited.retain(|&node| !is_at_work(node));
        }
        self.history.observe(&self.cluster);
        if now >= self.last_review + REVIEW_INTERVAL {
            self.review();
            self.check_copies_at_rest();
        }
        if self.cluster.is_busy() && now >= self.next_backup {
            let node = fastrand::usize(self.nodes());
            (self.backups[node], self.next_backup) = (self.judge.disk(node).durable(), now + BACKUP_INTERVAL);
        }
        if self.cluster.is_busy() && (phase == Phase::PUBLISH || self.finished.is_some()) && self.judge.check_output() {
            self.finished.get_or_insert(now);
        }
        if self.in_force.is_empty() && self.finished.is_some_and(|finished| now > finished + Duration::from_secs(1)) {
            self.cluster.is_calm.store(true, Relaxed);
        }
    }

    /// Nodes whose streams are closed may go on without those that they cannot reach. If the fault is with the leader's own host,
    /// and it hears no sound host or there is only one, that may leave out sound ones. Under `--serve` they must be the other host of its last team.
    fn may_go_on_alone(&self, status: &Status) -> bool {
        let (judge, workload) = (&self.judge, &self.judge.workload);
        let has_one_sound_host = |nodes: BTreeSet<Port>| {
            let sound = nodes.into_iter().filter(|&node| !judge.is_struck(node));
            BTreeSet::from_iter(sound.map(|node| workload.hosts[node])).len() == 1
        };
        let last_team = || judge.teams().into_iter().rfind(|&(epoch, _)| epoch < status.epoch).map(|(_, team)| team);
        let has_two_hosts =
            |team: &BTreeSet<Port>| BTreeSet::from_iter(team.iter().map(|&it| workload.hosts[it])).len() == 2;
        let needs_no_majority =
            !workload.spec.serve || last_team().filter(has_two_hosts).is_some_and(has_one_sound_host);
        let is_cut_off = status.nodes.iter().all(|it| it.host.is_none() || judge.is_struck(it.node));
        let has_all_reads = judge.are_streams_being_closed() && status.open_streams.is_empty();
        has_all_reads
            && judge.is_struck(status.leader)
            && (has_one_sound_host(self.nodes().collect()) || is_cut_off && needs_no_majority)
    }

    fn has_lost_reads(&self) -> bool {
        self.judge.has_lost_batch() || self.judge.harmed_nodes() == self.nodes().len()
    }

    /// Looks up what the job lacks. The time for its recovery starts anew when that changes.
    fn review(&mut self) {
        let lost = BTreeSet::from_iter(self.gone.range(self.nodes()).copied());
        let is_heard = self.lasting_fault.as_ref().is_none_or(|blow| blow.kind.leaves_heard(self.nodes().len()));
        let is_silent = |node| self.cluster.network.lock().unpowered.contains(node);
        let absence = Absence {
            all: &lost | &self.forsaken,
            unheard: lost.iter().chain(self.forsaken.iter().filter(|_| !is_heard)).copied().collect(),
            is_in_doubt: !is_heard
                || lost.iter().any(is_silent)
                || self.nodes().any(|node| !lost.contains(&node) && self.judge.is_struck(node)),
        };
        let mut needs = self.history.needs(&self.cluster, &absence);
        let has_stream = self.judge.workload.streams().count() > 0;
        needs.extend((self.gone.len() > lost.len()).then_some(Need::Client));
        needs.extend(self.judge.lacks_batch().then_some(Need::Batch));
        if self.judge.harmed_nodes() == self.nodes().len() {
            needs.extend(has_stream.then_some(Need::Manifest));
            needs.extend(self.judge.check_output().then_some(Need::FreeOut));
        }
        let now = self.judge.now();
        // A stream needs both of two hosts, so the only node of one stays. The job is then slow, but must keep saving new batches.
        let hosts = &self.judge.workload.hosts;
        let is_alone = |&node: &Port| hosts.iter().filter(|&&host| host == hosts[node]).count() == 1;
        let keeps_sick_host = hosts.iter().max() == Some(&1)
            && self.lasting_fault.as_ref().is_some_and(|it| it.kind == Kind::SickDisk && it.ports.iter().any(is_alone));
        let has_saved_more =
            std::mem::replace(&mut self.saved_batches, self.judge.saved_batches()) < self.saved_batches;
        // A job that is resumed needs every node, so it waits for as long as one's check of a sick disk advances.
        let is_sick =
            |node: &Port| self.lasting_fault.iter().any(|it| it.kind == Kind::SickDisk && it.ports.contains(node));
        let starting = self.nodes().filter(|node| is_sick(node) && self.cluster.is_starting(*node));
        let reads = starting.map(|node| self.judge.disk(node).reads()).sum();
        let one_check: usize = match reads {
            0 => 0,
            _ => self.nodes().filter(is_sick).map(|node| self.judge.reads_of_one_check(node)).sum(),
        };
        let new_reads = match std::mem::replace(&mut self.reads_at_start, reads) {
            0 => 0,
            before => usize::saturating_sub(reads, before),
        };
        self.excused_reads += new_reads;
        let has_checked_more = new_reads > 0 && self.excused_reads <= one_check;
        if needs.is_empty() && self.present_needs().next().is_some()
            || keeps_sick_host && has_saved_more
            || has_checked_more
        {
            self.last_disturbed = now;
        }
        // A need that has ended within this turn is no longer a present one.
        self.needs.values_mut().for_each(|last| *last = (*last).min(now.saturating_sub(Duration::from_nanos(1))));
        self.needs.extend(needs.into_iter().map(|need| (need, now)));
        self.last_review = now;
    }

    fn present_needs(&self) -> impl Iterator<Item = Need> {
        self.needs.iter().filter(|&(_, &last)| last == self.last_review).map(|(&need, _)| need)
    }

    /// The need that entitles a node to fail for this reason, if there is one.
    fn need_behind(&self, reason: &str) -> Option<Need> {
        let recent = self.needs.iter().filter(|&(_, &last)| last + AGE_OF_NEED >= self.judge.now());
        let named = recent.map(|(&need, _)| need).find(|need| need.is_named_in(reason));
        let is_stopped = self.is_stopped_in_part && reason.contains("stopped by a client");
        named.or(self.failed_for.filter(|need| need.is_named_in(reason) || reason.contains(NO_LEADER) || is_stopped))
    }

    /// What fails is run again, as long as there is hope.
    fn on_exit(&mut self, port: Port, exit: Result<(), String>) {
        tracing::info!("{:?} {port} exits: {exit:?}", self.cluster.roles[port]);
        let is_node = self.cluster.roles[port] == Role::Node;
        let Err(reason) = exit else {
            self.done.insert(port);
            return;
        };
        self.exited.insert(port);
        // The nodes that no leader hears may be serving on only if the rest lack the witnesses to do so.
        if reason.contains("may not have heard of that") && self.present_needs().any(|need| need == Need::Witnesses) {
            self.failed_for.get_or_insert(Need::Witnesses);
            self.is_stopped_in_part = true;
        } else if !is_node {
            self.judge_client(port, &reason);
        }
        if reason.starts_with(CANNOT_START) {
            assert!(self.judge.disk(port).is_failing(), "node {port} has a sound disk, but {reason}");
            self.starts.insert(port, self.judge.now() + millis(500..=2000));
        } else if let Some(need) = self.need_behind(&reason).filter(|_| is_node) {
            self.failed_for.get_or_insert(need);
            self.gone.insert(port);
        } else {
            let may_give_up =
                !is_node || self.forsaken.contains(&port) || self.judge.workload.pause_limit < LONG_PAUSE_LIMIT;
            assert!(
                may_give_up || self.is_turned_away_by_strangers(&reason),
                "promise 5: node {port} fails, and the job has lacked only {:?}: {reason}",
                self.needs
            );
            self.starts.insert(port, self.judge.now() + millis(500..=2000));
        }
    }

    /// For how long no fault has been in force.
    fn calm_for(&self) -> Duration {
        let is_calm = self.in_force.is_empty() && self.forsaken.is_empty();
        if is_calm { self.judge.now() - self.last_disturbed } else { Duration::ZERO }
    }

    /// A client that means well is refused only by a job that has failed, and goes unanswered only while the job has a fault,
    /// lacks something, or has ended. After the loss of all disks it may also find a new job.
    fn judge_client(&self, port: Port, reason: &str) {
        let lacks_node = self.nodes().any(|node| !self.cluster.is_running(node) || self.exited.contains(&node));
        let is_awaited = |it: &Port| matches!(self.cluster.roles[*it], Role::Submitter(_)) && !self.done.contains(it);
        let mut clients = (0..self.cluster.roles.len()).filter(is_awaited).chain([port]);
        let lacks_node = lacks_node || clients.any(|it| self.cluster.is_stranded(it));
        let may_be_silent =
            self.calm_for() < CLIENT_PATIENCE || lacks_node || !self.needs.is_empty() || self.finished.is_some();
        let has_met_new_job = reason.contains("no such stream") || reason.contains("another of the same name");
        let is_fair = reason.starts_with("no answer") && may_be_silent || reason.starts_with("the job has failed");
        assert!(
            is_fair || has_met_new_job && self.has_lost_reads(),
            "promise 5: client {port} fails though nothing is lost: {reason}"
        );
    }

    fn demand_progress(&mut self) {
        let waited = self.judge.now() - self.last_disturbed;
        let recovery_limit = RECOVERY_LIMIT.mul_f32(self.judge.workload.relative_size);
        if !self.in_force.is_empty() || waited < recovery_limit {
            return;
        }
        let needs = Vec::from_iter(self.present_needs().chain(self.failed_for));
        assert!(
            !needs.is_empty(),
            "no progress: stuck at {:?}: {:?}",
            self.place(),
            self.cluster.status().map(|it| it.pause)
        );
        // Some users wait, some give their word, and the rest replace what is missing. A seed keeps its user.
        let user = self.judge.workload.reads.len() % 4;
        if user == 3 || self.failed_for.is_some() || !needs.iter().all(|it| it.is_for_nodes()) {
            let limit = recovery_limit + 2 * self.judge.workload.pause_limit;
            assert!(waited < limit, "promise 5: the job lacks {needs:?}, and hangs at {:?}", self.place());
        } else {
            self.step_in(needs.iter().all(|&need| need >= Need::Witnesses) && self.forsaken.is_empty() && user == 1);
        }
    }

    /// Does what the guide advises: starts the others again with `--gone`, or replaces and mends what is missing. The job
    /// must then publish.
    fn step_in(&mut self, gives_word: bool) {
        tracing::info!("the user steps in; with --gone: {gives_word}");
        self.judge.count(REPLACEMENTS, 1);
        if gives_word {
            self.cluster.said_to_be_gone = self.gone.range(self.nodes()).copied().collect();
            self.nodes().for_each(|node| self.cluster.kill(node));
            self.judge.note_struck(self.nodes().collect());
        } else {
            self.gone.retain(|&port| port >= self.judge.workload.nodes());
            self.cluster.said_to_be_gone.clear();
            self.lasting_fault.take().inspect(|blow| blow.mend(&mut self.cluster));
            self.forsaken.clear();
        }
        self.last_disturbed = self.judge.now();
        self.starts.extend(self.nodes().map(|node| (node, self.last_disturbed)));
        self.review();
    }

    /// Among these exits is the first success. Every other node is followed to its own.
    fn conclude(&mut self, mut exits: Vec<(Port, Result<(), String>)>) {
        assert!(self.judge.check_output(), "promise 5: success without an output");
        self.judge.check_second_copies(&self.cluster.succeeded, self.calm_for());
        self.judge.count("published", 1);
        self.judge.count("epochs", self.epoch as usize);
        let isolates = |blow: &&Blow| {
            matches!(blow.kind, Kind::Partition | Kind::Deafness | Kind::Muteness)
                && self.cluster.succeeded.range(self.nodes()).all(|node| blow.ports.contains(node))
        };
        let cut_off = self.in_force.iter().find(isolates).map(|blow| blow.ports.clone());
        self.in_force.drain(..).for_each(|blow| blow.mend(&mut self.cluster));
        let (began, limit) = (self.judge.now(), self.judge.workload.pause_limit + AFTERMATH);
        let mut since = vec![began; self.nodes().len()];
        let is_awaited = |world: &Self, node| world.cluster.is_running(node) && world.cluster.pauses[node] == 0;
        while self.nodes().any(|node| is_awaited(self, node)) {
            let now = self.judge.now();
            for node in self.nodes().filter(|&node| is_awaited(self, node)) {
                // A node looks for its job only once it has checked its disk.
                if self.cluster.is_starting(node) {
                    assert!(now < began + limit, "promise 5: the job has succeeded, and node {node} is still starting");
                    since[node] = now;
                }
                assert!(now < since[node] + limit, "promise 5: the job has succeeded, and node {node} does not exit");
            }
            exits.extend(self.cluster.turn());
        }
        assert!(self.judge.check_output(), "promise 5: the output has been taken away");
        let succeeded = BTreeSet::from_iter(exits.iter().filter(|(_, exit)| exit.is_ok()).map(|&(port, _)| port));
        for (node, exit) in exits.into_iter().filter(|(port, _)| self.nodes().contains(port)) {
            // Any few nodes may finish the job while they are cut off, and exit before they can tell the rest.
            let workload = &self.judge.workload;
            let is_beyond_cut = !workload.spec.serve
                && exit.as_ref().is_err_and(|it| it.starts_with("Failed"))
                && cut_off.as_ref().is_some_and(|few| {
                    let has_own_file = workload.inputs.iter().any(|it| it.named_by.is_some_and(|it| few.contains(&it)));
                    !few.contains(&node)
                        && succeeded.range(self.nodes()).all(|it| few.contains(it))
                        && (has_own_file || workload.streams().count() > 0)
                });
            exit.unwrap_or_else(|reason| self.judge_failure_after_success(node, &reason, is_beyond_cut));
        }
        let has_record = self.cluster.records.values().any(|jobs| !jobs.is_empty());
        let is_undisturbed = self.nodes().all(|node| !self.judge.is_struck(node))
            && self.exited.is_empty()
            && self.nodes().all(|it| succeeded.contains(&it));
        assert!(!(has_record && is_undisturbed), "promise 6: a job without a fault leaves a record");
        // A node that is paused for good may have recorded the end itself.
        let is_unaware = |node| !succeeded.contains(&node) && !self.cluster.knows_of_success(node);
        let has_leftover = self.nodes().any(|node| is_unaware(node) && self.judge.has_manifest(node));
        assert!(has_record || !has_leftover, "promise 6: a node keeps its manifest, and none records the end");
        self.judge.count("jobs that leave a record of their end", usize::from(has_record));
    }

    /// A node may fail only if nobody could tell it of the success, and it could not see that in its OUT either.
    fn judge_failure_after_success(&self, node: Port, reason: &str, is_beyond_cut: bool) {
        let workload = &self.judge.workload;
        let out = workload.out_of(&format!("host{}", workload.hosts[node]));
        // Contigs that are marked as being served do not show that the job has been stopped.
        let has_result = finished(&out).unwrap().is_some_and(|id| !is_serving(&out, id));
        let could_see = has_result && self.judge.has_manifest(node) && !reason.starts_with(CANNOT_START);
        // The first member of a serving team may win a tie, and be stopped, beyond a partition that never heals.
        let is_left_behind = workload.spec.serve
            && self.cluster.succeeded.is_subset(&self.forsaken)
            && self.lasting_fault.as_ref().is_some_and(|it| it.kind == Kind::Partition)
            && Need::Witnesses.is_named_in(reason)
            && self.needs.contains_key(&Need::Witnesses);
        let was_away = self.judge.is_struck(node) || self.exited.contains(&node) || is_left_behind || is_beyond_cut;
        assert!(was_away && !could_see, "promise 5: the job has succeeded, but node {node} fails: {reason}");
        self.judge.count("nodes that could not learn of the end", 1);
    }
}
