//! Saves what is left of the files that only a leaving node's host has, where no team has read them.

use std::error::Error;
use std::sync::Arc;

use thresh_reads::Batch;

use crate::job::context::NodeContext;
use crate::protocol::job_state::JobManifest;
use crate::protocol::messages::Report;
use crate::source::{BatchId, BatchVersion, Source, SourceKind, hash_of};

/// The files that a leaving node has yet to read.
pub(super) fn unread(node: &NodeContext, report: &Report, manifest: &JobManifest) -> Vec<Source> {
    let (own, host) = (node.config.node, hash_of(&node.config.location.host));
    let is_elsewhere =
        |other| other != own && manifest.arguments.processes.get(&other).is_none_or(|it| it.host != host);
    let is_here = |source: &Source| {
        let held = node.store.replicas(source.id);
        held.last().is_some_and(|last| last.is_last && last.version.id.ordinal + 1 == held.len() as u64)
    };
    report.files_owed(own, manifest, is_elsewhere).filter(|it| !is_here(it)).cloned().collect()
}

/// Makes spares of all batches of a file. It blocks.
pub(super) fn read(
    node: &Arc<NodeContext>,
    manifest: &JobManifest,
    source: &Source,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let named = node.config.inputs.iter().find(|it| it.id(manifest.job) == Some(source.id));
    let Some(SourceKind::File(facts)) = named.map(|it| &it.kind) else { return Err("it is gone".into()) };
    // Only a team can compare a file with the batches that are saved of it.
    if !matches!(&source.declared.kind, SourceKind::File(first) if first.stamp == facts.stamp) {
        return Err("it may differ from the file that the job began with".into());
    }
    let (files, origin) = (source.declared.files(), facts.stamp.as_origin(named.is_some_and(|it| it.has_alignments())));
    let keep = |ordinal, batch: Batch| -> Result<(), Box<dyn Error + Send + Sync>> {
        if !facts.are_current(&files, node.stamper) {
            return Err("it has been modified or moved".into());
        }
        let (id, epoch) = (BatchId { source: source.id, ordinal }, manifest.view.epoch);
        node.store.put_spare(BatchVersion { id, digest: batch.digest(), epoch, origin }, &batch)?;
        node.store.note_activity();
        Ok(())
    };
    files.for_each_batch(source.declared.batch_size, 1, || true, keep).map(drop)
}
