//! Describes a finished run in sentences, for the log and for the report.

use thresh_rules::Haplotypes;

use crate::text::{self, exact, plural, rounded, size_option};
use crate::{Chromosomes, Estimate, Job, Pairing, Run, libraries};

/// A lower estimate may be noise.
const LEAST_HETEROZYGOSITY: f64 = 0.001;

impl Run {
    /// The closing lines of the log. The warnings are not among them.
    pub fn summary(&self) -> Vec<String> {
        let pairing = self.pairing.as_ref();
        let lines = [
            pairing.map(Pairing::describe_inserts),
            pairing.map(|pairing| pairing.describe_haplotypes(self.options.haplotypes)),
            self.long_reads.map(|reads| format!("long reads: {}", reads.describe())),
            Some(self.hifi.map_or_else(|| self.describe_genome(), |it| it.describe_reads())),
            self.hifi.and_then(|it| it.describe_short_reads()),
            self.doubt_of_haplotypes(),
            Some(self.describe_contigs()),
            self.hifi.map(|it| it.describe_ends()),
            self.describe_scaffolds(),
            self.describe_alternates(),
        ];
        let reads = std::iter::once(self.describe_reads()).chain(libraries::lines(&self.libraries));
        let chromosomes = self.chromosomes.iter().flat_map(Chromosomes::describe);
        reads.chain(lines.into_iter().flatten()).chain(chromosomes).chain([self.job.describe_resources()]).collect()
    }

    fn describe_reads(&self) -> String {
        if self.hifi.is_some() {
            let (bases, reads) = (text::bases(self.job.bases as f64), plural(self.job.reads as usize, "long read"));
            return format!("reads: {bases} in {reads}, assembled by their overlaps");
        }
        let rounds: Vec<_> = self.rounds.iter().map(|it| format!("k={} (min-count {})", it.k, it.min_count)).collect();
        format!(
            "reads: {} in {} and {}, assembled at {}",
            text::bases(self.job.bases as f64),
            plural(self.job.pairs as usize, "pair"),
            plural((self.job.reads - 2 * self.job.pairs) as usize, "single read"),
            rounds.join(", "),
        )
    }

    /// What the genome's size is called in a table.
    pub(crate) fn title_of_size(&self) -> &'static str {
        if self.options.genome_size.is_some() && !self.options.unitigs {
            "Given genome size"
        } else {
            "Est. genome size"
        }
    }

    fn describe_genome(&self) -> String {
        match self.estimate {
            Some(estimate) => format!(
                "genome: {} {}, {:.2}% heterozygous, covered {:.0} times by reads with {:.2}% errors",
                if self.options.genome_size.is_some() { "given as" } else { "estimated at" },
                text::bases(estimate.genome_size as f64),
                100.0 * estimate.heterozygosity,
                estimate.coverage,
                100.0 * estimate.error_rate,
            ),
            None => "genome: its size cannot be estimated, since the k-mer spectrum has no clear peak".to_owned(),
        }
    }

    /// The reads of any heterozygous sample are also those of a polyploid. That is seldom worth a warning, but always true.
    fn doubt_of_haplotypes(&self) -> Option<String> {
        let is_in_doubt = |it: &Estimate| {
            self.options.genome_size.or(self.options.copy_depth_tenths).is_none()
                && it.heterozygosity >= LEAST_HETEROZYGOSITY
        };
        let option = size_option(2.0 * self.estimate.filter(is_in_doubt)?.genome_size as f64);
        Some(format!(
            "ploidy: k-mers cannot tell haplotypes from close subgenomes; if these are subgenomes, give {option}"
        ))
    }

    fn describe_contigs(&self) -> String {
        let of_genome = |share| format!(" ({} of the genome)", text::percent(share));
        let completeness = |share| format!(", k-mer completeness {}", text::percent(share));
        format!(
            "contigs: {}, total {} bp{}, N50 {} bp, longest {} bp{}",
            exact(self.contigs),
            exact(self.contig_bases),
            self.share_of_genome().map(of_genome).unwrap_or_default(),
            exact(self.n50),
            exact(self.longest_contig),
            self.kmer_completeness.map(completeness).unwrap_or_default(),
        )
    }

    /// Says what ordering the contigs has gained, if pairs were used.
    pub(crate) fn describe_scaffolds(&self) -> Option<String> {
        let (scaffolds, n50) = self.scaffolds.zip(self.scaffold_n50)?;
        let cuts = self.chromosomes.as_ref().map_or(0, |it| it.totals.cuts);
        let joins = plural((self.contigs + cuts - scaffolds) as usize, "join");
        Some(format!("scaffolds: {}, with {joins}, N50 {} bp", exact(scaffolds), exact(n50)))
    }

    /// Says how much of the other haplotype was kept beside the contigs, if alleles were collapsed.
    pub(crate) fn describe_alternates(&self) -> Option<String> {
        let is_collapsed = self.pairing.as_ref().is_some_and(|pairing| pairing.collapsed_alleles);
        (is_collapsed || self.alternates > 0).then(|| {
            format!(
                "alternates: {} of the other haplotype or of minor variants, total {} bp ({} of the contigs' length), in alternates.fa",
                plural(self.alternates as usize, "sequence"),
                exact(self.alternate_bases),
                text::percent(self.alternate_bases as f64 / self.contig_bases.max(1) as f64),
            )
        })
    }
}

impl Job {
    pub(crate) fn describe_resources(&self) -> String {
        format!(
            "time: {}, CPU {}, peak memory {} over {}",
            text::seconds(self.wall_seconds),
            text::seconds(self.cpu_seconds),
            text::bytes(self.peak_memory_bytes as f64),
            plural(self.per_node.len(), "node"),
        )
    }
}

impl Pairing {
    fn describe_inserts(&self) -> String {
        let ranges = self.insert_ranges.iter().map(|[shortest, longest]| format!("{shortest} to {longest}"));
        format!(
            "inserts: mates were placed with inserts of {} bp; {}% of them face each other (FR); the pairs made {}",
            Vec::from_iter(ranges).join(" or "),
            self.inward_percent,
            plural(self.joins as usize, "join"),
        )
    }

    /// Says what was done with alleles, and why.
    pub(crate) fn describe_haplotypes(&self, asked: Haplotypes) -> String {
        let decision = match (asked, self.collapsed_alleles) {
            (Haplotypes::Auto, true) => "the sample is heterozygous, so alleles were collapsed",
            (Haplotypes::Auto, false) if self.merged_bubbles + self.alleles > 0 => {
                "few variants look like alleles, so only those were collapsed whose depths leave little doubt"
            }
            (Haplotypes::Auto, false) => "too few variants look like alleles, so nothing was collapsed",
            (_, true) => "alleles were collapsed, as --haplotypes asks",
            (_, false) => "nothing was collapsed, as --haplotypes asks",
        };
        format!(
            "haplotypes: {decision} ({} variants have half of the single-copy depth of {}, as alleles do, and {} have \
             all of it, as subgenomes and repeats do)",
            exact(self.half_depth_substitutions),
            rounded(self.single_copy_depth),
            exact(self.full_depth_substitutions),
        )
    }
}
