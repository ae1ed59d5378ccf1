//! Which unitigs are anchors, and how the place of a k-mer in one is described.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use super::PairRules;
use super::gc_bias::{GcBias, GcBin, GcSurvey};
use crate::{Check, Coverage, Haplotypes, Options, ReadFacts, Rules, UnitigDepths, UnitigEnd, UnitigId};

/// A shorter unitig recruits too few reads to be extended, and its depth says little about its number of copies.
pub(crate) const LEAST_ANCHOR_KMERS: u64 = 20;
/// A unitig that is deeper than one copy is still an anchor if it has this many k-mers. It may be an organelle's, or
/// lie where coverage happens to be high. If it is a repeat, it has enough reads for their disagreement to show.
const LEAST_DEEP_ANCHOR_KMERS: u64 = 100;
/// Reads are thin if they cover a base of one copy less often than this, in tenths.
const LEAST_AMPLE_TENTHS: u64 = 180;
/// In thin reads, chance gives a short unitig of one copy up to this depth. It is then an anchor from so many k-mers on.
const DEEPEST_BY_CHANCE: Depth = Depth::percent(250);
const LEAST_DEEPISH_ANCHOR_KMERS: u64 = 40;
/// Only k-mers that are fewer than this many positions from an end of their anchor are looked up. That is far enough
/// to find every pair that reaches over the end, and to measure inserts without bias.
const INDEXED_KMERS: u64 = 1600;
/// Fewer bubbles than this are no evidence of heterozygosity.
const LEAST_ALLELES: u64 = 8;
/// In a thin sample, so many are needed even for a suspicion.
const LEAST_THIN_ALLELES: u64 = 32;
/// One bubble in more than so many k-mers is no evidence either. The repeats of a bacterium have that many where it is read thinly.
const MOST_KMERS_PER_ALLELE: u64 = 30_000;
/// Below this depth of one copy, it takes more bubbles to show heterozygosity, and no single one can.
pub(super) const THIN_TENTHS: u64 = 90;
/// Unitigs of more copies than this say nothing about one copy. The depths of a large genome's repeats would make up most
/// of its survey, which every node sends.
const MOST_SURVEYED_COPIES: u64 = 6;

/// The depths of the unitigs of a graph. Each histogram is by mean count, in tenths.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DepthSurvey {
    /// The [guessed](crate::Guess) depth of one copy, if there is one.
    copy_tenths: Option<u64>,
    /// The number of unitigs, however deep.
    pub unitigs: u64,
    /// Their depths.
    pub depths: UnitigDepths,
    /// The unitigs of exactly k k-mers, which is what a single substitution makes, for each [`GcBin`].
    substitutions: BTreeMap<u8, Spectrum>,
    /// Their ends at forks, by the mean count of all branches there together.
    forks: Spectrum,
    by_gc: GcSurvey,
}

impl DepthSurvey {
    /// Begins a survey, given the depth of one copy if it has been guessed.
    pub fn new(copy_tenths: Option<u64>) -> Self {
        Self { copy_tenths, ..Self::default() }
    }

    /// Adds a unitig of a graph of k-mers of length `k`. So many of its bases are G or C.
    pub fn add(&mut self, unitig: Coverage, gc_bases: u64, k: usize) {
        let tenths = unitig.mean_tenths();
        self.unitigs += 1;
        self.depths.add(unitig, k);
        if self.copy_tenths.is_some_and(|copy_tenths| tenths > MOST_SURVEYED_COPIES * copy_tenths) {
            return;
        }
        self.by_gc.add(unitig, gc_bases, k);
        if unitig.kmers == k as u64 {
            self.substitutions.entry(GcBin::of(unitig, gc_bases, k).0).or_default().add(tenths, 1);
        }
    }

    /// Adds a unitig that ends with the junction that it begins with, given the G and C after the first junction. That one counts
    /// as half G and C, so that it does not matter where a cycle is cut open.
    pub fn add_loop(&mut self, unitig: Coverage, later_gc_bases: u64, k: usize) {
        self.add(unitig, later_gc_bases + k as u64 / 2, k);
    }

    /// Adds one end of a unitig, given all that end on its side of the junction, itself among them. Only the ends of a graph for
    /// pairs are added.
    pub fn add_end(&mut self, unitig: Coverage, branches: impl Iterator<Item = Coverage> + Clone, k: usize) {
        if unitig.kmers == k as u64 && branches.clone().count() > 1 {
            let most = self.copy_tenths.map_or(u64::MAX, |copy_tenths| MOST_SURVEYED_COPIES * copy_tenths);
            self.forks.add(most.min(branches.map(Coverage::mean_tenths).sum()), 1);
        }
    }

