//! A node's pool of memory, and containers that move to disk when it is full.
//!
//! Everything whose size grows with the input is counted in one [`Pool`]. The rule is *reserve or spill*: a container
//! asks the pool for a [`Reservation`] before it grows, and writes its content to the pool's spill files if the pool
//! refuses. There are three containers.
//!
//! | Container | Use it for |
//! |---|---|
//! | [`Buckets`] | Records that many threads append, such as all that an exchange delivers, and that are then read once, one bucket at a time. |
//! | [`SpillCell`] | One value that is kept between steps, such as the unitigs of one bucket, and is read or updated whole. It may have a packed form, which is tried before the disk. |
//! | [`Cache`] | One value that can be computed again, such as an index. It is dropped instead of being written. |
//!
//! A stage therefore stays within the limit if it divides its data into buckets of about a megabyte or less, keeps
//! them in these containers, and lets each task work on one bucket.
//!
//! Below the pool, a [`PageHeap`] lets the executable use the same pages again and again.
//!
//! # Invariants
//!
//! - Spilling never changes content. Every read from disk is checked against a checksum that stays in memory.
//! - No request waits for memory to be freed, so the pool cannot deadlock.
//! - The spill files have no names. They vanish with the process, and nothing has to be cleaned up after a crash.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod buckets;
mod cache;
mod cell;
mod file;
mod heap;
mod ledger;
mod narrow;
mod pages;
mod pool;
mod ranges;

pub use buckets::{Bucket, Buckets, Chunk};
pub use cache::Cache;
pub use cell::{Loaded, Spill, SpillCell};
pub use file::Extent;
pub use heap::{PageHeap, Surplus};
pub use narrow::{Narrow, change_items, pack_changed_items, pack_items, unpack_items};
pub use pages::Pages;
pub use pool::{Pool, Priority, Reservation, note_heap_exhausted, note_process_full, take_heap_exhausted};
