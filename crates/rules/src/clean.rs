//! Decides which unitigs leave the graph, and which of those are deleted.
//!
//! Only [the one test](crate::trusted) says what is an error, and only what fails it is deleted. But the errors of a deep
//! molecule are not spread evenly, so some pass it, and would cut the molecule to pieces. Therefore a branch also leaves the graph
//! if it is merely *faint*. It is then [set aside](crate::alternates), since it may as well be a true variant.
//!
//! Removing a branch joins its neighbours, which is wrong if it is true. So a thin branch stays unless another is far deeper:
//! in a thinly read stretch of a polyploid, such branches are all that keeps the subgenomes apart.
//!
//! The rules judge each end of a unitig by what is at its junction, the (k-1)-mer at that end:
//!
//! - The end is a *dead end* if no unitig ends on the other side of the junction. The two ends of a cycle are on
//!   opposite sides of one junction. At a junction that is its own reverse complement, every end is on both sides.
//! - The *branches* are the unitigs that end on the same side of the junction, including the unitig itself. If it is an
//!   error, one of them has the neighbours of its k-mers.

use crate::thresholds::{GAP_FILLING_K, is_thin};
use crate::trusted::least_trusted_count;
use crate::{Coverage, Rules};

/// The most times that artifacts are removed. The first pass finds nearly all of them, except in a very deep molecule, whose
/// errors have errors of their own.
pub const MOST_CLEANING_PASSES: usize = 16;
/// In so many passes, both ends of a unitig must show it to be an artifact. That frees most errors of their own branches,
/// so that each is removed whole. Cleaning ends with the first later pass that removes nothing.
pub const CAUTIOUS_PASSES: usize = 3;

/// See [`Rules::least_ratio`].
const LEAST_RATIO: u64 = 4;
/// A branch that is too thin for the genome, or a substitution on one strand, is faint beside so many times its mean count,
const THIN_RATIO: u64 = 8;
/// and any other only from this ratio on.
const FAINT_RATIO: u64 = 16;
/// It then has at most so many times the mean count of an error: the first number beside a short branch, and the second beside
/// one of k/2 k-mers. In a repeat of many copies true variants are everywhere, so there no deep unitig is nearly as long.
const UNEVENNESS: [u64; 2] = [3, 73];
/// A deep branch of so many k-mers makes a short one lone.
const LEAST_UNBRANCHED_KMERS: u64 = 4;

/// A variant is [spared](Rules::is_spared) beside a branch of fewer k-mers than this, unless it has this mean count, in tenths.
const LEAST_MOLECULE_KMERS: u64 = 13;
const LEAST_UNSPARED_TENTHS: u64 = 120;
/// Where the mean count of an error reaches so many tenths, uneven errors are dense enough to spare one another.
const DENSE_TENTHS: u64 = 5;
/// There a variant must exceed that count by so many times more for each further k-mer of the branch.
const SPARED_RATIO_PER_KMER: u64 = 6;

/// Where the mean count of an error reaches so many tenths, errors recur so often that they form *chains*: a read with two
/// errors bridges the k-mers of one to those of the other.
const RECURRING_TENTHS: u64 = 3;
/// A chain has at most so many times k k-mers,
const LONGEST_CHAIN: u64 = 8;
/// and at most this mean count, in tenths, unless its errors depend on the context, and so are on one strand.
const MOST_CHAIN_TENTHS: u64 = 30;
/// Below this mean count, in tenths, chance often puts true reads on one strand,
const LEAST_LOPSIDED_TENTHS: u64 = 40;
/// and from this one on it seldom does.
const SURELY_LOPSIDED_TENTHS: u64 = 100;

/// A short tip is a likely error if its mean count is at most this many tenths above [`Rules::error_tenths`].
const TIP_MARGIN_TENTHS: u64 = 15;
/// From this mean count on, in tenths, a short tip is no piece of a thinly read stretch.
const LEAST_ABRUPT_TENTHS: u64 = 50;
/// Below this mean count, in tenths, a minor strain cannot be told from a subgenome in a thinly read stretch.
const LEAST_STRAIN_TENTHS: u64 = 100;
/// A minor variant has at most this percentage of one copy's depth.
const MOST_PERCENT_OF_VARIANT: u64 = 35;
/// The round at a small k chooses between two strains only if one copy has this mean count, in tenths,
const LEAST_TENTHS_TO_CHOOSE: u64 = 160;
/// and where they differ in up to so many times k k-mers in a row.
const LONGEST_OF_STRAIN: u64 = 20;

