//! Makes the tasks of one `srun` the nodes of one job.
//!
//! They meet in `OUT/state`, which also holds the secret. [`state_place`] says where their saved batches go.
//!
//! A job that is requeued may get other hosts, or the same in another order. So a task is not the node of its own number.
//! It claims a folder that its host has, and the list of peers numbers the nodes to match.

mod backups;
mod fallbacks;
mod flags;
mod last_step;
mod missed_job;
mod peer_list;
mod rendezvous;
mod state_place;

use std::collections::BTreeSet;
use std::path::Path;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use thresh_cluster::{Config, Location, Outcome};
use thresh_files::{Access, Mount};

use self::backups::Backups;
use self::missed_job::MissedJob;
use self::peer_list::{Claim, Current, Findings, Folder, Needs, Objection, PeerList, Place, Registration};
use self::rendezvous::Rendezvous;
use super::node;
use super::node::{PlatformHook, StandaloneNode};
use super::time_limit::TimeLimit;
use crate::args::Job;
use crate::host::slurm_step::Step;
use crate::host::{allocation, machine};
use crate::output::end;
use crate::process::exit::Transient;
use crate::process::termination;
use crate::record::{
    Attempt, Claims, Copies, Found, Identity, Launcher, Membership, NodeDisk, Refusal, Scope, Strangers, Survey,
    upgrade,
};
use crate::sizing::resources::Resources;
use crate::state::lock::{FolderLock, TIME_TO_DIE};
use crate::state::{NodeDir, PEERS, STATE, StateDir, host_of_disk, unless_hung};
use crate::{inputs, output};

/// Runs this task's node until the job ends.
pub fn run(job: &'static Job, step: &Step, hook: PlatformHook) -> Result<()> {
    termination::expect_time_limit();
    let missed = MissedJob::new(job, step);
    // Under `--force` it would wait for tasks that have ended. But a stream may be about to bring their next command other reads.
    let is_done =
        job.assembly.force && (job.cluster.stream.is_empty() || missed.is_only_command) && missed.has_succeeded();
    match (!is_done).then(|| take_part(job, step, &missed, hook)) {
        Some(result) if result.is_ok() || !missed.has_succeeded() => result,
        _ => end::into_result(job, missed.result.success()),
    }
}

/// Whether tasks of `srun` have stopped this very command for a time limit. A single task then goes on with their job. That takes
/// two if it has a stream.
pub fn has_stopped(job: &Job) -> bool {
    let look = || {
        let identity = Identity::of(job, launcher_of(job).ok()?).ok()?;
        let is_own =
            |it: &Found| it.record.command == Some(identity.command) && it.disks.is_some() && !it.copies.is_empty();
        Some(Found::all(job, &identity, None, Scope::AtMost(1)).ok()?.iter().any(is_own))
    };
    job.cluster.stream.is_empty() && unless_hung(job, look) == Some(true)
}

fn launcher_of(job: &Job) -> Result<Launcher> {
    Ok(Launcher::Srun { home: std::path::absolute(job.assembly.out.join(STATE))?.to_string_lossy().into_owned() })
}

