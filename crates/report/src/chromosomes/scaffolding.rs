//! The record of `thresh scaffold`.

use std::path::Path;

use serde::{Deserialize, Serialize};
use thresh_rules::warning::{self, Code, Warning};

use super::Chromosomes;
use crate::frame::{document, folded, time_and_place, verdict_box};
use crate::{EVALUATION_FILES, Job, job_cards, text};

/// The content of its `run.json`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Scaffolding {
    /// The file of the contigs.
    pub assembly: String,
    /// What has ordered them, and what has come of it.
    pub chromosomes: Chromosomes,
    /// What the user should know about the input or the result. A healthy run has none.
    pub warnings: Vec<String>,
    /// The code of each of those.
    pub warning_codes: Vec<Code>,
    /// How the job ran.
    #[serde(flatten)]
    pub job: Job,
}

impl Scaffolding {
    /// Takes the figures of a job that has ordered the contigs in the file with this name.
    pub fn new(job: Job, assembly: &str, chromosomes: Chromosomes, warnings: impl Iterator<Item = Warning>) -> Self {
        let (warnings, warning_codes) = warning::listed(warnings);
        Self { assembly: assembly.to_owned(), chromosomes, warnings, warning_codes, job }
    }

    /// The closing lines of the log. The warnings are not among them.
    pub fn summary(&self) -> Vec<String> {
        self.chromosomes.describe().into_iter().chain([self.job.describe_resources()]).collect()
    }

    /// The name and text of each report on the result in `out_dir`.
    pub fn render(&self, out_dir: &Path) -> Vec<(&'static str, String)> {
        let texts =
            [serde_json::to_string_pretty(self).expect("it is plain data"), self.page(&text::sample_name(out_dir))];
        EVALUATION_FILES.into_iter().zip(texts.map(|text| text + "\n")).collect()
    }

    fn page(&self, name: &str) -> String {
        let Self { assembly, chromosomes, warnings, job, .. } = self;
        let summary = format!("thresh {} ordered the contigs of {assembly}, {}.", job.version, time_and_place(job));
        let figures = [
            ("Contigs", text::bases(chromosomes.contig_bases as f64)),
            ("Long scaffolds", text::count(chromosomes.longest.len() as f64)),
            ("Bases in those", text::percent(chromosomes.placed_share())),
            ("Joins", text::count(chromosomes.totals.joins as f64)),
            ("Cuts", text::count(chromosomes.totals.cuts as f64)),
        ];
        let verdict = verdict_box(warnings, "", chromosomes.describe().into_iter());
        let sections = chromosomes.section() + &folded(job, job_cards::sources(job));
        document(name, &summary, &figures.map(|(name, value)| (name, Some(value))), &verdict, &sections)
    }
}
