//! Which unitigs are errors.
//!
//! A unitig is removed only if it is short, below the spectrum's error threshold, *and* not the best way on at either
//! end. Relative coverage alone would condemn any single-copy sequence next to a repeat, and shape alone would pop the
//! bubbles that subgenomes make.

use serde::{Deserialize, Serialize};

use crate::Rules;

/// A second pass costs as much as the first, and removes less than a thousandth as much.
pub const CLEANING_PASSES: usize = 1;

/// A short contig that leads nowhere is doubted up to this far above the ceiling for errors.
const DEAD_END_TENTHS: u64 = 15;

/// All that cleaning knows of a unitig.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// Its length in k-mers.
    pub kmers: u64,
    /// The sum of their counts.
    pub total_count: u64,
}

impl Coverage {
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
    pub fn could_be_error(&self, unitig: Coverage) -> bool {
        unitig.kmers <= 2 * self.k as u64 && unitig.mean_is_at_most(self.error_tenths)
    }

    /// Whether a contig of the last round is long enough to be written.
    pub fn is_long_enough(&self, contig: Coverage) -> bool {
        contig.kmers + self.k as u64 > self.min_contig_len as u64
    }

    /// Whether one end of a contig of the last round makes it too likely an error to be written. The arguments are
    /// those of [`Coverage::is_held`], but the contig itself must be among the `rivals`.
    ///
    /// In a repeat of a thousand copies, many reads share each error, and its count comes near the coverage. Removing
    /// such a unitig would join its neighbours, wrongly if it is a true variant. So it stays in the graph, where it
    /// stops walks, and is only left out of the files. The deeper the rival, the more counts its errors explain.
    pub fn is_likely_error(
        &self,
        contig: Coverage,
        leads_on: bool,
        rivals: impl IntoIterator<Item = Coverage>,
    ) -> bool {
        let is_explained_by = |tenths| contig.mean_is_at_most(self.error_tenths.saturating_add(tenths));
        contig.kmers <= self.k as u64
            && (!leads_on && is_explained_by(DEAD_END_TENTHS)
                || rivals.into_iter().any(|rival| is_explained_by(self.recurrent_error_tenths(rival))))
    }

    /// The mean count that an error in a unitig may reach.
    fn recurrent_error_tenths(&self, unitig: Coverage) -> u64 {
        (u128::from(unitig.total_count) * u128::from(self.recurrent_error_millionths)
            / (100_000 * u128::from(unitig.kmers))) as u64
    }
}
