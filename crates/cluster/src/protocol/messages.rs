//! What a node and its leader tell each other: heartbeats, and the job updates that answer them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
pub(crate) use thresh_assembly::Phase;
use thresh_report::Fault;

use super::holdings::Holdings;
use super::job_state::{Arguments, JobManifest, Out, Outcome, Stop, Success};
use super::view::View;
use crate::source::{Declared, Source};
use crate::spec::{DiskRoom, FolderBeside, Location};

/// The first team waits this long after the latest arrival for nodes that have not come.
pub(crate) const GATHERING: Duration = Duration::from_secs(5);

/// Work that has made progress within this time is [advancing](super::Response::Advancing).
pub(crate) const LATELY: Duration = Duration::from_secs(2);

/// The time between a node's heartbeats. It grows with the job so that the leader hears at most a thousand a second.
pub(crate) fn heartbeat_interval(nodes: usize) -> Duration {
    Duration::from_millis(nodes.max(250) as u64)
}

/// The least time between the heartbeats of Raft, which takes seven to replace a leader. They go to only four nodes, so they need
/// grow less with the job than the others, unless its nodes crowd one machine.
pub(crate) fn raft_interval(nodes: usize, nodes_per_host: usize) -> Duration {
    heartbeat_interval(nodes_per_host.max(nodes * 2 / 5))
}

/// What a process knows of its node's earlier processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Past {
    /// It has what they have left in its folder, if there were any.
    OnDisk,
    /// See [`crate::Config::is_first_process`].
    None,
    /// See [`crate::Config::is_folder_unread`].
    OutOfReach,
    /// It can write nothing either, but has read bindings of streams that they have left.
    ReadOnly,
    /// It could not read parts of their files of batches that may hold bindings. It may be like [`Past::ReadOnly`] too.
    PartlyRead { is_read_only: bool },
    /// Its folder has no file of batches.
    NoBatches,
}

/// What a process says of itself to each leader that it meets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub location: Location,
    /// The IP address from which its machine reaches the others, if that is known. Two machines may have one name.
    pub ip: Option<IpAddr>,
    pub inputs: Vec<Arc<Declared>>,
    pub out: Out,
    /// The absolute path of that, if each node names its own inputs.
    pub out_path: String,
    /// See [`crate::Config::real_out`].
    pub real_out: u64,
    /// That which the inputs of its command allow.
    pub audience: thresh_files::Audience,
    /// See [`crate::Config::unconfirmed_streams`].
    pub unconfirmed_streams: Vec<String>,
    /// See [`crate::Config::has_lost_record`].
    pub has_lost_record: bool,
    /// The job of its folder, if its record says that this has finished and has kept its reads.
    pub kept_job: Option<u64>,
    /// See [`crate::Config::means_saved_streams`].
    pub means_saved_streams: bool,
    /// See [`crate::Config::streams_of_results`].
    pub streams_of_results: BTreeMap<String, Vec<crate::SourceChecksum>>,
    /// What it knows of the job, from earlier leaders or from its disk.
    pub manifest: Option<JobManifest>,
    /// The version of the sources and arguments of that, if they have been [left out](Self::abridged).
    pub omitted_version: Option<u64>,
    /// The latest view that this process has been sent, if any.
    pub view: View,
    pub past: Past,
    /// Whether every stream of its manifest is closed, and it has their lists of digests.
    pub has_all_lists: bool,
    /// It is empty unless each node names its own inputs.
    pub holdings: Holdings,
    /// See [`crate::Config::disk_room`].
    pub disk_room: Option<DiskRoom>,
    /// See [`crate::Config::gone`].
    pub gone: BTreeSet<usize>,
    /// See [`crate::Config::finished_jobs`].
    pub finished_jobs: Vec<u64>,
    /// See [`crate::Config::jobs_beside`].
    pub jobs_beside: BTreeMap<(u64, usize), FolderBeside>,
    /// See [`crate::store::Store::segment_prefixes`].
    pub segment_prefixes: BTreeSet<String>,
    /// Whether it has a [`crate::Config::published`].
    pub has_published: bool,
    /// How a client has asked the job to end, if an earlier leader has told it so.
    pub stop: Option<Stop>,
    /// The last leader that it has had, with the [`JobUpdate::leaders_inputs`] of that one's last answer.
    pub last_leader: Option<(usize, Option<u64>)>,
}

impl Hello {
    /// Leaves out the sources and arguments if they are of this job and version. They grow with the job, and a new leader would
    /// otherwise be sent them by every node.
    pub fn abridged(mut self, (job, version): (u64, u64)) -> Self {
        if let Some(manifest) = self.manifest.as_mut().filter(|it| (it.job, it.sources_version()) == (job, version)) {
            (manifest.sources, manifest.arguments) = Default::default();
            self.omitted_version = Some(version);
        }
        self
    }

