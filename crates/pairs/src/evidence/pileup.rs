//! The consensus of one end and the reads that are laid over it, both at two bits a base.

use std::cell::RefCell;
use std::ops::Range;

use thresh_graph::{Sequence, SequenceBuf};
use thresh_rules::pairs::LONGEST_READ;
use thresh_rules::pairs::consensus::{Consensus, TANDEM_WORD};

use super::read::Read;
use crate::bits::{BLOCK_WORDS, block_at, first_bits, lowest};

/// A mate may begin before the consensus does, so there are spare positions before the first.
const SPARE_POSITIONS: usize = LONGEST_READ.next_multiple_of(32);

/// The words for the reads that begin before a position.
fn words_for(positions: usize) -> usize {
    (SPARE_POSITIONS + positions) / 32 + 1 + 2 * BLOCK_WORDS
}

/// What the voters have at each position, in two bits of each list.
#[derive(Default)]
pub(super) struct Pileup {
    /// The bits that are set in some voter's base.
    ones: Vec<u64>,
    /// Those that are clear in some voter's base.
    zeros: Vec<u64>,
    /// Both bits are set where there are at least two voters.
    twice: Vec<u64>,
}

impl Pileup {
    /// Forgets all voters, and makes room for those that begin before this position.
    #[inline(always)]
    pub fn clear(&mut self, positions: usize) {
        for words in [&mut self.ones, &mut self.zeros, &mut self.twice] {
            words.clear();
            words.resize(words_for(positions), 0);
        }
    }

    #[inline(always)]
    pub fn add(&mut self, read: Read, start: i32) {
        let start = (start + SPARE_POSITIONS as i32) as usize;
        let (shift, mut done) = (2 * (start % 32), 0);
        let covered = shift as i64..(shift + 2 * read.header.len()) as i64;
        while done < covered.end {
            let first = start / 32 + done as usize / 64;
            let bases = block_at(read.record.as_flattened(), 64 - shift + done as usize);
            let block = |words: &[u64]| *words[first..].first_chunk::<BLOCK_WORDS>().expect("there is room");
            let (mut ones, mut zeros, mut twice) = (block(&self.ones), block(&self.zeros), block(&self.twice));
            for word in 0..BLOCK_WORDS {
                let passed = done + 64 * word as i64;
                let covered = first_bits(covered.end - passed) & !first_bits(covered.start - passed);
                twice[word] |= (ones[word] | zeros[word]) & covered;
                ones[word] |= bases[word] & covered;
                zeros[word] |= !bases[word] & covered;
            }
            self.ones[first..][..BLOCK_WORDS].copy_from_slice(&ones);
            self.zeros[first..][..BLOCK_WORDS].copy_from_slice(&zeros);
            self.twice[first..][..BLOCK_WORDS].copy_from_slice(&twice);
            done += 64 * BLOCK_WORDS as i64;
        }
    }

    /// The bases from a position to the end of its word, and how many of those at least two voters have and none disputes.
    #[inline(always)]
    pub fn unanimous(&self, position: usize) -> (u64, usize) {
        let (word, shift) = ((position + SPARE_POSITIONS) / 32, 2 * (position % 32));
        let agreed = self.twice[word] & (self.ones[word] ^ self.zeros[word]);
        (self.ones[word] >> shift, (agreed >> shift).trailing_ones() as usize / 2)
    }
}

/// The context and the extension so far. The plain twin of this is a list of bytes.
#[derive(Default)]
pub(super) struct PackedConsensus {
    /// The bases beyond `len` are arbitrary.
    words: Vec<u64>,
    len: usize,
    seen: RefCell<SeenWords>,
}

/// The first words of [`TANDEM_WORD`] bases in a consensus. They are looked at only when a call depends on them.
#[derive(Default)]
struct SeenWords {
    count: usize,
    /// A hash table of their positions, plus one.
    slots: Vec<u16>,
    /// The latest one that had occurred before.
    repeated: Option<usize>,
}

impl PackedConsensus {
    /// Empties it, and makes room for so many bases.
    #[inline(always)]
    pub fn clear(&mut self, positions: usize) {
        assert!(positions < u16::MAX.into(), "an extension is as short as an insert");
        self.words.resize(words_for(positions), 0);
        let seen = self.seen.get_mut();
        (self.len, seen.count, seen.repeated) = (0, 0, None);
    }

