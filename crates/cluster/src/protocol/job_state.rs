//! The replicated state of a job.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use thresh_report::Fault;

use crate::source::{Declared, Source, SourceChecksum, SourceId, hash_of};

/// Older faults are forgotten, which bounds the job state and the job updates.
const MOST_FAULTS: usize = 200;

/// The facts that outlive any node, and any restart of the whole job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobState {
    /// Drawn when the job is founded.
    pub(crate) job: Option<u64>,
    pub(crate) sources: Arc<Vec<Source>>,
    /// What each node named when it first joined. If all name the same, that is under node 0.
    pub(crate) declarations: BTreeMap<usize, Vec<SourceId>>,
    pub(crate) view: ViewRecord,
    pub(crate) faults: Vec<Fault>,
    /// Whether a client has asked the job to end as soon as its contigs are confirmed to exist.
    pub(crate) is_stopping: bool,
    /// With the incarnations that it applies to. Processes started later begin a new run on the same sources.
    pub(crate) outcome: Option<(Outcome, BTreeSet<u64>)>,
}

/// The team of one epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ViewRecord {
    /// 0 before the first team.
    pub(crate) epoch: u64,
    /// Each member's node number and incarnation.
    pub(crate) members: BTreeMap<usize, u64>,
    /// A digest of the OUT of each node that has been a member since the team was last wholly new.
    pub(crate) outs: BTreeMap<usize, u64>,
    /// How long a link between members may be silent.
    pub(crate) link_timeout: Duration,
    /// Whether the job has two hosts, up or down. If so, no batch is acknowledged that is only on one.
    pub(crate) spans_hosts: bool,
}

/// How a job ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The contigs are complete, verified and in place. The text says where: a path, and its host.
    Published(String),
    /// The input is at fault, so what has been saved of it is of no more use.
    BadInput(String),
    /// The same command resumes, once what the message names has been seen to.
    Failed(String),
}

/// A change to the job state. Applying one twice does no harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Gives the job its identity.
    Found(u64),
    /// Commits the job to the inputs that a node names.
    Declare(usize, Vec<Declared>),
    /// Ends a stream.
    Close(SourceId, SourceChecksum),
    /// Starts an epoch, because of these faults.
    Regroup(ViewRecord, Vec<Fault>),
    /// Has a job that serves lookups confirm its contigs and end.
    Stop,
    /// Ends the run of these incarnations.
    End(Outcome, BTreeSet<u64>),
    /// Forgets a run that has ended, and keeps its sources.
    Restart,
    /// Several changes in one entry.
    All(Vec<Command>),
}

impl thresh_council::Ledger for JobState {
    type Command = Command;

    fn apply(&mut self, command: Command) {
        match command {
            Command::Found(job) => self.job = self.job.or(Some(job)),
            Command::Declare(slot, inputs) => self.declare(slot, inputs),
            Command::Close(id, checksum) => {
                for source in Arc::make_mut(&mut self.sources).iter_mut().filter(|source| source.id == id) {
                    source.closed.get_or_insert(checksum);
                }
            }
            Command::Regroup(view, faults) if view.epoch > self.view.epoch => {
                self.view = view;
                self.faults.extend(faults);
                self.faults.drain(..self.faults.len().saturating_sub(MOST_FAULTS));
            }
            Command::Regroup(..) => {}
            Command::End(outcome, incarnations) => drop(self.outcome.get_or_insert((outcome, incarnations))),
            Command::Stop => self.is_stopping = true,
            Command::Restart => {
                self.is_stopping = false;
                self.outcome = None;
                self.faults.clear();
                self.view.members.clear();
            }
            Command::All(commands) => commands.into_iter().for_each(|command| self.apply(command)),
        }
    }
}

impl JobState {
    /// Whether it holds a job yet.
    pub fn is_founded(&self) -> bool {
        self.job.is_some()
    }

    fn declare(&mut self, slot: usize, inputs: Vec<Declared>) {
        let Some(job) = self.job.filter(|_| !self.declarations.contains_key(&slot)) else { return };
        let named = self.declarations.entry(slot).or_default();
        let sources = Arc::make_mut(&mut self.sources);
        for declared in inputs {
            let id = declared.id(job).expect("absent files are never committed to");
            named.push(id);
            if sources.iter().all(|source| source.id != id) {
                sources.push(Source { id, declared, closed: None });
            }
        }
    }

    pub(crate) fn source(&self, id: SourceId) -> Option<&Source> {
        self.sources.iter().find(|source| source.id == id)
    }

    /// Differs whenever the sources do, even from those of a job state that has been lost or rolled back.
    pub(crate) fn sources_version(&self) -> u64 {
        hash_of(&self.sources.iter().map(|source| (source.id, source.closed)).collect::<Vec<_>>())
    }

    /// Says how inputs differ from those that the job has committed to under `slot`.
    pub(crate) fn changed_input(&self, slot: usize, inputs: &[Declared]) -> Option<String> {
        let job = self.job?;
        let named: Vec<&Source> = self.declarations.get(&slot)?.iter().filter_map(|&id| self.source(id)).collect();
        if let Some(dropped) = named.iter().find(|old| inputs.iter().all(|new| new.name != old.declared.name)) {
            return Some(format!("{dropped} is no longer named"));
        }
        inputs.iter().find_map(|new| match named.iter().find(|old| old.declared.name == new.name) {
            None => Some(format!("`{}` was not among them", new.name)),
            Some(old) if new.id(job).map_or(old.is_stream(), |id| id != old.id) => Some(format!("{old} has changed")),
            Some(_) => None,
        })
    }
}
