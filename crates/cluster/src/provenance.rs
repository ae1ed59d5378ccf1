//! Records which reads a result was made of, on all nodes, so that `thresh check` can compare them with the files.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use thresh_reads::{InputError, Lane, SequenceDigest, Stamp, Stamper};

use crate::source::{Declared, FileFacts, SourceChecksum, SourceKind, hash_of};

/// The reads of a whole job. It is kept in OUT with the results.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Provenance {
    /// The sources that were files.
    pub files: Vec<ReadLane>,
    /// The names of the streams and pipes, which cannot be compared afterwards.
    pub streams: Vec<String>,
    /// What each of those was closed with. The first release did not record that.
    #[serde(default)]
    pub closings: Vec<SourceChecksum>,
    /// The [`digest_of_names`] of each node that has named its own inputs.
    pub names: BTreeMap<usize, u64>,
    /// For each assembly or relative, the digest of what was read, and the versions that are known to have that.
    pub assemblies: Vec<BTreeSet<AssemblyVersion>>,
}

impl Provenance {
    /// The short form of its files.
    pub(crate) fn digests(&self) -> Vec<LaneDigest> {
        self.files.iter().map(ReadLane::digest).collect()
    }

    /// The digest of each assembly or relative.
    pub(crate) fn contents(&self) -> Vec<Option<&AssemblyVersion>> {
        self.assemblies.iter().map(BTreeSet::last).collect()
    }

    /// Whether these inputs, and no others, were read. [`ComparedFiles::doubted`] finds those that may have been edited.
    pub(crate) fn has_only_files_of(&self, inputs: &[Declared]) -> bool {
        let name = |input: &Declared| match &input.kind {
            SourceKind::File(facts) => {
                Some(ReadLane::of(input, facts, SourceChecksum::default(), Vec::new()).digest().name)
            }
            _ => None,
        };
        let read = BTreeSet::from_iter(self.files.iter().map(|lane| Some(lane.digest().name)));
        self.streams.is_empty() && read == BTreeSet::from_iter(inputs.iter().map(name))
    }
}

/// Tells the versions of an assembly apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AssemblyVersion {
    /// It is one file. Copies with different stamps may yet be equal.
    File(Stamp),
    /// It is in parts, and their manifest has this checksum.
    Parts(u32),
    /// Its sequences have this [digest](SequenceDigest). Earlier releases seldom recorded one, and then of the file's bytes.
    Content(u64),
}

impl AssemblyVersion {
    /// Gives the version that this host has, if any, and the path of each of its files that is here. Results will be as closed as those.
    pub fn find(path: &Path, stamper: Stamper) -> io::Result<Option<(Self, Vec<Option<PathBuf>>)>> {
        thresh_files::parts::files_of(path).iter().for_each(|file| thresh_files::heed_mode(file));
        match stamper(path) {
            Ok(stamp) => {
                thresh_files::parts::ensure_not_displaced(path)?;
                thresh_reads::open_from_start(path).map(|_| Some((Self::File(stamp), vec![Some(path.to_owned())])))
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Ok(thresh_files::parts::locate(path).map(|(crc32, paths)| (Self::Parts(crc32), paths)))
            }
            // The file may well be there, and the parts beside it may be those of another assembly.
            Err(error) => Err(error),
        }
    }

    /// Whether this, the version at `path`, is known to be one of those without reading it.
    pub(crate) fn is_listed_in(self, versions: &BTreeSet<Self>, path: &Path) -> bool {
        versions.contains(&self) && !Stamp::may_hide_edit(path)
    }

    /// Whether it has the sequences of those that were `read`. It may read the file through, for as long as `goes_on` says so.
    pub fn is_among(self, read: &BTreeSet<Self>, path: &Path, goes_on: impl Fn() -> bool) -> Result<bool, InputError> {
        if self.is_listed_in(read, path) || !matches!(self, Self::File(_)) {
            return Ok(read.contains(&self));
        }
        match SequenceDigest::of(path, || if goes_on() { Ok(()) } else { Err(None::<InputError>) }) {
            Err(Some(error)) if !error.is_bad_content() => Err(error),
            digest => Ok(digest.is_ok_and(|it| read.contains(&Self::Content(it.number())))),
        }
    }
}

