//! A node's quota of memory for the table, and the file that takes what does not fit.
//!
//! What could do without memory asks for a *reservation*, and is refused when there is none. What cannot do without is
//! *charged*, and bins and spill buffers, the budget's [`Spillable`]s, are then evicted to disk to make room.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;

/// Extents start on a block of the file system, so that each can be given back whole.
const DISK_BLOCK: u64 = 4096;

/// What memory is reserved for.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Bins,
    Table,
    /// Whatever outlasts counting, which bins and hash tables do not.
    Keeping,
    /// What has to be in memory.
    Charge,
}

/// What holds reservations that it can give up.
pub(crate) trait Spillable: Send + Sync {
    /// Moves to disk what it has in memory. It loses nothing if that fails.
    fn evict(&self, budget: &Arc<Budget>) -> io::Result<()>;
}

/// The error inside an [`io::Error`] when work does not fit, though all else may go to disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
#[error("counting a large partition takes {bytes} bytes, which a node does not have; raise --memory")]
pub struct Shortage {
    /// What one thread asked for.
    pub bytes: u64,
    /// All that was charged, with that.
    pub charged_bytes: u64,
}

/// The memory that the bins, kept shards and hash tables of a node share.
#[derive(Debug)]
pub struct Budget {
    bytes_max: u64,
    held: AtomicU64,
    /// The same, by [`Purpose`].
    held_for: [AtomicU64; 4],
    charged_max: u64,
    /// The latest is evicted first. A bins is older than all spill buffers, and is evicted only if they are not enough.
    spillables: Mutex<Vec<Weak<dyn Spillable>>>,
    /// What can go to disk leaves this much to hash tables.
    kept_free: AtomicU64,
    /// What outlasts counting leaves this much for what follows it.
    kept_for_later: AtomicU64,
    tables_max: AtomicU64,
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
            held_for: Default::default(),
            charged_max: u64::MAX,
            spillables: Mutex::default(),
            kept_free: AtomicU64::new(0),
            kept_for_later: AtomicU64::new(0),
            tables_max: AtomicU64::new(u64::MAX),
            table_bytes: 0,
            spill_dir: spill_dir.into(),
            file: OnceLock::new(),
            file_len: AtomicU64::new(0),
            spilled: AtomicU64::new(0),
        }
    }

    /// Allows each thread `table_bytes` besides, for each of its two hash tables and as much for what each produces.
    pub fn with_tables_of(self, table_bytes: usize) -> Self {
        Self { table_bytes, ..self }
    }

    /// Makes counting fail with a [`Shortage`] rather than have more than `bytes` in memory that cannot go to disk.
    pub fn with_charges_up_to(self, bytes: u64) -> Self {
        Self { charged_max: bytes, ..self }
    }

    /// From now on, what can go to disk does so rather than leave hash tables less than `bytes`.
    pub fn keep_free(&self, bytes: u64) {
        self.kept_free.store(bytes, Relaxed);
    }

    /// The same for `bytes` that are not needed until counting is over, so that bins and hash tables may use them.
    pub fn keep_for_later(&self, bytes: u64) {
        self.kept_for_later.store(bytes, Relaxed);
    }

    /// From now on, hash tables work in parts rather than reservation more than `bytes` between them.
    pub fn limit_tables(&self, bytes: u64) {
        self.tables_max.store(bytes, Relaxed);
    }

    /// Counts bytes that cannot be refused. If that overdraws the budget, hash tables give back what they have reserved.
    pub fn charge(self: &Arc<Self>, bytes: usize) -> Reservation {
        self.reserve(Purpose::Charge, bytes).expect("a charge has no limit")
    }

    /// Evicts until what is kept for later is free. It may be more than it was when the spillables were let in.
    pub fn clear_for_later(self: &Arc<Self>) -> io::Result<()> {
        self.evict_down_to(self.bytes_max.saturating_sub(self.kept_for_later.load(Relaxed)))
    }

    /// Charges bytes that are about to be used, and makes room for them.
    pub(crate) fn claim(self: &Arc<Self>, bytes: usize) -> io::Result<Reservation> {
        let reservation = self.charge(bytes);
        let charged_bytes = self.held_for[Purpose::Charge as usize].load(Relaxed);
        if charged_bytes > self.charged_max {
            return Err(io::Error::new(
                io::ErrorKind::OutOfMemory,
                Shortage { bytes: reservation.bytes, charged_bytes },
            ));
        }
        self.evict_down_to(self.bytes_max)?;
        Ok(reservation)
    }

    /// Notes a spillable, until it is dropped or evicted.
    pub(crate) fn admit(&self, spillable: &Arc<impl Spillable + 'static>) {
        let mut spillables = self.spillables.lock();
        if spillables.len() == spillables.capacity() {
            spillables.retain(|spillable| spillable.strong_count() > 0);
            let living = spillables.len();
            spillables.reserve(living);
        }
        spillables.push(Arc::downgrade(spillable) as _);
    }

    fn evict_down_to(self: &Arc<Self>, bytes: u64) -> io::Result<()> {
        while self.held_bytes() > bytes {
            let Some(spillable) = self.spillables.lock().pop() else { break };
            spillable.upgrade().map_or(Ok(()), |spillable| spillable.evict(self))?;
        }
        Ok(())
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
    pub(crate) fn reserve(self: &Arc<Self>, purpose: Purpose, bytes: usize) -> Option<Reservation> {
        let (limit, bytes) = (self.limit(purpose, bytes as u64)?, bytes as u64);
        self.held.fetch_update(Relaxed, Relaxed, |held| Some(held + bytes).filter(|&sum| sum <= limit)).ok()?;
        self.held_for[purpose as usize].fetch_add(bytes, Relaxed);
        Some(Reservation { budget: self.clone(), purpose, bytes })
    }

    /// The most that may be held in all once so many bytes are granted, if they may be at all.
    fn limit(&self, purpose: Purpose, bytes: u64) -> Option<u64> {
        let [all_bins, tables, ..] = self.held_for.each_ref().map(|held| held.load(Relaxed));
        let leaving = |free: u64| self.bytes_max.checked_sub(free);
        match purpose {
            Purpose::Bins => Some(self.storage_max()),
            Purpose::Table => (tables + bytes <= self.tables_max.load(Relaxed)).then_some(self.bytes_max),
            Purpose::Charge => Some(u64::MAX),
            Purpose::Keeping => {
                let for_tables = self.kept_free.load(Relaxed).saturating_sub(tables);
                leaving(for_tables.max(self.kept_for_later.load(Relaxed).saturating_sub(all_bins + tables)))
            }
        }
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
pub struct Reservation {
    budget: Arc<Budget>,
    purpose: Purpose,
    bytes: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.held_for[self.purpose as usize].fetch_sub(self.bytes, Relaxed);
        self.budget.held.fetch_sub(self.bytes, Relaxed);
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
    pub fn len(&self) -> usize {
        self.len
    }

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
    fn tables_have_what_is_kept_free_once_and_no_more_than_their_limit() {
        let budget = Arc::new(Budget::new(100, "unused"));
        budget.keep_free(30);
        budget.limit_tables(40);
        assert!(budget.reserve(Purpose::Keeping, 71).is_none());
        let _table = budget.reserve(Purpose::Table, 30).unwrap();
        assert!(budget.reserve(Purpose::Table, 11).is_none() && budget.reserve(Purpose::Keeping, 70).is_some());
    }

    #[test]
    fn what_is_kept_for_later_is_open_to_piles_and_closed_to_what_outlasts_them() {
        let budget = Arc::new(Budget::new(100, "unused"));
        budget.keep_for_later(60);
        let bins = budget.reserve(Purpose::Bins, 50).unwrap();
        let _kept = budget.reserve(Purpose::Keeping, 40).unwrap();
        assert!(budget.reserve(Purpose::Keeping, 1).is_none());
        drop(bins);
        assert!(budget.reserve(Purpose::Keeping, 1).is_none() && budget.reserve(Purpose::Bins, 60).is_some());
    }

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
