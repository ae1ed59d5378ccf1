//! Starts the nodes of a job as real processes, kills them, and checks how the job ends.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::Arc;

use rustix::process::Signal;
use tempfile::TempDir;
use thresh_cluster::{CONTIGS, Client, MANIFEST, Role, Status};
use thresh_report::Run;
use thresh_transport::{Endpoint, Secret};
use tokio::runtime::Runtime;

use super::sample::BATCH_BYTES;
use super::{Assembly, FILE, PATIENCE, Process, SAMPLE, STREAM, eventually, thresh};
use crate::rig::{Board, Event, Rig, Script, Spot};

/// This is below the range of ports that the kernel assigns to outgoing connections.
const FIRST_PORT: usize = 17_400;

/// How a job's nodes are started.
#[derive(Clone)]
pub struct Setup {
    /// The host of each node.
    pub hosts: Vec<usize>,
    /// The rack of each host, if there are racks.
    pub racks: Vec<usize>,
    /// Whether each host has an output folder that no other host sees.
    pub separate_outs: bool,
    /// Whether hosts share an output folder even for parts.
    pub shares_parts: bool,
    pub assembly: Assembly,
    pub threads: usize,
    pub pause_limit: u64,
    /// Whether all nodes keep their folders in one `--state-dir`.
    pub shares_state_dir: bool,
    /// The inputs, and any further options.
    pub args: Vec<&'static str>,
    /// The `--job-name` of nodes and clients.
    pub name: &'static str,
}

impl Setup {
    /// Puts each node on a host of its own. Half of the reads are in a file, and half are streamed.
    pub fn nodes(nodes: usize) -> Self {
        let (hosts, args) = ((0..nodes).collect(), vec![FILE, "--stream", STREAM]);
        Self {
            hosts,
            racks: Vec::new(),
            separate_outs: false,
            shares_parts: false,
            assembly: Assembly::Contigs,
            threads: 1,
            pause_limit: PATIENCE.as_secs(),
            shares_state_dir: true,
            args,
            name: "job",
        }
    }

    /// Gives the nodes all reads as files, so that no client is needed.
    pub fn without_stream(self) -> Self {
        Self { args: vec![FILE, STREAM], ..self }
    }

    pub fn with(mut self, arg: &'static str) -> Self {
        self.args.push(arg);
        self
    }

    /// Returns with the first team formed and held at [`Spot::START`].
    pub fn start(self) -> Job {
        let mut job = self.prepare();
        job.start_all();
        job.await_first_team();
        job
    }

    /// Makes the job's folder, and starts no node.
    pub fn prepare(self) -> Job {
        let job = Job::new(self);
        job.change(|script| script.holds = job.all().map(|node| (node, Spot::START)).collect());
        job
    }

    /// Returns with the job running, and no reads submitted.
    pub fn run(self) -> Job {
        let job = self.start();
        job.release_all();
        job
    }
}

/// A job under test. All of its files are in one temporary folder, which is the working directory of its processes.
pub struct Job {
    /// A change to this applies to the nodes that are started afterwards.
    pub setup: Setup,
    /// The nodes whose `--state-dir` is the folder of one job.
    pub named_folders: BTreeMap<usize, String>,
    nodes: BTreeMap<usize, Process>,
    submitter: Option<Process>,
    /// Processes that have ended are kept, so that their logs can be shown.
    killed: Vec<Process>,
    peers: Vec<String>,
    pub(super) runtime: Runtime,
    pub(super) endpoint: Arc<Endpoint>,
    _claim: TcpListener,
    folder: TempDir,
}

/// If the test is failing, this prints the job's state. Each process then prints its log as it is dropped.
impl Drop for Job {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("--- script\n{:?}\n--- status\n{:?}", Board(self.folder.path()).script(), self.status());
            let moves = self.events().into_iter().filter(|(_, it)| matches!(it, Event::Held(_) | Event::Entered(_)));
            eprintln!("--- last moves\n{:?}", moves.collect::<BTreeMap<_, _>>());
        }
    }
}

