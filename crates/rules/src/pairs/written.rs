//! Which sequences are written, once the anchors have been joined.

use std::ops::Range;

use super::anchors::THIN_TENTHS;
use super::connections::LONGEST_REPEAT_KMERS;
use super::{Depth, PairRules, Role};
use crate::Coverage;

/// An allele that is read thinly has too few reads to be extended to the length of a contig. So if alleles are kept, an open end that
/// is an arm of a fork gets up to so many bases of the only unitig beyond that, unless its extension gives it as many.
pub const FLANK_BASES: usize = 100;
/// So many bases at an open end of a contig are searched for a tandem repeat. That is about the longest insert.
const SEARCHED_BASES: usize = 1000;

impl PairRules {
    /// Whether a unitig that is joined to nothing becomes a contig, if it is long enough. An [`Role::Anchor`] is
    /// written with its two extensions, whose whole lengths are given. A short and deep repeat is not written, since the
    /// extensions that ran into it have put it into the contig of each copy. They may not have reached through a long
    /// one, and one of ordinary depth may lie between alleles that are in no contig, so those are. An anchor
    /// that is [on one strand](Self::is_on_one_strand) is most likely an error, and is not asked about.
    ///
    /// An anchor of at most k k-mers, which is what one substitution makes, may be an error that recurs in the reads of
    /// a large repeat, or an allele, so it must have nearly the depth of one copy, and the more so unless its mates agree on both
    /// sides. A thin sample has too few mates to show that, and one whose alleles are wanted asks only for a third of theirs. If its paths `has_hits` where alleles are
    /// collapsed, it adds little to the contigs that they run into. Two such errors near each
    /// other make an anchor of up to twice that length, which only a few reads share. One that is thinner still would have been
    /// cleaned away beside such a repeat, so it is a piece of a thinly read stretch.
    pub fn is_written_alone(&self, unitig: Coverage, role: Role, extensions: [usize; 2], has_hits: bool) -> bool {
        let k = self.k as u64;
        let mates_agree = extensions.iter().all(|&len| len as u64 > self.kmers_per_read);
        let least_depth = match self.is_heterozygous {
            _ if self.keeps_alleles => Depth::percent(15),
            _ if !mates_agree && self.copy_tenths >= THIN_TENTHS => Depth::percent(88),
            false if !has_hits => Depth::percent(60),
            _ => Depth::OF_BOTH_HAPLOTYPES,
        };
        match role {
            Role::NoAnchor => true,
            Role::Anchor if unitig.kmers <= k => self.depth(unitig) >= least_depth && !(has_hits && self.collapses),
            Role::Anchor => {
                let of_errors = Depth::percent(25)..Depth::percent(if self.is_heterozygous || self.keeps_alleles {
                    25
                } else {
                    50
                });
                unitig.kmers > 2 * k || !of_errors.contains(&self.depth(unitig))
            }
            Role::Repeat => unitig.kmers > LONGEST_REPEAT_KMERS || !self.depth(unitig).is_deep(),
        }
    }

    /// How many bases are cut from an open end of a contig, whose outermost `flank` bases come from an extension.
    /// `has_tandem_repeat` must [search](super::consensus::Consensus::has_tandem_repeat) up to so many bases from
    /// that end on, before any are cut.
    ///
    /// In a tandem repeat whose unit is shorter than the range of the inserts, the mates of a neighbouring unit can
    /// be placed on this one, and may all agree on a variant that it does not have. So there the flank is kept only as
    /// far as the reads reach that have a k-mer in the anchor, because their places are exact.
    pub fn doubtful_bases(&self, flank: usize, has_tandem_repeat: impl FnOnce(usize) -> bool) -> usize {
        let from_mates = flank.saturating_sub(self.kmers_per_read as usize - 1);
        let is_doubtful = from_mates > 0 && has_tandem_repeat(SEARCHED_BASES);
        if is_doubtful { from_mates } else { 0 }
    }

    /// Which of its first bases are added to the end of a circle whose last anchor overlaps its first by so many. Every circle
    /// then ends with at least k-1 bases that it begins with.
    pub fn repeated_by_circle(&self, overlap: usize) -> Range<usize> {
        overlap.min(self.k - 1)..self.k - 1
    }

    /// The total count of a contig of `len` bases whose unitigs have this coverage together. The k-mers between them
    /// are taken to have the same mean count, since those of a repeat are counted for all of its copies at once.
    pub fn total_count(&self, unitigs: Coverage, len: usize) -> u64 {
        unitigs.count_of(len + 1 - self.k)
    }
}
