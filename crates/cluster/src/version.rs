//! The build of thresh that this process runs. Nodes and clients of different builds refuse each other, and no build
//! uses another's checkpoints.
//!
//! The executable says which it is. If this crate knew, every edit of the command line would compile it again.

use std::sync::OnceLock;

static VERSION: OnceLock<&str> = OnceLock::new();

/// Call it before the first node or client is made. A test that talks only to its own process need not.
pub fn declare_version(declared: &'static str) {
    assert_eq!(*VERSION.get_or_init(|| declared), declared, "a process has one version");
}

pub(crate) fn version() -> &'static str {
    VERSION.get_or_init(|| env!("CARGO_PKG_VERSION"))
}
