//! Decides from the paths which anchors are joined.
//!
//! No single extension is trusted to make a join: all that run into an end must come from the same neighbour. Where they
//! do not, a repeat or an allele is set aside, and the paths step over it.

use serde::{Deserialize, Serialize};

use super::consensus::{ReadCounts, Stop};
use super::paths::LONGEST_SMALL_INDEL;
use super::{Depth, Hit, PairRules};
use crate::{Coverage, UnitigEnd, UnitigId};

/// The most times that repeats and alleles are set aside before the ends are joined. A round takes one anchor of the other
/// haplotype from each side of a stretch in which the two differ.
pub const THREADING_ROUNDS: usize = 8;

/// Whether there is a further round, after one that has set aside so many of all the anchors. An inbred sample takes
/// two rounds, and one that is 0.5% heterozygous about four.
pub fn is_worth_threading_again(set_aside: u64, anchors: u64) -> bool {
    100 * set_aside > anchors
}

/// An anchor of ordinary depth with more k-mers than this is not set aside as a repeat, since the conflict is more likely
/// a neighbour's fault. Its ambiguous end stays open, and its other end can still be joined.
pub(super) const LONGEST_REPEAT_KMERS: u64 = 250;
/// The same for a deep anchor, which is surely a repeat. No extension steps over a longer one.
const LONGEST_DEEP_REPEAT_KMERS: u64 = 600;
/// An allele with more k-mers than this is too long to make a [bridge](PairRules::bridge).
const LONGEST_BRIDGE_KMERS: u64 = 1000;
/// A connection gives the length of its neighbour up to this many k-mers. The index knows every length up to that.
const MOST_KMERS_TOLD: i32 = 1500;
/// A neighbour is faint if both the anchor and another neighbour have more than this many times its depth.
const FAINT_RATIO: i64 = 3;
/// An anchor is on one strand if one end has so many mates, and [`MATES_PER_STRAY`] more for each that the other has. Chance
/// does that to fewer than one in two thousand.
const LEAST_MATES_OF_ONE_STRAND: u64 = 12;
const MATES_PER_STRAY: u64 = 6;
/// No chain of errors has more than so many times k k-mers.
const LONGEST_CHAIN_OF_ERRORS: u64 = 4;
/// The least odds of one copy, in tenths, at which an anchor may have its neighbour at any two distances.
const LEAST_ODDS_OF_LARGE_INDEL: i64 = 100;
/// The least odds of one copy, in tenths, at which a short anchor is joined by its own extension alone.
const LEAST_ODDS_OF_OWN_JOIN: i64 = 40;
/// The most substitutions between two anchors of different haplotypes where they overlap. More show an indel, at which
/// the two cannot be spliced.
const MOST_ALLELES_IN_OVERLAP: usize = 3;

/// The evidence of one extension that an end is followed by another anchor.
///
/// Connections are ordered so that those to one neighbour are together, and the most reliable of them comes first. That
/// one gives the sequence in between. Both ends of a connection put it in the same place among the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection {
    /// The end by which the neighbour is entered.
    pub neighbour: UnitigEnd,
    /// Whether the extension differs from one of the two anchors where it leaves the first or enters the second. If
    /// that is an indel, the gap is wrong by its length.
    pub is_inexact: bool,
    /// Whether it is a [bridge](PairRules::bridge).
    pub is_bridge: bool,
    /// Where in the extension the first of the two anchors ends. For a bridge, that is before the extension begins.
    pub offset: i32,
    /// The end whose extension it is.
    pub source: UnitigEnd,
    /// The number of bases between the two anchors. It is negative if they overlap.
    pub gap: i32,
    /// The depth of the neighbour.
    pub depth: Depth,
    /// The number of its k-mers, up to a limit.
    pub kmers: u16,
}

/// A connection as each of its two ends sees it: first the one that the extension leaves by.
pub type BothSides = [(UnitigEnd, Connection); 2];

/// What the connections of an end say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It has no connection, or they contradict each other in a way that nothing can be done about.
    Open,
    /// All connections that count lead to the same neighbour. This is the position of the first of them.
    Unique(usize),
    /// Its anchor has several copies with different neighbours, and is set aside.
    Repeat,
    /// Its neighbours are alleles. The unitigs with these ids are set aside, and the one with the most reads stays.
    Alleles(Vec<UnitigId>),
}

