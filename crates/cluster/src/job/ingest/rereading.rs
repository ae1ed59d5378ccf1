//! Compares the batches of a compressed file with those that an interrupted reading has left.
//!
//! Batches are saved before the file's checksum is reached, and that covers only the text of the reading which reaches it. So a
//! reading that passes a batch which is held makes it again. If the two differ, one reading was wrong, and all batches are made anew.

use std::collections::BTreeMap;

use thresh_exchange::{Interrupted, Result};
use thresh_reads::Batch;

use super::Ingest;
use super::inventory::BatchInventory;
use crate::source::{Source, SourceId};
use crate::store::Replica;

/// The digests that the team holds of each unfinished compressed source, by ordinal. A batch that it lacks has 0.
type Digests = BTreeMap<SourceId, Vec<u64>>;

pub(super) struct Rereading<'a> {
    ingest: &'a Ingest<'a>,
    held: Digests,
}

impl<'a> Rereading<'a> {
    /// The whole team must call this, each member with the replicas that it holds.
    pub fn new(
        ingest: &'a Ingest<'a>,
        sources: &[Source],
        inventories: &[BatchInventory],
        replicas: &[Replica],
    ) -> Result<Self> {
        let begun = sources.iter().zip(inventories).filter(|(_, it)| !it.is_blank() && !it.is_complete());
        let mut held =
            Digests::from_iter(begun.filter(|(it, _)| it.is_compressed()).map(|(it, _)| (it.id, Vec::new())));
        for version in replicas.iter().map(|it| it.version) {
            if let Some(digests) = held.get_mut(&version.id.source) {
                note(digests, version.id.ordinal as usize, version.digest);
            }
        }
        if !held.is_empty() {
            held = ingest.member.team.all_reduce(held, |mut all, more| {
                for (digests, more) in all.values_mut().zip(more.into_values()) {
                    more.into_iter().enumerate().rev().for_each(|(ordinal, digest)| note(digests, ordinal, digest));
                }
                all
            })?;
        }
        Ok(Self { ingest, held })
    }

    /// Ends the epoch unless this is the batch that the team holds. The next team then learns that the source's batches are void.
    pub fn ensure_same(&self, source: &Source, ordinal: u64, batch: &Batch) -> Result<()> {
        if self.held.get(&source.id).is_none_or(|digests| digests[ordinal as usize] == batch.digest()) {
            return Ok(());
        }
        self.ingest.drop_batches_before(source.id, self.ingest.member.view.epoch + 1)?;
        Err(Interrupted::Local(format!("{source} gave other reads when it was read again, so all are read anew")))
    }
}

fn note(digests: &mut Vec<u64>, ordinal: usize, digest: u64) {
    digests.resize(digests.len().max(ordinal + 1), 0);
    digests[ordinal] = digest.max(digests[ordinal]);
}
