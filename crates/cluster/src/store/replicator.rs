//! Chooses the members that get a node's second copies and pledges, and sends those.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use futures_util::future::try_join_all;
use parking_lot::Mutex;
use thresh_exchange::Interrupted;
use thresh_reads::Batch;

use super::witnesses::Seating;
use crate::config::Location;
use crate::protocol::{Durability, Request, Response};
use crate::rpc::RpcClient;
use crate::source::{BatchId, Pledge, SourceId};

/// More partners share a lost node's work more widely, but make it likelier that two lost nodes share a batch.
const MOST_PARTNERS: usize = 16;

/// The ranks that hold second copies for `rank`: as far from it as any are, and chosen so that all hold about as many.
pub(crate) fn partners(rank: usize, locations: &[Location]) -> Vec<usize> {
    let others = || (rank + 1..locations.len()).chain(0..rank);
    let distance = |other: usize| locations[rank].distance(&locations[other]);
    let farthest = others().map(distance).max();
    let far: Vec<usize> = others().filter(|&other| Some(distance(other)) == farthest).collect();
    // Ranks that are near each other have the same far ones, so each begins at another of those.
    let among_near = (0..rank).filter(|&other| Some(distance(other)) != farthest).count();
    let count = far.len().min(MOST_PARTNERS);
    (0..count).map(|turn| far[(among_near + turn * far.len() / count) % far.len()]).collect()
}

/// Each source goes round the partners by itself, so it is spread evenly however its batches alternate with others.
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

/// Sends the second copies of one epoch, over connections of its own.
///
/// Beats and the council must not queue behind batches. Nor may a connection outlast its epoch: an idle one to a host
/// that has lost power looks sound, and its failure would be held against that host's next process.
pub(crate) struct Replicator {
    pub caller: RpcClient,
    /// Pings members, over connections on which nothing waits for a disk.
    pub prober: RpcClient,
    pub epoch: u64,
    pub rank: usize,
    /// The node number of each rank.
    pub members: Vec<usize>,
    pub seating: Seating,
    /// Their ranks. Empty if the job has one node.
    pub partners: Vec<usize>,
    pub turns: Turns,
    /// How long a member that answers pings may take over a call.
    pub limit: Duration,
    /// How long it may take over a ping, which is as long as a link may be silent.
    pub patience: Duration,
}

impl Replicator {
    /// Has the next partner take a batch. One that is pledged gets enough witnesses, of which this member must be one.
    pub async fn copy(&self, id: BatchId, batch: &Batch, durability: Durability) -> Result<(), Interrupted> {
        if self.partners.is_empty() {
            return Ok(());
        }
        let partner = self.partners[self.turns.take(id.source) % self.partners.len()];
        let mut requests =
            vec![(partner, Request::Copy { epoch: self.epoch, id, batch: batch.bytes().clone(), durability })];
        if durability == Durability::Pledge {
            // The further witnesses depend only on the partner, which bounds the number of connections.
            let witnesses = self.seating.further_witnesses(&[self.rank, partner], self.rank + partner);
            requests.extend(witnesses.into_iter().map(|it| (it, Request::Witness(Pledge::of(id, self.epoch, batch)))));
        }
        try_join_all(requests.iter().map(|(peer, request)| self.demand(*peer, request))).await.map(drop)
    }

    async fn demand(&self, peer: usize, request: &Request) -> Result<(), Interrupted> {
        let cause = match self.call(self.members[peer], request).await {
            Ok(Response::Done) => return Ok(()),
            Ok(Response::Later(cause)) => cause,
            Ok(other) => format!("an unexpected answer, {other:?}"),
            Err(error) => error.to_string(),
        };
        Err(Interrupted::Link { peer, cause })
    }

    /// Waits long for a busy member, but not for one that is out of reach. It finds that out by pinging, since in a
    /// large team this member may have no link to that one.
    pub async fn call(&self, node: usize, request: &Request) -> io::Result<Response> {
        let probes = async {
            loop {
                tokio::time::sleep(self.patience / 4).await;
                self.prober.call_within(self.patience, node, &Request::Ping).await?;
            }
        };
        tokio::select! { biased; answer = self.caller.call_within(self.limit, node, request) => answer, lost = probes => lost }
    }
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
