//! Decides whether a command resumes the job in its state folder, starts afresh there, or is refused.
//!
//! A job's identity is a digest of how it was started, and of its `--job-name`. The secret is left out, since it may be lost. Each node's
//! folder is marked with that and with the build of thresh, and notes the inputs that the job began with.
//!
//! | The folder holds | Without `--force` | With `--force` |
//! |---|---|---|
//! | Something that thresh did not make | Refused | Refused |
//! | The state of another build | Refused | Cleared away |
//! | Another job | Set aside, and brought back when that job is resumed | The same |
//! | This job, with other inputs | Refused by the leader, which can say what differs | Cleared away |
//! | This job, with the same inputs | Resumed | Resumed |
//! | This job, which has a stream and has not read all of its files, with mended files | Resumed | Resumed |
//!
//! Saved batches may be the only copy of their reads. So they are not cleared away for a command that needs them, and
//! [`crate::discard`] decides whether that deletes them or sets them aside.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::ops::Range;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use thresh_cluster::{BEFORE_READER, Config, Declared, SavedJob, SourceKind, VERSION};
use thresh_files::{Mark, MarkedFolder};
use xxhash_rust::xxh3::xxh3_64;

use crate::args::Job;
use crate::client::pipes::{Pipes, note_of};
use crate::discard::{Cleanup, Reason, clear_away};
use crate::lock::TIME_TO_DIE;
use crate::samples::Witness;
use crate::state::{FirstAttempt, NodeDir, STATE, StateDir, unless_hung};
use crate::{inputs, samples, setup};

/// The mark of a job. `origin` must differ between jobs that the user has not given different names.
pub fn identity(job: &Job, origin: &[&[u8]]) -> Mark {
    let name = job.cluster.job_name.as_deref().unwrap_or_default().as_bytes();
    let digests: Vec<_> = origin.iter().chain([&name]).flat_map(|part| xxh3_64(part).to_le_bytes()).collect();
    Mark { build: xxh3_64(VERSION.as_bytes()), job: xxh3_64(&digests) }
}

/// The mark of a local job.
pub fn local_identity(job: &Job) -> Mark {
    identity(job, &[b"local"])
}

/// A digest of the names of a command's reads.
pub fn reads_digest(job: &Job) -> Result<u64> {
    let (mut paths, mut streams) = (job.assembly.paths()?, job.cluster.stream.clone());
    paths.sort();
    streams.sort();
    Ok(xxh3_64(format!("{:?}", (paths, streams)).as_bytes()))
}

/// See [`FirstAttempt::command`].
pub fn command_digest(job: &Job) -> Result<u64> {
    Ok(xxh3_64(format!("{:?}", (job.assembly.out.canonicalize()?, reads_digest(job)?)).as_bytes()))
}

/// A folder that a node has had in a job.
#[derive(Clone)]
pub struct Found {
    pub node: usize,
    pub folder: NodeDir,
    /// It is `None` if the note is missing or damaged.
    pub first: Option<FirstAttempt>,
}

/// The command to note for folders that have no note. If they may hold a job, nobody knows which command began it.
fn first_command(folders: &[Found], present: u64) -> u64 {
    if folders.iter().all(|it| matches!(it.folder.saved_job(), Ok(None))) { present } else { 0 }
}

/// The folders with this mark that a command may resume as one node, wherever they are.
pub fn candidates(state: &StateDir, node: usize, mark: Mark, command: u64) -> Result<Vec<Found>> {
    let mut found = Vec::new();
    for folder in [state.node(node), state.waiting(node, mark, Some(command)), state.waiting(node, mark, None)] {
        if folder.has_mark(mark)? && !folder.is_half_deleted()? {
            found.push(Found { node, first: folder.first_attempt()?, folder });
        }
    }
    Ok(found)
}

