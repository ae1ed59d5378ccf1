//! Sends replicas to other members.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use thresh_exchange::Interrupted;
use thresh_reads::Batch;
use tokio::time::timeout;

use super::open_calls::OpenCalls;
use super::placement::Placement;
use crate::protocol::{Durability, Request, Response};
use crate::rpc::{RpcClient, late};
use crate::source::{BatchVersion, SourceId};

/// Counts whose turn it is among the partners. Each source has a counter of its own, so that it is spread evenly
/// however its batches alternate with those of other sources.
#[derive(Default)]
pub(crate) struct Turns(Mutex<BTreeMap<SourceId, usize>>);

impl Turns {
    pub fn take(&self, source: SourceId) -> usize {
        let mut turns = self.0.lock();
        // Sources begin at different turns, so that many with one batch each do not all go to the first partner.
        let first = turns.len();
        *turns.entry(source).and_modify(|turn| *turn += 1).or_insert(first)
    }
}

/// What a node has sent and received in calls, and the time for which members have owed it acknowledgements.
#[derive(Default)]
pub(crate) struct Traffic {
    /// The bytes of all requests to it.
    pub received: AtomicU64,
    batches: AtomicU64,
    copied: AtomicU64,
    pub calls: OpenCalls,
}

impl Traffic {
    pub fn count_batch(&self) {
        self.batches.fetch_add(1, Relaxed);
    }

    /// Counts the bytes of some other copy that it has sent.
    pub fn count_copied(&self, bytes: usize) {
        self.copied.fetch_add(bytes as u64, Relaxed);
    }

    /// How many batches it has received.
    pub fn batches(&self) -> u64 {
        self.batches.load(Relaxed)
    }

    /// The bytes of the batches and other copies that it has sent, and of the requests that it has received.
    pub fn bytes(&self) -> (u64, u64) {
        let batches: u64 = self.calls.totals().iter().map(|&(.., bytes)| bytes).sum();
        (batches + self.copied.load(Relaxed), self.received.load(Relaxed))
    }
}

/// How many copies of up to so many `bytes` are restored at once. That leaves the job most of the network and all of its memory.
pub(crate) fn at_once_in_background(bytes: u64) -> usize {
    const IN_FLIGHT_BYTES: u64 = 2 << 20;
    const MOST_IN_FLIGHT: u64 = 64;
    (IN_FLIGHT_BYTES / bytes.max(1)).clamp(1, MOST_IN_FLIGHT) as usize
}

/// Sends the further replicas of one epoch.
///
/// It has connections of its own, so that heartbeats never queue behind batches. They end with the epoch, because an
/// idle connection to a host that has lost power looks sound, and its failure would be blamed on the next process there.
pub(crate) struct Replicator {
    pub caller: RpcClient,
    /// Pings members, over connections on which nothing waits for a disk.
    pub prober: RpcClient,
    pub epoch: u64,
    /// The node number of each rank.
    pub members: Vec<usize>,
    /// Where the replicas of what clients send it go, and how many there are to be.
    pub placement_for_clients: Placement,
    pub copies: usize,
    pub turns: Turns,
    pub traffic: Arc<Traffic>,
    /// How long a member that still answers pings may take over a call.
    pub disk_timeout: Duration,
    /// How long a member may take over a ping.
    pub link_timeout: Duration,
}

impl Replicator {
    /// Has each of these ranks store a replica.
    pub async fn replicate(
        &self,
        targets: &[usize],
        version: BatchVersion,
        batch: &Batch,
        durability: Durability,
    ) -> Result<(), Interrupted> {
        let send = |peer: usize| async move {
            let _open = self.traffic.calls.open(self.members[peer]);
            self.send(peer, version, batch, durability).await
        };
        try_join_all(targets.iter().copied().map(send)).await.map(drop)
    }

    /// The same for replicas that the job does not wait for, so that no member is blamed for the time that they take.
    pub async fn replicate_in_background(
        &self,
        targets: &[usize],
        version: BatchVersion,
        batch: &Batch,
    ) -> Result<(), Interrupted> {
        let send = |peer| self.send(peer, version, batch, Durability::Write);
        try_join_all(targets.iter().copied().map(send)).await.map(drop)
    }

    /// Has the next partners sync the replicas of a batch that is to be acknowledged.
    pub async fn replicate_for_client(&self, version: BatchVersion, batch: &Batch) -> Result<(), Interrupted> {
        let targets = self.placement_for_clients.first_targets(self.copies, self.turns.take(version.id.source));
        self.replicate(&targets, version, batch, Durability::Sync).await
    }

    async fn send(
        &self,
        peer: usize,
        version: BatchVersion,
        batch: &Batch,
        durability: Durability,
    ) -> Result<(), Interrupted> {
        let request = Request::Replicate { epoch: self.epoch, version, batch: batch.bytes().clone(), durability };
        ensure_done(peer, self.call(self.members[peer], &request).await)?;
        self.traffic.calls.count_taken(self.members[peer], batch.bytes().len());
        Ok(())
    }

    /// Has each of these ranks sync what it has been sent, however long that takes.
    pub async fn sync(&self, targets: BTreeSet<usize>) -> Result<(), Interrupted> {
        let request = &Request::Sync { epoch: Some(self.epoch) };
        let sync = |peer| async move { ensure_done(peer, self.call_without_limit(self.members[peer], request).await) };
        try_join_all(targets.into_iter().map(sync)).await.map(drop)
    }

    /// Calls a member, and waits long if it is busy but not if it is out of reach. Pings tell the two apart. The team's
    /// own links cannot, since in a large team not every pair of members has one.
    pub async fn call(&self, node: usize, request: &Request) -> io::Result<Response> {
        timeout(self.disk_timeout, self.call_without_limit(node, request)).await.map_err(|_| late(self.disk_timeout))?
    }

    async fn call_without_limit(&self, node: usize, request: &Request) -> io::Result<Response> {
        self.caller.call_persistently((&self.prober, self.link_timeout), node, request).await
    }
}

fn ensure_done(peer: usize, answer: io::Result<Response>) -> Result<(), Interrupted> {
    let cause = match answer {
        Ok(Response::Done) => return Ok(()),
        Ok(Response::Later(cause)) => cause,
        Ok(other) => format!("an unexpected answer, {other:?}"),
        Err(error) => error.to_string(),
    };
    Err(Interrupted::Link { peer, cause })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sources_that_alternate_each_go_to_every_partner() {
        let turns = Turns::default();
        let partners = [7, 9, 7, 9, 7, 9, 7, 9].map(|source| turns.take(source) % 4);
        assert_eq!(partners, [0, 1, 1, 2, 2, 3, 3, 0]);
    }
}
