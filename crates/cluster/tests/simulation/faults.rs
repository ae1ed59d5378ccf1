//! What each fault does, and how it is mended.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::cluster::{Cluster, Role};
use crate::disk::{Ailment, Disk, Image};
use crate::entropy::{one_in, pick};
use crate::network::{Port, Trouble};
use crate::schedule::{Kind, Victims};

/// More than any fault adds to the network.
pub const TROUBLES_PER_FAULT: usize = 1000;

/// A fault that is in force.
pub struct Blow {
    /// Its place in the schedule.
    pub number: usize,
    pub kind: Kind,
    pub ports: Vec<Port>,
    /// The other end of a broken link.
    pub other: Port,
    pub until: Option<Duration>,
}

pub fn choose(cluster: &Cluster, kind: Kind, victims: Victims) -> Vec<Port> {
    let hosts = &cluster.judge.workload.hosts;
    let (nodes, any) = (0..hosts.len(), fastrand::usize(..hosts.len()));
    match victims {
        _ if matches!(kind, Kind::ClientsDie | Kind::ClientsDieForGood) => {
            let submits = |port: Port| matches!(cluster.roles[port], Role::Submitter(_));
            (0..cluster.roles.len()).filter(|&port| submits(port) && cluster.is_running(port)).collect()
        }
        Victims::AnyNode => vec![any],
        Victims::Leader => vec![cluster.status().map_or(any, |status| status.leader)],
        Victims::AnyHost => nodes.filter(|&node| hosts[node] == hosts[any]).collect(),
        Victims::AnyRack => {
            let rack_of = |node| cluster.judge.workload.rack_of(node);
            nodes.filter(|&node| rack_of(node) == rack_of(any)).collect()
        }
        Victims::AnyHalf => nodes.filter(|&node| node == any || one_in(2)).collect(),
        Victims::All => nodes.collect(),
    }
}

impl Blow {
    /// Whether its victims must not be started while it lasts.
    pub fn keeps_down(&self) -> bool {
        use Kind::*;
        matches!(
            self.kind,
            Kill | PowerLoss | WipedDisk | OldDisk | LostForGood | ClientsDie | ClientsDieForGood | Stranger
        ) || Kind::ELASTIC.contains(&self.kind)
    }

    pub fn is_for_good(&self) -> bool {
        matches!(self.kind, Kind::LostForGood | Kind::ClientsDieForGood)
    }

    /// The ports that it has given a fault, once it has struck. Both ends of a broken link have one. So have the nodes
    /// beyond a partition, but only if its victims are enough to carry on without them.
    pub fn touched(&self, cluster: &Cluster, can_victims_carry_on: bool) -> Vec<Port> {
        let is_partition = matches!(self.kind, Kind::Partition | Kind::Deafness | Kind::Muteness);
        let network = cluster.network.lock();
        let troubles = network.troubles.iter().filter(|(key, _)| *key / TROUBLES_PER_FAULT == self.number);
        let ends = troubles.flat_map(|(_, trouble)| match trouble {
            Trouble::Cut(near, far) if !far.is_empty() && (!is_partition || can_victims_carry_on) => {
                [&near[..], far].concat()
            }
            Trouble::Jumbled => (0..cluster.roles.len()).collect(),
            _ => Vec::new(),
        });
        ends.chain(self.ports.iter().copied()).collect()
    }

    /// `backups` has an old copy of each node's disk.
    pub fn strike(&self, cluster: &mut Cluster, backups: &[Image]) {
        let (judge, is_silent) = (cluster.judge.clone(), one_in(2));
        for &port in &self.ports {
            if self.kind == Kind::Departure {
                cluster.terminate(port);
            } else if self.keeps_down() {
                cluster.kill(port);
            }
            if matches!(self.kind, Kind::Replacement | Kind::Relocation) {
                cluster.network.lock().move_port(port);
                cluster.known_to_have_moved.insert(port);
            }
            if matches!(self.kind, Kind::PowerLoss | Kind::Replacement) || self.kind == Kind::LostForGood && is_silent {
                cluster.network.lock().unpowered.insert(port);
            }
            match self.kind {
                Kind::PowerLoss => judge.disk(port).lose_power(),
                Kind::WipedDisk | Kind::LostForGood | Kind::Replacement => judge.harm(port, false, |_| Disk::default()),
                Kind::OldDisk => judge.harm(port, false, |_| Disk::holding(backups[port].clone())),
                Kind::FlippedBits => judge.harm(port, true, |disk| (disk.rot(), disk).1),
                Kind::Cleaner => judge.harm(port, true, |disk| (disk.clean("batches-"), disk).1),
                Kind::FullDisk => judge.disk(port).set_ailment(Some(Ailment::Full)),
                Kind::FailingDisk => judge.disk(port).set_ailment(Some(Ailment::Failing)),
                Kind::SlowDisk => judge.disk(port).set_ailment(Some(Ailment::Slow(pick(&[50, 1000, 10_000])))),
                Kind::SickDisk => judge.disk(port).set_ailment(Some(Ailment::Slow(400))),
                Kind::Pause => cluster.pauses[port] += 1,
                Kind::Stranger => cluster.intrude(port),
                Kind::Resets => cluster.network.lock().reset(port),
                _ => {}
            }
        }
        let troubles = self.troubles(cluster.roles.len(), judge.workload.nodes());
        cluster.network.lock().troubles.extend((TROUBLES_PER_FAULT * self.number..).zip(troubles));
    }

