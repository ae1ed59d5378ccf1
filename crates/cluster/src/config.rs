//! What a node is started with.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use thresh_assembly::Workload;
use thresh_exchange::{Grid, Routing};
use thresh_files::FirstOut;
use thresh_rules::Options;
use thresh_rules::warning::Warning;

use crate::protocol::job_state::{JobManifest, Out};
use crate::source::{Declared, hash_of};
use crate::task::Task;

/// A node holds many copies of each path, so an input counts once more for so many bytes of its name.
const NAME_BYTES_PER_INPUT: usize = 256;

/// What all nodes of a job must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    /// The name that the user has given the job, to keep it apart from others at the same addresses.
    pub job_name: Option<String>,
    /// The label of this run. Nodes that run together agree in it, but a later run may have another.
    pub run_id: Option<String>,
    /// Whether the saved reads outlast a success. A node that deleted its share would take copies that the others count on.
    pub keep_state: bool,
    /// What to assemble.
    pub options: Options,
    /// What the job makes.
    pub task: Task,
    /// Every node's `host:port`, as this process was given it. A node's number is its place in this list. Nodes that name
    /// their own inputs need agree only on its length, so that a replacement can have another address.
    pub peers: Vec<String>,
    /// Each node names its own inputs, and the job needs them all. Otherwise all nodes name the same.
    pub own_inputs: bool,
    /// Whether sources that share reads are counted, and not refused.
    pub allows_overlaps: bool,
    /// Stay up for lookups once the contigs are published.
    pub serve: bool,
    /// Leave the contigs in parts, spread over the hosts.
    pub parts: bool,
    /// The copies of each batch, in a team that has as many nodes.
    pub most_copies: usize,
    /// How inserts travel.
    pub routing: Routing,
    /// Whether the reads are regrouped by their place in the genome before they are counted.
    pub regroups: bool,
    /// The number of shards whose records travel together. It follows from the size of the job, except in tests that
    /// make a small job send its shards as the largest do.
    pub group_shards: Option<usize>,
    /// The remainder of work that [one node finishes](thresh_exchange::Team::gatherer). It follows from the team, except in tests that
    /// make a small job take the rounds and the crews of a large one.
    pub most_gathered_bytes: Option<usize>,
    /// Given this many batches for each member, those that are done cut batches for those that are not. Given as
    /// many for each thread, slow members also get fewer shards.
    pub work_stealing_from: usize,
}

/// Why saved reads that cannot be read again outlast a success. A node that is new to its job learns that from the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Keeping {
    /// They do not.
    #[default]
    None,
    /// The command only counts or evaluates those of an unfinished job.
    Borrowed,
    /// An earlier run has had `--keep-state`.
    Kept,
}

/// What a node knows of its disk, and of what its own files will take there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DiskRoom {
    /// The bytes that are free in its folder.
    pub free_bytes: u64,
    /// Nodes with the same number are known to share that room.
    pub filesystem: u64,
    /// The bytes of one copy of the batches, for each byte of those files.
    pub packed_per_byte: f64,
}

impl JobSpec {
    /// The name that nodes and clients greet each other with. A job that the user has not named has ports of its own.
    pub fn name(&self) -> String {
        self.job_name.clone().unwrap_or_else(|| format!("unnamed-{:016x}", hash_of(&self.peers)))
    }

    /// The large result that appears last, unless it is left in parts.
    pub(crate) fn last_file(&self) -> &'static str {
        self.large_files()[0]
    }

    /// All of the large results.
    pub(crate) fn large_files(&self) -> Vec<&'static str> {
        self.task.large_files(&self.options)
    }

    /// Each term as text, so that a difference can be named. The peers are cut down to a digest.
    pub(crate) fn by_name(&self) -> BTreeMap<String, String> {
        let fields =
            |value| if let Ok(serde_json::Value::Object(fields)) = value { fields } else { unreachable!("a struct") };
        let mut spec = fields(serde_json::to_value(self));
        spec.remove("options");
        spec.extend(fields(serde_json::to_value(&self.options)));
        let digest = if self.own_inputs { String::new() } else { format!(" with digest {:x}", hash_of(&self.peers)) };
        spec["peers"] = format!("{} addresses{digest}", self.peers.len()).into();
        spec["routing"] = format!("{:?}", self.routing_on_hosts()).into();
        let mut terms = BTreeMap::from_iter(spec.into_iter().map(|(name, value)| (name, value.to_string())));
        terms.insert("task".to_owned(), self.task.summary());
        terms
    }

    /// The links of a team of so many of the job's nodes.
    pub(crate) fn grid(&self, members: usize) -> Grid {
        Grid::new(members, self.routing_on_hosts())
    }

    fn routing_on_hosts(&self) -> Routing {
        self.routing.on_hosts(self.peers.len(), self.nodes_per_host())
    }

    /// The most nodes that share one, by their addresses.
    pub(crate) fn nodes_per_host(&self) -> usize {
        let mut hosts: Vec<&str> = self.peers.iter().map(|peer| host_part(peer)).collect();
        hosts.sort_unstable();
        hosts.chunk_by(|a, b| a == b).map(<[_]>::len).max().unwrap_or(1)
    }

    /// The fewest copies with which a batch counts as saved.
    pub(crate) fn copies(&self) -> usize {
        self.peers.len().min(2)
    }
}