/// How one end of a unitig is attached to the rest of the graph, from the loosest kind to the firmest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EndKind {
    /// No unitig continues from this end.
    DeadEnd,
    /// It is misread, and *lone*: the deeper branch is so unlike a repeat that this end alone can condemn the unitig.
    LoneMisread,
    /// Beside a far deeper branch, none of its k-mers passes the test.
    Misread,
    /// It is faint and lone.
    LoneFaint,
    /// Some pass the test, but an unusually frequent error of a deeper branch would too.
    Faint,
    /// It would be faint, but for the dense branches of a repeat around it.
    Spared,
    /// The graph continues, and no other branch casts doubt on this one.
    Supported,
}

use EndKind::{DeadEnd, Faint, LoneFaint, LoneMisread, Misread, Spared, Supported};

impl Rules {
    /// Classifies one end of a unitig. `branches` are the unitigs that end on the same side of its junction.
    pub fn end_kind(
        &self,
        unitig: Coverage,
        is_dead_end: bool,
        branches: impl IntoIterator<Item = Coverage>,
    ) -> EndKind {
        if is_dead_end {
            return DeadEnd;
        }
        let at_most = |branch| if self.is_of_second_strain(unitig, branch) { Faint } else { Supported };
        branches.into_iter().map(|it| self.kind_beside(unitig, it).min(at_most(it))).min().unwrap_or(Supported)
    }

    fn kind_beside(&self, unitig: Coverage, deep: Coverage) -> EndKind {
        let (k, own, depth) = (self.k as u64, unitig.mean_tenths(), deep.mean_tenths());
        if unitig.kmers > 2 * k && self.is_minor_strain(own, depth) || self.is_minor_variant(unitig, depth) {
            return Faint;
        }
        if depth <= self.least_ratio(unitig, deep) * own || unitig.kmers > LONGEST_CHAIN * k {
            return Supported;
        }
        // The strands say nothing where those of the deeper branch are not balanced either.
        let (balanced, has_strands) = (unitig.balanced_count.into(), 20 * u64::from(deep.balanced_count) >= depth);
        let count = if has_strands { balanced } else { (own / 10).max(balanced).max(1) };
        let recurs = depth * self.error_millionths >= RECURRING_TENTHS * 1_000_000;
        let is_one_sided = unitig.is_lopsided && !deep.is_lopsided;
        // The end of a linear molecule is on one strand too, but it lacks the length that a substitution gives.
        let lopsided_ratio = if unitig.kmers == k { THIN_RATIO } else { FAINT_RATIO };
        let mut is_chain = recurs && (own <= MOST_CHAIN_TENTHS || is_one_sided || count == 0 && !unitig.is_carried)
            || is_one_sided && own >= LEAST_LOPSIDED_TENTHS && depth >= lopsided_ratio * own;
        // One wrong base makes at most k false k-mers. Those of two are all within k of an end.
        let is_short = unitig.kmers <= 2 * k;
        let is_misread = (is_short || count == 0) && count < least_trusted_count(depth / 10, self.error_millionths);
        if !(is_chain || is_short && (is_misread || self.is_faint(own, deep))) {
            return Supported;
        }
        if self.is_spared(own, deep) {
            is_chain = recurs && (own <= self.error_tenths || count == 0 && !unitig.is_carried);
            if !(is_chain || is_short && is_misread && own <= self.thin_tenths()) {
                return Spared;
            }
        }
        let is_lone =
            is_chain || unitig.kmers <= k && depth >= THIN_RATIO * own && deep.kmers >= LEAST_UNBRANCHED_KMERS;
        [[Faint, LoneFaint], [Misread, LoneMisread]][usize::from(is_misread)][usize::from(is_lone)]
    }

    /// A unitig is supported unless a branch has more than so many times its mean count.
    ///
    /// The last rounds for single reads are so thin that no branch is far deeper than an error, and no pair will cross the fork.
    /// But the round before had more coverage, and has chosen between the two.
    fn least_ratio(&self, unitig: Coverage, deep: Coverage) -> u64 {
        let was_not_chosen = deep.is_carried && !unitig.is_carried && unitig.balanced_count == 0;
        if was_not_chosen && !self.has_pairs { 1 } else { LEAST_RATIO }
    }

