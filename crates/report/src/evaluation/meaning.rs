//! Says in sentences what the figures of an evaluation mean, and when they cannot be trusted.

use thresh_rules::evaluation::{Comparison, MANY_COPIES};
use thresh_rules::{GenomeProfile, LEAST_MIN_COUNT};

use super::discrepancies::{LEAST_BELIEVED_DIVERGENCE, ORGANELLE_DEPTH, most_copies, usual_count};
use super::{Discrepancies, EvaluatedAssembly, Evaluation};
use crate::text::{bases, exact, percent, plural, rounded};

/// Below this depth, chance leaves more than one in 150 of a haplotype's own k-mers out of the reads.
const LEAST_GOOD_DEPTH: f64 = 10.0;
/// One wrong base in a hundred. Even unpolished assemblies of long reads are usually better.
const LEAST_USUAL_QV: f64 = 20.0;
/// An assembly whose usual k-mer is so many times as deep as the reads' peak is not of that peak's genome.
const MOST_RELATIVE_DEPTH: f64 = 2.5;
/// A k-mer is so many times as frequent as one of its errors, even in noisy reads.
const LEAST_RATIO_TO_ERROR: f64 = 200.0;
/// From this count on, the most frequent errors of a k-mer can be solid whatever the usual ones are.
const VERY_DEEP_COUNT: u64 = 8000;
/// Errors that are a smaller share of the solid k-mers are not worth a warning.
const LEAST_SHARE_OF_ERRORS: f64 = 0.03;
/// Alleles and thin stretches put less of an assembly below the threshold.
const LEAST_SKIPPED_SHARE: f64 = 0.25;

impl Evaluation {
    /// The warnings that follow from the figures.
    pub(super) fn doubts(&self, comparison: &Comparison) -> Vec<String> {
        let usual = usual_count(comparison).unwrap_or(0) as f64;
        let of_reads = match self.single_copy_depth {
            Some(depth) if usual > MOST_RELATIVE_DEPTH * depth => Some(format!(
                "a usual k-mer of the assembly is in {} reads, but the completeness and the amounts are of a genome whose \
                 k-mers are in {}; that is right for an organelle or a collapsed polyploid, but if the thinner k-mers are \
                 a contaminant's or errors that recur, give --min-count {} for the completeness",
                rounded(usual),
                rounded(depth),
                (usual / 3.0).ceil(),
            )),
            None => Some(
                "the k-mer spectrum of the reads has no clear peak, so the QV is probably too low and the completeness \
                 means little; give whole-genome reads of one individual, with a coverage of 20 or more"
                    .to_owned(),
            ),
            Some(depth @ ..LEAST_GOOD_DEPTH) => Some(format!(
                "a single-copy k-mer is in only {} reads, so some correct k-mers are in none and the QV is too low; the \
                 estimated amounts are rough too; give reads with a coverage of 20 or more",
                rounded(depth),
            )),
            Some(_) => None,
        };
        let of_assembly = |EvaluatedAssembly { path, sequences, figures, .. }: &EvaluatedAssembly| match figures.qv {
            // A sample without alleles has an empty file of alternates.
            None if *sequences == 0 => None,
            None => Some(format!("{path} has no stretch of {} letters of ACGT, so it cannot be judged", self.k)),
            Some(..LEAST_USUAL_QV) if of_reads.is_none() => Some(format!(
                "{} of the k-mers of {path} are in no read; check that it is of the same individual as the reads, and \
                 holds nothing foreign",
                percent(figures.unsupported_kmers as f64 / figures.assembly_kmers as f64),
            )),
            Some(_) => None,
        };
        of_reads
            .clone()
            .or_else(|| {
                recurrent_errors(comparison).filter(|_| self.figures.kmer_completeness_without_errors.is_none())
            })
            .into_iter()
            .chain(self.doubt_of_completeness())
            .chain(skipped_trace(comparison).or_else(|| skipped_genome(comparison)))
            .chain(self.unlikely_size())
            .chain(self.assemblies.iter().filter_map(of_assembly))
            .collect()
    }

