//! The allocator: mimalloc, which can be told to keep freed memory only for as long as the process has room for it.
//!
//! A page that goes back to the system and is then needed again costs a fault, and an interrupt for each other thread. A
//! node that spills would pay that for all that it reads and writes. So freed memory is kept until the resident size
//! reaches a [ceiling](set_ceiling). Each thread looks at that size whenever it has allocated another [`STEP_BYTES`], so
//! the process cannot grow unseen, and one that allocates nothing pays nothing.
//!
//! Memory that is used again is resident as a whole, even the parts that a block leaves unused. The pool does not count
//! those. So if the process stays above its ceiling without what is free, the pool is told to spill more.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::{Mutex, OnceLock};

use mimalloc::MiMalloc;

const STEP_BYTES: usize = 512 << 10;

static CEILING: OnceLock<Ceiling> = OnceLock::new();

thread_local! {
    /// What this thread has allocated since it last looked at the resident size.
    static UNSEEN_BYTES: Cell<usize> = const { Cell::new(0) };
}

/// The global allocator of the executable.
pub struct Allocator;

// SAFETY: every call is passed on to mimalloc unchanged. What is done before that neither allocates nor unwinds.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        make_room(layout.size());
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.alloc(layout) }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        make_room(layout.size());
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.alloc_zeroed(layout) }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        make_room(bytes);
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.realloc(block, layout, bytes) }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        // SAFETY: the caller keeps the same contract.
        unsafe { MiMalloc.dealloc(block, layout) }
    }
}

#[inline]
fn make_room(bytes: usize) {
    let unseen = UNSEEN_BYTES.get() + bytes;
    UNSEEN_BYTES.set(if unseen < STEP_BYTES { unseen } else { 0 });
    if unseen >= STEP_BYTES {
        CEILING.get().inspect(|ceiling| ceiling.make_room(bytes));
    }
}

/// Has freed memory returned to the system whenever the process would otherwise have more than this resident. Gives `false`
/// if the system does not tell the resident size. Only the first ceiling that is set counts.
pub fn set_ceiling(bytes: u64) -> bool {
    let Ok(statm) = File::open("/proc/self/statm") else { return false };
    thresh_pool::before_mapping(make_room);
    let ceiling = Ceiling { statm, bytes, turn: Mutex::new(()) };
    ceiling.resident_bytes().inspect(|_| drop(CEILING.set(ceiling))).is_some()
}

struct Ceiling {
    statm: File,
    bytes: u64,
    /// Unlike the locks of `parking_lot`, this one never allocates.
    turn: Mutex<()>,
}

impl Ceiling {
    #[cold]
    fn make_room(&self, bytes: usize) {
        let is_full = || self.resident_bytes().is_none_or(|resident| resident + bytes as u64 > self.bytes);
        let stays_full = is_full() && {
            // The allocator would not wait for another thread that is at it, and the process would seem to stay full.
            let _turn = self.turn.lock();
            return_free_memory();
            is_full()
        };
        thresh_pool::keep_freed_memory(!stays_full);
        thresh_pool::note_process_full(stays_full);
    }

    fn resident_bytes(&self) -> Option<u64> {
        let mut text = [0; 128];
        let len = self.statm.read_at(&mut text, 0).ok()?;
        let pages: u64 = str::from_utf8(&text[..len]).ok()?.split(' ').nth(1)?.parse().ok()?;
        Some(pages * rustix::param::page_size() as u64)
    }
}

/// Gives the system all memory that is free.
pub fn return_free_memory() {
    // SAFETY: collecting touches only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) };
}
