//! Says whether some nodes have all reads between them. The founder of a group and its leader both ask this.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

use super::job_state::JobManifest;
use crate::source::{BatchId, SourceId};

/// What one node holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Holdings {
    ordinals: BTreeMap<SourceId, FixedBitSet>,
    /// How many batches each of those sources has, once a team with this node has had all reads.
    sizes: BTreeMap<SourceId, u64>,
}

impl Holdings {
    pub fn new(batches: impl Iterator<Item = BatchId>, mut sizes: BTreeMap<SourceId, u64>) -> Self {
        let mut ordinals = BTreeMap::<_, FixedBitSet>::new();
        batches.for_each(|id| ordinals.entry(id.source).or_default().grow_and_insert(id.ordinal as usize));
        sizes.retain(|source, _| ordinals.contains_key(source));
        Self { ordinals, sizes }
    }
}

/// Whether these nodes hold every batch of the job, or name its file. Unless they name their `own_inputs`, each names all.
pub(crate) fn have_all_reads(manifest: &JobManifest, own_inputs: bool, nodes: &[(usize, &Holdings)]) -> bool {
    manifest.sources.iter().all(|source| {
        let names_it = |&(node, _): &(usize, _)| !own_inputs || manifest.arguments.names(node, source);
        let mut held = FixedBitSet::new();
        nodes.iter().filter_map(|(_, it)| it.ordinals.get(&source.id)).for_each(|it| held.union_with(it));
        let size = source
            .closed
            .map(|it| it.batches)
            .or_else(|| nodes.iter().find_map(|(_, it)| it.sizes.get(&source.id).copied()));
        !source.is_stream() && nodes.iter().any(names_it)
            || size.is_some_and(|size| (0..size as usize).all(|it| held.contains(it)))
    })
}