/// An address without its port.
pub(crate) fn host_part(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

/// Where a node runs. Nodes that share a host or a rack may fail together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// The machine's name.
    pub host: String,
    /// The rack's name, if one was given.
    pub rack: Option<String>,
}

impl Location {
    pub(crate) fn span_hosts(locations: &[Location]) -> bool {
        locations.iter().any(|location| location.host != locations[0].host)
    }

    /// 2 for another rack, 1 for another host, 0 for the same.
    pub(crate) fn distance(&self, other: &Location) -> u8 {
        if self.host == other.host { 0 } else { 1 + u8::from(self.rack != other.rack) }
    }
}

/// One node's part in a job.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Config {
    /// What the job is.
    pub spec: JobSpec,
    /// This node's place in [`JobSpec::peers`].
    pub node: usize,
    /// Its address, if it has come too late to be in that list.
    pub late_address: Option<String>,
    /// A random number that tells this process from any earlier or later process of the same node.
    pub incarnation: u64,
    /// Whether it is certain that this node has had no earlier process in this job. An empty folder does not show that.
    pub is_first_process: bool,
    /// Whether the node's disk is sick, so that it cannot write in its state folder. That may hold an earlier run's state,
    /// which the node may be unable to read too.
    pub lacks_folder: bool,
    /// Whether it also cannot tell what is in that folder.
    pub is_folder_unread: bool,
    /// If all nodes give this, the leader refuses a new job that cannot fit.
    pub disk_room: Option<DiskRoom>,
    /// The nodes that are gone for good, by the user's word.
    pub gone: BTreeSet<usize>,
    /// Tells this job's Raft state from that of other jobs.
    pub job_id: u64,
    /// The ids of earlier jobs of this name that have succeeded, as far as this node has kept a record of them. No
    /// manifest that another node has kept can revive those.
    pub finished_jobs: Vec<u64>,
    /// The jobs of this name with streamed reads in folders of other nodes, which lie beside this node's own: the
    /// folders, by job and node. If that node comes without its folder, the ranks have changed, and no other reads may be taken.
    /// Job 0 stands for whichever has saved batches in its own folder, if the manifests there are lost.
    pub jobs_beside: BTreeMap<(u64, usize), FolderBeside>,
    /// Where it runs.
    pub location: Location,
    /// The files and streams that this node's command names.
    pub inputs: Vec<Declared>,
    /// Warnings about those inputs. Only those of the node that publishes get into the report.
    pub input_warnings: Vec<Warning>,
    /// The streams among those inputs for which this command may mean other reads than an earlier run has saved. The
    /// job is not resumed if one of them is closed.
    pub unconfirmed_streams: Vec<String>,
    /// The [`Client::pipe_checksums`](crate::Client::pipe_checksums) of the client that submits this process's pipes.
    #[serde(skip)]
    pub pipe_checksums: crate::PipeChecksums,
    /// Whether this node's folder no longer says which command began its job. The folders of others may.
    pub has_lost_record: bool,
    /// Whether the command says that it means the job's saved streams, even those that only other nodes name.
    pub means_saved_streams: bool,
    /// Why saved reads must not stand in for a file that is gone, if a result on this host speaks against them.
    pub objection: Option<String>,
    /// A digest of the path of OUT without its links.
    pub real_out: u64,
    /// The streams of the results that a peer's command replaces or evaluates, each with all closings of those results.
    pub streams_of_results: BTreeMap<String, Vec<crate::SourceChecksum>>,
    /// The id of the job whose record this node has found, and what that says of its reads.
    pub resumed: Option<(u64, Keeping)>,
    /// Where results go.
    pub out: PathBuf,
    /// The folder that had this path when the command began. No other gets the results.
    pub first_out: Option<FirstOut>,
    /// Whether the command has `--force`.
    pub force: bool,
    /// The id of the one assembly that it may then replace: the one that OUT held when the command began.
    pub forfeited: Option<u64>,
    /// The id of the result that OUT held then, if the job that this command resumes may have published it before it was
    /// killed. The job ends at once if it turns out to be another.
    pub published: Option<u64>,
    /// Whether it writes the figures of each step and node into OUT, if it has rank 0.
    pub writes_steps: bool,
    /// What the command has asked for. It is recorded with the results, for `thresh check`.
    pub request: serde_json::Value,
    /// Where data goes that does not fit in memory. Nothing in it outlives the process.
    pub spill_dir: PathBuf,
    /// Where it goes if that is full.
    pub overflow_dir: Option<PathBuf>,
    /// The FASTA file by which it decodes CRAM.
    pub cram_reference: Option<PathBuf>,
    /// The threads that it may keep busy.
    pub threads: usize,
    /// The memory that it may use, in bytes.
    pub memory: u64,
    /// The bytes that may wait to be sent, to all peers together.
    pub send_budget: usize,
    /// How long the job may be unable to go on before it fails.
    pub pause_limit: Duration,
}

