//! Lets a new job begin though a node has died while the last was awaited.
//!
//! Such a node is taken at its word, as one is that dies just after the job has begun. But its user may have ended it in order to name
//! other reads. So a process that has announced its end is always waited for, and any other for as long as a silent one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::{Follower, Roster};
use crate::control::poll::wait_for_silent_nodes;
use crate::protocol::messages::{Hello, Past};
use crate::source::Declared;

/// A heartbeat that comes this long after another process has arrived was sent while that ran.
const OVERLAP: Duration = Duration::from_secs(1);

/// The processes that have died before there was a job, and knew of none, until their nodes are heard again.
#[derive(Default)]
pub(crate) struct EarlyLosses(BTreeMap<usize, Follower>);

impl EarlyLosses {
    pub fn note_loss(&mut self, node: usize, lost: Follower) {
        if is_fresh(&lost) && lost.absent_file().is_none() && !lost.report.is_leaving {
            self.0.insert(node, lost);
        }
    }

    pub fn note_arrival(&mut self, node: usize) {
        self.0.remove(&node);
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

/// If every node has been heard to be fresh while a process ran, nothing is left of what its predecessors may have done. It is then
/// as good as its node's first.
pub(super) fn find_first_processes(roster: &mut Roster) {
    let all = || roster.followers.values().chain(roster.early_losses.0.values());
    if roster.manifest().job == 0 && roster.followers.len() + roster.early_losses.0.len() == roster.nodes() {
        let earliest = all().map(|it| is_fresh(it).then_some(it.reported[0])).min().flatten();
        roster.followers.values_mut().for_each(|it| it.is_as_first = Some(it.arrived + OVERLAP) <= earliest);
    }
}

/// What an absent node has named, if it is to be taken at its word. Nodes that are here must name all of that too.
pub fn inputs_of(roster: &Roster, node: usize) -> Option<&Vec<Arc<Declared>>> {
    let (lost, followers) = (&roster.early_losses.0, || roster.followers.values());
    let inputs = &lost.get(&node)?.hello.inputs;
    let latest = followers().map(|it| it.arrived).chain(lost.values().map(|it| it.reported[0])).max()?;
    let is_wait_over = roster.now >= latest + wait_for_silent_nodes(&roster.config);
    let are_named_here = || {
        let here = BTreeSet::from_iter(followers().flat_map(|it| &it.hello.inputs).map(|input| input.id(0)));
        inputs.iter().all(|input| here.contains(&input.id(0)))
    };
    (is_wait_over && followers().len() + lost.len() == roster.nodes() && are_named_here()).then_some(inputs)
}
