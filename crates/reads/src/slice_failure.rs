//! What can go wrong with a slice of a compressed file, whatever its codec.

use std::io;

/// The search for the end of a slice seldom reads further than this beyond its range.
pub const BEYOND_SLICE_BYTES: u64 = 64 << 10;

/// Why a slice could not be inflated.
#[derive(Debug)]
pub enum Failure {
    Unreadable(io::Error),
    /// The file ends in the middle of a member.
    CutOff,
    /// The stream is damaged, or is built in a way that slices cannot handle. Only a serial decoder can tell which.
    Unusual,
}
