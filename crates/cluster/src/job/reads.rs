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
use thresh_exchange::{Interrupted, Result};
use thresh_reads::Batch;

use super::context::{Backlog, EpochContext};
use super::ingest::Reads;
use crate::protocol::{Request, Response, ScanId};
use crate::source::BatchId;

/// The batches that this node can read in one epoch.
pub(super) struct SavedReads<'a> {
    context: &'a EpochContext,
    reads: &'a Reads,
    /// By the number of the batch in the whole job.
    ids: BTreeMap<usize, BatchId>,
    /// How many passes this team has begun.
    scans: AtomicU64,
}

impl<'a> SavedReads<'a> {
    pub fn new(context: &'a EpochContext, reads: &'a Reads) -> Self {
        let replicas = reads.to_assist.iter().map(|&(_, number, id)| (number, id));
        Self { context, reads, ids: reads.to_scan.iter().copied().chain(replicas).collect(), scans: AtomicU64::new(0) }
    }

    /// The reads as the stages see them.
    pub fn for_stages(&self) -> thresh_assembly::Reads<'_> {
        let Reads { manifest, ref summary, batches, ref lanes, ref mate_libraries, mate_pairs, ref to_scan, .. } =
            *self.reads;
        let share = to_scan.iter().map(|&(number, _)| number).collect();
        thresh_assembly::Reads {
            digest: manifest,
            summary,
            batches,
            lanes,
            mate_libraries,
            mate_pairs,
            share,
            store: self,
        }
    }
}

impl BatchStore for SavedReads<'_> {
    fn get(&self, number: usize) -> io::Result<Batch> {
        self.context.node.store.get(self.ids[&number])
    }

    fn begin_scan(&self, is_wanted: &dyn Fn(usize) -> bool) -> Box<dyn WorkStealing + '_> {
        let (context, reads) = (self.context, self.reads);
        let id = (context.view.epoch, self.scans.fetch_add(1, Relaxed));
        let backlog = Backlog::new(id, reads.to_scan.iter().map(|&(number, _)| number).filter(|&it| is_wanted(it)));
        context.node.backlog.send_replace(Some(backlog.clone()));

        let mut replicas = BTreeMap::<usize, Vec<usize>>::new();
        if reads.batches >= context.config().spec.work_stealing_from * context.team.size() {
            for &(rank, number, _) in reads.to_assist.iter().filter(|&&(_, number, _)| is_wanted(number)) {
                replicas.entry(rank).or_default().push(number);
            }
        }
        Box::new(Scan { context, id, backlog, replicas })
    }
}

/// This node's part in one pass over the reads.
struct Scan<'a> {
    context: &'a EpochContext,
    id: ScanId,
    backlog: Arc<Backlog>,
    /// For each rank that has not refused yet, the batches of its share that this node could take over, ascending.
    replicas: BTreeMap<usize, Vec<usize>>,
}

impl WorkStealing for Scan<'_> {
    fn claim(&self, number: usize) -> bool {
        self.backlog.grant(self.id, number, self.context.team.rank())
    }

    fn steal(&mut self) -> Result<Vec<usize>> {
        let next_of = |(&rank, numbers): (&usize, &mut Vec<usize>)| Some((rank, numbers.pop()?));
        let asked: Vec<(usize, usize)> = self.replicas.iter_mut().filter_map(next_of).collect();
        let requests = asked.iter().map(|&(rank, number)| self.ask(rank, number));
        let answers = self.context.team.wait(futures_util::future::try_join_all(requests))??;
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
        let (context, request) =
            (self.context, Request::Steal { scan: self.id, batch, rank: self.context.team.rank() });
        match context.replicator.call(context.members[rank], &request).await {
            Ok(answer) => Ok(matches!(answer, Response::Done)),
            Err(error) => Err(Interrupted::Link { peer: rank, cause: error.to_string() }),
        }
    }
}
