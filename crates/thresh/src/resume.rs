//! Decides whether a command resumes the job in its state folder, starts afresh there, or is refused.
//!
//! A job's identity is a digest of how it was started, its secret, and its `--job-name`. Each node's folder is marked
//! with that and with the build of thresh, and notes the inputs that the job began with.
//!
//! | The folder holds | Without `--force` | With `--force` |
//! |---|---|---|
//! | Something that thresh did not make | Refused | Refused |
//! | The state of another build | Refused | Discarded |
//! | Another job | Set aside, and brought back when that job is resumed | The same |
//! | This job, with other inputs | Refused by the leader, which can say what differs | Discarded |
//! | This job, with the same inputs | Resumed | Resumed |
//!
//! Saved batches may be the only copy of their reads. So they are not discarded for a command that needs them, and a
//! command that fails does not delete state that an earlier one has left.

use std::ops::Range;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use thresh_cluster::{Declared, Outcome, SourceKind, VERSION};
use thresh_files::{Mark, MarkedFolder};
use xxhash_rust::xxh3::xxh3_64;

use crate::args::Job;
use crate::client::pipes::Pipes;
use crate::inputs;
use crate::lock::FolderLock;
use crate::state::{NodeDir, StateDir, read_json};

const FIRST_ATTEMPT: &str = "inputs.json";

/// The mark of a job. `origin` must differ between jobs that the user has not given different names.
pub fn identity(job: &Job, origin: &[&[u8]]) -> Mark {
    let name = job.cluster.job_name.as_deref().unwrap_or_default().as_bytes();
    let digests: Vec<_> = origin.iter().chain([&name]).flat_map(|part| xxh3_64(part).to_le_bytes()).collect();
    Mark { build: xxh3_64(VERSION.as_bytes()), job: xxh3_64(&digests) }
}

/// What a job began with. Its saved batches are of these inputs, whatever a later attempt has named.
#[derive(Clone, Serialize, Deserialize)]
pub struct FirstAttempt {
    nodes: usize,
    inputs: Vec<Declared>,
    /// Whether the job has run to its end, so that its state is here only because of `--keep-state`.
    has_succeeded: bool,
}

impl FirstAttempt {
    /// Makes a node's folder if it is not there, and notes this in it.
    pub fn create_folder(&self, state: &StateDir, node_id: usize, mark: Mark) -> Result<()> {
        let folder = state.node(node_id);
        folder.create(mark)?;
        if read_json::<Self>(folder.path(), FIRST_ATTEMPT).is_none() {
            folder.write_json(FIRST_ATTEMPT, self)?;
        }
        Ok(())
    }
}

/// The number of nodes with which this job began, if it has state here.
pub fn earlier_nodes(state: &StateDir, mark: Mark) -> Option<usize> {
    let mut own = state.marked_nodes().into_iter().filter(|&(_, found)| found == mark);
    own.find_map(|(id, _)| read_json::<FirstAttempt>(state.node(id).path(), FIRST_ATTEMPT)).map(|first| first.nodes)
}

/// Whether a node of `--peers` has state here that it began with other reads than this command names. Nothing
/// shows that a pipe brings the same.
pub fn names_other_reads(job: &Job, state: &StateDir, node_id: usize, host: &str) -> Result<bool> {
    let Some(earlier) = read_json::<FirstAttempt>(state.node(node_id).path(), FIRST_ATTEMPT) else { return Ok(false) };
    let (inputs, pipes) = inputs::declare(job, &earlier.inputs, &format!(" of node {node_id}"), host)?;
    Ok(!pipes.is_empty() || !inputs::are_same(&earlier.inputs, &inputs, false))
}

/// Deals with the state of a job once it has ended.
#[derive(Clone, Copy)]
pub struct Cleanup {
    mark: Mark,
    keep_state: bool,
    is_resuming: bool,
}

impl Cleanup {
    pub fn removes_state(self, outcome: &Outcome) -> bool {
        match outcome {
            Outcome::Published(_) => !self.keep_state,
            Outcome::BadInput(_) => !self.keep_state && !self.is_resuming,
            Outcome::Refused(_) | Outcome::Failed(_) => false,
        }
    }

