//! Writes the record of a finished run: `run.json` for programs, `report.html` for people, and a table for MultiQC.
//!
//! The report is written while the user waits and must open offline. It is therefore made by plain text formatting,
//! with inline SVG and without scripts or fonts.

#![cfg_attr(not(test), deny(clippy::disallowed_methods))]

mod assembly_cards;
mod assembly_details;
mod assembly_plots;
mod assess;
mod chart;
mod chromosomes;
mod estimate;
mod evaluation;
mod frame;
mod hifi;
mod html;
mod job;
mod job_cards;
mod libraries;
mod long_reads;
mod measurements;
mod multiqc;
mod page;
mod plots;
mod run;
mod sample_warnings;
mod sampled_kmers;
mod summary;
mod text;
mod timing;
mod trimming;

use std::path::Path;

pub use chromosomes::{Chromosomes, HiCLibrary, Relative, Scaffolding};
pub use estimate::Estimate;
pub use evaluation::{Discrepancies, EvaluatedAssembly, Evaluation, Figures, render_evaluation};
pub use frame::EVALUATION_FILES;
pub use hifi::HifiUse;
pub use job::{ConnectionEvent, Fault, Job, NodeLoad, PhaseTime};
pub use libraries::{Library, LibraryInserts, MatePairs, UsedFor};
pub use long_reads::LongReadUse;
pub use measurements::{ContigDepths, Measurements, RareKmers};
pub use run::{Pairing, Round, Run};
pub use sampled_kmers::{COMPLETENESS_K, SampledKmer};
pub use text::{bases, exact};
pub use timing::{
    Cause, CoreUse, Holdup, Holdups, Limit, NodeSteps, StepName, StepTime, StepUse, Stretch, Times, Timing, Trace,
};
pub use trimming::Trimming;

/// The names of the reports: for programs, for people, and for MultiQC.
pub const FILES: [&str; 3] = ["run.json", "report.html", "thresh_mqc.json"];

/// The name and text of each report on the assembly in `out_dir`.
pub fn render(
    out_dir: &Path,
    job_name: Option<&str>,
    run: &Run,
    measurements: &Measurements,
) -> Vec<(&'static str, String)> {
    let name = text::sample_name(out_dir);
    let texts = [
        serde_json::to_string_pretty(run).expect("a run is plain data"),
        page::page(&name, run, measurements),
        format!("{:#}", multiqc::table(out_dir, job_name, run)),
    ];
    FILES.into_iter().zip(texts.map(|text| text + "\n")).collect()
}
