//! Named scenarios for a job of many nodes and gigabases of reads, which are run by hand with `scripts/faults large`.
//!
//! Every scenario is survivable, so the job must end with the reference's results. A closed stream is submitted again
//! only if both copies of a batch may be gone. So a lost batch shows as a job that does not finish.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;

use fastrand::Rng;
use rayon::prelude::*;
use thresh_cluster::Status;

use super::history::{Disk, Event, Expected};
use super::job::{COUNTED_OPTIONS, Outcome, Plan, RecordedJob, Waited};
use super::{choose, except, rng_for, sample, sleep, words};
use crate::harness::Namespaces;

const NODES_PER_HOST: usize = 4;
const PATIENCE_SECONDS: f64 = 180.0;

pub struct Scenario {
    pub name: &'static str,
    run: fn(&mut Run) -> Waited,
    /// So many of the files are submitted by clients, so that nodes cannot read them again.
    streams: usize,
    serves: bool,
    memory: &'static str,
    batch_size: &'static str,
    has_namespaces: bool,
    /// If this names a program, the nodes are given one file that it has compressed in place of all the files.
    compressor: Option<&'static str>,
}

const USUAL: Scenario = Scenario {
    name: "",
    run: |_| Ok(()),
    streams: 0,
    serves: true,
    memory: "400M",
    batch_size: "8M",
    has_namespaces: false,
    compressor: None,
};

macro_rules! scenarios {
    ($($name:ident { $($field:ident: $value:expr),* }),* $(,)?) => {
        &[$(Scenario { name: stringify!($name), run: $name, $($field: $value,)* ..USUAL }),*]
    };
}

pub const SCENARIOS: &[Scenario] = scenarios![
    rapid_kills { streams: 2, batch_size: "1M" },
    lost_voters {},
    repeated_pauses { streams: 1, batch_size: "1M" },
    corrupt_spills { memory: "96M" },
    corrupt_served_spills { memory: "96M" },
    lost_hosts { streams: 4 },
    slow_nodes { batch_size: "512K" },
    full_restarts { streams: 2 },
    paused_publisher { serves: false },
    damaged_out { serves: false },
    swapped_input {},
    other_jobs { streams: 2 },
    partitions { streams: 1, has_namespaces: true },
    kills_in_graph_phases { memory: "192M" },
    lost_gzip_reader { compressor: Some("gzip") },
    lost_zstd_reader { compressor: Some("zstd") },
    old_voter_disks { streams: 2 },
];

/// What all scenarios of one command share.
pub struct Input {
    pub thresh: String,
    pub files: Vec<PathBuf>,
    pub assembly: Vec<String>,
    pub answers: Expected,
    pub nodes: usize,
}

struct Run<'a> {
    job: RecordedJob,
    input: &'a Input,
    /// The names under which the job knows its input files.
    links: Vec<String>,
}

impl Scenario {
    pub fn run(&self, input: &Input, seed: u64, keeps: bool) -> Outcome {
        let folder = tempfile::tempdir().unwrap();
        let name = |name: &str| folder.path().join(name).display().to_string();
        let mut links: Vec<_> = (0..input.files.len()).map(|number| name(&format!("reads-{number}.fq"))).collect();
        links.iter().zip(&input.files).for_each(|(link, file)| symlink(file, link).unwrap());
        if let Some(program) = self.compressor {
            let compress = |file| Command::new(program).args(["-1", "--stdout"]).arg(file).output().unwrap().stdout;
            links = vec![name("reads.compressed")];
            fs::write(&links[0], input.files.par_iter().map(compress).collect::<Vec<_>>().concat()).unwrap();
        }
        let hosts = (0..input.nodes).map(|node| node / NODES_PER_HOST).collect();
        let streams = input.answers.streams[..self.streams].to_vec();
        let options = words(&format!(
            "{COUNTED_OPTIONS} --memory {} --batch-size {} --pause-limit 60",
            self.memory, self.batch_size
        ));
        let plan = Plan {
            thresh: input.thresh.clone(),
            expected: Expected { hosts, streams, serves: self.serves, ..input.answers.clone() },
            reads: Vec::new(),
            options: [&input.assembly, &options, &links[self.streams..]].concat(),
            shares_out: true,
            has_namespaces: self.has_namespaces && Namespaces::are_available(),
            patience: PATIENCE_SECONDS,
        };
        let mut run = Run { job: RecordedJob::start(plan, rng_for(self.name, seed)), input, links };
        run.submit_streams();
        let result = (self.run)(&mut run).and_then(|()| run.finish());
        run.job.check(result, keeps)
    }
}