/// What has become of a unitig.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// It is too short for its depth to be an anchor.
    NoAnchor,
    /// It is an anchor, and can be joined.
    Anchor,
    /// It has been set aside as a repeat.
    Repeat,
    /// It has been set aside as the other allele. This holds if it has also been found to be a repeat.
    Allele,
}

impl Role {
    /// The role by which a unitig is written. An anchor that is [on one strand](PairRules::is_on_one_strand)
    /// is most likely an error. So it is no contig but, like an allele, an alternate.
    pub fn as_written(self, is_on_one_strand: bool) -> Self {
        if is_on_one_strand { Self::Allele } else { self }
    }
}

impl PairRules {
    /// The connections that the path of the end `source` makes, once the hits on anchors that are set aside have been
    /// left out. If the source itself has been set aside as an allele, the rest of its path still counts.
    pub fn connections(
        &self,
        source: UnitigEnd,
        (anchor, role): (Coverage, Role),
        path: impl Iterator<Item = Hit>,
    ) -> impl Iterator<Item = BothSides> {
        let kmers = anchor.kmers.min(MOST_KMERS_TOLD as u64) as i32;
        let (start, depth) = (1 - self.k as i32 - kmers, self.depth(anchor).0);
        let own = Hit { exit: source, start, kmers, depth, is_exact: [true; 2] };
        path.scan(own, move |last, hit| Some(self.connect(source, std::mem::replace(last, hit), hit, false)))
            .skip(usize::from(role == Role::Allele))
    }

    /// The connection that an allele makes once it has been set aside. Its two extensions and itself are still a true
    /// stretch of the genome, which connects the first hit that is left on each of its two paths. So setting it aside loses
    /// no join. And if it was no allele, the two copies do not meet again, so the conflict stays and no false join is made.
    ///
    /// The source is the allele's last end.
    pub fn bridge(&self, id: UnitigId, allele: Coverage, first_hits: [Option<Hit>; 2]) -> Option<BothSides> {
        let ([Some(before), Some(after)], ..=LONGEST_BRIDGE_KMERS) = (first_hits, allele.kmers) else { return None };
        let start = -(allele.kmers as i32 + before.start + before.kmers + 2 * (self.k as i32 - 1));
        let is_exact = [before.is_exact[1], before.is_exact[0]];
        let turned = Hit { exit: before.exit.opposite(), start, is_exact, ..before };
        Some(self.connect(UnitigEnd::both(id)[1], turned, after, true))
    }

    fn connect(&self, source: UnitigEnd, from: Hit, to: Hit, is_bridge: bool) -> BothSides {
        let (offset, is_inexact) = (from.start + from.kmers + self.k as i32 - 1, !from.is_exact[1] || !to.is_exact[0]);
        let towards = |neighbour, hit: Hit| {
            let (gap, depth, kmers) = (to.start - offset, Depth(hit.depth), hit.kmers.min(MOST_KMERS_TOLD) as u16);
            Connection { neighbour, is_inexact, is_bridge, offset, source, gap, depth, kmers }
        };
        let (exit, entry) = (from.exit, to.exit.opposite());
        [(exit, towards(entry, to)), (entry, towards(exit, from))]
    }

    /// Whether an anchor is short and has its reads on one strand, as an error does that depends on the context. A read has its
    /// mate ahead of it, so the mates of the two ends count the reads of the two strands.
    ///
    /// Near the end of a chromosome the reads are on one strand too. But an anchor there has half of the depth, or hardly any
    /// reads hang over its outer end.
    pub fn is_on_one_strand(&self, anchor: Coverage, mut ends: [ReadCounts; 2]) -> bool {
        ends.sort_unstable_by_key(|end| end.mates);
        let [fewer, more] = ends.map(|end| u64::from(end.mates));
        let (depth, runs_on) = (self.depth(anchor), 20 * u64::from(ends[0].overhangs) >= anchor.mean_tenths());
        anchor.kmers <= LONGEST_CHAIN_OF_ERRORS * self.k as u64
            && more >= LEAST_MATES_OF_ONE_STRAND + MATES_PER_STRAY * fewer
            && depth >= Depth::percent(60)
            && runs_on
    }

