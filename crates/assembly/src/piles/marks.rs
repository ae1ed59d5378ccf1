//! Finds the marks of a batch, and sorts them by the buckets that count them.
//!
//! The search takes the batch for one long sequence. Its arrays have one row for each of the eight bases in two bytes, so
//! that every loop does the same to consecutive items, and the compiler vectorises it.

use std::ops::Range;

use thresh_dna::{Instructions, Stretches, reverse_complement_word};
use thresh_graph::shuffle::counts_to_starts;
use thresh_rules::piles::{
    Arm, FINGERPRINT_BITS, LONGEST_ARM, MARK_LENGTH, MARK_REACH, MIDDLE_LENGTH, fingerprint, middle_hash,
};

/// So many bases make one column of the arrays.
const ROWS: usize = 8;
/// The columns in which marks are looked for at one time. All arrays then fit in the first-level cache.
const COLUMNS: usize = 480;
/// The columns that are hashed for those, with the ones that their marks reach into, in whole vectors.
const HASHED: usize = COLUMNS + 32;
const MIDDLE_MASK: u16 = (1 << (2 * MIDDLE_LENGTH)) - 1;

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
        instructions.run(
            #[inline(always)]
            || {
                self.find_least(&stretches.packed[..bases.div_ceil(ROWS) * 2]);
                self.list(stretches);
            },
        );
        self.sort(buckets);
    }

    /// The entries of each bucket, and whether it is *crowded*. One mark then has many of them, and they are sorted by key.
    pub fn buckets(&self) -> impl Iterator<Item = (&[Entry], bool)> {
        (0..self.ends.len()).map(|bucket| self.bucket(bucket))
    }

    /// The same for one bucket.
    pub fn bucket(&self, bucket: usize) -> (&[Entry], bool) {
        let entries = &self.entries[self.range(bucket)];
        (entries, entries.len() > 16 + 3 * self.entries.len() / self.ends.len() / 2)
    }

    fn range(&self, bucket: usize) -> Range<usize> {
        bucket.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[bucket]
    }

    #[inline(always)]
    fn find_least(&mut self, packed: &[u8]) {
        let [mut hashes, mut of_eight] = [[[0_u16; HASHED + 32]; ROWS]; 2];
        self.is_least.clear();
        for start in (0..packed.len()).step_by(2 * COLUMNS) {
            hash_middles(&packed[start..], &mut hashes);
            least_of_eight(&hashes, &mut of_eight);
            let mut bits = [0_u16; COLUMNS];
            for row in 0..ROWS {
                let own = from_base(&hashes, row + MARK_REACH);
                let (a, b) = (from_base(&of_eight, row), from_base(&of_eight, row + MARK_REACH - ROWS));
                let c = from_base(&of_eight, row + MARK_REACH + 1);
                let d = from_base(&of_eight, row + 2 * MARK_REACH + 1 - ROWS);
                let bit = 1 << row;
                for at in 0..COLUMNS {
                    bits[at] |= if own[at] < a[at].min(b[at]).min(c[at].min(d[at])) { bit } else { 0 };
                }
            }
            self.is_least.extend(bits.iter().map(|&bits| bits as u8));
        }
        self.is_least.extend([0; size_of::<u128>()]);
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
        }
        for bucket in 0..buckets {
            if self.bucket(bucket).1 {
                let range = self.range(bucket);
                self.entries[range].sort_unstable();
            }
        }
    }
}

type Rows = [[u16; HASHED + 32]; ROWS];

/// The item for every eighth base, from this one on.
#[inline(always)]
fn from_base(rows: &Rows, base: usize) -> &[u16; COLUMNS] {
    rows[base % ROWS][base / ROWS..].first_chunk().expect("a mark reaches over only a few columns")
}

/// Hashes the word of [`MIDDLE_LENGTH`] that begins at each of the first bases.
#[inline(always)]
fn hash_middles(packed: &[u8], hashes: &mut Rows) {
    let (mut bytes, mut reverse) = ([[0; 2]; HASHED + 32], [0; HASHED + 32]);
    let len = packed.len().min(size_of_val(&bytes));
    bytes.as_flattened_mut()[..len].copy_from_slice(&packed[..len]);
    for (reverse, &bytes) in reverse.iter_mut().zip(&bytes) {
        let swapped = !u16::from_be_bytes(bytes);
        let nibbles = swapped >> 4 & 0x0f0f | (swapped & 0x0f0f) << 4;
        *reverse = nibbles >> 2 & 0x3333 | (nibbles & 0x3333) << 2;
    }
    for (row, hashes) in hashes.iter_mut().enumerate() {
        let shift = 2 * row as u32 % 16;
        for at in 0..HASHED {
            let forward =
                u16::from_le_bytes(bytes[at]) >> shift | u16::from_le_bytes(bytes[at + 1]) << 1 << (15 - shift);
            let other = reverse[at] << shift | reverse[at + 1] >> 1 >> (15 - shift);
            hashes[at] = middle_hash((forward & MIDDLE_MASK).min(other >> (16 - 2 * MIDDLE_LENGTH)));
        }
    }
}

/// Finds the least of the eight hashes from each base on: those further down its column, and those further up in the next.
///
/// Each loop takes one minimum of two rows. A loop down a column has a chain of them, which a release build turns into branches
/// before it would vectorise them, and then takes ten times as long.
#[inline(always)]
fn least_of_eight(hashes: &Rows, least: &mut Rows) {
    let mut so_far = [u16::MAX; HASHED];
    for (least, hashes) in least.iter_mut().zip(hashes).rev() {
        lower(&mut so_far, hashes);
        least[..HASHED].copy_from_slice(&so_far);
    }
    so_far = [u16::MAX; HASHED];
    for (least, hashes) in least[1..].iter_mut().zip(hashes) {
        lower(&mut so_far, &hashes[1..]);
        lower(least, &so_far);
    }
}

#[inline(always)]
fn lower(row: &mut [u16], limits: &[u16]) {
    for at in 0..HASHED {
        row[at] = row[at].min(limits[at]);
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
