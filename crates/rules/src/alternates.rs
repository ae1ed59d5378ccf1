//! What becomes an alternate, and where it belongs in the contigs.
//!
//! Sequence that leaves a graph is set aside, and never deleted. The *kept* unitigs of a round are those that it ends with, and
//! those that cleaning or the merging of alleles has taken out, unless they hold no [trusted](crate::trusted) k-mer. A unitig
//! that is carried into the next round is kept there instead, since no carried k-mer is deleted. Each kept k-mer ends in a contig or an alternate:
//!
//! 1. The alleles that joining has refused are alternates as they are.
//! 2. Then, for each round from the last to the first, a kept k-mer is *missing* if no contig has it, and no alternate so
//!    far. The [`stretches`] around the missing k-mers of each unitig become alternates.
//!
//! Joining knows only which unitigs an allele lies beside. Those [`Origin`]s become a [`Place`] once the contigs have their
//! names and strands.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::UnitigEnd;
use crate::format::{Place, Visit};

/// The alternates come from rounds of different k. Their strands and their order follow from so many of their first bases,
/// which even the least k has.
pub const KEY_BASES: usize = 15;
/// A stretch goes on for so many k-mers beyond a missing one, if its unitig does. That is enough to align it to the contigs.
const FLANK_KMERS: usize = 32;

/// The stretches that are written of a unitig, given the runs of its missing k-mers in order. All are ranges of its `kmers`.
pub fn stretches(missing: impl Iterator<Item = Range<usize>>, kmers: usize) -> Vec<Range<usize>> {
    let mut stretches = Vec::<Range<usize>>::new();
    for run in missing {
        let (start, end) = (run.start.saturating_sub(FLANK_KMERS), kmers.min(run.end + FLANK_KMERS));
        match stretches.last_mut() {
            Some(last) if start <= last.end => last.end = end,
            _ => stretches.push(start..end),
        }
    }
    stretches
}

/// Says that one end of an alternate faces an end of a unitig.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// That end of the unitig.
    pub end: UnitigEnd,
    /// The number of bases between the two. It is negative if they overlap, by however much.
    pub gap: i32,
}

/// Where a unitig lies in the sorted contigs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    /// The position of its contig among all.
    pub contig: u64,
    /// The length of that contig.
    pub contig_len: usize,
    /// Its place in that contig.
    pub visit: Visit,
}

impl Origin {
    /// What this origin says about the place of an alternate, given the `side` of the alternate that has it (0 for its
    /// first end, and 1 for its last) and the location of its unitig.
    pub fn place(self, side: usize, Location { contig, contig_len, visit }: Location) -> Place {
        let within = |position: i64| Some(position.clamp(1, contig_len as i64) as u64);
        let (start, gap) = (visit.start as i64, i64::from(self.gap));
        if self.end.is_last() != visit.is_reversed {
            Place { contig, is_reversed: side == 1, begin: within(start + visit.len as i64 + gap + 1), end: None }
        } else {
            Place { contig, is_reversed: side == 0, begin: None, end: within(start - gap) }
        }
    }
}

impl Location {
    /// The contig that is entered by an end of the unitig, and whether that is on its other strand, unless the contig goes on beyond that end.
    pub fn entered_by(self, end: UnitigEnd) -> Option<(u64, bool)> {
        let is_last = end.is_last() != self.visit.is_reversed;
        let beyond = if is_last { self.contig_len - self.visit.start - self.visit.len } else { self.visit.start };
        (beyond == 0).then_some((self.contig, is_last))
    }
}

impl Place {
    /// Combines what the two ends of an alternate say. If they do not fit together, what the first end says is taken.
    pub fn of_ends(ends: [Option<Self>; 2]) -> Option<Self> {
        let [Some(first), Some(last)] = ends else { return ends[0].or(ends[1]) };
        let both = Self { begin: first.begin.or(last.begin), end: first.end.or(last.end), ..first };
        let fit = (first.contig, first.is_reversed) == (last.contig, last.is_reversed) && both.begin <= both.end;
        Some(if fit { both } else { first })
    }
}
