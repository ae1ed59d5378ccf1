//! Keeps room in the table's budget for what comes next, and ends a job whose graph cannot fit.
//!
//! Fragments are made shard by shard, so the first few foretell the size of all. Until there are any, the size of the
//! input has to. Whatever can go to disk gives way.

use parking_lot::Mutex;
use thresh_exchange::Result;
use thresh_graph::Fragments;
use thresh_table::{Lease, Plan};

use crate::job::crew::Crew;
use crate::memory::{Workload, mebibytes};
use crate::protocol::ledger::Outcome;

/// A node that is short of memory asks for this much more than it has worked out, since others may have more to hold.
const MARGIN_PERCENT: u64 = 10;

/// The memory of one member in one round.
pub(super) struct Room<'a> {
    crew: &'a Crew,
    workload: Workload,
    own_shards: u64,
    /// The number of shards that have their fragments, and the size of those.
    made: Mutex<(u64, u64)>,
}

impl<'a> Room<'a> {
    /// Comes before the scatter, which would otherwise leave nothing for counting.
    pub fn new(crew: &'a Crew, bases: u64, plan: &Plan, own_shards: usize) -> Self {
        let workload = Workload::of(crew.config(), bases);
        if crew.config().memory < 2 * workload.liked() {
            crew.station.observer.run_short();
        }
        let budget = &crew.station.budget;
        budget.keep_free(workload.work_bytes(plan.shard_bytes()).min(budget.bytes_max() * 3 / 4));
        budget.keep_for_later(workload.graph_bytes(workload.fragment_bytes()));
        budget.limit_tables(workload.tables_max(plan.k(), budget.bytes_max()));
        Self { crew, workload, own_shards: own_shards as u64, made: Mutex::default() }
    }

    /// Takes note of a shard's fragments.
    pub fn note(&self, fragments: &Fragments) {
        self.add(&mut self.made.lock(), fragments);
    }

    /// Undoes [`Room::note`].
    pub fn forget(&self, fragments: &Fragments) {
        let mut made = self.made.lock();
        *made = (made.0 - 1, made.1 - fragments.heap_bytes() as u64);
    }

    /// Counts new fragments against the budget, for as long as the lease is held.
    pub fn hold(&self, mut fragments: Fragments) -> (Fragments, Lease) {
        fragments.shrink_to_fit();
        self.note(&fragments);
        self.charge(fragments)
    }

    /// Like [`Room::hold`], but drops fragments with which [`Room::check`] would fail.
    pub fn hold_if_fits(&self, mut fragments: Fragments) -> Option<(Fragments, Lease)> {
        fragments.shrink_to_fit();
        let mut made = self.made.lock();
        self.fits(made.1 + fragments.heap_bytes() as u64).then(|| {
            self.add(&mut made, &fragments);
            self.charge(fragments)
        })
    }

    /// Ends the job if the fragments that there are already make too large a graph.
    pub fn check(&self) -> Result<()> {
        let (made, config) = (*self.made.lock(), self.crew.config());
        if self.fits(made.1) {
            return Ok(());
        }
        let needed = self.workload.minimum_for(self.foreseen(made) * (100 + MARGIN_PERCENT) / 100);
        Err(self.crew.fail(Outcome::Failed(format!(
            "node {} needs at least {} of memory for its share of the graph, and has {}; run the same command again \
             with a greater --memory, or start afresh with more nodes or a greater --min-count",
            config.node,
            mebibytes(needed),
            mebibytes(config.memory),
        ))))
    }

    fn add(&self, made: &mut (u64, u64), fragments: &Fragments) {
        *made = (made.0 + 1, made.1 + fragments.heap_bytes() as u64);
        let to_come = self.workload.graph_bytes(self.foreseen(*made)).saturating_sub(made.1);
        self.crew.station.budget.keep_for_later(to_come);
    }

    fn charge(&self, fragments: Fragments) -> (Fragments, Lease) {
        let lease = self.crew.station.budget.charge(fragments.heap_bytes());
        (fragments, lease)
    }

    fn fits(&self, fragment_bytes: u64) -> bool {
        self.workload.minimum_for(fragment_bytes) <= self.crew.config().memory.max(self.workload.floor())
    }

    fn foreseen(&self, (shards, bytes): (u64, u64)) -> u64 {
        bytes * self.own_shards.max(shards) / shards.max(1)
    }
}
