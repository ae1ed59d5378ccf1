//! The result files that a node has helped to publish, which later teams look at again.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use serde::{Deserialize, Serialize};
use thresh_files::out;

use crate::protocol::copies::Redundancy;
use crate::provenance::{AssemblyVersion, LaneDigest};

/// What one member remembers of the last time that its team published.
#[derive(Clone)]
pub(crate) struct Publication {
    pub outline: Outline,
    /// The files that this member may be able to see.
    pub files: Vec<PublishedFile>,
}

/// What all members know of a publication. The greatest is the latest.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Outline {
    pub epoch: u64,
    /// The digest of the reads that the result was made of.
    pub reads: u64,
    /// The files among those, and the assemblies that were evaluated.
    pub inputs: (Vec<LaneDigest>, Vec<BTreeSet<AssemblyVersion>>),
    /// The number of files that make up the result. File 0 is `contigs.fa`, or the manifest of the parts.
    pub file_count: usize,
    /// The number of all copies of all parts, which is 0 without `--parts`.
    pub part_copies: usize,
    /// How widely every file was spread.
    pub spread: Redundancy,
    /// A digest of the text of the manifest, under `--parts`.
    pub manifest: Option<u64>,
}

#[derive(Clone)]
pub(crate) struct PublishedFile {
    /// Its place among the files of the result.
    pub number: usize,
    pub path: PathBuf,
    pub version: FileVersion,
}

/// Tells a published file from one that has been changed or replaced since.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FileVersion {
    bytes: u64,
    modified: SystemTime,
}

impl FileVersion {
    pub fn of(path: &Path) -> Option<Self> {
        let metadata = out::own_file(path)?;
        Some(Self { bytes: metadata.len(), modified: metadata.modified().ok()? })
    }
}

/// How OUT stands. It differs once a team has published there, or a serving job has succeeded.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct OutState {
    receipt: Option<FileVersion>,
    pub is_served: bool,
}

impl OutState {
    pub fn of(folder: &Path) -> Self {
        let is_served = out::finished(folder).is_ok_and(|id| id.is_some_and(|id| out::is_serving(folder, id)));
        Self { receipt: FileVersion::of(&folder.join(out::RECEIPT)), is_served }
    }
}
