//! Estimates the sizes and the orientation of the inserts from the pairs that lie within one anchor.
//!
//! The *room* of a read is the distance from its start to the end of the anchor that it points towards. An insert is seen
//! only if it fits into that room, so short anchors show only the short inserts. That is right truncation, and the
//! product-limit estimator of Lynden-Bell (1971) undoes it: each size is compared with the shorter ones only among the reads
//! that have room for it.
//!
//! A mate that is shorter than k has no placement. Its [first bases](SHORT_MATE_SEED) are sought in the room of its read.

use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use thresh_dna::{Spectrum, mix};

use super::{Placement, modes};
use crate::UnitigEnd;

/// The longest insert that is used to extend anchors.
pub const LONGEST_INSERT: usize = 1200;
/// A mate of fewer than k bases, but of at least so many, ends its insert at the first place in its read's room at which
/// the anchor has the reverse complement of that many of its first bases.
pub const SHORT_MATE_SEED: usize = 24;
/// The mate of a read with more room than this may not be in the index.
const MOST_ROOM: i32 = 1600;
/// Rooms are rounded down to multiples of this.
const ROOM_STEP: usize = 16;
/// So many reads show how the mates lie to within a percent or two.
const AMPLE_READS: u64 = 200;
/// With fewer reads than this that face their mate, nothing is known about the inserts.
const LEAST_READS: u64 = 10;
/// The longest sizes count as if at least so many reads had room for them, so that a stray pair in the longest anchor counts little.
const LEAST_WITH_ROOM: u64 = 100;
/// Chimeras and misplaced reads seldom leave a smaller share of the mates than this facing each other.
const USUAL_INWARD_PERCENT: u64 = 97;
/// With a smaller share, the pairs are not used. The first contigs would be too poor to show which pairs are distant.
const LEAST_INWARD_PERCENT: u64 = 50;
/// Errors seldom leave a smaller share of the mates than this to be found. Nor is a distant mate found, if it lies far from the
/// ends of its anchor.
const USUAL_FOUND_PERCENT: u64 = 50;

/// The part of an anchor that lies ahead of a read, as far as an insert can reach.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    /// The end that the read points towards.
    pub end: UnitigEnd,
    /// The bases from the start of the read to that end.
    pub to_end: u16,
}

impl Room {
    /// The room of a read, if the read is measured. A deep anchor is measured by a sample of its places, so that the unit of
    /// a tandem array, whose mates lie in other units, counts no more than other sequence.
    #[inline]
    pub fn of(read: Placement) -> Option<Self> {
        let to_end = -read.from_end as usize;
        let is_sampled = || mix(to_end as u64) & ((1 << read.halvings.min(63)) - 1) == 0;
        (Self::is_near_an_end(read) && (read.halvings == 0 || is_sampled()))
            .then_some(Self { end: read.end, to_end: to_end as u16 })
    }

    /// No other read is measured.
    #[inline(always)]
    pub fn is_near_an_end(read: Placement) -> bool {
        read.from_end > -MOST_ROOM
    }

    /// The longest insert that is seen in it.
    #[inline]
    pub fn longest_insert(self) -> usize {
        self.steps() * ROOM_STEP
    }

    #[inline]
    fn steps(self) -> usize {
        usize::from(self.to_end).min(LONGEST_INSERT) / ROOM_STEP
    }
}

/// Counts some reads by where their mates are.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Mates {
    /// All reads, whether their mate was found or not.
    reads: u64,
    /// Those that face their mate within their room.
    inward: u64,
    /// Those whose mate was found anywhere else.
    elsewhere: u64,
    /// Those of them whose mate is in the same anchor, but not ahead and facing them.
    turned: u64,
}

impl Mates {
    fn plus(self, other: &Self) -> Self {
        Self {
            reads: self.reads + other.reads,
            inward: self.inward + other.inward,
            elsewhere: self.elsewhere + other.elsewhere,
            turned: self.turned + other.turned,
        }
    }
}

/// The pairs that were found in the anchors.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InsertSample {
    /// The reads that face their mate, by the size of the insert.
    sizes: Vec<u64>,
    /// All reads, by their steps of room.
    by_room: Vec<Mates>,
}

/// An [`InsertSample`] whose sizes are known only to a step, and which is small enough to be kept for every lane.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CoarseSample(InsertSample);

