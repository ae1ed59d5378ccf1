//! Chooses the neighbour of each end of a piece, and the parts of reads that fill the gap between them.

use serde::{Deserialize, Serialize};

use super::draft::{FLANK_BASES, Source};
use super::pieces::Passage;
use super::placing::Read;
use super::seeds::ANCHOR_SPACING;
use crate::UnitigEnd;
use crate::pairs::PairRules;

/// Pieces are set aside so many times, all at once.
pub const ASIDE_ROUNDS: usize = 3;
/// No piece with more anchors than this is set aside. Reads that fork at a longer one may be those of two haplotypes.
const MOST_ASIDE_ANCHORS: usize = 3000 / ANCHOR_SPACING;
/// Two reads fork if each misses more than so many anchors of the other, in pieces that it would have entered by so many bases.
const DENIED_ANCHORS: usize = 25;
const DENYING_BASES: i32 = 500;
/// An end sees so many pieces along each read.
const MOST_NEIGHBOURS: usize = 16;
/// It sees none that is further away. That bounds the memory in which a gap is filled.
const LONGEST_GAP: u32 = 100_000;
/// So many of the best reads of each end vote in its gap.
const MOST_VOTERS: usize = 10;

/// A read that leaves a piece.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exit {
    /// The end by which it leaves.
    pub end: UnitigEnd,
    anchors: usize,
    read: Read,
    /// Its last hit, and the bases of the piece beyond that.
    in_read: i32,
    tip: usize,
    /// Whether it is the read's other strand that leaves.
    is_reversed: bool,
    /// The pieces that it comes to, nearest first.
    neighbours: Vec<Neighbour>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Neighbour {
    entry: UnitigEnd,
    anchors: usize,
    in_read: i32,
}

/// Gives the exits of one read, from all its passages.
pub fn exits(passages: &mut [Passage]) -> Vec<Exit> {
    passages.sort_unstable_by_key(|passage| passage.in_read);
    let mut exits = Vec::new();
    for (near, far) in [(0, 1), (1, 0)] {
        let end_at = |passage: &Passage, side: usize| passage.entry.opposite_if(side == 1);
        for (at, from) in passages.iter().enumerate() {
            let Some(tip) = from.tips[far] else { continue };
            let is_linked = |two: &&[Passage]| {
                two[0].tips[far].is_some()
                    && two[1].tips[near].is_some()
                    && two[1].in_read[near].abs_diff(from.in_read[far]) <= LONGEST_GAP
                    && two[1].entry.unitig() != from.entry.unitig()
            };
            let linked = passages[at..].windows(2).take(MOST_NEIGHBOURS).take_while(is_linked).map(|two| &two[1]);
            exits.push(Exit {
                end: end_at(from, far),
                anchors: from.anchors,
                read: from.read,
                in_read: from.in_read[far],
                tip,
                is_reversed: far == 0,
                neighbours: linked
                    .map(|to| Neighbour { entry: end_at(to, near), anchors: to.anchors, in_read: to.in_read[near] })
                    .collect(),
            });
        }
        passages.reverse();
    }
    exits
}

impl Exit {
    /// Whether another read from the same end goes elsewhere: beyond the last piece that both have, it should have had several
    /// anchors of this one's.
    fn is_denied_by(&self, other: &Self) -> bool {
        let own = self.neighbours.iter().rev().take_while(|own| other.lacks(own));
        let passed = own.filter(|it| self.distance(it) + DENYING_BASES < other.reach());
        passed.map(|it| it.anchors).sum::<usize>() > DENIED_ANCHORS
    }

    /// Whether two accurate reads each have a piece that the other lacks, at about the same place. Those are the variants of two copies,
    /// unless one of `all` reads of the end has both.
    fn has_rival_in(&self, other: &Self, all: &[Self]) -> bool {
        let is_rival = |own: &Neighbour| {
            other.lacking_in(self).any(|it| {
                (self.distance(own) - other.distance(it)).abs() < DENYING_BASES
                    && all.iter().all(|exit| exit.lacks(own) || exit.lacks(it))
            })
        };
        self.read.is_accurate() && other.read.is_accurate() && self.lacking_in(other).any(is_rival)
    }

    fn lacking_in(&self, other: &Self) -> impl Iterator<Item = &Neighbour> {
        self.neighbours.iter().filter(|own| other.lacks(own))
    }

    fn lacks(&self, piece: &Neighbour) -> bool {
        self.neighbours.iter().all(|it| it.entry != piece.entry)
    }

    /// In a heterozygous sample, rivals are mostly alleles.
    fn forks_from(&self, other: &Self, all: &[Self], rules: &PairRules) -> bool {
        self.is_denied_by(other) && other.is_denied_by(self) || !rules.is_heterozygous && self.has_rival_in(other, all)
    }

    /// How far beyond the end its neighbours are known.
    fn reach(&self) -> i32 {
        let rest = if self.is_reversed { self.in_read } else { self.read.len as i32 - self.in_read };
        self.neighbours.get(MOST_NEIGHBOURS - 1).map_or(rest - self.tip as i32, |last| self.distance(last))
    }

    /// Whether its read has left by the same end before or after, as in a tandem array.
    fn is_repeated_by(&self, other: &Self) -> bool {
        self.read == other.read && self.is_reversed == other.is_reversed && self.in_read != other.in_read
    }

    fn distance(&self, to: &Neighbour) -> i32 {
        (self.in_read - to.in_read).abs() - self.tip as i32
    }

