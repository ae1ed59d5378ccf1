//! Ends a job ahead of its allocation's time limit, so that the next allocation can go on from its work on any hosts.
//!
//! The batch script, or Slurm's `--signal`, sends SIGUSR1 to all tasks. Each stops its nodes, and saves [`Copies`] of their folders.
//! It asks for another allocation, by its exit code, only if it has brought the job further and that work will be found.

use std::collections::BTreeSet;

use thresh_cluster::Outcome;
use thresh_files::Mount;

use super::own_result::OwnResult;
use crate::args::Job;
use crate::host::allocation;
use crate::process::termination;
use crate::record::{Attempt, Copies};
use crate::state::NodeDir;

/// What a command needs in order to stop.
pub struct TimeLimit<'a> {
    job: &'a Job,
    copies: &'a Copies,
    /// Those that the command runs.
    nodes: &'a [usize],
    earlier_work: SavedWork,
    /// Whether its Slurm job has been requeued, and has found nothing to resume.
    has_lost_state: bool,
}

impl<'a> TimeLimit<'a> {
    /// The nodes must have fetched their copies, and not have started. One command of a job `gives_warnings`.
    pub fn new(job: &'a Job, attempt: &Attempt, copies: &'a Copies, nodes: &'a [usize], gives_warnings: bool) -> Self {
        if gives_warnings && allocation::step().is_some() {
            copies.warn_if_no_room(&attempt.inputs, job.cluster.copies);
        }
        let has_lost_state = attempt.resumed.is_none() && allocation::variable("SLURM_RESTART_COUNT") > Some(0);
        Self { job, copies, nodes, earlier_work: SavedWork::of(copies, nodes), has_lost_state }
    }

    /// Saves the work if the nodes have ended with this outcome since their time is up, and gives that of the command.
    pub fn stop(&self, outcome: &Outcome, result: &OwnResult) -> Option<Outcome> {
        if !matches!(outcome, Outcome::Failed(_)) || !termination::is_time_up() {
            return None;
        }
        let stopped = (!result.has_published()).then(|| self.save());
        // The publisher may have been stopped a moment later than this task.
        Some(stopped.filter(|_| !result.has_published()).unwrap_or_else(|| result.success()))
    }

    fn save(&self) -> Outcome {
        const STOPPED: &str = "the job has stopped for its time limit";
        let (state, cluster) = (self.copies.state().path(), &self.job.cluster);
        let has_advanced = SavedWork::of(self.copies, self.nodes).goes_beyond(&self.earlier_work);
        let must_vouch = !cluster.stream.is_empty() && cluster.job_name.is_none() && !cluster.use_saved_pipes;
        let option = if must_vouch { ", with --use-saved-pipes once a stream is closed" } else { "" };
        match self.copies.save(self.nodes) {
            Ok(()) if has_advanced => Outcome::Failed(format!("{STOPPED}; the same command resumes it{option}")),
            Ok(()) => Outcome::Refused(format!(
                "{STOPPED} before it could finish a stage; resume it with a longer --time, or on more hosts"
            )),
            Err(error) => {
                let reason = format!(
                    "{STOPPED}, and cannot copy its state: {error:#}; the same command resumes it only where {} is kept, as on \
                     the same hosts{option}",
                    state.display()
                );
                // It may be on a file server, or on any other filesystem that is not known to be this host's.
                let may_be_found = !self.has_lost_state && !Mount::at(state).is_some_and(|it| it.is_on_this_machine());
                if has_advanced && may_be_found { Outcome::Failed(reason) } else { Outcome::Refused(reason) }
            }
        }
    }
}

/// The work that some nodes have saved.
#[derive(Default)]
struct SavedWork {
    /// The keys of their checkpoints.
    stages: BTreeSet<String>,
    batch_bytes: u64,
}

impl SavedWork {
    /// What cannot be read counts as not saved.
    fn of(copies: &Copies, nodes: &[usize]) -> Self {
        let mut work = Self::default();
        for (name, bytes) in nodes.iter().flat_map(|&node| copies.original(node).work().unwrap_or_default()) {
            let key = name.strip_prefix(NodeDir::CHECKPOINT).and_then(|it| it.split('-').next());
            work.stages.extend(key.map(str::to_owned));
            work.batch_bytes += if name.starts_with(NodeDir::BATCHES) { bytes } else { 0 };
        }
        work
    }

    fn goes_beyond(&self, earlier: &Self) -> bool {
        !self.stages.is_subset(&earlier.stages) || self.stages.is_empty() && self.batch_bytes > earlier.batch_bytes
    }
}
