//! Decides from the paths which anchors are joined.
//!
//! All extensions that run into an end must come from the same neighbour, or from the two alleles of one place. Where they
//! do not, its anchor is set aside as a repeat, and the paths step over it.

use super::consensus::{ReadCounts, Stop};
use super::paths::LONGEST_SMALL_INDEL;
use super::routes::{Branch, Connection};
use super::{Depth, Hit, PairRules, Route};
use crate::{Coverage, UnitigEnd};

/// An anchor of ordinary depth with more k-mers than this is not set aside as a repeat, since the conflict is more likely
/// a neighbour's fault. Its ambiguous end stays open, and its other end can still be joined.
pub(super) const LONGEST_REPEAT_KMERS: u64 = 250;
/// The same for a deep anchor, which is surely a repeat. No extension steps over a longer one.
const LONGEST_DEEP_REPEAT_KMERS: u64 = 600;
/// An end with more neighbours than this is no fork of alleles.
const MOST_BRANCHES: usize = 6;
/// A connection gives the length of its neighbour up to this many k-mers. The index knows every length up to that.
const MOST_KMERS_TOLD: i32 = 1500;
/// A neighbour is faint if both the anchor and another neighbour have more than this many times its depth.
const FAINT_RATIO: i64 = 3;
/// The same beside a short anchor of at most a few copies.
const SURELY_FAINT_RATIO: i64 = 4;
/// The same beside a long anchor of one copy, in a mostly unique genome without alleles. Such a neighbour is of a second strain or a plasmid.
const RATIO_OF_STRAIN: i64 = 2;
/// An anchor is on one strand if one end has so many mates, and [`MATES_PER_STRAY`] more for each that the other has. Chance
/// does that to fewer than one in two thousand.
const LEAST_MATES_OF_ONE_STRAND: u64 = 12;
const MATES_PER_STRAY: u64 = 6;
/// No chain of errors has more than so many times k k-mers.
const LONGEST_CHAIN_OF_ERRORS: u64 = 4;
/// From these odds on, in tenths, an anchor surely has one copy.
const LEAST_ODDS_OF_ONE_COPY: i64 = 100;
/// An anchor has two copies for the one of its neighbour if the odds of its having one are at most these, in tenths.
const MOST_ODDS_OF_TWO_COPIES: i64 = -50;
/// Only mates reach a neighbour that is more than so many bases away.
pub(super) const FAR_BASES: i32 = 100;
/// So many k-mers in a row mostly have one that is indexed.
const KMERS_PER_PROBE: i32 = 4;
/// The most substitutions between two anchors of different haplotypes where they overlap. More show an indel, at which
/// the two cannot be spliced.
const MOST_ALLELES_IN_OVERLAP: usize = 3;

/// A connection as each of its two ends sees it: first the one that the extension leaves by.
pub type BothSides = [(UnitigEnd, Connection); 2];

/// One end of an anchor, with all that it is [judged](PairRules::judge) by.
#[derive(Clone, Copy)]
pub struct ConnectedEnd<'a> {
    /// The end.
    pub end: UnitigEnd,
    /// The coverage of the anchor, corrected for GC bias.
    pub anchor: Coverage,
    /// Whether the anchor is [on one strand](PairRules::is_on_one_strand), or [seems shared](PairRules::seems_shared), or
    /// [stops as copies do](PairRules::stops_show_copies).
    pub is_doubted: bool,
    /// The connections of the end, in order.
    pub connections: &'a [Connection],
}

/// What the connections of an end say. Each number is the position of the connection that it would choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It has no connection, or none that can be relied on.
    Open,
    /// All connections that count lead to the same neighbour.
    Unique(usize),
    /// Its neighbours are alleles. It refuses all but one.
    Alleles(usize),
    /// Its anchor has several copies with different neighbours, and is set aside.
    Repeat(usize),
    /// The same for an anchor that is too long to be stepped over.
    LongRepeat(usize),
}

impl Verdict {
    /// The connection by which the end can be joined.
    pub fn next(self) -> Option<usize> {
        if let Self::Unique(at) | Self::Alleles(at) = self { Some(at) } else { None }
    }

    /// The neighbours of an end with these connections that it cannot be joined to, unless they are the other allele.
    pub fn passed_over(self, connections: &[Connection]) -> impl Iterator<Item = UnitigEnd> {
        let is_passed_over = move |&at: &usize| !matches!(self, Self::Alleles(_)) && self.next() != Some(at);
        first_to_each(connections).filter(is_passed_over).map(|at| connections[at].neighbour)
    }

