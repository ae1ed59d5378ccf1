//! Whether two branches are the alleles of one place, or belong to two copies of a sequence.
//!
//! The shape of the graph is the same in both cases, and only the number of reads tells them apart. Alleles have half of
//! a copy's depth each, and the sequence on either side has one copy's. Homoeologues and repeats have twice that. The
//! depth of a short unitig rests on a dozen reads, so no limit on it is safe. Instead each unitig of the place gives its
//! [odds](PairRules::odds), which grow with its number of reads, and those are added up. A long flank then outweighs
//! a branch that is deep by chance.
//!
//! An inbred line often keeps some heterozygous stretches. Their bubbles are merged on the strength of their own odds, and
//! each unitig remembers whether it has a merged bubble. Only in and beside those do the rules then
//! [expect alleles](PairRules::expects_alleles), so the rest of the genome keeps every check.

use super::connections::FAR_BASES;
use super::routes::Course;
use super::{Connection, Depth, PairRules};
use crate::Coverage;

/// A unitig counts with at most this many k-mers. Coverage varies along a genome by more than chance, so further
/// k-mers would add little.
const MOST_KMERS_COUNTED: u64 = 500;
/// The least odds, in tenths, at which an end takes its neighbours for alleles, if its anchor has merged
/// alleles or the whole sample is heterozygous.
const LEAST_ODDS: i64 = 10;
/// The same elsewhere, where a place needs far better evidence of its own.
const LEAST_ODDS_IF_INBRED: i64 = 100;
/// The least odds at which a bubble of a mostly inbred sample is merged. In a heterozygous one, even odds are enough.
const LEAST_BUBBLE_ODDS_IF_INBRED: i64 = 120;
/// The same for a *lone* bubble of a mostly unique genome.
const LEAST_BUBBLE_ODDS_IF_LONE: i64 = 30;
/// Such a bubble has a flank of so many k-mers, which few duplicates have without a difference. Between shorter flanks, it may as well
/// tell two copies apart that are both read thinly, as in plasmids or near the terminus of a growing culture.
const LEAST_KMERS_BESIDE_LONE_BUBBLE: u64 = 8000;
/// A fork counts as having at least this depth, and each branch half of it. Some repeats are read thinly in all of their copies, and
/// two of those would otherwise seem the surest of alleles. `journal/thin-forks.md` has the figures.
const LEAST_DEPTH_OF_FORK: Depth = Depth::percent(95);
/// What it adds to the odds that a path steps over one neighbour to reach the other. That is usual if only one haplotype
/// has an anchor there.
const ODDS_OF_A_STEP: i64 = 10;
/// What it adds that two branches meet again.
const ODDS_OF_MEETING: i64 = 100;
/// What it adds that they lead to different places. Alleles seem to do so only if they have more anchors than a route.
const ODDS_OF_PARTING: i64 = -250;
/// What it adds that the way on begins beyond the dead end, and [far away](FAR_BASES). Two stray mates can lead into another copy.
const ODDS_OF_A_LEAP: i64 = -100;
/// A chain that a fork has refused is the other allele unless the odds of its having half of the depth are below these.
const LEAST_ODDS_OF_REFUSED: i64 = -100;
/// With more bases than this, it must be refused at both ends, unless the sample is highly heterozygous. With fewer, its depth
/// does not matter if it is.
const LONGEST_DEAD_END: usize = 800;
/// Two neighbours lie side by side if they have more than this many positions in common.
const LEAST_COMMON_KMERS: i32 = 10;
/// An arm is merged only if it has fewer bases of its own than this, and than a contig must have. A longer one is left
/// to the layout, which writes it as an alternate.
const MOST_BASES_MERGED: usize = 200;

/// Two unitigs that leave the same unitig and enter the same unitig, with no other branch at either place. The coverages
/// are [corrected](PairRules::corrected).
#[derive(Clone, Copy, Debug)]
pub struct Bubble {
    /// The two arms, in the order of their ids.
    pub arms: [Coverage; 2],
    /// The unitig before them and the one after them, in any order.
    pub flanks: [Coverage; 2],
}

