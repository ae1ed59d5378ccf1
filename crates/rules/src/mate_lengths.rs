//! How long the shorter and the longer mates of the pairs are, which limits the [choice of k](crate::Series).

use serde::{Deserialize, Serialize};

const BIN_WIDTH: usize = 4;
/// The last bin holds all longer mates too.
const BINS: usize = 32;
/// A mate must be longer than k by about so many bases to be placed in most cases.
const MARGIN: usize = 5;

/// Two histograms of the pairs: by the length of the shorter mate, and by that of the longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MateLengths([[u64; BINS]; 2]);

impl MateLengths {
    /// Adds a pair.
    #[inline]
    pub fn add(&mut self, [first, second]: [usize; 2]) {
        self.0[0][bin(first.min(second))] += 1;
        self.0[1][bin(first.max(second))] += 1;
    }

    /// Adds other pairs.
    pub fn merge(&mut self, other: &Self) {
        self.0.as_flattened_mut().iter_mut().zip(other.0.as_flattened()).for_each(|(own, more)| *own += more);
    }

    /// Whether both mates can be placed in at least half of the pairs of which one can. A library whose reads are all too short
    /// for this k does not count, so it cannot hold back one of longer reads. Those of all `pairs` that
    /// are not here are the two ends of single reads, which suit any k.
    pub(crate) fn suit(&self, k: usize, pairs: u64) -> bool {
        let [both, either] = self.0.map(|pairs| pairs[bin(k + MARGIN)..].iter().sum::<u64>());
        either - both <= both + pairs.saturating_sub(self.0[0].iter().sum())
    }
}

fn bin(len: usize) -> usize {
    (len / BIN_WIDTH).min(BINS - 1)
}
