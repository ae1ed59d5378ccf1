//! The team of an epoch, and how epochs are numbered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::spec::Location;

/// No link is given up after a shorter silence.
pub(crate) const LEAST_LINK_TIMEOUT: Duration = Duration::from_secs(4);
/// An epoch's number is its counter times this, plus a number that stands for the leader that started it.
const EPOCH_RADIX: u64 = 1_000_000;

/// The number of the epoch that the leader with this incarnation starts after `latest`.
///
/// Epochs are ordered by their counters, and then by their founders. So two leaders that do not know of each other
/// still start different epochs, and whatever is fenced by an epoch knows which of the two is later.
pub(crate) fn next_epoch(latest: u64, incarnation: u64) -> u64 {
    (epoch_counter(latest) + 1) * EPOCH_RADIX + incarnation % EPOCH_RADIX
}

/// What users are shown of an epoch's number: 1 for the job's first team, 2 for the next, and so on.
pub(crate) fn epoch_counter(epoch: u64) -> u64 {
    epoch / EPOCH_RADIX
}

/// The shortest time for which the links of a team of this size may be silent.
pub(crate) fn least_link_timeout(members: usize) -> Duration {
    LEAST_LINK_TIMEOUT + LEAST_LINK_TIMEOUT * members as u32 / 200
}

/// How far apart a job's nodes are, up or down. No batch is acknowledged whose copies are any closer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Spread {
    #[default]
    OneHost,
    Hosts,
    /// Hosts of two racks have joined the job, or two that have yet to may be in a second rack.
    Racks,
}

/// The team of one epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct View {
    /// It is 0 before the first team. See [`next_epoch`].
    pub epoch: u64,
    /// The nodes that are not members, in ascending order. They are usually far fewer than those that are.
    pub absent: Vec<usize>,
    /// The nodes [without a vote](Self::teams) in the earlier teams that its leader knew of, by epoch, from the latest that was known
    /// to have met without a doubt.
    pub predecessors: BTreeMap<u64, Vec<usize>>,
    /// Members that are unfit, and are there only for reads that no other node has. They are given no other work.
    pub suppliers: Vec<usize>,
    /// Those of the suppliers that have been asked to leave, unless all members have. Nothing may rely on them, so they have no vote
    /// on the next team, and the job does not end on results that they may hold.
    #[serde(default)]
    pub leaving: Vec<usize>,
    /// How long a link between members may be silent.
    pub link_timeout: Duration,
    pub spread: Spread,
    /// The epochs of those of its [teams](Self::teams) that were formed in doubt, while another may have been serving lookups, or
    /// may have been stopped.
    pub doubted: BTreeSet<u64>,
    /// The incarnations that have said that other nodes are gone, each with the first epoch that was begun on that word.
    #[serde(default)]
    pub heeded: BTreeMap<u64, u64>,
}

impl View {
    pub fn spans_hosts(&self) -> bool {
        self.spread != Spread::OneHost
    }

    /// Whether a client's batches must be in two racks, and these places are all in one.
    pub fn lacks_second_rack<'a>(&self, locations: impl IntoIterator<Item = &'a Location>) -> bool {
        let mut racks = locations.into_iter().map(|it| &it.rack);
        self.spread == Spread::Racks && racks.next().is_none_or(|first| racks.all(|rack| rack == first))
    }

    /// The epoch of each predecessor and then of this team, with the nodes that were absent or leaving, in ascending order.
    pub fn teams(&self) -> impl Iterator<Item = (u64, Vec<usize>)> {
        let without_vote = Vec::from_iter(BTreeSet::from_iter(self.absent.iter().chain(&self.leaving).copied()));
        self.predecessors.clone().into_iter().chain([(self.epoch, without_vote)])
    }

    /// Their epochs alone.
    pub fn epochs(&self) -> impl Iterator<Item = u64> {
        self.predecessors.keys().copied().chain([self.epoch])
    }

    /// Whether this view was made in the knowledge of another, or of a later team that has met. A process takes no
    /// other view in place of the one that it has, so two leaders cannot both count on it.
    pub fn follows(&self, other: &Self) -> bool {
        self.epochs().all(|epoch| epoch > other.epoch) || self.epochs().any(|epoch| epoch == other.epoch)
    }

    /// How long saving a batch may take. A busy disk is slower than any link.
    pub fn disk_timeout(&self) -> Duration {
        6 * self.link_timeout.max(LEAST_LINK_TIMEOUT)
    }

    /// Whether a node is a supplier, in a team of so many `members` that the others can keep two copies without it.
    pub fn only_supplies(&self, node: usize, members: usize) -> bool {
        self.suppliers.contains(&node) && members >= self.suppliers.len() + 2
    }

    /// The node number of each rank of the team.
    pub fn members(&self, nodes: usize) -> Vec<usize> {
        all_but(&self.absent, nodes)
    }
}

/// The nodes of a job that are not among the `absent`, which are in ascending order.
pub(crate) fn all_but(absent: &[usize], nodes: usize) -> Vec<usize> {
    (0..nodes).filter(|node| absent.binary_search(node).is_err()).collect()
}
