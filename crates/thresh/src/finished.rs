//! The records by which a finished job of `--peers` stays finished.
//!
//! A node that misses the end of its job keeps its state. The next job of the same name would take that for its own, and
//! resume the last sample. So each node records a success before it deletes anything, and keeps that record unless all
//! nodes are known to have heard of it too. A record is an empty file in the state folder.

use std::cell::Cell;

use anyhow::{Context, Result};
use thresh_cluster::Node;
use thresh_files::{Mark, SharedFolder};

use crate::lock::TIME_TO_DIE;
use crate::state::StateDir;

/// One node's records of the jobs with one identity.
pub struct FinishedJobs {
    folder: SharedFolder,
    identity: u64,
    node: u64,
    /// Whether every node has heard of the success of this one's job.
    is_known_to_all: Cell<bool>,
}

impl FinishedJobs {
    pub fn new(state: &StateDir, mark: Mark, node: usize) -> Self {
        Self { folder: state.shared_folder(), identity: mark.job, node: node as u64, is_known_to_all: false.into() }
    }

    pub fn list(&self) -> Result<Vec<u64>> {
        let jobs = self.folder.finished_jobs(self.identity, self.node);
        jobs.with_context(|| format!("cannot read {}", self.folder.path().display()))
    }

    /// Records the job of a node that has just heard of its success, and gives whether that has worked.
    pub fn add(&self, node: &Node) -> bool {
        let recorded = node.job().map_or(Ok(()), |job| self.folder.record_finished_job(self.identity, self.node, job));
        let place = self.folder.path().display();
        let warn = |error: &_| {
            tracing::warn!("cannot record the end of the job in {place}: {error}; give the next job another name")
        };
        recorded.inspect_err(warn).is_ok()
    }

    /// Notes what a node that has ended knows of the others.
    pub fn note_end(&self, node: &Node) {
        self.is_known_to_all.set(!node.must_keep_record());
    }

    /// Deletes the records if every node has seen this one's job through, so that none has the state of an earlier one.
    ///
    /// The others delete theirs too, so this node's own manifest must have gone first.
    pub fn tidy(&self, state: &StateDir) {
        let node = self.node as usize;
        let has_no_manifest = || state.node(node).saved_job().is_ok_and(|job| job.is_none());
        // A node that shares the state folder may be deleting this one's, and holds its lock meanwhile.
        let loses_it = || {
            drop(state.lock_node(node, TIME_TO_DIE));
            has_no_manifest()
        };
        if !(self.is_known_to_all.get() && (has_no_manifest() || loses_it())) {
            return;
        }
        for job in self.list().into_iter().flatten() {
            // A record that stays does no harm.
            let _ = self.folder.forget_finished_job(self.identity, self.node, job);
        }
    }
}
