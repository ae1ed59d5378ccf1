//! What goes into the coordinator, and what comes out of it and of its parts.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::protocol::job_state::{Command, JobState, Link};

pub(crate) enum Event {
    Tick,
    /// An [`Effect::Probe`] has found this node's process gone.
    Gone(usize),
    /// When an [`Effect::CheckLinks`] was ordered, and whether each link works.
    /// If the leader could not ask a node, its link to that one is broken.
    LinksChecked(Duration, Vec<(Link, bool)>),
    /// The job state has changed.
    Committed(Arc<JobState>),
    /// The last proposal has been committed or refused.
    Answered,
    /// A client has more reads to come.
    ClientSeen,
    /// A node that has yet to join is getting on with the check of its disk.
    NodeStarting,
}

#[derive(Debug)]
pub(crate) enum Effect {
    Propose(Command),
    /// See whether this node's process is still there.
    Probe(usize),
    /// See whether a new connection can be made over each of these links within this time.
    CheckLinks {
        ordered: Duration,
        links: BTreeSet<Link>,
        limit: Duration,
    },
    /// Tell the user.
    Warn(String),
}

/// What a part of the coordinator wants done. No part changes another's state.
pub(super) enum Order {
    /// Leave out this live member, for this reason. A sick one has kept the others waiting for longer than this cost of an epoch.
    Evict(usize, String, Option<Duration>),
    /// Start a new epoch, even if no member is lost.
    Rebuild(String),
    Do(Effect),
}
