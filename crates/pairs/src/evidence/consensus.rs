//! Extends one end by the consensus of its reads. [`thresh_rules::pairs::consensus`] has the rules.
//!
//! The votes for each position are four counters in one word. A read adds all of its votes when it is placed, four
//! positions at a time, so a position at which the reads agree costs only a look at that word and one probe of the table
//! of seeds. The reads themselves are visited only where one of them disagrees.
//!
//! The reference has the plain twin of this, which counts the votes afresh at each position.

use thresh_graph::Sequence;
use thresh_rules::pairs::consensus::{
    CONTEXT, Call, Caller, MOST_MISMATCHES, MOST_READS, SEED, Stop, is_periodic, may_place,
};
use thresh_rules::pairs::{LONGEST_READ, Library};

use super::anchors::Extension;
use super::read::Read;

const SLOT_BITS: u32 = 13;
const NO_SEED: u16 = u16::MAX;

/// The votes of the four bases in each byte of a packed read.
const VOTES_OF_BYTE: [[u32; 4]; 256] = {
    let mut table = [[0; 4]; 256];
    let mut at = 0;
    while at < 4 * 256 {
        table[at / 4][at % 4] = 1 << (8 * ((at / 4) >> (at % 4 * 2) & 3));
        at += 1;
    }
    table
};

/// One thread's memory for extending ends.
pub(crate) struct Extender {
    consensus: Vec<u8>,
    votes: Votes,
    voters: Vec<Voter>,
    /// For each hash of a seed, the first of a list in `seeds`.
    slots: Box<[u16; 1 << SLOT_BITS]>,
    seeds: Vec<Seed>,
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

/// A read whose place is known, and whose votes have been added.
struct Voter {
    read: u8,
    /// The position of its first base in the consensus.
    start: i32,
    mismatches: usize,
}

/// A byte for the votes of each base, at each position. No more than 255 reads vote, so no byte overflows. A mate may
/// begin before the consensus does, so position 0 is stored at [`LONGEST_READ`].
struct Votes(Vec<u32>);

impl Votes {
    /// Adds the votes of a read if `sign` is 1, and takes them back if it is `u32::MAX`.
    #[inline(always)]
    fn add(&mut self, read: &Read, start: i32, sign: u32) {
        let len = read.header.len();
        let votes = &mut self.0[(start + LONGEST_READ as i32) as usize..][..len];
        let (fours, rest) = votes.as_chunks_mut::<4>();
        for (four, &byte) in fours.iter_mut().zip(read.words.as_flattened()) {
            let more = VOTES_OF_BYTE[usize::from(byte)];
            *four = std::array::from_fn(|at| four[at].wrapping_add(more[at].wrapping_mul(sign)));
        }
        for (at, votes) in (len / 4 * 4..).zip(rest) {
            *votes = votes.wrapping_add(sign << (8 * read.base(at)));
        }
    }

    #[inline]
    fn at(&self, position: usize) -> u32 {
        self.0[position + LONGEST_READ]
    }
}

impl Extender {
    pub fn new() -> Self {
        let slots = Box::new([NO_SEED; _]);
        Self { consensus: Vec::new(), votes: Votes(Vec::new()), voters: Vec::new(), slots, seeds: Vec::new() }
    }

