//! The measures by which [long reads get their role](crate::roles): which lanes are noisy, and whether those beside short reads are
//! assembled alone or only join the short reads' contigs.
//!
//! They are assembled alone if a sample of their seeds shows that they are accurate and deep enough, and if they have nearly all
//! that the short reads have, so that they are of the same variety and of all of it. That is tried on *probes*, which are stretches of
//! a sample of the short reads. `journal/hifi-beside-short-reads.md` has the measurements.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use thresh_dna::{Spectrum, mix, reverse_complement_word};

use super::seeds::{GREATEST_COUNT, peak, seeds};
use super::survey::LEAST_SOLID_PERCENT;
use super::{Bases, Cutter, ROUNDS, shared_per_mille};

/// The seeds of one haplotype must have this count, which takes about 12x of HiFi. With less, it has too many wrong bases.
const LEAST_DEPTH: u32 = 10;
/// So many of a thousand seeds must be in three reads or more. Noisier reads have fewer at any depth.
const LEAST_SHARED_PER_MILLE: u64 = 500;
/// The sample has the seeds of so many bases, which are about 100,000.
const SAMPLED_BASES: u64 = 25_000_000;
/// Lanes with fewer of them than this are judged together.
const FEWEST_TO_JUDGE: u64 = 50;
/// About so many short reads give a probe.
const PROBES: u64 = 4000;
/// The long reads may lack so many of a thousand, for their errors and adapters.
const MOST_UNFOUND_PER_MILLE: usize = 333;
/// A probe that so many short reads have is no error, unless the next stretch has so many times as many. Errors of deep repeats recur.
const SOLID: u64 = 4;
const ERROR_ONE_IN: u64 = 20;
/// The long reads may lack so many of a thousand such probes.
const MOST_LACKING_PER_MILLE: usize = 9;
/// And so many may be in fewer long reads than this. The peak of the seeds could be that of a deep symbiont.
const MOST_THIN_PER_MILLE: usize = 150;
const THIN: u64 = 5;
/// A stretch has so many consecutive words of 32 bases, so only one word in so many of a read is tried.
const STRIDE: usize = 8;
const STRETCH: usize = 31 + STRIDE;

/// A seed's key, and a hash of the seeds of its read.
pub type Occurrence = [u64; 2];

/// Those of a long read's seeds that are in the sample, if all long reads have so many bases.
pub fn sampled_seeds(read: Bases, all_bases: u64, cutter: &mut Cutter) -> impl Iterator<Item = Occurrence> + use<> {
    let keys = Vec::from_iter(seeds(&cutter.cut(read).tokens, ROUNDS[0].seed_len).into_iter().map(|it| it.key));
    let of_read = keys.iter().map(|&key| mix(key)).fold(0, u64::wrapping_add);
    let is_sampled = move |key: &u64| (key >> 1).is_multiple_of(all_bases.div_ceil(SAMPLED_BASES));
    keys.into_iter().filter(is_sampled).map(move |key| [key, of_read])
}

