//! The files that take whatever does not fit in memory.
//!
//! The system lets one thread at a time write to a file through the page cache, and a write is slow if it has to find fresh
//! pages. So a thread takes the first of a few files that no other is writing to.
//!
//! A file is divided into *extents* of whole blocks. One that is no longer needed is used again for later writes, so
//! the file is about as large as its live content has been at the most. Giving each extent back to the file system at
//! once would be simpler, but that locks the file against all other threads and waits for the disk.
//!
//! It is never synced, since nothing in it has to survive the process. It is written through the page cache, so
//! a machine with memory to spare hardly touches the disk.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use crate::ranges::FreeRanges;

/// Extents are whole blocks of the file system, since writing part of a block would have to read the rest first.
const DISK_BLOCK: usize = 4096;
/// Free space at the end of the file is given back to the file system once there is this much.
const RELEASE_BYTES: u64 = 256 << 20;
/// So many threads can write at once.
const FILES: usize = 8;

pub(crate) struct SpillFiles([Arc<SpillFile>; FILES]);

impl SpillFiles {
    pub fn new(dir: PathBuf) -> Self {
        Self(std::array::from_fn(|_| SpillFile::new(dir.clone())))
    }

    pub fn written_bytes(&self) -> u64 {
        self.0.iter().map(|file| file.written_bytes.load(Relaxed)).sum()
    }

    pub fn write(&self, bytes: &[u8]) -> io::Result<Extent> {
        let least_busy = self.0.iter().min_by_key(|file| file.writers.load(Relaxed)).expect("there are files");
        least_busy.write(bytes)
    }
}

struct SpillFile {
    dir: PathBuf,
    /// The file is created by the first write.
    file: OnceLock<File>,
    space: Mutex<Space>,
    written_bytes: AtomicU64,
    /// The threads that are writing now.
    writers: AtomicU64,
}

#[derive(Default)]
struct Space {
    free: FreeRanges,
    /// The file takes up no disk space from this offset on.
    allocated_end: u64,
}

impl SpillFile {
    fn new(dir: PathBuf) -> Arc<Self> {
        let (file, space, written_bytes, writers) = Default::default();
        Arc::new(Self { dir, file, space, written_bytes, writers })
    }

