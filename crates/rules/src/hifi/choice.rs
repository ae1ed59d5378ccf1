//! Decides whether the long reads beside short ones are assembled alone, or only join the short reads' contigs.
//!
//! They are assembled alone if a sample of their seeds shows that they are accurate and deep enough, and if they have nearly all of
//! a sample of the short reads, so that they are of the same genome and of all of it. `journal/hifi-beside-short-reads.md` has the
//! measurements.

use foldhash::HashMap;
use thresh_dna::{Spectrum, mix, reverse_complement_word};

use super::seeds::{GREATEST_COUNT, peak, seeds};
use super::{Bases, Cutter, ROUNDS, shared_per_mille};

/// The seeds of one haplotype must have this count, which takes about 12x of HiFi. With less, it has too many wrong bases.
const LEAST_DEPTH: u32 = 10;
/// So many of a thousand seeds must be in three reads or more. Noisier reads have fewer at any depth.
const LEAST_SHARED_PER_MILLE: u64 = 500;
/// The sample has the seeds of so many bases, which are about 100,000.
const SAMPLED_BASES: u64 = 25_000_000;
/// About so many short reads are looked for.
const PROBES: u64 = 2000;
/// This percentage of them must be found. The others have errors or adapters.
const LEAST_FOUND_PERCENT: usize = 80;
/// A short read is looked for by so many consecutive words of 32 bases, so only one word in so many of a long read is tried.
const STRIDE: usize = 8;

/// A seed's key, and a hash of the seeds of its read.
pub type Occurrence = [u64; 2];

/// Those of a long read's seeds that are in the sample, if all long reads have so many bases.
pub fn sampled_seeds(read: Bases, all_bases: u64, cutter: &mut Cutter) -> impl Iterator<Item = Occurrence> + use<> {
    let keys = Vec::from_iter(seeds(&cutter.cut(read).tokens, ROUNDS[0].seed_len).into_iter().map(|it| it.key));
    let of_read = keys.iter().map(|&key| mix(key)).fold(0, u64::wrapping_add);
    let is_sampled = move |key: &u64| (key >> 1).is_multiple_of(all_bases.div_ceil(SAMPLED_BASES));
    keys.into_iter().filter(is_sampled).map(move |key| [key, of_read])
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

/// The words by which a short read is looked for.
pub type Probe = [u64; STRIDE];

/// Those of a short read of this length, if it is in the sample of so many reads. `word` gives its 32 bases from any position on.
pub fn probe(len: usize, word: impl Fn(usize) -> u64, all_reads: u64) -> Option<Probe> {
    let first = len.checked_sub(32 + STRIDE)? / 4;
    mix(word(first)).is_multiple_of(all_reads.div_ceil(PROBES)).then(|| std::array::from_fn(|at| word(first + at)))
}

/// The sample of the short reads.
pub struct Probes {
    /// The positions of those that have each word, on either strand.
    by_word: HashMap<u64, Vec<usize>>,
    count: usize,
}

impl Probes {
    /// Takes them in any order.
    pub fn new(mut probes: Vec<Probe>) -> Self {
        probes.sort_unstable();
        probes.dedup();
        let mut by_word = HashMap::<_, Vec<_>>::default();
        for (number, words) in probes.iter().enumerate() {
            let strands = words.iter().flat_map(|&word| [word, reverse_complement_word(word)]);
            strands.for_each(|word| by_word.entry(word).or_default().push(number));
        }
        Self { by_word, count: probes.len() }
    }

    /// A mark for each, of which none is set.
    pub fn unmarked(&self) -> Vec<bool> {
        vec![false; self.count]
    }

    /// Marks those that a long read has.
    pub fn mark(&self, len: usize, word: impl Fn(usize) -> u64, marks: &mut [bool]) {
        let found = (0..len.saturating_sub(31)).step_by(STRIDE).filter_map(|at| self.by_word.get(&word(at)));
        found.flatten().for_each(|&number| marks[number] = true);
    }

    /// Whether enough are marked.
    pub fn are_found(marks: &[bool]) -> bool {
        100 * marks.iter().filter(|&&it| it).count() >= LEAST_FOUND_PERCENT * marks.len()
    }
}
