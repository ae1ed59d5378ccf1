//! From extensions to the joins between anchors.
//!
//! An extension is treated as a long and accurate read, and is threaded through the anchors. No single extension is
//! trusted to make a join: all that run into an end must come from the same neighbour.

use serde::{Deserialize, Serialize};

use super::consensus::{Stop, has_tandem_repeat};
use super::{Depth, PairRules, Position};
use crate::{Coverage, UnitigEnd, UnitigId};

/// The most times that repeats and alleles are set aside before the ends are joined.
pub const THREADING_ROUNDS: usize = 2;
/// The most anchors behind an open end that give it their reads when it is extended again.
pub const MOST_ANCHORS_BEHIND: usize = 5;
/// The most times that the open ends are extended again.
pub const MOST_LATER_EXTENSIONS: usize = 5;

/// Whether the open ends are extended once more, given their numbers before and after the last time.
///
/// Mates lie a whole insert from their anchor. If reads are short beside the inserts, only an anchor or a chain that is
/// nearly as long as an insert has reads for every base beyond it. Chains then grow outwards from the long anchors, and
/// each time join a good share of the open ends. With reads of 150 bases at 40x, the first time joins less than a tenth.
pub fn is_worth_extending_again(open_before: u64, open_now: u64) -> bool {
    8 * open_now < 7 * open_before
}

/// The least distance between two k-mers of an extension that are looked up, unless one is the last. Hardly any anchor
/// is short enough to lie between two of them.
const STRIDE: i32 = 13;
/// Extensions can seldom step over an anchor with more k-mers than this, so it is not set aside as a repeat. Its
/// ambiguous end stays open, and its other end can still be joined.
const LONGEST_REPEAT_KMERS: u64 = 250;
/// So many bases at an open end of a contig are searched for a tandem repeat. That is about the longest insert.
const SEARCHED_BASES: usize = 1000;

/// An anchor that an extension runs into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hit {
    /// The end by which the extension would leave it.
    pub exit: UnitigEnd,
    /// Where its first base lies, counted from the first base of the extension.
    pub start: i32,
    /// The number of its k-mers, or a number beyond the reach of any extension.
    pub kmers: i32,
    /// The byte of its [`Depth`].
    pub depth: u8,
}

/// The evidence of one extension that an end is followed by another anchor.
///
/// Connections are ordered so that those to one neighbour are together, and the most reliable of them comes first: the
/// one nearest to the start of its extension. That one gives the sequence in between.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection {
    /// The end by which the neighbour is entered.
    pub neighbour: UnitigEnd,
    /// Where in the extension the first of the two anchors ends.
    pub offset: i32,
    /// The end whose extension it is.
    pub source: UnitigEnd,
    /// The number of bases between the two anchors. It is negative if they overlap.
    pub gap: i32,
    /// The depth of the neighbour.
    pub depth: Depth,
}

/// What the connections of an end say.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It has no connection, or they contradict each other in a way that nothing can be done about.
    Open,
    /// All of its connections lead to the same neighbour.
    Unique,
    /// Its anchor has several copies with different neighbours, and is set aside.
    Repeat,
    /// Its neighbours are alleles. The unitigs with these ids are set aside, and the deepest neighbour stays.
    Alleles(Vec<UnitigId>),
}

/// What has become of a unitig.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// It was too short to be an anchor.
    NoAnchor,
    /// It is an anchor, and can be joined.
    Anchor,
    /// It has been set aside as a repeat.
    Repeat,
    /// It has been set aside as the other allele. This holds if it has also been found to be a repeat.
    Allele,
}

impl PairRules {
    /// Chooses the k-mers of an extension that are looked up, among those that are [indexed](super::is_indexed). Each is
    /// given by where it starts, counted from the first base of the extension, so the first ones begin in the anchor.
    pub fn probes(&self, indexed: impl Iterator<Item = i32>) -> Vec<i32> {
        let (mut probes, mut passed_over) = (Vec::new(), None);
        for at in indexed {
            passed_over = probes.last().is_some_and(|&before| at - before < STRIDE).then_some(at);
            probes.extend(passed_over.is_none().then_some(at));
        }
        probes.extend(passed_over);
        probes
    }

    /// The anchors that an extension runs through, given each of its probes with what was found for it.
    ///
    /// A unitig can consist of a single-copy part and a repeat, if the reads lack the branch between the two. The
    /// extensions of the repeat's other copies then match only part of it, and must not count as running through it.
    /// That test is left out when alleles are collapsed, since an extension may have the other allele of a site.
    pub fn path(&self, probes: &[(i32, Option<Position>)]) -> Vec<Hit> {
        let hit = |&(at, position): &(i32, Option<Position>)| {
            let hit = position.map(|Position { end, before, after, depth }| Hit {
                exit: end,
                start: at - i32::from(before),
                kmers: i32::from(before) + 1 + i32::from(after),
                depth: depth.0,
            });
            (at, hit)
        };
        let probes = probes.iter().map(hit);
        let mut path: Vec<Hit> = Vec::new();
        let mut first_free_kmer = 1 - self.k as i32;
        for hit in probes.clone().filter_map(|(_, hit)| hit) {
            let mut within = probes.clone().filter(|(at, _)| (hit.start..hit.start + hit.kmers).contains(at));
            let is_on_it =
                |(_, other): (_, Option<Hit>)| other.is_some_and(|it| (it.exit, it.start) == (hit.exit, hit.start));
            let is_shifted_by_indel = self.collapses && path.last().is_some_and(|last| last.exit == hit.exit);
            if hit.start >= first_free_kmer && !is_shifted_by_indel && (self.collapses || within.all(is_on_it)) {
                first_free_kmer = hit.start + hit.kmers;
                path.push(hit);
            }
        }
        path
    }

