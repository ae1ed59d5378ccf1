//! Builds `report.html`. It begins with the verdict on the assembly. Time and load come last, and are folded away.

use crate::assembly_details;
use crate::frame::{document, folded, sections_of, time_and_place, verdict_box};
use crate::text::{self, percent};
use crate::{Chromosomes, Measurements, Run, assembly_cards};

/// Returns the whole HTML document of an assembly.
pub fn page(sample: &str, run: &Run, measurements: &Measurements) -> String {
    let sections = [
        ("The assembly", assembly_cards::assembly(run, measurements)),
        ("The reads", assembly_cards::reads(run, measurements)),
    ];
    document(
        sample,
        &summary(run),
        &key_figures(run),
        &verdict(run),
        &(run.chromosomes.as_ref().map(Chromosomes::section).unwrap_or_default()
            + &sections_of(&sections)
            + &folded(&run.job, assembly_details::details(run))),
    )
}

fn summary(run: &Run) -> String {
    let ks: Vec<_> = run.rounds.iter().map(|round| round.k.to_string()).collect();
    format!(
        "thresh {} assembled {} of reads into {} {}, {}.",
        run.job.version,
        text::bases(run.job.bases as f64),
        if run.options.unitigs { "unitigs" } else { "contigs" },
        if run.hifi.is_some() { "by their overlaps".to_owned() } else { format!("at k = {}", ks.join(", ")) },
        time_and_place(&run.job),
    )
}

fn key_figures(run: &Run) -> Vec<(&'static str, Option<String>)> {
    let (estimate, coverage) = (run.estimate, run.hifi.map(|it| it.coverage).or(run.estimate.map(|it| it.coverage)));
    let all = [
        ("Contigs / genome", run.share_of_genome().map(percent)),
        ("Assembled", Some(text::bases(run.contig_bases as f64))),
        ("N50", Some(text::bases(run.n50 as f64))),
        ("Longest contig", Some(text::bases(run.longest_contig as f64))),
        ("Contigs", Some(text::count(run.contigs as f64))),
        ("K-mers found", run.kmer_completeness.map(percent)),
        (run.title_of_size(), estimate.map(|it| text::bases(it.genome_size as f64))),
        ("Heterozygosity", estimate.map(|it| format!("{:.2}%", 100.0 * it.heterozygosity))),
        ("Coverage", coverage.map(|it| format!("{it:.0}×"))),
        ("Error rate", estimate.map(|it| format!("{:.2}%", 100.0 * it.error_rate))),
    ];
    all.into_iter().filter(|(_, value)| value.is_some() || run.hifi.is_none()).collect()
}

/// The warnings or their absence, and what was done with alleles.
fn verdict(run: &Run) -> String {
    let haplotypes = run.pairing.as_ref().map(|pairing| pairing.describe_haplotypes(run.options.haplotypes));
    let lines = haplotypes
        .into_iter()
        .chain(run.hifi.map(|it| it.describe_ends()))
        .chain(run.describe_alternates())
        .chain(run.describe_scaffolds());
    let lines = lines.chain(run.chromosomes.iter().flat_map(Chromosomes::describe));
    let size = |share| format!(" The contigs add up to {} of the estimated genome.", percent(share));
    verdict_box(&run.warnings, &run.share_of_genome().map(size).unwrap_or_default(), lines)
}
