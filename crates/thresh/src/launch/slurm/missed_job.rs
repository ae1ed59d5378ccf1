//! Tells a task that has started late whether its job has succeeded without it.
//!
//! The others may have ended by then, and have cleared their state away. So the receipt in OUT names the tasks that were late.
//! Any other task of that step has seen the job, and is now running a further command.

use serde_json::json;
use thresh_cluster::Config;

use super::peer_list::PeerList;
use crate::args::Job;
use crate::host::slurm_step::{Step, is_only_command_of_task};
use crate::launch::own_result::OwnResult;

const LATE_TASKS: &str = "late_tasks";

pub fn note_late_tasks(config: &mut Config, list: &PeerList) {
    let late = Vec::from_iter(list.late_nodes().into_keys());
    if !late.is_empty() {
        config.request[LATE_TASKS] = json!(late);
    }
}

/// A task's way to find out whether it has missed its job.
pub struct MissedJob<'a> {
    step: &'a Step,
    pub result: OwnResult<'a>,
    /// Whether its step can have had no other job.
    pub is_only_command: bool,
}

impl<'a> MissedJob<'a> {
    pub fn new(job: &'a Job, step: &'a Step) -> Self {
        Self { step, result: OwnResult::new(job), is_only_command: is_only_command_of_task() }
    }

    /// Whether this step's job has begun without this task, is over, and has left what `thresh check` accepts for this command.
    /// Its reads need no name if the task runs nothing else.
    pub fn has_succeeded(&self) -> bool {
        self.result.is_held(self.is_only_command, |_, request| {
            request[LATE_TASKS].as_array().is_some_and(|it| it.contains(&json!(self.step.task)))
        })
    }
}
