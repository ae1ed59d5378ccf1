//! Measures the long reads against the contigs, and says whether they can be used.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::placing::{Chain, Expected, Placement, hits_and_anchors, is_surveyed};
use super::seeds::ANCHOR_BASES;
use crate::pairs::PairRules;

/// With less depth than this, in tenths, a chimera would seldom meet a read that contradicts it.
const LEAST_DEPTH_TENTHS: u64 = 10;
/// If there is too little depth, and under one base in so many is placed, the reads are not of this sample.
const BASES_PER_PLACED: u64 = 5;
/// Nor are they if more than one long placement in so many contradicts its contig. In a hybrid of two subspecies of rice, one in
/// seven of its own does.
const PLACEMENTS_PER_CONTRADICTION: u64 = 4;
/// Nor if their genome has fewer than this share of the anchors, as at 1.3% of divergence. Two haplotypes never give less than 88%.
const LEAST_SHARED_PERCENT: u128 = 67;
/// That of an inbred sample must have this share, less half of what errors take, since real ones recur. For HiFi reads, that allows
/// 0.25% of divergence. For noisy reads it is the lesser limit, and then holds for any sample.
const LEAST_SHARED_PERCENT_IF_INBRED: u128 = 95;
/// Shorter contigs have too few surveyed anchors to show that.
const LEAST_SURVEYED_BASES: u64 = 100_000;

/// A read that strays after fewer bases than this may be of another copy of a repeat.
pub(super) const TELLING_SPAN: i32 = 700;

/// Totals over some reads and contigs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    /// Whether the short reads show no sign of alleles.
    is_inbred: bool,
    /// Whether both alleles are written.
    pub(super) keeps_alleles: bool,
    /// The bases of the contigs that may be joined.
    pub contig_bases: u64,
    /// The bases of the reads.
    pub read_bases: u64,
    /// Those from the first to the last hit of each read's placements.
    pub placed_bases: u64,
    hits: u64,
    anchors: u64,
    /// How often a read hits a surveyed anchor, and how often it passes one.
    alone: [u64; 2],
    /// The same, counted once for each other read that hits that anchor.
    with_another: [u64; 2],
    long_placements: u64,
    /// How often one of those strays at a place through which no read goes.
    pub(super) contradictions: u64,
}

/// Why the long reads make no join.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unused {
    /// Few of them match the contigs.
    Foreign,
    /// They match, but agree with each other in many differences from the contigs.
    Discordant,
    /// They have too little depth.
    TooFew,
}

impl Survey {
    /// Begins the survey of a sample whose graph has these rules.
    pub fn new(rules: &PairRules) -> Self {
        let keeps_alleles = rules.keeps_alleles;
        Self {
            is_inbred: !(rules.may_be_heterozygous || rules.collapses || keeps_alleles),
            keeps_alleles,
            ..Self::default()
        }
    }

    /// Adds the chains of a read.
    pub fn add_chains(&mut self, chains: &[(Chain, Expected)]) {
        let [hits, anchors] = chains.iter().map(hits_and_anchors).max().unwrap_or_default();
        (self.hits, self.anchors) = (self.hits + hits as u64, self.anchors + anchors as u64);
    }

    /// Adds the placements of a read.
    pub fn add_placements(&mut self, placements: &[Placement]) {
        let hits = || placements.iter().flat_map(|it| it.in_read);
        self.placed_bases += hits().max().zip(hits().min()).map_or(0, |(last, first)| last - first) as u64;
        self.long_placements += placements.iter().filter(|it| it.span() >= TELLING_SPAN).count() as u64;
    }

    /// Adds the placements in a contig that has these anchors.
    pub(super) fn add_contig(&mut self, anchors: &[i32], placements: &[Placement]) {
        let surveyed = Vec::from_iter(anchors.iter().copied().filter(|&at| is_surveyed(at)));
        let mut counts = vec![[0, 0]; surveyed.len()];
        for Placement { in_contig: [one, other], surveyed: hits, .. } in placements {
            let passed =
                surveyed.partition_point(|at| at <= one.min(other))..surveyed.partition_point(|at| at < one.max(other));
            passed.clone().for_each(|anchor| counts[anchor][1] += 1);
            hits.iter()
                .flat_map(|at| surveyed.binary_search(at))
                .filter(|it| passed.contains(it))
                .for_each(|it| counts[it][0] += 1);
        }
        for [hits, reads] in counts {
            self.alone = [self.alone[0] + hits, self.alone[1] + reads];
            self.with_another = [self.with_another[0] + hits * hits - hits, self.with_another[1] + hits * reads - hits];
        }
    }

