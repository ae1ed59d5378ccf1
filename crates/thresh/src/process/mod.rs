//! The life of this process: its memory, its log, its waits for disks, and how it ends.

pub mod allocator;
pub mod exit;
pub mod log;
pub mod look;
pub mod many_files;
pub mod memory;
pub mod patience;
pub mod termination;
pub mod title;
