//! Keeps this process within `--memory`, as far as that is up to the allocator and the command line.
//!
//! By default the allocator takes huge pages and keeps what is freed for a second, which is fast but can double what
//! is resident. A node that has no such slack does without the first, and with far less of the second.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, ensure};
use thresh_cluster::{Config, Observer, Phase, mebibytes};

use crate::machine;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
/// Long enough for a buffer to be used again for the next frame or batch.
const THRIFTY_DELAY_MILLISECONDS: std::ffi::c_long = 3;
/// Reading leaves the allocator with about a node's floor, which it does not give back if it turns thrifty only then.
/// With this many times the floor, that fits in the slack that is left out of the budget.
const READING_SLACK: u64 = 16;

/// Makes the allocator thrifty when the node asks for it.
#[derive(Default)]
pub struct Thrift {
    is_on: AtomicBool,
}

impl Thrift {
    /// Begins at once if the node could not even read its input otherwise.
    pub fn new(config: &Config) -> Self {
        let thrift = Self::default();
        if is_short(config) {
            thrift.run_short();
        }
        thrift
    }
}

impl Observer for Thrift {
    fn run_short(&self) {
        shun_huge_pages();
        // SAFETY: the option is one word that other threads only read, and either value is valid for them.
        unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, THRIFTY_DELAY_MILLISECONDS) };
        self.is_on.store(true, Relaxed);
        give_back();
    }

    /// What one phase has freed is seldom what the next can use. A scatter can use none of it, and may follow a round.
    fn enter(&self, _: u64, _: usize, phase: Phase) {
        if self.is_on.load(Relaxed) || phase == Phase::SCATTER {
            give_back();
        }
    }
}

/// Decides on huge pages for the nodes that this process will start, since they take some before they can decide.
///
/// Nodes that outnumber the cores gain little by them, and spend more time than that making the kernel find so many.
pub fn prepare_children(config: &Config) {
    if is_short(config) || config.spec.peers.len() > machine::cores() {
        shun_huge_pages();
    }
}

fn is_short(config: &Config) -> bool {
    config.memory < READING_SLACK * config.workload(0).floor()
}

fn give_back() {
    // SAFETY: collecting touches only memory that is free.
    unsafe { libmimalloc_sys::mi_collect(true) };
}

fn shun_huge_pages() {
    // A kernel that refuses has no such pages.
    let _ = rustix::thread::disable_transparent_huge_pages(true);
}

/// Refuses a node that no input would fit in.
pub fn check(config: &Config) -> Result<()> {
    let workload = config.workload(config.inputs.iter().map(|input| input.likely_bases()).sum());
    ensure!(
        config.memory >= workload.floor(),
        "each node needs at least {} of memory for these reads, would like {}, and has {}; raise --memory, or lower \
         --threads",
        mebibytes(workload.minimum()),
        mebibytes(workload.liked()),
        mebibytes(config.memory),
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    /// With large pages, this size would be rounded up to its class of 448 KiB.
    #[test]
    fn the_allocator_was_built_with_the_flags_in_the_cargo_configuration() {
        // SAFETY: this only computes a size.
        assert!(unsafe { libmimalloc_sys::mi_good_size(400_000) } < 448 << 10);
    }
}
