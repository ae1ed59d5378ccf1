//! Gathers what [`decide`] needs, and carries out its decision. Every launcher takes these steps:
//!
//! 1. [`Claims::on_out`] makes sure that the results may be written.
//! 2. [`Survey::take`] reads the records, once the state folder is locked.
//! 3. [`Survey::attempt`] decides. Nothing on disk has changed so far.
//! 4. [`Attempt::begin`] makes the node's folder, once nothing else can refuse the command.
//! 5. [`Cleanup::run`] deals with the state at the end.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use thresh_cluster::{BEFORE_READER, Config, Declared, SourceKind, Task};
use thresh_files::MarkedFolder;

use super::decide::{self, Command, Decision, Inputs, decide};
use super::discard::keeping;
use super::identity::{links_to, queries_of};
use super::{Cleanup, Found, Identity, Launcher, Milestone, Placement, Record, Scope};
use crate::args::Job;
use crate::client::pipes::Pipes;
use crate::output::receipt::Receipt;
use crate::process::many_files::look_at_each;
use crate::sizing::resources::Resources;
use crate::state::{STATE, StateDir, unless_hung};
use crate::{inputs, output, setup};

/// The result in OUT that a command may replace, or may have published itself.
#[derive(Clone, Copy)]
pub struct Claims {
    /// See [`Config::forfeited`].
    pub forfeited: Option<u64>,
    /// See [`Config::published`].
    pub published: Option<u64>,
}

impl Claims {
    /// Fails unless the command may write its results. `state` gives its state folder, if that is there.
    ///
    /// It looks before the state is locked, so whatever it cannot read is left for later checks to report.
    pub fn on_out(
        job: &Job,
        launcher: &Launcher,
        scope: Scope,
        state: impl FnOnce() -> Option<StateDir>,
    ) -> Result<Self> {
        let in_the_way = thresh_files::out::finished(&job.assembly.out).ok().flatten();
        let is_own = |&result: &u64| {
            let (spec, identity) = (setup::spec(job, Vec::new()).ok()?, Identity::of(job, launcher.clone()).ok()?);
            let may_have_published = |Found { record, manifests, disks, .. }: &Found| {
                // A host that is new to a job of `srun` has nothing to go by, and leaves it to the others.
                let is_new_host = manifests.is_empty() && disks.is_some();
                identity.concerns(record)
                    && (record.milestone != Milestone::Kept || record.taken_up_by == Some(identity.command))
                    && (is_new_host
                        || is_clearing_task(record, &identity)
                        || manifests.iter().any(|it| it.may_have_published(&spec, result)))
            };
            Some(Found::all(job, &identity, Some(&state()?), scope).ok()?.iter().any(may_have_published))
        };
        let in_the_way = in_the_way.filter(|_| !job.assembly.force);
        let published = in_the_way.filter(|result| unless_hung(job, || is_own(result)) == Some(true));
        Ok(Self { forfeited: output::check_for_resumed_job(job, published)?, published })
    }
}

/// What the records say against a command, as opposed to any trouble that this host has.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(pub String);

/// A command, and the jobs that have its name.
pub struct Survey<'a> {
    job: &'a Job,
    state: &'a StateDir,
    scope: Scope,
    pub command: Command,
    pub jobs: Vec<Found>,
}

