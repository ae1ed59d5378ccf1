//! Joins open ends whose last bases overlap, in a genome that is [mostly unique](PairRules::is_mostly_unique).
//!
//! A real library has dips in which the reads of the two sides overlap by far less than k, and which no pair spans. Both sides then
//! run out of reads, and end in the same few bases. The [`Tip`]s of all such ends are compared, and two are joined if chance
//! does not explain their overlap, and neither has another. Among subgenomes and repeats, the overlap would as often be another copy's.
//!
//! Only tips that share a [seed](OverlapRules::seeds) are compared. `journal/overlapping-ends.md` has the figures.

use std::ops::Range;

use super::PairRules;
use super::consensus::{Consensus, Stop};
use crate::{Coverage, UnitigEnd};

/// A tip begins with up to so many bases of its anchor.
pub const TIP_CONTEXT: usize = 256;
/// An overlap needs so many bits more than it takes to name one of the tips. Chance then makes fewer than one join in a thousand, and
/// the short repeats of a real genome about one in a hundred.
const BITS_BEYOND_CHANCE: i32 = 17;
/// However few the tips are, it needs so many, which is about 12 bases.
const LEAST_BITS: i32 = 24;
/// An overlap that lacks no more bits than this is still a rival.
const BITS_OF_DOUBT: i32 = 4;
/// What a mismatch costs. The last bases of a tip mostly rest on one read.
const BITS_OF_MISMATCH: i32 = 6;
/// Beyond a first mismatch, there may be one in so many bases.
const BASES_PER_MISMATCH: usize = 20;
/// Each of the outermost so many words of a tip is a seed,
const DENSE_SEEDS: usize = 24;
/// and further in every so many. An overlap holds the outermost words of both tips, so they share several.
const SEED_SPACING: usize = 8;
/// A seed that comes more often is of a repeat, and its tips are not compared.
const MOST_TIPS_PER_SEED: usize = 16;

/// The last bases of an open end, on the strand that runs out through it.
#[derive(Clone, Debug)]
pub struct Tip {
    /// The end.
    pub end: UnitigEnd,
    /// How many of the bases are the anchor's. The others are its extension.
    pub of_anchor: usize,
    /// The bases, one to a byte.
    pub bases: Vec<u8>,
}

/// A word of a tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seed {
    /// The lesser of its two strands, packed.
    pub word: u64,
    /// The number of the tip's bases after it.
    pub after: usize,
}

/// An overlap of two tips, as one of them sees it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Overlap {
    /// The end of the other tip.
    pub neighbour: UnitigEnd,
    /// The number of bases between the two anchors. It is negative if they overlap too.
    pub gap: i32,
    /// Those bases, on the strand that runs towards the neighbour.
    pub between: Vec<u8>,
    /// Whether it is enough for a join. Otherwise it is only a rival of others.
    pub is_enough: bool,
}

/// The rules for the tips of one graph.
#[derive(Clone, Copy, Debug)]
pub struct OverlapRules<'a> {
    rules: &'a PairRules,
    least_bits: i32,
}

impl PairRules {
    /// Whether an end that is neither joined nor refused has a [`Tip`], given why its extension has stopped, and whether
    /// that has run into any anchor.
    pub fn has_tip(&self, anchor: Coverage, stop: Stop, has_hits: bool) -> bool {
        stop != Stop::Repeat && !has_hits && !self.depth(anchor).is_deep()
    }

    /// The rules for so many tips.
    pub fn for_overlaps(&self, tips: u64) -> OverlapRules<'_> {
        OverlapRules { rules: self, least_bits: LEAST_BITS.max(tips.max(1).ilog2() as i32 + BITS_BEYOND_CHANCE) }
    }
}

impl OverlapRules<'_> {
    fn seed_len(self) -> usize {
        (self.least_bits - BITS_OF_DOUBT) as usize / 2
    }

    /// The seeds of a tip.
    pub fn seeds(self, tip: &Tip) -> impl Iterator<Item = Seed> {
        let words = tip.bases.windows(self.seed_len()).rev().enumerate();
        words.filter(|(after, _)| *after < DENSE_SEEDS || after.is_multiple_of(SEED_SPACING)).map(|(after, bases)| {
            let pack = |word, base| word << 2 | u64::from(base);
            Seed { word: bases.iter().copied().fold(0, pack).min(reversed(bases).fold(0, pack)), after }
        })
    }

    /// Whether the tips of a seed are compared, if it comes so many times.
    pub fn compares(self, seeds: usize) -> bool {
        (2..=MOST_TIPS_PER_SEED).contains(&seeds)
    }

    /// The overlaps of the tips that have one word as a seed. Each is given for both of its ends.
    pub fn overlaps(self, seeds: &[(Seed, &Tip)]) -> Vec<(UnitigEnd, Overlap)> {
        let seeds = if self.compares(seeds.len()) { seeds } else { &[] };
        let pairs = seeds.iter().flat_map(|one| seeds.iter().map(move |other| [one, other]));
        let pairs = pairs.filter(|[one, other]| one.1.end.unitig() < other.1.end.unitig());
        let overlap = |[one, other]: [&(Seed, &Tip); 2]| {
            self.overlap([one.1, other.1], one.0.after + self.seed_len() + other.0.after)
        };
        pairs.filter_map(overlap).flatten().collect()
    }

    /// Compares the last `len` bases of two tips. Each gives the half of those that is nearer to its anchor.
    fn overlap(self, [one, other]: [&Tip; 2], len: usize) -> Option<[(UnitigEnd, Overlap); 2]> {
        let (start, facing) = (one.bases.len().checked_sub(len)?, Vec::from_iter(reversed(&other.bases)));
        let (own, others) = (&one.bases[start..], facing.get(..len)?);
        let mismatches = |range: Range<usize>| range.filter(|&at| own[at] != others[at]).count();
        let (tenths, all_mismatches) = (tenths_of_bits([one, other]), mismatches(0..len));
        let of_matches = own.iter().zip(others).filter(|(a, b)| a == b).map(|(&base, _)| tenths[is_gc(base)]);
        let bits = of_matches.sum::<i32>() / 10 - BITS_OF_MISMATCH * all_mismatches as i32;
        if bits < self.least_bits - BITS_OF_DOUBT || all_mismatches > 1 + len / BASES_PER_MISMATCH {
            return None;
        }

        let all = [&one.bases[..start + len / 2], &facing[len / 2..]].concat();
        let (first_ends, second_starts) = (one.of_anchor, all.len() - other.of_anchor);
        let gap = second_starts as i32 - first_ends as i32;
        let can_splice = gap >= 0
            || (-gap as usize) < one.of_anchor.min(other.of_anchor)
                && self.rules.may_overlap(mismatches(second_starts - start..first_ends - start));
        // An overlap does not count the units of an array. A unit may be long, so both tips are searched whole.
        let is_enough = bits >= self.least_bits && can_splice && !all.has_tandem_repeat();
        let between = all.get(first_ends..second_starts).unwrap_or_default();
        let towards = |to: &Tip, between| Overlap { neighbour: to.end, gap, between, is_enough };
        Some([(one.end, towards(other, between.to_vec())), (other.end, towards(one, reversed(between).collect()))])
    }
}

