//! How a node divides the memory that it is given. `journal/memory.md` and `journal/pool.md` have the measurements.
//!
//! One part is the *overhead*, which does not depend on the input: the process, its links and send buffers, and for each
//! thread a batch of reads or its smallest hash tables. Another part is left as slack for the allocator. The rest is the
//! node's [`Pool`], which holds everything that grows with the input and spills to disk when it is full.
//!
//! So a job finishes in any memory above a small [minimum](Workload::minimum), and nothing has to predict how large its
//! data will be. The estimate of what a node [would like](Workload::liked) is only advice.

use std::path::Path;
use std::sync::Arc;

use thresh_pool::Pool;

const MIB: u64 = 1 << 20;

/// Code, stacks and the runtime. The default assembly runs through up to 30 MiB of code, which the system counts as resident.
const PROCESS_BYTES: u64 = 40 * MIB;
/// The plan, the placement and each thread's list of shards grow with the team. Any node may also come to lead it, and
/// then has a connection from every member.
const BYTES_PER_MEMBER: u64 = 32 << 10;
/// What a node keeps of each of the job's inputs, and what a leader adds to that for each node that names it.
/// A lane of mate pairs has been measured at 15 KiB.
const BYTES_PER_INPUT: u64 = 18 << 10;
const BYTES_PER_NAMING: u64 = 16;
/// What a node keeps of the two replicas of each batch of its share, and sends of them to reconcile them.
const BYTES_PER_BATCH: u64 = 2 << 10;
/// The bytes of the process allow this much for its inputs and batches.
const OWN_LIST_BYTES: u64 = 3 * MIB;
/// What a link holds in TLS and in the frame being read, if it is busy.
const BYTES_PER_LINK: u64 = 192 << 10;
/// What a thread uses without asking the pool. That is a batch of the default size, as text or as messages; or its
/// smallest hash tables; or one bucket of the graph and the block of records that it is about to send.
const BYTES_PER_THREAD: u64 = 16 * MIB;
/// What a thread needs besides for each byte by which batches are larger than that.
const BYTES_PER_BATCH_BYTE: u64 = 3;
/// The part of a thread's own bytes that is free for the text of gzip slices.
const OWN_SLICE_BYTES: u64 = 10 * MIB;
/// A job may need this much more than a node has foreseen, without that being counted.
const TOLERANCE_BYTES: u64 = 3 * MIB;
/// What a thread needs besides to inflate a slice of a gzip file.
const BYTES_PER_INFLATER: u64 = 16 * MIB;
/// What the allocator wastes grows with what it is asked for, so there is a byte of slack for so many of the pool.
const POOL_PER_SLACK_BYTE: u64 = 15;
/// A fault frees all that was under way, and the allocator gives back only some of it. The slack for that is at most
/// this much for each thread, and at most a byte for so many of the pool.
const FAULT_SLACK_PER_THREAD: u64 = 8 * MIB;
const POOL_PER_FAULT_SLACK_BYTE: u64 = 6;
/// No node is started with less than this beyond its overhead.
const LEAST_POOL_BYTES: u64 = 4 * MIB;
/// Data that has been spilled still needs write buffers, and a list of where it is. A node must have a byte for those
/// for so many bases of its share of the reads.
const BASES_PER_LEAST_BYTE: u64 = 128;
/// The same for its share of an assembly that is evaluated, whose k-mers fill a bucket for every 10,000 or 20,000.
const LETTERS_PER_LEAST_BYTE: u64 = 2;
/// The same for its share of the long reads, whose hits fill a bucket for every two megabases.
const LONG_BASES_PER_LEAST_BYTE: u64 = 32;

const SEND_BYTES_PER_THREAD: usize = 2 << 20;
const SEND_BYTES_PER_LINK: usize = 128 << 10;
const MOST_SEND_BYTES_FOR_THREADS: usize = 16 << 20;

