//! Where reads come from, and how their batches are named.

use std::fmt;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use thresh_reads::{Batch, Input, InputError};

/// Bytes of text for each byte of a compressed file.
const TYPICAL_COMPRESSION: u64 = 5;

/// Names a source of one job, across restarts.
pub type SourceId = u64;

/// A batch is named by where it stands, never by its content, because identical reads count twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchId {
    /// Its source.
    pub source: SourceId,
    /// Its place in that source, from 0.
    pub ordinal: u64,
}

impl BatchId {
    pub(crate) fn all_of(source: SourceId) -> RangeInclusive<Self> {
        Self { source, ordinal: 0 }..=Self { source, ordinal: u64::MAX }
    }
}

/// Says what a stream's batch name stands for. Of two that differ, the earlier was never acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pledge {
    pub id: BatchId,
    pub epoch: u64,
    pub digest: u64,
    /// Whether the stream ends with this batch.
    pub is_last: bool,
}

impl Pledge {
    pub fn of(id: BatchId, epoch: u64, batch: &Batch) -> Self {
        Self { id, epoch, digest: batch.digest(), is_last: batch.is_last() }
    }
}

/// A fixed hash of plain data.
pub(crate) fn hash_of(value: &impl Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(value).expect("plain data can be encoded"))
}

/// The number and digest of a source's batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceChecksum {
    /// How many batches.
    pub batches: u64,
    /// A digest of their ordinals and contents, whatever the order in which they were added.
    pub digest: u64,
}

impl SourceChecksum {
    /// Adds one batch.
    pub fn add(&mut self, ordinal: u64, batch_digest: u64) {
        self.merge(SourceChecksum { batches: 1, digest: hash_of(&(ordinal, batch_digest)) });
    }

    pub(crate) fn merge(&mut self, other: SourceChecksum) {
        self.batches += other.batches;
        self.digest = self.digest.wrapping_add(other.digest);
    }
}

/// What can be told of a file without reading it through.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileFacts {
    /// Its size in bytes.
    pub size: u64,
    /// Its time of modification. If only this has changed, the whole file is read to see whether more has.
    pub modified: Duration,
    pub(crate) fingerprint: u64,
    /// Known only if the file is not compressed, in which case any node that sees it can make any of its batches.
    pub(crate) batches: Option<u64>,
}

impl FileFacts {
    /// Looks at a file's two ends, unless its size and time of modification are still those of `earlier`.
    pub fn of(path: &Path, batch_size: u64, earlier: Option<FileFacts>) -> Result<Self, InputError> {
        let seen = size_and_time(path);
        if let Some(earlier) = earlier.filter(|earlier| seen == Some((earlier.size, earlier.modified))) {
            return Ok(earlier);
        }
        let modified = seen.unwrap_or_default().1;
        let input = Input::open(path)?;
        Ok(Self { size: input.size(), modified, fingerprint: input.fingerprint(), batches: input.batches(batch_size) })
    }

    /// Exact for a plain file, and a guess for a compressed one.
    pub(crate) fn likely_text_bytes(&self) -> u64 {
        if self.batches.is_some() { self.size } else { self.size * TYPICAL_COMPRESSION }
    }

    /// Whether the file has been written to or replaced since. One that has been removed is still as it was.
    pub(crate) fn are_outdated(&self, path: &Path) -> bool {
        size_and_time(path).is_some_and(|seen| seen != (self.size, self.modified))
    }
}

fn size_and_time(path: &Path) -> Option<(u64, Duration)> {
    let metadata = path.metadata().ok()?;
    let modified = metadata.modified().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Some((metadata.len(), modified.unwrap_or_default()))
}

/// How a source reaches the job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceKind {
    /// Nodes read it, and can read it again.
    File(FileFacts),
    /// A file that this node does not find. A job that has saved its batches does not need it.
    AbsentFile,
    /// A client submits it, and closes it.
    Stream,
}

/// An input as a node names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declared {
    /// A file's absolute path, or a stream's name.
    pub name: String,
    /// How it reaches the job.
    pub kind: SourceKind,
    /// The bytes of text in each of its batches.
    pub batch_size: u64,
}

impl Declared {
    /// A guess from a file's size: half of FASTQ is bases. It is 0 for a stream.
    pub fn likely_bases(&self) -> u64 {
        let SourceKind::File(facts) = self.kind else { return 0 };
        facts.likely_text_bytes() / 2
    }

    /// Batches belong to one job alone. Only its job state has the time of modification by which a change to the middle of
    /// a file is noticed, and nothing is known of a stream beforehand.
    pub(crate) fn id(&self, job: u64) -> Option<SourceId> {
        match &self.kind {
            SourceKind::File(facts) => {
                Some(hash_of(&(&self.name, job, self.batch_size, facts.size, facts.fingerprint)))
            }
            SourceKind::AbsentFile => None,
            SourceKind::Stream => Some(hash_of(&(&self.name, job))),
        }
    }
}

/// An input that the job has committed to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// What its batches are named by.
    pub id: SourceId,
    /// As it was first named.
    pub declared: Declared,
    /// Set when a stream's client closes it.
    pub closed: Option<SourceChecksum>,
}

impl Source {
    pub(crate) fn is_stream(&self) -> bool {
        self.declared.kind == SourceKind::Stream
    }

    /// Whether it is a stream that no client has closed yet.
    pub(crate) fn is_open(&self) -> bool {
        self.is_stream() && self.closed.is_none()
    }

    pub(crate) fn facts(&self) -> Option<&FileFacts> {
        if let SourceKind::File(facts) = &self.declared.kind { Some(facts) } else { None }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{} `{}`", if self.is_stream() { "stream" } else { "file" }, self.declared.name)
    }
}

/// Ascending numbers for a message, as in `0-3, 7`, cut short if there are many.
pub(crate) fn list_numbers(numbers: impl IntoIterator<Item = u64>) -> String {
    const MOST_RUNS: usize = 12;
    let numbers: Vec<u64> = numbers.into_iter().collect();
    let runs: Vec<_> = numbers.chunk_by(|&a, &b| a + 1 == b).collect();
    let text = |run: &&[u64]| match run {
        [first, .., last] => format!("{first}-{last}"),
        single => single[0].to_string(),
    };
    let shown = runs.iter().take(MOST_RUNS).map(text).collect::<Vec<_>>().join(", ");
    if runs.len() > MOST_RUNS { format!("{shown}, ... ({} in all)", numbers.len()) } else { shown }
}