/// The overlap by which an end offers to be joined, given all that were found for it. Two ends are joined if both offer.
pub fn sole_overlap<'a>(mut found: impl Iterator<Item = &'a Overlap>) -> Option<&'a Overlap> {
    found.next().filter(|&first| first.is_enough && found.all(|it| it == first))
}

/// What a match of A or T says, and one of C or G. In sequence that is rich in a base, that matches more often by chance.
fn tenths_of_bits(tips: [&Tip; 2]) -> [i32; 2] {
    let mut counts = [1.0; 2];
    tips.iter().flat_map(|tip| tip.bases.iter().rev().take(TIP_CONTEXT)).for_each(|&base| counts[is_gc(base)] += 1.0);
    counts.map(|count| (10.0 * libm::log2(2.0 * (counts[0] + counts[1]) / count)) as i32)
}

fn is_gc(base: u8) -> usize {
    usize::from(matches!(base, 1 | 2))
}

fn reversed(bases: &[u8]) -> impl Iterator<Item = u8> {
    bases.iter().rev().map(|base| base ^ 3)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;
    use crate::pairs::DepthSurvey;

    fn random(len: usize, seed: u64) -> Vec<u8> {
        let mut rng = fastrand::Rng::with_seed(seed);
        Vec::from_iter((0..len).map(|_| rng.u8(..4)))
    }

    /// What the first of some tips offers, if there are so many in all. Each has 100 bases of its anchor.
    fn offer(tips: &[Vec<u8>], count: u64) -> Option<Overlap> {
        let rules = DepthSurvey::new(Some(100)).rules(&Options::DEFAULT, 61, |k| 151 - k as u64);
        let tip =
            |(id, bases): (u64, &Vec<u8>)| Tip { end: UnitigEnd::both(id)[1], of_anchor: 100, bases: bases.clone() };
        let (rules, tips) = (rules.for_overlaps(count), Vec::from_iter((0..).zip(tips).map(tip)));
        let mut seeds = Vec::from_iter(tips.iter().flat_map(|tip| rules.seeds(tip).map(move |seed| (seed, tip))));
        seeds.sort_by_key(|it| it.0.word);
        let found = Vec::from_iter(seeds.chunk_by(|a, b| a.0.word == b.0.word).flat_map(|it| rules.overlaps(it)));
        sole_overlap(found.iter().filter(|it| it.0 == tips[0].end).map(|it| &it.1)).cloned()
    }

    /// The two tips of a genome that overlap by so many bases.
    fn tips_of(genome: &[u8], overlap: usize) -> [Vec<u8>; 2] {
        [genome[..170].to_vec(), reversed(&genome[170 - overlap..]).collect()]
    }

    #[test]
    fn more_tips_need_a_longer_overlap() {
        let is_joined = |overlap, count| offer(&tips_of(&random(300, 1), overlap), count).is_some();
        assert_eq!([11, 14].map(|overlap| is_joined(overlap, 2)), [false, true]);
        assert_eq!([14, 17, 20].map(|overlap| is_joined(overlap, 1 << 20)), [false, false, true]);
    }

    #[test]
    fn any_overlap_is_found_and_the_error_of_an_outermost_base_is_not_written() {
        for overlap in 20..140 {
            let genome = random(330, overlap as u64);
            let mut tips = tips_of(&genome, overlap);
            tips[0][169] ^= 1;
            assert_eq!(offer(&tips, 2).map(|it| it.between), Some(genome[100..230].to_vec()), "{overlap}");
        }
    }

    #[test]
    fn a_tip_that_overlaps_two_others_or_one_in_two_ways_offers_nothing() {
        let genome = random(300, 2);
        let [one, other] = tips_of(&genome, 40);
        let rival = reversed(&[&genome[150..170], &random(130, 3)[..]].concat()).collect();
        assert_eq!(offer(&[one, other, rival], 3), None);
        let array = [random(130, 4), random(15, 5).repeat(4), random(130, 6)].concat();
        assert_eq!(offer(&tips_of(&array, 35), 2), None);
    }
}
