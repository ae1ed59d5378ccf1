//! Derives the thresholds of a round from its k-mer spectrum.
//!
//! Every threshold is bounded both by the [valley](SpectrumPeak::valley) between the errors and the genome, and by a
//! share of the coverage, so that it stays below the lowest peak of a diploid or a polyploid. Mean counts are whole
//! numbers of tenths.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::Options;
use crate::peak::{LEAST_MIN_COUNT, SpectrumPeak, Totals};
use crate::piles::Piling;
use crate::table::DepthScale;
use crate::trusted::error_millionths;

/// The k of the round that fills gaps, in a genome that is mostly unique. With 31, dropouts break twice as many contigs.
pub(crate) const GAP_FILLING_K: usize = 25;
/// Fewer k-mers than this make no molecule, but may be those of an adapter.
const DEEPEST_KMERS: u64 = 500;
/// In a *thin* sample, a k-mer of one copy has a lesser mean count than so many tenths. That is about 16x of inbred pairs.
const THIN_TENTHS: u64 = 85;

/// Whether the sample is thin, given the mean count of one copy in tenths. Errors then seldom recur, and chance leaves much of the
/// genome as weak as they are. So a weak unitig needs no [pile](crate::piles) to vouch for it.
pub(crate) fn is_thin(copy_tenths: Option<u64>) -> bool {
    copy_tenths.is_some_and(|tenths| tenths < THIN_TENTHS)
}

/// What is decided about a round before it begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundSpec {
    /// The length of its k-mers.
    pub k: usize,
    /// The least count of a solid k-mer. It is `None` only for unitigs without a given threshold, which then follows
    /// from the spectrum of all k-mers.
    pub min_count: Option<u64>,
    /// The genome's peak, if it has been guessed.
    pub peak: Option<SpectrumPeak>,
    /// The mean count, in tenths, that the [guess](crate::Guess) gives a k-mer of one copy.
    pub copy_tenths: Option<u64>,
    /// Whether the guess shows few repeats and no subgenomes. It is not set if the user gives k, which asks for no gaps to be filled,
    /// or wants both alleles, which then count as two copies.
    pub is_mostly_unique: bool,
    /// Set if [piles](crate::piles) are carried into it. It is then the only round.
    pub piling: Option<Piling>,
}

impl RoundSpec {
    /// A round of which nothing is decided but what the options say.
    pub fn given(options: &Options, k: usize) -> Self {
        Self { k, min_count: options.min_count, peak: None, copy_tenths: None, is_mostly_unique: false, piling: None }
    }
}

/// The thresholds of one round. Its methods make all of the decisions about the graph in that round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// The length of the round's k-mers.
    pub k: usize,
    /// The least count of a solid k-mer, which is either given by the user or chosen from the spectrum.
    pub min_count: u64,
    /// The mean count, in tenths, up to which the spectrum has more errors than genome.
    pub error_tenths: u64,
    /// The mean count of one particular error, in millionths of the count of the true k-mer.
    pub error_millionths: u64,
    /// The count of the deepest sequence, which some hundred k-mers reach.
    pub deepest_count: u64,
    /// The mean count, in tenths, of a k-mer of one copy, if it has been guessed.
    pub copy_tenths: Option<u64>,
    /// See [`RoundSpec::is_mostly_unique`].
    pub is_mostly_unique: bool,
    /// Whether pairs will join the round's unitigs. Whoever runs the round says so.
    pub has_pairs: bool,
    /// The sum of the counts of all solid k-mers.
    pub solid_occurrences: u64,
}

impl Rules {
    /// Derives the rules of the round whose reads have this spectrum.
    pub fn new(options: &Options, k: usize, spectrum: &Spectrum) -> Self {
        Self::of_round(RoundSpec::given(options, k), spectrum)
    }

    /// The same for a round of which some things are already decided.
    pub fn of_round(round: RoundSpec, spectrum: &Spectrum) -> Self {
        let (k, peak) = (round.k, round.peak.or_else(|| SpectrumPeak::of(spectrum)));
        let (valley, coverage) = peak.map_or((0, 0), |peak| (peak.valley, peak.coverage_tenths));
        let min_count = round.min_count.unwrap_or(SpectrumPeak::min_count(peak));
        Self {
            k,
            min_count,
            error_tenths: (10 * valley + 5).min(coverage / 3).max(10 * LEAST_MIN_COUNT),
            error_millionths: error_millionths(k, spectrum),
            deepest_count: deepest_count(spectrum),
            copy_tenths: round.copy_tenths,
            is_mostly_unique: round.is_mostly_unique,
            has_pairs: false,
            solid_occurrences: Totals::of(spectrum, min_count..).occurrences as u64,
        }
    }

    /// How this round's counts convert to depths. Only that of the last round is used.
    pub fn depth_scale(&self, read_bases: u64) -> DepthScale {
        DepthScale {
            copy_tenths: self.copy_tenths.unwrap_or(0),
            read_bases,
            solid_occurrences: self.solid_occurrences,
            are_repeats_long: false,
        }
    }
}

/// See [`Rules::deepest_count`].
fn deepest_count(spectrum: &Spectrum) -> u64 {
    let mut left = spectrum.at_least(0);
    let last = spectrum.rows().find(|&(_, kmers)| {
        left -= kmers;
        left < DEEPEST_KMERS
    });
    last.map_or(0, |(count, _)| count)
}