    /// Undoes that. It gives nothing unless the leader's `latest` update has what is left out.
    pub fn completed_from(mut self, latest: Option<&JobUpdate>) -> Option<Self> {
        if let Some((manifest, version)) = self.manifest.as_mut().zip(self.omitted_version.take()) {
            let latest = latest.filter(|it| (it.job, it.sources_version) == (manifest.job, version))?;
            (manifest.sources, manifest.arguments) = latest.sources.clone().zip(latest.arguments.clone())?;
        }
        Some(self)
    }
}

/// The use of one or more links.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LinkUse {
    /// The parts of the time for which frames or calls were on their way, added up over the links.
    pub busy: f32,
    /// The bytes that these have carried in a second.
    pub speed: f32,
}

/// How a node has spent the last few seconds.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Effort {
    /// The part of the time for which its process did not run at all.
    pub stopped: f32,
    /// The part for which its program had work to do, and was waiting for no other node.
    pub running: f32,
    /// The part for which a batch or a result was waiting for its disk.
    pub on_disk: f32,
    /// The seconds that the latest of those waits has taken. It is infinite if none has ended lately.
    pub disk_latency: f32,
    /// A node of the other host whose link to this node was busy for the longest time, and that link.
    pub slowest_link: Option<(usize, LinkUse)>,
    /// The mean seconds for which a frame from that host has been on its way, with its waits behind others.
    pub frame_delay: f32,
    /// The least seconds that a frame from another host takes.
    pub latency: f32,
    /// Its links to the remaining hosts, and within its own.
    pub other_links: LinkUse,
    /// The frames that it has received in a second.
    pub frames: f32,
    /// The processor time that it has used, for each second.
    pub cores: f32,
    /// The bytes that it has sent in a second, or those that it has received if they are more.
    pub speed: f32,
    /// The most bytes that it has ever received in a second.
    pub best_speed: f32,
    /// The seconds that it has spent on the assembly in all, without the time for which it was idle.
    pub worked: f32,
}

impl Effort {
    /// Its busiest link, and the rest together.
    pub fn links(&self) -> impl Iterator<Item = LinkUse> {
        self.slowest_link.map(|(_, link)| link).into_iter().chain([self.other_links])
    }

    /// The bytes that it could move in a second. A sick host may have held it back from the start, but the speed of its
    /// links while they are busy still tells. Links that have hardly been used tell little.
    pub fn capacity(&self) -> f32 {
        self.links().map(|link| link.speed / (link.busy + 0.02)).fold(self.best_speed.max(1.0), f32::max)
    }

    /// From 0 for a program that hangs to 1 for one that computes. On a crowded machine, that gets it only a part of a
    /// core.
    pub fn computing(&self) -> f32 {
        (4.0 * self.cores).min(1.0)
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
    /// The team cannot make further copies of its result, for this reason. No node is at fault, and a new epoch does without.
    CannotCopy(String),
    /// The job has come to this end.
    Reached(Outcome),
}

/// The furthest that a job has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reach {
    /// The furthest position that a whole team has reached.
    pub position: u32,
    /// The most batches that a team has found saved.
    pub batches: u64,
}

/// What a leader leaves with its followers for whoever leads next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// The member to which the team is losing the most time, and its debt in seconds.
    pub debtor: Option<(usize, f32)>,
    /// For how long the job has been in trouble, and how far it must get to be out of it.
    pub trouble: Option<(Duration, Reach)>,
}

/// How far a node has come.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The job that this process has worked on, if any. It will join no other, since it holds that job's results.
    pub job: Option<u64>,
    /// The latest epoch in which it was a member.
    pub epoch: u64,
    pub state: State,
    /// Rises with each phase. A team that skips stages comes to a stage at the same position as one that ran them, so
    /// positions can be compared between epochs.
    pub position: u32,
    pub course: thresh_assembly::Course,
    /// 0 before the first round.
    pub k: usize,
    pub phase: Phase,
    /// Units of this phase's work.
    pub done: u64,
    pub total: u64,
    /// Rises with each task that it finishes, each frame that it sends and long work on its disk, even where a phase counts no units.
    pub activity: u64,
    /// Whether it is held up by other nodes at this moment.
    pub waiting: bool,
    /// Whether it gathers or publishes results for other members, who would have to wait as long for any other node.
    pub is_publisher: bool,
    /// The members from which not even a ping has come for half of the time that a link may be silent.
    pub unheard: Vec<usize>,
    pub effort: Effort,
    /// What a new team would need to get as far as it is in the files that it reads from their start.
    pub seconds_to_read_again: u32,
    /// Its team held so many different batches when it last took stock.
    pub batches: u64,
    /// Whether the input is complete, and all that this node holds of it is synced.
    pub is_saved: bool,
    /// Whether it has found a file of reads to be malformed or cut short, or to have changed before it was all read.
    pub has_met_damage: bool,
    /// Whether this process has been in a team that had all reads. Every member of that knew how the streams were closed.
    pub has_had_all_reads: bool,
    /// Whether that is so, or it has worked on the job and been told that the [reads are settled](JobUpdate::are_reads_settled).
    pub are_reads_settled: bool,
    /// Where the contigs are, if the work is over and this node has seen them in its own output folder.
    pub published: Option<Success>,
    /// Whether a sync has been under way for longer than a link may be silent, a lookup hangs, or the node has been left out and its
    /// program has not ended.
    pub is_stuck: bool,
    /// Whether it has been asked to [leave](crate::Node::leave).
    pub is_leaving: bool,
    /// Whether it is past that, and gives what is left to any node, so that no team may take it in.
    pub has_withdrawn: bool,
    /// Whether it has given this team all that it was asked to supply.
    pub has_handed_over: bool,
    /// Whether it has `--force`, and a later command with that option and the same OUT has named other reads for its node.
    pub is_superseded: bool,
    /// Whether two nodes have told it that they have panicked.
    pub knows_of_panics: bool,
    /// The [`JobManifest::sources_version`] of the manifest that it has synced.
    pub synced_manifest: Option<u64>,
}

