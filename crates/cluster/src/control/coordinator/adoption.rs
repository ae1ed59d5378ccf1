//! Gives a new Raft group its job: the one in the nodes' manifests or, if they have none, a new one.
//!
//! Drawing a new job by mistake would strand the streamed reads that the old one has acknowledged, and resuming one without
//! a node that now names other reads would give the contigs of the old. So the leader first lets the nodes gather, and in
//! both cases waits for those that [`succession`] cannot do without.
//!
//! For any job it must hear from most nodes. A founder has seen that many, but the network may have split since, and the other
//! side may have a group of its own. Only one job would survive their meeting, and the other's nodes would be refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::roster::{Follower, Roster, early_losses};
use super::succession::{self, Lack, Rivals};
use crate::control::poll::wait_for_silent_nodes;
use crate::likeness::Likeness;
use crate::protocol::job_state::{Command, JobManifest, Mending, Outcome};
use crate::protocol::messages::{GATHERING, Hello, Phase};
use crate::source::{Declared, Source, SourceKind, hash_of, list_numbers};
use crate::spec::FolderBeside;

#[derive(Default)]
pub(super) struct Adoption {
    /// The manifests that followers have brought, merged by job.
    manifests: BTreeMap<u64, JobManifest>,
    /// The jobs that some follower knows to have succeeded. Their manifests count for nothing.
    finished: BTreeSet<u64>,
    last_arrival: Duration,
    /// How two manifests of the job disagree, if they do.
    contradiction: Option<String>,
}

impl Adoption {
    pub fn new(now: Duration) -> Self {
        Self { last_arrival: now, ..Self::default() }
    }

    pub fn note_finished(&mut self, jobs: &[u64]) {
        self.finished.extend(jobs);
    }

    pub fn finished_jobs(&self) -> Vec<u64> {
        self.finished.iter().copied().collect()
    }

    pub fn is_finished(&self, job: u64) -> bool {
        self.finished.contains(&job)
    }

    /// Notes that a process has arrived, and merges its manifest into those of the same job.
    pub fn note_arrival(&mut self, roster: &Roster, manifest: Option<JobManifest>) {
        self.last_arrival = roster.now;
        let Some(mut manifest) = manifest else { return };
        if self.is_finished(manifest.job) && was_killed_at_its_end(roster, manifest.job) {
            self.finished.remove(&manifest.job);
        }
        let Some(mut known) = self.manifests.remove(&manifest.job) else {
            return drop(self.manifests.insert(manifest.job, manifest));
        };
        // A run that has succeeded leaves its last view with no members, and that is the later news.
        let age = |it: &JobManifest| (it.view.epoch, it.view.absent.len());
        if age(&manifest) > age(&known) {
            std::mem::swap(&mut manifest, &mut known);
        } else if age(&manifest) == age(&known) && manifest.arguments.mending > known.arguments.mending {
            Arc::make_mut(&mut known.arguments).mending = manifest.arguments.mending;
        }
        if age(&manifest) == age(&known) && !known.arguments.awaited_pipes.is_empty() {
            let is_awaited = |id: &_, _: &mut _| manifest.arguments.awaited_pipes.contains_key(id);
            Arc::make_mut(&mut known.arguments).awaited_pipes.retain(is_awaited);
        }
        known.close_like(&manifest);
        if manifest.job == roster.manifest().job || roster.manifest().job == 0 {
            self.contradiction = self.contradiction.take().or_else(|| contradiction(&manifest, &known));
        }
        self.manifests.insert(known.job, known);
    }

    /// Something that followers know of this job, and that its state lacks because an earlier group committed it.
    pub fn forgotten_command(&self, roster: &Roster) -> Option<Command> {
        let known = self.manifests.get(&roster.manifest().job)?;
        if let Some(reason) = self.contradiction.clone().or_else(|| contradiction(known, roster.manifest())) {
            return Some(Command::End(Outcome::Refused(reason)));
        }
        let is_open = |(source, _): &(_, _)| roster.manifest().source(*source).is_some_and(Source::is_open);
        let stop = roster
            .followers
            .values()
            .filter(|it| it.manifest_job == Some(known.job))
            .filter_map(|it| it.hello.stop)
            .max();
        let closing = known
            .closings()
            .find(is_open)
            .map(|(source, checksum)| Command::Close(source, checksum, known.arguments.audience));
        closing.or(stop.filter(|_| stop > roster.state.stop).map(Command::Stop))
    }

