//! Extends one end by the consensus of its reads. [`thresh_rules::pairs::consensus`] has the rules.
//!
//! Nearly everywhere, all reads that cover a position agree. So votes are not counted in advance. When a read is placed,
//! it only notes in a [`Pileup`] which bits its bases have, a block of words at a time. A position at which the reads agree then
//! costs a look at those words and one probe of the table of seeds. The reads themselves are visited only at the others.
//!
//! The reference has the plain twin of this, which counts the votes afresh at each position.

use std::hint::select_unpredictable;

use thresh_dna::Instructions;
use thresh_graph::{Sequence, SequenceBuf};
use thresh_rules::pairs::consensus::{
    CONTEXT, Call, Caller, Consensus, MOST_MISMATCHES, MOST_READS, ReadCounts, SEED, Stop, is_periodic, may_place,
};
use thresh_rules::pairs::{Inserts, LONGEST_READ};
use thresh_shuffle::Word;

use super::extensions::Extension;
use super::pileup::{PackedConsensus, Pileup};
use super::read::Read;

const SLOT_BITS: u32 = 13;
/// The numbers that the seeds of one mate take.
const SEEDS_PER_MATE: usize = u32::BITS as usize;
const _: () = assert!(LONGEST_READ / SEED <= SEEDS_PER_MATE);

/// One thread's memory for extending ends. The reads of all of them have one lifetime.
pub(crate) struct Extender<'a> {
    inserts: &'a Inserts,
    /// The reads of the end that are used, and a hash table of their places by signature.
    reads: Vec<Read<'a>>,
    by_signature: Vec<u32>,
    /// The same reads by their kind.
    overhangs: Vec<Read<'a>>,
    mates: Vec<Read<'a>>,
    consensus: PackedConsensus,
    /// The position in it at which the extension begins.
    end: usize,
    pileup: Pileup,
    voters: Vec<Voter<'a>>,
    seeds: Box<Seeds>,
}

/// A hash table of the seeds of the mates. A seed's number tells its mate and its place there.
///
/// The numbers of each vote begin where those of the one before have ended, so the table seldom has to be emptied.
struct Seeds {
    /// The least number of the present vote, and the least of the next.
    first: u16,
    end: u16,
    /// For each hash, the number of the first seed of a list.
    slots: [u16; 1 << SLOT_BITS],
    /// For each seed, counted from `first`, the number of the next in its list.
    next: [u16; (MOST_READS + 1) * SEEDS_PER_MATE],
    /// For each mate, a bit for each seed that the consensus has had already. All are set once the mate is placed.
    tried: [u32; MOST_READS + 1],
}

/// A read whose place is known, and which votes.
#[derive(Clone, Copy)]
struct Voter<'a> {
    read: Read<'a>,
    /// The position of its first base in the consensus.
    start: i32,
    mismatches: u8,
    /// Its vote at the position that was last counted.
    vote: u8,
}

impl Seeds {
    /// Lists the seeds of these mates, and no others.
    #[inline(always)]
    fn list(&mut self, mates: &[Read]) {
        let count = (mates.len() * SEEDS_PER_MATE) as u16;
        if self.end.checked_add(count).is_none() {
            (self.slots, self.end) = ([0; _], 1);
        }
        (self.first, self.end) = (self.end, self.end + count);
        for ((mate, tried), (next, first)) in mates.iter().zip(&mut self.tried).zip(
            self.next
                .as_chunks_mut::<SEEDS_PER_MATE>()
                .0
                .iter_mut()
                .zip((self.first..self.end).step_by(SEEDS_PER_MATE)),
        ) {
            *tried = 0;
            // A list is read from the seed that was added last, and the first seed of a mate must be tried first.
            for (index, (next, &seed)) in next.iter_mut().zip(seeds_of(*mate)).enumerate().rev() {
                *next = std::mem::replace(&mut self.slots[slot_of(u32::from_le_bytes(seed))], first + index as u16);
            }
        }
    }

