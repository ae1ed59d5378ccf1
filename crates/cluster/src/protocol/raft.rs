//! The types with which `openraft` is instantiated, and the messages that voters send each other.

use std::fmt;
use std::time::Duration;

use openraft::alias::{LogIdOf, VoteOf};
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse};
use serde::{Deserialize, Serialize};

use super::holdings::Holdings;
use super::job_state::Command;
use crate::spec::Location;

openraft::declare_raft_types!(pub(crate) Types: D = Command, R = (), NodeId = VoterId, Node = ());

/// A Raft node id. It names a process, so a node that restarts and has forgotten its votes is a different voter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct VoterId {
    pub node: usize,
    pub incarnation: u64,
}

impl fmt::Display for VoterId {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}/{:x}", self.node, self.incarnation)
    }
}

/// Names a Raft group. Of two groups that meet, the one with the greater id goes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct GroupId {
    /// One more than that of any group that the founder had heard of. It is 0 for "no group".
    pub generation: u64,
    /// The incarnation of the process that founded the group, which is random.
    pub founder: u64,
    /// Raft's heartbeat interval. The founder chooses it to suit the network, and all time-outs follow from it.
    pub heartbeat_interval: Duration,
    /// Whether it was founded without most of the last team. It then gives way to any group that was not.
    pub is_minority: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RaftRequest {
    Append(AppendEntriesRequest<Types>),
    PreVote(VoteRequest<Types>),
    Vote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RaftResponse {
    /// The entries have been appended, up to this one.
    Appended(Option<LogIdOf<Types>>),
    /// They have not, because the receiver has voted in a later term.
    HigherVote(VoteOf<Types>),
    /// They have not, because the receiver's log lacks this entry.
    Conflict(LogIdOf<Types>),
    Vote(VoteResponse<Types>),
    Transferred(TransferLeaderResponse<Types>),
    /// The receiver has joined a later group, so the sender should leave its own.
    Superseded,
    /// The voter is not here: its process has ended, or has left the group.
    Absent,
}

/// What a node tells another that is looking for a leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Presence {
    pub incarnation: u64,
    pub location: Location,
    /// The latest Raft group that it has joined.
    pub group: GroupId,
    /// Whether it has heard from a leader in the last few seconds.
    pub has_leader: bool,
    /// Whether its job is over, and it only stays to tell others.
    pub has_ended: bool,
    pub last_team: LastTeam,
    /// It is empty while the node has a leader.
    pub holdings: Holdings,
}

/// Who ran the job in the latest epoch that a node knows of, in this run or an earlier one. A later one is greater.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LastTeam {
    pub epoch: u64,
    pub voters: Vec<usize>,
    /// It is empty before the first team, and after a run that has succeeded.
    pub members: Vec<usize>,
}
