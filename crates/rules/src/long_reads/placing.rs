//! Places a read in the contigs, by the anchors that it hits and those that it misses.
//!
//! A position is that of an anchor's middle base. In each pair of values, the first is for the side at which the read enters
//! the contig, and the second for that at which it leaves.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use thresh_dna::mix;

use super::seeds::{ANCHOR_BASES, ANCHOR_SPACING};
use crate::UnitigEnd;

/// A shorter read is not placed.
pub const SHORTEST_READ: usize = 500;
/// A longer one is taken in parts of this length.
pub const LONGEST_READ: usize = 1 << 20;
/// The hits of a chain lie on diagonals that follow each other within so many bases.
const MOST_SHIFT: i32 = 60;
/// A read may lack so many bases of a contig between two of its chains.
const LONGEST_INDEL: i32 = 20_000;
/// A chain needs this share of the hits that the read's errors should have left it.
const FAIR_PERCENT: usize = 40;
/// A shorter chain than this needs its share of all anchors of the contig, and a longer one only of those that it spans.
const SELF_SUFFICIENT_SPAN: i32 = 150;
/// Each read is expected to hit at least this share of the anchors that the average read does.
const POOREST_PERCENT: usize = 60;
/// Chains are compared as if each had missed so many more anchors, so that a short one does not win by luck.
const UNSEEN_MISSES: usize = 40;
/// A read strays if the hits that it lacks beyond a chain stand for so many bases.
const STRAYING_BASES: usize = 100;
/// A contig takes about so many chains at most, and one more for each of its anchors. An enriched locus has far more.
const MOST_CHAINS: usize = 500;
/// So many bases at each end of a read may be adapters and barcodes, and are expected to hit nothing.
const LONGEST_ADAPTER: i32 = 200;
/// A read *folds back* if it returns on the other strand of a contig, within so many bases of where it has left it.
const LONGEST_FOLD: i32 = 1000;

/// An anchor that a read has.
#[derive(Clone, Copy, Debug)]
pub struct Hit {
    /// The end of the contig from which the read comes.
    pub entry: UnitigEnd,
    /// Its position in the read.
    pub in_read: i32,
    /// Its position in the contig.
    pub in_contig: i32,
}

/// Hits that lie on about one diagonal.
#[derive(Clone, Debug)]
pub struct Chain {
    /// The end of the contig from which the read comes.
    pub entry: UnitigEnd,
    /// The position of each in the read and in the contig, in the read's order.
    pub hits: Vec<[i32; 2]>,
}

/// Divides the hits of one read into chains.
pub fn chains(hits: &mut [Hit]) -> Vec<Chain> {
    let diagonal = |hit: &Hit| hit.in_read + if hit.entry.is_last() { hit.in_contig } else { -hit.in_contig };
    hits.sort_unstable_by_key(|hit| (hit.entry, diagonal(hit)));
    let runs = hits.chunk_by(|a, b| a.entry == b.entry && diagonal(b) - diagonal(a) <= MOST_SHIFT);
    let chain = |run: &[Hit]| {
        let mut hits = Vec::from_iter(run.iter().map(|hit| [hit.in_read, hit.in_contig]));
        hits.sort_unstable_by_key(|hit| hit[0]);
        Chain { entry: run[0].entry, hits }
    };
    // One error can give a read all the anchors around one variant of another copy, so the hits must not all overlap.
    let has_two_places = |chain: &Chain| chain.span() >= ANCHOR_BASES as i32;
    runs.filter(|run| run.len() > 1).map(chain).filter(has_two_places).collect()
}

/// The positions in a contig at which a read would begin, has its first and its last hit, and would end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent([i32; 4]);

/// The anchors that a contig has beside a chain.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Expected {
    /// Those from its first hit to its last.
    within: usize,
    /// Those that the read reaches beyond these.
    beyond: [usize; 2],
    all: usize,
    /// The contig takes only one read in so many.
    thinning: u64,
}

impl Chain {
    fn span(&self) -> i32 {
        let [first, last] = ends(&self.hits);
        last[0] - first[0]
    }

    /// Where it puts a read of this length.
    pub fn extent(&self, read_len: usize) -> Extent {
        let ([first, last], way) = (ends(&self.hits), if self.entry.is_last() { -1 } else { 1 });
        let [before, after] = [first[0], read_len as i32 - last[0]].map(|bases| (bases - LONGEST_ADAPTER).max(0));
        Extent([first[1] - way * before, first[1], last[1], last[1] + way * after])
    }
}

impl Extent {
    /// Counts the anchors, given the ascending positions of all in the contig, and the number of the `chains` of all reads there.
    pub fn expected(&self, anchors: &[i32], chains: usize) -> Expected {
        let [before, within, after] = [0, 1, 2].map(|part| {
            let (one, other) = (self.0[part], self.0[part + 1]);
            anchors.partition_point(|&at| at <= one.max(other)) - anchors.partition_point(|&at| at < one.min(other))
        });
        let thinning = chains.div_ceil(MOST_CHAINS + anchors.len()).next_power_of_two() as u64;
        Expected { within, beyond: [before - 1, after - 1], all: anchors.len(), thinning }
    }
}

/// A read that has been placed. Better reads come first in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Read {
    /// The thousandths of the anchors that it misses.
    missed: u16,
    digest: u64,
    /// The number of its bases.
    pub len: usize,
    /// Where it is kept. That decides only between equal reads.
    pub address: u64,
}

