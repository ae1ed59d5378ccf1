//! Builds `report.html`. It begins with the verdict on the assembly. Time and load come last, and are folded away.

use crate::html::element;
use crate::text::{self, percent, plural};
use crate::{Chromosomes, Job, Measurements, Run, assembly_cards, job_cards};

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
            + &folded(&run.job, job_cards::details(run))),
    )
}

/// The markup of sections, each of which has a title and cards.
pub fn sections_of(sections: &[(&str, String)]) -> String {
    sections.iter().map(|(title, cards)| format!("<h2>{title}</h2><div class=\"cards\">{cards}</div>\n")).collect()
}

/// The sections on how the job ran, which open on a click.
pub fn folded(job: &Job, details: String) -> String {
    let sections = [("Time", job_cards::time(job)), ("Load per node", job_cards::loads(job)), ("Details", details)];
    format!(
        "<details><summary>How the job ran: time, memory and inputs</summary>\n{}</details>",
        sections_of(&sections)
    )
}

/// Puts a page together from its name, a sentence, the key figures, and the markup of the verdict and of the sections.
pub fn document(
    name: &str,
    summary: &str,
    figures: &[(&str, Option<String>)],
    verdict: &str,
    sections: &str,
) -> String {
    let figure = |(name, value): &(&str, Option<String>)| {
        format!("<div>{}{}</div>", element("dt", name), element("dd", value.as_deref().unwrap_or("–")))
    };
    format!(
        "<!DOCTYPE html>\n<html lang=\"en\"><head><meta charset=\"utf-8\">\
         <meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">{}\n<style>\n{}</style></head>\n\
         <body><header>{}{}</header>\n<dl>{}</dl>\n{verdict}\n{sections}</body></html>",
        element("title", &format!("thresh: {name}")),
        include_str!("style.css"),
        element("h1", name),
        element("p", summary),
        figures.iter().map(figure).collect::<String>(),
    )
}

/// The box that lists the warnings, or says that there is none and adds a remark. Each line makes a paragraph below.
pub fn verdict_box(warnings: &[String], remark: &str, lines: impl Iterator<Item = String>) -> String {
    let paragraphs: String = lines.map(|line| element("p", &text::sentence(&line))).collect();
    if warnings.is_empty() {
        let title = element("h3", &format!("No warnings.{remark}"));
        return format!("<section class=\"verdict\">{title}{paragraphs}</section>");
    }
    let title = element("h3", &plural(warnings.len(), "warning"));
    let warnings: String = warnings.iter().map(|warning| finding_and_advice(warning)).collect();
    format!("<section class=\"verdict poor\">{title}<ul>{warnings}</ul>{paragraphs}</section>")
}

/// A warning says what was found, and then, after a semicolon, what follows and what to do.
fn finding_and_advice(warning: &str) -> String {
    let parts = ["strong", "div"].into_iter().zip(warning.splitn(2, "; "));
    format!("<li>{}</li>", parts.map(|(tag, part)| element(tag, &text::sentence(part))).collect::<String>())
}

/// The end of a page's first sentence: how long the job took, where, and what it survived.
pub fn time_and_place(job: &Job) -> String {
    let survived = (!job.faults.is_empty()).then(|| format!(", and survived {}", plural(job.faults.len(), "fault")));
    let (nodes, hosts) = (plural(job.nodes, "node"), plural(job.hosts, "host"));
    format!("in {} with {nodes} on {hosts}{}", text::seconds(job.wall_seconds), survived.unwrap_or_default())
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
