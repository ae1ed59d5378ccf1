//! How an end of an anchor is extended by the consensus of the reads that it has recruited.
//!
//! **The reads.** An end has *overhangs*, which begin exactly at it, and *mates*, whose places are known only to within
//! the range of the inserts. Reads that an anchor further back has recruited are first moved to this end: an overhang
//! loses the bases that now lie before the end, and a read that can no longer reach beyond the end is dropped. The
//! reads are then sorted by signature, overhangs before mates, by the start of the insert, by length and by their bases
//! packed in words. The first of each signature is kept, and of those the first [`MOST_READS`].
//!
//! **Placing mates.** The consensus begins as the last [`CONTEXT`] bases of the anchor. A mate's *seeds* are its words
//! of [`SEED`] bases at multiples of that length, except those that are [periodic](is_periodic). Whenever the last
//! [`SEED`] bases of the consensus so far, or any such word within the context, equal a seed of a mate that has not
//! been placed, the mate is placed there for good, provided that the insert is [allowed](super::Inserts::allows) and that
//! [`may_place`] allows its mismatches against the whole consensus so far. Words are tried from first to last, and so
//! are a mate's seeds. Only the first occurrence of a word is tried. A mate that matches a later unit of a tandem
//! repeat could as well belong to any other unit, and would make the repeat as short as the range of the inserts
//! allows.
//!
//! **Voting.** Each read that covers the next position votes for its base, and [`Caller::call`] decides. A read that
//! votes against the base that is taken has one more mismatch, and at [`MOST_MISMATCHES`] it stops voting: it comes from
//! another copy, or has an indel.
//!
//! **In a repeat.** If the votes end in [`Stop::Repeat`], the end is extended once more by its overhangs alone, and the longer
//! result is kept, with that stop. Their places are exact, so they cross a tandem repeat that a read spans, in which
//! the mates of later units would have outvoted them. Where alleles are expected, the mates that leave an array look like one. So within an array, a base that only
//! mates have gives way to one that two overhangs have.
//!
//! **Where the reads are thin.** A base is *confirmed* if it has at least two votes more than each other base, or if it
//! is called despite several votes for another. The first extension of an end takes no other base. A later one, which
//! only open ends get, may cross a *dip*: up to [`LONGEST_DIP`] unconfirmed bases in a row. Where no read is left to
//! vote, it also places one mate that overlaps the consensus by less than a seed: see [`Caller::short_overlaps`]. If no
//! confirmed base follows, the last read may still tell which anchor the confirmed ones have entered. So a join always rests on two
//! pairs, or on an overlap of the anchors, and no chimeric fragment can make one by itself. [`Reach`] says how much is kept, so that
//! few of the bases in a contig rest on one read.
//!
//! In a [mostly unique](PairRules::is_mostly_unique) genome every dip counts as long, and any read may name the anchor that begins where one does. The
//! [tips](super::tips) of the two sides close such a gap instead, so that each mends the errors of the other.

use std::ops::RangeInclusive;

use super::{Depth, PairRules};
use crate::Coverage;

/// The most reads that one end is extended with. Signatures are hashes, so these are a random sample.
pub const MOST_READS: usize = 255;
/// The most bases of the anchor itself that mates are compared with.
pub const CONTEXT: usize = 128;
const _: () = assert!(CONTEXT > thresh_dna::GREATEST_K, "the context holds the last k-mer of the anchor");
/// The length of a seed.
pub const SEED: usize = 16;
/// A read with this many mismatches no longer votes.
pub const MOST_MISMATCHES: usize = 4;
/// The most unconfirmed bases in a row. Two mates that are further apart than this are seldom connected by a third.
pub const LONGEST_DIP: usize = 128;
/// A *long* dip has more unconfirmed bases than this. A mate votes only after its first seed, so it confirms that many afterwards.
const LONGEST_SHORT_DIP: usize = SEED;
/// The most bases of a long dip that may be written before an anchor. Some are wrong as often as a base of a read is, so an extension writes
/// none where [spans](super::spans) can close the gap from both sides.
pub(super) const MOST_UNCONFIRMED_WRITTEN: usize = SEED + 4;
/// The last read leads into an anchor only if so many of the anchor's first bases are confirmed,
const LEAST_CONFIRMED_IN_ANCHOR: usize = SEED;
/// and a mate only if so many of its own are. The halves of a chimeric fragment have fewer in common.
const LEAST_CONFIRMED_IN_MATE: i32 = 2 * SEED as i32;
/// In thin reads, a thinner short anchor is too often an error, and a deeper one has too often two copies.
const DEPTHS_OF_A_TRUE_VARIANT: RangeInclusive<Depth> = Depth::percent(60)..=Depth::ONE;
/// The least overlap by which a mate is placed. One of the few dozen mates of an end has it by chance once in 20,000 times.
const LEAST_OVERLAP: usize = 10;

