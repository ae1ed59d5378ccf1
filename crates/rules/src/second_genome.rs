//! Finds the parts of a graph that may be a second genome, and makes the [guess](Guess) again without them.
//!
//! In a spectrum, a contaminant at half of the depth adds to the alleles, and one at twice the depth to what subgenomes share. In the
//! graph it is connected to neither. Alleles, subgenomes and the copies of a repeat *cut* each other into short unitigs, while a
//! bacterium or an organelle has long ones, with few short ones between them. So a connected part of the graph is *plain* if all of it
//! lies near a long unitig. Two floods find those parts.
//!
//! 1. One goes [out](Mark::reached) from the [long unitigs](Mark::at_first), for [`NEAR_HOPS`] links.
//! 2. From where that has not run dry, the other goes [back](Mark::reached_back) through all that the first has passed.

use thresh_dna::Spectrum;

use crate::depths::{Depths, poisson};
use crate::{CENTRE_LENGTH, Coverage, Guess, ReadFacts, Sampling};

/// The repeats of a bacterium seldom have a unitig that lies so many links from a long one.
pub const NEAR_HOPS: usize = 32;

/// Similar copies seldom leave a unitig of so many k-mers uncut.
pub(crate) const LEAST_LONG_KMERS: u64 = 4000;

/// What the floods have found out about a unitig.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// None has come to it.
    Far,
    /// It lies near a long unitig. If it keeps this mark, it is plain.
    Near,
    /// It is connected to sequence that is cut. The second flood goes on from it.
    Cut,
}

impl Mark {
    /// The first flood begins at each unitig for which this is [`Mark::Near`]. One with merged alleles was cut before.
    pub fn at_first(unitig: Coverage) -> Self {
        if unitig.kmers >= LEAST_LONG_KMERS && !unitig.has_alleles { Self::Near } else { Self::Far }
    }

    /// The new mark of a unitig that the first flood comes to after so many links. It goes on from those that become near.
    pub fn reached(self, unitig: Coverage, hops: usize) -> Option<Self> {
        (self == Self::Far).then_some(if hops == NEAR_HOPS || unitig.has_alleles { Self::Cut } else { Self::Near })
    }

    /// The new mark of one that the second flood comes to.
    pub fn reached_back(self) -> Option<Self> {
        (self == Self::Near).then_some(Self::Cut)
    }
}

/// The depth of one copy in the graph at `k`, as it would have been guessed without the k-mers that have these depths there.
pub(crate) fn guess_without(facts: &ReadFacts, k: usize, second: &Depths) -> Option<f64> {
    let (times, one_in) = (facts.times_given(), Sampling::new((facts.occurrences)(CENTRE_LENGTH)).one_in());
    let sampled_spectrum = &|other_k| {
        let (scale, mut rest) = (Guess::at(facts, k, 1.0).depth(facts, other_k) / times as f64, Spectrum::default());
        for (count, kmers) in facts.spectrum(other_k).rows() {
            let of_second = second.sum(|depth| poisson(count as f64, depth * scale)) / one_in as f64;
            kmers.checked_sub(of_second.round() as u64).filter(|&left| left > 0).inspect(|&left| rest.add(count, left));
        }
        rest
    };
    let occurrences = &|k| {
        let share_left = sampled_spectrum(k).occurrences() as f64 / (facts.spectrum(k).occurrences() + 1) as f64;
        (share_left * ((facts.occurrences)(k) / times) as f64) as u64
    };
    let rest = ReadFacts { occurrences, sampled_spectrum, ..*facts };
    Some(times as f64 * Guess::of(&rest)?.depth(&rest, k))
}
