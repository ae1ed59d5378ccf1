//! Warns of what the measured genome shows about the sample: that it is not of one genome, or that its size is in doubt.

use std::ops::Range;

use thresh_rules::measure::{Foreign, Genome};
use thresh_rules::warning::{Code, Warning};
use thresh_rules::{Haplotypes, Options};

use crate::text::{self, percent, rounded, size_option};

/// A smaller share of foreign reads is not worth a warning.
const LEAST_FOREIGN_SHARE: f64 = 0.03;
/// From this share of foreign reads on, a sample is called a mixture, however small the other genome is.
const MIXTURE_SHARE: f64 = 0.25;
/// Deep sequence of this length is another genome. Most organelles are shorter.
const LEAST_DEEP_GENOME: f64 = 1e6;
/// Sequence of at least this share of the genome's depth could be what only one of two haplotypes has.
const LEAST_DEPTH_OF_HAPLOTYPE: f64 = 0.35;
/// Haplotypes that differ more could well be subgenomes.
const DOUBTFUL_HETEROZYGOSITY: f64 = 0.009;
/// Below this coverage so many alleles are lost that the limit is the second number.
const DOUBTFUL_IF_THIN: (f64, f64) = (25.0, 0.0065);
/// Haplotypes that have no k-mer in common over a long stretch differ at about this share of its bases.
const DIVERGENCE_IF_UNLIKE: f64 = 0.15;
/// The measured size agrees with a given one if their ratio is in this range.
const SIZE_TOLERANCE: Range<f64> = 0.72..1.4;

/// Whether the reads have enough of a thinner genome for a warning, with the share of them that is too thin to be assembled.
pub(crate) fn has_thin_contaminant(genome: &Genome, unassembled: f64) -> bool {
    genome.thinner.share_of_reads + unassembled >= LEAST_FOREIGN_SHARE
}

/// The warnings about a genome that has this coverage. `settled_size` is the given size, unless that is unlikely.
pub(crate) fn sample_warnings(
    genome: &Genome,
    unassembled: f64,
    coverage: f64,
    options: &Options,
    settled_size: Option<u64>,
) -> Vec<Warning> {
    let unlikely_size = options.genome_size.xor(settled_size).map(|size| unlikely_size(size as f64, genome));
    let ploidy = doubtful_ploidy(genome, coverage, options.haplotypes)
        .filter(|_| settled_size.is_none() && options.copy_depth_tenths.is_none());
    let contaminants =
        [thin_contaminant(genome, unassembled, coverage, settled_size), deep_contaminant(genome, coverage)];
    let sizes = [Code::UnlikelyGenomeSize.if_any(unlikely_size), Code::DoubtfulPloidy.if_any(ploidy)];
    contaminants.into_iter().map(|it| Code::Contamination.if_any(it)).chain(sizes).flatten().collect()
}

/// The depth of other sequence over that of one copy of the genome.
fn relative_depth(foreign: Foreign, genome: &Genome) -> f64 {
    foreign.share_of_reads / foreign.bases / (genome.share_of_reads / genome.size)
}

/// A given size settles whether it is the genome's after all.
fn thin_contaminant(genome: &Genome, unassembled: f64, coverage: f64, settled_size: Option<u64>) -> Option<String> {
    let share = genome.thinner.share_of_reads + unassembled;
    if 4.0 * unassembled > share {
        let what =
            "sequence with too little coverage to assemble well, which raises the estimates of errors and coverage";
        return foreign_reads(share, what, genome, coverage);
    }
    let warning = foreign_reads(share, &describe(genome.thinner, genome, coverage), genome, coverage)?;
    let with_it = genome.size + genome.thinner.bases;
    match settled_size {
        Some(size) if genome.size < SIZE_TOLERANCE.start * size as f64 => None,
        _ if relative_depth(genome.thinner, genome) < LEAST_DEPTH_OF_HAPLOTYPE => Some(warning),
        Some(size) => Some(warning).filter(|_| (size as f64) < (genome.size * with_it).sqrt()),
        None => Some(format!(
            "{warning}; k-mers cannot tell it from sequence that only one haplotype has, such as a sex chromosome, so give {} if \
             it is the genome's",
            size_option(with_it)
        )),
    }
}

fn deep_contaminant(genome: &Genome, coverage: f64) -> Option<String> {
    let Genome { circles, deeper, .. } = *genome;
    let share_of_reads = circles.share_of_reads + deeper.share_of_reads;
    let foreign = Some(Foreign { bases: circles.bases + deeper.bases, share_of_reads })
        .filter(|both| both.bases >= LEAST_DEEP_GENOME)
        .or(Some(deeper).filter(|it| it.share_of_reads >= MIXTURE_SHARE))?;
    let what = describe(foreign, genome, coverage) + ", which may also be an organelle";
    foreign_reads(foreign.share_of_reads, &what, genome, coverage)
}

fn describe(foreign: Foreign, genome: &Genome, coverage: f64) -> String {
    format!("{} at about {}x", text::bases(foreign.bases), rounded(relative_depth(foreign, genome) * coverage))
}

fn foreign_reads(share: f64, what: &str, genome: &Genome, coverage: f64) -> Option<String> {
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
            text::bases(genome.size),
            rounded(coverage),
        )
    })
}

fn doubtful_ploidy(genome: &Genome, coverage: f64, haplotypes: Haplotypes) -> Option<String> {
    let of_haplotypes = genome.heterozygosity + DIVERGENCE_IF_UNLIKE * genome.unlike_share;
    let limit = if coverage < DOUBTFUL_IF_THIN.0 { DOUBTFUL_IF_THIN.1 } else { DOUBTFUL_HETEROZYGOSITY };
    let are_haplotypes = of_haplotypes >= limit;
    let (count, divergence, one) = match are_haplotypes {
        true => (2, of_haplotypes, genome.size),
        false => genome.similar_copies.map(|it| (it.count, it.divergence, genome.size / it.count as f64))?,
    };
    let all = count as f64 * one;
    let [count, each, outbred, inbred] = match count {
        2 => ["two", "both", "diploid", "tetraploid"],
        3 => ["three", "all", "triploid", "hexaploid"],
        _ => ["four", "all", "autotetraploid", "octoploid"],
    };
    let advice = if are_haplotypes && haplotypes != Haplotypes::Keep {
        format!("it was taken for the {outbred}, so give {} to keep {each} copies", size_option(all))
    } else {
        format!("{each} copies were kept, so give --haplotypes collapse {} to get one", size_option(one))
    };
    Some(format!(
        "the genome has {count} copies that differ at about {} of their bases, or more if the differences crowd together, and \
         k-mers cannot tell a very heterozygous {outbred} of {} from an inbred {inbred} of {}; {advice}",
        percent(divergence),
        text::bases(one),
        text::bases(all),
    ))
}

/// Whether a given size is near the measured one. The user may well have counted what was left out as foreign.
pub(crate) fn is_near_size(given: u64, genome: &Genome) -> bool {
    let sizes = [genome.size, genome.size + genome.thinner.bases + genome.deeper.bases + genome.circles.bases];
    sizes.iter().any(|size| SIZE_TOLERANCE.contains(&(size / given as f64)))
}

fn unlikely_size(given: f64, genome: &Genome) -> String {
    format!(
        "--genome-size {} fits no peak of the k-mer spectrum, so the thresholds are those for the estimate of {}; give \
         the size of one haplotype, with all of its subgenomes",
        text::bases(given),
        text::bases(genome.size),
    )
}