    /// Judges one end of an anchor by all of its connections, which are in order.
    ///
    /// Pieces of a plastid also lie in the mitochondrion and the nucleus, at a fraction of its depth. An end does not
    /// count the connections to such faint relatives, if it has a neighbour as deep as itself. But if a short anchor has
    /// at most a few copies, a neighbour may be faint by chance, and it is safer to step over the anchor.
    ///
    /// An anchor that is [on one strand](Self::is_on_one_strand) is stepped over like a repeat.
    pub fn judge(&self, anchor: Coverage, is_on_one_strand: bool, connections: &[Connection]) -> Verdict {
        let Some(deepest) = connections.iter().map(|it| it.depth).max() else { return Verdict::Open };
        if is_on_one_strand {
            return Verdict::Repeat;
        }
        let may_be_few_copies = anchor.kmers <= LONGEST_REPEAT_KMERS && self.depth(anchor) < Depth::percent(400);
        let usual = if may_be_few_copies { 0 } else { deepest.min(self.depth(anchor)).parts() };
        let counts = |it: &&Connection| FAINT_RATIO * it.depth.parts() >= usual;
        let first = connections.iter().position(|it| counts(&it)).expect("the deepest neighbour is not faint");
        let counted = connections.iter().filter(counts);

        let agrees = |it: &Connection| {
            it.neighbour == connections[first].neighbour && self.allows_indel(anchor, it.gap - connections[first].gap)
        };
        if counted.clone().all(agrees) {
            let is_own = |it: &Connection| it.offset == 0 && it.source != it.neighbour;
            let is_doubtful = self.may_hide_a_copy(anchor) && counted.clone().all(is_own);
            return if is_doubtful { Verdict::Open } else { Verdict::Unique(first) };
        }
        let reads = |it: &&Connection| (i64::from(it.kmers) * it.depth.min(Depth::ONE).parts(), it.neighbour.unitig());
        let best = counted.clone().max_by_key(reads).expect("the first counts");
        let others = counted.filter(|it| it.neighbour.unitig() != best.neighbour.unitig());
        let mut ids: Vec<UnitigId> = others.clone().map(|it| it.neighbour.unitig()).collect();
        ids.dedup();
        let longest = if self.depth(anchor).is_deep() { LONGEST_DEEP_REPEAT_KMERS } else { LONGEST_REPEAT_KMERS };
        if !ids.is_empty() && others.into_iter().all(|other| self.are_alleles(anchor, [best, other])) {
            Verdict::Alleles(ids)
        } else if anchor.kmers <= longest {
            Verdict::Repeat
        } else {
            Verdict::Open
        }
    }

    /// Whether an anchor could well be a variant that two thinly read copies of a repeat share. Its few reads may then
    /// follow one copy on one side and the other copy on the other, so its own extension is not enough to join it.
    fn may_hide_a_copy(&self, anchor: Coverage) -> bool {
        anchor.kmers <= self.k as u64 && self.odds_of_one_copy(anchor) < LEAST_ODDS_OF_OWN_JOIN
    }

    /// Whether two haplotypes can explain why the neighbour of an anchor is at two distances that differ by `bases`.
    fn allows_indel(&self, anchor: Coverage, bases: i32) -> bool {
        let is_likely =
            bases.abs() <= LONGEST_SMALL_INDEL || self.odds_of_one_copy(anchor) >= LEAST_ODDS_OF_LARGE_INDEL;
        bases == 0 || self.expects_alleles(anchor.has_alleles) && is_likely
    }

    /// Whether an end that is [`Verdict::Unique`] offers to be joined by that connection. `len` and `stop` are
    /// those of its own extension. Two ends are joined if both offer, and if they [may overlap](Self::may_overlap).
    pub fn offers_join(&self, end: UnitigEnd, anchor: Coverage, by: &Connection, len: usize, stop: Stop) -> bool {
        let reaches_neighbour = len as i32 >= by.gap + self.k as i32;
        let is_contained = i64::from(-by.gap) >= (anchor.kmers + self.k as u64 - 1) as i64;
        by.neighbour.unitig() != end.unitig() && !is_contained && (reaches_neighbour || stop != Stop::Repeat)
    }

    /// Whether two anchors are joined that differ at so many bases of their overlap. The contig then gets the bases of
    /// the one that is spelt first. Even without alleles one may differ, since the last k-mers of a unitig are often the
    /// ones with an error.
    pub fn may_overlap(&self, mismatches: usize) -> bool {
        mismatches <= if self.collapses { MOST_ALLELES_IN_OVERLAP } else { 1 }
    }
}
