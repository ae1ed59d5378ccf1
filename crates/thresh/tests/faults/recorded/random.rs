//! Runs a random [`Schedule`] of faults on a job of 2 to 7 nodes, all of whose reads come from clients.
//!
//! A seed fixes the reads and the faults, but not the machine's timing.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use thresh_cluster::Role;

use super::clients::PacedStream;
use super::history::{Disk, Ending, Event, Expected};
use super::job::{COUNTED_OPTIONS, Outcome, Plan, RecordedJob, Waited};
use super::schedule::{Disaster, Fault, Kind, Moment, Schedule};
use super::workload::{answers_for_streams, simulate};
use super::{choose, except, rng_for, sample, sleep, words};
use crate::harness::{Namespaces, Partition};

/// This is longer than the job's pause limit, so that a job that gives up is seen to do so.
const PATIENCE_SECONDS: f64 = 100.0;
/// After so long in one epoch, the job must have restored the second copy of every batch.
const RECOVERY_SECONDS: f64 = 2.0;

#[test]
fn random_schedules_keep_every_promise() {
    let has_namespaces = Namespaces::are_available();
    if !has_namespaces {
        crate::skipping::skip_for_want_of("root, ip and nft for its partitions");
    }
    let run = |seed| move || (seed, run(env!("CARGO_BIN_EXE_thresh"), seed, has_namespaces, false).failure);
    // The first four schedules have neither an old disk nor a one-way partition.
    let has_both = |seed: &u64| {
        let faults = Vec::from_iter(Schedule::draw(*seed).steps.into_iter().flat_map(|step| step.faults));
        faults.iter().any(|it| it.disk == Disk::Old) && faults.iter().any(|it| it.kind == Kind::OneWayPartition)
    };
    // The last loses a host that has most of the nodes, each at an address of its own.
    let seeds = [0, 1, 2, 3, (4..1000).find(has_both).unwrap(), 2_420_004];
    for (seed, failure) in seeds.map(|seed| std::thread::spawn(run(seed))).map(|it| it.join().unwrap()) {
        assert!(failure.is_empty(), "`scripts/faults random --seeds {seed}` runs this schedule again:\n{failure}");
    }
}

pub fn run(thresh: &str, seed: u64, has_namespaces: bool, keeps: bool) -> Outcome {
    let schedule = Schedule::draw(seed);
    let Schedule { assembly, batch_size, shares_out, serves, .. } = &schedule;
    // The pause limit outlasts any step of the schedule, unless it is meant to run out.
    let (ending, limit) =
        if schedule.disaster.is_none() { (Ending::FinishIfSurvivable, 60) } else { (Ending::Either, 15) };
    let reads = simulate(seed, schedule.reads, schedule.streams);
    let answers = answers_for_streams(thresh, assembly, &reads);
    let plan = Plan {
        thresh: thresh.to_owned(),
        expected: Expected { hosts: schedule.hosts.clone(), serves: *serves, ending, ..answers },
        reads,
        options: words(&format!(
            "{COUNTED_OPTIONS} --memory 256M --batch-size {batch_size} --pause-limit {limit} {}",
            assembly.join(" ")
        )),
        shares_out: *shares_out,
        has_namespaces,
        patience: PATIENCE_SECONDS,
    };
    let mut job = RecordedJob::start(plan, rng_for("victims", seed));
    // The last stream trickles until it is hurried, which keeps the job in ingest and under load.
    let mut seconds = |stream| if stream + 1 < schedule.streams { 4.0 + 5.0 * job.rng.f64() } else { 60.0 };
    let streams =
        (0..schedule.streams).map(|stream| PacedStream::start(&job.clients, stream, seconds(stream))).collect();
    let mut run = Run { job, streams, leader: 0, paused: Vec::new(), has_recovered_once: false };
    let result = run.follow(&schedule);
    run.job.check(result, keeps)
}

struct Run {
    job: RecordedJob,
    streams: Vec<Arc<PacedStream>>,
    /// The leader, as the job last reported it.
    leader: usize,
    /// A second fault leaves these nodes alone.
    paused: Vec<usize>,
    has_recovered_once: bool,
}

/// What undoes a fault.
enum Undo {
    None,
    Restart(Vec<usize>),
    Resume(Vec<usize>),
    Heal(Vec<Partition>),
}

impl Run {
    fn follow(&mut self, schedule: &Schedule) -> Waited {
        for step in &schedule.steps {
            self.reach(step.moment)?;
            sleep(step.delay);
            let mut undos = Vec::new();
            for fault in &step.faults {
                undos.push(self.inject(fault));
                sleep(fault.seconds);
            }
            self.job.rng.shuffle(&mut undos);
            for undo in undos {
                self.apply(undo);
                self.job.linger(0.3);
            }
            if step.moment >= Moment::LastStreamClosed && !schedule.serves {
                break; // The job may be over.
            }
            self.await_recovery()?;
        }
        match schedule.disaster {
            None => self.finish(schedule.serves)?,
            Some(Disaster::ManyDisksLost) => self.lose_many_disks()?,
            Some(Disaster::StreamAbandoned) => {
                self.reach(Moment::FirstStreamClosed)?;
                self.job.record_fault("abandon a stream", &[]);
                self.streams.last().unwrap().abandon();
            }
        }
        self.job.await_exits()
    }

    fn reach(&mut self, moment: Moment) -> Waited {
        if moment != Moment::Start && !self.has_recovered_once {
            self.await_recovery()?;
        }
        let closing = match moment {
            Moment::Start | Moment::Ingest => &[],
            Moment::FirstStreamClosed => &self.streams[..1],
            Moment::LastStreamClosed | Moment::Published => &self.streams[..],
        };
        closing.iter().for_each(|stream| stream.hurry());
        self.job.wait("streams to close", 0.002, || closing.iter().all(|stream| stream.is_closed()).then_some(()))?;
        if moment == Moment::Published { self.job.await_contigs() } else { Ok(()) }
    }

