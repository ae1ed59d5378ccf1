//! Decides whether a command resumes a job, begins one, or is refused. It reads nothing but its arguments.
//!
//! Of the jobs with its name, a command [means](meant) the one that it has begun itself; or else the one that a result which
//! it names was made of; or else the latest.
//!
//! | That job has | Without `--force` | With `--force` |
//! |---|---|---|
//! | The same inputs, or mended ones that it awaits | Resumed | Resumed, unless a local job can read its pipes anew |
//! | No manifest, and so nothing to resume | A new job begins, unless clients may have sent it reads | A new job begins |
//! | Other inputs, and no saved batch | A new job begins | A new job begins |
//! | The same files, which an earlier release has paired otherwise | A new job begins | A new job begins |
//! | Other inputs | Resumed, for the leader to say what differs | A new job begins, unless hosts share a stream |
//! | A number of nodes that it [must keep](must_keep_size) | Refused on one machine. Elsewhere a new job begins, unless hosts share a stream | The same, but a new job begins on one machine |
//!
//! No new job begins for a command that needs the saved reads of the last. Those reads serve it only if they are known to be
//! the ones that it means, or if the user vouches for them: see [`doubt`].

use std::collections::BTreeSet;

use thresh_cluster::{Declared, Source, SourceKind};

use super::{Found, Identity, Launcher, Milestone};
use crate::inputs::{are_same, have_same_names};
use crate::output::receipt::Receipt;

/// What a command asks for.
pub struct Command {
    pub identity: Identity,
    /// The job whose folder it gives as its `--state-dir`.
    pub folder: Option<u64>,
    pub force: bool,
    pub use_saved_pipes: bool,
    pub has_streams: bool,
    /// Whether it names a file that is gone.
    pub lacks_files: bool,
    /// The [links](super::links_to) on the paths of those.
    pub dead_links: BTreeSet<u64>,
    /// The [queries](super::identity::queries_of) of those that are at URLs.
    pub dead_queries: BTreeSet<u64>,
    /// Whether it names one that [may have been edited unseen](thresh_reads::Stamp::may_hide_edit). That counts as touched.
    pub doubts_stamps: bool,
    /// See [`Receipt::named_by`].
    pub receipts: Vec<Receipt>,
    /// That of another OUT, if the command has named the state folder in that.
    pub receipt_of_state: Option<Receipt>,
}

/// What it finds under the names of its reads. Files that are gone are grouped as the job that it means has saved them.
#[derive(Default)]
pub struct Inputs<'a> {
    pub declared: &'a [Declared],
    pub nodes: usize,
    pub batch_size: u64,
    pub has_pipes: bool,
    /// It is `false` unless [`Command::may_read_pipes_anew`], since finding out means waiting for the pipes.
    pub pipes_bring_reads: bool,
    /// See [`crate::inputs::are_paired_anew`]. The job then has no other sources.
    pub are_paired_anew: bool,
}

pub enum Decision<'a> {
    Resume(&'a Found),
    Begin,
    /// The reason and the remedy.
    Refuse(String),
}

impl Command {
    /// What a pipe brings is known only once it has been used up. So `--force` reads it anew, unless that would cost reads
    /// that clients have submitted, or other hosts would keep their copies of the old reads.
    pub fn may_read_pipes_anew(&self) -> bool {
        self.force && self.identity.launcher == Launcher::Local && !self.has_streams
    }

    pub fn wants_saved_reads(&self) -> bool {
        self.lacks_files || self.use_saved_pipes
    }

    /// Whether the results that it names were made of the job's reads, if they say. It may compare two samples' assemblies.
    fn has_results_of(&self, job: &Found) -> Option<bool> {
        self.receipts.iter().map(|receipt| receipt.is_of(job)).max()?
    }
}

