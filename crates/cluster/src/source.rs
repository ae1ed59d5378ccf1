//! The sources of a job's reads, and the ids of their batches.
//!
//! A source is a file, a pair of files of mates, or a stream that a client submits. It is cut into batches, which are
//! numbered from 0. A batch is the unit that is saved on two nodes and later scanned for k-mers.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use thresh_files::Whereabouts;
use thresh_reads::{BatchBuilder, Input, InputError, Lane, Stamp, Stamper, for_each_record_digest};

use crate::pairing::{Mates, Pairing};

/// FASTQ text is typically this many times the size of its compressed file.
const TYPICAL_COMPRESSION: u64 = 5;

/// Identifies a source within one job. It stays the same across restarts.
pub type SourceId = u64;

/// Identifies a batch by its position in its source. Its content would not do, because two batches with identical reads
/// must both be counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchId {
    /// Its source.
    pub source: SourceId,
    /// Its place in that source, from 0.
    pub ordinal: u64,
}

/// One of the contents that have been saved under a batch's name. Nearly every name has just one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BatchVersion {
    pub id: BatchId,
    pub digest: u64,
    /// The epoch in which it was first saved.
    pub epoch: u64,
    /// The [`FileFacts::stamp`] of the files from which it was read, [as an origin](Stamp::as_origin). It means nothing for a stream.
    pub origin: Stamp,
}

/// The digest of each batch of a stream, in order. A client closes its stream with this list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchDigests(Vec<u64>);

impl BatchDigests {
    /// Records the digest of one batch. Batches may come in any order, but all must come in the end.
    pub fn insert(&mut self, ordinal: u64, digest: u64) {
        self.0.resize(self.0.len().max(ordinal as usize + 1), 0);
        self.0[ordinal as usize] = digest;
    }

    /// The number of batches.
    pub fn batches(&self) -> u64 {
        self.0.len() as u64
    }

    /// The short form of this list, which is all that the leader keeps.
    pub fn checksum(&self) -> SourceChecksum {
        let mut checksum = SourceChecksum::default();
        self.0.iter().zip(0..).for_each(|(&digest, ordinal)| checksum.add(ordinal, digest));
        checksum
    }

    pub(crate) fn get(&self, ordinal: u64) -> Option<u64> {
        self.0.get(ordinal as usize).copied()
    }
}

impl FromIterator<u64> for BatchDigests {
    fn from_iter<I: IntoIterator<Item = u64>>(digests: I) -> Self {
        Self(digests.into_iter().collect())
    }
}

/// Returns a hash of a value that is the same on every node and in every run.
pub(crate) fn hash_of(value: &impl Serialize) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(value).expect("plain data can be encoded"))
}

/// The number and digest of a source's batches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SourceChecksum {
    /// The number of batches.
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

/// What can be told of a source's one or two files without reading them through.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
pub struct FileFacts {
    /// The total size in bytes.
    pub size: u64,
    /// The stamp of the files together. If only this has changed, they are read through to see whether their reads have.
    pub stamp: Stamp,
    /// A digest of the size and of both ends of each file.
    pub fingerprint: u64,
    /// The number of batches, for an uncompressed file of single reads. Any node that sees such a file can make any of
    /// its batches alone.
    pub(crate) batches: Option<u64>,
    /// Whether any of the files is compressed.
    pub(crate) is_compressed: bool,
    /// The size of the text. It is exact for uncompressed files, and a guess for compressed ones.
    pub likely_text_bytes: u64,
    /// What their decoders need, if they were compressed with long windows.
    pub long_window_bytes: u64,
    /// See [`Input::container_bases`].
    #[serde(default)]
    pub(crate) container_bases: u64,
}

/// The size of a file's text as a node guesses it, without reading any.
pub fn likely_text_bytes(input: &Input) -> u64 {
    if input.has_alignments() {
        return input.estimated_text_bytes();
    }
    input.size() * if input.is_compressed() { TYPICAL_COMPRESSION } else { 1 }
}

