//! Publishes scaffolds that Hi-C or a relative has ordered.

use thresh_chromosomes::Scaffolds;
use thresh_exchange::{Result, Team};
use thresh_files::out::{AGP, CONTACTS, DOUBTS, SCAFFOLDS, SIZES};
use thresh_graph::Text;
use thresh_report::{Chromosomes, Scaffolding};
use thresh_rules::warning::Warning;

use super::{Folders, Publisher, SmallFiles};
use crate::job::ingest::Reads;

/// What has come of ordering some contigs.
pub(in crate::job) struct Ordered {
    /// This member's range of the scaffolds, unless no evidence could be used.
    pub scaffolds: Option<Scaffolds>,
    pub report: Chromosomes,
    pub warnings: Vec<Warning>,
}

/// This member's range of each file of some scaffolds, with its name.
pub(super) fn texts<'a>(team: &Team, scaffolds: &'a Scaffolds) -> Result<Vec<(&'static str, Text<'a>)>> {
    let contacts = scaffolds.contacts(team)?.map(|text| (CONTACTS, text));
    Ok([SCAFFOLDS, AGP, DOUBTS].into_iter().zip(scaffolds.texts(team)?).chain(contacts).collect())
}

impl Publisher<'_> {
    /// Publishes the result of `thresh scaffold` for the assembly with this name.
    pub fn publish_scaffolds(&self, reads: &Reads, name: &str, scaffolds: &Scaffolds, ordered: &Ordered) -> Result<()> {
        let (drafts, config, team) = (self.begin(0, reads), self.out.config, &*self.out.member.team);
        let mut texts = texts(team, scaffolds)?;
        texts.push((SIZES, scaffolds.sizes(team)?));
        let (folders, texts) = Folders::survey(&self.out, &drafts, || Ok(texts))?;
        let (manifest, ()) = self.write((&drafts, &folders), &texts, || Ok(()))?;
        let warnings = config.input_warnings.iter().chain(&ordered.warnings).cloned();
        let job = self.recorder.describe_job(reads)?;
        let steps = self.recorder.steps_file(&job);
        let record = Scaffolding::new(job, name, ordered.report.clone(), warnings);
        let small = SmallFiles {
            tables: Vec::new(),
            reports: if team.rank() == 0 { record.render(&config.out) } else { Vec::new() },
            steps,
            summary: record.summary(),
            warnings: record.warnings,
            provenance: &reads.provenance,
        };
        self.put_in_place((&drafts, &folders), &manifest, &small, reads)
    }
}
