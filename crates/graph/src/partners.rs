//! Finds where unitigs pass from one of a partition's [`Paths`] to the next. In this file each is spoken of as a k-mer.
//!
//! The ends of k-mer `i` are numbered `2i` and `2i + 1`. Two ends are *partners* if they are the only ends at a
//! junction that this partition owns, and lie on opposite sides of it. One pass with a hash table groups the ends by
//! junction.
//!
//! There are two implementations, which a test compares. The fast one has almost no branches, and takes over 100 bytes
//! for each k-mer. The copies of a repeat can make a partition of any size, so large partitions use a slower one that
//! takes 18 bytes for each k-mer.

use thresh_dna::{Kmer, prefetch};

use crate::junction::JunctionSide;
use crate::paths::Paths;

/// Marks an empty slot, or an end that has no partner.
pub(crate) const NONE: u32 = u32::MAX;
/// Stands for the partner of the first end at a junction once it is known that no unitig passes through there.
const BLOCKED: u32 = NONE - 1;
/// A partition with more k-mers than this is large.
pub(crate) const QUICK_PATHS_MAX: usize = 1 << 14;

/// The k-mers of a large partition are looked up so many at a time.
const BLOCK_KMERS: usize = 32;

/// Counts the ends at one junction.
#[derive(Clone, Copy, Default)]
struct Degree {
    /// Three counters in one word: the sum of [`LEAVES`] or [`ENTERS`] for each end, plus [`FOREIGN`] for each end if
    /// another partition owns the junction.
    counters: u32,
    /// The exclusive or of the numbers of the ends. If there are two ends, this turns either number into the other.
    ends: u32,
}

/// The hash of an end's junction, and what the end adds to the counters of that junction's [`Degree`].
#[derive(Clone, Copy, Default)]
struct HashedEnd {
    hash: u32,
    counters: u32,
}

const LEAVES: u32 = 1;
const ENTERS: u32 = 1 << 8;
const FOREIGN: u32 = 1 << 16;

/// The working memory of the fast implementation, which is reused from one partition to the next.
#[derive(Default)]
pub(crate) struct Partners<const W: usize> {
    /// A hash table with open addressing that holds the first end seen at each junction.
    slots: Vec<u32>,
    /// The junction at each end.
    junctions: Vec<Kmer<W>>,
    hashed_ends: Vec<HashedEnd>,
    /// The degree of each junction, indexed by the first end that was seen there.
    degrees: Vec<Degree>,
    /// The partner of each end. While the ends are being grouped, it holds the first end seen at each end's junction.
    pub partners: Vec<u32>,
    /// The ends without a partner.
    pub starts: Vec<u32>,
}

impl<const W: usize> Partners<W> {
    #[inline(always)]
    pub fn find_quickly(&mut self, solids: impl Paths<W>, k: usize) {
        self.find_junctions(solids, k);
        self.group_ends();
        self.find_partners();
    }

    #[inline(always)]
    fn find_junctions(&mut self, solids: impl Paths<W>, k: usize) {
        self.junctions.resize(2 * solids.len(), Kmer([0; W]));
        self.hashed_ends.resize(2 * solids.len(), HashedEnd::default());
        let ends = self.junctions.as_chunks_mut::<2>().0.iter_mut().zip(self.hashed_ends.as_chunks_mut::<2>().0);
        for (path, (junctions, hashed_ends)) in ends.enumerate() {
            for (end, JunctionSide { junction, enters, .. }) in solids.sides(path, k).into_iter().enumerate() {
                let counters =
                    if enters { ENTERS } else { LEAVES } + u32::from(solids.is_foreign(2 * path + end)) * FOREIGN;
                (junctions[end], hashed_ends[end]) = (junction, HashedEnd { hash: hash(junction), counters });
            }
        }
    }

    /// Groups the ends by junction. This is a short loop of its own so that the processor can overlap its cache misses.
    #[inline(always)]
    fn group_ends(&mut self) {
        let ends = self.junctions.len();
        // The table is kept so sparse that the probing loop, which is the only branch here, is nearly always predicted.
        refill(&mut self.slots, (4 * ends).next_power_of_two(), NONE);
        refill(&mut self.degrees, ends, Degree::default());
        self.partners.resize(ends, NONE);
        let (slots, junctions, degrees) = (&mut self.slots[..], &self.junctions[..], &mut self.degrees[..]);
        for (end, (side, first)) in (0..).zip(self.hashed_ends.iter().zip(&mut self.partners)) {
            *first = first_end_at(slots, junctions, end, side.hash);
            let degree = &mut degrees[*first as usize];
            degree.counters += side.counters;
            degree.ends ^= end;
        }
    }

    #[inline(always)]
    fn find_partners(&mut self) {
        self.starts.resize(self.partners.len(), NONE);
        let mut starts = 0;
        for (end, partner) in self.partners.iter_mut().enumerate() {
            let degree = self.degrees[*partner as usize];
            let passable = degree.counters == LEAVES + ENTERS;
            *partner = std::hint::select_unpredictable(passable, degree.ends ^ end as u32, NONE);
            self.starts[starts] = end as u32;
            starts += usize::from(!passable);
        }
        self.starts.truncate(starts);
    }
}