impl FileFacts {
    /// Looks at both ends of each file.
    pub fn of(files: &Lane<impl AsRef<Path>>, batch_size: u64, stamper: Stamper) -> Result<Self, InputError> {
        // The stamp comes first, so that a change at any later moment outdates it.
        let stamp = stamp_of(files, stamper)?;
        let inputs = files.as_ref().try_map(Input::open)?;
        Ok(Self {
            size: inputs.files().map(Input::size).sum(),
            stamp,
            fingerprint: hash_of(&inputs.files().map(Input::fingerprint).collect::<Vec<_>>()),
            batches: inputs.first().batches(batch_size).filter(|_| !inputs.has_pairs()),
            is_compressed: inputs.files().any(Input::is_compressed),
            likely_text_bytes: inputs.files().map(likely_text_bytes).sum(),
            long_window_bytes: inputs.files().map(Input::long_window_bytes).sum(),
            container_bases: inputs.first().container_bases(),
        })
    }

    /// Whether the files are known to be as they were when these facts were taken. One that has lost its path is not,
    /// since a reader that has it open would see what is written to it under another.
    pub fn are_current(&self, files: &Lane<&str>, stamper: Stamper) -> bool {
        stamp_of(files, stamper).is_ok_and(|stamp| stamp == self.stamp)
    }
}

fn stamp_of(files: &Lane<impl AsRef<Path>>, stamper: Stamper) -> Result<Stamp, InputError> {
    let stamp = |path: &Path| stamper(path).map_err(|error| InputError::unreadable(path, error));
    let stamps = files.as_ref().try_map(|path| stamp(path.as_ref()))?;
    Ok(stamps.first().with(stamps.second().copied().unwrap_or_default()))
}

/// How a source reaches the job.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SourceKind {
    /// Nodes read it, and can read it again.
    File(FileFacts),
    /// This node cannot find the file. That is no error if its batches are already saved, or if another node can read
    /// it.
    AbsentFile,
    /// A client submits it, and closes it.
    Stream,
}

/// Files that begin with so many equal records are taken for copies. A single one may well be all N.
const TELLING_RECORDS: usize = 4;

/// What a file is, whatever its path, as seen by the node that named it first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileIdentity {
    pub(crate) path: String,
    /// A digest of its first records, which its copies share however they are compressed or added to.
    pub(crate) start: u64,
    /// What that would be if it ended after its first record, after its second, and so on.
    #[serde(default)]
    pub(crate) shorter_starts: Vec<u64>,
    /// Whether it is BAM or CRAM. Its start is then that of its bytes, since decoding may take a whole reference.
    #[serde(default)]
    pub(crate) has_alignments: bool,
    /// A digest of the host's name.
    pub(crate) host: u64,
    pub(crate) device_and_inode: (u64, u64),
}

impl FileIdentity {
    /// Gives `None` for a file without reads, since counting that twice changes nothing.
    pub fn of(path: &str, host: &str) -> Result<Option<Self>, InputError> {
        let sighting =
            thresh_reads::look_at(path.as_ref()).map_err(|error| InputError::unreadable(path.as_ref(), error))?;
        let mut records = Vec::new();
        let read = for_each_record_digest(path, |name, letters| {
            records.push(hash_of(&(name, letters)));
            if records.len() < TELLING_RECORDS { Ok(()) } else { Err(None::<InputError>) }
        });
        // Damage ends the job when the file is read.
        if let Some(error) = read.err().flatten().filter(|error| !error.is_bad_content()) {
            return Err(error);
        }
        let has_alignments = records.len() == 1 && Input::open_alignments(path)?.is_some();
        let (path, device_and_inode) = (path.to_owned(), sighting.device_and_inode);
        Ok((!records.is_empty()).then(|| Self {
            path,
            start: hash_of(&records),
            shorter_starts: (1..records.len()).map(|count| hash_of(&&records[..count])).collect(),
            has_alignments,
            host: hash_of(&host),
            device_and_inode,
        }))
    }
}

