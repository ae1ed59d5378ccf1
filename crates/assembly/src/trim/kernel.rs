//! Finds what [`thresh_rules::trim`] says is to be trimmed, comparing 32 bases at a time.
//!
//! Known adapters and overlaps both need a stem: eight bases of which at most one differs, from a kit's or from the
//! other mate's. The first are [sought in the whole batch](super::stems), and the others in 256 positions of a pair at once.
//! Only the rare positions that pass are compared in full.

use std::hint::black_box;
use std::ops::Range;

use thresh_dna::{Instructions, Stretches};
use thresh_reads::{Batch, PackedRead};
use thresh_report::Trimming;
use thresh_rules::trim::{
    ADAPTER_LENGTH, JUNCTION_HALVES, LEAST_OVERLAP, LEAST_POLY_G_SCORE, POLY_G_WINDOW, STEM_LENGTH, is_adapter,
    is_overlap, is_same_stem, may_end_in_poly_g, poly_g_score,
};

use super::stems::{DIMER_STARTS, DimerStarts, possible_adapters};
use super::words::{ADAPTER_WORDS, EVERY_BASE, WORDS, count, differences, pack, reverse_complement, words_at};

const G: u8 = 2;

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
        let (mut tails, mut adapters) = (Self::default(), Adapters::of(batch));
        batch.packed_reads().for_each(|read| tails.add(&read, adapters.start_in(&read).min(junction(&read))));
        tails
    }

    #[inline(always)]
    fn find(batch: &Batch) -> Self {
        let (mut tails, mut reads, is_paired) = (Self::default(), batch.packed_reads(), batch.is_paired());
        let mut adapters = Adapters::of(batch);
        while let Some(first) = reads.next() {
            if is_paired {
                let second = reads.next().expect("a batch holds whole pairs");
                let by_adapter = adapters.start_in(&first).min(adapters.start_in(&second));
                let insert = if by_adapter == usize::MAX { overlap(&first, &second) } else { by_adapter };
                tails.add(&first, insert);
                tails.add(&second, insert);
            } else {
                tails.add(&first, adapters.start_in(&first));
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

/// Finds the known adapters in the reads of a batch, which must be asked for in order.
struct Adapters {
    /// The positions in the batch at which one may begin, and then `u32::MAX`. Those before `next` have been passed.
    possible: Vec<u32>,
    next: usize,
    dimer_starts: &'static DimerStarts,
}

impl Adapters {
    #[inline(always)]
    fn of(batch: &Batch) -> Self {
        let packed = batch.packed_reads().next().map_or(&[][..], |read| read.packed());
        let mut possible = possible_adapters(packed, 4 * packed.len().saturating_sub(Stretches::PADDING));
        possible.push(u32::MAX);
        Self { possible, next: 0, dimer_starts: &DIMER_STARTS }
    }

    /// Where the first adapter begins in a read, or `usize::MAX`.
    #[inline(always)]
    fn start_in(&mut self, read: &PackedRead) -> usize {
        let mut start = usize::MAX;
        while self.possible[self.next] < read.span().end {
            if let Some(at) = self.possible[self.next].checked_sub(read.span().start)
                && begins_with_adapter(read, at as usize, 0)
            {
                start = start.min(at as usize);
            }
            self.next += 1;
        }
        let is_dimer = !read.is_empty() && self.dimer_starts.contains(read.word(0)) && begins_with_adapter(read, 0, 1);
        if is_dimer { 0 } else { start }
    }
}

/// The length of the insert of a pair as its overlap shows it, or `usize::MAX`.
#[inline(always)]
fn overlap(first: &PackedRead, second: &PackedRead) -> usize {
    let (shorter, mut insert, mut start) = (first.len().min(second.len()), usize::MAX, LEAST_OVERLAP);
    while start < shorter {
        let (masks, mut non_empty) = (common_stems(first, second, start, shorter - start), 0_u8);
        for (index, &mask) in masks.iter().enumerate() {
            non_empty |= u8::from(mask != 0) << index;
        }
        while non_empty != 0 {
            let index = non_empty.trailing_zeros() as usize;
            let mut mask = masks[index];
            non_empty &= non_empty - 1;
            while mask != 0 {
                let at = start + 32 * index + mask.trailing_zeros() as usize / 2;
                mask &= mask - 1;
                if is_insert(first, second, at) {
                    insert = at;
                }
            }
        }
        start += 32 * WORDS;
    }
    insert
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

/// Marks those of so many `positions` from `start` on at which two mates may go on with the same stem. Both end after those.
#[inline(always)]
fn common_stems(first: &PackedRead, second: &PackedRead, start: usize, positions: usize) -> [u64; WORDS] {
    /// Masks that mark 288 bases, or one to three more, and none after those.
    static WITHIN: [[u8; 16 * WORDS + 16]; 4] = {
        let (mut tables, mut at) = ([[0; _]; 4], 0);
        while at < 4 * (8 * WORDS + 9) {
            tables[at % 4][at / 4] = if at / 4 < 8 * WORDS + 8 { 0x55 } else { (0x55_u16 >> (8 - 2 * (at % 4))) as u8 };
            at += 1;
        }
        tables
    };
    let positions = positions.min(32 * WORDS + 16);
    let within = &WITHIN[positions % 4][8 * WORDS + 8 - positions / 4..];
    let (first_at, second_at) = (first.span().start as usize + start, second.span().start as usize + start);
    let mut found = [0; WORDS];
    // A word that is loaded from a byte has 29 bases or more, which is enough for the stems at 16 positions.
    for half in 0..2 {
        let firsts = words_at(first.packed(), first_at / 4 + 4 * half);
        let (seconds, within) = (words_at(first.packed(), second_at / 4 + 4 * half), words_at(within, 4 * half));
        for index in 0..WORDS {
            let within = within[index];
            let mut once =
                differences(firsts[index] >> (first_at % 4 * 2), seconds[index] >> (second_at % 4 * 2)) & within;
            let mut twice = 0;
            for doubling in 0..STEM_LENGTH.ilog2() {
                let shift = 2 << doubling;
                twice |= twice >> shift | once & once >> shift;
                once |= once >> shift;
            }
            // A stem of up to four bases may have no mismatch at all.
            let stems = within & !twice & (within >> 8 | !once);
            found[index] |= (stems & u64::from(u32::MAX)) << (32 * half);
        }
    }
    // The compiler uses vectors only if it has to store the whole result.
    *black_box(&found)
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
