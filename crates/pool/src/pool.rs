//! Counts the memory that is in use, and decides what has to go to disk.
//!
//! Every request has a [`Priority`]. When the pool is full, a request evicts containers of a lower priority, and is
//! refused if that is not enough. A container never evicts its equals: the data of a stage is scanned from end to end,
//! so replacing one part of it by another would only add writes. The exception is a value that has been
//! read back and is still on disk too. It gives way to its equals, since that costs no write.

use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::file::{Extent, SpillFiles};
use crate::ledger::{Ledger, Origin};

static IS_PROCESS_FULL: AtomicBool = AtomicBool::new(false);
static WAS_HEAP_EXHAUSTED: AtomicBool = AtomicBool::new(false);

/// Says that this process has had to give back more memory than its heap had free.
pub fn note_heap_exhausted() {
    WAS_HEAP_EXHAUSTED.store(true, Relaxed);
}

/// Whether that has happened since the last call. Threads that are idle should then end, since each keeps some free memory.
pub fn take_heap_exhausted() -> bool {
    WAS_HEAP_EXHAUSTED.swap(false, Relaxed)
}

/// Says whether this process is near its limit although it has given back all the memory that is free. The allocator then
/// wastes more than was allowed for, so a pool makes do with three quarters of its size.
pub fn note_process_full(is_full: bool) {
    IS_PROCESS_FULL.store(is_full, Relaxed);
}

/// How much it matters that something stays in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// Data that is large and is seldom read, such as super-k-mers. It goes to disk first.
    Low,
    /// Data that is read in step after step, such as the unitig graph.
    High,
    /// Memory that a thread is working in, such as a hash table. It cannot go to disk.
    Working,
}

/// The lists of containers, in the order in which they are evicted. A *clean* one has a copy on disk.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Queue {
    CleanLow,
    Low,
    CleanHigh,
    High,
}

impl Queue {
    /// The list for data of a low or a high priority that is only in memory.
    pub fn of(priority: Priority) -> Self {
        if priority == Priority::Low { Self::Low } else { Self::High }
    }

    /// The list for such data that is on disk too.
    pub fn of_clean(priority: Priority) -> Self {
        if priority == Priority::Low { Self::CleanLow } else { Self::CleanHigh }
    }
}

/// A container that can give its memory back to the pool.
pub(crate) trait Evictable: Send + Sync {
    /// Writes what it has in memory to disk, and loses nothing if that fails. It returns `false`, and does not wait, if
    /// another thread is using the container, since that thread may be trying to evict the caller's. `queue` is the list in
    /// which it was found.
    fn try_evict(&self, queue: Queue) -> io::Result<bool>;
}

/// The memory that one node may use for data, and the files that take the rest.
pub struct Pool {
    limit: u64,
    reserved: AtomicU64,
    /// The part of `reserved` that has the priority [`Priority::Working`].
    working: AtomicU64,
    /// The containers that hold memory, by their [`Queue`]. The last in a list is evicted first.
    evictable: [Mutex<Vec<Weak<dyn Evictable>>>; 4],
    files: SpillFiles,
    ledger: Ledger,
}

impl Pool {
    /// A pool of `limit` bytes, which spills to files in `spill_dir`.
    pub fn new(limit: u64, spill_dir: impl Into<PathBuf>) -> Arc<Self> {
        let (reserved, working, evictable, ledger) = Default::default();
        Arc::new(Self { limit, reserved, working, evictable, files: SpillFiles::new(spill_dir.into()), ledger })
    }

    /// Has it spill to a second folder whatever the first has no room for.
    pub fn overflowing_to(self: Arc<Self>, dir: Option<PathBuf>) -> Arc<Self> {
        dir.into_iter().for_each(|dir| self.files.overflow_to(dir));
        self
    }

    /// A pool that never spills, for tests and tools.
    pub fn unlimited() -> Arc<Self> {
        Self::new(u64::MAX, std::env::temp_dir())
    }

    /// The bytes that may be in memory.
    pub fn limit(&self) -> u64 {
        self.limit
    }

    /// The bytes that are reserved now.
    pub fn reserved_bytes(&self) -> u64 {
        self.reserved.load(Relaxed)
    }

    /// The bytes that have ever been written to disk.
    pub fn spilled_bytes(&self) -> u64 {
        self.files.written_bytes()
    }

    /// Logs at the level `trace` what has gone to and from disk since the last call, as that of a `phase`.
    pub fn log_spills(&self, phase: &str) {
        self.ledger.log(phase);
    }

    /// Whether more than half of the pool is in use, or it has been full before.
    pub fn is_short(&self) -> bool {
        self.reserved_bytes() > self.limit / 2 || self.spilled_bytes() > 0
    }

    /// Whether more than half of the pool is in use while some data is on disk. Any byte that is saved may then spare the disk work.
    pub fn is_spilling(&self) -> bool {
        self.reserved_bytes() > self.limit / 2 && self.files.hold_any()
    }