fn take_part(job: &'static Job, step: &Step, missed: &MissedJob, hook: PlatformHook) -> Result<()> {
    let (out, scope) = (&job.assembly.out, Scope::AtMost(step.tasks_here + 1));
    let launcher = launcher_of(job)?;
    let patience = &state_place::patience_with_scratch(job);
    let own_state = |shared: &StateDir| state_place::choose(job, step, &launcher, shared, patience);
    let claims = Claims::on_out(job, &launcher, scope, || match StateDir::existing(&out.join(STATE)) {
        Some(shared) => own_state(&shared).ok(),
        None => state_place::without_home(job, &launcher),
    })?;
    let shared = StateDir::create(&out.join(STATE))?;
    let home_lock = shared.lock(out, Access::Shared)?;
    shared.ensure_replaceable(&[PEERS])?;
    upgrade::run(job, launcher.clone(), &shared, None)?;
    let rendezvous = Rendezvous::new(&shared, Launcher::Local.mark(Some("rendezvous")), step, job.cluster.pause_limit);
    let report = |error: &anyhow::Error| rendezvous.report(&step.node_name, error);
    let state = own_state(&shared).inspect_err(report)?;
    let locks: [FolderLock; 2] = [home_lock, state.lock(out, Access::Shared).inspect_err(report)?];
    upgrade::run(job, launcher.clone(), &state, None).inspect_err(report)?;
    let survey = Survey::take(job, &state, launcher, scope).inspect_err(report)?;
    let leave_early = |locks, result| {
        rendezvous.withdraw();
        drop(locks);
        [&state, &shared].into_iter().for_each(StateDir::remove_if_unused);
        result
    };
    if let Some(cleanup) = survey.unfinished_cleanup(claims) {
        cleanup.run(&state, &missed.result.success(), None);
        cleanup.of_copies_in(&shared).inspect(|it| it.run(&shared, &missed.result.success(), None));
        rendezvous.remove_earlier();
        return leave_early(locks, end::into_result(job, missed.result.success()));
    }
    let task = Task { job, step, state: &state, shared: &shared, survey: &survey, claims };

    let host = job.cluster.address.clone().unwrap_or_else(|| step.address());
    let listener = node::listen(&host, 0).with_context(|| format!("cannot listen on {host}; check --address"));
    let resources = Resources::of_one_node(job, step.cores.min(machine::cores()), step.tasks_here);
    let (listener, resources) = (listener.inspect_err(report)?, resources.inspect_err(report)?);
    let secret_file = shared.secret_file(job)?;
    let address = format!("{host}:{}", listener.local_addr()?.port());
    let (list, place, attempt, claimed) = match task.meet(&rendezvous, address.clone(), &secret_file) {
        Err(error) if missed.has_succeeded() => return leave_early(locks, Err(error)),
        met => met.inspect_err(|_| rendezvous.withdraw())?,
    };
    if list.tasks.contains_key(&step.task) {
        output::give_up(job, |_| claims.forfeited.is_some(), None)?;
    }

    let mut config = Config { node: place.node, ..attempt.configure(job, claims, list.peers.clone(), &resources)? };
    config.late_address = Some(address).filter(|_| !list.tasks.contains_key(&step.task));
    missed_job::note_late_tasks(&mut config, &list);
    config.location = Location { host: task.host_name(), rack: job.cluster.rack.clone().or_else(allocation::rack) };
    // An earlier attempt has left its record in OUT, whatever has become of this host's disk.
    config.is_first_process = survey.meant().is_none() && !list.is_resumed && config.late_address.is_none();
    // A job that served has lost its state. A new one may take its place, since it gives the same result.
    if job.cluster.serve && !list.is_resumed && job.cluster.stream.is_empty() && output::check_result(job).is_ok() {
        config.forfeited = thresh_files::out::held(out)?;
    }
    if task.saves_in_out() {
        (config.spill_dir, config.overflow_dir) = (state_place::for_spills(job), Some(state.path().to_owned()));
    }
    tracing::debug!("task {} has {} threads and {} MiB", step.task, config.threads, config.memory >> 20);

    let home = task.home_of(&attempt)?;
    // Where Slurm has given a host up, the last task of this node lives on until it gives up too.
    let node_lock = state.lock_task(list.id, place.node, config.pause_limit.max(TIME_TO_DIE));
    let (cleanup, node_lock) = (attempt.cleanup(), node_lock.map_err(|error| Transient(format!("{error:#}")))?);
    state_place::tidy_unused_scratch(job, [&state, &shared], cleanup.clone(), patience);
    let copies = task.copies(&attempt, &home);
    task.begin(&attempt, place.node, claimed.filter(|_| place.brings_folder), &copies)?;
    let hosts = attempt.placement.create(&home, None)?;
    hosts.add_disk(&task.disk_name())?;
    let shows_progress = list.tasks.keys().next() == Some(&step.task);
    let warning = shows_progress.then(|| flags::warn_if_missing(step));
    // Each task writes the list, since any other may have died by now.
    let listing_lock = shared.write_peers(&config, &rendezvous.addresses(&list), place.node)?;
    let mut strangers = Strangers::default();
    if shows_progress {
        cleanup.tidy_home(&shared, None);
        copies.replace_others(&cleanup);
        strangers = Strangers::find(job, &cleanup.identity, list.id);
        // Every later step would have to ask whether their tasks are still there.
        rendezvous.remove_earlier();
        tracing::info!("tasks keep their state in {}", state.path().display());
        list.loss.iter().for_each(|loss| tracing::warn!("{loss}"));
    }

    if copies.are_any() {
        let work = format!("node {} is fetching its copy of the state", place.node);
        let fetched =
            node::keep_callers_waiting((&config, &listener, &secret_file), &work, || copies.fetch(place.node));
        // The others may have succeeded without this task, and have cleared the copies away.
        if fetched.is_err() && missed.result.has_published() {
            cleanup.run(&state, &missed.result.success(), None);
            return end::into_result(job, missed.result.success());
        }
        fetched.map_err(|error| Transient(format!("{error:#}")))?;
    }
    let nodes = [place.node];
    let time_limit = TimeLimit::new(job, &attempt, &copies, &nodes, shows_progress);
    let mut disk = NodeDisk::open(&state, &attempt.placement, place.node)?;
    // Every step sees all folders that are in OUT.
    let may_leave_folders_behind = survey.command.has_streams && !(task.saves_in_out() && list.is_all_in_out);
    disk.membership =
        may_leave_folders_behind.then(|| Membership { home: hosts, step: list.step, disk: task.disk_name() });
    let backups = task
        .saves_in_out()
        .then(|| Backups::begin(job, &shared, (&list, &step.node_name), &attempt, &mut disk, patience))
        .transpose()?;
    let absent_hosts = task.absent_hosts(&list).filter(|_| survey.command.has_streams || survey.command.lacks_files);
    let node = StandaloneNode { config, disk, listener, secret_file, shows_progress };
    let mut end = node.run(attempt.pipes, hook)?;
    if matches!(end.outcome, Outcome::Failed(_)) && missed.has_succeeded() {
        end.outcome = missed.result.success();
    } else if let Some(outcome) = time_limit.stop(&end.outcome, &missed.result) {
        end.outcome = outcome;
    } else if let (Outcome::Failed(reason), Some(hosts)) = (&mut end.outcome, &absent_hosts) {
        *reason += &format!(". Saved reads may still be on {hosts}, which the job has had before");
    }
    [&shared, &home].into_iter().for_each(|it| cleanup.tidy_home(it, Some(&end.outcome)));
    cleanup.run(&state, &end.outcome, Some(&end));
    copies.finish(&nodes, &cleanup, &end.outcome, Some(&end));
    backups.into_iter().flatten().for_each(|it| it.finish(&cleanup, &end));
    rendezvous.leave(&list, &end.outcome);
    drop((listing_lock, node_lock, locks));
    strangers.finish(&cleanup, &end.outcome);
    if cleanup.removes_state(&end.outcome) {
        [&state, &shared, &home].into_iter().for_each(StateDir::remove_if_unused);
        if let Some(hosts) = task.absent_hosts(&list).filter(|_| shows_progress) {
            tracing::info!(
                "unless the site has wiped it, {} still has the job's state on {hosts}",
                state.path().display()
            );
        }
    }
    // A short job, such as a first trial of a script, can end before a busy controller has answered.
    drop(warning.map(JoinHandle::join));
    end.into_result(job)
}

