//! The faults that a test asks its nodes to inject, and the events that the nodes report back. Both pass through files.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::path::Path;

use serde::{Deserialize, Serialize};
use thresh_cluster::Phase;

/// A point in a node's program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spot {
    pub phase: Phase,
    /// The number of units of work done in that phase. In a phase that has none, waits for other nodes are counted.
    pub steps: u64,
    /// The earliest round in which the spot counts. The rounds that the process has seen are numbered from 0.
    pub round: usize,
    /// The earliest epoch in which the spot counts.
    pub epoch: u64,
    /// Whether the spot is just after a wait for other nodes, when the node no longer says that it is waiting.
    pub is_after_wait: bool,
}

impl Spot {
    /// The team has formed, and has done nothing yet.
    pub const START: Self = Self::new(Phase::INGEST, 0);
    pub const INGEST: Self = Self::new(Phase::INGEST, 2);
    pub const TRIM: Self = Self::new(Phase::named("trim"), 2);
    pub const SCATTER: Self = Self::new(Phase::SCATTER, 4);
    pub const COUNT: Self = Self::new(Phase::COUNT, 1);
    pub const LINK: Self = Self::new(Phase::LINK, 1);
    pub const JOIN: Self = Self::new(Phase::JOIN, 3);
    pub const CLEAN: Self = Self::new(Phase::CLEAN, 3);
    /// The unitigs have been saved, and the passes of cleaning have begun.
    pub const AMID_PASSES: Self = Self::new(Phase::CLEAN, 8);
    pub const SAMPLE: Self = Self::new(Phase::named("sample"), 1);
    pub const PILE: Self = Self::new(Phase::named("pile"), 2);
    /// Some of the node's batches have been looked up in the anchors.
    pub const PLACE: Self = Self::new(Phase::named("anchor"), 2);
    /// Some have been sent to the ends that recruit them.
    pub const RECRUIT: Self = Self::new(Phase::named("recruit"), 2);
    pub const EXTEND: Self = Self::new(Phase::named("extend"), 1);
    pub const THREAD: Self = Self::new(Phase::named("extend"), 12);
    pub const SPELL: Self = Self::new(Phase::named("spell"), 3);
    pub const SPAN: Self = Self::new(Phase::named("span"), 3);
    pub const COMPARE: Self = Self::new(Phase::named("compare"), 2);
    pub const LATER_SCATTER: Self = Self { round: 1, ..Self::SCATTER };
    pub const LATER_CLEAN: Self = Self { round: 1, ..Self::CLEAN };
    /// Part of the node's text has been rendered.
    pub const PUBLISH: Self = Self::new(Phase::PUBLISH, 1);
    /// Unlike [`Spot::JOIN`], it is not within a wait, so a node that is held there does not seem to be waiting.
    pub const BEFORE_JOIN: Self = Self::new(Phase::JOIN, 0);
    /// Between two of join's exchanges.
    pub const AMID_JOIN: Self = Self { is_after_wait: true, ..Self::JOIN };
    /// With three nodes, most of the first file has been saved, and none of the second.
    pub const LATE_INGEST: Self = Self::new(Phase::INGEST, 20);

    pub const fn new(phase: Phase, steps: u64) -> Self {
        Self { phase, steps, round: 0, epoch: 0, is_after_wait: false }
    }

    pub fn after_epoch(self, epoch: u64) -> Self {
        Self { epoch: epoch + 1, ..self }
    }

    pub fn covers(&self, at: &Spot) -> bool {
        (self.phase, self.is_after_wait) == (at.phase, at.is_after_wait)
            && self.steps <= at.steps
            && self.round <= at.round
            && self.epoch <= at.epoch
    }
}

/// What is wrong with a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DiskFault {
    /// Writes stop halfway.
    Full,
    SyncsFail,
    SyncsHang,
    ReadsFail,
    /// Each sync takes 0.4 s, as on a disk that does 20 operations a second.
    SyncsCrawl,
    /// Writes of the manifest go on for as long as the process lives, like one that is slow to begin.
    WritesLinger,
    /// Each read of a saved batch takes a tenth of a second.
    ReadsCrawl,
    BatchWritesHang,
    /// Reads of saved batches hang.
    ReadsHang,
    SpilledReadsHang,
    /// Each read of what has been spilled takes a tenth of a second.
    SpilledReadsCrawl,
    /// Even what the command syncs in its `--state-dir` before its node starts fails with this error, or hangs. If it fails, no manifest can be read either.
    Unusable(Option<i32>),
    /// Every sync in its `--state-dir` fails from the start, but all that is there can be read.
    OnlyReadable,
    /// The command's trial write there finds no room, but what is on the disk can be read.
    FullFromTheStart,
    /// Reads of saved batches fail, and those of the manifest do not.
    BatchesFail,
    /// Both of those two.
    FullAndBatchesFail,
    /// Reads fail of two sectors in each file of batches, which are in the body and the parity of its first batch.
    BadSectors,
    /// Reads fail of the first sector of each such file.
    BadHeader,
    /// The spills of what comes from other nodes hang.
    SpillingHangs,
    /// So do those of the program's own threads.
    AllSpillingHangs,
}

