//! What the council offers, and what it needs from its surroundings.

use std::io;
use std::pin::Pin;
use std::sync::Arc;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

/// A node's fixed number within its job. At most one process has a given rank at a time.
pub type Rank = u32;

/// A future that borrows nothing.
pub type BoxFuture<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// The replicated state. It and its commands are encoded with `postcard`.
pub trait Ledger: Default + Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// A change to the ledger.
    type Command: Serialize + DeserializeOwned + Send + 'static;

    /// Makes the change. The outcome must depend on nothing but the ledger and the command.
    fn apply(&mut self, command: Self::Command);
}

/// This process's place in the job.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node.
    pub rank: Rank,
    /// Random, and new each time a process starts.
    pub incarnation: u64,
    /// Ranks run from 0 to `nodes - 1`.
    pub nodes: u32,
    /// The founding voters, the same on every node. Their number (1 to 5) is the size that the council keeps.
    pub seeds: Vec<Rank>,
    /// A hash of the job's identity. The messages and the disk state of other jobs are ignored.
    pub job: u64,
}

/// Calls to other nodes.
pub trait Peers: Send + Sync + 'static {
    /// Passes `request` to [`Council::handle`] on `rank`, and returns the answer.
    ///
    /// It needs no time-out, but the future may be dropped, and a slow call must not hold up later ones.
    /// `ConnectionRefused` must mean that the process is surely gone.
    fn call(&self, rank: Rank, request: Vec<u8>) -> BoxFuture<io::Result<Vec<u8>>>;
}

/// One durable blob.
pub trait Slate: Send + Sync + 'static {
    /// What was last stored, if anything.
    fn load(&self) -> io::Result<Option<Vec<u8>>>;

    /// Replaces the blob atomically, and resolves once it is synced. Calls never overlap.
    fn store(&self, blob: Vec<u8>) -> BoxFuture<io::Result<()>>;
}

/// A live node, which could be made a voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Candidate {
    /// The node.
    pub rank: Rank,
    /// Its [`Config::incarnation`].
    pub incarnation: u64,
    /// Equal for nodes that share a machine.
    pub host: u32,
}

/// What a member knows. On other nodes it is empty, or as it was when they were last members.
#[derive(Clone, Debug, Default)]
pub struct Standing<L> {
    /// The leader, as far as this node has heard lately.
    pub leader: Option<Rank>,
    /// The term, while this node leads and has applied all earlier entries. No two leaders show the same term.
    pub leading: Option<u64>,
    /// The voters, in ascending order.
    pub voters: Vec<Rank>,
    /// Whether this node leads, no change of voters is under way, and the seat of each answers. A node that is back
    /// without its seat is among the voters until it has been given a new one, but is of no help.
    pub is_whole: bool,
    /// The result of a prefix of the committed commands. It only moves forward, unless old disks undo commands.
    pub ledger: Arc<L>,
}

/// This node does not lead, or stopped leading while a proposal was under way. Such a proposal may still be committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this node does not lead the council")]
pub struct NotLeader;

/// One node's view of the replicated ledger.
pub trait Council<L: Ledger>: Send + Sync + 'static {
    /// Resolves once `command` is committed and shows in this node's [`Standing`], or that shows the term to be over.
    fn propose(&self, command: L::Command) -> BoxFuture<Result<(), NotLeader>>;

    /// Follows this node's [`Standing`].
    fn watch(&self) -> watch::Receiver<Standing<L>>;

    /// Tells a leader which nodes are live, itself included, so that it can replace the voters that are not.
    fn set_candidates(&self, candidates: Vec<Candidate>);

    /// Hints that the process of `rank` is gone. If it led, and does not deny it promptly, an election starts at once.
    fn suspect_leader(&self, rank: Rank);

    /// Answers a [`Peers::call`].
    fn handle(&self, request: Vec<u8>) -> BoxFuture<Vec<u8>>;
}
