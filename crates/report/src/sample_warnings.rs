//! Warns of what the profile of the genome shows about the sample: that it is not of one individual, that reads were given
//! twice, or that its size is in doubt.

use thresh_rules::{Contaminant, GenomeProfile, Haplotypes, SimilarCopies};

use crate::assess::GOOD_SIZES;
use crate::estimate::GREATEST_GOOD_ERROR_RATE;
use crate::measurements::MIXTURE_SHARE;
use crate::text::{self, percent, rounded};
use crate::{Estimate, Measurements, Run};

/// A smaller share of foreign reads is not worth a warning.
pub(crate) const LEAST_FOREIGN_SHARE: f64 = 0.03;
/// Below this coverage, a contaminant's k-mers make no peak from which its depth could be told.
const LEAST_MEASURED_COVERAGE: f64 = 5.0;

impl Run {
    pub(crate) fn sample_warnings(&self, profile: &GenomeProfile, measurements: &Measurements) -> Vec<String> {
        let Some(estimate) = self.estimate else { return Vec::new() };
        let unlikely_size = self.options.genome_size.and_then(|size| unlikely_size(size, profile, estimate));
        let is_settled = self.options.genome_size.is_some() && unlikely_size.is_none();
        let ploidy = profile.copies.filter(|it| it.is_doubtful && !is_settled);
        let warnings = [
            profile.given_twice.or(measurements.rare_kmers.share_given_twice()).map(given_twice),
            measurements.contaminant(profile).and_then(|it| thin_contaminant(it, estimate, is_settled)),
            self.deep_contaminant(profile, estimate, measurements),
            // The errors of noisy reads recur often enough to pass for such variants.
            profile
                .minor_variant_share
                .filter(|_| profile.error_rate <= GREATEST_GOOD_ERROR_RATE)
                .map(second_individual),
            unlikely_size,
            ploidy.map(|it| doubtful_ploidy(it, estimate, self.options.haplotypes)),
        ];
        warnings.into_iter().flatten().collect()
    }

    /// Warns if the estimate would be far smaller without the short, deep sequences that could be the pieces of a molecule.
    pub(crate) fn doubt_of_pieces(&self, without: Estimate) -> Option<String> {
        let (size, smaller) = (self.estimate?.genome_size as f64, without.genome_size as f64);
        (self.options.genome_size.is_none() && size > GOOD_SIZES.end() * smaller).then(|| {
            format!(
                "each copy of some short and very deep sequences counts towards the genome of {}; k-mers cannot tell tandem \
                 arrays from the pieces of an organelle, a plasmid or a virus; if they are such pieces, give {}",
                text::bases(size),
                size_option(smaller),
            )
        })
    }

    /// Warns of thinner contigs that were counted as genome, given the estimate without them.
    pub(crate) fn doubt_of_contaminant(&self, contaminant: Contaminant, without: Estimate) -> Option<String> {
        let size = self.estimate.filter(|_| self.options.genome_size.is_none())?.genome_size;
        Some(format!(
            "about {} of the reads are of long contigs at {}x, beside others at {}x; k-mers cannot tell a contaminant from \
             sequence that only one haplotype has or that is read thinly, so they count towards the genome of {}; if they are \
             foreign, give {}",
            percent(contaminant.share),
            rounded(contaminant.relative_depth * without.coverage),
            rounded(without.coverage),
            text::bases(size as f64),
            size_option(without.genome_size as f64),
        ))
    }

    fn deep_contaminant(
        &self,
        profile: &GenomeProfile,
        estimate: Estimate,
        measurements: &Measurements,
    ) -> Option<String> {
        let (bases, copies) = measurements.depths.deeper_genome(self.depth(self.rounds.last()?.k)?, profile.size)?;
        let what = format!(
            "{} at about {}x, which may also be an organelle",
            text::bases(bases as f64),
            rounded(copies * estimate.coverage)
        );
        foreign_reads(bases as f64 * copies / profile.size * profile.share_of_reads(), &what, estimate)
    }
}

