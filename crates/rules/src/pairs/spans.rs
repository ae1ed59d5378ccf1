//! Uses the pairs that lie in two anchors, where the reads are too thin to spell all that lies between those.
//!
//! An extension finds its neighbour only if it holds a whole k-mer of it. In a dip, the extensions of the two sides often just
//! overlap. Among subgenomes and repeats, an overlap alone would as often be another copy's, but one pair that *spans* the two ends settles
//! that. So two open ends are joined if they have a span, and their [`Tip`]s overlap at a distance that suits it. The last anchor of a chain is
//! often too short to hold a read of such a pair, so the one behind it [passes its spans on](Lead).
//!
//! Spans also show false joins. Where two copies share a stretch, and each has a dip on another side of it, the graph or an extension leads from
//! one copy into the other. That leaves two ends open, whose mates lie in the middle of a chain. So a join is undone if an open end
//! has more spans to one of its ends than to all open ends.
//!
//! `journal/thin-samples.md` has the figures.

use super::consensus::{MOST_UNCONFIRMED_WRITTEN, Stop};
use super::tips::{Overlap, Tip};
use super::{Inserts, PairRules, Placement, Role};
use crate::{Coverage, UnitigEnd};

/// The least overlap of two tips that have a span. Chance gives it to one pair of ends in 50,000.
const LEAST_OVERLAP: usize = 8;
/// An overlap may have one mismatch for so many bases, up to a limit.
const BASES_PER_MISMATCH: usize = 20;
const MOST_MISMATCHES: usize = 2;
/// An error can put a read into a short anchor of another copy. So it takes so many fragments to join one, or to undo a join by one.
const SURE_FRAGMENTS: usize = 2;

/// A pair whose reads point out of the ends of two anchors, as one of those sees it. Spans that are equal are copies of one fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    /// The other end.
    pub neighbour: UnitigEnd,
    /// The bases from the start of each read to its end, its own first.
    pub distances: [u16; 2],
}

/// The open end that takes the spans of an end. That is the end itself, or the far end of the anchor that it is joined to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lead {
    /// The open end.
    pub open: UnitigEnd,
    /// The bases between the two.
    pub distance: u16,
}

/// A join that an open end has spans to.
#[derive(Clone, Copy, Debug)]
pub struct SpannedJoin {
    /// Its ends. The spans are to the first.
    pub ends: [UnitigEnd; 2],
    /// Whether the anchor of the first [is short](PairRules::is_short).
    pub is_short: bool,
    /// Whether the extension of the first has run into any anchor. Otherwise the join may rest on an [overlap](super::overlaps) alone.
    pub has_hits: bool,
}

impl Span {
    /// The span as its other end sees it, once its own end is replaced by that of a lead.
    pub fn turned(self, Lead { open, distance }: Lead) -> Self {
        Self { neighbour: open, distances: [self.distances[1], self.distances[0] + distance] }
    }

    /// The insert of the pair, less what lies between the two anchors.
    fn in_anchors(&self) -> i32 {
        self.distances.map(i32::from).iter().sum()
    }
}

impl PairRules {
    /// Whether spans are used. In deep reads of a repetitive genome they add a hundredth to the length, and more false joins.
    pub fn uses_spans(&self) -> bool {
        self.is_thin_and_inbred() || self.is_mostly_unique
    }

    /// Whether the ends of a unitig have spans.
    pub fn has_spans(&self, unitig: Coverage, role: Role) -> bool {
        role == Role::Anchor && !self.depth(unitig).is_deep()
    }

    /// The span that one placement of each read of a pair gives the end of the first, after whether it gives any.
    #[inline(always)]
    pub fn span(&self, inserts: &Inserts, [own, other]: [Placement; 2]) -> (bool, UnitigEnd, Span) {
        let fits = -(own.from_end + other.from_end) <= inserts.longest + self.k as i32;
        let is_span = fits & (own.end.unitig() != other.end.unitig()) & (own.halvings + other.halvings == 0);
        (is_span, own.end, Span { neighbour: other.end, distances: [own, other].map(|it| -it.from_end as u16) })
    }

    /// Whether one or two substitutions could have made an anchor.
    pub fn is_short(&self, anchor: Coverage) -> bool {
        anchor.kmers <= 2 * self.k as u64
    }

