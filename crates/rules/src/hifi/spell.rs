//! Spells a tile by the uncorrected reads that lie in it.
//!
//! Each read is cut again and compared with the tile's tokens, which tells it where some of the tile's cuts lie in its bases. A cut
//! is *firm* if most reads that pass it have it. The bases from one firm cut to the next are the consensus of the reads that have
//! both. So a wrong token in a draft does no harm.

use std::ops::Range;

use super::compare::Match;
use super::consensus::{consensus, of_open_ended, other_allele};
use super::figures::{END_BASES, begins_with_telomere};
use super::tiles::{Ballot, Tile};
use super::{Bases, Cut, Cutter, HEADER_K, ReadId, Token, Vertex, flipped, span};
use crate::long_reads::{polished, reverse_complement};

/// A read is looked for so many compressed bases from where it is expected.
const SLACK: i64 = 600;
/// It is compared from at most so many of its tokens.
const MOST_TRIES: usize = 4;
/// So many reads vote on a stretch.
const MOST_VOTES: usize = 31;
/// Fewer reads than this cannot outvote their errors. A contig ends where they go on alone, and within it their bases are doubtful.
const FEWEST_VOTES: u32 = 3;
/// A stretch of more bases than this is an array of a short unit. Unless so many reads have both of its cuts, those with one vote too.
const LONG_STRETCH: usize = 500;
const ENOUGH_VOTES: usize = 9;
/// A variant is written with so many bases on each side of its stretch.
pub(super) const FLANK: usize = 64;
/// Stands for a cut that a read lacks.
const UNKNOWN: u32 = u32::MAX;

/// A read that has been sent to a tile.
#[derive(Clone, Copy)]
pub struct Vote<'a> {
    /// Its id, which decides ties.
    pub id: ReadId,
    /// Its [weight](super::Read::weight).
    pub weight: u32,
    /// Where it lies.
    pub ballot: Ballot,
    /// Its bases, as it was given.
    pub bases: Bases<'a>,
}

/// Some bases without a break.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Piece {
    /// One to a byte.
    pub bases: Vec<u8>,
    /// The bases that the reads have there.
    pub read_bases: u64,
    /// The stretches on which too few reads have voted, in order. They are written in lower case.
    pub doubtful: Vec<Range<usize>>,
    /// The stretches that have another allele, with its bases and its reads.
    pub variants: Vec<(Range<usize>, Vec<u8>, usize)>,
}

impl Piece {
    /// Its variants with their flanks, each with the sum of the counts of its k-mers and the stretch that it stands for.
    pub fn alternates(&self) -> impl Iterator<Item = (Vec<u8>, u64, Range<usize>)> {
        self.variants.iter().filter_map(|(range, allele, reads)| {
            let wide = range.start.saturating_sub(FLANK)..self.bases.len().min(range.end + FLANK);
            let bases = [&self.bases[wide.start..range.start], allele, &self.bases[range.end..wide.end]].concat();
            let kmers = bases.len().checked_sub(HEADER_K)? + 1;
            Some((bases, (kmers * reads) as u64, wide))
        })
    }

    /// If its last two variants touch, makes them one by the spellings of both stretches together, and says whether it has.
    /// One variant is in two stretches if it moves their cut, as from A|CC to AA|C.
    fn join_variants<'a>(&mut self, spellings: impl FnOnce() -> Vec<&'a [u8]>) -> bool {
        let [.., (first, ..), (second, ..)] = &self.variants[..] else { return false };
        let (start, spellings) = (first.start, if first.end == second.start { spellings() } else { Vec::new() });
        if spellings.len() < FEWEST_VOTES as usize {
            return false;
        }
        let mut bases = Vec::new();
        consensus(voting(&spellings), &mut bases);
        let Some((allele, reads)) = other_allele(&spellings, &bases) else { return false };
        self.bases.splice(start.., bases);
        self.variants.splice(self.variants.len() - 2.., [(start..self.bases.len(), allele.to_vec(), reads)]);
        true
    }
}

