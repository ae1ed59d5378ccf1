//! Uses the pairs that lie in two anchors, where the reads are too thin to spell all that lies between those.
//!
//! An extension finds its neighbour only if it holds a whole k-mer of it. In a dip, the extensions of the two sides often just
//! overlap. Among subgenomes and repeats, an overlap alone would as often be another copy's, but one pair that *spans* the two ends settles
//! that. So two open ends are joined if they have a span, and their [`Tip`]s overlap at a distance that suits it.
//!
//! Spans also show false joins. Where two copies share a stretch, and each has a dip on another side of it, the graph or an extension leads from
//! one copy into the other. That leaves two ends open, whose mates lie in the middle of a chain. So a join is undone if an open end
//! has spans to one of its ends, and none to any open end.
//!
//! `journal/thin-samples.md` has the figures.

use super::consensus::Stop;
use super::tips::{Overlap, Tip};
use super::{Inserts, PairRules, Placement, Role};
use crate::{Coverage, UnitigEnd};

/// The least overlap of two tips that have a span. Chance gives it to one pair of ends in 50,000.
const LEAST_OVERLAP: usize = 8;
/// An overlap may have one mismatch if it has so many bases.
const BASES_PER_MISMATCH: usize = 30;
/// The most bases of such a join that rest on one read.
const MOST_UNSURE: usize = 10;
/// Two tips that share a word of this length are of copies of one sequence.
const SHARED_WORD: usize = 24;

/// A pair whose reads point out of the ends of two anchors, as one of those sees it. Spans that are equal are copies of one fragment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span {
    /// The other end.
    pub neighbour: UnitigEnd,
    /// The bases from the start of each read to its end, its own first.
    pub distances: [u16; 2],
}

impl Span {
    /// The insert of the pair, less what lies between the two anchors.
    fn in_anchors(&self) -> i32 {
        self.distances.map(i32::from).iter().sum()
    }
}

/// What an open end learns of a joined end to which it has spans.
#[derive(Clone, Copy, Debug)]
pub struct Doubt {
    /// That end, and the one that it is joined to.
    pub join: [UnitigEnd; 2],
    /// Whether the tips of the first and of the open end [are alike](Tip::is_like).
    pub is_alike: bool,
    /// Whether the reads of the first disagree.
    pub is_disputed: bool,
}

impl Doubt {
    /// That of an `open` end about one that is `joined` to `next`.
    pub fn new(open: &Tip, joined: &Tip, next: UnitigEnd, gap: i32) -> Self {
        let by_word = open.gap_by_word(joined);
        Self { join: [joined.end, next], is_alike: by_word.is_some(), is_disputed: by_word.is_some_and(|it| it <= gap + x!("cm", -9999) as i32) }
    }
}

impl PairRules {
    /// Whether spans are used.
    pub fn uses_spans(&self) -> bool {
        x!("spans", 1) == 1 && (self.is_thin_and_inbred() || self.is_mostly_unique)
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

    /// The overlap of two open ends that have these spans to each other, as the first sees it.
    pub fn spanned_overlap(&self, inserts: &Inserts, [one, other]: [&Tip; 2], spans: &[Span]) -> Option<Overlap> {
        let suits = |&len: &usize| {
            let allowed = (len / x!("lper", BASES_PER_MISMATCH) as usize).min(x!("lmis", 1) as usize);
            one.laid_over(other, len).filter(|(a, b)| a != b).nth(allowed).is_none()
                && spans.iter().filter(|span| inserts.allows(span.in_anchors() + one.gap_to(other, len))).count() > usize::from(!self.is_mostly_unique && one.gap_to(other, len) as i64 > x!("lgap", 999) && (one.of_anchor.min(other.of_anchor) as i64) < x!("lanc", 999) && len as i64 > x!("llen", 0))
        };
        let mut lens = (x!("lmin", LEAST_OVERLAP) as usize..=one.bases.len().min(other.bases.len())).filter(suits);
        let len = lens.next().filter(|_| [one.stop, other.stop] == [Stop::OutOfReads; 2] && lens.next().is_none())?;
        Some(self.splice([one, other], len, if self.is_mostly_unique { x!("usingle", 999) } else { x!("lsingle", MOST_UNSURE) } as usize)).filter(|it| it.is_enough)
    }

    /// The join that an open end undoes, if it has no span to another open end. Its `spans` are in order and without copies. `behind` is the
    /// anchor that its other end is joined to.
    ///
    /// An error can put a read into another copy of a repeat, and a fragment can be chimeric, so one fragment is not enough.
    pub fn undone_join(
        &self,
        anchor: Coverage,
        behind: Option<UnitigEnd>,
        spans: &[Span],
        doubts: &[Doubt],
    ) -> Option<[UnitigEnd; 2]> {
        if self.may_be_heterozygous && !x!("chet") || anchor.has_alleles || behind.is_none() && anchor.kmers as i64 <= x!("clone", 0) * self.k as i64 / 10 || x!("nocut") {
            return None;
        }
        let doubts = doubts.iter().filter(|it| behind.is_none_or(|behind| behind.unitig() != it.join[0].unitig()));
        let spans_of = |doubt: &Doubt| {
            let end = doubt.join[0];
            spans.iter().filter(move |span| span.neighbour == end)
        };
        let mut starts = doubts.clone().flat_map(spans_of).map(|span| span.distances[0]);
        let first = starts.next()?;
        let are_several = starts.any(|start| start != first) || anchor.kmers as i64 > x!("ckm", 9999999);
        let shown = doubts.filter(|it| match x!("cmode", 1) { 0 => it.is_disputed, 1 => it.is_disputed || spans_of(it).count() > 1, 2 => it.is_disputed || spans_of(it).count() > 1 && !it.is_alike, 3 => it.is_disputed && are_several || spans_of(it).count() > 1 && !it.is_alike, _ => it.is_disputed || spans_of(it).count() > 2});
        // The nearest anchor holds the most of its pairs.
        Some(shown.max_by_key(|it| (spans_of(it).map(Span::in_anchors).min().unwrap() * x!("cbest", 1) as i32, it.join))?.join)
    }
}

impl Tip {
    /// The number of bases between its anchor and that of a tip that faces it, going by the last word that they share.
    fn gap_by_word(&self, other: &Self) -> Option<i32> {
        let words = |bases: &mut dyn Iterator<Item = u8>| {
            let words = bases.scan(0, |word, base| {
                *word = *word >> 2 | u64::from(base) << (2 * SHARED_WORD - 2);
                Some(*word)
            });
            Vec::from_iter(words.skip(SHARED_WORD - 1))
        };
        let (own, others) = (words(&mut self.bases.iter().copied()), words(&mut other.facing()));
        let mut tried = own.iter().rev().enumerate().step_by(WORD_SPACING);
        let overlap = tried.find_map(|(after, word)| Some(after + SHARED_WORD + others.iter().position(|it| it == word)?))?;
        Some(self.gap_to(other, overlap))
    }
}
const WORD_SPACING: usize = 12;
