//! Collects the records that arrive in a shuffle, so that a bucket is locked once for several of them.
//!
//! In a large team, a message has about one record for each bucket that it names. Appending each at once would move the
//! bucket's lock and its last chunk from one core's cache to another's every time.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Result, Team};

use crate::record::Word;
use crate::storage::RecordBuckets;

/// The words that one thread may hold back for all buckets together, which stay in its cache.
const BUFFER_WORDS: usize = 48 << 10;
/// With very many buckets it may hold up to so many, to have [`WORTHWHILE_WORDS`] for each. Less would spare few locks.
const MOST_BUFFER_WORDS: usize = 192 << 10;
const WORTHWHILE_WORDS: usize = 48;
/// Emptying so many slots takes longer than waking other threads.
const MOST_SLOTS_FOR_ONE_THREAD: usize = 2 << 10;
/// Those that it may hold back for one bucket.
const SLOT_WORDS: usize = 256;
/// The most words of a [short](StagingBuffer::append_short) record. Each slot is kept with room for so many.
pub(crate) const SHORT_WORDS: usize = 9;

/// The way into some buckets, for any number of threads. It must be [finished](Self::finish).
pub struct Staging {
    buckets: Arc<RecordBuckets>,
    idle: Mutex<Vec<StagingBuffer>>,
}

/// The records that one thread holds back.
pub struct StagingBuffer {
    buckets: Arc<RecordBuckets>,
    slot_words: usize,
    /// A slot for each bucket.
    words: Vec<Word>,
    /// The number of words in each slot.
    filled: Vec<u16>,
}

impl Staging {
    /// Leads into these buckets.
    pub fn new(buckets: Arc<RecordBuckets>) -> Self {
        Self { buckets, idle: Mutex::default() }
    }

    /// Lends a buffer that no other thread is using.
    pub fn with_buffer(&self, fill: impl FnOnce(&mut StagingBuffer) -> io::Result<()>) -> io::Result<()> {
        let idle = self.idle.lock().pop();
        let mut buffer = idle.unwrap_or_else(|| {
            let (buckets, count) = (self.buckets.clone(), self.buckets.count());
            let words = (WORTHWHILE_WORDS * count).clamp(BUFFER_WORDS, MOST_BUFFER_WORDS);
            let slot_words = (words / count.max(1)).clamp(SHORT_WORDS, SLOT_WORDS);
            StagingBuffer {
                buckets,
                slot_words,
                words: vec![Word::default(); slot_words * count],
                filled: vec![0; count],
            }
        });
        fill(&mut buffer).map(|()| self.idle.lock().push(buffer))
    }

    /// Appends all that is held back to the buckets, and seals them. No buffer may be in use.
    pub fn finish(&self) -> io::Result<()> {
        std::mem::take(&mut *self.idle.lock()).into_iter().try_for_each(StagingBuffer::flush_all)?;
        self.buckets.seal();
        Ok(())
    }

    /// The same on the threads of a node, if it has so many buffers and buckets that this is faster.
    pub fn finish_on(&self, team: &Team) -> Result<()> {
        if self.idle.lock().len() * self.buckets.count() > MOST_SLOTS_FOR_ONE_THREAD {
            let buffers = std::mem::take(&mut *self.idle.lock());
            team.map(buffers, |buffer| Ok(buffer.flush_all()?))?;
        }
        Ok(self.finish()?)
    }
}

impl StagingBuffer {
    /// Whether so many words would have to wait for another thread to get into a bucket.
    #[inline]
    pub(crate) fn would_wait(&self, bucket: usize, words: usize) -> bool {
        usize::from(self.filled[bucket]) + 2 * words + SHORT_WORDS > self.slot_words && self.buckets.is_busy(bucket)
    }

    /// Appends whole records to a bucket, now or later.
    #[inline]
    pub fn append(&mut self, bucket: usize, records: &[Word]) -> io::Result<()> {
        if 2 * records.len() + SHORT_WORDS > self.slot_words {
            return self.buckets.append(bucket, records);
        }
        if usize::from(self.filled[bucket]) + records.len() + SHORT_WORDS > self.slot_words {
            self.flush(bucket)?;
        }
        let start = bucket * self.slot_words + usize::from(self.filled[bucket]);
        self.words[start..][..records.len()].copy_from_slice(records);
        self.filled[bucket] += records.len() as u16;
        Ok(())
    }

    /// Appends one record of `len` words, which `fill` writes at the start of `N`. That spares a copy of varying length.
    #[inline(always)]
    pub fn append_short<const N: usize>(
        &mut self,
        bucket: usize,
        len: usize,
        fill: impl FnOnce(&mut [Word; N]),
    ) -> io::Result<()> {
        const { assert!(N <= SHORT_WORDS) };
        debug_assert!(len <= N);
        let start = bucket * self.slot_words + usize::from(self.filled[bucket]);
        fill(self.words[start..].first_chunk_mut().expect("a slot always has room for a short record"));
        self.filled[bucket] += len as u16;
        if usize::from(self.filled[bucket]) + SHORT_WORDS > self.slot_words { self.flush(bucket) } else { Ok(()) }
    }

    fn flush_all(mut self) -> io::Result<()> {
        (0..self.buckets.count()).try_for_each(|bucket| self.flush(bucket))
    }

    #[inline(never)]
    fn flush(&mut self, bucket: usize) -> io::Result<()> {
        let filled = std::mem::take(&mut self.filled[bucket]).into();
        self.buckets.append(bucket, &self.words[bucket * self.slot_words..][..filled])
    }
}
