//! Random schedules of faults for the default assembly of paired reads, on 8 to 64 nodes.
//!
//! The [`random`](super::random) schedules count single, untrimmed reads. These read pairs of files in slices, trim them,
//! join by pairs and write the graph, often with the least memory that is accepted. Each step waits for a phase, and injects
//! one fault or two that overlap. Every schedule is survivable and all nodes share OUT, so every node that is not killed
//! must succeed, and every file of results must be the reference's. The same schedules can strike an evaluation instead.

use std::process::Command;
use std::time::Instant;

use thresh_cluster::{Role, Status};
use thresh_report::Job;

use super::history::{Disk, Event, Expected, digest};
use super::job::{Outcome, Plan, RecordedJob, Waited};
use super::schedule::Kind;
use super::{choose, choose_weighted, except, rng_for, sample, sleep, words};
use crate::harness::Partition;

const PATIENCE_SECONDS: f64 = 180.0;
/// After so long in one epoch, the job must have restored the second copy of every batch.
const RECOVERY_SECONDS: f64 = 2.0;
const PHASES: [&str; 14] = [
    "start", "ingest", "trim", "sample", "scatter", "count", "link", "join", "clean", "anchor", "recruit", "extend",
    "spell", "publish",
];
const PHASES_OF_EVALUATION: [&str; 6] = ["start", "ingest", "scatter", "count", "compare", "publish"];

/// What all schedules of one command share.
pub struct Lanes {
    thresh: String,
    /// The first and the second file of each lane in turn.
    files: Vec<String>,
    /// What the jobs evaluate. If there are none, they assemble.
    assemblies: Vec<String>,
    digest: String,
    reads_in_first_lane: usize,
}

impl Lanes {
    /// Runs the reference on the files.
    pub fn new(thresh: &str, files: Vec<String>, assemblies: Vec<String>) -> Self {
        let out = tempfile::tempdir().unwrap();
        if assemblies.is_empty() {
            let mut reference = Command::new(thresh);
            reference.args(words("--log error reference --gfa -o")).arg(out.path()).args(as_options(&files));
            assert!(reference.status().unwrap().success(), "{reference:?} failed");
        } else {
            let records = |path: &String| thresh_reference::records(path.as_ref()).unwrap();
            let reads = Vec::from_iter(files.iter().flat_map(records).map(|(_, letters)| letters));
            let answer = thresh_reference::evaluate(
                &reads,
                &Vec::from_iter(assemblies.iter().map(records)),
                &thresh_rules::Options::DEFAULT,
            );
            answer.texts().iter().for_each(|(name, text)| std::fs::write(out.path().join(name), text).unwrap());
        }
        let lines = Command::new("sh").args(["-c", "gzip -cdf \"$0\" | wc -l", &files[0]]).output().unwrap().stdout;
        let reads_in_first_lane = String::from_utf8(lines).unwrap().trim().parse::<usize>().unwrap() / 2;
        Self { thresh: thresh.to_owned(), files, assemblies, digest: digest(out.path()).unwrap(), reads_in_first_lane }
    }

    /// The smallest `--memory` that a node with one thread accepts, in bytes.
    fn least_memory(&self, nodes: usize) -> u64 {
        let mut plan = Command::new(&self.thresh);
        plan.args(words(&format!("plan --json --gfa --threads 1 --memory 1G --nodes {nodes}")))
            .args(as_options(&self.files));
        let plan: serde_json::Value = serde_json::from_slice(&plan.output().unwrap().stdout).unwrap();
        // A plan is for an assembly. An evaluation asks besides for half a byte for each letter, here of plain files.
        let letters: u64 = self.assemblies.iter().map(|path| std::fs::metadata(path).unwrap().len()).sum();
        (plan["least_memory_bytes"].as_u64().unwrap() + letters / nodes as u64 / 2).next_multiple_of(1 << 20)
    }