    /// Removes the job's folders unless they are of further use. That includes those of nodes that have died here.
    pub fn run(self, state: &StateDir, outcome: &Outcome) {
        if self.removes_state(outcome) {
            state.remove_job(self.mark);
        } else if matches!(outcome, Outcome::Published(_)) {
            self.note_success(state).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
    }

    fn note_success(self, state: &StateDir) -> Result<()> {
        for (id, _) in state.marked_nodes().into_iter().filter(|&(_, found)| found == self.mark) {
            let folder = state.node(id);
            let first = read_json::<FirstAttempt>(folder.path(), FIRST_ATTEMPT);
            if let Some(first) = first.filter(|it| !it.has_succeeded) {
                folder.write_json(FIRST_ATTEMPT, &FirstAttempt { has_succeeded: true, ..first })?;
            }
        }
        Ok(())
    }
}

/// One run of the command, which has passed the checks of its inputs and its state.
pub struct Attempt {
    pub inputs: Vec<Declared>,
    pipes: Pipes,
    first: FirstAttempt,
    mark: Mark,
    own: Range<usize>,
    keep_state: bool,
    /// Whether this job has state here that it goes on from.
    is_resuming: bool,
    is_local: bool,
}

impl Attempt {
    /// Examines the inputs and the folders of the nodes `own`, in a job of `nodes`. It changes nothing on disk.
    pub fn check(job: &Job, state: &StateDir, mark: Mark, own: Range<usize>, nodes: usize, host: &str) -> Result<Self> {
        let (force, is_peer) = (job.assembly.force, job.cluster.peers.is_some());
        let is_local = !is_peer && own.len() == nodes;
        let folders = own.clone().map(|id| find_folder(state, id, mark, force)).collect::<Result<Vec<_>>>()?;
        let folders: Vec<_> = folders.into_iter().flatten().collect();
        let earlier = folders.iter().find_map(|it| read_json::<FirstAttempt>(it.path(), FIRST_ATTEMPT));

        let reader = if is_peer { format!(" of node {}", own.start) } else { String::new() };
        let (inputs, pipes) = inputs::declare(job, earlier.as_ref().map_or(&[], |it| &it.inputs), &reader, host)?;
        ensure_none_in_state(&inputs)?;
        ensure_out_is_apart(&job.assembly.out, state, nodes)?;
        if !is_peer {
            inputs::ensure_any(&inputs)?;
        }
        let mut pipes = Pipes::new(pipes, own.clone().map(|id| state.node(id)).collect(), job.cluster.use_saved_pipes);

        let mut starts_afresh = false;
        if let Some(earlier) = &earlier {
            let place = state.path().display();
            // The other nodes would take this one for the blank replacement of a lost host, and keep its old reads.
            ensure!(
                !inputs.is_empty() || earlier.inputs.iter().all(|input| input.kind == SourceKind::AbsentFile),
                "this node named reads when the job in {place} began, and now names none; name them again, or remove \
                 the state folder on every host to start afresh"
            );
            let has_saved_reads = folders.iter().any(NodeDir::has_saved_reads);
            // Slurm may give a job another number of tasks. It then starts a new job beside the old batches.
            let is_resized = is_local && earlier.nodes != nodes;
            // A file that has only been touched is not worth the loss of reads that cannot be read again. The job then
            // reads that file through, and fails if it has really changed.
            let (has_streams, use_saved) = (!job.cluster.stream.is_empty(), job.cluster.use_saved_pipes);
            let is_changed = is_resized || !inputs::are_same(&earlier.inputs, &inputs, has_streams || use_saved);
            // What a pipe brings is known only once it has been used up. So --force reads it anew, unless that would
            // cost reads that clients have submitted, or other hosts would keep their copies of the old reads.
            let may_reread_pipes = force && is_local && !has_streams;
            starts_afresh = force && is_changed
                || !has_saved_reads && !inputs::have_same_names(&earlier.inputs, &inputs)
                || may_reread_pipes && pipes.bring_reads();
            ensure!(
                starts_afresh || !is_resized,
                "the job in {place} has {0} nodes; resume it with --nodes {0}, or start afresh with --force",
                earlier.nodes
            );
            let absent = inputs.iter().filter(|input| input.kind == SourceKind::AbsentFile);
            let absent: Vec<_> = absent.map(|input| input.files().to_string()).collect();
            if starts_afresh && has_saved_reads {
                let remedy = format!("give the inputs, --nodes and --batch-size that the job in {place} began with");
                if let Some(name) = absent.first() {
                    bail!("cannot find {name}, and starting afresh would discard its saved reads; {remedy}");
                }
                ensure!(
                    !use_saved || pipes.is_empty() && !has_streams,
                    "starting afresh would discard the reads that --use-saved-pipes asks for; {remedy}"
                );
            } else if !starts_afresh {
                // The job would end at once, without waiting to see whether a client brings another sample.
                ensure!(
                    !(earlier.has_succeeded && has_streams) || use_saved,
                    "the job in {place} has finished, and its streams are closed; add --use-saved-pipes to assemble \
                     those reads again, or remove the state folder to submit others"
                );
                if let Some((name, others)) = absent.split_first() {
                    let more = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
                    tracing::warn!("cannot find {name}{more}; going on with the reads that the job has saved");
                }
            }
        }
        let earlier = earlier.filter(|_| !starts_afresh);
        if earlier.is_some() {
            pipes.check_against_saved(&folders)?;
        }
        let is_resuming = !starts_afresh && !folders.is_empty();
        let first = earlier.unwrap_or_else(|| FirstAttempt { nodes, inputs: inputs.clone(), has_succeeded: false });
        Ok(Self { inputs, pipes, first, mark, own, keep_state: job.cluster.keep_state, is_resuming, is_local })
    }

