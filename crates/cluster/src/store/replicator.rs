//! Chooses the members that hold this node's second replicas, and sends those replicas.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use thresh_exchange::Interrupted;
use thresh_reads::Batch;

use super::open_calls::OpenCalls;
use crate::config::Location;
use crate::protocol::{Durability, Request, Response};
use crate::rpc::RpcClient;
use crate::source::{BatchVersion, SourceId};

/// More partners share a lost node's work more widely, but make it likelier that two lost nodes share a batch.
const MOST_PARTNERS: usize = 16;

/// The partners of `rank`, which are the ranks that hold its second replicas.
///
/// They are in another rack if the team has one, or else on another host if it has one. They are chosen so that every
/// rank is the partner of about as many others.
pub(crate) fn partners(rank: usize, locations: &[Location]) -> Vec<usize> {
    let others = || (rank + 1..locations.len()).chain(0..rank);
    let distance = |other: usize| locations[rank].distance(&locations[other]);
    let farthest = others().map(distance).max();
    let far: Vec<usize> = others().filter(|&other| Some(distance(other)) == farthest).collect();
    // Ranks that are near each other have the same far ranks, so each of them starts at a different one.
    let among_near = (0..rank).filter(|&other| Some(distance(other)) != farthest).count();
    let count = far.len().min(MOST_PARTNERS);
    (0..count).map(|turn| far[(among_near + turn * far.len() / count) % far.len()]).collect()
}

/// Like [`partners`], but it passes over ranks that are unfit, unless no others are on another host.
pub(crate) fn fit_partners(rank: usize, locations: &[Location], is_unfit: impl Fn(usize) -> bool) -> Vec<usize> {
    let fit: Vec<usize> = (0..locations.len()).filter(|&other| other == rank || !is_unfit(other)).collect();
    let fit_locations: Vec<Location> = fit.iter().map(|&other| locations[other].clone()).collect();
    if fit.len() < 2 || Location::span_hosts(locations) && !Location::span_hosts(&fit_locations) {
        return partners(rank, locations);
    }
    partners(fit.partition_point(|&other| other < rank), &fit_locations).into_iter().map(|place| fit[place]).collect()
}

/// Counts whose turn it is among the partners. Each source has a counter of its own, so that it is spread evenly
/// however its batches alternate with those of other sources.
#[derive(Default)]
pub(crate) struct Turns(Mutex<BTreeMap<SourceId, usize>>);

impl Turns {
    fn take(&self, source: SourceId) -> usize {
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
    pub calls: OpenCalls,
}

impl Traffic {
    pub fn count_batch(&self) {
        self.batches.fetch_add(1, Relaxed);
    }

    /// How many batches it has received.
    pub fn batches(&self) -> u64 {
        self.batches.load(Relaxed)
    }

    /// The bytes of the batches that it has sent, and of the requests that it has received.
    pub fn bytes(&self) -> (u64, u64) {
        (self.calls.totals().iter().map(|&(.., bytes)| bytes).sum(), self.received.load(Relaxed))
    }
}

/// Sends the second replicas of one epoch.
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
    /// The ranks of this member's partners. There are none if it is alone.
    pub partners: Vec<usize>,
    /// Those that hold the second replicas of what clients send it.
    pub partners_for_clients: Vec<usize>,
    pub turns: Turns,
    pub traffic: Arc<Traffic>,
    /// How long a member that still answers pings may take over a call.
    pub disk_timeout: Duration,
    /// How long a member may take over a ping.
    pub link_timeout: Duration,
}

impl Replicator {
    /// Has the next partner store a replica.
    pub async fn replicate(
        &self,
        version: BatchVersion,
        batch: &Batch,
        durability: Durability,
    ) -> Result<(), Interrupted> {
        self.send(&self.partners, version, batch, durability).await
    }

    /// Has the next partner sync a replica of a batch that is to be acknowledged.
    pub async fn replicate_for_client(&self, version: BatchVersion, batch: &Batch) -> Result<(), Interrupted> {
        self.send(&self.partners_for_clients, version, batch, Durability::Sync).await
    }

    async fn send(
        &self,
        partners: &[usize],
        version: BatchVersion,
        batch: &Batch,
        durability: Durability,
    ) -> Result<(), Interrupted> {
        if partners.is_empty() {
            return Ok(());
        }
        let peer = partners[self.turns.take(version.id.source) % partners.len()];
        let request = Request::Replicate { epoch: self.epoch, version, batch: batch.bytes().clone(), durability };
        let _open = self.traffic.calls.open(self.members[peer]);
        let cause = match self.call(self.members[peer], &request).await {
            Ok(Response::Done) => {
                self.traffic.calls.count_taken(self.members[peer], batch.bytes().len());
                return Ok(());
            }
            Ok(Response::Later(cause)) => cause,
            Ok(other) => format!("an unexpected answer, {other:?}"),
            Err(error) => error.to_string(),
        };
        Err(Interrupted::Link { peer, cause })
    }

    /// Calls a member, and waits long if it is busy but not if it is out of reach. Pings tell the two apart. The team's
    /// own links cannot, since in a large team not every pair of members has one.
    pub async fn call(&self, node: usize, request: &Request) -> io::Result<Response> {
        let pings = async {
            loop {
                tokio::time::sleep(self.link_timeout / 4).await;
                self.prober.call_within(self.link_timeout, node, &Request::Ping).await?;
            }
        };
        let call = self.caller.call_within(self.disk_timeout, node, request);
        tokio::select! { biased; answer = call => answer, lost = pings => lost }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_unfit_rank_holds_no_replicas_unless_it_is_the_only_other_host() {
        let on = |hosts: &str| Vec::from_iter(hosts.chars().map(|host| Location { host: host.into(), rack: None }));
        assert_eq!([0, 1, 2].map(|rank| fit_partners(rank, &on("abc"), |it| it == 1)), [vec![2], vec![2, 0], vec![0]]);
        assert_eq!(fit_partners(0, &on("aab"), |it| it == 2), [2]);
        assert_eq!(fit_partners(0, &on("aaa"), |it| it < 2), [2]);
    }

    #[test]
    fn sources_that_alternate_each_go_to_every_partner() {
        let turns = Turns::default();
        let partners = [7, 9, 7, 9, 7, 9, 7, 9].map(|source| turns.take(source) % 4);
        assert_eq!(partners, [0, 1, 1, 2, 2, 3, 3, 0]);
    }

    #[test]
    fn copies_leave_the_rack_or_host_and_are_spread_evenly() {
        for (nodes, per_host, per_rack) in [(2, 2, 2), (8, 8, 8), (40, 1, 40), (60, 20, 60), (120, 2, 40)] {
            let at = |node: usize| Location {
                host: (node / per_host).to_string(),
                rack: Some((node / per_rack).to_string()),
            };
            let locations: Vec<_> = (0..nodes).map(at).collect();
            let farthest = locations[0].distance(&locations[nodes - 1]);
            let mut held = vec![0; nodes];
            for rank in 0..nodes {
                for partner in partners(rank, &locations) {
                    assert!(partner != rank && locations[rank].distance(&locations[partner]) == farthest);
                    held[partner] += 1;
                }
            }
            assert!(held.iter().all(|&count| count == held[0] && count > 0), "{held:?}");
        }
    }
}
