//! What a library of reads is: what it was given as, what it proves to be, and how long its reads are.
//!
//! No result may depend on how reads are divided into files, so the assembly knows a read only by its own bases and by the
//! option under which it was [given](GivenAs). All ordinary pairs are used with one estimate of their
//! [inserts](crate::pairs::Inserts), which has a range for each library. The lanes are also measured one by one, but only
//! to tell the user what [kind](Kind) of library each holds.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_dna::mix;

use crate::MateLengths;
use crate::pairs::distant::junctions_in;
use crate::pairs::{LONGEST_INSERT, LONGEST_READ, SHORT_MATE_SEED};

/// The *role* of a lane, which is the option under which it was given. It is saved, so a new role comes last.
/// Each lane that is not [ordinary](Self::Ordinary) is a library of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GivenAs {
    /// Single reads, or pairs that extend and join the unitigs.
    #[default]
    Ordinary,
    /// [Mate pairs](crate::pairs::mate_pairs), whose pairs serve only the scaffolds.
    MatePairs,
    /// [Long reads](crate::long_reads), which are not counted, and join the contigs.
    LongReads,
    /// Pairs of Hi-C, which are not counted, and order the contigs into [chromosomes](crate::chromosomes).
    HiC,
}

impl GivenAs {
    /// Whether such reads are trimmed and counted. Those of any other role are seen only by the stages that ask for them.
    pub fn is_counted(self) -> bool {
        matches!(self, Self::Ordinary | Self::MatePairs)
    }
}

impl fmt::Display for GivenAs {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Ordinary => "reads",
            Self::MatePairs => "mate pairs",
            Self::LongReads => "long reads",
            Self::HiC => "Hi-C",
        })
    }
}

/// What a library proves to be when it is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Pairs that face each other across a short insert.
    PairedEnd,
    /// Single reads of many lengths, as those are that were merged from two mates.
    Merged,
    /// Other single reads.
    Single,
    /// Single reads that are longer than any short insert.
    Long,
    /// Pairs that lie kilobases apart, in one orientation.
    MatePairs,
    /// Pairs that lie far apart, in all orientations.
    HiC,
    /// Pairs of which too few could be placed to tell.
    UnmeasuredPairs,
}

/// The two ends of a shorter single read than this are seldom worth a pair, since it spans little more than the greatest k.
const LEAST_WITH_TWO_ENDS: usize = 160;
/// But among merged mates they are, down to this length, since the shorter ones may be most of the reads.
const LEAST_MERGED: usize = 100;
/// No read is used by its ends unless one fragment in so many is such a read. Fewer add little, and the low-quality tails of
/// merged mates cannot be trimmed.
const FRAGMENTS_PER_TWO_ENDED: u64 = 5;
/// An end with about so many k-mers has one that is indexed.
const LEAST_END_KMERS: usize = 8;

/// The lengths of the ends of a read [with two ends](ReadLengths::with_two_ends), of which the longest run of ACGT has `len`
/// bases. They are its halves, if those are long enough to be placed. They must not overlap more than by a seed, or the read
/// would confirm its own errors. So a shorter read is used whole, with a short mate that shows its insert.
pub fn end_lengths(len: usize, k: usize) -> [usize; 2] {
    let ends =
        if len >= 2 * (k + LEAST_END_KMERS) { [len.div_ceil(2), len / 2] } else { [len, SHORT_MATE_SEED.min(len)] };
    ends.map(|end| end.min(LONGEST_READ))
}

/// One in so many pairs is searched for a ligation junction.
const SEARCHED_ONE_IN: u64 = 64;
/// Pairs look like Hi-C if a greater share of their first mates hold such a junction. By chance, one in 400 does.
const LEAST_LIGATED_PERCENT: u64 = 10;
/// Fewer such mates than this may be chance.
const LEAST_LIGATED: u64 = 10;

/// The numbers and the lengths of some reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadLengths {
    /// The number of pairs.
    pub pairs: u64,
    /// The bases of their first mates, and of their second.
    pub mate_bases: [u64; 2],
    /// The lengths of their mates.
    pub mates: MateLengths,
    /// The number of single reads.
    pub singles: u64,
    /// Their bases.
    pub single_bases: u64,
    /// The single reads that have two ends in any case, and those that have if they are merged mates.
    two_ended: [u64; 2],
    /// The greatest length of a single read, and the number of those that have it.
    longest: (u64, u64),
    /// The pairs that were searched for a ligation junction, and those whose first mate has one.
    ligated: [u64; 2],
}

