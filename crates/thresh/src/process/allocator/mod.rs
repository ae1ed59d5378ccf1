//! The allocator: mimalloc, and in a node a [`PageHeap`] for large blocks.
//!
//! A page that goes back to the system and is then needed again costs a fault, and an interrupt for each other thread. A
//! node that spills would pay that for all that it reads and writes. So the heap keeps freed pages until the resident size
//! reaches a [ceiling](open_heap), and then gives back no more than it must. Each thread looks at that size whenever it has
//! allocated another [`STEP_BYTES`], so the process cannot grow unseen, and one that allocates nothing pays nothing.
//!
//! Memory that is used again is resident as a whole, even the parts that a block leaves unused. The pool does not count
//! those. So if the process stays above its ceiling without what is free, the pool is told to spill more.

mod code;
mod recent;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, Once, OnceLock, PoisonError};

use mimalloc::MiMalloc;
use thresh_pool::PageHeap;

use self::code::Code;
use self::recent::{Block, RecentBlocks, block_bytes};

const STEP_BYTES: usize = 512 << 10;
/// Far below the ceiling a step is longer: one part in so many of each thread's share of the room.
const STEPS_TO_CEILING: usize = 64;
/// Blocks come from the heap from a size between these on. Below the first, whole pages would waste too much. Up to the second,
/// mimalloc takes no lock, which matters more in a node of many threads.
const LARGE_BYTES: (usize, usize) = (16 << 10, (64 << 10) + 1);
const LARGE_BYTES_PER_THREAD: usize = 2 << 10;
/// No system has smaller pages.
const PAGE_BYTES: usize = 4 << 10;

static NODE: OnceLock<NodeHeap> = OnceLock::new();

thread_local! {
    /// What this thread has allocated since it last looked at the resident size.
    static UNSEEN_BYTES: Cell<usize> = const { Cell::new(0) };
    /// Which of the lists of recent blocks this thread uses, or 0 until it has used any.
    static THREAD_NUMBER: Cell<usize> = const { Cell::new(0) };
    /// Whether this thread has locked the heap, whose lists allocate too.
    static HOLDS_HEAP: Cell<bool> = const { Cell::new(false) };
}

/// The global allocator of the executable.
pub struct Allocator;

// SAFETY: a block is either mimalloc's, to which all calls for it are passed on unchanged, or lies at the heap's addresses. One
// of the heap has whole pages to itself until it is freed. Nothing here unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        from_heap(layout, false).map_or_else(|| unsafe { MiMalloc.alloc(layout) }, NonNull::as_ptr)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller keeps the same contract.
        from_heap(layout, true).map_or_else(|| unsafe { MiMalloc.alloc_zeroed(layout) }, NonNull::as_ptr)
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        // SAFETY: the caller says that the block has this layout, and that the new size makes a valid one.
        unsafe {
            if let Some(node) = heap_of(block).filter(|_| bytes <= block_bytes(layout.size())) {
                node.with(|heap| heap.shrink(block, block_bytes(layout.size()), block_bytes(bytes)));
                return block;
            }
            if NODE.get().is_none() {
                return MiMalloc.realloc(block, layout, bytes);
            }
            let moved = self.alloc(Layout::from_size_align_unchecked(bytes, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(block, bytes.min(layout.size()));
                self.dealloc(block, layout);
            }
            moved
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller says that the block has this layout, and is not used again.
        unsafe {
            match heap_of(block) {
                Some(node) => node.free((block.addr(), block_bytes(layout.size()))),
                None => MiMalloc.dealloc(block, layout),
            }
        }
    }
}

#[inline]
fn heap_of(block: *mut u8) -> Option<&'static NodeHeap> {
    NODE.get().filter(|node| node.addresses.contains(&block.addr()))
}