impl<'a> Survey<'a> {
    pub fn take(job: &'a Job, state: &'a StateDir, launcher: Launcher, scope: Scope) -> Result<Self> {
        let identity = Identity::of(job, launcher)?;
        let jobs = Found::all(job, &identity, Some(state), scope)?;
        let is_known = |id| identity.folder_id(id) == id || jobs.iter().any(|it| it.id == id);
        for folder in [state].into_iter().chain(&StateDir::existing(&job.assembly.out.join(STATE))) {
            folder.ensure_no_hidden_job(is_known)?;
        }
        // Its own OUT has the state of whichever sample went there last.
        let is_other_out = |out: &&Path| out.canonicalize().ok() != job.assembly.out.canonicalize().ok();
        let around_state = state.path().parent().filter(|_| state.path().ends_with(STATE) && !jobs.is_empty());
        let paths = job.assembly.paths()?;
        let gone = Vec::from_iter(
            paths.iter().zip(look_at_each(&paths, |path| inputs::is_gone(path))).filter(|it| it.1).map(|it| it.0),
        );
        let command = Command {
            identity,
            folder: StateDir::job_named_by(job),
            force: job.assembly.force,
            use_saved_pipes: job.cluster.use_saved_pipes,
            has_streams: !job.cluster.stream.is_empty(),
            lacks_files: !gone.is_empty(),
            dead_queries: queries_of(gone.iter().copied()),
            dead_links: links_to(gone),
            doubts_stamps: !jobs.is_empty()
                && look_at_each(&paths, |path| thresh_reads::Stamp::may_hide_edit(path)).contains(&true),
            receipts: Receipt::named_by(job),
            receipt_of_state: around_state.filter(is_other_out).and_then(Receipt::of),
        };
        Ok(Self { job, state, scope, command, jobs })
    }

    pub fn meant(&self) -> Option<&Found> {
        decide::meant(&self.command, &self.jobs)
    }

    /// Decides what a job of so many nodes does with the inputs that this `host` sees. It may fail with a [`Refusal`].
    pub fn attempt(&self, nodes: usize, host: &str) -> Result<Attempt> {
        let may_replace =
            matches!(self.job.task, Task::Scaffold(_)) && self.command.identity.launcher != Launcher::Peers;
        let has_reads = |it: &&Found| !(it.record.inputs.is_empty() || may_replace && self.command.force);
        if let Some(other) = self.meant().filter(|_| !self.job.task.has_reads()).filter(has_reads) {
            let (place, or) = (other.path.display(), if may_replace { ", or start afresh with --force" } else { "" });
            bail!(Refusal(format!(
                "{place} is of a job with reads; give this one another --state-dir or --job-name{or}"
            )));
        }
        if self.command.identity.launcher != Launcher::Peers && !self.may_lack_genomes(self.meant()) {
            inputs::ensure_genomes_are_here(self.job)?;
        }
        // A file that is gone would be refused first, though another host may have saved it.
        if self.meant().is_none()
            && let Decision::Refuse(reason) = decide(&self.command, &Inputs::default(), &self.jobs)
        {
            bail!(Refusal(reason));
        }
        let (declared, mut pipes) = self.declare(self.meant(), host)?;
        let is_paired_anew = |it: &Found| {
            it.sources().len() <= it.record.inputs.len()
                && inputs::are_paired_anew(self.job, &it.record.inputs, &declared)
        };
        let inputs = Inputs {
            are_paired_anew: self.meant().is_some_and(is_paired_anew),
            declared: &declared,
            nodes,
            batch_size: self.job.cluster.batch_size,
            has_pipes: !pipes.is_empty(),
            pipes_bring_reads: self.meant().is_some() && self.command.may_read_pipes_anew() && pipes.bring_reads(),
        };
        match decide(&self.command, &inputs, &self.jobs) {
            Decision::Resume(found) => Ok(self.attempt_with(Some(found), nodes, declared, pipes)),
            // Only saved reads were a reason to group the files otherwise than the command does.
            Decision::Begin if self.meant().is_some() => {
                if inputs.are_paired_anew {
                    tracing::warn!("this version pairs the files otherwise than the job did, so it starts afresh");
                }
                let (own, own_pipes) = self.declare(None, host)?;
                if !inputs.pipes_bring_reads {
                    return Ok(self.attempt_with(None, nodes, own, own_pipes));
                }
                // The pipes are open by now.
                let are_alike = own.iter().all(|it| it.kind != SourceKind::Stream || declared.contains(it));
                ensure!(
                    are_alike,
                    Refusal("the last job paired these pipes otherwise; choose another --state-dir".into())
                );
                Ok(self.attempt_with(None, nodes, own, pipes))
            }
            Decision::Begin => Ok(self.attempt_with(None, nodes, declared, pipes)),
            Decision::Refuse(reason) => bail!(Refusal(reason)),
        }
    }

