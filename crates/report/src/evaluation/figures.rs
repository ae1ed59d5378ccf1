//! The content of an evaluation's `run.json`, and the closing lines of its log.

use serde::{Deserialize, Serialize};
use thresh_rules::evaluation::{Comparison, Copies, MANY_COPIES, Support};
use thresh_rules::warning::{self, Code, Warning};

use super::discrepancies::{Discrepancies, most_copies};
use crate::Job;
use crate::text::{self, exact, plural};

/// The content of an evaluation's `run.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Evaluation {
    /// The length of a k-mer.
    pub k: usize,
    /// The least count of a solid k-mer.
    pub min_count: u64,
    /// K-mer occurrences in the reads.
    pub kmers_total: u64,
    /// Distinct k-mers in the reads.
    pub kmers_distinct: u64,
    /// Those that are solid.
    pub kmers_solid: u64,
    /// The solid ones that are in no assembly, and fail the test for errors.
    pub solid_errors: u64,
    /// The usual count of the k-mers that the genome has once in each haplotype, if the spectrum has a peak.
    pub single_copy_depth: Option<f64>,
    /// The occurrences of the genome's k-mers divided by the mean count of one copy. Each copy of an organelle counts.
    pub estimated_genome_size: Option<u64>,
    /// Whether the genome could be a very heterozygous diploid or a polyploid, so that the assembly decided that depth.
    pub ploidy_is_doubtful: bool,
    /// The size that `--genome-size` gave.
    pub given_genome_size: Option<u64>,
    /// The figures of all assemblies together.
    #[serde(flatten)]
    pub figures: Figures,
    /// Says that each `estimated_kmers` is too low in a genome of repeats.
    pub estimated_kmers_note: String,
    /// Each assembly, in the order in which they were given.
    pub assemblies: Vec<EvaluatedAssembly>,
    /// What the user should know about the input or the figures. A healthy evaluation has none.
    pub warnings: Vec<String>,
    /// The code of each of those.
    #[serde(default)]
    pub warning_codes: Vec<Code>,
    /// How the job ran.
    #[serde(flatten)]
    pub job: Job,
}

/// One assembly of an evaluation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EvaluatedAssembly {
    /// Its file.
    pub path: String,
    /// The sequences in it.
    pub sequences: u64,
    /// Their letters, N included.
    pub bases: u64,
    /// Its lines in `errors.bed`.
    pub error_stretches: u64,
    /// What the reads say of it.
    #[serde(flatten)]
    pub figures: Figures,
}

/// How accurate and complete some sequences are, with the exact counts from which that follows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Figures {
    /// The consensus quality on the Phred scale, if the sequences have any k-mer.
    pub qv: Option<f64>,
    /// The share of the solid k-mers that they have, if the reads have any.
    pub kmer_completeness: Option<f64>,
    /// The same without the k-mers that fail the test for errors, if those are many, as beside a very deep molecule. There is
    /// none if the test does not part errors and sequence clearly.
    pub kmer_completeness_without_errors: Option<f64>,
    /// The positions in them that have a k-mer.
    pub assembly_kmers: u64,
    /// Those whose k-mer is in no read.
    pub unsupported_kmers: u64,
    /// The distinct solid k-mers that they have.
    pub solid_kmers_found: u64,
    /// What they lack and have too often, if the single-copy depth is known.
    pub estimated_kmers: Option<Discrepancies>,
    /// The same for the k-mers of `kmer_completeness_without_errors`, if there is one.
    pub estimated_kmers_without_errors: Option<Discrepancies>,
}

impl Figures {
    fn of(
        comparison: &Comparison,
        corrected: Option<&Comparison>,
        support: Support,
        copies_of: impl Fn(Copies) -> u8,
    ) -> Self {
        let is_found = |copies| copies_of(copies) > 0;
        let amounts = |it: &Comparison| it.genome.map(|genome| Discrepancies::of(it, genome.depth, &copies_of));
        Self {
            qv: support.qv(comparison.k),
            kmer_completeness: comparison.solid_share(is_found),
            kmer_completeness_without_errors: corrected.and_then(|it| it.solid_share(is_found)),
            assembly_kmers: support.kmers,
            unsupported_kmers: support.unsupported_kmers,
            solid_kmers_found: comparison.solid_kmers(is_found),
            estimated_kmers: amounts(comparison),
            estimated_kmers_without_errors: corrected.and_then(amounts),
        }
    }

