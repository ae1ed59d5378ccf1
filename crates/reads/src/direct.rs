//! Reads a file with direct I/O, bypassing the page cache, where that is faster.
//!
//! Each byte of the input is read only once, so caching it gains nothing. Reading through the cache means allocating,
//! filling and copying every page, which on a fast disk takes several times as long as the reading itself. So a file
//! that is not already cached is read directly into one small buffer. If the disk proves slow, reading goes back to the
//! cache, which reads ahead and makes the next run faster.
//!
//! The choice never changes the bytes that are read. After any failure here the caller makes an ordinary read, which
//! reports the error.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use xxhash_rust::xxh3::xxh3_64;

/// Direct reads must be aligned to the disk's blocks, in the file and in memory. Few disks have larger ones.
const BLOCK: usize = 4 << 10;
/// The size of one direct read. Ranges shorter than this are read through the cache.
const READ_BYTES: usize = 1 << 20;
/// The number of places in a file that are probed to find out whether it is cached.
const PROBES: u64 = 8;
/// The speed of the disk is judged only after direct reads have taken this long in total.
const TRIAL_NANOS: u64 = 1_000_000_000;
/// If a thread waits longer than this for each byte, the disk is the bottleneck and bypassing the cache gains nothing.
const NANOS_PER_BYTE_MAX: u64 = 8;

/// A file's descriptor for direct I/O, and how fast reading through it has been.
#[derive(Debug, Default)]
pub struct Direct {
    /// This holds `None` if the file is already cached, or if the system does not support direct I/O.
    file: OnceLock<Option<File>>,
    bytes: AtomicU64,
    nanos: AtomicU64,
}

/// One thread's buffer for direct reads, and which bytes of the file it holds.
#[derive(Default)]
pub struct AlignedBuffer {
    buffer: Vec<u8>,
    /// The part of the file that it holds.
    held: Range<u64>,
}

/// Reads one range of a file with direct I/O.
pub struct Reader<'a> {
    direct: &'a Direct,
    file: &'a File,
    aligned_buffer: &'a mut AlignedBuffer,
    batch_end: u64,
}

impl Direct {
    /// Returns a reader for a range of the file, or `None` if that range is better read through the cache.
    pub fn reader<'a>(
        &'a self,
        cached: &File,
        batch: Range<u64>,
        aligned_buffer: &'a mut AlignedBuffer,
    ) -> Option<Reader<'a>> {
        aligned_buffer.held = 0..0;
        self.continued(cached, batch, aligned_buffer)
    }

    /// Does the same with a buffer that has only been used for this file, and keeps what it holds.
    pub fn continued<'a>(
        &'a self,
        cached: &File,
        batch: Range<u64>,
        aligned_buffer: &'a mut AlignedBuffer,
    ) -> Option<Reader<'a>> {
        let is_slow = self.nanos.load(Relaxed) > TRIAL_NANOS.max(self.bytes.load(Relaxed) * NANOS_PER_BYTE_MAX);
        let is_small = batch.end < batch.start + READ_BYTES as u64;
        if is_slow || is_small {
            return None;
        }
        let file = self.file.get_or_init(|| is_cold(cached).then(|| system::reopen(cached)).flatten()).as_ref()?;
        Some(Reader { direct: self, file, aligned_buffer, batch_end: batch.end })
    }
}

/// Returns whether most of the file is missing from the page cache. This is checked once for each file, because after
/// one ordinary read the kernel's read-ahead would make the following pages look cached.
fn is_cold(file: &File) -> bool {
    let stride = file.metadata().map_or(0, |facts| facts.len()) / PROBES;
    // Probing a page brings it into the cache, so each process probes different pages.
    let first = xxh3_64(&std::process::id().to_le_bytes()) % stride.max(1);
    (0..PROBES).filter(|probe| system::lacks(file, first + probe * stride)).count() as u64 > PROBES / 2
}

impl Reader<'_> {
    /// Gives some of the bytes from `offset` on, or `None` if it cannot.
    pub fn read(&mut self, offset: u64) -> Option<&[u8]> {
        let AlignedBuffer { buffer, held } = self.aligned_buffer;
        buffer.resize(READ_BYTES + BLOCK, 0);
        let skipped = buffer.as_ptr().align_offset(BLOCK);
        let aligned = &mut buffer[skipped..][..READ_BYTES];
        if !held.contains(&offset) {
            let start = offset - offset % BLOCK as u64;
            // The last record runs past the batch's end, though seldom far.
            let wanted = (self.batch_end.abs_diff(start) as usize + BLOCK).next_multiple_of(BLOCK).min(READ_BYTES);
            let began = Instant::now();
            let count = self.file.read_at(&mut aligned[..wanted], start).unwrap_or(0);
            self.direct.nanos.fetch_add(began.elapsed().as_nanos() as u64, Relaxed);
            self.direct.bytes.fetch_add(count as u64, Relaxed);
            *held = start..start + count as u64;
        }
        held.contains(&offset).then(|| &aligned[(offset - held.start) as usize..(held.end - held.start) as usize])
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::fs::File;
    use std::io::IoSliceMut;
    use std::os::fd::AsRawFd;

    use rustix::fs::{Mode, OFlags};
    use rustix::io::{Errno, ReadWriteFlags, preadv2};

    /// Returns whether this byte is known to be missing from the cache. File systems in memory or on a network usually
    /// cannot tell.
    pub fn lacks(file: &File, offset: u64) -> bool {
        preadv2(file, &mut [IoSliceMut::new(&mut [0])], offset, ReadWriteFlags::NOWAIT) == Err(Errno::AGAIN)
    }

    /// Opens the same file again for direct I/O. It goes through the descriptor, because the path may name another file
    /// by now.
    #[expect(clippy::disallowed_methods, reason = "the file has passed the guard")]
    pub fn reopen(file: &File) -> Option<File> {
        let flags = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
        rustix::fs::open(format!("/proc/self/fd/{}", file.as_raw_fd()), flags, Mode::empty()).ok().map(File::from)
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::fs::File;

    pub fn lacks(_: &File, _: u64) -> bool {
        false
    }

    pub fn reopen(_: &File) -> Option<File> {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn direct_reads_give_the_bytes_of_the_file_from_any_offset() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut content = vec![0; 3 * READ_BYTES + 777];
        rng.fill(&mut content);
        let cached = tempfile::tempfile().unwrap();
        cached.write_all_at(&content, 0).unwrap();
        let (direct, file) = (Direct::default(), system::reopen(&cached).unwrap_or(cached));
        for _ in 0..20 {
            let (start, batch_end) = (rng.usize(..content.len()), rng.u64(..content.len() as u64));
            let mut reader =
                Reader { direct: &direct, file: &file, aligned_buffer: &mut AlignedBuffer::default(), batch_end };
            let mut read = Vec::new();
            while let Some(more) = reader.read((start + read.len()) as u64) {
                read.extend_from_slice(&more[..rng.usize(1..=more.len())]);
            }
            assert!(read == content[start..], "from {start}, with the batch ending at {batch_end}");
        }
    }
}