impl Report {
    /// The files that may be unread, and that no fit member names, if its `node` is leaving with them.
    pub fn files_owed<'a>(
        &self,
        node: usize,
        manifest: &'a JobManifest,
        is_fit: impl Fn(usize) -> bool,
    ) -> impl Iterator<Item = &'a Source> {
        let arguments = &manifest.arguments;
        let may_owe =
            self.is_leaving && !(self.has_handed_over || self.has_had_all_reads) && arguments.naming_nodes > 1;
        let is_its_own =
            move |it: &&Source| !it.is_stream() && !arguments.namers[&it.id].iter().cloned().flatten().any(&is_fit);
        arguments.named_by(node, if may_owe { &manifest.sources } else { &[] }).filter(is_its_own)
    }

    pub fn may_owe_file(&self, node: usize, manifest: &JobManifest, is_fit: impl Fn(usize) -> bool) -> bool {
        self.files_owed(node, manifest, is_fit).next().is_some()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    pub node: usize,
    pub incarnation: u64,
    pub address: String,
    /// The digest of its [list of addresses](crate::addresses).
    pub addresses: u64,
    /// Rises with each heartbeat, so that a late one cannot undo a newer.
    pub number: u64,
    pub hello: Option<Hello>,
    /// About how large its hello is, or would be.
    pub hello_bytes: usize,
    /// Whether it comes through another node, because the leader has not answered directly.
    pub is_forwarded: bool,
    pub report: Report,
    /// The version of the last job update. The answer is held back while it would be the same.
    pub version: u64,
    pub sources_version: Option<u64>,
    /// The version of the job update that it goes by, if another leader has sent that. If this has changed since its
    /// hello, it knows what this leader may not, and must introduce itself again.
    pub foreign_version: Option<u64>,
}

impl Heartbeat {
    /// Whether the sender goes by this leader's word that a client has stopped the job. Only such updates have odd versions.
    pub fn knows_of_stop(&self) -> bool {
        self.foreign_version.is_none() && self.version & 1 == 1
    }
}

/// What the leader tells a node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct JobUpdate {
    /// Differs whenever the rest does, apart from the next four.
    pub version: u64,
    pub handover: Handover,
    /// Whether there is a team at work that can spread copies as widely as all live nodes could.
    pub does_team_copy: bool,
    /// Whether any node has worked on the job. Until one has, it may be on no disk, and be drawn anew.
    pub has_job_begun: bool,
    /// A digest of the inputs that the leader's own node names, if a job may begin without that node once it has died.
    pub leaders_inputs: Option<u64>,
    pub job: u64,
    /// The earlier jobs that some node knows to have succeeded, so that their batches are no longer needed.
    pub finished_jobs: Vec<u64>,
    pub leader: usize,
    /// Where to look if the leader is lost.
    pub voters: Vec<usize>,
    pub view: View,
    /// Those of its absent nodes that the leader did not hear when this version was made.
    pub unheard: Vec<usize>,
    /// Whether the process that asked is a member of the team.
    pub admitted: bool,
    /// The leader's [list of addresses](crate::addresses), if that process has another.
    pub addresses: Option<Arc<Vec<String>>>,
    pub sources_version: u64,
    /// Whether the job has streams, and most of the team have saved that all are closed.
    pub are_reads_settled: bool,
    /// How a client has asked the job to end, if one has.
    pub stop: Option<Stop>,
    pub outcome: Option<Outcome>,
    /// This and `arguments` grow with the job, so they are left out if the node has this version of them. They and the
    /// faults must come last, for [`crate::protocol::encoding`].
    pub sources: Option<Arc<Vec<Source>>>,
    pub arguments: Option<Arc<Arguments>>,
    pub faults: Vec<Fault>,
}

impl JobUpdate {
    /// The part that outlives a run, once the leader has a job.
    pub fn manifest(&self) -> Option<JobManifest> {
        let (sources, arguments) = self.sources.clone().zip(self.arguments.clone()).filter(|_| self.job != 0)?;
        let (view, voters, faults) = (self.view.clone(), self.voters.clone(), self.faults.clone());
        Some(JobManifest {
            job: self.job,
            sources,
            arguments,
            view,
            voters,
            faults,
            has_lost_touch: false,
            is_blank: !self.admitted,
        })
    }
}
