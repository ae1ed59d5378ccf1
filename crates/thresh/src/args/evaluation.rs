//! Turns the FASTA files of `evaluate`, `scaffold` and `--relative` into a part of their task.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use thresh_cluster::EvaluationSpec;

use super::Cluster;
use crate::host::slurm_step::Step;

/// What is known of a letter of an assembly takes several bytes, so its batches are smaller than those of the reads.
const BATCH_BYTES_PER_LETTER: u64 = 8;

/// What the nodes of a job that reads these FASTA files must agree on.
pub fn spec<'a>(cluster: &Cluster, paths: impl IntoIterator<Item = &'a PathBuf>) -> Result<EvaluationSpec> {
    let assemblies = paths.into_iter().map(crate::args::lanes::absolute_or_url).collect::<Result<Vec<_>, _>>()?;
    for path in &assemblies {
        ensure!(path.to_str().is_some(), "{} is not valid UTF-8; rename it", path.display());
    }
    // The commands of `--peers` have nothing in common that is new, so they never replace an evaluation.
    let command = match Step::current() {
        _ if cluster.peers.is_some() => 0,
        Some(step) if cluster.nodes.is_none() => {
            xxhash_rust::xxh3::xxh3_64(format!("{}.{}.{}", step.job, step.number, step.restarts).as_bytes())
        }
        _ => thresh_files::unique_number(),
    };
    let batch_letters = (cluster.batch_size / BATCH_BYTES_PER_LETTER) as usize;
    Ok(EvaluationSpec { assemblies, batch_letters, command })
}