    /// Whether the reads miss the same anchors. Errors strike each read elsewhere, but a relative lacks an anchor in all its reads.
    fn miss_alike(&self) -> bool {
        let [alone, with_another] = [self.alone, self.with_another].map(|counts| counts.map(u128::from));
        let missed_percent = 100 * with_another[1].saturating_sub(with_another[0]) / with_another[1].max(1);
        let is_strict = self.is_inbred && self.contig_bases >= LEAST_SURVEYED_BASES;
        let if_inbred = LEAST_SHARED_PERCENT_IF_INBRED - missed_percent / 2;
        let least = if is_strict { if_inbred } else { if_inbred.min(LEAST_SHARED_PERCENT) };
        100 * alone[0] * with_another[1] < least * alone[1] * with_another[0]
    }

    /// Adds up two surveys.
    pub fn merge(self, other: Self) -> Self {
        Self {
            is_inbred: self.is_inbred || other.is_inbred,
            keeps_alleles: self.keeps_alleles || other.keeps_alleles,
            contig_bases: self.contig_bases + other.contig_bases,
            read_bases: self.read_bases + other.read_bases,
            placed_bases: self.placed_bases + other.placed_bases,
            hits: self.hits + other.hits,
            anchors: self.anchors + other.anchors,
            alone: [0, 1].map(|at| self.alone[at] + other.alone[at]),
            with_another: [0, 1].map(|at| self.with_another[at] + other.with_another[at]),
            long_placements: self.long_placements + other.long_placements,
            contradictions: self.contradictions + other.contradictions,
        }
    }

    /// The thousandths of the anchors that errors and the other haplotype leave in a read.
    pub fn survival(&self) -> usize {
        (1000 * self.hits / self.anchors.max(1)) as usize
    }

    /// The share of the bases at which the reads differ from the contigs, if any were placed. No contig depends on it.
    pub fn difference_rate(&self) -> Option<f64> {
        let survival = self.hits as f64 / self.anchors as f64;
        (self.long_placements > 0 && self.hits > 0).then(|| 1.0 - libm::pow(survival, 1.0 / ANCHOR_BASES as f64))
    }

    /// A bound below their errors for each base. Other differences are shared: those of a relative by all reads, and those of the other
    /// haplotype by half, which shows only half of them.
    pub fn least_error_rate(&self) -> Option<f64> {
        let [alone, with_another] = [self.alone, self.with_another].map(|[hits, reads]| hits as f64 / reads as f64);
        let shared = 1.0 - libm::pow(alone / with_another, 1.0 / ANCHOR_BASES as f64);
        self.difference_rate().filter(|_| self.with_another[0] > 0).map(|rate| rate - 2.0 * shared.max(0.0))
    }

    /// Says why the reads cannot be used, if they cannot.
    pub fn verdict(&self) -> Result<(), Unused> {
        if 10 * self.placed_bases <= LEAST_DEPTH_TENTHS * self.contig_bases {
            Err(if BASES_PER_PLACED * self.placed_bases < self.read_bases { Unused::Foreign } else { Unused::TooFew })
        } else if self.miss_alike() || PLACEMENTS_PER_CONTRADICTION * self.contradictions > self.long_placements {
            Err(Unused::Discordant)
        } else {
            Ok(())
        }
    }
}

impl fmt::Display for Unused {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let reason = match self {
            Self::Foreign => {
                "few of them match the contigs; check that they are of this sample, and that they have under 15% of errors"
            }
            Self::Discordant => {
                "many of them contradict the contigs, as those of another species or variety do; check that they are of this sample"
            }
            Self::TooFew => "they are too few, and cover the contigs less than once; 3x to 7x is advised",
        };
        write!(out, "the long reads were not used, since {reason}")
    }
}
