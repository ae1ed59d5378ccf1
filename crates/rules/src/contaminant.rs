//! Makes the [guess](Guess) again without a contaminant that the graph has shown.
//!
//! In a spectrum, a contaminant at half of the depth adds to the alleles, and one at a quarter looks like the alleles of subgenomes.
//! Either can make two haplotypes pass for subgenomes. In the graph it has long unitigs without [partners](crate::UnitigDepths::add_end),
//! whereas alleles and subgenomes branch off side by side.

use libm::{exp, lgamma, log};
use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::check::LEAST_RATIO_OF_PEAKS;
use crate::depths::MOST_COPIES;
use crate::{CENTRE_LENGTH, Guess, ReadFacts, Sampling};

/// With more than this share of the genome's size, what [may be flanks](Contaminant::may_be_flanks) is taken for those.
const GREATEST_SHARE: f64 = 0.6;

/// Long unitigs that seem to be of another genome.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contaminant {
    /// The number of their k-mers.
    pub kmers: u64,
    /// The mean count of those, in tenths.
    pub tenths: u64,
    /// Whether some of them end side by side, as the unique parts of a much duplicated genome do.
    pub may_be_flanks: bool,
}

impl Contaminant {
    /// The depth of one copy in the graph at `k`, if the guess would have taken a deeper peak without these k-mers.
    /// Both depths are as if each read had been given once.
    pub(crate) fn depth_without(self, facts: &ReadFacts, k: usize, guessed: f64) -> Option<f64> {
        let times = facts.times_given();
        let own = Guess::at(facts, k, self.tenths as f64 / (10 * times) as f64);
        let sampled = self.kmers as f64 / Sampling::new((facts.occurrences)(CENTRE_LENGTH)).one_in() as f64;
        let sampled_spectrum = &|k| without_peak(&facts.spectrum(k), sampled, own.depth(facts, k));
        let occurrences = &|k| {
            let share_left = sampled_spectrum(k).occurrences() as f64 / (facts.spectrum(k).occurrences() + 1) as f64;
            (share_left * ((facts.occurrences)(k) / times) as f64) as u64
        };
        let rest = ReadFacts { occurrences, sampled_spectrum, ..*facts };
        let guess = Guess::of(&rest)?;
        let depth = guess.depth(&rest, k);
        let is_deeper = (LEAST_RATIO_OF_PEAKS..MOST_COPIES).contains(&(depth / guessed));
        let are_flanks = self.may_be_flanks && self.kmers as f64 > GREATEST_SHARE * guess.size;
        (is_deeper && !are_flanks).then_some(depth)
    }
}

/// A spectrum less so many k-mers whose counts have a Poisson distribution.
fn without_peak(spectrum: &Spectrum, kmers: f64, mean: f64) -> Spectrum {
    let chance = |count: f64| exp(count * log(mean) - mean - lgamma(count + 1.0));
    let left =
        spectrum.rows().map(|(count, all)| (count, all.saturating_sub((kmers * chance(count as f64)).round() as u64)));
    let mut rest = Spectrum::default();
    left.filter(|row| row.1 > 0).for_each(|(count, kmers)| rest.add(count, kmers));
    rest
}
