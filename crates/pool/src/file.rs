//! The files that take whatever does not fit in memory.
//!
//! The system lets one thread at a time write to a file through the page cache, and a write is slow if it has to find fresh
//! pages. So a thread takes the first of a few files that no other is writing to.
//!
//! A file is divided into *extents* of whole blocks. One that is no longer needed is used again for later writes, so
//! the file is about as large as its live content has been at the most. Giving each extent back to the file system at
//! once would be simpler, but that locks the file against all other threads and waits for the disk. Later writes would
//! also have to find fresh pages again. So space is given back only when the pool is told to [trim](SpillFiles::trim) the files.
//!
//! It is never synced, since nothing in it has to survive the process. It is written through the page cache, so
//! a machine with memory to spare hardly touches the disk.

use std::fs::File;
use std::io::{self, ErrorKind::QuotaExceeded, ErrorKind::StorageFull};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytemuck::Pod;
use parking_lot::Mutex;

use crate::ledger::Account;
use crate::ranges::FreeRanges;

/// Extents are whole blocks of the file system, since writing part of a block would have to read the rest first.
const DISK_BLOCK: usize = 4096;
/// A shorter free range is not worth a request to the disk.
const LEAST_TRIMMED_BYTES: u64 = 4 << 20;
/// So many threads can write at once.
const FILES: usize = 8;

pub(crate) struct SpillFiles {
    first: [Arc<SpillFile>; FILES],
    /// Those on another disk, which take what the first have no room for.
    overflow: OnceLock<Box<Self>>,
}

impl SpillFiles {
    pub fn new(dir: PathBuf) -> Self {
        Self { first: std::array::from_fn(|_| SpillFile::new(dir.clone())), overflow: OnceLock::new() }
    }

    pub fn overflow_to(&self, dir: PathBuf) {
        self.overflow.get_or_init(|| Self::new(dir).into());
    }

    pub fn written_bytes(&self) -> u64 {
        let further = self.overflow.get().map(|it| it.written_bytes());
        self.first.iter().map(|file| file.written_bytes.load(Relaxed)).chain(further).sum()
    }

    /// Whether any extent is being written.
    pub fn are_being_written(&self) -> bool {
        self.first.iter().any(|file| file.open_writes.load(Relaxed) > 0)
            || self.overflow.get().is_some_and(|it| it.are_being_written())
    }

    /// Whether any extent is in use.
    pub fn hold_any(&self) -> bool {
        self.first.iter().any(|file| file.extents.load(Relaxed) > 0)
            || self.overflow.get().is_some_and(|it| it.hold_any())
    }

    /// Gives the long free ranges back to the file system. That waits for the disk, so a thread of its own does it.
    pub fn trim(&self) {
        self.overflow.get().inspect(|it| it.trim());
        let files = self.first.clone();
        if files.iter().any(|file| file.space.lock().allocated_end >= LEAST_TRIMMED_BYTES) {
            // Without the thread, the files merely keep their space.
            let _ = std::thread::Builder::new().spawn(move || files.iter().for_each(|file| file.trim()));
        }
    }

    pub fn write(&self, bytes: &[u8]) -> io::Result<Extent> {
        let least_busy = self.first.iter().min_by_key(|file| file.writers.load(Relaxed)).expect("there are files");
        match (least_busy.write(bytes), self.overflow.get()) {
            (Err(error), Some(overflow)) if matches!(error.kind(), StorageFull | QuotaExceeded) => {
                overflow.write(bytes)
            }
            (written, _) => written,
        }
    }
}

struct SpillFile {
    dir: PathBuf,
    /// The file is created by the first write.
    file: OnceLock<File>,
    space: Mutex<Space>,
    written_bytes: AtomicU64,
    /// Those that are in use.
    extents: AtomicU64,
    /// The threads that are writing now.
    writers: AtomicU64,
    /// Those of them that write an extent, and so hold somebody up.
    open_writes: AtomicU64,
}

#[derive(Default)]
struct Space {
    free: FreeRanges,
    /// The file takes up no disk space from this offset on.
    allocated_end: u64,
}

impl SpillFile {
    fn new(dir: PathBuf) -> Arc<Self> {
        let (file, space, written_bytes, extents, writers, open_writes) = Default::default();
        Arc::new(Self { dir, file, space, written_bytes, extents, writers, open_writes })
    }