    /// Whether some mate may have this seed.
    #[inline(always)]
    fn may_have(&self, seed: u32) -> bool {
        self.slots[slot_of(seed)] >= self.first
    }

    /// Notes that a mate is placed, and takes those of its seeds from `index` on out of the table that are first in their
    /// lists. Most of them would soon be found, each at the cost of a mispredicted branch.
    #[inline(always)]
    fn retire(&mut self, mate: usize, read: Read, index: usize) {
        self.tried[mate] = u32::MAX;
        let (first, number) = (self.first, mate * SEEDS_PER_MATE + index);
        for (number, &seed) in (number..).zip(&seeds_of(read)[index..]) {
            let head = &mut self.slots[slot_of(u32::from_le_bytes(seed))];
            *head = select_unpredictable(*head == first + number as u16, self.next[number % self.next.len()], *head);
        }
    }
}

impl<'a> Extender<'a> {
    pub fn new(inserts: &'a Inserts) -> Self {
        let seeds = Box::new(Seeds { first: 1, end: 1, slots: [0; _], next: [0; _], tried: [0; _] });
        let (reads, by_signature, overhangs, mates, consensus, pileup, voters) = Default::default();
        Self { inserts, reads, by_signature, overhangs, mates, consensus, end: 0, pileup, voters, seeds }
    }

