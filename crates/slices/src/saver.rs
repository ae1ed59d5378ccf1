//! Makes and saves a node's batches while it reads the slices of the next superstep.
//!
//! The slices come first, since each takes as long as several batches. The batches then even out the threads, and their copies
//! travel while the slices are parsed.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_reads::BatchBuilder;

use crate::batches::{NumberedChunk, Refusal, assemble};
use crate::lane::CompleteBatch;
use crate::task::{Node, Task};

/// Chunks in ascending order, by the index of their lane and of their file within it.
type Chunks = BTreeMap<(usize, usize), Vec<NumberedChunk>>;

pub(crate) struct Saver<'a> {
    team: &'a Team,
    tasks: &'a [Task<'a>],
    node: &'a dyn Node,
    /// The batches that are yet to be saved, and the chunks that hold their records.
    queued: Mutex<(Vec<CompleteBatch>, Chunks)>,
    idle_builders: Mutex<Vec<BatchBuilder>>,
    refusals: Mutex<Vec<(usize, Refusal)>>,
}

enum Work<I> {
    Item(I),
    Batch(CompleteBatch),
}

impl<'a> Saver<'a> {
    pub fn new(team: &'a Team, tasks: &'a [Task], node: &'a dyn Node) -> Self {
        let (queued, idle_builders, refusals) = Default::default();
        Self { team, tasks, node, queued, idle_builders, refusals }
    }

    /// Queues those of `batches` that this node owns. The batches queued before must have been saved.
    pub fn enqueue(&mut self, mut batches: Vec<CompleteBatch>, chunks: Chunks) {
        batches.retain(|batch| batch.owner == self.team.rank());
        let (unsaved, _) = std::mem::replace(self.queued.get_mut(), (batches, chunks));
        assert!(unsaved.is_empty(), "a superstep has left batches unsaved");
    }

    /// Does what [`Team::map`] does. If there are any items, it also saves the queued batches after them.
    pub fn map_and_save<I: Send, T: Send>(
        &self,
        items: Vec<I>,
        task: impl Fn(I) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        if items.is_empty() {
            return Ok(Vec::new());
        }
        let (batches, chunks) = std::mem::take(&mut *self.queued.lock());
        let work = items.into_iter().map(Work::Item).chain(batches.into_iter().map(Work::Batch)).collect();
        let results = self.team.map(work, |work| match work {
            Work::Item(item) => task(item).map(Some),
            Work::Batch(batch) => self.save(&batch, &chunks).map(|()| None),
        })?;
        Ok(results.into_iter().flatten().collect())
    }

    /// Saves the queued batches.
    pub fn save_all(&self) -> Result<()> {
        self.map_and_save(vec![()], Ok).map(drop)
    }

    /// Returns the lanes in which a batch could not be made since the last call, each with the reason.
    pub fn take_refusals(&mut self) -> Vec<(usize, Refusal)> {
        std::mem::take(self.refusals.get_mut())
    }

    fn save(&self, batch: &CompleteBatch, chunks: &Chunks) -> Result<()> {
        let chunks = [0, 1].map(|file| chunks.get(&(batch.lane, file)).map_or(&[][..], Vec::as_slice));
        let mut builder = self.idle_builders.lock().pop().unwrap_or_default();
        let made = assemble(&self.tasks[batch.lane].files, batch, chunks, &mut builder);
        self.idle_builders.lock().push(builder);
        match made {
            Ok(made) => return self.node.save(batch.lane, batch.ordinal, made),
            Err(refusal) => self.refusals.lock().push((batch.lane, refusal)),
        }
        Ok(())
    }
}