/// A consensus in which a word of this length occurs twice has run into a tandem repeat.
pub const TANDEM_WORD: usize = 24;
/// The least odds of one copy, in tenths, at which a disagreement is taken for alleles even after that. Elsewhere even odds are enough.
const LEAST_ODDS_IN_TANDEM_REPEAT: i64 = 150;

/// Whether a packed seed repeats itself with a period of up to 6 bases. Such a seed matches anywhere in a microsatellite.
#[inline]
pub fn is_periodic(seed: u32) -> bool {
    (1..=6).fold(false, |found, period| found | ((seed ^ seed >> (2 * period)) << (2 * period) == 0))
}

/// Whether a mate may be placed with so many mismatches, if `bases` of it lie before the end of the consensus.
#[inline]
pub fn may_place(mismatches: usize, bases: usize) -> bool {
    mismatches <= 1 + bases / 60
}

/// The numbers of reads that an end is extended with. Together they are at most [`MOST_READS`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadCounts {
    /// The reads that begin exactly at the end.
    pub overhangs: u8,
    /// The others.
    pub mates: u8,
}

/// What to do at one position of an extension.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    /// Take this base. At most one read has each of the others.
    Clear(u8),
    /// Take this base, although several reads agree on another. They are few enough to be strays: in a large family of
    /// repeats, a sequencing error now and then turns a read of another copy into one that matches the anchor. Or
    /// they come from a faint relative, such as a piece of the plastid in the nucleus.
    Contested(u8),
    /// Take this base as one of two alleles. The reads that have another base stop voting.
    Allele(u8),
    /// Take this base for now. It leads by a single vote, and is written only if a confirmed base follows.
    Unconfirmed(u8),
    /// The extension ends.
    Stop(Stop),
}

/// Why an extension ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Stop {
    /// Too few reads go on, or the extension is as long as the longest insert.
    #[default]
    OutOfReads,
    /// The reads disagree. The end may still be joined by the extension of another anchor that runs into it.
    Disagreement,
    /// The reads disagree, and there is a second sign of a repeat: the anchor is deep, or a tandem repeat has begun.
    /// The end is not joined to anything beyond this point.
    Repeat,
}

/// Calls the bases of one extension.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    is_deep: bool,
    expects_alleles: bool,
    expects_minor_variants: bool,
    /// It is neither two copies nor a single allele, whose reads would all agree.
    is_surely_one_copy: bool,
    /// Whether a single read of the anchors can be followed.
    may_cross_dips: bool,
    crosses_dips: bool,
    most_unconfirmed: usize,
    is_mostly_unique: bool,
    k: usize,
}

impl PairRules {
    /// The caller for an end whose reads were recruited by anchors that have this coverage together.
    pub fn caller(&self, anchors: Coverage) -> Caller {
        let odds = self.odds_of_one_copy(anchors);
        let is_one_allele = anchors.kmers <= 5 * self.k as u64 / 4 && self.depth(anchors) < Depth::OF_BOTH_HAPLOTYPES;
        Caller {
            is_deep: self.depth(anchors).is_deep() && !(self.is_short(anchors) && self.may_be_deep_by_chance(anchors)),
            expects_alleles: self.expects_alleles(anchors.has_alleles) && odds >= 0,
            expects_minor_variants: self.expects_minor_variants(anchors),
            is_surely_one_copy: odds >= LEAST_ODDS_IN_TANDEM_REPEAT && !is_one_allele,
            may_cross_dips: !self.is_short(anchors)
                || self.is_thin_and_inbred() && DEPTHS_OF_A_TRUE_VARIANT.contains(&self.depth(anchors)),
            crosses_dips: false,
            most_unconfirmed: if self.uses_spans() { 0 } else { MOST_UNCONFIRMED_WRITTEN },
            is_mostly_unique: self.is_mostly_unique,
            k: self.k,
        }
    }
}

