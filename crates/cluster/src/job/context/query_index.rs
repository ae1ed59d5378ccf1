//! The table as clients see it.
//!
//! A shard is indexed only after the barrier that ends counting, and its counts follow from the reads alone. So any
//! node that has it on its query index can answer for it, even one that has since been left out of the team.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use thresh_dna::with_width;
use thresh_table::Shard;

use crate::protocol::directory::{Directory, read_keys};

pub(crate) struct QueryIndex {
    pub directory: Directory,
    pub shards: BTreeMap<u32, Arc<Shard>>,
    /// Set when what a shard has spilled cannot be read back. The next epoch then counts these shards again.
    pub is_damaged: AtomicBool,
}

impl QueryIndex {
    /// Keys of one partition are best given together. It blocks, and counts each partition that it has done.
    pub fn look_up(&self, plan: u64, keys: &[u8], partitions_done: &AtomicU64) -> Result<Vec<u64>, String> {
        if plan != self.directory.digest {
            return Err("the plan has changed".to_owned());
        }
        with_width!(self.directory.plan.k(), W => self.counts::<W>(keys, partitions_done))
    }

    fn counts<const W: usize>(&self, keys: &[u8], partitions_done: &AtomicU64) -> Result<Vec<u64>, String> {
        let keys = read_keys::<W>(keys);
        let mut counts = Vec::with_capacity(keys.len());
        for keys in keys.chunk_by(|a, b| a.0 == b.0) {
            let shard = self.shards.get(&keys[0].0.shard).ok_or("another node owns these k-mers")?;
            let found = shard.lookup(keys, &mut counts).inspect_err(|_| self.is_damaged.store(true, Relaxed));
            found.map_err(|error| error.to_string())?;
            partitions_done.fetch_add(1, Relaxed);
        }
        Ok(counts)
    }
}
