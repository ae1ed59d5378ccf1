//! Joins open ends whose last bases overlap, in a genome that is [mostly unique](PairRules::is_mostly_unique).
//!
//! A real library has dips in which the reads of the two sides overlap by far less than k, and which no pair [spans](super::spans). Both
//! sides then run out of reads, and end in the same few bases. The [`Tip`]s of all open ends are compared, and two are joined if both end in
//! such a dip, chance does not explain their overlap, and neither has another. Among subgenomes and repeats, the overlap would as often be
//! another copy's.
//!
//! Only tips that share a [seed](seeds) are compared. `journal/overlapping-ends.md` has the figures.

use super::PairRules;
use super::consensus::{MOST_UNCONFIRMED_WRITTEN, Stop};
use super::tips::{Overlap, TIP_CONTEXT, Tip, reversed};
use crate::{Coverage, UnitigEnd};

/// An overlap needs so many bits. Among a million tips, chance then joins about one in a thousand.
const LEAST_BITS: i32 = 30;
/// An overlap that lacks no more bits than this is still a rival.
const BITS_OF_DOUBT: i32 = 4;
/// What a mismatch costs. The last bases of a tip mostly rest on one read.
const BITS_OF_MISMATCH: i32 = 6;
/// Beyond a first mismatch, there may be one in so many bases.
const BASES_PER_MISMATCH: usize = 20;
/// The bases of a seed, and so of the least overlap. Unrelated sequences share shorter motifs far more often than by chance.
const SEED_LEN: usize = 16;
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
    /// Whether the end of the tip [seeks an overlap](PairRules::seeks_overlap). Otherwise it is only a rival of those that do.
    pub seeks: bool,
}

/// Whether the tips of a seed are compared, if it comes so many times.
pub fn are_compared(seeds: usize) -> bool {
    (2..=MOST_TIPS_PER_SEED).contains(&seeds)
}

/// The seeds of a tip, given whether it [seeks an overlap](PairRules::seeks_overlap).
pub fn seeds(tip: &Tip, seeks: bool) -> impl Iterator<Item = Seed> {
    let words = tip.bases.windows(SEED_LEN).rev().enumerate();
    words.filter(|(after, _)| *after < DENSE_SEEDS || after.is_multiple_of(SEED_SPACING)).map(move |(after, bases)| {
        let pack = |word, base| word << 2 | u64::from(base);
        Seed { word: bases.iter().copied().fold(0, pack).min(reversed(bases).fold(0, pack)), after, seeks }
    })
}

impl PairRules {
    /// Whether an end that is neither joined nor refused seeks an overlap, given why its extension has stopped, and whether
    /// that has run into any anchor.
    pub fn seeks_overlap(&self, anchor: Coverage, stop: Stop, has_hits: bool) -> bool {
        stop != Stop::Repeat && !has_hits && !self.depth(anchor).is_deep()
    }

    /// The overlaps of the tips that have one word as a seed. Each is given for both of its ends.
    pub fn overlaps(&self, seeds: &[(Seed, &Tip)]) -> Vec<(UnitigEnd, Overlap)> {
        let seeds = if are_compared(seeds.len()) { seeds } else { &[] };
        let pairs = seeds.iter().flat_map(|one| seeds.iter().map(move |other| [one, other]));
        let pairs = pairs.filter(|[one, other]| one.1.end.unitig() < other.1.end.unitig());
        let overlap = |[&(seed, one), &(other_seed, other)]: [&(Seed, &Tip); 2]| {
            let overlap = self.overlap([one, other], seed.after + SEED_LEN + other_seed.after)?;
            let overlap = Overlap { is_enough: overlap.is_enough && seed.seeks && other_seed.seeks, ..overlap };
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
        (bits >= LEAST_BITS - BITS_OF_DOUBT && mismatches <= 1 + len / BASES_PER_MISMATCH).then(|| {
            let overlap = self.splice([one, other], len, MOST_UNCONFIRMED_WRITTEN);
            // Anchors reach into a dip. Those that are further apart have a repeat between them, whose other ends need not be open.
            let is_dip = overlap.gap < self.kmers_per_read as i32 + self.k as i32;
            Overlap { is_enough: overlap.is_enough && bits >= LEAST_BITS && is_dip, ..overlap }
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
        offer_among(tips, tips.len())
    }

    /// The same if only the first so many seek an overlap.
    fn offer_among(tips: &[Vec<u8>], seeking: usize) -> Option<Overlap> {
        let rules = DepthSurvey::new(Some(100)).rules(&Options::DEFAULT, 61, |k| 151 - k as u64);
        let tips = Vec::from_iter((0..).zip(tips).map(|(id, bases)| Tip::for_test(id, bases, bases.len() - 105)));
        let of_tips = tips.iter().enumerate().flat_map(|(at, tip)| seeds(tip, at < seeking).map(move |it| (it, tip)));
        let mut seeds = Vec::from_iter(of_tips);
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
        assert_eq!([11, 14, 15, 17].map(is_joined), [false, false, false, true]);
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
    fn anchors_that_are_more_than_a_read_apart_are_not_joined() {
        let is_joined = |gap: usize| {
            let genome = random(200 + gap, 7);
            offer(&[genome[..200].to_vec(), reversed(&genome[160..]).collect()]).is_some()
        };
        assert_eq!([150, 151].map(is_joined), [true, false]);
    }

    #[test]
    fn an_end_that_seeks_no_overlap_is_not_joined_and_yet_is_a_rival() {
        let genome = random(300, 5);
        let [one, other] = tips_of(&genome, 40);
        let rival = reversed(&[&genome[140..170], &random(130, 3)[..]].concat()).collect();
        let tips = [one, other, rival];
        let is_joined = |(count, seeking)| offer_among(&tips[..count], seeking).is_some();
        assert_eq!([(2, 2), (2, 1), (3, 2)].map(is_joined), [true, false, false]);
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
