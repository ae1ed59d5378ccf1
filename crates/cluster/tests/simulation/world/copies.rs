//! Demands of every seed that no acknowledged batch stays short of copies while a live, sound host could take one.
//! If a team is at work, members must have them, since nothing notices the loss of another node.

use std::collections::BTreeSet;
use std::time::Duration;

use thresh_cluster::Role;

use super::World;
use crate::faults::Blow;
use crate::network::Port;
use crate::schedule::Kind;

/// Entries in the tally.
pub const AT_REST: &str = "batches whose copies were counted in a job at rest";
pub const HANDED_OVER: &str = "batches whose holder has left";
pub const LEAVING_TOGETHER: &str = "SIGTERMs for several nodes together";
pub const BESIDE_STANDBY: &str = "losses while a host stands by";
pub const OF_THREE_COPIES: &str = "losses in a job of three copies";
/// Copies must be restored within this time, with a team or without.
const RESTORING_LIMIT: Duration = Duration::from_secs(45);
/// The copies of a batch that was lost, and that a client sends again, are synced one after another within this time.
const RESENDING_LIMIT: Duration = Duration::from_secs(3);
/// Connections and disks may still suffer from a fault for this long after it has been mended.
const AFTER_EFFECTS: Duration = Duration::from_secs(20);

impl World {
    /// Counts in what state a fault finds the job, if it takes holders of acknowledged batches away.
    pub(super) fn note_circumstances(&self, blow: &Blow) {
        let (judge, is_departure) = (&self.judge, blow.kind == Kind::Departure);
        if (is_departure || blow.kind.destroys_data()) && judge.saved_batches() > 0 {
            let has_standby =
                self.cluster.status().is_some_and(|it| it.nodes.iter().any(|it| it.role == Role::Standby));
            judge.count(LEAVING_TOGETHER, usize::from(is_departure && blow.ports.len() > 1));
            judge.count(BESIDE_STANDBY, usize::from(has_standby));
            judge.count(OF_THREE_COPIES, usize::from(judge.workload.spec.most_copies == 3));
        }
    }

    pub(super) fn check_copies_at_rest(&mut self) {
        let since = self.last_disturbed.max(self.cluster.last_start_or_exit);
        if !self.in_force.is_empty() || self.judge.now() < since + RESTORING_LIMIT || self.finished.is_some() {
            return;
        }
        let (sound, workload, now) = (self.sound_nodes(), &self.judge.workload, self.judge.now());
        // The nodes, the hosts and the racks, as far as more of them would be safer.
        let spread = |nodes: &BTreeSet<Port>| {
            let hosts = BTreeSet::from_iter(nodes.iter().map(|&node| workload.hosts[node])).len();
            let racks = BTreeSet::from_iter(nodes.iter().map(|&node| workload.rack_of(node))).len();
            [nodes.len(), hosts, racks.min(2)].map(|count| count.min(workload.spec.most_copies))
        };
        let nodes = self.cluster.status().filter(|it| it.pause.is_none()).map(|it| it.nodes).unwrap_or_default();
        let members =
            &BTreeSet::from_iter(nodes.iter().filter(|it| it.role == Role::Member).map(|it| it.node)) & &sound;
        let has_enough =
            |holders: &_, takers| spread(holders).into_iter().zip(spread(takers)).all(|(has, could)| has >= could);
        for (batch, holders) in self.judge.holders_of_acknowledged() {
            let staying = holders.iter().copied().filter(|&node| self.cluster.stays(node)).collect();
            let are_enough = has_enough(&staying, &sound) && has_enough(&(&holders & &members), &members);
            self.judge.count(AT_REST, 1);
            if holders.is_empty() {
                self.last_lacked.insert(batch.clone(), now);
            }
            let is_being_resent = self.last_lacked.get(&batch).is_some_and(|&last| now < last + RESENDING_LIMIT);
            assert!(
                holders.is_disjoint(&sound) || are_enough || is_being_resent,
                "promise 1: {batch} stays on nodes {holders:?}, though nodes {sound:?} are sound, and {members:?} are members"
            );
        }
    }

    /// Call this once a node has left at SIGTERM.
    pub(super) fn check_hand_over(&self, node: Port) {
        let may_hinder = |&(fault, struck): &(crate::schedule::Fault, Option<Duration>)| {
            // A disk that has room again takes copies at once.
            let after = if fault.kind == Kind::FullDisk { Duration::from_secs(2) } else { AFTER_EFFECTS };
            ![Kind::Departure, Kind::LostForGood, Kind::ClientsDie, Kind::ClientsDieForGood].contains(&fault.kind)
                && struck.is_some_and(|at| fault.lasts.is_none_or(|lasts| self.judge.now() < at + lasts + after))
        };
        let heirs = BTreeSet::from_iter(self.sound_nodes().into_iter().filter(|&it| self.cluster.has_worked(it)));
        if heirs.is_empty()
            || self.schedule.iter().any(may_hinder)
            || self.finished.is_some()
            || !self.judge.has_manifest(node)
        {
            return;
        }
        for (batch, holders) in self.judge.holders_of_acknowledged().into_iter().filter(|(_, it)| it.contains(&node)) {
            self.judge.count(HANDED_OVER, 1);
            let is_held = holders.iter().any(|&it| self.cluster.is_running(it));
            assert!(is_held, "promise 1: node {node} has left with {batch}, though nodes {heirs:?} stay");
        }
    }

    /// Those that run, stay and know of the job.
    fn sound_nodes(&self) -> BTreeSet<Port> {
        let (cluster, judge) = (&self.cluster, &self.judge);
        let is_sound = |&node: &Port| {
            cluster.stays(node)
                && !self.forsaken.contains(&node)
                && (cluster.has_worked(node) || judge.has_manifest(node))
        };
        self.nodes().filter(is_sound).collect()
    }
}