fn given_twice(share: f64) -> String {
    format!(
        "about {} of the reads were given twice, since their errors occur twice; check that the input does not hold raw \
         files beside trimmed ones, or plain files beside compressed copies",
        percent(share)
    )
}

fn thin_contaminant(contaminant: Contaminant, estimate: Estimate, is_settled: bool) -> Option<String> {
    let coverage = contaminant.relative_depth * estimate.coverage;
    let what = if coverage < LEAST_MEASURED_COVERAGE {
        "sequence with too little coverage to assemble".to_owned()
    } else {
        format!("sequence at about {}x", rounded(coverage))
    };
    let doubt = contaminant.as_subgenomes().filter(|_| !is_settled).map(|count| {
        let size = count as f64 * estimate.genome_size as f64 / (1.0 - contaminant.share);
        let of_one_haplotype = match count {
            2 => format!(", or {} if it is sequence that only one haplotype has", size_option(size / 2.0)),
            _ => String::new(),
        };
        format!(
            "; k-mers cannot tell it from the places where {count} close subgenomes differ densely, so give {} if the genome has \
             those{of_one_haplotype}",
            size_option(size)
        )
    });
    Some(foreign_reads(contaminant.share, &what, estimate)? + &doubt.unwrap_or_default())
}

fn foreign_reads(share: f64, what: &str, estimate: Estimate) -> Option<String> {
    let cause = if share < MIXTURE_SHARE {
        "the reads show contamination"
    } else {
        "the reads are a mixture of genomes, or have much contamination"
    };
    (share >= LEAST_FOREIGN_SHARE).then(|| {
        format!(
            "{cause}: about {} of them come from {what}, beside the genome of {} at {}x for which thresh chose its \
             thresholds; tell the contigs apart by their depth and GC content, or give --genome-size if the other genome is \
             the one that you want",
            percent(share),
            text::bases(estimate.genome_size as f64),
            rounded(estimate.coverage),
        )
    })
}

fn second_individual(share: f64) -> String {
    format!(
        "the reads look like a mixture of related individuals, or come from an autopolyploid: most variants are carried by \
         about {} of the reads rather than by half; check for samples that were pooled or swapped",
        percent(share)
    )
}

fn doubtful_ploidy(copies: SimilarCopies, estimate: Estimate, haplotypes: Haplotypes) -> String {
    let one = estimate.genome_size as f64 / if copies.are_haplotypes { 1.0 } else { copies.count as f64 };
    let all = copies.count as f64 * one;
    let [count, each, outbred, inbred] = match copies.count {
        2 => ["two", "both", "diploid", "tetraploid"],
        3 => ["three", "all", "triploid", "hexaploid"],
        _ => ["four", "all", "autotetraploid", "octoploid"],
    };
    let advice = if copies.are_haplotypes && haplotypes != Haplotypes::Keep {
        format!("it was taken for the {outbred}, so give {} to keep {each} copies", size_option(all))
    } else {
        format!("{each} copies were kept, so give --haplotypes collapse {} to get one", size_option(one))
    };
    format!(
        "the genome has {count} copies that differ at about {} of their bases, or more if the differences crowd together, and \
         k-mers cannot tell a very heterozygous {outbred} of {} from an inbred {inbred} of {}; {advice}",
        percent(copies.divergence),
        text::bases(one),
        text::bases(all),
    )
}

pub(crate) fn size_option(size: f64) -> String {
    format!("--genome-size {}", text::bases(size).replace(' ', "").trim_end_matches(['b', 'p']))
}

fn unlikely_size(given: u64, profile: &GenomeProfile, estimate: Estimate) -> Option<String> {
    let without_organelles = GenomeProfile::sizes_agree(estimate.genome_size as f64, given as f64);
    (!GenomeProfile::sizes_agree(profile.size, given as f64) && !without_organelles).then(|| {
        format!(
            "--genome-size {} fits no peak of the k-mer spectrum, so the thresholds are those for the estimate of {}; give \
             the size of one haplotype, with all of its subgenomes",
            text::bases(given as f64),
            text::bases(estimate.genome_size as f64),
        )
    })
}