/// Those of at least one spelling that vote. An odd number cannot tie, and the noisiest are the last.
fn voting<'a, 'b>(spellings: &'a [&'b [u8]]) -> &'a [&'b [u8]] {
    &spellings[..MOST_VOTES.min(spellings.len() - 1 + spellings.len() % 2)]
}

/// A read, with the place in its bases of each cut of the tile from the `first` on.
struct Placed<'a> {
    vote: Vote<'a>,
    first: usize,
    cuts: Vec<u32>,
    /// Its differences from the tile, for each thousand tokens. HiFi reads differ tenfold in that.
    noise: usize,
}

impl<'a> Placed<'a> {
    /// `positions` are the compressed bases before each of the tile's `tokens`.
    fn new(
        vote: Vote<'a>,
        Cut { tokens: mut own, mut cuts }: Cut,
        tokens: &[Token],
        positions: &[i64],
    ) -> Option<Self> {
        let mut expected = i64::from(vote.ballot.position);
        if vote.ballot.is_reversed {
            (expected, own) = (expected - i64::from(span(&own)), flipped(&own).collect());
            cuts.reverse();
        }
        let (mut best, mut tries) = (None::<Match>, 0);
        for (at, token) in own.iter().enumerate() {
            let is_explained = |it: &Match| at <= it.own[1] as usize && it.differences.len() < it.shared as usize / 4;
            if tries < MOST_TRIES && !best.as_ref().is_some_and(is_explained) {
                let [from, to] = [-SLACK, SLACK].map(|slack| positions.partition_point(|&it| it < expected + slack));
                let same = (from..to).filter(|&there| tokens[there].id() == token.id());
                if let Some(there) = same.min_by_key(|&there| (positions[there] - expected).abs()) {
                    let found = Match::new(&own, Vertex::default(), tokens, [at, there]);
                    best = Some(best.filter(|best| best.shared >= found.shared).unwrap_or(found));
                    tries += 1;
                }
            }
            expected += i64::from(token.span());
        }
        let best = best?;
        let (first, mut known) = (best.other[0] as usize, vec![UNKNOWN; (best.other[1] + 2 - best.other[0]) as usize]);
        for [at, there, len] in best.runs().map(|run| run.map(|it| it as usize)) {
            known[there - first..][..=len].copy_from_slice(&cuts[at..][..=len]);
        }
        let noise = 1000 * (best.differences.len() + 1) / known.len();
        Some(Self { vote, first, cuts: known, noise })
    }

    fn passed(&self) -> Range<usize> {
        self.first..self.first + self.cuts.len()
    }

    fn base_at(&self, cut: usize) -> Option<usize> {
        self.cuts.get(cut.checked_sub(self.first)?).filter(|&&at| at != UNKNOWN).map(|&at| at as usize)
    }

    /// Those of its [unpacked](Self::unpacked) bases that lie between two cuts, if it has both.
    fn between(&self, from: usize, to: usize) -> Option<Range<usize>> {
        let (from, to) = self.base_at(from).zip(self.base_at(to))?;
        let len = self.vote.bases.len;
        Some(if self.vote.ballot.is_reversed { len - from..len - to } else { from..to })
    }

    /// Its bases beyond a cut that it has, on one side of the tile. They run outwards.
    fn beyond(&self, cut: usize, side: usize) -> Option<Vec<u8>> {
        let (at, len, is_at_read_end) =
            (self.base_at(cut)?, self.vote.bases.len, (side == 1) != self.vote.ballot.is_reversed);
        let mut bases = Vec::new();
        self.vote.bases.unpack(if is_at_read_end { at..len } else { 0..at }, !is_at_read_end, &mut bases);
        Some(bases)
    }

    /// All its bases, on the strand of the tile.
    fn unpacked(&self) -> Vec<u8> {
        let mut bases = Vec::new();
        self.vote.bases.unpack(0..self.vote.bases.len, self.vote.ballot.is_reversed, &mut bases);
        bases
    }
}

