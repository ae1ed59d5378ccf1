//! Derives the thresholds of a round from its k-mer spectrum.
//!
//! Every threshold is bounded both by the [valley](SpectrumPeak::valley) between the errors and the genome, and by a
//! share of the coverage, so that it stays below the lowest peak of a diploid or a polyploid. Mean counts are whole
//! numbers of tenths.

use serde::{Deserialize, Serialize};
use thresh_dna::Spectrum;

use crate::Options;
use crate::peak::{LEAST_MIN_COUNT, SpectrumPeak, Totals};
use crate::table::DepthScale;

/// From about this count on, most errors in the reads of a k-mer are made more than once.
pub(crate) const DEEP_COUNT: u64 = 1000;
/// Fewer k-mers than this make no molecule, but may be those of an adapter.
const DEEPEST_KMERS: u64 = 500;
/// A variant of a deep molecule has at least so many times the depth of one copy of the genome. The second number holds if
/// too much sequence reaches the first.
const LEAST_MOLECULE_COPIES: [u64; 2] = [4, 8];
/// The deepest sequence has at most so many times its depth. Fainter variants are left to cleaning.
const MOST_RATIO_TO_VARIANT: u64 = 16;
/// Deep sequence with more k-mers than this is taken for the genome's repeats.
const MOST_MOLECULE_KMERS: u64 = 1 << 20;

/// What is decided about a round before it begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundSpec {
    /// The length of its k-mers.
    pub k: usize,
    /// The least count of a solid k-mer. It is `None` only for unitigs without a given threshold, which then follows
    /// from the spectrum of all k-mers.
    pub min_count: Option<u64>,
    /// The genome's peak, if a contaminant, a deep molecule or reads that were given twice would hide it in the spectrum of
    /// all k-mers.
    pub peak: Option<SpectrumPeak>,
    /// The mean count, in tenths, that the [profile](crate::GenomeProfile) gives a k-mer of one copy.
    pub copy_tenths: Option<u64>,
    /// The wrong calls in a million bases by the profile, if so many errors recur that the singletons understate them.
    pub wrong_millionths: Option<u64>,
    /// The mean number of k-mers in a read.
    pub kmers_per_read: Option<u64>,
}

impl RoundSpec {
    /// A round of which nothing is decided but what the options say.
    pub fn given(options: &Options, k: usize) -> Self {
        Self {
            k,
            min_count: options.min_count,
            peak: None,
            copy_tenths: None,
            wrong_millionths: None,
            kmers_per_read: None,
        }
    }
}

/// The thresholds of one round. Its methods make all of the decisions about the graph in that round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rules {
    /// The length of the round's k-mers.
    pub k: usize,
    /// The least count of a solid k-mer, which is either given by the user or chosen from the spectrum.
    pub min_count: u64,
    /// The greatest mean count, in tenths, of a unitig that cleaning may remove.
    pub error_tenths: u64,
    /// The count that one particular error in the reads of a repeat can reach, in millionths of the repeat's count.
    pub recurrent_error_millionths: u64,
    /// The usual limit on the count of one particular error in the reads of a very deep molecule, in millionths of the
    /// molecule's count.
    pub misread_millionths: u64,
    /// The mean count of such an error, likewise.
    pub mean_misread_millionths: u64,
    /// The mean number of k-mers in a read. It is taken to be great if it is not known.
    pub kmers_per_read: u64,
    /// The count of the deepest sequence, which some hundred k-mers reach.
    pub deepest_count: u64,
    /// If there is so little deep sequence that it may be that of small molecules, the least mean count, in tenths, of their unitigs.
    pub molecule_tenths: Option<u64>,
    /// The least length of a contig that is written.
    pub min_contig_len: usize,
    /// The mean count, in tenths, of a k-mer of one copy, if the genome's profile is known.
    pub copy_tenths: Option<u64>,
    /// The sum of the counts of all solid k-mers.
    pub solid_occurrences: u64,
}

impl Rules {
    /// Derives the rules of the round whose reads have this spectrum.
    pub fn new(options: &Options, k: usize, spectrum: &Spectrum) -> Self {
        Self::of_round(options, RoundSpec::given(options, k), spectrum)
    }

    /// The same for a round of which some things are already decided.
    pub fn of_round(options: &Options, round: RoundSpec, spectrum: &Spectrum) -> Self {
        let (k, peak) = (round.k, round.peak.or_else(|| SpectrumPeak::of(spectrum)));
        let (valley, coverage) = peak.map_or((0, 0), |peak| (peak.valley, peak.coverage_tenths));
        // The share of occurrences that are singletons is about the share of k-mers that are misread. One wrong base
        // can change a k-mer in 3k ways, so each way accounts for 1/(3k) of that share. Using 1/(2k) leaves room for
        // chance.
        let singletons = 1_000_000 * u128::from(spectrum.at(1)) / Totals::of(spectrum, ..).occurrences.max(1);
        // The errors of a deep molecule are no singletons, so it must not dilute their share. Odds, unlike a share, keep
        // growing with the error rate.
        let shallow = Totals::of(spectrum, LEAST_MIN_COUNT..DEEP_COUNT).occurrences;
        let odds_of_singleton = (1_000_000 * u128::from(spectrum.at(1)) / shallow.max(1)).min(3_000_000);
        // A base can be wrong in three ways, and one of those seldom has twice its share.
        let least_misread = 2 * round.wrong_millionths.unwrap_or(0) / 3;
        let min_count = round.min_count.unwrap_or(SpectrumPeak::min_count(peak));
        Self {
            k,
            min_count,
            error_tenths: (10 * valley + 5).min(coverage / 3).max(10 * LEAST_MIN_COUNT),
            recurrent_error_millionths: singletons as u64 / (2 * k as u64),
            misread_millionths: least_misread.max(3 * odds_of_singleton as u64 / (4 * k as u64)),
            mean_misread_millionths: round.wrong_millionths.unwrap_or(odds_of_singleton as u64 / k as u64) / 3,
            kmers_per_read: round.kmers_per_read.unwrap_or(u32::MAX.into()),
            deepest_count: deepest_count(spectrum),
            molecule_tenths: round.copy_tenths.and_then(|copy| molecule_tenths(spectrum, copy)),
            min_contig_len: options.min_contig_len,
            copy_tenths: round.copy_tenths,
            solid_occurrences: Totals::of(spectrum, min_count..).occurrences as u64,
        }
    }

    /// How this round's counts convert to depths. Only that of the last round is used.
    pub fn depth_scale(&self, read_bases: u64) -> DepthScale {
        DepthScale { copy_tenths: self.copy_tenths.unwrap_or(0), read_bases, solid_occurrences: self.solid_occurrences }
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

/// See [`Rules::molecule_tenths`].
fn molecule_tenths(spectrum: &Spectrum, copy_tenths: u64) -> Option<u64> {
    let faintest = deepest_count(spectrum) / MOST_RATIO_TO_VARIANT;
    let counts = LEAST_MOLECULE_COPIES.map(|copies| faintest.max(copies * copy_tenths / 10));
    counts.into_iter().find(|&least| spectrum.at_least(least) <= MOST_MOLECULE_KMERS).map(|least| 10 * least)
}