impl Caller {
    /// The same caller for an end that is extended again.
    ///
    /// An anchor that one or two substitutions could make may be an error that recurs in a repeat. Each of its reads then
    /// comes from another copy, so no single one of them is followed, unless the reads are thin and its depth is that of a true variant.
    pub fn for_later_extension(self) -> Self {
        Self { crosses_dips: self.may_cross_dips, ..self }
    }

    /// The overlaps that are tried, in this order, when no read covers the next position. For each, the mates that have not
    /// been placed are tried in their order. The first one is placed that is longer than a seed, whose first seed is not
    /// periodic, that begins with those last bases of the consensus, and whose insert is then allowed.
    pub fn short_overlaps(self) -> impl Iterator<Item = usize> {
        (if self.crosses_dips { LEAST_OVERLAP } else { SEED }..SEED).rev()
    }

    /// The reach of an extension that begins after `context` bases, before any base is called.
    pub fn reach(self, context: usize) -> Reach {
        Reach {
            called: context,
            confirmed: context,
            contested: None,
            long_dip: None,
            trusts_last_read: true,
            most_unconfirmed: self.most_unconfirmed,
            is_mostly_unique: self.is_mostly_unique,
            k: self.k,
        }
    }

    /// Decides from the number of votes for each base. `of_overhangs` gives those of the overhangs alone, and `consensus` is the context
    /// and the extension so far.
    #[inline(always)]
    pub fn call(
        self,
        votes: [u8; 4],
        of_overhangs: impl FnOnce() -> [u8; 4],
        consensus: &(impl Consensus + ?Sized),
        reach: &Reach,
    ) -> Call {
        let base = (0..4).max_by_key(|&base| votes[base]).expect("there are four bases");
        let rival = (0..4).filter(|&other| other != base).map(|other| votes[other]).max().expect("three are left");
        let (top, rival, base) = (u32::from(votes[base]), u32::from(rival), base as u8);
        if rival < 2 {
            let dip = consensus.bases() - reach.confirmed;
            let is_long_dip_in_tandem_repeat = || dip >= MOST_UNCONFIRMED_WRITTEN && consensus.ends_in_tandem_repeat();
            return match top - rival {
                2.. => Call::Clear(base),
                1 if self.crosses_dips && dip < LONGEST_DIP && !is_long_dip_in_tandem_repeat() => {
                    Call::Unconfirmed(base)
                }
                _ => Call::Stop(Stop::OutOfReads),
            };
        }
        let exact = of_overhangs();
        let (is_of_mates, by_overhangs) =
            (exact[usize::from(base)] == 0, (0..4).filter(|&it| exact[it] >= 2).max_by_key(|&it| exact[it]));
        let may_be_allele = || self.expects_alleles && (self.is_surely_one_copy || !consensus.has_tandem_repeat());
        if let Some(other) =
            by_overhangs.filter(|_| is_of_mates && consensus.ends_in_tandem_repeat() && may_be_allele())
        {
            Call::Allele(other as u8)
        } else if top >= 8 * rival {
            Call::Contested(base)
        } else if may_be_allele() {
            Call::Allele(base)
        } else if consensus.has_tandem_repeat() {
            Call::Stop(Stop::Repeat)
        } else if self.expects_minor_variants && top >= 2 * rival {
            Call::Allele(base)
        } else if top >= 3 * rival {
            Call::Contested(base)
        } else if self.is_deep {
            Call::Stop(Stop::Repeat)
        } else {
            Call::Stop(Stop::Disagreement)
        }
    }
}

/// How much of a consensus is kept.
///
/// Where it thins out, one read may be all that holds a whole k-mer of the next anchor, although that anchor has ample reads of its
/// own. Only the bases before the anchor are written. So the consensus is kept far enough to hold a k-mer of any anchor that
/// begins among the bases that may be written.
pub struct Reach {
    /// The length of the consensus.
    called: usize,
    /// Its length up to its last confirmed base.
    confirmed: usize,
    /// The first position at which several reads were outvoted.
    contested: Option<usize>,
    /// The start of the first long dip.
    long_dip: Option<usize>,
    /// Whether the reads in the last dip had long agreed with others before it.
    trusts_last_read: bool,
    most_unconfirmed: usize,
    is_mostly_unique: bool,
    k: usize,
}