    pub fn has_manifests(&self) -> bool {
        self.manifests.keys().any(|&job| !self.is_finished(job))
    }

    /// Whether a follower has brought a manifest of this job.
    pub fn has_manifest_of(&self, job: u64) -> bool {
        self.manifests.contains_key(&job)
    }

    /// What the followers have brought of this job.
    pub fn manifest_of(&self, job: u64) -> Option<&JobManifest> {
        self.manifests.get(&job)
    }

    /// The latest epoch that any follower had heard of when it came.
    pub fn latest_epoch(&self) -> u64 {
        self.manifests.values().map(|it| it.view.epoch).max().unwrap_or(0)
    }

    /// Whether more nodes may be about to arrive. Those that are running already find a new leader much sooner, and if
    /// they are most of the nodes, no latecomer can change which job it is.
    pub fn is_gathering(&self, roster: &Roster) -> bool {
        let wait = if roster.is_cold_start() { GATHERING } else { GATHERING / 5 };
        let job = roster.followers.values().find_map(|follower| follower.report.job);
        let running = roster.followers.values().filter(|follower| job.is_some() && follower.report.job == job).count();
        roster.followers.len() < roster.nodes()
            && 2 * running <= roster.nodes()
            && roster.now < self.last_arrival + wait
            && !self.is_last_team_here(roster)
    }

    /// Nodes that come together should cost a running team only one epoch.
    pub fn are_more_arriving(&self, roster: &Roster) -> bool {
        roster.followers.len() < roster.nodes() && roster.now < self.last_arrival + GATHERING / 5
    }

    /// Whether this node, and all but at most one of its last team, are here and still run their job, and no other
    /// process has come. Then only the leader has changed, as after an election, however small the team has become.
    fn is_last_team_here(&self, roster: &Roster) -> bool {
        let job = roster.followers.get(&roster.config.node).and_then(|own| own.report.job);
        let Some(manifest) = job.and_then(|job| self.manifests.get(&job)) else { return false };
        let team = manifest.view.members(roster.nodes());
        let present = team.iter().filter(|node| roster.followers.contains_key(node)).count();
        present >= 2
            && present + 1 >= team.len()
            && roster.followers.values().all(|follower| follower.report.job == job)
            && !roster.is_cold_start()
    }

    /// Adopts the job to run, or refuses to. The error says why there is none yet.
    pub fn command(&self, roster: &Roster) -> Result<Command, String> {
        if let Some(reason) = &self.contradiction {
            return Ok(Command::End(Outcome::Refused(reason.clone())));
        }
        // A disk may have come from another job. Then running processes count first, and the number of disks second.
        let support = |manifest: &JobManifest| {
            let holders = || roster.followers.values().filter(|it| it.manifest_job == Some(manifest.job));
            (holders().filter(|it| it.report.job.is_some()).count(), holders().count())
        };
        let candidates = self.manifests.values().filter(|it| support(it).1 > 0 && !self.is_left_over(roster, it.job));
        let mut candidates: Vec<_> = candidates.collect();
        candidates.sort_by_key(|it| support(it));
        match candidates[..] {
            [] => new_job(roster).map(|job| self.refusal_for_other_ranks(roster, &job).unwrap_or(Command::adopt(job))),
            [.., second, first] if support(second) == support(first) && first.has_stream() => {
                let remedy = "start the other nodes, or remove the folders of the job that is not wanted";
                Err(format!("the nodes' state folders belong to two different jobs; {remedy}"))
            }
            [.., first] if is_superseded(roster, first) => new_job(roster).map(Command::adopt),
            [.., first] if is_resized(roster, first) => resize(roster, first),
            [.., first] => {
                // A new command must not succeed with the old reads of a node that is only late.
                let is_any_new = roster.followers.values().any(|it| it.report.epoch == 0);
                let is_wait_over = roster.now >= roster.epoch_began + wait_for_silent_nodes(&roster.config);
                let may_be_new_run = is_any_new && !succession::goes_on_anyway(roster, first, is_wait_over);
                let lacks_majority =
                    succession::right_to_go_on(roster, first, Rivals::OfClients, |_| true) == Err(Lack::Majority);
                if lacks_majority || roster.config.spec.own_inputs && may_be_new_run {
                    succession::await_absent(roster, first)?;
                }
                if is_being_resumed(roster) {
                    resumption(roster, &mended(roster, first))
                } else {
                    Ok(Command::adopt(first.clone()))
                }
            }
        }
    }