    /// Whether a branch with this mean count, in tenths, may well be the variant of one copy in a repeat, which pairs need as an
    /// anchor. A few reads often are lopsided or faint by chance. A molecule would mostly have been carried, or be unbranched.
    /// Near the mean count of an error, errors far outnumber the variants, and the more so the fewer branches there are.
    fn is_spared(&self, own: u64, deep: Coverage) -> bool {
        let is_repeat = !deep.is_carried && deep.kmers < LEAST_MOLECULE_KMERS;
        let of_error = deep.mean_tenths() * self.error_millionths;
        let further_kmers =
            if of_error >= DENSE_TENTHS * 1_000_000 { deep.kmers.min(LEAST_MOLECULE_KMERS) - 1 } else { 0 };
        let stands_out = (LEAST_RATIO + SPARED_RATIO_PER_KMER * further_kmers) * of_error <= own * 1_000_000;
        self.has_pairs && is_repeat && stands_out && self.is_one_copy(own) && own < LEAST_UNSPARED_TENTHS
    }

    fn is_one_copy(&self, tenths: u64) -> bool {
        self.copy_tenths.is_some_and(|copy| (copy / 4 + 1..=copy * 8 / 5).contains(&tenths))
    }

    /// Whether a short branch with this mean count, in tenths, is faint. The true variants of a repeat are mostly of one copy, so
    /// if errors can reach that, they may also go beyond it.
    fn is_faint(&self, own: u64, deep: Coverage) -> bool {
        let (k, depth, [least, most]) = (self.k as u64, deep.mean_tenths(), UNEVENNESS);
        let unevenness = least + (most - least) * (2 * deep.kmers).min(k) / k;
        let reach = self.thin_tenths() + depth * self.error_millionths / 1000 * unevenness / 1000;
        depth >= THIN_RATIO * own && own <= self.thin_tenths()
            || depth >= FAINT_RATIO * own && own.min(self.copy_tenths.unwrap_or(own)) <= reach
    }

    /// Up to this mean count, in tenths, a unitig is too thin for the genome. That is half the depth of one haplotype.
    fn thin_tenths(&self) -> u64 {
        self.error_tenths.max(self.copy_tenths.unwrap_or(0) / 4)
    }

    /// Whether two branches with these mean counts, in tenths, share the reads of one copy, of which the first has under a third.
    fn is_minor_strain(&self, own: u64, other: u64) -> bool {
        let is_one_copy = |copy| (3 * copy..=5 * copy).contains(&(4 * (own + other)));
        own >= LEAST_STRAIN_TENTHS && 2 * own < other && self.copy_tenths.is_some_and(is_one_copy)
    }

    /// Whether a branch is of a few reads of the place of a deeper one, which has this mean count in tenths. Unless the reads are thin, a
    /// mostly unique genome has far fewer forks of two copies of which one is read so much less. A fainter branch is judged as an error.
    fn is_minor_variant(&self, unitig: Coverage, other: u64) -> bool {
        let own = unitig.mean_tenths();
        let shares_one_copy = |copy| 100 * own <= MOST_PERCENT_OF_VARIANT * copy && 2 * (own + other) <= 3 * copy;
        self.has_pairs
            && self.is_mostly_unique
            && !is_thin(self.copy_tenths)
            && (self.k as u64..=LONGEST_CHAIN * self.k as u64).contains(&unitig.kmers)
            && (5 * own / 2..=THIN_RATIO * own).contains(&other)
            && self.copy_tenths.is_some_and(shares_one_copy)
    }

    /// Whether a branch is a second strain's version of a deeper one, in a mostly unique genome. Its variants would cut the round at a small
    /// k into unitigs that are too short to be carried, and so no dip would be filled. That round therefore chooses between the two by its
    /// ample counts, and the last one follows it.
    fn is_of_second_strain(&self, unitig: Coverage, other: Coverage) -> bool {
        let Some(copy) = self.copy_tenths.filter(|_| self.is_mostly_unique) else { return false };
        let (own, depth) = (unitig.mean_tenths(), other.mean_tenths());
        let has_lost = match self.has_pairs {
            true => other.is_carried && !unitig.is_carried && 2 * own <= depth && !is_thin(Some(copy)),
            false => self.k <= GAP_FILLING_K && 3 * own <= depth && copy >= LEAST_TENTHS_TO_CHOOSE,
        };
        // A shorter branch may lead from one unit of a tandem array into the next.
        let lengths = self.k as u64..=LONGEST_OF_STRAIN * self.k as u64;
        has_lost && (copy / 2..=2 * copy).contains(&(own + depth)) && lengths.contains(&unitig.kmers)
    }

