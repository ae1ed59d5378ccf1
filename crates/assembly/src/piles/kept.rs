//! What a node keeps until the piles are gathered, even if its team changes: the marks of its batches, and the lists of its buckets.
//!
//! Both depend only on the reads and on the number of buckets. So a new team takes over that number, and sends lists only to the
//! buckets that no member has. Neither is kept if memory is short, since finding marks again costs less than spilling them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::Result;
use thresh_pool::Cache;
use thresh_shuffle::Inbox;

use super::marks::Marks;
use crate::context::Context;

/// The marks are kept if they take at most one part in so many of the pool. The table will need twice as much as they do.
const POOL_DIVISOR: u64 = 4;

#[derive(Default)]
pub(crate) struct KeptMarks {
    /// The digest of the reads.
    digest: u64,
    /// The number of buckets in the whole team.
    pub(super) buckets: usize,
    /// By the number of the batch.
    batches: Mutex<BTreeMap<usize, Arc<Cache<Marks>>>>,
    /// By the number of the bucket: an inbox, and the position in it that has the lists of all batches.
    pub(super) lists: Mutex<BTreeMap<usize, (Arc<Inbox>, usize)>>,
}

impl KeptMarks {
    /// Drops all that is of other reads, or of another number of buckets.
    pub(super) fn use_for(&mut self, context: &Context, buckets: usize) {
        if (self.digest, self.buckets) != (context.reads.digest, buckets) {
            *self = Self { digest: context.reads.digest, buckets, ..Self::default() };
        }
    }

    /// Agrees on the number of buckets, which is `usual` unless a member has begun with another, and on one keeper for each.
    /// Gives those that no member has. The whole team must call this.
    pub(super) fn agree(&mut self, context: &Context, usual: usize) -> Result<Vec<usize>> {
        let (team, mut inventory) = (context.team, BTreeMap::<usize, BTreeMap<usize, usize>>::new());
        if context.tuning.follows_another_team {
            if self.digest == context.reads.digest && self.buckets > 0 {
                inventory.insert(self.buckets, self.lists.get_mut().keys().map(|&it| (it, team.rank())).collect());
            }
            inventory = team.all_reduce(inventory, |mut all, more| {
                more.into_iter().for_each(|(buckets, keepers)| all.entry(buckets).or_default().extend(keepers));
                all
            })?;
        }
        let (buckets, keepers) = inventory.into_iter().max_by_key(|it| it.1.len()).unwrap_or((usual, BTreeMap::new()));
        self.use_for(context, buckets);
        self.lists.get_mut().retain(|bucket, _| keepers.get(bucket) == Some(&team.rank()));
        if !keepers.is_empty() && team.rank() == 0 {
            tracing::info!(
                "{}% of the words that show thin stretches have been gathered already",
                100 * keepers.len() / buckets
            );
        }
        Ok((0..buckets).filter(|bucket| !keepers.contains_key(bucket)).collect())
    }

    /// Keeps a copy of a batch's marks, if there is room.
    pub(super) fn offer(&self, Context { team, reads, .. }: &Context, batch: usize, marks: &Marks) {
        let (pool, own) = (team.pool(), super::expected_marks(reads) / reads.batches as u64 * reads.share.len() as u64);
        if Marks::kept_bytes(own as usize, 0) as u64 <= pool.limit() / POOL_DIVISOR && !pool.is_short() {
            let cache = Cache::default();
            cache.offer(Marks::kept_bytes(marks.middles.len(), self.buckets), marks.to_kept(), pool);
            self.batches.lock().insert(batch, Arc::new(cache));
        }
    }

    /// The marks of a batch. It is empty unless they are kept.
    pub(super) fn of(&self, batch: usize) -> Arc<Cache<Marks>> {
        self.batches.lock().get(&batch).cloned().unwrap_or_default()
    }
}