    fn doubt_of_completeness(&self) -> Option<String> {
        let amounts = self.figures.estimated_kmers_without_errors;
        let missing = amounts.map_or(String::new(), |it| format!(", with {} missing", bases(it.missing as f64)));
        Some(format!(
            "the errors of a very deep molecule are as frequent as solid k-mers, so Merqury's completeness of {} and the \
             estimated amounts count them as missing; it is {} without those that were found{missing}; that is too high if \
             true variants of the molecule are as rare as its errors, and too low if a few errors are far more frequent",
            percent(self.figures.kmer_completeness?),
            percent(self.figures.kmer_completeness_without_errors?),
        ))
    }

    fn unlikely_size(&self) -> Option<String> {
        let (given, estimated) = (self.given_genome_size? as f64, self.estimated_genome_size? as f64);
        (!GenomeProfile::sizes_agree(estimated, given)).then(|| {
            format!(
                "--genome-size {} fits no peak of the k-mer spectrum, so the amounts are those for the estimate of {}; give \
                 the size of one haplotype, with all of its subgenomes",
                bases(given),
                bases(estimated),
            )
        })
    }

    /// What the figures of all assemblies together mean, as lines of the log would say it.
    pub(super) fn meaning(&self) -> Vec<String> {
        let stretches = self.assemblies.iter().map(|it| it.error_stretches as usize).sum();
        let accuracy = |qv: f64| match self.figures.unsupported_kmers {
            0 => {
                "accuracy: every k-mer is in the reads, so no wrong base was found and the QV is given as 99".to_owned()
            }
            unsupported => format!(
                "accuracy: QV {qv:.1} means one wrong base in {}. It follows from {} k-mers that are in no read, and \
                 errors.bed places them in {}",
                bases(10f64.powf(qv / 10.0)),
                exact(unsupported),
                plural(stretches, "line"),
            ),
        };
        let mut lines: Vec<_> = self.figures.qv.map(accuracy).into_iter().collect();
        lines.push(
            "the QV is too low where coverage is thin, since correct k-mers are then in no read. It is too high where \
             an error makes a k-mer that the reads have, as in repeats or in an assembly of these very reads. K-mers do \
             not show whether sequences are joined in the right order"
                .to_owned(),
        );
        let Some((depth, amounts)) = self.single_copy_depth.zip(self.figures.estimated_kmers) else { return lines };
        let [missing, other_haplotype, duplicated, collapsed, organelle_like] = amounts.in_bases();
        let longest = self.assemblies.iter().max_by_key(|it| it.bases).expect("there is an assembly");
        let (duplicated_share, depth) =
            (percent(amounts.duplicated as f64 / longest.bases.max(1) as f64), rounded(depth));
        let (expected, both) = match self.assemblies.len() {
            1 => (
                "an assembly of one haplotype is expected to lack",
                "If the file holds both haplotypes, give each as an --assembly",
            ),
            _ => ("an assembly of both haplotypes should have", "One copy in each assembly is no duplication"),
        };
        lines.extend([
            format!(
                "missing sequence: about {missing} has no copy, though it has the single-copy depth of {depth} or more \
                 in the reads. Another {other_haplotype} without a copy has about half of that depth or less. That is \
                 the other haplotype, which {expected}, or else recurring errors or a contaminant in the reads"
            ),
            format!(
                "false duplication: about {duplicated} ({duplicated_share}) is there more often than the reads support, \
                 as when both alleles are kept. Uneven coverage alone can account for 1 to 3%, and two subgenomes that \
                 are under {} apart cannot be told from alleles without --genome-size. {both}",
                percent(LEAST_BELIEVED_DIVERGENCE),
            ),
            format!(
                "collapsed repeats: about {collapsed} more would be needed for each repeat to have the copies that its \
                 depth implies. That leaves out {organelle_like} with over {ORGANELLE_DEPTH} times the expected depth, \
                 which is typical of organelles, satellites and ribosomal DNA. An organelle with fewer copies counts \
                 as collapsed"
            ),
            format!(
                "these amounts leave out k-mers with {MANY_COPIES} or more copies, so they are too low in a genome that is \
                 rich in repeats. With all repeats and organelles, the reads imply {} for one haplotype, where {} has {}",
                bases(self.estimated_genome_size.unwrap_or(0) as f64),
                longest.path,
                bases(longest.bases as f64),
            ),
        ]);
        lines.extend(self.doubt_of_ploidy());
        lines
    }

    pub(super) fn doubt_of_ploidy(&self) -> Option<String> {
        let depth = rounded(self.single_copy_depth.filter(|_| self.ploidy_is_doubtful)?);
        Some(format!(
            "the reads could be of a very heterozygous diploid or of a polyploid. These amounts take the assembly's \
             word for it that the peak at {depth} is that of one copy; give --genome-size to settle it"
        ))
    }
}

