//! Finds the few places in a batch at which a known adapter may begin, without regard to where its reads end.
//!
//! The first test is for a kit's stem with at most one mismatch. It is made on the low and the high bits of the bases apart.
//! That would leave every second bit of a word unused, so two words are tested in one, and the compiler tests eight of those at once.

use std::array;
use std::sync::LazyLock;

use thresh_rules::trim::{ADAPTER_LENGTH, STEM_LENGTH, is_adapter};

use super::words::{ADAPTER_WORDS, EVERY_BASE, WORDS, count, differences, words_at};

/// The bases that are tested together.
const BLOCK: usize = 2 * WORDS * 32;
/// The blocks whose stems are found before any is looked at. Until then no branch depends on the bases.
const BLOCKS_AT_ONCE: usize = 64;

/// The positions, ascending, from which the packed bases would be an adapter if the read ended in the right place.
#[inline(always)]
pub(super) fn possible_adapters(packed: &[u8], bases: usize) -> Vec<u32> {
    let (mut found, mut marked) = (Vec::new(), [(0, 0); BLOCKS_AT_ONCE * WORDS + 1]);
    for first in (0..bases).step_by(BLOCKS_AT_ONCE * BLOCK) {
        let mut used = 0;
        for start in (first..bases.min(first + BLOCKS_AT_ONCE * BLOCK)).step_by(BLOCK) {
            let (rest, mut padded) = (&packed[start / 4..], None);
            let bytes =
                rest.first_chunk().unwrap_or_else(|| padded.insert(array::from_fn(|at| *rest.get(at).unwrap_or(&0))));
            for (index, mask) in stems(bytes).into_iter().enumerate() {
                marked[used] = (start + 32 * index, mask);
                used += usize::from(mask != 0);
            }
        }
        for &(start, mut mask) in &marked[..used] {
            while mask != 0 {
                let bit = mask.trailing_zeros() as usize;
                let at = start + bit / 2 + bit % 2 * BLOCK / 2;
                mask &= mask - 1;
                let word = || u128::from_le_bytes(*packed[at / 4..].first_chunk().expect("padding follows"));
                if at < bases && may_be_adapter((word() >> (at % 4 * 2)) as u64) {
                    found.push(at as u32);
                }
            }
        }
    }
    found.sort_unstable();
    found
}

/// Marks the positions of a block at which a stem begins: those of its first half in the even bits, and the others in the odd ones.
#[inline(always)]
fn stems(bytes: &[u8; BLOCK / 4 + 8]) -> [u64; WORDS] {
    let (first, second) = (words_at(bytes, 0), words_at(bytes, 8 * WORDS));
    let (after_first, after_second) = (words_at(bytes, 8), words_at(bytes, 8 * WORDS + 8));
    let mut found = [0; WORDS];
    for index in 0..WORDS {
        let low_bits = |first: u64, second: u64| first & EVERY_BASE | second << 1 & !EVERY_BASE;
        let plane = |bit: usize, offset: usize| {
            let own = low_bits(first[index] >> bit, second[index] >> bit);
            let next = low_bits(after_first[index] >> bit, after_second[index] >> bit);
            own >> (2 * offset) | next.unbounded_shl(64 - 2 * offset as u32)
        };
        let (mut once, mut twice) = ([0; ADAPTER_WORDS.len()], [0; ADAPTER_WORDS.len()]);
        for offset in 0..STEM_LENGTH {
            let (low, high) = (plane(0, offset), plane(1, offset));
            for kit in 0..ADAPTER_WORDS.len() {
                let wanted = |bit: usize| (ADAPTER_WORDS[kit][0] >> (2 * offset + bit) & 1).wrapping_neg();
                let mismatch = (low ^ wanted(0)) | (high ^ wanted(1));
                twice[kit] |= once[kit] & mismatch;
                once[kit] |= mismatch;
            }
        }
        found[index] = !(twice[0] & twice[1] & twice[2]);
    }
    found
}

/// Whether some number of the first bases of a word are an adapter. Only the least number that allows each count of
/// mismatches needs to be tried.
#[inline(always)]
fn may_be_adapter(word: u64) -> bool {
    const STEP: usize = 6;
    debug_assert!(is_adapter(STEM_LENGTH + STEP, 1, 0) && !is_adapter(STEM_LENGTH + STEP - 1, 1, 0));
    let mut is_possible = false;
    for &adapter in ADAPTER_WORDS.as_flattened() {
        for steps in 0..=(ADAPTER_LENGTH - STEM_LENGTH) / STEP {
            is_possible |= count(differences(word, adapter), STEM_LENGTH + steps * STEP) <= steps;
        }
    }
    is_possible
}

/// For each stem's worth of bases, whether a read that begins with them may be an adapter without its first base.
pub(super) struct DimerStarts([u64; 1 << (2 * STEM_LENGTH - 6)]);

pub(super) static DIMER_STARTS: LazyLock<DimerStarts> = LazyLock::new(|| {
    let mut starts = DimerStarts([0; _]);
    for adapter in ADAPTER_WORDS.as_flattened() {
        for change in (0..STEM_LENGTH).flat_map(|at| (0..4).map(move |bits| bits << (2 * at))) {
            let start = usize::from((adapter >> 2 ^ change) as u16);
            starts.0[start / 64] |= 1 << (start % 64);
        }
    }
    starts
});

impl DimerStarts {
    #[inline(always)]
    pub fn contains(&self, word: u64) -> bool {
        self.0[usize::from(word as u16) / 64] >> (word % 64) & 1 == 1
    }
}