/// Under `--peers`, the stream of a pipe is named by its path, this, and the number of the node that reads it.
pub const BEFORE_READER: &str = " of node ";

/// An input as one node declares it to the job, from its command line.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declared {
    /// A file's absolute path, or a stream's name.
    pub name: String,
    /// Where the mates of its reads are. Two files of mates are one source, named after the first.
    pub pairing: Pairing,
    /// How it reaches the job.
    pub kind: SourceKind,
    /// The bytes of text in each of its batches.
    pub batch_size: u64,
    /// Tells whether another input names one of its files too. It is empty for a stream.
    pub identities: Vec<FileIdentity>,
    /// Whether the command pairs no reads at all, so that these may have mates although they are taken as single.
    pub ignores_mates: bool,
}

/// The inputs of a node, as it shows them to one that cannot read its own.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShownInputs {
    /// What it has declared.
    pub declared: Vec<Declared>,
    /// For the path of each file, what [`Whereabouts::of`] gives.
    pub whereabouts: BTreeMap<PathBuf, Vec<Whereabouts>>,
}

impl ShownInputs {
    /// Looks at the files.
    pub(crate) fn of(declared: Vec<Declared>) -> Self {
        let files = declared.iter().filter(|it| it.kind != SourceKind::Stream).flat_map(|it| it.files().into_files());
        Self { whereabouts: files.map(|path| (path.into(), Whereabouts::of(path.as_ref()))).collect(), declared }
    }
}

impl Declared {
    /// Returns the paths of its one or two files.
    pub fn files(&self) -> Lane<&str> {
        match &self.pairing.mates {
            Mates::None => Lane::Single(&self.name),
            Mates::Interleaved => Lane::Interleaved(&self.name),
            Mates::InFile(second) => Lane::Paired(&self.name, second),
        }
    }

    /// Whether it is BAM or CRAM. The records of `4d8eec97` do not say.
    pub(crate) fn has_alignments(&self) -> bool {
        self.identities.iter().any(|it| it.has_alignments)
    }

    /// Whether it is the stream of a pipe that a node of `--peers` reads.
    pub(crate) fn is_pipe_of_peer(&self) -> bool {
        self.kind == SourceKind::Stream && self.name.contains(BEFORE_READER)
    }

    /// Returns its paths as the command gave them. The name of a pipe may also say which node reads it.
    pub fn paths(&self) -> Lane<&str> {
        let reader = self.name.rfind(BEFORE_READER).filter(|_| self.is_pipe_of_peer());
        self.files().map(|path| if path == self.name { &path[..reader.unwrap_or(path.len())] } else { path })
    }

    /// Takes the facts of its files anew, unless they are as they were. A failure to look leaves the facts as they are,
    /// since it does not show that the files have gone. They must not be read by those facts.
    pub(crate) fn look_again(&mut self, stamper: Stamper) -> Result<(), InputError> {
        let files = self.files();
        if matches!(self.kind, SourceKind::File(facts) if facts.are_current(&files, stamper)) {
            return Ok(());
        }
        match FileFacts::of(&files, self.batch_size, stamper) {
            Ok(facts) => self.kind = SourceKind::File(facts),
            Err(error) if error.is_not_found() || error.is_bad_content() => self.kind = SourceKind::AbsentFile,
            Err(error) => return Err(error),
        }
        Ok(())
    }

    /// Guesses the number of bases from the size of the files: about half of FASTQ text is bases. Returns 0 for a
    /// stream.
    pub fn likely_bases(&self) -> u64 {
        let SourceKind::File(facts) = self.kind else { return 0 };
        facts.likely_text_bytes / 2
    }

