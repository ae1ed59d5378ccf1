//! This process's place in a step of a Slurm job, as its environment says.

use rustix::process::getpgrp;

use super::allocation::variable;
use super::{allocation, machine};

/// This process's place among the tasks that one `srun` has started.
pub struct Step {
    pub job: u64,
    pub number: u32,
    /// How often the job has been requeued.
    pub restarts: u32,
    pub task: usize,
    pub tasks: usize,
    /// The tasks on this machine, which share its memory and its disk.
    pub tasks_here: usize,
    /// This task's place among those.
    pub local_task: usize,
    /// The cores of this task alone.
    pub cores: usize,
    pub node_name: String,
}

impl Step {
    /// Gives `None` in a batch script, in an interactive shell, and in a step of one task. Those run a local job.
    pub fn current() -> Option<Self> {
        Self::of_any_size().filter(|it| it.tasks > 1)
    }

    pub fn of_one_task() -> Option<Self> {
        Self::of_any_size().filter(|it| it.tasks == 1)
    }

    fn of_any_size() -> Option<Self> {
        let number = allocation::step()?;
        let tasks = variable("SLURM_STEP_NUM_TASKS").filter(|_| !is_typed_into_a_shell())?;
        let tasks_here = tasks_on(&variable::<String>("SLURM_STEP_TASKS_PER_NODE")?, variable("SLURM_NODEID")?)?;
        let share_of_cores = allocation::cores().map_or(1, |cores| (cores / tasks_here).max(1));
        Some(Self {
            job: variable("SLURM_JOB_ID")?,
            number,
            restarts: variable("SLURM_RESTART_COUNT").unwrap_or(0),
            task: variable("SLURM_PROCID")?,
            local_task: variable("SLURM_LOCALID").or_else(|| variable("SLURM_PROCID"))?,
            tasks,
            tasks_here,
            cores: variable("SLURM_CPUS_PER_TASK").unwrap_or(share_of_cores),
            node_name: variable("SLURMD_NODENAME").unwrap_or_else(machine::host_name),
        })
    }

    /// Tells it from any other step, also of the same job before a requeue.
    pub fn name(&self) -> String {
        format!("{}.{}.{}", self.job, self.restarts, self.number)
    }

    /// Where the other tasks can reach this one. A step on one machine opens no port to the network.
    pub fn address(&self) -> String {
        if self.tasks_here == self.tasks { "127.0.0.1".to_owned() } else { machine::host_name() }
    }
}

/// Whether Slurm has started this very process as the task, and it has run no other. A shell may give its process to its last
/// command, but the page faults of the children that it has waited for then stay on its account.
pub fn is_only_command_of_task() -> bool {
    // SAFETY: zeros are a valid `rusage`, and the call only fills that in.
    let has_had_no_child = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_CHILDREN, &mut usage) == 0 && usage.ru_minflt == 0
    };
    has_had_no_child && variable("SLURM_TASK_PID") == Some(std::process::id())
}

/// Under `srun --pty`, only task 0 gets the terminal, so no other task runs what is typed there.
///
/// An interactive shell gives each command a process group of its own, whereas a script that all tasks run does not. A step
/// that is started from such a shell inherits the variable, but its tasks have no terminal.
fn is_typed_into_a_shell() -> bool {
    let task = variable::<u16>("SLURM_PTY_PORT").and(variable::<i32>("SLURM_TASK_PID"));
    task.is_some_and(|task| task != getpgrp().as_raw_nonzero().get()) && thresh_files::open_input("/dev/tty").is_ok()
}

/// Finds a host's number of tasks in one of Slurm's lists. `2(x3),1` means three hosts with two tasks and one with one.
fn tasks_on(list: &str, mut node: usize) -> Option<usize> {
    for run in list.split(',') {
        let (tasks, nodes) = run.trim_end_matches(')').split_once("(x").unwrap_or((run, "1"));
        match node.checked_sub(nodes.parse().ok()?) {
            Some(later) => node = later,
            None => return tasks.parse().ok().filter(|&tasks| tasks > 0),
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_of_nodes_are_expanded() {
        let tasks: Vec<_> = (0..7).map(|node| tasks_on("2(x3),1,16(x2)", node)).collect();
        assert_eq!(tasks, [Some(2), Some(2), Some(2), Some(1), Some(16), Some(16), None]);
    }
}