    /// Adds the survey of other unitigs of the same graph.
    pub fn merge(mut self, other: Self) -> Self {
        self.unitigs += other.unitigs;
        self.depths = self.depths.merge(other.depths);
        other.substitutions.iter().for_each(|(&bin, more)| self.substitutions.entry(bin).or_default().merge(more));
        self.forks.merge(&other.forks);
        self.by_gc.merge(&other.by_gc);
        self
    }

    /// The numbers of substitutions whose unitigs have about half of one copy's depth, and about all of it. The first
    /// are alleles. The second tell subgenomes or the copies of a repeat apart.
    pub fn substitutions(&self, copy_tenths: u64) -> [u64; 2] {
        self.substitutions_within(copy_tenths, [(35, 65), (75, 135)])
    }

    /// Their numbers in two ranges of percentages of that depth. GC bias can leave a subgenome as thin as an allele, so the depths
    /// are corrected for it.
    fn substitutions_within(&self, copy_tenths: u64, ranges: [(u64, u64); 2]) -> [u64; 2] {
        let (bias, mut corrected) = (self.gc_bias(copy_tenths, true), Spectrum::default());
        for (&bin, depths) in &self.substitutions {
            let correct = |tenths| bias.correct_in(GcBin(bin), Coverage::new(10, tenths)).total_count;
            depths.rows().for_each(|(tenths, unitigs)| corrected.add(correct(tenths), unitigs));
        }
        ranges.map(|percents| within(&corrected, copy_tenths, percents))
    }

    /// Whether a third of the ends of so many supposed alleles lie at forks of one copy. Where the coverage is patchy, the
    /// variants of a repeat are as thin, but they part from a far deeper branch. A survey without ends cannot tell.
    fn forks_suit_alleles(&self, alleles: u64, copy_tenths: u64) -> bool {
        self.forks.at_least(0) == 0 || 3 * within(&self.forks, copy_tenths, (0, 135)) >= 2 * alleles
    }

    /// The bias is measured on the main peak, which is that of the alleles in a highly heterozygous diploid.
    fn gc_bias(&self, copy_tenths: u64, is_heterozygous: bool) -> GcBias {
        let is_of_alleles = is_heterozygous
            && self.by_gc.is_mostly_at_half(copy_tenths, 1)
            && !self.by_gc.is_rather_at_a_third(copy_tenths);
        self.by_gc.bias(if is_of_alleles { copy_tenths.div_ceil(2) } else { copy_tenths })
    }

    /// The rules for the surveyed graph, given the number of k-mers in its reads at any k. They have the
    /// guessed depth of one copy, or else the graph's own.
    pub fn rules(&self, options: &Options, k: usize, occurrences: impl Fn(usize) -> u64) -> PairRules {
        let of_graph = || Check::new(options, k, None).of_one_genome(&self.depths).copy_tenths;
        let copy_tenths = self.copy_tenths.unwrap_or_else(of_graph).max(1);
        let [half_depth, full_depth] = self.substitutions(copy_tenths);
        let has_alleles = half_depth >= LEAST_ALLELES.max(self.depths.kmers() / MOST_KMERS_PER_ALLELE)
            && self.forks_suit_alleles(half_depth, copy_tenths);
        let outnumber = has_alleles && 3 * half_depth > full_depth;
        // Where coverage is thin, chance and errors give many single-copy unitigs half of their expected depth.
        let is_heterozygous = outnumber && (copy_tenths >= THIN_TENTHS || 2 * half_depth > 3 * full_depth);
        // Chance makes a slope that falls from the depth of one copy, and a few alleles make a shoulder on it.
        let [shoulder, slope] = self.substitutions_within(copy_tenths, [(35, 55), (55, 75)]);
        let may_be_partly_heterozygous = has_alleles && copy_tenths >= THIN_TENTHS && 3 * shoulder > slope;
        let collapses = match options.haplotypes {
            Haplotypes::Auto => is_heterozygous || may_be_partly_heterozygous,
            Haplotypes::Collapse => true,
            Haplotypes::Keep => false,
        };
        let is_highly_heterozygous = is_heterozygous && self.by_gc.is_mostly_at_half(copy_tenths, 2);
        let kmers_per_read = ReadFacts::kmers_per_read(occurrences, k).max(1);
        PairRules {
            k,
            copy_tenths,
            gc_bias: self.gc_bias(copy_tenths, is_heterozygous),
            kmers_per_read,
            is_heterozygous,
            may_be_heterozygous: is_heterozygous || outnumber && half_depth >= LEAST_THIN_ALLELES,
            is_mostly_alleles: is_heterozygous && self.by_gc.is_mostly_at_half(copy_tenths, 1),
            is_highly_heterozygous,
            is_mostly_unique: false,
            collapses,
            keeps_alleles: options.haplotypes == Haplotypes::Keep,
            min_contig_len: options.min_contig_len,
        }
    }
}