    /// The lead of the end that is joined behind the anchor of an `open` end, at this gap. It has none if no pair reaches so far.
    pub fn lead_behind(&self, inserts: &Inserts, open: UnitigEnd, anchor: Coverage, gap: i32) -> Option<Lead> {
        let distance = u16::try_from((anchor.kmers + self.k as u64 - 1) as i64 + i64::from(gap)).ok()?;
        (i32::from(distance) < inserts.longest).then_some(Lead { open, distance })
    }

    /// Whether a lead takes a span. It does not if the pair ends before the open end, or cannot reach beyond it.
    pub fn takes_span(&self, inserts: &Inserts, lead: Lead, span: Span) -> bool {
        lead.open.unitig() != span.neighbour.unitig()
            && span.turned(lead).in_anchors() <= inserts.longest + self.k as i32
    }

    /// The overlap of two open ends that have these spans to each other, as the first sees it. They are without copies.
    ///
    /// Only in a mostly unique genome may a base of the join rest on one read of one side. Elsewhere that read is too often a stray.
    pub fn spanned_overlap(&self, inserts: &Inserts, [one, other]: [&Tip; 2], spans: &[Span]) -> Option<Overlap> {
        let least_fragments = if one.of_anchor.min(other.of_anchor) <= 2 * self.k { SURE_FRAGMENTS } else { 1 };
        let suits = |&len: &usize| {
            let (gap, allowed) = (one.gap_to(other, len), (len / BASES_PER_MISMATCH).min(MOST_MISMATCHES));
            let fitting = || spans.iter().filter(|span| inserts.allows(span.in_anchors() + gap)).count();
            one.laid_over(other, len).filter(|(a, b)| a != b).nth(allowed).is_none() && fitting() >= least_fragments
        };
        let mut lens = (LEAST_OVERLAP..=one.bases.len().min(other.bases.len())).filter(suits);
        let len = lens.next().filter(|_| [one.stop, other.stop] == [Stop::OutOfReads; 2] && lens.next().is_none())?;
        let most_unsure = if self.is_mostly_unique { MOST_UNCONFIRMED_WRITTEN } else { 0 };
        Some(self.splice([one, other], len, most_unsure)).filter(|it| it.is_enough)
    }

    /// Which of some `joins` an open end undoes, if its tip overlaps no other. Its `spans` are without copies, and `open` are the open ones
    /// among their neighbours. `behind` is the end that its anchor's other end is joined to.
    ///
    /// The other allele of a site is open beside a join too, so none is undone where there may be alleles. So is a second strain, and in ample
    /// reads that is far more likely than two dips. There a join stands if its end has hits. In a mostly unique genome, one fragment is more often chimeric than the sign of a false join.
    pub fn undone_join(
        &self,
        (anchor, behind): (Coverage, Option<UnitigEnd>),
        spans: &[Span],
        open: &[UnitigEnd],
        joins: &[SpannedJoin],
    ) -> Option<[UnitigEnd; 2]> {
        let spans_to = |end: UnitigEnd| spans.iter().filter(move |span| span.neighbour == end);
        let to_open = spans.iter().filter(|span| open.contains(&span.neighbour)).count();
        let trusts_one = behind.is_some() && !self.is_short(anchor) && !self.is_mostly_unique;
        let joins = joins.iter().filter(|it| !it.has_hits || self.is_thin_and_inbred());
        let joins = joins.filter(|&&SpannedJoin { ends: [end, _], is_short, .. }| {
            let least = if trusts_one && !is_short { 1 } else { SURE_FRAGMENTS };
            spans_to(end).count() >= least.max(to_open + 1) && behind.is_none_or(|it| it.unitig() != end.unitig())
        });
        // The nearest anchor holds the most of its pairs.
        let nearest = joins.map(|it| it.ends).max_by_key(|&[end, _]| (spans_to(end).map(Span::in_anchors).min(), end));
        nearest.filter(|_| !(self.may_be_heterozygous || anchor.has_alleles))
    }
}

#[cfg(test)]
mod tests {
    use thresh_dna::Spectrum;

    use super::*;
    use crate::Options;
    use crate::pairs::DepthSurvey;
    use crate::pairs::tips::reversed;

    fn rules(k: usize) -> PairRules {
        DepthSurvey::new(Some(70)).rules(&Options::DEFAULT, k, |k| 151 - k as u64)
    }

    fn span(neighbour: u64, distances: [u16; 2]) -> Span {
        Span { neighbour: UnitigEnd::both(neighbour)[1], distances }
    }

