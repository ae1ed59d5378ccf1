//! Recognises single reads that are both mates of a pair glued together, as `fastq-dump` writes them without `--split-3`.
//!
//! A k-mer of a true read turns up in other reads too, at other positions. One that spans the *joint* between two mates does
//! not. So if the k-mers at some position of the reads of one length are hardly ever seen elsewhere, and those on both sides of it
//! are, there is a joint. The k-mers are sampled by their content, so the verdict depends only on the multiset of reads.
//!
//! Such reads are refused rather than split, because a batch has not kept the low-quality tail of the first mate.

use std::collections::BTreeMap;
use std::ops::{Add, Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::batch::Batch;
use crate::read::PackedRead;

const K: usize = 28;
/// Only the k-mers that begin with these bases, TCAG, are sampled. They are found a word at a time.
const MOTIF: [u64; 4] = [3, 1, 0, 2];
/// The k-mers that the sample has, about, if there are so many.
const SAMPLE_KMERS: u64 = 1 << 17;
/// Two mates are so long together.
const LENGTHS: RangeInclusive<usize> = 64..=1023;
/// The number of consecutive positions that are judged together. At a joint, their k-mers reach 8 bases or more into each mate.
const WINDOW: usize = K - 2 * 8 + 1;
/// A joint needs this many positions of k-mers on each side of the window.
const LEAST_FLANK: usize = 10;
/// At a joint, k-mers are seen elsewhere this many times less often than on both sides. Two failed cycles give only 16.
const CONTRAST: f64 = 25.0;
/// At the rate of the poorer side, the window would have at least this many k-mers that are seen elsewhere.
const LEAST_EXPECTED: f64 = 50.0;
/// The reads of one length are judged if they have one base in so many of the whole input.
const BASES_PER_JUDGED: u64 = 20;

/// Reads that have a joint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "the reads of {length} bases seem to be two mates glued together: the sequence breaks off near base {joint} in nearly all. \
     Dump an SRA run again with `fasterq-dump --split-3`, or split the reads there; --no-trim takes them as they are"
)]
pub struct Glued {
    /// The length of those reads.
    pub length: usize,
    /// The length of the first mate, roughly.
    pub joint: usize,
}

/// A sample of the k-mers of single reads, with their places.
#[derive(Default, Serialize, Deserialize)]
pub struct JointSample {
    /// How often a k-mer was seen, by its hash, its position and the length of its read.
    counts: BTreeMap<(u64, u16, u16), u64>,
    /// The bases in the reads of each length.
    bases: BTreeMap<u16, u64>,
}

/// The sampled k-mers at some positions. A k-mer counts once for each position, so that duplicates and amplicons weigh little.
#[derive(Clone, Copy, Default)]
struct Tally {
    kmers: u64,
    seen_elsewhere: u64,
    /// Those that were seen only once at all, and the occurrences of all.
    singletons: u64,
    occurrences: u64,
}

impl JointSample {
    /// Adds a batch as it was read. `all_bases` are those of the whole input.
    pub fn add(&mut self, batch: &Batch, all_bases: u64) {
        if batch.is_paired() {
            return;
        }
        let one_in = (all_bases >> (2 * MOTIF.len())).div_ceil(SAMPLE_KMERS).max(1);
        let (greatest_hash, mut reads_of_length) = (u64::MAX / one_in, [0; *LENGTHS.end() + 1]);
        for read in batch.packed_reads().filter(|read| LENGTHS.contains(&read.len())) {
            reads_of_length[read.len()] += 1;
            for_each_motif(&read, |at| {
                let hash = xxh3_64(&(read.word(at) << (64 - 2 * K)).to_le_bytes());
                if hash <= greatest_hash && read.unknown().all(|run| run.end <= at || at + K <= run.start) {
                    *self.counts.entry((hash, at as u16, read.len() as u16)).or_default() += 1;
                }
            });
        }
        for (length, reads) in (0..).zip(reads_of_length).filter(|&(_, reads)| reads > 0) {
            *self.bases.entry(length).or_default() += u64::from(length) * reads;
        }
    }

    /// Adds the sample of other batches.
    pub fn merge(mut self, other: Self) -> Self {
        other.counts.into_iter().for_each(|(key, count)| *self.counts.entry(key).or_default() += count);
        other.bases.into_iter().for_each(|(length, bases)| *self.bases.entry(length).or_default() += bases);
        self
    }

    /// Gives the shortest reads that have a joint, once all batches have been added.
    pub fn glued(&self, all_bases: u64) -> Option<Glued> {
        let judged = self.bases.iter().filter(|&(_, bases)| bases * BASES_PER_JUDGED >= all_bases);
        let mut tallies: BTreeMap<_, _> =
            judged.map(|(&length, _)| (length, vec![Tally::default(); usize::from(length) - K + 1])).collect();
        for places in Vec::from_iter(&self.counts).chunk_by(|a, b| a.0.0 == b.0.0) {
            let seen_elsewhere = u64::from(places[0].0.1 != places[places.len() - 1].0.1);
            for &(&(_, at, length), &occurrences) in places {
                let Some(tally) = tallies.get_mut(&length).map(|it| &mut it[usize::from(at)]) else { continue };
                let singletons = u64::from(places.len() == 1 && occurrences == 1);
                *tally = *tally + Tally { kmers: 1, seen_elsewhere, singletons, occurrences };
            }
        }
        tallies.into_iter().find_map(|(length, tallies)| Some(Glued { length: length.into(), joint: joint(&tallies)? }))
    }
}

