//! Says how safe copies are by where they lie. Acknowledging, `status`, the choice of a team and the copying without one all ask this.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

use super::job_state::Process;
use super::view::{Spread, View};
use crate::spec::{JobSpec, Location, host_part};

/// The racks, hosts and nodes that have copies, as far as more of them would be safer. The greater is the safer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Redundancy {
    pub racks: usize,
    pub hosts: usize,
    pub nodes: usize,
}

impl Redundancy {
    /// That of nodes at these locations, for something that is to have so many `copies`.
    pub fn of<'a>(locations: impl IntoIterator<Item = &'a Location>, copies: usize) -> Self {
        let (racks, hosts): (BTreeSet<_>, Vec<_>) = locations.into_iter().map(|it| (&it.rack, &it.host)).unzip();
        let (nodes, hosts) = (hosts.len().min(copies), BTreeSet::from_iter(hosts).len().min(copies));
        Self { racks: racks.len().min(hosts).min(2), hosts, nodes }
    }

    /// What a job would have with all of its nodes, up or down. It knows these `processes`, and of other nodes their addresses.
    pub fn of_job(spec: &JobSpec, view: &View, processes: &BTreeMap<usize, Process>) -> Self {
        let addresses = |is_known| {
            let peers = spec.peers.iter().enumerate().filter(|(node, _)| processes.contains_key(node) == is_known);
            BTreeSet::from_iter(peers.map(|(_, address)| host_part(address)))
        };
        let known = BTreeSet::from_iter(processes.values().map(|it| it.host)).len();
        let hosts = known + addresses(false).difference(&addresses(true)).count();
        Self {
            racks: 1 + usize::from(view.spread == Spread::Racks),
            hosts: if view.spans_hosts() { hosts.clamp(2, spec.most_copies) } else { 1 },
            nodes: spec.peers.len().min(spec.most_copies),
        }
    }

    /// What both have.
    pub fn least(self, other: Self) -> Self {
        Self {
            racks: self.racks.min(other.racks),
            hosts: self.hosts.min(other.hosts),
            nodes: self.nodes.min(other.nodes),
        }
    }

    pub fn is_short_of(self, other: Self) -> bool {
        self.racks < other.racks || self.hosts < other.hosts || self.nodes < other.nodes
    }
}

/// What a member says of the batches that a client asks about.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Held {
    pub location: Location,
    /// Those that it has synced, by their places in the question.
    pub batches: FixedBitSet,
    /// What each must have in this team.
    pub wanted: Redundancy,
    /// Whether the job asks for a third copy, and this team has no host for it.
    pub lacks_third_copy: bool,
    /// Its copies of any batches. They rise while the team restores those that were lost.
    pub copies: usize,
}

impl Held {
    /// Whether the members that have given these answers have too few copies of a batch, or have them too close together.
    pub fn is_short(answers: &[Self], batch: usize) -> bool {
        let holders = answers.iter().filter(|it| it.batches.contains(batch)).map(|it| &it.location);
        answers.first().is_none_or(|it| Redundancy::of(holders, it.wanted.nodes).is_short_of(it.wanted))
    }
}
