//! The `run.json` of a table or a matrix, and the closing lines of its log.

use serde::Serialize;
use thresh_report::{Job, exact};
use thresh_rules::warning::{Code, listed};

use crate::count::Counted;
use crate::description::{Contents, Description};
use crate::panel::IN_DOUBT;

/// A sample is odd if its k-mers differ by more than this factor from those of the median sample.
const ODD_FACTOR: u64 = 2;
const MOST_NAMED_SAMPLES: usize = 10;

/// The content of `run.json`.
#[derive(Serialize)]
pub struct Record {
    #[serde(flatten)]
    description: Description,
    thresholds_checksum: u32,
    #[serde(flatten)]
    reads: Option<KmersOfReads>,
    /// What the user should know. A healthy run has none.
    pub warnings: Vec<String>,
    warning_codes: Vec<Code>,
    #[serde(flatten)]
    job: Job,
}

#[derive(Serialize)]
struct KmersOfReads {
    kmers_total: u64,
    kmers_distinct: u64,
    /// Those whose count is beyond `--max-count`.
    kmers_capped: u64,
}

impl Record {
    /// That of `thresh count`.
    pub fn of_table(Counted { description, spectrum, is_thin, has_copies, .. }: &Counted, job: Job) -> Self {
        let Contents::Table { max_count, is_in_doubt, .. } = description.contents else {
            unreachable!("it was counted")
        };
        let reads = KmersOfReads {
            kmers_total: spectrum.occurrences(),
            kmers_distinct: spectrum.at_least(1),
            kmers_capped: spectrum.at_least(u64::from(max_count) + 1),
        };
        let sentence = "much of the sequence has no peak in the spectrum, so the coverage is low and a matrix will lack much \
                        of the genome; add reads, or for an assembly give --min-count 1 to count and to matrix. If the \
                        thin sequence is a contaminant's, a higher --min-count leaves it out";
        let of_copies = "many reads seem to have been given more than once, so their counts are too high; leave out copies \
                         of files, such as raw ones beside trimmed ones";
        let found = [
            is_thin.then(|| Code::LowCoverage.saying(sentence)),
            is_in_doubt.then(|| Code::UnsuitableMinCount.saying(format!("the table {IN_DOUBT}"))),
            has_copies.then(|| Code::RepeatedReads.saying(of_copies)),
        ];
        let (warnings, warning_codes) = listed(found.into_iter().flatten());
        let thresholds_checksum = description.thresholds_checksum();
        Self { description: description.clone(), thresholds_checksum, reads: Some(reads), warnings, warning_codes, job }
    }

    /// That of `thresh matrix`.
    pub fn of_matrix(description: &Description, job: Job) -> Self {
        let mut kmers = Vec::from_iter(description.samples().iter().map(|sample| sample.kmers));
        kmers.sort_unstable();
        let median = kmers[kmers.len() / 2];
        let odd = description.samples().iter().filter(|it| it.kmers.max(median) > ODD_FACTOR * it.kmers.min(median));
        let named = Vec::from_iter(odd.clone().take(MOST_NAMED_SAMPLES).map(|it| format!("`{}`", it.name)));
        let mut warnings = Vec::new();
        if !named.is_empty() {
            let (names, more) = (named.join(", "), odd.count() - named.len());
            let more = if more > 0 { format!(" and {more} more") } else { String::new() };
            warnings.push(Code::OddSamples.saying(format!(
                "the k-mers of {names}{more} are under half or over twice those of the median sample; check their \
                 coverage and purity"
            )));
        }
        if description.kmers == 0 {
            warnings.push(Code::EmptyMatrix.saying("the matrix has no rows; lower --min-samples or --min-count"));
        }
        let (warnings, warning_codes) = listed(warnings);
        let thresholds_checksum = description.thresholds_checksum();
        Self { description: description.clone(), thresholds_checksum, reads: None, warnings, warning_codes, job }
    }

    /// The text of the file.
    pub fn json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a record is plain data") + "\n"
    }

    /// What the log says at the end.
    pub fn summary(&self) -> Vec<String> {
        let (k, kmers) = (self.description.k, exact(self.description.kmers));
        match &self.description.contents {
            Contents::Table { min_count, max_count, .. } => {
                let capped = exact(self.reads.as_ref().map_or(0, |reads| reads.kmers_capped));
                vec![
                    format!("the table has {kmers} k-mers of {k} bases with a count of {min_count} or more"),
                    format!("counts that are capped at --max-count {max_count}: {capped}"),
                ]
            }
            Contents::Matrix { samples, .. } => {
                let thresholds = || samples.iter().map(|sample| sample.min_count);
                let [least, most] = [thresholds().min(), thresholds().max()].map(Option::unwrap_or_default);
                let thresholds = if least == most { least.to_string() } else { format!("{least} to {most}") };
                vec![
                    format!("the matrix has {kmers} k-mers of {k} bases; samples: {}", samples.len()),
                    format!("the least count of a k-mer that is present in a sample: {thresholds}"),
                ]
            }
        }
    }
}
