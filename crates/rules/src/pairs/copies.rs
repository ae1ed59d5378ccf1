//! Finds the short anchors that have two copies, where their connections do not show it.
//!
//! Such an anchor has few reads. Those at one end may lead into one copy's neighbour, and those at the other end into the other
//! copy's. No end then has two neighbours, and yet the join is false. Its depth cannot settle that alone, so the anchor is also
//! asked whether its reads disagree. A mistake costs little, since the paths step over it. `journal/false-joins.md` has the figures.

use super::connections::LONGEST_REPEAT_KMERS;
use super::consensus::Stop;
use super::{Depth, Hit, PairRules};
use crate::Coverage;

/// The least odds of one copy, in tenths, at which an anchor is joined although its reads disagree.
const LEAST_ODDS_IF_DISPUTED: i64 = 100;

impl PairRules {
    /// Whether an anchor is stepped over from the start, given whether the first extension of each end
    /// [is disputed](Stop::is_disputed). A heterozygous site explains a dispute, but seldom lies on both sides unless most
    /// k-mers have one.
    ///
    /// A variant of one copy has k k-mers. Far fewer are what two copies have in common between the variants of each.
    pub fn seems_shared(&self, anchor: Coverage, are_disputed: [bool; 2]) -> bool {
        let (k, odds) = (self.k as u64, || self.odds_of_one_copy(anchor));
        let is_disputed =
            self.expects_alleles(anchor.has_alleles) && !self.is_mostly_alleles && are_disputed == [true; 2];
        anchor.kmers <= k && is_disputed && odds() < LEAST_ODDS_IF_DISPUTED || anchor.kmers < 4 * k / 5 && odds() <= 0
    }

    /// Whether an anchor is stepped over because it lies between the units of a tandem array, given the first hits of its two first
    /// paths. It is passed only once if the array has two units, and the depth of those says that more surely than its own.
    /// Chance often brings three units nearer to two copies, so any more than two will do.
    ///
    /// A unit may be too short for an anchor. The two flanks then lie equally far away, and only its own depth can tell.
    pub fn lies_within_array(&self, anchor: Coverage, first_hits: [Option<Hit>; 2]) -> bool {
        let [Some(before), Some(after)] = first_hits else { return false };
        let is_between_flanks = before.start == after.start && after.start > 1 - self.k as i32;
        let is_passed_again = match before.exit == after.exit.opposite() {
            true => Depth(after.depth) > Depth::TWO,
            false => is_between_flanks && self.depth(anchor) > Depth::percent(125),
        };
        anchor.kmers < self.k as u64 && is_passed_again
    }

    /// Whether an anchor is stepped over because its first or its final extensions have ended for these reasons.
    pub fn stops_show_copies(&self, anchor: Coverage, stops: [Stop; 2]) -> bool {
        stops.contains(&Stop::Disagreement)
            && !(self.may_be_heterozygous || anchor.has_alleles)
            && anchor.kmers <= LONGEST_REPEAT_KMERS
            && self.odds_of_one_copy(anchor) < LEAST_ODDS_IF_DISPUTED
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;
    use crate::pairs::DepthSurvey;

    /// One copy has a count of 10, and a read has 90 k-mers.
    fn rules(is_heterozygous: bool) -> PairRules {
        let rules = DepthSurvey::new(Some(100)).rules(&Options::DEFAULT, 61, |k| 151 - k as u64);
        PairRules { is_heterozygous, may_be_heterozygous: is_heterozygous, collapses: is_heterozygous, ..rules }
    }

    fn anchor(kmers: u64, mean: u64) -> Coverage {
        Coverage::new(kmers, kmers * mean)
    }

    #[test]
    fn depth_alone_condemns_only_an_anchor_that_is_shorter_than_a_variant() {
        let found = [(47, 14), (47, 15), (48, 15)].map(|it| rules(false).seems_shared(anchor(it.0, it.1), [false; 2]));
        assert_eq!(found, [false, true, false]);
    }

    #[test]
    fn alleles_explain_a_dispute_on_one_side_of_a_short_anchor_but_not_on_both() {
        let seems_shared = |kmers, is_disputed| rules(true).seems_shared(anchor(kmers, 12), [true, is_disputed]);
        assert_eq!([seems_shared(61, false), seems_shared(61, true), seems_shared(62, true)], [false, true, false]);
    }

    #[test]
    fn without_alleles_one_disagreement_is_enough_unless_the_anchor_is_long() {
        let stops = [Stop::OutOfReads, Stop::Disagreement];
        assert_eq!([250, 251].map(|kmers| rules(false).stops_show_copies(anchor(kmers, 12), stops)), [true, false]);
        assert!(!rules(false).stops_show_copies(anchor(61, 12), [Stop::OutOfReads; 2]));
        assert!(!rules(true).stops_show_copies(anchor(61, 12), stops));
    }
}
