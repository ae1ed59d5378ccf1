//! The run's key figures as MultiQC "custom content", so that many runs can be compared in one table.

use serde_json::{Value, json};

use crate::Run;

/// The content of `thresh_mqc.json`.
pub fn table(sample: &str, run: &Run) -> Value {
    let estimate = run.estimate;
    let columns = [
        ("n50", "N50", run.nx.get(50).map(|&n50| json!(n50)), "{:,.0f}"),
        ("contigs", "Contigs", Some(json!(run.contigs)), "{:,.0f}"),
        ("contig_bases", "Assembled bases", Some(json!(run.contig_bases)), "{:,.0f}"),
        ("reads", "Reads", Some(json!(run.job.reads)), "{:,.0f}"),
        ("kmers_solid", "Solid k-mers", Some(json!(run.kmers_solid)), "{:,.0f}"),
        ("genome_size", "Est. genome size", estimate.map(|it| json!(it.genome_size)), "{:,.0f}"),
        ("completeness_percent", "Completeness (%)", run.kmer_completeness.map(|it| json!(100.0 * it)), "{:,.1f}"),
        ("coverage", "Est. coverage", estimate.map(|it| json!(it.coverage)), "{:,.1f}"),
        ("heterozygosity_percent", "Est. het. (%)", estimate.map(|it| json!(100.0 * it.heterozygosity)), "{:,.2f}"),
        ("error_percent", "Est. errors (%)", estimate.map(|it| json!(100.0 * it.error_rate)), "{:,.3f}"),
        ("warnings", "Warnings", Some(json!(run.warnings.len())), "{:,.0f}"),
        ("wall_seconds", "Seconds", Some(json!(run.job.wall_seconds)), "{:,.1f}"),
        ("faults", "Faults survived", Some(json!(run.job.faults.len())), "{:,.0f}"),
    ];
    let (mut headers, mut row) = (json!({}), json!({}));
    for (place, (key, title, value, format)) in columns.into_iter().enumerate() {
        if let Some(value) = value {
            headers[key] = json!({ "title": title, "format": format, "placement": place });
            row[key] = value;
        }
    }
    json!({
        "id": "thresh",
        "section_name": "thresh",
        "description": "assembles short reads into contigs on a cluster.",
        "plot_type": "table",
        "pconfig": { "id": "thresh_table", "title": "thresh: assemblies" },
        "headers": headers,
        "data": { sample: row },
    })
}
