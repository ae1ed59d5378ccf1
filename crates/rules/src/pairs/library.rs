//! Estimates the sizes and the orientation of the inserts from the pairs that lie within one anchor.
//!
//! All ordinary pairs make one library, whatever their lanes.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Add;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use super::Placement;

/// The longest insert of a library that is used as pairs.
pub const LONGEST_INSERT: usize = 1200;
/// A read that starts further than this from the end of its anchor may not be in the index.
const FARTHEST_START: usize = 1600;
/// With fewer pairs than this in long anchors, those in short anchors are measured instead.
const AMPLE_PAIRS: u64 = 200;
/// With fewer pairs than this in all anchors, nothing is known about the library.
const LEAST_PAIRS: u64 = 10;
/// Chimeras and misplaced reads seldom leave a smaller share of the mates than this facing each other.
const USUAL_INWARD_PERCENT: u64 = 97;
/// The range of inserts that are expected is wider than that of the sample by this much on each side.
const MARGIN: u64 = 20;

/// The pairs that were found in the anchors.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InsertSample {
    /// The reads with room for the longest insert ahead of them in their anchor. These favour no size.
    unbiased: Measured,
    /// The reads whose mate is in the same anchor. Short anchors hold only short inserts, so these favour them.
    same_anchor: Measured,
    /// Those of them whose anchor is longer than any insert.
    same_long_anchor: Measured,
    /// The reads with room for the longest insert ahead of them, whose mate was not found at all.
    without_mate: u64,
}

/// Where the mates are of the reads that have room for the longest insert ahead of them in their anchor.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Orientation {
    /// The number of such reads.
    reads: u64,
    /// Those that face their mate.
    inward: u64,
    /// Those whose mate was found anywhere else.
    elsewhere: u64,
}

impl Add for Orientation {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            reads: self.reads + other.reads,
            inward: self.inward + other.inward,
            elsewhere: self.elsewhere + other.elsewhere,
        }
    }
}

impl Orientation {
    /// A quarter of the pairs of a mate-pair library are short and face inwards. The mates of the others are kilobases
    /// away, mostly where the anchors are not indexed. Errors also keep mates from being found, but put none elsewhere.
    fn is_not_paired_end(self) -> bool {
        self.reads >= AMPLE_PAIRS && 3 * self.inward < self.reads && 40 * self.elsewhere > self.inward
    }
}

/// The lanes that look like mate pairs, given the orientation of each lane by its number. They are only named in a
/// warning, since no result may depend on how the pairs are divided into lanes.
pub fn lanes_of_mate_pairs(lanes: &BTreeMap<usize, Orientation>) -> Vec<usize> {
    lanes.iter().filter(|(_, lane)| lane.is_not_paired_end()).map(|(number, _)| *number).collect()
}

