//! Tells kept reads from those of another sample, whose reads had the same names.
//!
//! Once a file is gone or a stream is closed, only a finished result shows which reads a command means by that name.

use std::path::{Path, PathBuf};

use serde::Deserialize;
use thresh_cluster::{JobSpec, SavedJob, SourceKind};
use thresh_files::out;
use thresh_reads::{Lane, Stamp};

use crate::args::Job;
use crate::setup;

/// A finished result of a job with this command's names of reads, and with its name unless the result is to be evaluated.
pub struct Witness {
    pub out: PathBuf,
    id: u64,
    spec: JobSpec,
    reads: Reads,
}

/// The part of a [`thresh_cluster::Provenance`] that tells samples apart.
#[derive(Deserialize)]
struct Reads {
    files: Vec<ReadFiles>,
    streams: Vec<String>,
}

#[derive(Deserialize)]
struct ReadFiles {
    paths: Lane<String>,
    stamps: Vec<Stamp>,
}

/// The results that hold the assemblies which a command evaluates or, if it assembles, the one that it would replace.
pub fn witnesses(job: &Job) -> Vec<Witness> {
    if job.evaluated.is_empty() {
        return Vec::from_iter(Witness::find(job, &job.assembly.out));
    }
    let beside = |path: &PathBuf| Witness::find(job, path.canonicalize().unwrap_or(path.clone()).parent()?);
    job.evaluated.iter().filter_map(beside).collect()
}

impl Witness {
    fn find(job: &Job, out: &Path) -> Option<Self> {
        let id = out::finished(out).ok()??;
        let request = out::request_of(out, id)?;
        let reads = Reads::deserialize(&request["reads"]).ok()?;
        let paths = reads.files.iter().flat_map(|lane| lane.paths.clone().into_files()).map(PathBuf::from).collect();
        let is_alike = sorted(paths) == sorted(job.assembly.paths().ok()?)
            && sorted(reads.streams.clone()) == sorted(job.cluster.stream.clone())
            && (!job.evaluated.is_empty() || request["job_name"].as_str() == job.cluster.job_name.as_deref());
        let (options, parts) = (Deserialize::deserialize(&request["options"]).ok()?, request["parts"] == true);
        let spec = JobSpec { options, parts, evaluation: None, ..setup::spec(job, Vec::new()).ok()? };
        is_alike.then(|| Self { out: out.to_owned(), id, spec, reads })
    }

    /// Whether that job has made this result, or has read the very files that it was made of.
    pub fn speaks_for(&self, saved: &SavedJob) -> bool {
        saved.may_have_published(&self.spec, self.id) || self.reads.streams.is_empty() && self.has_files_of(saved)
    }

    /// Whether that job has read the very files that this result was made of, whatever streams they had.
    pub fn has_files_of(&self, saved: &SavedJob) -> bool {
        let stamp_of = |path: &str| match saved.sources.iter().find(|it| it.declared.name == path)?.declared.kind {
            SourceKind::File(facts) => Some(facts.stamp),
            _ => None,
        };
        // An evaluation saves two files of mates as two sources.
        let was_read = |lane: &ReadFiles| {
            let first = stamp_of(lane.paths.first());
            let both =
                first.zip(lane.paths.second().and_then(|it| stamp_of(it))).map(|(first, second)| first.with(second));
            both.or(first).is_some_and(|stamp| lane.stamps.contains(&stamp))
        };
        let lanes = saved.sources.iter().filter(|it| it.declared.kind != SourceKind::Stream);
        let saved_files: usize = lanes.map(|it| it.declared.files().files().count()).sum();
        saved_files == self.reads.files.iter().map(|it| it.paths.files().count()).sum::<usize>()
            && self.reads.files.iter().all(was_read)
    }
}

fn sorted<T: Ord>(mut names: Vec<T>) -> Vec<T> {
    names.sort();
    names
}
