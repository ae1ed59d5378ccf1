//! A sample of a batch's reads, by which inputs that share reads are found without reading them again.
//!
//! All is sampled by its content, so two inputs give the same samples of what they have in common.

use std::collections::{BTreeMap, HashSet};

use foldhash::fast::FixedState;
use thresh_dna::Instructions;

use crate::sums::digest_of;
use crate::{Batch, LONGEST_SHORT_READ, PackedRead, ReadSums};

/// A *row* is so many consecutive reads. Not even amplicons have that many distinct ones in the same order by chance.
pub const ROW_READS: usize = 16;
/// A row of sorted reads goes on for so many. Files into which such reads were dealt in turn have their duplicates in the same order, and
/// some of those follow each other by chance.
const SORTED_ROW_READS: usize = 8 * ROW_READS;
/// A read is sampled with a chance of its length over two to this power, so a batch of the usual size gives about 16.
const BASES_BITS: u32 = 18;
/// Shorter reads are sampled as if they had this length.
const LEAST_LENGTH: usize = 128;
/// A batch that has one read with more different mates than this lists only how often it has the read.
const MOST_MATES: usize = 8;

/// What is sampled besides the usual.
#[derive(Default)]
pub struct Sampling {
    /// Every read with a digest below this.
    most_digest: u64,
    /// Every read with one of these digests.
    probes: HashSet<u64, FixedState>,
}

impl Sampling {
    /// The usual sample has at least one read in so many.
    pub const ONE_IN: u64 = (1 << BASES_BITS) / LEAST_LENGTH as u64;

    /// Samples at least about `wanted` of so many `reads`, and an eighth as many rows.
    pub fn dense(wanted: u64, reads: u64, probes: impl IntoIterator<Item = u64>) -> Self {
        Self { most_digest: (u64::MAX / reads.max(1)).saturating_mul(wanted), probes: probes.into_iter().collect() }
    }
}

/// The sums of a batch, and its samples.
pub struct Sketch {
    /// Those of all reads.
    pub sums: ReadSums,
    /// The sampled reads, by ascending digest.
    pub reads: Box<[SampledRead]>,
    /// The digests of the sampled rows whose order is by chance.
    pub rows: Box<[u64]>,
}

/// Some equal reads of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SampledRead {
    /// A digest of their bases.
    pub digest: u64,
    /// It tells apart the *fragments* that begin with this read, which are pairs or single reads. It is 0 unless these are a fair
    /// sample of the short fragments, as second mates and probes are not.
    pub fragment: u16,
    /// Their number, up to 255.
    pub count: u8,
    /// Whether some of them are paired, or in a row whose order is by chance.
    pub is_by_chance: bool,
    /// Whether some of them are followed by an equal read within a row's length, as duplicates are in a sorted file.
    pub is_near_copy: bool,
}

impl Sketch {
    /// Takes a few nanoseconds for each read.
    pub fn of(batch: &Batch, sampling: &Sampling) -> Self {
        let usual = |len: usize| (len.clamp(LEAST_LENGTH, 1 << (BASES_BITS - 1)) as u64) << (u64::BITS - BASES_BITS);
        let (mut digests, mut sampled) = (Vec::with_capacity(batch.read_count() as usize), Vec::new());
        let visit = |(digest, len)| {
            let is_fair = digest <= usual(len).max(sampling.most_digest);
            if is_fair || sampling.probes.contains(&digest) {
                sampled.push((digests.len(), is_fair && len <= LONGEST_SHORT_READ));
            }
            digests.push(digest);
        };
        let sums = Instructions::best().run(
            #[inline(always)]
            || ReadSums::visiting(batch, visit),
        );

        let (is_paired, most_key, mut rows) = (batch.is_paired(), usual(0).max(sampling.most_digest / 8), Vec::new());
        // Another input may have the mates apart.
        for step in 1..=1 + usize::from(is_paired) {
            for (first, span) in digests.windows((ROW_READS - 1) * step + 1).enumerate() {
                if span[0] ^ span[step].rotate_left(21) ^ span[span.len() - 1].rotate_left(42) <= most_key {
                    rows.push((first, step));
                }
            }
        }
        // A single read is judged by the row in which it lies, or by none at the end of the batch.
        let mut around = Vec::from_iter(sampled.iter().filter(|it| it.1 && !is_paired).map(|it| it.0 / ROW_READS));
        around.dedup();
        around.retain(|row| (row + 1) * ROW_READS <= digests.len());
        let asked = rows.iter().copied().chain(around.iter().map(|row| (row * ROW_READS, 1)));
        let by_chance = rows_by_chance(batch, asked.collect());

        let digest_of_row = |row @ &(first, step): &(usize, usize)| {
            let reads = digests.get(first..=first + (by_chance.get(row)? - 1) * step)?;
            Some(reads.iter().step_by(step).fold(0, |row, &read| thresh_dna::mix(row ^ read)))
        };
        let mut rows = Vec::from_iter(rows.iter().filter_map(digest_of_row));
        rows.sort_unstable();
        rows.dedup();
        let describe = |(at, is_fair): (usize, bool)| SampledRead {
            digest: digests[at],
            fragment: match (is_fair, is_paired) {
                (true, false) => 1,
                (true, true) if at % 2 == 0 => (digests[at + 1] as u16).max(2),
                _ => 0,
            },
            count: 1,
            is_by_chance: is_paired || by_chance.contains_key(&(at - at % ROW_READS, 1)),
            is_near_copy: digests[at + 1..].iter().take(ROW_READS).any(|&it| it == digests[at]),
        };
        Self { sums, reads: count_equal(sampled.into_iter().map(describe).collect()), rows: rows.into() }
    }
}

