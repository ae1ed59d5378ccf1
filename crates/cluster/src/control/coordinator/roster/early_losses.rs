//! Lets a new job begin though a node has died while the last was awaited.
//!
//! Such a node is taken at its word, as one is that dies just after the job has begun. But its user may have ended it in order to name
//! other reads. So a process that has announced its end is always waited for, and any other for as long as a silent one.
//! A leader gives its word to each of its followers, who bring it to the next.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::{Follower, Roster};
use crate::control::poll::wait_for_silent_nodes;
use crate::protocol::messages::{Hello, Past};
use crate::source::{Declared, hash_of};

/// A heartbeat that comes this long after another process has arrived was sent while that ran.
const OVERLAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct EarlyLosses {
    /// The processes that have died before there was a job, and knew of none, until their nodes are heard again.
    lost: BTreeMap<usize, Follower>,
    /// The nodes that this leader has heard itself, and on which it needs no other's word.
    heard: BTreeSet<usize>,
}

impl EarlyLosses {
    pub fn note_loss(&mut self, node: usize, lost: Follower) {
        if may_be_taken_at_its_word(&lost) {
            self.lost.insert(node, lost);
        }
    }

    pub fn note_arrival(&mut self, node: usize) {
        self.lost.remove(&node);
        self.heard.insert(node);
    }
}

/// Whether neither it nor its disk knows of any job.
fn is_fresh(it: &Follower) -> bool {
    let Hello { past, jobs_beside, has_published, .. } = &it.hello;
    matches!(past, Past::None | Past::NoBatches)
        && it.manifest_job.is_none()
        && it.report.job.is_none()
        && jobs_beside.is_empty()
        && !has_published
}

fn may_be_taken_at_its_word(it: &Follower) -> bool {
    is_fresh(it) && it.absent_file().is_none() && !it.report.is_leaving
}

fn digest(inputs: &[Arc<Declared>]) -> u64 {
    hash_of(&Vec::from_iter(inputs.iter().map(|input| input.id(0))))
}

/// The digest of the leader's own inputs, if it has been heard to be fresh while the process of this `node` ran.
pub fn leaders_inputs(roster: &Roster, node: usize) -> Option<u64> {
    let (own, other) = (roster.followers.get(&roster.config.node)?, roster.followers.get(&node)?);
    let is_due =
        roster.manifest().job == 0 && may_be_taken_at_its_word(own) && other.arrived + OVERLAP <= own.reported[0];
    is_due.then(|| digest(&own.hello.inputs))
}

/// The earlier leader that this one has never heard, with the digest of its inputs, if all that have followed one say the same.
fn lost_leader(roster: &Roster) -> Option<(usize, u64)> {
    let named = roster.followers.values().filter_map(|it| it.hello.last_leader);
    let mut named = named.filter(|(node, _)| !roster.early_losses.heard.contains(node));
    let (node, inputs) = named.next()?;
    Some((node, inputs?)).filter(|_| named.all(|it| it == (node, inputs)))
}

/// Whether every node is here, or is known to have been fresh when it was lost.
fn are_all_known(roster: &Roster) -> bool {
    let missing = roster.nodes() - roster.followers.len() - roster.early_losses.lost.len();
    missing == 0 || missing == 1 && lost_leader(roster).is_some()
}

/// If every node has been heard to be fresh while a process ran, nothing is left of what its predecessors may have done. It is then
/// as good as its node's first.
pub(super) fn find_first_processes(roster: &mut Roster) {
    if roster.manifest().job == 0 && are_all_known(roster) {
        let all = roster.followers.values().chain(roster.early_losses.lost.values());
        let earliest = all.map(|it| is_fresh(it).then_some(it.reported[0])).min().flatten();
        let leader = lost_leader(roster).map(|(node, inputs)| (node, Some(inputs)));
        for it in roster.followers.values_mut() {
            it.is_as_first =
                Some(it.arrived + OVERLAP) <= earliest && (leader.is_none() || leader == it.hello.last_leader);
        }
    }
}

/// What an absent node has named, if it is to be taken at its word. Nodes that are here must name all of that too.
pub fn inputs_of(roster: &Roster, node: usize) -> Option<&[Arc<Declared>]> {
    let (lost, followers) = (&roster.early_losses.lost, || roster.followers.values());
    let of_leader = || {
        let (_, named) = lost_leader(roster).filter(|it| it.0 == node)?;
        followers().map(|it| &it.hello.inputs[..]).chain([&[][..]]).find(|it| digest(it) == named)
    };
    let latest = followers().map(|it| it.arrived).chain(lost.values().map(|it| it.reported[0])).max()?;
    if roster.now < latest + wait_for_silent_nodes(&roster.config) || !are_all_known(roster) {
        return None;
    }
    let inputs = lost.get(&node).map(|it| &it.hello.inputs[..]).or_else(of_leader)?;
    let here = BTreeSet::from_iter(followers().flat_map(|it| &it.hello.inputs).map(|input| input.id(0)));
    inputs.iter().all(|input| here.contains(&input.id(0))).then_some(inputs)
}