    /// Whether two anchors of 100 bases are joined rightly across a gap, if their extensions overlap by 12 bases. The first is not sure
    /// of its last `unsure`. Inserts have 300 to 500 bases.
    fn is_joined(k: usize, gap: usize, unsure: usize, spans: &[Span]) -> bool {
        is_joined_by(rules(k), gap, unsure, spans)
    }

    fn is_joined_by(rules: PairRules, gap: usize, unsure: usize, spans: &[Span]) -> bool {
        let mut rng = fastrand::Rng::with_seed(1);
        let genome = Vec::from_iter((0..200 + gap).map(|_| rng.u8(..4)));
        let one = Tip::for_test(0, &genome[..160], 60 - unsure);
        let other = Tip::for_test(1, &Vec::from_iter(reversed(&genome[148..])), gap - 48);
        let (ranges, sizes) = (vec![300..=500], Spectrum::default());
        let inserts =
            Inserts { ranges, longest: 500, inward_percent: 100, found_percent: 100, sizes, quartiles: [400; 3] };
        let overlap = rules.spanned_overlap(&inserts, [&one, &other], spans);
        overlap.inspect(|it| assert_eq!(it.between, genome[100..100 + gap])).is_some()
    }

    #[test]
    fn a_short_overlap_joins_two_ends_if_the_insert_of_a_span_suits_it() {
        assert_eq!([219, 220].map(|bases| is_joined(41, 80, 0, &[span(1, [100, bases - 100])])), [false, true]);
    }

    #[test]
    fn no_base_of_a_join_rests_on_one_read() {
        assert_eq!([12, 13].map(|unsure| is_joined(41, 80, unsure, &[span(1, [150, 150])])), [true, false]);
    }

    #[test]
    fn twenty_bases_may_rest_on_one_read_in_a_mostly_unique_genome() {
        let rules = PairRules { is_mostly_unique: true, ..rules(41) };
        assert_eq!([32, 33].map(|unsure| is_joined_by(rules, 80, unsure, &[span(1, [150, 150])])), [true, false]);
    }

    #[test]
    fn a_short_anchor_needs_two_fragments() {
        let spans = [span(1, [130, 130]), span(1, [120, 150])];
        assert_eq!(
            [(61, 1), (61, 2), (41, 1)].map(|(k, count)| is_joined(k, 120, 0, &spans[..count])),
            [false, true, true]
        );
    }

    #[test]
    fn two_fragments_undo_the_nearest_join_unless_there_may_be_alleles() {
        let ends = [[1, 2], [3, 4]].map(|ids| ids.map(|id| UnitigEnd::both(id)[1]));
        let joins = ends.map(|ends| SpannedJoin { ends, is_short: true, has_hits: true });
        let spans = [span(1, [60, 70]), span(1, [70, 70]), span(3, [150, 140]), span(3, [160, 170])];
        let anchor = Coverage::new(100, 700);
        let undone = [1, 3, 4].map(|count| rules(61).undone_join((anchor, None), &spans[..count], &[], &joins));
        assert_eq!(undone, [None, Some(ends[0]), Some(ends[1])]);
        let with_alleles = Coverage { has_alleles: true, ..anchor };
        assert_eq!(rules(61).undone_join((with_alleles, None), &spans, &[], &joins), None);
        assert_eq!(rules(61).undone_join((anchor, None), &spans, &[ends[0][0]], &joins[1..]), None);
    }

    #[test]
    fn in_ample_reads_only_the_join_of_an_end_without_hits_is_undone() {
        let (rules, ends) = (PairRules { copy_tenths: 200, ..rules(61) }, [1, 2].map(|id| UnitigEnd::both(id)[1]));
        let (own, spans) = ((Coverage::new(500, 10_000), None), [span(1, [60, 70]), span(1, [70, 70])]);
        let undone = |has_hits| rules.undone_join(own, &spans, &[], &[SpannedJoin { ends, is_short: false, has_hits }]);
        assert_eq!([false, true].map(undone), [Some(ends), None]);
    }

    #[test]
    fn one_fragment_undoes_a_join_only_between_long_anchors() {
        let [end, next, behind] = [1, 2, 3].map(|id| UnitigEnd::both(id)[1]);
        let undoes = |(kmers, is_short)| {
            let (own, join) = (
                (Coverage::new(kmers, 7 * kmers), Some(behind)),
                SpannedJoin { ends: [end, next], is_short, has_hits: true },
            );
            rules(61).undone_join(own, &[span(1, [150, 150])], &[], &[join]).is_some()
        };
        assert_eq!([(123, false), (122, false), (123, true)].map(undoes), [true, false, false]);
    }
}
