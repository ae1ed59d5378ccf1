//! Collects the records of one batch by group of shards, and packs the groups of each destination into a [`message`].

use thresh_dna::prefetch;

use super::routes::Routes;
use crate::differences::code_neighbours;
use crate::layout::wire_bytes;
use crate::message;
use crate::plan::Plan;
use crate::record::{Record, RecordSlice, SLACK};
use crate::weight::Weight;

/// A buffer starts with this many times the room that it is expected to need.
const ROOM_FACTOR: f64 = 1.5;

/// The records of the present batch.
pub(super) struct Buffers<const W: usize> {
    k: usize,
    /// Whether each record follows the position of its shard in its group.
    has_positions: bool,
    /// Whether the records are sent as differences from their neighbours.
    is_coded: bool,
    /// The records of each group.
    groups: Vec<Vec<u8>>,
    batch_bytes_max: usize,
    code: Vec<u8>,
    message: Vec<u8>,
}

impl<const W: usize> Buffers<W> {
    pub fn new(plan: &Plan) -> Self {
        let (is_coded, groups, batch_bytes_max, code, message) = Default::default();
        Self {
            k: plan.k(),
            has_positions: plan.layout.group_shards > 1,
            is_coded,
            groups,
            batch_bytes_max,
            code,
            message,
        }
    }

    /// Gets ready for a batch of so many k-mers.
    pub fn begin(&mut self, plan: &Plan, routes: &Routes, is_coded: bool, kmers: impl FnOnce() -> usize) {
        self.is_coded = is_coded;
        self.batch_bytes_max = self.batch_bytes_max.max(self.groups.iter().map(Vec::len).sum());
        self.clear();
        self.groups.resize(routes.group_weights.len().max(self.groups.len()), Vec::new());
        if self.batch_bytes_max == 0 {
            // With thousands of groups, growing their buffers would cost as much as filling them.
            let bytes = ROOM_FACTOR * wire_bytes(self.k, kmers() as u64) as f64;
            let bytes_per_weight = bytes / plan.weights.iter().sum::<u64>() as f64;
            for (buffer, &weight) in self.groups.iter_mut().zip(&routes.group_weights) {
                buffer.reserve_exact((bytes_per_weight * weight as f64) as usize);
            }
        }
    }

    /// Adds a record for a shard that is wanted.
    #[inline(always)]
    pub fn add(&mut self, routes: &Routes, shard: u32, record: Record<W>, weight: Weight) {
        let route = routes.of_shard[shard as usize];
        let buffer = &mut self.groups[usize::from(route.group)];
        if self.has_positions {
            buffer.push(route.position);
        }
        record.encode(weight, self.k, buffer);
    }

    /// The message for a destination.
    pub fn message(&mut self, routes: &Routes, destination: usize) -> &[u8] {
        self.message.clear();
        for (group, at) in routes.groups_of_destination[destination].clone().enumerate() {
            let next = self.groups.get(at + 1).map_or(std::ptr::null(), Vec::as_ptr);
            let records = &mut self.groups[at];
            if self.is_coded && !records.is_empty() {
                (0..8).for_each(|line| prefetch(next.wrapping_add(64 * line)));
                self.code.clear();
                records.extend_from_slice(&[0; SLACK]);
                code_neighbours::<W>(RecordSlice { padded: records, k: self.k }, self.has_positions, &mut self.code);
                records.truncate(records.len() - SLACK);
                message::append(&mut self.message, (group, true), &self.code);
            } else {
                message::append(&mut self.message, (group, false), records);
            }
        }
        &self.message
    }

    /// Empties the buffers, and shrinks them if they have far more room than any batch needs. With sorted reads every
    /// shard is in turn the heavy one of some batch, and would otherwise keep the room for that.
    fn clear(&mut self) {
        let room: usize = self.groups.iter().map(Vec::capacity).sum();
        for buffer in &mut self.groups {
            if room > 3 * self.batch_bytes_max {
                buffer.shrink_to_fit();
            }
            buffer.clear();
        }
    }
}
