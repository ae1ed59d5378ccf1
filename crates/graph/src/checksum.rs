//! A checksum of a set of k-mers, which shows that building and cleaning the graph neither lost nor invented any.

use std::iter::Sum;
use std::ops::Add;

use serde::{Deserialize, Serialize};

use crate::piece::Piece;

/// The size and the checksum of a set of k-mers. Adding the values of two disjoint sets gives that of their union.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KmerChecksum {
    /// The number of k-mers.
    pub kmers: u64,
    /// The wrapping sum of the digests of their canonical forms.
    pub checksum: u64,
}

impl KmerChecksum {
    pub(crate) fn of<'a, const W: usize>(pieces: impl IntoIterator<Item = Piece<'a>>, k: usize) -> Self {
        let mut checksum = Self::default();
        for piece in pieces {
            piece.sequence.for_each_kmer::<W>(k, |forward, backward| {
                let canonical = forward.replaced_if(backward < forward, backward);
                checksum = checksum + Self { kmers: 1, checksum: canonical.digest() };
            });
        }
        checksum
    }
}

impl Add for KmerChecksum {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self { kmers: self.kmers + other.kmers, checksum: self.checksum.wrapping_add(other.checksum) }
    }
}

impl Sum for KmerChecksum {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}