/// Finds the folders that these nodes have had. Of several jobs with this mark, it takes the one that this command began.
pub fn find_folders(job: &Job, state: &StateDir, mark: Mark, nodes: impl Iterator<Item = usize>) -> Result<Vec<Found>> {
    let command = command_digest(job)?;
    let all = nodes.map(|node| candidates(state, node, mark, command)).collect::<Result<Vec<_>>>()?;
    let notes = all.iter().flatten().filter_map(|found| found.first.as_ref());
    let id = notes.min_by_key(|first| first.command != command).map(|first| first.id);
    let is_of_job = |found: &Found| found.first.as_ref().is_none_or(|first| Some(first.id) == id);
    Ok(all.into_iter().filter_map(|it| it.into_iter().filter(is_of_job).min_by_key(|it| it.first.is_none())).collect())
}

/// See [`Config::jobs_beside`]. The other nodes may be making or deleting their folders, so one that cannot be read is passed over.
pub fn jobs_beside(job: &Job, state: &StateDir, mark: Mark, own: usize) -> Result<BTreeMap<(u64, usize), String>> {
    if state.node(own).saved_job()?.is_some_and(|it| !it.has_open_stream()) {
        return Ok(BTreeMap::new());
    }
    let (command, others) = (command_digest(job)?, state.node_numbers()?.into_iter().filter(|&node| node != own));
    let streamed = |Found { node, folder, first }: Found| {
        let saved = folder.saved_job().ok()?.filter(|it| it.has_stream() && !first.is_some_and(|it| it.is_spent))?;
        folder.has_saved_reads().ok()?.then(|| ((saved.id, node), folder.path().display().to_string()))
    };
    Ok(others
        .flat_map(|node| candidates(state, node, mark, command).unwrap_or_default())
        .filter_map(streamed)
        .collect())
}

/// The number of nodes with which this job began, if it has state here. If no note says that, its folders do.
pub fn earlier_nodes(job: &Job, state: &StateDir, mark: Mark) -> Result<Option<usize>> {
    let found = find_folders(job, state, mark, state.node_numbers()?.into_iter())?;
    if let Some(first) = found.iter().find_map(|it| it.first.as_ref()) {
        return Ok(Some(first.nodes));
    }
    Ok(found.last().map(|last| last.node + 1).filter(|_| found.len() > 1))
}

/// The id of the result in OUT, if this command may have published that and been killed before it could clear its state
/// away. It looks before the state is locked, so whatever it cannot read is left for later checks to report.
pub fn own_result(job: &Job) -> Option<u64> {
    let found = result_in_the_way(job)?;
    unless_hung(job, || has_published(job, &StateDir::existing(job)?, found))?.then_some(found)
}

/// The id of the finished result in OUT, unless `--force` is sure to replace that.
pub fn result_in_the_way(job: &Job) -> Option<u64> {
    thresh_files::out::finished(&job.assembly.out).ok()?.filter(|_| !job.assembly.force || !job.evaluated.is_empty())
}

/// Whether a job in this state folder may have published that result, and has not ended. It is `None` if there is no job.
pub fn has_published(job: &Job, state: &StateDir, result: u64) -> Option<bool> {
    let (spec, command) = (setup::spec(job, Vec::new()).ok()?, command_digest(job).ok());
    let answer = |node| {
        let folder = state.node(node);
        let may_have = folder.saved_job().ok()??.may_have_published(&spec, result);
        let is_running =
            |first: FirstAttempt| !first.has_succeeded || command.is_some() && first.later_command == command;
        Some(may_have && is_running(folder.first_attempt().ok()??))
    };
    state.node_numbers().into_iter().flatten().filter_map(answer).max()
}

/// If this local command has succeeded before, and was killed while it cleared its state away, gives how to finish that.
pub fn unfinished_cleanup(job: &Job, state: &StateDir) -> Result<Option<Cleanup>> {
    let (mark, command) = (local_identity(job), command_digest(job)?);
    for node in state.nodes_marked(mark)? {
        if let Some(first) = state.node(node).first_attempt()?.filter(|it| it.is_spent && it.command == command) {
            let id = Some(first.id);
            return Ok(Some(Cleanup {
                mark,
                command,
                id,
                keep_state: false,
                is_resuming: true,
                replaces_others: false,
            }));
        }
    }
    Ok(None)
}

