//! A node's allowance of memory for the table, and the file that takes what does not fit.

use std::borrow::Cow;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// Extents start on a block of the file system, so that each can be given back whole.
const DISK_BLOCK: u64 = 4096;

/// The memory that the piles, kept shards and hash tables of a node share.
#[derive(Debug)]
pub struct Budget {
    bytes_max: u64,
    held: AtomicU64,
    /// What can go to disk leaves this much for what cannot.
    kept_free: AtomicU64,
    table_bytes: usize,
    spill_dir: PathBuf,
    /// Made when first needed. It has no name, so it goes with the process.
    file: OnceLock<File>,
    file_len: AtomicU64,
    spilled: AtomicU64,
}

impl Budget {
    /// Allows `bytes` in memory; the rest goes to a file in `spill_dir`.
    pub fn new(bytes: u64, spill_dir: impl Into<PathBuf>) -> Self {
        Self {
            bytes_max: bytes,
            held: AtomicU64::new(0),
            kept_free: AtomicU64::new(0),
            table_bytes: 0,
            spill_dir: spill_dir.into(),
            file: OnceLock::new(),
            file_len: AtomicU64::new(0),
            spilled: AtomicU64::new(0),
        }
    }

    /// Allows each hash table of each thread `table_bytes` besides.
    pub fn with_tables_of(self, table_bytes: usize) -> Self {
        Self { table_bytes, ..self }
    }

    /// From now on, what can go to disk does so rather than leave less than `bytes` of the budget.
    pub fn keep_free(&self, bytes: u64) {
        self.kept_free.store(bytes, Relaxed);
    }

    /// Counts bytes that cannot be refused. If that overdraws the budget, hash tables give back what they have leased.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Lease {
        self.held.fetch_add(bytes as u64, Relaxed);
        Lease { budget: self.clone(), bytes: bytes as u64 }
    }

    /// Bytes in memory now.
    pub fn held_bytes(&self) -> u64 {
        self.held.load(Relaxed)
    }

    /// Bytes ever written to disk.
    pub fn spilled_bytes(&self) -> u64 {
        self.spilled.load(Relaxed)
    }

    /// Bytes allowed in memory.
    pub fn bytes_max(&self) -> u64 {
        self.bytes_max
    }

    /// The part of those that is open to what can go to disk.
    pub(crate) fn storage_max(&self) -> u64 {
        self.bytes_max.saturating_sub(self.kept_free.load(Relaxed))
    }

    pub(crate) fn table_bytes(&self) -> usize {
        self.table_bytes
    }

    pub(crate) fn is_overdrawn(&self) -> bool {
        self.held_bytes() > self.bytes_max
    }

    /// Sets bytes aside for something that could do without, if there is room.
    pub(crate) fn lease(self: &Arc<Self>, bytes: usize) -> Option<Lease> {
        self.lease_within(self.storage_max(), bytes)
    }

    /// Like [`Budget::lease`], but may take what is kept free.
    pub(crate) fn lease_for_work(self: &Arc<Self>, bytes: usize) -> Option<Lease> {
        self.lease_within(self.bytes_max, bytes)
    }

    fn lease_within(self: &Arc<Self>, limit: u64, bytes: usize) -> Option<Lease> {
        let bytes = bytes as u64;
        self.held.fetch_update(Relaxed, Relaxed, |held| Some(held + bytes).filter(|&sum| sum <= limit)).ok()?;
        Some(Lease { budget: self.clone(), bytes })
    }

    /// Writes bytes to disk.
    pub(crate) fn spill(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Extent> {
        let len = bytes.len() as u64;
        let offset = self.file_len.fetch_add(len.next_multiple_of(DISK_BLOCK), Relaxed);
        self.file().and_then(|file| file.write_all_at(bytes, offset)).map_err(|error| self.explain(error))?;
        self.spilled.fetch_add(len, Relaxed);
        Ok(Extent { budget: self.clone(), offset, len: bytes.len(), checksum: crc32fast::hash(bytes) })
    }

    fn file(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        std::fs::create_dir_all(&self.spill_dir)?;
        let file = tempfile::tempfile_in(&self.spill_dir)?;
        Ok(self.file.get_or_init(|| file))
    }

    fn explain(&self, error: io::Error) -> io::Error {
        let dir = self.spill_dir.display();
        io::Error::new(error.kind(), format!("k-mers spilled to {dir}: {error}; check that disk, or raise --memory"))
    }
}

/// Memory set aside until this is dropped.
pub struct Lease {
    budget: Arc<Budget>,
    bytes: u64,
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.budget.held.fetch_sub(self.bytes, Relaxed);
    }
}

/// Bytes in memory if the budget allows, and on disk if not.
pub struct Stash(Content);

enum Content {
    Memory { bytes: Vec<u8>, _lease: Lease },
    Disk(Extent),
}

impl Stash {
    /// Fails only if the disk does.
    pub fn new(bytes: Cow<[u8]>, budget: &Arc<Budget>) -> io::Result<Self> {
        Ok(Self(match budget.lease(bytes.len()) {
            Some(lease) => Content::Memory { bytes: bytes.into_owned(), _lease: lease },
            None => Content::Disk(budget.spill(&bytes)?),
        }))
    }

    /// What was stashed.
    pub fn bytes(&self) -> io::Result<Cow<'_, [u8]>> {
        match &self.0 {
            Content::Memory { bytes, .. } => Ok(bytes.into()),
            Content::Disk(extent) => {
                let mut bytes = Vec::new();
                extent.read(&mut bytes)?;
                Ok(bytes.into())
            }
        }
    }
}

/// Bytes on disk until this is dropped.
pub struct Extent {
    budget: Arc<Budget>,
    offset: u64,
    len: usize,
    checksum: u32,
}

impl Extent {
    /// Replaces the content of `bytes` with what was spilled, or fails if the disk has changed it.
    pub fn read(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        bytes.resize(self.len, 0);
        let read = self.budget.file().and_then(|file| file.read_exact_at(bytes, self.offset));
        read.map_err(|error| self.budget.explain(error))?;
        if crc32fast::hash(bytes) != self.checksum {
            let damage = format!("the {} bytes at offset {} fail their checksum", self.len, self.offset);
            return Err(self.budget.explain(io::Error::new(io::ErrorKind::InvalidData, damage)));
        }
        Ok(())
    }
}

#[cfg(target_os = "linux")]
impl Drop for Extent {
    fn drop(&mut self) {
        use rustix::fs::{FallocateFlags, fallocate};
        let Some(file) = self.budget.file.get() else { return };
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let len = (self.len as u64).next_multiple_of(DISK_BLOCK);
        // Should this fail, the space comes back later, with the whole file.
        let _ = fallocate(file, mode, self.offset, len);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_on_disk_is_an_error_that_names_the_folder() {
        let dir = tempfile::tempdir().unwrap();
        let budget = Arc::new(Budget::new(0, dir.path()));
        let extent = budget.spill(b"ACGTACGT").unwrap();
        budget.file().unwrap().write_all_at(b"B", 1).unwrap();
        let message = extent.read(&mut Vec::new()).unwrap_err().to_string();
        assert!(message.contains("checksum") && message.contains(dir.path().to_str().unwrap()), "{message}");
    }
}
