//! A [`Job`] of unmodified executables, whose faults, exits and results all go into a history.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::DirBuilderExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use fastrand::Rng;
use parking_lot::Mutex;
use rustix::process::Signal;

use super::clients::Clients;
use super::history::{Disk, Event, Expected, digest, final_results, last_error, last_file};
use super::promises::{FINISHED_OUT, check};
use super::{except, sleep, words};
use crate::harness::{Job, Namespaces, Partition, Setup, Snapshot};

/// The options of the jobs whose k-mers the checks count, which they do in the reads as given.
pub const COUNTED_OPTIONS: &str = "--threads 1 --no-trim";

/// Names what was waited for in vain. The faults that were to follow would make no sense, so the scenario ends.
pub struct TimedOut(String);
pub type Waited<T = ()> = Result<T, TimedOut>;

/// What is fixed before a job starts.
pub struct Plan {
    pub thresh: String,
    pub expected: Expected,
    /// The reads of each stream, unless they are in files.
    pub reads: Vec<Vec<String>>,
    /// The inputs and options of `thresh assemble`, but for streams and `--serve`, which follow from what is expected.
    pub options: Vec<String>,
    pub shares_out: bool,
    /// Whether nodes run in network namespaces. If not, partitions are skipped.
    pub has_namespaces: bool,
    /// The seconds to wait for any one thing.
    pub patience: f64,
}

pub struct RecordedJob {
    pub clients: Arc<Clients>,
    /// Chooses victims and delays.
    pub rng: Rng,
    nodes: Arc<Mutex<Nodes>>,
    backups: Mutex<BTreeMap<usize, Snapshot>>,
    patience: f64,
}

/// The part that is shared with the thread that watches for exits and results.
struct Nodes {
    job: Job,
    namespaces: Option<Namespaces>,
    command: Vec<String>,
    /// The output folder of each node, and then those that nodes have had before.
    outs: Vec<PathBuf>,
    /// The nodes that have been lost for good.
    gone: BTreeSet<usize>,
    clients: Arc<Clients>,
}

/// What came of a job.
pub struct Outcome {
    pub events: Vec<Event>,
    /// Empty if every promise was kept. Otherwise it describes what was broken, and ends with the history and logs.
    pub failure: String,
}

impl RecordedJob {
    /// Starts all nodes, and a client that keeps looking up k-mers if the job serves them.
    pub fn start(plan: Plan, rng: Rng) -> Self {
        let Plan { thresh, expected, reads, options, shares_out, has_namespaces, patience } = plan;
        let size = expected.hosts.len();
        let job = Setup { hosts: expected.hosts.clone(), shares_state_dir: false, ..Setup::nodes(size) }.prepare();
        let namespaces = has_namespaces.then(|| Namespaces::new(size));
        let peers = namespaces.as_ref().map_or_else(|| job.peers().to_vec(), Namespaces::peers).join(",");
        let secret = format!("--secret-file={}", job.path("secret").display());
        let contact = vec![format!("--peers={peers}"), format!("--job-name={}", job.setup.name), secret];

        let verb = if options.iter().any(|it| it == "--assembly") { "evaluate" } else { "assemble" };
        let mut command = [vec![thresh.clone()], words(verb), contact.clone(), options].concat();
        command.extend((0..expected.streams.len()).map(|stream| format!("--stream={stream}")));
        command.extend(expected.serves.then(|| "--serve".to_owned()));
        let client = namespaces.iter().flat_map(|it| it.prefix(None)).chain([thresh]).collect();
        let clients = Clients::new(&job.path("history.jsonl"), expected, reads, [client, contact]);
        let outs =
            job.all().map(|node| job.path(&if shares_out { "out".into() } else { format!("out-{node}") })).collect();
        let nodes = Arc::new(Mutex::new(Nodes {
            job,
            namespaces,
            command,
            outs,
            gone: BTreeSet::new(),
            clients: clients.clone(),
        }));

        let job = Self { clients, rng, nodes: nodes.clone(), backups: Mutex::default(), patience };
        job.restart(&job.all());
        job.clients.in_background(move |clients| watch(&nodes, clients));
        if job.clients.expected.serves {
            job.clients.in_background(Clients::keep_looking_up);
        }
        job
    }

    pub fn all(&self) -> Vec<usize> {
        (0..self.clients.expected.hosts.len()).collect()
    }

    pub fn running(&self) -> Vec<usize> {
        self.nodes.lock().job.running()
    }

    /// The nodes that are on any of these hosts.
    pub fn on_hosts(&self, hosts: &[usize]) -> Vec<usize> {
        self.all().into_iter().filter(|&node| hosts.contains(&self.clients.expected.hosts[node])).collect()
    }

    /// Gives access to the job's folders and processes.
    pub fn with_job<T>(&self, action: impl FnOnce(&mut Job) -> T) -> T {
        action(&mut self.nodes.lock().job)
    }

    pub fn has_published(&self) -> bool {
        self.nodes.lock().outs.iter().any(|out| last_file(out).is_some())
    }

    pub fn record(&self, event: Event) {
        self.clients.history.add(event);
    }

