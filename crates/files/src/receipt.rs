//! A receipt: the file that lists the results that thresh has written into a folder, and says what was asked for.
//!
//! A receipt gets its name before any file that it lists, and is deleted after all of them. So wherever a process is
//! killed, each result in the folder is listed. Later versions of thresh read it too, so its format is pinned by a test.

use std::fs::{File, Metadata};
use std::io::{self, BufRead, BufReader, ErrorKind};
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::folder::Folder;
use crate::links::open_to_read;
use crate::results::{RECEIPT, is_last, is_repeatable};

const FORMAT: &str = "thresh receipt 1";
/// What the user can do about a file that is in the way of a result.
pub(crate) const REMEDY: &str = "choose another OUT";

#[derive(Serialize, Deserialize)]
pub(crate) struct Receipt {
    format: String,
    /// Equal in two receipts only if the same job wrote both with the same options.
    pub id: u64,
    /// A digest of the reads that a job has made the results of. The id does not settle that, since a job reads a file
    /// anew where both copies of its batches are lost, and the file may have been edited there.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reads: Option<u64>,
    /// The inputs and options, in whatever form the command has described them.
    pub request: serde_json::Value,
    /// A name is listed twice if its file is being replaced. Either content is then ours.
    pub files: Vec<Entry>,
    /// The parts that were written in this folder. The manifest has their checksums.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub parts: Vec<String>,
    /// The epoch, the id and the number of the writer, while that is giving the files their names.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pending: Option<[u64; 3]>,
    /// See [`crate::signature`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signature: Option<String>,
}

/// What a file was like when thresh finished writing it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub(crate) name: String,
    pub(crate) bytes: u64,
    crc32: u32,
}

impl Receipt {
    pub fn new(id: u64, request: serde_json::Value, files: Vec<Entry>) -> Self {
        Self {
            format: FORMAT.to_owned(),
            id,
            reads: None,
            request,
            files,
            parts: Vec::new(),
            pending: None,
            signature: None,
        }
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

    /// The names of its files and parts.
    pub fn into_names(self) -> Vec<String> {
        self.files.into_iter().map(|file| file.name).chain(self.parts).collect()
    }

    /// Whether the file of this name is there, and is as thresh wrote it.
    pub fn covers(&self, folder: &Folder, name: &str) -> io::Result<bool> {
        self.covers_as(folder, name, name)
    }

    /// The same for a file that is listed under another name than it has now.
    pub fn covers_as(&self, folder: &Folder, name: &str, listed: &str) -> io::Result<bool> {
        let mut entries = self.files.iter().filter(|entry| entry.name == listed);
        entries.try_fold(false, |found, entry| Ok(found || entry.matches(folder, name)?))
    }

    /// The entries whose files are still as thresh wrote them.
    pub fn intact(&self, folder: &Folder) -> io::Result<Vec<Entry>> {
        let if_intact = |entry: &Entry| Ok(entry.matches(folder, &entry.name)?.then(|| entry.clone()));
        self.files.iter().map(if_intact).filter_map(Result::transpose).collect()
    }

    /// Whether it lists the same results as these files are. Its id alone does not show that.
    pub fn has_results_of(&self, files: &[Entry]) -> bool {
        files.iter().filter(|entry| is_repeatable(&entry.name)).all(|entry| self.files.contains(entry))
    }

    /// Whether the folder has the file that gets its name last.
    pub fn has_last_file(&self, folder: &Folder) -> io::Result<bool> {
        let Some(last) = self.files.iter().find(|entry| is_last(&entry.name)) else { return Ok(false) };
        // Until the swap is decided, the name is free for anybody.
        if self.pending.is_some() { self.covers(folder, &last.name) } else { folder.has(&last.name) }
    }
}

impl Entry {
    /// The name of the file in its folder.
    pub fn name(&self) -> &str {
        &self.name
    }

    pub(crate) fn new(name: &str, metadata: &Metadata, crc32: u32) -> Self {
        Self { name: name.to_owned(), bytes: metadata.len(), crc32 }
    }

    /// It reads the file through, since an edit may keep both its size and its time of modification.
    pub(crate) fn matches(&self, folder: &Folder, name: &str) -> io::Result<bool> {
        holds(folder, name, self.bytes, self.crc32)
    }
}

/// Whether a result in `out`, which may be anybody's, was written with this content. One that was copied without its receipt passes.
pub fn is_as_written(out: &Path, name: &str, content: &[u8]) -> io::Result<bool> {
    let receipt = match open_to_read(&out.join(RECEIPT)) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(true),
        file => serde_json::from_reader::<_, Receipt>(BufReader::new(file?)),
    };
    let found = Entry { name: name.to_owned(), bytes: content.len() as u64, crc32: crc32fast::hash(content) };
    match receipt {
        Err(error) if error.is_io() => Err(error.into()),
        receipt => Ok(receipt.is_ok_and(|it| it.files.contains(&found))),
    }
}

/// What the command asked for that has made the result in `out`, which may be anybody's.
pub fn anybodys_request(out: &Path) -> Option<serde_json::Value> {
    let file = BufReader::new(open_to_read(&out.join(RECEIPT)).ok()?);
    serde_json::from_reader::<_, Receipt>(file).ok().map(|it| it.request)
}

/// Whether a file of the user's has this length and this checksum.
pub(crate) fn holds(folder: &Folder, name: &str, bytes: u64, crc32: u32) -> io::Result<bool> {
    if folder.own_file(name)?.is_none_or(|found| found.len() != bytes) {
        return Ok(false);
    }
    match folder.open(name, File::options().read(true), REMEDY) {
        // It has gone or been exchanged since.
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => Ok(false),
        file => Ok(crc32_of(file?, || folder.beat())? == crc32),
    }
}

pub(crate) fn crc32_of(file: File, after_block: impl Fn()) -> io::Result<u32> {
    let mut crc32 = crc32fast::Hasher::new();
    for_each_block(file, |block| {
        crc32.update(block);
        after_block();
    })?;
    Ok(crc32.finalize())
}

pub(crate) fn for_each_block(file: File, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let mut reader = BufReader::with_capacity(256 << 10, file);
    while let block @ [_, ..] = reader.fill_buf()? {
        take(block);
        let bytes = block.len();
        reader.consume(bytes);
    }
    Ok(())
}