    fn write(self: &Arc<Self>, bytes: &[u8]) -> io::Result<Extent> {
        self.writers.fetch_add(1, Relaxed);
        let offset = {
            let mut space = self.space.lock();
            let offset = space.free.take(blocks_for(bytes.len()));
            space.allocated_end = space.allocated_end.max(space.free.end);
            offset
        };
        self.extents.fetch_add(1, Relaxed);
        // The extent exists before the write, so that a write that fails frees its range too.
        let extent =
            Extent { file: self.clone(), offset, len: bytes.len(), checksum: crc32fast::hash(bytes), account: None };
        self.open_writes.fetch_add(1, Relaxed);
        let written = self.write_blocks(bytes, offset);
        self.open_writes.fetch_sub(1, Relaxed);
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

    fn trim(&self) {
        let Some(file) = self.file.get() else { return };
        // The ranges are taken meanwhile, so that nothing is written there.
        let ranges = {
            let Space { free, allocated_end } = &mut *self.space.lock();
            let mut ranges = Vec::from_iter(std::iter::from_fn(|| free.take_whole(LEAST_TRIMMED_BYTES)));
            ranges.extend((free.end < *allocated_end).then(|| (free.end, *allocated_end - free.end)));
            free.end = *allocated_end;
            ranges
        };
        self.writers.fetch_add(1, Relaxed);
        for (offset, len) in ranges {
            hints::release(file, offset, len);
            self.space.lock().free.free(offset, len);
        }
        self.writers.fetch_sub(1, Relaxed);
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
pub struct Extent {
    file: Arc<SpillFile>,
    offset: u64,
    len: usize,
    checksum: u32,
    account: Option<Arc<Account>>,
}

impl Extent {
    pub(crate) fn charged_to(mut self, account: Arc<Account>) -> Self {
        account.written.fetch_add(self.len as u64, Relaxed);
        self.account = Some(account);
        self
    }

    pub(crate) fn len(&self) -> usize {
        self.len
    }

    /// Asks the system to start reading the extent, so that it is in the page cache when it is needed.
    pub(crate) fn prefetch(&self) {
        self.file.file.get().inspect(|file| hints::prefetch(file, self.offset, blocks_for(self.len)));
    }

    /// The content, as the list that was written. It fails if the disk has changed that.
    pub fn read<T: Pod>(&self) -> io::Result<Vec<T>> {
        let mut items = Vec::new();
        self.read_into(&mut items).map(|()| items)
    }

    /// The same for a list whose content it replaces. The list is not filled with zeros first.
    pub(crate) fn read_into<T: Pod>(&self, items: &mut Vec<T>) -> io::Result<()> {
        assert!(self.len.is_multiple_of(size_of::<T>()), "an extent holds whole items");
        let (file, count) = (self.file.open()?, self.len / size_of::<T>());
        items.clear();
        items.reserve_exact(count);
        self.account.iter().for_each(|account| _ = account.read.fetch_add(self.len as u64, Relaxed));
        let mut filled = 0;
        while filled < self.len {
            let (room, offset) = (items.as_mut_ptr().wrapping_byte_add(filled), self.offset + filled as u64);
            // SAFETY: the list has room for the rest of the extent there.
            match unsafe { libc::pread64(file.as_raw_fd(), room.cast(), self.len - filled, offset as _) } {
                bytes @ 1.. => filled += bytes as usize,
                0 => return Err(self.file.explain(io::ErrorKind::UnexpectedEof.into())),
                _ if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => {}
                _ => return Err(self.file.explain(io::Error::last_os_error())),
            }
        }
        // SAFETY: the system has written all of their bytes, and any bytes make a `Pod`.
        unsafe { items.set_len(count) };
        self.check(bytemuck::cast_slice(items))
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
        self.file.extents.fetch_sub(1, Relaxed);
        self.file.space.lock().free.free(self.offset, blocks_for(self.len));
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
            assert_eq!(neighbour.read::<u8>().unwrap(), [2; 8]);
        }
    }

    #[test]
    fn trimming_beside_a_writer_harms_no_extent_and_leaves_all_free_ranges_usable() {
        let dir = tempfile::tempdir().unwrap();
        let file = SpillFile::new(dir.path().into());
        let long = || file.write(&vec![1; LEAST_TRIMMED_BYTES as usize]).unwrap();
        let short = |number: u32| (number, file.write(bytemuck::cast_slice(&[number; 1500])).unwrap());
        let (mut live, dropped): (Vec<_>, Vec<_>) = (0..3).map(|number| (short(number), long())).unzip();
        drop(dropped);
        std::thread::scope(|scope| {
            scope.spawn(|| (0..20).for_each(|_| file.trim()));
            live.extend((3..300).map(short));
        });
        assert!(live.into_iter().all(|(number, extent)| extent.read::<u32>().unwrap() == [number; 1500]));
        assert_eq!(file.space.lock().free.end, 0);
    }

    #[test]
    fn a_flipped_bit_on_disk_is_an_error_that_names_the_folder() {
        let dir = tempfile::tempdir().unwrap();
        let file = SpillFile::new(dir.path().into());
        let extent = file.write(b"ACGTACGT").unwrap();
        file.open().unwrap().write_all_at(b"B", 1).unwrap();
        let message = extent.read::<u8>().unwrap_err().to_string();
        assert!(message.contains("checksum") && message.contains(dir.path().to_str().unwrap()), "{message}");
        file.open().unwrap().set_len(3).unwrap();
        assert_eq!(extent.read::<u8>().unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    }
}
