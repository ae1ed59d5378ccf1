//! Extends one end by the consensus of its reads. [`thresh_rules::pairs::consensus`] has the rules.
//!
//! Nearly everywhere, all reads that cover a position agree. So votes are not counted in advance. When a read is placed,
//! it only notes in a [`Pileup`] which bits its bases have, 32 bases at a time. A position at which the reads agree then
//! costs a look at those words and one probe of the table of seeds. The reads themselves are visited only at the others.
//!
//! The reference has the plain twin of this, which counts the votes afresh at each position.

use thresh_graph::{Sequence, SequenceBuf};
use thresh_rules::pairs::consensus::{
    CONTEXT, Call, Caller, MOST_MISMATCHES, MOST_READS, SEED, Stop, is_periodic, may_place,
};
use thresh_rules::pairs::{LONGEST_READ, Library};

use super::anchors::Extension;
use super::read::Read;

const SLOT_BITS: u32 = 13;
const NO_SEED: u16 = u16::MAX;

/// One thread's memory for extending ends.
pub(crate) struct Extender {
    consensus: Vec<u8>,
    pileup: Pileup,
    voters: Vec<Voter>,
    /// For each hash of a seed, the first of a list in `seeds`.
    slots: Box<[u16; 1 << SLOT_BITS]>,
    seeds: Vec<Seed>,
    is_placed: [bool; MOST_READS + 1],
}

#[derive(Clone, Copy)]
struct Seed {
    bases: u32,
    read: u8,
    /// The number of the read's bases up to the end of the seed.
    end: u16,
    /// Whether the consensus has had these bases already.
    is_tried: bool,
    next: u16,
}

/// A read whose place is known, and which votes.
struct Voter {
    read: u8,
    /// The position of its first base in the consensus.
    start: i32,
    mismatches: usize,
}

/// What the voters have at each 32 positions. A mate may begin before the consensus does, so the first words are spare.
#[derive(Default)]
struct Pileup(Vec<Column>);

/// Two bits for each of 32 positions.
#[derive(Clone, Copy, Default)]
struct Column {
    /// The bits that are set in some voter's base.
    ones: u64,
    /// Those that are clear in some voter's base.
    zeros: u64,
    /// Both bits are set where there are at least two voters.
    twice: u64,
}

impl Pileup {
    const SPARE_POSITIONS: usize = LONGEST_READ.next_multiple_of(32);

    /// Forgets all voters, and makes room for those that begin before this position.
    fn clear(&mut self, positions: usize) {
        self.0.clear();
        self.0.resize((2 * Self::SPARE_POSITIONS + positions) / 32 + 2, Column::default());
    }

    #[inline]
    fn add(&mut self, read: &Read, start: i32) {
        let start = (start + Self::SPARE_POSITIONS as i32) as usize;
        let (shift, mut carried, mut left) = (2 * (start % 32), [0; 2], 2 * read.header.len());
        let words = read.words.iter().copied().map(u64::from_le_bytes).chain([0]);
        for (word, column) in words.zip(&mut self.0[start / 32..]) {
            let both = [word, !u64::MAX.unbounded_shl(left as u32)].map(|bits| u128::from(bits) << shift);
            let [bases, covered] = [0, 1].map(|which| both[which] as u64 | carried[which]);
            (carried, left) = (both.map(|bits| (bits >> 64) as u64), left.saturating_sub(64));
            column.twice |= (column.ones | column.zeros) & covered;
            column.ones |= bases;
            column.zeros |= !bases & covered;
        }
    }

    /// The bases from a position on, and how many of those at least two voters have and none disputes.
    #[inline]
    fn unanimous(&self, position: usize) -> (u64, usize) {
        let Column { ones, zeros, twice } = self.0[(position + Self::SPARE_POSITIONS) / 32];
        let (agreed, shift) = (twice & (ones ^ zeros), 2 * (position % 32));
        (ones >> shift, (agreed >> shift).trailing_ones() as usize / 2)
    }
}

impl Extender {
    pub fn new() -> Self {
        let slots = Box::new([NO_SEED; _]);
        let (consensus, pileup, voters, seeds) = Default::default();
        Self { consensus, pileup, voters, slots, seeds, is_placed: [false; _] }
    }

    /// Extends an anchor that is given on the strand that runs out through the end.
    pub fn extend(&mut self, anchor: Sequence, reads: &[Read], library: &Library, caller: Caller) -> Extension {
        let mut reads = Read::first_of_each_signature(reads, MOST_READS);
        let by_all = self.vote(anchor, &reads, library, caller);
        if by_all.stop != Stop::Repeat {
            return by_all;
        }
        reads.retain(|read| read.header.insert_start().is_none());
        let by_overhangs = self.vote(anchor, &reads, library, caller);
        if by_overhangs.len() > by_all.len() { Extension { stop: Stop::Repeat, ..by_overhangs } } else { by_all }
    }