/// Kills come faster than recovery, and take both holders of streamed batches. The nodes return with their disks.
fn rapid_kills(run: &mut Run) -> Waited {
    for phase in ["ingest", "scatter", "count"] {
        run.reach(phase)?;
        let victims = run.pick(run.input.nodes / 4);
        for &victim in &victims {
            run.kill(&[victim], Disk::Intact);
            run.job.linger(0.2);
        }
        run.job.restart(&victims);
    }
    Ok(())
}

/// Most voters die at once and return, twice. Then the leader and another voter die for good.
fn lost_voters(run: &mut Run) -> Waited {
    let mut epoch = 0;
    for phase in ["ingest", "scatter"] {
        let status = run.await_status("the phase", |status| has_reached(status, phase))?;
        let number = run.rng().usize(3..=status.voters.len());
        let victims = sample(run.rng(), status.voters, number);
        run.kill(&victims, Disk::Intact);
        run.job.linger(4.0);
        run.job.restart(&victims);
        epoch = status.epoch;
    }
    let Status { leader, voters, .. } = run.await_recovery(epoch)?;
    let other = choose(run.rng(), &except(voters, &[leader]));
    run.kill(&[leader, other], Disk::Gone);
    Ok(())
}

/// Nodes, and often the leader, are paused for both less and more than the heartbeat time-out.
fn repeated_pauses(run: &mut Run) -> Waited {
    let mut leader = run.await_status("ingest", |status| has_reached(status, "ingest"))?.leader;
    for _ in 0..10 {
        leader = run.job.clients.status().map_or(leader, |status| status.leader);
        let (number, longest) = (run.rng().usize(1..=6), choose(run.rng(), &[1.0, 6.0]));
        let mut victims = run.pick(number);
        victims.extend((run.rng().f64() < 0.4).then_some(leader));
        run.job.record_fault("pause", &victims);
        run.job.pause(&victims);
        run.job.linger(longest);
        run.job.resume(&victims);
        run.job.linger(1.0);
    }
    Ok(())
}

/// Up to half of the hosts are cut off, in both directions or in one, and a node dies meanwhile.
fn partitions(run: &mut Run) -> Waited {
    for phase in ["ingest", "scatter", "link"] {
        run.reach(phase)?;
        let (hosts, dead) = (run.input.nodes / NODES_PER_HOST, run.pick(1));
        let (number, is_two_way) = (run.rng().usize(1..=hosts / 2), run.rng().bool());
        let inside = sample(run.rng(), 0..hosts, number);
        let inside = run.job.on_hosts(&inside);
        let partitions = run.job.partition([&inside, &except(run.job.all(), &inside)], is_two_way);
        run.kill(&dead, Disk::Intact);
        run.job.linger(12.0);
        run.job.heal(partitions);
        run.job.restart(&dead);
    }
    Ok(())
}

/// Whenever the job is found to be working on the graph, a node dies for good.
fn kills_in_graph_phases(run: &mut Run) -> Waited {
    for _ in 0..8 {
        let phase = choose(run.rng(), &["link", "join", "clean", "publish"]);
        if !run.reach(phase)? {
            break;
        }
        run.destroy_any_node();
        sleep(0.5);
    }
    Ok(())
}

/// Memory is short, what nodes spill to disk is corrupted, and nodes die.
fn corrupt_spills(run: &mut Run) -> Waited {
    for phase in ["scatter", "count"] {
        run.reach(phase)?;
        run.job.linger(2.0);
        run.pick(3).into_iter().for_each(|node| run.corrupt_spills_of(node));
        run.destroy_any_node();
    }
    Ok(())
}