impl Reach {
    /// Notes that the next base has been taken, given where in the consensus each mate starts that has voted.
    #[inline]
    pub fn note(&mut self, call: Call, mut mates: impl Iterator<Item = i32>) {
        match call {
            Call::Unconfirmed(_) => {
                let dip = self.called - self.confirmed;
                self.trusts_last_read = (dip == 0 || self.trusts_last_read)
                    && mates.all(|start| start + LEAST_CONFIRMED_IN_MATE <= self.confirmed as i32);
                let is_long = self.is_mostly_unique || dip == LONGEST_SHORT_DIP;
                self.long_dip = self.long_dip.or(is_long.then_some(self.confirmed));
            }
            Call::Clear(_) => self.confirmed = self.called + 1,
            _ => (self.contested, self.confirmed) = (self.contested.or(Some(self.called)), self.called + 1),
        }
        self.called += 1;
    }

    /// Notes that so many [clear](Call::Clear) bases have been taken, and at least one.
    #[inline]
    pub fn note_clear(&mut self, bases: usize) {
        self.called += bases;
        self.confirmed = self.called;
    }

    /// The length of the consensus that is kept, and why it ends there, given why the calling ended.
    pub fn kept(&self, stop: Stop) -> (usize, Stop) {
        let limit = self.long_dip.map_or(usize::MAX, |start| start + self.most_unconfirmed + self.k);
        let by_one_read = match self.trusts_last_read {
            _ if self.is_mostly_unique => self.k,
            true => self.k.saturating_sub(LEAST_CONFIRMED_IN_ANCHOR),
            false => 0,
        };
        let len = limit.min(self.called).min(self.confirmed + by_one_read);
        (len, if limit < self.confirmed { Stop::OutOfReads } else { stop })
    }

    /// The length of the consensus that may be written at an open end of a contig.
    pub fn uncontested(&self) -> usize {
        [self.contested, self.long_dip].into_iter().flatten().fold(self.confirmed, usize::min)
    }
}

/// What a [`Caller`] needs to know of the context and the extension so far.
pub trait Consensus {
    /// The number of its bases.
    fn bases(&self) -> usize;

    /// Whether its last word occurs in it before. A single read must not decide how many copies of the unit there are.
    fn ends_in_tandem_repeat(&self) -> bool;

    /// Whether any word occurs in it twice. In a tandem repeat, mates from later copies are placed on the first, and may
    /// outvote the reads that belong there.
    fn has_tandem_repeat(&self) -> bool;
}

/// A byte for each base.
impl Consensus for [u8] {
    fn bases(&self) -> usize {
        self.len()
    }

    fn ends_in_tandem_repeat(&self) -> bool {
        let mut words = self.windows(TANDEM_WORD);
        words.next_back().is_some_and(|last| words.any(|word| word == last))
    }

    #[cold]
    fn has_tandem_repeat(&self) -> bool {
        let mut word = 0;
        let words = self.iter().map(|&base| {
            word = word >> 2 | u64::from(base) << (2 * TANDEM_WORD - 2);
            word
        });
        let mut words: Vec<u64> = words.skip(TANDEM_WORD - 1).collect();
        words.sort_unstable();
        words.windows(2).any(|two| two[0] == two[1])
    }
}

impl Stop {
    /// Whether several reads disagreed with the rest in a first extension that ended for this reason.
    pub fn is_disputed(self, len: usize, uncontested: usize) -> bool {
        self == Self::Disagreement || uncontested < len
    }

    /// Whether an extension of `len` bases that ended for this reason replaces an earlier one of the same end.
    pub fn replaces(self, len: usize, earlier_len: usize) -> bool {
        len >= earlier_len || self != Self::OutOfReads
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;
    use crate::pairs::DepthSurvey;

    #[test]
    fn in_thin_reads_twice_the_depth_of_a_short_anchor_is_no_sign_of_a_repeat() {
        let call = |(copy, kmers, copies): (u64, u64, u64)| {
            let rules = DepthSurvey::new(Some(10 * copy)).rules(&Options::DEFAULT, 61, |k| 151 - k as u64);
            let caller = rules.caller(Coverage::new(kmers, kmers * copy * copies));
            caller.call([3, 2, 0, 0], || [3, 2, 0, 0], &[0, 1, 2][..], &caller.reach(3))
        };
        assert_eq!(call((7, 110, 2)), Call::Stop(Stop::Disagreement));
        assert_eq!([(7, 110, 3), (7, 130, 2), (20, 110, 2)].map(call), [Call::Stop(Stop::Repeat); 3]);
    }
}
