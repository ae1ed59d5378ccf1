//! How the program saves batches: second copies travel in the background, within a bound.

use std::sync::Arc;

use thresh_exchange::{Interrupted, Result};
use thresh_reads::Batch;
use tokio::sync::Semaphore;

use super::crew::Crew;
use crate::protocol::Care;
use crate::source::BatchId;
use crate::store::Stamp;

const BYTES_PER_THREAD: usize = 3 << 20;
/// Small batches are bounded in number as well.
const MOST_IN_FLIGHT: usize = 64;

/// Second copies on their way from this member.
pub(super) struct Copies<'a> {
    crew: &'a Crew,
    room: Arc<Semaphore>,
    bytes: usize,
}

impl<'a> Copies<'a> {
    pub fn new(crew: &'a Crew) -> Self {
        let bytes = (BYTES_PER_THREAD * crew.team.threads()).min(crew.config().send_budget);
        Self { crew, room: Arc::new(Semaphore::new(bytes)), bytes }
    }

    /// Makes a second copy of batches that this member holds. Those that cannot be made again are synced at once.
    pub fn restore(crew: &'a Crew, batches: &[BatchId]) -> Result<()> {
        let (copies, sources) = (Self::new(crew), crew.station.sources());
        crew.reporter.expect(batches.len());
        crew.team.map(batches.to_vec(), |id| {
            let is_irreplaceable = sources.iter().any(|source| source.id == id.source && source.is_stream());
            copies.send(id, crew.station.store.get(id)?, if is_irreplaceable { Care::Sync } else { Care::Write })
        })?;
        copies.finish()
    }

    /// Writes the first copy here, and sends the second.
    pub fn save(&self, id: BatchId, batch: Batch) -> Result<()> {
        self.send(id, batch.clone(), Care::Write)?;
        let is_in_time =
            self.crew.station.store.put(Stamp { id, epoch: self.crew.roster.epoch, first: true }, &batch)?;
        is_in_time.then_some(()).ok_or(Interrupted::Dissolved)
    }

    fn send(&self, id: BatchId, batch: Batch, care: Care) -> Result<()> {
        let bytes = batch.bytes().len().clamp(self.bytes / MOST_IN_FLIGHT, self.bytes);
        let claim = self.crew.team.wait(self.room.clone().acquire_many_owned(bytes as u32))?;
        let (copier, interrupter) = (self.crew.copier.clone(), self.crew.team.interrupter());
        self.crew.team.spawn(async move {
            copier.copy(id, &batch, care).await.unwrap_or_else(|cause| interrupter.interrupt(cause));
            drop(claim);
        });
        self.crew.reporter.advance();
        Ok(())
    }

    /// Waits until all have arrived.
    pub fn finish(self) -> Result<()> {
        drop(self.crew.team.wait(self.room.acquire_many(self.bytes as u32))?);
        self.crew.team.check()
    }
}
