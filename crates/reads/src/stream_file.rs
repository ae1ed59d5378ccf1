//! Reads a pipe or a file once, from where it stands to its end.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileTypeExt;
use std::time::Duration;

use crate::feeders::Feeders;
use crate::stamp::Stamp;
use crate::writers::Writers;

/// Standard input may have been made non-blocking by a process that shares it. It is then looked at this often.
const POLL: Duration = Duration::from_millis(1);

/// A regular file gives no byte once it has changed, so what it gives is never a mixture of two versions. A pipe gives an
/// error in place of its end if its writer has failed.
pub struct StreamFile {
    file: File,
    /// Only a regular file has one.
    stamp: Option<Stamp>,
    is_pipe: bool,
    /// Those of a pipe, from its first read on.
    writers: Option<Writers>,
    feeders: Feeders,
}

impl StreamFile {
    /// Takes an open file or pipe.
    pub fn new(file: File) -> io::Result<Self> {
        let stamp = Some(file.metadata()?).filter(Metadata::is_file).map(Stamp::from_metadata);
        Ok(Self {
            is_pipe: file.metadata()?.file_type().is_fifo(),
            file,
            stamp,
            writers: None,
            feeders: Feeders::default(),
        })
    }
}

impl Read for StreamFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let writers =
            self.is_pipe.then(|| self.writers.get_or_insert_with(|| Writers::of(&self.file, &mut self.feeders)));
        let count = loop {
            match self.file.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::sleep(POLL),
                result => break result?,
            }
        };
        self.feeders.advance(count);
        if let Some(writers) = writers.filter(|_| count == 0 && !buffer.is_empty()) {
            writers.ensure_success()?;
        }
        self.stamp.map_or(Ok(()), |stamp| ensure_unchanged(&self.file, stamp)).map(|()| count)
    }
}

pub(crate) fn ensure_unchanged(file: &File, stamp: Stamp) -> io::Result<()> {
    let complaint =
        "it was moved or has changed while it was being read; wait until it is fully written, then run again";
    if stamp == Stamp::from_metadata(file.metadata()?) { Ok(()) } else { Err(io::Error::other(complaint)) }
}
