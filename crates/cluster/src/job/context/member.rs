//! A node's place in the team of one epoch, and what it knows of the other members.

use std::sync::Arc;
use std::time::Duration;

use thresh_exchange::{Result, Team};
use thresh_transport::SendBuffer;

use super::JobUpdates;
use crate::config::Config;
use crate::protocol::copies::Redundancy;
use crate::protocol::view::View;
use crate::source::{Source, hash_of};
use crate::spec::Location;
use crate::store::Store;
use crate::store::placement::{Origin, Placement};

/// A job is under churn once so many teams have begun to assemble. A single loss says little about the next.
const ATTEMPTS_BEFORE_CHURN: u64 = 2;

pub(crate) struct Member {
    pub team: Arc<Team>,
    pub view: View,
    /// The node number of each rank.
    pub nodes: Vec<usize>,
    /// Where each rank runs.
    pub locations: Vec<Location>,
    /// Where the further copies of this member's checkpoints, parts and batches of files go.
    pub placement: Placement,
    origin: Origin,
    /// How many copies each batch is to have, if the team has as many nodes.
    pub copies: usize,
    /// See [`Redundancy::of_job`]. It is the same for all members.
    pub wanted: Redundancy,
    /// A number that differs for every process and epoch.
    pub unique_id: u64,
    /// Whether all members began the epoch with the same bindings of streams and the same known epochs, as they mostly do.
    pub are_bindings_alike: bool,
    /// See [`thresh_assembly::Tuning::follows_another_team`].
    pub follows_another_team: bool,
    /// See [`thresh_assembly::Tuning::is_under_churn`].
    pub is_under_churn: bool,
}

impl Member {
    /// The whole team must call this, each member with the number of its earlier `attempts` at the assembly.
    pub fn new(
        config: &Config,
        team: Arc<Team>,
        (view, updates): (View, &JobUpdates),
        store: &Store,
        attempts: u64,
    ) -> Result<Self> {
        let nodes = view.members(config.spec.peers.len());
        store.retry_unreadable();
        // A member that knows more than it has written is like no other.
        let distinction = if store.noted_bindings().is_empty() { 0 } else { config.incarnation };
        let epochs = store.known_epochs().iter().fold(0, |digest, epoch| digest ^ hash_of(epoch));
        let wanted = Redundancy::of_job(&config.spec, &view, &updates.arguments().processes);
        let own = (config.location.clone(), hash_of(&store.bindings()) ^ epochs ^ distinction, attempts, wanted);
        let (all, capacities): (Vec<_>, Vec<_>) = team.all_gather((own, team.capacity()))?.into_iter().unzip();
        let (locations, digests, attempts, wanted): (Vec<Location>, Vec<u64>, Vec<u64>, Vec<_>) =
            all.into_iter().collect();
        team.set_capacities(capacities);
        let [follows_another_team, is_under_churn] =
            [1, ATTEMPTS_BEFORE_CHURN].map(|least| attempts.iter().any(|&it| it >= least));
        let are_bindings_alike = digests.iter().all(|&digest| digest == digests[0]);
        let suppliers = ranks_of(&view.suppliers, &nodes);
        let (sources, arguments) = (updates.sources(), updates.arguments());
        let is_in_one_rack = |source: &Source| {
            let mut racks =
                nodes.iter().zip(&locations).filter(|(node, _)| arguments.names(**node, source)).map(|it| &it.1.rack);
            !source.is_stream() && racks.next().is_none_or(|first| racks.all(|rack| rack == first))
        };
        let is_local = config.spec.own_inputs && sources.iter().any(is_in_one_rack);
        let origin = if is_local { Origin::Streams } else { Origin::Files };
        let placement = Placement::new(team.rank(), &nodes, &locations, &suppliers, origin);
        let copies = config.spec.most_copies;
        let unique_id = hash_of(&(config.incarnation, view.epoch));
        Ok(Self {
            team,
            view,
            nodes,
            locations,
            placement,
            origin,
            copies,
            wanted: wanted[0],
            unique_id,
            are_bindings_alike,
            follows_another_team,
            is_under_churn,
        })
    }

    /// Bounds the send buffers of the team's links, but for those to the partners. Checkpoints and parts travel over those alone, and
    /// a host is the partner of few others.
    pub fn bound_send_buffers(&self, buffers: &[SendBuffer]) {
        let others = self.team.peers().zip(buffers).filter(|(peer, _)| !self.placement.partners().contains(peer));
        others.for_each(|(_, buffer)| buffer.share_among(buffers.len()));
    }

