//! Decides which unitigs are artifacts of sequencing errors.
//!
//! Cleaning removes a unitig only if it is short, its mean count is low enough for an error, *and* it is a dead end or
//! a weak branch at both of its ends. Relative coverage alone would remove any single-copy sequence next to a repeat,
//! and the shape of the graph alone would pop the bubbles that the subgenomes of a polyploid make.
//!
//! The errors of a very deep molecule, such as a plastid, recur until they are as frequent as the genome's own k-mers. So a
//! short branch is also removed if it is [so faint](EndKind::FaintBranch) beside another that it could be that one's error.
//! But the nucleus has copies of pieces of the plastid, whose own variants can be just as faint. No count tells one of those
//! from a frequent error, so a branch that could be either is taken out of the graph and [kept](Rules::is_minor_variant).
//!
//! The rules judge each end of a unitig by what is at its junction, the (k-1)-mer at that end:
//!
//! - The end is a *dead end* if no unitig ends on the other side of the junction. The two ends of a cycle are on
//!   opposite sides of one junction. At a junction that is its own reverse complement, every end is on both sides.
//! - The *branches* are the unitigs that end on the same side of the junction, including the unitig itself.

use std::iter::Sum;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::pairs::LEAST_ANCHOR_KMERS;
use crate::{LEAST_MIN_COUNT, Rules};

/// The most times that artifacts are removed. The first pass finds nearly all of them, except in a very deep molecule, whose
/// errors have errors of their own.
pub const MOST_CLEANING_PASSES: usize = 16;
/// In so many passes, both ends of a unitig must show it to be an artifact. That frees most errors of their own branches,
/// so that each is removed whole. Cleaning ends with the first later pass that removes nothing.
pub const CAUTIOUS_PASSES: usize = 3;

/// No branch of one copy is faint beside one that has less than so many times its mean count.
const LEAST_FAINT_RATIO: u64 = 50;
/// The same for a branch of more than one copy. Such a branch marks no place in the genome, so less is lost with it.
const LEAST_FAINT_RATIO_OF_REPEAT: u64 = 16;
/// A branch has more than one copy if it is deeper than so many tenths of one.
const MOST_SINGLE_COPY_TENTHS: u64 = 16;
/// Errors are not spread evenly, and a faint branch may have so many times the usual count of one, if the deeper branch has
/// k/2 k-mers. In a repeat of many copies true variants are everywhere, so there no deep unitig is nearly as long.
const MOST_UNEVENNESS: u64 = 14;

/// Below this mean count, in tenths, the errors of a molecule seldom recur.
pub(crate) const LEAST_DEEP_TENTHS: u64 = 2000;

/// A deep branch of so many k-mers makes a faint one [lone](EndKind::LoneFaintBranch).
const LEAST_UNBRANCHED_KMERS: u64 = 4;

/// A thin island of more k-mers than this can be an anchor, which pairs extend.
const MOST_THIN_ISLAND_KMERS: u64 = LEAST_ANCHOR_KMERS - 1;

/// A short tip is a likely error if its mean count is at most this many tenths above [`Rules::error_tenths`].
const TIP_MARGIN_TENTHS: u64 = 15;

/// The length and the depth of a unitig, which is all that the rules know about it besides its ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// The number of k-mers in the unitig.
    pub kmers: u64,
    /// The sum of their counts.
    pub total_count: u64,
    /// Whether [alleles have been merged](crate::pairs::Bubble) in it, so that its reads are of two haplotypes.
    pub has_alleles: bool,
}

impl Coverage {
    /// The coverage of a unitig in which no alleles have been merged.
    #[inline]
    pub const fn new(kmers: u64, total_count: u64) -> Self {
        Self { kmers, total_count, has_alleles: false }
    }

    /// The mean count of its k-mers, in tenths.
    pub(crate) fn mean_tenths(self) -> u64 {
        (10 * u128::from(self.total_count) / u128::from(self.kmers)) as u64
    }

    /// Whether it is rarer than any error that is solid by default. It is then in the graph because it was carried or rescued.
    pub(crate) fn is_below_solid(self) -> bool {
        self.total_count < LEAST_MIN_COUNT * self.kmers
    }
}

/// Gives the coverage of several unitigs together.
impl AddAssign for Coverage {
    fn add_assign(&mut self, other: Self) {
        self.kmers += other.kmers;
        self.total_count += other.total_count;
        self.has_alleles |= other.has_alleles;
    }
}

impl Sum for Coverage {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut all = Self::default();
        parts.for_each(|part| all += part);
        all
    }
}