impl PairRules {
    /// Whether alleles can explain why two sequences differ a little, in or beside an anchor. They can if some have been
    /// merged in that anchor, and anywhere in a sample that is heterozygous throughout. A few stray variants
    /// in a sample without alleles say nothing about the next place.
    pub(super) fn expects_alleles(&self, anchor_has_alleles: bool) -> bool {
        self.collapses && (anchor_has_alleles || self.is_heterozygous)
    }

    /// Whether a variant in a small part of the reads is taken for one, though the depth of the anchor says nothing for one copy. That of a real
    /// library varies by a third, and two copies are seldom read so unequally.
    pub(super) fn expects_minor_variants(&self, anchor: Coverage) -> bool {
        self.is_mostly_unique && self.is_heterozygous && self.depth(anchor) <= Depth::TWO
    }

    /// How much more likely a unitig is to have `expected` as its true depth than twice that, as a log-odds ratio in
    /// tenths. All *odds* in these rules are such natural logarithms, so 0 means even odds. This is Myers' A-statistic:
    /// the reads that it is expected to have, less ln 2 times those that it has.
    pub(super) fn odds(&self, kmers: u64, depth: Depth, expected: Depth) -> i64 {
        let read_starts = (kmers.min(MOST_KMERS_COUNTED) + self.kmers_per_read - 1) as i64;
        let excess = 1000 * expected.parts() - 693 * depth.parts();
        read_starts * self.copy_tenths as i64 * excess / (1000 * Depth::ONE.parts() * self.kmers_per_read as i64)
    }

    /// The odds that a unitig has one copy rather than two.
    pub(super) fn odds_of_one_copy(&self, unitig: Coverage) -> i64 {
        self.odds(unitig.kmers, self.depth(unitig), Depth::ONE)
    }

    /// Whether any bubble may be merged. Even a haploid has a few variants in a part of its reads.
    pub fn merges_bubbles(&self) -> bool {
        self.collapses || self.is_mostly_unique
    }

    /// Which arm of a bubble is taken out of the graph, if they are alleles. It is the one with fewer reads, so the longer
    /// allele of an indel usually stays.
    pub fn merged_arm(&self, Bubble { arms, flanks }: Bubble) -> Option<usize> {
        let of_arms = arms.map(|arm| self.odds(arm.kmers, self.depth(arm), Depth::HALF));
        let of_arms: i64 = of_arms.into_iter().sum();
        let odds = of_arms + flanks.map(|flank| self.odds_of_one_copy(flank)).into_iter().sum::<i64>();
        // Where alleles are rare, a flank of one copy beside two deep arms is more likely to lack a branch.
        let is_lone = self.is_mostly_unique && flanks.iter().any(|it| it.kmers >= LEAST_KMERS_BESIDE_LONE_BUBBLE);
        let are_alleles = match is_lone {
            _ if self.is_heterozygous => odds >= 0,
            true => of_arms >= 0 && odds >= LEAST_BUBBLE_ODDS_IF_LONE,
            false => of_arms >= 0 && odds >= LEAST_BUBBLE_ODDS_IF_INBRED && self.collapses,
        };
        // The depth of a real library is too uneven to count on, but two copies are seldom read so unequally.
        let [one, other] = arms.map(|arm| self.depth(arm));
        let are_uneven = one.min(other) <= Depth::HALF && 2 * one.min(other).parts() <= one.max(other).parts();
        let are_alleles = are_alleles || are_uneven && (is_lone || self.is_mostly_unique && self.collapses);
        let lesser = usize::from(arms[1].total_count < arms[0].total_count);
        let own_bases = (arms[lesser].kmers as usize).saturating_sub(self.k - 1);
        // No contig is shorter than k.
        let least_contig = self.min_contig_len.max(self.k);
        (are_alleles && own_bases < least_contig.min(MOST_BASES_MERGED)).then_some(lesser)
    }

