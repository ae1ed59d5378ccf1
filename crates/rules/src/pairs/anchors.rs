//! Which unitigs are anchors, and how the place of a k-mer in one is described.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use super::PairRules;
use super::gc_bias::GcSurvey;
use crate::{Coverage, Haplotypes, Options, UnitigEnd, UnitigId};

/// A shorter unitig recruits too few reads to be extended, and its depth says little about its number of copies.
pub(crate) const LEAST_ANCHOR_KMERS: u64 = 20;
/// A unitig that is deeper than one copy is still an anchor if it has this many k-mers. It may be an organelle's, or
/// lie where coverage happens to be high. If it is a repeat, it has enough reads for their disagreement to show.
const LEAST_DEEP_ANCHOR_KMERS: u64 = 100;
/// Only k-mers that are fewer than this many positions from an end of their anchor are looked up. That is far enough
/// to find every pair that reaches over the end, and to measure inserts without bias.
const INDEXED_KMERS: u64 = 1600;
/// Fewer bubbles than this are no evidence of heterozygosity.
const LEAST_ALLELES: u64 = 8;
/// Below this depth of one copy, it takes more bubbles to show heterozygosity, and no single one can.
const THIN_TENTHS: u64 = 90;
/// Chance gives half of its depth to about one in 30 of the variants between subgenomes. Unless more than one in so many
/// has that, the sample has next to no alleles, and it is not worth the time to look for them.
const CHANCE_RATIO: u64 = 16;
/// Unitigs of more copies than this say nothing about one copy. The depths of a large genome's repeats would make up most
/// of its survey, which every node sends.
const MOST_SURVEYED_COPIES: u64 = 6;

/// The depths of the unitigs of a graph. Each histogram is by mean count, in tenths.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DepthSurvey {
    /// The depth of one copy by the [profile](crate::GenomeProfile) of the genome, if it has one.
    copy_tenths: Option<u64>,
    /// The number of unitigs, however deep.
    pub unitigs: u64,
    /// The k-mers in all unitigs. This and the next are needed only without a profile.
    all: Spectrum,
    /// The k-mers in unitigs of more than 2k k-mers, which are seldom errors, alleles or repeats.
    long: Spectrum,
    /// The unitigs of exactly k k-mers, which is what a single substitution makes.
    substitutions: Spectrum,
    by_gc: GcSurvey,
}

impl DepthSurvey {
    /// Begins a survey, given the depth of one copy if the genome's profile shows it.
    pub fn new(copy_tenths: Option<u64>) -> Self {
        Self { copy_tenths, ..Self::default() }
    }

    /// Adds a unitig of a graph of k-mers of length `k`. So many of its bases are G or C.
    pub fn add(&mut self, unitig: Coverage, gc_bases: u64, k: usize) {
        let tenths = unitig.mean_tenths();
        self.unitigs += 1;
        match self.copy_tenths {
            Some(copy_tenths) if tenths > MOST_SURVEYED_COPIES * copy_tenths => return,
            Some(_) => (),
            None => {
                self.all.add(tenths, unitig.kmers);
                self.long.add(tenths, if unitig.kmers > 2 * k as u64 { unitig.kmers } else { 0 });
            }
        }
        self.by_gc.add(unitig, gc_bases, k);
        self.substitutions.add(tenths, u64::from(unitig.kmers == k as u64));
    }

    /// Adds the survey of other unitigs of the same graph.
    pub fn merge(mut self, other: Self) -> Self {
        self.unitigs += other.unitigs;
        self.all.merge(&other.all);
        self.long.merge(&other.long);
        self.substitutions.merge(&other.substitutions);
        self.by_gc.merge(&other.by_gc);
        self
    }

    /// The depth of the median k-mer of the long unitigs, in tenths. It stands in for the depth of one copy if the coverage
    /// is too thin for the genome to be profiled.
    fn usual_tenths(&self) -> u64 {
        median(&self.long).or_else(|| median(&self.all)).unwrap_or(10)
    }

    /// The numbers of substitutions whose unitigs have about half of one copy's depth, and about all of it. The first
    /// are alleles. The second tell subgenomes or the copies of a repeat apart.
    pub fn substitutions(&self, copy_tenths: u64) -> [u64; 2] {
        [(35, 65), (75, 135)].map(|percents| within(&self.substitutions, copy_tenths, percents))
    }

