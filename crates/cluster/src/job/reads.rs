//! Gives the assembly's stages the saved batches, and lets fast nodes take over batches from slow ones.
//!
//! Each batch is in the share of one node, and a second node holds a replica of it. In a pass over the reads, a node
//! works through its own share from the front. When it has finished, it asks other nodes for batches of which it holds
//! the replica, one at a time and from the back, and stops asking a node at its first refusal. A batch is granted to one
//! node for the whole pass, so a request may safely be repeated.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use thresh_assembly::{BatchStore, WorkStealing};
use thresh_exchange::{Interrupted, Result, Team};
use thresh_reads::Batch;
use tokio::sync::watch;

use super::context::Backlog;
use super::ingest::Reads;
use crate::protocol::{Request, Response, ScanId};
use crate::source::BatchId;
use crate::store::Store;
use crate::store::replicator::Replicator;

/// What a node needs to take over batches from others, and to give up its own.
#[derive(Clone, Copy)]
pub(super) struct Stealing<'a> {
    pub team: &'a Team,
    /// Carries the requests.
    pub replicator: &'a Replicator,
    /// Where the node finds its backlog when another asks for a batch.
    pub backlog: &'a watch::Sender<Option<Arc<Backlog>>>,
    /// The batches for each member from which stealing is worth it.
    pub least_batches: usize,
}

/// The batches that this node can read in one epoch.
pub(super) struct SavedReads<'a> {
    store: &'a Store,
    stealing: Stealing<'a>,
    reads: &'a Reads,
    /// By the number of the batch in the whole job.
    ids: BTreeMap<usize, BatchId>,
    /// How many passes this team has begun.
    scans: AtomicU64,
}

impl<'a> SavedReads<'a> {
    pub fn new(reads: &'a Reads, store: &'a Store, stealing: Stealing<'a>) -> Self {
        let held = reads.to_scan.iter().chain(reads.to_assist.iter().map(|(batch, _)| batch));
        Self {
            store,
            stealing,
            reads,
            ids: held.map(|batch| (batch.number, batch.id)).collect(),
            scans: AtomicU64::new(0),
        }
    }

    /// The reads as the stages see them.
    pub fn for_stages(&self) -> thresh_assembly::Reads<'_> {
        let Reads { manifest, ref summary, batches, ref lanes, ref to_scan, .. } = *self.reads;
        let share = to_scan.iter().map(|batch| batch.number).collect();
        thresh_assembly::Reads { digest: manifest, summary, batches, lanes, lengths: &[], share, store: self }
    }
}

impl BatchStore for SavedReads<'_> {
    fn get(&self, number: usize) -> io::Result<Batch> {
        self.store.get(self.ids[&number]).map(|batch| if self.reads.is_unpaired { batch.unpaired() } else { batch })
    }

    fn digest(&self, number: usize) -> Option<u64> {
        self.store.digest(self.ids[&number]).filter(|_| !self.reads.is_unpaired)
    }

    fn begin_scan(&self, is_wanted: &dyn Fn(usize) -> bool) -> Box<dyn WorkStealing + '_> {
        let (stealing, reads) = (self.stealing, self.reads);
        let id = (stealing.replicator.epoch, self.scans.fetch_add(1, Relaxed));
        let backlog = Backlog::new(id, reads.to_scan.iter().map(|batch| batch.number).filter(|&it| is_wanted(it)));
        stealing.backlog.send_replace(Some(backlog.clone()));

        let mut replicas = BTreeMap::<usize, Vec<usize>>::new();
        if reads.batches >= stealing.least_batches * stealing.team.size() {
            for &(batch, scanner) in reads.to_assist.iter().filter(|(batch, _)| is_wanted(batch.number)) {
                replicas.entry(scanner).or_default().push(batch.number);
            }
        }
        Box::new(Scan { team: stealing.team, replicator: stealing.replicator, id, backlog, replicas })
    }
}

/// This node's part in one pass over the reads.
struct Scan<'a> {
    team: &'a Team,
    replicator: &'a Replicator,
    id: ScanId,
    backlog: Arc<Backlog>,
    /// For each rank that has not refused yet, the batches of its share that this node could take over, ascending.
    replicas: BTreeMap<usize, Vec<usize>>,
}

impl WorkStealing for Scan<'_> {
    fn claim(&self, number: usize) -> bool {
        self.backlog.grant(self.id, number, self.team.rank())
    }

    fn steal(&mut self) -> Result<Vec<usize>> {
        let next_of = |(&rank, numbers): (&usize, &mut Vec<usize>)| Some((rank, numbers.pop()?));
        let asked: Vec<(usize, usize)> = self.replicas.iter_mut().filter_map(next_of).collect();
        let requests = asked.iter().map(|&(rank, number)| self.ask(rank, number));
        let answers = self.team.wait(futures_util::future::try_join_all(requests))??;
        let mut granted = Vec::new();
        for ((rank, number), is_granted) in asked.into_iter().zip(answers) {
            if is_granted {
                granted.push(number);
            } else {
                self.replicas.remove(&rank);
            }
        }
        Ok(granted)
    }
}

impl Scan<'_> {
    /// If no answer comes, the batch may have been granted and would never be read, so the pass has to be abandoned.
    async fn ask(&self, rank: usize, batch: usize) -> Result<bool> {
        let request = Request::Steal { scan: self.id, batch, rank: self.team.rank() };
        match self.replicator.call(self.replicator.members[rank], &request).await {
            Ok(answer) => Ok(matches!(answer, Response::Done)),
            Err(error) => Err(Interrupted::Link { peer: rank, cause: error.to_string() }),
        }
    }
}
