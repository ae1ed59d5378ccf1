//! The processes of a job, its nodes and its clients, and the turns in which they run.

mod strangers;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::Mutex;
use thresh_cluster::{Client, ClientError, Config, Node, Observer, Outcome, Phase, Platform, Status};

use crate::clients;
use crate::disk::Disk;
use crate::entropy::{one_in, pick};
use crate::judge::{Judge, is_past_ingest};
use crate::network::{Dialler, Network, Port};
use crate::process::{Coroutines, Process, programs_have_run};

/// Frames arrive between turns. Turns are long while no program runs, which makes waiting cheap.
const IDLE_TURN: Duration = Duration::from_millis(25);
pub const CANNOT_START: &str = "cannot start";
const TURNS_UNTIL_IDLE: u32 = 6;
pub const CLIENT_PATIENCE: Duration = Duration::from_secs(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Node,
    /// Of this input.
    Submitter(usize),
    Querier,
    Forger,
}

pub struct Cluster {
    pub judge: Arc<Judge>,
    pub network: Arc<Mutex<Network>>,
    /// Of each port.
    pub roles: Vec<Role>,
    /// The faults that pause each port.
    pub pauses: Vec<u32>,
    /// Tells the querier that no more faults will come.
    pub is_calm: Arc<AtomicBool>,
    /// The value of `--gone` for the nodes that are started from now on.
    pub said_to_be_gone: BTreeSet<Port>,
    /// The nodes that the user has moved, knowing that their earlier processes are dead. Each gets `--gone` for its own rank
    /// if half of a team may be blank, or if it is on the first of two hosts.
    pub known_to_have_moved: BTreeSet<Port>,
    /// The number of nodes that processes are told of from now on. The rest take no part.
    pub size: usize,
    /// The addresses that each client was given.
    lists: BTreeMap<Port, Vec<String>>,
    /// The nodes that have had a process. A launcher knows that, but a command of `--peers` does not.
    started: BTreeSet<Port>,
    /// The records of finished jobs that each node has left.
    pub records: BTreeMap<Port, Vec<u64>>,
    /// Those that they go by. A command that has recorded a success is not run again, so these are of earlier commands.
    pub earlier_records: BTreeMap<Port, Vec<u64>>,
    /// The ports whose last process has exited with 0.
    pub succeeded: BTreeSet<Port>,
    /// The nodes that have left at SIGTERM since this was last emptied.
    pub have_left: Vec<Port>,
    /// Of any node.
    pub last_start_or_exit: Duration,
    /// Whether clients are given the OUT of node 0, as well as the job's name.
    clients_know_out: bool,
    strangers: BTreeMap<Port, strangers::Stranger>,
    running: BTreeMap<Port, (Process, Arc<Mutex<Window>>)>,
    busy_turn: Duration,
    idle_turn: Duration,
    quiet_turns: u32,
}

/// What can be seen of a process from outside.
#[derive(Default)]
struct Window {
    place: Option<Place>,
    node: Option<Arc<Node>>,
    is_first_process: bool,
    has_had_all_reads: bool,
    /// Whether it has got SIGTERM, or its job is over.
    is_ending: bool,
    has_left: bool,
    /// The units of work that it has done in each place so far.
    work: Vec<(Place, usize)>,
    /// The job that it has recorded as finished.
    record: Option<u64>,
    exit: Option<Result<(), String>>,
}

/// An epoch, a k and a phase.
pub type Place = (u64, usize, Phase);

struct Watcher(Arc<Mutex<Window>>, Arc<Judge>, Port);

impl Observer for Watcher {
    fn enter(&self, epoch: u64, k: usize, phase: Phase) {
        self.1.see_member(epoch, self.2, phase);
        self.0.lock().has_had_all_reads |= is_past_ingest(phase);
        self.0.lock().place = Some((epoch, k, phase));
        self.0.lock().work.push(((epoch, k, phase), 0));
    }

    fn advance(&self) {
        self.0.lock().work.last_mut().into_iter().for_each(|(_, units)| *units += 1);
        Coroutines::dawdle();
    }
}

