//! Cuts contigs where too few contacts span them, and measures the pieces in contact ends.
//!
//! Some sequence is far more visible to Hi-C than other, through its restriction sites, its GC content and its repeats. So from here
//! on, each stretch counts as long as the number of contact ends in it. Contacts then depend on distance alone, and the
//! likelihood of an order is a sum over the contacts. Such *stretched* positions run through all pieces, as bases do through all contigs.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::Position;

/// Ends are counted in bins of so many bases.
const BIN: u64 = 1 << 10;
/// A place in a contig is judged by the contacts between its two flanks, each of which has about so many ends.
const FLANK_ENDS: u64 = 2000;
/// It is cut if those are less than this share of the expected ones, and at least so many are expected.
const CUT_RATIO: f64 = 0.12;
const LEAST_EXPECTED: f64 = 12.0;
/// With fewer contacts than this for each megabase, weak joins cannot be told from telomeres.
pub(super) const AMPLE_CONTACTS_PER_MB: u64 = 1500;
/// A piece with this many times its share of the ends is a collapsed repeat or an organelle, and stays unplaced.
const MOST_ENDS_RATIO: u64 = 5;
/// Fewer ends than this may be so dense by chance.
const LEAST_REPEAT_ENDS: u64 = 30;
/// One with less than one part in so many of its share stays unplaced too, unless it has the ends of so many bases. Its few are
/// mostly of misplaced reads, as in a contig without a restriction site.
const LEAST_ENDS_PARTS: u64 = 7;
const AMPLE_BASES: u64 = 1000;

/// The size of the whole problem.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Depth {
    /// The bases in all contigs.
    pub bases: u64,
    /// Twice the number of contacts.
    pub ends: u64,
}

impl Depth {
    /// The ends that so many bases have on average.
    pub fn ends_in(self, bases: u64) -> u64 {
        (u128::from(bases) * u128::from(self.ends) / u128::from(self.bases.max(1))) as u64
    }

    pub(super) fn contacts_per_mb(self) -> u64 {
        self.ends_in(500_000)
    }

    pub(super) fn is_ample(self) -> bool {
        self.contacts_per_mb() >= AMPLE_CONTACTS_PER_MB
    }

    /// The bins on either side of a place whose contacts with each other show whether the contig is right there.
    fn flank_bins(self) -> usize {
        (FLANK_ENDS * self.bases / self.ends.max(1) / BIN).clamp(16, 1 << 12) as usize
    }
}

/// A contig, or a part of one that has been cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// Its positions.
    pub bases: Range<Position>,
    /// Its stretched positions. The first names it, unless it has none.
    pub ends: Range<u64>,
}

impl Piece {
    /// The number of its contact ends.
    pub fn weight(&self) -> u64 {
        self.ends.end - self.ends.start
    }

    /// Whether it takes part in the ordering.
    pub fn is_usable(&self, depth: Depth) -> bool {
        let len = self.bases.end - self.bases.start;
        let least = depth.ends_in(AMPLE_BASES.min(len / LEAST_ENDS_PARTS)).max(3);
        (least..=depth.ends_in(MOST_ENDS_RATIO * len).max(LEAST_REPEAT_ENDS)).contains(&self.weight())
    }
}

/// The contacts between the two flanks of places, and the products of the flanks' ends, summed over those places.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spanning {
    contacts: u128,
    products: u128,
}

impl Spanning {
    /// Adds up those of two sets of places.
    pub fn merge(self, other: Self) -> Self {
        Self { contacts: self.contacts + other.contacts, products: self.products + other.products }
    }
}

/// How the contacts are spread along one contig. It takes 16 bytes for each kilobase.
#[derive(Serialize, Deserialize)]
pub struct Profile {
    contig: Range<Position>,
    flank: usize,
    /// The ends before each bin, and the contacts between the flanks that meet at its start. Until the profile is
    /// [summed](Self::sum), each is the difference from the bin before.
    bins: Vec<(u64, i64)>,
}

