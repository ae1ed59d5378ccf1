//! The state of a job: the part that outlives a run, and the part that Raft replicates during one.

use std::borrow::Borrow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use thresh_files::Audience;
use thresh_reads::{Reading, Stamp};
use thresh_report::Fault;

use super::view::View;
use crate::likeness::Likeness;
use crate::provenance::{AssemblyVersion, LaneDigest};
use crate::source::{Declared, Source, SourceChecksum, SourceId, hash_of};

/// Older faults are forgotten, which bounds the manifest and the job updates.
const MOST_FAULTS: usize = 200;

/// The facts that outlive any node, and any restart of the whole job. Every node keeps a copy on its disk.
///
/// Copies of one job's manifest can be merged: the id and the streams never change, a stream that is closed in any copy
/// is closed, and the rest is taken from the copy with the highest epoch. That includes the files, which change only when
/// a job is resumed with a mended one, before its next epoch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct JobManifest {
    /// Drawn at random once all inputs have been named. It is 0 until then.
    pub job: u64,
    pub sources: Arc<Vec<Source>>,
    pub arguments: Arc<Arguments>,
    /// The latest team.
    pub view: View,
    /// The nodes that were voters when the manifest was last heard from a leader.
    pub voters: Vec<usize>,
    pub faults: Vec<Fault>,
    /// Whether a process has since given up for want of a leader, and could not tell whether the job went on.
    pub has_lost_touch: bool,
    /// Whether no process with the folder of this copy has been a member.
    #[serde(default)]
    pub is_blank: bool,
}

/// Says which reads a job has, as far as that is known.
#[derive(Clone, Copy)]
pub(crate) struct JobKey {
    pub job: u64,
    /// A digest of its sources, and of what its streams were closed with. It is `None` while one is open.
    pub closings: Option<u64>,
}

impl JobKey {
    pub fn new(job: u64, sources: &[Source]) -> Self {
        let closings: Option<Vec<_>> = sources.iter().filter(|it| it.is_stream()).map(|it| it.closed).collect();
        Self { job, closings: closings.map(|it| hash_of(&(it, digest_of_ids(sources)))) }
    }
}

fn digest_of_ids(sources: &[Source]) -> u64 {
    sources.iter().map(|source| source.id).fold(0, u64::wrapping_add)
}

/// What each node was started with, so that a process that is meant for another job is not taken for a restarted one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Arguments {
    /// How many nodes have named inputs, or none. If all must name the same, only node 0 counts.
    pub naming_nodes: usize,
    /// The nodes that named each source. They are kept as runs, since a thousand nodes may all name a thousand files.
    pub namers: BTreeMap<SourceId, Vec<Range<usize>>>,
    /// The OUT of each node that has been a member since all nodes were last restarted together.
    pub outs: BTreeMap<usize, Out>,
    /// The process that was last made a member for each node. One that it has replaced may still be alive.
    pub processes: BTreeMap<usize, Process>,
    pub mending: Mending,
    pub touched: Touched,
    /// The closed streams of pipes that the job has been resumed with, until they are closed again, each with the node that
    /// compares it with its saved reads.
    pub awaited_pipes: BTreeMap<SourceId, usize>,
    /// How clients make batches of the job's streams. By other rules, the same reads might not match those that are bound.
    #[serde(default = "first_reading")]
    pub reading: Reading,
    /// Who may read the results, by the files that the job began with and the streams that have been closed.
    #[serde(default)]
    pub audience: Audience,
}

/// The manifests of the first release have no such field.
fn first_reading() -> Reading {
    Reading::First
}

/// The files that a restarted node has shown with another stamp than the job began with, each with that node and stamp.
/// They may have been edited, which must not be forgotten if the node is lost before it has read them through.
pub(crate) type Touched = BTreeMap<SourceId, (usize, Stamp)>;