    /// See [`Config::may_lack_genomes`]. As for reads, that takes the user's word, or else the command that has begun the job and not finished it.
    fn may_lack_genomes(&self, resumed: Option<&Found>) -> bool {
        let Some(Found { record, .. }) = resumed else { return false };
        let leads_as_at_first = |first: &BTreeSet<u64>| leads_of(self.job.task.genomes()).is_subset(first);
        self.command.use_saved_pipes
            || record.command == Some(self.command.identity.command)
                && record.milestone != Milestone::Kept
                && record.first_links.as_ref().is_some_and(leads_as_at_first)
    }

    /// Resumes this job, or begins one, since the tasks of `srun` have so decided between them.
    pub fn follow(&self, resumed: Option<&Found>, nodes: usize, host: &str) -> Result<Attempt> {
        let (declared, pipes) = self.declare(resumed, host)?;
        Ok(self.attempt_with(resumed, nodes, declared, pipes))
    }

    /// Gives what is left to do, if a job of `srun` has published this command's result, and was killed once its record in OUT had gone.
    pub fn unfinished_cleanup(&self, claims: Claims) -> Option<Cleanup> {
        let (result, spec) =
            (claims.published.filter(|_| !self.command.force)?, setup::spec(self.job, Vec::new()).ok()?);
        let (identity, keep_state) = (self.command.identity.clone(), self.job.cluster.keep_state);
        let has_published = |it: &&Found| {
            is_clearing_task(&it.record, &identity)
                || it.manifests.iter().any(|it| it.may_have_published(&spec, result))
        };
        let job = self
            .jobs
            .iter()
            .filter(|it| it.disks.is_none() && it.record.launcher == identity.launcher)
            .find(has_published)?;
        (!keep_state && output::check_result(self.job).is_ok()).then(|| Cleanup {
            identity,
            id: Some(job.id),
            keep_state,
            is_resuming: true,
            earlier: Some(BTreeSet::new()),
        })
    }

    /// Whether the job that it means began with other reads than it names. Nothing shows that a pipe brings the same.
    pub fn names_other_reads(&self, host: &str) -> Result<bool> {
        let Some(job) = self.meant() else { return Ok(false) };
        let (declared, pipes) = self.declare(Some(job), host)?;
        Ok(!pipes.is_empty() || !inputs::are_same(&job.record.inputs, &declared, false))
    }

    /// See [`Config::finished_jobs`].
    pub fn finished_jobs(&self) -> Vec<u64> {
        let records = self.jobs.iter().map(|it| &it.record).filter(|it| it.launcher == Launcher::Peers);
        BTreeSet::from_iter(records.flat_map(|it| it.earlier_jobs.iter().chain(&it.spent_job).copied()))
            .into_iter()
            .collect()
    }

    fn declare(&self, earlier: Option<&Found>, host: &str) -> Result<(Vec<Declared>, Pipes)> {
        let reader = if let Scope::Node(node) = self.scope { format!("{BEFORE_READER}{node}") } else { String::new() };
        let (began_with, sources) = earlier.map(|it| (&it.record.inputs[..], it.sources())).unwrap_or_default();
        let is_saved = |stream: &str| sources.iter().any(|it| it.closed.is_some() && it.declared.name == stream);
        let (declared, pipes) = inputs::declare(self.job, began_with, is_saved, &reader, host)?;
        ensure_none_in_state(&declared, self.job)?;
        if self.command.identity.launcher != Launcher::Peers && self.job.task.has_reads() {
            inputs::ensure_any(&declared)?;
        }
        Ok((declared, Pipes::new(pipes, self.state.path(), self.job.cluster.use_saved_pipes)))
    }

