//! A lane: one file of single reads, one file of interleaved pairs, or two files of mates.

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::checksums::Checksums;
use crate::error::{Cause, InputError};
use crate::object::open_in_order;
use crate::parse::Reading;
use crate::read_ahead::{Mates, ReadAhead};
use crate::sound_file::SoundFile;
use crate::stream_file::StreamFile;

/// The path that stands for standard input.
pub const STANDARD_INPUT: &str = "/dev/stdin";

/// A stream is read in pieces of at least this size, if it has them.
const BUFFER_BYTES: usize = 64 << 10;

/// Opens a file or a pipe. Standard input is taken as it is: opening it anew would go back to the start of a file, fail
/// for a socket, and wait for ever for the writer of a named pipe that has finished.
///
/// Any other descriptor is opened anew. One that stands in the middle of a file is refused, since either that or its rest may be meant.
pub fn open_file(path: &Path) -> io::Result<File> {
    if is_standard_input(path) {
        // A container may have nothing under that name.
        if path != STANDARD_INPUT {
            thresh_files::ensure_may_follow(path)?;
        }
        return io::stdin().as_fd().try_clone_to_owned().map(File::from);
    }
    let file = thresh_files::open_input(path)?;
    let size = file.metadata()?.len();
    if position_of_descriptor(path).is_some_and(|at| (1..size).contains(&at)) {
        let complaint =
            "it is the descriptor of a file that has been read in part; give the file by its name, or its rest as `-`";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, complaint));
    }
    Ok(file)
}

fn position_of_descriptor(path: &Path) -> Option<u64> {
    let descriptor = links(path).find(|it| is_descriptor(it.clone()))?;
    let facts = thresh_files::read_text(Path::new("/proc/self/fdinfo").join(descriptor.file_name()?)).ok()?;
    facts.lines().find_map(|line| line.strip_prefix("pos:"))?.trim().parse().ok()
}

/// Whether this leads to descriptor 0. Another descriptor of the same file has its own place in that.
fn is_standard_input(path: &Path) -> bool {
    path == STANDARD_INPUT || links(path).any(|it| it.ends_with("fd/0") && is_descriptor(it))
}

fn is_descriptor(path: PathBuf) -> bool {
    path.starts_with("/dev/fd") || path.starts_with("/proc/self/fd")
}

/// A path, and each that it leads to as a link, for as far as the system would follow them.
fn links(path: &Path) -> impl Iterator<Item = PathBuf> {
    std::iter::successors(Some(path.to_owned()), |it| Some(it.parent()?.join(it.read_link().ok()?))).take(41)
}

/// Whether a path can be read only once, or means something only to this process even if it leads to a regular file.
pub fn is_pipe(path: &Path) -> io::Result<bool> {
    Ok(path == STANDARD_INPUT
        || !crate::look_at(path)?.is_object
        || path.starts_with("/proc/self")
        || links(path).any(is_descriptor))
}

/// Whether a path is known to lead to a file that any process can read from its start, again and again.
pub fn is_regular_file(path: &Path) -> bool {
    matches!(is_pipe(path), Ok(false))
}

/// The same for some paths, where the answer decides how they are read. A failing disk gives none.
pub fn are_regular_files<'a>(paths: impl IntoIterator<Item = &'a Path>) -> Result<bool, InputError> {
    paths.into_iter().try_fold(true, |are_all, path| match is_pipe(path) {
        Err(error) if thresh_files::is_disk_failure(&error) => Err(InputError::unreadable(path, error)),
        is_pipe => Ok(are_all && matches!(is_pipe, Ok(false))),
    })
}

/// The least and the usual size of the queue of each of two pipes. While a batch is taken from one pipe, its mates collect
/// in the other, and they may be longer reads.
pub fn queue_bytes(batch_bytes: u64) -> RangeInclusive<u64> {
    batch_bytes.saturating_mul(2).saturating_add(2 << 20)..=batch_bytes.saturating_mul(8).saturating_add(32 << 20)
}

/// The files, or the streams, that are read together as one source of batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane<T> {
    /// Reads without mates.
    Single(T),
    /// Pairs, with each first mate followed by its second.
    Interleaved(T),
    /// The first mates and the second mates, in the same order.
    Paired(T, T),
}

/// A lane given by its paths.
pub type ReadFiles = Lane<PathBuf>;

impl<T> Lane<T> {
    /// Returns the lane's one or two files.
    pub fn files(&self) -> impl Iterator<Item = &T> {
        std::iter::once(self.first()).chain(self.second())
    }

    /// Does the same as [`Self::files`], but consumes the lane.
    pub fn into_files(self) -> impl Iterator<Item = T> {
        let (first, second) = match self {
            Self::Single(file) | Self::Interleaved(file) => (file, None),
            Self::Paired(first, second) => (first, Some(second)),
        };
        std::iter::once(first).chain(second)
    }