/// The firm cuts from `start` to `end`. Those two count as firm if any read has them, unless the contig ends there. It then ends where
/// enough reads still vote.
fn firm_cuts(reads: &[Placed], tokens: usize, [start, end]: [usize; 2], is_terminal: [bool; 2]) -> Vec<usize> {
    let (mut passing, mut having) = (vec![0_u32; tokens + 1], vec![0_u32; tokens + 1]);
    for read in reads {
        passing[read.passed()].iter_mut().for_each(|count| *count += 1);
        having[read.passed()].iter_mut().zip(&read.cuts).for_each(|(count, &at)| *count += u32::from(at != UNKNOWN));
    }
    let is_sure = |&cut: &usize| having[cut] >= FEWEST_VOTES;
    let first = if is_terminal[0] { (start..=end).find(is_sure).unwrap_or(end) } else { start };
    let last = if is_terminal[1] { (first..=end).rfind(is_sure).unwrap_or(first) } else { end };
    let is_firm = |&cut: &usize| 2 * having[cut] > if cut == first || cut == last { 0 } else { passing[cut] };
    let firm = Vec::from_iter((first..=last).filter(is_firm));
    let is_well_read =
        |two: &[usize]| reads.iter().filter_map(|it| it.between(two[0], two[1])).count() >= FEWEST_VOTES as usize;
    let from = firm.windows(2).position(|two| !is_terminal[0] || is_well_read(two)).unwrap_or(0);
    let to = firm.windows(2).rposition(|two| !is_terminal[1] || is_well_read(two)).map_or(firm.len(), |at| at + 2);
    firm[from..to].to_vec()
}

impl Tile {
    /// Spells it, given the corrected tokens of its members. The first piece continues the last one of the tile before. A further one
    /// begins wherever no read leads on, which breaks the contig.
    pub fn spell<'a>(
        &self,
        tokens_of: impl Fn(ReadId) -> &'a [Token],
        votes: &[Vote<'a>],
        cutter: &mut Cutter,
    ) -> Vec<Piece> {
        let (tokens, [start, end]) = self.tokens(tokens_of);
        let before = |sum: &mut i64, token: &Token| Some(std::mem::replace(sum, *sum + i64::from(token.span())));
        let positions = Vec::from_iter(tokens.iter().scan(0, before));
        let place = |&vote: &Vote<'a>| Placed::new(vote, cutter.cut(vote.bases), &tokens, &positions);
        let mut reads = Vec::from_iter(votes.iter().filter_map(place));
        reads.sort_unstable_by_key(|read| (read.first, read.vote.id, read.vote.ballot));
        let firm = firm_cuts(&reads, tokens.len(), [start, end], self.is_terminal);
        let mut pieces = vec![Piece::default()];
        // Too few reads have any of the draft, so what one of them has beyond it is no end of a molecule.
        if firm.len() < 2 && self.is_terminal == [true; 2] {
            return pieces;
        }
        if firm.first() != Some(&start) && !self.is_terminal[0] {
            pieces.push(Piece::default());
        }
        let add_end = |piece: &mut Piece, side: usize, cut: Option<&usize>| {
            let ending = cut.filter(|_| self.is_terminal[side]).map_or(Vec::new(), |&cut| ending(&reads, cut, side));
            piece.read_bases += ending.iter().map(|bases| bases.len() as u64).sum::<u64>();
            let outwards = of_open_ended(ending);
            piece.bases.extend(if side == 0 { reverse_complement(&outwards) } else { outwards });
        };
        add_end(&mut pieces[0], 0, firm.first());
        spell_between(&firm, &reads, &mut pieces);
        add_end(pieces.last_mut().expect("there is a first"), 1, firm.last());
        if firm.last() != Some(&end) && !self.is_terminal[1] {
            pieces.push(Piece::default());
        }
        pieces
    }
}

