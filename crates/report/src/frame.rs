//! What the reports of all commands have around their cards.

use crate::html::element;
use crate::text::plural;
use crate::{Job, job_cards, text};

/// The names of an evaluation's reports: for programs, and for people.
pub const EVALUATION_FILES: [&str; 2] = ["run.json", "report.html"];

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
