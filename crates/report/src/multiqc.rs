//! The run's key figures as MultiQC "custom content", so that many runs can be compared in one table.

use std::path::Path;

use serde_json::{Value, json};

use thresh_dna::mix;

use crate::Run;
use crate::text::escape;

/// MultiQC keeps one row for each name, and drops all of a name before its last slash. Many samples have an output folder of the
/// same name, so the row of a job without a name is named after that folder, its parent and a hash of the whole path.
fn row_name(folder: &Path) -> String {
    let names = [folder.parent(), Some(folder)].into_iter().filter_map(|it| Some(it?.file_name()?.to_string_lossy()));
    let hash = folder.as_os_str().as_encoded_bytes().iter().fold(0, |hash, &byte| mix(hash ^ u64::from(byte)));
    format!("{} ({:06x})", Vec::from_iter(names).join(" | "), hash >> 40)
}

/// The content of `thresh_mqc.json` for the assembly in `out_dir`. MultiQC takes its names and cells for HTML.
pub fn table(out_dir: &Path, job_name: Option<&str>, run: &Run) -> Value {
    let (folder, estimate) = (out_dir.canonicalize().unwrap_or_else(|_| out_dir.to_owned()), run.estimate);
    let columns = [
        ("n50", "N50", run.nx.get(50).map(|&n50| json!(n50)), "{:,.0f}"),
        ("contigs", "Contigs", Some(json!(run.contigs)), "{:,.0f}"),
        ("contig_bases", "Assembled bases", Some(json!(run.contig_bases)), "{:,.0f}"),
        ("reads", "Reads", Some(json!(run.job.reads)), "{:,.0f}"),
        ("kmers_solid", "Solid k-mers", Some(json!(run.kmers_solid)), "{:,.0f}"),
        ("genome_size", run.title_of_size(), estimate.map(|it| json!(it.genome_size)), "{:,.0f}"),
        ("completeness_percent", "Completeness (%)", run.kmer_completeness.map(|it| json!(100.0 * it)), "{:,.1f}"),
        ("coverage", "Est. coverage", estimate.map(|it| json!(it.coverage)), "{:,.1f}"),
        ("heterozygosity_percent", "Est. het. (%)", estimate.map(|it| json!(100.0 * it.heterozygosity)), "{:,.2f}"),
        ("error_percent", "Est. errors (%)", estimate.map(|it| json!(100.0 * it.error_rate)), "{:,.3f}"),
        ("warnings", "Warnings", Some(json!(run.warnings.len())), "{:,.0f}"),
        ("wall_seconds", "Seconds", Some(json!(run.job.wall_seconds)), "{:,.1f}"),
        ("faults", "Faults survived", Some(json!(run.job.faults.len())), "{:,.0f}"),
        ("folder", "Folder", Some(json!(escape(&folder.to_string_lossy()))), "{}"),
    ];
    let (mut headers, mut row) = (json!({}), json!({}));
    for (place, (key, title, value, format)) in columns.into_iter().enumerate() {
        if let Some(value) = value {
            headers[key] = json!({ "title": title, "format": format, "placement": place });
            row[key] = value;
        }
    }
    let name = escape(&job_name.map_or_else(|| row_name(&folder), |name| name.replace('/', " | ")));
    json!({
        "id": "thresh",
        "section_name": "thresh",
        "description": "assembles short reads into contigs on a cluster.",
        "plot_type": "table",
        "pconfig": { "id": "thresh_table", "title": "thresh: assemblies" },
        "headers": headers,
        "data": { name: row },
    })
}
