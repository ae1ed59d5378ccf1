//! What nodes and clients say to each other, besides the messages of a team. It is all plain data.
//!
//! Every request may be repeated, delayed or overtaken without harm.

pub mod copies;
pub mod directory;
pub mod encoding;
pub mod holdings;
pub mod job_state;
pub mod messages;
pub mod raft;
pub mod status;
pub mod view;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

use self::directory::Directory;
use self::messages::{Heartbeat, JobUpdate};
use self::raft::{GroupId, Presence, RaftRequest, RaftResponse, VoterId};
use self::status::Status;
use crate::binding::{Binding, StreamRecords};
use crate::source::{BatchDigests, BatchId, BatchVersion, SourceChecksum, SourceId, hash_of};
use crate::spec::Location;

/// Which of `size` members takes a batch from clients, or reconciles its replicas.
pub(crate) fn primary(id: BatchId, size: usize) -> usize {
    (hash_of(&id.source).wrapping_add(id.ordinal) % size as u64) as usize
}

/// What a connection is for. The dialler says so in its greeting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    Calls,
    /// A link of the team of one epoch.
    Link {
        job: u64,
        epoch: u64,
        from: usize,
    },
    /// The calls of a client that means a job in which this node has an OUT with this digest.
    CallsForOut {
        node: usize,
        digest: u64,
    },
    /// A new connection for a link.
    Renewal {
        job: u64,
        epoch: u64,
        request: thresh_exchange::Request,
    },
}

/// What a node does with a replica before it answers: it only writes it, or it also syncs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Durability {
    Write,
    Sync,
}

/// Tells a request for tasks from all others.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct PleaId {
    pub epoch: u64,
    /// The caller, and the number of the request among its own in that epoch, from 1.
    pub rank: usize,
    pub serial: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// To any node: is it there?
    Ping,
    /// To any node: the latest that it has heard from the leader.
    JobUpdate,
    /// To any node: see whether a new connection to another carries a large ping within this time.
    CheckLink { to: usize, limit: Duration },
    /// To any node: pass this encoded request on to another, which the sender cannot reach, and return its answer.
    Forward { to: usize, request: Bytes },
    /// To a node, from a command with `--force` and this OUT that has found it running with other reads.
    Supersede { out: PathBuf },
    /// To a node, from a command that cannot read its files: the inputs that the node has declared.
    Inputs,
    /// To any node, from the one at this address, which is looking for a leader, or `leads` and does not hear that node.
    Presence { from: usize, address: String, leads: bool },
    /// From one voter to another.
    Raft { group: GroupId, to: VoterId, request: Box<RaftRequest> },
    /// To the leader, from a node.
    Heartbeat(Box<Heartbeat>),
    /// To any node, from one that knows: the job with this id has succeeded with this result. The sender is
    /// named if it has recorded that.
    Succeeded { from: Option<usize>, job: u64, success: job_state::Success },
    /// To the leader.
    Status,
    /// To the leader, from a client that has more reads to come, and may be waiting for an acknowledgement.
    StillSubmitting,
    /// To the leader: a stream has no more batches.
    Close { source: SourceId, checksum: SourceChecksum, audience: thresh_files::Audience },
    /// To the leader: end the job.
    Stop,
    /// To a member of that epoch: save this batch on two nodes.
    Submit { epoch: u64, id: BatchId, batch: Bytes },
    /// To every member of that epoch: from now on, refuse other reads than these, which have been saved.
    Bind { epoch: u64, source: SourceId, bindings: BTreeMap<u64, Binding> },
    /// To every member of that epoch: which of these batches, each an ordinal and a digest, has it synced?
    Holds { epoch: u64, source: SourceId, batches: Vec<(u64, u64)> },
    /// To every member of that epoch, before `Close`: bind the stream to this list, and sync it.
    PrepareClose { epoch: u64, source: SourceId, digests: BatchDigests },
    /// To a member of that epoch: store the second replica of a batch.
    Replicate { epoch: u64, version: BatchVersion, batch: Bytes, durability: Durability },
    /// To a fellow member: grant the caller some of its tasks.
    Steal { id: PleaId, plea: thresh_exchange::Plea },
    /// To any node: who owns which k-mers.
    Directory,
    /// To an owner: the counts of k-mers, each with its place under that plan.
    Lookup { plan: u64, keys: Bytes },
    /// To the leader, from a node that has been asked for the directory: whether the job with this id still serves lookups.
    IsServing { job: u64 },
    /// To any node: send these bytes back.
    Echo(Bytes),
    /// To a fellow member: keep a further copy of a portion of a checkpoint.
    Copy { key: u64, version: u64, portion: u64, body: Bytes },
    /// To any node: sync the replicas that it has been sent.
    Sync {
        /// If it is given, only a member of that team may answer. A later process of its node may have lost what it was sent.
        epoch: Option<u64>,
    },
    /// To any node of the job with this id that is not leaving, whether or not there is a team.
    Copier { job: u64, request: CopierRequest },
    /// To any node: which process is it?
    Incarnation,
    /// To a few members, from this node, whose process is about to end for a panic.
    Panicked(usize),
}

