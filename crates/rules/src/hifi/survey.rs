//! Which reads are too noisy to be assembled by tokens, and how the depths of contigs are written.

use std::fmt;

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::Options;

/// The headers of contigs count k-mers. They are written as if the reads had no errors, and k were this.
pub const HEADER_K: usize = 31;
/// Why reads that are not too noisy have given no contig.
pub const NO_CONTIGS: &str =
    "the long reads gave no contig: no three of them overlap, or all contigs are shorter than --min-contig-len";
/// The least share of the first round's seeds that must have been seen three times or more, in percent. HiFi reads have about 75,
/// those with 0.5% of errors about 32, and those with 1% about 12.
pub(super) const LEAST_SOLID_PERCENT: u64 = 30;

impl Options {
    /// The options of the graph of any short reads beside those that are assembled by tokens. Its k-mers that the contigs lack become alternates.
    pub fn beside_overlaps(&self) -> Self {
        Self { ks: vec![HEADER_K], min_contig_len: Self::DEFAULT.min_contig_len, ..self.clone() }
    }
}

/// The share of the occurrences of seeds that are of those seen three times or more.
pub fn shared_per_mille(spectrum: &Spectrum) -> u64 {
    let shared: u64 = spectrum.rows_in(3..).map(|(count, seeds)| count * seeds).sum();
    1000 * shared / spectrum.occurrences().max(1)
}

/// That too few reads agree for long enough.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TooNoisy {
    solid_per_mille: u64,
}

impl TooNoisy {
    /// Judges the reads by the spectrum of the first round's seeds.
    pub fn check(spectrum: &Spectrum) -> Result<(), Self> {
        let solid_per_mille = shared_per_mille(spectrum);
        if solid_per_mille >= 10 * LEAST_SOLID_PERCENT { Ok(()) } else { Err(Self { solid_per_mille }) }
    }
}

impl fmt::Display for TooNoisy {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(
            out,
            "the long reads are too noisy or too few to be assembled alone: only {:.1}% of their stretches of about 500 bases \
             are in three reads or more, and {LEAST_SOLID_PERCENT}% are needed; that takes reads with under 0.5% of errors, such \
             as HiFi, which cover the genome several times; give them with --long-reads beside short reads, or try an assembler \
             for noisy reads, such as Flye",
            self.solid_per_mille as f64 / 10.0
        )
    }
}

/// Whether a part of a draft with this length is written as an alternate, if it is written at all.
pub fn is_alternate(len: usize, is_of_alternate: bool, options: &Options) -> Option<bool> {
    (len >= HEADER_K).then_some(is_of_alternate || len < options.min_contig_len)
}

/// The sum of the counts of a contig's k-mers, given its length and the bases that the reads have in it.
pub fn total_count(len: usize, read_bases: u64) -> u64 {
    (u128::from(read_bases) * (len + 1 - HEADER_K) as u128 / len as u128) as u64
}
