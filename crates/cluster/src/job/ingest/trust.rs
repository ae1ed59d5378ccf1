//! Whether a team may acknowledge batches, which it may only if it knows of all that ever were.
//!
//! The job state names one epoch as *trusted*, and only that epoch's team acknowledges anything. To succeed it, a team
//!
//! 1. shows that those of the trusted team whom it has lost are too few to be all the witnesses of any batch;
//! 2. gives every batch that it knows of enough witnesses among its own members;
//! 3. notes on each member's disk who they are, and asks the leader to be trusted.
//!
//! So whatever has been acknowledged has enough witnesses in the trusted team, however many nodes are lost one after
//! another. A member is lost if it is absent, or if it lacks that team's note because its disk is new or an old copy.
//! When none is absent there is nobody to wait for, and the team goes on with what it knows.

use serde::{Deserialize, Serialize};
use thresh_exchange::Result;

use crate::job::context::EpochContext;
use crate::source::{Pledge, list_numbers};
use crate::store::Store;
use crate::store::witnesses::Seating;

/// What each member notes of a team that asks to be trusted.
#[derive(Serialize, Deserialize)]
struct Trustees {
    /// The node number of each rank.
    members: Vec<usize>,
    seating: Seating,
}

/// Says why the team may not know of every batch that has been acknowledged, if it may not. All must call this.
pub(super) fn hindrance(context: &EpochContext) -> Result<Option<String>> {
    if context.view.trusted == 0 || context.view.absent.is_empty() {
        return Ok(None);
    }
    let note: Option<Trustees> = context.node.store.read_note(&note_name(context, context.view.trusted))?;
    let intact = Vec::from_iter(note.as_ref().map(|_| context.config().node));
    let (note, intact) = context.team.all_reduce((note, intact), |a, b| (a.0.or(b.0), [a.1, b.1].concat()))?;
    let awaited = note.map_or_else(|| context.view.absent.clone(), |note| note.awaited(&intact, &context.view.absent));
    Ok((!awaited.is_empty()).then(|| {
        format!(
            "nodes {} may be the only ones that know of some streamed batches: start them, with empty folders if theirs are lost",
            list_numbers(awaited.iter().map(|&node| node as u64))
        )
    }))
}

/// Becomes a witness of these pledges, and asks for the team to be trusted once all members have. All must call this.
pub(super) fn earn(context: &EpochContext, pledges: Vec<Pledge>) -> Result<()> {
    let name = note_name(context, context.view.epoch);
    let trustees = Trustees { members: context.members.clone(), seating: Seating::of(&context.locations) };
    let write = move |store: &Store| {
        pledges.into_iter().try_for_each(|pledge| store.pledge(pledge).map(drop))?;
        store.write_note(&name, &trustees).map(|()| true)
    };
    context.team.wait(context.node.store.write(write, true, context.view.disk_timeout()))??;
    context.barrier()?;
    context.reporter.ask_for_trust();
    Ok(())
}

fn note_name(context: &EpochContext, epoch: u64) -> String {
    format!("team-{:016x}-{epoch}", context.node.job_update.borrow().job)
}

impl Trustees {
    /// Those of them that are `absent`, unless the `intact` ones include a witness of every batch.
    fn awaited(&self, intact: &[usize], absent: &[usize]) -> Vec<usize> {
        let lost: Vec<usize> = (0..self.members.len()).filter(|&rank| !intact.contains(&self.members[rank])).collect();
        if !self.seating.are_enough(&lost) {
            return Vec::new();
        }
        self.members.iter().copied().filter(|node| absent.contains(node)).collect()
    }
}