/// Whether a node of `--peers` has state here that it began with other reads than this command names. Nothing
/// shows that a pipe brings the same.
pub fn names_other_reads(job: &Job, state: &StateDir, node_id: usize, host: &str) -> Result<bool> {
    let Some(earlier) = state.node(node_id).first_attempt()? else { return Ok(false) };
    let (inputs, pipes) = inputs::declare(job, &earlier.inputs, |_| false, &format!("{BEFORE_READER}{node_id}"), host)?;
    Ok(!pipes.is_empty() || !inputs::are_same(&earlier.inputs, &inputs, false))
}

/// One run of the command, which has passed the checks of its inputs and its state.
pub struct Attempt {
    pub inputs: Vec<Declared>,
    pipes: Pipes,
    first: FirstAttempt,
    mark: Mark,
    own: Range<usize>,
    command: u64,
    keep_state: bool,
    /// The folders that this job goes on from, and those that it has given up in order to start afresh.
    resumed: Vec<Found>,
    replaced: Vec<Found>,
    is_local: bool,
    is_peer: bool,
}

impl Attempt {
    /// Examines the inputs and the folders of the nodes `own`, in a job of `nodes`. It changes nothing on disk.
    pub fn check(job: &Job, state: &StateDir, mark: Mark, own: Range<usize>, nodes: usize, host: &str) -> Result<Self> {
        let found = find_folders(job, state, mark, own.clone())?;
        Self::check_with(job, state, mark, (own, found), &[], nodes, host)
    }

