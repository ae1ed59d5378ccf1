//! Reads a pipe or a file once, from where it stands to its end.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::time::Duration;

use crate::stamp::Stamp;

/// Standard input may have been made non-blocking by a process that shares it. It is then looked at this often.
const POLL: Duration = Duration::from_millis(1);

/// A regular file gives no byte once it has changed, so what it gives is never a mixture of two versions.
pub(crate) struct StreamFile {
    file: File,
    /// Only a regular file has one.
    stamp: Option<Stamp>,
}

impl StreamFile {
    pub fn new(file: File) -> io::Result<Self> {
        let stamp = Some(file.metadata()?).filter(Metadata::is_file).map(Stamp::from_metadata);
        Ok(Self { file, stamp })
    }
}

impl Read for StreamFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = loop {
            match self.file.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::sleep(POLL),
                result => break result?,
            }
        };
        self.stamp.map_or(Ok(()), |stamp| ensure_unchanged(&self.file, stamp)).map(|()| count)
    }
}

pub(crate) fn ensure_unchanged(file: &File, stamp: Stamp) -> io::Result<()> {
    let complaint =
        "it was moved or has changed while it was being read; wait until it is fully written, then run again";
    if stamp == Stamp::from_metadata(file.metadata()?) { Ok(()) } else { Err(io::Error::other(complaint)) }
}
