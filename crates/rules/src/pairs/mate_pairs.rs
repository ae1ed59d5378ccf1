//! The rules by which libraries of mate pairs are placed in the sorted contigs, and measured there.
//!
//! The reads of a mate pair come from the two ends of a fragment of 2 to 20 kb, and usually face away from each other.
//! About a quarter of a library's pairs missed the junction of those ends, and are short and face inwards.
//!
//! These reads are often shorter than k, most of all once their [junction](crate::trim::JUNCTION_HALVES) is cut. So they
//! are looked up by shorter k-mers, called *seeds*, which are chosen as [for other reads](super::is_indexed). Only the
//! seeds that occur once in all contigs are found. A read is [placed](SeedRules::place) by its first seed, or failing
//! that by its last.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Depth, LONGEST_INSERT, PairRules, Position, modes};
use crate::format::Visit;
use crate::{Coverage, UnitigEnd};

/// The [`Position`] of a seed counts in steps of so many bases, so that it reaches further than any insert.
const STEP: usize = 16;
/// A position holds distances up to this.
pub(super) const PERIOD: usize = STEP * (Position::FAR as usize + 1);
/// Distances from here on are not known, and inserts are measured only up to here.
const FARTHEST: u16 = 30_000;
/// No seed is shorter, unless k is.
const SHORTEST_SEED: usize = 25;
/// Mates that start less far apart than this are a short pair.
pub(super) const SHORTEST_INSERT: usize = 1000;
/// A size of insert is measured only if at least one read in so many has room for it in its contig.
const LEAST_ROOM: u64 = 50;
/// With fewer reads of long pairs than this, nothing is known about a library.
const LEAST_READS: u64 = 40;
/// A library in which a smaller share of the pairs are long is not one of mate pairs.
const LEAST_LONG_PERCENT: u64 = 5;

/// Whether pairs that lie far apart in one contig have no one orientation, given how many have their mates on one strand, and
/// how many on opposite strands. Ligation in the nucleus gives as many of each, and a mate pair only the second.
pub(super) fn has_no_orientation([one_strand, opposite]: [u64; 2]) -> bool {
    4 * one_strand > opposite
}

/// How mate pairs are placed in the contigs of one graph.
#[derive(Clone, Copy)]
pub struct SeedRules {
    rules: PairRules,
    /// The length of a seed.
    pub len: usize,
    /// Whether the rules are [for ordinary pairs](Self::for_ordinary_pairs).
    are_ordinary: bool,
}

/// Where a read starts in a contig. A distance is `u16::MAX` if it is too long to be known.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReadStart {
    /// The end of the contig that the read points towards.
    pub end: UnitigEnd,
    /// The bases to that end, and to the other.
    pub distances: [u16; 2],
    /// The depth of the contig.
    pub depth: Depth,
}

impl SeedRules {
    /// Chooses the seeds, given the mean length of the trimmed reads of each library.
    pub fn new(rules: &PairRules, read_lens: impl Iterator<Item = u64>) -> Self {
        let shortest = read_lens.filter(|&len| len > 0).min().unwrap_or(0) as usize;
        Self { rules: *rules, len: ((2 * shortest / 3) | 1).max(SHORTEST_SEED).min(rules.k), are_ordinary: false }
    }

    /// The rules by which [distant](super::distant) pairs are sought among the ordinary ones. The seeds are the k-mers of
    /// the unitigs that the contigs visit, since a false extension would make a second copy of the seeds that show it up.
    /// Distances wrap around at 32 kb, instead of being unknown when they are long.
    pub fn for_ordinary_pairs(rules: &PairRules) -> Self {
        Self { rules: *rules, len: rules.k, are_ordinary: true }
    }

    /// Gives a function from the base at which a seed starts in a contig to its position, if it is indexed.
    pub fn positions(
        &self,
        contig: u64,
        len: usize,
        total_count: u64,
        visits: impl Iterator<Item = Visit>,
    ) -> impl Fn(usize) -> Option<Position> {
        let depth = self.rules.depth(Coverage::new((len + 1 - self.rules.k) as u64, total_count));
        let ([_, end], visits) = (UnitigEnd::both(contig), Vec::from_iter(visits.filter(|_| self.are_ordinary)));
        move |at| {
            let mut distances = [at, len - self.len - at];
            if self.are_ordinary {
                let visit = visits[..visits.partition_point(|visit| visit.start <= at)].last();
                visit.filter(|visit| at + self.len <= visit.start + visit.len && !depth.is_deep())?;
                distances = distances.map(|bases| bases % PERIOD);
            }
            let [before, after] = distances.map(|bases| (bases.min(PERIOD - 1) / STEP) as u16);
            Some(Position { end, before, after, depth, has_alleles: false })
        }
    }