    fn attempt_with(&self, resumed: Option<&Found>, nodes: usize, inputs: Vec<Declared>, mut pipes: Pipes) -> Attempt {
        let (identity, last) = (self.command.identity.clone(), self.jobs.iter().map(|it| it.record.generation).max());
        let fresh = identity.record(last.map_or(0, |it| it + 1), Some(nodes), inputs.clone());
        let first_results = Some(Vec::from_iter(self.command.receipts.iter().map(|it| it.id)));
        let slurm_job = crate::host::allocation::variable("SLURM_JOB_ID");
        let first_links =
            self.job.assembly.paths().ok().map(|paths| leads_of(&[&paths, self.job.task.genomes()].concat()));
        let fresh = Record { earlier_jobs: self.finished_jobs(), first_results, first_links, slurm_job, ..fresh };
        let record = match resumed.map(|it| it.record.clone()) {
            Some(record) if self.command.folder.is_some() => Record { command: fresh.command, ..record },
            Some(record) if record.nodes.is_some() => record,
            Some(_) => Record { command: None, ..fresh.clone() },
            None => fresh.clone(),
        };
        resumed
            .inspect(|it| pipes.resume(&it.sources(), it.manifests.first().map(|it| it.reading).unwrap_or_default()));
        let id = match (resumed, self.scope) {
            (Some(found), _) => found.id,
            // Peers that share a state folder have no other way to agree on the job's.
            (None, Scope::Node(node)) => self.state.free_folder(identity.folder_id(0), node).id,
            (None, _) => identity.folder_id(thresh_files::unique_number()),
        };
        let may_lack_genomes = self.may_lack_genomes(resumed);
        let (resumed, keep_state) = (resumed.cloned(), self.job.cluster.keep_state);
        // Streams are the reads of the command under which they are closed.
        let takes_over = resumed.as_ref().is_some_and(|it| {
            let is_unfilled = it.has_stream() && it.sources().iter().all(|it| it.closed.is_none());
            it.record.milestone == Milestone::Open
                && !it.manifests.is_empty()
                && is_unfilled
                && inputs::are_same(&it.record.inputs, &inputs, false)
        });
        // Only the team knows which files no host has any more. The reason is the same for each.
        let objection = resumed.as_ref().filter(|_| identity.launcher == Launcher::Peers);
        let objection = objection.and_then(|job| decide::doubt_of(&self.command, job, "a file that no host finds"));
        let placement = Placement { id, identity, record, fresh, keep_state, takes_over };
        Attempt {
            inputs,
            pipes,
            placement,
            resumed,
            objection,
            may_lack_genomes,
            earlier: self.jobs.iter().map(|it| it.id).collect(),
        }
    }
}

/// One run of a command, which has passed the checks of its inputs and its state.
pub struct Attempt {
    pub inputs: Vec<Declared>,
    pub pipes: Pipes,
    pub placement: Placement,
    pub resumed: Option<Found>,
    /// See [`Config::objection`].
    objection: Option<String>,
    may_lack_genomes: bool,
    /// See [`Cleanup::earlier`].
    earlier: BTreeSet<u64>,
}

impl Attempt {
    /// Gives the configuration of the command's nodes. Fails if a finished result was let pass for the sake of a job that is not resumed.
    pub fn configure(&self, job: &Job, claims: Claims, peers: Vec<String>, resources: &Resources) -> Result<Config> {
        let Placement { identity, record, .. } = &self.placement;
        let is_alone = identity.launcher == Launcher::Local && !job.assembly.force;
        if self.resumed.is_none() && (claims.published.is_some() || is_alone) {
            output::check_for_job(job)?;
        }
        let config = setup::configure(job, peers, self.inputs.clone(), identity.mark().job, resources)?;
        let mut config = Config { forfeited: claims.forfeited, published: claims.published, ..config };
        (config.objection, config.may_lack_genomes) = (self.objection.clone(), self.may_lack_genomes);
        config.resumed =
            self.resumed.as_ref().and_then(|it| Some((it.manifests.first()?.id, keeping(&it.record, identity))));
        // A name does not vouch for the closed streams of another command, since it may be used again for the next sample.
        if record.command != Some(identity.command) && !job.cluster.use_saved_pipes {
            config.unconfirmed_streams.clone_from(&job.cluster.stream);
        }
        config.has_lost_record =
            identity.launcher == Launcher::Peers && record.command.is_none() && !record.is_replaced;
        let gone = Vec::from_iter(decide::gone_files(&self.inputs).filter(|_| self.resumed.is_some()));
        if let Some((name, others)) = gone.split_first() {
            let more = if others.is_empty() { String::new() } else { format!(" and {} more", others.len()) };
            tracing::warn!("cannot find {name}{more}; going on with the reads that the job has saved");
        }
        Ok(config)
    }