    /// Refuses a `new` job that may mean the streams of one which no node has brought, though a node sees its folder. Call it
    /// only once all have come, since they may share their state folder.
    fn refusal_for_other_ranks(&self, roster: &Roster, new: &JobManifest) -> Option<Command> {
        if !new.has_stream() && !roster.followers.values().any(|it| it.hello.means_saved_streams) {
            return None;
        }
        let (host, (&(job, _), FolderBeside { path: folder, .. })) =
            roster.followers.values().find_map(|Follower { hello, .. }| {
                let is_stranded =
                    |&(&(job, _), _): &(&(u64, usize), _)| !self.has_manifest_of(job) && !self.is_finished(job);
                Some((&hello.location.host, hello.jobs_beside.iter().find(is_stranded)?))
            })?;
        if job == 0 {
            return Some(Command::End(Outcome::Refused(format!(
                "{folder} on {host} may hold streamed reads, and all manifests of its job are lost or damaged; restore one, \
                 or remove the state folder on every host to start afresh"
            ))));
        }
        Some(Command::End(Outcome::Refused(format!(
            "{folder} on {host} holds streamed reads of a job with this name, which that host ran under another rank; \
             order --peers so that each host has the --rank of its folder, or remove the state folder on every host to \
             start afresh"
        ))))
    }

    /// Whether no follower has begun this group's job, while some run another that may have acknowledged a client's
    /// reads. Two partitions at the start can bring that about. The group must then give way to one that chooses again.
    /// So must a group that has taken up a job which has finished.
    pub fn has_rival(&self, roster: &Roster) -> bool {
        let ours = roster.manifest();
        let mut running = roster.followers.values().filter_map(|it| it.report.job);
        let has_stream = |job| self.manifests.get(&job).is_some_and(JobManifest::has_stream);
        let is_outrun = running.clone().all(|job| job != ours.job)
            && running.any(|job| has_stream(job) && !self.is_left_over(roster, job));
        ours.job != 0 && roster.state.outcome.is_none() && (is_outrun || self.is_finished(ours.job))
    }

    /// Whether `job` has finished, or the processes that still run it are outnumbered by new ones that were started for
    /// something else.
    pub fn is_left_over(&self, roster: &Roster, job: u64) -> bool {
        if self.is_finished(job) {
            return true;
        }
        let Some(manifest) = self.manifests.get(&job) else { return false };
        let (holders, others): (Vec<_>, Vec<_>) =
            roster.followers.iter().partition(|(_, it)| it.manifest_job == Some(job));
        let has_succeeded = holders.iter().any(|(_, it)| it.report.published.is_some());
        let differs = |&&(&node, it): &&(&usize, &Follower)| {
            has_succeeded
                || it.has_other_out(node, manifest)
                || roster.misfit(manifest, node, &it.hello.inputs).is_some()
        };
        holders.iter().any(|(_, it)| it.report.job.is_some()) && others.iter().filter(differs).count() > holders.len()
    }
}

/// Whether every node still has its state of a job that has succeeded, so that no command has seen it through, while the
/// result would keep any other job out of an OUT. The commands are then the same again, and resume the job.
fn was_killed_at_its_end(roster: &Roster, job: u64) -> bool {
    let followers = || roster.followers.values();
    roster.followers.len() == roster.nodes()
        && followers().all(|it| it.manifest_job == Some(job))
        && followers().any(|it| it.hello.has_published)
}

/// Whether most processes are new to the job. One that has outlived the user's attempt to end it does not make the
/// next command a mere restart of nodes.
fn is_being_resumed(roster: &Roster) -> bool {
    let new = roster.followers.values().filter(|it| it.report.epoch == 0).count();
    2 * new > roster.followers.len()
}

/// Whether a job of `--peers` is being resumed with another number of them.
fn is_resized(roster: &Roster, manifest: &JobManifest) -> bool {
    roster.config.spec.own_inputs
        && manifest.view.epoch > 0
        && manifest.arguments.naming_nodes != roster.nodes()
        && is_being_resumed(roster)
}

