//! The spectrum and the other totals of counting. They can be added up over shards and nodes in any order.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use thresh_dna::{Kmer, Solid, Spectrum};

const HOTTEST: usize = 10;
/// Counts below this are tallied in an array.
const COMMON: usize = 256;

/// The totals of some shards. A k-mer that two partitions see is counted only by the one that owns it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The spectrum of the k-mers in the reads.
    pub spectrum: Spectrum,
    /// The number of k-mers that are solid or carried.
    pub solid: u64,
    /// The wrapping sum of the digests of the k-mers that are solid or carried.
    pub solid_checksum: u64,
    /// The number of super-k-mers and k-mers that were put into hash tables, as a measure of work. Unlike the other
    /// fields, it depends on the plan.
    pub inserts: u64,
    /// The ten solid k-mers with the highest counts, highest first.
    pub hottest: Vec<(String, u64)>,
}

impl Tally {
    /// Adds the tally of other shards.
    pub fn merge(&mut self, other: &Tally) {
        self.spectrum.merge(&other.spectrum);
        self.solid += other.solid;
        self.solid_checksum = self.solid_checksum.wrapping_add(other.solid_checksum);
        self.inserts += other.inserts;
        self.hottest.extend_from_slice(&other.hottest);
        // Ties are broken as `Kmer` orders them: by the last base first.
        self.hottest.sort_by(|a, b| b.1.cmp(&a.1).then_with(|| a.0.bytes().rev().cmp(b.0.bytes().rev())));
        self.hottest.truncate(HOTTEST);
    }
}

/// Builds a [`Tally`] from one k-mer at a time.
pub(crate) struct Tallier<const W: usize> {
    tally: Tally,
    common: [u64; COMMON],
    hottest: Vec<(Reverse<u64>, Kmer<W>)>,
    /// The least count that could still be among the ten highest.
    hot_min: u64,
}

impl<const W: usize> Tallier<W> {
    pub fn new() -> Self {
        Self { tally: Tally::default(), common: [0; COMMON], hottest: Vec::new(), hot_min: 1 }
    }

    pub fn add_inserts(&mut self, inserts: usize) {
        self.tally.inserts += inserts as u64;
    }

    /// Adds so many distinct k-mers with this count to the spectrum.
    #[inline(always)]
    pub fn add_counts(&mut self, count: u64, kmers: u64) {
        match self.common.get_mut(count as usize) {
            Some(common) => *common += kmers,
            None => self.tally.spectrum.add(count, kmers),
        }
    }

    /// Takes back a k-mer that was added as owned, if it is not.
    #[inline(always)]
    pub fn take_back(&mut self, count: u64, is_disowned: bool) {
        match self.common.get_mut(count as usize) {
            Some(kmers) => *kmers -= u64::from(is_disowned & (count > 0)),
            None if is_disowned => self.tally.spectrum.remove(count),
            None => {}
        }
    }

    #[inline(always)]
    pub fn add_solids(&mut self, solids: &[Solid<W>]) {
        for solid in solids {
            self.add_checksum(solid.owned.into(), solid.kmer.digest() * u64::from(solid.owned));
            if self.may_be_hot(solid.count) && solid.owned {
                self.add_hot(solid.kmer, solid.count);
            }
        }
    }

    /// Adds so many solid k-mers that are owned, with the sum of their digests.
    #[inline(always)]
    pub fn add_checksum(&mut self, kmers: u64, checksum: u64) {
        self.tally.solid += kmers;
        self.tally.solid_checksum = self.tally.solid_checksum.wrapping_add(checksum);
    }

    /// Whether an owned solid k-mer with this count must be given to [`Tallier::add_hot`].
    #[inline(always)]
    pub fn may_be_hot(&self, count: u64) -> bool {
        count >= self.hot_min
    }

    #[cold]
    pub fn add_hot(&mut self, kmer: Kmer<W>, count: u64) {
        let entry = (Reverse(count), kmer);
        self.hottest.insert(self.hottest.partition_point(|hotter| *hotter < entry), entry);
        self.hottest.truncate(HOTTEST);
        self.hot_min = self.hottest.get(HOTTEST - 1).map_or(1, |last| last.0.0);
    }

    pub fn finish(mut self, k: usize) -> Tally {
        (0..).zip(self.common).for_each(|(count, kmers)| self.tally.spectrum.add(count, kmers));
        let spell = |kmer: Kmer<W>| kmer.letters(k).into_iter().map(char::from).collect();
        self.tally.hottest = self.hottest.into_iter().map(|(count, kmer)| (spell(kmer), count.0)).collect();
        self.tally
    }
}