/// The entry of a histogram, which grows as it is needed.
#[inline]
fn entry<T: Clone + Default>(histogram: &mut Vec<T>, at: usize) -> &mut T {
    if at >= histogram.len() {
        histogram.resize(at + 1, T::default());
    }
    &mut histogram[at]
}

impl InsertSample {
    /// Adds a pair, given the first placement of each mate that has one.
    #[inline]
    pub fn add(&mut self, [first, second]: [Option<Placement>; 2]) {
        for (read, mate) in [(first, second), (second, first)] {
            let Some(room) = read.and_then(Room::of) else { continue };
            let counts = entry(&mut self.by_room, room.steps());
            counts.reads += 1;
            let Some(mate) = mate else { continue };
            let insert = i32::from(room.to_end) - mate.from_start;
            let faces = mate.end == room.end.opposite() && insert > 0;
            if faces && insert as usize <= room.longest_insert() {
                self.add_insert(room, insert as usize);
            } else {
                counts.elsewhere += 1;
                counts.turned += u64::from(!faces && mate.end.unitig() == room.end.unitig());
            }
        }
    }

    /// Adds the insert of a pair that has been [added](Self::add) without the placement of its mate.
    #[inline]
    pub fn add_insert(&mut self, room: Room, insert: usize) {
        entry(&mut self.by_room, room.steps()).inward += 1;
        *entry(&mut self.sizes, insert) += 1;
    }

    /// Adds the sample of other pairs.
    pub fn merge(&mut self, other: &Self) {
        other.sizes.iter().enumerate().rev().for_each(|(size, reads)| *entry(&mut self.sizes, size) += reads);
        for (steps, more) in other.by_room.iter().enumerate().rev() {
            let counts = entry(&mut self.by_room, steps);
            *counts = counts.plus(more);
        }
    }

    /// Gives up the exact sizes.
    pub fn coarse(&self) -> CoarseSample {
        let sizes = self.sizes.get(1..).unwrap_or_default().chunks(ROOM_STEP).map(|sizes| sizes.iter().sum());
        CoarseSample(Self { sizes: sizes.collect(), by_room: self.by_room.clone() })
    }

    /// The sizes as they would have been seen by so many `times` as many reads with ample room.
    fn untruncated(&self, times: u64) -> Spectrum {
        // From the longest size down, this follows the reads that have room for it and no longer insert.
        let (mut with_room, mut longer, mut weight, mut weighted) = (0, 0, 1_u128 << 48, Vec::new());
        for size in (1..=LONGEST_INSERT).rev() {
            if size.is_multiple_of(ROOM_STEP) {
                let before = u128::from(u64::max(with_room, LEAST_WITH_ROOM.saturating_sub(longer)));
                with_room += self.by_room.get(size / ROOM_STEP).map_or(0, |it| it.inward);
                weight = (weight * before / u128::from(with_room).max(before).max(1)).max(1);
            }
            let reads = self.sizes.get(size).copied().unwrap_or(0);
            weighted.extend((reads > 0).then_some((size as u64, u128::from(reads) * weight)));
            (with_room, longer) = (with_room - reads, longer + reads);
        }
        let (reads, all) =
            (u128::from(times * self.sizes.iter().sum::<u64>()), weighted.iter().map(|it| it.1).sum::<u128>());
        let mut sizes = Spectrum::default();
        weighted.into_iter().for_each(|(size, part)| sizes.add(size, ((part * reads + all / 2) / all.max(1)) as u64));
        sizes
    }

    /// The reads that have room for an insert of this size.
    fn with_room_for(&self, size: usize) -> Mates {
        self.by_room.iter().skip(size.min(LONGEST_INSERT).div_ceil(ROOM_STEP)).fold(Mates::default(), Mates::plus)
    }