impl Profile {
    /// The profile of a contig without contacts.
    pub fn new(contig: Range<Position>, depth: Depth) -> Self {
        let bins = vec![(0, 0); (contig.end - contig.start).div_ceil(BIN) as usize + 1];
        Self { contig, flank: depth.flank_bins(), bins }
    }

    /// The positions of the contig.
    #[inline]
    pub fn contig(&self) -> Range<Position> {
        self.contig.clone()
    }

    fn bin_of(&self, position: Position) -> usize {
        ((position - self.contig.start) / BIN) as usize
    }

    /// Adds the end of a contact that lies `here` in this contig.
    #[inline]
    pub fn add(&mut self, [here, there]: [Position; 2]) {
        let left = self.bin_of(here);
        self.bins[left + 1].0 += 1;
        if (here..self.contig.end).contains(&there) {
            let right = self.bin_of(there);
            let (first, last) = (left.max(right.saturating_sub(self.flank)) + 1, right.min(left + self.flank));
            if first <= last {
                self.bins[first].1 += 1;
                self.bins[last + 1].1 -= 1;
            }
        }
    }

    /// Ends the adding, and gives the sums over all places in the contig.
    pub fn sum(&mut self) -> Spanning {
        for bin in 1..self.bins.len() {
            self.bins[bin] = (self.bins[bin - 1].0 + self.bins[bin].0, self.bins[bin - 1].1 + self.bins[bin].1);
        }
        (1..self.bins.len() - 1).map(|bin| self.spanning(bin)).fold(Spanning::default(), Spanning::merge)
    }

    fn spanning(&self, bin: usize) -> Spanning {
        let [first, here, last] = [bin.saturating_sub(self.flank), bin, (bin + self.flank).min(self.bins.len() - 1)]
            .map(|it| self.bins[it].0);
        Spanning { contacts: self.bins[bin].1 as u128, products: u128::from(here - first) * u128::from(last - here) }
    }

    /// The number of ends in the contig.
    pub fn ends(&self) -> u64 {
        self.bins[self.bins.len() - 1].0
    }

    /// How many of those lie before a position that has one, if they are spread evenly within each bin.
    #[inline]
    pub fn stretch(&self, position: Position) -> u64 {
        let (bin, within) = (self.bin_of(position), (position - self.contig.start) % BIN);
        let width = BIN.min(self.contig.end - (position - within));
        self.bins[bin].0 + (self.bins[bin + 1].0 - self.bins[bin].0) * within / width
    }

    /// The pieces of the contig, whose first stretched position is given. `usual` is the sum over all contigs.
    ///
    /// The contig is cut at the weakest place of each stretch that far fewer contacts span than its flanks' ends lead one to expect.
    /// Sequence in which no read can be placed leads one to expect none.
    pub fn pieces(&self, first_end: u64, usual: Spanning) -> Vec<Piece> {
        let rate = usual.contacts as f64 / usual.products.max(1) as f64;
        let mut weak = Vec::from_iter((1..self.bins.len() - 1).filter_map(|bin| {
            let Spanning { contacts, products } = self.spanning(bin);
            let (found, expected) = (contacts as f64, rate * products as f64);
            (expected >= LEAST_EXPECTED && found < CUT_RATIO * expected).then_some(((found + 1.0) / expected, bin))
        }));
        weak.sort_unstable_by(|one, other| one.0.total_cmp(&other.0).then(one.1.cmp(&other.1)));
        let mut cuts = std::collections::BTreeSet::new();
        for (_, bin) in weak {
            if cuts.range(bin.saturating_sub(self.flank / 4)..bin + self.flank / 4).next().is_none() {
                cuts.insert(bin);
            }
        }
        let bounds = Vec::from_iter([0].into_iter().chain(cuts).chain([self.bins.len() - 1]));
        let position = |bin: usize| self.contig.end.min(self.contig.start + bin as u64 * BIN);
        let end = |bin: usize| first_end + self.bins[bin].0;
        let piece = |two: &[usize]| Piece { bases: position(two[0])..position(two[1]), ends: end(two[0])..end(two[1]) };
        bounds.windows(2).map(piece).collect()
    }
}
