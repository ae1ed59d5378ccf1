//! Builds `report.html`. It begins with the verdict on the assembly, and comes to time and load last.

use crate::html::element;
use crate::text::{self, percent, plural};
use crate::{Measurements, Run, assembly_cards, job_cards};

/// Returns the whole HTML document.
pub fn page(sample: &str, run: &Run, measurements: &Measurements) -> String {
    let sections = [
        ("The assembly", assembly_cards::assembly(run, measurements)),
        ("The reads", assembly_cards::reads(run, measurements)),
        ("Time", job_cards::time(run)),
        ("Load per node", job_cards::loads(run)),
        ("Details", job_cards::details(run)),
    ];
    let sections =
        sections.map(|(title, cards)| format!("<h2>{title}</h2><div class=\"cards\">{cards}</div>\n")).concat();
    format!(
        "<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\">\
         <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">{}\n<style>\n{}</style></head>\n\
         <body><header>{}{}</header>\n{}\n{}\n{sections}</body></html>",
        element("title", &format!("thresh: {sample}")),
        include_str!("style.css"),
        element("h1", sample),
        element("p", &summary(run)),
        key_figures(run),
        verdict(run),
    )
}

fn summary(run: &Run) -> String {
    let ks: Vec<_> = run.rounds.iter().map(|round| round.k.to_string()).collect();
    format!(
        "thresh {} assembled {} of reads into {} at k = {}, in {} with {} on {}{}.",
        run.version,
        text::bases(run.bases as f64),
        if run.options.unitigs { "unitigs" } else { "contigs" },
        ks.join(", "),
        text::seconds(run.wall_seconds),
        plural(run.nodes, "node"),
        plural(run.hosts, "host"),
        if run.faults.is_empty() {
            String::new()
        } else {
            format!(", and survived {}", plural(run.faults.len(), "fault"))
        },
    )
}

fn key_figures(run: &Run) -> String {
    let estimate = run.estimate;
    let figures = [
        ("Assembled", Some(text::bases(run.contig_bases as f64))),
        ("Contigs", Some(text::count(run.contigs as f64))),
        ("N50", Some(text::bases(run.n50 as f64))),
        ("K-mers found", run.kmer_completeness.map(percent)),
        ("Est. genome size", estimate.map(|it| text::bases(it.genome_size as f64))),
        ("Heterozygosity", estimate.map(|it| format!("{:.2}%", 100.0 * it.heterozygosity))),
        ("Coverage", estimate.map(|it| format!("{:.0}×", it.coverage))),
        ("Error rate", estimate.map(|it| format!("{:.2}%", 100.0 * it.error_rate))),
    ];
    let figure = |(name, value): (&str, Option<String>)| {
        format!("<div>{}{}</div>", element("dt", name), element("dd", value.as_deref().unwrap_or("–")))
    };
    format!("<dl>{}</dl>", figures.map(figure).concat())
}

/// The warnings or their absence, and what was done with alleles.
fn verdict(run: &Run) -> String {
    let haplotypes = run.pairing.as_ref().map(|pairing| pairing.describe_haplotypes(run.options.haplotypes));
    let lines = haplotypes
        .into_iter()
        .chain(run.describe_alternates())
        .chain(run.describe_mate_pairs())
        .chain(run.describe_scaffolds());
    let haplotypes: String = lines.map(|line| element("p", &text::sentence(&line))).collect();
    if run.warnings.is_empty() {
        let size = run
            .share_of_genome()
            .map(|share| format!(" The contigs add up to {} of the estimated genome.", percent(share)));
        let title = element("h3", &format!("No warnings.{}", size.unwrap_or_default()));
        return format!("<section class=\"verdict\">{title}{haplotypes}</section>");
    }
    let title = element("h3", &plural(run.warnings.len(), "warning"));
    let warnings: String = run.warnings.iter().map(|warning| element("li", &text::sentence(warning))).collect();
    format!("<section class=\"verdict poor\">{title}<ul>{warnings}</ul>{haplotypes}</section>")
}
