//! A job as its leader sees it.

use serde::{Deserialize, Serialize};
use thresh_assembly::Course;
use thresh_report::Fault;

use super::job_state::Outcome;
use super::messages::Phase;

/// What `thresh status` shows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// Rises each time that the team changes.
    pub epoch: u64,
    /// The node that gave this status.
    pub leader: usize,
    /// The nodes that vote in the Raft group.
    pub voters: Vec<usize>,
    /// Whether all of them are alive, and none is about to be replaced.
    pub is_raft_group_whole: bool,
    /// The rounds and stages that the job will run, as far as they are known.
    pub course: Course,
    /// That of the slowest member.
    pub phase: Phase,
    /// The round's k, or 0 before the first round.
    pub k: usize,
    /// Units of this phase's work that are done.
    pub done: u64,
    /// Units in all, or 0 if that is not known.
    pub total: u64,
    /// The bytes of input text in a batch, which is the unit of ingesting and of scattering.
    pub batch_size: u64,
    /// Whether all input is synced on as many live hosts and racks as the job keeps it on.
    pub saved: bool,
    /// Whether the contigs are in place.
    pub published: bool,
    /// Streams that no client has closed yet.
    pub open_streams: Vec<String>,
    /// Nodes that all the others have been waiting for.
    pub waiting_for: Vec<usize>,
    /// Why the job cannot go on, if it cannot.
    pub pause: Option<Pause>,
    /// How it ended, if it has.
    pub outcome: Option<Outcome>,
    /// Every node that the job was started with.
    pub nodes: Vec<NodeStatus>,
    /// What it has survived.
    pub faults: Vec<Fault>,
}

/// A job that cannot go on waits for a time, and then fails.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pause {
    /// What is missing, and what to do.
    pub reason: String,
    /// Until it fails.
    pub seconds_left: u64,
}

impl Pause {
    /// Divides the lines of its warning. What follows is indented, and so cannot pass for another message.
    pub const LINE_BREAK: &str = ";\n    ";
}

/// One node of a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its number.
    pub node: usize,
    /// Its host, if it has been heard from.
    pub host: Option<String>,
    /// Its part in the job.
    pub role: Role,
    /// How far it has come, if it is a member.
    pub phase: Option<Phase>,
}

/// A node's part in a job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// In the present team.
    Member,
    /// Alive, and waiting to be needed.
    Standby,
    /// Dead, silent, or never started.
    Absent,
}
