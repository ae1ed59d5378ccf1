//! Finds what [`thresh_rules::trim`] says is to be trimmed, comparing 32 bases at a time.
//!
//! Known adapters and overlaps both need a stem: eight bases of which at most one differs, from a kit's or from the
//! other mate's. A few operations on a word test that for 24 positions at once, and the compiler does them for several
//! words at once. Only the rare positions that pass are compared in full.
//!
//! A word holds two bits for each base, with the first base lowest. A *mask* has the lower of those two bits set for
//! each base that it marks.

use std::array;
use std::ops::Range;

use thresh_dna::Instructions;
use thresh_reads::{Batch, PackedRead};
use thresh_report::Trimming;
use thresh_rules::trim::{
    ADAPTER_LENGTH, ADAPTERS, JUNCTION_HALVES, LEAST_OVERLAP, LEAST_POLY_G_SCORE, POLY_G_WINDOW, STEM_LENGTH,
    is_adapter, is_overlap, is_same_stem, may_end_in_poly_g, poly_g_score,
};

const EVERY_BASE: u64 = 0x5555_5555_5555_5555;
const G: u8 = 2;
/// The number of positions that are tested with one word. Their stems all lie within it.
const STRIDE: usize = 24;
/// The number of words that are tested together. They cover a read of 150 bases.
const WORDS: usize = 8;
const ADAPTER_WORDS: [[u64; 2]; 3] = {
    let [[a, b], [c, d], [e, f]] = ADAPTERS;
    [[pack(a), pack(b)], [pack(c), pack(d)], [pack(e), pack(f)]]
};

/// What is trimmed from one batch.
#[derive(Default)]
pub(super) struct Tails {
    /// The positions in the batch of the bases that are trimmed, as [`Batch::without_tails`] takes them.
    pub spans: Vec<Range<u32>>,
    pub totals: Trimming,
}

impl Tails {
    pub fn of(batch: &Batch) -> Self {
        Instructions::best().run(
            #[inline(always)]
            || Self::find(batch),
        )
    }

    /// Does the same for a batch of mate pairs.
    pub fn of_mate_pairs(batch: &Batch) -> Self {
        let mut tails = Self::default();
        batch.packed_reads().for_each(|read| tails.add(&read, insert_length([&read]).min(junction(&read))));
        tails
    }

    #[inline(always)]
    fn find(batch: &Batch) -> Self {
        let (mut tails, mut reads, is_paired) = (Self::default(), batch.packed_reads(), batch.is_paired());
        while let Some(first) = reads.next() {
            if is_paired {
                let second = reads.next().expect("a batch holds whole pairs");
                let insert = insert_length([&first, &second]);
                tails.add(&first, insert);
                tails.add(&second, insert);
            } else {
                tails.add(&first, insert_length([&first]));
            }
        }
        tails
    }

    #[inline(always)]
    fn add(&mut self, read: &PackedRead, insert: usize) {
        let (totals, before_adapter) = (&mut self.totals, insert.min(read.len()));
        let good = before_adapter.min(read.len() - read.low_quality_tail());
        let kept = if insert < read.len() { good } else { good - poly_g_tail(&read.truncated(good)) };
        if kept == read.len() {
            return;
        }
        totals.dimer_reads += u64::from(insert == 0);
        for (trimmed, reads, bases) in [
            (read.len() - before_adapter, &mut totals.adapter_reads, &mut totals.adapter_bases),
            (before_adapter - good, &mut totals.low_quality_reads, &mut totals.low_quality_bases),
            (good - kept, &mut totals.poly_g_reads, &mut totals.poly_g_bases),
        ] {
            *reads += u64::from(trimmed > 0);
            *bases += trimmed as u64;
        }
        self.spans.push(read.span().start + kept as u32..read.span().end);
    }
}