    fn write(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Extent> {
        self.writers.fetch_add(1, Relaxed);
        let offset = {
            let mut space = self.space.lock();
            let offset = space.free.take(blocks_for(bytes.len()));
            space.allocated_end = space.allocated_end.max(space.free.end);
            offset
        };
        // The extent exists before the write, so that a write that fails frees its range too.
        let extent = Extent { file: self.clone(), offset, len: bytes.len(), checksum: crc32fast::hash(bytes) };
        let written = self.write_blocks(bytes, offset);
        self.writers.fetch_sub(1, Relaxed);
        written.map_err(|error| self.explain(error))?;
        self.written_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(extent)
    }

    fn write_blocks(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (file, (blocks, rest)) = (self.open()?, bytes.as_chunks::<DISK_BLOCK>());
        file.write_all_at(blocks.as_flattened(), offset)?;
        if !rest.is_empty() {
            let mut last = [0; DISK_BLOCK];
            last[..rest.len()].copy_from_slice(rest);
            file.write_all_at(&last, offset + (bytes.len() - rest.len()) as u64)?;
        }
        Ok(())
    }

    fn free(&self, offset: u64, len: u64) {
        let mut space = self.space.lock();
        space.free.free(offset, len);
        let unused = space.allocated_end - space.free.end;
        if let Some(file) = self.file.get().filter(|_| unused >= RELEASE_BYTES) {
            hints::release(file, space.free.end, unused);
            space.allocated_end = space.free.end;
        }
    }

    fn open(&self) -> io::Result<&File> {
        if let Some(file) = self.file.get() {
            return Ok(file);
        }
        let file = thresh_files::scratch_file(&self.dir)?;
        hints::expect_random_reads(&file);
        Ok(self.file.get_or_init(|| file))
    }

    fn explain(&self, error: io::Error) -> io::Error {
        let dir = self.dir.display();
        io::Error::new(error.kind(), format!("data spilled to {dir}: {error}; check that disk, or raise --memory"))
    }
}

/// The size of the whole blocks that hold so many bytes. It is never zero.
fn blocks_for(bytes: usize) -> u64 {
    bytes.max(1).next_multiple_of(DISK_BLOCK) as u64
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

    /// Asks the system to start reading the extent, so that it is in the page cache when it is needed.
    pub fn prefetch(&self) {
        self.file.file.get().inspect(|file| hints::prefetch(file, self.offset, blocks_for(self.len)));
    }

    /// Fills `bytes`, which must have the extent's length. It fails if the disk has changed the content.
    pub fn read(&self, bytes: &mut [u8]) -> io::Result<()> {
        assert_eq!(bytes.len(), self.len, "an extent is read whole");
        let read = self.file.open().and_then(|file| file.read_exact_at(bytes, self.offset));
        read.map_err(|error| self.file.explain(error))?;
        self.check(bytes)
    }

    /// The same for a list, whose content it replaces. That spares filling the list with zeros first.
    pub fn read_into(&self, bytes: &mut Vec<u8>) -> io::Result<()> {
        bytes.clear();
        bytes.reserve_exact(self.len);
        let room = &mut bytes.spare_capacity_mut()[..self.len];
        let read = self.file.file.get().and_then(|file| rustix::io::pread(file, room, self.offset).ok());
        if read.is_none_or(|(read, _)| read.len() < self.len) {
            bytes.resize(self.len, 0);
            return self.read(bytes);
        }
        // SAFETY: the system has written so many bytes.
        unsafe { bytes.set_len(self.len) };
        self.check(bytes)
    }

    fn check(&self, bytes: &[u8]) -> io::Result<()> {
        if crc32fast::hash(bytes) != self.checksum {
            let damage = format!("the {} bytes at offset {} fail their checksum", self.len, self.offset);
            return Err(self.file.explain(io::Error::new(io::ErrorKind::InvalidData, damage)));
        }
        Ok(())
    }
}

impl Drop for Extent {
    fn drop(&mut self) {
        self.file.free(self.offset, blocks_for(self.len));
    }
}

/// Advice to the system. If it is not taken, that costs only time or disk space.
#[cfg(target_os = "linux")]
mod hints {
    use std::fs::File;

    use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

    /// What follows an extent in the file is seldom what is read next, so reading ahead would waste the disk's time.
    pub fn expect_random_reads(file: &File) {
        let _ = fadvise(file, 0, None, Advice::Random);
    }

    pub fn prefetch(file: &File, offset: u64, len: u64) {
        let _ = fadvise(file, offset, len.try_into().ok(), Advice::WillNeed);
    }

    pub fn release(file: &File, offset: u64, len: u64) {
        let _ = fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len);
    }
}

#[cfg(not(target_os = "linux"))]
mod hints {
    use std::fs::File;

    pub fn expect_random_reads(_: &File) {}
    pub fn prefetch(_: &File, _: u64, _: u64) {}
    pub fn release(_: &File, _: u64, _: u64) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_extent_that_is_freed_and_used_again_leaves_its_neighbour_alone() {
        let dir = tempfile::tempdir().unwrap();
        for len in [0, 1, DISK_BLOCK - 1, DISK_BLOCK, DISK_BLOCK + 1, 3 * DISK_BLOCK] {
            let file = SpillFile::new(dir.path().into());
            let (freed, neighbour) = (file.write(&vec![1; len]).unwrap(), file.write(&[2; 8]).unwrap());
            drop(freed);
            let _later = [(); 5].map(|()| file.write(&[3; DISK_BLOCK]).unwrap());
            let mut bytes = [0; 8];
            neighbour.read(&mut bytes).unwrap();
            assert_eq!(bytes, [2; 8]);
        }
    }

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