    /// Returns the only file, or that of the first mates. Its text decides where batches begin.
    pub fn first(&self) -> &T {
        let (Self::Single(first) | Self::Interleaved(first) | Self::Paired(first, _)) = self;
        first
    }

    /// Returns the file of the second mates, if they have one of their own.
    pub fn second(&self) -> Option<&T> {
        if let Self::Paired(_, second) = self { Some(second) } else { None }
    }

    /// Whether the lane holds pairs.
    pub fn has_pairs(&self) -> bool {
        !matches!(self, Self::Single(_))
    }

    /// Returns how much of the first file's text a batch spans. With a second file it is half of `batch_bytes`, so that
    /// a batch takes about the same memory in any kind of lane.
    pub fn batch_span(&self, batch_bytes: u64) -> u64 {
        batch_bytes.div_ceil(self.files().count() as u64)
    }

    /// Borrows the files.
    pub fn as_ref(&self) -> Lane<&T> {
        match self {
            Self::Single(file) => Lane::Single(file),
            Self::Interleaved(file) => Lane::Interleaved(file),
            Self::Paired(first, second) => Lane::Paired(first, second),
        }
    }

    /// Converts each file, in order.
    pub fn map<U>(self, mut convert: impl FnMut(T) -> U) -> Lane<U> {
        let Ok(lane) = self.try_map(|file| Ok::<_, std::convert::Infallible>(convert(file)));
        lane
    }

    /// Converts each file, in order, and stops at the first failure.
    pub fn try_map<U, E>(self, mut convert: impl FnMut(T) -> Result<U, E>) -> Result<Lane<U>, E> {
        Ok(match self {
            Self::Single(file) => Lane::Single(convert(file)?),
            Self::Interleaved(file) => Lane::Interleaved(convert(file)?),
            Self::Paired(first, second) => Lane::Paired(convert(first)?, convert(second)?),
        })
    }
}

impl<T: AsRef<Path>> fmt::Display for Lane<T> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}", self.first().as_ref().display())?;
        self.second().map_or(Ok(()), |second| write!(out, " and {}", second.as_ref().display()))
    }
}

/// A file or a pipe that is read once, from its start.
pub struct Stream<'a> {
    /// What errors call it.
    pub name: String,
    /// Its bytes, which may be compressed.
    pub reader: Box<dyn BufRead + Send + 'a>,
    /// This is set for a pipe, since a writer that has failed to start leaves one without reads.
    pub must_have_reads: bool,
    /// The rules by which it becomes batches.
    pub reading: Reading,
    /// If the bytes are those of a large gzip file, this may be read in their place.
    pub sound_file: Option<SoundFile>,
    /// How far it has passed its checksums while it is cut into batches. Those of a sound file are not counted.
    pub checksums: Checksums,
}

impl<'a> Stream<'a> {
    /// Names a reader.
    pub fn new(name: impl Into<String>, reader: impl BufRead + Send + 'a) -> Self {
        Self {
            name: name.into(),
            reader: Box::new(reader),
            must_have_reads: false,
            reading: Reading::Current,
            sound_file: None,
            checksums: Checksums::default(),
        }
    }

    /// Waits for the first byte, and returns whether the stream ends without one.
    pub fn is_empty(&mut self) -> io::Result<bool> {
        Ok(self.reader.fill_buf()?.is_empty())
    }
}

impl<T: AsRef<Path>> Lane<T> {
    /// Opens the files or pipes, to be cut into batches of `batch_bytes` of text. Two pipes may have one writer.
    /// Reading them fails once one has brought nothing for as long as `patience`, while the other is full.
    pub fn open(&self, batch_bytes: u64, patience: Duration) -> Result<Lane<Stream<'static>>, InputError> {
        self.open_with_queues(*queue_bytes(batch_bytes).end(), patience)
    }

    /// Does the same, if each of two pipes may have a queue of so many bytes.
    pub fn open_with_queues(&self, queue_bytes: u64, patience: Duration) -> Result<Lane<Stream<'static>>, InputError> {
        let (most_ahead, mates) = (queue_bytes as usize, Mates::new(patience));
        self.as_ref().try_map(|path| {
            let (path, name) = (path.as_ref(), path.as_ref().display().to_string());
            let unreadable = |error| Cause::from(error).in_file(&name);
            let is_pipe = is_pipe(path).map_err(unreadable)?;
            let owned = path.to_owned();
            let open = move || open_in_order(&owned, |path| open_file(path).and_then(StreamFile::new));
            let stream = if self.second().is_some() && is_pipe {
                Stream::new(name, ReadAhead::start(open, most_ahead, mates.clone()))
            } else {
                Stream::new(&name, BufReader::with_capacity(BUFFER_BYTES, open().map_err(unreadable)?))
            };
            // Whoever names /dev/null means to give nothing.
            Ok(Stream { must_have_reads: is_pipe && path != "/dev/null", ..stream })
        })
    }
}
