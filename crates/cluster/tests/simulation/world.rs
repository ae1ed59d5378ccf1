//! Runs one seed: starts the job, lets the faults strike, mends them, and demands that the job then ends as it should.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use thresh_cluster::Phase;

use crate::clients::OTHER_READS;
use crate::cluster::{CANNOT_START, Cluster, Place, Role};
use crate::disk::Image;
use crate::entropy::{millis, one_in};
use crate::evaluation::COMPARE;
use crate::faults::{self, Blow};
use crate::judge::Judge;
use crate::network::Port;
use crate::schedule::{Fault, Kind, PHASES, Trigger};
use crate::workload::LONG_PAUSE_LIMIT;

/// A job must publish within this long of the end of its last fault.
const RECOVERY_LIMIT: Duration = Duration::from_secs(60);
/// Stale nodes get this long to spoil a finished output.
const AFTERMATH: Duration = Duration::from_secs(3);
/// A node that was out of touch cannot tell voters that stay down for this long from the end of its job, after which it must exit.
const LONG_OUTAGE: Duration = Duration::from_secs(12);
/// Such a node asks the voters in turn, so its news of them may be this old.
const AGE_OF_NEWS: Duration = Duration::from_secs(3);
const RESUBMISSION: Duration = Duration::from_secs(20);
const BACKUP_INTERVAL: Duration = Duration::from_millis(100);
/// An entry in the tally.
const REPLACEMENTS: &str = "jobs that waited until most of their team was replaced";

pub struct World {
    cluster: Cluster,
    judge: Arc<Judge>,
    /// Each with the time at which it struck.
    schedule: Vec<(Fault, Option<Duration>)>,
    in_force: Vec<Blow>,
    /// When each process that is down will be started, unless a fault keeps it down.
    starts: BTreeMap<Port, Duration>,
    /// The victims of a fault that is never mended.
    forsaken: BTreeSet<Port>,
    /// The hosts that a fault has struck. No other host's nodes may be left out.
    struck: BTreeSet<usize>,
    /// Processes that have exited with an error, and have not been in a team since. Whether they may exit is judged then.
    exited: BTreeSet<Port>,
    /// The faults that leaders have recorded, by their time and their text.
    recorded: BTreeSet<(u64, String)>,
    /// Clients that have closed their streams.
    done: BTreeSet<Port>,
    /// Processes that have given up, or been lost, for good.
    gone: BTreeSet<Port>,
    /// Each set of voters that a leader has had, and that some node may therefore take for the latest.
    voters: BTreeSet<Vec<Port>>,
    /// The voters of the latest leader, and the nodes that have been down since a leader last had all of its voters.
    last_voters: Vec<Port>,
    down_since_whole: BTreeSet<Port>,
    /// When each node was last running.
    last_up: BTreeMap<Port, Duration>,
    /// When most voters were last down, one of them for a [`LONG_OUTAGE`].
    last_outage: Option<Duration>,
    /// Whether that was so within the [`AGE_OF_NEWS`] before each node last took its job to have ended.
    ended_in_outage: BTreeMap<Port, bool>,
    backups: Vec<Image>,
    next_backup: Duration,
    last_disturbed: Duration,
    /// The latest epoch, and when the one before it was last the latest.
    epoch: (u64, Duration),
    /// When an output first looked finished.
    finished: Option<Duration>,
}

impl World {
    pub fn new(judge: Arc<Judge>, schedule: Vec<Fault>) -> Self {
        let cluster = Cluster::new(judge.clone());
        Self {
            starts: (0..cluster.roles.len()).map(|port| (port, millis(0..=300))).collect(),
            cluster,
            schedule: schedule.into_iter().map(|fault| (fault, None)).collect(),
            in_force: Vec::new(),
            forsaken: BTreeSet::new(),
            struck: BTreeSet::new(),
            exited: BTreeSet::new(),
            recorded: BTreeSet::new(),
            done: BTreeSet::new(),
            gone: BTreeSet::new(),
            voters: BTreeSet::new(),
            last_voters: Vec::new(),
            down_since_whole: BTreeSet::new(),
            last_up: BTreeMap::new(),
            last_outage: None,
            ended_in_outage: BTreeMap::new(),
            backups: vec![Image::new(); judge.workload.nodes()],
            next_backup: Duration::ZERO,
            last_disturbed: Duration::ZERO,
            epoch: (0, Duration::ZERO),
            finished: None,
            judge,
        }
    }

