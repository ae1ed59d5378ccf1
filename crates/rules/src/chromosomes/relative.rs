//! Places a contig in the genome of a relative, by the [seeds](super::seeds) that each of the two genomes has once.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use thresh_dna::mix;

use super::Position;
use super::regions::MOST_SCAFFOLDS;
use super::seeds::{Seeding, Site};

/// The hits of a longer piece are thinned, so that they are no more than those of one of this length.
const THINNED_FROM_BASES: u64 = 1 << 20;
/// The hits of a run are less than so many bases apart in the relative, plus a tenth of the piece's length.
const LONGEST_GAP: u64 = 20_000;
/// A transposon that the relative has elsewhere may have more hits than the true place. So runs are first compared by their *reach*, up
/// to so many bases. A step from one hit to the next counts with at most so many.
const FULL_REACH: u64 = 10_000;
const LONGEST_STEP: u64 = 3_000;
/// The stray hits in a homoeologue may reach as far as the true ones, but have less than one part in so many of their bases.
const OVER_HOMOEOLOGUE: u64 = 5;
/// A run of full reach with so many bases in its hits places a piece, even if another has nearly as many.
const DECISIVE_BASES: u64 = 5_000;
/// A stretch that lies elsewhere disagrees with the relative if it is longer than a transposon.
pub(super) const LEAST_DISAGREEING_BASES: u64 = 20_000;
/// It must also have so many hits that do not overlap.
const LEAST_DISAGREEING_HITS: u64 = 10;
/// Two neighbours lie apart there if it has so many more bases between them, which is more than a nest of transposons.
const LONGEST_JUMP: u64 = 250_000;
/// A piece is placed only if the share of its seeds that lie there is at least one part in so many of the usual one. A smaller share
/// is that of a homoeologue, a transposon, or a piece of an organelle that the relative has in a chromosome.
const USUAL_SHARE_PARTS: f64 = 10.0;
/// One in so many of the seeds that the relative lacks is counted, for that share.
const LACKED_ONE_IN: u64 = 8;
/// A relative is not used if it has fewer of a hundred of the contigs' seeds, or places fewer of their bases.
pub(super) const LEAST_SHARED_PERCENT: u64 = 3;

/// A sequence of the relative that is long enough for contigs to be ordered along it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guide {
    /// Its name.
    pub name: String,
    /// Its positions in the relative.
    pub bases: Range<Position>,
}

impl Guide {
    /// Whether a sequence of this length is one, in a relative of so many bases.
    pub fn is_long_enough(len: u64, all_bases: u64) -> bool {
        len > 0 && len * MOST_SCAFFOLDS >= all_bases
    }

    /// The number of the one that has a site, if any does.
    #[inline]
    pub fn at(guides: &[Self], site: Site) -> Option<usize> {
        let number = guides.partition_point(|guide| guide.bases.end <= site.centre());
        guides.get(number)?.bases.contains(&site.centre()).then_some(number)
    }
}

/// The numbers of the seeds that the contigs have once, that the relative has once and in a guide, and that are among both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kinship(pub [u64; 3]);

impl Kinship {
    /// Whether enough seeds are shared for any contig to be placed.
    pub fn is_close(self) -> bool {
        let [own, _, shared] = self.0;
        shared > 0 && 100 * shared >= LEAST_SHARED_PERCENT * own
    }

    /// The share of the seeds of the contigs that the relative has too.
    pub fn shared(self) -> f64 {
        self.0[2] as f64 / self.0[0].max(1) as f64
    }

    /// The same for the smaller genome, and so for a contig that the relative has.
    fn usual_share(self) -> f64 {
        self.0[2] as f64 / self.0[0].min(self.0[1]).max(1) as f64
    }
}

/// A seed that the contigs have once. The relative has it once too, if it [is found](Self::is_found).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Shared {
    /// Its site in the contigs.
    pub here: Site,
    /// That in the relative.
    pub there: Site,
}

impl Shared {
    const NOWHERE: Site = Site(u64::MAX);

    /// Takes the sites of a seed, if the relative has just one. Of the other seeds it gives only a sample.
    #[inline]
    pub fn new(here: Site, there: Option<Site>) -> Option<Self> {
        let there = there.or_else(|| mix(!here.0).is_multiple_of(LACKED_ONE_IN).then_some(Self::NOWHERE))?;
        Some(Self { here, there })
    }

