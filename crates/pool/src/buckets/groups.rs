//! Spills the records of more buckets than the pool has write buffers for, in two passes.
//!
//! Consecutive buckets form a group, which is itself a bucket of records that say where they belong. A group is emptied into its
//! buckets when one of those is read. They are read in ascending order, so only a few of them have write buffers at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};

use super::Buckets;
use crate::pool::Pool;

/// What precedes some records in a group: their bucket, its generation, and their bytes.
type Header = [u32; 3];

pub(crate) struct Groups {
    records: Buckets,
    /// The number of buckets in each.
    pub span: usize,
    locks: Vec<Mutex<()>>,
}

/// A group to which nothing is appended meanwhile.
pub(crate) struct Group<'a> {
    records: &'a Buckets,
    index: usize,
    pub buckets: Range<usize>,
    _lock: MutexGuard<'a, ()>,
}

impl Groups {
    pub fn of(buckets: usize, pool: &Arc<Pool>) -> Self {
        // Several threads may each be emptying a group.
        let span = (buckets.isqrt() / 2).max(2);
        let count = buckets.div_ceil(span);
        Self { records: Buckets::new(count, pool), span, locks: (0..count).map(|_| Mutex::default()).collect() }
    }

    pub fn lock(&self, bucket: usize) -> Group<'_> {
        let index = bucket / self.span;
        let buckets = index * self.span..(index + 1) * self.span;
        Group { records: &self.records, index, buckets, _lock: self.locks[index].lock() }
    }

    pub fn seal(&self) {
        self.records.seal();
    }
}

impl Group<'_> {
    pub fn is_empty(&self) -> bool {
        self.records.bytes(self.index) == 0
    }

    pub fn append(&self, bucket: usize, generation: u32, records: &[u8]) -> io::Result<()> {
        let header: Header = [bucket as u32, generation, records.len() as u32];
        self.records.append(self.index, &[bytemuck::bytes_of(&header), records].concat())
    }

    /// Empties it, and visits what each append was given.
    pub fn drain(&self, mut visit: impl FnMut(usize, u32, &[u8]) -> io::Result<()>) -> io::Result<()> {
        // The groups may have groups of their own, so a generic closure would nest without end.
        let visit_all: &mut dyn FnMut(&[u8]) -> io::Result<()> = &mut |mut rest| {
            while let Some(header) = rest.split_off(..size_of::<Header>()) {
                let [bucket, generation, bytes]: Header = bytemuck::pod_read_unaligned(header);
                visit(bucket as usize, generation, rest.split_off(..bytes as usize).expect("appends are not divided"))?;
            }
            Ok(())
        };
        self.records.drain(self.index, visit_all)
    }
}