/// Makes room for a block, and allocates it if it is one for the heap.
#[inline]
fn from_heap(layout: Layout, is_zeroed: bool) -> Option<NonNull<u8>> {
    let is_large = |node: &&NodeHeap| layout.size() >= node.large_bytes && layout.align() <= PAGE_BYTES;
    let Some(node) = (layout.size() >= LARGE_BYTES.0).then(|| NODE.get()).flatten().filter(is_large) else {
        note_allocation(layout.size(), layout.size());
        return None;
    };
    node.allocate(block_bytes(layout.size()), is_zeroed)
}

/// Notes that so many `bytes` are allocated, which may add `fresh_bytes` to the resident size.
#[inline]
fn note_allocation(bytes: usize, fresh_bytes: usize) {
    UNSEEN_BYTES.set(UNSEEN_BYTES.get().wrapping_add(bytes));
    if UNSEEN_BYTES.get() >= STEP_BYTES
        && let Some(node) = NODE.get()
        && UNSEEN_BYTES.get() >= node.step_bytes.load(Relaxed)
        && !HOLDS_HEAP.get()
    {
        UNSEEN_BYTES.set(0);
        node.make_room(fresh_bytes);
    }
}

/// Opens the heap of a node that has this much `memory`. Freed pages are given back whenever more than `ceiling` bytes would
/// otherwise be resident. It does nothing if the system refuses the addresses, or does not tell the resident size.
pub fn open_heap(memory: u64, ceiling: u64, threads: usize) {
    // A block needs consecutive addresses, so there must be more of those than of memory.
    if NODE.get().is_none()
        && let Ok(statm) = thresh_files::open_input("/proc/self/statm")
        && let Ok(heap) = PageHeap::new(2 * memory as usize)
    {
        let (addresses, ceiling, code) = (heap.addresses(), ceiling as usize, Code::find());
        let (heap, recent) = (Box::new(Mutex::new(heap)), (0..=threads).map(|_| Mutex::default()).collect());
        let large_bytes = (threads * LARGE_BYTES_PER_THREAD).clamp(LARGE_BYTES.0, LARGE_BYTES.1);
        NODE.get_or_init(|| NodeHeap {
            addresses,
            heap,
            recent,
            large_bytes,
            statm,
            code,
            ceiling,
            step_bytes: STEP_BYTES.into(),
        });
    }
}

