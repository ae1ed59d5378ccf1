//! Finds a task another folder if a frozen task of an earlier step still has its own, in a state folder that all hosts share.
//!
//! The task then works in `spare-N` inside that state folder, like a new host. If that is taken too, it goes one level deeper.
//! Folders of one node that are free again are made one, so that none of their batches is passed over.

use std::time::{Duration, Instant};

use anyhow::Result;

use super::last_step::TIME_TO_LEAVE;
use crate::record::Found;
use crate::state::lock::TIME_TO_DIE;
use crate::state::{NodeDir, StateDir};

/// Gives the state folder in which this task is to resume a job that has its folders in `first`.
pub fn choose(first: &StateDir, job: &Found, task: usize) -> Result<StateDir> {
    let fallback_in = |state: &StateDir| state.path().join(format!("spare-{task}"));
    if first.lock_task(job.id, task, TIME_TO_DIE).is_err() {
        await_end_of_most(first, job)?;
    }
    let all = Vec::from_iter(std::iter::successors(Some(first.clone()), |it| StateDir::existing(&fallback_in(it))));
    let mut free = all.iter().filter_map(|it| Some((it, it.lock_task(job.id, task, TIME_TO_DIE).ok()?)));
    let Some((chosen, _lock)) = free.next() else { return StateDir::create(&fallback_in(&all[all.len() - 1])) };
    for (fallback, lock) in free.rev() {
        unite(&chosen.folder(job.id, Some(task)), &fallback.folder(job.id, Some(task)))?;
        drop(lock);
        fallback.remove_if_unused();
    }
    Ok(chosen.clone())
}

/// A job most of whose tasks keep their folders may only be suspended.
fn await_end_of_most(state: &StateDir, job: &Found) -> Result<()> {
    let began = Instant::now();
    loop {
        let mut in_use = job.folders.iter().filter_map(|it| state.lock_task(job.id, it.node?, Duration::ZERO).err());
        match in_use.nth(job.folders.len() / 2) {
            Some(_) if began.elapsed() < TIME_TO_LEAVE => super::rendezvous::pause_since(began),
            refusal => return refusal.map_or(Ok(()), Err),
        }
    }
}

/// Leaves the work of both folders, and what both know, in `own`. That stays in its place, since other tasks may be reading it.
pub fn unite(own: &NodeDir, fallback: &NodeDir) -> Result<()> {
    match (own.mark()?, fallback.mark()?) {
        (_, None) => Ok(()),
        (None, Some(_)) => fallback.move_to(own),
        (Some(_), Some(mark)) => crate::record::empty_into(fallback, own, mark.job),
    }
}