/// The comparison without the misread k-mers, if many of those would be solid.
pub(super) fn corrected(comparison: &Comparison) -> Option<Comparison> {
    let solid = |it: &Comparison| it.solid_kmers(|_| true) as f64;
    comparison.without_misreads().filter(|it| solid(it) < (1.0 - LEAST_SHARE_OF_ERRORS) * solid(comparison))
}

/// Warns if a very deep molecule was taken for the genome, although much of the assembly is far thinner.
fn skipped_genome(comparison: &Comparison) -> Option<String> {
    let found = comparison.copies.spectrum(|it| most_copies(it) > 0);
    let share = 1.0 - found.at_least(comparison.min_count) as f64 / found.at_least(LEAST_MIN_COUNT) as f64;
    (comparison.misread.is_some() && share >= LEAST_SKIPPED_SHARE).then(|| {
        format!(
            "{} of the assembly's k-mers are too rare to be solid beside a very deep molecule, so the completeness does not \
             show what is missing of such sequence; give a --min-count below its depth",
            percent(share),
        )
    })
}

/// Warns if thin sequence that the assembly lacks was taken for a trace of other DNA.
fn skipped_trace(comparison: &Comparison) -> Option<String> {
    let min_count = comparison.min_count_of_trace?;
    let mut lowered = comparison.without_misreads()?;
    lowered.min_count = min_count;
    let [found, all] = [1, 0].map(|least| lowered.solid_kmers(|it| most_copies(it) >= least) as f64);
    Some(format!(
        "beside a very deep molecule, the reads have many k-mers that are too rare to be solid, and that the assembly lacks; \
         they were taken for other DNA or errors that recur, but if they are of the genome, the completeness is only about \
         {}; give --genome-size or --min-count {min_count} to settle it",
        percent(found / all),
    ))
}

/// Warns if the errors of a molecule with a quarter of the reads may be as frequent as the genome's k-mers. It is for molecules
/// whose errors were not set apart.
fn recurrent_errors(comparison: &Comparison) -> Option<String> {
    let [found, absent] = [true, false].map(|wanted| comparison.copies.spectrum(|it| (most_copies(it) > 0) == wanted));
    let ways = 3 * comparison.k as u64;
    // A k-mer has so many occurrences for each of one particular error.
    let ratio =
        (ways as f64 * found.occurrences() as f64 / absent.occurrences().max(1) as f64).max(LEAST_RATIO_TO_ERROR);
    // Unlike a repeat of the genome, a molecule is in an assembly only once or twice.
    let rare = comparison.copies.spectrum(|it| (1..=2).contains(&most_copies(it)));
    let rows = rare.rows_in(((ratio * comparison.min_count as f64 / 4.0) as u64).min(VERY_DEEP_COUNT)..);
    let (deep, occurrences) = rows.fold((0, 0), |sums, (count, kmers)| (sums.0 + kmers, sums.1 + count * kmers));
    let errors = absent.at_least(comparison.min_count).min(ways * deep);
    let share = errors as f64 / comparison.solid_kmers(|_| true) as f64;
    (share >= LEAST_SHARE_OF_ERRORS && 4 * occurrences >= found.occurrences()).then(|| {
        format!(
            "{} of the assembly is read so deeply that its errors are as frequent as solid k-mers, and may be up to {} of \
             those, so the completeness and the missing amounts are probably too pessimistic, unless it is a collapsed \
             repeat; leave out the reads of organelles",
            bases(deep as f64),
            percent(share),
        )
    })
}

impl Discrepancies {
    /// Each amount as a length, in the order of the fields.
    pub(super) fn in_bases(&self) -> [String; 5] {
        [self.missing, self.other_haplotype, self.duplicated, self.collapsed, self.organelle_like]
            .map(|it| bases(it as f64))
    }

    pub(super) fn describe(&self) -> String {
        let [missing, other_haplotype, duplicated, collapsed, _] = self.in_bases();
        format!(
            "estimated, and too low in a genome of repeats: at least {missing} missing and {other_haplotype} more at half \
             depth, {duplicated} falsely duplicated, {collapsed} lost in collapsed repeats; but uneven coverage alone can make 1 \
             to 3% of an assembly look duplicated"
        )
    }
}
