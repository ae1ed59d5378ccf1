//! The bytes of an input that can be read again: an *object* has a size, a version and ranged reads.
//!
//! All that reads such an input goes through here, so nothing else knows where it lies.

use std::borrow::Borrow;
use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use crate::hung::metadata_of;
use crate::prefetch;
use crate::stamp::Stamp;

/// What is at a path, as far as that can be told without opening it.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// Whether it is an object. A pipe or a folder is none.
    pub is_object: bool,
    /// On one host, this is the same under all of its paths.
    pub device_and_inode: (u64, u64),
}

/// Fails at once for a file that is [known to hang](crate::set_hung).
pub fn look_at(path: &Path) -> io::Result<Sighting> {
    metadata_of(path).map(|it| Sighting { is_object: it.is_file(), device_and_inode: (it.dev(), it.ino()) })
}

/// Opens an object or a named pipe, to be read once from its start.
pub fn open_from_start(path: &Path) -> io::Result<Box<dyn Read + Send>> {
    Ok(Box::new(thresh_files::open_input(path)?))
}

/// An open regular file. Any number of threads may read it at once.
#[derive(Debug)]
pub struct Object {
    file: File,
    size: u64,
    stamp: Stamp,
}

impl Object {
    /// Refuses a pipe, without opening it.
    pub fn open(path: &Path) -> io::Result<Self> {
        if !look_at(path)?.is_object {
            return Err(io::Error::new(ErrorKind::InvalidInput, "not a regular file"));
        }
        Self::of_file(thresh_files::open_to_read(path)?)
    }

    pub(crate) fn of_file(file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self { file, size: metadata.len(), stamp: Stamp::from_metadata(metadata) })
    }

    /// Its bytes when it was opened.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Fails unless all that has been read so far is of the version that was opened.
    pub(crate) fn ensure_unchanged(&self) -> io::Result<()> {
        crate::stream_file::ensure_unchanged(&self.file, self.stamp)
    }

    /// Reads some bytes, and none only at its end.
    pub(crate) fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.file.read_at(buffer, offset)
    }

    /// Fills the buffer, or fails.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    /// Starts to fetch a range that will be read soon. What follows it is for another host.
    pub(crate) fn prefetch(&self, range: Range<u64>) {
        prefetch::prefetch_only(&self.file, range);
    }

    /// The file that it is on this host.
    pub(crate) fn file(&self) -> Option<&File> {
        Some(&self.file)
    }
}

/// Reads an object in order.
pub(crate) struct InOrder<O> {
    object: O,
    pub offset: u64,
}

impl<O: Borrow<Object>> InOrder<O> {
    pub fn new(object: O) -> Self {
        Self::from(object, 0)
    }

    pub fn from(object: O, offset: u64) -> Self {
        Self { object, offset }
    }
}

impl<O: Borrow<Object>> Read for InOrder<O> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let object = self.object.borrow();
        let count = object.read_at(buffer, self.offset)?;
        object.file().inspect(|file| prefetch::keep_ahead(file, self.offset..self.offset + count as u64));
        self.offset += count as u64;
        Ok(count)
    }
}