/// What a served table has spilled is corrupted after publishing, so that only lookups can find out.
fn corrupt_served_spills(run: &mut Run) -> Waited {
    run.job.await_contigs()?;
    run.pick(run.input.nodes / 2).repeat(20).into_iter().for_each(|node| run.corrupt_spills_of(node));
    Ok(())
}

/// Four hosts are lost with their disks, each once the job has recovered from the last, and two after publishing.
fn lost_hosts(run: &mut Run) -> Waited {
    let (mut epoch, hosts) = (0, run.input.nodes / NODES_PER_HOST);
    for (number, host) in sample(run.rng(), 0..hosts, 4).into_iter().enumerate() {
        if number == 2 {
            run.job.await_contigs()?;
        }
        epoch = run.await_recovery(epoch)?.epoch;
        run.kill(&run.job.on_hosts(&[host]), Disk::Gone);
    }
    Ok(())
}

/// Some nodes are slowed in scatter, so that others take over their batches. Nodes of both kinds die.
fn slow_nodes(run: &mut Run) -> Waited {
    run.reach("scatter")?;
    for _ in 0..3 {
        let slow = run.pick(6);
        run.job.record_fault("slow down", &slow);
        (0..run.rng().usize(4..=12)).for_each(|_| run.stutter(&slow, 0.2));
        let victims = [&slow[..1], &except(run.pick(2), &slow[..1])].concat();
        run.kill(&victims, Disk::Gone);
    }
    Ok(())
}

/// All nodes die at once, three times, and once a node comes back with a damaged file.
fn full_restarts(run: &mut Run) -> Waited {
    for phase in ["ingest", "scatter", choose(run.rng(), &["count", "link", "join"])] {
        run.reach(phase)?;
        run.job.linger(1.0);
        run.kill(&run.job.running(), Disk::Intact);
        if phase == "scatter" {
            let node = run.job.rng.usize(..run.input.nodes);
            run.kill(&[node], Disk::Corrupt);
        }
        run.job.restart(&run.job.all());
    }
    Ok(())
}

/// The publishing node and others are paused with the draft of the contigs open, and wake when the job is over.
fn paused_publisher(run: &mut Run) -> Waited {
    run.job.wait("a draft", 0.05, || (run.drafts().next().is_some() || run.job.has_published()).then_some(()))?;
    let mut victims = [vec![0], except(run.pick(2), &[0])].concat();
    victims.sort();
    run.job.record_fault("pause", &victims);
    run.job.pause(&victims);
    run.job.wait("the others to exit", 0.05, || (run.job.running() == victims).then_some(()))?;
    run.job.record(Event::MayFail(true));
    run.job.resume(&victims);
    Ok(())
}

/// OUT is removed while the draft of the contigs is written. The job is resumed, and its next draft is emptied.
fn damaged_out(run: &mut Run) -> Waited {
    for removes_out in [true, false] {
        let has_text = |draft: &PathBuf| draft.metadata().is_ok_and(|file| file.blocks() > 0);
        let draft = run.job.wait("a draft", 0.001, || run.drafts().find(has_text))?;
        run.job.record(Event::MayFail(true));
        run.job.record_fault(if removes_out { "remove OUT" } else { "empty the draft" }, &[]);
        drop(if removes_out { fs::remove_dir_all(run.path("out")) } else { fs::write(draft, "") });
        run.job.await_exits()?;
        if run.job.has_published() {
            break;
        }
        run.job.record(Event::MayFail(false));
        run.job.restart(&run.job.all());
    }
    Ok(())
}

/// An input file is replaced by another during ingest, and a node dies. Later the file is put back.
fn swapped_input(run: &mut Run) -> Waited {
    run.reach("ingest")?;
    let (input, number) = (run.input, run.job.rng.usize(1..run.links.len()));
    for file in [&input.files[0], &input.files[number]] {
        run.job.record_fault("swap a file", &[]);
        let next = format!("{}.next", run.links[number]);
        symlink(file, &next).and_then(|()| fs::rename(&next, &run.links[number])).unwrap();
        run.destroy_any_node();
        sleep(5.0);
    }
    Ok(())
}

