//! The version of this build.
//!
//! It changes with every edit of a node's sources, so only `thresh` depends on this crate. It is not part of `thresh`,
//! whose build script would then compile the allocator again after each edit.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

/// The version number and a digest of the source code, which `build.rs` computes.
pub const VERSION: &str = env!("THRESH_VERSION");
