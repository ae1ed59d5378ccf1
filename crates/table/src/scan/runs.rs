//! The runs of junctions that a kernel finds in a block.

use super::strands::BLOCK;

/// The room beyond the last run, into which a kernel may write whole vectors.
pub const SLACK: usize = 64;

/// The runs of a block in order, where a run is a series of consecutive junctions with one home. The first and the last
/// run have the home [`Layout::nowhere`](crate::layout::Layout::nowhere).
pub struct Runs {
    pub starts: [u32; BLOCK + SLACK],
    /// The home of each run, shifted up by one bit. The lowest bit says on which strand the run's first minimizer is
    /// the lesser.
    pub marks: [u32; BLOCK + SLACK],
    pub len: usize,
}
