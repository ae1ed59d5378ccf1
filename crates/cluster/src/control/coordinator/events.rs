//! What goes into the coordinator, and what comes out of it and of its parts.

use std::sync::Arc;
use std::time::Duration;

use crate::protocol::job_state::{Command, JobState};

pub(crate) enum Event {
    Tick,
    /// The result of [`Effect::Probe`].
    Probed {
        node: usize,
        is_gone: bool,
    },
    /// The result of [`Effect::CheckLink`]. It is `None` if the leader could not reach the node that was to check.
    LinkChecked {
        from: usize,
        to: usize,
        works: Option<bool>,
    },
    /// The job state has changed.
    Committed(Arc<JobState>),
    /// The last proposal has been committed or refused.
    Answered,
    /// A client has more reads to come.
    ClientSeen,
    /// A client wants the job to end without its contigs.
    Stop,
}

#[derive(Debug)]
pub(crate) enum Effect {
    Propose(Command),
    /// See whether this node's process is still there.
    Probe(usize),
    /// Have one node try to connect to another within this time.
    CheckLink {
        from: usize,
        to: usize,
        limit: Duration,
    },
    /// Tell the user.
    Warn(String),
}

/// Why a heartbeat was not taken.
pub(crate) enum Rejection {
    /// The process has yet to introduce itself to this leader.
    Unknown,
    /// The process must wait until this group is gone. Either its job has succeeded and the process has been started for
    /// the next one, or the group is about to give way.
    Early,
    Refused(String),
}

/// What a part of the coordinator wants done. No part changes another's state.
pub(super) enum Order {
    /// Leave out this live member, for this reason.
    Evict(usize, String),
    /// The same for a member that has kept the others waiting for longer than this cost of an epoch.
    EvictSick(usize, String, Duration),
    /// Start a new epoch, even if no member is lost.
    Rebuild(String),
    Fail(String),
    Do(Effect),
}
