//! The record of an evaluation, in which one or two assemblies were compared with the reads.

mod discrepancies;
mod figures;
mod meaning;
mod page;

use std::path::Path;

use thresh_rules::evaluation::Comparison;

pub use self::discrepancies::Discrepancies;
pub use self::figures::{EvaluatedAssembly, Evaluation, Figures};
use crate::frame::EVALUATION_FILES;
use crate::text::sample_name;

/// The name and text of each report on the evaluation in `out_dir`.
pub fn render_evaluation(
    out_dir: &Path,
    evaluation: &Evaluation,
    comparison: &Comparison,
) -> Vec<(&'static str, String)> {
    let texts = [
        serde_json::to_string_pretty(evaluation).expect("an evaluation is plain data"),
        page::page(&sample_name(out_dir), evaluation, comparison),
    ];
    EVALUATION_FILES.into_iter().zip(texts.map(|text| text + "\n")).collect()
}
