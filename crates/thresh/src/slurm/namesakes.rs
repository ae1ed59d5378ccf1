//! Keeps a new job with streams from beginning beside one of the same name that its command cannot resume.
//!
//! The same name means the same reads, and clients have been told that theirs are saved. But a job of `srun` is resumed only
//! by `srun`, with the same build and the same path of OUT, and a local job only by a local command.

use std::path::Path;

use anyhow::{Context, Result};
use thresh_cluster::{SourceKind, VERSION};

use super::lineage::{Record, records_of_name};
use crate::args::Job;
use crate::resume;
use crate::state::{STATE, StateDir};

/// Gives the refusal of a new job, if OUT has the record of such a job of `srun`.
pub fn of_srun(job: &Job) -> Result<Option<String>> {
    if job.cluster.stream.is_empty() {
        return Ok(None);
    }
    let (shared, build) = (std::path::absolute(job.assembly.out.join(STATE))?, resume::identity(job, &[]).build);
    let place = shared.display();
    let records = records_of_name(job, &shared).with_context(|| format!("cannot read {place}"))?;
    let refusal = |Record { mark, current, .. }: Record| match mark.build == build {
        _ if !current.lineage.has_streams => None,
        true => Some(format!(
            "{place} has the record of this job, which may have saved the reads of a stream; resume it under srun with {} \
             tasks and `-o {}`, as it began, or remove {place} to start afresh",
            current.lineage.tasks,
            Path::new(&current.home).parent()?.display()
        )),
        false => (!job.assembly.force).then(|| {
            format!(
                "{place} has the record of a job with a stream, which was written by another build of thresh than this \
                 one, {VERSION}; finish that job with its own build, or start afresh with --force"
            )
        }),
    };
    Ok(records.into_iter().find_map(refusal))
}

/// Gives the refusal of a new job of `srun`, if `state` has the folders of such a local job.
pub fn local(job: &Job, state: &StateDir) -> Result<Option<String>> {
    if job.cluster.stream.is_empty() {
        return Ok(None);
    }
    let own = resume::local_identity(job);
    let waiting = [Some(resume::command_digest(job)?), None];
    for node in state.node_numbers()? {
        for folder in waiting.map(|command| state.waiting(node, own, command)).into_iter().chain([state.node(node)]) {
            // The folder may be anybody's.
            let Ok(Some(mark)) = folder.mark() else { continue };
            if mark.job != own.job || mark.build != own.build && job.assembly.force || !folder.has_saved_reads()? {
                continue;
            }
            let first = folder.first_attempt()?;
            if first.is_none_or(|it| !it.is_spent && it.inputs.iter().any(|input| input.kind == SourceKind::Stream)) {
                return Ok(Some(format!(
                    "{} has saved the reads of a stream for this job, which began on one machine; resume it there, with \
                     one task or without srun, or remove {} to start afresh",
                    folder.path().display(),
                    state.path().display()
                )));
            }
        }
    }
    Ok(None)
}