/// Whether the next command may name a mended file in place of one that the job began with. Only a job with a stream
/// needs that, since any other can start afresh. Of two copies of one epoch, the greater counts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Mending {
    /// The job has not got to the end of its reads, so a file may have damage that it has not met.
    Possible,
    #[default]
    Refused,
    /// It has met a damaged file, and has not read all of its files since. Reading stops at the first damage, so any of
    /// the others may need mending too.
    Awaited,
}

impl Mending {
    /// Whether `new` may take the place of `old`. The next sample's reads may have got that path instead, or a copy that is
    /// not whole yet. So it must begin with the same reads and be no shorter, or else be vouched for by the user. If no
    /// damage has been met, it needs all of that.
    pub fn admits(self, new: &Declared, old: &Declared, is_vouched_for: bool) -> bool {
        match self {
            Self::Possible => is_vouched_for && new.mends(old, false),
            Self::Refused => false,
            Self::Awaited => new.mends(old, is_vouched_for),
        }
    }
}

impl Arguments {
    pub fn awaits_mending(&self) -> bool {
        self.mending == Mending::Awaited
    }

    /// Those of the job's sources that are listed under this node.
    pub fn named_by<'a>(&self, node: usize, sources: &'a [Source]) -> impl Iterator<Item = &'a Source> {
        sources.iter().filter(move |source| self.names(node, source))
    }

    pub fn names(&self, node: usize, source: &Source) -> bool {
        self.namers[&source.id].iter().any(|run| run.contains(&node))
    }
}

/// A process that has been a member. Of two for one node, the greater has replaced the other.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Process {
    /// The epoch in which it took the node's place, or 0 if it is known to be the node's first.
    pub since: u64,
    pub incarnation: u64,
    /// Whether it had worked on the job before that, and then been replaced.
    pub has_returned: bool,
    /// A digest of the name of its host. One host may have several addresses.
    pub host: u64,
    /// Each epoch in which the node came to another host, in order, with the host that it had before.
    pub moves: Vec<(u64, u64)>,
    /// A digest of its address, if the user has chosen that.
    #[serde(default)]
    pub address: Option<u64>,
    /// See [`Hello::ip`](super::messages::Hello::ip).
    #[serde(default)]
    pub ip: Option<IpAddr>,
    /// Whether it has said that it leaves the job, or the user has said that it is gone.
    #[serde(default)]
    pub has_left: bool,
    /// The incarnations of the node's earlier processes that may only be cut off. A list that has been emptied is the later news.
    #[serde(default)]
    pub replaced: Reverse<Vec<u64>>,
    /// Whether one of those was replaced along with most of a team, which may go on serving lookups.
    #[serde(default)]
    pub has_replaced_majority: bool,
    /// The IP addresses of the node's earlier processes, where those differ from this one's.
    #[serde(default)]
    pub former_ips: BTreeSet<IpAddr>,
}

impl Process {
    /// Whether the user has chosen this address for it.
    pub fn is_at(&self, address: &str) -> bool {
        self.address == Some(hash_of(&address))
    }
}

/// The host of each node in the team of an epoch.
pub(crate) fn hosts_in(epoch: u64, processes: &BTreeMap<usize, Process>) -> BTreeMap<usize, u64> {
    let host = |it: &Process| it.moves.iter().find(|&&(since, _)| epoch < since).map_or(it.host, |&(_, former)| former);
    processes.iter().map(|(&node, process)| (node, host(process))).collect()
}

/// What a node's command says about its OUT.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Out {
    /// A digest of the path.
    pub digest: u64,
    /// Whether the command has `--force`.
    pub force: bool,
}

/// What the Raft group replicates. It is lost when the group is, and the next leader rebuilds it from the manifests.
#[derive(Clone, Debug, Default)]
pub(crate) struct JobState {
    pub manifest: JobManifest,
    /// What formed the present team. It is empty if an earlier group did.
    pub team: ViewChange,
    /// How a client has asked the job to end, if one has.
    pub stop: Option<Stop>,
    pub outcome: Option<Outcome>,
}

