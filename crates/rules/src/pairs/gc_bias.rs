//! How the depth of one copy varies with the share of G and C.
//!
//! PCR and cluster growth disfavour fragments that are very rich or very poor in G and C, often by half. Two copies of
//! such a sequence then have the depth of one, and their two continuations look like alleles. So every rule that asks
//! for a number of copies is given a [corrected](GcBias::correct) coverage.
//!
//! The bias is measured in the graph itself. Unitigs are sorted into bins by their GC, and the main peak of their depths
//! is followed from the fullest bin outwards. A bin with too few unitigs takes the depth of the bin before it.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::Coverage;

/// Each bin is 2% of GC wide. The first ends at 19%, and the last begins at 79%.
const BINS: usize = 32;
const FIRST_BIN: u64 = 9;
/// A unitig counts with at most this many k-mers, so that no single one decides a bin.
const MOST_WEIGHT: u64 = 1000;
/// With fewer k-mers than this near its peak, a bin is not measured.
const LEAST_WEIGHT: u64 = 10_000;

/// The depths of the unitigs in each bin, in tenths.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct GcSurvey([Spectrum; BINS]);

/// For each bin, the depth of one copy as a percentage of its usual depth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GcBias([u8; BINS]);

/// The bin of GC in which a unitig is. Its number has five bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GcBin(pub u8);

impl GcBin {
    /// The bin of a unitig with so many G and C.
    #[inline]
    pub fn of(unitig: Coverage, gc_bases: u64, k: usize) -> Self {
        let bases = unitig.kmers + k as u64 - 1;
        Self(((50 * gc_bases + bases / 2) / bases).saturating_sub(FIRST_BIN).min(BINS as u64 - 1) as u8)
    }
}

impl GcSurvey {
    /// Adds a unitig, unless it is so short that a single SNP or error could have made it.
    pub fn add(&mut self, unitig: Coverage, gc_bases: u64, k: usize) {
        if unitig.kmers > k as u64 {
            self.0[usize::from(GcBin::of(unitig, gc_bases, k).0)]
                .add(unitig.mean_tenths(), unitig.kmers.min(MOST_WEIGHT));
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(own, more)| own.merge(more));
    }

    /// Whether over so many `times` as many k-mers have half of this depth as all of it.
    pub fn is_mostly_at_half(&self, copy_tenths: u64, times: u64) -> bool {
        self.weight(copy_tenths.div_ceil(2)) > times * self.weight(copy_tenths)
    }

    /// Whether more k-mers have a third of this depth than half of it, as among three or four haplotypes.
    pub fn is_rather_at_a_third(&self, copy_tenths: u64) -> bool {
        self.weight(copy_tenths.div_ceil(3)) > self.weight(copy_tenths.div_ceil(2))
    }

    fn weight(&self, tenths: u64) -> u64 {
        self.0.iter().map(|bin| weight(bin, tenths)).sum()
    }

    /// Measures the bias, given the `usual` depth of the main peak.
    pub fn bias(&self, usual: u64) -> GcBias {
        let centred = |bin: &Spectrum, tenths| {
            let (total, mut passed) = (weight(bin, tenths), 0);
            let median = peak(bin, tenths).find(|&(_, weight)| {
                passed += weight;
                2 * passed > total
            });
            median.filter(|_| total >= LEAST_WEIGHT).map_or(tenths, |(tenths, _)| tenths)
        };

        let fullest = (0..BINS).max_by_key(|&bin| weight(&self.0[bin], usual)).expect("there are bins");
        let mut percents = [100; BINS];
        for outwards in [Vec::from_iter(fullest..BINS), Vec::from_iter((0..=fullest).rev())] {
            let mut tenths = usual;
            for bin in outwards {
                tenths = centred(&self.0[bin], centred(&self.0[bin], tenths));
                percents[bin] = (100 * tenths / usual).clamp(25, 150) as u8;
            }
        }
        GcBias(percents)
    }
}

/// The rows of a bin that are nearer to this depth than to half or twice of it, with a margin.
fn peak(bin: &Spectrum, tenths: u64) -> impl Iterator<Item = (u64, u64)> {
    bin.rows().filter(move |&(depth, _)| 3 * depth > 2 * tenths && 2 * depth <= 3 * tenths)
}

fn weight(bin: &Spectrum, tenths: u64) -> u64 {
    peak(bin, tenths).map(|(_, weight)| weight).sum()
}

impl GcBias {
    /// The coverage that a unitig with so many G and C would have without the bias.
    pub fn correct(&self, unitig: Coverage, gc_bases: u64, k: usize) -> Coverage {
        self.correct_in(GcBin::of(unitig, gc_bases, k), unitig)
    }

    /// The same for a unitig whose bin is known.
    #[inline]
    pub fn correct_in(&self, bin: GcBin, unitig: Coverage) -> Coverage {
        Coverage { total_count: 100 * unitig.total_count / u64::from(self.0[usize::from(bin.0)]), ..unitig }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const K: usize = 101;

    /// A unitig of 1,000 bases with this depth in tenths.
    fn unitig(tenths: u64) -> Coverage {
        Coverage::new(900, 90 * tenths)
    }

    #[test]
    fn the_depth_of_one_copy_is_followed_down_to_half_among_repeats_and_a_contaminant() {
        let one_copy = |gc_percent: u64| 200 - 4 * gc_percent.abs_diff(44);
        let mut survey = GcSurvey::default();
        for gc_percent in (30..=70).step_by(2) {
            let tenths = one_copy(gc_percent);
            for (tenths, count) in [(tenths, tenths), (2 * tenths, 30), (tenths / 2, 30), (tenths / 5, 500)] {
                (0..count).for_each(|_| survey.add(unitig(tenths), 10 * gc_percent, K));
            }
        }
        let bias = survey.bias(200);
        for gc_percent in [30, 44, 56, 70] {
            assert_eq!(bias.correct(unitig(2 * one_copy(gc_percent)), 10 * gc_percent, K), unitig(400));
        }
        assert_eq!(bias.correct(unitig(one_copy(70)), 900, K), unitig(200), "an empty bin is like the last full one");
    }

    #[test]
    fn a_few_unitigs_correct_nothing() {
        let mut survey = GcSurvey::default();
        (0..5).for_each(|_| survey.add(unitig(150), 600, K));
        assert_eq!(survey.bias(200).correct(unitig(150), 600, K), unitig(150));
    }
}