    /// The same, given the folders that the job has had here, and the inputs that it is known to have had if none of those says.
    pub fn check_with(
        job: &Job,
        state: &StateDir,
        mark: Mark,
        (own, found): (Range<usize>, Vec<Found>),
        known: &[Declared],
        nodes: usize,
        host: &str,
    ) -> Result<Self> {
        let (force, is_peer) = (job.assembly.force, job.cluster.peers.is_some());
        let is_local = !is_peer && own.len() == nodes;
        ensure_out_is_apart(&job.assembly.out, state, nodes)?;
        own.clone().try_for_each(|node| ensure_movable(&state.node(node), mark, force))?;
        let folders: Vec<_> = found.iter().map(|it| it.folder.clone()).collect();
        let earlier = found.iter().find_map(|it| it.first.clone());

        let reader = if is_peer { format!("{BEFORE_READER}{}", own.start) } else { String::new() };
        let is_saved = |stream: &str| folders.iter().any(|it| it.path().join(note_of(stream)).exists());
        let (inputs, pipes) =
            inputs::declare(job, earlier.as_ref().map_or(known, |it| &it.inputs), is_saved, &reader, host)?;
        ensure_none_in_state(&inputs)?;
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
            let has_saved_reads =
                folders.iter().map(NodeDir::has_saved_reads).collect::<Result<Vec<_>>>()?.contains(&true);
            let is_resized = is_local && earlier.nodes != nodes;
            // A file that has only been touched is not worth the loss of reads that cannot be read again. The job then
            // reads that file through, and fails if it has really changed. Under --peers the folder also holds the reads
            // of other hosts, and only the leader knows whether those can be read again.
            let (has_streams, use_saved) = (!job.cluster.stream.is_empty(), job.cluster.use_saved_pipes);
            let is_same = inputs::are_same(&earlier.inputs, &inputs, has_streams || use_saved || is_peer)
                || force
                    && inputs::have_same_names(&earlier.inputs, &inputs)
                    && are_mended(&inputs, &folders, use_saved)?;
            let is_changed = is_resized || !is_same;
            // What a pipe brings is known only once it has been used up. So --force reads it anew, unless that would
            // cost reads that clients have submitted, or other hosts would keep their copies of the old reads.
            let may_reread_pipes = force && is_local && !has_streams;
            // Other hosts keep their part of a stream, whichever node named it. So one node alone must not give it up.
            let shares_stream =
                !is_local && has_saved_reads && folders[0].saved_job()?.is_some_and(|it| it.has_stream());
            ensure!(
                is_peer || !(shares_stream && force && is_changed),
                "the job in {place} has saved the reads of a stream, and began with other inputs; give those, or \
                 remove {} to start afresh",
                job.assembly.out.join(STATE).display()
            );
            starts_afresh = force && is_changed && !shares_stream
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
                // The leader compares those of files, but a pipe is read before there is one.
                let batch_size = earlier.inputs.first().map_or(job.cluster.batch_size, |it| it.batch_size);
                ensure!(
                    pipes.is_empty() || batch_size == job.cluster.batch_size,
                    "the job in {place} began with --batch-size {batch_size}; give that, or remove the state folder on \
                     every host to start afresh"
                );
                // The job would end at once, without waiting to see whether a client brings another sample.
                ensure!(
                    !(earlier.has_succeeded && has_streams) || use_saved,
                    "the job in {place} has finished, and its streams are closed; add --use-saved-pipes to assemble \
                     those reads again, or remove the state folder to submit others"
                );
                // A node of --peers may never have had a file, which the others then compare.
                let never_had = is_peer && earlier.inputs.iter().any(|input| input.kind == SourceKind::AbsentFile);
                let (is_file_gone, is_evaluation) = (!absent.is_empty() && !never_had, !job.evaluated.is_empty());
                // An evaluation that was interrupted may have been of another assembly.
                if earlier.has_succeeded && (has_streams || is_file_gone) || is_evaluation && is_file_gone {
                    ensure_same_sample(job, state, &folders, earlier.has_succeeded)?;
                }
                if let Some((name, others)) = absent.split_first() {
                    let more = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
                    tracing::warn!("cannot find {name}{more}; going on with the reads that the job has saved");
                }
            }
        }
        let earlier = earlier.filter(|_| !starts_afresh);
        if earlier.is_some() {
            pipes.read_notes(&folders);
        }
        let (resumed, replaced) = if starts_afresh { (Vec::new(), found) } else { (found, Vec::new()) };
        let (command, keep_state) = (command_digest(job)?, job.cluster.keep_state);
        let first = match earlier {
            Some(earlier) => earlier,
            None => FirstAttempt::new(first_command(&resumed, command), nodes, &inputs, !is_peer),
        };
        Ok(Self { inputs, pipes, first, mark, own, command, keep_state, resumed, replaced, is_local, is_peer })
    }

    /// Makes a task of `srun` the node that the others take it for, with a folder that may have had another number.
    pub fn become_node(&mut self, node: usize, nodes: usize, folder: Option<Found>) {
        let first = folder.as_ref().and_then(|it| it.first.clone());
        self.first = first.unwrap_or_else(|| {
            FirstAttempt::new(first_command(folder.as_slice(), self.command), nodes, &self.inputs, true)
        });
        self.own = node..node + 1;
        // Any other folder that this task has looked at may be another task's by now.
        self.replaced.retain(|it| it.node == node && folder.is_none());
        self.resumed = Vec::from_iter(folder.map(|it| Found { node, ..it }));
    }

    /// Whether [`Attempt::compare_pipes`] has any to read.
    pub fn must_compare_pipes(&self) -> bool {
        self.pipes.must_be_compared()
    }

    /// Reads the pipes that have been saved before, and fails if they bring other reads. Call it before the job begins.
    pub fn compare_pipes(&mut self) -> Result<()> {
        self.pipes.compare(self.is_peer)
    }

    pub fn has_pipes(&self) -> bool {
        !self.pipes.is_empty()
    }

    /// Whether this job has state here that it goes on from.
    pub fn is_resuming(&self) -> bool {
        !self.resumed.is_empty()
    }

    /// The folder of the first node that it goes on from, wherever that is now.
    pub fn resumed_folder(&self) -> Option<&NodeDir> {
        self.resumed.first().map(|it| &it.folder)
    }

    /// Keeps the job's name from vouching for closed streams if that state began with another OUT, or other names of
    /// reads. The name may have been used again for the next sample.
    pub fn doubt_streams_of_other_command(&self, job: &Job, config: &mut Config) {
        if self.first.command != self.command && !job.cluster.use_saved_pipes {
            config.unconfirmed_streams.clone_from(&job.cluster.stream);
        }
    }

    pub fn cleanup(&self) -> Cleanup {
        let Self { mark, command, keep_state, .. } = *self;
        let (id, is_resuming) = (Some(self.first.id), self.is_resuming());
        Cleanup { mark, command, id, keep_state, is_resuming, replaces_others: !self.is_peer }
    }

    /// Clears the way as was decided, and makes the folder of the first node. Call it only once nothing else can refuse
    /// the command.
    pub fn begin(self, state: &StateDir) -> Result<(FirstAttempt, Pipes)> {
        let reason = Reason::Unwanted(self.mark, self.command);
        // A local job may have had more nodes before. In other jobs, each node sees to its own folder.
        let others = if self.is_local { state.nodes_marked(self.mark)? } else { Vec::new() };
        for node in self.own.clone().chain(others.into_iter().filter(|node| !self.own.contains(node))) {
            // Another job may have started its node since this command looked.
            let (place, _lock) = (state.node(node), state.lock_node(node, TIME_TO_DIE)?);
            let resumed = self.resumed.iter().find(|it| it.node == node).map(|it| &it.folder);
            if resumed.is_some_and(|it| it.path() == place.path()) {
                continue;
            }
            let mut replaced = self.replaced.iter().filter(|it| it.node == node);
            replaced.try_for_each(|it| clear_away(state, node, &it.folder, reason))?;
            clear_away(state, node, &place, reason)?;
            resumed.map_or(Ok(()), |it| it.move_to(&place))?;
        }
        let first = FirstAttempt { later_command: self.first.has_succeeded.then_some(self.command), ..self.first };
        first.create_folder(state, self.own.start, self.mark)?;
        Ok((first, self.pipes))
    }
}