    fn next(&self, is_aside: impl Fn(u64) -> bool) -> Option<&Neighbour> {
        self.neighbours.iter().find(|it| !is_aside(it.entry.unitig()))
    }
}

/// The pieces that one end sets aside in a round, given all its exits.
///
/// If two of its reads fork, or one leaves it twice, its own piece is a repeat. Otherwise, while they lead to different pieces, some have passed by the
/// nearest. That one is an allele or is easily missed, and those reads bridge its place. The first round relies only on bridges
/// between pieces with more anchors, so that no two pieces rely on each other.
pub fn doubtful(rules: &PairRules, exits: &[Exit], is_aside: impl Fn(u64) -> bool, round: usize) -> Vec<u64> {
    let (own, mut doubtful) = ((exits[0].anchors, exits[0].end.unitig()), Vec::new());
    let leading = || exits.iter().filter(|exit| !exit.neighbours.is_empty());
    let forks = || leading().any(|one| leading().any(|other| one.forks_from(other, exits, rules)));
    let is_passed_twice = || exits.iter().any(|one| exits.iter().any(|other| one.is_repeated_by(other)));
    if round == 0 && own.0 <= MOST_ASIDE_ANCHORS && (forks() || is_passed_twice()) {
        return vec![own.1];
    }
    let strength = |it: &Neighbour| (it.anchors, it.entry.unitig());
    loop {
        let is_aside = |piece| is_aside(piece) || doubtful.contains(&piece);
        let next = || exits.iter().filter_map(|exit| Some((exit, exit.next(is_aside)?)));
        let nearest = next().min_by_key(|(exit, to)| (exit.distance(to), to.entry)).map(|(_, to)| to);
        let rival =
            nearest.and_then(|it| next().filter(|(_, to)| to.entry != it.entry).map(|(_, to)| strength(to)).max());
        let (Some(nearest), Some(rival), false) = (nearest.map(strength), rival, is_aside(own.1)) else {
            return doubtful;
        };
        if nearest.0 > MOST_ASIDE_ANCHORS || round == 0 && nearest > own.min(rival) {
            return doubtful;
        }
        doubtful.push(nearest.1);
    }
}

/// The neighbour to which two thirds of an end's reads lead, of those that lead to any.
pub fn choice(exits: &[Exit], is_aside: impl Fn(u64) -> bool) -> Option<UnitigEnd> {
    let next = Vec::from_iter(exits.iter().filter_map(|exit| Some(exit.next(&is_aside)?.entry)));
    let has_most = |end: &UnitigEnd| 3 * next.iter().filter(|&it| it == end).count() >= 2 * next.len();
    next.iter().copied().find(has_most).filter(|_| !is_aside(exits[0].end.unitig()))
}

/// A part of a read that a gap needs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Excerpt {
    /// Its bases in the read.
    pub bases: std::ops::Range<usize>,
    /// Whether their other strand is wanted.
    pub is_reversed: bool,
    /// What they are to the gap.
    pub source: Source,
}

/// What one of two joined ends gives to the gap between them.
pub struct Contribution {
    /// The bases at the end of its piece that the gap replaces.
    pub tip: usize,
    /// The parts of its reads.
    pub excerpts: Vec<Excerpt>,
    /// The pieces that those show to lie in the gap.
    pub covered: Vec<u64>,
}

/// Gives that of an end with these exits. The best read that spans the gap is its *backbone*, and both ends find the same one.
pub fn contribution(exits: &[Exit], partner: UnitigEnd, is_aside: impl Fn(u64) -> bool) -> Contribution {
    let side = usize::from(partner < exits[0].end);
    let mut reads = Vec::from_iter(exits.iter().map(|exit| (exit, exit.next(&is_aside))));
    reads.retain(|(_, next)| next.is_none_or(|it| it.entry == partner));
    reads.sort_unstable_by_key(|(exit, next)| (next.is_none(), exit.read, exit.in_read));
    let (backbone, Some(goal)) = reads[0] else { unreachable!("a read leads to the chosen neighbour") };
    let len = backbone.in_read.abs_diff(goal.in_read) as usize + 1;

    let mut covered = Vec::new();
    for (exit, next) in &reads {
        let is_in_gap = |it: &&Neighbour| next.is_some() || (it.in_read.abs_diff(exit.in_read) as usize) < len;
        covered.extend(
            exit.neighbours.iter().take_while(is_in_gap).map(|it| it.entry.unitig()).take_while(|&it| is_aside(it)),
        );
    }
    covered.sort_unstable();
    covered.dedup();

    // The lesser end sends the reads that span the gap.
    reads.retain(|(exit, next)| (side == 0 || next.is_none()) && exit.tip < backbone.tip + FLANK_BASES);
    let excerpts = reads.iter().take(MOST_VOTERS).enumerate().map(|(rank, (exit, _))| {
        let (is_backbone, at) = (side == 0 && rank == 0, exit.in_read as usize);
        let wanted = if is_backbone { len } else { len + len / 16 + 100 + exit.tip.saturating_sub(backbone.tip) };
        Excerpt {
            bases: if exit.is_reversed {
                (at + 1).saturating_sub(wanted)..at + 1
            } else {
                at..exit.read.len.min(at + wanted)
            },
            is_reversed: exit.is_reversed,
            source: Source { read: exit.read, side, tip: exit.tip, is_backbone },
        }
    });
    Contribution { tip: backbone.tip, excerpts: excerpts.collect(), covered }
}