/// What the [copier](crate::copier) asks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CopierRequest {
    /// Which of these batches, each with its digest, does it hold?
    Holds(Vec<(BatchId, u64)>),
    /// The same, once it has read as many of them as it can in a few seconds.
    HoldsSound(Vec<(BatchId, u64)>),
    /// To a node that has answered that with [`Response::Introduce`], since it knows of no job.
    KeepManifest(Box<job_state::JobManifest>),
    KeepRecords(StreamRecords),
    KeepBatch(BatchVersion, Bytes),
    /// Which files could it hand over, if it had to leave?
    Files,
}

impl Request {
    /// The closing of a stream that this process has read.
    pub fn closing(source: SourceId, checksum: SourceChecksum) -> Self {
        Self::Close { source, checksum, audience: thresh_files::Audience::of_inputs() }
    }

    /// A ping that fills a packet each way, even a jumbo frame. A link with a wrong MTU loses only such packets.
    pub const LARGE_PING: Self = Self::Echo(Bytes::from_static(&[0; 10_000]));

    /// Whether it is a client's request that may be large, and so must not share a connection with urgent ones.
    pub fn is_bulky(&self) -> bool {
        matches!(
            self,
            Self::Submit { .. }
                | Self::Holds { .. }
                | Self::PrepareClose { .. }
                | Self::Lookup { .. }
                | Self::Echo(_)
                | Self::Copier { request: CopierRequest::KeepBatch(..), .. }
        )
    }

    /// Wraps this request, so that whichever node gets it passes it on to `to`.
    pub fn forwarded_to(&self, to: usize) -> Self {
        Self::Forward { to, request: postcard::to_stdvec(self).expect("requests can be encoded").into() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Response {
    Done,
    /// Not now, or not here. Ask again once the job has moved on.
    Later(String),
    /// Asking again will not help.
    Refused(String),
    /// This node does not lead, and thinks that the given one does.
    NotLeader(Option<usize>),
    /// To a heartbeat: this node has no leader either, and knows that this is not because the job has ended.
    LeaderCrashed,
    /// The leader does not know this process, which should send its heartbeat again with a hello.
    Introduce,
    /// The same, but the leader has this job and [version](JobManifest::sources_version), so the hello may be
    /// [abridged](messages::Hello::abridged).
    IntroduceBriefly((u64, u64)),
    JobUpdate(Box<JobUpdate>),
    Presence(Box<Presence>),
    Raft(Box<RaftResponse>),
    Status(Box<Status>),
    Directory(Directory),
    Counts(Vec<u64>),
    Inputs(crate::source::ShownInputs),
    /// Not yet, but the work that must come first has just made progress. So the caller's time limit begins anew.
    Advancing(String),
    /// The leader is seeing to it, and will soon be gone. So ask it again, and no other node.
    Underway,
    Echo(Bytes),
    /// The batch is saved, but its stream is closed, and this team has lost what would show that the batch belongs to it.
    SavedInDoubt,
    /// The answer to a request for the directory, with the id of the job that gives it.
    OfJob(u64, Box<Response>),
    /// The batch is saved, but without the third copy that the job asks for.
    SavedTwice,
    /// The answer to [`Request::Holds`], and to [`Request::PrepareClose`] once the list is saved.
    Held(Box<copies::Held>),
    /// The answer to [`CopierRequest::Holds`], with where the node runs.
    HeldAt(Location, FixedBitSet),
    /// The answer to [`CopierRequest::KeepBatch`] of a node that has no use for that version.
    Unwanted,
    /// The answer to [`CopierRequest::Files`], with where the node runs.
    FilesAt(Location, Vec<SourceId>),
    Incarnation(u64),
    /// The answer to [`Request::Steal`].
    Tasks(Vec<thresh_exchange::Task>),
}