    /// The connection that its [`Route`] takes.
    pub fn choice(self) -> Option<usize> {
        if let Self::Repeat(at) | Self::LongRepeat(at) = self { Some(at) } else { self.next() }
    }
}

/// What has become of a unitig.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// It is too short for its depth to be an anchor.
    NoAnchor,
    /// It is an anchor, and can be joined.
    Anchor,
    /// It has been set aside as a repeat.
    Repeat,
}

/// The positions of the first connection to each neighbour, among some that are in order.
#[inline]
pub fn first_to_each(connections: &[Connection]) -> impl Iterator<Item = usize> + Clone {
    (0..connections.len()).filter(|&at| at == 0 || connections[at].neighbour != connections[at - 1].neighbour)
}

impl PairRules {
    /// The connections that the path of the end `source` makes, once the hits on repeats have been left out.
    #[inline]
    pub fn connections(
        &self,
        source: UnitigEnd,
        anchor: Coverage,
        path: impl Iterator<Item = Hit>,
    ) -> impl Iterator<Item = BothSides> {
        let kmers = anchor.kmers.min(MOST_KMERS_TOLD as u64) as i32;
        let (start, depth) = (1 - self.k as i32 - kmers, self.depth(anchor).0);
        let own = Hit { exit: source, start, kmers, depth, is_exact: [true; 2] };
        path.scan(own, move |last, hit| Some(self.connect(source, std::mem::replace(last, hit), hit)))
    }

