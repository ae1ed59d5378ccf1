//! Warnings about the input or the result. Each has a sentence for people, and a code by which a pipeline can accept it.

use serde::{Deserialize, Serialize};

/// What a warning is about. `run.json` has these names in the form `low-coverage`. Pipelines match them, so none may change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Code {
    /// The reads are too few.
    LowCoverage,
    /// The k-mer spectrum has no peak, so nothing could be estimated.
    NoPeak,
    /// The reads have many errors.
    NoisyReads,
    /// The reads are too short to tell repeats apart.
    ShortReads,
    /// Many reads were given twice.
    RepeatedReads,
    /// Many reads are of another genome.
    Contamination,
    /// The reads seem to be of several related individuals.
    MixedIndividuals,
    /// Similar copies of the genome may be haplotypes or subgenomes.
    DoubtfulPloidy,
    /// `--genome-size` does not fit the reads.
    UnlikelyGenomeSize,
    /// `-k` is too large or too small for the reads.
    UnsuitableK,
    /// The threshold of the counts does not suit the genome.
    UnsuitableMinCount,
    /// Reads that may have mates were taken as single reads.
    UnpairedReads,
    /// Some pairs could not be used as pairs.
    UnusedPairs,
    /// The mates of many ordinary pairs lie far apart.
    DistantMates,
    /// Index reads or UMIs were left out.
    UnusedReads,
    /// Long reads made no join, or were left out as too noisy.
    UnusedLongReads,
    /// A library that was given as Hi-C could not be used.
    #[serde(rename = "unused-hic")]
    UnusedHiC,
    /// Hi-C has given too few contacts.
    FewContacts,
    /// The relative is too distant, too small or too broken to be used.
    DistantRelative,
    /// The contigs that are to be ordered have two haplotypes.
    BothHaplotypes,
    /// The contigs add up to much less than the genome.
    SmallAssembly,
    /// The contigs add up to much more than the genome.
    LargeAssembly,
    /// Most genes would be in pieces.
    ShortContigs,
    /// Errors are as frequent as solid k-mers, and lower an evaluation's completeness.
    FrequentErrors,
    /// Much sequence is read too seldom to count in an evaluation's completeness.
    UnevenCoverage,
    /// The reads do not support an assembly that is evaluated.
    UnsupportedAssembly,
    /// Some samples of a matrix have far fewer or far more k-mers than the others.
    OddSamples,
    /// A matrix has no rows.
    EmptyMatrix,
}

impl Code {
    /// The warning of this code with this sentence.
    pub fn saying(self, sentence: impl ToString) -> Warning {
        Warning { code: self, sentence: sentence.to_string() }
    }

    /// The same, if there is something to say.
    pub fn if_any(self, sentence: Option<impl ToString>) -> Option<Warning> {
        sentence.map(|it| self.saying(it))
    }
}

/// Something that the user should know about the input or the result.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Warning {
    /// What it is about.
    pub code: Code,
    /// What was found, and what to do about it. The wording may change between versions.
    pub sentence: String,
}

/// The sentences and the codes, as the two lists that `run.json` has.
pub fn listed(warnings: impl IntoIterator<Item = Warning>) -> (Vec<String>, Vec<Code>) {
    warnings.into_iter().map(|it| (it.sentence, it.code)).unzip()
}
