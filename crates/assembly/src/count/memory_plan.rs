//! Keeps room in the node's pool for what comes next, and tells when a job cannot fit.
//!
//! Fragments are made shard by shard, so the first few foretell the size of all. Until there are any, the size of the
//! input has to. Whatever can go to disk gives way.

use std::io;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_graph::Fragments;
use thresh_pool::Reservation;

use crate::context::Context;
use crate::memory::{Workload, mebibytes};

/// A node that is short of memory asks for this much more than it has worked out, since that is an estimate.
const MARGIN_PERCENT: u64 = 10;

/// The memory of one member in one round.
pub(crate) struct MemoryPlan<'a> {
    context: &'a Context<'a>,
    workload: Workload,
    own_shards: u64,
    /// The number of shards that have their fragments, and the size of those.
    made: Mutex<(u64, u64)>,
    /// The memory that is set aside for the graph, besides the fragments.
    graph: Mutex<Option<Reservation>>,
}

/// A node that has too little memory. The job names the greatest, since any other's figure would not do for it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Shortfall {
    needed: u64,
    node: usize,
    memory: u64,
}

impl Shortfall {
    pub fn message(self) -> String {
        format!(
            "node {} needs at least {} of memory for its share of the graph, and has {}; run the same command again with a greater \
             --memory, or start afresh with more nodes or a greater --min-count",
            self.node,
            mebibytes(self.needed),
            mebibytes(self.memory),
        )
    }
}

impl<'a> MemoryPlan<'a> {
    /// Comes before the scatter, which would otherwise leave nothing for counting.
    pub fn new(context: &'a Context<'a>, own_shards: usize) -> Self {
        let workload = context.node.workload.clone();
        if context.node.memory < 2 * workload.liked() {
            context.progress.note_memory_is_short();
        }
        Self { context, workload, own_shards: own_shards as u64, made: Mutex::default(), graph: Mutex::default() }
    }

    /// Takes note of a shard's fragments.
    pub fn note(&self, fragments: &Fragments) {
        self.add(&mut self.made.lock(), fragments);
    }

    /// Undoes [`MemoryPlan::note`].
    pub fn forget(&self, fragments: &Fragments) {
        let mut made = self.made.lock();
        *made = (made.0 - 1, made.1 - fragments.heap_bytes() as u64);
    }

    /// Counts new fragments against the pool, for as long as the reservation is held.
    pub fn hold(&self, mut fragments: Fragments) -> io::Result<(Fragments, Reservation)> {
        fragments.shrink_to_fit();
        self.note(&fragments);
        self.charge(fragments)
    }

    /// Like [`MemoryPlan::hold`], but drops fragments that would make a [`MemoryPlan::shortfall`].
    pub fn hold_if_fits(&self, mut fragments: Fragments) -> Option<io::Result<(Fragments, Reservation)>> {
        fragments.shrink_to_fit();
        let mut made = self.made.lock();
        self.fits(made.1 + fragments.heap_bytes() as u64).then(|| {
            self.add(&mut made, &fragments);
            self.charge(fragments)
        })
    }

    /// What this member lacks, if the fragments that there are already make too large a graph. It
    /// need count no further.
    pub(super) fn shortfall(&self) -> Option<Shortfall> {
        let made = *self.made.lock();
        (!self.fits(made.1)).then(|| self.lacking(self.workload.minimum_for(with_margin(self.foreseen(made)))))
    }

    /// Evicts what is in the way of the graph, now that rescue has added to it, or ends the job. The whole team must
    /// call this.
    pub fn admit_rescued(&self, rescued_bytes: u64) -> Result<()> {
        let own_bytes = self.made.lock().1;
        let bytes = self.workload.with_rescued(own_bytes, rescued_bytes);
        let shortfall = (!self.fits(bytes)).then(|| self.lacking(self.workload.minimum_for(with_margin(bytes))));
        if let Some(shortfall) = self.context.team.all_reduce(shortfall, Option::max)? {
            return Err(self.context.fail(shortfall.message()));
        }
        Ok(self.reserve_for(bytes)?)
    }

    /// Evicts whatever is in the way of the graph, once all fragments have been made.
    pub fn reserve_graph(&self) -> io::Result<()> {
        let own_bytes = self.made.lock().1;
        self.reserve_for(own_bytes)
    }

    fn reserve_for(&self, fragment_bytes: u64) -> io::Result<()> {
        let bytes = self.workload.graph_bytes(fragment_bytes).saturating_sub(self.made.lock().1);
        let mut graph = self.graph.lock();
        *graph = None;
        *graph = Some(self.context.team.pool().reserve(bytes as usize)?);
        Ok(())
    }

    fn lacking(&self, needed: u64) -> Shortfall {
        Shortfall { needed, node: self.context.node_id(), memory: self.context.node.memory }
    }

    fn add(&self, made: &mut (u64, u64), fragments: &Fragments) {
        *made = (made.0 + 1, made.1 + fragments.heap_bytes() as u64);
    }

    fn charge(&self, fragments: Fragments) -> io::Result<(Fragments, Reservation)> {
        let reservation = self.context.team.pool().reserve(fragments.heap_bytes())?;
        Ok((fragments, reservation))
    }

    fn fits(&self, fragment_bytes: u64) -> bool {
        self.workload.minimum_for(fragment_bytes) <= self.context.node.memory.max(self.workload.floor())
    }

    fn foreseen(&self, (shards, bytes): (u64, u64)) -> u64 {
        bytes * self.own_shards.max(shards) / shards.max(1)
    }
}

fn with_margin(bytes: u64) -> u64 {
    bytes * (100 + MARGIN_PERCENT) / 100
}
