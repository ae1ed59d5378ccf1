//! Numbered lists of records that any thread can append to, in memory while the pool has room and on disk after that.
//!
//! A bucket is a list of chunks, and an append is never divided between two, so every chunk holds whole records. The
//! last chunk is the one being filled. When the pool refuses a further chunk, the last one serves as a write buffer: it
//! is written to disk whenever it is full, and is then filled again. Records come back in no particular order.
//!
//! Tiny writes would be slow, so a bucket that has no chunk large enough to be a write buffer gets one even from a full
//! pool. Together these buffers take at most a quarter of the pool, or one disk block each. They are not evicted until the
//! buckets are [sealed](Buckets::seal). Buckets that are too many for that spill in [groups](crate::buckets::groups).
//!
//! Tasks are expected to read the buckets in ascending order. Each read therefore asks the disk for a later bucket too.

mod groups;

use std::io;
use std::panic::Location;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use parking_lot::Mutex;
use thresh_dna::prefetch;

use self::groups::{Group, Groups};
use crate::file::Extent;
use crate::ledger::Origin;
use crate::pages::SMALL_PAGE;
use crate::pool::{Evictable, Pool, Priority, Queue, Reservation};

/// A chunk of this size is worth a write of its own.
const LARGE_CHUNK_BYTES: usize = 128 << 10;
/// The greatest size of a chunk in buckets whose final size is known.
const BULK_CHUNK_BYTES_MAX: usize = 1 << 20;
/// The least and the greatest size of a write buffer.
const WRITE_BUFFER_BYTES: (usize, usize) = (4 << 10, LARGE_CHUNK_BYTES);
/// Buckets spill in groups if there are more than so many, and their write buffers would have the least size.
const MOST_UNGROUPED: usize = 256;
/// The least and the greatest size of a chunk in buckets whose final size is not known.
const GROWING_CHUNK_BYTES: (usize, usize) = (256, 64 << 10);
/// How far ahead of a reader a spilled bucket is prefetched, so that the disk works while the reader does.
const READ_AHEAD_BYTES: usize = 2 << 20;
/// Reading a bucket prefetches the one that is so many further on, which is more than the usual number of threads.
const READ_AHEAD_BUCKETS: usize = 8;
/// Callers append to the buckets in ascending order. So each append prefetches the end of the bucket that is so many further on,
/// for as many bytes as it has itself, but no more than these.
const WRITE_AHEAD_BUCKETS: usize = 3;
const WRITE_AHEAD_BYTES: usize = 512;
/// Fresh memory is slow if it costs more than this, which is ten times the usual cost.
const SLOW_NANOS_PER_BYTE: u128 = 2;

/// A fixed number of buckets. Its methods fail only if the disk does, and a failed append adds nothing.
pub struct Buckets {
    buckets: Vec<Arc<Shared>>,
    /// The address at which each is likely to get its next records.
    tails: Vec<AtomicUsize>,
    pool: Arc<Pool>,
    origin: Origin,
    priority: Priority,
    /// The size of every chunk, or `None` if chunks grow with their bucket.
    chunk_bytes: Option<usize>,
    write_buffer_bytes: usize,
    padding: usize,
    /// Empty chunks that are used before new ones are made.
    recycled: Mutex<Vec<Chunk>>,
    /// The number of large chunks that were slow to allocate, less the number that were fast.
    slow_allocations: AtomicIsize,
    groups: Option<Box<Groups>>,
    /// Whether the disk has failed while a group was being emptied.
    has_lost_records: AtomicBool,
}

struct Shared {
    pool: Arc<Pool>,
    origin: Origin,
    content: Mutex<Content>,
}

#[derive(Default)]
struct Content {
    chunks: Vec<Chunk>,
    /// Each holds the records of one chunk, and their padding.
    spilled: Vec<Extent>,
    bytes: usize,
    /// How often the bucket has been emptied. Records in a group count only if they are of this generation.
    generation: u32,
    /// Whether the pool lists this bucket as evictable.
    is_registered: bool,
}

