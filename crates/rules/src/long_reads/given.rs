//! Says which of a job's reads are its long reads.

use serde::{Deserialize, Serialize};

use crate::library::GivenAs;
use crate::pairs::LONGEST_INSERT;

/// The long reads are those that were [given as such](GivenAs::LongReads), and the long ones among the single reads of a job
/// that also has pairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LongReads {
    /// The least length of an ordinary single read that is one, if any are.
    least_ordinary: Option<usize>,
}

impl LongReads {
    /// Only those that were given as such.
    pub const AS_GIVEN: Self = Self { least_ordinary: None };

    /// Gives the candidates, by the totals of the reads that were not given as long ones. `long_runs` is the number of their runs
    /// of over 512 letters of ACGT. Merged mates of 300 bases may have those too, but are no candidates.
    pub fn among(pairs: u64, singles: u64, long_runs: u64) -> Self {
        Self { least_ordinary: (pairs > 0 && singles > 0 && long_runs > 0).then_some(2 * 300 + 1) }
    }

    /// Decides by the number and the bases of those candidates. The short reads of a library of long ones are as noisy as the rest.
    pub fn of_candidates([reads, bases]: [u64; 2], singles: u64) -> Self {
        let least = if 2 * reads > singles { 0 } else { LONGEST_INSERT + 1 };
        Self { least_ordinary: (bases > reads * LONGEST_INSERT as u64).then_some(least) }
    }

    /// The least length from which single or paired reads are long reads, if any are.
    pub fn least_len(self, given_as: GivenAs, are_paired: bool) -> Option<usize> {
        match given_as {
            GivenAs::Ordinary => self.least_ordinary.filter(|_| !are_paired),
            GivenAs::LongReads => Some(0),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_library_with_a_short_median_is_long_as_a_whole_and_merged_mates_are_not() {
        let least = |lengths: &[u64]| {
            let singles = lengths.len() as u64;
            let from = LongReads::among(1, singles, 1).least_len(GivenAs::Ordinary, false).unwrap() as u64;
            let candidates = || lengths.iter().filter(|&&length| length >= from);
            LongReads::of_candidates([candidates().count() as u64, candidates().sum()], singles)
                .least_len(GivenAs::Ordinary, false)
        };
        assert_eq!(least(&[300, 700, 1050, 1100, 6000]), Some(0));
        assert_eq!(least(&[550, 550, 550, 550, 6000]), Some(LONGEST_INSERT + 1));
        assert_eq!(least(&[700, 800, 900]), None);
    }
}