    /// Whether a unitig is taken out of the graph, so that its neighbours are joined. Passes are numbered from 0.
    ///
    /// A tip, the weak side of a bubble and an erroneous connection have no supported end. Part of an error has one, where it meets
    /// further errors. But so has the variant of one copy in a repeat, and without it two copies would be joined.
    pub fn is_artifact(&self, unitig: Coverage, ends: [EndKind; 2], pass: usize) -> bool {
        match [ends[0].min(ends[1]), ends[0].max(ends[1])] {
            [LoneFaint, Supported] if self.is_one_copy(unitig.mean_tenths()) && !unitig.is_lopsided => false,
            [LoneFaint | LoneMisread, Spared | Supported] => pass >= CAUTIOUS_PASSES,
            [_, Spared | Supported | DeadEnd] => false,
            _ => true,
        }
    }

    /// Whether a unitig that has survived cleaning is left out. Its neighbours still stop at the branch, so that joins nothing.
    /// In the last round, `min_len` is the least length that stays.
    ///
    /// An error may have lost touch with its source, where some of its k-mers are not solid. It then looks like a piece of a thinly
    /// read stretch, but that has mostly been carried from a pile or from a round with more coverage.
    pub fn is_left_out(&self, unitig: Coverage, ends: [EndKind; 2], min_len: Option<usize>) -> bool {
        let (k, own, is_dead) = (self.k as u64, unitig.mean_tenths(), ends.contains(&DeadEnd));
        // In thin reads, which pairs can still assemble, the usual limits would reach well into the genome.
        let is_at_most = |tenths: u64, percent: u64| {
            own <= tenths && (!self.has_pairs || self.copy_tenths.is_none_or(|copy| own <= copy * percent / 100))
        };
        let is_weak = is_at_most(self.error_tenths + if is_dead { TIP_MARGIN_TENTHS } else { 0 }, 40);
        // An island that fails the test must not be carried, since the next round would trust it.
        let is_doubted = ends.iter().any(|end| !matches!(end, DeadEnd | Spared | Supported))
            || min_len.is_none() && ends == [DeadEnd; 2] && !self.is_trusted(unitig, ends);
        let is_like_chain = is_at_most(MOST_CHAIN_TENTHS, 33)
            || unitig.balanced_count == 0
            || is_dead
                && unitig.is_lopsided
                && (own > SURELY_LOPSIDED_TENTHS || ends == [DeadEnd; 2] && own >= LEAST_LOPSIDED_TENTHS);
        // Pairs can judge a unitig that goes on at both ends. Without them, only an earlier round can show that a short tip is true.
        let is_unproven = !unitig.is_carried && (is_dead || !self.has_pairs);
        // Reads thin out gradually, so in any sample a short unitig that has many of them neither ends nor fails the test by chance.
        let is_abrupt = unitig.kmers <= k && own >= LEAST_ABRUPT_TENTHS && (is_dead || unitig.balanced_count == 0);
        let is_adrift = match self.has_pairs {
            true => is_unproven && is_like_chain && !is_thin(self.copy_tenths) || is_abrupt && !unitig.is_carried,
            false => is_unproven && (is_like_chain || is_dead && unitig.kmers <= k),
        };
        let is_unfit = |least| {
            unitig.kmers + k <= least as u64 || is_adrift && self.kind_beside(unitig, self.deepest()) != Supported
        };
        unitig.kmers <= k && (is_doubted || is_weak && is_unproven) || min_len.is_some_and(is_unfit)
    }

    /// Whether a unitig has a k-mer that passes the test, or has done so in an earlier round. If so, it is set aside when it
    /// leaves the graph. The neighbours of a short island are not known, so it is held against the deepest sequence.
    pub fn is_trusted(&self, unitig: Coverage, ends: [EndKind; 2]) -> bool {
        let is_short_island = ends == [DeadEnd; 2] && unitig.kmers <= self.k as u64;
        let ends = if is_short_island { [self.kind_beside(unitig, self.deepest()); 2] } else { ends };
        // A minor variant leaves the graph though nothing shows it to be an error.
        let is_variant =
            self.is_mostly_unique && self.has_pairs && matches!(ends, [Faint, Faint | DeadEnd] | [DeadEnd, Faint]);
        unitig.is_carried
            || is_variant
            || unitig.balanced_count > 0 && !ends.iter().any(|end| matches!(end, LoneMisread | Misread))
    }

