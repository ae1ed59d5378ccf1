//! Keeps the work on the pairs in supplements to the checkpoint of the graph.

use std::cell::{Cell, RefCell};

use serde::Serialize;
use serde::de::DeserializeOwned;
use thresh_exchange::Result;
use thresh_graph::{Outline, Sequences};
use thresh_pairs::{Figures, LaneSamples, PassStore, Passes, PlacementMemo, SavedPasses, Total, Waypoints};
use thresh_rules::pairs::InsertSample;

use crate::checkpoint::{Role, Slot};
use crate::context::Context;
use crate::long_reads::Outcome;
use crate::saved_tasks::SavedTasks;
use crate::stage::digest;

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
    fn is_under_churn(&self) -> bool {
        self.context.tuning.is_under_churn
    }

    fn save(
        &self,
        passes: Passes,
        open: u64,
        parts: usize,
        part: &(dyn Fn(usize) -> Result<Vec<u8>> + Sync),
    ) -> Result<()> {
        self.slot(passes).save(&open, parts, part).map(drop)
    }

    fn find(&self, passes: Passes) -> Result<Option<SavedPasses>> {
        Ok(self.slot(passes).find()?.map(|found| SavedPasses {
            open: found.summary(),
            parts: found.share.len(),
            read: Box::new(move |index| (found.read)(found.share[index])),
        }))
    }
}

/// Keeps the placements and the contigs as saved tasks.
pub(super) struct TaskWaypoints<'a> {
    pub context: &'a Context<'a>,
    /// This node's batches of ordinary pairs.
    pub batches: &'a [usize],
    pub memo: &'a PlacementMemo,
    pub placements: RefCell<SavedTasks<'a>>,
    pub contigs: SavedSequences<'a>,
    /// What the long reads have done to the contigs.
    pub long_reads: &'a Cell<Option<Outcome>>,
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

    fn contigs(&self) -> Result<Option<(Sequences, Figures)>> {
        let Some((contigs, (figures, long_reads))) = self.contigs.restore()? else { return Ok(None) };
        self.long_reads.set(long_reads);
        Ok(Some((contigs, figures)))
    }

    fn save_contigs(&self, contigs: &Sequences, add_up: &dyn Fn() -> Result<(Vec<Total>, Figures)>) -> Result<()> {
        self.contigs.save(contigs, || {
            let (totals, figures) = add_up()?;
            totals.iter().try_for_each(|total| self.context.verify(total.what, total.found, total.expected))?;
            Ok((figures, self.long_reads.get()))
        })
    }
}

/// Keeps sorted sequences as saved tasks, with a note.
pub(super) struct SavedSequences<'a> {
    pub context: &'a Context<'a>,
    pub k: usize,
    pub key: u64,
    /// Whether they are saved even if the team is not under churn.
    pub are_always_saved: bool,
}

impl SavedSequences<'_> {
    pub fn save<T: Serialize>(&self, sequences: &Sequences, note: impl FnOnce() -> Result<T>) -> Result<()> {
        let mut saved = SavedTasks::find(self.context, self.key)?;
        saved.takes_more |= self.are_always_saved;
        if !saved.takes_more {
            return Ok(());
        }
        let note = note()?;
        sequences.save(self.context.team, |outline, chunks, piece| saved.save(&(outline, note), chunks, piece))
    }

    pub fn restore<T: DeserializeOwned>(&self) -> Result<Option<(Sequences, T)>> {
        let (team, saved) = (self.context.team, SavedTasks::find(self.context, self.key)?);
        let Some((outline, note)) = saved.note::<(Outline, T)>() else { return Ok(None) };
        self.context.enter(self.k, super::SPELL);
        let own = outline.own_chunks(team);
        let sequences = outline.fill(team, |take| saved.restore(&own, take))?;
        if sequences.is_none() && team.rank() == 0 {
            tracing::warn!(
                "the restored contigs fail their checksum, so they are spelt again; this is a bug or faulty memory"
            );
        }
        Ok(sequences.map(|sequences| (sequences, note)))
    }
}
