//! Joins open ends whose last bases overlap, in a genome that is [mostly unique](PairRules::is_mostly_unique).
//!
//! A real library has dips in which the reads of the two sides overlap by far less than k, and which no pair spans. Both sides then
//! run out of reads, and end in the same few bases. The [`Tip`]s of all such ends are compared, and two are joined if chance
//! does not explain their overlap, and neither has another. Among subgenomes and repeats, the overlap would as often be another copy's.
//!
//! Only tips that share a [seed](OverlapRules::seeds) are compared. `journal/overlapping-ends.md` has the figures.

use super::PairRules;
use super::consensus::Stop;
use super::tips::{Overlap, TIP_CONTEXT, Tip, reversed};
use crate::{Coverage, UnitigEnd};

/// An overlap needs so many bits more than it takes to name one of the tips,
const BITS_BEYOND_CHANCE: i32 = 17;
/// within these limits, which are about 12 and 15 bases. Among a million tips, chance then joins about one in a thousand.
const LEAST_BITS: [i32; 2] = [24, 30];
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

/// A word of a tip.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seed {
    /// The lesser of its two strands, packed.
    pub word: u64,
    /// The number of the tip's bases after it.
    pub after: usize,
}

/// The rules for the overlaps among some number of tips.
#[derive(Clone, Copy)]
pub struct OverlapRules<'a> {
    rules: &'a PairRules,
    least_bits: i32,
}

/// Whether the tips of a seed are compared, if it comes so many times.
pub fn are_compared(seeds: usize) -> bool {
    (2..=MOST_TIPS_PER_SEED).contains(&seeds)
}

impl PairRules {
    /// Whether an end that is neither joined nor refused seeks an overlap, given why its extension has stopped, and whether
    /// that has run into any anchor.
    pub fn seeks_overlap(&self, anchor: Coverage, stop: Stop, has_hits: bool) -> bool {
        stop != Stop::Repeat && !has_hits && !self.depth(anchor).is_deep()
    }

    /// The rules for so many ends that seek one.
    pub fn for_overlaps(&self, tips: u64) -> OverlapRules<'_> {
        let bits = tips.max(1).ilog2() as i32 + BITS_BEYOND_CHANCE;
        OverlapRules { rules: self, least_bits: bits.clamp(LEAST_BITS[0], LEAST_BITS[1]) }
    }
}

impl OverlapRules<'_> {
    fn seed_len(self) -> usize {
        (self.least_bits - BITS_OF_DOUBT) as usize / 2
    }

    /// The seeds of a tip.
    pub fn seeds(self, tip: &Tip) -> impl Iterator<Item = Seed> + use<'_> {
        let words = tip.bases.windows(self.seed_len()).rev().enumerate();
        words.filter(|(after, _)| *after < DENSE_SEEDS || after.is_multiple_of(SEED_SPACING)).map(|(after, bases)| {
            let pack = |word, base| word << 2 | u64::from(base);
            Seed { word: bases.iter().copied().fold(0, pack).min(reversed(bases).fold(0, pack)), after }
        })
    }

    /// The overlaps of the tips that have one word as a seed. Each is given for both of its ends.
    pub fn overlaps(&self, seeds: &[(Seed, &Tip)]) -> Vec<(UnitigEnd, Overlap)> {
        let seeds = if are_compared(seeds.len()) { seeds } else { &[] };
        let pairs = seeds.iter().flat_map(|one| seeds.iter().map(move |other| [one, other]));
        let pairs = pairs.filter(|[one, other]| one.1.end.unitig() < other.1.end.unitig());
        let overlap = |[&(seed, one), &(other_seed, other)]: [&(Seed, &Tip); 2]| {
            let overlap = self.overlap([one, other], seed.after + self.seed_len() + other_seed.after)?;
            Some([(other.end, overlap.seen_towards(one.end)), (one.end, overlap)])
        };
        pairs.filter_map(overlap).flatten().collect()
    }

    /// Compares the last `len` bases of two tips.
    fn overlap(&self, [one, other]: [&Tip; 2], len: usize) -> Option<Overlap> {
        one.bases.len().min(other.bases.len()).checked_sub(len)?;
        let (tenths, both) = (tenths_of_bits([one, other]), || one.laid_over(other, len));
        let mismatches = both().filter(|(a, b)| a != b).count();
        let of_matches = both().filter(|(a, b)| a == b).map(|(base, _)| tenths[is_gc(base)]);
        let bits = of_matches.sum::<i32>() / 10 - BITS_OF_MISMATCH * mismatches as i32;
        (bits >= self.least_bits - BITS_OF_DOUBT && mismatches <= 1 + len / BASES_PER_MISMATCH).then(|| {
            let overlap = self.rules.splice([one, other], len, usize::MAX);
            Overlap { is_enough: overlap.is_enough && bits >= self.least_bits, ..overlap }
        })
    }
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Options;
    use crate::pairs::DepthSurvey;
    use crate::pairs::tips::sole_overlap;

    fn random(len: usize, seed: u64) -> Vec<u8> {
        let mut rng = fastrand::Rng::with_seed(seed);
        Vec::from_iter((0..len).map(|_| rng.u8(..4)))
    }

    /// What the first of some tips offers, if each has 100 bases of its anchor and is not sure of its last 5.
    fn offer(tips: &[Vec<u8>]) -> Option<Overlap> {
        offer_among(1_000_000, tips)
    }

    /// The same among so many tips.
    fn offer_among(count: u64, tips: &[Vec<u8>]) -> Option<Overlap> {
        let rules = DepthSurvey::new(Some(100)).rules(&Options::DEFAULT, 61, |k| 151 - k as u64);
        let rules = rules.for_overlaps(count);
        let tips = Vec::from_iter((0..).zip(tips).map(|(id, bases)| Tip::for_test(id, bases, bases.len() - 105)));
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
    fn a_short_overlap_is_not_enough() {
        let is_joined = |overlap| offer(&tips_of(&random(300, 1), overlap)).is_some();
        assert_eq!([11, 14, 17].map(is_joined), [false, false, true]);
    }

    #[test]
    fn any_overlap_is_found_and_the_error_of_an_outermost_base_is_not_written() {
        for overlap in 20..140 {
            let genome = random(330, overlap as u64);
            let mut tips = tips_of(&genome, overlap);
            tips[0][169] ^= 1;
            assert_eq!(offer(&tips).map(|it| it.between), Some(genome[100..230].to_vec()), "{overlap}");
        }
    }

    #[test]
    fn few_tips_need_a_shorter_overlap_and_very_many_no_longer_one() {
        let genome = random(400, 5);
        let is_joined = |count, len: usize| {
            offer_among(count, &[genome[..200].to_vec(), reversed(&genome[200 - len..]).collect()]).is_some()
        };
        let least = [100, 1 << 13, 1 << 30].map(|count| (8..30).find(|&len| is_joined(count, len)).unwrap());
        assert!(least[0] + 2 < least[1] && least[1] == least[2], "{least:?}");
    }

    #[test]
    fn a_tip_that_overlaps_two_others_or_one_in_two_ways_offers_nothing() {
        let genome = random(300, 2);
        let [one, other] = tips_of(&genome, 40);
        let rival = reversed(&[&genome[150..170], &random(130, 3)[..]].concat()).collect();
        assert_eq!(offer(&[one, other, rival]), None);
        let array = [random(130, 4), random(15, 5).repeat(4), random(130, 6)].concat();
        assert_eq!(offer(&tips_of(&array, 35)), None);
    }
}