impl Coverage {
    /// Whether the mean count is more than twice that of `other`.
    fn is_much_deeper_than(self, other: Self) -> bool {
        u128::from(self.total_count) * u128::from(other.kmers)
            > 2 * u128::from(other.total_count) * u128::from(self.kmers)
    }

    fn mean_is_at_most(self, tenths: u64) -> bool {
        10 * u128::from(self.total_count) <= u128::from(tenths) * u128::from(self.kmers)
    }
}

/// How one end of a unitig is attached to the rest of the graph, from the loosest kind to the firmest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EndKind {
    /// No unitig continues from this end.
    DeadEnd,
    /// It is a doubtful branch, and lone like the next kind.
    LoneDoubtfulBranch,
    /// It is faint beside a branch that runs on for several k-mers, as one seldom does in a repeat of many copies.
    LoneFaintBranch,
    /// It is faint, but only an unusually frequent error would reach its count, so it may be true.
    DoubtfulBranch,
    /// The unitig is short, and another branch is so deep that an error in its reads can reach the unitig's count.
    FaintBranch,
    /// Another branch at the same place has more than twice the mean count.
    WeakBranch,
    /// The graph continues, and no other branch is much deeper.
    Supported,
}

/// The kinds of unitig that cleaning removes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Artifact {
    /// It is attached to nothing.
    Island,
    /// It branches off a deeper path and leads nowhere. An error near the end of a read makes one.
    Tip,
    /// It branches off a deeper path at both ends. That is the weak side of a bubble if the two paths are the same, and
    /// an erroneous connection if they are not. Both are removed, so there is no need to find out which it is.
    BubbleOrErroneousConnection,
    /// It is a lone faint branch at one end, or what is left of one. At the other it meets further errors, which are about as frequent as itself.
    PartOfError,
}

impl Rules {
    /// The branches of a junction as [`Rules::end_kind`] is to see them, given the unitigs on its other side.
    ///
    /// Where frequent errors lie side by side, each would keep the other's deep branch too short to show it up. So a branch
    /// that continues a long unitig of its own depth counts as unbranched itself.
    pub fn continued(
        &self,
        branches: impl Iterator<Item = Coverage>,
        neighbours: impl Iterator<Item = Coverage>,
    ) -> impl Iterator<Item = Coverage> {
        let trunk = neighbours.filter(|it| 2 * it.kmers >= self.k as u64).max_by_key(|it| it.mean_tenths());
        let is_deep = move |it: Coverage| {
            it.mean_tenths() >= LEAST_DEEP_TENTHS && trunk.is_some_and(|trunk| !it.is_much_deeper_than(trunk))
        };
        branches.map(move |it| match it.kmers < LEAST_UNBRANCHED_KMERS && is_deep(it) {
            true => Coverage::new(LEAST_UNBRANCHED_KMERS, it.total_count * LEAST_UNBRANCHED_KMERS / it.kmers),
            false => it,
        })
    }

    /// Classifies one end of a unitig. `branches` are the unitigs that end on the same side of its junction.
    pub fn end_kind(
        &self,
        unitig: Coverage,
        is_dead_end: bool,
        branches: impl IntoIterator<Item = Coverage>,
    ) -> EndKind {
        if is_dead_end {
            return EndKind::DeadEnd;
        }
        let kind = |branch: Coverage| match branch.is_much_deeper_than(unitig) {
            false => EndKind::Supported,
            true if self.could_be_chain_of_errors(unitig, branch) => EndKind::DoubtfulBranch,
            true if !self.could_be_misread(unitig, branch) => EndKind::WeakBranch,
            true => match (branch.kmers >= LEAST_UNBRANCHED_KMERS, self.stands_out(unitig, branch)) {
                (true, true) => EndKind::LoneDoubtfulBranch,
                (true, false) => EndKind::LoneFaintBranch,
                (false, true) => EndKind::DoubtfulBranch,
                (false, false) => EndKind::FaintBranch,
            },
        };
        branches.into_iter().map(kind).min().unwrap_or(EndKind::Supported)
    }

