//! Finds the errors of very deep molecules among the k-mers of the reads, for an evaluation.
//!
//! The errors of a plastid recur until they are as frequent as the k-mers of the nucleus, so no threshold parts the two. But
//! each of them is one of the 3k *neighbours* of a very deep k-mer, which differ from it in one base. The true variants of a
//! repeat are such neighbours too. So all faint neighbours are *misread* only where together they are no more frequent than errors
//! explain, and only as far as an error can reach. Elsewhere only those are whose count a usual error reaches by chance.
//! A young repeat can pass for a molecule, but its variants make a peak that no error does, and then nothing is set apart.
//! A true variant with an error's count has the very same k-mers, so figures without them are given only beside the plain ones.
//! All of this follows from the reads alone, so the same k-mers are set apart for every assembly.

use std::iter::successors;

use thresh_dna::{Kmer, Spectrum};

use crate::peak::{Totals, Window};
use crate::thresholds::DEEP_COUNT;

/// A k-mer that is seen less often than this is taken for an error when the rate of errors is estimated.
const LEAST_COMMON_COUNT: u64 = 4;
/// Errors are not spread evenly, but few have over so many times their mean count.
const MOST_UNEVENNESS: f64 = 20.0;
/// However noisy the reads are, a misread k-mer is so many times rarer than the true one.
const LEAST_RATIO: u64 = 16;
/// The neighbours of a molecule's k-mer have at most so many times the occurrences that errors are expected to give them.
const MOST_EXCESS: f64 = 2.0;
/// No search is made among more neighbours than this. It is enough for a plastid and a mitochondrion.
const MOST_NEIGHBOURS: u64 = 1 << 26;
/// Nor is one made if there are over so many common k-mers for each neighbour, since no figure would show it.
const MOST_KMERS_PER_NEIGHBOUR: u64 = 40;
/// A peak with fewer than one in so many of the misread k-mers may be chance.
const MOST_MISREAD_PER_KMER_OF_PEAK: u64 = 100;

/// Says where misread k-mers are looked for, and which they are.
#[derive(Clone, Copy, Debug)]
pub struct MisreadSearch {
    k: usize,
    /// The mean count of one particular error, as a share of the true k-mer's.
    share: f64,
    /// The neighbours of the k-mers with this count or more are looked up.
    pub least_count: u64,
    /// The number of those neighbours.
    pub lookups: u64,
}

impl MisreadSearch {
    /// The search in reads with this spectrum, if they call for one.
    pub fn new(k: usize, reads: &Spectrum) -> Option<Self> {
        let ways = 3 * k as u64;
        let share = odds_of_error(reads) / ways as f64;
        let least_count = DEEP_COUNT.max((1.0 / share) as u64);
        let lookups = ways * reads.at_least(least_count);
        let search = Self { k, share, least_count, lookups };
        let least_lookups = 1 + reads.at_least(LEAST_COMMON_COUNT) / MOST_KMERS_PER_NEIGHBOUR;
        (least_lookups..=MOST_NEIGHBOURS).contains(&lookups).then_some(search)
    }

    /// The neighbours of a k-mer, in canonical form.
    pub fn neighbours<const W: usize>(&self, kmer: Kmer<W>) -> impl Iterator<Item = Kmer<W>> {
        (0..self.k).flat_map(move |at| {
            (1..4).map(move |change: u64| {
                let mut neighbour = kmer;
                neighbour.0[at / 32] ^= change << (at % 32 * 2);
                neighbour.canonical(self.k)
            })
        })
    }

    /// The greatest count of a misread neighbour of a k-mer with this count, given the counts of its neighbours.
    pub fn most_misread(&self, count: u64, neighbours: impl Iterator<Item = u64>) -> u64 {
        let mean = self.share * count as f64;
        let most = (count / LEAST_RATIO).min((MOST_UNEVENNESS * mean) as u64);
        // One frequent neighbour must not shield the others.
        let occurrences: f64 = neighbours.map(|it| it.min(most) as f64).sum();
        let is_of_molecule = occurrences <= MOST_EXCESS * (3 * self.k) as f64 * mean;
        if is_of_molecule { most } else { most.min((mean + 2.0 * libm::sqrt(mean)) as u64) }
    }

    /// Whether the k-mers that were found have a peak of true variants. Beyond their mean count, errors only get fewer.
    pub(crate) fn has_found_variants(&self, reads: &Spectrum, misread: &Spectrum) -> bool {
        let least_kmers = misread.at_least(1) / MOST_MISREAD_PER_KMER_OF_PEAK;
        let counts = successors(Some(2 * LEAST_COMMON_COUNT), |count| Some(count + 1 + count / 16));
        counts.take_while(|&count| misread.at_least(count) > least_kmers).any(|count| {
            let [first, end] = [count * 2 / 3, count * 3 / 2];
            let [before, after] = [first..count, count..end].map(|counts| Window::of(misread, counts).kmers);
            let errors = 3 * self.k as u64 * reads.at_least((first as f64 / self.share) as u64);
            after > before.max(least_kmers).max(errors)
        })
    }
}

/// The occurrences with one wrong base for each that has none.
fn odds_of_error(reads: &Spectrum) -> f64 {
    let [rare, common, deep] = [1..LEAST_COMMON_COUNT, LEAST_COMMON_COUNT..DEEP_COUNT, DEEP_COUNT..u64::MAX]
        .map(|counts| Totals::of(reads, counts).occurrences as f64);
    // Where the errors of the deep k-mers are common, the rare ones are those of the others, and those with two wrong
    // bases: rare = odds * (common - odds * deep) + odds² / 2 * deep.
    let odds = 2.0 * rare / (common + libm::sqrt((common * common - 2.0 * deep * rare).max(0.0))).max(1.0);
    odds.min((rare + common) / deep.max(1.0))
}
