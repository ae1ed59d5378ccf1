//! The table as clients see it.
//!
//! A shard is shelved only after the barrier that ends counting, and its counts follow from the reads alone. So any
//! node that has it on its shelf can answer for it, even one that has since been left out of the team.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use thresh_dna::{Kmer, with_width};
use thresh_table::{Place, Plan, Shard};

/// Who owns which k-mers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub epoch: u64,
    pub plan: Arc<Plan>,
    /// Of the plan and the reads.
    pub digest: u64,
    /// The node number of each shard's owner.
    pub owners: Vec<u32>,
}

pub(crate) struct Shelf {
    pub directory: Directory,
    pub shards: BTreeMap<u32, Arc<Shard>>,
}

/// Appends a key of a lookup.
pub(crate) fn write_key<const W: usize>(keys: &mut Vec<u8>, place: Place, kmer: Kmer<W>) {
    keys.extend_from_slice(bytemuck::bytes_of(&place));
    keys.extend_from_slice(bytemuck::bytes_of(&kmer));
}

impl Shelf {
    /// Keys of one shard are best given together. It blocks.
    pub fn look_up(&self, plan: u64, keys: &[u8]) -> Result<Vec<u64>, String> {
        if plan != self.directory.digest {
            return Err("the plan has changed".to_owned());
        }
        with_width!(self.directory.plan.k(), W => self.counts::<W>(keys))
    }

    fn counts<const W: usize>(&self, keys: &[u8]) -> Result<Vec<u64>, String> {
        let read_key = |key: &[u8]| {
            let (place, kmer) = key.split_at(size_of::<Place>());
            (bytemuck::pod_read_unaligned::<Place>(place), bytemuck::pod_read_unaligned::<Kmer<W>>(kmer))
        };
        let keys: Vec<_> = keys.chunks_exact(size_of::<Place>() + size_of::<Kmer<W>>()).map(read_key).collect();
        let mut counts = Vec::with_capacity(keys.len());
        for keys in keys.chunk_by(|a, b| a.0.shard == b.0.shard) {
            let shard = self.shards.get(&keys[0].0.shard).ok_or("another node owns these k-mers")?;
            shard.lookup(keys, &mut counts).map_err(|error| error.to_string())?;
        }
        Ok(counts)
    }
}
