//! Whether condensing a bins repays its cost, which is about two nanoseconds for each byte of memory that it saves.
//!
//! Memory that the system has at hand costs a tenth of that. So a bins is condensed only if it would not fit otherwise,
//! or if fresh pages prove dear, as they do in a virtual machine whose host must first find them.

use std::time::Duration;

use crate::pages::MAPPED_MIN;

const DEAR_NANOS_PER_BYTE: u128 = 2;
/// Condensing goes on after so many shards only if it has halved their records.
const TRIALS: usize = 4;

/// What a bins has seen of both costs.
pub struct MergePolicy {
    is_short: bool,
    /// Dear chunks less cheap ones. A thread that is held up once does not decide it, as it would decide a mean.
    dearness: isize,
    condensed: usize,
    bytes_taken: usize,
    bytes_left: usize,
}

impl MergePolicy {
    /// For a bins that is expected to outgrow its budget, or not.
    pub fn new(is_short: bool) -> Self {
        Self { is_short, dearness: 0, condensed: 0, bytes_taken: 0, bytes_left: 0 }
    }

    pub fn note_chunk(&mut self, bytes: usize, took: Duration) {
        // The time for a small one is that of the call, and says nothing of its pages.
        if bytes >= MAPPED_MIN {
            self.dearness += if took.as_nanos() > DEAR_NANOS_PER_BYTE * bytes as u128 { 1 } else { -1 };
        }
    }

    pub fn note_condensed(&mut self, bytes_taken: usize, bytes_left: usize) {
        self.condensed += 1;
        self.bytes_taken += bytes_taken;
        self.bytes_left += bytes_left;
    }

    pub fn condenses(&self) -> bool {
        (self.is_short || self.dearness > 0) && (self.condensed < TRIALS || 2 * self.bytes_left <= self.bytes_taken)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bins_is_condensed_if_memory_is_short_or_dear_and_its_records_repeat() {
        let mut policy = MergePolicy::new(false);
        let verdicts = [1000, 0, 0, 9, 9].map(|millis| {
            policy.note_chunk(1 << 20, Duration::from_millis(millis));
            policy.condenses()
        });
        assert_eq!(verdicts, [true, false, false, false, true]);
        for (bytes_left, goes_on) in [(30, true), (70, false)] {
            let mut policy = MergePolicy::new(true);
            (0..TRIALS).for_each(|_| policy.note_condensed(100, bytes_left));
            assert_eq!(policy.condenses(), goes_on);
        }
    }
}