    /// Appends the first `count` of some bases, which must not go beyond the end of a word.
    #[inline(always)]
    pub fn append(&mut self, bases: u64, count: usize) {
        let (word, shift) = (&mut self.words[(self.len + SPARE_POSITIONS) / 32], 2 * (self.len % 32));
        *word = lowest(*word, shift as u32) | bases << shift;
        self.len += count;
    }

    /// The 32 bases from a position on. Those outside the consensus are arbitrary.
    #[inline(always)]
    pub fn window(&self, at: i32) -> u64 {
        let at = (at + SPARE_POSITIONS as i32) as usize;
        ((u128::from(self.words[at / 32 + 1]) << 64 | u128::from(self.words[at / 32])) >> (2 * (at % 32))) as u64
    }

    /// The number of bases in which a read differs from it, if the read begins at `start`.
    #[inline(always)]
    pub fn mismatches(&self, read: Read, start: i32) -> usize {
        let common = i64::from(-start)..(read.header.len() as i64).min(self.len as i64 - i64::from(start));
        let mut mismatches = 0;
        for at in (common.start.max(0) / 32 * 32..common.end).step_by(32) {
            let differing = u64::from_le_bytes(read.record[1 + at as usize / 32]) ^ self.window(start + at as i32);
            let compared = first_bits(2 * (common.end - at)) & !first_bits(2 * (common.start - at));
            mismatches += ((differing | differing >> 1) & compared & (u64::MAX / 3)).count_ones() as usize;
        }
        mismatches
    }

    #[inline(always)]
    pub fn part(&self, range: Range<usize>) -> SequenceBuf {
        SequenceBuf::from_windows(range.len(), |at| self.window((range.start + at) as i32))
    }

    /// The start of the last word that has occurred before.
    #[inline(never)]
    fn last_repeated_word(&self) -> Option<usize> {
        let SeenWords { count, slots, repeated } = &mut *self.seen.borrow_mut();
        if *count == 0 {
            slots.clear();
            slots.resize((2 * 32 * self.words.len()).next_power_of_two(), 0);
        }
        let word_at = |at: usize| lowest(self.window(at as i32), 2 * TANDEM_WORD as u32);
        let (words, last_slot) = ((self.len + 1).saturating_sub(TANDEM_WORD), slots.len() - 1);
        for at in std::mem::replace(count, words)..words {
            let word = word_at(at);
            let mut slot = (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40) as usize & last_slot;
            while slots[slot] != 0 && word_at(usize::from(slots[slot]) - 1) != word {
                slot = (slot + 1) & last_slot;
            }
            if std::mem::replace(&mut slots[slot], at as u16 + 1) != 0 {
                *repeated = Some(at);
            }
        }
        *repeated
    }
}

/// Whether the first `len` bases of a sequence have a tandem repeat, or all of it if it is shorter.
pub(crate) fn begins_with_tandem_repeat(sequence: Sequence, len: usize) -> bool {
    let (mut packed, len) = (PackedConsensus::default(), len.min(sequence.len()));
    packed.clear(len);
    (0..len).step_by(32).for_each(|at| packed.append(sequence.window(at as isize), (len - at).min(32)));
    packed.has_tandem_repeat()
}

impl Consensus for PackedConsensus {
    #[inline(always)]
    fn bases(&self) -> usize {
        self.len
    }

    fn ends_in_tandem_repeat(&self) -> bool {
        self.last_repeated_word().is_some_and(|at| at + TANDEM_WORD == self.len)
    }

    fn has_tandem_repeat(&self) -> bool {
        self.last_repeated_word().is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packed_consensus_finds_the_tandem_repeats_of_a_plain_one() {
        let (mut rng, mut packed, mut outcomes) = (fastrand::Rng::with_seed(1), PackedConsensus::default(), [0; 3]);
        for _ in 0..300 {
            let (period, mut plain) = (rng.usize(1..150), Vec::new());
            packed.clear(400);
            for at in 0..400_usize {
                let copied = at.checked_sub(period).filter(|_| rng.usize(..6) > 0);
                plain.push(copied.map_or_else(|| rng.u8(..4), |at| plain[at]));
                packed.append(rng.u64(..) << 2 | u64::from(plain[at]), 1);
                if rng.usize(..10) == 0 {
                    let found = [packed.has_tandem_repeat(), packed.ends_in_tandem_repeat()];
                    assert_eq!(found, [plain.has_tandem_repeat(), plain.ends_in_tandem_repeat()]);
                    outcomes[usize::from(found[0]) + usize::from(found[1])] += 1;
                }
            }
        }
        assert!(outcomes.iter().all(|&count| count > 10), "{outcomes:?}");
    }
}