/// The bases that some reads have beyond the outermost cut of a contig, if the molecule ends there. They then end in a telomere,
/// which has no cuts of its own, or most of them end soon.
fn ending(reads: &[Placed], cut: usize, side: usize) -> Vec<Vec<u8>> {
    let all = Vec::from_iter(reads.iter().filter_map(|read| read.beyond(cut, side)));
    let (count, (in_telomere, mut others)) =
        (all.len(), all.into_iter().partition::<Vec<_>, _>(|bases| begins_with_telomere(&reverse_complement(bases))));
    others.retain(|bases| bases.len() <= END_BASES);
    let ends_soon = 2 * others.len() > count && others.len() > FEWEST_VOTES as usize;
    if ends_soon && others.len() > in_telomere.len() { others } else { in_telomere }
}

/// The bases between two cuts, once the reads that have the first have voted on them, and then those that have the second.
fn polished_from_both_ends(mut bases: Vec<u8>, [from, to]: [usize; 2], reads: &[Placed]) -> Vec<u8> {
    for (cut, side) in [(from, 1), (to, 0)] {
        let versions = Vec::from_iter(reads.iter().filter_map(|read| read.beyond(cut, side)).take(MOST_VOTES));
        let versions = Vec::from_iter(versions.iter().map(|it| &it[..it.len().min(bases.len() + LONG_STRETCH)]));
        bases = reverse_complement(&polished(&bases, &versions));
    }
    bases
}

/// Appends the bases from the first of the `firm` cuts to the last. The reads are in the order of their first cuts.
fn spell_between(firm: &[usize], reads: &[Placed], pieces: &mut Vec<Piece>) {
    let (mut waiting, mut passing) = (reads.iter().peekable(), Vec::<(&Placed, Vec<u8>)>::new());
    // The first cut of the last variant.
    let (mut at, mut variant_from) = (0, 0);
    while at + 1 < firm.len() {
        let from = firm[at];
        while let Some(read) = waiting.next_if(|read| read.first <= from) {
            passing.insert(passing.partition_point(|it| it.0.noise <= read.noise), (read, read.unpacked()));
        }
        passing.retain(|(read, _)| read.passed().end > from + 1);
        let reach = passing.iter().map(|(read, _)| read.passed().end).max().unwrap_or(0);
        let mut onward = (at + 1..firm.len()).take_while(|&next| firm[next] < reach);
        let Some(next) = onward.find(|&next| passing.iter().any(|(read, _)| read.between(from, firm[next]).is_some()))
        else {
            pieces.push(Piece::default());
            at += 1;
            continue;
        };
        let piece = pieces.last_mut().expect("there is a first");
        let spellings_from = |from: usize| {
            let mut spellings = Vec::with_capacity(passing.len());
            spellings.extend(passing.iter().filter_map(|(read, bases)| Some(&bases[read.between(from, firm[next])?])));
            spellings
        };
        let spellings = spellings_from(from);
        let voting = voting(&spellings);
        let earlier = piece.bases.len();
        consensus(voting, &mut piece.bases);
        if voting.len() < ENOUGH_VOTES && piece.bases.len() - earlier > LONG_STRETCH {
            let draft = piece.bases.split_off(earlier);
            piece.bases.extend(polished_from_both_ends(draft, [from, firm[next]], reads));
        }
        let depth: u64 = passing.iter().map(|(read, _)| u64::from(read.vote.weight)).sum();
        piece.read_bases += depth * (piece.bases.len() - earlier) as u64;
        if let Some((allele, reads)) = other_allele(&spellings, &piece.bases[earlier..]) {
            piece.variants.push((earlier..piece.bases.len(), allele.to_vec(), reads));
            if !piece.join_variants(|| spellings_from(variant_from)) {
                variant_from = from;
            }
        }
        if voting.len() < FEWEST_VOTES as usize {
            let joined = piece.doubtful.pop_if(|last| last.end == earlier);
            piece.doubtful.push(joined.map_or(earlier, |it| it.start)..piece.bases.len());
        }
        at = next;
    }
}