/// A node's stay in quarantine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stay {
    /// How often it has been left out.
    pub times: u32,
    /// How many of the stays before this one have lasted to their end.
    pub served: u32,
    /// What is left of the stay.
    pub length: Duration,
    /// What was wrong with it, if it was left out for keeping the others waiting.
    pub sickness: Option<String>,
}

/// Two node numbers, the lesser first.
pub(crate) type Link = (usize, usize);

pub(crate) fn link(a: usize, b: usize) -> Link {
    (a.min(b), a.max(b))
}

/// The result with which a job has succeeded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Success {
    /// Where the contigs are: a path, and its host.
    pub place: String,
    /// The digest of the reads that their receipt has. It tells them from what the job has made of other reads before.
    pub reads: Option<u64>,
    /// The files among those reads.
    pub files: Vec<LaneDigest>,
    /// See [`crate::Provenance::assemblies`].
    pub assemblies: Vec<BTreeSet<AssemblyVersion>>,
    /// The one host that is known to have the results of a stream, if the job has another. In a node's own outcome it is
    /// set only if the results are in parts or are not on that node's host, whose saved reads are then the second copy.
    pub only_host: Option<String>,
    /// In a node's own outcome, whether its host is that one. The saved reads of other hosts are then the second copy.
    pub is_only_here: bool,
    /// The most that any member's record has said.
    pub keeping: crate::Keeping,
}

/// How a job ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The contigs are complete, verified and in place.
    Published(Success),
    /// The input is at fault, so what has been saved of it is of no more use.
    BadInput(String),
    /// The input, the options or the user have ended the job, so the same command would fail again. What has been saved
    /// is kept, since it may be all that there is of a stream.
    Refused(String),
    /// Nodes, disks or the network have failed. The same command resumes, once they work again.
    Failed(String),
}

/// A change to the job state. Applying one twice does no harm.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Command {
    /// Makes this the group's job, unless it has one.
    Adopt(Box<JobManifest>),
    /// Ends a stream, unless it has been ended. For an [awaited pipe](Arguments::awaited_pipes), it says what that has brought.
    Close(SourceId, SourceChecksum, Audience),
    /// Sets [`Arguments::mending`].
    SetMending(Mending),
    /// Starts an epoch.
    ChangeView(Box<ViewChange>),
    /// Records a client's wish that the job end.
    Stop(Stop),
    /// Ends the run.
    End(Outcome),
}

impl Command {
    pub fn adopt(manifest: JobManifest) -> Self {
        Self::Adopt(Box::new(manifest))
    }
}

/// Why a job fails after [`Stop::WithoutContigs`].
pub(crate) const STOPPED: &str = "stopped by a client";

/// Why a job fails once two of its nodes have panicked. The others would meet the same bug, one after another.
pub const PANICS_RECUR: &str = "nodes have panicked again and again, so thresh has a bug; please report their messages";

/// How a job ends that a client has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stop {
    /// It has published, and succeeds as soon as its contigs are confirmed to exist.
    WithContigs,
    /// It fails at once.
    WithoutContigs,
}

/// A new team, and the faults that made it necessary.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ViewChange {
    pub view: View,
    /// The process that is each member.
    pub incarnations: BTreeMap<usize, u64>,
    pub outs: BTreeMap<usize, Out>,
    pub processes: BTreeMap<usize, Process>,
    pub touched: Touched,
    /// The links between live nodes that are known to be broken.
    pub broken_links: BTreeSet<Link>,
    /// The nodes that have been left out alive.
    pub quarantine: BTreeMap<usize, Stay>,
    pub faults: Vec<Fault>,
}

/// `openraft` needs this for its log messages.
impl fmt::Display for Command {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{self:?}")
    }
}