    /// Whether this may be what has become of a file that was `damaged`. It must begin with the same reads and be no
    /// shorter, unless the user vouches for it.
    pub(crate) fn mends(&self, damaged: &Self, is_vouched_for: bool) -> bool {
        let (SourceKind::File(now), SourceKind::File(then)) = (&self.kind, &damaged.kind) else { return false };
        let starts = |it: &Self| Vec::from_iter(it.identities.iter().map(|file| file.start));
        self.is_named_like(damaged) && (is_vouched_for || starts(self) == starts(damaged) && now.size >= then.size)
    }

    /// Whether the command lines say the same of both.
    pub fn is_named_like(&self, other: &Self) -> bool {
        (&self.name, &self.pairing, self.batch_size) == (&other.name, &other.pairing, other.batch_size)
    }

    /// The most text in one of its batches, apart from the end of a long record.
    pub fn largest_batch_bytes(&self) -> u64 {
        match self.kind {
            SourceKind::File(facts) if !facts.is_compressed => self.batch_size.min(facts.size),
            SourceKind::File(facts) if facts.container_bases > self.batch_size / 2 => {
                facts.container_bases + self.batch_size / 2
            }
            _ => self.batch_size.min(BatchBuilder::MAX_BASES as u64),
        }
    }

    /// Returns the id of the source, or `None` if its file is absent.
    ///
    /// The id includes the job's, so that no job uses batches that another has saved. It could not tell whether they
    /// are still right, since the content of a stream is not known in advance.
    pub(crate) fn id(&self, job: u64) -> Option<SourceId> {
        match &self.kind {
            SourceKind::File(facts) => {
                Some(hash_of(&(self.files(), job, self.batch_size, facts.size, facts.fingerprint)))
            }
            SourceKind::AbsentFile => None,
            SourceKind::Stream => Some(hash_of(&(&self.name, job))),
        }
    }
}

/// An input that the job has committed to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// The id under which its batches are saved.
    pub id: SourceId,
    /// The input as it was first declared.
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

    pub(crate) fn is_compressed(&self) -> bool {
        self.facts().is_some_and(|facts| facts.is_compressed)
    }

    pub(crate) fn facts(&self) -> Option<&FileFacts> {
        if let SourceKind::File(facts) = &self.declared.kind { Some(facts) } else { None }
    }
}

impl fmt::Display for Source {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self.declared.files() {
            _ if self.is_stream() => write!(out, "stream `{}`", self.declared.name),
            Lane::Paired(first, second) => write!(out, "file `{first}` with its mates in `{second}`"),
            Lane::Single(name) | Lane::Interleaved(name) => write!(out, "file `{name}`"),
        }
    }
}

/// Formats ascending numbers for a message, as in `0-3, 7`. A long list is cut short.
pub(crate) fn list_numbers(numbers: impl IntoIterator<Item = u64>) -> String {
    const MOST_RUNS: usize = 12;
    let numbers: Vec<u64> = numbers.into_iter().collect();
    let runs = runs_of(numbers.iter().copied());
    let shown = runs[..runs.len().min(MOST_RUNS)].join(", ");
    if runs.len() > MOST_RUNS { format!("{shown}, ... ({} in all)", numbers.len()) } else { shown }
}

/// Each run of consecutive numbers as text, such as `3` or `5-8`.
pub(crate) fn runs_of(numbers: impl IntoIterator<Item = u64>) -> Vec<String> {
    let text = |run: &[u64]| match run {
        [first, .., last] => format!("{first}-{last}"),
        single => single[0].to_string(),
    };
    Vec::from_iter(numbers).chunk_by(|&a, &b| a + 1 == b).map(text).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_cannot_be_read_is_not_taken_for_one_without_reads() {
        let folder = tempfile::tempdir().unwrap();
        let [empty, gone] = ["empty.fq", "gone.fq"].map(|name| folder.path().join(name).display().to_string());
        std::fs::write(&empty, "").unwrap();
        assert_eq!(FileIdentity::of(&empty, "host").unwrap(), None);
        // A folder can be opened, and reading it then fails.
        for path in [&gone, folder.path().to_str().unwrap()] {
            assert!(FileIdentity::of(path, "host").is_err(), "{path}");
        }
    }
}
