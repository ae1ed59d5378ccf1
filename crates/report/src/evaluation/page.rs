//! Builds the `report.html` of an evaluation.

use thresh_rules::evaluation::Comparison;

use super::Evaluation;
use crate::page::{document, time_and_place, verdict_box};
use crate::{job_cards, text};

/// Returns the whole HTML document.
pub fn page(name: &str, evaluation: &Evaluation, comparison: &Comparison) -> String {
    let Evaluation { job, figures, warnings, .. } = evaluation;
    let summary = format!(
        "thresh {} compared the assembly with {} of reads at k = {}, {}.",
        job.version,
        text::bases(job.bases as f64),
        comparison.k,
        time_and_place(job),
    );
    let key_figures =
        [("QV", figures.qv.map(text::rounded)), ("K-mers found", figures.kmer_completeness.map(text::percent))];
    let sections = [
        ("Time", job_cards::time(job)),
        ("Load per node", job_cards::loads(job)),
        ("Details", job_cards::sources(job)),
    ];
    document(name, &summary, &key_figures, &verdict_box(warnings, "", evaluation.summary().into_iter()), &sections)
}
