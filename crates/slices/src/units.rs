//! Chooses the *unit* of each superstep, which is the text that one thread reads in it.
//!
//! Longer supersteps spend less of their time at barriers, but need more fresh memory, and lose more to a fault. So a team with much
//! to read doubles the unit once it has lasted for a few supersteps.

/// A thread holds two units of text, and with its compressed bytes, chunks and batches about this many in all.
const UNITS_IN_MEMORY: u64 = 8;
/// The first unit would give so many supersteps.
const AIMED_SUPERSTEPS: u64 = 24;
/// So many supersteps have the first unit.
const EARLY_SUPERSTEPS: u64 = 2;
const MOST_FIRST_BYTES: u64 = 16 << 20;
/// The unit of all supersteps of a small input, if memory allows.
const SMALL_INPUT_BYTES: u64 = 4 << 20;
/// With less than this in a slice, the search for its two ends would cost too much.
const LEAST_BYTES: u64 = 1 << 20;

/// The units of a team's supersteps. Every node keeps the same.
pub(crate) struct Units {
    first: u64,
    later: u64,
    taken: u64,
}

impl Units {
    /// The text that is left and the memory are those of one thread.
    pub fn new(text_bytes: u64, memory: u64, batch_bytes: u64) -> Self {
        let affordable = memory / UNITS_IN_MEMORY;
        let first = (text_bytes / AIMED_SUPERSTEPS).max(SMALL_INPUT_BYTES).min(affordable);
        // Tests choose tiny batches, and get many supersteps in small files that way.
        let first = first.clamp(LEAST_BYTES, MOST_FIRST_BYTES).min(batch_bytes.saturating_mul(2));
        let later = if first > 2 * SMALL_INPUT_BYTES { affordable.min(2 * first) } else { first };
        Self { first, later, taken: 0 }
    }

    /// Whether tiny batches have made them smaller than they would ever be otherwise.
    pub fn are_tiny(&self) -> bool {
        self.first < LEAST_BYTES
    }

    /// The unit of the next superstep.
    pub fn take_bytes(&mut self) -> u64 {
        self.taken += 1;
        if self.taken <= EARLY_SUPERSTEPS { self.first } else { self.later }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_unit_doubles_only_for_a_large_input_and_as_far_as_memory_allows() {
        let mebibytes = |text: u64, memory: u64, batch: u64| {
            let mut units = Units::new(text << 20, memory << 20, batch << 20);
            [(); 4].map(|()| units.take_bytes() >> 20)
        };
        assert_eq!(mebibytes(5000, 4000, 8), [16, 16, 32, 32]);
        assert_eq!(mebibytes(240, 4000, 8), [10, 10, 20, 20]);
        assert_eq!(mebibytes(5000, 160, 8), [16, 16, 20, 20]);
        assert_eq!(mebibytes(5000, 80, 8), [10; 4]);
        assert_eq!(mebibytes(5000, 4, 8), [1; 4]);
        assert_eq!(mebibytes(5000, 4000, 1), [2; 4]);
        assert_eq!(mebibytes(50, 4000, 8), [4; 4]);
    }
}
