//! Makes and saves a node's batches while it reads the slices of the next superstep.
//!
//! The slices come first, since each takes as long as several batches. The batches fill the time for which threads would wait: for the
//! team's slowest slice to be inflated, for the text before their own, and for the node's slowest slice to be parsed. A few are held
//! back for the time in which the team adds up the slices and exchanges their chunks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::OnceLock;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};
use thresh_reads::BatchBuilder;

use crate::batches::{NumberedChunk, Refusal, assemble, overlapping};
use crate::lane::CompleteBatch;
use crate::task::{Node, Task};

/// Chunks in ascending order, by the index of their lane and of their file within it.
pub(crate) type Chunks = BTreeMap<(usize, usize), Vec<NumberedChunk>>;

/// So many batches are held back for each thread but the one that takes the team's steps.
const HELD_BACK_PER_THREAD: usize = 2;

pub(crate) struct Saver<'a> {
    team: &'a Team,
    tasks: &'a [Task<'a>],
    node: &'a dyn Node,
    /// The batches that no thread has begun, each with the chunks of each file that hold its records.
    queued: Mutex<VecDeque<(CompleteBatch, [Vec<NumberedChunk>; 2])>>,
    /// The lanes and the ordinals of those, and of the ones that are being saved.
    unfinished: Mutex<BTreeSet<(usize, u64)>>,
    /// So many of the last in the queue may outlast the present superstep.
    held_back: usize,
    idle_builders: Mutex<Vec<BatchBuilder>>,
    refusals: Mutex<Vec<(usize, Refusal)>>,
}

impl<'a> Saver<'a> {
    pub fn new(team: &'a Team, tasks: &'a [Task], node: &'a dyn Node) -> Self {
        let (queued, unfinished, idle_builders, refusals) = Default::default();
        Self { team, tasks, node, queued, unfinished, held_back: 0, idle_builders, refusals }
    }

    /// Queues those of `batches` that this node owns.
    pub fn enqueue(&mut self, mut batches: Vec<CompleteBatch>, chunks: &Chunks) {
        batches.retain(|batch| batch.owner == self.team.rank());
        self.held_back = (batches.len() / 2).min(HELD_BACK_PER_THREAD * (self.team.threads() - 1));
        for batch in batches {
            let of_file = |file| chunks.get(&(batch.lane, file)).map_or(&[][..], |it| overlapping(it, &batch.records));
            let own = [0, 1].map(|file| of_file(file).to_vec());
            self.unfinished.get_mut().insert((batch.lane, batch.ordinal));
            self.queued.get_mut().push_back((batch, own));
        }
    }

    /// Whether any queued batch is only to be compared with one that the team holds.
    pub fn has_comparisons(&self) -> bool {
        self.unfinished.lock().iter().any(|&(lane, ordinal)| !self.node.is_missing(lane, ordinal))
    }

    /// Each lane that has any batches which are not saved yet, with the ordinal of the first.
    pub fn first_unfinished(&self) -> Vec<(usize, u64)> {
        let mut firsts = Vec::from_iter(self.unfinished.lock().iter().copied());
        firsts.dedup_by_key(|&mut (lane, _)| lane);
        firsts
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
        let work = items.into_iter().enumerate().map(Some).chain(self.queued.lock().iter().map(|_| None)).collect();
        self.team.map(work, |item| {
            let Some((index, item)) = item else { return outcome.get().map_or_else(|| self.save_next(), |_| Ok(())) };
            let (result, mut results) = (task(item)?, results.lock());
            results.insert(index, result);
            if results.len() == count {
                let stepped = step(std::mem::take(&mut *results).into_values().collect())?;
                outcome.get_or_init(|| stepped);
            }
            Ok(())
        })?;
        Ok(outcome.into_inner().expect("one item was the last"))
    }

    /// The same, but all batches that are not held back are saved before the step.
    pub fn map_save_and_step<I: Send, T: Send, R: Send + Sync>(
        &self,
        items: Vec<I>,
        task: impl Fn(I) -> Result<T> + Sync,
        step: impl Fn(Vec<T>) -> Result<R> + Sync,
    ) -> Result<R> {
        let due = self.queued.lock().len().saturating_sub(self.held_back);
        let work = items.into_iter().map(Some).chain((0..due).map(|_| None)).collect();
        let task = |item: Option<I>| item.map_or_else(|| self.save_next().map(|()| None), |it| task(it).map(Some));
        self.map_and_step(work, task, |results| step(results.into_iter().flatten().collect()))
    }

    /// Saves the queued batches.
    pub fn save_all(&self) -> Result<()> {
        let count = self.queued.lock().len();
        self.team.map(vec![(); count], |()| self.save_next()).map(drop)
    }

    /// Returns the lanes in which a batch could not be made since the last call, each with the reason.
    pub fn take_refusals(&self) -> Vec<(usize, Refusal)> {
        std::mem::take(&mut self.refusals.lock())
    }

    fn save_next(&self) -> Result<()> {
        let Some((batch, chunks)) = self.queued.lock().pop_front() else { return Ok(()) };
        self.save(&batch, chunks).inspect(|()| _ = self.unfinished.lock().remove(&(batch.lane, batch.ordinal)))
    }

    fn save(&self, batch: &CompleteBatch, chunks: [Vec<NumberedChunk>; 2]) -> Result<()> {
        let mut builder = self.idle_builders.lock().pop().unwrap_or_default();
        let made = assemble(&self.tasks[batch.lane].files, batch, chunks.each_ref().map(Vec::as_slice), &mut builder);
        drop(chunks);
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