/// Visits the position of each k-mer that begins with [`MOTIF`].
#[inline]
fn for_each_motif(read: &PackedRead, mut visit: impl FnMut(usize)) {
    const EVERY_BASE: u64 = 0x5555_5555_5555_5555;
    const STRIDE: usize = 32 - MOTIF.len() + 1;
    let positions = read.len() - K + 1;
    for start in (0..positions).step_by(STRIDE) {
        let word = read.unmasked_word(start);
        let differences = (0..).zip(MOTIF).fold(0, |all, (at, base)| all | word >> (2 * at) ^ (base * EVERY_BASE));
        let mut matches = !(differences | differences >> 1) & EVERY_BASE >> (64 - 2 * STRIDE.min(positions - start));
        while matches != 0 {
            visit(start + matches.trailing_zeros() as usize / 2);
            matches &= matches - 1;
        }
    }
}

/// Finds a joint, given the tally of each position.
fn joint(tallies: &[Tally]) -> Option<usize> {
    let sum = |range: Range<usize>| tallies[range].iter().copied().fold(Tally::default(), Tally::add);
    let rate = |tally: Tally| tally.seen_elsewhere as f64 / tally.kmers.max(1) as f64;
    let is_at_joint = |&start: &usize| {
        let window = sum(start..start + WINDOW);
        let expected = rate(sum(0..start)).min(rate(sum(start + WINDOW..tallies.len()))) * window.kmers as f64;
        // In the middle of an amplicon, too, k-mers keep their position. But they come again and again.
        expected >= LEAST_EXPECTED.max(CONTRAST * window.seen_elsewhere as f64)
            && 3 * window.singletons >= window.occurrences
    };
    let mut starts = (LEAST_FLANK..=tallies.len() - WINDOW - LEAST_FLANK).filter(is_at_joint);
    let first = starts.next()?;
    Some((first + starts.next_back().unwrap_or(first) + WINDOW + K) / 2)
}

impl Add for Tally {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            kmers: self.kmers + other.kmers,
            seen_elsewhere: self.seen_elsewhere + other.seen_elsewhere,
            singletons: self.singletons + other.singletons,
            occurrences: self.occurrences + other.occurrences,
        }
    }
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;

    fn letters(random: &mut Rng, count: usize) -> Vec<u8> {
        (0..count).map(|_| b"ACGT"[random.usize(..4)]).collect()
    }

    /// One base in 200 is drawn anew.
    fn read_at(random: &mut Rng, genome: &[u8], at: usize, length: usize) -> Vec<u8> {
        let call = |&base: &u8| if random.u8(..200) == 0 { b"ACGT"[random.usize(..4)] } else { base };
        genome[at..at + length].iter().map(call).collect()
    }

    /// Makes 20x of a genome of 100 kb. Each read has unrelated parts of these lengths.
    fn shotgun(random: &mut Rng, parts: &[usize]) -> Vec<Vec<u8>> {
        let genome = letters(&mut Rng::with_seed(0), 100_000);
        let mut part = |&length: &usize| {
            let at = random.usize(..genome.len() - length);
            read_at(random, &genome, at, length)
        };
        (0..2_000_000 / parts.iter().sum::<usize>()).map(|_| parts.iter().flat_map(&mut part).collect()).collect()
    }

    fn verdict(reads: &[Vec<u8>]) -> Option<Glued> {
        let bases = reads.iter().map(|read| read.len() as u64).sum();
        let verdicts = [reads.len(), 777].map(|batch_reads| {
            let samples = reads.chunks(batch_reads).rev().map(|reads| {
                let mut sample = JointSample::default();
                sample.add(&Batch::from_reads(reads, false), bases);
                sample
            });
            samples.fold(JointSample::default(), JointSample::merge).glued(bases)
        });
        assert_eq!(verdicts[0], verdicts[1]);
        verdicts[0]
    }

    #[test]
    fn mates_of_any_lengths_are_found_glued_also_beside_other_reads_and_with_duplicates() {
        let random = &mut Rng::with_seed(1);
        for parts in [&[150, 150][..], &[36, 36], &[151, 76], &[301, 301], &[100, 8, 100]] {
            let mut reads = shotgun(random, parts);
            reads.extend_from_within(..reads.len() / 4);
            reads.extend(shotgun(random, &[250]));
            let Glued { length, joint } = verdict(&reads).unwrap_or_else(|| panic!("{parts:?}"));
            assert!(
                length == parts.iter().sum::<usize>() && joint.abs_diff(parts[0]) <= 5,
                "{parts:?}: {length}, {joint}"
            );
        }
    }

    #[test]
    fn whole_reads_have_no_joint_despite_failed_cycles_barcodes_and_bad_tails() {
        let random = &mut Rng::with_seed(2);
        for (spoilt, is_unknown) in
            [(0..0, false), (150..151, false), (150..160, true), (0..30, false), (200..300, false)]
        {
            let mut reads = shotgun(random, &[300]);
            for read in &mut reads {
                read.splice(
                    spoilt.clone(),
                    if is_unknown { vec![b'N'; spoilt.len()] } else { letters(random, spoilt.len()) },
                );
            }
            assert_eq!(verdict(&reads), None, "{spoilt:?}");
        }
    }

    #[test]
    fn amplicons_that_overlap_at_their_ends_have_no_joint() {
        let random = &mut Rng::with_seed(3);
        let genome = letters(random, 400_000);
        for (amplicons, depth) in [(1, 10_000), (100, 300), (1900, 10)] {
            let reads =
                Vec::from_iter((0..amplicons * depth).map(|read| read_at(random, &genome, read / depth * 200, 300)));
            assert_eq!(verdict(&reads), None, "{amplicons}");
        }
    }
}