/// The length of the insert of a single read or a pair, or `usize::MAX` if no adapter shows where it ends.
#[inline(always)]
fn insert_length<const MATES: usize>(mates: [&PackedRead; MATES]) -> usize {
    let (mut by_adapter, mut by_overlap) = (usize::MAX, usize::MAX);
    let (first, last) = (mates[0], mates[MATES - 1]);
    let (shorter, longer) = (first.len().min(last.len()), first.len().max(last.len()));
    for start in (0..longer).step_by(WORDS * STRIDE) {
        let mut words = [[0; WORDS]; MATES];
        for (read, words) in mates.into_iter().zip(&mut words) {
            *words = load(read, start);
            let mut stems = [0; WORDS];
            for (stems, &word) in stems.iter_mut().zip(&*words) {
                *stems = known_stems(word);
            }
            for at in Positions::new(stems, start, read.len().saturating_sub(STEM_LENGTH - 1)) {
                if at < by_adapter && begins_with_adapter(read, at, 0) {
                    by_adapter = at;
                }
            }
        }
        if MATES == 2 && by_adapter == usize::MAX {
            let stems = array::from_fn(|index| {
                // Beyond the end of a mate, nothing counts as a mismatch.
                let within = first_bases(shorter.saturating_sub(start + index * STRIDE));
                common_stems(differences(words[0][index], words[MATES - 1][index]) & within)
            });
            for at in Positions::new(stems, start, shorter) {
                if at >= LEAST_OVERLAP && is_insert(first, last, at) {
                    by_overlap = at;
                }
            }
        }
    }
    for read in mates {
        if !read.is_empty() && begins_with_adapter(read, 0, 1) {
            return 0;
        }
    }
    if by_adapter == usize::MAX { by_overlap } else { by_adapter }
}

/// Where the adapter of a mate pair's junction begins in a read, or `usize::MAX`.
fn junction(read: &PackedRead) -> usize {
    const HALVES: [u64; 2] = [pack(JUNCTION_HALVES[0]), pack(JUNCTION_HALVES[1])];
    let begins_here = |&at: &usize| {
        let (word, compared) = (read.word(at), (read.len() - at).min(JUNCTION_HALVES[0].len()));
        let mut mismatches = HALVES.into_iter().map(|half| differences(word, half));
        mismatches.any(|marked| is_adapter(compared, count(marked, compared), count(marked, STEM_LENGTH)))
    };
    (0..read.len()).find(begins_here).unwrap_or(usize::MAX)
}

/// The words at `start` and at each [`STRIDE`] after it. What they hold beyond the read's end is undefined.
#[inline(always)]
fn load(read: &PackedRead, start: usize) -> [u64; WORDS] {
    let position = read.span().start as usize + start.min(read.len());
    let bytes: &[u8; WORDS * STRIDE / 4 + 8] = read.packed()[position / 4..].first_chunk().expect("padding follows");
    let word_at = |byte: usize| u64::from_le_bytes(*bytes[byte..].first_chunk().expect("it lies within the array"));
    let shift = position % 4 * 2;
    array::from_fn(|index| word_at(index * STRIDE / 4) >> shift | word_at(index * STRIDE / 4 + 1) << (8 - shift))
}

/// Marks the positions at which the stem of some kit begins, with at most one mismatch.
#[inline(always)]
fn known_stems(word: u64) -> u64 {
    let mut found = 0;
    for [adapter, _] in ADAPTER_WORDS {
        let (mut once, mut twice) = (0, 0);
        for offset in 0..STEM_LENGTH {
            let mismatch = differences(word, (adapter >> (2 * offset) & 3) * EVERY_BASE) >> (2 * offset);
            twice |= once & mismatch;
            once |= mismatch;
        }
        found |= !twice;
    }
    found
}

/// Marks the positions from which at most one of the next [`STEM_LENGTH`] bases is marked in `mismatches`.
#[inline(always)]
fn common_stems(mismatches: u64) -> u64 {
    let (mut once, mut twice) = (mismatches, 0);
    for doubling in 0..STEM_LENGTH.ilog2() {
        let shift = 2 << doubling;
        twice |= twice >> shift | once & once >> shift;
        once |= once >> shift;
    }
    !twice
}

/// Whether the read goes on from `at` with an adapter that lacks its first `missing` bases.
#[inline(always)]
fn begins_with_adapter(read: &PackedRead, at: usize, missing: usize) -> bool {
    let (word, compared) = (read.word(at), (read.len() - at).min(ADAPTER_LENGTH - missing));
    let mut is_found = false;
    for adapter in ADAPTER_WORDS.as_flattened() {
        let mismatches = differences(word, adapter >> (2 * missing));
        is_found |= is_adapter(compared, count(mismatches, compared), count(mismatches, STEM_LENGTH));
    }
    is_found
}