    pub fn run(&self, seed: u64, has_namespaces: bool, keeps: bool) -> Outcome {
        let mut rng = rng_for("pairs", seed);
        let (nodes, per_host) = choose(&mut rng, &[(8, 1), (8, 1), (8, 2), (12, 1), (16, 2), (32, 4), (64, 4)]);
        let streams = if rng.f64() < 0.3 { vec![self.reads_in_first_lane] } else { Vec::new() };
        let (streamed, read) = self.files.split_at(2 * streams.len());
        let least = self.least_memory(nodes);
        let (threads, memory) = choose(&mut rng, &[(1, least), (1, least), (1, 1 << 30), (2, 1 << 30)]);
        let batch_size = choose(&mut rng, &["", "", "--batch-size 256K"]);
        let mut options = words(&format!("--threads {threads} --memory {memory} --pause-limit 60 {batch_size}"));
        options.extend(self.assemblies.is_empty().then(|| "--gfa".to_owned()));
        options.extend(self.assemblies.iter().flat_map(|path| ["--assembly".to_owned(), path.clone()]));
        let phases = if self.assemblies.is_empty() { &PHASES[..] } else { &PHASES_OF_EVALUATION };
        let hosts = (0..nodes).map(|node| node / per_host).collect();
        let plan = Plan {
            thresh: self.thresh.clone(),
            expected: Expected { digest: self.digest.clone(), hosts, streams, ..Expected::default() },
            reads: Vec::new(),
            options: [options, as_options(read)].concat(),
            shares_out: true,
            has_namespaces,
            patience: PATIENCE_SECONDS,
        };
        let job = RecordedJob::start(plan, rng);
        if !streamed.is_empty() {
            let options = as_options(streamed);
            job.clients.in_background(move |clients| clients.submit_files(0, &options));
        }
        let mut run = PairedJob { job, phases, leader: 0, paused: Vec::new() };
        let result = run.follow_schedule();
        run.job.check(result, keeps)
    }
}

fn as_options(files: &[String]) -> Vec<String> {
    files.iter().zip(["-1", "-2"].iter().cycle()).flat_map(|(file, mate)| [mate.to_string(), file.clone()]).collect()
}

struct PairedJob {
    job: RecordedJob,
    phases: &'static [&'static str],
    /// The leader, as the job last reported it.
    leader: usize,
    /// A second fault leaves these nodes alone.
    paused: Vec<usize>,
}

/// What undoes a fault.
enum Undo {
    Restart(Vec<usize>),
    Resume(Vec<usize>),
    Heal(Vec<Partition>),
}

impl PairedJob {
    fn follow_schedule(&mut self) -> Waited {
        let steps = self.job.rng.usize(2..=5);
        let mut phases: Vec<_> = (0..steps).map(|_| self.job.rng.usize(..self.phases.len())).collect();
        // Ingest is the longest phase, and the only one in which files are read.
        phases.extend(self.job.rng.bool().then_some(1));
        phases.sort();
        let mut has_lost_disks = false;
        for phase in phases {
            // Nothing promises that a stream survives the loss of a second host before the first is made good.
            let may_lose_disks = phase > 0 && (!has_lost_disks || self.await_recovery()?);
            let Some(status) = self.reach(phase)? else { break };
            if self.job.rng.bool() {
                self.job.back_up(&self.job.all());
            }
            let delay = 0.3 / 100_f64.powf(self.job.rng.f64());
            sleep(delay);
            if self.job.has_published() {
                break;
            }
            let mut disks = vec![Disk::Intact];
            if may_lose_disks && status.is_raft_group_whole {
                disks.extend([Disk::Empty, Disk::Old, Disk::Old, Disk::Corrupt]);
                // A job waits for every host to name its reads, and needs enough hosts to replace its voters.
                disks.extend([Disk::Gone; 2].iter().filter(|_| self.job.running() == self.job.all()));
            }
            let disk = choose(&mut self.job.rng, &disks);
            let mut undos = vec![self.inject(disk)];
            has_lost_disks |= disk != Disk::Intact;
            if self.job.rng.f64() < 0.4 {
                undos.push(self.inject(Disk::Intact));
            }
            self.job.rng.shuffle(&mut undos);
            undos.into_iter().for_each(|undo| self.apply(undo));
        }
        self.job.await_contigs()?;
        self.job.await_exits()?;
        let run = std::fs::read(self.job.with_job(|job| job.path("out/run.json"))).unwrap();
        self.job.record(Event::Recovered(serde_json::from_slice::<Job>(&run).unwrap().faults));
        Ok(())
    }