    /// Stands for the deep branch of a unitig that has lost its own.
    fn deepest(&self) -> Coverage {
        Coverage::new(self.k as u64, self.k as u64 * self.deepest_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RULES: Rules = Rules {
        k: 31,
        min_count: 2,
        error_tenths: 40,
        error_millionths: 750,
        deepest_count: 30,
        copy_tenths: Some(200),
        is_mostly_unique: false,
        has_pairs: false,
        solid_occurrences: 0,
    };

    /// Its strands are balanced, if it was read often enough.
    fn unitig(kmers: u64, mean: u64) -> Coverage {
        Coverage { balanced_count: if mean < 3 { 0 } else { mean as u32 }, ..Coverage::new(kmers, kmers * mean) }
    }

    fn on_one_strand(kmers: u64, mean: u64) -> Coverage {
        Coverage { is_lopsided: true, ..Coverage::new(kmers, kmers * mean) }
    }

    fn kind(own: Coverage, other: Coverage) -> EndKind {
        RULES.end_kind(own, false, [own, other])
    }

    #[test]
    fn a_thin_branch_is_supported_unless_another_is_far_deeper() {
        assert_eq!([8, 9, 16].map(|mean| kind(unitig(31, 2), unitig(31, mean))), [Supported, Misread, LoneMisread]);
        assert_eq!([23, 24].map(|mean| kind(unitig(31, 3), unitig(1, mean))), [Supported, Faint]);
        assert_eq!(kind(unitig(10, 0), unitig(10, 0)), Supported);
        assert_eq!(RULES.end_kind(unitig(31, 9), true, [unitig(31, 9)]), DeadEnd);
    }

    #[test]
    fn only_a_branch_that_fails_the_test_is_deleted() {
        // An error is in 7.5 of 10,000 reads, and seldom in 23.
        let ends = [22, 23].map(|mean| (unitig(31, mean), kind(unitig(31, mean), unitig(31, 10_000))));
        assert_eq!(ends.map(|(_, end)| end), [LoneMisread, LoneFaint]);
        assert_eq!(ends.map(|(own, end)| RULES.is_artifact(own, [end; 2], 0)), [true, true]);
        assert_eq!(ends.map(|(own, end)| RULES.is_trusted(own, [end; 2])), [false, true]);
        assert_eq!(kind(unitig(63, 22), unitig(31, 10_000)), Supported, "some of its k-mers are far from the branch");
    }

    #[test]
    fn the_variant_of_a_repeat_is_faint_only_beside_a_long_branch() {
        assert_eq!([1, 31].map(|kmers| kind(unitig(31, 20), unitig(kmers, 1000))), [Supported, LoneFaint]);
        assert_eq!(kind(unitig(31, 63), unitig(31, 1000)), Supported);
    }

    #[test]
    fn pairs_spare_a_thin_variant_of_a_repeat_but_not_that_of_a_molecule() {
        let (rules, own) = (Rules { has_pairs: true, ..RULES }, Coverage { is_lopsided: true, ..unitig(31, 9) });
        let kinds = [unitig(12, 200), unitig(13, 200), Coverage { is_carried: true, ..unitig(9, 200) }, unitig(9, 700)]
            .map(|deep| rules.end_kind(own, false, [deep]));
        assert_eq!(kinds, [Spared, LoneFaint, LoneFaint, LoneFaint]);
        let is_removed = |end| rules.is_artifact(unitig(31, 9), [end, Spared], CAUTIOUS_PASSES);
        assert_eq!([Spared, Faint, LoneFaint].map(is_removed), [false, false, true]);
    }

    #[test]
    fn pairs_spare_only_a_variant_with_four_times_the_mean_count_of_an_error() {
        let rules = Rules { has_pairs: true, ..RULES };
        let kinds = [3000, 3010].map(|mean| rules.end_kind(unitig(31, 9), false, [unitig(1, mean)]));
        assert_eq!(kinds, [Spared, Misread]);
    }

    #[test]
    fn without_pairs_the_round_before_decides_between_two_thin_branches() {
        let [tip, other] = [unitig(5, 2), unitig(99, 3)].map(|it| [it, Coverage { is_carried: true, ..it }]);
        assert_eq!(
            [kind(tip[0], other[1]), kind(tip[1], other[1]), kind(tip[0], other[0])],
            [Misread, Supported, Supported]
        );
        assert_eq!(Rules { has_pairs: true, ..RULES }.end_kind(tip[0], false, [other[1]]), Supported);
    }

    #[test]
    fn a_lopsided_branch_is_faint_though_some_of_its_kmers_pass_the_test() {
        let own = Coverage { is_lopsided: true, ..unitig(31, 36) };
        assert_eq!([280, 290].map(|mean| kind(own, unitig(31, mean))), [Supported, LoneFaint]);
    }

    #[test]
    fn one_strand_shows_an_error_only_if_the_deeper_branch_has_both() {
        assert_eq!(kind(on_one_strand(31, 200), unitig(31, 1000)), LoneMisread);
        assert_eq!(kind(on_one_strand(31, 200), on_one_strand(31, 1000)), Supported);
    }

    #[test]
    fn errors_make_chains_only_where_they_recur() {
        assert_eq!([399, 400].map(|mean| kind(unitig(248, 2), unitig(31, mean))), [Supported, LoneMisread]);
        assert_eq!(kind(unitig(249, 2), unitig(31, 400)), Supported);
    }

    #[test]
    fn one_lone_end_removes_a_unitig_only_in_the_later_passes_and_never_a_trusted_copy() {
        let is_removed = |mean, pass| RULES.is_artifact(unitig(31, mean), [LoneFaint, Supported], pass);
        assert_eq!([CAUTIOUS_PASSES - 1, CAUTIOUS_PASSES].map(|pass| is_removed(5, pass)), [false, true]);
        assert_eq!([6, 32, 33].map(|mean| is_removed(mean, CAUTIOUS_PASSES)), [false, false, true]);
        assert!(!RULES.is_artifact(unitig(31, 2), [Misread, Supported], CAUTIOUS_PASSES));
        assert!(RULES.is_artifact(unitig(31, 2), [Misread, DeadEnd], 0));
    }

    #[test]
    fn a_minor_strain_shares_the_reads_of_one_copy() {
        let rules = Rules { copy_tenths: Some(1000), ..RULES };
        let kind = |own, other| rules.end_kind(unitig(500, own), false, [unitig(500, other)]);
        assert_eq!([kind(25, 75), kind(40, 60), kind(50, 150), kind(10, 30)], [Faint, Supported, Supported, Supported]);
    }

    #[test]
    fn the_round_at_a_small_k_chooses_between_two_strains_and_the_last_follows_it() {
        let first = Rules { k: 25, is_mostly_unique: true, ..RULES };
        let kinds =
            [(10, 30), (11, 33), (8, 23)].map(|it| first.end_kind(unitig(300, it.0), false, [unitig(300, it.1)]));
        assert_eq!(kinds, [Faint, Supported, Supported]);
        let (last, chosen) =
            (Rules { k: 91, has_pairs: true, ..first }, Coverage { is_carried: true, ..unitig(900, 18) });
        assert_eq!([chosen, unitig(900, 18)].map(|it| last.end_kind(unitig(900, 9), false, [it])), [Faint, Supported]);
    }

    #[test]
    fn a_short_and_weak_unitig_is_left_out_unless_it_was_carried() {
        let is_left_out = |own, end| RULES.is_left_out(own, [end, Supported], None);
        assert_eq!([4, 5].map(|mean| is_left_out(unitig(31, mean), Supported)), [true, false]);
        assert_eq!([5, 6].map(|mean| is_left_out(unitig(31, mean), DeadEnd)), [true, false]);
        assert!(!is_left_out(unitig(32, 1), DeadEnd), "one wrong base makes no more than k k-mers");
        assert!(!is_left_out(Coverage { is_carried: true, ..unitig(31, 1) }, DeadEnd));
    }

    #[test]
    fn the_least_length_is_in_bases() {
        assert_eq!([19, 20].map(|kmers| RULES.is_left_out(unitig(kmers, 30), [Supported; 2], Some(50))), [true, false]);
    }
}