impl Cluster {
    pub fn new(judge: Arc<Judge>) -> Self {
        let workload = &judge.workload;
        let mut roles = vec![Role::Node; workload.nodes()];
        roles.extend(workload.streams().map(|(input, _)| Role::Submitter(input)));
        roles.extend(workload.spec.serve.then_some(Role::Querier));
        roles.extend(workload.streams().next().map(|_| Role::Forger));
        Self {
            network: Network::new(pick(&[200, 4 << 10, 1 << 20])),
            // A script may have a client though its job needs none.
            pauses: vec![0; roles.len() + 1],
            roles,
            is_calm: Arc::default(),
            said_to_be_gone: BTreeSet::new(),
            known_to_have_moved: BTreeSet::new(),
            size: workload.nodes(),
            lists: BTreeMap::new(),
            started: BTreeSet::new(),
            records: BTreeMap::new(),
            earlier_records: BTreeMap::new(),
            succeeded: BTreeSet::new(),
            have_left: Vec::new(),
            last_start_or_exit: Duration::ZERO,
            clients_know_out: false,
            strangers: BTreeMap::new(),
            running: BTreeMap::new(),
            busy_turn: Duration::from_millis(pick(&[1, 2, 5])),
            idle_turn: IDLE_TURN,
            quiet_turns: 0,
            judge,
        }
    }

    /// Makes every turn, and so every message, take this long.
    pub fn fix_turns(&mut self, turn: Duration) {
        (self.busy_turn, self.idle_turn) = (turn, turn);
    }

    pub fn is_running(&self, port: Port) -> bool {
        self.running.contains_key(&port)
    }

    /// Whether a node has started, and is not about to end.
    pub fn stays(&self, node: Port) -> bool {
        !self.is_starting(node) && self.running.get(&node).is_some_and(|(_, window)| !window.lock().is_ending)
    }

    /// Starts a node of another job at this port, on a disk of its own.
    pub fn start_stranger(&mut self, port: Port) {
        tracing::info!("a stranger starts at {port}");
        let mut config = self.judge.workload.config(port);
        match one_in(2) {
            true => config.spec.job_name = Some("next".to_owned()),
            false => config.spec.options.min_contig_len += 1,
        }
        self.start_node(config, Disk::default());
    }

    fn start_node(&mut self, config: Config, disk: Disk) {
        self.last_start_or_exit = self.judge.now();
        let (port, window) = (config.node, Arc::<Mutex<Window>>::default());
        self.running.insert(
            port,
            (Process::start(self.judge.now(), self.node(self.judge.clone(), config, disk, window.clone())), window),
        );
    }

    pub fn start(&mut self, port: Port) {
        tracing::info!("{:?} {port} starts", self.roles[port]);
        self.network.lock().unpowered.remove(&port);
        self.succeeded.remove(&port);
        let is_calm = self.is_calm.clone();
        match self.roles[port] {
            Role::Node => {
                let mut config = self.judge.workload.config(port);
                config.is_first_process = self.started.insert(port) && !config.spec.own_inputs;
                // The tasks of `srun` agree on one list, and a late one adds its own address.
                if config.spec.own_inputs {
                    config.spec.peers = self.addresses();
                } else {
                    config.spec.peers.truncate(self.size);
                    config.late_address = self.network.lock().moved.get(&port).cloned();
                }
                config.gone = self.said_to_be_gone.clone();
                let could_split = self.judge.workload.streams().count() > 0 || config.spec.serve;
                // The judge knows only those members of the first team that have begun their program.
                let may_be_half = self.judge.harmed_nodes() >= self.size.div_ceil(2).max(2);
                if could_split && (may_be_half || self.judge.may_have_forgotten() || self.is_first_of_two_peers(port)) {
                    config.gone.extend(self.known_to_have_moved.get(&port));
                }
                config.finished_jobs = self.earlier_records.get(&port).cloned().unwrap_or_default();
                if self.judge.workload.doubts_saved_streams && self.judge.has_inherited(port) {
                    config.unconfirmed_streams = config.inputs.iter().map(|it| it.name.clone()).collect();
                }
                self.start_node(config, self.judge.disk(port));
            }
            Role::Submitter(input) => self.start_client(port, |client, judge| clients::submit(client, judge, input)),
            Role::Forger => self.start_client(port, clients::forge),
            Role::Querier => self.start_client(port, |client, judge| clients::query(client, judge, is_calm)),
        }
    }