/// Such a job goes on if they name its inputs between them, and no others. If not, they mean a new job.
///
/// A node keeps its reads if it is said to be gone, or if its replacement names nothing. Those of a peer that is no longer listed may be meant too,
/// since its host may merely be lost, so the user must say.
fn resize(roster: &Roster, manifest: &JobManifest) -> Result<Command, String> {
    let mut of_absent = inputs_of_absent(roster);
    for node in roster.unheard_nodes().into_iter().filter(|&node| roster.is_said_to_be_gone(node)) {
        let began_with = manifest.arguments.named_by(node, &manifest.sources).map(|it| Arc::new(it.declared.clone()));
        if node < manifest.arguments.naming_nodes {
            of_absent.insert(node, began_with.collect());
        }
    }
    let (named, mut resized) = (job_of_commands(roster, manifest.job, of_absent)?.arguments, manifest.clone());
    let unnamed = Vec::from_iter(manifest.sources.iter().filter(|it| !named.namers.contains_key(&it.id)));
    let namers = |source| roster.followers.iter().filter(move |(node, _)| manifest.arguments.names(**node, source));
    let are_inputs_kept = named.namers.keys().all(|&id| manifest.source(id).is_some())
        && unnamed.iter().flat_map(|it| namers(it)).all(|(_, it)| it.hello.inputs.is_empty());
    let is_vouched_for = roster.followers.values().any(|it| it.hello.means_saved_streams);
    let orphan = unnamed.iter().find(|it| namers(it).next().is_none() && !is_vouched_for);
    if are_inputs_kept && orphan.is_none() {
        succession::await_absent(roster, manifest)?;
        let arguments = Arc::make_mut(&mut resized.arguments);
        (arguments.naming_nodes, arguments.namers) = (named.naming_nodes, named.namers.clone());
        arguments
            .namers
            .extend(unnamed.iter().map(|it| (it.id, namers(it).map(|(&node, _)| node..node + 1).collect())));
        resumption(roster, &resized)
    } else if manifest.has_stream() {
        Ok(Command::End(Outcome::Refused(format!(
            "the job may have saved the reads of a stream, and had {} peers, which named other inputs than these do; give \
             those, or remove the state folder on every host to start afresh",
            manifest.arguments.naming_nodes
        ))))
    } else if let Some(source) =
        orphan.filter(|_| are_inputs_kept && !roster.followers.values().all(|it| it.hello.out.force))
    {
        Ok(Command::End(Outcome::Refused(format!(
            "the job may have saved reads of {source}, whose peer is no longer listed; add --use-saved-pipes to go on with \
             those too, or start afresh without them with --force on every host"
        ))))
    } else {
        new_job(roster).map(Command::adopt)
    }
}

/// The manifest with the files that the new commands have mended. The file for which the job has failed must be among those. So
/// the user's word lets a file be shorter, or begin otherwise, only if no other has changed.
fn mended(roster: &Roster, manifest: &JobManifest) -> JobManifest {
    let mut mended = manifest.clone();
    let naming = roster.followers.iter().take(if roster.config.spec.own_inputs { usize::MAX } else { 1 });
    let known = BTreeSet::from_iter(manifest.sources.iter().map(|it| it.id));
    let inputs = naming.clone().flat_map(|(_, it)| it.hello.inputs.iter());
    let changed = inputs.filter(|it| it.id(manifest.job).is_some_and(|id| !known.contains(&id))).map(|it| &it.name);
    let is_ambiguous = manifest.arguments.awaits_mending() && BTreeSet::from_iter(changed).len() > 1;
    for (&node, Follower { hello, .. }) in naming {
        let inputs = hello.inputs.iter().map(|input| roster.inputs.as_first_named(input));
        mended.take_mended(roster.naming_node(node), inputs, hello.means_saved_streams && !is_ambiguous);
    }
    mended
}

