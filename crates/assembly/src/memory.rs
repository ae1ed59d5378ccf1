//! How much memory a node needs, and how it divides what it is given. `journal/memory.md` has the measurements.
//!
//! | Consumer | When memory is short |
//! |---|---|
//! | The process, its links and its send buffers | They are fixed. |
//! | Each thread's batch, or its hash tables | Tables stay small, and count a large shard in several parts. |
//! | Super-k-mers, kept shards and spares | They spill to disk. |
//! | A large shard's distinct super-k-mers, and a large partition's solid k-mers | They evict the row above. |
//! | Fragments, rescued k-mers, and the graph phases with their inboxes | Nothing helps: they set the minimum. |
//!
//! What the first two rows are sure to take is the *overhead*. The rest of a node's memory, less some slack for the
//! allocator, is the node's [`Pool`], in which the other rows take turns. The size of the graph is guessed until
//! counting has measured it.

use thresh_pool::Pool;
use thresh_rules::Options;
use thresh_table::{shard_bytes, wire_bytes};

const MIB: u64 = 1 << 20;

/// Code, stacks and the runtime.
const PROCESS_BYTES: u64 = 20 * MIB;
/// The plan, the placement and each thread's list of shards grow with the team.
const BYTES_PER_MEMBER: u64 = 8 << 10;
/// What a link holds in TLS and in the frame being read, if it is busy.
const BYTES_PER_LINK: u64 = 192 << 10;
/// A batch of the default size, as text or as messages; or else two hash tables and a shard's distinct super-k-mers.
const BYTES_PER_THREAD: u64 = 10 * MIB;
/// The same for each further word in a k-mer.
const BYTES_PER_THREAD_AND_WORD: u64 = 4 * MIB;
/// What a thread needs besides to inflate a slice of a gzip file.
const BYTES_PER_INFLATER: u64 = 16 * MIB;
/// However short memory is, this many times the size of a shard is kept free for a thread's tables.
const WORK_PER_SHARD_BYTE: u64 = 2;
/// What an allocator wastes grows with what it is asked for, so there is a byte of slack for so many of the budget.
const BUDGET_PER_SLACK_BYTE: u64 = 15;
/// A fault frees all that was under way, and the allocator gives back only some of it. The slack for that is at most
/// this much for each thread, and at most a byte for so many of the budget.
const FAULT_SLACK_PER_THREAD: u64 = 8 * MIB;
const BUDGET_PER_FAULT_SLACK_BYTE: u64 = 6;
/// No node is started with a smaller budget, so a graph of this size always fits.
const LEAST_BUDGET: u64 = 4 * MIB;

const SEND_BYTES_PER_THREAD: usize = 2 << 20;
const SEND_BYTES_PER_LINK: usize = 128 << 10;
const MOST_SEND_BYTES: usize = 16 << 20;

/// The peak of the graph phases for each byte of fragments: for unitigs alone, and when their ends meet at junctions.
const GRAPH_PER_FRAGMENT_BYTE: [f64; 2] = [3.5, 9.0];
/// The peak when rescue finds much, for each byte of fragments and each byte of what it finds.
const RESCUE_PER_FRAGMENT_BYTE: f64 = 5.0;
const RESCUE_PER_RESCUED_BYTE: f64 = 3.5;
/// Bytes of super-k-mers for each byte of fragments, in a repetitive genome at 40x.
const WIRE_PER_FRAGMENT_BYTE: u64 = 18;
/// Kept shards take a byte for each base of the reads at this k. Fewer super-k-mers repeat as k grows, so their size
/// is in proportion to k.
const K_OF_A_KEPT_BYTE: u64 = 80;
/// From this k on, coverage is so low that the threshold is guessed, and few solid k-mers are kept.
const K_OF_GUESSING: usize = 111;
/// Kept shards are then as large as at this k.
const K_OF_EQUAL_KEEPING: usize = 45;
const READ_BASES: u64 = 150;
const GREATEST_K: usize = 127;

/// What the memory of a node depends on.
#[derive(Clone, Debug)]
pub struct Workload {
    /// The bases in the reads of the whole job.
    pub bases: u64,
    /// The share of their super-k-mers that senders spare by combining. Nodes do not count on any.
    pub share_spared: f64,
    /// What is assembled.
    pub options: Options,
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
    /// The send budget that suits its threads, whose bursts it evens out, and its links, which each fill a frame.
    pub fn usual_send_budget(&self) -> usize {
        (self.threads * SEND_BYTES_PER_THREAD).max(self.links * SEND_BYTES_PER_LINK).min(MOST_SEND_BYTES)
    }

    /// With less than this, a node cannot assemble any input.
    pub fn floor(&self) -> u64 {
        self.overhead() + LEAST_BUDGET
    }

    /// The least with which it can assemble this input, if that is as repetitive as wheat and has a coverage of 40.
    pub fn minimum(&self) -> u64 {
        self.minimum_for(self.fragment_bytes())
    }

    /// With this much it writes little to disk but the batches. The first round has the most super-k-mers, and the
    /// last the largest tables and kept shards.
    pub fn liked(&self) -> u64 {
        let peak = self.round_bytes(self.k()).max(self.round_bytes(self.greatest_k()));
        self.overhead() + self.with_slack(peak).max(LEAST_BUDGET)
    }

    /// What it writes to disk besides the batches, if it has this much memory.
    pub fn spilled(&self, memory: u64) -> u64 {
        self.liked().saturating_sub(memory)
    }