/// The job that a command means, whether or not it may resume that.
pub fn meant<'a>(command: &Command, jobs: &'a [Found]) -> Option<&'a Found> {
    let identity = &command.identity;
    if let Some(id) = command.folder {
        return jobs.iter().find(|it| it.id == id && it.record.launcher.mark(None) == identity.launcher.mark(None));
    }
    let claim = |job: &'a Found| {
        let (record, verdict) = (&job.record, command.has_results_of(job));
        let (is_own, is_local) = (record.command == Some(identity.command), record.launcher == Launcher::Local);
        let has_this_home = record.launcher == identity.launcher;
        // Nodes that were killed as their job ended finish that together, and need their manifests for it.
        // `--force` begins anew instead, unless it would then wait for a client that has had all of its reads acknowledged.
        let may_finish = !command.force || command.has_streams && record.taken_up_by == Some(identity.command);
        let is_left = record.milestone != Milestone::Spent || !is_local && may_finish && !job.manifests.is_empty();
        let exists = is_left && (record.launcher.home().is_none() || job.disks.is_some());
        let is_shown = command.wants_saved_reads() && record.names == identity.names && verdict == Some(true);
        let may_be_lent = verdict != Some(false) && (job.has_batches || !job.manifests.is_empty());
        let is_meant = (is_own || is_shown || !record.is_replaced) && (has_this_home || may_be_lent);
        // Local jobs on different hosts do not see each other's generations. But each gives up the copies of those before it.
        let is_last_to_stop = is_local && !job.copies.is_empty() && !record.is_replaced;
        let order = (is_own, is_shown, has_this_home, is_last_to_stop, record.generation);
        (identity.concerns(record) && exists && is_meant).then_some((order, job))
    };
    jobs.iter().filter_map(claim).max_by_key(|&(order, _)| order).map(|(_, job)| job)
}

/// `jobs` are all that have the command's name.
pub fn decide<'a>(command: &Command, inputs: &Inputs, jobs: &'a [Found]) -> Decision<'a> {
    match meant(command, jobs).map(|job| (job, goes_on(command, inputs, job))) {
        Some((job, Ok(true))) => doubt(command, inputs, job).map_or(Decision::Resume(job), Decision::Refuse),
        Some((_, Err(reason))) => Decision::Refuse(reason),
        _ => jobs.iter().find_map(|job| out_of_reach(command, job)).map_or(Decision::Begin, Decision::Refuse),
    }
}

/// Gives whether the command goes on with this job or replaces it, or else why it can do neither.
fn goes_on(command: &Command, inputs: &Inputs, job: &Found) -> Result<bool, String> {
    let (launcher, place, began_with) = (&command.identity.launcher, job.path.display(), &job.record.inputs);
    let (is_local, is_peer) = (*launcher == Launcher::Local, *launcher == Launcher::Peers);
    let afresh = match job.record.launcher.home() {
        Some(home) => format!("remove {home} to start afresh"),
        None => "remove the state folder on every host to start afresh".to_owned(),
    };
    // The other nodes would take this one for the blank replacement of a lost host, and keep its old reads.
    if is_peer && inputs.declared.is_empty() && began_with.iter().any(|input| input.kind != SourceKind::AbsentFile) {
        return Err(format!(
            "this node named reads when the job in {place} began, and now names none; name them again, or {afresh}"
        ));
    }
    let other_size = job.nodes().filter(|&nodes| nodes != inputs.nodes && must_keep_size(inputs, job));
    // Other launchers ask the other hosts first.
    if is_local
        && other_size.is_none()
        && !command.force
        && command.has_streams
        && job.has_stream()
        && job.has_lost_manifests()
    {
        return Err(format!(
            "the job in {place} may have saved the reads of a stream, and all of its manifests are lost or damaged; \
             restore one, or start afresh with --force"
        ));
    }
    let is_forced = command.force && (other_size.is_some() || !has_same_inputs(command, inputs.declared, job));
    let may_have_batches = job.has_batches || job.disks.is_some();
    // Other hosts keep their part of a stream, whichever node named it. So one node alone must not give it up.
    let shares_stream = !is_local && job.has_batches && job.has_stream();
    // Its nodes would draw a new job, whose reads the old record would pass off as those of its own command.
    let is_void =
        job.manifests.is_empty() && (is_local || !may_have_batches) && !command.lacks_files && other_size.is_none();
    let is_replaced = is_void
        || is_forced && !shares_stream
        || other_size.is_some() && !is_local && !(may_have_batches && job.has_stream())
        || !job.has_batches && other_size.is_none_or(|_| is_local) && !have_same_names(began_with, inputs.declared)
        || inputs.are_paired_anew
        || inputs.pipes_bring_reads;
    if is_replaced {
        let remedy = format!("give the inputs, --nodes and --batch-size that the job in {place} began with");
        return match gone_files(inputs.declared).next().filter(|_| may_have_batches) {
            Some(name) => {
                Err(format!("cannot find {name}, and starting afresh would discard its saved reads; {remedy}"))
            }
            None if job.has_batches && command.use_saved_pipes && (inputs.has_pipes || command.has_streams) => {
                Err(format!("starting afresh would discard the reads that --use-saved-pipes asks for; {remedy}"))
            }
            None => Ok(false),
        };
    }
    // The leader compares the batch sizes of files, but a pipe is read before there is a leader.
    let other_batch_size = began_with.first().map(|it| it.batch_size).filter(|&it| it != inputs.batch_size);
    let trouble = match (other_size, other_batch_size) {
        (Some(nodes), _) if is_local => {
            format!("has {nodes} nodes; resume it with --nodes {nodes}, or start afresh with --force")
        }
        (Some(nodes), _) => {
            let kind = if is_peer { "peers" } else { "tasks" };
            format!("may have saved the reads of a stream, and began with {nodes} {kind}; give it {nodes}, or {afresh}")
        }
        _ if is_forced && !is_peer => {
            format!("has saved the reads of a stream, and began with other inputs; give those, or {afresh}")
        }
        (_, Some(bytes)) if inputs.has_pipes => format!("began with --batch-size {bytes}; give that, or {afresh}"),
        _ => return Ok(true),
    };
    Err(format!("the job in {place} {trouble}"))
}