    /// Places a read, given what was found for its two seeds, and at which of its bases they start. The first is
    /// preferred, since the last may lie beyond a junction that has no adapter.
    pub fn place(&self, found: [Option<Position>; 2], starts: [usize; 2]) -> Option<ReadStart> {
        let (Position { end, before, after, depth, .. }, at) =
            found.into_iter().zip(starts).find_map(|(it, at)| Some((it?, at)))?;
        let bases = |steps: u16| STEP * usize::from(steps) + STEP / 2;
        let (ahead, behind) = (bases(after) + self.len + at, bases(before));
        let known = |bases: usize| if bases < FARTHEST.into() { bases as u16 } else { u16::MAX };
        let distances = match self.are_ordinary {
            true => [ahead, behind + PERIOD - at].map(|bases| (bases % PERIOD) as u16),
            false => [ahead, behind.saturating_sub(at)].map(known),
        };
        Some(ReadStart { end, distances, depth })
    }
}

/// The number of reads for each distance, in steps.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Histogram(Vec<u64>);

impl Histogram {
    fn add(&mut self, steps: usize, reads: u64) {
        self.0.resize(self.0.len().max(steps + 1), 0);
        self.0[steps] += reads;
    }

    fn merge(&mut self, other: &Self) {
        other.0.iter().enumerate().for_each(|(steps, &reads)| self.add(steps, reads));
    }

    fn at_least(&self, steps: usize) -> u64 {
        self.0.iter().skip(steps).sum()
    }
}

/// The pairs of one library that lie within one contig. Each array has the figure for mates that face inwards, and then
/// that for mates that face outwards.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MateSample {
    /// The placed reads, by the steps of room that their contig has for a mate.
    rooms: [Histogram; 2],
    /// Those whose mate is there, by the steps between the starts of the two.
    inserts: [Histogram; 2],
    /// The reads that face their mate and have room for any ordinary insert, by its size in bases.
    short: Histogram,
    /// The reads whose mate is on the same strand of their contig, once for each side on which their room is known.
    on_one_strand: u64,
}

impl MateSample {
    /// Adds a pair.
    pub fn add(&mut self, [first, second]: [Option<ReadStart>; 2]) {
        for (read, mate) in [(first, second), (second, first)] {
            let Some(read) = read else { continue };
            let is_on_one_strand = mate.is_some_and(|mate| mate.end == read.end);
            let mate = mate.filter(|mate| mate.end == read.end.opposite());
            for side in (0..2).filter(|&side| read.distances[side] < FARTHEST) {
                let steps = |bases: u16| usize::from(bases) / STEP;
                self.rooms[side].add(steps(read.distances[side]), 1);
                self.on_one_strand += u64::from(is_on_one_strand);
                let insert = mate.and_then(|mate| read.distances[side].checked_sub(mate.distances[1 - side]));
                insert.inspect(|&insert| self.inserts[side].add(steps(insert), 1));
                let has_room = side == 0 && usize::from(read.distances[side]) >= LONGEST_INSERT;
                let short = insert.map(usize::from).filter(|&size| has_room && size <= LONGEST_INSERT);
                short.inspect(|&size| self.short.add(size, 1));
            }
        }
    }

    /// Adds the sample of other pairs.
    pub fn merge(&mut self, other: &Self) {
        self.on_one_strand += other.on_one_strand;
        self.short.merge(&other.short);
        for side in 0..2 {
            self.rooms[side].merge(&other.rooms[side]);
            self.inserts[side].merge(&other.inserts[side]);
        }
    }

    /// Each size of insert, with its share of the reads that have room for it, in millionths. Short contigs hold only short
    /// inserts, and this allows for that.
    fn shares(&self, side: usize) -> impl Iterator<Item = (usize, u64)> {
        let all = self.rooms[side].at_least(0);
        self.inserts[side].0.iter().enumerate().filter(|(_, reads)| **reads > 0).filter_map(move |(steps, reads)| {
            let with_room = self.rooms[side].at_least(steps);
            (LEAST_ROOM * with_room >= all).then(|| (STEP * steps + STEP / 2, 1_000_000 * reads / with_room))
        })
    }

    /// See [`NoMatePairs::Short`]. A size is known only to a step, so it is spread over one.
    fn short_inserts(&self) -> ([u64; 3], u64) {
        let near =
            |size: usize| self.short.0.iter().take(size + STEP / 2 + 1).skip(size.saturating_sub(STEP / 2)).sum();
        let sizes = Vec::from_iter((0..LONGEST_INSERT).map(|size| (size as u64, near(size))));
        ([250, 500, 750].map(|permille| modes::quantile(&sizes, permille)), self.short.at_least(0))
    }