impl Job {
    fn new(setup: Setup) -> Self {
        thresh_cluster::declare_version(thresh_version::VERSION);
        let folder = tempfile::tempdir().unwrap();
        SAMPLE.write_into(folder.path(), setup.assembly);
        let (subnet, _claim) = claim_subnet();
        let address = |(node, host): (usize, &usize)| format!("{subnet}.{}:{}", host + 1, FIRST_PORT + node);
        Self {
            peers: setup.hosts.iter().enumerate().map(address).collect(),
            setup,
            named_folders: BTreeMap::new(),
            nodes: BTreeMap::new(),
            submitter: None,
            killed: Vec::new(),
            runtime: tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap(),
            endpoint: Arc::new(Endpoint::new(&Secret::load_or_create(&folder.path().join("secret")).unwrap())),
            _claim,
            folder,
        }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    pub fn all(&self) -> std::ops::Range<usize> {
        0..self.peers.len()
    }

    pub fn peers(&self) -> &[String] {
        &self.peers
    }

    /// Gives a node an address that no host has had. Only processes that start afterwards are told of it.
    pub fn move_node(&mut self, node: usize) {
        let subnet = self.peers[0].rsplit_once('.').unwrap().0;
        self.peers[node] = format!("{subnet}.{}:{}", node + 101, FIRST_PORT + node);
    }

    /// Changes the number of nodes, each on a host of its own, and all of their addresses. None may be running.
    pub fn resize(&mut self, nodes: usize) {
        self.setup.hosts = Vec::from_iter(0..nodes);
        self.peers.resize(nodes, String::new());
        (0..nodes).for_each(|node| self.move_node(node));
    }

    /// Hosts share an output folder, unless the setup says otherwise or the output is left in parts.
    pub fn out(&self, host: usize) -> PathBuf {
        let is_separate = self.setup.separate_outs || self.setup.args.contains(&"--parts") && !self.setup.shares_parts;
        self.path(&if is_separate { format!("out-{host}") } else { "out".to_owned() })
    }

    /// A node's `--state-dir`, relative to the job's folder.
    pub fn state_dir(&self, node: usize) -> String {
        if self.setup.shares_state_dir { "state".to_owned() } else { format!("state-{node}") }
    }

    /// Keeps the job's folder after the test, and gives its path.
    pub fn keep_folder(&mut self) -> PathBuf {
        self.folder.disable_cleanup(true);
        self.path("")
    }

    // Processes

    pub fn start_node(&mut self, node: usize) {
        self.start_node_as(node, &mut self.command(node));
    }

    /// Gives a node's command a second time, while its process is still running.
    pub fn start_beside(&self, node: usize) -> Process {
        Process::start(self.command(node).current_dir(&self.folder), &self.path(&format!("beside-{node}.log")))
    }

    fn command(&self, node: usize) -> Command {
        let Setup { hosts, racks, assembly, threads, pause_limit, args, name, .. } = &self.setup;
        // The send buffer is small so that messages are under way in the middle of a phase.
        let common = format!(
            "thresh {} --rank {node} --peers {} --job-name {name} --host host-{} --threads {threads} --pause-limit {pause_limit} \
             --batch-size {BATCH_BYTES} --send-buffer 64K --secret-file secret --state-dir {} --log debug -o",
            assembly.command(),
            self.peers.join(","),
            hosts[node],
            self.named_folders.get(&node).cloned().unwrap_or_else(|| self.state_dir(node)),
        );
        let out = self.out(hosts[node]);
        let rest = out.to_str().into_iter().chain(assembly.args().iter().chain(args).copied());
        let rack = racks.get(hosts[node]).map(|rack| format!("--rack=rack-{rack}"));
        let args = common.split_whitespace().chain(rest).map(str::to_owned).chain(rack).collect();
        Rig { board: self.path(""), node, peers: self.peers.clone(), args }.command()
    }

    /// Starts a node with a command of the caller's own, and so without the rig.
    pub fn start_node_as(&mut self, node: usize, command: &mut Command) {
        let log = self.path(&format!("node-{node}.{}.log", self.killed.len()));
        let earlier = self.nodes.insert(node, Process::start(command.current_dir(&self.folder), &log));
        assert!(earlier.is_none(), "node {node} was not killed");
    }

    pub fn start_all(&mut self) {
        self.all().for_each(|node| self.start_node(node));
    }

    pub fn node(&mut self, node: usize) -> &mut Process {
        self.nodes.get_mut(&node).unwrap()
    }

    /// The nodes that have been started, and have been neither killed nor reported by [`Job::take_exits`].
    pub fn running(&self) -> Vec<usize> {
        self.nodes.keys().copied().collect()
    }

    /// Gives each node that has ended by itself since the last call, with its exit code and its log.
    pub fn take_exits(&mut self) -> Vec<(usize, ExitStatus, String)> {
        let exits = self.nodes.iter_mut().filter_map(|(&node, it)| Some((node, it.exit()?, it.output())));
        let exits: Vec<_> = exits.collect();
        self.killed.extend(exits.iter().filter_map(|(node, ..)| self.nodes.remove(node)));
        exits
    }

    /// Gives the name and the text of each log.
    pub fn logs_of_ended_nodes(&self) -> Vec<(String, String)> {
        self.killed.iter().map(|process| (process.log.display().to_string(), process.output())).collect()
    }

    /// Kills the nodes. All are stopped first, so that none of them sees another die.
    pub fn kill(&mut self, nodes: impl IntoIterator<Item = usize>) {
        let mut victims: Vec<_> = nodes.into_iter().map(|node| (node, self.nodes.remove(&node).unwrap())).collect();
        victims
            .iter_mut()
            .filter_map(|(_, it)| it.exit().is_none().then_some(it))
            .for_each(|it| it.signal(Signal::STOP));
        for (node, mut process) in victims {
            process.kill();
            self.release(node);
            self.killed.push(process);
        }
    }

    /// Kills a node, and loses its disk.
    pub fn destroy(&mut self, node: usize) {
        self.kill([node]);
        // A job that ends at once may have cleared the folder away already.
        if let Err(error) = fs::remove_dir_all(self.disk(node)) {
            assert!(error.kind() == std::io::ErrorKind::NotFound && !self.disk(node).exists(), "{error}");
        }
    }

    /// Starts `thresh submit` on a file, or on a pipe if that is `-`.
    pub fn submitter(&self, reads: &str) -> Process {
        self.client_command(&format!("submit {reads} --stream {STREAM}"), &self.peers)
    }

    /// Starts a client's command, such as `status`, which takes the job's nodes to be at these addresses.
    pub fn client_command(&self, words: &str, peers: &[String]) -> Process {
        let (name, args) = words.split_once(' ').unwrap_or((words, ""));
        let mut command = thresh(name);
        command.args(args.split_whitespace()).args(["--secret-file", "secret", "--peers", &peers.join(",")]);
        command.args(["--job-name", self.setup.name]);
        let log = (0..).map(|number| self.path(&format!("{name}-{number}.log"))).find(|log| !log.exists());
        Process::start(command.current_dir(&self.folder), &log.unwrap())
    }

    /// Lets the job run, with all of its reads, until these nodes are held at the spot. Gives the epoch.
    pub fn run_until(&mut self, nodes: impl IntoIterator<Item = usize>, spot: Spot) -> u64 {
        let holds: BTreeMap<_, _> = nodes.into_iter().map(|node| (node, spot)).collect();
        self.change(|script| script.holds = holds.clone());
        self.supply_stream();
        holds.into_keys().map(|node| self.await_hold(node)).max().unwrap()
    }

    /// Starts the client that submits the stream, unless the job has no stream or that client has been started.
    pub fn supply_stream(&mut self) {
        if self.submitter.is_none() && self.setup.args.contains(&"--stream") {
            self.submitter = Some(self.submitter(STREAM));
        }
    }

    // The rig

    pub fn change(&self, change: impl FnOnce(&mut Script)) {
        Board(self.folder.path()).change(change);
    }

    pub fn hold(&self, node: usize, spot: Spot) {
        self.change(|script| _ = script.holds.insert(node, spot));
    }

    /// Lets a test take its time while it holds a node, without that being left out.
    pub fn excuse_holds(&self) {
        self.change(|script| script.are_holds_work = true);
    }

    pub fn release(&self, node: usize) {
        self.change(|script| _ = script.holds.remove(&node));
    }

    pub fn release_all(&self) {
        self.change(|script| script.holds.clear());
    }

    /// Waits until the node has reached the spot at which it is to be held, and gives the epoch in which it did.
    #[track_caller]
    pub fn await_hold(&self, node: usize) -> u64 {
        let spot = Board(self.folder.path()).script().holds[&node];
        eventually(&format!("node {node} is held at {spot:?}"), || {
            let mut moves = self.events().into_iter().rev().filter(|(who, _)| *who == node);
            match moves.find(|(_, event)| matches!(event, Event::Held(_) | Event::Entered(_)))? {
                (_, Event::Held(at)) if spot.covers(&at) => Some(at.epoch),
                _ => None,
            }
        })
    }

    pub fn events(&self) -> Vec<(usize, Event)> {
        Board(self.folder.path()).events()
    }

    pub fn has_seen(&self, event: &Event) -> bool {
        self.events().iter().any(|(_, seen)| seen == event)
    }

    // What the job says

    pub fn status(&self) -> Option<Status> {
        // A client that has found a leader stays with it, even if that has been cut off.
        let client = Client::new(self.endpoint.clone(), Some(self.setup.name), &self.peers, PATIENCE / 20);
        self.runtime.block_on(client.status()).ok()
    }

    #[track_caller]
    pub fn await_status(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
        let mut last = String::new();
        eventually(what, || {
            let status = self.status()?;
            let brief = format!("{:?}", (status.epoch, status.phase, status.leader, &status.voters, &status.pause));
            if std::mem::replace(&mut last, brief) != last {
                eprintln!("waiting until {what}: {last}");
            }
            holds(&status).then_some(status)
        })
    }

    #[track_caller]
    pub fn await_first_team(&self) {
        self.all().for_each(|node| _ = self.await_hold(node));
        self.await_whole_raft_group();
    }

    /// Waits until every Raft voter is running and can vote. Before that, losing one more node may cost the quorum.
    #[track_caller]
    pub fn await_whole_raft_group(&self) -> Status {
        let is_running = |voter: &usize| self.nodes.contains_key(voter);
        self.await_status("the Raft group is whole", |it| it.is_raft_group_whole && it.voters.iter().all(is_running))
    }

    pub fn leader(&self) -> usize {
        self.await_status("there is a leader", |_| true).leader
    }

    /// Gives all nodes but the leader, in ascending order.
    pub fn followers(&self) -> Vec<usize> {
        let leader = self.leader();
        self.all().filter(|&node| node != leader).collect()
    }

    #[track_caller]
    pub fn await_role(&self, node: usize, role: Role) -> Status {
        self.await_status(&format!("node {node} is {role:?}"), |status| status.nodes[node].role == role)
    }

    /// Waits until the job has paused for a reason that contains these words, and gives the whole reason.
    #[track_caller]
    pub fn await_pause(&self, saying: &str) -> String {
        let says = |status: &Status| status.pause.as_ref().is_some_and(|pause| pause.reason.contains(saying));
        self.await_status(&format!("the job pauses, saying {saying:?}"), says).pause.unwrap().reason
    }

    // How it ends

    /// Asserts that every node that has not been killed exits with 0.
    #[track_caller]
    pub fn ends_well(&mut self) {
        self.nodes.values_mut().for_each(Process::succeeds);
    }

    /// Asserts that the job ends without error, and with the reference's results.
    #[track_caller]
    pub fn succeeds(&mut self) -> Run {
        self.ends_well();
        self.check_results()
    }

    #[track_caller]
    pub fn check_results(&self) -> Run {
        let read = |name: &str| fs::read(self.out(0).join(name)).unwrap();
        SAMPLE.check(self.setup.assembly, read);
        serde_json::from_slice(&read("run.json")).unwrap()
    }

    /// Asserts that the job succeeds, and that its run.json reports the loss of these nodes.
    #[track_caller]
    pub fn survives_losing(&mut self, nodes: &[usize]) -> Run {
        let run = self.succeeds();
        let is_recorded = |&node| run.job.faults.iter().any(|fault| fault.node == Some(node));
        assert!(nodes.iter().all(is_recorded), "not all of {nodes:?} are in {:?}", run.job.faults);
        run
    }

    /// Asserts that each running node ends with an error that contains all of `words`, and that nothing is published.
    /// The exit code must say that the job is not worth retrying.
    #[track_caller]
    pub fn fails_saying(&mut self, words: &[&str]) {
        self.exits_saying(1, words);
    }

    /// The same for a job that is worth retrying.
    #[track_caller]
    pub fn gives_up_saying(&mut self, words: &[&str]) {
        self.exits_saying(75, words);
    }

    #[track_caller]
    fn exits_saying(&mut self, code: i32, words: &[&str]) {
        self.nodes.values_mut().for_each(|node| node.exits_saying(code, words));
        assert!(!self.has_published());
        self.killed.extend(std::mem::take(&mut self.nodes).into_values());
    }

    pub fn has_published(&self) -> bool {
        self.setup.hosts.iter().any(|&host| [CONTIGS, MANIFEST].iter().any(|name| self.out(host).join(name).exists()))
    }
}

/// Finds 256 loopback addresses that no other test uses for as long as the listener lives.
fn claim_subnet() -> (String, TcpListener) {
    let subnets = (100..200).flat_map(|second| (0..256).map(move |third| format!("127.{second}.{third}")));
    let mut claims =
        subnets.filter_map(|it| Some((it.clone(), TcpListener::bind(format!("{it}.254:{FIRST_PORT}")).ok()?)));
    claims.next().unwrap()
}
