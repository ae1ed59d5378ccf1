//! Tunes the allocator so that a node stays within `--memory`, and refuses a limit that is too low to start with.
//!
//! By default the allocator uses huge pages, and keeps freed memory for a second before it returns it to the system.
//! That is fast, but can double the resident memory. A node that is short of memory therefore turns huge pages off and
//! returns freed memory within milliseconds.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use thresh_cluster::{Config, Observer, Phase};

use crate::machine;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// This is still long enough for a freed buffer to be reused for the next message or batch.
const SHORT_PURGE_DELAY_MILLISECONDS: std::ffi::c_long = 3;
/// A node with less than this many times its least possible memory counts as short from the start. Memory that the
/// allocator has taken while the input was read is not returned if it is tuned only afterwards, and only a node with
/// more than this can spare that much.
const READING_SLACK: u64 = 16;

/// Watches a node, and tunes the allocator for a small footprint once the node finds that it is short of memory.
#[derive(Default)]
pub struct AllocatorTuning {
    is_on: AtomicBool,
}

impl AllocatorTuning {
    /// Tunes the allocator at once if the node would otherwise exceed its limit just by reading its input.
    pub fn new(config: &Config) -> Self {
        let tuning = Self::default();
        if is_short(config) {
            tuning.run_short();
        }
        tuning
    }
}

impl Observer for AllocatorTuning {
    fn run_short(&self) {
        disable_huge_pages();
        // SAFETY: the option is one word that other threads only read, and either value is valid for them.
        unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, SHORT_PURGE_DELAY_MILLISECONDS) };
        self.is_on.store(true, Relaxed);
        return_free_memory();
    }

    /// Returns free memory between phases, because the next phase seldom needs blocks of the same sizes. That is done
    /// before every scatter, even with memory to spare, since it can reuse nothing that the previous round has freed.
    fn enter(&self, _: u64, _: usize, phase: Phase) {
        if self.is_on.load(Relaxed) || phase == Phase::SCATTER {
            return_free_memory();
        }
    }
}

/// Decides on huge pages for the nodes that this process will start. They inherit the setting, and would have taken
/// some huge pages already by the time that they could decide for themselves.
///
/// Nodes that outnumber the cores do without, since the kernel takes longer to find so many than they save.
pub fn prepare_children(config: &Config) {
    if is_short(config) || config.spec.peers.len() > machine::cores() {
        disable_huge_pages();
    }
}

fn is_short(config: &Config) -> bool {
    config.memory < READING_SLACK * config.workload(0).minimum()
}

fn return_free_memory() {
    // SAFETY: collecting touches only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) };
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