/// The total of a histogram between two percentages of a depth.
fn within(histogram: &Spectrum, tenths: u64, (least, most): (u64, u64)) -> u64 {
    histogram.at_least(tenths * least / 100 + 1) - histogram.at_least(tenths * most / 100 + 1)
}

/// The depth of a unitig relative to that of one copy, in a byte. Below 128 it counts 32nds of a copy. From four
/// copies on, each doubling adds one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Depth(pub u8);

impl Depth {
    pub(super) const HALF: Self = Self::percent(50);
    pub(super) const ONE: Self = Self::percent(100);
    pub(super) const TWO: Self = Self::percent(200);
    /// From this depth on, a unitig is seldom one allele.
    pub(super) const OF_BOTH_HAPLOTYPES: Self = Self::percent(75);
    const FOUR_COPIES: u8 = 128;

    pub(super) const fn percent(percent: u32) -> Self {
        Self((32 * percent / 100) as u8)
    }

    /// The depth in 32nds of a copy. From four copies on it is the middle of a doubling, and it stops growing at a million.
    #[inline]
    pub(super) fn parts(self) -> i64 {
        self.0.checked_sub(Self::FOUR_COPIES).map_or(self.0.into(), |doublings| 181 << doublings.min(18))
    }

    /// Whether the unitig is more likely to have several copies than one.
    #[inline]
    pub fn is_deep(self) -> bool {
        self > Self::percent(160)
    }

    /// Whether chance would sooner give this depth to two copies than to one.
    #[inline]
    pub(crate) fn is_nearer_to_two_copies(self) -> bool {
        self > Self::percent(140)
    }

    /// An anchor keeps only one in 2 to this power of its reads, so that it never has more than four copies' worth.
    #[inline]
    pub(super) fn halvings(self) -> u32 {
        self.0.checked_sub(Self::FOUR_COPIES).map_or(0, |doublings| u32::from(doublings) + 1)
    }
}

impl PairRules {
    /// The same rules, with what is known of the round that has built the graph.
    pub fn after(self, round: &Rules) -> Self {
        Self { is_mostly_unique: round.has_pairs && round.is_mostly_unique, ..self }
    }

    /// Whether the reads are thin, and yet the graph shows no alleles. Chance then decides how deep a short unitig is, and
    /// [spans](super::spans) close gaps and check the joins.
    #[inline]
    pub fn is_thin_and_inbred(&self) -> bool {
        let read_len = self.kmers_per_read + self.k as u64 - 1;
        self.copy_tenths * read_len < LEAST_AMPLE_TENTHS * self.kmers_per_read && !self.may_be_heterozygous
    }

    /// Whether a short unitig of one copy could be so deep. Its depth is then no sign of a repeat.
    #[inline]
    pub(super) fn may_be_deep_by_chance(&self, unitig: Coverage) -> bool {
        self.depth(unitig) <= DEEPEST_BY_CHANCE && self.is_thin_and_inbred()
    }

    /// The coverage that a unitig would have without GC bias, given how many of its bases are G or C. Every rule that
    /// judges a depth takes this, and only the counts that are written are the true ones.
    #[inline]
    pub fn corrected(&self, unitig: Coverage, gc_bases: u64) -> Coverage {
        self.gc_bias.correct(unitig, gc_bases, self.k)
    }

    /// The depth of a unitig, or of several together, relative to that of one copy.
    #[inline]
    pub fn depth(&self, unitig: Coverage) -> Depth {
        let parts = unitig.total_count.saturating_mul(320) / unitig.kmers.saturating_mul(self.copy_tenths);
        Depth(if parts < 128 { parts as u8 } else { Depth::FOUR_COPIES + (parts / 128).ilog2().min(63) as u8 })
    }

    /// Whether reads are placed in a unitig, and its ends are extended and joined.
    #[inline]
    pub fn is_anchor(&self, unitig: Coverage) -> bool {
        // Heterozygous sites cut repeats into short unitigs that three or four haplotypes share, whose depth is too
        // uncertain to tell them from two. A whole allele has k k-mers, and is still an anchor.
        let thirds = if self.is_highly_heterozygous { 3 } else { 2 };
        let of_alleles = if self.collapses && self.is_heterozygous { thirds * self.k as u64 / 3 } else { 0 };
        let least = LEAST_ANCHOR_KMERS.max(of_alleles);
        let least = match self.depth(unitig) {
            depth if !depth.is_deep() => least,
            _ if self.may_be_deep_by_chance(unitig) => LEAST_DEEPISH_ANCHOR_KMERS,
            _ => LEAST_DEEP_ANCHOR_KMERS,
        };
        unitig.kmers >= least
    }
}