    /// Whether it has a site in the relative.
    #[inline]
    pub fn is_found(self) -> bool {
        self.there != Self::NOWHERE
    }

    /// Whether it counts for the piece with these positions.
    #[inline]
    pub fn is_kept_by(self, piece: &Range<Position>) -> bool {
        let one_in = thinning(piece);
        one_in == 1 || mix(self.here.0).is_multiple_of(one_in)
    }
}

fn thinning(piece: &Range<Position>) -> u64 {
    (piece.end - piece.start).div_ceil(THINNED_FROM_BASES).max(1)
}

/// Where a piece lies in the relative.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Match {
    /// The number of the guide.
    pub guide: usize,
    /// The position of the middle hit of its best run.
    pub middle: Position,
    /// Whether the relative has most of it on the other strand.
    pub is_reversed: bool,
    /// Whether a long stretch of it lies elsewhere, or on the other strand.
    pub disagrees: bool,
    /// About how many of its bases lie there, by the share of its seeds that do.
    pub bases: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Hit {
    guide: usize,
    is_reversed: bool,
    there: Position,
    here: Position,
    /// Its bases that the hit before it in the piece does not cover.
    bases: u64,
}

fn seed_len() -> u64 {
    Seeding::for_relative().k as u64
}

fn longest_gap(len: u64) -> u64 {
    LONGEST_GAP + len / 10
}

/// Hits that follow each other on one strand of a guide.
struct Run<'a> {
    hits: &'a [Hit],
    bases: u64,
    reach: u64,
}

impl<'a> Run<'a> {
    fn new(hits: &'a [Hit]) -> Self {
        let step = |two: &[Hit]| (two[1].there - two[0].there).min(two[1].here.abs_diff(two[0].here)).min(LONGEST_STEP);
        let reach = FULL_REACH.min(seed_len() + hits.windows(2).map(step).sum::<u64>());
        Self { hits, bases: hits.iter().map(|it| it.bases).sum(), reach }
    }

    /// Sorts the hits of a stretch of this length, and gives their runs.
    fn all_of(hits: &'a mut [Hit], len: u64) -> impl Iterator<Item = Self> {
        hits.sort_unstable();
        let follows = move |one: &Hit, next: &Hit| {
            (one.guide, one.is_reversed) == (next.guide, next.is_reversed) && next.there - one.there < longest_gap(len)
        };
        hits.chunk_by(follows).map(Self::new)
    }

    /// Whether it is clearly better than one that reaches no further.
    fn beats(&self, rival: &Self) -> bool {
        match rival.reach == FULL_REACH {
            true => self.bases >= DECISIVE_BASES.min(2 * rival.bases),
            false => self.reach >= FULL_REACH.min(2 * rival.reach) || self.bases >= OVER_HOMOEOLOGUE * rival.bases,
        }
    }

    fn middle(&self) -> Hit {
        self.hits[self.hits.len() / 2]
    }

    /// About how many bases of the piece it covers. A few stray hits change nothing.
    fn span(&self) -> u64 {
        let [first, last] = [1, 3].map(|quarters| self.hits[self.hits.len() * quarters / 4].here);
        1 + 2 * first.abs_diff(last)
    }
}