impl Buckets {
    /// So many empty buckets of any size, with the priority [`Priority::High`].
    #[track_caller]
    pub fn new(count: usize, pool: &Arc<Pool>) -> Self {
        let origin = Location::caller();
        let bucket = |_| Arc::new(Shared { pool: pool.clone(), origin, content: Mutex::default() });
        let share = |buffers: usize| usize::try_from(pool.limit() / 4 / buffers.max(1) as u64).unwrap_or(usize::MAX);
        let are_too_many = count > MOST_UNGROUPED && share(count) < WRITE_BUFFER_BYTES.0;
        let groups = are_too_many.then(|| Box::new(Groups::of(count, pool)));
        let buffers = groups.as_ref().map_or(count, |groups| groups.span);
        Self {
            buckets: (0..count).map(bucket).collect(),
            tails: (0..count).map(|_| AtomicUsize::new(0)).collect(),
            pool: pool.clone(),
            origin,
            priority: Priority::High,
            chunk_bytes: None,
            write_buffer_bytes: share(buffers).clamp(WRITE_BUFFER_BYTES.0, WRITE_BUFFER_BYTES.1),
            padding: 0,
            recycled: Mutex::default(),
            slow_allocations: AtomicIsize::new(0),
            groups,
            has_lost_records: AtomicBool::new(false),
        }
    }

    /// So many empty buckets that are each expected to receive `expected_bytes`, with the priority [`Priority::Low`].
    ///
    /// Their chunks are large and all of one size. The records of each are followed by `padding` readable bytes, for
    /// readers that load whole words.
    #[track_caller]
    pub fn for_bulk(count: usize, expected_bytes: u64, padding: usize, pool: &Arc<Pool>) -> Self {
        // Half of each bucket's last chunk is wasted, and every bucket should get a chunk before the pool is full.
        let bytes = (expected_bytes / 8).min(pool.limit() / count.max(1) as u64 / 16) as usize;
        let chunk_bytes = bytes.next_power_of_two().min(BULK_CHUNK_BYTES_MAX);
        Self { priority: Priority::Low, chunk_bytes: Some(chunk_bytes), padding, ..Self::new(count, pool) }
    }

    /// The number of buckets.
    pub fn count(&self) -> usize {
        self.buckets.len()
    }

    /// The size of the records that a bucket holds.
    pub fn bytes(&self, bucket: usize) -> usize {
        self.buckets[bucket].content.lock().bytes
    }

    /// The size of those that it has in memory.
    pub fn resident_bytes(&self, bucket: usize) -> usize {
        self.buckets[bucket].content.lock().chunks.iter().map(|chunk| chunk.len).sum()
    }

    /// Whether another thread is using a bucket, which takes long if it has to spill.
    pub fn is_busy(&self, bucket: usize) -> bool {
        self.buckets[bucket].content.is_locked()
    }

    /// Appends whole records to a bucket.
    pub fn append(&self, bucket: usize, records: &[u8]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        if let Some(tail) = self.tails.get(bucket + WRITE_AHEAD_BUCKETS) {
            let tail = std::ptr::without_provenance::<u8>(tail.load(Relaxed));
            (0..records.len().min(WRITE_AHEAD_BYTES) + 64).step_by(64).for_each(|at| prefetch(tail.wrapping_add(at)));
        }
        let shared = &self.buckets[bucket];
        let mut content = shared.content.lock();
        if !content.append(records) {
            let may_spill = self.groups.is_none() || 2 * records.len() > self.write_buffer_bytes;
            if !self.append_elsewhere(shared, &mut content, records, may_spill)? {
                // A group is always locked before its buckets.
                drop(content);
                let group = self.groups.as_ref().expect("only they need not spill").lock(bucket);
                content = shared.content.lock();
                group.append(bucket, content.generation, records)?;
            }
        }
        content.bytes += records.len();
        content
            .chunks
            .last()
            .inspect(|last| self.tails[bucket].store(last.records().as_ptr_range().end.addr(), Relaxed));
        Ok(())
    }

    /// Writes whole records of a bucket to disk at once, because memory is better spent on other data.
    pub fn append_on_disk(&self, bucket: usize, records: &[u8]) -> io::Result<()> {
        let extent = self.spill(records)?;
        let mut content = self.buckets[bucket].content.lock();
        content.spilled.push(extent);
        content.bytes += records.len();
        Ok(())
    }

