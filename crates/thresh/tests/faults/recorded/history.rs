//! The history of a job: what its clients sent and got back, which faults were injected, and how its nodes ended.
//!
//! The file holds one JSON value on each line: first what is [`Expected`], then each [`Event`] with its time in
//! seconds.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use thresh_report::Fault;

/// The files that must be the reference's too, though not every kind of assembly has them.
const OTHER_RESULTS: [&str; 7] =
    ["graph.gfa", "alternates.fa", "contigs.tsv", "scaffolds.fa", "scaffolds.agp", "sequences.tsv", "copies.tsv"];

/// The right answers, and the facts about the job that decide what it owes its clients.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Expected {
    /// The [`digest`] of the reference's results.
    pub digest: String,
    /// The count of each canonical k-mer in the reads. For a large job it holds only a sample.
    pub counts: BTreeMap<String, u64>,
    /// For a large job these are not known, and the digest vouches for the spectrum.
    pub totals: Option<Totals>,
    /// The number of reads in each stream.
    pub streams: Vec<usize>,
    /// The host of each node, if the nodes are on this machine.
    pub hosts: Vec<usize>,
    /// Whether the job was started with `--serve`.
    pub serves: bool,
    pub ending: Ending,
}

/// How the job must end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Ending {
    /// It must finish, and no node may fail unless the history says so
    #[default]
    Finish,
    /// It must finish, unless it lost the disks of two hosts before it had recovered from the first loss
    #[value(skip)]
    FinishIfSurvivable,
    /// It must either finish or fail with an error
    Either,
    /// It must fail with an error
    Fail,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub reads: u64,
    pub bases: u64,
    pub kmers_total: u64,
    pub kmers_distinct: u64,
    pub spectrum: BTreeMap<u64, u64>,
}

/// What becomes of the disk of a node that is killed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Disk {
    Intact,
    /// It is replaced by an earlier backup, or is empty if none was made.
    Old,
    Corrupt,
    Empty,
    /// It is lost, and the node never comes back.
    Gone,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// A client is about to have been given this many of the stream's true reads.
    Offered {
        stream: usize,
        reads: usize,
    },
    /// A client is about to be given the end of this stream.
    Ended(usize),
    /// A batch was acknowledged. If it is altered, it holds other reads than the true stream does.
    Saved {
        stream: usize,
        ordinal: usize,
        reads: usize,
        is_altered: bool,
    },
    Closed {
        stream: usize,
        batches: usize,
    },
    ClientExit {
        code: Option<i32>,
        error: String,
        sent_altered_reads: bool,
    },
    Lookup {
        asked: Vec<String>,
        answers: Vec<(String, u64)>,
    },
    Fault {
        kind: String,
        nodes: Vec<usize>,
        disk: Disk,
    },
    /// From now on, these nodes are certainly paused or dead.
    Down(Vec<usize>),
    /// From now on, these nodes may run.
    Up(Vec<usize>),
    /// The job has recovered from all faults so far, of which it reports these.
    Recovered(Vec<Fault>),
    /// The test gave up waiting for something while these nodes ran.
    TimedOut {
        waiting_for: String,
        running: Vec<usize>,
    },
    /// A node ended by itself. For a node on another machine, only the exit code is known.
    NodeExit {
        node: Option<usize>,
        code: Option<i32>,
        error: Option<String>,
    },
    Panic(String),
    /// Results with this [`digest`] were seen in an output folder.
    Output(String),
    /// These figures were in an output folder at the end.
    Totals(Totals),
    /// Whether nodes are allowed to fail from now on, as long as they say why.
    MayFail(bool),
    /// The job must report the loss of exactly those nodes that were killed.
    OnlyKilledMayBeLost,
}

/// Each event is written at once, so that the file is of use even if the test is killed.
pub struct History {
    began: Instant,
    entries: Mutex<(Vec<Event>, File)>,
}

impl History {
    pub fn create(path: &Path, expected: &Expected) -> Self {
        let mut file = File::create(path).unwrap();
        file.write_all((serde_json::to_string(expected).unwrap() + "\n").as_bytes()).unwrap();
        Self { began: Instant::now(), entries: Mutex::new((Vec::new(), file)) }
    }

    pub fn load(path: &Path) -> (Expected, Vec<Event>) {
        let text = fs::read_to_string(path).unwrap();
        let (expected, events) = text.split_once('\n').unwrap();
        let events = events.lines().map(|line| serde_json::from_str::<(f32, Event)>(line).unwrap().1);
        (serde_json::from_str(expected).unwrap(), events.collect())
    }

    pub fn add(&self, event: Event) {
        let (events, file) = &mut *self.entries.lock();
        let line = serde_json::to_string(&(self.began.elapsed().as_secs_f32(), &event)).unwrap() + "\n";
        file.write_all(line.as_bytes()).unwrap();
        events.push(event);
    }

    pub fn read<T>(&self, read: impl FnOnce(&[Event]) -> T) -> T {
        read(&self.entries.lock().0)
    }
}

/// The same as `cat contigs.fa spectrum.tsv | sha256sum | cut -c1-16`. A missing spectrum gives a wrong digest.
/// Those of the [`OTHER_RESULTS`] that exist follow these two, in that order. An evaluation has `errors.bed` first.
pub fn digest(out: &Path) -> Option<String> {
    let (contigs, spectrum) = (File::open(last_file(out)?), fs::read(out.join("spectrum.tsv")));
    let mut hash = Sha256::new();
    io::copy(&mut contigs.ok()?, &mut hash).unwrap();
    hash.update(spectrum.unwrap_or_default());
    OTHER_RESULTS.iter().for_each(|name| hash.update(fs::read(out.join(name)).unwrap_or_default()));
    Some(format!("{:x}", hash.finalize())[..16].to_owned())
}

/// The file that shows an assembly or an evaluation to be finished, if it is there.
pub fn last_file(out: &Path) -> Option<PathBuf> {
    ["contigs.fa", "errors.bed"].map(|name| out.join(name)).into_iter().find(|path| path.exists())
}

pub fn read_spectrum(out: &Path) -> BTreeMap<u64, u64> {
    let text = fs::read_to_string(out.join("spectrum.tsv")).unwrap();
    let rows = text.lines().map(|line| line.split_once('\t').unwrap());
    rows.map(|(count, kmers)| (count.parse().unwrap(), kmers.parse().unwrap())).filter(|row| row.1 > 0).collect()
}

/// The events that describe an output folder after the job has ended. There are none if it holds no contigs.
pub fn final_results(out: &Path) -> Vec<Event> {
    let Some(digest) = digest(out) else { return Vec::new() };
    let run: serde_json::Value = serde_json::from_slice(&fs::read(out.join("run.json")).unwrap()).unwrap();
    let [reads, bases, kmers_total, kmers_distinct] =
        ["reads", "bases", "kmers_total", "kmers_distinct"].map(|name| run[name].as_u64().unwrap());
    let totals = Totals { reads, bases, kmers_total, kmers_distinct, spectrum: read_spectrum(out) };
    vec![Event::Output(digest), Event::Totals(totals)]
}

/// The last error or panic in a process's output, or else its last line.
pub fn last_error(output: &str) -> String {
    let error = output.lines().rfind(|line| line.starts_with("error") || line.contains("panicked"));
    error.or(output.trim().lines().last()).unwrap_or_default().chars().take(600).collect()
}