impl JobState {
    pub fn apply(&mut self, command: Command) {
        let manifest = &mut self.manifest;
        match command {
            Command::Adopt(adopted) if manifest.job == 0 => *manifest = *adopted,
            Command::Close(source, checksum, audience) => {
                manifest.restrict_to(audience);
                self.close(source, checksum);
            }
            Command::ChangeView(change) if change.view.epoch > manifest.view.epoch => {
                self.team = ViewChange::clone(&change);
                let arguments = Arc::make_mut(&mut manifest.arguments);
                (manifest.view, arguments.processes) = (change.view, change.processes);
                (arguments.outs, arguments.touched) = (change.outs, change.touched);
                manifest.faults.extend(change.faults);
                manifest.faults.drain(..manifest.faults.len().saturating_sub(MOST_FAULTS));
            }
            Command::Adopt(_) | Command::ChangeView(_) => {}
            Command::SetMending(mending) => Arc::make_mut(&mut manifest.arguments).mending = mending,
            Command::Stop(stop) => self.stop = self.stop.max(Some(stop)),
            Command::End(outcome) => drop(self.outcome.get_or_insert(outcome)),
        }
    }

    fn close(&mut self, id: SourceId, checksum: SourceChecksum) {
        let manifest = &mut self.manifest;
        match manifest.source(id).filter(|_| manifest.arguments.awaited_pipes.contains_key(&id)) {
            None => manifest.close(id, checksum),
            Some(pipe) if pipe.closed == Some(checksum) => {
                Arc::make_mut(&mut manifest.arguments).awaited_pipes.remove(&id);
            }
            Some(pipe) => {
                self.outcome.get_or_insert(Outcome::Refused(format!(
                    "an earlier run has saved and closed {pipe}, which has not brought the same reads now; add \
                     --use-saved-pipes to assemble those, or remove the state folder on every host to give others"
                )));
            }
        }
    }
}