/// Whether two mates overlap in their first `length` bases, and then continue with the same stem.
#[inline(always)]
fn is_insert(first: &PackedRead, second: &PackedRead, length: usize) -> bool {
    let compared = (first.len().min(second.len()) - length).min(STEM_LENGTH);
    if !is_same_stem(compared, count(differences(first.word(length), second.word(length)), compared)) {
        return false;
    }
    let mut mismatches = 0;
    for at in (0..length).step_by(32) {
        let bases = (length - at).min(32);
        let opposite = reverse_complement(second.word(length - at - bases)) >> (64 - 2 * bases);
        mismatches += count(differences(first.word(at), opposite), bases);
        if !is_overlap(length, mismatches) {
            return false;
        }
    }
    true
}

/// The number of bases in the poly-G tail that is trimmed.
#[inline(always)]
fn poly_g_tail(read: &PackedRead) -> usize {
    let Some(window) = read.len().checked_sub(POLY_G_WINDOW) else { return 0 };
    if !may_end_in_poly_g(count(differences(read.word(window), u64::from(G) * EVERY_BASE), POLY_G_WINDOW)) {
        return 0;
    }
    let (mut score, mut best, mut tail) = (0, LEAST_POLY_G_SCORE - 1, 0);
    for at in (0..read.len()).rev() {
        score += poly_g_score(read.base(at) == G);
        if score > best {
            (best, tail) = (score, read.len() - at);
        }
    }
    tail
}

/// The positions of a read that are marked in the masks for [`WORDS`] words, in ascending order.
struct Positions {
    masks: [u64; WORDS],
    /// A bit for each mask that still marks a position.
    non_empty: u32,
    start: usize,
}

impl Positions {
    /// The first mask is for the word at `start`. Positions from `end` on are left out.
    #[inline(always)]
    fn new(mut masks: [u64; WORDS], start: usize, end: usize) -> Self {
        let mut non_empty = 0;
        for (index, mask) in masks.iter_mut().enumerate() {
            *mask &= first_bases(end.saturating_sub(start + index * STRIDE).min(STRIDE));
            non_empty |= u32::from(*mask != 0) << index;
        }
        Self { masks, non_empty, start }
    }
}

impl Iterator for Positions {
    type Item = usize;

    #[inline(always)]
    fn next(&mut self) -> Option<usize> {
        let index = self.non_empty.trailing_zeros() as usize;
        let mask = self.masks.get_mut(index)?;
        let at = self.start + index * STRIDE + mask.trailing_zeros() as usize / 2;
        *mask &= *mask - 1;
        self.non_empty &= !(u32::from(*mask == 0) << index);
        Some(at)
    }
}

/// Marks the bases in which two words differ.
#[inline(always)]
fn differences(a: u64, b: u64) -> u64 {
    ((a ^ b) | (a ^ b) >> 1) & EVERY_BASE
}

/// Marks the first `bases` bases, or all 32.
#[inline(always)]
fn first_bases(bases: usize) -> u64 {
    EVERY_BASE.unbounded_shr(64 - 2 * bases.min(32) as u32)
}

/// How many of the first `bases` bases are marked.
#[inline(always)]
fn count(mask: u64, bases: usize) -> usize {
    (mask & first_bases(bases)).count_ones() as usize
}

#[inline(always)]
fn reverse_complement(word: u64) -> u64 {
    let reversed = (!word).reverse_bits();
    (reversed >> 1 & EVERY_BASE) | (reversed & EVERY_BASE) << 1
}

const fn pack(letters: &[u8]) -> u64 {
    match letters {
        [] => 0,
        [b'A', rest @ ..] => pack(rest) << 2,
        [b'C', rest @ ..] => pack(rest) << 2 | 1,
        [b'G', rest @ ..] => pack(rest) << 2 | 2,
        [_, rest @ ..] => pack(rest) << 2 | 3,
    }
}
