//! Which sequences are written, once the anchors have been joined.

use super::connections::LONGEST_REPEAT_KMERS;
use super::{Depth, PairRules, Role};
use crate::Coverage;

/// So many bases at an open end of a contig are searched for a tandem repeat. That is about the longest insert.
const SEARCHED_BASES: usize = 1000;

impl PairRules {
    /// Whether a unitig that is joined to nothing becomes a contig, if it is long enough. An [`Role::Anchor`] is
    /// written with its two extensions, whose whole lengths are given. A short and deep repeat is not written, since the
    /// extensions that ran into it have put it into the contig of each copy. They may not have reached through a long
    /// one, and one of ordinary depth may lie between alleles that are in no contig, so those are.
    ///
    /// An anchor of at most k k-mers, which is what one substitution makes, may be an error that recurs in the reads of
    /// a large repeat. Its reads then come from many copies, so their mates agree on nothing. Two such errors near each
    /// other make an anchor of up to twice that length, which only a few reads share. One that is thinner still would have been
    /// cleaned away beside such a repeat, so it is a piece of a thinly read stretch. So is a shorter one that is not even solid.
    pub fn is_written_alone(&self, unitig: Coverage, role: Role, extensions: [usize; 2]) -> bool {
        let k = self.k as u64;
        let mates_agree = extensions.iter().all(|&len| len as u64 > self.kmers_per_read);
        let least_depth = Depth::percent(if self.is_heterozygous && !self.collapses { 30 } else { 60 });
        match role {
            Role::NoAnchor => true,
            Role::Anchor if self.depth(unitig) < Depth::percent(25) && unitig.is_below_solid() => true,
            Role::Anchor if unitig.kmers <= k => self.depth(unitig) >= least_depth && mates_agree,
            Role::Anchor => {
                let of_errors = Depth::percent(25)..Depth::percent(if self.is_heterozygous { 25 } else { 50 });
                unitig.kmers > 2 * k || !of_errors.contains(&self.depth(unitig))
            }
            Role::Repeat => unitig.kmers > LONGEST_REPEAT_KMERS || !self.depth(unitig).is_deep(),
            Role::Allele => false,
        }
    }

    /// Whether a unitig is written as an alternate. Besides alleles, those are the
    /// [pieces of a deep molecule](crate::Rules::is_piece_of_molecule) that may be in no contig.
    pub fn is_alternate(&self, unitig: Coverage, role: Role, is_joined: bool) -> bool {
        let is_of_molecule = self.molecule_tenths.is_some_and(|least| unitig.mean_tenths() >= least);
        let is_short = unitig.kmers as usize + self.k <= self.min_contig_len;
        role == Role::Allele
            || is_of_molecule && !is_joined && (is_short || !self.is_written_alone(unitig, role, [0; 2]))
    }

    /// Whether a unitig that is joined to nothing is an alternate, because it would be
    /// [written alone](PairRules::is_written_alone) if its mates agreed on both sides as they do on one. An error that depends
    /// on the context is on one strand, so it has mates on one side only. But by chance a true variant may have too.
    pub fn is_unconfirmed_variant(&self, unitig: Coverage, role: Role, extensions: [usize; 2]) -> bool {
        let better = extensions[0].max(extensions[1]);
        self.is_written_alone(unitig, role, [better; 2]) && !self.is_written_alone(unitig, role, extensions)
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

    /// The total count of a contig of `len` bases whose unitigs have this coverage together. The k-mers between them
    /// are taken to have the same mean count, since those of a repeat are counted for all of its copies at once.
    pub fn total_count(&self, unitigs: Coverage, len: usize) -> u64 {
        (u128::from(unitigs.total_count) * (len + 1 - self.k) as u128 / u128::from(unitigs.kmers)) as u64
    }
}