pub fn disable_huge_pages() {
    // If the kernel refuses, it has no huge pages to turn off.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// Touches a few more pages for later blocks, unless the heap has so many `bytes` of those. Says whether it did.
pub fn warm_heap(bytes: usize) -> bool {
    const BLOCK_BYTES: usize = 8 << 20;
    let Some(node) = NODE.get() else { return false };
    let take = |heap: &mut PageHeap| (heap.touched_bytes() < bytes).then(|| heap.take_clean(BLOCK_BYTES))?;
    let Some(block) = (node.excess(BLOCK_BYTES) == 0).then(|| node.with(take)).flatten() else { return false };
    // SAFETY: the block has this size, and is not used after it is freed.
    unsafe {
        (0..BLOCK_BYTES).step_by(PAGE_BYTES).for_each(|at| block.add(at).write_volatile(0));
        node.with(|heap| heap.shrink(block.as_ptr(), BLOCK_BYTES, 0));
    }
    true
}

struct NodeHeap {
    addresses: Range<usize>,
    /// Unlike the locks of `parking_lot`, this one never allocates. It lies apart from the addresses, which every call reads.
    heap: Box<Mutex<PageHeap>>,
    /// Threads come and go, and take these in turn. None is locked while its thread waits for the heap.
    recent: Box<[Mutex<RecentBlocks>]>,
    large_bytes: usize,
    statm: File,
    code: Option<Code>,
    ceiling: usize,
    step_bytes: AtomicUsize,
}

impl NodeHeap {
    #[inline(never)]
    fn with<T>(&self, work: impl FnOnce(&mut PageHeap) -> T) -> T {
        HOLDS_HEAP.set(true);
        let result = work(&mut lock(&self.heap));
        HOLDS_HEAP.set(false);
        result
    }

    fn recent(&self) -> MutexGuard<'_, RecentBlocks> {
        static THREADS: AtomicUsize = AtomicUsize::new(1);
        if THREAD_NUMBER.get() == 0 {
            THREAD_NUMBER.set(THREADS.fetch_add(1, Relaxed));
        }
        lock(&self.recent[THREAD_NUMBER.get() % self.recent.len()])
    }

    /// # Safety
    ///
    /// The block must be one of this heap, and is not used again.
    #[inline(never)]
    unsafe fn free(&self, block: Block) {
        let displaced = self.recent().add(block);
        // SAFETY: a recent block is free.
        displaced.inspect(|&block| self.with(|heap| unsafe { give_back(heap, block) }));
    }

    #[inline(never)]
    fn allocate(&self, bytes: usize, is_zeroed: bool) -> Option<NonNull<u8>> {
        let recent = self.recent().take(bytes).map(ptr::with_exposed_provenance_mut).and_then(NonNull::new);
        let Some(block) = recent.or_else(|| self.with(|heap| heap.take_dirty(bytes))) else {
            note_allocation(bytes, bytes);
            return self.with(|heap| heap.take_clean(bytes));
        };
        note_allocation(bytes, 0);
        if is_zeroed {
            // SAFETY: the block has this size.
            unsafe { block.write_bytes(0, bytes) };
        }
        Some(block)
    }

    #[cold]
    fn make_room(&self, bytes: usize) {
        static FIRST_TIME: Once = Once::new();
        let room = self.ceiling.saturating_sub(self.resident_bytes().unwrap_or(self.ceiling) + bytes);
        let step_bytes = (room / self.recent.len() / STEPS_TO_CEILING).next_power_of_two();
        if self.step_bytes.load(Relaxed) != step_bytes.max(STEP_BYTES) {
            self.step_bytes.store(step_bytes.max(STEP_BYTES), Relaxed);
        }
        let stays_full = room == 0 && {
            // The huge pages that it has stay. But the system must not fill the gaps that are made now, in order to make more.
            FIRST_TIME.call_once(|| {
                disable_huge_pages();
                self.with(|heap| heap.release_clean());
            });
            self.code.iter().for_each(Code::unmap);
            !self.release(bytes)
        };
        thresh_pool::note_process_full(stays_full);
    }

    /// Gives free pages back until there is room for so many bytes, and says whether there is.
    fn release(&self, bytes: usize) -> bool {
        if self.release_dirty(bytes) {
            return true;
        }
        self.with(|heap| {
            // SAFETY: a recent block is free.
            self.recent.iter().for_each(|it| lock(it).drain().for_each(|block| unsafe { give_back(heap, block) }));
        });
        self.release_dirty(bytes) || {
            thresh_pool::note_heap_exhausted();
            return_small_blocks();
            self.excess(bytes) == 0
        }
    }

    /// The same with only the pages that the heap lists. It is not locked while the system takes them.
    fn release_dirty(&self, bytes: usize) -> bool {
        let mut left = self.excess(bytes + STEP_BYTES);
        while left > 0 {
            let surplus = self.with(|heap| heap.take_surplus(left)).release();
            match self.with(|heap| heap.put_back(surplus)) {
                0 => return self.excess(bytes) == 0,
                released => left = left.saturating_sub(released),
            }
        }
        true
    }

    /// By how much the process would exceed its ceiling with so many more bytes.
    fn excess(&self, bytes: usize) -> usize {
        (self.resident_bytes().unwrap_or(self.ceiling) + bytes).saturating_sub(self.ceiling)
    }

    fn resident_bytes(&self) -> Option<usize> {
        let mut text = [0; 128];
        let len = self.statm.read_at(&mut text, 0).ok()?;
        let pages: usize = str::from_utf8(&text[..len]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(pages * rustix::param::page_size())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// # Safety
///
/// The block must be one of this heap, and is not used again.
unsafe fn give_back(heap: &mut PageHeap, (address, bytes): Block) {
    // SAFETY: the caller says so.
    unsafe { heap.shrink(ptr::with_exposed_provenance_mut(address), bytes, 0) };
}

/// Gives the system all memory that mimalloc has free.
fn return_small_blocks() {
    // SAFETY: collecting touches only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) };
}
