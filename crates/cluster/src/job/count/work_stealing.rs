//! Lets a member that has cut all its batches take over some of a slower one's, of which it holds the second copy.
//!
//! A scanner works through its backlog from the front. Helpers ask for single batches, from the back, and stop
//! asking a scanner at its first refusal. Each batch is granted to one member for good, so a request may be repeated.

use std::collections::BTreeMap;

use thresh_exchange::{Interrupted, Result};

use crate::job::context::EpochContext;
use crate::protocol::{Request, Response, ScatterId};
use crate::source::BatchId;

/// A batch with its number among all.
type Numbered = (usize, BatchId);

/// What this member could cut for others.
pub(super) struct Offers<'a> {
    context: &'a EpochContext,
    id: ScatterId,
    /// By the rank of each scanner that has not refused yet, in the order of numbers.
    queues: BTreeMap<usize, Vec<Numbered>>,
}

impl<'a> Offers<'a> {
    /// `held` gives each batch's scanner and number, in the order of numbers. The job has `batches` in all.
    pub fn new(
        context: &'a EpochContext,
        id: ScatterId,
        batches: usize,
        held: impl Iterator<Item = (usize, usize, BatchId)>,
    ) -> Self {
        let is_worthwhile =
            context.config().spec.work_stealing_from.is_some_and(|least| batches >= least * context.team.size());
        let mut queues = BTreeMap::<usize, Vec<_>>::new();
        for (scanner, number, batch) in held.filter(|_| is_worthwhile) {
            queues.entry(scanner).or_default().push((number, batch));
        }
        Self { context, id, queues }
    }

    /// Asks every scanner for one batch, and gives those that were granted. None are once there is no more to do.
    pub fn take(&mut self) -> Result<Vec<Numbered>> {
        let next_of = |(scanner, queue): (&usize, &mut Vec<_>)| Some((*scanner, queue.pop()?));
        let asked: Vec<(usize, Numbered)> = self.queues.iter_mut().filter_map(next_of).collect();
        let requests = asked.iter().map(|&(scanner, (batch, _))| self.ask(scanner, batch));
        let answers = self.context.team.wait(futures_util::future::try_join_all(requests))??;
        let mut granted = Vec::new();
        for ((scanner, batch), is_granted) in asked.into_iter().zip(answers) {
            if is_granted {
                granted.push(batch);
            } else {
                self.queues.remove(&scanner);
            }
        }
        Ok(granted)
    }

    /// With no answer, the batch may have been granted to no avail, so the scatter cannot be completed.
    async fn ask(&self, scanner: usize, batch: usize) -> Result<bool> {
        let (context, request) =
            (self.context, Request::Steal { scatter: self.id, batch, rank: self.context.team.rank() });
        match context.replicator.call(context.members[scanner], &request).await {
            Ok(answer) => Ok(matches!(answer, Response::Done)),
            Err(error) => Err(Interrupted::Link { peer: scanner, cause: error.to_string() }),
        }
    }
}