/// The change to whether the job awaits mended files, if one is due. It must come before the end that the damage causes.
pub(super) fn news_of_damage(roster: &Roster) -> Option<Command> {
    let (manifest, has_met_damage) = (roster.manifest(), roster.reports().any(|(_, it)| it.has_met_damage));
    let has_read_all = || roster.reports().any(|(_, it)| it.phase != Phase::START && it.phase != Phase::INGEST);
    let due = match manifest.arguments.mending {
        Mending::Possible | Mending::Refused if has_met_damage && manifest.has_stream() => Mending::Awaited,
        Mending::Possible | Mending::Awaited if !has_met_damage && has_read_all() => Mending::Refused,
        _ => return None,
    };
    Some(Command::SetMending(due))
}

/// Adopts a job that is being resumed, unless the new commands may mean other reads than it began with. Going
/// on without a node that names others would give the contigs of the old ones. The error says whom it waits for.
fn resumption(roster: &Roster, manifest: &JobManifest) -> Result<Command, String> {
    let own_inputs = roster.config.spec.own_inputs;
    let closed = || manifest.sources.iter().filter(|source| source.closed.is_some());
    // A node that has lost only its record goes by those of the others, as one does that has lost its whole folder.
    let is_on_record = roster.followers.iter().any(|(&node, it)| {
        let has_record = it.manifest_job == Some(manifest.job) && !it.hello.has_lost_record;
        has_record && !it.hello.means_saved_streams && !it.has_other_out(node, manifest)
    });
    // Other launchers have decided that from all records already.
    let is_kept = own_inputs && roster.followers.values().any(|it| it.hello.kept_job == Some(manifest.job));
    let objection = |(&node, it): (&usize, &Follower)| {
        let is_vouched_for = is_on_record && it.hello.has_lost_record && !it.has_other_out(node, manifest);
        // A node that has lost its folder cannot see for itself that its OUT is another, as the next sample's would be.
        let has_moved = own_inputs && it.manifest_job != Some(manifest.job) && it.has_other_out(node, manifest);
        // Nor can one without its record see that the job has finished, so that a client may bring the next sample.
        let has_missed_end = is_kept && (it.hello.has_lost_record || it.manifest_job != Some(manifest.job));
        let is_unconfirmed = |source: &&Source| {
            let is_in_doubt = has_moved || has_missed_end && !source.declared.is_pipe_of_peer();
            let is_named = it.hello.inputs.iter().any(|input| input.name == source.declared.name);
            it.hello.unconfirmed_streams.contains(&source.declared.name)
                && !source.declared.is_pipe_of_peer()
                && !is_vouched_for
                || is_in_doubt && is_named && !it.hello.means_saved_streams
        };
        let misfit = roster.misfit(manifest, node, &it.hello.inputs).filter(|_| own_inputs);
        let is_of_other_sample = |source: &&Source| {
            let closings = it.hello.streams_of_results.get(&source.declared.name);
            (has_moved || has_missed_end) && closings.zip(source.closed).is_some_and(|(all, it)| !all.contains(&it))
        };
        let other_sample = closed().find(is_of_other_sample).map(|source| {
            format!(
                "the result that it would replace or evaluate was not made of the reads that the job has saved as {source}, \
                 which may be another sample's; to use these all the same, choose another OUT or name a copy of the assembly"
            )
        });
        let reason = misfit.or(other_sample).or_else(|| {
            Some(format!(
                "an earlier run has saved and closed {}, and nothing shows that this command means the same reads; \
                     add --use-saved-pipes to assemble those, or remove the state folder on every host to give others",
                closed().find(is_unconfirmed)?
            ))
        })?;
        Some(Command::End(Outcome::Refused(format!("node {node}: {reason}"))))
    };
    if let Some(refusal) = roster.followers.iter().filter(|(_, it)| it.report.epoch == 0).find_map(objection) {
        return Ok(refusal);
    }
    let is_meant = |source: &Source, hello: &Hello| {
        hello.means_saved_streams || hello.inputs.iter().any(|input| input.name == source.declared.name)
    };
    let is_in_place = roster.followers.iter().all(|(&node, it)| !it.has_other_out(node, manifest));
    // A node that names nothing may replace a lost one. If all do so for a new result, nothing says that they mean the old reads.
    let means_none = |it: &Follower| it.hello.inputs.is_empty() && !it.hello.means_saved_streams;
    let is_new_result = own_inputs && (is_kept || !is_in_place) && roster.unheard_commands().is_none();
    if let Some(source) =
        manifest.sources.first().filter(|_| is_new_result && roster.followers.values().all(means_none))
    {
        return Ok(Command::End(Outcome::Refused(format!(
            "a job of this name has saved {source}, which no node names; add --use-saved-pipes to use that, or give every \
             node another --job-name"
        ))));
    }
    // Nodes that are said to be gone keep the reads that they began with, unless the rest have gone on to another OUT.
    let gone =
        if is_in_place && succession::unaccounted_for(roster).is_empty() { roster.unheard_nodes() } else { Vec::new() };
    let of_gone =
        gone.iter().filter(|_| own_inputs).flat_map(|&node| manifest.arguments.named_by(node, &manifest.sources));
    let of_gone = BTreeSet::from_iter(of_gone.map(|source| source.id));
    let is_unmeant = |source: &&Source| {
        !of_gone.contains(&source.id) && !roster.followers.values().any(|it| is_meant(source, &it.hello))
    };
    match closed().find(is_unmeant) {
        None => Ok(Command::adopt(with_doubts(roster, manifest))),
        Some(source) if roster.unheard_commands().is_none() => Ok(Command::End(Outcome::Refused(format!(
            "an earlier run has saved and closed {source}, which this command does not name; name it again, or \
             remove the state folder on every host to start afresh"
        )))),
        Some(source) => Err(format!(
            "an earlier run has saved and closed {source}, and no node that is here names it; start the one that \
                 does, or add --use-saved-pipes to assemble the saved reads"
        )),
    }
}

