//! How much was trimmed from the reads.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::text::exact;

/// The totals of trimming. Each mate of a pair counts as one read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trimming {
    /// Reads that ran into an adapter.
    pub adapter_reads: u64,
    /// The bases that they lost, which include any poly-G after the adapter.
    pub adapter_bases: u64,
    /// Those of these reads that had no insert at all.
    pub dimer_reads: u64,
    /// Reads that lost a tail of low quality, not counting any part of it that lay in an adapter.
    pub low_quality_reads: u64,
    /// The bases of those tails.
    pub low_quality_bases: u64,
    /// Reads without an adapter that ended in a poly-G tail.
    pub poly_g_reads: u64,
    /// The bases of those tails.
    pub poly_g_bases: u64,
}

impl Trimming {
    /// All bases that were trimmed.
    pub fn bases(&self) -> u64 {
        self.adapter_bases + self.low_quality_bases + self.poly_g_bases
    }

    /// A line for the log. The reads had `given_bases` before they were trimmed.
    pub fn describe(&self, given_bases: u64) -> String {
        format!(
            "trimmed {:.2}% of the bases: adapters from {} reads, of which {} were dimers, low-quality tails \
             from {}, and poly-G tails from {}",
            100.0 * self.bases() as f64 / given_bases.max(1) as f64,
            exact(self.adapter_reads),
            exact(self.dimer_reads),
            exact(self.low_quality_reads),
            exact(self.poly_g_reads),
        )
    }
}

impl AddAssign for Trimming {
    fn add_assign(&mut self, other: Self) {
        self.adapter_reads += other.adapter_reads;
        self.adapter_bases += other.adapter_bases;
        self.dimer_reads += other.dimer_reads;
        self.low_quality_reads += other.low_quality_reads;
        self.low_quality_bases += other.low_quality_bases;
        self.poly_g_reads += other.poly_g_reads;
        self.poly_g_bases += other.poly_g_bases;
    }
}
