//! What the junctions know of the unitigs between them, and what they tell each other.

use std::ops::Add;

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};
use thresh_rules::{Coverage, EndKind};
use thresh_shuffle::{BucketId, Record, Word};

use crate::piece::Counts;

/// An end of one of the unitigs that the graph had before it was cleaned.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable, Serialize, Deserialize)]
#[repr(C)]
pub(super) struct EndId {
    /// The store that has the unitig's bases.
    pub store: BucketId,
    /// Twice the position of the unitig there, plus one for its last end.
    pub number: u32,
}

impl EndId {
    const STORE_BITS: u32 = 26;
    /// The bits of a word that an id leaves free.
    pub const FREE_BITS: u32 = 10;

    /// The id in the high bits of a word, and `more` in the free ones.
    #[inline]
    pub fn with(self, more: u64) -> u64 {
        let fits = self.store >> Self::STORE_BITS == 0 && self.number >> (64 - Self::STORE_BITS - Self::FREE_BITS) == 0;
        assert!(fits, "a graph has less than ten terabytes");
        (u64::from(self.number) << Self::STORE_BITS | u64::from(self.store)) << Self::FREE_BITS | more
    }

    /// The inverse of [`Self::with`].
    #[inline]
    pub fn split(word: u64) -> (Self, u64) {
        let id = word >> Self::FREE_BITS;
        let (store, number) = (id as BucketId % (1 << Self::STORE_BITS), (id >> Self::STORE_BITS) as u32);
        (Self { store, number }, word % (1 << Self::FREE_BITS))
    }
}

/// An end, and the table that has its junction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Address {
    pub table: BucketId,
    pub id: EndId,
}

/// The figures of the k-mers that follow a junction. Those of consecutive paths add up.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Path {
    pub kmers: u64,
    /// The G and C among its bases, not counting those of the junction at which it begins.
    pub gc_bases: u64,
    pub counts: Counts,
}

impl Path {
    #[inline]
    pub fn coverage(self) -> Coverage {
        self.counts.coverage(self.kmers)
    }
}

impl Add for Path {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let (kmers, gc_bases) = (self.kmers + other.kmers, self.gc_bases + other.gc_bases);
        Self { kmers, gc_bases, counts: self.counts + other.counts }
    }
}

/// A path from a junction, and the end by which it arrives at another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Edge {
    pub path: Path,
    pub far: Address,
}

/// A kind is kept and sent as its position in this list.
pub(super) const KINDS: [EndKind; 7] = [
    EndKind::Supported,
    EndKind::DeadEnd,
    EndKind::LoneMisread,
    EndKind::Misread,
    EndKind::LoneFaint,
    EndKind::Faint,
    EndKind::Spared,
];

#[inline]
pub(super) fn code_of(kind: EndKind) -> u8 {
    KINDS.iter().position(|&listed| listed == kind).expect("every kind is listed") as u8
}

/// Tells an end the [code](KINDS) of the kind that the other end of its unitig now has.
pub(super) struct FarKind(pub EndId, pub u8);

impl Record<'_> for FarKind {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        self.0.with(self.1.into()).write(out);
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let (id, code) = EndId::split(u64::take(words));
        Self(id, code as u8)
    }
}

/// Tells a store what has become of an end. An end may get several, which add up.
#[derive(Clone, Copy)]
pub(super) struct Verdict {
    pub end: EndId,
    /// Whether the unitig is to be glued to its neighbour there.
    pub is_open: bool,
    /// The [marks](crate::piece::Piece::marks) that it gets, and passes on to all that it is glued to.
    pub marks: u8,
    /// What is added to its total count.
    pub added_count: u64,
}

impl Verdict {
    pub fn open(end: EndId) -> Self {
        Self { end, is_open: true, marks: 0, added_count: 0 }
    }

    pub fn mark(end: EndId, marks: u8) -> Self {
        Self { end, is_open: false, marks, added_count: 0 }
    }
}

impl Record<'_> for Verdict {
    #[inline]
    fn write(&self, out: &mut Vec<Word>) {
        let adds = self.added_count > 0;
        self.end.with(u64::from(adds) << 9 | u64::from(self.is_open) << 8 | u64::from(self.marks)).write(out);
        if adds {
            self.added_count.write(out);
        }
    }

    #[inline]
    fn take(words: &mut &[Word]) -> Self {
        let (end, bits) = EndId::split(u64::take(words));
        let added_count = if bits >> 9 == 1 { u64::take(words) } else { 0 };
        Self { end, is_open: bits >> 8 & 1 == 1, marks: bits as u8, added_count }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_greatest_id_comes_back_with_its_free_bits() {
        let id = EndId { store: (1 << 26) - 1, number: (1 << 28) - 2 };
        assert_eq!(EndId::split(id.with(0x2aa)), (id, 0x2aa));
    }
}