/// Ends the wait for a pipe whose reader is said to be gone.
pub(super) fn forsaken_pipe(roster: &Roster) -> Option<Command> {
    let is_gone = |node| !roster.followers.contains_key(node) && !succession::unaccounted_for(roster).contains(node);
    let (&id, _) = roster.manifest().arguments.awaited_pipes.iter().find(|(_, reader)| is_gone(reader))?;
    Some(Command::Close(id, roster.manifest().source(id)?.closed?, roster.manifest().arguments.audience))
}

/// The manifest with the inputs that the new commands have yet to compare with their saved reads.
fn with_doubts(roster: &Roster, manifest: &JobManifest) -> JobManifest {
    let mut resumed = manifest.clone();
    let arguments = Arc::make_mut(&mut resumed.arguments);
    arguments.touched = roster.touched_files(manifest, |_| true);
    for (node, hello) in roster.newcomers() {
        arguments.awaited_pipes.retain(|_, reader| *reader != node && !hello.gone.contains(reader));
        let is_unconfirmed = |it: &&Source| {
            let is_vouched_for = hello.has_lost_record && !it.declared.is_pipe_of_peer();
            it.closed.is_some() && hello.unconfirmed_streams.contains(&it.declared.name) && !is_vouched_for
        };
        arguments.awaited_pipes.extend(manifest.sources.iter().filter(is_unconfirmed).map(|it| (it.id, node)));
    }
    resumed
}

/// Whether the user wants a new job in place of this one: all nodes have just been started with `--force`, and some
/// name other inputs. Those have discarded their state, but the rest could not know. Streamed reads are never given
/// up in this way.
fn is_superseded(roster: &Roster, manifest: &JobManifest) -> bool {
    let is_forced = |it: &Follower| it.hello.out.force && it.report.job.is_none() && it.absent_file().is_none();
    roster.followers.values().filter(|it| is_forced(it)).count() == roster.nodes()
        && !manifest.has_stream()
        && (roster.followers.iter().any(|(&node, it)| roster.misfit(manifest, node, &it.hello.inputs).is_some())
            || has_touched_file(roster, manifest))
}

/// Whether the nodes of `--peers` name the files that they began with, and one has been written to since. An edit may
/// keep its size and both of its ends.
fn has_touched_file(roster: &Roster, manifest: &JobManifest) -> bool {
    let began_with = BTreeMap::from_iter(manifest.sources.iter().map(|source| (source.id, &source.declared.kind)));
    let is_touched = |input: &Arc<Declared>| {
        let then = input.id(manifest.job).and_then(|id| began_with.get(&id));
        then.is_some_and(|&then| roster.inputs.as_first_named(input).kind.likeness_to(then) == Likeness::Touched)
    };
    roster.config.spec.own_inputs
        && roster.followers.iter().all(|(&node, it)| manifest.changed_input(node, &it.hello.inputs).is_none())
        && roster.followers.values().flat_map(|it| it.hello.inputs.iter()).any(is_touched)
}