    fn vote(&mut self, anchor: Sequence, reads: &[Read], library: &Library, caller: Caller) -> Extension {
        let end = self.begin(anchor, reads, library);
        let (mut first_contested, mut stop) = (None, Stop::OutOfReads);
        let mut reach = caller.reach(end);
        let mut seed = self.consensus[..SEED - 1].iter().fold(0, |seed, &base| with_base(seed, base));
        let (mut position, limit) = (SEED - 1, end + library.longest as usize);

        while position < limit {
            let (bases, known) = match position.checked_sub(end) {
                None => (anchor.window((anchor.len() - end + position) as isize), (end - position).min(32)),
                Some(_) => self.pileup.unanimous(position),
            };
            if known > 0 {
                // A mate that is placed may dispute the next base, so the run ends at the first seed that a mate may have.
                let (most, mut taken) = (known.min(limit - position), 0);
                while taken < most && (taken == 0 || self.slots[slot_of(seed)] == NO_SEED) {
                    seed = with_base(seed, (bases >> (2 * taken)) as u8 & 3);
                    taken += 1;
                }
                if position >= end {
                    self.consensus.extend_from_slice(&unpacked(bases));
                    self.consensus.truncate(position + taken);
                    reach.note(position + taken - 1, true);
                }
                position += taken;
                self.try_seed(reads, seed, position, end, library);
                continue;
            }
            let mut votes = self.votes(reads);
            if votes == [0; 4]
                && caller.short_overlaps().any(|overlap| self.try_overlap(reads, seed, overlap, end, library))
            {
                votes = self.votes(reads);
            }
            let call = caller.call(votes, &self.consensus, &reach);
            let (base, penalty) = match call {
                Call::Clear(base) | Call::Contested(base) | Call::Unconfirmed(base) => (base, 1),
                Call::Allele(base) => (base, MOST_MISMATCHES),
                Call::Stop(reason) => {
                    stop = reason;
                    break;
                }
            };
            if call != Call::Clear(base) {
                first_contested.get_or_insert(position);
            }
            reach.note(position, call != Call::Unconfirmed(base));
            self.penalise_dissent(reads, base, penalty);
            self.consensus.push(base);
            (seed, position) = (with_base(seed, base), position + 1);
            self.try_seed(reads, seed, position, end, library);
        }
        let (kept, stop) = reach.kept(stop);
        let uncontested = first_contested.unwrap_or(kept) - end;
        Extension { bases: SequenceBuf::from_bases(&self.consensus[end..kept]), uncontested, stop }
    }

    /// Starts the consensus with the end of the anchor, places the overhangs, and lists the seeds of the mates. Gives
    /// the position at which the extension begins.
    fn begin(&mut self, anchor: Sequence, reads: &[Read], library: &Library) -> usize {
        self.consensus.clear();
        let end = anchor.len().min(CONTEXT);
        for at in (anchor.len() - end..anchor.len()).step_by(32) {
            self.consensus.extend_from_slice(&unpacked(anchor.window(at as isize)));
        }
        self.consensus.truncate(end);
        self.pileup.clear(end + library.longest as usize);
        self.is_placed.fill(false);
        self.voters.clear();
        self.seeds.drain(..).for_each(|seed| self.slots[slot_of(seed.bases)] = NO_SEED);

        for (number, read) in (0..=u8::MAX).zip(reads) {
            if read.header.insert_start().is_none() {
                self.pileup.add(read, end as i32);
                self.voters.push(Voter { read: number, start: end as i32, mismatches: 0 });
                continue;
            }
            // A list is read from the seed that was added last, and the first seed of a mate must be tried first.
            let seeds = &read.words.as_flattened().as_chunks::<{ SEED / 4 }>().0[..read.header.len() / SEED];
            for (index, bases) in seeds.iter().copied().map(u32::from_le_bytes).enumerate().rev() {
                let next = std::mem::replace(&mut self.slots[slot_of(bases)], self.seeds.len() as u16);
                self.seeds.push(Seed { bases, read: number, end: ((index + 1) * SEED) as u16, is_tried: false, next });
            }
        }
        end
    }

    /// Tries to place the mates that have the seed with which the consensus ends before this position.
    #[inline]
    fn try_seed(&mut self, reads: &[Read], seed: u32, position: usize, end: usize, library: &Library) {
        let mut next = self.slots[slot_of(seed)];
        if next == NO_SEED || is_periodic(seed) {
            return;
        }
        while next != NO_SEED {
            let found = self.seeds[usize::from(next)];
            self.seeds[usize::from(next)].is_tried |= found.bases == seed;
            if found.bases == seed
                && !found.is_tried
                && !self.is_placed[usize::from(found.read)]
                && self.try_to_place(reads, found.read, position as i32 - i32::from(found.end), end, library)
            {
                self.is_placed[usize::from(found.read)] = true;
                self.unlist_later_seeds(usize::from(next));
            }
            next = found.next;
        }
    }

