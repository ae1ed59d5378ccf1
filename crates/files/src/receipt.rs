//! A receipt: the file that lists the results that thresh has written into a folder, and says what was asked for.
//!
//! A receipt gets its name before any file that it lists, and is deleted after all of them. So wherever a process is
//! killed, each result in the folder is listed. Later versions of thresh read it too, so its format is pinned by a test.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::os::unix::fs::MetadataExt;

use serde::{Deserialize, Serialize};

use crate::folder::Folder;

const FORMAT: &str = "thresh receipt 1";
/// What the user can do about a file that is in the way of a result.
pub(crate) const REMEDY: &str = "choose another OUT";

#[derive(Serialize, Deserialize)]
pub(crate) struct Receipt {
    format: String,
    /// Equal in two receipts only if the same job wrote both with the same options.
    pub id: u64,
    /// The inputs and options, in whatever form the command has described them.
    pub request: serde_json::Value,
    /// A name is listed twice if its file is being replaced. Either content is then ours.
    pub files: Vec<Entry>,
}

/// What a file was like when thresh finished writing it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub(crate) name: String,
    bytes: u64,
    crc32: u32,
    /// Seconds and nanoseconds. While this is unchanged, a large file need not be read to recognise it.
    modified: (i64, i64),
}

impl Receipt {
    pub fn new(id: u64, request: serde_json::Value, files: Vec<Entry>) -> Self {
        Self { format: FORMAT.to_owned(), id, request, files }
    }

    /// Gives `None` if there is no such file, and fails if the file is not a receipt of this user's.
    pub fn read(folder: &Folder, name: &str) -> io::Result<Option<Self>> {
        let text = match folder.read(name, REMEDY) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let is_sound = |it: &Self| it.format == FORMAT && it.files.iter().all(|file| !file.name.contains('/'));
        serde_json::from_slice(&text).ok().filter(is_sound).map(Some).ok_or_else(|| folder.refusal(name, REMEDY))
    }

    /// Whether the file of this name is there, and is as thresh wrote it.
    pub fn covers(&self, folder: &Folder, name: &str) -> bool {
        self.files.iter().any(|entry| entry.name == name && entry.matches(folder))
    }

    /// The entries whose files are still as thresh wrote them.
    pub fn intact(&self, folder: &Folder) -> Vec<Entry> {
        self.files.iter().filter(|entry| entry.matches(folder)).cloned().collect()
    }
}

impl Entry {
    /// The name of the file in its folder.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub(crate) fn new(name: &str, metadata: &Metadata, crc32: u32) -> Self {
        Self { name: name.to_owned(), bytes: metadata.len(), crc32, modified: modified(metadata) }
    }

    fn matches(&self, folder: &Folder) -> bool {
        let is_untouched = |found: Metadata| found.len() == self.bytes && modified(&found) == self.modified;
        folder.own_file(&self.name).is_some_and(is_untouched) || self.has_same_content(folder)
    }

    /// Reads the file through.
    pub(crate) fn has_same_content(&self, folder: &Folder) -> bool {
        holds(folder, &self.name, self.bytes, self.crc32)
    }
}

/// Whether a file of the user's has this length and this checksum.
pub(crate) fn holds(folder: &Folder, name: &str, bytes: u64, crc32: u32) -> bool {
    let read = || folder.open(name, File::options().read(true), REMEDY).and_then(crc32_of).ok();
    folder.own_file(name).is_some_and(|found| found.len() == bytes) && read() == Some(crc32)
}

fn modified(metadata: &Metadata) -> (i64, i64) {
    (metadata.mtime(), metadata.mtime_nsec())
}

pub(crate) fn crc32_of(file: File) -> io::Result<u32> {
    let (mut reader, mut crc32) = (BufReader::with_capacity(256 << 10, file), crc32fast::Hasher::new());
    while let block @ [_, ..] = reader.fill_buf()? {
        crc32.update(block);
        let bytes = block.len();
        reader.consume(bytes);
    }
    Ok(crc32.finalize())
}