    /// Waits for a status for which this holds. Gives none if the job has published instead.
    fn await_status(&mut self, what: &str, mut holds: impl FnMut(&Status) -> bool) -> Waited<Option<Status>> {
        let job = &self.job;
        let look = || if job.has_published() { Some(None) } else { job.clients.status().filter(&mut holds).map(Some) };
        let status = job.wait(what, 0.01, look)?;
        self.leader = status.as_ref().map_or(self.leader, |status| status.leader);
        Ok(status)
    }

    fn reach(&mut self, phase: usize) -> Waited<Option<Status>> {
        let phases = self.phases;
        let place = |status: &Status| phases.iter().position(|it| *it == status.phase.to_string());
        self.await_status(phases[phase], |status| place(status).is_some_and(|place| place >= phase))
    }

    /// Waits until the running nodes are the members, and have restored all second copies.
    fn await_recovery(&mut self) -> Waited<bool> {
        let (running, mut epoch, mut since) = (self.job.running(), 0, Instant::now());
        let status = self.await_status("recovery", |status| {
            if std::mem::replace(&mut epoch, status.epoch) != epoch {
                since = Instant::now();
            }
            let members = status.nodes.iter().filter(|node| node.role == Role::Member).map(|node| node.node);
            members.eq(running.clone()) && (status.saved || since.elapsed().as_secs_f64() >= RECOVERY_SECONDS)
        })?;
        Ok(status.is_some())
    }

    /// Injects a random fault, and lets it last for a random time. A kill does this to the disks of its victims.
    fn inject(&mut self, disk: Disk) -> Undo {
        use Kind::*;
        let (free, job) = (except(self.job.running(), &self.paused), &mut self.job);
        let kinds = [(Kill, 6), (KillAll, 2), (Pause, 2), (Partition, 2), (OneWayPartition, 1)];
        let kind = choose_weighted(&mut job.rng, &kinds);
        let target = if job.rng.f64() < 0.3 { self.leader } else { job.rng.usize(..job.all().len()) };
        let host = job.on_hosts(&[job.clients.expected.hosts[target]]);
        let mut victims = if job.rng.bool() { host } else { vec![target] };
        if disk == Disk::Intact && job.rng.f64() < 0.3 {
            let (all, number) = (job.all(), job.rng.usize(2..=job.all().len() / 2));
            victims = sample(&mut job.rng, all, number);
        }
        victims.retain(|node| free.contains(node));
        let undo = match kind {
            Kill => {
                job.kill("kill", &victims, disk);
                Undo::Restart(if disk == Disk::Gone { Vec::new() } else { victims })
            }
            KillAll => {
                job.kill("kill all", &free, Disk::Intact);
                if !matches!(disk, Disk::Intact | Disk::Gone) {
                    job.kill("kill", &victims, disk);
                }
                Undo::Restart(free)
            }
            Pause => {
                job.record_fault("pause", &victims);
                job.pause(&victims);
                self.paused.extend(&victims);
                Undo::Resume(victims)
            }
            _ => {
                // A faulty switch cuts the victims off from only some of the others.
                let others = except(job.all(), &victims);
                let number = if job.rng.f64() < 0.3 { job.rng.usize(1..=others.len()) } else { others.len() };
                let others = sample(&mut job.rng, others, number);
                Undo::Heal(if victims.is_empty() {
                    Vec::new()
                } else {
                    job.partition([&victims, &others], kind == Partition)
                })
            }
        };
        // A job notices a silent node after a few seconds, so faults last both less and more than that.
        let longest = choose(&mut job.rng, &[0.1, 0.5, 0.5, 3.0, 7.0]);
        job.linger(longest);
        undo
    }

    fn apply(&mut self, undo: Undo) {
        match undo {
            Undo::Restart(nodes) => self.job.restart(&nodes),
            Undo::Resume(nodes) => {
                self.paused.retain(|node| !nodes.contains(node));
                self.job.resume(&nodes);
            }
            Undo::Heal(partitions) => self.job.heal(partitions),
        }
    }
}