/// Places a piece by the seeds that it keeps. It goes where its best run lies, if that has two hits that do not overlap and
/// beats any run elsewhere, and if a fair share of its seeds lie near that.
pub fn place(piece: &Range<Position>, shared: &mut [Shared], guides: &[Guide], kinship: Kinship) -> Option<Match> {
    let (k, len, mut covered) = (seed_len(), piece.end - piece.start, 0);
    shared.sort_unstable();
    let in_order = Vec::from_iter(shared.iter().filter_map(|&Shared { here, there }| {
        let guide = Guide::at(guides, there)?;
        let bases = k.min(here.centre() + k - std::mem::replace(&mut covered, here.centre() + k));
        let is_reversed = here.is_reversed() != there.is_reversed();
        Some(Hit { guide, is_reversed, there: there.centre(), here: here.centre(), bases })
    }));
    let mut hits = in_order.clone();
    let mut runs = Vec::from_iter(Run::all_of(&mut hits, len));
    runs.sort_by_key(|run| Reverse((run.reach, run.bases)));
    let (best, others) = runs.split_first()?;
    let Hit { guide, there: middle, .. } = best.middle();
    let is_elsewhere =
        |run: &&Run| run.middle().guide != guide || run.middle().there.abs_diff(middle) > 3 * len + longest_gap(len);
    let is_clear = others.iter().find(is_elsewhere).is_none_or(|rival| best.beats(rival));
    // An inversion divides the true strand into two runs.
    let mut strands = [0; 2];
    let peers = runs.iter().filter(|run| run.reach == best.reach && !is_elsewhere(run));
    peers.for_each(|run| strands[usize::from(run.middle().is_reversed)] += run.bases);
    let is_reversed = strands[1] > strands[0];
    let disagrees = len > LEAST_DISAGREEING_BASES && disagrees(&in_order, (guide, is_reversed), best);
    let near: usize = runs.iter().filter(|run| !is_elsewhere(run)).map(|run| run.hits.len()).sum();
    let seeds: u64 = shared.iter().map(|it| if it.is_found() { 1 } else { LACKED_ONE_IN }).sum();
    let share = (near as f64 / (kinship.usual_share() * seeds as f64)).min(1.0);
    let (is_akin, bases) = (USUAL_SHARE_PARTS * share >= 1.0, (share * len as f64) as u64);
    (best.bases >= 2 * k && is_clear && is_akin).then_some(Match { guide, middle, is_reversed, disagrees, bases })
}

/// Whether a long stretch of a piece lies off the chain of its hits on one strand of a guide. The hits are in the piece's order.
fn disagrees(hits: &[Hit], strand: (usize, bool), best: &Run) -> bool {
    let own = Vec::from_iter((0..hits.len()).filter(|&it| (hits[it].guide, hits[it].is_reversed) == strand));
    let place = |hit: &Hit| if hit.is_reversed { !hit.there } else { hit.there };
    let mut chain = heaviest_chain(own.iter().map(|&it| (place(&hits[it]), hits[it].bases)));
    chain.iter_mut().for_each(|it| *it = own[*it]);
    let follows = |&one: &usize, &next: &usize| {
        hits[next].there.abs_diff(hits[one].there) < hits[next].here - hits[one].here + LONGEST_JUMP
    };
    let main = chain.chunk_by(follows).max_by_key(|it| it.len()).unwrap_or_default();
    let mut first = 0;
    let between =
        main.iter().copied().chain([hits.len()]).map(|end| &hits[std::mem::replace(&mut first, end + 1)..end]);
    between.filter(|it| it.len() as u64 >= LEAST_DISAGREEING_HITS).any(|between| {
        // The stray hits in a homoeologue make runs too, but sparse ones.
        Run::all_of(&mut between.to_vec(), between[between.len() - 1].here - between[0].here).any(|run| {
            run.span() >= LEAST_DISAGREEING_BASES
                && run.bases >= LEAST_DISAGREEING_HITS * seed_len()
                && 3 * run.bases * best.span() >= best.bases * run.span()
        })
    })
}

/// Takes places with their weights. Gives the numbers of the heaviest ones that never step back, in order.
pub(super) fn heaviest_chain(places: impl Iterator<Item = (u64, u64)>) -> Vec<usize> {
    // By its last place, each chain that is heavier than all that end before it: its weight, and its last number.
    let (mut chains, mut previous) = (BTreeMap::<u64, (u64, usize)>::new(), Vec::new());
    for (number, (place, weight)) in places.enumerate() {
        let before = chains.range(..=place).next_back().map(|it| *it.1);
        let weight = weight + before.map_or(0, |it| it.0);
        previous.push(before.map(|it| it.1));
        while let Some((&later, _)) = chains.range(place..).next().filter(|it| it.1.0 <= weight) {
            chains.remove(&later);
        }
        chains.insert(place, (weight, number));
    }
    let mut chain = Vec::from_iter(std::iter::successors(chains.pop_last().map(|it| it.1.1), |&it| previous[it]));
    chain.reverse();
    chain
}
