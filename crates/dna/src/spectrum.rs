//! The k-mer spectrum, which says how many distinct k-mers have each count.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

use serde::{Deserialize, Serialize};

/// The exact histogram of k-mer counts. High counts are not capped or merged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spectrum(BTreeMap<u64, u64>);

impl Spectrum {
    /// Records `kmers` more distinct k-mers that were each seen `count` times.
    pub fn add(&mut self, count: u64, kmers: u64) {
        if count > 0 && kmers > 0 {
            *self.0.entry(count).or_default() += kmers;
        }
    }

    /// Takes back one k-mer that was added with this count.
    pub fn remove(&mut self, count: u64) {
        let kmers = self.0.remove(&count).expect("such a k-mer was added");
        self.add(count, kmers - 1);
    }

    /// Adds the spectrum of a disjoint set of k-mers.
    pub fn merge(&mut self, other: &Spectrum) {
        other.rows().for_each(|(count, kmers)| self.add(count, kmers));
    }

    /// Each count that occurs, in ascending order, with the number of distinct k-mers that have it.
    pub fn rows(&self) -> impl Iterator<Item = (u64, u64)> + '_ {
        self.0.iter().map(|(&count, &kmers)| (count, kmers))
    }

    /// The same for a range of counts.
    pub fn rows_in(&self, counts: impl RangeBounds<u64>) -> impl Iterator<Item = (u64, u64)> {
        self.0.range(counts).map(|(&count, &kmers)| (count, kmers))
    }

    /// The number of distinct k-mers seen exactly `count` times.
    pub fn at(&self, count: u64) -> u64 {
        self.0.get(&count).copied().unwrap_or(0)
    }

    /// The number of distinct k-mers seen `count` times or more.
    pub fn at_least(&self, count: u64) -> u64 {
        self.0.range(count..).map(|(_, kmers)| kmers).sum()
    }

    /// The number of occurrences of all k-mers.
    pub fn occurrences(&self) -> u64 {
        self.rows().map(|(count, kmers)| count * kmers).sum()
    }
}
