//! Publishes the table of a sample, or the matrix of a panel.

use thresh_exchange::Result;
use thresh_files::out::{KMER_INDEX, KMER_RECORDS, KMER_SUMS, MATRIX, RUN, SAMPLE_NAMES, SPECTRUM};
use thresh_graph::Text;
use thresh_panel::{Counted, Merged, Record};
use thresh_report::Job;
use thresh_rules::format::spectrum_tsv;

use super::{Folders, Publisher, SmallFiles};
use crate::job::ingest::Reads;

impl Publisher<'_> {
    pub fn publish_table(&self, reads: &Reads, table: &Counted) -> Result<()> {
        let texts =
            [(KMER_INDEX, table.index.text()), (KMER_RECORDS, table.records.text()), (KMER_SUMS, table.sums.text())];
        let spectrum = (SPECTRUM, spectrum_tsv(&table.spectrum));
        self.publish_kmers(table.description.k, reads, &texts, spectrum, |job| Record::of_table(table, job))
    }

    pub fn publish_matrix(&self, reads: &Reads, Merged { description: matrix, rows, sums }: &Merged) -> Result<()> {
        let (texts, names) = ([(MATRIX, rows.text()), (KMER_SUMS, sums.text())], (SAMPLE_NAMES, matrix.names()));
        self.publish_kmers(matrix.k, reads, &texts, names, |job| Record::of_matrix(matrix, job))
    }

    fn publish_kmers(
        &self,
        k: usize,
        reads: &Reads,
        texts: &[(&'static str, Text)],
        small_file: (&'static str, String),
        record: impl FnOnce(Job) -> Record,
    ) -> Result<()> {
        let drafts = self.begin(k, reads);
        let (folders, texts) = Folders::survey(&self.out, &drafts, || Ok(texts))?;
        let (manifest, ()) = self.write((&drafts, &folders), texts, || Ok(()))?;
        let job = self.recorder.describe_job(reads)?;
        let (steps, record) = (self.recorder.steps_file(&job), record(job));
        let small = SmallFiles {
            tables: vec![small_file],
            reports: Vec::from_iter((self.out.member.rank() == 0).then(|| (RUN, record.json()))),
            steps,
            summary: record.summary(),
            warnings: record.warnings,
            provenance: &reads.provenance,
        };
        self.put_in_place((&drafts, &folders), &manifest, &small, reads)
    }
}