/// Other jobs are started on this job's state folders, with `--force` and the same secret. Then all nodes restart.
fn other_jobs(run: &mut Run) -> Waited {
    run.await_recovery(0)?;
    fs::write(run.path("other.fa"), format!(">other\n{}\n", "ACGGT".repeat(20))).unwrap();
    let peers = (0..run.input.nodes).map(|node| format!("127.0.0.2:{}", 20_000 + node)).collect::<Vec<_>>().join(",");
    for node in 0..=2 * NODES_PER_HOST {
        run.job.record_fault("another job", &[]);
        let args = format!(
            "assemble --peers {peers} --job-name other --rank {node} --secret-file secret --force --pause-limit 0 -o other"
        );
        let mut other = Command::new(&run.input.thresh);
        other.args(words(&args)).args(["other.fa", "--state-dir"]).arg(run.job.with_job(|job| job.state_dir(node)));
        assert_ne!(other.current_dir(run.path("")).output().unwrap().status.code(), Some(2), "{other:?} is malformed");
    }
    run.kill(&run.job.running(), Disk::Intact);
    run.job.restart(&run.job.all());
    Ok(())
}

/// All nodes share the reading of a gzip file. One of them is lost near its end, and those that read on are slowed.
fn lost_gzip_reader(run: &mut Run) -> Waited {
    lost_zstd_reader(run)
}

/// All reads are in one zstd file, whose only reader is lost near the end. The node that takes over is slowed, so that on
/// any machine it takes long to get past the part that is saved. Then it is lost too. No other node may be evicted.
fn lost_zstd_reader(run: &mut Run) -> Waited {
    run.await_status("most of the file", |it| {
        it.phase.to_string() == "ingest" && it.total > 0 && it.done * 5 > it.total * 4
    })?;
    let mut readers = run.job.wait("a reader", 0.05, || Some(run.readers()).filter(|it| !it.is_empty()))?;
    readers.truncate(1);
    run.kill(&readers, Disk::Gone);
    run.job.wait("the rest of the file", 0.05, || {
        let slowed = run.readers();
        (0..10).for_each(|_| run.stutter(&slowed, 0.0));
        readers.extend(slowed);
        has_reached(&run.job.clients.status()?, "scatter").then_some(())
    })?;
    run.kill(&readers[readers.len() - 1..], Disk::Gone);
    run.job.record(Event::OnlyKilledMayBeLost);
    Ok(())
}

/// Voters return on old disks. First all but one do, with disks from before the streams were closed, and the streams
/// are submitted again. Then all do, with disks from before the last epoch, and nothing is submitted.
fn old_voter_disks(run: &mut Run) -> Waited {
    let mut voters = run.await_status("voters", |status| status.epoch > 0 && status.is_raft_group_whole)?.voters;
    for spared in [1, 0] {
        run.job.back_up(&voters);
        let (epoch, others) = (run.await_recovery(0)?.epoch, except(run.job.all(), &voters));
        let bystander = [choose(run.rng(), &others)];
        run.kill(&bystander, Disk::Intact);
        run.job.restart(&bystander);
        let epoch = run.await_recovery(epoch)?.epoch;
        let victims = sample(run.rng(), voters.clone(), voters.len() - spared);
        run.kill(&victims, Disk::Old);
        run.job.linger(2.0);
        run.job.restart(&victims);
        if spared > 0 {
            run.submit_streams();
        }
        voters = run.await_recovery(epoch)?.voters;
    }
    Ok(())
}

