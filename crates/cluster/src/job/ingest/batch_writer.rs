//! Saves the batches that this member reads from files, and restores replicas that have been lost.
//!
//! Second replicas are sent in the background, so that reading goes on meanwhile. The bytes on their way are bounded.

use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Interrupted, Result};
use thresh_reads::{Batch, Stamp};
use tokio::sync::Semaphore;

use super::reconcile::Lacking;
use super::slow_partners::SlowPartners;
use crate::control::progress::Reporter;
use crate::job::context::Member;
use crate::protocol::Durability;
use crate::source::{BatchId, BatchVersion};
use crate::store::Store;
use crate::store::placement::Placement;
use crate::store::replicator::Replicator;

const IN_FLIGHT_BYTES_PER_THREAD: usize = 3 << 20;
/// However small the batches are, no more than this many are on their way at once.
const MOST_IN_FLIGHT: usize = 64;

pub(super) struct BatchWriter<'a> {
    member: &'a Member,
    store: &'a Store,
    replicator: &'a Arc<Replicator>,
    reporter: &'a Reporter,
    /// It has a permit for each byte that may still be sent before an earlier batch has arrived.
    window: Arc<Semaphore>,
    window_bytes: usize,
    slow: Mutex<SlowPartners>,
}

impl<'a> BatchWriter<'a> {
    pub fn new(
        member: &'a Member,
        store: &'a Store,
        replicator: &'a Arc<Replicator>,
        reporter: &'a Reporter,
        send_budget: usize,
    ) -> Self {
        let window_bytes = (IN_FLIGHT_BYTES_PER_THREAD * member.team.threads()).min(send_budget);
        let window = Arc::new(Semaphore::new(window_bytes));
        Self { member, store, replicator, reporter, window, window_bytes, slow: Mutex::default() }
    }

    /// Sends further replicas of batches that this member holds. A stream cannot be read again, so its batches are synced.
    pub fn restore(self, lacking: Vec<Lacking>) -> Result<()> {
        self.reporter.expect(lacking.len());
        self.member.team.map(lacking, |Lacking { version, targets, is_streamed, .. }| {
            let durability = if is_streamed { Durability::Sync } else { Durability::Write };
            self.replicate(targets, version, self.store.get_version(version)?, durability)
        })?;
        self.finish()
    }

    /// Writes the first replica here, and sends the others. None is synced yet.
    ///
    /// A supplier's own disk may be full or slow, so it only sends the batch. A holder then makes the last replica.
    pub fn save(&self, placement: &Placement, id: BatchId, origin: Stamp, batch: Batch) -> Result<()> {
        let epoch = self.member.view.epoch;
        let version = BatchVersion { id, digest: batch.digest(), epoch, origin };
        let targets = self.next_targets(placement, id);
        self.replicate(targets, version, batch.clone(), Durability::Write)?;
        if self.member.view.only_supplies(self.member.node(), self.member.nodes.len()) {
            return Ok(());
        }
        let is_in_time = self.store.put(epoch, version, true, &batch)?;
        is_in_time.then_some(()).ok_or(Interrupted::Dissolved)
    }

    fn next_targets(&self, placement: &Placement, id: BatchId) -> Vec<usize> {
        let Self { member, replicator, .. } = self;
        let next = || placement.first_targets(member.copies, replicator.turns.take(id.source));
        let is_behind = |rank: usize| replicator.traffic.calls.is_behind(replicator.members[rank]);
        let loses_turn =
            |&rank: &usize| !member.shares_host_with(rank) && self.slow.lock().loses_turn(rank, is_behind(rank));
        let targets = next();
        if placement.has_spare_partner() && targets.first().is_some_and(loses_turn) { next() } else { targets }
    }

    fn replicate(
        &self,
        targets: Vec<usize>,
        version: BatchVersion,
        batch: Batch,
        durability: Durability,
    ) -> Result<()> {
        let bytes = (targets.len() * batch.bytes().len()).clamp(self.window_bytes / MOST_IN_FLIGHT, self.window_bytes);
        let permits = self.member.team.wait(self.window.clone().acquire_many_owned(bytes as u32))?;
        let (replicator, interrupter) = (self.replicator.clone(), self.member.team.interrupter());
        self.member.team.spawn(async move {
            replicator
                .replicate(&targets, version, &batch, durability)
                .await
                .unwrap_or_else(|it| interrupter.interrupt(it));
            drop(permits);
        });
        self.reporter.advance();
        Ok(())
    }

    /// Waits until every second replica has arrived.
    pub fn finish(self) -> Result<()> {
        drop(self.member.team.wait(self.window.acquire_many(self.window_bytes as u32))?);
        self.member.team.check()
    }
}