    /// Extends an anchor that is given on the strand that runs out through the end.
    pub fn extend(&mut self, anchor: Sequence, reads: &[Read<'a>], caller: Caller) -> Extension<SequenceBuf> {
        self.choose_reads(reads, caller);
        let by_all = self.vote(anchor, caller);
        if by_all.stop != Stop::Repeat {
            return by_all;
        }
        self.mates.clear();
        let by_overhangs = self.vote(anchor, caller);
        if by_overhangs.len() > by_all.len() {
            Extension { stop: Stop::Repeat, counts: by_all.counts, ..by_overhangs }
        } else {
            by_all
        }
    }

    /// Keeps the first read of each signature. They are put in order only where that can matter.
    fn choose_reads(&mut self, all: &[Read<'a>], caller: Caller) {
        let Self { reads, by_signature, overhangs, mates, .. } = self;
        let last_slot = (8 * all.len()).next_power_of_two().min(1 << u16::BITS) - 1;
        by_signature.clear();
        by_signature.resize(last_slot + 1, u32::MAX);
        reads.clear();
        for &read in all {
            let mut slot = usize::from(read.header.signature()) & last_slot;
            loop {
                match reads.get_mut(by_signature[slot] as usize) {
                    Some(other) if other.header.signature() != read.header.signature() => slot = (slot + 1) & last_slot,
                    Some(other) => break *other = other.first(read),
                    None => {
                        by_signature[slot] = reads.len() as u32;
                        break reads.push(read);
                    }
                }
            }
        }
        if reads.len() > MOST_READS || caller.short_overlaps().next().is_some() {
            reads.sort_unstable_by_key(|read| read.header);
            reads.truncate(MOST_READS);
        }
        // The kind of a read cannot be predicted, so each is put into both lists, and then counted in one.
        for (list, are_mates) in [(overhangs, false), (mates, true)] {
            list.clone_from(reads);
            let (room, mut count) = (&mut list[..], 0);
            for &read in &*reads {
                room[count] = read;
                count += usize::from(read.header.insert_start().is_some() == are_mates);
            }
            list.truncate(count);
        }
    }

    #[inline(never)]
    fn vote(&mut self, anchor: Sequence, caller: Caller) -> Extension<SequenceBuf> {
        Instructions::best().run(
            #[inline(always)]
            || self.call_bases(anchor, caller),
        )
    }

    #[inline(always)]
    fn call_bases(&mut self, anchor: Sequence, caller: Caller) -> Extension<SequenceBuf> {
        self.begin(anchor);
        let (end, mut stop) = (self.end, Stop::OutOfReads);
        let (mut reach, limit) = (caller.reach(end), end + self.inserts.longest as usize);
        // The first seed ends before this position, and lacks its last base.
        let (mut position, mut seed) = (SEED - 1, (self.consensus.window(0) as u32) << 2);

        while position < limit {
            let (mut bases, known) = match position < end {
                true => (self.consensus.window(position as i32), (end - position).min(32)),
                false => self.pileup.unanimous(position),
            };
            if known > 0 {
                // A mate that is placed may dispute the next base, so the run ends at the first seed that a mate may have.
                let (run, first, last) = (bases, position, limit.min(position + known));
                loop {
                    (seed, bases, position) = (with_base(seed, bases as u8 & 3), bases >> 2, position + 1);
                    if (position == last) | self.seeds.may_have(seed) {
                        break;
                    }
                }
                if first >= end {
                    self.consensus.append(run, position - first);
                    reach.note_clear(position - first);
                }
            } else {
                let mut votes = self.votes();
                if votes == [0; 4] && caller.short_overlaps().any(|overlap| self.try_overlap(seed, overlap)) {
                    votes = self.votes();
                }
                let call = caller.call(votes, || self.votes_of_overhangs(), &self.consensus, &reach);
                let (base, penalty) = match call {
                    Call::Clear(base) | Call::Contested(base) | Call::Unconfirmed(base) => (base, 1),
                    Call::Allele(base) => (base, MOST_MISMATCHES),
                    Call::Stop(reason) => {
                        stop = reason;
                        break;
                    }
                };
                let mates = self.voters.iter().filter(|it| it.read.header.insert_start().is_some());
                reach.note(call, mates.map(|it| it.start));
                self.penalise_dissent(base, penalty, limit);
                self.consensus.append(base.into(), 1);
                (seed, position) = (with_base(seed, base), position + 1);
            }
            self.try_seed(seed, position);
        }
        let (kept, stop) = reach.kept(stop);
        let uncontested = reach.uncontested() - end;
        let counts = ReadCounts { overhangs: self.overhangs.len() as u8, mates: self.mates.len() as u8 };
        Extension { bases: self.consensus.part(end..kept), uncontested, stop, counts, is_later: false }
    }

    /// Starts the consensus with the end of the anchor, places the overhangs, and lists the seeds of the mates.
    #[inline(always)]
    fn begin(&mut self, anchor: Sequence) {
        self.end = anchor.len().min(CONTEXT);
        let (end, positions) = (self.end, self.end + self.inserts.longest as usize);
        self.consensus.clear(positions);
        for at in (anchor.len() - end..anchor.len()).step_by(32) {
            self.consensus.append(anchor.window(at as isize), (anchor.len() - at).min(32));
        }
        self.pileup.clear(positions);
        self.voters.clear();
        for &read in &self.overhangs {
            self.pileup.add(read, end as i32);
            self.voters.push(Voter { read, start: end as i32, mismatches: 0, vote: 0 });
        }
        self.seeds.list(&self.mates);
    }

    /// Tries to place the mates that have the seed with which the consensus ends before this position.
    #[inline(always)]
    fn try_seed(&mut self, seed: u32, position: usize) {
        let mut next = self.seeds.slots[slot_of(seed)];
        while let Some(number) = next.checked_sub(self.seeds.first).map(usize::from) {
            let (mate, index) = (number / SEEDS_PER_MATE, number % SEEDS_PER_MATE);
            let (read, tried) = (self.mates[mate], &mut self.seeds.tried[mate]);
            if (u32::from_le_bytes(seeds_of(read)[index]) == seed) & (*tried >> index & 1 == 0) && !is_periodic(seed) {
                *tried |= 1 << index;
                if self.try_to_place(read, position as i32 - ((index + 1) * SEED) as i32) {
                    self.seeds.retire(mate, read, index + 1);
                }
            }
            next = self.seeds.next[number];
        }
    }

    /// Tries to place one mate that begins with the last `overlap` bases of `seed`, with which the consensus ends.
    #[inline(never)]
    fn try_overlap(&mut self, seed: u32, overlap: usize) -> bool {
        let (spare_bits, start) = (2 * (SEED - overlap), (self.consensus.bases() - overlap) as i32);
        for mate in 0..self.mates.len() {
            let read = self.mates[mate];
            if self.seeds.tried[mate] == u32::MAX || read.header.len() <= SEED {
                continue;
            }
            let first_seed = u32::from_le_bytes(seeds_of(read)[0]);
            if (first_seed ^ seed >> spare_bits) << spare_bits == 0
                && !is_periodic(first_seed)
                && self.try_to_place(read, start)
            {
                self.seeds.retire(mate, read, 0);
                return true;
            }
        }
        false
    }

    /// Places a mate with its first base at `start`, if the insert and the mismatches allow it.
    #[inline(always)]
    fn try_to_place(&mut self, read: Read<'a>, start: i32) -> bool {
        let (len, insert_start) = (read.header.len() as i32, read.header.insert_start().expect("it is a mate"));
        if !self.inserts.allows(start + len - self.end as i32 - insert_start) {
            return false;
        }
        let before_end = len.min(self.consensus.bases() as i32 - start);
        // Most mates are placed by their first seed, which is known to match.
        let mismatches = if before_end <= SEED as i32 { 0 } else { self.consensus.mismatches(read, start) };
        let is_placed = may_place(mismatches, before_end as usize);
        if is_placed && mismatches < MOST_MISMATCHES && before_end < len {
            self.pileup.add(read, start);
            self.voters.push(Voter { read, start, mismatches: mismatches as u8, vote: 0 });
        }
        is_placed
    }

    /// Counts the votes for the next position, and drops the voters that have ended.
    #[inline(always)]
    fn votes(&mut self) -> [u8; 4] {
        let (position, voters, mut votes, mut kept) = (self.consensus.bases() as i32, &mut self.voters[..], 0_u32, 0);
        for at in 0..voters.len() {
            let voter = voters[at];
            let (offset, len) = ((position - voter.start) as usize, voter.read.header.len());
            let vote = voter.read.base(offset.min(len - 1));
            voters[kept] = Voter { vote, ..voter };
            (votes, kept) = (votes + (u32::from(offset < len) << (8 * vote)), kept + usize::from(offset < len));
        }
        self.voters.truncate(kept);
        // No more than 255 reads vote, so no byte overflows.
        votes.to_le_bytes()
    }

    /// The part of the last votes that the overhangs have cast.
    fn votes_of_overhangs(&self) -> [u8; 4] {
        let overhangs = self.voters.iter().filter(|it| it.read.header.insert_start().is_none());
        overhangs.map(|it| 1_u32 << (8 * it.vote)).sum::<u32>().to_le_bytes()
    }

    /// Charges the voters that have not voted for `base`, and drops those with too many mismatches.
    #[inline(always)]
    fn penalise_dissent(&mut self, base: u8, penalty: usize, positions: usize) {
        let mut most = 0;
        for voter in &mut self.voters {
            voter.mismatches += penalty as u8 * u8::from(voter.vote != base);
            most = most.max(voter.mismatches);
        }
        if usize::from(most) >= MOST_MISMATCHES {
            self.voters.retain(|voter| usize::from(voter.mismatches) < MOST_MISMATCHES);
            self.pileup.clear(positions);
            for voter in &self.voters {
                self.pileup.add(voter.read, voter.start);
            }
        }
    }
}

#[inline(always)]
fn seeds_of(mate: Read<'_>) -> &[[u8; SEED / 4]] {
    &<[Word]>::as_flattened(&mate.record[1..]).as_chunks().0[..mate.header.len() / SEED]
}

/// Moves a seed on by one base.
#[inline(always)]
fn with_base(seed: u32, base: u8) -> u32 {
    seed >> 2 | u32::from(base) << (2 * SEED - 2)
}

#[inline(always)]
fn slot_of(seed: u32) -> usize {
    (seed.wrapping_mul(0x9e37_79b1) >> (32 - SLOT_BITS)) as usize
}