fn new_job(roster: &Roster) -> Result<JobManifest, String> {
    job_of_commands(roster, hash_of(&roster.config.incarnation).max(1), inputs_of_absent(roster))
}

/// The inputs that nodes which are said to be gone are taken to have named. That takes the same files on all of the others.
fn shared_files(roster: &Roster) -> Option<&Vec<Arc<Declared>>> {
    let ids = |inputs: &[Arc<Declared>]| BTreeSet::from_iter(inputs.iter().map(|input| input.id(0)));
    let first = &roster.followers.values().next()?.hello.inputs;
    let are_shared = succession::unaccounted_for(roster).is_empty()
        && roster.followers.len() > 1
        && (!first.is_empty() || !roster.config.spec.task.has_reads())
        && first.iter().all(|input| input.kind != SourceKind::Stream)
        && roster.followers.values().all(|it| ids(&it.hello.inputs) == ids(first));
    are_shared.then_some(first)
}

fn inputs_of_absent(roster: &Roster) -> BTreeMap<usize, Vec<Arc<Declared>>> {
    let absent = roster.unheard_nodes();
    let shared = (roster.config.spec.own_inputs && !absent.is_empty()).then(|| shared_files(roster)).flatten();
    let named = |node| early_losses::inputs_of(roster, node).filter(|_| roster.config.spec.own_inputs);
    absent
        .into_iter()
        .filter_map(|node| Some((node, shared.map(Vec::as_slice).or_else(|| named(node))?.to_vec())))
        .collect()
}

/// The job with this id that has all that the nodes name, and that absent ones are taken to.
fn job_of_commands(
    roster: &Roster,
    job: u64,
    of_absent: BTreeMap<usize, Vec<Arc<Declared>>>,
) -> Result<JobManifest, String> {
    let spec = &roster.config.spec;
    let is_usable = |it: &Follower| it.report.job.is_none() && it.absent_file().is_none();
    let present = || roster.followers.iter().filter(|(_, it)| is_usable(it));
    let named = || present().take(if spec.own_inputs { usize::MAX } else { 1 });
    let has_stream = named().any(|(_, it)| it.hello.inputs.iter().any(|input| input.kind == SourceKind::Stream));
    let is_here = |node| roster.followers.get(&node).is_some_and(is_usable);

    let missing = (0..roster.nodes()).filter(|&node| !is_here(node));
    let missing = list_numbers(missing.map(|node| node as u64));
    let naming_nodes = roster.nodes() - of_absent.len();
    if present().count() < if spec.own_inputs { naming_nodes } else { spec.copies() } {
        let other_way =
            if spec.own_inputs { ", or if all nodes name the same files, start the others with --gone" } else { "" };
        Err(format!("nodes {missing} have not joined and named their inputs; start them{other_way}"))
    } else if !succession::may_begin(roster, is_here) {
        Err(format!("nodes {missing} have not joined, and a job needs most nodes to begin; start them"))
    } else {
        if has_stream {
            succession::await_absent(roster, &JobManifest::default())?;
        }
        let mut inputs = BTreeMap::from_iter(named().map(|(&node, it)| (roster.naming_node(node), &it.hello.inputs)));
        inputs.extend(of_absent.iter().map(|(&node, all)| (node, all)));
        let inputs =
            inputs.into_iter().map(|(node, all)| (node, all.iter().map(|it| roster.inputs.as_first_named(it))));
        let mut new = JobManifest::new(job, inputs);
        present().for_each(|(_, it)| new.restrict_to(it.hello.audience));
        // Its first team would have to wait for the same nodes, and one of those may bring the job that has published.
        if spec.serve {
            succession::await_absent(roster, &new)?;
        }
        Ok(new)
    }
}

/// Two clients can close one stream differently only if every node that knew of the first was away during the second.
fn contradiction(a: &JobManifest, b: &JobManifest) -> Option<String> {
    let differs = |source: &&Source| {
        source.closed.zip(b.source(source.id).and_then(|it| it.closed)).is_some_and(|(here, there)| here != there)
    };
    let source = a.sources.iter().filter(|source| source.is_stream()).find(differs)?;
    Some(format!("{source} has been closed twice, with different reads; start afresh with --force"))
}
