//! Joins single k-mers, or longer paths, into maximal unitigs by walking along them.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use rayon::prelude::*;
use thresh_dna::Kmer;
use thresh_rules::sort_key;
use thresh_rules::trusted::balanced_count;

use crate::junctions::{End, EndAtJunction, Junctions};
use crate::unitig::Unitig;

/// The ends of pieces are paired up in this many parts, one after another.
const JUNCTION_PARTS: u64 = 8;

/// A path that is part of one unitig.
pub trait Piece<const W: usize>: Sync {
    /// The first k-mer of a walk that enters this piece by its last end if `by_last` is set, and otherwise by its
    /// first.
    fn inward(&self, by_last: bool, k: usize) -> Kmer<W>;
    /// Appends this piece to a walk that enters it by its last end if `by_last` is set, and otherwise by its first.
    fn append_to(&self, walk: &mut Unitig, by_last: bool, k: usize);
}

/// A single k-mer of the graph, with its count.
pub struct CountedKmer<const W: usize> {
    pub kmer: Kmer<W>,
    pub count: u64,
    /// Its count on the strand that has fewer.
    pub rarer_strand: u64,
    pub is_carried: bool,
}

impl<const W: usize> Piece<W> for CountedKmer<W> {
    fn inward(&self, by_last: bool, k: usize) -> Kmer<W> {
        if by_last { self.kmer.reverse_complement(k) } else { self.kmer }
    }

    fn append_to(&self, walk: &mut Unitig, by_last: bool, k: usize) {
        let kmer = self.inward(by_last, k);
        let overlap = walk.bases.len().min(k - 1);
        walk.bases.extend((overlap..k).map(|at| kmer.base(at)));
        walk.total_count += self.count;
        walk.is_carried |= self.is_carried;
        walk.balanced_count = walk.balanced_count.max(balanced_count(self.count, self.rarer_strand));
        walk.rarer_count += self.rarer_strand;
    }
}

impl<const W: usize> Piece<W> for Unitig {
    fn inward(&self, by_last: bool, k: usize) -> Kmer<W> {
        if by_last { self.last(k).reverse_complement(k) } else { self.first(k) }
    }

    fn append_to(&self, walk: &mut Unitig, by_last: bool, k: usize) {
        if by_last { walk.append(&self.clone().reversed(), k) } else { walk.append(self, k) }
    }
}

/// The ends of `pieces`, grouped by junction.
pub fn junctions<const W: usize>(pieces: &[impl Piece<W>], k: usize) -> Junctions<W> {
    Junctions::of(pieces.len(), k, |end| pieces[end.path()].inward(end.is_last(), k))
}

/// The maximal unitigs of the k-mers of `pieces`, in canonical form and order.
pub fn unitigs<const W: usize>(pieces: &[impl Piece<W>], k: usize) -> Vec<Unitig> {
    joined_at(pieces, k, |_| true)
}

/// Like [`unitigs`], but two pieces are joined only if one of the two ends `may_join`.
pub fn joined_at<const W: usize>(
    pieces: &[impl Piece<W>],
    k: usize,
    may_join: impl Fn(End) -> bool + Sync,
) -> Vec<Unitig> {
    let partners = Partners::of(pieces, k, may_join);
    let visited: Vec<_> = pieces.iter().map(|_| AtomicBool::new(false)).collect();
    let spell = |start: End| {
        let mut walk = Unitig::default();
        for entry in partners.walk(start) {
            assert!(!visited[entry.path()].swap(true, Relaxed), "two unitigs share a k-mer");
            pieces[entry.path()].append_to(&mut walk, entry.is_last(), k);
        }
        walk
    };
    let inward_key = |end: End| sort_key(pieces[end.path()].inward(end.is_last(), k));
    let is_canonical_start = |&start: &End| {
        let far_end = || partners.walk(start).last().expect("a walk holds its start").opposite();
        partners.get(start).is_none() && inward_key(start) < inward_key(far_end())
    };

    let ends = (0..pieces.len()).into_par_iter().flat_map_iter(End::both);
    let mut unitigs: Vec<_> = ends.filter(is_canonical_start).map(spell).collect();
    // A piece that no walk from an end without a partner has reached lies on a cycle.
    let unreached = (0..pieces.len()).filter(|&piece| !visited[piece].load(Relaxed));
    unitigs.extend(unreached.map(|piece| spell(End::both(piece)[0]).into_canonical_cycle::<W>(k)));
    unitigs.par_sort_by_cached_key(|unitig| sort_key(unitig.first::<W>(k)));
    unitigs
}

/// For each end of a piece, the end of the next piece of the same unitig, if there is one.
struct Partners(Vec<AtomicUsize>);

impl Partners {
    const NONE: usize = usize::MAX;

    fn of<const W: usize>(pieces: &[impl Piece<W>], k: usize, may_join: impl Fn(End) -> bool + Sync) -> Self {
        let partners: Vec<_> = (0..2 * pieces.len()).into_par_iter().map(|_| AtomicUsize::new(Self::NONE)).collect();
        let pair_up = |group: &[EndAtJunction<W>]| {
            // An end that leads to itself is at a junction that is its own reverse complement.
            if let [a, b] = group
                && a.leads_to(b)
                && !a.leads_to(a)
                && (may_join(a.end) || may_join(b.end))
            {
                partners[a.end.index()].store(b.end.index(), Relaxed);
                partners[b.end.index()].store(a.end.index(), Relaxed);
            }
        };
        // The ends of all single k-mers at once would take more memory than anything else.
        let inward = |end: End| pieces[end.path()].inward(end.is_last(), k);
        for part in 0..JUNCTION_PARTS {
            Junctions::part_of(pieces.len(), k, inward, (part, JUNCTION_PARTS)).groups().for_each(pair_up);
        }
        Self(partners)
    }

    fn get(&self, end: End) -> Option<End> {
        let partner = self.0[end.index()].load(Relaxed);
        (partner != Self::NONE).then(|| End::both(partner / 2)[partner % 2])
    }

    /// The end by which each piece is entered, until the unitig stops or returns to its start.
    fn walk(&self, start: End) -> impl Iterator<Item = End> {
        std::iter::successors(Some(start), move |entry| self.get(entry.opposite()).filter(|&next| next != start))
    }
}
