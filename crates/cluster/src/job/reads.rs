//! Gives the assembly's stages the saved batches: those of this node's share, and the replicas that let it [take over](super::sharing) others.

use std::collections::BTreeMap;
use std::io;

use thresh_assembly::BatchStore;
use thresh_reads::Batch;

use super::ingest::Reads;
use crate::source::BatchId;
use crate::store::Store;

/// The batches that this node can read in one epoch.
pub(super) struct SavedReads<'a> {
    store: &'a Store,
    reads: &'a Reads,
    /// By the number of the batch in the whole job.
    ids: BTreeMap<usize, BatchId>,
}

impl<'a> SavedReads<'a> {
    pub fn new(reads: &'a Reads, store: &'a Store) -> Self {
        let held = reads.to_scan.iter().chain(reads.to_assist.iter().map(|(batch, _)| batch));
        Self { store, reads, ids: held.map(|batch| (batch.number, batch.id)).collect() }
    }

    /// The reads as the stages see them.
    pub fn for_stages(&self) -> thresh_assembly::Reads<'_> {
        let Reads { manifest, ref summary, batches, ref lanes, ref to_scan, .. } = *self.reads;
        let share = to_scan.iter().map(|batch| batch.number).collect();
        thresh_assembly::Reads {
            digest: manifest,
            summary,
            batches,
            lanes,
            lengths: &[],
            share,
            regrouped: None,
            store: self,
        }
    }
}

impl BatchStore for SavedReads<'_> {
    fn get(&self, number: usize) -> io::Result<Batch> {
        self.store.get(self.ids[&number]).map(|batch| if self.reads.is_unpaired { batch.unpaired() } else { batch })
    }

    fn digest(&self, number: usize) -> Option<u64> {
        self.store.digest(self.ids[&number]).filter(|_| !self.reads.is_unpaired)
    }
}
