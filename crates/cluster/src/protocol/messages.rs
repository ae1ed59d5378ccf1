//! What a node and its leader tell each other. Neither a heartbeat nor a job update grows with the number of nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
pub(crate) use thresh_assembly::Phase;
use thresh_report::Fault;

use super::job_state::Outcome;
use crate::config::Location;
use crate::source::{Declared, Source, SourceChecksum, SourceId};

/// The first team waits this long after the latest arrival for nodes that have not come.
pub(crate) const GATHERING: Duration = Duration::from_secs(5);
/// No link is given up after a shorter silence.
pub(crate) const LEAST_LINK_TIMEOUT: Duration = Duration::from_secs(6);

/// The time between a node's heartbeats. It grows with the job so that the leader hears at most a thousand a second.
pub(crate) fn heartbeat_interval(nodes: usize) -> Duration {
    Duration::from_millis(nodes.max(250) as u64)
}

/// What a node says of itself once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The first job that this process has heard of, which is the only one that it will join.
    pub job: Option<u64>,
    pub spec: BTreeMap<String, String>,
    pub location: Location,
    pub inputs: Vec<Declared>,
    /// A digest of the path of its OUT.
    pub out: u64,
    /// What it has heard of that job. A job state from old disks may be behind it.
    pub recollection: Recollection,
}

/// The facts in the job state that nodes and clients rely on never to be undone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Recollection {
    pub epoch: u64,
    pub closed: BTreeMap<SourceId, SourceChecksum>,
}

impl Recollection {
    pub fn of(job_update: &JobUpdate) -> Self {
        let sources = job_update.sources.iter().flat_map(|sources| sources.iter());
        let closed = sources.filter_map(|source| Some((source.id, source.closed?))).collect();
        Self { epoch: job_update.view.epoch, closed }
    }

    pub fn merge(&mut self, other: &Self) {
        self.epoch = self.epoch.max(other.epoch);
        self.closed.extend(&other.closed);
    }
}

/// How a node's part in its epoch stands. The leader hears of a change at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum State {
    #[default]
    Working,
    /// All that can be read has been, and streams are still open.
    AwaitingStreams,
    /// The team has found the contigs in place. The node answers lookups, or waits for the job to end.
    Published,
    /// Batches are missing that no member can supply.
    Paused(String),
    /// The team cannot go on. The fault is with the links to these nodes or, if there are none, with this one.
    Broken { accused: Vec<usize>, cause: String },
    /// The job has come to this end.
    Reached(Outcome),
}

/// How far a node has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    pub epoch: u64,
    pub state: State,
    /// Rises with each phase. A team that skips stages comes to a stage at the same position as one that ran them, so
    /// positions can be compared between epochs.
    pub position: u32,
    /// 0 before the first round.
    pub k: usize,
    pub phase: Phase,
    /// Units of this phase's work.
    pub done: u64,
    pub total: u64,
    /// Whether it is held up by other nodes at this moment.
    pub waiting: bool,
    /// Whether the input is complete, and all that it holds of it is synced.
    pub saved: bool,
    /// Where the contigs are, if the work is over and this node has seen them in its own output folder.
    pub published: Option<String>,
    /// Whether a sync has been under way for longer than a link may be silent, or the node has been left out and its
    /// program has not ended.
    pub is_stuck: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub node: usize,
    pub incarnation: u64,
    /// Rises with each beat, so that a late one cannot undo a newer.
    pub number: u64,
    pub hello: Option<Hello>,
    pub report: Report,
    /// The version of the last job update. The answer is held back while it would be the same.
    pub version: u64,
    pub sources_version: Option<u64>,
}

/// What the leader tells a node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct JobUpdate {
    /// Differs whenever the rest does.
    pub version: u64,
    pub job: u64,
    pub leader: usize,
    /// Where to look if the leader is lost.
    pub voters: Vec<usize>,
    pub view: View,
    /// Whether the process that asked is a member of the team.
    pub admitted: bool,
    pub sources_version: u64,
    /// Left out before the first epoch, and if the node has this version.
    pub sources: Option<Arc<Vec<Source>>>,
    pub faults: Vec<Fault>,
    /// Whether a client has asked a job that serves lookups to end.
    pub is_stopping: bool,
    pub outcome: Option<Outcome>,
}

/// A view, told by who is not in it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct View {
    pub epoch: u64,
    /// Ascending.
    pub absent: Vec<usize>,
    pub link_timeout: Duration,
    pub spans_hosts: bool,
}

impl View {
    /// How long saving a batch may take. A busy disk is slower than any link.
    pub fn disk_timeout(&self) -> Duration {
        4 * self.link_timeout.max(LEAST_LINK_TIMEOUT)
    }

    /// The node number of each rank of the team.
    pub fn members(&self, nodes: usize) -> Vec<usize> {
        (0..nodes).filter(|node| self.absent.binary_search(node).is_err()).collect()
    }
}