    /// Says what kind of artifact a unitig is, given both of its ends, or returns `None` if it stays in the graph. Passes
    /// are numbered from 0.
    ///
    /// Unless a unitig [could be an error](Rules::could_be_error) by its count alone, the cluster tells it only of its dead
    /// and its faint ends. A new rule that needs to know more of it must change that too.
    pub fn artifact(&self, unitig: Coverage, ends: [EndKind; 2], pass: usize) -> Option<Artifact> {
        use EndKind::{DeadEnd, LoneDoubtfulBranch, LoneFaintBranch, Supported, WeakBranch};
        let k = self.k as u64;
        let [looser, firmer] = [ends[0].min(ends[1]), ends[0].max(ends[1])];
        let is_artifact = match firmer {
            Supported => false,
            WeakBranch => self.could_be_error(unitig),
            // Two errors seldom recur together without their flanks, so a longer island is a thinly read stretch. So is a shorter
            // one that an earlier round has left.
            DeadEnd => {
                let most = if self.is_thin_piece(unitig) { k.min(MOST_THIN_ISLAND_KMERS) } else { k };
                unitig.kmers <= most && self.could_be_error(unitig) || self.could_be_misread(unitig, self.deepest())
            }
            _ => true,
        };
        match (looser, firmer) {
            (_, DeadEnd) if is_artifact => Some(Artifact::Island),
            (DeadEnd, _) if is_artifact => Some(Artifact::Tip),
            _ if is_artifact => Some(Artifact::BubbleOrErroneousConnection),
            (LoneDoubtfulBranch | LoneFaintBranch, _) if unitig.kmers <= k && pass >= CAUTIOUS_PASSES => {
                Some(Artifact::PartOfError)
            }
            // No true repeat comes to a dead end, but a tangle of errors does once it has been cut off.
            (DeadEnd, _)
                if pass >= CAUTIOUS_PASSES
                    && self.is_repeat(unitig)
                    && self.could_be_misread(unitig, self.deepest()) =>
            {
                Some(Artifact::PartOfError)
            }
            _ => None,
        }
    }

    /// Whether an artifact of the last round is a *minor variant*, which is written as an alternate. It stands out from the
    /// usual errors of what it branches off.
    pub fn is_minor_variant(&self, unitig: Coverage, ends: [EndKind; 2]) -> bool {
        use EndKind::{DoubtfulBranch, FaintBranch, LoneDoubtfulBranch, LoneFaintBranch};
        let is_doubtful = ends.iter().any(|end| matches!(end, LoneDoubtfulBranch | DoubtfulBranch));
        (is_doubtful
            || self.is_repeat(unitig) && self.stands_out(unitig, self.deepest())
            || self.exceeds_chance(unitig, self.deepest()))
            && !ends.iter().any(|end| matches!(end, LoneFaintBranch | FaintBranch))
    }

    /// Whether a unitig is more frequent than the usual errors of a very deep one, or than chance makes any of even errors.
    pub(crate) fn stands_out(&self, unitig: Coverage, deep: Coverage) -> bool {
        !unitig.mean_is_at_most(self.error_tenths + self.usual_error_tenths(deep)) || self.exceeds_chance(unitig, deep)
    }

    /// Whether only a few in a million errors of a very deep unitig would reach the count of this one, if all were equally likely.
    ///
    /// The number of reads with one error is Poisson distributed. Each has only some of the k-mers of a long unitig, and so weighs
    /// less than one in their mean. The limit is 4.5 standard deviations above that mean, with a term for the skew.
    fn exceeds_chance(&self, unitig: Coverage, deep: Coverage) -> bool {
        let mean = (u128::from(deep.mean_tenths()) * u128::from(self.mean_misread_millionths) / 1_000_000) as u64;
        let kmers = unitig.kmers.min(self.k as u64);
        let (fewer, more) = (kmers.min(self.kmers_per_read), kmers.max(self.kmers_per_read));
        let weight_percent = 100 * fewer * (3 * more - fewer) / (3 * kmers * more);
        let limit = mean + (202 * mean * weight_percent / 100).isqrt() + 32 * weight_percent / 100;
        !unitig.mean_is_at_most(limit.max(self.error_tenths + TIP_MARGIN_TENTHS))
    }

    /// Stands for the deep branch of a unitig that has lost its own.
    pub(crate) fn deepest(&self) -> Coverage {
        Coverage::new(self.k as u64, self.k as u64 * self.deepest_count)
    }

    /// Whether a unitig is deeper than one copy.
    pub(crate) fn is_repeat(&self, unitig: Coverage) -> bool {
        self.copy_tenths.is_some_and(|copy| !unitig.mean_is_at_most(copy * MOST_SINGLE_COPY_TENTHS / 10))
    }

    /// Whether a unitig has at most half of the depth of one haplotype.
    pub(crate) fn is_too_thin_for_genome(&self, unitig: Coverage) -> bool {
        self.copy_tenths.is_some_and(|copy| unitig.mean_is_at_most(copy / 4))
    }

    /// Whether a unitig could be what is left of a thinly read stretch at a great k.
    fn is_thin_piece(&self, unitig: Coverage) -> bool {
        unitig.is_below_solid() && self.is_too_thin_for_genome(unitig)
    }

    /// The mean count, in tenths, that the usual errors in the reads of a very deep unitig stay below.
    fn usual_error_tenths(&self, deep: Coverage) -> u64 {
        (u128::from(deep.mean_tenths()) * u128::from(self.misread_millionths) / 1_000_000) as u64
    }