    /// Tries to place one mate that begins with the last `overlap` bases of `seed`, with which the consensus ends.
    fn try_overlap(&mut self, reads: &[Read], seed: u32, overlap: usize, end: usize, library: &Library) -> bool {
        let (spare_bits, start) = (2 * (SEED - overlap), (self.consensus.len() - overlap) as i32);
        for (number, read) in (0..=u8::MAX).zip(reads) {
            if self.is_placed[usize::from(number)] || read.header.insert_start().is_none() || read.header.len() <= SEED
            {
                continue;
            }
            let first_seed = u64::from_le_bytes(read.words[0]) as u32;
            if (first_seed ^ seed >> spare_bits) << spare_bits == 0
                && !is_periodic(first_seed)
                && self.try_to_place(reads, number, start, end, library)
            {
                self.is_placed[usize::from(number)] = true;
                return true;
            }
        }
        false
    }

    /// Takes those seeds of a placed mate out of the table that come after this one in the mate, and that are first in
    /// their lists. Most of them would soon be found, each at the cost of a mispredicted branch.
    fn unlist_later_seeds(&mut self, index: usize) {
        let read = self.seeds[index].read;
        for (index, seed) in self.seeds[..index].iter().enumerate().rev().take_while(|(_, seed)| seed.read == read) {
            let first = &mut self.slots[slot_of(seed.bases)];
            *first = std::hint::select_unpredictable(usize::from(*first) == index, seed.next, *first);
        }
    }

    /// Places a mate with its first base at `start`, if the insert and the mismatches allow it.
    fn try_to_place(&mut self, reads: &[Read], number: u8, start: i32, end: usize, library: &Library) -> bool {
        let read = &reads[usize::from(number)];
        let (len, insert_start) =
            (read.header.len() as i32, read.header.insert_start().expect("only mates have seeds"));
        if !(library.shortest..=library.longest).contains(&(start + len - end as i32 - insert_start)) {
            return false;
        }
        let before_end = len.min(self.consensus.len() as i32 - start);
        // A mate may begin before the context does. Most are placed by their first seed, which is known to match.
        let (mut mismatches, mut at) = (0, if before_end <= SEED as i32 { SEED } else { (-start).max(0) as usize });
        while at < before_end as usize {
            let (first, count) = (at % 32, (32 - at % 32).min(before_end as usize - at));
            let own = &unpacked(u64::from_le_bytes(read.words[at / 32]))[first..first + count];
            mismatches +=
                own.iter().zip(&self.consensus[(start + at as i32) as usize..]).filter(|(a, b)| a != b).count();
            at += count;
        }
        let is_placed = may_place(mismatches, before_end as usize);
        if is_placed && mismatches < MOST_MISMATCHES && before_end < len {
            self.pileup.add(read, start);
            self.voters.push(Voter { read: number, start, mismatches });
        }
        is_placed
    }

    /// Counts the votes for the next position, and drops the voters that have ended.
    fn votes(&mut self, reads: &[Read]) -> [u8; 4] {
        let (position, mut votes) = (self.consensus.len() as i32, 0_u32);
        self.voters.retain(|voter| position - voter.start < reads[usize::from(voter.read)].header.len() as i32);
        for voter in &self.voters {
            votes += 1 << (8 * reads[usize::from(voter.read)].base((position - voter.start) as usize));
        }
        // No more than 255 reads vote, so no byte overflows.
        votes.to_le_bytes()
    }

    /// Charges the voters that do not have `base` at the next position, and drops those with too many mismatches.
    fn penalise_dissent(&mut self, reads: &[Read], base: u8, penalty: usize) {
        let (position, voters) = (self.consensus.len() as i32, self.voters.len());
        self.voters.retain_mut(|voter| {
            let dissents = reads[usize::from(voter.read)].base((position - voter.start) as usize) != base;
            voter.mismatches += penalty * usize::from(dissents);
            voter.mismatches < MOST_MISMATCHES
        });
        if self.voters.len() < voters {
            self.pileup.0.fill(Column::default());
            self.voters.iter().for_each(|voter| self.pileup.add(&reads[usize::from(voter.read)], voter.start));
        }
    }
}

/// The 32 bases of a word, a byte each.
#[inline]
fn unpacked(bases: u64) -> [u8; 32] {
    let mut bytes = [0; 32];
    for (eight, first) in bytes.as_chunks_mut::<8>().0.iter_mut().zip((0..64).step_by(16)) {
        let halves = bases >> first & 0xffff;
        let quarters = (halves | halves << 24) & 0x0000_00ff_0000_00ff;
        let eighths = (quarters | quarters << 12) & 0x000f_000f_000f_000f;
        *eight = ((eighths | eighths << 6) & 0x0303_0303_0303_0303).to_le_bytes();
    }
    bytes
}

/// Moves a seed on by one base.
#[inline]
fn with_base(seed: u32, base: u8) -> u32 {
    seed >> 2 | u32::from(base) << (2 * SEED - 2)
}

#[inline]
fn slot_of(seed: u32) -> usize {
    (seed.wrapping_mul(0x9e37_79b1) >> (32 - SLOT_BITS)) as usize
}