/// Fails if a result shows that the command may mean other reads than those which the folders have kept.
fn ensure_same_sample(job: &Job, state: &StateDir, folders: &[NodeDir], has_succeeded: bool) -> Result<()> {
    let (results, saved) = (samples::witnesses(job), folders.iter().filter_map(|it| it.saved_job().ok()?));
    let saved = Vec::from_iter(saved);
    let Some(result) = results.first().filter(|_| !saved.is_empty()) else { return Ok(()) };
    let remedy = if job.evaluated.is_empty() { "choose another OUT" } else { "name a copy of the assembly" };
    // The streams of an interrupted job are its command's, as at any resume.
    let fits = |result: &Witness, it| result.speaks_for(it) || !has_succeeded && result.has_files_of(it);
    ensure!(
        results.iter().any(|result| saved.iter().any(|it| fits(result, it))),
        "{} was not made of the reads that this command finds kept in {}, which may be another sample's; if its own \
         were kept, give their --state-dir and a new OUT, or to use these all the same, {remedy}",
        result.out.display(),
        state.path().display()
    );
    Ok(())
}

/// Whether the folders hold a job with a stream, which has taken these inputs in place of damaged ones, or will do so.
fn are_mended(inputs: &[Declared], folders: &[NodeDir], is_vouched_for: bool) -> Result<bool> {
    for folder in folders {
        let job = folder.saved_job()?.filter(SavedJob::has_stream);
        if job.is_some_and(|job| inputs.iter().all(|input| job.admits(input, is_vouched_for))) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fails if something that may not be moved has the name of a node's folder.
pub fn ensure_movable(folder: &NodeDir, mark: Mark, force: bool) -> Result<()> {
    if folder.mark()?.is_none_or(|found| found.build == mark.build) {
        return Ok(());
    }
    let place = folder.path().display();
    // The first builds locked the folder itself.
    let is_in_use =
        File::open(folder.path()).is_ok_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock)));
    ensure!(!is_in_use, "{place} is in use by a running job; end that, or choose another --state-dir");
    ensure!(
        force,
        "{place} was written by another build of thresh than this one, {VERSION}; finish that job with its own build, \
         choose another --state-dir, or start afresh with --force"
    );
    Ok(())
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