    pub fn record_fault(&self, kind: &str, nodes: &[usize]) {
        self.record(Event::Fault { kind: kind.to_owned(), nodes: nodes.to_vec(), disk: Disk::Intact });
    }

    /// Looks every `interval` seconds until something is found, time runs out, or no node is left to bring it about.
    pub fn wait<T>(&self, what: &str, interval: f64, mut look: impl FnMut() -> Option<T>) -> Waited<T> {
        let began = Instant::now();
        loop {
            let is_hopeless = self.running().is_empty();
            match look() {
                Some(found) => return Ok(found),
                None if is_hopeless || began.elapsed().as_secs_f64() > self.patience => {
                    return Err(TimedOut(what.into()));
                }
                None => sleep(interval),
            }
        }
    }

    pub fn await_contigs(&self) -> Waited {
        self.wait("the contigs", 0.01, || self.has_published().then_some(()))
    }

    pub fn await_exits(&self) -> Waited {
        self.wait("the nodes to exit", 0.05, || self.running().is_empty().then_some(()))
    }

    /// Sleeps for a random time of up to so many seconds.
    pub fn linger(&mut self, longest: f64) {
        sleep(self.rng.f64() * longest);
    }

    // Faults

    /// Starts those of the nodes that are not running.
    pub fn restart(&self, nodes: &[usize]) {
        self.record(Event::Up(nodes.to_vec()));
        let mut all = self.nodes.lock();
        all.gone.retain(|node| !nodes.contains(node));
        except(nodes.iter().copied(), &all.job.running()).into_iter().for_each(|node| all.start(node));
    }

    /// Kills the nodes at once. `kind` names the fault in the history.
    pub fn kill(&mut self, kind: &str, victims: &[usize], disk: Disk) {
        self.record(Event::Fault { kind: kind.to_owned(), nodes: victims.to_vec(), disk });
        let mut nodes = self.nodes.lock();
        nodes.kill(victims);
        nodes.gone.extend(victims.iter().filter(|_| disk == Disk::Gone));
        for &node in victims {
            match disk {
                Disk::Intact => {}
                Disk::Corrupt => nodes.job.damage_largest_file(node, &mut self.rng),
                _ => drop(fs::remove_dir_all(nodes.job.disk(node))),
            }
            if let (Disk::Old, Some(backup)) = (disk, self.backups.lock().get(&node)) {
                fs::DirBuilder::new().recursive(true).mode(0o700).create(nodes.job.disk(node)).unwrap();
                nodes.job.replace_disk(node, backup);
            }
        }
    }

    /// Copies the folders of these nodes while they run, for [`Disk::Old`].
    pub fn back_up(&self, nodes: &[usize]) {
        let job = &self.nodes.lock().job;
        self.backups
            .lock()
            .extend(nodes.iter().filter(|&&node| job.disk(node).exists()).map(|&node| (node, job.snapshot(node))));
    }

    pub fn pause(&self, nodes: &[usize]) {
        self.signal(nodes, Signal::STOP);
        // The signal stops each thread only when it next runs.
        sleep(0.1);
        self.record(Event::Down(nodes.to_vec()));
    }

    pub fn resume(&self, nodes: &[usize]) {
        self.record(Event::Up(nodes.to_vec()));
        self.signal(nodes, Signal::CONT);
    }

    fn signal(&self, nodes: &[usize], signal: Signal) {
        self.with_job(|job| {
            job.running().iter().filter(|it| nodes.contains(it)).for_each(|&it| job.node(it).signal(signal))
        });
    }

    /// Drops the packets between two sides, in both directions or in a random one. The first side is recorded as the
    /// nodes that the fault hits.
    pub fn partition(&mut self, mut sides: [&[usize]; 2], is_two_way: bool) -> Vec<Partition> {
        let Some(namespaces) = &mut self.nodes.lock().namespaces else {
            self.record_fault("skipped partition", &[]);
            return Vec::new();
        };
        self.record_fault(if is_two_way { "partition" } else { "one-way partition" }, sides[0]);
        self.rng.shuffle(&mut sides);
        (0..=usize::from(is_two_way)).map(|from| namespaces.partition(sides[from], sides[1 - from])).collect()
    }

    pub fn heal(&self, partitions: Vec<Partition>) {
        partitions.into_iter().for_each(|it| self.nodes.lock().namespaces.as_ref().unwrap().heal(it));
    }

