//! Containers for records that grow with the input. They count against the node's pool, and spill when it is full.

use std::io;
use std::sync::Arc;

use thresh_exchange::Result;
use thresh_pool::{Buckets, Loaded, Pool, Priority, SpillCell};

use crate::record::{Record, Word};

/// Records that are written once and can be read any number of times.
pub struct RecordList {
    cell: SpillCell<Vec<Word>>,
    words: usize,
}

impl RecordList {
    /// Keeps some records. They should take no more than a few megabytes, since they are always read whole.
    #[track_caller]
    pub fn new(records: Vec<Word>, pool: &Arc<Pool>) -> io::Result<Self> {
        Self::with_priority(records, Priority::High, pool)
    }

    /// Like [`RecordList::new`], with another priority for staying in memory.
    #[track_caller]
    pub fn with_priority(mut records: Vec<Word>, priority: Priority, pool: &Arc<Pool>) -> io::Result<Self> {
        records.shrink_to_fit();
        Ok(Self { words: records.len(), cell: SpillCell::with_priority(records, priority, pool)? })
    }

    /// The number of words in the records.
    pub fn words(&self) -> usize {
        self.words
    }

    /// Gives the records, from disk if they have been spilled.
    pub fn read(&self) -> io::Result<Loaded<'_, Vec<Word>>> {
        self.cell.read()
    }
}

/// Numbered buckets on one node. Any thread can append records to any of them, and each is then taken out whole.
pub struct RecordBuckets(Buckets);

impl RecordBuckets {
    /// Makes so many empty buckets.
    #[track_caller]
    pub fn new(count: usize, pool: &Arc<Pool>) -> Self {
        Self(Buckets::new(count, pool))
    }

    /// The number of buckets.
    pub fn count(&self) -> usize {
        self.0.count()
    }

    /// Appends whole records to a bucket.
    pub fn append(&self, index: usize, records: &[Word]) -> io::Result<()> {
        self.0.append(index, records.as_flattened())
    }

    /// Whether an append to a bucket would have to wait just now.
    pub(crate) fn is_busy(&self, index: usize) -> bool {
        self.0.is_busy(index)
    }

    /// The number of words in one bucket.
    pub fn words_in(&self, index: usize) -> usize {
        self.0.bytes(index) / size_of::<Word>()
    }

    /// The number of words in all buckets.
    pub fn words(&self) -> usize {
        (0..self.count()).map(|index| self.words_in(index)).sum()
    }

    /// The positions of the buckets that hold any records, as a list of tasks.
    pub fn non_empty(&self) -> Vec<usize> {
        (0..self.count()).filter(|&index| self.words_in(index) > 0).collect()
    }

    /// Empties a bucket, and gives its records in memory. Call this in the task that works on the bucket.
    pub fn take(&self, index: usize) -> io::Result<Bucket> {
        Ok(Bucket { index, content: self.0.take(index)? })
    }

    /// Empties a bucket of any size, and visits its records a few at a time.
    pub fn drain(&self, index: usize, mut visit: impl FnMut(&[Word]) -> Result<()>) -> Result<()> {
        self.0.drain(index, |bytes| visit(bytes.as_chunks().0))
    }

    /// Empties a bucket without reading it.
    pub fn clear(&self, index: usize) {
        self.0.clear(index);
    }

    /// Visits the records of a bucket a few at a time, and leaves them there. `visit` must not send anything.
    pub fn scan(&self, index: usize, mut visit: impl FnMut(&[Word])) -> io::Result<()> {
        self.0.scan(index, |bytes| visit(bytes.as_chunks().0))
    }

    /// Says that nothing more will be appended.
    pub fn seal(&self) {
        self.0.seal();
    }

    /// Lets the sealed buckets go to disk before other records do.
    pub fn demote(&self) {
        self.0.demote();
    }

    /// The buckets that hold any records, as a list of tasks that empty them.
    pub fn sources(&self) -> impl Iterator<Item = Source<'_>> {
        self.non_empty().into_iter().map(|index| Source::Bucket(self, index))
    }
}

/// The records that were taken from one bucket.
pub struct Bucket {
    /// The position of this bucket among those of its node.
    pub index: usize,
    content: thresh_pool::Bucket,
}

impl Bucket {
    /// Whether the bucket holds no record.
    pub fn is_empty(&self) -> bool {
        self.slices().next().is_none()
    }

    /// Reads the records, in no particular order. They must all have been written as an `R`.
    #[inline]
    pub fn records<'b, R: Record<'b>>(&'b self) -> impl Iterator<Item = R> {
        self.slices().flat_map(|slice| R::read_all(slice))
    }

    /// The number of words in the records.
    pub fn words(&self) -> usize {
        self.slices().map(<[Word]>::len).sum()
    }

    /// Appends a copy of all the records to `out`.
    pub fn copy_to(&self, out: &mut Vec<Word>) {
        out.reserve_exact(self.words());
        self.slices().for_each(|slice| out.extend_from_slice(slice));
    }

    /// The words of the records, in slices that each hold whole ones.
    pub fn slices(&self) -> impl Iterator<Item = &[Word]> {
        self.content.slices().map(|bytes| bytes.as_chunks().0)
    }
}

/// The records that one task of a shuffle reads.
#[derive(Clone, Copy)]
pub enum Source<'a> {
    /// A list, which stays as it is.
    List(&'a RecordList),
    /// A bucket, which is emptied as it is read.
    Bucket(&'a RecordBuckets, usize),
}

impl Source<'_> {
    /// The number of words in the records.
    pub fn words(self) -> usize {
        match self {
            Self::List(list) => list.words(),
            Self::Bucket(buckets, index) => buckets.words_in(index),
        }
    }

    /// Appends the records to `out`.
    pub fn copy_to(self, out: &mut Vec<Word>) -> Result<()> {
        self.for_each_slice(|records| {
            out.extend_from_slice(records);
            Ok(())
        })
    }

    /// Visits the records, in slices that each hold whole ones.
    pub fn for_each_slice(self, mut visit: impl FnMut(&[Word]) -> Result<()>) -> Result<()> {
        match self {
            Self::List(list) => visit(&list.read()?),
            Self::Bucket(buckets, index) => buckets.drain(index, visit),
        }
    }
}