/// Stands for the absolute path of OUT, with or without a slash at its end.
pub fn out_digest(out: &Path) -> u64 {
    hash_of(&PathBuf::from_iter(out.components()).as_os_str().as_encoded_bytes())
}

/// One of the [`Config::jobs_beside`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FolderBeside {
    /// Where the node that sees it finds it.
    pub path: String,
    /// The name of any of its files of batches, which shows whether another node runs in this very folder.
    pub segment: Option<String>,
}

impl Config {
    /// What this node's record says of the reads of this job, if it has come with one.
    pub(crate) fn keeping_of(&self, job: u64) -> Option<Keeping> {
        self.resumed.filter(|&(resumed, _)| resumed == job).map(|(_, keeping)| keeping)
    }

    pub(crate) fn own_out(&self) -> Out {
        Out { digest: crate::out_digest(&self.out), force: self.force }
    }

    /// Whether this process was started as its predecessor in this job was. A peer with `--force` cannot tell by itself.
    pub(crate) fn is_restart_of(&self, manifest: &JobManifest) -> bool {
        let naming_node = if self.spec.own_inputs { self.node } else { 0 };
        !(self.force && self.spec.own_inputs)
            && manifest.changed_input(naming_node, &self.inputs).is_none()
            && self.unconfirmed_streams.is_empty()
            && manifest.arguments.outs.get(&self.node).is_none_or(|&out| out == self.own_out())
    }

    /// Where this node listens.
    pub fn address(&self) -> &str {
        self.late_address.as_ref().unwrap_or(&self.spec.peers[self.node])
    }

    /// What this node's need for memory depends on, if the reads of the job have so many bases.
    pub fn workload(&self, bases: u64) -> Workload {
        self.workload_of(&self.inputs, bases)
    }

    /// The same, if the job has these inputs.
    pub(crate) fn workload_of<'a>(&self, inputs: impl IntoIterator<Item = &'a Declared>, bases: u64) -> Workload {
        let (nodes, inputs) = (self.spec.peers.len(), Vec::from_iter(inputs));
        let links = self.spec.grid(nodes).peers(0).len();
        // A node reads only the files that it has named itself, and one lane on each thread.
        let window =
            |it: &Declared| if let crate::SourceKind::File(facts) = it.kind { facts.long_window_bytes } else { 0 };
        Workload {
            window_bytes: Workload::largest_windows(self.inputs.iter().map(window), self.threads),
            bases,
            long_read_bases: inputs
                .iter()
                .filter(|it| it.pairing.given_as == thresh_rules::library::GivenAs::LongReads)
                .map(|it| it.likely_bases())
                .sum(),
            peak_bytes_per_base: Workload::USUAL_PEAK_BYTES_PER_BASE,
            inputs: inputs.iter().map(|input| 1 + input.name.len() / NAME_BYTES_PER_INPUT).sum(),
            batches: inputs.iter().map(|input| 2 * input.likely_bases() / input.batch_size).sum(),
            batch_bytes: inputs.iter().map(|input| input.largest_batch_bytes()).max().unwrap_or(0),
            nodes,
            links,
            threads: self.threads,
            send_budget: self.send_budget,
        }
    }
}