    /// Ends all processes, and checks the history. The folder is kept if a promise was broken, or if `keeps` is set.
    pub fn check(self, scenario: Waited, keeps: bool) -> Outcome {
        if let Err(TimedOut(waiting_for)) = scenario {
            self.record(Event::TimedOut { waiting_for, running: self.running() });
        }
        self.nodes.lock().kill(&self.all());
        self.clients.close();
        let (mut nodes, mut logs) = (self.nodes.lock(), String::new());
        for (name, log) in nodes.job.logs_of_ended_nodes() {
            log.match_indices("panicked")
                .for_each(|(at, _)| self.record(Event::Panic(format!("{name}: {:.600}", &log[at..]))));
            logs += &tail(&name, log.lines());
        }
        BTreeSet::from_iter(&nodes.outs).into_iter().flat_map(|out| final_results(out)).for_each(|it| self.record(it));

        let events = self.clients.history.read(<[_]>::to_vec);
        let mut failure = describe(&check(&self.clients.expected, &events));
        if keeps || !failure.is_empty() {
            println!("the history and the logs are kept in {}", nodes.job.keep_folder().display());
        }
        if !failure.is_empty() {
            let history = fs::read_to_string(nodes.job.path("history.jsonl")).unwrap();
            let is_routine = |line: &str| ["\"Saved\"", "\"Lookup\"", "\"Offered\""].iter().any(|it| line.contains(it));
            failure += &(tail("history.jsonl", history.lines().skip(1).filter(|line| !is_routine(line))) + &logs);
        }
        Outcome { events, failure }
    }
}

/// If a test panics, its clients must not run on.
impl Drop for RecordedJob {
    fn drop(&mut self) {
        self.clients.close();
    }
}

impl Nodes {
    fn start(&mut self, node: usize) {
        let words =
            [self.namespaces.as_ref().map_or(Vec::new(), |it| it.prefix(Some(node))), self.command.clone()].concat();
        let mut command = Command::new(&words[0]);
        command
            .args(&words[1..])
            .args([format!("--rank={node}"), format!("--host=host-{}", self.job.setup.hosts[node])]);
        command.arg("--out").arg(&self.outs[node]).arg("--state-dir").arg(self.job.state_dir(node));
        command.args(self.word_that_nodes_are_gone());
        self.job.start_node_as(node, &mut command);
    }

    /// A user gives `--gone` only if the running nodes are no majority, since the job must go on without it otherwise.
    fn word_that_nodes_are_gone(&self) -> Option<String> {
        let (hosts, running) = (&self.job.setup.hosts, self.job.running());
        let weight = |node: usize| 1.0 / hosts.iter().filter(|&&host| host == hosts[node]).count() as f64;
        let weigh = |nodes: Vec<usize>| nodes.into_iter().map(weight).sum::<f64>();
        let are_most = 2.0 * weigh(running) > weigh(self.job.all().collect()) + 1e-9;
        let ranks = Vec::from_iter(self.gone.iter().map(usize::to_string));
        (!are_most && !ranks.is_empty()).then(|| format!("--gone={}", ranks.join(",")))
    }

    fn kill(&mut self, victims: &[usize]) {
        self.record_exits();
        self.job.kill(self.job.running().into_iter().filter(|node| victims.contains(node)));
        self.clients.history.add(Event::Down(victims.to_vec()));
    }

    fn record_exits(&mut self) {
        for (node, exit, log) in self.job.take_exits() {
            let (code, mut error) = (exit.code(), last_error(&log));
            if code.is_none() {
                error += &format!(" ({exit})");
            }
            // A node that finds finished results and no job to rejoin asks for another output folder. It gets one, and
            // must then rejoin.
            let needs_new_out = self.clients.expected.serves && error.contains(FINISHED_OUT);
            self.clients.history.add(Event::NodeExit { node: Some(node), code, error: Some(error) });
            if needs_new_out {
                self.outs.push(self.outs[node].clone());
                self.outs[node] = self.job.path(&format!("out-again-{}", self.outs.len()));
                self.start(node);
            }
        }
    }
}

/// Records nodes that end by themselves, and all results that appear, since even results that are replaced later must
/// be right. Large contigs are read again only when their file has changed.
fn watch(nodes: &Mutex<Nodes>, clients: &Clients) {
    let (mut versions, mut digests) = (BTreeSet::new(), BTreeSet::new());
    let mut is_worth_reading = |out: &Path| {
        let file = last_file(out).and_then(|path| path.metadata().ok());
        file.is_some_and(|file| file.len() < 1 << 20 || versions.insert((file.ino(), file.mtime(), file.mtime_nsec())))
    };
    while !clients.is_closing() {
        sleep(0.05);
        nodes.lock().record_exits();
        let outs = BTreeSet::from_iter(nodes.lock().outs.clone());
        let seen = outs.iter().filter(|out| is_worth_reading(out)).filter_map(|out| digest(out));
        seen.filter(|it| digests.insert(it.clone())).for_each(|it| clients.history.add(Event::Output(it)));
    }
}

/// Gives a line for each of the first three breaches of each promise.
pub fn describe(broken: &[(u8, String)]) -> String {
    let firsts = (1..=5).flat_map(|promise| broken.iter().filter(move |it| it.0 == promise).take(3));
    firsts.map(|(promise, seen)| format!("    promise {promise}: {seen}\n")).collect()
}

/// Shows the end of a file, which would not outlive a machine that was made for one run of the tests.
fn tail<'a>(name: &str, lines: impl Iterator<Item = &'a str>) -> String {
    let lines: Vec<_> = lines.map(|line| format!("{line:.300}\n")).collect();
    format!("--- {name}\n{}", lines[lines.len().saturating_sub(60)..].concat())
}
