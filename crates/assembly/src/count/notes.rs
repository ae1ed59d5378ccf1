//! Keeps the notes by which a batch is [sifted](thresh_table::Sieve) when it has to be cut again after a loss.
//!
//! They take about four bytes for each read, and are the first thing that the pool drops. A batch without them is cut whole.

use std::collections::BTreeMap;
use std::sync::Arc;

use thresh_pool::{Cache, Loaded, Pool};

use super::placement::ShardSource;
use crate::context::Context;

/// Notes spare little if a read touches most classes, as it does in a smaller team than this.
const LEAST_NODES: usize = 4;
/// Or as it does at a small k, when a note is for fewer bases than this.
const LEAST_BASES_PER_NOTE: usize = 20;

/// The notes on the batches that one node has cut under one plan.
pub(super) struct Notes {
    /// The owners of the shards when the first notes were made. They decide the classes, whoever owns the shards later.
    pub owners: Vec<usize>,
    /// Only the batches of the node's own share have a place, since it will not be asked for others again.
    of_batch: BTreeMap<usize, Cache<Vec<u8>>>,
}

impl Notes {
    pub fn new(context: &Context, placement: &[(usize, ShardSource)]) -> Self {
        let batches = context.reads.share.iter().filter(|_| context.team.size() >= LEAST_NODES);
        let of_batch = batches.map(|&batch| (batch, Cache::default())).collect();
        Self { owners: placement.iter().map(|&(owner, _)| owner).collect(), of_batch }
    }

    pub fn get(&self, batch: usize) -> Option<Loaded<'_, Vec<u8>>> {
        self.of_batch.get(&batch)?.get()
    }

    /// Takes the notes on a batch of so many bases.
    pub fn offer(&self, batch: usize, notes: &[u8], bases: usize, pool: &Arc<Pool>) {
        if let Some(place) = self.of_batch.get(&batch).filter(|_| notes.len() * LEAST_BASES_PER_NOTE <= bases) {
            place.offer(notes.len(), notes.to_vec(), pool);
        }
    }
}
