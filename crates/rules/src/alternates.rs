//! Where an alternate belongs in the contigs.
//!
//! Whoever sets an alternate aside knows only which unitigs it lies beside. Those [`Origin`]s become a [`Place`] once
//! the contigs have their names and strands.

use serde::{Deserialize, Serialize};

use crate::UnitigEnd;
use crate::format::{Place, Visit};
use crate::pairs::Connection;

/// Says that one end of an alternate faces an end of a unitig.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// That end of the unitig.
    pub end: UnitigEnd,
    /// The number of bases between the two. It is negative if they overlap, by however much.
    pub gap: i32,
}

/// The ends by which the connections of `end` enter the alleles with these ids, each with the origin that it gets.
pub fn origins(end: UnitigEnd, connections: &[Connection], ids: &[u64]) -> impl Iterator<Item = (UnitigEnd, Origin)> {
    let most_reliable = connections.chunk_by(|a, b| a.neighbour == b.neighbour).map(|same| same[0]);
    most_reliable
        .filter(|it| ids.contains(&it.neighbour.unitig()))
        .map(move |it| (it.neighbour, Origin { end, gap: it.gap }))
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

impl Place {
    /// Combines what the two ends of an alternate say. If they do not fit together, what the first end says is taken.
    pub fn of_ends(ends: [Option<Self>; 2]) -> Option<Self> {
        let [Some(first), Some(last)] = ends else { return ends[0].or(ends[1]) };
        let both = Self { begin: first.begin.or(last.begin), end: first.end.or(last.end), ..first };
        let fit = (first.contig, first.is_reversed) == (last.contig, last.is_reversed) && both.begin <= both.end;
        Some(if fit { both } else { first })
    }
}
