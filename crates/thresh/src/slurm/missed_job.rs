//! Tells a task that has started late whether its job has succeeded without it.
//!
//! The others may have ended by then, and have cleared their state away. So the receipt in OUT names the tasks that were late.
//! Any other task of that step has seen the job, and is now running a further command.

use serde_json::json;
use thresh_cluster::Config;
use thresh_files::out;

use super::peer_list::PeerList;
use crate::args::Job;
use crate::output;
use crate::slurm_step::Step;

const LATE_TASKS: &str = "late_tasks";

pub fn note_late_tasks(config: &mut Config, list: &PeerList) {
    let late = Vec::from_iter(list.late_nodes().into_keys());
    if !late.is_empty() {
        config.request[LATE_TASKS] = json!(late);
    }
}

/// Whether this step's job has begun without this task, is over, and has left what `thresh check` accepts for this command.
pub fn has_succeeded(job: &Job, step: &Step) -> bool {
    let Ok(Some((id, request))) = out::held_request(&job.assembly.out) else { return false };
    request["step"] == step.name()
        && request[LATE_TASKS].as_array().is_some_and(|late| late.contains(&json!(step.task)))
        && !out::is_serving(&job.assembly.out, id)
        && output::check_result(job).is_ok()
}
