//! Makes and saves a node's batches while it reads the slices of the next superstep.
//!
//! The slices come first, since each takes as long as several batches. The batches fill the time for which threads would wait: for the
//! team's slowest slice to be inflated, for the text before their own, and for the node's slowest slice to be parsed.

use std::collections::{BTreeMap, VecDeque};
use std::sync::OnceLock;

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
    /// The batches that are yet to be saved.
    queued: Mutex<VecDeque<CompleteBatch>>,
    /// The chunks that hold their records.
    chunks: Chunks,
    idle_builders: Mutex<Vec<BatchBuilder>>,
    refusals: Mutex<Vec<(usize, Refusal)>>,
}

impl<'a> Saver<'a> {
    pub fn new(team: &'a Team, tasks: &'a [Task], node: &'a dyn Node) -> Self {
        let (queued, chunks, idle_builders, refusals) = Default::default();
        Self { team, tasks, node, queued, chunks, idle_builders, refusals }
    }

    /// Queues those of `batches` that this node owns. The batches queued before must have been saved.
    pub fn enqueue(&mut self, mut batches: Vec<CompleteBatch>, chunks: Chunks) {
        batches.retain(|batch| batch.owner == self.team.rank());
        assert!(self.queued.get_mut().is_empty(), "a superstep has left batches unsaved");
        (*self.queued.get_mut(), self.chunks) = (batches.into(), chunks);
    }

    /// Does what [`Team::map`] does, and saves all queued batches after the items.
    pub fn map_and_save<I: Send, T: Send>(
        &self,
        items: Vec<I>,
        task: impl Fn(I) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        self.map_and_save_while(items, task, || true)
    }

    /// Maps the items, and passes the results to a `step` of the team. The thread that finishes last takes that step, and the
    /// others save queued batches until it is over.
    pub fn map_and_step<I: Send, T: Send, R: Send + Sync>(
        &self,
        items: Vec<I>,
        task: impl Fn(I) -> Result<T> + Sync,
        step: impl Fn(Vec<T>) -> Result<R> + Sync,
    ) -> Result<R> {
        if items.is_empty() {
            return step(Vec::new());
        }
        let (count, results, outcome) = (items.len(), Mutex::new(BTreeMap::new()), OnceLock::new());
        let task = |(index, item)| {
            let (result, mut results) = (task(item)?, results.lock());
            results.insert(index, result);
            if results.len() == count {
                let stepped = step(std::mem::take(&mut *results).into_values().collect())?;
                outcome.get_or_init(|| stepped);
            }
            Ok(())
        };
        self.map_and_save_while(items.into_iter().enumerate().collect(), task, || outcome.get().is_none())?;
        Ok(outcome.into_inner().expect("one item was the last"))
    }

    /// Saves the queued batches, and frees their chunks.
    pub fn save_all(&mut self) -> Result<()> {
        self.map_and_save(Vec::<()>::new(), Ok).map(|_| self.chunks.clear())
    }

    fn map_and_save_while<I: Send, T: Send>(
        &self,
        items: Vec<I>,
        task: impl Fn(I) -> Result<T> + Sync,
        goes_on: impl Fn() -> bool + Sync,
    ) -> Result<Vec<T>> {
        let work = items.into_iter().map(Some).chain(self.queued.lock().iter().map(|_| None)).collect();
        let results = self.team.map(work, |item| match item {
            Some(item) => task(item).map(Some),
            None => {
                let batch = self.queued.lock().pop_front_if(|_| goes_on());
                batch.map_or(Ok(()), |batch| self.save(&batch)).map(|()| None)
            }
        })?;
        Ok(results.into_iter().flatten().collect())
    }

    /// Returns the lanes in which a batch could not be made since the last call, each with the reason.
    pub fn take_refusals(&mut self) -> Vec<(usize, Refusal)> {
        std::mem::take(self.refusals.get_mut())
    }

    fn save(&self, batch: &CompleteBatch) -> Result<()> {
        let chunks = [0, 1].map(|file| self.chunks.get(&(batch.lane, file)).map_or(&[][..], Vec::as_slice));
        let mut builder = self.idle_builders.lock().pop().unwrap_or_default();
        let made = assemble(&self.tasks[batch.lane].files, batch, chunks, &mut builder);
        self.idle_builders.lock().push(builder);
        match made {
            Ok(made) if !self.node.is_missing(batch.lane, batch.ordinal) => {
                self.node.note_progress();
                return self.node.ensure_same(batch.lane, batch.ordinal, &made);
            }
            Ok(made) => return self.node.save(batch.lane, batch.ordinal, made),
            Err(refusal) => self.refusals.lock().push((batch.lane, refusal)),
        }
        Ok(())
    }
}
