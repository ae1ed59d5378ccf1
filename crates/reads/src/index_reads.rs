//! Tells index reads and UMIs from mates by their lengths, since all reads of a spot have one name.

use std::ops::Range;

pub use thresh_rules::roles::LONGEST_INDEX;

use crate::batch::Batch;
use crate::error::MateError;
use crate::mates::FileStart;

/// Those of an index among pairs. A shorter read is what a trimmer has left, and a longer one is still of use as a mate.
const LENGTHS_IN_PAIRS: Range<u64> = 4..24;
const TELLING_PAIRS: usize = 16;
/// In spots of four reads, each index is in half of the pairs, unless some spots lack a read.
const LEAST_PERCENT: usize = 40;

/// Whether some reads are index reads or UMIs. It takes their least and greatest length, and those of each read of their `run`.
///
/// They are equally long, and at most half as long as the true reads. Beside two true reads, that is enough. Beside
/// one, they might be short mates.
pub fn is_index([shortest, longest]: [u64; 2], run: impl IntoIterator<Item = [u64; 2]>) -> bool {
    let longer = run.into_iter().filter(|&[_, other]| other >= 2 * longest && other > LONGEST_INDEX).count();
    longest > 0 && (longer > 1 || longer == 1 && shortest == longest && longest <= LONGEST_INDEX)
}

impl Batch {
    /// Fails if this, the first batch of a lane, pairs reads with their index reads.
    pub fn ensure_no_index(&self) -> Result<(), MateError> {
        let lengths = Vec::from_iter(self.packed_reads().take(FileStart::READS).map(|read| read.len() as u64));
        let pairs = Vec::from_iter(lengths.as_chunks().0.iter().map(|&[a, b]| [a.min(b), a.max(b)]));
        if !self.is_paired() || pairs.len() < TELLING_PAIRS {
            return Ok(());
        }
        let with_index = |letters: u64| {
            pairs
                .iter()
                .filter(|&&[shorter, longer]| shorter == letters && is_index([shorter; 2], [[longer; 2]]))
                .count()
        };
        let index =
            LENGTHS_IN_PAIRS.into_iter().find(|&letters| 100 * with_index(letters) >= LEAST_PERCENT * pairs.len());
        index.map_or(Ok(()), |letters| Err(MateError::Index { letters }))
    }
}
