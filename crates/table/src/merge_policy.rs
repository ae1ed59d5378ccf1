//! Decides whether to merge the equal records of a bin while records are still arriving.
//!
//! Merging early costs about two nanoseconds for each byte of memory that it saves, and fresh memory usually costs a
//! tenth of that. So it is done only if the bins would not fit in memory otherwise, or if fresh memory proves slow.

/// After so many bins, merging goes on only if it has halved their records.
const TRIALS: usize = 4;

/// What merging has achieved so far.
pub struct MergePolicy {
    is_memory_short: bool,
    merged_bins: usize,
    bytes_before: usize,
    bytes_after: usize,
}

impl MergePolicy {
    /// `is_memory_short` says whether the bins are expected to outgrow the pool.
    pub fn new(is_memory_short: bool) -> Self {
        Self { is_memory_short, merged_bins: 0, bytes_before: 0, bytes_after: 0 }
    }

    pub fn note_merged(&mut self, bytes_before: usize, bytes_after: usize) {
        self.merged_bins += 1;
        self.bytes_before += bytes_before;
        self.bytes_after += bytes_after;
    }

    pub fn should_merge(&self, is_memory_slow: bool) -> bool {
        let is_effective = self.merged_bins < TRIALS || 2 * self.bytes_after <= self.bytes_before;
        (self.is_memory_short || is_memory_slow) && is_effective
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_are_merged_if_memory_is_short_or_slow_and_they_repeat() {
        assert_eq!([false, true].map(|is_slow| MergePolicy::new(false).should_merge(is_slow)), [false, true]);
        for (bytes_after, goes_on) in [(30, true), (70, false)] {
            let mut policy = MergePolicy::new(true);
            (0..TRIALS).for_each(|_| policy.note_merged(100, bytes_after));
            assert_eq!(policy.should_merge(false), goes_on);
        }
    }
}
