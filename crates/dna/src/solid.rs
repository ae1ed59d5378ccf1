//! The forms in which one partition of the k-mer table hands its solid k-mers to the graph.

use crate::Kmer;

/// The strands of a k-mer are told apart if its count is less than this. Beyond that, half of its reads are taken to be of each.
pub const STRANDED_COUNTS: u64 = 1 << 17;

/// A solid k-mer, in the form in which one partition of the k-mer table hands it to the graph.
///
/// Each *junction*, which is a (k-1)-mer at which k-mers meet, is owned by one partition, and that partition sees every
/// k-mer that contains it. A k-mer whose two junctions are in different partitions is therefore seen by both. Both see
/// its full count, and each marks the other's junction as foreign. Exactly one of the two copies is `owned`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Solid<const W: usize> {
    /// The k-mer in canonical form.
    pub kmer: Kmer<W>,
    /// How often it occurs in the reads. This can be below the threshold for solid k-mers only if `carried` is set.
    pub count: u64,
    /// How many more of those occurrences are on one strand than on the other, or 0 from [`STRANDED_COUNTS`] on.
    pub strand_excess: u32,
    /// For the first and for the last k-1 bases, whether another partition owns that junction. At most one is set.
    pub foreign: [bool; 2],
    /// Whether this is the copy of the k-mer that is counted in totals.
    pub owned: bool,
    /// Whether the k-mer is in a unitig of the previous round.
    pub carried: bool,
}

impl<const W: usize> Solid<W> {
    /// The occurrences on the strand that has fewer.
    #[inline]
    pub fn rarer_strand(&self) -> u64 {
        (self.count - u64::from(self.strand_excess)) / 2
    }
}

/// Consecutive solid k-mers that are known to lie in one unitig: no other solid k-mer touches a junction between them.
#[derive(Clone, Copy, Debug)]
pub struct SolidStretch {
    /// The position of its first base among those that come with it.
    pub first_base: u32,
    /// The number of its k-mers.
    pub kmers: u8,
    /// For its first and for its last junction, whether another partition owns it.
    pub foreign: [bool; 2],
    /// Whether any of its k-mers is carried.
    pub carried: bool,
    /// The sum of the counts of its owned k-mers.
    pub total: u64,
    /// The sum of their counts on the strand that has fewer.
    pub rarer: u64,
    /// The greatest count of any of its k-mers that was read evenly on both strands.
    pub balanced: u32,
}

/// All solid k-mers of a partition.
#[derive(Clone, Copy)]
pub enum Solids<'a, const W: usize> {
    /// One by one.
    Kmers(&'a [Solid<W>]),
    /// In stretches of these packed bases, after the last of which two words can be loaded.
    Stretches(&'a [SolidStretch], &'a [u8]),
}
