//! Keeps the batches of a pipe that is read before its job starts, in case the job turns out to lack some of them.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use parking_lot::Mutex;
use thresh_cluster::BatchDigests;
use thresh_reads::Batch;

/// A file without a name. The job seldom needs it, so a spool that cannot be written is given up, and frees its room.
pub struct Spool(Mutex<io::Result<Kept>>);

struct Kept {
    file: File,
    /// The ordinal and the length of each batch, as they follow each other in the file.
    batches: Vec<(u64, usize)>,
}

impl Spool {
    pub fn new(folder: &Path) -> Self {
        Self(Mutex::new(thresh_files::scratch_file(folder).map(|file| Kept { file, batches: Vec::new() })))
    }

    pub fn add(&self, ordinal: u64, batch: &Batch) {
        let mut spool = self.0.lock();
        let Ok(kept) = &mut *spool else { return };
        kept.batches.push((ordinal, batch.bytes().len()));
        if let Err(error) = kept.file.write_all(batch.bytes()) {
            *spool = Err(error);
        }
    }

    /// Visits each batch and gives their digests, or fails if not all could be kept.
    pub fn for_each(self, mut visit: impl FnMut(u64, &Batch) -> Result<()>) -> Result<BatchDigests> {
        let (Kept { file, batches }, mut offset) = (self.0.into_inner()?, 0);
        let mut digests = BatchDigests::default();
        for (ordinal, length) in batches {
            let mut bytes = vec![0; length];
            file.read_exact_at(&mut bytes, offset)?;
            offset += length as u64;
            let batch = Batch::decode(bytes.into())?;
            digests.insert(ordinal, batch.digest());
            visit(ordinal, &batch)?;
        }
        Ok(digests)
    }
}
