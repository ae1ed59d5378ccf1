//! Shows how far a compressed stream has passed its checksums, which come only after the text that they vouch for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// Counts the members of a gzip stream. A stream in any other compression is one member, for which only its last batch vouches.
/// Clones share their counts.
#[derive(Clone, Default)]
pub struct Checksums(Arc<Counts>);

#[derive(Default)]
struct Counts {
    begun: AtomicU64,
    passed: AtomicU64,
}

impl Checksums {
    /// The members that have been begun. All batches so far are sound once as many have [passed](Self::passed).
    pub fn begun(&self) -> u64 {
        self.0.begun.load(SeqCst)
    }

    /// The members that have passed their checksums.
    pub fn passed(&self) -> u64 {
        self.0.passed.load(SeqCst)
    }

    pub(crate) fn begin(&self) {
        self.0.begun.fetch_add(1, SeqCst);
    }

    pub(crate) fn pass(&self) {
        self.0.passed.fetch_add(1, SeqCst);
    }
}