    pub fn rank(&self) -> usize {
        self.team.rank()
    }

    /// This member's node number.
    pub fn node(&self) -> usize {
        self.nodes[self.rank()]
    }

    pub fn shares_host_with(&self, rank: usize) -> bool {
        self.locations[rank].host == self.locations[self.rank()].host
    }

    /// The ranks that are in the team only for reads that no other node has.
    pub fn suppliers(&self) -> Vec<usize> {
        ranks_of(&self.view.suppliers, &self.nodes)
    }

    /// The other ranks, or all if there are no others.
    pub fn keepers(&self) -> Vec<usize> {
        let (suppliers, size) = (self.suppliers(), self.nodes.len());
        Vec::from_iter((0..size).filter(|rank| !suppliers.contains(rank) || suppliers.len() == size))
    }

    /// Whether the job has two hosts, and this team has one.
    pub fn lacks_second_host(&self) -> bool {
        self.view.spans_hosts() && !Location::span_hosts(&self.locations)
    }

    /// Whether the job asks for a third copy, and this team has no place for it.
    pub fn lacks_third_copy(&self) -> bool {
        self.wanted.nodes > 2 && Redundancy::of(&self.fit_locations(), self.copies).is_short_of(self.wanted)
    }

    /// Where the members run that are not suppliers.
    fn fit_locations(&self) -> Vec<Location> {
        let fit = self.nodes.iter().zip(&self.locations).filter(|(node, _)| !self.view.suppliers.contains(node));
        fit.map(|(_, it)| it.clone()).collect()
    }

    /// Where the further copies go of the files that this member reads alone, if those are the shares of so many members.
    pub fn placement_for_reader(&self, shares: usize) -> Placement {
        self.by_threads(self.place(&self.suppliers(), self.origin).over_hosts(shares))
    }

    /// Has partners take turns in proportion to their threads, since they are to work on the batches that they hold.
    pub fn by_threads(&self, placement: Placement) -> Placement {
        placement.weighted(&Vec::from_iter(self.team.capacities().iter().map(|it| it.threads)))
    }

    /// Where the further copies of a new part go. A partner that has a small share of the hashes, since it is slow, would
    /// otherwise be sent as much as any, and the next step would wait for it. The parts of a job that `has_streams` take the place
    /// of their batches, and so are spread as widely.
    pub fn placement_for_parts(&self, has_streams: bool) -> Placement {
        let placement = if has_streams { self.placement_for_streams() } else { self.placement.clone() };
        placement.without_slow_partner(&Vec::from_iter(self.team.shares().all()))
    }

    /// The same for a checkpoint, whose three copies would go to both of two partners. So a small or slow one is passed over for the next hosts.
    pub fn placement_for_checkpoints(&self) -> Placement {
        self.placement.clone().around_slow_partner(&Vec::from_iter(self.team.shares().all()))
    }

    /// Where the lost copies of streams' batches are restored.
    pub fn placement_for_streams(&self) -> Placement {
        self.place(&self.suppliers(), Origin::Streams)
    }

    /// Where the further copies go of what clients send this member. Suppliers get them if only those are in a second rack.
    pub fn placement_for_clients(&self) -> Placement {
        match self.view.lacks_second_rack(&self.fit_locations()) {
            true => self.place(&[], Origin::Streams),
            false => self.placement_for_streams(),
        }
    }

    fn place(&self, unfit: &[usize], origin: Origin) -> Placement {
        Placement::new(self.rank(), &self.nodes, &self.locations, unfit, origin)
    }

    /// Whether this member only supplies reads, and the others are enough to keep what must be on two nodes, hosts or racks.
    pub fn spares_disk(&self) -> bool {
        self.view.only_supplies(self.node(), self.nodes.len())
            && (!self.view.spans_hosts() || Location::span_hosts(&self.fit_locations()))
            && !self.view.lacks_second_rack(&self.fit_locations())
    }

    #[track_caller]
    pub fn barrier(&self) -> Result<()> {
        self.team.all_reduce((), |(), ()| ())
    }

    /// Gives a paused team a moment, before it looks again for what it lacks.
    pub fn pause(&self) -> Result<()> {
        self.team.wait(async { tokio::time::sleep(Duration::from_millis(500)).await })
    }
}

/// The ranks of those of some nodes that are among the `members`.
fn ranks_of(nodes: &[usize], members: &[usize]) -> Vec<usize> {
    nodes.iter().filter_map(|node| members.binary_search(node).ok()).collect()
}