/// Returns the partner of each end. To save memory it stores no junction, and computes each again from the first end
/// that was seen there.
///
/// The table is too large for the cache, so the ends are taken in blocks whose slots are prefetched. A slot holds the
/// number of an end, and in the bits above it some of the junction's hash, so that few junctions are computed in vain.
#[inline(always)]
pub(crate) fn find_in_little_memory<const W: usize>(solids: impl Paths<W>, k: usize) -> Vec<u32> {
    // Even if no two ends meet, a fifth of the slots stay empty.
    let (mut slots, mut partners) = (vec![NONE; solids.len() * 5 / 2 + 1], vec![NONE; 2 * solids.len()]);
    let (end_bits, mut block) = ((partners.len() as u32 + 1).next_power_of_two() - 1, Vec::new());
    for first in (0..2 * solids.len() as u32).step_by(2 * BLOCK_KMERS) {
        block.clear();
        for path in (first as usize / 2..solids.len()).take(BLOCK_KMERS) {
            for side in solids.sides(path, k) {
                let hash = hash(side.junction);
                prefetch(slots.as_ptr().wrapping_add(slot_of(hash, &slots)));
                block.push((side, hash));
            }
        }
        for (end, (own, hash)) in (first..).zip(&block) {
            if solids.is_foreign(end as usize) {
                continue;
            }
            let (mut slot, tag) = (slot_of(*hash, &slots), hash.swap_bytes() & !end_bits);
            while slots[slot] != NONE {
                if slots[slot] & !end_bits == tag {
                    let earlier = slots[slot] & end_bits;
                    let other = match earlier.checked_sub(first) {
                        Some(at) => block[at as usize].0,
                        None => solids.sides(earlier as usize / 2, k)[earlier as usize % 2],
                    };
                    if other.junction == own.junction {
                        add_end(&mut partners, earlier, end, other.enters != own.enters);
                        break;
                    }
                }
                slot = if slot + 1 == slots.len() { 0 } else { slot + 1 };
            }
            slots[slot] = slots[slot].min(tag | end);
        }
    }
    partners.iter_mut().filter(|partner| **partner == BLOCKED).for_each(|partner| *partner = NONE);
    partners
}

/// Records that `end` is at the same junction as `first`. A second end becomes the partner of the first if it is on the
/// opposite side. A third end makes the junction a branch, where no end has a partner.
fn add_end(partners: &mut [u32], first: u32, end: u32, is_opposite: bool) {
    match std::mem::replace(&mut partners[first as usize], BLOCKED) {
        NONE if is_opposite => (partners[first as usize], partners[end as usize]) = (end, first),
        NONE | BLOCKED => {}
        second => partners[second as usize] = NONE,
    }
}

#[inline]
fn slot_of(hash: u32, slots: &[u32]) -> usize {
    ((u64::from(hash) * slots.len() as u64) >> 32) as usize
}

/// Returns the first end that was looked up with the same junction as `end`, which may be `end` itself.
#[inline]
fn first_end_at<const W: usize>(slots: &mut [u32], junctions: &[Kmer<W>], end: u32, hash: u32) -> u32 {
    let junction = junctions[end as usize];
    let mut slot = slot_of(hash, slots);
    loop {
        // An empty slot holds the greatest number and any other slot holds an earlier end, so a new junction finds
        // `end` itself without a branch.
        let first = slots[slot].min(end);
        if junctions[first as usize] == junction {
            slots[slot] = first;
            return first;
        }
        slot = (slot + 1) & (slots.len() - 1);
    }
}

#[inline]
fn hash<const W: usize>(junction: Kmer<W>) -> u32 {
    let fold = |hash: u64, word: u64| (hash.rotate_left(32) ^ word).wrapping_mul(0xd6e8_feb8_6659_fd93);
    (junction.0.into_iter().fold(0, fold) >> 32) as u32
}

fn refill<T: Clone>(values: &mut Vec<T>, len: usize, value: T) {
    values.clear();
    values.resize(len, value);
}

#[cfg(test)]
mod tests {
    use thresh_dna::Solid;

    use super::*;

    /// With such a small k, many of all possible k-mers are present, so there are branches, palindromes and loops.
    #[test]
    fn both_ways_find_the_same_partners() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, kmers) in [(3, 0), (3, 1), (3, 12), (5, 100), (5, 300), (7, 2000)].repeat(20) {
            let draw = |_| Kmer([rng.u64(..1 << (2 * k))]).canonical(k);
            let kmers: std::collections::BTreeSet<Kmer<1>> = (0..kmers).map(draw).collect();
            let solid = |kmer: Kmer<1>| {
                let foreign = [kmer.prefix(k - 1), kmer.suffix()].map(|it| it.canonical(k - 1).digest() % 5 == 0);
                Solid { kmer, count: 1, strand_excess: 1, foreign, owned: true, carried: false }
            };
            let solids: Vec<_> = kmers.into_iter().map(solid).collect();
            let mut quick = Partners::default();
            quick.find_quickly(&solids[..], k);
            assert_eq!(find_in_little_memory(&solids[..], k), quick.partners);
        }
    }
}