    /// Appends records that do not fit in the last chunk. Gives `false` if the pool is full, unless it `may_spill`.
    fn append_elsewhere(
        &self,
        shared: &Arc<Shared>,
        content: &mut Content,
        records: &[u8],
        may_spill: bool,
    ) -> io::Result<bool> {
        match self.next_chunk(content, records.len()) {
            Some(chunk) => content.chunks.push(chunk),
            None if may_spill => self.ready_write_buffer(content, records.len())?,
            None => return Ok(false),
        }
        if !content.append(records) {
            content.spilled.push(self.spill(records)?);
        }
        if !std::mem::replace(&mut content.is_registered, true) {
            self.pool.register(shared, Queue::of(self.priority));
        }
        Ok(true)
    }

    fn spill(&self, records: &[u8]) -> io::Result<Extent> {
        self.pool.spill(&[records, &vec![0; self.padding]].concat(), self.origin)
    }

    fn next_chunk(&self, content: &Content, bytes: usize) -> Option<Chunk> {
        let (least, greatest) = GROWING_CHUNK_BYTES;
        let greatest = if self.pool.is_short() { LARGE_CHUNK_BYTES } else { greatest };
        let usual = self.chunk_bytes.unwrap_or_else(|| (content.bytes / 2).next_power_of_two().clamp(least, greatest));
        let capacity = usual.max(bytes + self.padding);
        self.reuse_chunk(capacity).or_else(|| self.allocate_chunk(capacity))
    }

    /// Makes the last chunk an empty write buffer, unless so many bytes are best written to disk at once.
    fn ready_write_buffer(&self, content: &mut Content, bytes: usize) -> io::Result<()> {
        if let Some(last) = content.chunks.last_mut().filter(|last| last.bytes.capacity() >= self.write_buffer_bytes) {
            if last.len > 0 {
                content.spilled.push(self.pool.spill(last.padded(), self.origin)?);
                last.len = 0;
            }
            return Ok(());
        }
        if 2 * bytes > self.write_buffer_bytes {
            return Ok(());
        }
        let reservation = self.pool.reserve(self.write_buffer_bytes)?;
        let mut buffer = self.new_chunk(self.write_buffer_bytes, reservation);
        buffer.role = Role::WriteBuffer;
        content.chunks.push(buffer);
        Ok(())
    }

    fn reuse_chunk(&self, capacity: usize) -> Option<Chunk> {
        (Some(capacity) == self.chunk_bytes).then(|| self.recycled.lock().pop())?
    }

    fn allocate_chunk(&self, capacity: usize) -> Option<Chunk> {
        let reservation = self.pool.try_reserve(capacity, self.priority)?;
        // The time for a small chunk is that of the call, and says nothing about the cost of its pages.
        let began = (self.chunk_bytes >= Some(LARGE_CHUNK_BYTES)).then(Instant::now);
        let mut chunk = self.new_chunk(capacity, reservation);
        if let Some(began) = began {
            chunk.bytes.spare_capacity_mut().iter_mut().step_by(SMALL_PAGE).for_each(|byte| _ = byte.write(0));
            let is_slow = began.elapsed().as_nanos() > SLOW_NANOS_PER_BYTE * capacity as u128;
            self.slow_allocations.fetch_add(if is_slow { 1 } else { -1 }, Relaxed);
        }
        Some(chunk)
    }

    fn new_chunk(&self, capacity: usize, reservation: Reservation) -> Chunk {
        let bytes = Vec::with_capacity(capacity);
        Chunk { bytes, len: 0, padding: self.padding, role: Role::Storage, _reservation: reservation }
    }

    /// Whether most large chunks were slow to get, as they are in a virtual machine whose host has to find the pages.
    pub fn is_memory_slow(&self) -> bool {
        self.slow_allocations.load(Relaxed) > 0
    }

    /// Says that nothing more will be appended, so that the write buffers can be evicted like any other chunk.
    pub fn seal(&self) {
        if !self.pool.is_short() {
            return;
        }
        self.groups.iter().for_each(|groups| groups.seal());
        self.seal_each(&self.buckets);
    }

