//! The bytes of an input that can be read again: an *object* is a regular file or is at a URL, and has a size, a version and ranged reads.
//!
//! All that reads such an input goes through here, so nothing else knows where it lies.

use std::borrow::Borrow;
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use xxhash_rust::xxh3::xxh3_64;

use crate::hung::{ensure_not_hung, metadata_of};
use crate::prefetch;
use crate::remote::Remote;
use crate::stamp::{Stamp, await_next_tick};
use crate::url::{self, AtUrl};

/// What is at a path, as far as that can be told without opening it.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// Whether it is an object. A pipe or a folder is none.
    pub is_object: bool,
    /// On one host, this is the same under all of its paths.
    pub device_and_inode: (u64, u64),
}

/// See [`take_unreadable_for_gone`].
static IS_UNREADABLE_GONE: AtomicBool = AtomicBool::new(false);

/// Makes [`look_at`] say that an input is not found if it is closed to this user, or its server does not answer.
pub fn take_unreadable_for_gone() {
    IS_UNREADABLE_GONE.store(true, Relaxed);
    url::retry_for(std::time::Duration::ZERO);
}

/// Fails at once for a file that is [known to hang](crate::set_hung).
///
/// An object that its server refuses is not found. A private store refuses one that is deleted, and an expired link may be the last.
pub fn look_at(path: &Path) -> io::Result<Sighting> {
    let is_unreadable_gone = IS_UNREADABLE_GONE.load(Relaxed);
    let gone = |error: io::Error| io::Error::new(ErrorKind::NotFound, error.to_string());
    let is_closed = |error: &io::Error| error.kind() == ErrorKind::PermissionDenied;
    if let Some(name) = url_in(path)? {
        return match url::version_of(name) {
            Ok(_) => Ok(Sighting { is_object: true, device_and_inode: (0, xxh3_64(name.as_bytes())) }),
            Err(error) => Err(if is_unreadable_gone || is_closed(&error) { gone(error) } else { error }),
        };
    }
    let found = metadata_of(path);
    if is_unreadable_gone
        && found.as_ref().map_or_else(is_closed, Metadata::is_file)
        && let Some(error) = thresh_files::open_to_read(path).err().filter(is_closed)
    {
        return Err(gone(error));
    }
    found.map(|it| Sighting { is_object: it.is_file(), device_and_inode: (it.dev(), it.ino()) })
}

impl Stamp {
    /// Looks at the file that a path leads to now.
    pub fn of(path: &Path) -> io::Result<Self> {
        if let Some(name) = url_in(path)? {
            return url::confirmed_stamp_of(name);
        }
        let cached = metadata_of(path)?;
        // NFS asks its server only when a file is opened. Opening a pipe would disturb its writer.
        let opened = cached.is_file().then(|| thresh_files::open_to_read(path).ok()).flatten();
        opened.map_or(Ok(cached), |file| file.metadata()).inspect(await_next_tick).map(Self::from_metadata)
    }
}

/// The path as text, if it is a URL.
pub(crate) fn url_in(path: &Path) -> io::Result<Option<&str>> {
    path.to_str().filter(|it| url::is_url(it)).map(|name| ensure_not_hung(path).map(|()| name)).transpose()
}

/// Opens an object or a named pipe, to be read once from its start.
pub fn open_from_start(path: &Path) -> io::Result<Box<dyn Read + Send>> {
    open_in_order(path, |path| thresh_files::open_input(path))
}

/// Does the same, and has anything but a URL opened by `open_here`.
pub(crate) fn open_in_order<R: Read + Send + 'static>(
    path: &Path,
    open_here: impl FnOnce(&Path) -> io::Result<R>,
) -> io::Result<Box<dyn Read + Send>> {
    Ok(if url::is_url(path) { Box::new(InOrder::new(Object::open(path)?)) } else { Box::new(open_here(path)?) })
}

/// An open regular file, or a [`Remote`] one. Any number of threads may read it at once.
#[derive(Debug)]
pub struct Object {
    place: Place,
    size: u64,
}

#[derive(Debug)]
enum Place {
    /// With its stamp when it was opened.
    Here(File, Stamp),
    Remote(Box<dyn Remote>),
}

impl Object {
    /// Refuses a pipe, without opening it.
    pub fn open(path: &Path) -> io::Result<Self> {
        if let Some(name) = url_in(path)? {
            return AtUrl::open(name).map(Self::remote);
        } else if !look_at(path)?.is_object {
            return Err(io::Error::new(ErrorKind::InvalidInput, "not a regular file"));
        }
        Self::of_file(thresh_files::open_to_read(path)?)
    }

    /// Takes one that is not on this host.
    pub fn remote(remote: impl Remote + 'static) -> Self {
        Self { size: remote.size(), place: Place::Remote(Box::new(remote)) }
    }

    pub(crate) fn of_file(file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        Ok(Self { size: metadata.len(), place: Place::Here(file, Stamp::from_metadata(metadata)) })
    }

    /// Its bytes when it was opened.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Fails unless all that has been read so far is of the version that was opened. A remote one shows that by its stamp, and at its end.
    pub(crate) fn ensure_unchanged(&self) -> io::Result<()> {
        match &self.place {
            Place::Here(file, stamp) => crate::stream_file::ensure_unchanged(file, *stamp),
            Place::Remote(_) => Ok(()),
        }
    }

    /// Reads some bytes, and none only at its end.
    pub(crate) fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        match &self.place {
            Place::Here(file, _) => file.read_at(buffer, offset),
            Place::Remote(remote) => remote.read_at(buffer, offset),
        }
    }

    /// Fills the buffer, or fails.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        match self.file() {
            Some(file) => file.read_exact_at(buffer, offset),
            None => InOrder::from(self, offset).read_exact(buffer),
        }
    }

    /// Says that this thread is about to read a range in order, and perhaps a little more.
    pub(crate) fn announce(&self, range: Range<u64>) {
        if let Place::Remote(remote) = &self.place {
            remote.announce(range);
        }
    }

    /// Starts to fetch a range that will be announced soon. What follows it is for another host.
    pub(crate) fn prefetch(&self, range: Range<u64>) {
        match &self.place {
            Place::Here(file, _) => prefetch::prefetch_only(file, range),
            Place::Remote(remote) => remote.prefetch(range),
        }
    }

    /// The file that it is on this host.
    pub(crate) fn file(&self) -> Option<&File> {
        if let Place::Here(file, _) = &self.place { Some(file) } else { None }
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