/// What a job has read from one file, or from two of mates.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadLane {
    /// Their absolute paths.
    pub paths: Lane<String>,
    #[serde(deserialize_with = "not_zero")]
    pub(crate) batch_size: u64,
    pub(crate) fingerprint: u64,
    pub(crate) checksum: SourceChecksum,
    /// The stamps under which the files are known to have given those batches. That of the copy that was read comes first.
    pub(crate) stamps: Vec<Stamp>,
}

fn not_zero<'de, D: serde::Deserializer<'de>>(number: D) -> Result<u64, D::Error> {
    std::num::NonZeroU64::deserialize(number).map(Into::into)
}

/// The short form of a [`ReadLane`], which goes to every node with the news of a success.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LaneDigest {
    name: u64,
    checksum: SourceChecksum,
    stamp: Option<Stamp>,
}

/// The files that a member has seen while they were known to give the job's batches.
#[derive(Default)]
pub(crate) struct ComparedFiles(BTreeSet<(u64, SourceChecksum)>);

impl ComparedFiles {
    pub fn extend(&mut self, lanes: impl Iterator<Item = ReadLane>) {
        self.0.extend(lanes.map(|it| (it.digest().name, it.checksum)));
    }

    /// Gives those of a node's `inputs` that are not known to hold the reads which have been `assembled` under their
    /// names, each with those reads. Its copies may never have been compared, if it was out of the team.
    pub fn doubted(&self, inputs: &[Declared], assembled: &[LaneDigest]) -> Vec<ReadLane> {
        let assembled = BTreeMap::from_iter(assembled.iter().map(|it| (it.name, it)));
        let doubt = |input: &Declared| {
            let SourceKind::File(facts) = input.kind else { return None };
            let mut lane = ReadLane::of(input, &facts, SourceChecksum::default(), Vec::new());
            if let Some(read) = assembled.get(&lane.digest().name) {
                (lane.checksum, lane.stamps) = (read.checksum, Vec::from_iter(read.stamp));
            }
            let is_known = lane.stamps.contains(&facts.stamp) || self.0.contains(&(lane.digest().name, lane.checksum));
            (!is_known).then_some(lane)
        };
        inputs.iter().filter_map(doubt).collect()
    }
}

impl ReadLane {
    pub(crate) fn of(input: &Declared, facts: &FileFacts, checksum: SourceChecksum, stamps: Vec<Stamp>) -> Self {
        let paths = input.files().map(str::to_owned);
        Self { paths, batch_size: input.batch_size, fingerprint: facts.fingerprint, checksum, stamps }
    }

    pub(crate) fn digest(&self) -> LaneDigest {
        let name = hash_of(&(&self.paths, self.batch_size, self.fingerprint));
        LaneDigest { name, checksum: self.checksum, stamp: self.stamps.first().copied() }
    }

    /// Whether this host's files at these paths hold these reads. Where that is in doubt, they are read through, and
    /// `on_batch` is called for each batch.
    pub fn is_unchanged(&self, threads: usize, on_batch: impl Fn() + Sync) -> Result<bool, InputError> {
        let (paths, checksum) = (self.paths.as_ref().map(Path::new), Mutex::new(SourceChecksum::default()));
        let facts = FileFacts::of(&paths, self.batch_size, Stamp::of)?;
        let is_known = self.stamps.contains(&facts.stamp) && !paths.files().any(|path| Stamp::may_hide_edit(path));
        if facts.fingerprint != self.fingerprint || is_known {
            return Ok(facts.fingerprint == self.fingerprint);
        }
        let add = |ordinal, batch: thresh_reads::Batch| {
            checksum.lock().add(ordinal, batch.digest());
            on_batch();
            Ok::<_, InputError>(())
        };
        paths.for_each_batch(self.batch_size, threads, || true, add)?;
        Ok(checksum.into_inner() == self.checksum)
    }
}

/// A digest of the names of some inputs and of how they are paired, whatever their order. The pairing does not count for a
/// job that `pairs_nothing`, since that takes over the pairs which an earlier one has saved.
pub fn digest_of_names<'a>(inputs: impl IntoIterator<Item = &'a Declared>, pairs_nothing: bool) -> u64 {
    let digest = |input: &Declared| match pairs_nothing && input.pairing.given_as.is_counted() {
        true => input.paths().files().map(hash_of).fold(0, u64::wrapping_add),
        false => hash_of(&(&input.name, &input.pairing)),
    };
    inputs.into_iter().map(digest).fold(0, u64::wrapping_add)
}
