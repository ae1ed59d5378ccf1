//! The file that takes whatever does not fit in memory.
//!
//! Each write goes to a fresh range at the end of the file, and a hole is punched in its place when it is no longer
//! needed. The file thus takes no more disk space than its live content. It is never synced, since nothing in it has to
//! survive the process.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

/// Every extent starts on a block of the file system, so that its blocks can be freed without touching another's.
const DISK_BLOCK: u64 = 4096;

pub(crate) struct SpillFile {
    dir: PathBuf,
    /// The file is created by the first write.
    file: OnceLock<File>,
    len: AtomicU64,
    written_bytes: AtomicU64,
}

impl SpillFile {
    pub fn new(dir: PathBuf) -> Arc<Self> {
        Arc::new(Self { dir, file: OnceLock::new(), len: AtomicU64::new(0), written_bytes: AtomicU64::new(0) })
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    pub fn write(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Extent> {
        let len = bytes.len() as u64;
        let offset = self.len.fetch_add(len.next_multiple_of(DISK_BLOCK), Relaxed);
        // The extent exists before the write, so that a write that fails half way gives its blocks back too.
        let extent = Extent { file: self.clone(), offset, len: bytes.len(), checksum: crc32fast::hash(bytes) };
        self.open().and_then(|file| file.write_all_at(bytes, offset)).map_err(|error| self.explain(error))?;
        self.written_bytes.fetch_add(len, Relaxed);
        Ok(extent)
    }

    fn open(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let file = thresh_files::scratch_file(&self.dir)?;
        Ok(self.file.get_or_init(|| file))
    }

    fn explain(&self, error: io::Error) -> io::Error {
        let dir = self.dir.display();
        io::Error::new(error.kind(), format!("data spilled to {dir}: {error}; check that disk, or raise --memory"))
    }
}

/// A range of the spill file, which is freed when this is dropped.
pub(crate) struct Extent {
    file: Arc<SpillFile>,
    offset: u64,
    len: usize,
    checksum: u32,
}

impl Extent {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Fills `bytes`, which must have the extent's length. It fails if the disk has changed the content.
    pub fn read(&self, bytes: &mut [u8]) -> io::Result<()> {
        assert_eq!(bytes.len(), self.len, "an extent is read whole");
        let read = self.file.open().and_then(|file| file.read_exact_at(bytes, self.offset));
        read.map_err(|error| self.file.explain(error))?;
        if crc32fast::hash(bytes) != self.checksum {
            let damage = format!("the {} bytes at offset {} fail their checksum", self.len, self.offset);
            return Err(self.file.explain(io::Error::new(io::ErrorKind::InvalidData, damage)));
        }
        Ok(())
    }
}

#[cfg(target_os = "linux")]
impl Drop for Extent {
    fn drop(&mut self) {
        use rustix::fs::{FallocateFlags, fallocate};
        let Some(file) = self.file.file.get() else { return };
        let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        // If this fails, the space is freed later, with the whole file.
        let _ = fallocate(file, mode, self.offset, (self.len as u64).next_multiple_of(DISK_BLOCK));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_on_disk_is_an_error_that_names_the_folder() {
        let dir = tempfile::tempdir().unwrap();
        let file = SpillFile::new(dir.path().into());
        let extent = file.write(b"ACGTACGT").unwrap();
        file.open().unwrap().write_all_at(b"B", 1).unwrap();
        let message = extent.read(&mut [0; 8]).unwrap_err().to_string();
        assert!(message.contains("checksum") && message.contains(dir.path().to_str().unwrap()), "{message}");
    }
}
