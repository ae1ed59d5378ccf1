//! Finds the marks of a batch, and sorts them by the buckets that count them.

use std::ops::Range;

use thresh_dna::{Instructions, Stretches, prefetch, reverse_complement_word};
use thresh_rules::piles::{Arm, FINGERPRINT_BITS, LONGEST_ARM, MARK_LENGTH, MARK_REACH, fingerprint};
use thresh_shuffle::counts_to_starts;

use super::least::find_least;
use crate::lanes::ROWS;

/// One occurrence of a mark in a bucket.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    /// The low bits of its fingerprint, which tell it from all others of its bucket.
    pub key: u32,
    /// Its position among the marks of its batch.
    pub number: u32,
}

/// The marks of one batch. A thread uses it again for each batch.
#[derive(Default)]
pub(super) struct Marks {
    /// The place of the middle base of each, ascending.
    pub middles: Vec<u32>,
    /// A bit for each base. It is set if a mark begins there, or would if no read ended within it.
    is_least: Vec<u8>,
    fingerprints: Vec<u64>,
    entries: Vec<Entry>,
    /// Where the entries of each bucket end.
    ends: Vec<usize>,
}

impl Marks {
    /// Finds the marks of some reads, and sorts them into so many buckets.
    pub fn find(&mut self, stretches: Stretches, buckets: usize, instructions: Instructions) {
        let bases = stretches.spans.last().map_or(0, |span| span.end as usize);
        self.is_least.clear();
        find_least(&stretches.packed[..bases.div_ceil(ROWS) * 2], instructions, &mut self.is_least);
        self.is_least.extend([0; size_of::<u128>()]);
        instructions.run(
            #[inline(always)]
            || self.list(stretches),
        );
        self.sort(buckets);
    }

    /// A copy that has no room to spare, and none for finding other marks.
    pub fn to_kept(&self) -> Self {
        Self {
            middles: self.middles.clone(),
            entries: self.entries.clone(),
            ends: self.ends.clone(),
            ..Self::default()
        }
    }

    /// The memory that such a copy takes, if it has so many marks in so many buckets.
    pub fn kept_bytes(marks: usize, buckets: usize) -> usize {
        marks * size_of::<(u32, Entry)>() + buckets * size_of::<usize>()
    }

    /// The entries of one bucket. If one mark has many of them they are sorted by key, or a satellite would flood its owner.
    pub fn bucket(&self, bucket: usize) -> &[Entry] {
        &self.entries[self.range(bucket)]
    }

    fn range(&self, bucket: usize) -> Range<usize> {
        bucket.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[bucket]
    }

    /// Lists the marks that lie wholly within a read.
    #[inline(always)]
    fn list(&mut self, Stretches { packed, spans }: Stretches) {
        /// So many bits are in any eight bytes.
        const STEP: usize = 56;
        const HALF: usize = MARK_LENGTH / 2;
        let mut found = 0;
        self.middles.resize(ROWS * self.is_least.len() / (MARK_REACH + 1) + STEP, 0);
        for span in spans {
            let (mut at, end) = (span.start as usize, (span.end as usize).saturating_sub(MARK_LENGTH - 1));
            while at < end {
                let mut bits = word_at(&self.is_least, at) & ((1 << STEP.min(end - at)) - 1);
                let (slots, count) = (&mut self.middles[found..][..STEP.div_ceil(MARK_REACH + 1)], bits.count_ones());
                // Filling as many slots as there could be marks spares a branch that cannot be predicted.
                for slot in slots {
                    (*slot, bits) = ((at + HALF) as u32 + bits.trailing_zeros(), bits & bits.wrapping_sub(1));
                }
                (at, found) = (at + STEP, found + count as usize);
            }
        }
        self.middles.truncate(found);
        self.fingerprints.resize(found, 0);
        for (print, &middle) in self.fingerprints.iter_mut().zip(&self.middles) {
            let (before, after) = (word_at(packed, 2 * (middle as usize - HALF)), word_at(packed, 2 * middle as usize));
            *print = fingerprint([after & ((4 << (2 * HALF)) - 1), reverse_complement_word(before) >> (62 - 2 * HALF)]);
        }
    }