impl Run<'_> {
    fn rng(&mut self) -> &mut Rng {
        &mut self.job.rng
    }

    fn path(&self, name: &str) -> PathBuf {
        self.job.with_job(|job| job.path(name))
    }

    fn submit_streams(&self) {
        for (stream, file) in self.links[..self.job.clients.expected.streams.len()].iter().cloned().enumerate() {
            self.job.clients.in_background(move |clients| clients.submit_files(stream, &[file]));
        }
    }

    fn await_status(&self, what: &str, holds: impl Fn(&Status) -> bool) -> Waited<Status> {
        self.job.wait(what, 0.05, || self.job.clients.status().filter(&holds))
    }

    /// Gives true once the job says that it is in this phase or a later one, and false if it has published instead.
    fn reach(&self, phase: &str) -> Waited<bool> {
        let is_there = || self.job.clients.status().is_some_and(|status| has_reached(&status, phase));
        self.job.wait(phase, 0.05, || is_there().then_some(true).or(self.job.has_published().then_some(false)))
    }

    /// Waits for a later epoch in which all second copies and all voters have been restored.
    fn await_recovery(&self, epoch: u64) -> Waited<Status> {
        self.await_status("recovery", |status| status.epoch > epoch && status.saved && status.is_raft_group_whole)
    }

    /// Chooses running nodes.
    fn pick(&mut self, number: usize) -> Vec<usize> {
        let running = self.job.running();
        sample(self.rng(), running, number)
    }

    fn kill(&mut self, victims: &[usize], disk: Disk) {
        self.job.kill("kill", victims, disk);
    }

    fn destroy_any_node(&mut self) {
        let victim = self.pick(1);
        self.kill(&victim, Disk::Gone);
    }

    /// Pauses nodes for a tenth of a second more than `seconds`, and then lets them run briefly.
    fn stutter(&self, nodes: &[usize], seconds: f64) {
        self.job.pause(nodes);
        sleep(seconds);
        self.job.resume(nodes);
        sleep(0.05);
    }

    fn drafts(&self) -> impl Iterator<Item = PathBuf> {
        let is_draft = |name: &str| name.starts_with(".draft-") && name.ends_with("contigs.fa");
        entries(&self.path("out")).filter(move |path| is_draft(&path.file_name().unwrap().to_string_lossy()))
    }

    /// Gives each file descriptor of a node as a path under /proc, with the name of the file that it refers to.
    fn open_files(&self, node: usize) -> impl Iterator<Item = (PathBuf, String)> + use<> {
        let pid = self.job.with_job(|job| job.running().contains(&node).then(|| job.node(node).id()));
        let descriptors = pid.into_iter().flat_map(|pid| entries(format!("/proc/{pid}/fd").as_ref()));
        descriptors.filter_map(|path| Some((path.clone(), fs::read_link(path).ok()?.display().to_string())))
    }

    /// The nodes that have the first input file open.
    fn readers(&self) -> Vec<usize> {
        self.job.running().into_iter().filter(|&node| self.open_files(node).any(|it| it.1 == self.links[0])).collect()
    }

    /// Flips bits in the files that a node has open and has unlinked, which are its spills.
    fn corrupt_spills_of(&mut self, node: usize) {
        for (descriptor, _) in self.open_files(node).filter(|(_, name)| name.ends_with("(deleted)")) {
            let Ok(file) = File::options().read(true).write(true).open(descriptor) else { continue };
            let (size @ 1.., mut byte) = (file.metadata().unwrap().len(), [0]) else { continue };
            for at in std::iter::repeat_with(|| self.rng().u64(..size)).take(20) {
                drop(file.read_exact_at(&mut byte, at).and_then(|()| file.write_all_at(&[byte[0] ^ 4], at)));
            }
            self.job.record_fault("corrupt a spill", &[node]);
        }
    }

    fn finish(&self) -> Waited {
        self.job.await_contigs()?;
        if self.job.clients.expected.serves {
            let status = self.await_status("the job to say that it has published", |status| status.published)?;
            self.job.record(Event::Recovered(status.faults));
            self.job.wait("a lookup", 0.05, || self.job.clients.look_up_everything().then_some(()))?;
            self.job.clients.stop_job();
        }
        self.job.await_exits()
    }
}

/// Whether the job is in this phase or a later one. Any phase that is not listed comes between cleaning and publishing.
fn has_reached(status: &Status, phase: &str) -> bool {
    let order = ["start", "ingest", "scatter", "count", "link", "join", "clean", "any other", "publish"];
    let place = |name: &str| order.iter().position(|it| *it == name).unwrap_or(order.len() - 2);
    place(&status.phase.to_string()) >= place(phase)
}

fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
