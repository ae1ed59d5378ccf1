//! Says in sentences what the figures of an evaluation mean, and when they cannot be trusted.

use thresh_rules::evaluation::{Comparison, LEAST_BELIEVED_DIVERGENCE, MANY_COPIES, ORGANELLE_DEPTH};
use thresh_rules::trusted::LEAST_TRUSTED_COUNT;
use thresh_rules::warning::{Code, Warning};

use super::discrepancies::{most_copies, usual_count};
use super::{Discrepancies, EvaluatedAssembly, Evaluation};
use crate::text::{bases, exact, percent, plural, rounded};

/// Below this depth, chance leaves more than one in 150 of a haplotype's own k-mers out of the reads.
const LEAST_GOOD_DEPTH: f64 = 10.0;
/// One wrong base in a hundred. Even unpolished assemblies of long reads are usually better.
const LEAST_USUAL_QV: f64 = 20.0;
/// Reads of under that depth lack so many correct k-mers by chance that only an assembly of their own gets this QV.
const MOST_THIN_QV: f64 = 60.0;
/// An assembly whose usual k-mer is so many times as deep as the reads' peak is not of that peak's genome.
const MOST_RELATIVE_DEPTH: f64 = 2.5;
/// Alleles and thin stretches leave less of the sequence below the threshold.
const LEAST_THIN_SHARE: f64 = 0.25;

impl Evaluation {
    /// The warnings that follow from the figures.
    pub(super) fn doubts(&self, comparison: &Comparison) -> Vec<Warning> {
        let usual = usual_count(comparison).unwrap_or(0) as f64;
        let of_reads = match self.single_copy_depth {
            Some(depth) if usual > MOST_RELATIVE_DEPTH * depth => Some(Code::UnsuitableMinCount.saying(format!(
                "a usual k-mer of the assembly is in {} reads, but the completeness and the amounts are of a genome whose \
                 k-mers are in {}; that is right for an organelle or a collapsed polyploid, but if the thinner k-mers are \
                 a contaminant's or errors that recur, give --min-count {} for the completeness",
                rounded(usual),
                rounded(depth),
                (usual / 3.0).ceil(),
            ))),
            None => Some(Code::NoPeak.saying(
                "the k-mer spectrum of the reads has no clear peak, so the QV is probably too low and the completeness \
                 means little; give whole-genome reads of one individual, with a coverage of 20 or more",
            )),
            Some(depth @ ..LEAST_GOOD_DEPTH) => Some(Code::LowCoverage.saying(format!(
                "a single-copy k-mer is in only {} reads, so {}; the estimated amounts are rough too; give reads with a \
                 coverage of 20 or more",
                rounded(depth),
                match self.figures.qv {
                    Some(MOST_THIN_QV..) => "the assembly is probably of these very reads, and the QV does not see its errors",
                    _ => "some correct k-mers are in none and the QV is too low",
                },
            ))),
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
        let of_kmers = [
            Code::FrequentErrors.if_any(self.solid_errors(comparison)),
            Code::UnevenCoverage.if_any(thin_sequence(comparison)),
            Code::UnlikelyGenomeSize.if_any(self.unlikely_size(comparison)),
        ];
        let of_assemblies = self.assemblies.iter().map(|it| Code::UnsupportedAssembly.if_any(of_assembly(it)));
        [of_reads.clone()].into_iter().chain(of_kmers).chain(of_assemblies).flatten().collect()
    }

    fn solid_errors(&self, comparison: &Comparison) -> Option<String> {
        let plain = self.figures.kmer_completeness.filter(|_| comparison.has_solid_errors())?;
        let without = match self.figures.kmer_completeness_without_errors {
            Some(share) => format!("without them it is {}", percent(share)),
            None => "they cannot be told from true variants, so there is no figure without them".to_owned(),
        };
        Some(format!(
            "some errors are as frequent as solid k-mers, as those of a very deep molecule are, so the completeness of {} and \
             the estimated amounts count them as missing; {without}",
            percent(plain),
        ))
    }

    fn unlikely_size(&self, comparison: &Comparison) -> Option<String> {
        let (given, genome) = (self.given_genome_size?, comparison.genome.filter(|it| !it.fits_given_size)?);
        Some(format!(
            "--genome-size {} fits no peak of the k-mer spectrum, so the amounts are those for the estimate of {}; give \
             the size of one haplotype, with all of its subgenomes",
            bases(given as f64),
            bases(genome.size as f64),
        ))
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

/// Warns if much of what passes the test for errors lies below the threshold.
fn thin_sequence(comparison: &Comparison) -> Option<String> {
    let [solid, all] = [comparison.min_count, LEAST_TRUSTED_COUNT].map(|least| comparison.without_errors(least));
    let share = 1.0 - solid.solid_kmers(|_| true) as f64 / all.solid_kmers(|_| true) as f64;
    let completeness = all.solid_share(|it| most_copies(it) > 0).filter(|_| share >= LEAST_THIN_SHARE)?;
    Some(format!(
        "{} of the k-mers that are no errors are too rare to be solid, and were taken for other DNA; if they are of the genome, \
         the completeness is about {}; give --genome-size or --min-count to settle it",
        percent(share),
        percent(completeness),
    ))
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
