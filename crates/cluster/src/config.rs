//! What a node is started with.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use thresh_assembly::Workload;
use thresh_files::FirstOut;
use thresh_rules::warning::Warning;

use crate::protocol::job_state::{JobManifest, Out};
use crate::source::{Declared, hash_of};
use crate::spec::{DiskRoom, FolderBeside, JobSpec, Keeping, Location};

/// A node holds many copies of each path, so an input counts once more for so many bytes of its name.
const NAME_BYTES_PER_INPUT: usize = 256;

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
    /// Whether the command may go on with what it has saved of an assembly or a relative that cannot be read any more.
    pub may_lack_genomes: bool,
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