    /// Gives a bucket, and the others of its group, the records that have been spilled together. No more are while the group is held.
    fn ungroup(&self, bucket: usize) -> io::Result<Option<Group<'_>>> {
        let group = self.groups.as_ref().map(|groups| groups.lock(bucket));
        if let Some(group) = group.as_ref().filter(|it| !it.is_empty()) {
            let moved = group.drain(|bucket, generation, records| {
                let (shared, mut content) = (&self.buckets[bucket], self.buckets[bucket].content.lock());
                if content.generation == generation && !content.append(records) {
                    self.append_elsewhere(shared, &mut content, records, true)?;
                }
                Ok(())
            });
            moved.inspect_err(|_| self.has_lost_records.store(true, Relaxed))?;
            self.seal_each(&self.buckets[group.buckets.start..group.buckets.end.min(self.count())]);
        }
        if self.has_lost_records.load(Relaxed) { Err(crate::cell::lost()) } else { Ok(group) }
    }

    fn seal_each(&self, buckets: &[Arc<Shared>]) {
        for shared in buckets {
            let mut content = shared.content.lock();
            let Some(last) = content.chunks.last_mut() else { continue };
            last.role = Role::Storage;
            if !std::mem::replace(&mut content.is_registered, true) {
                self.pool.register(shared, Queue::of(self.priority));
            }
        }
    }

    /// Gives sealed buckets the priority [`Priority::Low`], because other data is going to be read more often.
    pub fn demote(&self) {
        self.buckets.iter().for_each(|shared| self.pool.register(shared, Queue::Low));
    }

    /// Empties a bucket and gives all its records in memory. This suits buckets that are small beside the pool.
    pub fn take(&self, bucket: usize) -> io::Result<Bucket> {
        self.read_ahead_of(bucket);
        let (mut chunks, spilled) = self.ungroup(bucket).map(|_group| self.take_content(bucket))?;
        spilled.iter().skip(1).for_each(Extent::prefetch);
        for extent in spilled {
            let mut chunk = self.new_chunk(extent.len(), self.pool.reserve(extent.len())?);
            extent.read_into(&mut chunk.bytes)?;
            chunk.len = extent.len() - self.padding;
            chunks.push(chunk);
        }
        Ok(Bucket(chunks))
    }

    /// Empties a bucket of any size. It visits one chunk of records at a time, with its padding, and then frees it.
    pub fn drain<E: From<io::Error>>(
        &self,
        bucket: usize,
        mut visit: impl FnMut(&[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.recycled.lock().clear();
        self.ungroup(bucket)?;
        self.read_ahead_of(bucket);
        // Chunks are taken one by one, so that the rest can still be evicted.
        let pop = || self.buckets[bucket].content.lock().chunks.pop();
        std::iter::from_fn(pop).filter(|chunk| chunk.len > 0).try_for_each(|chunk| visit(chunk.padded()))?;
        read_in_turn(&self.take_content(bucket).1, visit)
    }

    /// Like [`Buckets::drain`], but it leaves the records where they are. The bucket is locked meanwhile, so `visit`
    /// must not wait for other threads.
    pub fn scan(&self, bucket: usize, mut visit: impl FnMut(&[u8])) -> io::Result<()> {
        self.ungroup(bucket)?;
        self.read_ahead_of(bucket);
        let content = self.buckets[bucket].content.lock();
        content.chunks.iter().filter(|chunk| chunk.len > 0).for_each(|chunk| visit(chunk.padded()));
        read_in_turn(&content.spilled, |padded| {
            visit(padded);
            Ok(())
        })
    }

    /// Empties a bucket without reading it.
    pub fn clear(&self, bucket: usize) {
        self.take_content(bucket);
    }

    /// Removes the records that a bucket has in memory, and leaves those on disk.
    pub fn take_resident(&self, bucket: usize) -> Vec<Chunk> {
        let mut content = self.buckets[bucket].content.lock();
        let mut chunks = std::mem::take(&mut content.chunks);
        chunks.retain(|chunk| chunk.len > 0);
        content.bytes -= chunks.iter().map(|chunk| chunk.len).sum::<usize>();
        chunks
    }

    /// Keeps the memory of a chunk that has been read for later appends, which spares them the page faults.
    pub fn recycle(&self, mut chunk: Chunk) {
        if Some(chunk.bytes.capacity()) == self.chunk_bytes && chunk.role == Role::Storage {
            chunk.len = 0;
            self.recycled.lock().push(chunk);
        }
    }

    /// Prefetches the start of a later bucket. Bulk buckets are so large that each reads ahead within itself instead.
    fn read_ahead_of(&self, bucket: usize) {
        if self.chunk_bytes.is_none() {
            self.prefetch(bucket + READ_AHEAD_BUCKETS);
        }
    }

    /// Asks the disk for the start of a bucket, if there is one of that number, because it is about to be read.
    pub fn prefetch(&self, bucket: usize) {
        let Some(content) = self.buckets.get(bucket).and_then(|it| it.content.try_lock()) else { return };
        let mut bytes = 0;
        for extent in &content.spilled {
            extent.prefetch();
            bytes += extent.len();
            if bytes >= READ_AHEAD_BYTES / 2 {
                break;
            }
        }
    }

    fn take_content(&self, bucket: usize) -> (Vec<Chunk>, Vec<Extent>) {
        let mut content = self.buckets[bucket].content.lock();
        (content.bytes, content.generation) = (0, content.generation.wrapping_add(1));
        content.chunks.retain(|chunk| chunk.len > 0);
        (std::mem::take(&mut content.chunks), std::mem::take(&mut content.spilled))
    }
}

/// Visits the content of each extent, and keeps the disk busy with the next ones meanwhile.
fn read_in_turn<E: From<io::Error>>(
    extents: &[Extent],
    mut visit: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let (mut buffer, mut prefetched, mut bytes_ahead) = (Vec::new(), 0, 0);
    for (index, extent) in extents.iter().enumerate() {
        while prefetched < extents.len() && (prefetched < index + 2 || bytes_ahead < READ_AHEAD_BYTES) {
            extents[prefetched].prefetch();
            bytes_ahead += extents[prefetched].len();
            prefetched += 1;
        }
        bytes_ahead -= extent.len();
        extent.read_into(&mut buffer)?;
        visit(&buffer)?;
    }
    Ok(())
}

impl Content {
    /// Appends all the records to the last chunk, or none if they do not fit.
    #[inline]
    fn append(&mut self, records: &[u8]) -> bool {
        let has_room = |last: &&mut Chunk| last.len + records.len() + last.padding <= last.bytes.capacity();
        let Some(last) = self.chunks.last_mut().filter(has_room) else { return false };
        last.bytes.truncate(last.len);
        last.bytes.extend_from_slice(records);
        last.len += records.len();
        last.bytes.resize(last.len + last.padding, 0);
        true
    }
}

impl Evictable for Shared {
    fn try_evict(&self, _: Queue) -> io::Result<bool> {
        let Some(mut content) = self.content.try_lock() else { return Ok(false) };
        let Content { chunks, spilled, is_registered, .. } = &mut *content;
        let mut evicted = chunks.len() - usize::from(chunks.last().is_some_and(|last| last.role == Role::WriteBuffer));
        while evicted > 0 {
            // Small chunks are joined, since each write takes a whole block and a call of its own.
            let (mut first, mut bytes) = (evicted - 1, chunks[evicted - 1].len);
            while first > 0 && bytes + chunks[first - 1].len <= WRITE_BUFFER_BYTES.1 {
                (first, bytes) = (first - 1, bytes + chunks[first - 1].len);
            }
            match &chunks[first..evicted] {
                _ if bytes == 0 => {}
                [chunk] => spilled.push(self.pool.spill(chunk.padded(), self.origin)?),
                [earlier @ .., last] => {
                    let parts: Vec<_> = earlier.iter().map(Chunk::records).chain([last.padded()]).collect();
                    spilled.push(self.pool.spill(&parts.concat(), self.origin)?);
                }
                [] => unreachable!("at least one chunk was chosen"),
            }
            chunks.drain(first..evicted);
            evicted = first;
        }
        chunks.shrink_to_fit();
        *is_registered = false;
        Ok(true)
    }
}

/// Whole records in memory.
pub struct Chunk {
    /// The records and their padding. It never grows beyond the capacity that it is made with.
    bytes: Vec<u8>,
    len: usize,
    padding: usize,
    role: Role,
    _reservation: Reservation,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// It keeps records until they are read or evicted.
    Storage,
    /// It collects records on their way to disk, and is not evicted.
    WriteBuffer,
}

impl Chunk {
    /// The records.
    pub fn records(&self) -> &[u8] {
        &self.bytes[..self.len]
    }

    /// The records, followed by the bytes of padding that their buckets were made with.
    pub fn padded(&self) -> &[u8] {
        &self.bytes[..self.len + self.padding]
    }
}

/// The records that were taken from one bucket. Their memory stays reserved until this is dropped.
pub struct Bucket(Vec<Chunk>);

impl Bucket {
    /// The records, in slices that each hold whole ones.
    pub fn slices(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(Chunk::records)
    }
}