    /// The minimum of a node whose fragments have this size.
    pub(crate) fn minimum_for(&self, fragment_bytes: u64) -> u64 {
        self.overhead() + self.graph_bytes(fragment_bytes).max(LEAST_BUDGET)
    }

    /// What is left of `memory` for the table and the graph.
    pub fn pool(&self, memory: u64, spill_dir: &std::path::Path) -> std::sync::Arc<Pool> {
        Pool::new(self.without_slack(memory.saturating_sub(self.overhead())), spill_dir)
    }

    /// The threads that may inflate compressed files in parallel, which they do before the table needs any memory.
    pub fn inflating_threads(&self, memory: u64) -> usize {
        self.threads.min((memory.saturating_sub(self.overhead()) / BYTES_PER_INFLATER) as usize)
    }

    /// What is kept free for the threads to count shards of this size.
    pub(crate) fn work_bytes(&self, shard_bytes: u64) -> u64 {
        self.threads as u64 * WORK_PER_SHARD_BYTE * shard_bytes
    }

    /// A guess at the size of its fragments.
    pub(crate) fn fragment_bytes(&self) -> u64 {
        self.bins_bytes(self.k()) / WIRE_PER_FRAGMENT_BYTE
    }

    /// The peak of the graph phases, with the fragments themselves.
    pub(crate) fn graph_bytes(&self, fragment_bytes: u64) -> u64 {
        let ends_meet = !self.options.unitigs || self.options.gfa;
        (fragment_bytes as f64 * GRAPH_PER_FRAGMENT_BYTE[usize::from(ends_meet)]) as u64
    }

    /// The size of fragments whose graph would be as large as that of these, once rescue has added to them. What threads
    /// have for counting long k-mers is idle by then.
    pub(crate) fn with_rescued(&self, fragment_bytes: u64, rescued_bytes: u64) -> u64 {
        let peak = fragment_bytes as f64 * RESCUE_PER_FRAGMENT_BYTE + rescued_bytes as f64 * RESCUE_PER_RESCUED_BYTE;
        let idle = self.threads as u64 * self.long_kmer_bytes();
        fragment_bytes.max(((peak - idle as f64) / GRAPH_PER_FRAGMENT_BYTE[1]) as u64)
    }

    fn long_kmer_bytes(&self) -> u64 {
        (self.greatest_k() as u64 - 1) / 32 * BYTES_PER_THREAD_AND_WORD
    }

    fn overhead(&self) -> u64 {
        let (nodes, links, threads) = (self.nodes as u64, self.links as u64, self.threads as u64);
        let per_thread = BYTES_PER_THREAD + self.long_kmer_bytes();
        let sending = self.send_budget as u64;
        PROCESS_BYTES + nodes * BYTES_PER_MEMBER + links * BYTES_PER_LINK + sending + threads * per_thread
    }

    fn with_slack(&self, budget: u64) -> u64 {
        let bytes = budget + (budget / BUDGET_PER_FAULT_SLACK_BYTE).min(self.threads as u64 * FAULT_SLACK_PER_THREAD);
        bytes + bytes / BUDGET_PER_SLACK_BYTE
    }

    /// The inverse of [`Self::with_slack`].
    fn without_slack(&self, memory: u64) -> u64 {
        let bytes = memory - memory / (BUDGET_PER_SLACK_BYTE + 1);
        bytes - (bytes / (BUDGET_PER_FAULT_SLACK_BYTE + 1)).min(self.threads as u64 * FAULT_SLACK_PER_THREAD)
    }

    /// The most that a round asks of the budget. Kept shards take the place of the super-k-mers as those are counted.
    fn round_bytes(&self, k: usize) -> u64 {
        let bins = (self.bins_bytes(k) as f64 * (1.0 - self.share_spared)) as u64;
        let scattering = bins + self.work_bytes(shard_bytes(k, self.kmers_at(k), self.nodes));
        let counting = self.kept_bytes(k) + self.tables_bytes(k);
        let walking = self.graph_bytes(self.fragment_bytes()) + self.kept_bytes(k).max(self.fragment_bytes());
        scattering.max(counting).max(walking)
    }

    fn tables_bytes(&self, k: usize) -> u64 {
        self.work_bytes(shard_bytes(k, self.kmers_at(k), self.nodes))
    }

    fn kept_bytes(&self, k: usize) -> u64 {
        let keeps_shards = !self.options.unitigs || self.options.min_count.is_none();
        let like_k = if k < K_OF_GUESSING { k } else { K_OF_EQUAL_KEEPING };
        if keeps_shards { self.bases / self.nodes as u64 * like_k as u64 / K_OF_A_KEPT_BYTE * 5 / 4 } else { 0 }
    }

    /// One node's super-k-mers.
    fn bins_bytes(&self, k: usize) -> u64 {
        wire_bytes(k, self.kmers_at(k)) / self.nodes as u64
    }

    fn k(&self) -> usize {
        self.options.first_k(|k| self.kmers_at(k))
    }

    fn greatest_k(&self) -> usize {
        let chosen = || if self.options.unitigs { self.k() } else { GREATEST_K };
        self.options.ks.last().copied().unwrap_or_else(chosen)
    }

    fn kmers_at(&self, k: usize) -> u64 {
        self.bases.div_ceil(READ_BASES) * (READ_BASES + 1 - k as u64)
    }
}

/// A size as `--memory` takes it, rounded up.
pub fn mebibytes(bytes: u64) -> String {
    format!("{}M", bytes.div_ceil(MIB))
}
