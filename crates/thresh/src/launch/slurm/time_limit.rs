//! Ends a task ahead of its allocation's time limit, so that the next allocation can go on from its work on any hosts.
//!
//! The batch script, or Slurm's `--signal`, sends SIGUSR1 to all tasks. Each stops its node, and moves its folder from the host's
//! scratch space to `OUT/state`, where the job then stays. A move that is cut short costs only time, since all that it carries can be
//! made again. A stream's reads cannot, so they are not moved. They are in `OUT/state` from the start, unless the user has said otherwise.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use rayon::prelude::*;
use thresh_cluster::{Disk, Outcome, SavedJob};
use thresh_files::Mount;

use crate::args::Job;
use crate::record::{Placement, Record};
use crate::state::{NodeDir, StateDir};

const CHECKPOINT: &str = "checkpoint-";
const COPY_BYTES: usize = 4 << 20;

/// The work that a node has saved.
#[derive(Default)]
pub struct SavedWork {
    /// The keys of its checkpoints.
    stages: BTreeSet<String>,
    batch_bytes: u64,
}

impl SavedWork {
    /// What cannot be read counts as not saved.
    pub fn in_folder(folder: &NodeDir) -> Self {
        let names = folder.list().unwrap_or_default();
        let key = |name: &String| Some(name.strip_prefix(CHECKPOINT)?.split('-').next()?.to_owned());
        let batches = names.iter().filter(|name| name.starts_with(NodeDir::BATCHES));
        Self {
            stages: names.iter().filter_map(key).collect(),
            batch_bytes: batches.filter_map(|name| Some(folder.path().join(name).metadata().ok()?.len())).sum(),
        }
    }

    /// How a task ends that has been stopped with this work. It asks for another allocation only if this one has brought the job further.
    pub fn outcome_since(&self, earlier: &Self) -> Outcome {
        if !self.stages.is_subset(&earlier.stages) || self.stages.is_empty() && self.batch_bytes > earlier.batch_bytes {
            Outcome::Failed("the job has stopped for its time limit; the same command resumes it".to_owned())
        } else {
            let remedy = "resume it with a longer --time, or on more hosts";
            Outcome::Refused(format!("the job has stopped for its time limit before it could finish a stage; {remedy}"))
        }
    }
}

/// Whether a job's folders in `state` are to be moved to `shared`, which is `OUT/state`.
pub fn must_move(job: &Job, state: &StateDir, shared: &StateDir) -> bool {
    let is_on_host = || Mount::at(state.path()).is_none_or(|it| it.is_on_this_machine());
    job.cluster.stream.is_empty()
        && !state.path().starts_with(shared.path())
        && (job.cluster.state_dir.is_none() || is_on_host())
}

/// Copies the folder of a node that has ended into `shared`, and syncs the copy. The checkpoints come before the batches, since
/// those take the least time to make again.
pub fn copy_into(shared: &StateDir, folder: &NodeDir, placement: &Placement) -> Result<()> {
    let record = folder.record()?.unwrap_or_else(|| placement.record.clone());
    let copy = shared.folder(folder.id, folder.node);
    copy.create(placement.identity.mark())?;
    copy.write_record(&Record { has_moved_to_out: true, ..record })?;
    copy.learn_from(&folder.manifests()?, placement.identity.mark().job)?;

    let (from, to, names) = (folder.open_to_read()?, copy.open()?, folder.list()?);
    let is_of_reads = |name: &str| thresh_files::NodeFiles::is_of_saved_reads(name) && !SavedJob::FILES.contains(&name);
    let is_batch = |name: &str| name.starts_with(NodeDir::BATCHES);
    // What voids batches must be there before them.
    let turns: [&(dyn Fn(&str) -> bool + Sync); 2] =
        [&|name| name.starts_with(CHECKPOINT) || is_of_reads(name) && !is_batch(name), &is_batch];
    for is_due in turns {
        let copied = names.par_iter().filter(|name| is_due(name)).try_for_each(|name| copy_file(&from, &to, name));
        copied.and_then(|()| to.sync()).with_context(|| format!("cannot copy it to {}", copy.path().display()))?;
    }
    Ok(())
}

fn copy_file(from: &dyn Disk, to: &dyn Disk, name: &str) -> std::io::Result<()> {
    let (original, copy) = (from.open(name)?, to.open(name)?);
    let (size, mut buffer) = (original.size()?, vec![0; COPY_BYTES]);
    for offset in (0..size).step_by(COPY_BYTES) {
        let piece = &mut buffer[..COPY_BYTES.min((size - offset) as usize)];
        original.read_at(offset, piece)?;
        copy.write_at(offset, piece)?;
    }
    copy.sync()
}
