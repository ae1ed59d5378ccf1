//! Saves what is left of the files that only a leaving node's host has, where no team has read them.

use std::collections::BTreeMap;
use std::error::Error;
use std::sync::Arc;

use thresh_reads::Batch;

use crate::config::Config;
use crate::job::node_context::NodeContext;
use crate::protocol::job_state::JobManifest;
use crate::protocol::messages::Report;
use crate::source::{BatchId, BatchVersion, FileFacts, Source, SourceId, SourceKind, hash_of};

/// The files that a leaving node has yet to read.
pub(super) fn unread(node: &NodeContext, report: &Report, manifest: &JobManifest) -> Vec<Source> {
    let is_here = |source: &Source| {
        let held = node.store.replicas(source.id);
        held.last().is_some_and(|last| last.is_last && last.version.id.ordinal + 1 == held.len() as u64)
    };
    report.files_owed(node.config.node, manifest, |_| false).filter(|it| !is_here(it)).cloned().collect()
}

/// Whether a node of another host has named the file.
pub(super) fn is_named_elsewhere(config: &Config, manifest: &JobManifest, file: &Source) -> bool {
    let (arguments, host) = (&manifest.arguments, hash_of(&config.location.host));
    let is_elsewhere = |node| node != config.node && arguments.processes.get(&node).is_none_or(|it| it.host != host);
    arguments.namers[&file.id].iter().cloned().flatten().any(is_elsewhere)
}

/// The files that this node could [`read`].
pub(super) fn originals(config: &Config, manifest: &JobManifest) -> Vec<SourceId> {
    let named = named(config, manifest);
    let is_here = |file: &&Source| named.get(&file.id).is_some_and(|facts| is_original(file, facts));
    manifest.sources.iter().filter(is_here).map(|file| file.id).collect()
}

/// What this node has found of each file that its command names.
fn named<'a>(config: &'a Config, manifest: &JobManifest) -> BTreeMap<SourceId, &'a FileFacts> {
    let found = config.inputs.iter().filter_map(|input| match &input.kind {
        SourceKind::File(facts) => Some((input.id(manifest.job)?, facts)),
        _ => None,
    });
    found.collect()
}

/// Whether this is the very file that the job began with. Only a team can compare any other with the batches that are saved.
fn is_original(file: &Source, facts: &FileFacts) -> bool {
    file.facts().is_some_and(|first| first.stamp == facts.stamp)
}

/// Makes extra replicas of all batches of a file. It blocks.
pub(super) fn read(
    node: &Arc<NodeContext>,
    manifest: &JobManifest,
    source: &Source,
) -> Result<(), Box<dyn Error + Send + Sync>> {
    let facts = *named(&node.config, manifest).get(&source.id).ok_or("it is gone")?;
    if !is_original(source, facts) {
        return Err("it may differ from the file that the job began with".into());
    }
    let has_alignments =
        node.config.inputs.iter().any(|it| it.id(manifest.job) == Some(source.id) && it.has_alignments());
    let (files, origin) = (source.declared.files(), facts.stamp.as_origin(has_alignments));
    let keep = |ordinal, batch: Batch| -> Result<(), Box<dyn Error + Send + Sync>> {
        if !facts.are_current(&files, node.stamper) {
            return Err("it has been modified or moved".into());
        }
        let (id, epoch) = (BatchId { source: source.id, ordinal }, manifest.view.epoch);
        node.store.put_extra(BatchVersion { id, digest: batch.digest(), epoch, origin }, &batch)?;
        node.store.note_activity();
        Ok(())
    };
    files.for_each_batch(source.declared.batch_size, 1, || true, keep).map(drop)
}
