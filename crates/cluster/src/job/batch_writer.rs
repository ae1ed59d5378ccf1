//! Saves the batches that this member reads from files, and restores replicas that have been lost.
//!
//! Second replicas are sent in the background, so that reading goes on meanwhile. The bytes on their way are bounded.

use std::sync::Arc;

use thresh_exchange::{Interrupted, Result};
use thresh_reads::Batch;
use tokio::sync::Semaphore;

use super::context::EpochContext;
use crate::protocol::Durability;
use crate::source::{BatchId, BatchVersion};

const IN_FLIGHT_BYTES_PER_THREAD: usize = 3 << 20;
/// However small the batches are, no more than this many are on their way at once.
const MOST_IN_FLIGHT: usize = 64;

pub(super) struct BatchWriter<'a> {
    context: &'a EpochContext,
    /// It has a permit for each byte that may still be sent before an earlier batch has arrived.
    window: Arc<Semaphore>,
    window_bytes: usize,
}

impl<'a> BatchWriter<'a> {
    pub fn new(context: &'a EpochContext) -> Self {
        let window_bytes = (IN_FLIGHT_BYTES_PER_THREAD * context.team.threads()).min(context.config().send_budget);
        Self { context, window: Arc::new(Semaphore::new(window_bytes)), window_bytes }
    }

    /// Sends a second replica of batches that this member holds. A stream cannot be read again, so its are synced.
    pub fn restore(context: &'a EpochContext, versions: &[BatchVersion]) -> Result<()> {
        let (writer, sources) = (Self::new(context), context.node.sources());
        context.reporter.expect(versions.len());
        context.team.map(versions.to_vec(), |version| {
            let is_streamed = sources.iter().any(|source| source.id == version.id.source && source.is_stream());
            let durability = if is_streamed { Durability::Sync } else { Durability::Write };
            writer.replicate(version, context.node.store.get_version(version)?, durability)
        })?;
        writer.finish()
    }

    /// Writes the first replica here, and sends the second. Neither is synced yet.
    ///
    /// A supplier's own disk may be full or slow, so it only sends the batch. Its holder then makes the second replica.
    pub fn save(&self, id: BatchId, batch: Batch) -> Result<()> {
        let epoch = self.context.view.epoch;
        let version = BatchVersion { id, digest: batch.digest(), epoch, is_provisional: false };
        self.replicate(version, batch.clone(), Durability::Write)?;
        if self.context.view.only_supplies(self.context.config().node, self.context.members.len()) {
            return Ok(());
        }
        let is_in_time = self.context.node.store.put(epoch, version, true, &batch)?;
        is_in_time.then_some(()).ok_or(Interrupted::Dissolved)
    }

    fn replicate(&self, version: BatchVersion, batch: Batch, durability: Durability) -> Result<()> {
        let bytes = batch.bytes().len().clamp(self.window_bytes / MOST_IN_FLIGHT, self.window_bytes);
        let permits = self.context.team.wait(self.window.clone().acquire_many_owned(bytes as u32))?;
        let (replicator, interrupter) = (self.context.replicator.clone(), self.context.team.interrupter());
        self.context.team.spawn(async move {
            replicator.replicate(version, &batch, durability).await.unwrap_or_else(|it| interrupter.interrupt(it));
            drop(permits);
        });
        self.context.reporter.advance();
        Ok(())
    }

    /// Waits until every second replica has arrived.
    pub fn finish(self) -> Result<()> {
        drop(self.context.team.wait(self.window.acquire_many(self.window_bytes as u32))?);
        self.context.team.check()
    }
}
