//! Tells a task that has started late, or was stopped early, whether its job has succeeded without it.
//!
//! The others may have ended by then, and have cleared their state away. So the receipt in OUT names the tasks that were late.
//! Any other task of that step has seen the job, and is now running a further command.

use serde_json::{Value, json};
use thresh_cluster::Config;
use thresh_files::out;

use super::peer_list::PeerList;
use crate::args::Job;
use crate::host::slurm_step::{Step, is_only_command_of_task};
use crate::output;

const LATE_TASKS: &str = "late_tasks";

pub fn note_late_tasks(config: &mut Config, list: &PeerList) {
    let late = Vec::from_iter(list.late_nodes().into_keys());
    if !late.is_empty() {
        config.request[LATE_TASKS] = json!(late);
    }
}

/// A task's way to find out whether it has missed its job.
pub struct MissedJob<'a> {
    job: &'a Job,
    step: &'a Step,
    /// The id of the result that OUT held when the command began, unless that could not be read.
    first_result: Option<Option<u64>>,
    /// Whether its step can have had no other job.
    pub is_only_command: bool,
}

impl<'a> MissedJob<'a> {
    pub fn new(job: &'a Job, step: &'a Step) -> Self {
        Self { job, step, first_result: out::held(&job.assembly.out).ok(), is_only_command: is_only_command_of_task() }
    }

    /// Whether this step's job has begun without this task, is over, and has left what `thresh check` accepts for this command.
    /// A job that has published since the command began is the one that it would have joined, so its reads need no name.
    /// Nor do they if the task runs nothing else.
    pub fn has_succeeded(&self) -> bool {
        self.holds_result(|_, request| {
            request[LATE_TASKS].as_array().is_some_and(|it| it.contains(&json!(self.step.task)))
        })
    }

    /// Whether the job in which this task has taken part has published, though the task was stopped before it heard of the end.
    /// A stream's reads stay until the job itself has found its results safe.
    pub fn has_published(&self) -> bool {
        let Job { cluster, assembly, .. } = self.job;
        cluster.stream.is_empty() && self.holds_result(|id, _| self.is_new(id)) && out::sync(&assembly.out).is_ok()
    }

    fn is_new(&self, result: u64) -> bool {
        self.first_result.is_some_and(|first| first != Some(result))
    }

    /// Whether OUT has a whole result of this step, whose id and request are as wanted.
    fn holds_result(&self, is_wanted: impl Fn(u64, &Value) -> bool) -> bool {
        let Self { job, step, is_only_command, .. } = *self;
        let Ok(Some((id, request))) = out::held_request(&job.assembly.out) else { return false };
        request["step"] == step.name()
            && is_wanted(id, &request)
            && !out::is_serving(&job.assembly.out, id)
            && output::check_vouched_result(job, is_only_command || self.is_new(id)).is_ok()
    }
}
