//! Tunes the allocator so that a node stays within `--memory`, and refuses a limit that is too low to start with.
//!
//! By default the allocator uses huge pages, and keeps freed memory for a second before it returns it to the system.
//! That is fast, but can double the resident memory. A node that is short of memory therefore turns huge pages off, and
//! returns freed memory [whenever it nears its limit](crate::allocator).
//!
//! A node with ample memory does the opposite, because fresh pages are costly in a virtual machine. It keeps what it
//! frees, so that the graph and the pairs use the table's pages again. It also [touches the table's pages](Reserve)
//! ahead of time.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;
use thresh_cluster::{Config, Observer, Phase, Room, SourceKind};

use crate::allocator::{self, return_free_memory};
use crate::machine;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// This is for a node without a ceiling. This is still long enough for a freed buffer to be reused for the next message or batch.
const SHORT_PURGE_DELAY_MILLISECONDS: std::ffi::c_long = 3;
/// This is longer than the time from one large phase to the next.
const LONG_PURGE_DELAY_MILLISECONDS: std::ffi::c_long = 60_000;
/// Freed memory is returned when less than one byte in this many of a node's memory is left. The margin is for pages that
/// have been allocated and are touched only later.
const MEMORY_PER_MARGIN_BYTE: u64 = 8;
/// A node with less than this many times its least possible memory keeps none that is free. Memory that is used again is
/// resident as a whole, and its pool is too small to make up for that by spilling.
const KEEPING_SLACK: u64 = 2;
/// The super-k-mers of a batch take about this many times its bytes.
const TABLE_BYTES_PER_BATCH_BYTE: usize = 2;
/// At most one byte in this many of a node's memory is touched ahead of time.
const MEMORY_PER_RESERVED_BYTE: u64 = 8;
/// A node with less than this many times its least possible memory counts as short from the start. Memory that the
/// allocator has taken while the input was read is not returned if it is tuned only afterwards, and only a node with
/// more than this can spare that much.
const READING_SLACK: u64 = 16;

/// Whether huge pages are off only because of [`postpone_huge_pages`].
static ARE_HUGE_PAGES_POSTPONED: AtomicBool = AtomicBool::new(false);

/// Watches a node, and tunes the allocator to the room that the node finds it has.
pub struct AllocatorTuning {
    /// The resident size up to which it keeps freed memory if it is short.
    ceiling: Option<u64>,
    room: Mutex<Room>,
    reserve: Mutex<Option<Reserve>>,
}

impl AllocatorTuning {
    /// Tunes the allocator at once if the node would otherwise exceed its limit just by reading its input.
    pub fn new(config: &Config) -> Self {
        let has_slack = config.memory >= KEEPING_SLACK * config.workload(0).minimum();
        let ceiling = has_slack.then(|| config.memory - config.memory / MEMORY_PER_MARGIN_BYTE);
        let tuning = Self { ceiling, room: Mutex::new(Room::Enough), reserve: Mutex::new(None) };
        if is_short(config) {
            tuning.note_room(Room::Short);
        } else {
            resume_huge_pages();
            *tuning.reserve.lock() = Some(Reserve::start((config.memory / MEMORY_PER_RESERVED_BYTE) as usize));
        }
        tuning
    }

    fn release_reserve(&self) {
        self.reserve.lock().take().into_iter().for_each(Reserve::release);
    }
}

impl Observer for AllocatorTuning {
    fn note_batch(&self, bytes: usize) {
        self.reserve.lock().as_ref().inspect(|reserve| reserve.grow(TABLE_BYTES_PER_BATCH_BYTE * bytes));
    }

    fn note_room(&self, room: Room) {
        let mut present = self.room.lock();
        if *present != Room::Short {
            *present = room;
        }
        thresh_pool::keep_freed_memory(*present == Room::Ample);
        match *present {
            Room::Short => {
                disable_huge_pages();
                let has_ceiling = self.ceiling.is_some_and(allocator::set_ceiling);
                set_purge_delay(if has_ceiling {
                    LONG_PURGE_DELAY_MILLISECONDS
                } else {
                    SHORT_PURGE_DELAY_MILLISECONDS
                });
            }
            Room::Enough => (),
            Room::Ample => set_purge_delay(LONG_PURGE_DELAY_MILLISECONDS),
        }
        self.release_reserve();
        // The scatter comes next. Unless its pages come from the allocator, it can use nothing that has been freed.
        if *present != Room::Ample {
            return_free_memory();
        }
    }

    /// A node that is short returns free memory between phases, because the next seldom needs blocks of the same sizes.
    fn enter(&self, _: u64, k: usize, phase: Phase) {
        // A job that resumes from a checkpoint has no scatter.
        if k > 0 && phase != Phase::SCATTER {
            self.release_reserve();
        }
        if *self.room.lock() == Room::Short {
            return_free_memory();
        }
    }
}