    /// Whether a job of `--peers`, or the last team of one with a stream, has two hosts, and this node's is the first or has more nodes.
    fn is_first_of_two_peers(&self, node: Port) -> bool {
        let workload = &self.judge.workload;
        let last_team = self.judge.teams().into_values().rfind(|team| team.contains(&node));
        let is_first_in = |nodes: BTreeSet<Port>| {
            let (hosts, own) = (Vec::from_iter(nodes.iter().map(|&it| workload.hosts[it])), workload.hosts[node]);
            let lead = (2 * hosts.iter().filter(|&&it| it == own).count()).cmp(&hosts.len());
            let is_first = own == hosts[0] && (lead.is_eq() || workload.spec.serve);
            BTreeSet::from_iter(hosts).len() == 2 && (is_first || lead.is_gt())
        };
        let last_team = last_team.filter(|_| workload.streams().count() > 0);
        workload.spec.own_inputs && (is_first_in((0..workload.nodes()).collect()) || last_team.is_some_and(is_first_in))
    }

    fn addresses(&self) -> Vec<String> {
        let (network, first) = (self.network.lock(), &self.judge.workload.spec.peers[..self.size]);
        first.iter().enumerate().map(|(node, first)| network.moved.get(&node).unwrap_or(first).clone()).collect()
    }

    /// Whether every node has moved since this client began.
    pub fn is_stranded(&self, client: Port) -> bool {
        self.lists
            .get(&client)
            .is_some_and(|list| list.iter().zip(self.addresses()).all(|(known, present)| *known != present))
    }

    /// Sends SIGTERM. The process is gone once it has left, and its exit is not reported.
    pub fn terminate(&mut self, port: Port) {
        let Some((process, window)) = self.running.get(&port) else { return };
        let (node, window) = (window.lock().node.clone(), window.clone());
        let Some(node) = node else { return self.kill(port) };
        window.lock().is_ending = true;
        let leave = async move {
            node.leave().await;
            window.lock().has_left = true;
        };
        process.enter(|| drop(tokio::spawn(leave)));
    }

    fn node(
        &self,
        judge: Arc<Judge>,
        config: Config,
        disk: Disk,
        window: Arc<Mutex<Window>>,
    ) -> impl Future<Output = ()> + use<> {
        let (port, mut incoming) = (config.node, self.network.lock().listen(config.node));
        window.lock().is_first_process = config.is_first_process;
        let hosts = &self.judge.workload.hosts;
        let neighbours = (0..hosts.len()).filter(|&node| hosts[node] == hosts[port]).collect();
        let platform = Platform {
            link_readers: None,
            core_times: || None,
            stamper: crate::workload::FIXED_STAMP,
            network: Arc::new(Dialler(self.network.clone(), port, neighbours)),
            disk: Arc::new(disk),
            scheduler: Arc::new(Coroutines::default()),
            observer: Arc::new(Watcher(window.clone(), judge.clone(), port)),
        };
        window.lock().place = Some(Place::default());
        async move {
            let node = match Node::start(config, platform).await {
                Ok(node) => node,
                Err(error) => return window.lock().exit = Some(Err(format!("{CANNOT_START}: {error}"))),
            };
            let server = window.lock().node.insert(node.clone()).clone();
            tokio::spawn(async move {
                while let Some(stream) = incoming.recv().await {
                    tokio::spawn(server.clone().accept(stream));
                }
            });
            let record = |it: &Outcome| {
                window.lock().is_ending = true;
                if matches!(it, Outcome::Published(success) if success.only_host.is_none()) {
                    judge.may_delete_reads(port);
                }
                window.lock().record = node.job().filter(|_| matches!(it, Outcome::Published(_)));
                true
            };
            let outcome = node.run(record).await;
            window.lock().record.take_if(|_| !node.must_keep_record());
            window.lock().exit =
                Some(if matches!(outcome, Outcome::Published(_)) { Ok(()) } else { Err(format!("{outcome:?}")) });
        }
    }