    /// Waits until exactly the running nodes have been the members of one epoch for a while.
    fn await_recovery(&mut self) -> Waited {
        let (mut first_seen, mut rng, job) = (BTreeMap::new(), self.job.rng.fork(), &self.job);
        let faults = job.wait("the running nodes to be the members", 0.5, || {
            let status = job.clients.status().filter(|it| it.pause.is_none() && it.phase.to_string() != "start")?;
            self.leader = status.leader;
            let members = status.nodes.iter().filter(|node| node.role == Role::Member).map(|node| node.node);
            members.eq(job.running()).then_some(())?;
            let since = first_seen.entry(status.epoch).or_insert_with(|| {
                job.back_up(&if rng.bool() { job.all() } else { Vec::new() });
                Instant::now()
            });
            (since.elapsed().as_secs_f64() >= RECOVERY_SECONDS).then_some(status.faults)
        })?;
        job.record(Event::Recovered(faults));
        self.has_recovered_once = true;
        Ok(())
    }

    fn inject(&mut self, fault: &Fault) -> Undo {
        let (free, job) = (&except(self.job.running(), &self.paused), &mut self.job);
        if free.is_empty() {
            return Undo::None;
        }
        let target =
            if fault.hits_leader && free.contains(&self.leader) { self.leader } else { choose(&mut job.rng, free) };
        let mut victims =
            if fault.hits_host { job.on_hosts(&[job.clients.expected.hosts[target]]) } else { vec![target] };
        victims.retain(|node| free.contains(node));
        match fault.kind {
            Kind::Kill => return self.kill("kill", victims, fault.disk),
            Kind::KillAll => return self.kill("kill all", free.clone(), Disk::Intact),
            Kind::Pause => return self.pause("pause", victims),
            Kind::PauseOthers => return self.pause("pause all others", except(free.clone(), &victims)),
            Kind::Partition | Kind::OneWayPartition => {
                // A faulty switch cuts the victims off from only some of the others.
                let others = except(job.all(), &victims);
                let number = if job.rng.f64() < 0.3 { job.rng.usize(1..=others.len()) } else { others.len() };
                let others = sample(&mut job.rng, others, number);
                return Undo::Heal(job.partition([&victims, &others], fault.kind == Kind::Partition));
            }
            Kind::KillClients => {
                job.record_fault("kill clients", &[]);
                self.streams.iter().for_each(|stream| stream.kill_client());
            }
            Kind::Resubmit | Kind::ResubmitAltered => {
                let alters = fault.kind == Kind::ResubmitAltered;
                job.record_fault(if alters { "resubmit altered reads" } else { "resubmit" }, &[]);
                self.streams.iter().for_each(|stream| stream.resubmit(&mut job.rng, alters));
            }
        }
        Undo::None
    }

    fn kill(&mut self, kind: &str, victims: Vec<usize>, disk: Disk) -> Undo {
        self.job.kill(kind, &victims, disk);
        if disk == Disk::Gone { Undo::None } else { Undo::Restart(victims) }
    }

    fn pause(&mut self, kind: &str, victims: Vec<usize>) -> Undo {
        self.job.record_fault(kind, &victims);
        self.job.pause(&victims);
        self.paused.extend(&victims);
        Undo::Resume(victims)
    }

    fn apply(&mut self, undo: Undo) {
        match undo {
            Undo::None => {}
            Undo::Restart(nodes) => self.job.restart(&nodes),
            Undo::Resume(nodes) => {
                self.paused.retain(|node| !nodes.contains(node));
                self.job.resume(&nodes);
            }
            Undo::Heal(partitions) => self.job.heal(partitions),
        }
    }

    fn finish(&mut self, serves: bool) -> Waited {
        self.reach(Moment::Published)?;
        if serves {
            self.await_report_of_contigs()?;
            self.job.wait("a lookup of every k-mer", 0.2, || self.job.clients.look_up_everything().then_some(()))?;
            self.job.clients.stop_job();
        }
        Ok(())
    }

    fn lose_many_disks(&mut self) -> Waited {
        let moment = choose(&mut self.job.rng, &[Moment::FirstStreamClosed, Moment::LastStreamClosed]);
        self.reach(moment)?;
        let (by_node, rng) = (&self.job.clients.expected.hosts, &mut self.job.rng);
        let hosts: Vec<_> =
            (0..by_node.len()).filter(|&at| !by_node[..at].contains(&by_node[at])).map(|at| by_node[at]).collect();
        let number = rng.usize(2..=hosts.len());
        // The voters are the first nodes, so the loss of the last hosts tests the batches alone.
        let lost = if rng.bool() { hosts[hosts.len() - number..].to_vec() } else { sample(rng, hosts.clone(), number) };
        let disk = choose(rng, &[Disk::Empty, Disk::Old, Disk::Gone][..if number < hosts.len() { 3 } else { 2 }]);
        let undo = self.kill("kill many hosts", self.job.on_hosts(&lost), disk);
        self.job.linger(4.0);
        self.apply(undo);
        self.streams.last().unwrap().hurry();
        self.await_report_of_contigs()?;
        if self.job.clients.look_up_everything() {
            self.job.clients.stop_job();
        }
        Ok(())
    }

    fn await_report_of_contigs(&self) -> Waited {
        self.job
            .wait("the job to say that it has published", 0.2, || self.job.clients.status()?.published.then_some(()))
    }
}