/// Memory that a thread of the lowest priority touches while the files are read, for the table to use afterwards. Only one
/// thread can decompress a file, so there are usually idle cores then, whereas in the scatter every page fault holds up a link.
struct Reserve {
    /// Each message is a number of further bytes to touch. There is one for each batch.
    wanted: mpsc::Sender<usize>,
    blocks: Arc<Mutex<Option<Vec<Vec<u8>>>>>,
}

impl Reserve {
    const BLOCK_BYTES: usize = 8 << 20;

    fn start(most_bytes: usize) -> Self {
        let ((wanted, requests), blocks) = (mpsc::channel(), Arc::new(Mutex::new(Some(Vec::new()))));
        let reserve = Self { wanted, blocks: blocks.clone() };
        std::thread::spawn(move || {
            // On Linux this concerns only the calling thread. If it fails, the thread merely competes with the others.
            let _ = rustix::process::nice(19);
            let (mut due, mut held) = (0, 0);
            for bytes in requests {
                due = most_bytes.min(due + bytes);
                while held + Self::BLOCK_BYTES <= due {
                    let mut block = vec![0; Self::BLOCK_BYTES];
                    block.iter_mut().step_by(4 << 10).for_each(|byte| *byte = 1);
                    let mut blocks = blocks.lock();
                    let Some(blocks) = blocks.as_mut() else { return };
                    blocks.push(block);
                    held += Self::BLOCK_BYTES;
                }
            }
        });
        reserve
    }

    fn grow(&self, bytes: usize) {
        // The thread ends only after the release.
        let _ = self.wanted.send(bytes);
    }

    /// Gives what has been touched so far back to the allocator, and stops the thread.
    fn release(self) {
        drop(self.blocks.lock().take());
    }
}

fn set_purge_delay(milliseconds: std::ffi::c_long) {
    // SAFETY: the option is one word that other threads only read, and any of its values is valid for them.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, milliseconds) };
}

/// Keeps what this process reads within what a node with this configuration has memory for.
pub fn limit_reading(config: &Config) {
    let workload = config.workload(0);
    thresh_reads::limit_reading(workload.most_batch_bases(config.memory), workload.most_slice_bytes(config.memory));
    let files = |is_stream| {
        let inputs = config.inputs.iter().filter(|input| (input.kind == SourceKind::Stream) == is_stream);
        inputs.flat_map(|input| input.files().into_files()).count()
    };
    // All pipes are read at once, and each thread may be reading two files of mates. Files get what the pipes cannot use.
    let (pipes, open_files) = (files(true) as u64, files(false).min(2 * config.threads) as u64);
    let spare = workload.spare_for_pipes(config.memory);
    let for_files = spare.saturating_sub(pipes * thresh_reads::LONGEST_ZSTD_WINDOW_BYTES);
    thresh_reads::limit_unknown_windows(spare / pipes.max(1), for_files / open_files.max(1));
}

/// Decides on huge pages for the nodes that this process will start. They inherit the setting, and would have taken
/// some huge pages already by the time that they could decide for themselves.
///
/// Nodes that outnumber the cores do without, since the kernel takes longer to find so many than they save.
pub fn prepare_children(config: &Config) {
    if is_short(config) || config.spec.peers.len() > machine::cores() {
        disable_huge_pages();
    } else {
        resume_huge_pages();
    }
}

/// Turns huge pages off until the command knows that it has room for them, since those that it has taken by then stay
/// resident. It must be called before the first allocation, and makes none.
pub extern "C" fn postpone_huge_pages() {
    if rustix::thread::transparent_huge_pages_are_disabled() == Ok(false) {
        disable_huge_pages();
        ARE_HUGE_PAGES_POSTPONED.store(true, Relaxed);
    }
}

/// Undoes [`postpone_huge_pages`], unless huge pages were off already when this process began.
pub fn resume_huge_pages() {
    if ARE_HUGE_PAGES_POSTPONED.swap(false, Relaxed) {
        let _ = rustix::thread::disable_transparent_huge_pages(false);
    }
}

fn is_short(config: &Config) -> bool {
    config.memory < READING_SLACK * config.workload(0).minimum()
}

fn disable_huge_pages() {
    // If the kernel refuses, it has no huge pages to turn off.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

#[cfg(test)]
mod tests {
    /// With large pages, this size would be rounded up to its class of 448 KiB.
    #[test]
    fn the_allocator_is_the_one_that_the_build_script_compiled() {
        // SAFETY: this only computes a size.
        assert!(unsafe { libmimalloc_sys::mi_good_size(400_000) } < 448 << 10);
    }
}
