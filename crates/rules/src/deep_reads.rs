//! Tells the reads of very deep molecules, such as a plastid, from the others, before any k-mer is counted exactly.
//!
//! One in eight of the 25-mers is a *mark*. The marks of all reads are counted in a small table, in which many share a
//! counter. Sums do not depend on any order, so every team gets the same table. A read is deep if more of its marks have high
//! counters than chance explains. An error spoils only a few of its marks, so the reads with errors are found as well.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use serde::{Deserialize, Serialize};
use thresh_dna::{Stretches, mix};

use crate::thresholds::DEEP_COUNT;

pub(crate) const MARK_LENGTH: usize = 25;
const KMERS_PER_MARK: u64 = 8;
const MOST_COUNTERS: u64 = 1 << 20;
/// A smaller input has one counter for so many k-mers, which keeps the table small beside the reads.
const KMERS_PER_COUNTER: u64 = 128;
/// If more than one counter in so many is high, the marks are of a whole genome or of its repeats. In the largest table, that
/// many stand for half a megabase.
const LEAST_COUNTERS_PER_DEEP_MARK: usize = 16;
/// The errors of molecules that have less than one in so many of the reads are too few to pass for a genome.
pub(crate) const MOST_READS_PER_DEEP_READ: u64 = 4;
/// The greatest chance that another read is taken for a deep one.
const MOST_CHANCE: f64 = 0.02;

/// The counts of the marks of some reads. Several threads may add to it at once.
#[derive(Serialize, Deserialize)]
pub struct MarkCounts(Vec<AtomicU32>);

impl MarkCounts {
    /// An empty table for reads that hold about so many k-mers.
    pub fn new(occurrences: u64) -> Self {
        Self((0..(occurrences / KMERS_PER_COUNTER).clamp(1, MOST_COUNTERS)).map(|_| AtomicU32::new(0)).collect())
    }

    /// Counts the marks of more reads.
    pub fn add(&self, stretches: Stretches) {
        for span in stretches.spans {
            marks(stretches, span, self.0.len()).for_each(|counter| _ = self.0[counter].fetch_add(1, Relaxed));
        }
    }

    /// Adds the counts of other reads.
    pub fn merge(self, other: Self) -> Self {
        self.0.iter().zip(other.0).for_each(|(own, more)| _ = own.fetch_add(more.into_inner(), Relaxed));
        self
    }

    /// The deep reads, if they are many and are of small molecules.
    pub(crate) fn deep_reads(self) -> Option<DeepReads> {
        let counts = || self.0.iter().map(|count| u64::from(count.load(Relaxed)));
        let all: u64 = counts().sum();
        let is_deep = |count: u64| count >= DEEP_COUNT + 2 * all / self.0.len() as u64;
        let (marks, occurrences) =
            counts().filter(|&it| is_deep(it)).fold((0, 0), |(marks, sum), count| (marks + 1, sum + count));
        ((1..=self.0.len() / LEAST_COUNTERS_PER_DEEP_MARK).contains(&marks)
            && MOST_READS_PER_DEEP_READ * occurrences >= all)
            .then(|| DeepReads {
                is_deep: counts().map(is_deep).collect(),
                kmers: marks as u64 * KMERS_PER_MARK,
                depth: occurrences / marks as u64,
                others_permille: 1000 - 1000 * occurrences / all,
            })
    }
}

/// Says which reads are of very deep molecules.
#[derive(Clone)]
pub struct DeepReads {
    /// Whether each counter is high.
    is_deep: Vec<bool>,
    /// About how many k-mers the molecules have.
    pub(crate) kmers: u64,
    /// The mean count of their marks.
    pub(crate) depth: u64,
    /// The share of the occurrences that are of other marks, which includes those with errors.
    pub(crate) others_permille: u64,
}

impl DeepReads {
    /// The spans of those stretches that are of no deep molecule.
    pub fn others(&self, stretches: Stretches) -> Vec<Range<u32>> {
        let share_of_counters = (self.kmers / KMERS_PER_MARK) as f64 / self.is_deep.len() as f64;
        let is_other = |span: &&Range<u32>| {
            let expected = span.len() as f64 / KMERS_PER_MARK as f64 * share_of_counters;
            let deep = marks(stretches, span, self.is_deep.len()).filter(|&counter| self.is_deep[counter]).count();
            // This bounds the chance of so many deep marks.
            (1..=deep).fold(1.0, |chance, nth| chance * expected / nth as f64) > MOST_CHANCE
        };
        stretches.spans.iter().filter(is_other).cloned().collect()
    }
}

/// The counter of each mark in a stretch.
fn marks<'a>(stretches: Stretches<'a>, span: &Range<u32>, counters: usize) -> impl Iterator<Item = usize> + use<'a> {
    let (mut forward, mut reverse) = (0_u64, 0_u64);
    let hashes = span.clone().map(move |at| {
        let base = u64::from(stretches.base(at as usize));
        forward = forward >> 2 | base << (2 * MARK_LENGTH - 2);
        reverse = (reverse << 2 | base ^ 3) & ((1 << (2 * MARK_LENGTH)) - 1);
        mix(forward.min(reverse))
    });
    hashes
        .skip(MARK_LENGTH - 1)
        .filter(|hash| hash % KMERS_PER_MARK == 0)
        .map(move |hash| (hash >> 32) as usize % counters)
}