    /// The total count of the arm that stays, once it stands for both alleles. The two coverages are corrected, and the
    /// total counts are not.
    pub fn merged_count(total_count: u64, [kept, merged]: [Coverage; 2]) -> u64 {
        let gained = u128::from(merged.total_count * kept.kmers.min(merged.kmers) / merged.kmers);
        total_count + (gained * u128::from(total_count) / u128::from(kept.total_count.max(1))) as u64
    }

    /// Whether two different neighbours of an anchor's end both follow it at the same place in the genome. It would choose the first.
    pub(super) fn are_alleles(&self, anchor: Coverage, neighbours: [&Connection; 2], course: Course) -> bool {
        let of_course = match course {
            _ if neighbours[0].neighbour.unitig() == neighbours[1].neighbour.unitig() => return false,
            Course::Parting => ODDS_OF_PARTING,
            Course::DeadEnd if neighbours[0].gap > neighbours[1].gap.max(FAR_BASES) => ODDS_OF_A_LEAP,
            Course::DeadEnd => 0,
            Course::Meeting => ODDS_OF_MEETING,
        };
        let least_of_branch = Depth(LEAST_DEPTH_OF_FORK.0 / 2);
        let of_anchor = self.odds(anchor.kmers, self.depth(anchor).max(LEAST_DEPTH_OF_FORK), Depth::ONE);
        let [(start, end), (other_start, other_end)] = neighbours.map(|it| (it.gap, it.gap + i32::from(it.kmers)));
        let of_neighbours = if end.min(other_end) - start.max(other_start) > LEAST_COMMON_KMERS {
            // One of two alleles may have a copy's depth, if it shares its sequence with a repeat or a flank.
            let [one, other] =
                neighbours.map(|it| self.odds(it.kmers.into(), it.depth.max(least_of_branch), Depth::HALF));
            one.max(other)
        } else {
            ODDS_OF_A_STEP
        };
        let least = if self.expects_alleles(anchor.has_alleles) { LEAST_ODDS } else { LEAST_ODDS_IF_INBRED };
        of_anchor + of_neighbours + of_course >= least
    }

    /// Whether a chain of `len` bases, without its flanks, is an alternate. Forks have refused so many of its ends, and its
    /// anchors have these coverages. A long one must have no anchor that both haplotypes seem to share.
    pub fn is_other_allele(
        &self,
        mut anchors: impl Iterator<Item = Coverage>,
        len: usize,
        refused_ends: usize,
    ) -> bool {
        let may_be_half = |it: Coverage| self.odds(it.kmers, self.depth(it), Depth::HALF) >= LEAST_ODDS_OF_REFUSED;
        match refused_ends {
            0 => false,
            1 if len <= LONGEST_DEAD_END => may_be_half(anchors.sum()),
            1 if !self.is_highly_heterozygous => false,
            _ => len <= LONGEST_DEAD_END || anchors.all(may_be_half),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pairs::DepthSurvey;
    use crate::{Options, UnitigEnd};

    /// Judges a fork of short unitigs with this percentage of the usual depth. One copy has a count of 20, and a read has 140 k-mers.
    fn are_alleles(percent: u32, course: Course) -> bool {
        let rules = DepthSurvey::new(Some(200)).rules(&Options::DEFAULT, 111, |k| 251 - k as u64);
        let [one, other] = [1, 2].map(|id| Connection {
            neighbour: UnitigEnd::both(id)[0],
            kmers: 111,
            is_inexact: false,
            offset: 0,
            source: UnitigEnd::both(0)[1],
            gap: -110,
            depth: Depth::percent(percent / 2),
        });
        let anchor = Coverage::new(100, 20 * u64::from(percent));
        PairRules { is_heterozygous: true, collapses: true, ..rules }.are_alleles(anchor, [&one, &other], course)
    }

    #[test]
    fn branches_that_part_do_not_become_alleles_by_being_read_thinly() {
        for percent in [100, 70, 40] {
            assert!(are_alleles(percent, Course::Meeting) && are_alleles(percent, Course::DeadEnd));
            assert!(!are_alleles(percent, Course::Parting), "{percent}");
        }
    }
}