    /// Whether the pairs within the contigs are not just short ones, and have no one orientation.
    fn is_hi_c(&self) -> bool {
        let opposite = |steps| self.inserts.iter().map(|side| side.at_least(steps)).sum::<u64>();
        // The mate of a read is on only one of its two sides.
        let one_strand = self.on_one_strand / 2;
        one_strand >= LEAST_READS.max(LEAST_LONG_PERCENT * opposite(0) / 100)
            && has_no_orientation([one_strand, opposite(SHORTEST_INSERT / STEP)])
    }

    /// Describes the library, whose trimmed reads have this mean length, or says why it cannot be used.
    pub fn library(&self, read_len: u64) -> Result<MateLibrary, NoMatePairs> {
        if self.is_hi_c() {
            return Err(NoMatePairs::HiC);
        }
        let sum = |sizes: &[(usize, u64)]| sizes.iter().map(|(_, share)| share).sum::<u64>();
        let long = [0, 1].map(|side| Vec::from_iter(self.shares(side).filter(|&(size, _)| size >= SHORTEST_INSERT)));
        let faces_outwards = sum(&long[1]) >= sum(&long[0]);
        let (side, all) = (usize::from(faces_outwards), (0..2).flat_map(|side| self.shares(side)).map(|it| it.1).sum());
        let long_percent = 100 * sum(&long[side]) / u64::max(all, 1);
        if long_percent < LEAST_LONG_PERCENT && self.inserts.iter().any(|it| it.at_least(0) >= LEAST_READS) {
            return Err(NoMatePairs::Short { measured: self.short_inserts() });
        }
        if self.inserts[side].at_least(SHORTEST_INSERT / STEP) < LEAST_READS || long_percent == 0 {
            return Err(NoMatePairs::TooFew);
        }
        let quantile = |permille: u64| {
            let (wanted, mut passed) = (permille * sum(&long[side]), 0);
            let is_reached = |&&(_, share): &&(usize, u64)| {
                passed += share;
                1000 * passed > wanted
            };
            long[side].iter().find(is_reached).expect("the sample is not empty").0
        };
        // A few chimeras, or pairs that are misplaced in repeats, lie at any distance.
        let [lower, median, upper] = [250, 500, 750].map(quantile);
        let usual = lower.saturating_sub(3 * (upper - lower))..=upper + 3 * (upper - lower);
        let sizes =
            long[side].iter().filter(|(size, _)| usual.contains(size)).map(|&(size, share)| (size as i32, share));
        // The starts of reads that face outwards are their inner ends.
        let outer = if faces_outwards { 2 * read_len } else { 0 };
        let quartiles = [lower, median, upper].map(|size| size as u64 + outer);
        Ok(MateLibrary { quartiles, faces_outwards, long_percent, sizes: sizes.collect(), outer })
    }
}

/// A library of mate pairs, as it was measured.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MateLibrary {
    /// The lower quartile, the median and the upper quartile of the long inserts, between the outer ends of the reads.
    pub quartiles: [u64; 3],
    /// Whether the mates of those face away from each other.
    pub faces_outwards: bool,
    /// The share of the measured pairs that are long and face that way.
    pub long_percent: u64,
    /// Each distance between the starts of two mates, in ascending order, with a number in proportion to its frequency.
    pub(super) sizes: Vec<(i32, u64)>,
    /// The bases by which an insert is longer than that distance.
    outer: u64,
}

impl MateLibrary {
    /// Each size of the long inserts, with a number in proportion to its frequency.
    pub fn outer_sizes(&self) -> impl Iterator<Item = (u64, u64)> {
        self.sizes.iter().map(|&(size, share)| (size as u64 + self.outer, share))
    }
}

/// Why a library that was given as mate pairs makes no join.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoMatePairs {
    /// Too few of its pairs lie within one contig.
    TooFew,
    /// Nearly all of them are short.
    Short {
        /// The lower quartile, the median and the upper quartile of their inserts, and the number of reads that those rest on.
        measured: ([u64; 3], u64),
    },
    /// They lie far apart in all orientations.
    HiC,
}

impl NoMatePairs {
    /// The warning about the library that has this name.
    pub fn warning(self, name: impl fmt::Display) -> String {
        let reason = match self {
            Self::TooFew => {
                "too few of them lie within one contig to measure their inserts; check that they are of this sample"
            }
            Self::Short { .. } => {
                "nearly all of their inserts are short, or the contigs are too short to hold the long ones; if they are \
                 paired-end reads, give them with -1 and -2"
            }
            Self::HiC => {
                "they look like Hi-C pairs, which have no one distance or orientation; give them with --hic R1,R2"
            }
        };
        format!("the mate pairs in {name} make no join, because {reason}")
    }
}
