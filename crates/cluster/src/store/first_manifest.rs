//! Translates a manifest of the first release into JSON.
//!
//! That release wrote its types with `postcard`, which records no names, and so depends on the order and the type of every
//! field and variant. These are copies of those types. **Never change them.** Their fields mean what those of the same names in
//! [`crate::protocol::job_state`] do.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Gives the sequence number and the manifest.
pub(super) fn decode(body: &[u8]) -> Option<(u64, Vec<u8>)> {
    let (sequence, manifest): (u64, Manifest) = postcard::from_bytes(body).ok()?;
    Some((sequence, serde_json::to_vec(&manifest).ok()?))
}

#[derive(Serialize, Deserialize)]
struct Manifest {
    job: u64,
    sources: Vec<Source>,
    arguments: Arguments,
    view: View,
    voters: Vec<usize>,
    faults: Vec<Fault>,
    has_lost_touch: bool,
}

#[derive(Serialize, Deserialize)]
struct Source {
    id: u64,
    declared: Declared,
    closed: Option<SourceChecksum>,
}

#[derive(Serialize, Deserialize)]
struct SourceChecksum {
    batches: u64,
    digest: u64,
}

#[derive(Serialize, Deserialize)]
struct Declared {
    name: String,
    pairing: Pairing,
    kind: SourceKind,
    batch_size: u64,
    identities: Vec<FileIdentity>,
    ignores_mates: bool,
}

#[derive(Serialize, Deserialize)]
enum Pairing {
    Single,
    Interleaved,
    WithFile(String),
    MatePairs(String),
}

#[derive(Serialize, Deserialize)]
enum SourceKind {
    File(FileFacts),
    AbsentFile,
    Stream,
}

#[derive(Serialize, Deserialize)]
struct FileFacts {
    size: u64,
    stamp: u64,
    fingerprint: u64,
    batches: Option<u64>,
    is_compressed: bool,
    likely_text_bytes: u64,
    long_window_bytes: u64,
}

#[derive(Serialize, Deserialize)]
struct FileIdentity {
    path: String,
    start: u64,
    host: u64,
    device_and_inode: (u64, u64),
}

#[derive(Serialize, Deserialize)]
struct Arguments {
    naming_nodes: usize,
    namers: BTreeMap<u64, Vec<Range<usize>>>,
    outs: BTreeMap<usize, Out>,
    processes: BTreeMap<usize, Process>,
    mending: Mending,
    touched: BTreeMap<u64, (usize, u64)>,
    awaited_pipes: BTreeMap<u64, usize>,
}

#[derive(Serialize, Deserialize)]
struct Out {
    digest: u64,
    force: bool,
}

#[derive(Serialize, Deserialize)]
struct Process {
    since: u64,
    incarnation: u64,
    has_returned: bool,
    host: u64,
    moves: Vec<(u64, u64)>,
}

#[derive(Serialize, Deserialize)]
enum Mending {
    Possible,
    Refused,
    Awaited,
}

#[derive(Serialize, Deserialize)]
struct View {
    epoch: u64,
    absent: Vec<usize>,
    predecessors: BTreeMap<u64, Vec<usize>>,
    suppliers: Vec<usize>,
    link_timeout: Duration,
    spread: Spread,
    doubted: BTreeSet<u64>,
}

#[derive(Serialize, Deserialize)]
enum Spread {
    OneHost,
    Hosts,
    Racks,
}

#[derive(Serialize, Deserialize)]
struct Fault {
    at_seconds: f64,
    phase: String,
    node: Option<usize>,
    what: String,
}