/// The digest of each read, as a sketch has it.
pub fn read_digests(batch: &Batch) -> impl Iterator<Item = u64> {
    batch.packed_reads().map(|read| digest_of(&read))
}

fn count_equal(mut reads: Vec<SampledRead>) -> Box<[SampledRead]> {
    let add = |a: SampledRead, b: SampledRead| SampledRead {
        count: a.count.saturating_add(b.count),
        is_by_chance: a.is_by_chance || b.is_by_chance,
        is_near_copy: a.is_near_copy || b.is_near_copy,
        ..a
    };
    reads.sort_unstable();
    let mut counted = Vec::new();
    for equal in reads.chunk_by_mut(|a, b| a.digest == b.digest) {
        if equal.chunk_by(|a, b| a.fragment == b.fragment).count() > MOST_MATES {
            equal.iter_mut().for_each(|read| read.fragment = 0);
        }
        counted.extend(equal.chunk_by(|a, b| a.fragment == b.fragment).filter_map(|it| it.iter().copied().reduce(add)));
    }
    counted.into()
}

/// Those of some rows [whose order is by chance](is_by_chance), each with the number of its reads. A row is given by its first read and its step.
fn rows_by_chance(batch: &Batch, mut rows: Vec<(usize, usize)>) -> BTreeMap<(usize, usize), usize> {
    rows.sort_unstable();
    rows.dedup();
    let (mut reads, mut position) = (batch.packed_reads(), 0);
    let with_length = |(first, step)| {
        reads.by_ref().take(first - std::mem::replace(&mut position, first)).for_each(drop);
        let row = Vec::from_iter(reads.clone().step_by(step).take(ROW_READS));
        is_by_chance(&row).then(|| ((first, step), if seems_sorted(&row) { SORTED_ROW_READS } else { ROW_READS }))
    };
    rows.into_iter().filter_map(with_length).collect()
}

/// Whether every second read begins with the same two bases, as in a file that is sorted by the sequences of its reads or of one mate.
fn seems_sorted(row: &[PackedRead]) -> bool {
    let start = |read: &PackedRead| read.first_word() & 0xf;
    (0..2).any(|mate| row[mate..].iter().step_by(2).all(|read| start(read) == start(&row[mate])))
}

/// Whether these are short reads of which none begins within another, or like it. Deep lanes that are sorted by position and have no
/// duplicates have a read at each place, and so the same rows. So have the genes or contigs of two haplotypes.
fn is_by_chance(row: &[PackedRead]) -> bool {
    let starts = Vec::from_iter(row.iter().map(PackedRead::first_word));
    let mut may_be_start = [false; 1 << 10];
    starts.iter().for_each(|&start| may_be_start[start as usize % (1 << 10)] = true);
    let is_start = |word: u64| may_be_start[word as usize % (1 << 10)] && starts.contains(&word);
    let holds_start = |read: &PackedRead| (32..read.len()).any(|end| is_start(read.unmasked_word(end - 31)));
    (1..starts.len()).all(|at| !starts[..at].contains(&starts[at]))
        && row.iter().all(|read| read.len() <= LONGEST_SHORT_READ && !holds_start(read))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_samples_depend_on_neither_the_batches_nor_the_pairing() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut read = |_| Vec::from_iter((0..rng.usize(60..160)).map(|_| b"ACGT"[rng.usize(..4)]));
        let reads = Vec::from_iter((0..60_000).map(&mut read));
        let sketch = |batch: Batch| Sketch::of(&batch, &Sampling::default());
        let paired = sketch(Batch::from_pairs(reads.as_chunks().0.iter().map(<[_; 2]>::each_ref), true));
        let mates = [0, 1].map(|mate| sketch(Batch::from_reads(reads.iter().skip(mate).step_by(2), true)));
        let single = sketch(Batch::from_reads(&reads, true));
        let digests = |all: &[&Sketch]| BTreeSet::from_iter(all.iter().flat_map(|it| &it.reads).map(|it| it.digest));
        assert!((15..60).contains(&paired.reads.len()) && (30..120).contains(&paired.rows.len()));
        assert_eq!(digests(&[&paired]), digests(&[&single]));
        assert_eq!(digests(&[&paired]), digests(&mates.each_ref()));
        let rows = BTreeSet::from_iter([&single, &mates[0], &mates[1]].into_iter().flat_map(|it| &it.rows));
        assert_eq!(rows, paired.rows.iter().collect());
        assert!([&single, &mates[0], &mates[1]].iter().all(|it| it.sums.matches(&paired.sums)));
    }
}
