//! Threads an extension through the anchors, as if it were a long and accurate read.

use super::anchors::LEAST_ANCHOR_KMERS;
use super::{PairRules, Position};
use crate::UnitigEnd;

/// The most hits in a path.
pub const MOST_HITS: usize = 20;
/// A [probe](PairRules::probes) starts at most so many bases after the one before, if an indexed k-mer does.
pub const PROBE_SPACING: usize = LEAST_ANCHOR_KMERS as usize;
/// The most anchors behind an open end that give it their reads when it is extended again.
pub const MOST_ANCHORS_BEHIND: usize = 4;
/// The most times that the open ends are extended again.
pub const MOST_LATER_EXTENSIONS: usize = 5;

/// Whether the open ends are extended once more, given their numbers before and after the last time.
///
/// Mates lie a whole insert from their anchor. If the reads are much shorter than the inserts, only an anchor or a
/// chain that is nearly as long as an insert has reads for every base beyond it. Chains then grow outwards from the
/// long anchors, and each time join a good share of the open ends. With reads of 150 bases at 40x, the first time joins
/// less than a tenth.
pub fn is_worth_extending_again(open_before: u64, open_now: u64) -> bool {
    8 * open_now < 7 * open_before
}

/// The most bases in a difference between two alleles that can be told from a misplaced hit.
pub(super) const LONGEST_SMALL_INDEL: i32 = 50;
/// An extension that has the other allele of a site lacks the anchor's k-mers over that site. Where alleles are expected,
/// it runs through a long anchor if this percentage of its probes there are found. An anchor of fewer than 2k k-mers must
/// be found whole, because a part of it may well be another copy's. In one that has merged alleles, a single probe is enough.
const LEAST_PERCENT_FOUND: usize = 40;
/// Where a gap in coverage breaks each of two alleles, one anchor ends in the first and the next begins in the second.
/// They may then have this many positions in common.
const MOST_COMMON_KMERS: i32 = 100;
/// The second of them must go on for more than this many k-mers.
const LEAST_NEW_KMERS: i32 = 20;

/// An anchor that an extension runs into.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hit {
    /// The end by which the extension would leave it.
    pub exit: UnitigEnd,
    /// Where its first base lies, counted from the first base of the extension.
    pub start: i32,
    /// The number of its k-mers, up to [`Position::FAR`].
    pub kmers: i32,
    /// The byte of its [`Depth`](super::Depth).
    pub depth: u8,
    /// Whether the first probe within it was found at its place, and whether the last was.
    pub is_exact: [bool; 2],
}

impl PairRules {
    /// Chooses the k-mers of an extension that are looked up, among those that are [indexed](super::is_indexed). Each is
    /// given by where it starts, counted from the first base of the extension, so the first ones begin in the anchor.
    ///
    /// They are the first, the last, and as few between those as leave no room for an anchor to be missed.
    pub fn probes(&self, indexed: impl Iterator<Item = i32>) -> impl Iterator<Item = i32> {
        let (mut indexed, mut last_probe) = (indexed.peekable(), None);
        std::iter::from_fn(move || {
            let mut probe = indexed.next()?;
            let reach = last_probe.map_or(probe, |last| last + PROBE_SPACING as i32);
            while let Some(further) = indexed.next_if(|&next| next <= reach) {
                probe = further;
            }
            last_probe = Some(probe);
            last_probe
        })
    }

    /// Lists the anchors that an extension runs through, given each of its probes with what was found for it.
    ///
    /// A unitig can consist of a single-copy part and a repeat, if the reads lack the branch between the two. The
    /// extensions of the repeat's other copies then match only part of it, and must not count as running through it.
    pub fn find_path(&self, probes: &[(i32, Option<Position>)], path: &mut Vec<Hit>) {
        path.clear();
        for &(at, position) in probes {
            let Some(Position { end: exit, before, after, depth, has_alleles }) = position else { continue };
            let (start, kmers) = (at - i32::from(before), i32::from(before) + 1 + i32::from(after));
            if path.len() == MOST_HITS || !self.may_follow(path.last(), exit, start, kmers) {
                continue;
            }
            let indel = if self.expects_alleles(has_alleles) { LONGEST_SMALL_INDEL } else { 0 };
            let within = probes.iter().filter(|(at, _)| (start..start + kmers).contains(at));
            // How far from its expected place in this anchor each probe was found.
            let mut shifts = within.map(|&(at, found)| {
                found.filter(|it| it.end == exit).map(|it| (at - i32::from(it.before) - start).abs())
            });
            let found = shifts.clone().flatten().filter(|&shift| shift <= indel).count();
            let may_hold_alleles = self.expects_alleles(has_alleles) && kmers >= 2 * self.k as i32;
            let least_percent = if may_hold_alleles { LEAST_PERCENT_FOUND } else { 100 };
            if has_alleles || 100 * found >= least_percent * shifts.clone().count() {
                let enters_exactly = start > -(self.k as i32) && shifts.clone().next() == Some(Some(0));
                let is_exact = [enters_exactly, shifts.next_back() == Some(Some(0))];
                path.push(Hit { exit, start, kmers: kmers.min(Position::FAR.into()), depth: depth.0, is_exact });
            }
        }
    }

    /// Whether an anchor at this place can come next on a path, after its `last` hit or else after its source.
    fn may_follow(&self, last: Option<&Hit>, exit: UnitigEnd, start: i32, kmers: i32) -> bool {
        let first_free = last.map_or(1 - self.k as i32, |last| last.start + last.kmers);
        if !self.collapses {
            return start >= first_free;
        }
        let is_staggered = start >= first_free - MOST_COMMON_KMERS && start + kmers > first_free + LEAST_NEW_KMERS;
        // After an indel, the same anchor is found again a little further on.
        (start >= first_free || is_staggered) && last.is_none_or(|last| last.exit != exit && last.start < start)
    }
}
