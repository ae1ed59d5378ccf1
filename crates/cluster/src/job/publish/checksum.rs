//! Computes the CRC-32 of a file whose pieces are written, and read back, by many threads and nodes.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use crc32fast::Hasher;
use thresh_exchange::{Result, Team};

/// The bytes that one thread reads at a time. Such a block is still in the second-level cache when it is summed.
const BLOCK_BYTES: u64 = 256 << 10;

/// The CRC-32 of a text, given the CRC-32 and the size of each of its pieces in order.
pub(super) fn combined(pieces: impl Iterator<Item = (u32, u64)>) -> u32 {
    let mut whole = Hasher::new();
    pieces.for_each(|(crc32, bytes)| whole.combine(&Hasher::new_with_initial_len(crc32, bytes)));
    whole.finalize()
}

/// The CRC-32 of a range of a file, which is read on all of this node's threads. The inner error is the file's.
pub(super) fn of_range(team: &Team, file: &File, range: Range<u64>) -> Result<io::Result<u32>> {
    let blocks = (range.end - range.start).div_ceil(BLOCK_BYTES) as usize;
    let sums = team.for_each(blocks, <(Vec<u8>, Vec<_>)>::default, |(buffer, sums), block| {
        let start = range.start + block as u64 * BLOCK_BYTES;
        let bytes = BLOCK_BYTES.min(range.end - start);
        buffer.resize(bytes as usize, 0);
        if sums.last().is_none_or(|(_, sum): &(_, io::Result<_>)| sum.is_ok()) {
            sums.push((block, file.read_exact_at(buffer, start).map(|()| (crc32fast::hash(buffer), bytes))));
        }
        Ok(())
    })?;
    let mut sums: Vec<_> = sums.into_iter().flat_map(|(_, sums)| sums).collect();
    sums.sort_unstable_by_key(|&(block, _)| block);
    Ok(sums.into_iter().map(|(_, sum)| sum).collect::<io::Result<Vec<_>>>().map(|sums| combined(sums.into_iter())))
}
