//! Says which of a job's reads are its long reads.

use crate::library::GivenAs;
use crate::pairs::LONGEST_INSERT;

/// The long reads are those that were [given as such](GivenAs::LongReads), and the long ones among the single reads of a job
/// that also has pairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LongReads {
    /// The least length of an ordinary single read that is one, if any are.
    least_ordinary: Option<usize>,
}

impl LongReads {
    /// Only those that were given as such.
    pub const AS_GIVEN: Self = Self { least_ordinary: None };

    /// Decides by the totals of the reads that were not given as long ones. `long_runs` is the number of their runs of over 512
    /// letters of ACGT. Merged mates may have those too, but are never longer than an insert.
    pub fn among(pairs: u64, singles: u64, long_runs: u64) -> Self {
        Self { least_ordinary: (pairs > 0 && singles > 0 && long_runs > 0).then_some(LONGEST_INSERT + 1) }
    }

    /// The rule that replaces that one, if it has `found` most of the single reads to be long. The few short reads of a library
    /// of long ones are as noisy as the rest.
    pub fn if_most(found: u64, singles: u64) -> Option<Self> {
        (2 * found > singles).then_some(Self { least_ordinary: Some(0) })
    }

    /// The least length from which single or paired reads are long reads, if any are.
    pub fn least_len(self, given_as: GivenAs, are_paired: bool) -> Option<usize> {
        match given_as {
            GivenAs::Ordinary => self.least_ordinary.filter(|_| !are_paired),
            GivenAs::MatePairs => None,
            GivenAs::LongReads => Some(0),
        }
    }
}
