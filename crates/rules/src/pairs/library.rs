//! Estimates the sizes and the orientation of the inserts from the pairs that lie within one anchor.

use std::fmt;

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
/// The range of inserts that are expected is wider than that of the sample by this much on each side.
const MARGIN: u64 = 20;

/// The pairs whose mates were both found in the anchors.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InsertSample {
    /// The reads with room for the longest insert ahead of them in their anchor. These favour no size.
    unbiased: Measured,
    /// The reads whose mate is in the same anchor. Short anchors hold only short inserts, so these favour them.
    same_anchor: Measured,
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
}

impl InsertSample {
    /// Adds a pair, given the first placement of each mate.
    #[inline]
    pub fn add(&mut self, [first, second]: [Placement; 2]) {
        for (read, mate) in [(first, second), (second, first)] {
            // Both distances are from the end that the read points towards.
            let (to_start, to_mate) = (-read.from_end, mate.from_start);
            let insert =
                usize::try_from(to_start - to_mate).ok().filter(|insert| (1..=LONGEST_INSERT).contains(insert));
            let insert = insert.filter(|_| mate.end == read.end.opposite());
            match to_start as usize {
                ..LONGEST_INSERT if mate.end.unitig() == read.end.unitig() => self.same_anchor.add(insert),
                LONGEST_INSERT..FARTHEST_START => self.unbiased.add(insert),
                _ => (),
            }
        }
    }

    /// Adds the sample of other pairs.
    pub fn merge(mut self, other: Self) -> Self {
        self.unbiased.merge(other.unbiased);
        self.same_anchor.merge(other.same_anchor);
        self
    }

    /// Describes the library, or says why its reads cannot be used as pairs.
    pub fn library(&self) -> Result<Library, Unusable> {
        let measured = if self.unbiased.reads() >= AMPLE_PAIRS { &self.unbiased } else { &self.same_anchor };
        let (reads, inward) = (measured.reads(), measured.reads() - measured.other);
        if reads < LEAST_PAIRS {
            return Err(Unusable::TooFew);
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
                 are mates, and of a paired-end library rather than a mate-pair or Hi-C one"
            ),
        }
    }
}