    /// Clients are on either side of a partition, or on both.
    fn troubles(&self, ports: usize, nodes: usize) -> Vec<Trouble> {
        let ports = if self.until.is_some() { ports } else { nodes };
        let inside: Vec<Port> = self.ports.iter().copied().chain((nodes..ports).filter(|_| one_in(3))).collect();
        let mut outside: Vec<Port> =
            (0..ports).filter(|&port| !inside.contains(&port) && (port < nodes || one_in(2))).collect();
        if self.kind == Kind::BrokenLink {
            outside.retain(|&port| port == self.other);
        } else if self.kind == Kind::PartialPartition {
            outside.retain(|&port| port < nodes);
            fastrand::shuffle(&mut outside);
            outside.truncate(2);
        }
        let (inward, outward) = (Trouble::Cut(outside.clone(), inside.clone()), Trouble::Cut(inside.clone(), outside));
        match self.kind {
            Kind::Partition | Kind::BrokenLink | Kind::PartialPartition => vec![inward, outward],
            Kind::ScatteredCuts => {
                let others = |from| (0..nodes).filter(|&to| to != from && one_in(6)).collect();
                (0..nodes).map(|from| Trouble::Cut(vec![from], others(from))).collect()
            }
            Kind::LossyLink => vec![Trouble::Lossy(self.ports.clone(), 20)],
            Kind::ThinLink => vec![Trouble::Thin(self.ports.clone(), pick(&[200_000, 2_500_000]))],
            Kind::Deafness => vec![inward],
            Kind::Muteness => vec![outward],
            Kind::SlowNetwork => vec![Trouble::Slow(inside, pick(&[30, 300, 3000]))],
            Kind::JumbledFrames => vec![Trouble::Jumbled],
            _ => Vec::new(),
        }
    }

    pub fn mend(&self, cluster: &mut Cluster) {
        cluster.network.lock().troubles.retain(|key, _| key / TROUBLES_PER_FAULT != self.number);
        for &port in &self.ports {
            match self.kind {
                Kind::FullDisk | Kind::SlowDisk | Kind::SickDisk | Kind::FailingDisk => {
                    cluster.judge.disk(port).set_ailment(None)
                }
                Kind::Pause => cluster.pauses[port] -= 1,
                _ => {}
            }
            if matches!(self.kind, Kind::FailingDisk | Kind::Departure)
                || self.kind == Kind::Stranger && cluster.has_stranger(port)
            {
                cluster.kill(port);
            }
        }
    }
}

/// Whether a job may be unable to do without these nodes, whatever else happens to it.
pub fn are_needed(cluster: &Cluster, gone: &BTreeSet<Port>) -> bool {
    let workload = &cluster.judge.workload;
    let left: Vec<usize> = (0..workload.nodes()).filter(|node| !gone.contains(node)).collect();
    let spans_hosts = |nodes: &[usize]| nodes.iter().any(|&node| workload.hosts[node] != workload.hosts[nodes[0]]);
    let has_lost_second_host = workload.hosts.iter().any(|&host| host > 0) && !spans_hosts(&left);
    let has_two_racks =
        |nodes: &[usize]| nodes.iter().any(|&node| workload.rack_of(node) != workload.rack_of(nodes[0]));
    let has_lost_second_rack = workload.racks.first() != workload.racks.last() && !has_two_racks(&left);
    left.len() < 2
        || (has_lost_second_host || has_lost_second_rack) && workload.streams().count() > 0
        || workload.inputs.iter().any(|input| input.named_by.is_some_and(|node| gone.contains(&node)))
        || workload.spec.own_inputs && cluster.places().all(|(epoch, ..)| epoch == 0)
}
