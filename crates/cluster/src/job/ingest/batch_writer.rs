//! Saves the batches that this member reads from files, and restores replicas that have been lost.
//!
//! Second replicas are sent in the background, so that reading goes on meanwhile. The bytes on their way are bounded. Further
//! batches wait in a queue, and get their partner only when their turn comes. So a partner that stalls does not stop the reading.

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
/// The queue holds at most so many windows, which a reader fills in about a second.
const QUEUE_WINDOWS: usize = 16;

pub(super) struct BatchWriter<'a> {
    member: &'a Member,
    store: &'a Store,
    reporter: &'a Reporter,
    sender: Arc<Sender>,
    /// It has a permit for each byte that may still be queued or sent before an earlier batch has arrived.
    queue: Arc<Semaphore>,
    queue_bytes: usize,
}

/// What the tasks share that send the replicas.
struct Sender {
    replicator: Arc<Replicator>,
    /// It has a permit for each byte that may still be sent.
    window: Semaphore,
    window_bytes: usize,
    /// By rank.
    is_on_own_host: Vec<bool>,
    slow: Mutex<SlowPartners>,
}

impl<'a> BatchWriter<'a> {
    pub fn new(
        member: &'a Member,
        store: &'a Store,
        replicator: &Arc<Replicator>,
        reporter: &'a Reporter,
        send_budget: usize,
    ) -> Self {
        let window_bytes = (IN_FLIGHT_BYTES_PER_THREAD * member.team.threads()).min(send_budget);
        let sender = Arc::new(Sender {
            replicator: replicator.clone(),
            window: Semaphore::new(window_bytes),
            window_bytes,
            is_on_own_host: (0..member.team.size()).map(|rank| member.shares_host_with(rank)).collect(),
            slow: Mutex::default(),
        });
        Self {
            member,
            store,
            reporter,
            sender,
            queue: Arc::new(Semaphore::new(window_bytes)),
            queue_bytes: window_bytes,
        }
    }

    /// Lets batches wait in up to so many bytes of memory.
    pub fn with_queue(mut self, spare_bytes: u64) -> Self {
        let bytes = (spare_bytes as usize).min(QUEUE_WINDOWS * self.sender.window_bytes);
        self.queue.add_permits(bytes);
        self.queue_bytes += bytes;
        self
    }

    /// Sends further replicas of batches that this member holds. A stream cannot be read again, so its batches are synced.
    pub fn restore(self, lacking: Vec<Lacking>) -> Result<()> {
        self.reporter.expect(lacking.len());
        self.member.team.map(lacking, |Lacking { version, targets, is_streamed, .. }| {
            let durability = if is_streamed { Durability::Sync } else { Durability::Write };
            self.replicate(
                (targets.len(), move |_: &Sender| targets),
                version,
                self.store.get_version(version)?,
                durability,
            )
        })?;
        self.finish()
    }

    /// Writes the first replica here, and sends the others. None is synced yet.
    ///
    /// A supplier's own disk may be full or slow, so it only sends the batch. A holder then makes the last replica.
    pub fn save(&self, placement: &Arc<Placement>, id: BatchId, origin: Stamp, batch: Batch) -> Result<BatchVersion> {
        let (epoch, copies, placement) = (self.member.view.epoch, self.member.copies, placement.clone());
        let version = BatchVersion { id, digest: batch.digest(), epoch, origin };
        let targets = move |sender: &Sender| sender.next_targets(&placement, id);
        self.replicate((copies - 1, targets), version, batch.clone(), Durability::Write)?;
        if self.member.view.only_supplies(self.member.node(), self.member.nodes.len()) {
            return Ok(version);
        }
        let is_in_time = self.store.put(epoch, version, true, &batch)?;
        is_in_time.then_some(version).ok_or(Interrupted::Dissolved)
    }

    /// Sends a batch to at most so many targets, which are chosen once the window has room.
    fn replicate(
        &self,
        (count, choose): (usize, impl FnOnce(&Sender) -> Vec<usize> + Send + 'static),
        version: BatchVersion,
        batch: Batch,
        durability: Durability,
    ) -> Result<()> {
        let (team, sender) = (self.member.team.clone(), self.sender.clone());
        let bytes =
            (count * batch.bytes().len()).clamp(sender.window_bytes / MOST_IN_FLIGHT, sender.window_bytes) as u32;
        let queued = team.wait(self.queue.clone().acquire_many_owned(bytes))?;
        self.member.team.spawn(async move {
            let _permits = tokio::select! {
                biased;
                permits = sender.window.acquire_many(bytes) => (queued, permits),
                _ = team.interruption() => return,
            };
            let interrupter = team.interrupter();
            drop(team);
            let targets = choose(&sender);
            let sent = sender.replicator.replicate(&targets, version, &batch, durability).await;
            sent.unwrap_or_else(|it| interrupter.interrupt(it));
        });
        self.reporter.advance();
        Ok(())
    }

    /// Waits until every second replica has arrived.
    pub fn finish(&self) -> Result<()> {
        drop(self.member.team.wait(self.queue.acquire_many(self.queue_bytes as u32))?);
        self.member.team.check()
    }
}

impl Sender {
    fn next_targets(&self, placement: &Placement, id: BatchId) -> Vec<usize> {
        let replicator = &self.replicator;
        let next = || placement.first_targets(replicator.copies, replicator.turns.take(id.source));
        let is_behind = |rank: usize| replicator.traffic.calls.is_behind(replicator.members[rank]);
        let loses_turn =
            |&rank: &usize| !self.is_on_own_host[rank] && self.slow.lock().loses_turn(rank, is_behind(rank));
        let targets = next();
        if placement.has_partner_in_reserve() && targets.first().is_some_and(loses_turn) { next() } else { targets }
    }
}