/// A task, and what it has found on its host.
struct Task<'a> {
    job: &'a Job,
    step: &'a Step,
    state: &'a StateDir,
    /// `OUT/state`.
    shared: &'a StateDir,
    survey: &'a Survey<'a>,
    claims: Claims,
}

impl Task<'_> {
    /// Tells the other tasks what it would do, and gives what they do together, its own part in that, and the folder that it has claimed.
    fn meet(
        &self,
        rendezvous: &Rendezvous,
        address: String,
        secret_file: &Path,
    ) -> Result<(PeerList, Place, Attempt, Option<NodeDir>)> {
        let Self { job, step, survey, claims, .. } = *self;
        let (command, own) = (&survey.command, survey.attempt(step.tasks, &self.host_name()));
        let own = own.and_then(|attempt| self.ensure_fit(&attempt).map(|()| attempt));
        let (own, refusal) = match own.map_err(|error| error.downcast::<Refusal>()) {
            Ok(attempt) => (Some(attempt), None),
            Err(Ok(Refusal(reason))) => (None, Some(reason)),
            // Only the other tasks can tell whether a file that is gone has been saved.
            Err(Err(_)) if command.lacks_files && survey.meant().is_none() => (None, None),
            Err(Err(error)) => return Err(error).inspect_err(|it| rendezvous.report(&step.node_name, it)),
        };
        let is_serving = |id| job.cluster.serve && thresh_files::out::is_serving(&job.assembly.out, id);
        let is_unchanged = |it: &Attempt| {
            it.resumed.as_ref().is_some_and(|job| inputs::are_same(&job.record.inputs, &it.inputs, false))
        };
        let needs = Needs {
            tasks: step.tasks,
            has_streams: command.has_streams,
            use_saved_pipes: command.use_saved_pipes,
            may_have_published: claims.published.is_some() || claims.forfeited.is_some_and(is_serving),
            has_begun_it: survey.meant().is_some_and(|it| it.record.command == Some(command.identity.command)),
            new_id: command.identity.folder_id(thresh_files::unique_number()),
        };
        let current = survey.meant().filter(|it| it.record.launcher.home() == self.home()).map(Current::of);
        let resumed = own.as_ref().and_then(|it| it.resumed.as_ref());
        let findings = Findings {
            kept: resumed.filter(|_| current.is_none()).map(Current::of),
            refusal: refusal.map(|reason| Objection {
                reason,
                is_of_own_job: current.is_some(),
                epoch: survey.meant().and_then(Found::epoch),
            }),
            lacks_files: command.lacks_files,
            sees_other_files: survey.meant().is_some()
                && !command.lacks_files
                && !own.as_ref().is_some_and(is_unchanged),
            copy: resumed.and_then(|it| self.copy_in(it)),
            crowded: own
                .as_ref()
                .filter(|_| command.has_streams || command.lacks_files)
                .map_or(Ok(Vec::new()), |it| self.crowded(it))?,
            saves_in_out: self.saves_in_out(),
            stores_out: self.saves_in_out() && Mount::at(self.shared.path()).is_some_and(|it| it.is_on_this_machine()),
            failure: None,
        };
        let claimed = resumed.and_then(|it| self.folder_in(it)).cloned();
        let claim = claimed.as_ref().map(|it| self.claim(it)).transpose()?;
        let registration = Registration { address, disk: self.disk_name(), claim, findings };
        let needs_all = survey.meant().is_some() && (command.has_streams || command.lacks_files);
        let list = rendezvous.join(&registration, needs_all, |all| {
            // One stale look into OUT hides the job's record, and a new job would take other reads for those that it has saved.
            let sees_job = |it: &Registration| it.claim.or(it.findings.copy).is_some() && it.findings.kept.is_none();
            if current.is_none() && all.values().any(sees_job) {
                return None;
            }
            // Nor does a new host see the job whose folder the command names.
            let unseen = StateDir::job_named_on_any_host(job).filter(|_| command.folder.is_none());
            if all.values().filter_map(|it| it.claim).any(|it| Some(it.job) == unseen) {
                return None;
            }
            let list = PeerList::of(all, current.as_ref(), needs);
            let running = last_step::refusal(self.shared, secret_file, rendezvous, step);
            Some(PeerList { refusal: running.or(list.refusal), ..list })
        })?;
        if let Some(refusal) = &list.refusal {
            bail!("{refusal}");
        }
        let place = self.place_in(&list, &registration)?;
        let is_agreed = |it: &Attempt| it.resumed.as_ref().map(|it| it.id) == list.is_resumed.then_some(list.id);
        let mut attempt = own.filter(is_agreed).map_or_else(|| self.follow(&list), Ok)?;
        attempt.placement.id = list.id;
        Ok((list, place, attempt, claimed))
    }

    /// A late task takes a place that was kept for it. But nobody has seen to it that a folder of its host is read, so it
    /// must not stand in for a node that may have saved streamed reads.
    fn place_in(&self, list: &PeerList, registration: &Registration) -> Result<Place> {
        let task = self.step.task;
        let place = match (list.tasks.get(&task), &registration.findings.refusal) {
            (Some(place), _) => Some(*place).filter(|it| list.peers[it.node] == registration.address),
            (None, Some(refusal)) if refusal.is_of_own_job => bail!("{}", refusal.reason),
            (None, _) if list.is_resumed && self.survey.command.has_streams => None,
            (None, _) => list.late_nodes().get(&task).map(|&node| Place { node, brings_folder: false }),
        };
        // Whoever judges the job by the exit codes of its tasks must not hear of a success from one that knows of none.
        Ok(place.ok_or_else(|| {
            Transient(format!(
                "task {task} has started too late or a second time, and any others go on without it; if `thresh check` \
                 fails once they have ended, run srun again"
            ))
        })?)
    }

    /// Does what the list says, though this task alone would have done otherwise.
    fn follow(&self, list: &PeerList) -> Result<Attempt> {
        let here = self.survey.jobs.iter().find(|it| it.id == list.id).cloned();
        let in_home = || Found::in_home(Path::new(list.home.as_ref()?), list.id, &self.survey.command.identity);
        // If OUT has been lost, the tasks that have folders of the job are about to write its record there again.
        let (began, limit) = (Instant::now(), Duration::from_secs(self.job.cluster.pause_limit));
        let is_recorded = || here.is_some() || in_home().is_some_and(|it| it.disks.is_some());
        while list.is_resumed && !is_recorded() && began.elapsed() < limit {
            rendezvous::pause_since(began);
        }
        let resumed = here.or_else(in_home);
        if list.is_resumed && resumed.is_none() {
            bail!(Transient(format!("cannot read the job's record in {}", list.home.as_deref().unwrap_or_default())));
        }
        let attempt = self.survey.follow(resumed.as_ref(), self.step.tasks, &self.host_name())?;
        self.ensure_fit(&attempt).map(|()| attempt)
    }

    fn ensure_fit(&self, attempt: &Attempt) -> Result<()> {
        ensure!(
            attempt.pipes.is_empty(),
            "the tasks of srun cannot share a pipe; use --stream NAME, and `thresh submit` the reads"
        );
        self.state.ensure_room(&attempt.inputs, self.step.tasks_here, self.step.tasks, self.job.cluster.copies)
    }

    /// Makes the node's folder. One that the task brings gets the node's number, unless this host has that node's too.
    /// Nor does it if it has been copied, since the node of its old number fetches that.
    fn begin(&self, attempt: &Attempt, node: usize, brought: Option<NodeDir>, copies: &Copies) -> Result<()> {
        let own = self.state.folder(attempt.placement.id, Some(node));
        if let Some(brought) = brought
            && own.mark()?.is_none()
            && !attempt.cleanup().remove_if(self.state, &brought, || copies.have_all_of(&brought))
        {
            brought.move_to(&own)?;
        }
        attempt.begin(self.state, node)
    }

    /// Chooses one of a job's folders, so that the tasks of a host between them choose all that it has, or else the latest.
    fn folder_in<'a>(&self, job: &'a Found) -> Option<&'a NodeDir> {
        let Step { tasks_here, task, local_task, .. } = *self.step;
        let mut folders = Vec::from_iter(&job.folders);
        if folders.len() > tasks_here
            && let Some(older) = self.left_behind(job)
        {
            folders.sort_by_key(|it| older.contains(&it.node));
            folders.truncate(tasks_here.max(folders.len() - older.len()));
        }
        // With more folders than tasks, the hosts probably share them.
        let own = folders.iter().find(|it| folders.len() > tasks_here && it.node == Some(task));
        own.or_else(|| folders.get(local_task.checked_rem(folders.len())?)).copied()
    }

    /// Describes one of a job's copies, so that the tasks between them tell of as many as they can.
    fn copy_in(&self, job: &Found) -> Option<Claim> {
        let share = job.copies.iter().filter(|it| it.node.is_some_and(|it| it % self.step.tasks == self.step.task));
        share.filter_map(|it| self.claim(it).ok()).max_by_key(|it| it.epoch)
    }

    /// The nodes whose folders here were not in the job's last team, if that has had any here and no other host has shared them.
    fn left_behind(&self, Found { folders, last_team, .. }: &Found) -> Option<Vec<Option<usize>>> {
        let (disk, mut older) = (self.disk_name(), Vec::new());
        last_team.disks.values().find(|it| **it == disk)?;
        for folder in folders {
            match self.claim(folder) {
                Ok(it) if last_team.disks.get(&it.folder).is_some_and(|it| *it != disk) => return None,
                Ok(it) if last_team.has(it.folder, &disk, it.epoch) => {}
                _ => older.push(folder.node),
            }
        }
        Some(older)
    }

    fn claim(&self, folder: &NodeDir) -> Result<Claim> {
        let found = Found::read(folder, &self.survey.command.identity)?.context("a node's folder has just gone")?;
        let (job, node, has_batches) =
            (folder.id, folder.node.unwrap_or_default(), found.has_batches && !found.is_spent());
        let has_all_closings = found.manifests.iter().any(|it| !it.has_open_stream());
        Ok(Claim { job, node, folder: found.record.copy, epoch: found.epoch(), has_batches, has_all_closings })
    }

    /// Gives all of a job's folders on this host if there are more than tasks. Only a host's first task looks. If it sees
    /// the folder of every task, the hosts share them, and each node takes over its share of any others.
    fn crowded(&self, attempt: &Attempt) -> Result<Vec<Folder>> {
        let Some(Found { folders, .. }) = &attempt.resumed else { return Ok(Vec::new()) };
        let copies = std::cell::LazyCell::new(|| self.copies(attempt, self.shared));
        let describe = |it: &NodeDir| {
            let has_saved_reads =
                it.list()?.iter().any(|name| name.starts_with(NodeDir::BATCHES)) && !copies.have_all_of(it);
            Ok(Folder { node: it.node.unwrap_or_default(), path: it.path().display().to_string(), has_saved_reads })
        };
        // All hosts see OUT, so a folder there goes unread only if a frozen task still has it.
        if self.state.path() == self.shared.path() {
            return Ok(Vec::new());
        }
        let is_of_task = |it: &&NodeDir| it.node < Some(self.step.tasks);
        let are_shared = folders.iter().filter(is_of_task).count() == self.step.tasks;
        folders
            .iter()
            .filter(|it| !are_shared || is_of_task(it))
            .filter(|_| self.step.local_task == 0 && folders.len() > self.step.tasks_here)
            // A fallback stands in for one that a frozen task still has.
            .filter(|it| {
                !are_shared || self.state.lock_task(it.id, it.node.unwrap_or_default(), Duration::ZERO).is_ok()
            })
            .map(describe)
            .collect()
    }

    /// The folder that has the job's record. For kept reads that is another OUT's, unless they have been copied with their record.
    fn home_of(&self, Attempt { placement, .. }: &Attempt) -> Result<StateDir> {
        let first = placement.record.launcher.home().filter(|&it| Some(it) != self.home() && !self.saves_in_out());
        // If that OUT has been renamed, its path may be another job's by now.
        let mut places = first.into_iter().flat_map(|it| [self.state.path(), Path::new(it)]);
        let home = places.find(|it| Found::in_home(it, placement.id, &placement.identity).is_some());
        home.map_or_else(|| Ok(self.shared.clone()), StateDir::create)
    }

    /// Whether it has chosen a state folder in OUT by itself.
    fn saves_in_out(&self) -> bool {
        let is_in_out = |path: &Path| path.starts_with(self.shared.path());
        is_in_out(self.state.path())
            && (self.job.cluster.state_dir.is_none() || !is_in_out(&StateDir::path_of(self.job)))
    }

    fn copies(&self, attempt: &Attempt, home: &StateDir) -> Copies {
        Copies::find(self.job, attempt, (self.state, home.path().to_owned()), self.step.tasks)
    }

    /// The hosts of earlier steps that this one lacks, if the job has kept folders on any.
    fn absent_hosts(&self, list: &PeerList) -> Option<String> {
        let job = self.survey.jobs.iter().find(|it| it.id == list.id && !list.is_all_in_out)?;
        let mut hosts = BTreeSet::from_iter(job.disks.iter().flatten().map(|disk| host_of_disk(disk)));
        hosts.retain(|&host| !list.nodes_by_host.contains_key(host));
        let are_shared = job.folders.len() >= self.step.tasks.max(self.step.tasks_here + 1);
        (!hosts.is_empty() && !are_shared).then(|| Vec::from_iter(hosts).join(","))
    }

    fn home(&self) -> Option<&str> {
        self.survey.command.identity.launcher.home()
    }

    fn host_name(&self) -> String {
        self.job.cluster.host.clone().unwrap_or_else(|| self.step.node_name.clone())
    }

    /// See [`Registration::disk`].
    fn disk_name(&self) -> String {
        format!("{}+{:x}", self.step.node_name, state_place::digest(self.job, self.state, self.shared))
    }
}
