//! How the program saves batches: second copies travel in the background, within a bound.

use std::sync::Arc;

use thresh_exchange::{Interrupted, Result};
use thresh_reads::Batch;
use tokio::sync::Semaphore;

use super::context::EpochContext;
use crate::protocol::Durability;
use crate::source::BatchId;
use crate::store::Stamp;

const BYTES_PER_THREAD: usize = 3 << 20;
/// Small batches are bounded in number as well.
const MOST_IN_FLIGHT: usize = 64;

/// Second copies on their way from this member.
pub(super) struct BatchWriter<'a> {
    context: &'a EpochContext,
    room: Arc<Semaphore>,
    bytes: usize,
}

impl<'a> BatchWriter<'a> {
    pub fn new(context: &'a EpochContext) -> Self {
        let bytes = (BYTES_PER_THREAD * context.team.threads()).min(context.config().send_budget);
        Self { context, room: Arc::new(Semaphore::new(bytes)), bytes }
    }

    /// Makes a second copy of batches that this member holds. Those that cannot be made again are synced at once.
    pub fn restore(context: &'a EpochContext, batches: &[BatchId]) -> Result<()> {
        let (copies, sources) = (Self::new(context), context.node.sources());
        context.reporter.expect(batches.len());
        context.team.map(batches.to_vec(), |id| {
            let is_irreplaceable = sources.iter().any(|source| source.id == id.source && source.is_stream());
            copies.send(
                id,
                context.node.store.get(id)?,
                if is_irreplaceable { Durability::Sync } else { Durability::Write },
            )
        })?;
        copies.finish()
    }

    /// Writes the first copy here, and sends the second.
    pub fn save(&self, id: BatchId, batch: Batch) -> Result<()> {
        self.send(id, batch.clone(), Durability::Write)?;
        let is_in_time =
            self.context.node.store.put(Stamp { id, epoch: self.context.view.epoch, first: true }, &batch)?;
        is_in_time.then_some(()).ok_or(Interrupted::Dissolved)
    }

    fn send(&self, id: BatchId, batch: Batch, durability: Durability) -> Result<()> {
        let bytes = batch.bytes().len().clamp(self.bytes / MOST_IN_FLIGHT, self.bytes);
        let claim = self.context.team.wait(self.room.clone().acquire_many_owned(bytes as u32))?;
        let (replicator, interrupter) = (self.context.replicator.clone(), self.context.team.interrupter());
        self.context.team.spawn(async move {
            replicator.copy(id, &batch, durability).await.unwrap_or_else(|cause| interrupter.interrupt(cause));
            drop(claim);
        });
        self.context.reporter.advance();
        Ok(())
    }

    /// Waits until all have arrived.
    pub fn finish(self) -> Result<()> {
        drop(self.context.team.wait(self.room.acquire_many(self.bytes as u32))?);
        self.context.team.check()
    }
}