    /// The completeness, and that without errors if there is one.
    pub(super) fn completeness(&self) -> Option<String> {
        let percent = |share: f64| format!("{:.2}%", 100.0 * share);
        let other = self.kmer_completeness_without_errors.map(|it| format!(" ({} without errors)", percent(it)));
        Some(percent(self.kmer_completeness?) + &other.unwrap_or_default())
    }

    fn describe(&self) -> String {
        format!(
            "QV {} ({} of {} k-mers are in no read), k-mer completeness {}",
            self.qv.map_or("unknown".into(), |qv| format!("{qv:.1}")),
            exact(self.unsupported_kmers),
            exact(self.assembly_kmers),
            self.completeness().unwrap_or("unknown".into()),
        )
    }
}

impl Evaluation {
    /// Works out the figures of the assemblies in these files.
    pub fn new(job: Job, assembly_paths: &[String], comparison: &Comparison, mut warnings: Vec<Warning>) -> Self {
        assert_eq!(assembly_paths.len(), comparison.assemblies.len(), "each assembly has one file");
        let (reads, mut support) = (comparison.copies.spectrum(|_| true), Support::default());
        comparison.assemblies.iter().for_each(|totals| support += totals.support);
        let (genome, corrected) = (comparison.genome, comparison.corrected());
        let figures =
            |support, copies_of: &dyn Fn(Copies) -> u8| Figures::of(comparison, corrected.as_ref(), support, copies_of);
        let assemblies = comparison.assemblies.iter().enumerate().map(|(index, totals)| EvaluatedAssembly {
            path: assembly_paths[index].clone(),
            sequences: totals.sequences,
            bases: totals.bases,
            error_stretches: totals.stretches,
            figures: figures(totals.support, &|copies| copies[index]),
        });
        let mut evaluation = Self {
            k: comparison.k,
            min_count: comparison.min_count,
            kmers_total: reads.occurrences(),
            kmers_distinct: reads.at_least(1),
            kmers_solid: reads.at_least(comparison.min_count),
            solid_errors: comparison.verdicts.errors.at_least(comparison.min_count),
            single_copy_depth: genome.map(|it| it.depth),
            estimated_genome_size: genome.map(|it| it.size),
            ploidy_is_doubtful: genome.is_some_and(|it| it.is_ploidy_doubtful),
            given_genome_size: comparison.genome_size,
            figures: figures(support, &most_copies),
            estimated_kmers_note: format!(
                "k-mers with {MANY_COPIES} or more copies are not judged, so these amounts are too low in a genome of repeats"
            ),
            assemblies: assemblies.collect(),
            warnings: Vec::new(),
            warning_codes: Vec::new(),
            job,
        };
        warnings.extend(evaluation.doubts(comparison));
        (evaluation.warnings, evaluation.warning_codes) = warning::listed(warnings);
        evaluation
    }

    /// The closing lines of the log. The warnings are not among them.
    pub fn summary(&self) -> Vec<String> {
        let reads = format!(
            "reads: {}, with {} solid k-mers at k={} (min-count {})",
            text::bases(self.job.bases as f64),
            exact(self.kmers_solid),
            self.k,
            self.min_count,
        );
        let each = self.assemblies.iter().map(|EvaluatedAssembly { path, sequences, bases, figures, .. }| {
            format!(
                "{path}: {}, total {} bp, {}",
                plural(*sequences as usize, "sequence"),
                exact(*bases),
                figures.describe()
            )
        });
        let both = (self.assemblies.len() > 1).then(|| format!("both together: {}", self.figures.describe()));
        [reads]
            .into_iter()
            .chain(each)
            .chain(both)
            .chain(self.figures.estimated_kmers.map(|it| it.describe()))
            .chain(self.doubt_of_ploidy())
            .chain([self.job.describe_resources()])
            .collect()
    }
}
