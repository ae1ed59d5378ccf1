//! What a client needs to look up counts: who owns which k-mers, and how to ask for them.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thresh_dna::Kmer;
use thresh_table::{Place, Plan};

/// Who owns which k-mers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub epoch: u64,
    pub plan: Arc<Plan>,
    /// Of the plan and the reads.
    pub digest: u64,
    /// A digest of the reads. With k, it decides every count.
    pub reads: u64,
    /// The node number of each shard's owner.
    pub owners: Vec<u32>,
    /// Whether a later team is making progress towards the next directory.
    pub is_being_replaced: bool,
}

/// Appends a key of a lookup.
pub(crate) fn write_key<const W: usize>(keys: &mut Vec<u8>, place: Place, kmer: Kmer<W>) {
    keys.extend_from_slice(bytemuck::bytes_of(&place));
    keys.extend_from_slice(bytemuck::bytes_of(&kmer));
}

/// Undoes [`write_key`], for all keys of a lookup.
pub(crate) fn read_keys<const W: usize>(keys: &[u8]) -> Vec<(Place, Kmer<W>)> {
    let read_key = |key: &[u8]| {
        let (place, kmer) = key.split_at(size_of::<Place>());
        (bytemuck::pod_read_unaligned(place), bytemuck::pod_read_unaligned(kmer))
    };
    keys.chunks_exact(size_of::<Place>() + size_of::<Kmer<W>>()).map(read_key).collect()
}
