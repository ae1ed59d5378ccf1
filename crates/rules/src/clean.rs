//! Which unitigs are errors.
//!
//! A unitig is removed only if it is short, below the spectrum's error threshold, *and* not the best way on at either
//! end. Relative coverage alone would condemn any single-copy sequence next to a repeat, and shape alone would pop the
//! bubbles that subgenomes make.

use serde::{Deserialize, Serialize};

use crate::Rules;

/// A second pass costs as much as the first, and removes less than a thousandth as much.
pub const CLEANING_PASSES: usize = 1;

/// All that cleaning knows of a unitig.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weight {
    /// Its length in k-mers.
    pub kmers: u64,
    /// The sum of their counts.
    pub total_count: u64,
}

impl Weight {
    /// Whether one end of this unitig keeps it in the graph.
    ///
    /// `leads_on` says whether any unitig ends on the other side of that end's junction. `rivals` are the unitigs that
    /// end on the same side; it does not matter if this one is among them. At a junction that is its own reverse
    /// complement, every end is on both sides. The two ends of a cycle face each other.
    pub fn is_held(self, leads_on: bool, rivals: impl IntoIterator<Item = Self>) -> bool {
        leads_on && !rivals.into_iter().any(|rival| rival.outweighs(self))
    }

    /// Whether the mean count is more than twice the other's.
    fn outweighs(self, other: Self) -> bool {
        u128::from(self.total_count) * u128::from(other.kmers)
            > 2 * u128::from(other.total_count) * u128::from(self.kmers)
    }

    fn mean_is_at_most(self, tenths: u64) -> bool {
        10 * u128::from(self.total_count) <= u128::from(tenths) * u128::from(self.kmers)
    }
}

impl Rules {
    /// Whether a unitig could be an error. One wrong base makes at most k false k-mers; this allows for two.
    pub fn is_suspect(&self, unitig: Weight) -> bool {
        unitig.kmers <= 2 * self.k as u64 && unitig.mean_is_at_most(self.error_tenths)
    }

    /// Whether a contig of the last round is written. With `unitigs`, all are.
    ///
    /// In a repeat of a thousand copies, many reads share each error, and its count comes near the coverage. Removing
    /// such a unitig would join its neighbours, wrongly if it is a true variant. So it stays in the graph, where it
    /// stops walks, and is only left out of the files.
    pub fn is_written(&self, contig: Weight) -> bool {
        let k = self.k as u64;
        let doubtful = self.doubt_tenths > 0 && contig.kmers <= k && contig.mean_is_at_most(self.doubt_tenths);
        contig.kmers + k > self.min_contig_len as u64 && !doubtful
    }
}