    pub fn cleanup(&self) -> Cleanup {
        let Placement { id, identity, keep_state, .. } = self.placement.clone();
        let earlier = identity.launcher.home().map(|_| self.earlier.clone());
        Cleanup { identity, id: Some(id), keep_state, is_resuming: self.resumed.is_some(), earlier }
    }

    /// Replaces the other jobs of this name, and makes the folder of a node. A node of several hosts must hold its lock.
    pub fn begin(&self, state: &StateDir, node: usize) -> Result<()> {
        self.cleanup().replace_others(state, node)?;
        self.placement.create(state, Some(node))?;
        self.inherit(state, node);
        Ok(())
    }

    /// If a job resumes on fewer nodes, in a state folder that they share, this gives a node its share of what the
    /// others have saved. Whatever cannot be moved stays where it is.
    fn inherit(&self, state: &StateDir, node: usize) -> Option<()> {
        let is_closed = |it: &&Found| it.manifests.iter().any(|it| !it.has_open_stream());
        let (job, nodes) = (self.resumed.as_ref().filter(is_closed)?, self.placement.fresh.nodes?);
        let own = job.folders.iter().find(|it| it.node == Some(node) && Some(nodes) < job.nodes())?;
        let id = own.saved_job().ok()??.id;
        for other in (node + nodes..job.nodes()?).step_by(nodes) {
            let (lock, folder) = (state.lock_task(job.id, other, Duration::ZERO), state.folder(job.id, Some(other)));
            if lock.is_ok() && folder.saved_job().ok()?.is_some_and(|it| it.id == id) {
                folder.hand_work_to(own).ok()?;
            }
        }
        Some(())
    }
}

/// What else than their names says where these paths lead.
fn leads_of(paths: &[PathBuf]) -> BTreeSet<u64> {
    &links_to(paths) | &queries_of(paths)
}

/// Whether a task of `srun` with this command has begun to delete the folder. Its manifests may have gone already.
fn is_clearing_task(record: &Record, identity: &Identity) -> bool {
    record.launcher.home().is_some()
        && record.milestone == Milestone::Spent
        && record.taken_up_by == Some(identity.command)
}

fn ensure_none_in_state(inputs: &[Declared], job: &Job) -> Result<()> {
    let (out, genomes) = (&job.assembly.out, job.task.genomes().iter().map(Path::new));
    let is_marked = |folder: &Path| MarkedFolder::at(folder.to_owned()).seems_marked();
    ensure!(!is_marked(out), "{} is a node's state folder; choose another OUT", out.display());
    let files =
        inputs.iter().filter(|input| matches!(input.kind, SourceKind::File(_))).flat_map(|it| it.files().into_files());
    let files = files.map(Path::new).chain(genomes).filter(|path| !thresh_reads::is_hung(path));
    // A file that is no link is in the folder that its path names, and thousands may share that.
    let place_of = |path: &&Path| {
        Some(if path.is_symlink() { path.canonicalize().ok()?.parent()?.to_owned() } else { path.parent()?.to_owned() })
    };
    let places = BTreeSet::from_iter(look_at_each(&Vec::from_iter(files), place_of).into_iter().flatten());
    for folder in places.iter().filter_map(|it| it.canonicalize().ok()) {
        ensure!(
            !is_marked(&folder),
            "{} is a node's state folder; move the reads out of it, and any assembly",
            folder.display()
        );
    }
    Ok(())
}
