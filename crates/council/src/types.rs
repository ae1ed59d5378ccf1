//! The types that `openraft` is instantiated with.

use std::fmt;

use openraft::alias;
use serde::{Deserialize, Serialize};

use crate::Rank;

/// A Raft identity. It is created empty once, and lives on one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SeatId {
    pub rank: Rank,
    /// The incarnation that was recruited to it; `None` for a founding seat.
    pub recruit: Option<u64>,
}

impl SeatId {
    /// A vote for this closes its term to all.
    pub const NOBODY: Self = Self { rank: Rank::MAX, recruit: None };

    pub fn founding(rank: Rank) -> Self {
        Self { rank, recruit: None }
    }

    pub fn recruited(rank: Rank, incarnation: u64) -> Self {
        Self { rank, recruit: Some(incarnation) }
    }
}

impl fmt::Display for SeatId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.recruit {
            None => write!(formatter, "{}", self.rank),
            Some(incarnation) => write!(formatter, "{}/{incarnation:x}", self.rank),
        }
    }
}

/// A command or a ledger, encoded, so that only the state machine need know their types.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Encoded(pub Vec<u8>);

impl Encoded {
    pub fn new(value: &impl Serialize) -> Self {
        Self(postcard::to_stdvec(value).expect("ledgers and commands can be encoded"))
    }
}

impl fmt::Display for Encoded {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} bytes", self.0.len())
    }
}

impl fmt::Debug for Encoded {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Tells one council from another. It is the incarnation of the process that drew it.
pub(crate) type Charter = u64;

/// A command, as the log holds it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub charter: Charter,
    pub command: Encoded,
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.command.fmt(formatter)
    }
}

openraft::declare_raft_types!(pub(crate) Types: D = Proposal, R = (), NodeId = SeatId, Node = ());

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LeaderId = alias::LeaderIdOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Membership = openraft::Membership<SeatId, ()>;
pub(crate) type Metrics = openraft::RaftMetrics<Types>;
pub(crate) type Snapshot = alias::SnapshotOf<Types, Encoded>;
pub(crate) type SnapshotMeta = alias::SnapshotMetaOf<Types>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
