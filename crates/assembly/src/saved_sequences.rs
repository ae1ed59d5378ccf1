//! Keeps sorted sequences beside the latest checkpoint, so that a later team need not make them again.

use serde::Serialize;
use serde::de::DeserializeOwned;
use thresh_exchange::Result;
use thresh_graph::{Outline, Sequences};

use crate::context::Context;
use crate::progress::Phase;
use crate::saved_tasks::SavedTasks;

/// Keeps sorted sequences as saved tasks, with a note. The whole team must call each method.
pub struct SavedSequences<'a> {
    /// That of the stage.
    pub context: &'a Context<'a>,
    /// The k under which restoring them is shown as progress.
    pub k: usize,
    /// It stands for all that the sequences and the note depend on.
    pub key: u64,
    /// Whether they are saved even if the team is not under churn.
    pub are_always_saved: bool,
}

impl SavedSequences<'_> {
    /// `note` is called only if they are saved. It should end the job if they fail any check.
    pub fn save<T: Serialize>(&self, sequences: &Sequences, note: impl FnOnce() -> Result<T>) -> Result<()> {
        let mut saved = SavedTasks::find(self.context, self.key)?;
        saved.takes_more |= self.are_always_saved;
        if !saved.takes_more {
            return Ok(());
        }
        let team = self.context.team;
        sequences.save(team, |outline, chunks, piece| {
            // All three take one step.
            let (chunks, note) = (team.gather_later(chunks), note()?);
            saved.save_gathered(&(outline.get(team)?, note), &chunks.get(team)?, piece)
        })
    }

    /// Gives this node's share of the saved sequences and their note, unless they are missing or damaged.
    pub fn restore<T: DeserializeOwned>(&self) -> Result<Option<(Sequences, T)>> {
        let (team, saved) = (self.context.team, SavedTasks::find(self.context, self.key)?);
        let Some((outline, note)) = saved.note::<(Outline, T)>() else { return Ok(None) };
        self.context.enter(self.k, Phase::SPELL);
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