    /// Describes the inserts, or says why the reads cannot be used as pairs.
    pub fn inserts(&self) -> Result<Inserts, Unusable> {
        let all = self.with_room_for(0);
        // This only spares thousands of tiny lanes the work below.
        if all.inward + all.elsewhere < AMPLE_READS && all.inward + all.turned < LEAST_READS {
            return Err(Unusable::TooFew);
        }
        let sizes = self.untruncated(1);
        let ranges = modes::ranges(&sizes);
        let longest = *ranges.last().expect("there is a range").end();
        let Mates { reads, inward, elsewhere, .. } = self.with_room_for(longest as usize);
        let found_percent = (100 * (inward + elsewhere)).checked_div(reads).unwrap_or(100);
        let (inward, found) = match inward + elsewhere {
            found @ AMPLE_READS.. => (inward, found),
            _ => (all.inward, all.inward + all.turned),
        };
        if found < LEAST_READS {
            return Err(Unusable::TooFew);
        }
        let inward_percent = 100 * inward / found;
        if inward_percent < LEAST_INWARD_PERCENT {
            return Err(Unusable::NotInward { inward_percent });
        }
        // Where most sizes were seen once or never, rounding to whole reads would undo their weights.
        let fine = Vec::from_iter(self.untruncated(1000).rows());
        let quartiles = [250, 500, 750].map(|permille| modes::quantile(&fine, permille));
        Ok(Inserts { ranges, longest, inward_percent, found_percent, sizes, quartiles })
    }
}

impl CoarseSample {
    /// Adds the sample of other pairs.
    pub fn merge(&mut self, other: &Self) {
        self.0.merge(&other.0);
    }

    /// See [`InsertSample::add_insert`].
    pub fn add_insert(&mut self, room: Room, insert: usize) {
        self.0.add_insert(room, (insert - 1) / ROOM_STEP);
    }

    /// Describes the inserts, as if those of each step were spread evenly over it.
    pub fn inserts(&self) -> Result<Inserts, Unusable> {
        const STEP: u64 = ROOM_STEP as u64;
        let spread = |&reads: &u64| {
            (0..STEP).map(move |at| (reads * (at + 1) + STEP / 2) / STEP - (reads * at + STEP / 2) / STEP)
        };
        let sizes = std::iter::once(0).chain(self.0.sizes.iter().flat_map(spread)).collect();
        InsertSample { sizes, by_room: self.0.by_room.clone() }.inserts()
    }
}

/// Short inserts whose mates face each other. Their sizes may have any number of modes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inserts {
    /// The inserts that a mate is placed with: a range for each library, ascending.
    pub ranges: Vec<RangeInclusive<i32>>,
    /// The greatest of those. No extension is longer than this.
    pub longest: i32,
    /// The share of the sample in which the mates face each other at a plausible distance.
    pub inward_percent: u64,
    /// The share of the reads whose mate was found at all, in percent.
    pub found_percent: u64,
    /// The number of sampled reads for each size of insert. Inserts shorter than k are not seen.
    pub sizes: Spectrum,
    /// The lower quartile, the median and the upper quartile.
    pub quartiles: [u64; 3],
}

impl Inserts {
    /// Whether a mate may be placed with this insert.
    #[inline]
    pub fn allows(&self, insert: i32) -> bool {
        self.ranges.iter().any(|range| range.contains(&insert))
    }

    /// Whether so many mates lie elsewhere, or were not found, that it is worth looking for [distant](super::distant) pairs.
    pub fn may_have_distant_pairs(&self) -> bool {
        self.inward_percent < USUAL_INWARD_PERCENT || self.found_percent < USUAL_FOUND_PERCENT
    }
}

/// Why pairs are assembled as single reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unusable {
    /// Too few pairs lie within one unitig.
    TooFew,
    /// Most mates do not face each other at a short distance.
    NotInward {
        /// The share of those that do.
        inward_percent: u64,
    },
}

impl fmt::Display for Unusable {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "the pairs were assembled as single reads, because ")?;
        match self {
            Self::TooFew => write!(out, "too few of them lie within one unitig to measure their inserts"),
            Self::NotInward { inward_percent } => write!(
                out,
                "only {inward_percent}% of them face each other within {LONGEST_INSERT} bases; check that the files \
                 are mates, and give Hi-C with --hic R1,R2 and mate pairs with --mate-pairs R1,R2"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_median_of_a_few_hundred_reads_is_not_too_low_on_average() {
        let median = |seed| {
            let (mut rng, mut sample) = (fastrand::Rng::with_seed(seed), InsertSample::default());
            for _ in 0..400 {
                let room = Room { end: UnitigEnd::both(0)[0], to_end: rng.u16(..MOST_ROOM as u16) };
                let insert = rng.usize(300..=800);
                if insert <= room.longest_insert() {
                    sample.add_insert(room, insert);
                }
            }
            sample.inserts().unwrap().quartiles[1]
        };
        let mean = (0..100).map(median).sum::<u64>() / 100;
        assert!((545..=555).contains(&mean), "{mean}");
    }
}
