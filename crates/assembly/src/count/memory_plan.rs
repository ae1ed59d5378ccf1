//! Keeps room in the table's budget for what comes next, and tells when a job cannot fit.
//!
//! Fragments are made shard by shard, so the first few foretell the size of all. Until there are any, the size of the
//! input has to. Whatever can go to disk gives way.

use std::io;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_exchange::Result;
use thresh_graph::Fragments;
use thresh_table::{Plan, Reservation, Shortage};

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
    shortage: Mutex<Option<Shortage>>,
}

/// A node that has too little memory. The job names the greatest, since any other's figure would not do for it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Shortfall {
    needed: u64,
    node: usize,
    memory: u64,
    /// If not, it is for the graph.
    is_for_counting: bool,
}

impl Shortfall {
    pub fn message(self) -> String {
        let purpose = if self.is_for_counting { "its largest partitions of k-mers" } else { "its share of the graph" };
        format!(
            "node {} needs at least {} of memory for {purpose}, and has {}; run the same command again with a greater \
             --memory, or start afresh with more nodes or a greater --min-count",
            self.node,
            mebibytes(self.needed),
            mebibytes(self.memory),
        )
    }
}

impl<'a> MemoryPlan<'a> {
    /// Comes before the scatter, which would otherwise leave nothing for counting.
    pub fn new(context: &'a Context<'a>, plan: &Plan, own_shards: usize) -> Self {
        let workload = context.node.workload.clone();
        if context.node.memory < 2 * workload.liked() {
            context.progress.note_memory_is_short();
        }
        let budget = &context.budget;
        budget.keep_free(workload.work_bytes(plan.shard_bytes()).min(budget.bytes_max() * 3 / 4));
        budget.keep_for_later(workload.graph_bytes(workload.fragment_bytes()));
        budget.limit_tables(workload.tables_max(plan.k(), budget.bytes_max()));
        Self { context, workload, own_shards: own_shards as u64, made: Mutex::default(), shortage: Mutex::default() }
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

    /// Counts new fragments against the budget, for as long as the reservation is held.
    pub fn hold(&self, mut fragments: Fragments) -> (Fragments, Reservation) {
        fragments.shrink_to_fit();
        self.note(&fragments);
        self.charge(fragments)
    }

    /// Like [`MemoryPlan::hold`], but drops fragments that would make a [`MemoryPlan::shortfall`].
    pub fn hold_if_fits(&self, mut fragments: Fragments) -> Option<(Fragments, Reservation)> {
        fragments.shrink_to_fit();
        let mut made = self.made.lock();
        self.fits(made.1 + fragments.heap_bytes() as u64).then(|| {
            self.add(&mut made, &fragments);
            self.charge(fragments)
        })
    }

    /// What this member lacks, if the fragments that there are already make too large a graph, or a shard could not be
    /// counted. It need count no further.
    pub(super) fn shortfall(&self) -> Option<Shortfall> {
        let (made, shortage) = (*self.made.lock(), *self.shortage.lock());
        let fragment_bytes = with_margin(self.foreseen(made));
        let needed = match shortage {
            None if self.fits(made.1) => return None,
            None => self.workload.minimum_for(fragment_bytes),
            Some(shortage) => self.workload.minimum_after(shortage, fragment_bytes.max(self.workload.fragment_bytes())),
        };
        Some(self.lacking(needed, shortage.is_some()))
    }

    /// Evicts what is in the way of the graph, now that rescue has added to it, or ends the job. The whole team must
    /// call this.
    pub fn admit_rescued(&self, rescued_bytes: u64) -> Result<()> {
        let own_bytes = self.made.lock().1;
        let bytes = self.workload.with_rescued(own_bytes, rescued_bytes);
        let shortfall = (!self.fits(bytes)).then(|| self.lacking(self.workload.minimum_for(with_margin(bytes)), false));
        if let Some(shortfall) = self.context.team.all_reduce(shortfall, Option::max)? {
            return Err(self.context.fail(shortfall.message()));
        }
        let budget = &self.context.budget;
        budget.keep_for_later(self.workload.graph_bytes(bytes).saturating_sub(own_bytes));
        Ok(budget.clear_for_later()?)
    }

    /// Gives `None` for work that has failed for want of memory, and takes note of that.
    pub fn unless_short<T>(&self, work: io::Result<T>) -> io::Result<Option<T>> {
        let shortage = work.as_ref().err().and_then(|error| error.get_ref()?.downcast_ref::<Shortage>());
        let Some(&shortage) = shortage else { return work.map(Some) };
        let mut greatest = self.shortage.lock();
        *greatest = greatest.max(Some(shortage));
        Ok(None)
    }

    fn lacking(&self, needed: u64, is_for_counting: bool) -> Shortfall {
        Shortfall { needed, node: self.context.node_id(), memory: self.context.node.memory, is_for_counting }
    }

    fn add(&self, made: &mut (u64, u64), fragments: &Fragments) {
        *made = (made.0 + 1, made.1 + fragments.heap_bytes() as u64);
        let to_come = self.workload.graph_bytes(self.foreseen(*made)).saturating_sub(made.1);
        self.context.budget.keep_for_later(to_come);
    }

    fn charge(&self, fragments: Fragments) -> (Fragments, Reservation) {
        let reservation = self.context.budget.charge(fragments.heap_bytes());
        (fragments, reservation)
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
