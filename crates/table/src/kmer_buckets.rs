//! Lists of k-mers with their states that can spill, for a partition whose table does not fit in memory.

use std::io;
use std::sync::Arc;

use thresh_dna::Kmer;
use thresh_pool::{Buckets, Pool};

use crate::hash_table::State;
use crate::record::word_at;

/// Each bucket needs a buffer, so there are no more than this.
const MOST_BUCKETS: usize = 256;
/// Rows are appended to their bucket in groups of about this size.
const STAGED_BYTES: usize = 1 << 10;

pub(crate) struct KmerBuckets<const W: usize> {
    rows: Buckets,
    staged: Vec<Vec<u8>>,
    /// The first failure to write. Rows come from visitors that cannot stop, so it is told at the end.
    written: io::Result<()>,
}

impl<const W: usize> KmerBuckets<W> {
    /// Makes as many of the wanted buckets as it can afford.
    pub fn new(wanted: usize, pool: &Arc<Pool>) -> Self {
        let count = wanted.min(MOST_BUCKETS);
        Self { rows: Buckets::new(count, pool), staged: vec![Vec::new(); count], written: Ok(()) }
    }

    pub fn buckets(&self) -> usize {
        self.rows.count()
    }

    pub fn push(&mut self, bucket: usize, kmer: Kmer<W>, state: State) {
        write_row(kmer, state, &mut self.staged[bucket]);
        if self.staged[bucket].len() + row_bytes::<W>() > STAGED_BYTES {
            self.flush(bucket);
        }
    }

    fn flush(&mut self, bucket: usize) {
        if self.written.is_ok() {
            self.written = self.rows.append(bucket, &self.staged[bucket]);
        }
        self.staged[bucket].clear();
    }

    /// Must be called between the last row and reading.
    pub fn finish(mut self) -> io::Result<Self> {
        (0..self.buckets()).for_each(|bucket| self.flush(bucket));
        self.rows.seal();
        self.written.map(|()| Self { rows: self.rows, staged: Vec::new(), written: Ok(()) })
    }

    /// The number of rows in a bucket.
    pub fn len(&self, bucket: usize) -> usize {
        self.rows.bytes(bucket) / row_bytes::<W>()
    }

    pub fn scan(&self, bucket: usize, mut visit: impl FnMut(Kmer<W>, State)) -> io::Result<()> {
        self.rows.scan(bucket, |rows| {
            rows.chunks_exact(row_bytes::<W>()).map(row).for_each(|(kmer, state)| visit(kmer, state));
        })
    }
}

/// A *row* is a k-mer followed by its state.
pub(crate) const fn row_bytes<const W: usize>() -> usize {
    8 * (W + 1)
}

pub(crate) fn write_row<const W: usize>(kmer: Kmer<W>, state: State, out: &mut Vec<u8>) {
    kmer.0.iter().chain([&state]).for_each(|word| out.extend_from_slice(&word.to_le_bytes()));
}

pub(crate) fn row<const W: usize>(bytes: &[u8]) -> (Kmer<W>, State) {
    (Kmer(std::array::from_fn(|at| word_at(bytes, 8 * at))), word_at(bytes, 8 * W))
}