    /// Whether a unitig could come from one or two errors that recur in the reads of a much deeper one.
    fn could_be_misread(&self, unitig: Coverage, deeper: Coverage) -> bool {
        let k = self.k as u64;
        if unitig.kmers > 2 * k || !unitig.mean_is_at_most(deeper.mean_tenths() / LEAST_FAINT_RATIO_OF_REPEAT) {
            return false;
        }
        let usual = self.usual_error_tenths(deeper);
        let most = self.error_tenths + usual + usual * (MOST_UNEVENNESS - 1) * (2 * deeper.kmers - 1).min(k) / k;
        // The true variants of a repeat are mostly of one copy. If errors could reach that, they may also go beyond it.
        match self.copy_tenths.filter(|_| self.is_repeat(unitig)) {
            Some(copy) => copy <= most,
            // Here the deep molecule is itself the genome, and no true variant is at stake.
            None if self.is_too_thin_for_genome(unitig) && deeper.mean_tenths() >= LEAST_DEEP_TENTHS => {
                unitig.mean_is_at_most(most + 2 * MOST_UNEVENNESS * usual)
            }
            None => unitig.mean_is_at_most(most.min(deeper.mean_tenths() / LEAST_FAINT_RATIO)),
        }
    }

    /// Whether a unitig could come from three or four errors in a row, each of which a few reads of a very deep one share with the
    /// next. It could also be a thinly read stretch, so it is doubtful.
    fn could_be_chain_of_errors(&self, unitig: Coverage, deep: Coverage) -> bool {
        let k = self.k as u64;
        (2 * k + 1..=4 * k).contains(&unitig.kmers)
            && unitig.mean_is_at_most(self.error_tenths.min(2 * self.usual_error_tenths(deep)))
    }

    /// Whether a unitig is short enough and rare enough to come from errors. One wrong base makes at most k false
    /// k-mers, and the limit on the length allows for two wrong bases.
    pub fn could_be_error(&self, unitig: Coverage) -> bool {
        unitig.kmers <= 2 * self.k as u64 && unitig.mean_is_at_most(self.error_tenths)
    }

    /// Whether a unitig of the last round is long enough to be written.
    pub fn is_long_enough(&self, unitig: Coverage) -> bool {
        unitig.kmers + self.k as u64 > self.min_contig_len as u64
    }

    /// Whether a unitig that is too short for a contig is written as an alternate, because it is a piece of a deep molecule.
    /// Its errors or a second variant cut it into such pieces, and no contig of the genome runs through those.
    pub fn is_piece_of_molecule(&self, unitig: Coverage) -> bool {
        !self.is_long_enough(unitig) && self.molecule_tenths.is_some_and(|least| unitig.mean_tenths() >= least)
    }

    /// Whether one end of a unitig that survived cleaning makes it too likely to be an error to be written. `branches`
    /// are the unitigs that end on the same side of that end's junction, and must include the unitig itself.
    ///
    /// In a repeat of a thousand copies, the same error recurs in many reads, and its count comes near the coverage of
    /// single-copy sequence. The deeper the repeat, the higher the count that an error in it can have. Removing such a
    /// unitig from the graph would join its neighbours, which is wrong if it is a true variant. So unless it is a faint
    /// branch, it stays in the graph, where its neighbours still stop at the branch, and is only left out of the files.
    /// Where all branches are thin, nothing is there of which it could be an error.
    pub fn is_likely_error(
        &self,
        unitig: Coverage,
        is_dead_end: bool,
        branches: impl IntoIterator<Item = Coverage>,
    ) -> bool {
        let is_within = |margin_tenths| unitig.mean_is_at_most(self.error_tenths.saturating_add(margin_tenths));
        let deepest = branches.into_iter().max_by_key(|it| it.mean_tenths()).unwrap_or(unitig);
        let is_in_thin_stretch = self.is_thin_piece(unitig) && deepest.mean_is_at_most(self.error_tenths);
        let is_weak_tip = is_dead_end && is_within(TIP_MARGIN_TENTHS);
        unitig.kmers <= self.k as u64
            && !is_in_thin_stretch
            && (is_weak_tip || is_within(self.recurrent_error_tenths(deepest)))
    }

    /// The mean count, in tenths, that one particular error in the reads of a repeat can be expected to reach.
    fn recurrent_error_tenths(&self, repeat: Coverage) -> u64 {
        let millionths = u128::from(repeat.total_count) * u128::from(self.recurrent_error_millionths);
        (millionths / (100_000 * u128::from(repeat.kmers))) as u64
    }
}