    /// Gives the digest of all that was sent.
    pub fn run(mut self) -> u64 {
        loop {
            self.mend();
            self.strike();
            self.start_processes();
            let exits = self.cluster.turn();
            self.observe();
            if exits.into_iter().any(|(port, exit)| self.on_exit(port, exit)) {
                self.conclude();
                break;
            }
            if let Some(excuse) = self.judge.excuse().filter(|_| self.is_deserted()) {
                self.judge.count(format!("failed loudly: {excuse}"), 1);
                break;
            }
            self.demand_progress();
        }
        self.cluster.network.lock().digest
    }

    fn nodes(&self) -> std::ops::Range<Port> {
        0..self.judge.workload.nodes()
    }

    fn is_deserted(&self) -> bool {
        self.nodes().all(|node| self.gone.contains(&node) || self.forsaken.contains(&node))
    }

    fn mend(&mut self) {
        let now = self.judge.now();
        for blow in self.in_force.extract_if(.., |blow| blow.until <= Some(now)) {
            tracing::info!("{:?} of {:?} is over", blow.kind, blow.ports);
            blow.mend(&mut self.cluster);
            for &port in blow.ports.iter().filter(|&&port| !self.cluster.is_running(port)) {
                self.starts.insert(port, now + millis(0..=300));
            }
            // An old disk, and harm to another, can undo the closing of a stream. The job then asks for it again.
            if self.judge.harmed_nodes() >= 2 && blow.kind == Kind::OldDisk
                || self.judge.excuse().is_some() && one_in(2)
            {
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
        self.judge.count("faults after the first round", usize::from(k > self.judge.workload.expected.rounds[0].k));
        self.judge.count("faults during another", usize::from(!self.in_force.is_empty()));
        if blow.is_for_good() {
            self.gone.extend(&blow.ports);
            let is_lost = |port: &&Port| blow.ports.contains(port) || self.nodes().contains(port);
            let lost = self.gone.iter().filter(is_lost).copied().collect();
            faults::need_of(&self.cluster, &lost).into_iter().for_each(|need| self.judge.grant_excuse(need));
            if blow.kind == Kind::LostForGood && !self.can_voters_spare(&lost) {
                self.judge.grant_excuse("most voters are gone for good");
            }
        }
        blow.strike(&mut self.cluster, &self.backups);
        let (hosts, victims) = (&self.judge.workload.hosts, blow.ports.iter().copied().collect());
        let touched = blow.touched(&self.cluster, !self.is_minority(&victims));
        self.struck.extend(touched.into_iter().filter_map(|port| hosts.get(port)));
        self.last_disturbed = self.judge.now();
        self.in_force.extend(blow.until.map(|_| blow));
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
        if !self.voters.is_empty()
            && self.can_voters_spare(&victims)
            && faults::need_of(&self.cluster, &victims).is_none()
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
        2 * ports.range(self.nodes()).count() < self.nodes().len() && self.voters.iter().all(is_minority_of)
    }

    /// That of the foremost node.
    fn place(&self) -> Option<Place> {
        let order = |phase| PHASES.iter().position(|&it| it == if phase == COMPARE { Phase::CLEAN } else { phase });
        self.cluster.places().max_by_key(|&(epoch, k, phase)| (epoch, k, order(phase)))
    }

    fn start_processes(&mut self) {
        let is_kept_down = |port| self.in_force.iter().any(|blow| blow.keeps_down() && blow.ports.contains(&port));
        for (port, _) in self.starts.extract_if(.., |&port, due| *due <= self.judge.now() && !is_kept_down(port)) {
            if !self.gone.contains(&port) && !self.cluster.is_running(port) {
                self.cluster.start(port);
            }
        }
    }

    fn observe(&mut self) {
        let (now, (epoch, _, phase)) = (self.judge.now(), self.place().unwrap_or_default());
        if epoch > self.epoch.0 {
            self.epoch = (epoch, now);
        }
        if let Some(status) = self.cluster.status() {
            for fault in
                status.faults.iter().filter(|it| self.recorded.insert((it.at_seconds.to_bits(), it.what.clone())))
            {
                let is_sound = fault.node.is_some_and(|node| {
                    !self.struck.contains(&self.judge.workload.hosts[node]) && !self.exited.contains(&node)
                });
                assert!(!is_sound, "a host that was given no fault is left out: {}", fault.what);
            }
            let is_at_work =
                |node| self.cluster.place_of(node).is_some_and(|it| it.0 == status.epoch && it.2 != Phase::START);
            self.exited.retain(|&node| !is_at_work(node));
            if status.is_raft_group_whole {
                self.down_since_whole.clear();
            }
            self.last_voters.clone_from(&status.voters);
            self.voters.insert(status.voters);
        }
        self.down_since_whole.extend(self.nodes().filter(|&node| !self.cluster.is_running(node)));
        self.last_up.extend(self.nodes().filter(|&node| self.cluster.is_running(node)).map(|node| (node, now)));
        let is_out = |voters: &Vec<Port>| {
            let down = Vec::from_iter(voters.iter().filter_map(|it| self.last_up.get(it)).filter(|&&up| up < now));
            2 * down.len() > voters.len() && down.iter().any(|&&up| now >= up + LONG_OUTAGE)
        };
        self.last_outage = self.voters.iter().any(is_out).then_some(now).or(self.last_outage);
        let is_in_outage = self.last_outage.is_some_and(|last| now < last + AGE_OF_NEWS);
        self.ended_in_outage.extend(self.cluster.just_ended.iter().map(|&node| (node, is_in_outage)));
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

    /// Gives whether the job has succeeded. What fails is run again, as long as there is hope.
    fn on_exit(&mut self, port: Port, exit: Result<(), String>) -> bool {
        tracing::info!("{:?} {port} exits: {exit:?}", self.cluster.roles[port]);
        let is_node = self.cluster.roles[port] == Role::Node;
        let Err(reason) = exit else {
            self.done.insert(port);
            return is_node;
        };
        self.exited.insert(port);
        if reason.starts_with(CANNOT_START) {
            assert!(self.judge.disk(port).is_failing(), "node {port} has a sound disk, but {reason}");
            self.starts.insert(port, self.judge.now() + millis(500..=2000));
        } else if reason.contains(OTHER_READS) && self.judge.excuse().is_some() {
            // The true batch is lost and the forger has taken its name. To keep trying would keep the job from failing.
            self.gone.insert(port);
        } else if is_node && self.judge.excuse().is_some() {
            self.gone.insert(port);
        } else {
            let seems_to_have_missed_the_end = reason.contains("exited while it was out of touch")
                && self.ended_in_outage[&port]
                && self.struck.contains(&self.judge.workload.hosts[port]);
            let may_give_up = !is_node
                || seems_to_have_missed_the_end
                || self.forsaken.contains(&port)
                || self.judge.workload.pause_limit < LONG_PAUSE_LIMIT;
            assert!(may_give_up, "promise 5: node {port} fails though nothing is lost: {reason}");
            self.starts.insert(port, self.judge.now() + millis(500..=2000));
        }
        false
    }

    fn demand_progress(&mut self) {
        let waited = self.judge.now() - self.last_disturbed;
        match self.judge.excuse() {
            _ if !self.in_force.is_empty() => {}
            None if waited >= RECOVERY_LIMIT && self.may_wait_for_lost_nodes() => self.replace_lost_nodes(),
            None => assert!(waited < RECOVERY_LIMIT, "no progress: stuck at {:?}", self.place()),
            Some(excuse) => {
                let limit = RECOVERY_LIMIT + 2 * self.judge.workload.pause_limit;
                assert!(waited < limit, "promise 5: {excuse}, and the job hangs at {:?}", self.place());
            }
        }
    }

    /// Whether most voters have died together, and most of the last team is lost for good. A team that has left nodes
    /// out can lose most of its members though most of all nodes are alive.
    fn may_wait_for_lost_nodes(&self) -> bool {
        let are_most = |nodes: &[Port], these: &BTreeSet<Port>| {
            2 * nodes.iter().filter(|node| these.contains(node)).count() > nodes.len()
        };
        are_most(&self.last_voters, &self.down_since_whole) && are_most(&self.judge.last_team(), &self.gone)
    }

    /// Starts them with empty folders, as the guide advises. The job has no excuse, and so must then publish.
    fn replace_lost_nodes(&mut self) {
        let now = self.judge.now();
        self.judge.count(REPLACEMENTS, 1);
        self.starts.extend(self.gone.extract_if(self.nodes(), |_| true).map(|node| (node, now)));
        self.last_disturbed = now;
    }

    /// A node has exited with success.
    fn conclude(&mut self) {
        assert!(self.judge.check_output(), "promise 5: success without an output");
        self.judge.check_second_copies(self.epoch.1);
        self.judge.count("published", 1);
        self.judge.count("epochs", self.epoch.0 as usize);
        self.in_force.drain(..).for_each(|blow| blow.mend(&mut self.cluster));
        let end = self.judge.now() + AFTERMATH;
        while self.judge.now() < end && self.cluster.places().next().is_some() {
            self.cluster.turn();
        }
        assert!(self.judge.check_output(), "promise 5: the output has been taken away");
    }
}
