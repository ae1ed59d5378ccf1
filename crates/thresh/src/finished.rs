//! The records by which a finished job of `--peers` stays finished.
//!
//! A node that misses the end of its job keeps its state. The next job of the same name would take that for its own, and
//! resume the last sample. So each node records a success before it deletes anything, and keeps that record unless all
//! nodes are known to have heard of it too. A record is an empty file in the state folder.

use anyhow::{Context, Result};
use thresh_cluster::Node;
use thresh_files::{Mark, SharedFolder};

use crate::state::StateDir;

/// One node's records of the jobs with one identity.
pub struct FinishedJobs {
    folder: SharedFolder,
    identity: u64,
    node: u64,
}

impl FinishedJobs {
    pub fn new(state: &StateDir, mark: Mark, node: usize) -> Self {
        Self { folder: state.shared_folder(), identity: mark.job, node: node as u64 }
    }

    pub fn list(&self) -> Result<Vec<u64>> {
        let jobs = self.folder.finished_jobs(self.identity, self.node);
        jobs.with_context(|| format!("cannot read {}", self.folder.path().display()))
    }

    /// Records the job of a node that has just heard of its success.
    pub fn add(&self, node: &Node) {
        if let Some(Err(error)) = node.job().map(|job| self.folder.record_finished_job(self.identity, self.node, job)) {
            let place = self.folder.path().display();
            tracing::warn!("cannot record the end of the job in {place}: {error}; give the next job another name");
        }
    }

    /// Deletes the records if every node has seen this one's job through, so that none has the state of an earlier one.
    pub fn tidy(&self, node: &Node) {
        for job in self.list().into_iter().flatten().filter(|_| !node.must_keep_record()) {
            // A record that stays does no harm.
            let _ = self.folder.forget_finished_job(self.identity, self.node, job);
        }
    }
}
