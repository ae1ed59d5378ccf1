//! The part of `run.json` that every kind of job has.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::Timing;

/// The input, timings and faults of a finished job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Job {
    /// The version of `thresh`.
    pub version: String,
    /// The names of the files and streams that were read.
    pub sources: Vec<String>,
    /// Nodes that the job was started with.
    pub nodes: usize,
    /// Distinct hosts among them.
    pub hosts: usize,
    /// Copies kept of each batch of reads.
    pub copies: usize,
    /// Reads in the input.
    pub reads: u64,
    /// Pairs among those reads. Each counts as two reads.
    pub pairs: u64,
    /// Letters in those reads, N included.
    pub bases: u64,
    /// The time from the start of the job until its results were published.
    pub wall_seconds: f64,
    /// The user and system time of the nodes that finished the job.
    pub cpu_seconds: f64,
    /// The sum of the most memory that each of them had resident.
    pub peak_memory_bytes: u64,
    /// The time of each phase, in order. A phase appears again in each round, and when a fault makes it start again.
    pub phases: Vec<PhaseTime>,
    /// For each phase, the bytes that the nodes which finished the job sent to each other, with relaying and encryption.
    pub sent_bytes: BTreeMap<String, u64>,
    /// The faults that the job survived, in order.
    pub faults: Vec<Fault>,
    /// The nodes that finished the job.
    pub per_node: Vec<NodeLoad>,
    /// Where the time went, if the job had several hosts or `--steps`.
    #[serde(default)]
    pub timing: Option<Timing>,
}

impl Job {
    /// Each phase once, in the order in which they first ran.
    pub fn phase_names(&self) -> Vec<&str> {
        let mut seen = std::collections::BTreeSet::new();
        self.phases.iter().map(|time| time.phase.as_str()).filter(|name| seen.insert(*name)).collect()
    }
}

/// One uninterrupted run of a phase.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PhaseTime {
    /// The name of the phase, such as `ingest`, `trim`, `count` or `publish`.
    pub phase: String,
    /// The round's k, or 0 before the first round.
    pub k: usize,
    /// When the phase began, in seconds since the start of the job.
    pub start_seconds: f64,
    /// How long the phase took.
    pub seconds: f64,
}

/// Something that went wrong and was survived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// When the fault happened, in seconds since the start of the job.
    pub at_seconds: f64,
    /// The phase that it interrupted.
    pub phase: String,
    /// The node concerned, if it was one.
    pub node: Option<usize>,
    /// What happened, in words.
    pub what: String,
}

/// A connection that stalled or broke. Unless it was given up, that was no fault of the job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectionEvent {
    /// When that was acted on, in seconds since the start of the node.
    pub at_seconds: f64,
    /// The node at the other end.
    pub node: usize,
    /// What was done and why, with the kernel's figures for the connection.
    pub what: String,
}

/// What one node did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeLoad {
    /// Its number in the job.
    pub node: usize,
    /// The host that it ran on.
    pub host: String,
    /// The bytes of super-k-mers that it received for its own part of the table. Copies of batches and messages that it
    /// only relayed are not included.
    pub received_bytes: u64,
    /// Its counting work: insertions into the tables of super-k-mers and of k-mers.
    pub inserts: u64,
    /// Messages of inserts that it sent or relayed.
    pub insert_messages: u64,
    /// Their total size.
    pub insert_message_bytes: u64,
    /// Messages of all exchanges that it sent or relayed.
    pub messages: u64,
    /// Connections that its exchange kept open.
    pub connections: usize,
    /// The first few that stalled or broke.
    #[serde(default)]
    pub connection_events: Vec<ConnectionEvent>,
    /// Messages that it handled as the leader.
    pub leader_messages: u64,
    /// The time that a barrier takes when no node is late for it.
    pub barrier_seconds: f64,
    /// The most memory that it had resident.
    pub peak_rss_bytes: u64,
    /// The most that its send buffers held.
    pub peak_send_buffer_bytes: u64,
    /// The bytes of the batches of reads that it holds on its disk, first and second copies together.
    pub saved_bytes: u64,
    /// What it moved to disk to stay within its memory.
    pub spilled_bytes: u64,
    /// User and system time.
    pub cpu_seconds: f64,
    /// For each phase, the time that it spent on its own work rather than waiting at barriers.
    pub busy_seconds: BTreeMap<String, f64>,
    /// For each phase, its user and system time.
    pub phase_cpu_seconds: BTreeMap<String, f64>,
    /// For each phase, the bytes that it sent or relayed.
    pub sent_bytes: BTreeMap<String, u64>,
}
