//! Sums over reads, which show that one input is a copy of another.

use crate::{Batch, PackedRead};

/// Sums of the digests of reads: over all those of an input, over its first mates, and over its second mates. They depend on
/// neither the order of the reads nor the size of a batch, and the first not on their pairing.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct ReadSums([u64; 3]);

impl ReadSums {
    /// The sums of one batch.
    pub fn of_bases(batch: &Batch) -> Self {
        Self::visiting(batch, |_| {})
    }

    /// The same, and it visits the digest of each read.
    #[inline(always)]
    pub(crate) fn visiting(batch: &Batch, mut visit: impl FnMut((u64, usize))) -> Self {
        let mut halves = [0_u64; 2];
        for (index, read) in batch.packed_reads().enumerate() {
            let digest = digest_of(&read);
            halves[index % 2] = halves[index % 2].wrapping_add(if is_telling(&read) { digest } else { 0 });
            visit((digest, read.len()));
        }
        let [first, second] = if batch.is_paired() { halves } else { [0; 2] };
        Self([halves[0].wrapping_add(halves[1]), first, second])
    }

    /// The sums of the reads of both.
    pub fn plus(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index].wrapping_add(other.0[index])))
    }

    /// Those of the sums that are not 0.
    pub fn telling(self) -> impl Iterator<Item = u64> {
        self.0.into_iter().filter(|&sum| sum != 0)
    }

    /// Whether any of those is one of the other's.
    pub fn matches(&self, other: &Self) -> bool {
        self.telling().any(|sum| other.0.contains(&sum))
    }

    /// Whether there are mates, and the second have the sum of the first.
    pub fn has_equal_mates(&self) -> bool {
        self.0[1] != 0 && self.0[1] == self.0[2]
    }
}

/// Whether a read has three different bases among its first 32. Clusters that have failed give the same N or G in any lane and for both mates.
#[inline(always)]
fn is_telling(read: &PackedRead) -> bool {
    const LOW_BITS: u64 = u64::MAX / 3;
    let (low, high) = (read.first_word(), read.first_word() >> 1);
    [!high & !low, !high & low, high & !low, high & low].iter().filter(|&&places| places & LOW_BITS != 0).count() >= 3
}

/// A digest of a read's bases. It is never saved.
#[inline(always)]
pub(crate) fn digest_of(read: &PackedRead) -> u64 {
    const ODD: u64 = 0x9e37_79b9_7f4a_7c15;
    let absorb = |digest: u64, word: u64| {
        let product = u128::from(digest ^ word) * u128::from(ODD);
        product as u64 ^ (product >> 64) as u64
    };
    let (mut digest, mut at) = (ODD.wrapping_mul(read.len() as u64 + 1), 0);
    if read.len() > 4 * 32 {
        (digest, at) = (read.unmasked_words::<4>(0).map(u64::from_le).into_iter().fold(digest, absorb), 4 * 32);
    }
    while at + 32 < read.len() {
        (digest, at) = (absorb(digest, read.unmasked_word(at)), at + 32);
    }
    absorb(absorb(digest, if read.is_empty() { 0 } else { read.word(at) }), 0)
}
