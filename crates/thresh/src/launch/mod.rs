//! The three ways to start a job: on this machine, from a list of peers, or under `srun`. Each ends by making a process a [`node`].

pub mod local;
pub mod node;
mod own_result;
mod peers;
mod slurm;
mod time_limit;

use anyhow::Result;
use tracing::Level;

use self::node::PlatformHook;
use crate::host::slurm_step;
use crate::inputs::unreadable;
use crate::{args, inputs};

pub fn run(job: args::Job, log: Level, hook: PlatformHook) -> Result<()> {
    // A thread that hangs may outlive this call.
    let job = &*Box::leak(Box::new(job));
    inputs::prepare(job);
    anyhow::ensure!(!thresh_reads::url::is_url(&job.assembly.out), "results cannot go to a URL; give -o a folder");
    unreadable::await_files(job)?;
    inputs::check_assemblies(job)?;
    match slurm_step::Step::current().or_else(|| slurm_step::Step::of_one_task().filter(|_| slurm::has_stopped(job))) {
        _ if job.cluster.peers.is_some() => peers::run(job, hook),
        Some(step) if job.cluster.nodes.is_none() => slurm::run(job, &step, hook),
        _ => local::run(job, log),
    }
}
