//! Keeps the work on the pairs in supplements to the checkpoint of the graph.

use std::cell::RefCell;

use thresh_exchange::Result;
use thresh_graph::Sequences;
use thresh_pairs::{Figures, LaneSamples, PassStore, Passes, PlacementMemo, SavedPasses, Totals, Waypoints};
use thresh_rules::pairs::InsertSample;

use crate::checkpoint::{Role, Slot, digest};
use crate::context::Context;
use crate::saved_sequences::SavedSequences;
use crate::saved_tasks::SavedTasks;
use crate::spelt::Draft;

/// Keeps the passes of extension as supplements to the checkpoint of the graph.
pub(super) struct PassCheckpoints<'a> {
    pub context: &'a Context<'a>,
    /// Stands for the stage, and for one of its two joins.
    pub key: u64,
}

impl PassCheckpoints<'_> {
    fn slot(&self, passes: Passes) -> Slot<'_> {
        Slot {
            checkpoints: self.context.checkpoints,
            key: digest(&(self.key, passes.number())),
            role: Role::Supplement,
        }
    }
}

impl PassStore for PassCheckpoints<'_> {
    fn follows_another_team(&self) -> bool {
        self.context.tuning.follows_another_team
    }

    fn is_under_churn(&self) -> bool {
        self.context.tuning.is_under_churn
    }

    fn save(
        &self,
        passes: Passes,
        open: u64,
        portions: usize,
        portion: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<()> {
        self.slot(passes).save(&open, portions, portion).map(drop)
    }

    fn find(&self, passes: Passes) -> Result<Option<SavedPasses>> {
        Ok(self.slot(passes).find()?.map(|found| SavedPasses {
            open: found.summary(),
            portions: found.share.len(),
            read: Box::new(move |index| (found.read)(found.share[index])),
        }))
    }
}

/// Keeps the placements as saved tasks.
pub(super) struct TaskWaypoints<'a> {
    pub context: &'a Context<'a>,
    /// This node's batches of ordinary pairs.
    pub batches: &'a [usize],
    pub memo: &'a PlacementMemo,
    pub placements: RefCell<SavedTasks<'a>>,
}

impl Waypoints for TaskWaypoints<'_> {
    fn inserts(&self) -> Option<(InsertSample, LaneSamples)> {
        self.placements.borrow().note()
    }

    fn restore_placements(&self) -> Result<()> {
        let wanted = Vec::from_iter(self.batches.iter().copied().filter(|&batch| !self.memo.has(batch)));
        let (team, memo) = (self.context.team, self.memo);
        self.placements.borrow().restore(&wanted, |at, record| memo.take(team, wanted[at], record))
    }

    fn save_placements(&self, batches: &[usize], inserts: &(InsertSample, LaneSamples)) -> Result<()> {
        self.placements.borrow_mut().save(inserts, batches.to_vec(), |at| self.memo.record(batches[at]))
    }
}

/// Saves the contigs before they are scaffolded, unless the totals so far show a fault.
pub(super) fn save_draft(
    context: &Context,
    k: usize,
    key: u64,
    draft: &Draft<Sequences>,
    totals: &Totals,
) -> Result<()> {
    saved_contigs(context, k, key).save(&draft.sequences, || {
        let (totals, figures) = totals.of_team(context.team, draft.figures)?;
        context.verify_totals(&totals).map(|()| (figures, draft.long_reads))
    })
}

/// The first node gets the figures of all.
pub(super) fn restore_draft(context: &Context, k: usize, key: u64) -> Result<Option<Draft<Sequences>>> {
    Ok(saved_contigs(context, k, key).restore()?.map(|(sequences, (figures, long_reads))| Draft {
        sequences,
        figures: if context.team.rank() == 0 { figures } else { Figures::default() },
        long_reads,
    }))
}

fn saved_contigs<'a>(context: &'a Context, k: usize, key: u64) -> SavedSequences<'a> {
    SavedSequences { context, k, key, are_always_saved: context.node.spans_hosts }
}
