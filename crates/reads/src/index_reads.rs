//! Tells index reads and UMIs from mates by their lengths, since all reads of a spot have one name.

use crate::batch::Batch;
use crate::error::MateError;
use crate::mates::FileStart;

/// An index, a UMI or a cell's barcode has at most this many letters.
pub const LONGEST_INDEX: u64 = 30;
/// A second read that has failed after so many cycles is still of use as a mate.
const SHORTEST_MATE: u64 = 24;
/// A spot has at most two mates and two indexes.
const READS_PER_SPOT: usize = 4;
const TELLING_SPOTS: usize = 4;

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
        if !self.is_paired() || lengths.len() < TELLING_SPOTS * READS_PER_SPOT {
            return Ok(());
        }
        let range_at = |place: usize| {
            let alike = lengths[place..].iter().step_by(READS_PER_SPOT);
            alike.fold([u64::MAX, 0], |[least, most], &length| [least.min(length), most.max(length)])
        };
        let index = (0..READS_PER_SPOT)
            .find(|&place| lengths[place] < SHORTEST_MATE && is_index(range_at(place), [range_at(place ^ 1)]));
        index.map_or(Ok(()), |place| Err(MateError::Index { letters: lengths[place] }))
    }
}
