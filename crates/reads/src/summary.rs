//! Totals over reads, from which the number of k-mers follows for every k.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_rules::roles::Totals;

/// Runs of ACGT up to this length are counted for each length. A longer run holds a k-mer for every allowed k, so the
/// number and the total length of such runs are enough.
const EXACT: usize = 512;

/// How many reads and letters some batches hold, and how long their stretches of ACGT are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Records, empty ones included.
    pub reads: u64,
    /// Pairs among those reads. Each counts as two reads.
    pub pairs: u64,
    /// Letters, those other than ACGT included.
    pub bases: u64,
    short: BTreeMap<u16, u64>,
    long_count: u64,
    long_bases: u64,
}

impl Summary {
    /// Adds another's totals.
    pub fn merge(&mut self, other: &Self) {
        self.reads += other.reads;
        self.pairs += other.pairs;
        self.bases += other.bases;
        self.long_count += other.long_count;
        self.long_bases += other.long_bases;
        for (&length, &count) in &other.short {
            *self.short.entry(length).or_default() += count;
        }
    }

    /// Takes away the totals of some of the same reads.
    pub fn subtract(&mut self, part: &Self) {
        self.reads -= part.reads;
        self.pairs -= part.pairs;
        self.bases -= part.bases;
        self.long_count -= part.long_count;
        self.long_bases -= part.long_bases;
        self.short.retain(|length, count| {
            *count -= part.short.get(length).unwrap_or(&0);
            *count > 0
        });
    }

    /// The number of the runs of ACGT that are longer than 512, and their bases.
    pub fn long_stretches(&self) -> (u64, u64) {
        (self.long_count, self.long_bases)
    }

    /// The figures by which a lane gets its role.
    pub fn totals(&self) -> Totals {
        let Self { reads, pairs, bases, long_count: long_runs, long_bases: long_run_bases, .. } = *self;
        let longest_short_run = self.short.keys().next_back().map_or(0, |&length| length.into());
        Totals { reads, pairs, bases, long_runs, long_run_bases, longest_short_run }
    }

    /// Each length of the other runs, with their number.
    pub fn short_stretches(&self) -> impl Iterator<Item = (u64, u64)> {
        self.short.iter().map(|(&length, &count)| (length.into(), count))
    }

    /// The exact number of k-mer occurrences, for k from 1 to 512.
    pub fn kmers(&self, k: usize) -> u64 {
        assert!((1..=EXACT).contains(&k), "k-mers of length {k} cannot be counted from a summary");
        let overlap = k as u64 - 1;
        let short = self.short.iter().map(|(&length, count)| u64::from(length).saturating_sub(overlap) * count);
        short.sum::<u64>() + self.long_bases - self.long_count * overlap
    }
}

/// Builds a summary. It counts in an array, so that adding a run of ACGT costs one increment.
pub(crate) struct SummaryBuilder {
    short: [u32; EXACT + 1],
    summary: Summary,
}

impl SummaryBuilder {
    pub fn new(reads: u64, pairs: u64, bases: u64) -> Self {
        Self { short: [0; EXACT + 1], summary: Summary { reads, pairs, bases, ..Summary::default() } }
    }

    #[inline]
    pub fn add_stretches(&mut self, length: u32, stretches: u32) {
        if let Some(count) = self.short.get_mut(length as usize) {
            *count += stretches;
        } else {
            self.summary.long_count += u64::from(stretches);
            self.summary.long_bases += u64::from(stretches) * u64::from(length);
        }
    }

    pub fn finish(self) -> Summary {
        let seen = (0..).zip(self.short).filter(|&(_, count)| count > 0);
        Summary { short: seen.map(|(length, count)| (length, u64::from(count))).collect(), ..self.summary }
    }
}