impl Read {
    /// Describes a read that has yet to be placed.
    pub fn new(bases: &[u8], address: u64) -> Self {
        let (words, rest) = bases.as_chunks::<32>();
        let word =
            |bases: &[u8; 32]| bases.as_chunks().0.iter().fold(0, |word, &eight| word << 2 | u64::from_le_bytes(eight));
        let all = words.iter().map(word).chain(rest.iter().map(|&base| base.into()));
        Self {
            missed: 0,
            digest: all.fold(0, |state, word| mix(state ^ word).wrapping_add(1)),
            len: bases.len(),
            address,
        }
    }

    /// Whether it has under about 1% of errors, and so seldom misses a whole piece.
    pub(super) fn is_accurate(&self) -> bool {
        self.weight() >= 7
    }

    /// About the binary logarithm of its bases for each error: 5 at 3%, and 9 at 0.2%.
    pub(super) fn weight(&self) -> u16 {
        3 + [950, 755, 503, 292, 158, 82].iter().filter(|&&most| self.missed <= most).count() as u16
    }
}

/// A read in a contig.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Placement {
    /// The read.
    pub read: Read,
    /// The end of the contig from which it comes.
    pub entry: UnitigEnd,
    /// Its outermost hits. Those of two placements never interleave in a read.
    pub(super) in_read: [i32; 2],
    pub(super) in_contig: [i32; 2],
    /// How many times over it has missed enough anchors to stray.
    pub(super) strays: [usize; 2],
    /// Whether it goes on into another placement. A poor tail and a read that folds back stray too, but cut nothing.
    pub(super) goes_elsewhere: [bool; 2],
    /// The positions in the contig of those of its hits that are [surveyed](is_surveyed).
    pub(super) surveyed: Vec<i32>,
}

/// Whether the [survey](super::Survey) compares the reads at the anchor in this position.
pub(super) fn is_surveyed(at: i32) -> bool {
    at % 32 == 0
}

impl Placement {
    pub(super) fn span(&self) -> i32 {
        self.in_read[1] - self.in_read[0]
    }
}

fn ends(hits: &[[i32; 2]]) -> [[i32; 2]; 2] {
    [hits[0], hits[hits.len() - 1]]
}

/// The hits of a chain, and the anchors that it could have had. The outermost hits tell nothing.
pub(super) fn hits_and_anchors((chain, expected): &(Chain, Expected)) -> [usize; 2] {
    [chain.hits.len() - 2, expected.within.max(chain.hits.len()) - 2]
}

/// Gives the placements of a read. `usual` is the [survival](super::Survey::survival) in the chains of all reads.
pub fn place(read: Read, chains: &[(Chain, Expected)], usual: usize) -> Vec<Placement> {
    // A read of a repeat that the contigs lack looks like a poor read of another copy. So it is judged by its best chain, and none
    // is excused for being far below the rest.
    let best =
        chains.iter().map(hits_and_anchors).max_by_key(|[hits, anchors]| 1000 * hits / (anchors + UNSEEN_MISSES));
    let [hits, anchors] = best.unwrap_or_default();
    let own = 1000 * hits / anchors.max(1);
    let survival = own.clamp(usual * POOREST_PERCENT / 100, usual);
    let read = Read { missed: 1000 - own as u16, ..read };
    let is_fair = |(chain, expected): &&(Chain, Expected)| {
        let anchors = if chain.span() >= SELF_SUFFICIENT_SPAN { expected.within } else { expected.all };
        chain.hits.len() * 100_000 >= FAIR_PERCENT * survival * anchors && read.digest.is_multiple_of(expected.thinning)
    };
    let mut fair = Vec::from_iter(chains.iter().filter(is_fair));
    fair.sort_by_key(|(chain, _)| Reverse(chain.hits.len()));
    let mut placements = Vec::<Placement>::new();
    for (chain, expected) in fair {
        // The ends of two contigs may be the two alleles of one place. The better chain then keeps that part of the read.
        let passed = |hit: &[i32; 2]| {
            let borders = placements.iter().flat_map(|it| [it.in_read[0], it.in_read[1] + 1]);
            borders.filter(|&border| border <= hit[0]).count()
        };
        let middle = passed(&chain.hits[chain.hits.len() / 2]);
        let [start, end] = [middle, middle + 1].map(|bound| chain.hits.partition_point(|hit| passed(hit) < bound));
        if middle % 2 == 0 {
            let [first, last] = ends(&chain.hits[start..end]);
            placements.push(Placement {
                read,
                entry: chain.entry,
                in_read: [first[0], last[0]],
                in_contig: [first[1], last[1]],
                surveyed: chain.hits[start..end].iter().map(|hit| hit[1]).filter(|&at| is_surveyed(at)).collect(),
                goes_elsewhere: [false; 2],
                strays: expected.beyond.map(|missed| missed * survival * ANCHOR_SPACING / (1000 * STRAYING_BASES)),
            });
        }
    }
    // The two sides of a long indel between the haplotypes are one placement.
    placements.sort_unstable_by_key(|it| it.in_read);
    placements.dedup_by(|next, it| {
        let onwards = (next.in_contig[0] - it.in_contig[1]) * if it.entry.is_last() { -1 } else { 1 };
        let is_one = next.entry == it.entry && (0..LONGEST_INDEL).contains(&onwards);
        if is_one {
            it.surveyed.append(&mut next.surveyed);
            (it.in_read[1], it.in_contig[1], it.strays[1]) = (next.in_read[1], next.in_contig[1], next.strays[1]);
        }
        is_one
    });
    for at in 1..placements.len() {
        let [one, next] = [&placements[at - 1], &placements[at]];
        let folds_back =
            next.entry == one.entry.opposite() && (next.in_contig[0] - one.in_contig[1]).abs() < LONGEST_FOLD;
        (placements[at - 1].goes_elsewhere[1], placements[at].goes_elsewhere[0]) = (!folds_back, !folds_back);
    }
    placements
}