    fn sort(&mut self, buckets: usize) {
        let bucket_of = |print: u64| ((print * buckets as u64) >> FINGERPRINT_BITS) as usize;
        self.ends.clear();
        self.ends.resize(buckets, 0);
        self.fingerprints.iter().for_each(|&print| self.ends[bucket_of(print)] += 1);
        self.entries.resize(counts_to_starts(&mut self.ends), Entry::default());
        for (number, &print) in (0..).zip(&self.fingerprints) {
            let end = &mut self.ends[bucket_of(print)];
            self.entries[*end] = Entry { key: print as u32, number };
            *end += 1;
            // The processor does not follow so many streams by itself.
            prefetch(self.entries.as_ptr().wrapping_add(*end).wrapping_byte_add(64));
        }
        let crowded = 16 + 3 * self.entries.len() / buckets / 2;
        for bucket in 0..buckets {
            let range = self.range(bucket);
            if range.len() > crowded {
                self.entries[range].sort_unstable();
            }
        }
    }
}

/// At least 57 bits of some bytes, from this one on.
#[inline(always)]
fn word_at(bytes: &[u8], bit: usize) -> u64 {
    u64::from_le_bytes(*bytes[bit / 8..].first_chunk().expect("they are padded")) >> (bit % 8)
}

/// The arms of the mark with this middle, in the read with this span. The first is on the read's strand.
pub(super) fn arms(packed: &[u8], span: &Range<u32>, middle: u32) -> [Arm; 2] {
    let bases_at = |at: usize| word_at(packed, 2 * at) | word_at(packed, 2 * at + 32) << 32;
    let arm = |len: u32, word: &dyn Fn(usize, usize) -> u64| {
        let mut arm = Arm { len: LONGEST_ARM.min(len as usize), ..Arm::default() };
        (0..arm.len).step_by(32).for_each(|from| arm.words[from / 32] = word(from, 32.min(arm.len - from)));
        arm
    };
    let at = middle as usize;
    [
        arm(span.end - middle, &|from, len| bases_at(at + from) & u64::MAX >> (64 - 2 * len)),
        arm(middle + 1 - span.start, &|from, len| {
            reverse_complement_word(bases_at(at + 1 - from - len)) >> (64 - 2 * len)
        }),
    ]
}

#[cfg(test)]
mod tests {
    use thresh_reads::Batch;

    use super::*;

    #[test]
    fn every_instruction_set_finds_the_marks_and_arms_of_the_reference() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut read =
            |len| Vec::from_iter((0..len).map(|_| if rng.u8(..) == 0 { b'N' } else { b"ACGT"[rng.usize(..4)] }));
        let reads = Vec::from_iter((0..300).chain([9000, MARK_LENGTH]).map(&mut read));
        let (batch, mut spans, mut marks) = (Batch::from_reads(reads, true), Vec::new(), Marks::default());
        let stretches = batch.stretches(&mut spans);
        let bases = |span: &Range<u32>| Vec::from_iter(span.clone().map(|at| stretches.base(at as usize)));
        let expected = Vec::from_iter(stretches.spans.iter().flat_map(|span| thresh_reference::marks(&bases(span))));
        assert!(expected.len() > 1000);
        for instructions in Instructions::available() {
            marks.find(stretches, 256, instructions);
            let span_of = |middle| stretches.spans.iter().find(|span| span.contains(middle)).unwrap();
            let arms = marks.middles.iter().map(|middle| arms(stretches.packed, span_of(middle), *middle));
            assert!(marks.fingerprints.iter().copied().zip(arms).eq(expected.iter().copied()), "{instructions:?}");
        }
    }
}