    /// The rules for the surveyed graph, whose reads hold `occurrences` k-mers in all.
    pub fn rules(&self, options: &Options, k: usize, reads: u64, occurrences: u64) -> PairRules {
        let copy_tenths = self.copy_tenths.unwrap_or_else(|| self.usual_tenths()).max(1);
        let [half_depth, full_depth] = self.substitutions(copy_tenths);
        // Where coverage is thin, chance and errors give many single-copy unitigs half of their expected depth.
        let outnumber =
            if copy_tenths < THIN_TENTHS { 2 * half_depth > 3 * full_depth } else { 3 * half_depth > full_depth };
        let is_heterozygous = half_depth >= LEAST_ALLELES && outnumber;
        let may_be_partly_heterozygous =
            half_depth >= LEAST_ALLELES && copy_tenths >= THIN_TENTHS && CHANCE_RATIO * half_depth > full_depth;
        let collapses = match options.haplotypes {
            Haplotypes::Auto => is_heterozygous || may_be_partly_heterozygous,
            Haplotypes::Collapse => true,
            Haplotypes::Keep => false,
        };
        let is_highly_heterozygous = is_heterozygous && self.by_gc.is_mostly_at_half(copy_tenths);
        let kmers_per_read = (occurrences / reads.max(1)).max(1);
        PairRules {
            k,
            copy_tenths,
            gc_bias: self.by_gc.bias(if is_highly_heterozygous { copy_tenths.div_ceil(2) } else { copy_tenths }),
            kmers_per_read,
            is_heterozygous,
            is_highly_heterozygous,
            collapses,
            min_contig_len: options.min_contig_len,
            molecule_tenths: None,
        }
    }
}

/// The median of a histogram.
fn median(histogram: &Spectrum) -> Option<u64> {
    let (total, mut passed) = (histogram.at_least(0), 0);
    histogram.rows().find_map(|(tenths, kmers)| {
        passed += kmers;
        (2 * passed > total).then_some(tenths)
    })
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
    const FOUR_COPIES: u8 = 128;

    pub(super) const fn percent(percent: u32) -> Self {
        Self((32 * percent / 100) as u8)
    }

    /// The depth in 32nds of a copy. From four copies on it is the middle of a doubling, and it stops growing at a million.
    pub(super) fn parts(self) -> i64 {
        self.0.checked_sub(Self::FOUR_COPIES).map_or(self.0.into(), |doublings| 181 << doublings.min(18))
    }

    /// Whether the unitig is more likely to have several copies than one.
    pub fn is_deep(self) -> bool {
        self > Self::percent(160)
    }

    /// An anchor keeps only one in 2 to this power of its reads, so that it never has more than four copies' worth.
    pub(super) fn halvings(self) -> u32 {
        self.0.checked_sub(Self::FOUR_COPIES).map_or(0, |doublings| u32::from(doublings) + 1)
    }
}

impl PairRules {
    /// The coverage that a unitig would have without GC bias, given how many of its bases are G or C. Every rule that
    /// judges a depth takes this, and only the counts that are written are the true ones.
    pub fn corrected(&self, unitig: Coverage, gc_bases: u64) -> Coverage {
        self.gc_bias.correct(unitig, gc_bases, self.k)
    }

    /// The depth of a unitig, or of several together, relative to that of one copy.
    pub fn depth(&self, unitig: Coverage) -> Depth {
        let parts = 320 * u128::from(unitig.total_count) / (u128::from(unitig.kmers) * u128::from(self.copy_tenths));
        Depth(if parts < 128 { parts as u8 } else { Depth::FOUR_COPIES + (parts / 128).ilog2().min(63) as u8 })
    }

    /// Whether reads are placed in a unitig, and its ends are extended and joined.
    pub fn is_anchor(&self, unitig: Coverage) -> bool {
        // Heterozygous sites cut repeats into short unitigs that three or four haplotypes share, whose depth is too
        // uncertain to tell them from two. A whole allele has k k-mers, and is still an anchor.
        // But if the sites are closer together than k, such short unitigs are all that the two haplotypes have in common.
        let is_doubtful = self.collapses && self.is_heterozygous && !self.is_highly_heterozygous;
        let least = if is_doubtful { LEAST_ANCHOR_KMERS.max(3 * self.k as u64 / 4) } else { LEAST_ANCHOR_KMERS };
        unitig.kmers >= if self.depth(unitig).is_deep() { LEAST_DEEP_ANCHOR_KMERS } else { least }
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