    pub fn has_pipes(&self) -> bool {
        !self.pipes.is_empty()
    }

    pub fn is_resuming(&self) -> bool {
        self.is_resuming
    }

    pub fn cleanup(&self) -> Cleanup {
        Cleanup { mark: self.mark, keep_state: self.keep_state, is_resuming: self.is_resuming }
    }

    /// Clears the way as was decided, and makes the folder of the first node. Call it only once nothing else can refuse
    /// the command.
    pub fn begin(self, state: &StateDir) -> Result<(FirstAttempt, Pipes)> {
        for id in self.own.clone() {
            let (folder, waiting) = (state.node(id), state.set_aside(id, self.mark));
            let other = folder.mark()?.filter(|&found| found != self.mark);
            // The other job may have started its node since this command looked.
            let _lock = other.map(|_| FolderLock::exclusive(&[folder.path()])).transpose()?;
            match other {
                // Without --force, the command has been refused already.
                Some(other) if other.build != self.mark.build => folder.remove()?,
                Some(other) => {
                    let (from, to) = (folder.path().display(), state.set_aside(id, other));
                    folder.move_to(&to)?;
                    let to = to.path().display();
                    tracing::warn!("{from} belongs to another job, and waits in {to}; remove that if it is not needed");
                }
                None => {}
            }
            if folder.mark()?.is_none() && waiting.mark()? == Some(self.mark) {
                waiting.move_to(&folder)?;
            }
        }
        if !self.is_resuming {
            // A local job may have had more nodes before. In other jobs, each node sees to its own folder.
            let is_old = |&(id, found): &(usize, Mark)| found == self.mark && (self.is_local || self.own.contains(&id));
            state.marked_nodes().into_iter().filter(is_old).try_for_each(|(id, _)| state.node(id).remove())?;
        }
        self.first.create_folder(state, self.own.start, self.mark)?;
        Ok((self.first, self.pipes))
    }
}

/// Finds the folder that a node has had in this job. Fails if something that may not be moved is in its way.
fn find_folder(state: &StateDir, node_id: usize, mark: Mark, force: bool) -> Result<Option<NodeDir>> {
    let (folder, waiting) = (state.node(node_id), state.set_aside(node_id, mark));
    match folder.mark()? {
        Some(found) if found == mark => Ok(Some(folder)),
        Some(found) if found.build != mark.build && !force => bail!(
            "{} was written by another build of thresh than this one, {VERSION}; finish that job with its own build, \
             choose another --state-dir, or discard it and start afresh with --force",
            folder.path().display()
        ),
        _ => Ok((waiting.mark()? == Some(mark)).then_some(waiting)),
    }
}

/// A node's folder is moved when another job needs its name, and the results would go with it.
fn ensure_out_is_apart(out: &Path, state: &StateDir, nodes: usize) -> Result<()> {
    let (out, root) = (out.canonicalize()?, state.path().canonicalize()?);
    let Some(name) = out.strip_prefix(root).ok().and_then(|rest| rest.iter().next()) else { return Ok(()) };
    let is_a_node = (0..nodes).any(|id| state.node(id).path().ends_with(name));
    ensure!(!is_a_node, "{} is in a node's state folder; choose another OUT", out.display());
    Ok(())
}

fn ensure_none_in_state(inputs: &[Declared]) -> Result<()> {
    let files =
        inputs.iter().filter(|input| matches!(input.kind, SourceKind::File(_))).flat_map(|it| it.files().into_files());
    let folders = files.filter_map(|path| Some(std::fs::canonicalize(path).ok()?.parent()?.to_owned()));
    for folder in folders.collect::<std::collections::BTreeSet<_>>() {
        let is_marked = MarkedFolder::at(folder.clone()).seems_marked();
        ensure!(!is_marked, "{} is a node's state folder; move the reads out of it", folder.display());
    }
    Ok(())
}