    pub fn start_client<F>(&mut self, port: Port, program: impl FnOnce(Arc<Client>, Arc<Judge>) -> F)
    where
        F: Future<Output = Result<(), ClientError>> + Send + 'static,
    {
        let dialler = Arc::new(Dialler(self.network.clone(), port, Vec::new()));
        self.lists.insert(port, self.addresses());
        let spec = &self.judge.workload.spec;
        let out = self.clients_know_out.then(|| (0, thresh_cluster::out_digest(&self.judge.workload.config(0).out)));
        let client = Arc::new(Client::of_out(dialler, Some(&spec.name()), out, &self.addresses(), CLIENT_PATIENCE));
        let (program, window) = (program(client, self.judge.clone()), Arc::<Mutex<Window>>::default());
        let own = window.clone();
        let main = async move {
            let result = program.await;
            own.lock().exit = Some(result.map_err(|error| error.to_string()));
        };
        self.running.insert(port, (Process::start(self.judge.now(), main), window));
    }

    pub fn kill(&mut self, port: Port) {
        self.forget_stranger(port);
        if port < self.judge.workload.nodes() {
            self.last_start_or_exit = self.judge.now();
        }
        let record = self.running.remove(&port).and_then(|(_, window)| window.lock().record);
        self.records.entry(port).or_default().extend(record);
        self.network.lock().close(port);
    }

    /// Gives every process a turn, and gives those that exit.
    pub fn turn(&mut self) -> Vec<(Port, Result<(), String>)> {
        let from = self.judge.now();
        let until = from + if self.is_busy() { self.busy_turn } else { self.idle_turn };
        let mut exits = Vec::new();
        for (&port, (process, window)) in self.running.iter_mut().filter(|&(&port, _)| self.pauses[port] == 0) {
            tracing::error_span!("at", port).in_scope(|| process.run(from, until));
            exits.extend(window.lock().exit.take().map(|exit| (port, exit)));
        }
        exits.iter().for_each(|&(port, _)| self.kill(port));
        let left = self.running.iter().filter(|(_, (_, window))| window.lock().has_left).map(|(&port, _)| port);
        for port in Vec::from_iter(left) {
            self.kill(port);
            self.have_left.push(port);
        }
        self.succeeded.extend(exits.iter().filter(|(_, exit)| exit.is_ok()).map(|&(port, _)| port));
        self.run_strangers(from, until);
        self.quiet_turns = if programs_have_run() { 0 } else { self.quiet_turns + 1 };
        self.judge.set_time(until);
        Network::advance(&self.network, until);
        exits
    }

    pub fn is_busy(&self) -> bool {
        self.quiet_turns < TURNS_UNTIL_IDLE
    }

    /// That of each node that is up.
    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.running.values().filter_map(|(_, window)| window.lock().place)
    }

    pub fn place_of(&self, node: Port) -> Option<Place> {
        self.running.get(&node)?.1.lock().place
    }

    pub fn work_in(&self, epoch: u64) -> BTreeMap<String, usize> {
        let mut work = BTreeMap::new();
        for (_, window) in self.running.values() {
            for ((.., phase), units) in window.lock().work.iter().filter(|(place, _)| place.0 == epoch) {
                *work.entry(phase.to_string()).or_default() += units;
            }
        }
        work
    }

    pub fn has_had_all_reads(&self, node: Port) -> bool {
        self.running.get(&node).is_some_and(|(_, window)| window.lock().has_had_all_reads)
    }

    pub fn is_starting(&self, node: Port) -> bool {
        self.running.get(&node).is_some_and(|(_, window)| window.lock().node.is_none())
    }

    pub fn knows_of_success(&self, node: Port) -> bool {
        self.running.get(&node).is_some_and(|(_, window)| window.lock().record.is_some())
    }

    /// Whether the node's present process has begun its program in some team.
    pub fn has_worked(&self, node: Port) -> bool {
        self.place_of(node).is_some_and(|(epoch, ..)| epoch > 0)
    }

    /// Whether the node's present process knows all that the node has done since the last team.
    pub fn is_witness(&self, node: Port) -> bool {
        self.has_worked(node) || self.running.get(&node).is_some_and(|(_, window)| window.lock().is_first_process)
    }

    /// What each node that takes itself to lead says of the job.
    pub fn statuses(&self) -> impl Iterator<Item = Status> {
        self.running.values().filter_map(|(process, window)| process.enter(|| window.lock().node.as_ref()?.status()))
    }

    /// What the leader of the latest epoch says of the job.
    pub fn status(&self) -> Option<Status> {
        self.statuses().max_by_key(|status| status.epoch)
    }
}
