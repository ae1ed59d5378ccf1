//! Draws a small job, and what goes wrong in it, as a pure function of a seed.
//!
//! A schedule is a series of steps. Each waits for a moment in the job's life, injects overlapping faults, heals them,
//! and lets the job recover. At most one fault in a step costs disks, so the promises demand that the job finish,
//! unless the schedule ends with a [`Disaster`].

use fastrand::Rng;

use super::history::Disk;
use super::{choose, choose_weighted, rng_for, words};

pub struct Schedule {
    /// The host of each node.
    pub hosts: Vec<usize>,
    pub reads: usize,
    pub streams: usize,
    /// The options that decide the results.
    pub assembly: Vec<String>,
    pub batch_size: &'static str,
    pub shares_out: bool,
    /// If not, there are no lookups, and faults can fall on the job's own exit.
    pub serves: bool,
    pub steps: Vec<Step>,
    pub disaster: Option<Disaster>,
}

/// A fault that the job need not survive.
#[derive(Clone, Copy, PartialEq)]
pub enum Disaster {
    /// The disks of two or more hosts are lost at once.
    ManyDisksLost,
    /// A client dies for good before its stream has ended.
    StreamAbandoned,
}

pub struct Step {
    pub moment: Moment,
    /// The seconds between that moment and the first fault.
    pub delay: f64,
    pub faults: Vec<Fault>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Moment {
    Start,
    Ingest,
    FirstStreamClosed,
    LastStreamClosed,
    Published,
}

pub struct Fault {
    pub kind: Kind,
    /// Whether it is aimed at the leader, and not at a random node.
    pub hits_leader: bool,
    /// Whether it also hits the other nodes on that node's host.
    pub hits_host: bool,
    pub disk: Disk,
    /// The time until the next fault, or until healing.
    pub seconds: f64,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Kill,
    KillAll,
    Pause,
    /// All but the target are paused, which must then acknowledge nothing new.
    PauseOthers,
    Partition,
    OneWayPartition,
    KillClients,
    /// A second client sends the acknowledged batches again.
    Resubmit,
    /// A second client sends other reads under their names.
    ResubmitAltered,
}

impl Schedule {
    pub fn draw(seed: u64) -> Self {
        let rng = &mut rng_for("schedule", seed);
        let common: [&[usize]; 5] = [&[1; 3], &[1; 4], &[1; 5], &[2, 2, 2], &[2, 1, 2, 1]];
        let rare: [&[usize]; 3] = [&[1, 1], &[3, 1, 1], &[1; 7]];
        let nodes_per_host = choose(rng, &[&common.repeat(3)[..], &rare].concat());
        let mut hosts: Vec<_> =
            nodes_per_host.iter().enumerate().flat_map(|(host, &nodes)| vec![host; nodes]).collect();
        if rng.bool() {
            rng.shuffle(&mut hosts);
        }
        let (k, min_count) = (choose(rng, &[15, 21, 31, 33, 63]), rng.usize(1..=3));
        let unitigs = |min_count| format!("--unitigs -k {k} --min-count {min_count}");
        let disasters = [(None, 85), (Some(Disaster::ManyDisksLost), 11), (Some(Disaster::StreamAbandoned), 4)];
        let disaster = choose_weighted(rng, &disasters);
        Self {
            hosts,
            reads: rng.usize(2000..6000),
            streams: choose(rng, &[2, 2, 3]),
            assembly: words(&choose(rng, &[unitigs(min_count), unitigs(2), "-k 21,33,55".into(), String::new()])),
            batch_size: choose(rng, &["2K", "4K", "4K", "16K"]),
            shares_out: rng.bool(),
            serves: disaster == Some(Disaster::ManyDisksLost) || rng.f64() < 0.75,
            steps: if disaster.is_none() { draw_steps(rng, nodes_per_host.len()) } else { Vec::new() },
            disaster,
        }
    }
}

fn draw_steps(rng: &mut Rng, mut hosts: usize) -> Vec<Step> {
    use {Kind::*, Moment::*};
    let of_nodes = [(Kill, 5), (Pause, 2), (Partition, 2), (OneWayPartition, 1), (KillAll, 1), (PauseOthers, 1)];
    let of_clients = [(KillClients, 2), (ResubmitAltered, 2), (Resubmit, 1)];
    // A client that submits again would repair a lost batch, so half of the schedules leave the clients alone.
    let (disturbs_clients, began_with_two_hosts) = (rng.bool(), hosts == 2);
    let weights = [(Start, 1), (Ingest, 8), (FirstStreamClosed, 5), (Published, 3)];
    let mut moments: Vec<_> = (0..rng.usize(1..=3)).map(|_| choose_weighted(rng, &weights)).collect();
    moments.extend((rng.f64() < 0.8).then_some(LastStreamClosed));
    moments.sort();
    let step = |moment| {
        let mut disks = vec![Disk::Intact];
        if moment != Start && (hosts >= 3 || began_with_two_hosts) {
            disks.extend([Disk::Empty, Disk::Empty, Disk::Old, Disk::Corrupt]);
            disks.extend([Disk::Gone; 2].iter().filter(|_| hosts >= 3));
        }
        let mut faults = vec![draw_fault(rng, &of_nodes, &disks)];
        if rng.f64() < 0.4 {
            faults.push(draw_fault(rng, &of_nodes, &[Disk::Intact]));
        }
        if disturbs_clients && moment != Start {
            // Every moment but ingest is so brief that the fault of a node must come first.
            let place = rng.usize(usize::from(moment != Ingest)..=faults.len());
            faults.insert(place, draw_fault(rng, &of_clients, &[Disk::Intact]));
        }
        hosts -= usize::from(faults.iter().any(|fault| fault.disk == Disk::Gone));
        let longest = match moment {
            Start | Published => 0.5,
            Ingest => 2.0,
            FirstStreamClosed => 0.02,
            LastStreamClosed => 0.25,
        };
        // The phases after ingest pass in 10 to 300 ms, so the delay is drawn on a logarithmic scale.
        Step { moment, delay: longest / 100_f64.powf(rng.f64()), faults }
    };
    moments.into_iter().map(step).collect()
}

fn draw_fault(rng: &mut Rng, kinds: &[(Kind, usize)], disks: &[Disk]) -> Fault {
    let kind = choose_weighted(rng, kinds);
    let (hits_leader, hits_host) =
        choose(rng, &[(false, false), (false, false), (true, false), (false, true), (true, true)]);
    // A job notices a silent node after a few seconds, so faults last both less and more than that.
    let (shortest, longest) = choose(rng, &[(0.0, 0.3), (0.3, 3.0), (3.0, 7.0)]);
    let disk = if kind == Kind::Kill { choose(rng, disks) } else { Disk::Intact };
    Fault { kind, hits_leader, hits_host, disk, seconds: shortest + rng.f64() * (longest - shortest) }
}
