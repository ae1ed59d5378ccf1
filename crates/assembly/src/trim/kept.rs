//! Keeps the trimmed batches in memory from one pass to the next, where there is plenty of it.
//!
//! Each further pass would otherwise copy them out of the page cache and verify them again. They are the first thing that the pool drops.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_pool::{Cache, Pool};
use thresh_reads::Batch;

use crate::context::Context;

/// They are kept if they take at most one part in so many of the pool, which the rest of the job then does not miss.
const POOL_DIVISOR: u64 = 16;
/// Fewer bytes than these are read again in no time, and each reading also looks for damage to the disk.
const LEAST_BYTES: u64 = 32 << 20;

/// The batches by their numbers, if any are to be kept.
pub(super) struct KeptBatches(Option<Mutex<BTreeMap<usize, Cache<Batch>>>>);

impl KeptBatches {
    /// Separate hosts keep none. They are mostly fresh virtual machines, where a new page costs as much as all readings of it.
    pub fn new(Context { team, reads, node, .. }: &Context) -> Self {
        let bytes = reads.summary.bases / 4 / reads.batches.max(1) as u64 * reads.share.len() as u64;
        let is_worthwhile = !node.spans_hosts && (LEAST_BYTES..=team.pool().limit() / POOL_DIVISOR).contains(&bytes);
        Self(is_worthwhile.then(Mutex::default))
    }

    pub fn get_or_read(
        &self,
        number: usize,
        pool: &Arc<Pool>,
        read: impl FnOnce() -> io::Result<Batch>,
    ) -> io::Result<Batch> {
        let Some(batches) = &self.0 else { return read() };
        if let Some(batch) = batches.lock().get(&number).and_then(Cache::get) {
            return Ok(batch.clone());
        }
        let (batch, cache) = (read()?, Cache::default());
        if !pool.is_short() {
            cache.offer(batch.heap_bytes(), batch.clone(), pool);
            batches.lock().insert(number, cache);
        }
        Ok(batch)
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn a_batch_is_read_once_until_the_pool_needs_its_memory() {
        let (kept, pool) = (KeptBatches(Some(Mutex::default())), Pool::new(1 << 20, std::env::temp_dir()));
        let (batches, readings) = (["ACGT", "GATTACA"].map(|read| Batch::from_reads([read], false)), Cell::new(0));
        let pass = || {
            for (number, batch) in batches.iter().enumerate() {
                let read = || Ok(batch.clone()).inspect(|_| readings.set(readings.get() + 1));
                assert_eq!(kept.get_or_read(number, &pool, read).unwrap(), *batch);
            }
            readings.take()
        };
        assert_eq!([pass(), pass()], [2, 0]);
        let all = pool.reserve(1 << 20).unwrap();
        assert_eq!((pool.reserved_bytes(), pass(), pass()), (all.bytes(), 2, 2));
    }
}
