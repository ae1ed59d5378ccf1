//! Which ends of a partition's k-mers are *partners*: alone at a junction of this partition, and on opposite sides of it.
//!
//! The ends of k-mer `i` are numbered `2i` and `2i + 1`. One hashing pass groups them by junction. For the usual
//! partition that is done without branches, at over 100 bytes a k-mer. But the copies of a repeat can make a partition
//! of any size, so a large one is done frugally, at 18 bytes a k-mer, and its room is not kept.

use thresh_dna::{Kmer, Solid};

use crate::junction::JunctionSide;

/// No end.
pub(crate) const NONE: u32 = u32::MAX;
/// While ends are being matched, the partner of the first end at a junction that no path can pass.
const BLOCKED: u32 = NONE - 1;
/// A partition with more k-mers than this is large. Those of long k-mers, whose threads have more memory, may have twice
/// as many.
const QUICK_KMERS_MAX: usize = 1 << 14;

/// The ends at one junction.
#[derive(Clone, Copy, Default)]
struct Meeting {
    /// The sum of the ends' weights: [`LEAVES`], [`ENTERS`], or [`FOREIGN`].
    weight: u32,
    /// The exclusive or of their numbers: if there are two, either gives the other.
    ends: u32,
}

/// How one end meets its junction.
#[derive(Clone, Copy, Default)]
struct Side {
    /// Of the junction.
    hash: u32,
    weight: u32,
}

const LEAVES: u32 = 1;
const ENTERS: u32 = 1 << 8;
const FOREIGN: u32 = 1 << 16;

/// The partners of one partition at a time.
#[derive(Default)]
pub(crate) struct Partners<const W: usize> {
    /// An open-addressed table of the first end seen at each junction.
    slots: Vec<u32>,
    /// By end.
    junctions: Vec<Kmer<W>>,
    /// By end.
    sides: Vec<Side>,
    /// By the first end seen at the junction.
    meetings: Vec<Meeting>,
    /// By end: the first end seen at its junction while grouping, and then its partner.
    pub partners: Vec<u32>,
    /// The ends without a partner.
    pub starts: Vec<u32>,
}

pub(crate) fn is_large<const W: usize>(solids: &[Solid<W>]) -> bool {
    solids.len() > QUICK_KMERS_MAX * W.min(2)
}

impl<const W: usize> Partners<W> {
    pub fn find_quickly(&mut self, solids: &[Solid<W>], k: usize) {
        self.find_junctions(solids, k);
        self.group_ends();
        self.find_partners();
    }

    fn find_junctions(&mut self, solids: &[Solid<W>], k: usize) {
        self.junctions.resize(2 * solids.len(), Kmer([0; W]));
        self.sides.resize(2 * solids.len(), Side::default());
        let ends = self.junctions.as_chunks_mut::<2>().0.iter_mut().zip(self.sides.as_chunks_mut::<2>().0);
        for (solid, (junctions, sides)) in solids.iter().zip(ends) {
            let strands = [solid.kmer, solid.kmer.reverse_complement(k)];
            for end in 0..2 {
                let JunctionSide { junction, enters, .. } = JunctionSide::before(strands[end], strands[end ^ 1], k);
                let weight = if enters { ENTERS } else { LEAVES } + u32::from(solid.foreign[end]) * FOREIGN;
                (junctions[end], sides[end]) = (junction, Side { hash: hash(junction), weight });
            }
        }
    }

    /// A loop of its own, and a short one, so that the processor overlaps many of its cache misses.
    fn group_ends(&mut self) {
        let ends = self.junctions.len();
        // So sparse that the probing loop, the only branch here, is nearly always predicted.
        refill(&mut self.slots, (4 * ends).next_power_of_two(), NONE);
        refill(&mut self.meetings, ends, Meeting::default());
        self.partners.resize(ends, NONE);
        let (slots, junctions, meetings) = (&mut self.slots[..], &self.junctions[..], &mut self.meetings[..]);
        for (end, (side, first)) in (0..).zip(self.sides.iter().zip(&mut self.partners)) {
            *first = first_end_at(slots, junctions, end, side.hash);
            let meeting = &mut meetings[*first as usize];
            meeting.weight += side.weight;
            meeting.ends ^= end;
        }
    }