/// The lanes whose reads are [too noisy](super::TooNoisy) by themselves, if others are not. It takes all occurrences of the sampled
/// seeds, each with the number of its lane among so many. A seed may be shared with any lane, so a small lane needs no depth of its own.
pub fn noisy_lanes(all: &mut [(Occurrence, usize)], lanes: usize) -> Vec<usize> {
    let mut counts = vec![[0; 2]; lanes];
    all.sort_unstable();
    for same in all.chunk_by(|a, b| a.0[0] == b.0[0]) {
        let is_shared = same.chunk_by(|a, b| a.0 == b.0).count() >= 3;
        same.chunk_by(|a, b| a == b).for_each(|copies| counts[copies[0].1][usize::from(is_shared)] += 1);
    }
    let is_small = |own: &[u64; 2]| own[0] + own[1] < FEWEST_TO_JUDGE;
    let of_small = counts.iter().filter(|it| is_small(it)).fold([0; 2], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    let is_noisy = |&lane: &usize| {
        let own @ [lone, shared] = if is_small(&counts[lane]) { of_small } else { counts[lane] };
        !is_small(&own) && 100 * shared < LEAST_SOLID_PERCENT * (lone + shared)
    };
    let (noisy, others): (Vec<_>, Vec<_>) = (0..lanes).filter(|&it| counts[it] != [0; 2]).partition(is_noisy);
    if others.iter().map(|&it| counts[it][1]).sum::<u64>() < FEWEST_TO_JUDGE { Vec::new() } else { noisy }
}

/// Whether the long reads are accurate and deep enough, given all occurrences of the sampled seeds. Copies of a read count once, as
/// they do in the assembly.
pub fn suffice(mut all: Vec<Occurrence>) -> bool {
    let mut spectrum = Spectrum::default();
    all.sort_unstable();
    all.dedup();
    all.chunk_by(|a, b| a[0] == b[0]).for_each(|same| spectrum.add(same.len().min(GREATEST_COUNT as usize) as u64, 1));
    peak(&spectrum) >= LEAST_DEPTH && shared_per_mille(&spectrum) >= LEAST_SHARED_PER_MILLE
}

/// The first and the last word of some bases.
type Stretch = [u64; 2];

/// A stretch of a short read, and the one that follows it.
pub type Probe = [Stretch; 2];

/// That of a short read of this length, if it is in the sample of so many reads. `word` gives its 32 bases from any position on.
pub fn probe(len: usize, word: impl Fn(usize) -> u64, all_reads: u64) -> Option<Probe> {
    let last = len.checked_sub(STRETCH)?;
    let stretch = |at: usize| [at, at + STRIDE - 1].map(&word);
    let is_sampled = mix(word(last / 4)).is_multiple_of(all_reads.div_ceil(PROBES));
    is_sampled.then(|| [last / 4, last.min(last / 4 + STRETCH)].map(stretch))
}

/// Leaves one probe of each first stretch. So a deep molecule or an adapter has no more of them than it has bases.
pub fn keep_distinct(probes: &mut Vec<Probe>) {
    probes.sort_unstable();
    probes.dedup_by_key(|probe| probe[0]);
}

/// How many reads have each stretch of each probe.
#[derive(Clone, Serialize, Deserialize)]
pub struct Counts(Vec<u64>);

impl Counts {
    /// Adds those of other reads.
    pub fn merge(self, other: Self) -> Self {
        Self(self.0.into_iter().zip(other.0).map(|(one, other)| one + other).collect())
    }

    /// What the long reads with these counts lack or have too thinly, in thousandths of the short reads' genome, if that is too much.
    /// Without a probe, as when the short reads are shorter than a stretch, nothing is known to be there.
    pub fn lacking_per_mille(&self, short: &Self) -> Option<usize> {
        if self.0.is_empty() {
            return Some(1000);
        }
        let is_solid = |counts: &[u64]| counts[0] >= SOLID.max(counts[1] / ERROR_ONE_IN);
        let lacking = |of_all: bool, least: u64, most_per_mille: usize| {
            let long = self.0.chunks(2).zip(short.0.chunks(2)).filter(|it| of_all || is_solid(it.1)).map(|it| it.0[0]);
            let per_mille = 1000 * long.clone().filter(|&count| count < least).count() / long.count().max(1);
            (per_mille > most_per_mille).then_some(per_mille)
        };
        lacking(false, THIN, MOST_THIN_PER_MILLE).or(lacking(false, 1, MOST_LACKING_PER_MILLE)).or(lacking(
            true,
            1,
            MOST_UNFOUND_PER_MILLE,
        ))
    }
}

/// The sample of the short reads.
pub struct Probes {
    /// For each word of either strand of a stretch: its position in that, the strand, and the position of the stretch among all.
    by_word: HashMap<u64, Vec<(usize, Stretch, usize)>>,
    stretches: usize,
}

impl Probes {
    /// Takes them in any order.
    pub fn new(mut probes: Vec<Probe>) -> Self {
        keep_distinct(&mut probes);
        let mut by_word = HashMap::<_, Vec<_>>::default();
        for (number, &[first, last]) in probes.as_flattened().iter().enumerate() {
            for strand in [[first, last], [last, first].map(reverse_complement_word)] {
                let bases = u128::from(strand[0]) | u128::from(strand[1]) << (2 * (STRIDE - 1));
                (0..STRIDE)
                    .for_each(|at| by_word.entry((bases >> (2 * at)) as u64).or_default().push((at, strand, number)));
            }
        }
        Self { by_word, stretches: 2 * probes.len() }
    }

    /// The counts of no reads.
    pub fn uncounted(&self) -> Counts {
        Counts(vec![0; self.stretches])
    }

    /// Counts the stretches that a read has.
    pub fn count(&self, len: usize, word: impl Fn(usize) -> u64, counts: &mut Counts) {
        for at in (0..len.saturating_sub(31)).step_by(STRIDE) {
            for &(before, strand, number) in self.by_word.get(&word(at)).into_iter().flatten() {
                let first = at.checked_sub(before).filter(|first| first + STRETCH <= len);
                counts.0[number] += u64::from(first.is_some_and(|it| [it, it + STRIDE - 1].map(&word) == strand));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_reads_do_not_replace_short_ones_that_give_no_probe() {
        let probes = Probes::new(Vec::from_iter(probe(STRETCH - 1, |_| 0, 1)));
        assert_eq!(probes.uncounted().lacking_per_mille(&probes.uncounted()), Some(1000));
    }
}
