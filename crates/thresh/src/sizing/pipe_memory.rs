//! The part of `--memory` that a command needs to read its own pipes. It reads them all at once, since one program may be
//! writing to all.

use thresh_cluster::{Declared, SourceKind};

use crate::args::Job;

/// The batches of a lane that are being packed and sent take so many bytes for each byte of text in one, and a few more.
const BYTES_PER_BATCH_BYTE: u64 = 6;
const BYTES_PER_LANE: u64 = 4 << 20;
/// The queues may grow beyond their least size by one byte in so many of the memory.
const MEMORY_PER_QUEUED_BYTE: u64 = 16;

pub struct PipeMemory {
    /// The size of the queue of each pipe that has its mates in another.
    pub queue_bytes: u64,
    least_bytes: u64,
    /// What the queues have beyond their least size, if there are any.
    spare_bytes: Option<u64>,
}

impl PipeMemory {
    pub fn of(job: &Job, inputs: &[Declared]) -> Self {
        let is_pipe = |input: &&Declared| input.kind == SourceKind::Stream && !job.cluster.stream.contains(&input.name);
        let lanes = inputs.iter().filter(is_pipe);
        let queues = 2 * lanes.clone().filter(|lane| lane.files().second().is_some()).count() as u64;
        let (least, usual) = thresh_reads::queue_bytes(job.cluster.batch_size).into_inner();
        let spare = job.cluster.memory.unwrap_or_else(|| job.available_memory()) / MEMORY_PER_QUEUED_BYTE;
        let queue_bytes = usual.min(least.saturating_add(spare / queues.max(1)));
        let lane_bytes = job.cluster.batch_size.saturating_mul(BYTES_PER_BATCH_BYTE).saturating_add(BYTES_PER_LANE);
        let least_bytes = lane_bytes.saturating_mul(lanes.count() as u64).saturating_add(least.saturating_mul(queues));
        Self { queue_bytes, least_bytes, spare_bytes: (queues > 0).then(|| queues * (queue_bytes - least)) }
    }

    pub fn bytes(&self) -> u64 {
        self.least_bytes.saturating_add(self.spare_bytes.unwrap_or(0))
    }

    /// A `--memory` that leaves so many bytes for the nodes.
    pub fn added_to(&self, bytes: u64) -> u64 {
        let least = bytes.saturating_add(self.least_bytes);
        least.saturating_add(self.spare_bytes.map_or(0, |_| least.div_ceil(MEMORY_PER_QUEUED_BYTE - 1)))
    }
}