impl ReadLengths {
    /// Adds a pair, given its lengths and the bases of its first mate. `sampled_by` is any word that depends on those alone.
    #[inline]
    pub fn add_pair(&mut self, [first, second]: [usize; 2], sampled_by: u64, bases: impl Iterator<Item = u8>) {
        self.pairs += 1;
        self.mates.add([first, second]);
        self.mate_bases = [self.mate_bases[0] + first as u64, self.mate_bases[1] + second as u64];
        if mix(sampled_by).is_multiple_of(SEARCHED_ONE_IN) {
            self.ligated = [self.ligated[0] + 1, self.ligated[1] + u64::from(junctions_in(bases) != 0)];
        }
    }

    /// Adds a single read.
    #[inline]
    pub fn add_single(&mut self, len: usize) {
        self.singles += 1;
        self.single_bases += len as u64;
        for (reads, least) in self.two_ended.iter_mut().zip([LEAST_WITH_TWO_ENDS, LEAST_MERGED]) {
            *reads += u64::from((least..=LONGEST_INSERT).contains(&len));
        }
        self.add_longest((len as u64, 1));
    }

    /// Adds other reads.
    #[inline]
    pub fn merge(&mut self, other: &Self) {
        self.pairs += other.pairs;
        self.mates.merge(&other.mates);
        self.mate_bases = [0, 1].map(|mate| self.mate_bases[mate] + other.mate_bases[mate]);
        self.ligated = [0, 1].map(|at| self.ligated[at] + other.ligated[at]);
        self.singles += other.singles;
        self.single_bases += other.single_bases;
        self.two_ended = [0, 1].map(|at| self.two_ended[at] + other.two_ended[at]);
        self.add_longest(other.longest);
    }

    #[inline]
    fn add_longest(&mut self, other: (u64, u64)) {
        let longest = self.longest.0.max(other.0);
        let reads = |(len, reads)| if len == longest { reads } else { 0 };
        self.longest = (longest, reads(self.longest) + reads(other));
    }

    /// The number of all reads.
    pub fn reads(&self) -> u64 {
        2 * self.pairs + self.singles
    }

    /// Their bases.
    pub fn bases(&self) -> u64 {
        self.mate_bases[0] + self.mate_bases[1] + self.single_bases
    }

    /// The mean lengths of the first and the second mates, or that of the single reads if there are no pairs.
    pub fn means(&self) -> Vec<u64> {
        let mean = |bases: u64, reads: u64| (bases + reads / 2) / reads.max(1);
        match self.pairs {
            0 => vec![mean(self.single_bases, self.singles)],
            pairs => self.mate_bases.map(|bases| mean(bases, pairs)).to_vec(),
        }
    }

    /// Whether the single reads look like merged mates. A sequencer gives many of its reads the full length.
    fn are_merged(&self) -> bool {
        10 * self.two_ended[0] > self.singles && 10 * self.longest.1 < self.singles
    }

    fn are_long(&self) -> bool {
        self.single_bases > self.singles * LONGEST_INSERT as u64
    }

    /// The number of the single reads whose [two ends](end_lengths) are used as a pair, if these are all ordinary reads.
    fn pairs_of_ends(&self) -> u64 {
        let reads = self.two_ended[usize::from(self.are_merged())];
        if FRAGMENTS_PER_TWO_ENDED * reads >= self.pairs + self.singles && !self.are_long() { reads } else { 0 }
    }

    /// The lengths of those reads.
    pub fn with_two_ends(&self) -> Range<usize> {
        let least = if self.are_merged() { LEAST_MERGED } else { LEAST_WITH_TWO_ENDS };
        least..if self.pairs_of_ends() > 0 { LONGEST_INSERT + 1 } else { least }
    }

    /// The number of those and of the pairs.
    pub fn pairs_to_use(&self) -> u64 {
        self.pairs + self.pairs_of_ends()
    }

    /// Whether many of the pairs hold a [ligation junction](crate::pairs::distant::LIGATION_JUNCTIONS).
    pub fn looks_ligated(&self) -> bool {
        self.ligated[1] >= LEAST_LIGATED.max(LEAST_LIGATED_PERCENT * self.ligated[0] / 100)
    }

    /// The kind of the reads, as far as they show it without being placed.
    pub fn kind(&self) -> Kind {
        if self.looks_ligated() {
            Kind::HiC
        } else if self.pairs > 0 {
            Kind::UnmeasuredPairs
        } else if self.are_long() {
            Kind::Long
        } else if self.are_merged() {
            Kind::Merged
        } else {
            Kind::Single
        }
    }
}
