//! What the job's program needs to know of the leader's updates. Each answer is from the latest of them.

use std::sync::Arc;

use thresh_exchange::{Result, Team};
use thresh_report::Fault;
use tokio::sync::watch;

use crate::protocol::job_state::{Arguments, JobKey, Outcome};
use crate::protocol::messages::JobUpdate;
use crate::source::Source;

pub(crate) struct JobUpdates(pub watch::Receiver<JobUpdate>);

impl JobUpdates {
    /// The id of the job.
    pub fn job(&self) -> u64 {
        self.0.borrow().job
    }

    pub fn key(&self) -> JobKey {
        JobKey::new(self.job(), &self.sources())
    }

    pub fn sources(&self) -> Arc<Vec<Source>> {
        self.0.borrow().sources.clone().unwrap_or_default()
    }

    pub fn arguments(&self) -> Arc<Arguments> {
        self.0.borrow().arguments.clone().unwrap_or_default()
    }

    pub fn faults(&self) -> Vec<Fault> {
        self.0.borrow().faults.clone()
    }

    /// How the job ends if its input is at fault. After `BadInput` the state is removed, which must not happen to reads
    /// that clients have submitted.
    pub fn outcome_of_bad_input(&self, reason: String) -> Outcome {
        if self.sources().iter().any(Source::is_stream) { Outcome::Refused(reason) } else { Outcome::BadInput(reason) }
    }

    /// Blocks until an update meets the condition, or the team is interrupted.
    pub fn wait_for(&self, team: &Team, condition: impl FnMut(&JobUpdate) -> bool + Send) -> Result<()> {
        let mut updates = self.0.clone();
        team.wait(async { drop(updates.wait_for(condition).await) })
    }
}