/// A job of several hosts goes on with any number, if its inputs are as they were. If it has a stream, it reads a file that has
/// been touched through to find that out, since it cannot start afresh. But a node that is left out may have the
/// last word on whether a stream is closed, and would never be waited for. Under `--peers`, nothing would tell it of the job's end
/// either, so it might bring its streamed reads to the next job of that name.
fn must_keep_size(inputs: &Inputs, job: &Found) -> bool {
    let is_at_stake = |it: &Source| {
        it.declared.kind == SourceKind::Stream && (it.closed.is_none() || job.record.launcher == Launcher::Peers)
    };
    job.record.launcher == Launcher::Local
        || gone_files(inputs.declared).next().is_some()
        || !are_same(&job.record.inputs, inputs.declared, job.has_stream())
        || Some(inputs.nodes) < job.nodes() && job.sources().iter().any(is_at_stake)
}

/// A file that has only been touched is not worth the loss of reads that cannot be read again. The job then reads that file
/// through, and fails if it has really changed. Under `--peers`, only the leader knows what other hosts can read again.
fn has_same_inputs(command: &Command, declared: &[Declared], job: &Found) -> bool {
    let ignores_stamps = command.has_streams || command.use_saved_pipes || job.record.launcher == Launcher::Peers;
    let mut with_streams = job.manifests.iter().filter(|it| it.has_stream());
    let are_all_files = declared.iter().all(|it| matches!(it.kind, SourceKind::File(_)));
    are_same(&job.record.inputs, declared, ignores_stamps)
        && (ignores_stamps || !are_all_files || !command.doubts_stamps)
        || have_same_names(&job.record.inputs, declared)
            && with_streams.any(|it| declared.iter().all(|input| it.admits(input, command.use_saved_pipes)))
}

/// Says why the job's saved reads may be another sample's than the command means, if it cannot compare them and they may.
///
/// A command that was interrupted, even as it cleared its job away, means what it had begun with, unless a result of other
/// reads has come since, or a link now points elsewhere. Any other means the reads of the results that it names. If those do not say, it takes the user's word, or the result that the state folder lies in.
fn doubt(command: &Command, inputs: &Inputs, job: &Found) -> Option<String> {
    let (record, place) = (&job.record, job.path.display());
    // The job would end at once, without waiting to see whether a client brings another sample.
    if record.milestone == Milestone::Kept && command.has_streams && !command.use_saved_pipes {
        return Some(format!(
            "the job in {place} has finished, and its streams are closed; add --use-saved-pipes to assemble those \
             reads again, or remove the state folder to submit others"
        ));
    }
    let stream = || {
        let mut of_all_nodes = inputs.declared.iter().cloned().chain(job.sources().into_iter().map(|it| it.declared));
        of_all_nodes.find(|it| it.kind == SourceKind::Stream && command.use_saved_pipes)
    };
    doubt_of(command, job, &gone_files(inputs.declared).next().or_else(|| Some(stream()?.name))?)
}