/// What the memory of a node depends on.
#[derive(Clone, Debug, Default)]
pub struct Workload {
    /// The bases in the reads of the whole job.
    pub bases: u64,
    /// About those that were given as long reads.
    pub long_read_bases: u64,
    /// About the most that the table and the graph hold at one time, for each of those bases.
    pub peak_bytes_per_base: f64,
    /// The files, pairs of files and streams of the whole job.
    pub inputs: usize,
    /// Their batches.
    pub batches: u64,
    /// The most text in one of those, or the most bases if a long record has brought more.
    pub batch_bytes: u64,
    /// What the decoders of files with long windows need, for as many as a node reads at once.
    pub window_bytes: u64,
    /// The size of the team.
    pub nodes: usize,
    /// The connections of each node.
    pub links: usize,
    /// The threads of each node.
    pub threads: usize,
    /// The bytes that may wait to be sent from each node.
    pub send_budget: usize,
}

impl Workload {
    /// What nodes assume for [`Self::peak_bytes_per_base`], which suits a slightly heterozygous genome at 40x.
    pub const USUAL_PEAK_BYTES_PER_BASE: f64 = 0.85;

    /// The default of `--batch-size`.
    pub const USUAL_BATCH_BYTES: u64 = 8 * MIB;

    /// Gives [`Self::window_bytes`] for a node that uses so many of these windows at once.
    pub fn largest_windows(windows: impl Iterator<Item = u64>, at_once: usize) -> u64 {
        let mut windows = Vec::from_iter(windows.filter(|&bytes| bytes > 0));
        windows.sort_unstable();
        windows.iter().rev().take(at_once).sum()
    }

    /// The send budget that suits its threads, whose bursts it evens out, and its links, which each fill a frame.
    pub fn usual_send_budget(&self) -> usize {
        (self.threads * SEND_BYTES_PER_THREAD).min(MOST_SEND_BYTES_FOR_THREADS).max(self.links * SEND_BYTES_PER_LINK)
    }

    /// The least memory with which a node can assemble this input.
    pub fn minimum(&self) -> u64 {
        let for_long_reads = self.long_read_bases / self.nodes as u64 / LONG_BASES_PER_LEAST_BYTE;
        self.overhead() + LEAST_POOL_BYTES + for_long_reads + self.own_bases() / BASES_PER_LEAST_BYTE
    }

    /// The least memory with which a node can compare this input with assemblies of so many letters.
    pub fn minimum_to_evaluate(&self, letters: u64) -> u64 {
        self.minimum() + letters / self.nodes as u64 / LETTERS_PER_LEAST_BYTE
    }

    /// The least memory with which a node can hold so many bytes that do not spill, such as the windows of decoders.
    pub fn minimum_to_hold(&self, bytes: u64) -> u64 {
        self.minimum() + self.with_slack(bytes)
    }

    /// About the memory with which a node spills next to nothing.
    pub fn liked(&self) -> u64 {
        self.minimum().max(self.overhead() + self.with_slack(self.liked_pool_bytes()))
    }

    /// The pool that it then has.
    pub fn liked_pool_bytes(&self) -> u64 {
        (self.own_bases() as f64 * self.peak_bytes_per_base) as u64
    }

    /// About the most that a node has on disk besides its batches, if it has this much memory.
    pub fn spilled(&self, memory: u64) -> u64 {
        self.liked().saturating_sub(memory)
    }

    /// Makes the pool of a node that has this much memory in all.
    pub fn pool(&self, memory: u64, spill_dir: &Path) -> Arc<Pool> {
        Pool::new(self.pool_bytes(memory), spill_dir)
    }

    /// What must be set aside in the pool if the job turns out to have the `actual` workload. Other nodes and clients bring
    /// inputs of their own, and nothing shows a long record before it is read.
    pub fn unforeseen(&self, actual: &Self) -> u64 {
        actual.overhead().saturating_sub(self.overhead() + TOLERANCE_BYTES)
    }

    /// The least memory with which a node can set so many bytes aside, since that may take half of its pool.
    pub fn minimum_to_set_aside(&self, bytes: u64) -> u64 {
        self.overhead() + self.with_slack(2 * bytes)
    }

    /// The most bases in a batch for which a node with this much memory can set room aside.
    pub fn most_batch_bases(&self, memory: u64) -> u64 {
        let room = self.room_to_set_aside(memory);
        self.batch_bytes.max(Self::USUAL_BATCH_BYTES) + room / self.threads as u64 / BYTES_PER_BATCH_BYTE
    }