/// The warning about those lanes, if there are any, given their names.
pub fn warning_of_lanes(names: &[String]) -> Option<String> {
    let more = if names.len() > 1 { format!(", and in {} more lanes,", names.len() - 1) } else { String::new() };
    Some(format!(
        "the pairs in {}{more} look like mate pairs, since few of them face each other within {LONGEST_INSERT} bases; if \
         they are, give them with --mate-pairs R1,R2, and otherwise check that the files are in step",
        names.first()?
    ))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Measured {
    /// The number of reads for each size of insert, among those that face their mate. The index is the size.
    inward: Vec<u64>,
    /// The number of reads whose mate lies anywhere else.
    other: u64,
}

impl Measured {
    #[inline]
    fn add(&mut self, insert: Option<usize>) {
        let Some(insert) = insert else { return self.other += 1 };
        self.inward.resize(LONGEST_INSERT + 1, 0);
        self.inward[insert] += 1;
    }

    fn merge(&mut self, other: Self) {
        self.inward.resize(self.inward.len().max(other.inward.len()), 0);
        self.inward.iter_mut().zip(other.inward).for_each(|(own, more)| *own += more);
        self.other += other.other;
    }

    fn reads(&self) -> u64 {
        self.inward.iter().sum::<u64>() + self.other
    }

    fn is_usually_inward(&self) -> bool {
        100 * (self.reads() - self.other) >= USUAL_INWARD_PERCENT * self.reads()
    }
}

impl InsertSample {
    /// Adds a pair, given the first placement of each mate that has one.
    #[inline]
    pub fn add(&mut self, placements: [Option<Placement>; 2]) {
        let [Some(first), Some(second)] = placements else {
            let has_room = |read: Placement| (LONGEST_INSERT..FARTHEST_START).contains(&(-read.from_end as usize));
            return self.without_mate += u64::from(placements[0].or(placements[1]).is_some_and(has_room));
        };
        for (read, mate) in [(first, second), (second, first)] {
            // Both distances are from the end that the read points towards.
            let (to_start, to_mate) = (-read.from_end, mate.from_start);
            let insert =
                usize::try_from(to_start - to_mate).ok().filter(|insert| (1..=LONGEST_INSERT).contains(insert));
            let insert = insert.filter(|_| mate.end == read.end.opposite());
            match to_start as usize {
                ..LONGEST_INSERT if mate.end.unitig() == read.end.unitig() => {
                    self.same_anchor.add(insert);
                    if read.from_start + to_start > LONGEST_INSERT as i32 {
                        self.same_long_anchor.add(insert);
                    }
                }
                LONGEST_INSERT..FARTHEST_START => self.unbiased.add(insert),
                _ => (),
            }
        }
    }

    /// Adding a pair changes nothing unless this holds. Each placement is given after whether the read has one.
    #[inline(always)]
    pub fn may_count([(has_first, first), (has_second, second)]: [(bool, Placement); 2]) -> bool {
        let has_room = |read: Placement| (LONGEST_INSERT..FARTHEST_START).contains(&(-read.from_end as usize));
        let is_in_one_anchor = has_first & has_second & (first.end.unitig() == second.end.unitig());
        is_in_one_anchor | has_first & has_room(first) | has_second & has_room(second)
    }

    /// Adds the sample of other pairs.
    pub fn merge(mut self, other: Self) -> Self {
        self.unbiased.merge(other.unbiased);
        self.same_anchor.merge(other.same_anchor);
        self.same_long_anchor.merge(other.same_long_anchor);
        self.without_mate += other.without_mate;
        self
    }

    /// Where the mates lie, whatever the sizes of the inserts.
    pub fn orientation(&self) -> Orientation {
        let (found, elsewhere) = (self.unbiased.reads(), self.unbiased.other);
        Orientation { reads: found + self.without_mate, inward: found - elsewhere, elsewhere }
    }

    /// The reads that describe the library. A short anchor may be the unit of a tandem array. The mates that lie in two units
    /// then seem to face away from each other, and may outnumber all others.
    fn best_measured(&self) -> &Measured {
        let (all, long) = (&self.same_anchor, &self.same_long_anchor);
        if self.unbiased.reads() >= AMPLE_PAIRS {
            &self.unbiased
        } else if long.reads() >= AMPLE_PAIRS && long.is_usually_inward() && !all.is_usually_inward() {
            long
        } else {
            all
        }
    }

    /// Describes the library, or says why its reads cannot be used as pairs.
    pub fn library(&self) -> Result<Library, Unusable> {
        let measured = self.best_measured();
        let (reads, inward) = (measured.reads(), measured.reads() - measured.other);
        if reads < LEAST_PAIRS {
            return Err(Unusable::TooFew);
        }
        let all = self.orientation();
        if all.is_not_paired_end() {
            return Err(Unusable::NotInward { inward_percent: 100 * all.inward / all.reads });
        }
        if 2 * inward < reads {
            return Err(Unusable::NotInward { inward_percent: 100 * inward / reads });
        }
        let mut sizes = Spectrum::default();
        (0..).zip(&measured.inward).for_each(|(size, &reads)| sizes.add(size, reads));
        let quantile = |permille: u64| {
            let mut passed = 0;
            let mut reached = sizes.rows().skip_while(|&(_, reads)| {
                passed += reads;
                1000 * passed <= permille * inward
            });
            reached.next().expect("the sample is not empty").0
        };
        Ok(Library {
            shortest: quantile(30).saturating_sub(MARGIN) as i32,
            median: quantile(500) as i32,
            longest: (quantile(995) + MARGIN) as i32,
            inward_percent: 100 * inward / reads,
            sizes,
        })
    }
}

/// A library of short inserts whose mates face each other. Its sizes may have any number of modes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Library {
    /// The least insert that a mate is placed with.
    pub shortest: i32,
    /// The median insert.
    pub median: i32,
    /// The greatest insert that a mate is placed with. No extension is longer than this.
    pub longest: i32,
    /// The share of the sample in which the mates face each other at a plausible distance.
    pub inward_percent: u64,
    /// The number of sampled reads for each size of insert. Inserts shorter than k are not seen.
    pub sizes: Spectrum,
}

impl Library {
    /// Whether so many mates lie elsewhere that it is worth looking for [mate pairs among them](super::distant).
    pub fn may_hold_mate_pairs(&self) -> bool {
        self.inward_percent < USUAL_INWARD_PERCENT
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
                 are mates and not of a Hi-C library, and give mate pairs with --mate-pairs R1,R2"
            ),
        }
    }
}