/// Where a k-mer lies in an anchor, which is read on the k-mer's strand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// The end of the anchor that the k-mer points towards.
    pub end: UnitigEnd,
    /// The number of the anchor's k-mers before this one, or [`Position::FAR`] if there are more.
    pub before: u16,
    /// The number of those after it, or [`Position::FAR`] if there are more.
    pub after: u16,
    /// The depth of the anchor.
    pub depth: Depth,
    /// Whether alleles have been merged in the anchor. This is told only of one that is not deep.
    pub has_alleles: bool,
}

impl Position {
    /// A distance from an end that no read, mate or extension reaches over.
    pub const FAR: u16 = (1 << 11) - 1;
    /// The number of unitigs that a graph may have for [`Position::to_word`] to hold their ends.
    pub const MOST_UNITIGS: u64 = (1 << 33) - 1;

    /// In [`Position::anchor_byte`], this is added to the depth of an anchor that has alleles. No depth is as great.
    const WITH_ALLELES: u8 = 192;

    /// The position of k-mer number `at` of the `kmers` in an anchor, on the anchor's own strand. Gives `None` if it is
    /// so far from both ends that it is left out of the index.
    #[inline]
    pub fn new(anchor: UnitigId, depth: Depth, at: u64, kmers: u64) -> Option<Self> {
        let [before, after] = [at, kmers - 1 - at].map(|distance| distance.min(Self::FAR.into()) as u16);
        let [_, end] = UnitigEnd::both(anchor);
        (u64::from(before.min(after)) < INDEXED_KMERS).then_some(Self { end, before, after, depth, has_alleles: false })
    }

    /// The same position in an anchor that has merged alleles, or has none.
    #[inline]
    pub fn with_alleles(self, has_alleles: bool) -> Self {
        Self { has_alleles: has_alleles && !self.depth.is_deep(), ..self }
    }

    /// Packs the depth of the anchor, and whether it has alleles.
    #[inline]
    pub fn anchor_byte(self) -> u8 {
        self.depth.0 + u8::from(self.has_alleles) * Self::WITH_ALLELES
    }

    /// Makes a position from its parts, of which the last is its [`Position::anchor_byte`].
    #[inline]
    pub fn of_parts(end: UnitigEnd, [before, after]: [u16; 2], byte: u8) -> Self {
        let has_alleles = byte >= Self::WITH_ALLELES;
        Self { end, before, after, depth: Depth(byte - u8::from(has_alleles) * Self::WITH_ALLELES), has_alleles }
    }

    /// About how many of the `kmers` of an anchor are in the index.
    pub fn indexed(kmers: u64) -> u64 {
        kmers.min(2 * INDEXED_KMERS) / 3
    }

    /// The number of bits that [`Position::to_word`] can fill in a graph of so many unitigs.
    pub fn bits(unitigs: u64) -> u32 {
        30 + u64::BITS - (2 * unitigs).leading_zeros()
    }

    /// Gives the position of the k-mer's reverse complement if `reverse` is set, and otherwise this one.
    #[inline]
    pub fn reversed_if(self, reverse: bool) -> Self {
        let (before, after) = if reverse { (self.after, self.before) } else { (self.before, self.after) };
        Self { end: self.end.opposite_if(reverse), before, after, ..self }
    }

    /// Does the same to the [word](Position::to_word) of a position.
    #[inline(always)]
    pub fn word_reversed_if(word: u64, reverse: bool) -> u64 {
        let differing = (word >> 19 ^ word >> 8) & u64::from(Self::FAR);
        word ^ (1 << 30 | differing << 19 | differing << 8) & u64::from(reverse).wrapping_neg()
    }

    /// Packs the position into a word, which is never `u64::MAX`.
    #[inline]
    pub fn to_word(self) -> u64 {
        self.end.number() << 30
            | u64::from(self.before) << 19
            | u64::from(self.after) << 8
            | u64::from(self.anchor_byte())
    }

    /// The inverse of [`Position::to_word`].
    #[inline]
    pub fn from_word(word: u64) -> Self {
        let distance = |shift: u32| (word >> shift) as u16 & Self::FAR;
        Self::of_parts(UnitigEnd::from_number(word >> 30), [distance(19), distance(8)], word as u8)
    }
}