    /// What a batch of so many bases takes beyond what is foreseen for a thread.
    pub(crate) fn beyond_thread(&self, bases: u64) -> u64 {
        bases.saturating_sub(self.batch_bytes.max(Self::USUAL_BATCH_BYTES)) * BYTES_PER_BATCH_BYTE
    }

    /// The least memory for which a batch may have so many bases.
    pub fn minimum_for_batch(&self, bases: u64) -> u64 {
        /// The divisions between the memory and the pool round down.
        const ROUNDING_BYTES: u64 = 64;
        let bytes = self.beyond_thread(bases) * self.threads as u64;
        self.minimum_to_set_aside(bytes.saturating_sub(TOLERANCE_BYTES) + ROUNDING_BYTES)
    }

    /// The most batches that streams may add to the job, if a node with this much memory is to list its share.
    pub fn most_streamed_batches(&self, memory: u64) -> u64 {
        self.room_to_set_aside(memory) / BYTES_PER_BATCH * self.nodes as u64
    }

    fn room_to_set_aside(&self, memory: u64) -> u64 {
        self.pool_bytes(memory) / 2 + TOLERANCE_BYTES
    }

    /// The most text in a slice of a gzip file. A thread holds it twice, beside the slice's compressed bytes and its reads.
    pub fn most_slice_bytes(&self, memory: u64) -> u64 {
        self.slicing_bytes(memory) / self.threads as u64 * 2 / 5
    }

    /// What all threads of a node have for their slices of files.
    pub fn slicing_bytes(&self, memory: u64) -> u64 {
        self.ingest_bytes(memory) + self.threads as u64 * OWN_SLICE_BYTES
    }

    /// The part of a node's `memory` that is free for reading files, which comes before the table needs any.
    pub fn ingest_bytes(&self, memory: u64) -> u64 {
        memory.saturating_sub(self.overhead())
    }

    /// The threads that may inflate compressed files in parallel, which they do before the pool is in use.
    pub fn inflating_threads(&self, memory: u64) -> usize {
        self.threads.min((memory.saturating_sub(self.overhead()) / BYTES_PER_INFLATER) as usize)
    }

    /// What the decoders of pipes may take. It is half of what reading leaves free, since slices of files need some too.
    pub fn spare_for_pipes(&self, memory: u64) -> u64 {
        (self.ingest_bytes(memory) - self.inflating_threads(memory) as u64 * BYTES_PER_INFLATER) / 2
    }

    fn own_bases(&self) -> u64 {
        self.bases / self.nodes as u64
    }

    fn overhead(&self) -> u64 {
        let (nodes, links, threads) = (self.nodes as u64, self.links as u64, self.threads as u64);
        let team = nodes * BYTES_PER_MEMBER + links * BYTES_PER_LINK + self.send_budget as u64;
        let lists = self.inputs as u64 * (BYTES_PER_INPUT + nodes * BYTES_PER_NAMING)
            + (self.batches / nodes) * BYTES_PER_BATCH;
        let beyond_usual = self.batch_bytes.saturating_sub(Self::USUAL_BATCH_BYTES);
        PROCESS_BYTES
            + team
            + self.window_bytes
            + lists.saturating_sub(OWN_LIST_BYTES)
            + threads * (BYTES_PER_THREAD + beyond_usual * BYTES_PER_BATCH_BYTE)
    }

    /// The size of the pool of a node that has this much memory in all.
    pub fn pool_bytes(&self, memory: u64) -> u64 {
        self.without_slack(memory.saturating_sub(self.overhead()))
    }

    fn with_slack(&self, pool: u64) -> u64 {
        let bytes = pool + (pool / POOL_PER_FAULT_SLACK_BYTE).min(self.threads as u64 * FAULT_SLACK_PER_THREAD);
        bytes + bytes / POOL_PER_SLACK_BYTE
    }

    /// The inverse of [`Self::with_slack`].
    fn without_slack(&self, memory: u64) -> u64 {
        let bytes = memory - memory / (POOL_PER_SLACK_BYTE + 1);
        bytes - (bytes / (POOL_PER_FAULT_SLACK_BYTE + 1)).min(self.threads as u64 * FAULT_SLACK_PER_THREAD)
    }
}

/// A size as `--memory` takes it, rounded up.
pub fn mebibytes(bytes: u64) -> String {
    format!("{}M", bytes.div_ceil(MIB))
}