    /// Whether any thread is writing to disk just now.
    pub fn is_writing(&self) -> bool {
        self.files.are_being_written()
    }

    /// Whether less than a twelfth of it is free.
    pub fn is_nearly_full(&self) -> bool {
        self.reserved_bytes() > self.usable_bytes() / 12 * 11
    }

    /// Says that most of what has been spilled and dropped will not be replaced. Its disk space is given back, and the system need
    /// no longer write what it has of it in the page cache.
    pub fn trim_spills(&self) {
        self.files.trim();
    }

    /// Reserves memory for a caller that can do without it, by spilling or by working in several passes.
    ///
    /// Working memory is granted up to three quarters of the limit, which leaves the rest for [`Pool::reserve`].
    pub fn try_reserve(self: &Arc<Self>, bytes: usize, priority: Priority) -> Option<Reservation> {
        self.try_reserve_leaving(bytes, priority, self.limit / 4)
    }

    /// Reserves working memory for a caller that has been refused, and whose work would otherwise take many times as long.
    /// It may have three quarters of what [`Pool::try_reserve`] leaves.
    pub fn try_reserve_urgently(self: &Arc<Self>, bytes: usize) -> Option<Reservation> {
        self.try_reserve_leaving(bytes, Priority::Working, self.limit / 16)
    }

    fn try_reserve_leaving(self: &Arc<Self>, bytes: usize, priority: Priority, left: u64) -> Option<Reservation> {
        let reservation = self.count(bytes, priority);
        if priority == Priority::Working && self.working.load(Relaxed) > self.limit - left {
            return None;
        }
        // A disk error counts as a refusal here. It is reported by the next write that cannot be avoided.
        self.evict_below(priority).unwrap_or(false).then_some(reservation)
    }

    /// Reserves working memory that the caller cannot do without, and evicts whatever is in the way.
    ///
    /// This fails only if the disk does. It exceeds the limit if there is nothing left to evict, so it is meant for
    /// amounts that do not grow with the input, such as one bucket.
    pub fn reserve(self: &Arc<Self>, bytes: usize) -> io::Result<Reservation> {
        let reservation = self.count(bytes, Priority::Working);
        self.evict_below(Priority::Working)?;
        Ok(reservation)
    }

    /// Counts bytes as reserved before room is made for them, so that no other thread can take that room.
    pub(crate) fn count(self: &Arc<Self>, bytes: usize, priority: Priority) -> Reservation {
        let (bytes, is_working) = (bytes as u64, priority == Priority::Working);
        self.reserved.fetch_add(bytes, Relaxed);
        if is_working {
            self.working.fetch_add(bytes, Relaxed);
        }
        Reservation { pool: self.clone(), bytes, is_working }
    }

    /// Evicts containers of a lower priority until the pool is within its limit, and says whether it is.
    fn evict_below(&self, priority: Priority) -> io::Result<bool> {
        let queues = [Queue::CleanLow, Queue::Low, Queue::CleanHigh, Queue::High];
        for queue in queues.into_iter().filter(|&queue| priority == Priority::Working || queue < Queue::of(priority)) {
            let list = &self.evictable[queue as usize];
            let (mut skipped, mut outcome) = (Vec::new(), Ok(true));
            while outcome.is_ok() && self.is_overfull() {
                let Some(next) = list.lock().pop() else { break };
                outcome = next.upgrade().map_or(Ok(true), |container| container.try_evict(queue));
                if !matches!(outcome, Ok(true)) {
                    skipped.push(next);
                }
            }
            if !skipped.is_empty() {
                // They go to the front, so that the next request does not meet them all again.
                list.lock().splice(..0, skipped);
            }
            outcome?;
        }
        Ok(!self.is_overfull())
    }

    fn is_overfull(&self) -> bool {
        self.reserved_bytes() > self.usable_bytes()
    }

    fn usable_bytes(&self) -> u64 {
        self.limit - if IS_PROCESS_FULL.load(Relaxed) { self.limit / 4 } else { 0 }
    }

    /// Lists a container as one that holds memory. It stays listed until it has been evicted once, or is dropped.
    pub(crate) fn register(&self, container: &Arc<impl Evictable + 'static>, queue: Queue) {
        let mut list = self.evictable[queue as usize].lock();
        if list.len() == list.capacity() {
            list.retain(|container| container.strong_count() > 0);
            let live = list.len();
            list.reserve(live);
        }
        list.push(Arc::downgrade(container) as _);
    }

    pub(crate) fn spill(&self, bytes: &[u8], origin: Origin) -> io::Result<Extent> {
        Ok(self.files.write(bytes)?.charged_to(self.ledger.account(origin)))
    }
}

/// Memory that is set aside in a [`Pool`] until this is dropped.
pub struct Reservation {
    pool: Arc<Pool>,
    bytes: u64,
    is_working: bool,
}

impl Reservation {
    /// The size of the reservation.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if self.is_working {
            self.pool.working.fetch_sub(self.bytes, Relaxed);
        }
        self.pool.reserved.fetch_sub(self.bytes, Relaxed);
    }
}
