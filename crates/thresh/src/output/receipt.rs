//! Says which reads a finished result was made of.
//!
//! Samples are often staged at one path in turn. Once a file is gone or a stream is closed, its name no longer says which
//! reads a command means, but the receipt of a result that the command names does.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::Deserialize;
use thresh_cluster::{AssemblyVersion, SourceChecksum, Task};
use thresh_reads::{Lane, Stamp};

use crate::args::Job;

/// What a receipt says of the reads. It does not matter what has become of the result's files.
#[derive(Clone)]
pub struct Receipt {
    pub out: PathBuf,
    /// It is `None` if the receipt cannot be read or trusted, and so may speak against any reads.
    pub reads: Option<Reads>,
    /// The id of its result.
    pub id: u64,
    /// Whether the command's assembly is not known to belong to that result, and may have come from anywhere.
    pub is_only_beside: bool,
}

/// The part of a [`thresh_cluster::Provenance`] that tells samples apart.
#[derive(Clone, Default, Deserialize)]
pub struct Reads {
    pub files: Vec<ReadFiles>,
    pub streams: Vec<String>,
    #[serde(default)]
    pub closings: Vec<SourceChecksum>,
    #[serde(default)]
    pub assemblies: Vec<BTreeSet<AssemblyVersion>>,
}

#[derive(Clone, Deserialize)]
pub struct ReadFiles {
    pub paths: Lane<String>,
    pub checksum: SourceChecksum,
    pub stamps: Vec<Stamp>,
}

impl Receipt {
    /// Those of the assemblies that a command evaluates, or else of the result that it would replace, or else of the contigs that it orders.
    pub fn named_by(job: &Job) -> Vec<Self> {
        let Some(subject) = job.task.evaluated().first() else { return Vec::from_iter(Self::of(&job.assembly.out)) };
        // Scaffolds say which Hi-C they were made of, but speak for it only beside the same contigs.
        if let Some(own) = Self::of(&job.assembly.out).filter(|_| matches!(job.task, Task::Scaffold(_))) {
            let found = AssemblyVersion::find(subject, Stamp::of).ok().flatten();
            let ordered = own.reads.as_ref().and_then(|it| it.assemblies.first());
            let is_of_subject = found.zip(ordered).is_some_and(|((version, _), ordered)| ordered.contains(&version));
            return vec![Self { is_only_beside: !is_of_subject, ..own }];
        }
        let around = |path: &PathBuf| {
            let path = path.canonicalize().unwrap_or_else(|_| path.clone());
            let (out, name) = (path.parent()?, path.file_name()?.to_string_lossy());
            // Compressing adds one ending.
            let names = [&*name, name.rsplit_once('.').map_or(&*name, |(stem, _)| stem)];
            let is_listed = thresh_files::out::held_names(out).iter().any(|it| names.contains(&it.as_str()));
            Some(Self { is_only_beside: !is_listed, ..Self::of(out)? })
        };
        job.task.evaluated().iter().filter_map(around).collect()
    }

    /// See [`thresh_cluster::Config::streams_of_results`]. The first release did not list the closings.
    pub fn streams_named_by(job: &Job) -> BTreeMap<String, Vec<SourceChecksum>> {
        let all = Self::named_by(job).into_iter().filter_map(|it| it.reads).filter(|it| !it.closings.is_empty());
        let (streams, closings): (Vec<_>, Vec<_>) = all.map(|it| (it.streams, it.closings)).unzip();
        streams.concat().into_iter().map(|name| (name, closings.concat())).collect()
    }

    /// `thresh reference` does not say what it has read, so its result counts as none.
    pub fn of(out: &Path) -> Option<Self> {
        let (id, reads) = match thresh_files::out::held_request(out).transpose()? {
            Ok((id, request)) => (id, Some(Reads::deserialize(&request["reads"]).ok()?)),
            Err(_) => (0, None),
        };
        Some(Self { out: out.to_owned(), reads, id, is_only_beside: false })
    }
}