    /// The connections that the path of the end `source` makes, once the hits on anchors that are set aside have been
    /// left out. Each is given from both of its ends: first from the one that the extension leaves by.
    pub fn connections(
        &self,
        source: UnitigEnd,
        source_depth: Depth,
        path: impl Iterator<Item = Hit>,
    ) -> impl Iterator<Item = [(UnitigEnd, Connection); 2]> {
        let k = self.k as i32;
        path.scan((source, 0, source_depth), move |last, hit| {
            let next = (hit.exit, hit.start + hit.kmers + k - 1, Depth(hit.depth));
            let ((exit, offset, depth), entry) = (std::mem::replace(last, next), hit.exit.opposite());
            let to = |neighbour, depth| Connection { neighbour, offset, source, gap: hit.start - offset, depth };
            Some([(exit, to(entry, Depth(hit.depth))), (entry, to(exit, depth))])
        })
    }

    /// Judges one end of an anchor by all of its connections, which are in order.
    pub fn judge(&self, anchor: Coverage, connections: &[Connection]) -> Verdict {
        let Some(first) = connections.first() else { return Verdict::Open };
        // The two haplotypes can put the same neighbour at different distances.
        let agrees =
            |other: &Connection| other.neighbour == first.neighbour && (self.collapses || other.gap == first.gap);
        if connections.iter().all(agrees) {
            return Verdict::Unique;
        }
        let neighbours = connections.iter().map(|connection| (connection.depth, connection.neighbour.unitig()));
        let (_, deepest) = neighbours.clone().max().expect("there is a connection");
        let others = neighbours.filter(|&(_, id)| id != deepest);
        let is_one_copy = self.depth(anchor) < Depth::percent(140);
        if self.collapses && is_one_copy && others.clone().all(|(depth, _)| depth < Depth::percent(80)) {
            let mut ids: Vec<UnitigId> = others.map(|(_, id)| id).collect();
            ids.dedup();
            Verdict::Alleles(ids)
        } else if anchor.kmers <= LONGEST_REPEAT_KMERS {
            Verdict::Repeat
        } else {
            Verdict::Open
        }
    }

    /// Whether an end that is [`Verdict::Unique`] offers to be joined by its first connection. `len` and `stop` are
    /// those of its own extension. Two ends are joined if both offer, and if they are the same where they overlap.
    /// When alleles are collapsed they may differ there, and the anchor that is spelt first has its way.
    pub fn offers_join(&self, end: UnitigEnd, connection: &Connection, len: usize, stop: Stop) -> bool {
        let reaches_neighbour = len as i32 >= connection.gap + self.k as i32;
        connection.neighbour.unitig() != end.unitig() && (reaches_neighbour || stop != Stop::Repeat)
    }

    /// Whether a unitig that is joined to nothing becomes a contig, if it is long enough. An [`Role::Anchor`] is
    /// written with its two extensions, whose whole lengths are given. A deep repeat is not written, since the
    /// extensions that ran into it have put it into the contig of each copy. A repeat of ordinary depth may lie between
    /// alleles that are not written themselves, so it is.
    ///
    /// An anchor that is as short as one substitution makes it may be an error that recurs in the reads of a large
    /// repeat. Its reads then come from many copies, so their mates agree on nothing.
    pub fn is_written_alone(&self, unitig: Coverage, role: Role, extensions: [usize; 2]) -> bool {
        let mates_agree = extensions.iter().all(|&len| len as u64 > self.kmers_per_read);
        let least_depth = Depth::percent(if self.is_heterozygous && !self.collapses { 30 } else { 60 });
        match role {
            Role::NoAnchor => true,
            Role::Anchor => unitig.kmers > self.k as u64 || self.depth(unitig) >= least_depth && mates_agree,
            Role::Repeat => !self.depth(unitig).is_deep(),
            Role::Allele => false,
        }
    }

    /// Whether a unitig is written to `alternates.fa`. That is so if it has been set aside as the other allele, and is
    /// as long as a contig must be. An allele of at most 2k k-mers may differ by just one or two substitutions,
    /// and is then no sequence of its own.
    pub fn is_alternate(&self, unitig: Coverage, role: Role) -> bool {
        let k = self.k as u64;
        role == Role::Allele && unitig.kmers > 2 * k && unitig.kmers + k > self.min_contig_len as u64
    }

    /// How many bases are cut from an open end of a contig, whose outermost `flank` bases come from an extension.
    /// `inwards` gives the bases of the contig from that end on, on either strand, before any are cut.
    ///
    /// In a tandem repeat whose unit is shorter than the range of the inserts, the mates of a neighbouring unit can
    /// be placed on this one, and may all agree on a variant that it does not have. So there the flank is kept only as
    /// far as the reads reach that have a k-mer in the anchor, because their places are exact.
    pub fn doubtful_bases(&self, flank: usize, inwards: impl Iterator<Item = u8>) -> usize {
        let from_mates = flank.saturating_sub(self.kmers_per_read as usize - 1);
        let is_doubtful = from_mates > 0 && has_tandem_repeat(&inwards.take(SEARCHED_BASES).collect::<Vec<_>>());
        if is_doubtful { from_mates } else { 0 }
    }

    /// The total count of a contig of `len` bases whose unitigs have this coverage together. The k-mers between them
    /// are taken to have the same mean count, since those of a repeat are counted for all of its copies at once.
    pub fn total_count(&self, unitigs: Coverage, len: usize) -> u64 {
        (u128::from(unitigs.total_count) * (len + 1 - self.k) as u128 / u128::from(unitigs.kmers)) as u64
    }
}
