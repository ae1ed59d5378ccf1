//! Says whether some nodes are most of a team. Two sets that have no node in common never both are.
//!
//! Founding a Raft group takes such a majority. So a leader that leaves out no such majority has no rival.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use super::raft::voters::seeds;

/// A sample of this many nodes stands for a larger team. Polling a thousand nodes would cost as many handshakes, just
/// when the founder is busy with theirs.
const SAMPLE_SIZE: usize = 32;

/// Up to [`SAMPLE_SIZE`] numbers below `end`, evenly spread.
pub(super) fn sample_below(end: usize) -> BTreeSet<usize> {
    (0..SAMPLE_SIZE).map(|place| place * end / SAMPLE_SIZE).filter(|&number| number < end).collect()
}

/// The members that stand for a team. Every node takes the same, so two majorities of them have a node in common.
pub(super) fn sample_of(members: &[usize]) -> Vec<usize> {
    sample_below(members.len()).into_iter().map(|rank| members[rank]).collect()
}

/// Compares the number of nodes that count with that of the others: among the members of a team, and if that is a tie,
/// among all `nodes` of the job.
pub(super) fn of_team(members: &[usize], nodes: usize, counts: impl Fn(usize) -> bool) -> Ordering {
    among(&sample_of(members), &counts).then(among(&Vec::from_iter(sample_below(nodes)), &counts))
}

/// Whether the nodes that count may run a job with streams after this team. If there has been none, and they are just half of
/// all nodes, the seeds decide.
pub(super) fn may_begin(members: &[usize], peers: &[String], counts: impl Fn(usize) -> bool) -> bool {
    let tie = || if members.is_empty() { among(&seeds(peers), &counts) } else { Ordering::Equal };
    of_team(members, peers.len(), &counts).then_with(tie).is_gt()
}

/// Compares the number of these nodes that count with that of those that do not.
pub(super) fn among(nodes: &[usize], counts: impl Fn(usize) -> bool) -> Ordering {
    (2 * nodes.iter().filter(|&&node| counts(node)).count()).cmp(&nodes.len())
}