/// Says why the job's saved reads may not stand in for the input with this name, if they may not.
pub fn doubt_of(command: &Command, job: &Found, name: &str) -> Option<String> {
    let (identity, record, place) = (&command.identity, &job.record, job.path.display());
    let is_relinked = record.first_links.as_ref().is_some_and(|first| !command.dead_links.is_subset(first));
    // A name does not show a query, which may have chosen another object then.
    let has_other_query = !command.dead_queries.is_subset(record.first_links.as_ref().unwrap_or(&BTreeSet::new()));
    let is_same_command = (record.command, record.evaluated) == (Some(identity.command), identity.evaluated)
        && !(is_relinked || has_other_query);
    let is_later = |receipt: &Receipt| record.first_results.as_ref().is_some_and(|ids| !ids.contains(&receipt.id));
    let is_any_later = command.receipts.iter().any(is_later);
    let is_vouched_for = command.use_saved_pipes || command.folder.is_some() || identity.name.is_some();
    let lies_in_its_result = || command.receipt_of_state.as_ref().is_some_and(|it| it.is_of(job) == Some(true));
    match command.has_results_of(job) {
        verdict
            if is_same_command && record.milestone != Milestone::Kept && (verdict != Some(false) || !is_any_later) =>
        {
            None
        }
        Some(true) | None if is_vouched_for => None,
        Some(true) if !has_other_query => None,
        None if lies_in_its_result() && !has_other_query => None,
        Some(true) | None => Some(format!(
            "cannot find {name}, and the reads that {place} has saved under that name may be another sample's; restore \
             it, or if you mean those, add --use-saved-pipes"
        )),
        Some(false) => {
            let receipt = command.receipts.iter().find(|it| it.is_of(job) == Some(false))?;
            let is_telling = receipt.reads.as_ref().is_some_and(|it| it.streams.is_empty() || !it.closings.is_empty());
            let finding = if is_telling { "was not made of" } else { "has no receipt that can be held against" };
            Some(format!(
                "{} {finding} the reads that {place} has saved as {name}, which may be another sample's; if its own were \
                 kept, give their --state-dir and a new OUT, or to use these all the same, choose another OUT or name a \
                 copy of the assembly, and add --use-saved-pipes",
                receipt.out.display()
            ))
        }
    }
}

/// Says why no job may begin, if the command may mean the saved reads of this one, and cannot resume it. The same name
/// means the same reads, and clients have been told that theirs are saved.
fn out_of_reach(command: &Command, job: &Found) -> Option<String> {
    let (identity, record, place) = (&command.identity, &job.record, job.path.display());
    let is_current =
        !record.is_replaced && record.milestone != Milestone::Spent && record.launcher != identity.launcher;
    let has_streams = is_current && command.has_streams && job.has_stream();
    let way = match &record.launcher {
        Launcher::Srun { home } if job.disks.is_some() && job.is_at_home && has_streams => {
            let out = std::path::Path::new(home).parent()?.display();
            format!("under srun; resume it with {} tasks and `-o {out}`, as it began", job.nodes()?)
        }
        Launcher::Srun { home } if is_current && job.disks.is_some() && job.folders.is_empty() => {
            let is_wanted = identity.launcher.home().is_some() && command.wants_saved_reads();
            return (is_wanted && record.names == identity.names).then(|| {
                format!(
                    "no task finds the reads that the job of {home} has kept; run this on {} with the --state-dir that \
                     it had, or remove that folder to use other reads",
                    job.hosts()
                )
            });
        }
        Launcher::Local if has_streams && job.has_batches => {
            "on one machine; resume it there, with one task or without srun".to_owned()
        }
        Launcher::Peers if has_streams && job.has_batches => "with --peers; resume it so".to_owned(),
        _ => return None,
    };
    Some(format!(
        "{place} may hold the reads of a stream for this job, which began {way}, or remove that folder to start afresh"
    ))
}

pub fn gone_files(declared: &[Declared]) -> impl Iterator<Item = String> {
    declared.iter().filter(|input| input.kind == SourceKind::AbsentFile).map(|input| input.files().to_string())
}

#[cfg(test)]
mod tests;