    fn find_partners(&mut self) {
        self.starts.resize(self.partners.len(), NONE);
        let mut starts = 0;
        for (end, partner) in self.partners.iter_mut().enumerate() {
            let meeting = self.meetings[*partner as usize];
            let passable = meeting.weight == LEAVES + ENTERS;
            *partner = std::hint::select_unpredictable(passable, meeting.ends ^ end as u32, NONE);
            self.starts[starts] = end as u32;
            starts += usize::from(!passable);
        }
        self.starts.truncate(starts);
    }
}

/// The partner of each end. No junction is stored: it is worked out again from the first end that was seen there.
pub(crate) fn find_frugally<const W: usize>(solids: &[Solid<W>], k: usize) -> Vec<u32> {
    // Even if no two ends meet, a fifth of the slots stay empty.
    let (mut slots, mut partners) = (vec![NONE; solids.len() * 5 / 2 + 1], vec![NONE; 2 * solids.len()]);
    for end in (0..partners.len() as u32).filter(|&end| !solids[end as usize / 2].foreign[end as usize % 2]) {
        let own = touch(solids, end, k);
        let mut slot = slot_of(hash(own.junction), &slots);
        while slots[slot] != NONE {
            let other = touch(solids, slots[slot], k);
            if other.junction == own.junction {
                meet(&mut partners, slots[slot], end, other.enters != own.enters);
                break;
            }
            slot = if slot + 1 == slots.len() { 0 } else { slot + 1 };
        }
        slots[slot] = slots[slot].min(end);
    }
    partners.iter_mut().filter(|partner| **partner == BLOCKED).for_each(|partner| *partner = NONE);
    partners
}

#[inline(always)]
fn touch<const W: usize>(solids: &[Solid<W>], end: u32, k: usize) -> JunctionSide<W> {
    let kmer = solids[end as usize / 2].kmer;
    let (reverse, is_back) = (kmer.reverse_complement(k), end % 2 == 1);
    JunctionSide::before(kmer.replaced_if(is_back, reverse), reverse.replaced_if(is_back, kmer), k)
}

/// Another end comes to the junction of `first`. The second may be its partner, and a third parts them for good.
fn meet(partners: &mut [u32], first: u32, end: u32, is_opposite: bool) {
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

/// The first end that was looked up with the same junction as `end`.
#[inline]
fn first_end_at<const W: usize>(slots: &mut [u32], junctions: &[Kmer<W>], end: u32, hash: u32) -> u32 {
    let junction = junctions[end as usize];
    let mut slot = slot_of(hash, slots);
    loop {
        // An empty slot holds the greatest number, and every other slot an earlier end.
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
    use super::*;

    /// So short a k fills much of the space of k-mers, so there are branches, palindromes and loops.
    #[test]
    fn both_ways_find_the_same_partners() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (k, kmers) in [(3, 0), (3, 1), (3, 12), (5, 100), (5, 300), (7, 2000)].repeat(20) {
            let draw = |_| Kmer([rng.u64(..1 << (2 * k))]).canonical(k);
            let kmers: std::collections::BTreeSet<Kmer<1>> = (0..kmers).map(draw).collect();
            let solid = |kmer: Kmer<1>| {
                let foreign = [kmer.prefix(k - 1), kmer.suffix()].map(|it| it.canonical(k - 1).digest() % 5 == 0);
                Solid { kmer, count: 1, foreign, owned: true, carried: false }
            };
            let solids: Vec<_> = kmers.into_iter().map(solid).collect();
            let mut quick = Partners::default();
            quick.find_quickly(&solids, k);
            assert_eq!(find_frugally(&solids, k), quick.partners);
        }
    }
}
