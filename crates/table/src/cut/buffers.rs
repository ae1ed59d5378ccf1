//! Collects the records of one batch by shard, and packs the shards of each destination into a message.
//!
//! Usually each shard has a buffer. But the largest jobs have tens of thousands of shards, whose buffers would not stay
//! in the cache, and would each get only two or three records from a batch. There the records are sorted in two steps:
//! first into a buffer for each destination, and then, one destination at a time, into a buffer for each of its shards.

use super::routes::Routes;
use crate::layout::wire_bytes;
use crate::message;
use crate::plan::Plan;
use crate::record::{Record, RecordSlice, SLACK};

/// With more shards than this, records are sorted in two steps.
const SHARDS_IN_ONE_STEP_MAX: usize = 4096;
/// A buffer starts with this many times the room that it is expected to need.
const ROOM_FACTOR: f64 = 1.5;

/// The records of the present batch.
pub(super) struct Buffers<const W: usize> {
    k: usize,
    has_two_steps: bool,
    /// The records of each shard. With two steps they are those of each destination instead, and each record follows
    /// two bytes that give the position of its shard there.
    first: Vec<Vec<u8>>,
    /// With two steps, the records of each shard of one destination.
    second: Vec<Vec<u8>>,
    batch_bytes_max: usize,
    message: Vec<u8>,
}

impl<const W: usize> Buffers<W> {
    pub fn new(plan: &Plan) -> Self {
        let (first, second, batch_bytes_max, message) = Default::default();
        let has_two_steps = plan.shards() > SHARDS_IN_ONE_STEP_MAX;
        Self { k: plan.k(), has_two_steps, first, second, batch_bytes_max, message }
    }

    /// Gets ready for a batch of so many k-mers.
    pub fn begin(&mut self, plan: &Plan, routes: &Routes, kmers: impl FnOnce() -> usize) {
        self.batch_bytes_max = self.batch_bytes_max.max(self.first.iter().map(Vec::len).sum());
        clear(&mut self.first, self.batch_bytes_max);
        let needed = if self.has_two_steps { routes.shards_of_destination.len() } else { plan.shards() };
        self.first.resize(needed.max(self.first.len()), Vec::new());
        if self.batch_bytes_max == 0 && !self.has_two_steps {
            // With thousands of shards, growing their buffers would cost as much as filling them.
            let bytes = ROOM_FACTOR * wire_bytes(self.k, kmers() as u64) as f64;
            let bytes_per_weight = bytes / plan.weights.iter().sum::<u64>() as f64;
            for (shard, buffer) in self.first.iter_mut().enumerate().filter(|&(shard, _)| routes.routed[shard]) {
                buffer.reserve_exact((bytes_per_weight * plan.weights[shard] as f64) as usize);
            }
        }
    }

    /// Adds a record for a shard that is wanted.
    #[inline(always)]
    pub fn add(&mut self, routes: &Routes, shard: u32, record: Record<W>, weight: u64) {
        let buffer = if self.has_two_steps {
            let route = routes.of_shard[shard as usize];
            let buffer = &mut self.first[usize::from(route.destination)];
            buffer.extend_from_slice(&route.position.to_le_bytes());
            buffer
        } else {
            &mut self.first[shard as usize]
        };
        record.encode(weight, self.k, buffer);
    }

    /// The message for a destination. It can be asked for only once in each batch.
    pub fn message(&mut self, routes: &Routes, destination: usize) -> &[u8] {
        let shards = &routes.shards_of_destination[destination];
        if self.has_two_steps {
            self.sort_by_shard(destination, shards.len());
        }
        self.message.clear();
        for (position, &shard) in shards.iter().enumerate() {
            let records = if self.has_two_steps { &self.second[position] } else { &self.first[shard as usize] };
            message::append(&mut self.message, shard, records);
        }
        &self.message
    }

    fn sort_by_shard(&mut self, destination: usize, shards: usize) {
        clear(&mut self.second, self.batch_bytes_max);
        self.second.resize(shards.max(self.second.len()), Vec::new());
        let unsorted = &mut self.first[destination];
        unsorted.extend_from_slice(&[0; SLACK]);
        let (slice, mut offset) = (RecordSlice { padded: unsorted, k: self.k }, 0);
        while offset < slice.len() {
            let (position, entry) =
                (u16::from_le_bytes([unsorted[offset], unsorted[offset + 1]]), slice.entry(offset + 2));
            Record::<W>::load(&unsorted[entry.start..]).encode(
                entry.weight,
                self.k,
                &mut self.second[usize::from(position)],
            );
            offset = entry.end;
        }
    }
}

/// Empties buffers, and shrinks them if they have far more room than any batch needs. With sorted reads every shard is
/// in turn the heavy one of some batch, and would otherwise keep the room for that.
fn clear(buffers: &mut [Vec<u8>], batch_bytes: usize) {
    let room: usize = buffers.iter().map(Vec::capacity).sum();
    for buffer in buffers {
        if room > 3 * batch_bytes {
            buffer.shrink_to_fit();
        }
        buffer.clear();
    }
}