impl JobManifest {
    /// The manifest of a new job, given what each node names, in order. A file that several nodes name is one source.
    pub fn new<'a>(job: u64, named: impl IntoIterator<Item = (usize, impl IntoIterator<Item = &'a Declared>)>) -> Self {
        let (mut sources, mut arguments) = (Vec::new(), Arguments::default());
        for (node, inputs) in named {
            arguments.naming_nodes = node + 1;
            for declared in inputs {
                let id = declared.id(job).expect("a node that cannot find its files is refused");
                let runs = arguments.namers.entry(id).or_default();
                if runs.is_empty() {
                    sources.push(Source { id, declared: declared.clone(), closed: None });
                }
                match runs.last_mut() {
                    Some(run) if run.end >= node => run.end = node + 1,
                    _ => runs.push(node..node + 1),
                }
            }
        }
        if sources.iter().any(Source::is_stream) && !sources.iter().all(Source::is_stream) {
            arguments.mending = Mending::Possible;
        }
        Self { job, sources: Arc::new(sources), arguments: Arc::new(arguments), ..Self::default() }
    }

    pub fn source(&self, id: SourceId) -> Option<&Source> {
        self.sources.iter().find(|source| source.id == id)
    }

    pub fn key(&self) -> JobKey {
        JobKey::new(self.job, &self.sources)
    }

    pub fn has_had_out(&self, node: usize, digest: u64) -> bool {
        self.arguments.outs.get(&node).is_some_and(|out| out.digest == digest)
    }

    /// Whether the node has been a member with an OUT that has another digest.
    pub fn has_other_out(&self, node: usize, digest: u64) -> bool {
        self.arguments.outs.get(&node).is_some_and(|out| out.digest != digest)
    }

    pub fn has_stream(&self) -> bool {
        self.sources.iter().any(Source::is_stream)
    }

    pub fn has_open_stream(&self) -> bool {
        self.sources.iter().any(Source::is_open)
    }

    pub fn close(&mut self, id: SourceId, checksum: SourceChecksum) {
        if let Some(index) = self.sources.iter().position(|source| source.id == id && source.is_open()) {
            Arc::make_mut(&mut self.sources)[index].closed = Some(checksum);
        }
    }

    /// Takes in the closings of another copy.
    pub fn close_like(&mut self, other: &Self) {
        other.closings().for_each(|(source, checksum)| self.close(source, checksum));
        self.restrict_to(other.arguments.audience);
    }

    pub fn restrict_to(&mut self, audience: Audience) {
        if audience < self.arguments.audience {
            Arc::make_mut(&mut self.arguments).audience = audience;
        }
    }

    /// The streams that have been closed, each with what it was closed with.
    pub fn closings(&self) -> impl Iterator<Item = (SourceId, SourceChecksum)> {
        self.sources.iter().filter_map(|source| Some((source.id, source.closed?)))
    }

    /// Differs whenever the sources or the arguments do. They grow with the job, so they are sent only then.
    pub fn sources_version(&self) -> u64 {
        let Arguments {
            naming_nodes: _,
            namers: _,
            reading: _,
            audience: _,
            outs,
            processes,
            mending,
            touched,
            awaited_pipes,
        } = &*self.arguments;
        let closings = Vec::from_iter(self.closings());
        hash_of(&(self.job, digest_of_ids(&self.sources), closings, outs, processes, mending, touched, awaited_pipes))
    }

    /// If the job admits them, takes the mended files among the `inputs` of `node` in place of their sources. They get new
    /// ids, so nothing that was saved of the damaged ones counts.
    pub fn take_mended<'a>(&mut self, node: usize, inputs: impl Iterator<Item = &'a Declared>, is_vouched_for: bool) {
        let mending = self.arguments.mending;
        for new in inputs.filter(|_| mending != Mending::Refused) {
            let is_mended = |old: &&Source| mending.admits(new, &old.declared, is_vouched_for);
            let old = self.arguments.named_by(node, &self.sources).find(is_mended).map(|old| old.id);
            let Some((old, id)) = old.zip(new.id(self.job)).filter(|(old, id)| old != id) else { continue };
            // Another node may have named a sound copy from the start.
            let mended = self.source(id).is_none().then(|| Source { id, declared: new.clone(), closed: None });
            let sources = Arc::make_mut(&mut self.sources);
            sources.retain(|source| source.id != old);
            sources.extend(mended);
            let namers = &mut Arc::make_mut(&mut self.arguments).namers;
            let runs = namers.remove(&old).unwrap_or_default();
            namers.entry(id).or_default().extend(runs);
        }
    }

    /// Says how `inputs` differ from those that are listed under `node`, if they do.
    pub fn changed_input(&self, node: usize, inputs: &[impl Borrow<Declared>]) -> Option<String> {
        if node >= self.arguments.naming_nodes {
            return None;
        }
        let (named, inputs) = (|| self.arguments.named_by(node, &self.sources), || inputs.iter().map(Borrow::borrow));
        let names: BTreeSet<_> = inputs().map(|new| &new.name).collect();
        if let Some(old) = named().find(|old| !names.contains(&old.declared.name)) {
            let is_mate = inputs().any(|new| new.paths().second().is_some_and(|it| *it == old.declared.name));
            return Some(format!("{old} is {}", if is_mate { "now paired differently" } else { "no longer named" }));
        }
        let named: BTreeMap<_, _> = named().map(|old| (&old.declared.name, old)).collect();
        let has_changed = |new: &Declared, old: &Source| match new.kind.likeness_to(&old.declared.kind) {
            Likeness::Same | Likeness::Touched => false,
            Likeness::Changed => true,
            Likeness::Absent => old.is_stream(),
        };
        inputs().find_map(|new| match named.get(&new.name) {
            None => Some(format!("`{}` was not among them", new.name)),
            Some(old) if new.pairing != old.declared.pairing => Some(format!("{old} is now paired differently")),
            Some(old) if !old.is_stream() && new.batch_size != old.declared.batch_size => {
                Some(format!("{old} was saved with --batch-size {}", old.declared.batch_size))
            }
            Some(old) if has_changed(new, old) => {
                let may_be_mended = self.arguments.mending.admits(new, &old.declared, true);
                let hint = " (if it has only been mended, mend every copy, move any other changed file away for one \
                            run, and resume with --use-saved-pipes)";
                Some(format!("{old} has changed{}", if may_be_mended { hint } else { "" }))
            }
            Some(_) => None,
        })
    }
}
