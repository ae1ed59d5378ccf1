//! Counts the contact ends along each contig, and leaves out those of sequence that is read far too deeply.
//!
//! That is an organelle, a collapsed repeat, or a copy of either in a chromosome, in which the reads of all copies are placed. Its contacts
//! lead anywhere, and may be a fifth of all. It counts as if no read had been placed in it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Position;
use super::outline::Outline;

/// Ends are counted in bins of so many bases.
pub(super) const BIN: u64 = 1 << 10;
/// Their density is that in a window of so many bins.
const WINDOW_BINS: usize = 8;
/// A window is too deep if it has so many times the density that nine tenths of the sequence with any ends stay below. Neither
/// organelles nor a genome that is mostly repeats move that much.
const DEEP_RATIO: u64 = 3;
/// Fewer ends than this may be so dense by chance.
const LEAST_DEEP_ENDS: u64 = 30;

/// The bases in the windows of some contigs, by the density of those.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Densities(BTreeMap<u64, u64>);

impl Densities {
    /// Adds up those of two sets of contigs.
    pub fn merge(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(density, bases)| *self.0.entry(density).or_default() += bases);
        self
    }

    /// The greatest that is not too deep, if these are of all contigs.
    pub fn limit(&self) -> u64 {
        let mut left = self.0.values().sum::<u64>() / 10;
        let high = self.0.iter().rfind(|(_, bases)| left.checked_sub(**bases).map(|it| left = it).is_none());
        DEEP_RATIO * high.map_or(0, |it| *it.0)
    }
}

/// The ends in each bin of one contig.
#[derive(Serialize, Deserialize)]
pub struct Counts {
    /// That contig.
    pub outline: Outline,
    bins: Vec<u64>,
}

struct Window {
    bins: Range<usize>,
    bases: u64,
    ends: u64,
}

impl Window {
    /// The ends that a whole one would have, to four bits.
    fn density(&self) -> u64 {
        let ends = self.ends * WINDOW_BINS as u64 * BIN / self.bases;
        let dropped = (ends | 8).ilog2() - 3;
        ends >> dropped << dropped
    }
}

impl Counts {
    /// It has no end yet.
    pub fn new(outline: Outline) -> Self {
        Self { bins: vec![0; (outline.bases.end - outline.bases.start).div_ceil(BIN) as usize], outline }
    }

    /// Counts an end.
    #[inline]
    pub fn add(&mut self, position: Position) {
        self.bins[((position - self.outline.bases.start) / BIN) as usize] += 1;
    }

    /// Those that have any ends. The last reaches back into the one before.
    fn windows(&self) -> impl Iterator<Item = Window> {
        let windows = (0..self.bins.len()).step_by(WINDOW_BINS).map(|first| {
            let end = self.bins.len().min(first + WINDOW_BINS);
            let bins = end.saturating_sub(WINDOW_BINS)..end;
            let bases =
                (self.outline.bases.end - self.outline.bases.start).min(end as u64 * BIN) - bins.start as u64 * BIN;
            Window { ends: self.bins[bins.clone()].iter().sum(), bins, bases }
        });
        windows.filter(|it| it.ends > 0)
    }

    /// Adds its windows to some others, once all ends have been counted.
    pub fn add_to(&self, densities: &mut Densities) {
        self.windows().for_each(|it| *densities.0.entry(it.density()).or_default() += it.bases);
    }

    /// Leaves out the windows whose density is above the limit. If those are most, it leaves out the whole contig.
    pub fn profile(mut self, limit: u64) -> Profile {
        let deep = Vec::from_iter(self.windows().filter(|it| it.ends > LEAST_DEEP_ENDS && it.density() > limit));
        if 2 * deep.len() > self.windows().count() {
            self.bins.fill(0);
        }
        deep.into_iter().for_each(|it| self.bins[it.bins].fill(0));
        self.bins.push(0);
        self.bins.iter_mut().fold(0, |before, bin| before + std::mem::replace(bin, before));
        Profile { outline: self.outline, before: self.bins }
    }
}

/// How the ends that count are spread along one contig.
#[derive(Serialize, Deserialize)]
pub struct Profile {
    /// That contig.
    pub outline: Outline,
    /// The ends before each bin, and then all.
    before: Vec<u64>,
}

impl Profile {
    pub(super) fn bins(&self) -> usize {
        self.before.len() - 1
    }

    /// The number of its ends.
    pub fn ends(&self) -> u64 {
        self.before[self.bins()]
    }

    /// Those in some bins, which may reach beyond the contig.
    #[inline]
    pub(super) fn ends_in(&self, bins: Range<usize>) -> u64 {
        self.before[bins.end.min(self.bins())] - self.before[bins.start.min(self.bins())]
    }

    /// The bin of an end, unless that has been left out.
    #[inline]
    pub(super) fn counted_bin(&self, position: Position) -> Option<usize> {
        Some(((position - self.outline.bases.start) / BIN) as usize).filter(|&bin| self.ends_in(bin..bin + 1) > 0)
    }

    /// How many of its ends lie before a position, if they are spread evenly within each bin.
    #[inline]
    pub(super) fn stretch(&self, position: Position) -> u64 {
        let Range { start, end } = self.outline.bases;
        let (bin, within) = (((position - start) / BIN) as usize, (position - start) % BIN);
        self.before[bin] + self.ends_in(bin..bin + 1) * within / (end - (position - within)).clamp(1, BIN)
    }

    /// The same for an end, unless that has been left out.
    #[inline]
    pub fn stretch_end(&self, position: Position) -> Option<u64> {
        self.counted_bin(position).map(|_| self.stretch(position))
    }
}
