//! Everything that a stage is given besides its input.

pub(crate) mod roles;
mod survey;

use std::fmt::Debug;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use thresh_exchange::{Inputs, Interrupted, Result, Task, TaskKind, Team};
use thresh_pairs::Total;
use thresh_reads::Batch;
use thresh_rules::Options;

use self::roles::SplitReads;
use crate::checkpoint::Checkpoints;
use crate::memory::Workload;
use crate::progress::{Phase, Progress};
use crate::reads::Reads;

/// What one node has to work with, for as long as its team lasts.
pub struct Context<'a> {
    /// The nodes that work together, and this node's threads and pool of memory.
    pub team: &'a Team,
    /// What is to be assembled. The result depends on these options and on the reads, and on nothing else.
    pub options: &'a Options,
    /// The saved reads. For the stages of [`assemble`](crate::assemble) they are already trimmed.
    pub reads: Reads<'a>,
    /// The reads that have been taken out of those, if there are any. Stages get them from [`Self::reads_of`].
    pub withheld: Option<&'a SplitReads<'a>>,
    /// Where the outputs of stages are saved.
    pub checkpoints: &'a dyn Checkpoints,
    /// Where progress is reported.
    pub progress: &'a dyn Progress,
    /// This node's resources, and its place among the others.
    pub node: Node<'a>,
    /// How the work is done.
    pub tuning: Tuning,
}

/// One node's resources, and its place among the others.
#[derive(Clone)]
pub struct Node<'a> {
    /// The node number of each rank. A node keeps its number for the whole job, but its rank changes with the team.
    pub ids: &'a [usize],
    /// Whether the team is spread over more than one host.
    pub spans_hosts: bool,
    /// The memory that this node may use, in bytes.
    pub memory: u64,
    /// What the memory that it needs depends on.
    pub workload: Workload,
}

/// Settings that change how the work is done, but never the contigs. They are the same on every node.
#[derive(Clone, Copy)]
pub struct Tuning {
    /// The number of shards whose records travel together, if that is not to follow from the size of the job.
    pub group_shards: Option<usize>,
    /// Whether the reads are regrouped by their place in the genome before they are counted.
    pub regroups: bool,
    /// If each thread has at least this many batches, hosts that prove to be slow are given fewer shards.
    pub balance_from_batches: usize,
    /// Whether some member has begun the assembly in an earlier team, and so may remember some of that work.
    pub follows_another_team: bool,
    /// Whether so many teams have been interrupted that this one is likely to be too. It then saves its work far more often.
    pub is_under_churn: bool,
}

impl Context<'_> {
    /// Reports that a phase begins, which works with k-mers of length `k`.
    pub fn enter(&self, k: usize, phase: Phase) {
        self.progress.enter(k, phase);
    }

    /// This node's number, by which messages to the user name it.
    pub fn node_id(&self) -> usize {
        self.node.ids[self.team.rank()]
    }

    /// Ends the whole job for a reason that the same nodes would meet again. Gives the error that the stage should return.
    pub fn refuse(&self, message: String) -> Interrupted {
        self.progress.refuse(message);
        Interrupted::Dissolved
    }

    /// Ends the whole job unless a quantity that must be conserved has the expected value.
    pub fn verify<T: PartialEq + Debug>(&self, what: &str, found: T, expected: T) -> Result<()> {
        if found == expected {
            return Ok(());
        }
        let complaint = format!("{what} add up to {found:?} instead of {expected:?}, so nothing is published");
        self.progress.fail(format!("{complaint}; this is a bug or faulty memory: run again, and report it"));
        Err(Interrupted::Dissolved)
    }

    /// Does that for each of several quantities.
    pub fn verify_totals(&self, totals: &[Total]) -> Result<()> {
        totals.iter().try_for_each(|total| self.verify(total.what, total.found, total.expected))
    }

    /// Calls `visit` with each batch for which `is_wanted` holds, and with its number. The whole team must call this,
    /// and each batch is visited exactly once, on one thread of one node. That may be any node that holds it, since those that are ahead
    /// [take over](Team::share) from those that are behind.
    ///
    /// Each thread has a state of its own, which `new_state` makes. This gives the states of this node's threads.
    pub fn scan_reads<S: Send>(
        &self,
        is_wanted: impl Fn(usize) -> bool,
        new_state: impl Fn() -> S + Sync,
        visit: impl Fn(&mut S, usize, &Batch) -> Result<()> + Sync,
    ) -> Result<Vec<S>> {
        let own = self.reads.share.iter().copied().filter(|&number| is_wanted(number)).collect();
        self.scan_batches(own, None, new_state, |state, task, batch| visit(state, task.number, batch))
    }

    /// The same for the batches that the nodes name as their `own`, which must be among those that they hold. A node that takes one over
    /// is sent what its owner knows of it, if there are such `inputs`. Regrouped batches move only if there are none.
    pub fn scan_batches<S: Send>(
        &self,
        own: Vec<usize>,
        inputs: Option<Inputs>,
        new_state: impl Fn() -> S + Sync,
        visit: impl Fn(&mut S, Task, &Batch) -> Result<()> + Sync,
    ) -> Result<Vec<S>> {
        self.progress.expect(own.len());
        let unvisited = AtomicUsize::new(own.len());
        let tasks = match (self.reads.regrouped, inputs) {
            (None, inputs) => self.team.share(TaskKind::OfBatch, own, inputs),
            (Some(regrouped), None) => regrouped.share(own),
            (Some(_), Some(_)) => self.team.keep(own),
        };
        let states = tasks.for_each(new_state, |state, task| {
            let _room = self.reads.regrouped.map(|it| it.make_ready(&task)).transpose()?;
            let (is_own, batch) = (task.input.is_none(), self.reads.store.get(task.number)?);
            visit(state, task, &batch)?;
            if is_own {
                unvisited.fetch_sub(1, Relaxed);
                self.progress.advance();
            }
            Ok(())
        })?;
        (0..unvisited.into_inner()).for_each(|_| self.progress.advance());
        Ok(states)
    }
}
