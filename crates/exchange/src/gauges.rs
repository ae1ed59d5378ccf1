//! Measurements of a node's traffic with the other nodes, which any thread can read.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Running totals of traffic. They outlive a team, so that one set can cover a whole job.
#[derive(Debug, Default)]
pub struct Gauges {
    frames: AtomicU64,
    frame_bytes: AtomicU64,
    received_bytes: AtomicU64,
    buffered: AtomicU64,
    peak_buffered: AtomicU64,
    waiting: AtomicU64,
    tasks: AtomicU64,
}

impl Gauges {
    /// The number and total size of the frames sent or relayed.
    pub fn sent(&self) -> (u64, u64) {
        (self.frames.load(Relaxed), self.frame_bytes.load(Relaxed))
    }

    /// The total size of the frames that have come.
    pub fn received(&self) -> u64 {
        self.received_bytes.load(Relaxed)
    }

    /// The most that the send buffers have held at once.
    pub fn peak_buffered(&self) -> u64 {
        self.peak_buffered.load(Relaxed)
    }

    /// Whether this node's program is waiting for other nodes right now.
    pub fn is_waiting(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }

    /// Rises whenever a task is finished or a frame is sent, and while one arrives. If it stands still, the program may hang.
    pub fn activity(&self) -> u64 {
        self.tasks.load(Relaxed) + self.frames.load(Relaxed)
    }

    /// Counts a piece of work that has been done.
    pub fn count_task(&self) {
        self.tasks.fetch_add(1, Relaxed);
    }

    pub(crate) fn count_frame(&self, bytes: usize) {
        self.frames.fetch_add(1, Relaxed);
        self.frame_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub(crate) fn count_received(&self, bytes: usize) {
        self.received_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub(crate) fn buffer(&self, bytes: usize) {
        let before = self.buffered.fetch_add(bytes as u64, Relaxed);
        self.peak_buffered.fetch_max(before + bytes as u64, Relaxed);
    }

    pub(crate) fn unbuffer(&self, bytes: usize) {
        self.buffered.fetch_sub(bytes as u64, Relaxed);
    }

    pub(crate) fn while_waiting<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.waiting.fetch_add(1, Relaxed);
        let result = wait();
        self.waiting.fetch_sub(1, Relaxed);
        result
    }
}
