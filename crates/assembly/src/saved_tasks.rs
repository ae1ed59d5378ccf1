//! Saves the results of a stage's tasks while hosts keep being lost, so that each team leaves less to do than the one before.
//!
//! What survivors keep in memory is not enough then. The share of a lost node may take a pass over all reads to make again, and
//! a team that lasts no longer than that gets nowhere. So a team [under churn](crate::Tuning::is_under_churn) saves each result that
//! it has. See `journal/steady-churn.md`.
//!
//! A *task* has a number that is the same in every team, such as that of a batch or a shard. Its result is one or more *pieces*.
//! Each call of [`SavedTasks::save`] adds one supplement, which has all pieces of some tasks.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use thresh_exchange::Result;
use thresh_shuffle::{BucketLayout, Record, Word, all_to_all};

use crate::checkpoint::{Checkpoint, Portions, Role, Slot, digest};
use crate::context::Context;

/// Pieces that are being restored wait in at most so many buckets on each node.
const MOST_BUCKETS: usize = 64;

/// The results that a team holds of one kind of task. The whole team must call each method that can fail.
pub struct SavedTasks<'a> {
    context: &'a Context<'a>,
    key: u64,
    /// Each supplement, with the task of each of its portions.
    supplements: Vec<(Checkpoint, Vec<usize>)>,
    /// The first supplement that has each task.
    places: BTreeMap<usize, usize>,
    /// Whether [`Self::save`] does anything. At first this says whether the team is under churn.
    pub takes_more: bool,
}

impl<'a> SavedTasks<'a> {
    /// The `key` must stand for all that the results depend on. This takes no step if nothing has been saved under it.
    pub fn find(context: &'a Context<'a>, key: u64) -> Result<Self> {
        let takes_more = context.tuning.is_under_churn;
        let mut saved = Self { context, key, supplements: Vec::new(), places: BTreeMap::new(), takes_more };
        while let Some(found) = saved.next_slot().find()? {
            saved.add(found);
        }
        Ok(saved)
    }

    /// Whether the result of a task is saved.
    pub fn has(&self, task: usize) -> bool {
        self.places.contains_key(&task)
    }

    /// What was noted with the first tasks, if any are saved.
    pub fn note<T: DeserializeOwned>(&self) -> Option<T> {
        self.supplements.first().map(|(first, _)| first.summary::<(Vec<usize>, T)>().1)
    }

    /// Saves some pieces of this node, if it [takes more](Self::takes_more). `tasks` has the task of each, and no other node may name those.
    /// All nodes give the same `note`.
    pub fn save(
        &mut self,
        note: &impl Serialize,
        tasks: Vec<usize>,
        piece: impl Fn(usize) -> Result<Vec<Word>> + Sync,
    ) -> Result<()> {
        if self.takes_more { self.save_gathered(note, &self.context.team.all_gather(tasks)?, piece) } else { Ok(()) }
    }

    /// Does that in any case, given the tasks of each rank.
    pub(crate) fn save_gathered(
        &mut self,
        note: &impl Serialize,
        tasks: &[Vec<usize>],
        piece: impl Fn(usize) -> Result<Vec<Word>> + Sync,
    ) -> Result<()> {
        let (own, all) =
            (Portions::in_a_row(self.context.team, &Vec::from_iter(tasks.iter().map(Vec::len))), tasks.concat());
        if !all.is_empty() {
            self.add(self.next_slot().save_portions(&(all, note), own, |index| Ok(piece(index)?.into_flattened()))?);
        }
        Ok(())
    }

    /// Brings this node the pieces of the saved tasks that it wants, which no other node may want. `take` gets them in no
    /// particular order, each with the position of its task among the `wanted`.
    pub fn restore(&self, wanted: &[usize], take: impl Fn(usize, &[Word]) -> Result<()> + Sync) -> Result<()> {
        if self.supplements.is_empty() {
            return Ok(());
        }
        let team = self.context.team;
        let (layout, mut takers) = (BucketLayout::with_buckets(team, MOST_BUCKETS), BTreeMap::new());
        for (rank, tasks) in team.all_gather(wanted.to_vec())?.into_iter().enumerate() {
            takers.extend(tasks.into_iter().enumerate().map(|(at, task)| (task, (rank, at))));
        }
        let mut portions = Vec::new();
        for (place, (supplement, tasks)) in self.supplements.iter().enumerate() {
            let own = supplement.share.iter().filter(|&&portion| self.places[&tasks[portion]] == place);
            portions.extend(own.filter_map(|&portion| Some((supplement, portion, *takers.get(&tasks[portion])?))));
        }
        let (_, inbox) = all_to_all(team, layout, portions, |(supplement, portion, (rank, at)), outbox| {
            let piece = (supplement.read)(portion)?;
            outbox.send(layout.bucket_id(rank, at % MOST_BUCKETS), &(at as u64, piece.as_chunks().0))
        })?;
        let take_all =
            |words: &[Word]| <(u64, _)>::read_all(words).try_for_each(|(at, piece)| take(at as usize, piece));
        team.map(inbox.non_empty(), |bucket| inbox.buckets().drain(bucket, take_all)).map(drop)
    }

    fn next_slot(&self) -> Slot<'a> {
        let key = digest(&(self.key, "tasks", self.supplements.len()));
        Slot { checkpoints: self.context.checkpoints, key, role: Role::Supplement }
    }

    fn add(&mut self, supplement: Checkpoint) {
        let tasks: Vec<usize> = supplement.summary();
        tasks.iter().for_each(|&task| _ = self.places.entry(task).or_insert(self.supplements.len()));
        self.supplements.push((supplement, tasks));
    }
}
