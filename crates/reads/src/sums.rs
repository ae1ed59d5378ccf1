//! Sums over reads, which show that one input is a copy of another.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Batch, PackedRead};

/// A measure of reads that adds up: over all those of an input, over its first mates, and over its second mates.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct ReadSums([u64; 3]);

impl ReadSums {
    /// Counts so many reads, of which twice `pairs` are mates.
    pub fn of_numbers(reads: u64, pairs: u64) -> Self {
        Self([reads, pairs, pairs])
    }

    /// Sums digests of the bases. Over all batches of an input, these depend on neither the order of its reads nor the size of a
    /// batch, and the first not on their pairing.
    pub fn of_bases(batch: &Batch) -> Self {
        let mut halves = [0_u64; 2];
        for (index, read) in batch.packed_reads().enumerate().filter(|(_, read)| is_telling(read)) {
            halves[index % 2] = halves[index % 2].wrapping_add(digest_of(read));
        }
        let [first, second] = if batch.is_paired() { halves } else { [0; 2] };
        Self([halves[0].wrapping_add(halves[1]), first, second])
    }

    /// The sums of the reads of both.
    pub fn plus(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].wrapping_add(other.0[index])))
    }

    /// Whether any of the sums is one of the other's, and not 0.
    pub fn matches(&self, other: &Self) -> bool {
        self.0.iter().any(|sum| *sum != 0 && other.0.contains(sum))
    }

    /// Whether there are mates, and the second have the sum of the first.
    pub fn has_equal_mates(&self) -> bool {
        self.0[1] != 0 && self.0[1] == self.0[2]
    }
}

/// Whether a read has three different bases among its first 32. Clusters that have failed give the same N or G in any lane and for both mates.
fn is_telling(read: &PackedRead) -> bool {
    let word = read.first_word();
    (0..32).fold(0_u8, |bases, at| bases | 1 << (word >> (2 * at) & 3)).count_ones() >= 3
}

/// A digest of a read's bases.
pub fn digest_of(read: PackedRead) -> u64 {
    let words = (0..read.len()).step_by(32).map(|at| read.word(at));
    words.fold(read.len() as u64, |digest, word| xxh3_64_with_seed(&word.to_le_bytes(), digest))
}
