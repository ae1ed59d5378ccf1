//! What an object needs of a place that is not on this host.

use std::io;
use std::ops::Range;

/// The bytes of one version of an object that is not on this host. A read fails rather than give those of another version.
pub trait Remote: std::fmt::Debug + Send + Sync {
    /// The number of its bytes.
    fn size(&self) -> u64;
    /// Reads some bytes, and none only at its end.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Says that this thread is about to read a range in order, and perhaps a little more. The range may go beyond its end.
    fn announce(&self, _range: Range<u64>) {}
    /// Starts to fetch such a range, which some thread will announce soon.
    fn prefetch(&self, _range: Range<u64>) {}
}