    /// Extends an anchor that is given on the strand that runs out through the end. `reads` are in order, and no two
    /// have the same signature.
    pub fn extend(&mut self, anchor: Sequence, reads: &[Read], library: &Library, caller: Caller) -> Extension {
        let reads = &reads[..reads.len().min(MOST_READS)];
        let end = self.begin(anchor, reads, library);
        let (mut is_placed, mut first_contested, mut stop) = ([false; 256], None, Stop::OutOfReads);
        let mut confirmed = end;
        let mut seed = self.consensus[..SEED - 1].iter().fold(0, |seed, &base| with_base(seed, base));

        for position in SEED..end + library.longest as usize {
            seed = with_base(seed, self.consensus[position - 1]);
            let mut next = self.slots[slot_of(seed)];
            while next != NO_SEED {
                let found = self.seeds[usize::from(next)];
                self.seeds[usize::from(next)].is_tried |= found.bases == seed;
                if found.bases == seed && !found.is_tried && !is_placed[usize::from(found.read)] {
                    let start = position as i32 - i32::from(found.end);
                    is_placed[usize::from(found.read)] = self.try_to_place(reads, found.read, start, end, library);
                }
                next = found.next;
            }
            if position < end {
                continue;
            }

            let votes = self.votes.at(position);
            let first_base = votes.trailing_zeros() / 8 % 4;
            if (2..=255).contains(&(votes >> (8 * first_base))) {
                self.consensus.push(first_base as u8);
                confirmed = position + 1;
                continue;
            }
            let call = caller.call(votes.to_le_bytes(), &self.consensus, position - confirmed);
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
            if call != Call::Unconfirmed(base) {
                confirmed = position + 1;
            }
            self.penalise_dissent(reads, base, penalty);
            self.consensus.push(base);
        }
        let uncontested = first_contested.unwrap_or(confirmed) - end;
        Extension { bases: self.consensus[end..confirmed].iter().copied().collect(), uncontested, stop }
    }

    /// Starts the consensus with the end of the anchor, places the overhangs, and lists the seeds of the mates. Gives
    /// the position at which the extension begins.
    fn begin(&mut self, anchor: Sequence, reads: &[Read], library: &Library) -> usize {
        self.consensus.clear();
        self.consensus.extend(anchor.part(anchor.len().saturating_sub(CONTEXT)..anchor.len()).sequence().bases());
        let end = self.consensus.len();
        self.votes.0.clear();
        self.votes.0.resize(2 * LONGEST_READ + end + library.longest as usize, 0);
        self.voters.clear();
        self.seeds.drain(..).for_each(|seed| self.slots[slot_of(seed.bases)] = NO_SEED);

        for (number, read) in (0..=u8::MAX).zip(reads) {
            if read.header.insert_start().is_none() {
                self.votes.add(read, end as i32, 1);
                self.voters.push(Voter { read: number, start: end as i32, mismatches: 0 });
                continue;
            }
            // A list is read from the seed that was added last, and the first seed of a mate must be tried first.
            let seeds = &read.words.as_flattened().as_chunks::<{ SEED / 4 }>().0[..read.header.len() / SEED];
            for (index, bases) in seeds.iter().copied().map(u32::from_le_bytes).enumerate().rev() {
                if !is_periodic(bases) {
                    let next = std::mem::replace(&mut self.slots[slot_of(bases)], self.seeds.len() as u16);
                    self.seeds.push(Seed {
                        bases,
                        read: number,
                        end: ((index + 1) * SEED) as u16,
                        is_tried: false,
                        next,
                    });
                }
            }
        }
        end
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
        let differs = |&at: &i32| read.base(at as usize) != self.consensus[(start + at) as usize];
        let mismatches = ((-start).max(0)..before_end).filter(differs).count();
        let is_placed = may_place(mismatches, before_end as usize);
        if is_placed && mismatches < MOST_MISMATCHES && before_end < len {
            self.votes.add(read, start, 1);
            self.voters.push(Voter { read: number, start, mismatches });
        }
        is_placed
    }

    /// Charges the reads that do not have `base` at the next position, and drops those that have ended or have had
    /// too many mismatches.
    fn penalise_dissent(&mut self, reads: &[Read], base: u8, penalty: usize) {
        let position = self.consensus.len() as i32;
        self.voters.retain_mut(|voter| {
            let (read, at) = (&reads[usize::from(voter.read)], (position - voter.start) as usize);
            if at >= read.header.len() {
                return false;
            }
            voter.mismatches += if read.base(at) == base { 0 } else { penalty };
            if voter.mismatches >= MOST_MISMATCHES {
                self.votes.add(read, voter.start, u32::MAX);
            }
            voter.mismatches < MOST_MISMATCHES
        });
    }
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