/// What is wrong with a node's output folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutFault {
    /// Writes into drafts fail, as after a file server has been replaced.
    Stale,
    /// They fail since the filesystem has met damage, and has turned read-only.
    ReadOnly,
    /// They fail as calls do that need a descriptor, when the process may have no more.
    NoDescriptors,
    /// What it writes into a draft is seen only by itself. Others see zeros.
    OwnView,
    /// Once it has moved the old contigs away, it stands still.
    HangsInSwap,
    /// The sync of its draft of the contigs finds that there is no room.
    Full,
    /// Moving a part away takes half a second.
    MovesCrawl,
    /// The largest draft takes 24 s to go to the disk.
    SyncsCrawl,
}

/// What is wrong with all of a node's connections to other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkFault {
    /// A fifth of all packets are lost, and are sent again after TCP's time-out.
    Lossy,
    /// They carry few bytes a second.
    Thin,
}

/// A part of an input that all nodes misread as one byte over and over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Damage {
    pub file: String,
    pub range: Range<u64>,
    pub byte: u8,
}

/// All faults that are in force at one time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Script {
    /// Nodes whose assembly stands still at a spot, while their heartbeats and servers go on.
    pub holds: BTreeMap<usize, Spot>,
    /// Whether those seem to compute meanwhile. If not, they are left out as sick once the others have waited for a few seconds.
    pub are_holds_work: bool,
    /// Nodes that panic where they would be held.
    pub panicking: BTreeSet<usize>,
    /// Nodes that take a second over each step.
    pub slow: BTreeSet<usize>,
    /// Nothing gets from the first node to the second.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Nodes that take no new connections, while their old ones go on.
    pub firewalled: BTreeSet<usize>,
    /// Nodes that die as in a power cut: whoever dialled them finds the connection closed only by writing to it.
    pub dying_silently: BTreeSet<usize>,
    /// Frames are doubled, delayed and reordered.
    pub is_garbling: bool,
    /// Wherever a frame contains the first bytes of a pair, they are replaced by the second.
    pub swaps: Vec<(Vec<u8>, Vec<u8>)>,
    pub damage: Vec<Damage>,
    pub disks: BTreeMap<usize, DiskFault>,
    pub links: BTreeMap<usize, LinkFault>,
    pub outs: BTreeMap<usize, OutFault>,
}

/// Something that the rig saw or did.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    Entered(Spot),
    /// The node is being held at this spot, whose epoch and round are those that the node is really in.
    Held(Spot),
    /// A frame, or an attempt to connect, is being held up by a cut.
    Blocked {
        from: usize,
        to: usize,
    },
    Doubled(Phase),
    Overtaken(Phase),
    DiskFailed(DiskFault),
    OutFailed(OutFault),
    /// This much of a file would outlast a power cut.
    Synced {
        file: String,
        bytes: u64,
    },
    /// Something has happened in the output folder of this name.
    Out(String, OutEvent),
}

/// A step towards durable results.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutEvent {
    /// A file with this digest has been synced.
    ContentSynced(u64),
    /// The folder has been synced with these names in it.
    NamesSynced(BTreeSet<String>),
    /// A file is about to get this name.
    Naming(String),
}

/// The folder through which the script and the events pass.
pub struct Board<'a>(pub &'a Path);

impl Board<'_> {
    pub fn script(&self) -> Script {
        fs::read(self.0.join("script")).map_or_else(|_| Script::default(), |it| serde_json::from_slice(&it).unwrap())
    }

    pub fn change(&self, change: impl FnOnce(&mut Script)) {
        let mut script = self.script();
        change(&mut script);
        fs::write(self.0.join("script.next"), serde_json::to_vec(&script).unwrap()).unwrap();
        fs::rename(self.0.join("script.next"), self.0.join("script")).unwrap();
    }

    pub fn record(&self, node: usize, event: Event) {
        let mut log = File::options().append(true).create(true).open(self.0.join("events")).unwrap();
        log.write_all(format!("\n{}", serde_json::json!((node, event))).as_bytes()).unwrap();
    }

    /// Gives all events in order, each with its node. One that is still being written, or whose writer was killed, is
    /// left out.
    pub fn events(&self) -> Vec<(usize, Event)> {
        let log = fs::read_to_string(self.0.join("events")).unwrap_or_default();
        log.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    }
}
