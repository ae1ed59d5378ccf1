//! Turns the FASTA files of `evaluate`, `scaffold` and `--relative` into a part of their task.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use thresh_cluster::EvaluationSpec;

use super::Cluster;

/// What is known of a letter of an assembly takes several bytes, so its batches are smaller than those of the reads.
const BATCH_BYTES_PER_LETTER: u64 = 8;

/// What the nodes of a job that reads these FASTA files must agree on.
pub fn spec<'a>(cluster: &Cluster, paths: impl IntoIterator<Item = &'a PathBuf>) -> Result<EvaluationSpec> {
    let assemblies = paths.into_iter().map(crate::args::lanes::absolute_or_url).collect::<Result<Vec<_>, _>>()?;
    for path in &assemblies {
        ensure!(path.to_str().is_some(), "{} is not valid UTF-8; rename it", path.display());
    }
    let batch_letters = (cluster.batch_size / BATCH_BYTES_PER_LETTER) as usize;
    Ok(EvaluationSpec { assemblies, batch_letters })
}