    #[inline]
    fn connect(&self, source: UnitigEnd, from: Hit, to: Hit) -> BothSides {
        let (offset, is_inexact) = (from.start + from.kmers + self.k as i32 - 1, !from.is_exact[1] || !to.is_exact[0]);
        let towards = |neighbour, hit: Hit| {
            let (gap, depth, kmers) = (to.start - offset, Depth(hit.depth), hit.kmers.min(MOST_KMERS_TOLD) as u16);
            Connection { neighbour, kmers, is_inexact, offset, source, gap, depth }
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

    /// Judges one end of an anchor. `told` gives the route that the neighbour of a connection has told it.
    ///
    /// Pieces of a plastid also lie in the mitochondrion and the nucleus, at a fraction of its depth. An end does not
    /// count the connections to such faint relatives, if it has a neighbour as deep as itself. But if a short anchor has
    /// at most a few copies, a neighbour may be faint by chance, so it must be fainter still. Beside a long one that cannot
    /// have two copies, less will do.
    ///
    /// An anchor that is [doubted](ConnectedEnd::is_doubted) is stepped over like a repeat.
    #[inline]
    pub fn judge(&self, connected: ConnectedEnd, told: impl Fn(&Connection) -> Route) -> Verdict {
        let ConnectedEnd { end, anchor, is_doubted, connections } = connected;
        let Some(deepest) = connections.iter().map(|it| it.depth).max() else { return Verdict::Open };
        let depth = self.depth(anchor);
        let ratio = match anchor.kmers <= LONGEST_REPEAT_KMERS {
            true if depth < Depth::percent(400) => SURELY_FAINT_RATIO,
            false if self.is_mostly_unique && !self.collapses && self.is_surely_one_copy(anchor) => RATIO_OF_STRAIN,
            _ => FAINT_RATIO,
        };
        let counts = |it: &&Connection| ratio * it.depth.parts() >= deepest.min(depth).parts();
        let first = connections.iter().position(|it| counts(&it)).expect("the deepest neighbour is not faint");
        if is_doubted {
            return Verdict::Repeat(first);
        }

        let (counted, next) = (connections.iter().filter(counts), connections[first]);
        if counted.clone().all(|it| it.neighbour == next.neighbour && self.allows_indel(anchor, it.gap - next.gap)) {
            return Verdict::Unique(first);
        }

        let longest = if depth.is_deep() { LONGEST_DEEP_REPEAT_KMERS } else { LONGEST_REPEAT_KMERS };
        let repeat = if anchor.kmers <= longest { Verdict::Repeat } else { Verdict::LongRepeat };
        let branches = first_to_each(connections).filter(|&at| counts(&&connections[at]));
        let count = branches.clone().count();
        if !self.collapses || !(2..=MOST_BRANCHES).contains(&count) {
            return repeat(first);
        }
        let mut ways = [Branch::default(); MOST_BRANCHES];
        for (way, at) in ways.iter_mut().zip(branches.clone()) {
            *way = self.branch(end, &connections[at], told(&connections[at]));
        }
        let chosen = Branch::best(&ways[..count]);
        let (best, way) = (branches.clone().nth(chosen).expect("it is one of them"), ways[chosen]);
        let is_allele =
            |(at, branch)| self.are_alleles(anchor, [&connections[best], &connections[at]], way.course(branch));
        if branches.zip(&ways).filter(|it| it.0 != best).all(is_allele) { Verdict::Alleles(best) } else { repeat(best) }
    }

    fn is_surely_one_copy(&self, anchor: Coverage) -> bool {
        self.odds_of_one_copy(anchor) >= LEAST_ODDS_OF_ONE_COPY
    }

    /// Whether two haplotypes can explain why the neighbour of an anchor is at two distances that differ by `bases`.
    fn allows_indel(&self, anchor: Coverage, bases: i32) -> bool {
        let is_likely = bases.abs() <= LONGEST_SMALL_INDEL || self.is_surely_one_copy(anchor);
        bases == 0 || self.expects_alleles(anchor.has_alleles) && is_likely
    }

    /// Whether an end offers to be joined by its [next](Verdict::next) connection. `len` and `stop` are
    /// those of its own extension, and `bases` gives its last k-1 bases with up to so many of that.
    /// Two ends are joined if both offer, and if they [may overlap](Self::may_overlap).
    ///
    /// Only mates reach a far neighbour, and may have strayed. The end's own extension must then find it too, if it is long enough.
    #[inline]
    pub fn offers_join(
        &self,
        connected: ConnectedEnd,
        by: &Connection,
        len: usize,
        stop: Stop,
        bases: impl FnOnce(usize) -> Vec<u8>,
    ) -> bool {
        let ConnectedEnd { end, anchor, connections, .. } = connected;
        let within_neighbour = len as i32 - by.gap - self.k as i32;
        let goes_elsewhere = by.gap > FAR_BASES
            && within_neighbour >= KMERS_PER_PROBE
            && !self.expects_alleles(anchor.has_alleles)
            && connections.iter().all(|it| it.source != end);
        self.step_back(end, anchor, by).is_some()
            && (within_neighbour >= 0 || stop != Stop::Repeat)
            && !goes_elsewhere
            && !self.has_unseen_neighbour(anchor, by)
            && !self.crosses_array(connected, len, by, bases)
    }

    /// Whether an anchor has more copies than its one neighbour, and so has another. In a tandem array, that is the anchor itself.
    ///
    /// The depth of a real library often doubles along one copy. So two copies count only if the neighbour is far. Too few
    /// fragments may then reach the other one.
    fn has_unseen_neighbour(&self, anchor: Coverage, by: &Connection) -> bool {
        let depth = self.depth(anchor);
        let has_two_copies = || self.odds(anchor.kmers, depth, by.depth.max(Depth::ONE)) <= MOST_ODDS_OF_TWO_COPIES;
        depth.is_deep()
            && !by.depth.is_deep()
            && (depth > Depth::percent(300) || by.gap > FAR_BASES && has_two_copies())
    }

    /// How far the neighbour of an end lies from the anchor's other end. Gives `None` if it is the anchor itself, or covers it.
    #[inline]
    pub fn step_back(&self, end: UnitigEnd, anchor: Coverage, by: &Connection) -> Option<u64> {
        let bases = (anchor.kmers + self.k as u64 - 1).saturating_add_signed(by.gap.into());
        (bases > 0 && by.neighbour.unitig() != end.unitig()).then_some(bases)
    }

    /// Whether two anchors are joined that differ at so many bases of their overlap. The contig then gets the bases of
    /// the one that is spelt first. Even without alleles one may differ, since the last k-mers of a unitig are often the
    /// ones with an error.
    pub fn may_overlap(&self, mismatches: usize) -> bool {
        mismatches <= if self.collapses { MOST_ALLELES_IN_OVERLAP } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;
    use crate::pairs::DepthSurvey;

    #[test]
    fn the_unit_of_a_long_array_is_not_joined_to_its_flank_though_its_reads_agree() {
        let rules = DepthSurvey::new(Some(100)).rules(&Options::DEFAULT, 41, |k| 101 - k as u64);
        let ([_, end], [neighbour, _]) = (UnitigEnd::both(0), UnitigEnd::both(1));
        let by = Connection {
            neighbour,
            kmers: 1500,
            is_inexact: false,
            offset: 0,
            source: end,
            gap: -40,
            depth: Depth::ONE,
        };
        let offers = |copies: u64| {
            let anchor = Coverage::new(760, 760 * 10 * copies);
            let connected = ConnectedEnd { end, anchor, is_doubted: false, connections: &[by] };
            rules.offers_join(connected, &by, 300, Stop::OutOfReads, |_| Vec::new())
        };
        assert_eq!([1, 2, 4, 12].map(offers), [true, true, false, false]);
    }
}
