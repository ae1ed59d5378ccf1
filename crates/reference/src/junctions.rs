//! Finds which paths meet at each junction, which is a (k-1)-mer at the end of a path, by sorting their ends.

use rayon::prelude::*;
use thresh_dna::Kmer;

/// One end of a numbered path, such as a unitig of a graph.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct End(usize);

impl End {
    /// The first end and the last end of a path.
    pub fn both(path: usize) -> [Self; 2] {
        [Self(2 * path), Self(2 * path + 1)]
    }

    /// The number of the path.
    pub fn path(self) -> usize {
        self.0 / 2
    }

    /// Whether this is the end at which the path's sequence stops.
    pub fn is_last(self) -> bool {
        self.0 % 2 == 1
    }

    /// The other end of the same path.
    pub fn opposite(self) -> Self {
        Self(self.0 ^ 1)
    }

    /// The number of this end. The ends of all paths are numbered from 0 without gaps.
    pub fn index(self) -> usize {
        self.0
    }
}

/// The end of a path, with the junction that it is at and the side of that junction.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct EndAtJunction<const W: usize> {
    /// The junction in canonical form.
    junction: Kmer<W>,
    pub end: End,
    side: Side,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Before,
    After,
    /// The junction is its own reverse complement, so its two sides are the same.
    Both,
}

impl<const W: usize> EndAtJunction<W> {
    /// Whether a walk that arrives by this end can leave by `other`, which is at the same junction.
    pub fn leads_to(&self, other: &Self) -> bool {
        self.side != other.side || self.side == Side::Both
    }

    /// Whether `other`, which is at the same junction, is on the same side of it.
    pub fn is_beside(&self, other: &Self) -> bool {
        self.side == other.side
    }
}

/// The ends of some paths, grouped by junction.
pub struct Junctions<const W: usize>(Vec<EndAtJunction<W>>);

impl<const W: usize> Junctions<W> {
    /// Groups the ends of `paths` paths. `inward` returns the first k-mer of a walk that enters a path by the given
    /// end.
    pub fn of(paths: usize, k: usize, inward: impl Fn(End) -> Kmer<W> + Sync) -> Self {
        Self::part_of(paths, k, inward, (0, 1))
    }

    /// Like [`Junctions::of`], but for one of several parts into which a hash divides the junctions.
    pub fn part_of(paths: usize, k: usize, inward: impl Fn(End) -> Kmer<W> + Sync, (part, parts): (u64, u64)) -> Self {
        let locate = |end| {
            let reverse = inward(end).prefix(k - 1);
            let forward = reverse.reverse_complement(k - 1);
            let side = match forward.cmp(&reverse) {
                std::cmp::Ordering::Less => Side::Before,
                std::cmp::Ordering::Equal => Side::Both,
                std::cmp::Ordering::Greater => Side::After,
            };
            EndAtJunction { junction: forward.min(reverse), end, side }
        };
        let is_wanted = |end: &EndAtJunction<W>| end.junction.digest() % parts == part;
        let mut ends: Vec<_> = (0..2 * paths).into_par_iter().map(End).map(locate).filter(is_wanted).collect();
        ends.par_sort_unstable();
        Self(ends)
    }

    /// The ends at each junction, in ascending order.
    pub fn groups(&self) -> impl ParallelIterator<Item = &[EndAtJunction<W>]> {
        self.0.par_chunk_by(|a, b| a.junction == b.junction)
    }
}
