//! Compaction inside one partition: from its solid k-mers to the pieces of unitigs that its junctions hold together.
//!
//! The ends of k-mer `i` are numbered `2i` and `2i + 1`. One hashing pass groups the ends by junction. Two ends are
//! *mates* if they are alone at a junction of this partition, on opposite sides. A piece is then a walk from an end
//! without a mate to the next such end, and any k-mer that no walk reaches lies on a cycle.
//!
//! A piece is open where it stops at a foreign junction. The k-mer there is an open end of exactly one other piece,
//! in the junction's partition. Its count goes only into the piece of the partition that owns it.

use thresh_dna::{Kmer, Solid};

use crate::fragments::Fragments;
use crate::junction::Touch;
use crate::piece;
use crate::sequence::Packer;

/// No end.
const NONE: u32 = u32::MAX;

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

/// One thread's working memory for compacting partitions.
pub struct Compactor<const W: usize> {
    k: usize,
    /// An open-addressed table of the first end seen at each junction.
    slots: Vec<u32>,
    /// By end.
    junctions: Vec<Kmer<W>>,
    /// By end.
    sides: Vec<Side>,
    /// By the first end seen at the junction.
    meetings: Vec<Meeting>,
    /// By end: the first end seen at its junction while grouping, and then its mate.
    mates: Vec<u32>,
    /// The ends without a mate.
    starts: Vec<u32>,
    /// By k-mer.
    walked: Vec<bool>,
    packer: Packer,
}

impl<const W: usize> Compactor<W> {
    /// Allocates nothing until it is used.
    pub fn new(k: usize) -> Self {
        Self {
            k,
            slots: Vec::new(),
            junctions: Vec::new(),
            sides: Vec::new(),
            meetings: Vec::new(),
            mates: Vec::new(),
            starts: Vec::new(),
            walked: Vec::new(),
            packer: Packer::default(),
        }
    }

    /// Appends the pieces of one partition, given every solid k-mer that touches one of its junctions.
    pub fn compact(&mut self, solids: &[Solid<W>], out: &mut Fragments) {
        assert!(solids.len() < 1 << 29, "a partition is far smaller than 2^29 k-mers");
        self.find_junctions(solids);
        self.group_ends();
        self.find_mates();
        refill(&mut self.walked, solids.len(), false);
        for at in 0..self.starts.len() {
            let start = self.starts[at] as usize;
            if !self.walked[start / 2] {
                self.write_path(solids, start, out);
            }
        }
        for kmer in 0..solids.len() {
            if !self.walked[kmer] {
                self.write_cycle(solids, kmer, out);
            }
        }
    }

    fn find_junctions(&mut self, solids: &[Solid<W>]) {
        self.junctions.resize(2 * solids.len(), Kmer([0; W]));
        self.sides.resize(2 * solids.len(), Side::default());
        let ends = self.junctions.as_chunks_mut::<2>().0.iter_mut().zip(self.sides.as_chunks_mut::<2>().0);
        for (solid, (junctions, sides)) in solids.iter().zip(ends) {
            let strands = [solid.kmer, solid.kmer.reverse_complement(self.k)];
            for end in 0..2 {
                let Touch { junction, enters, .. } = Touch::before(strands[end], strands[end ^ 1], self.k);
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
        self.mates.resize(ends, NONE);
        let (slots, junctions, meetings) = (&mut self.slots[..], &self.junctions[..], &mut self.meetings[..]);
        for (end, (side, first)) in (0..).zip(self.sides.iter().zip(&mut self.mates)) {
            *first = first_end_at(slots, junctions, end, side.hash);
            let meeting = &mut meetings[*first as usize];
            meeting.weight += side.weight;
            meeting.ends ^= end;
        }
    }

    fn find_mates(&mut self) {
        self.starts.resize(self.mates.len(), NONE);
        let mut starts = 0;
        for (end, mate) in self.mates.iter_mut().enumerate() {
            let meeting = self.meetings[*mate as usize];
            let passable = meeting.weight == LEAVES + ENTERS;
            *mate = std::hint::select_unpredictable(passable, meeting.ends ^ end as u32, NONE);
            self.starts[starts] = end as u32;
            starts += usize::from(!passable);
        }
        self.starts.truncate(starts);
    }

    #[inline]
    fn write_path(&mut self, solids: &[Solid<W>], start: usize, out: &mut Fragments) {
        let (stop, total_count) = self.walk(solids, start);
        let open = [start, stop].map(|end| solids[end / 2].foreign[end % 2]);
        let sequence = self.packer.sequence();
        if open == [false; 2] {
            piece::write_linear::<W>(&mut out.whole, sequence, total_count, self.k);
        } else {
            piece::write(&mut out.open, open, total_count, sequence.bases(), sequence.words());
        }
    }

    #[cold]
    fn write_cycle(&mut self, solids: &[Solid<W>], kmer: usize, out: &mut Fragments) {
        let before = self.mates[2 * kmer];
        self.mates[before as usize] = NONE;
        let (_, total_count) = self.walk(solids, 2 * kmer);
        let sequence = self.packer.sequence();
        piece::write_cycle::<W>(&mut out.whole, sequence, sequence.bases() + 1 - self.k, total_count, self.k);
    }

    /// Packs the bases from the end `start` to the next end without a mate. Gives that end, and the total count.
    #[inline]
    fn walk(&mut self, solids: &[Solid<W>], start: usize) -> (usize, u64) {
        let first = solids[start / 2].kmer;
        let first = first.replaced_if(start % 2 == 1, first.reverse_complement(self.k));
        self.packer.restart(first, self.k);
        let (mut entry, mut total_count) = (start, 0);
        loop {
            let solid = &solids[entry / 2];
            total_count += solid.count * u64::from(solid.owned);
            self.walked[entry / 2] = true;
            entry = match self.mates[entry ^ 1] {
                NONE => return (entry ^ 1, total_count),
                mate => mate as usize,
            };
            let kmer = solids[entry / 2].kmer;
            let last = (kmer.0[W - 1] >> ((self.k - 1) % 32 * 2)) as u8;
            self.packer.push(std::hint::select_unpredictable(entry % 2 == 1, kmer.base(0) ^ 3, last));
        }
    }
}

/// The first end that was looked up with the same junction as `end`.
#[inline]
fn first_end_at<const W: usize>(slots: &mut [u32], junctions: &[Kmer<W>], end: u32, hash: u32) -> u32 {
    let junction = junctions[end as usize];
    let mut slot = ((u64::from(hash) * slots.len() as u64) >> 32) as usize;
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
