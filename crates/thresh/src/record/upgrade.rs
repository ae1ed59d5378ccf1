//! Gives the folders of the [first release](first_release) a record, and moves them into the folders of their jobs.
//!
//! A mark does not tell its job's name, so a command upgrades only the jobs that have its own. No batch is rewritten.
//!
//! A command may be killed at any point, and the next goes on from there. Each of these steps is durable before the next
//! begins, and can be repeated:
//!
//! 1. Every folder gets its record, with the id of the job's folder. From then on the old notes are not read.
//! 2. The batches of a displaced job are copied into a folder of its own.
//! 3. The manifests get the checksums that the new mark asks for.
//! 4. The old notes and checkpoints are deleted, and the mark is renamed.
//! 5. The folder is moved. Only then does the rest of thresh see it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use thresh_cluster::{Declared, SavedJob, reseed_manifest};
use thresh_files::{Access, Mark, MarkedFolder, RECORD};

use super::discard::can_be_read_again;
use super::{FORMAT, Found, Identity, Launcher, Milestone, Record};
use crate::args::{Job, peer_list};
use crate::state::first_release::{
    self, BUILD, DISPLACED, FIRST_ATTEMPT, FirstAttempt, LINEAGE, LINEAGE_PREFIX, LineageNote, is_obsolete,
    parse_attempt, parse_folder_name, read_note,
};
use crate::state::lock;
use crate::state::lock::TIME_TO_DIE;
use crate::state::{NodeDir, STATE, StateDir};

/// Upgrades the jobs in `state` that have the command's name. The caller has locked that folder, but no node's.
///
/// A node of `--peers` gives its `own` number. It passes over the folders of other nodes that are still running.
pub fn run(job: &Job, launcher: Launcher, state: &StateDir, own: Option<usize>) -> Result<()> {
    let upgrade = Upgrade::new(job, launcher, state)?;
    upgrade.finished_jobs(own)?;
    upgrade.lineages(state)?;
    if upgrade.find_folders()?.is_empty() {
        return Ok(());
    }
    // Tasks that share a state folder must each see all of it upgraded.
    let patience = Duration::from_secs(job.cluster.pause_limit).max(TIME_TO_DIE);
    let _turn = lock::acquire(state.path(), "upgrade", Access::Exclusive, patience)?;
    let (mut folders, mut locks) = (upgrade.find_folders()?, Vec::new());
    for node in BTreeSet::from_iter(folders.iter().map(|it| it.node)) {
        match state.lock_node(node, if own.is_none_or(|own| own == node) { TIME_TO_DIE } else { Duration::ZERO }) {
            Err(_) if own.is_some_and(|own| own != node) => folders.retain(|it| it.node != node),
            lock => locks.push(lock?),
        }
    }
    folders.iter().try_for_each(|old| upgrade.ensure_no_rival_of(old))?;
    for old in &folders {
        unless_gone(&old.folder, || Ok(old.write_plan()?))?;
    }
    // A job of srun exists only while its home has a record of it.
    let homes = folders.iter().filter_map(|it| it.plan.record.launcher.home().map(Path::new));
    for home in BTreeSet::from_iter(homes).into_iter().filter_map(StateDir::existing) {
        upgrade.lineages(&home)?;
    }
    folders.iter().try_for_each(|old| unless_gone(&old.folder, || old.convert(state)))
}

/// On a filesystem without locks, another host may take the same steps at the same time, and be the first to finish.
fn unless_gone<T: Default>(folder: &MarkedFolder, work: impl Fn() -> Result<T>) -> Result<T> {
    let done = work().or_else(|_| work());
    let done = done.or_else(|error| if folder.is_surely_unmarked() { Ok(T::default()) } else { Err(error) });
    done.with_context(|| format!("cannot upgrade {}, which an earlier version has saved", folder.path().display()))
}

/// A record that also says which job's folder it is to go to. Later readers ignore that.
struct Plan {
    job_folder: u64,
    record: Record,
}

/// The folder of a node, on its way from the first release's layout to ours.
struct OldFolder {
    folder: MarkedFolder,
    node: usize,
    /// It is the new one from step 4 on.
    mark: Mark,
    plan: Plan,
}

/// What a command knows the first release's jobs by.
struct Upgrade<'a> {
    job: &'a Job,
    state: &'a StateDir,
    identity: Identity,
    /// The digests that the first release had for this command, and for the names of its reads.
    command: u64,
    names: u64,
    peers: Option<usize>,
}

impl<'a> Upgrade<'a> {
    fn new(job: &'a Job, launcher: Launcher, state: &'a StateDir) -> Result<Self> {
        let (identity, names) = (Identity::of(job, launcher)?, first_release::names_digest(job)?);
        let peers = job.cluster.peers.as_deref().map(peer_list).transpose()?.map(|it| it.len());
        Ok(Self {
            job,
            state,
            identity,
            command: first_release::command_digest(&job.assembly.out, names)?,
            names,
            peers,
        })
    }

    fn name(&self) -> Option<&str> {
        self.identity.name.as_deref()
    }

    /// Reads the folders of the jobs with the command's name, and changes nothing.
    fn find_folders(&self) -> Result<Vec<OldFolder>> {
        let mut found = Vec::new();
        for name in self.state.names()? {
            let (Some((node, ending)), path) = (parse_folder_name(&name), self.state.path().join(&name)) else {
                continue;
            };
            let folder = MarkedFolder::at(path);
            let read =
                || mark_of(&folder)?.map_or(Ok(None), |mark| Ok(self.plan(&folder, mark, ending)?.zip(Some(mark))));
            if let Some((plan, mark)) = unless_gone(&folder, read)? {
                found.push((ending.to_owned(), OldFolder { folder, node, mark, plan }));
            }
        }
        // A local folder that has lost its note is of the same job as those beside it.
        let key = |(ending, old): &(String, OldFolder)| (ending.clone(), old.mark.job);
        let noted = found.iter().filter(|(_, it)| it.plan.record.nodes.is_some());
        let ids = BTreeMap::from_iter(noted.map(|it| (key(it), it.1.plan.job_folder)));
        for entry in found.iter_mut().filter(|(_, it)| it.plan.record.nodes.is_none()) {
            let id = ids.get(&key(entry)).filter(|_| entry.1.plan.record.launcher == Launcher::Local);
            entry.1.plan.job_folder = id.copied().unwrap_or(entry.1.plan.job_folder);
        }
        Ok(found.into_iter().map(|(_, old)| old).collect())
    }

    fn ensure_no_rival_of(&self, old: &OldFolder) -> Result<()> {
        let rival = self.rival(self.state, Some(old.node), &old.plan.record.launcher, None)?;
        // Another host may have upgraded this very folder meanwhile.
        let is_untouched = || old.folder.seems_marked() && matches!(Plan::read(&old.folder), Ok(None));
        rival
            .filter(|_| !old.plan.record.is_replaced && is_untouched())
            .map_or(Ok(()), |it| Err(two_jobs(&old.folder, &it)))
    }

    /// Finds a folder in this layout whose unfinished job has the command's name and a stream. The first release does not see such a
    /// job, and begins its own beside it. A backup from before the upgrade looks the same.
    fn rival(
        &self,
        state: &StateDir,
        node: Option<usize>,
        launcher: &Launcher,
        but: Option<u64>,
    ) -> Result<Option<Found>> {
        for folder in state.folders()?.iter().filter(|it| it.node == node && Some(it.id) != but) {
            let is_current = |it: &Found| it.record.launcher == *launcher && !it.record.is_replaced && !it.is_spent();
            if let Some(found) = Found::read(folder, &self.identity)?.filter(|it| is_current(it) && it.has_stream()) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Gives `None` for the folder of a job with another name, or of a build that was never released.
    fn plan(&self, folder: &MarkedFolder, mark: Mark, ending: &str) -> Result<Option<Plan>> {
        let first: Option<FirstAttempt> = read_note(folder, FIRST_ATTEMPT)?;
        let note: Option<LineageNote> = read_note(folder, LINEAGE)?;
        // This is read last, since another host deletes those notes once it has written it.
        if let Some(plan) = Plan::read(folder)? {
            return Ok(Some(plan).filter(|it| it.record.name.as_deref() == self.name()));
        }
        anyhow::ensure!(
            mark.build != FORMAT,
            "the folder around it is that of one job, and has been renamed; call that job-0000000000000000, or as it was called"
        );
        let launcher = self.launcher_of(mark, first.as_ref(), note.as_ref());
        let Some(launcher) = launcher.filter(|_| mark.build == BUILD) else { return Ok(None) };
        let manifest = SavedJob::read(&folder.open_to_read()?, mark.job)?;
        let declared = || manifest.iter().flat_map(|it| it.sources.iter()).map(|it| it.declared.clone()).collect();
        let inputs = first.as_ref().map(|it| it.inputs.clone()).or(note.as_ref().map(|it| it.inputs.clone()));
        let inputs = inputs.unwrap_or_else(|| if launcher == Launcher::Peers { Vec::new() } else { declared() });
        let nodes = first.as_ref().map(|it| it.nodes).or(note.as_ref().map(|it| it.lineage.tasks));
        let generation = note.as_ref().map_or(ending.is_empty().into(), |it| it.lineage.generation);

        let mut record = self.record(launcher, generation, nodes, inputs);
        record.is_replaced = !first_release::serves_any_command(ending, mark);
        // Batches whose manifest was lost may be anybody's, so no success of this job may delete them.
        record.was_unread = folder.list()?.contains(&format!("{DISPLACED}{:016x}", 0));
        record.copy = first.as_ref().map_or_else(thresh_files::unique_number, |it| it.id);
        if let Some(first) = &first {
            self.take_over(first, manifest.as_ref(), &mut record);
        }
        record.command = record.command.filter(|_| !ending.starts_with(".old-"));
        let unnoted = || xxhash_rust::xxh3::xxh3_64_with_seed(ending.as_bytes(), mark.job);
        let job_folder = note.map(|it| it.lineage.id).or(first.map(|it| it.id)).unwrap_or_else(unnoted);
        Ok(Some(Plan { job_folder, record }))
    }

    /// The launcher under which a job with the command's name had this mark, if any.
    fn launcher_of(&self, mark: Mark, first: Option<&FirstAttempt>, note: Option<&LineageNote>) -> Option<Launcher> {
        let own_home = std::path::absolute(self.job.assembly.out.join(STATE)).ok();
        let homes = note.and_then(|it| it.home.as_ref()).map(Into::into).into_iter().chain(own_home);
        let srun = homes.map(|home| (first_release::srun_key(self.name(), &home), srun_at(&home)));
        let peers = first.map(|it| it.nodes).into_iter().chain(self.peers);
        let peers = peers.map(|peers| (first_release::peers_key(self.name(), peers), Launcher::Peers));
        let mut keys = [(first_release::local_key(self.name()), Launcher::Local)].into_iter().chain(peers).chain(srun);
        keys.find(|&(key, _)| key == mark.job).map(|(_, launcher)| launcher)
    }

    /// The record of a job with the command's name, of which no more is known than this.
    fn record(&self, launcher: Launcher, generation: u64, nodes: Option<usize>, inputs: Vec<Declared>) -> Record {
        let names = first_release::names_digest_of(&inputs);
        let names = if names == self.names { self.identity.names } else { names };
        // That release did not note what a job evaluated. So an evaluation's reads are held against the assembly's receipt.
        let evaluated = Identity::evaluating(&[]);
        Record { launcher, command: None, names, evaluated, ..self.identity.record(generation, nodes, inputs) }
    }

    fn take_over(&self, first: &FirstAttempt, manifest: Option<&SavedJob>, record: &mut Record) {
        let translate = |command| if command == self.command { self.identity.command } else { command };
        record.command = Some(translate(first.command)).filter(|_| first.command != 0);
        record.was_unread |= first.was_unread;
        if first.is_spent {
            (record.milestone, record.taken_up_by) = (Milestone::Spent, record.command);
            record.spent_job = manifest.map(|it| it.id);
        } else if first.has_succeeded {
            (record.milestone, record.taken_up_by) = (Milestone::Kept, first.later_command.map(translate));
        }
    }

    /// Replaces what this `OUT/state` has noted of the jobs of `srun` with the command's name.
    fn lineages(&self, home: &StateDir) -> Result<()> {
        for name in home.names()?.into_iter().filter(|name| name.starts_with(LINEAGE_PREFIX)) {
            let folder = MarkedFolder::at(home.path().join(name));
            unless_gone(&folder, || self.lineage(home, &folder))?;
        }
        Ok(())
    }

    fn lineage(&self, home: &StateDir, folder: &MarkedFolder) -> Result<()> {
        let Some(mark) = mark_of(folder)?.filter(|it| it.build == BUILD) else { return Ok(()) };
        let note: Option<LineageNote> = read_note(folder, LINEAGE)?;
        let path = note.as_ref().and_then(|it| it.home.as_ref()).map_or(home.path(), Path::new).to_owned();
        if mark.job != first_release::srun_key(self.name(), &path) {
            return Ok(());
        }
        let names = folder.list()?;
        let attempts = Vec::from_iter(names.iter().filter_map(|name| parse_attempt(name)));
        if let Some(latest) = attempts.iter().map(|&(lineage, _)| lineage).max() {
            if let Some(rival) = self.rival(home, None, &srun_at(&path), Some(latest.id))? {
                return Err(two_jobs(folder, &rival));
            }
            let note = note.filter(|it| it.lineage == latest);
            // The same command counts even if it was started without `srun` by mistake.
            let is_own = note.as_ref().is_some_and(|it| it.reads == self.names)
                && path == std::path::absolute(self.job.assembly.out.join(STATE))?;
            let command = Identity::of(self.job, srun_at(&path))?.command;
            let inputs = note.map(|it| it.inputs).unwrap_or_default();
            let record = self.record(srun_at(&path), latest.generation, Some(latest.tasks), inputs);
            let hosts = home.folder(latest.id, None);
            create(&hosts, &Record { command: is_own.then_some(command), ..record })?;
            attempts.iter().filter(|it| it.0 == latest).try_for_each(|(_, disk)| hosts.add_disk(disk))?;
            // If only earlier attempts were left, one of those would be current again.
            folder.remove_files(|name| parse_attempt(name).is_some_and(|it| it.0 < latest))?;
            folder.remove_files(|name| parse_attempt(name).is_some())?;
        }
        Ok(folder.remove(|name| name == LINEAGE)?)
    }

    /// Gives a record to each job that this node of `--peers` has seen succeed, so that no other node can revive it.
    fn finished_jobs(&self, own: Option<usize>) -> Result<()> {
        let Some((node, peers)) = own.zip(self.peers) else { return Ok(()) };
        let (folder, key) = (self.state.shared_folder(), first_release::peers_key(self.name(), peers));
        let trouble = || format!("cannot upgrade the records of finished jobs in {}", folder.path().display());
        for job in folder.finished_jobs(key, node as u64).with_context(trouble)? {
            let record = self.record(Launcher::Peers, 0, Some(peers), Vec::new());
            create(
                &self.state.folder(job, Some(node)),
                &Record { milestone: Milestone::Spent, spent_job: Some(job), ..record },
            )?;
            folder.forget_finished_job(key, node as u64, job).with_context(trouble)?;
        }
        Ok(())
    }
}

impl Plan {
    fn read(folder: &MarkedFolder) -> io::Result<Option<Self>> {
        let Some(fields) = read_note::<serde_json::Value>(folder, RECORD)? else { return Ok(None) };
        let plan = fields["job_folder"].as_u64().zip(serde_json::from_value(fields).ok());
        Ok(plan.map(|(job_folder, record)| Self { job_folder, record }))
    }
}

impl OldFolder {
    fn write_plan(&self) -> io::Result<()> {
        if Plan::read(&self.folder)?.is_some() {
            return Ok(());
        }
        let mut fields = serde_json::to_value(&self.plan.record)?;
        fields["job_folder"] = self.plan.job_folder.into();
        self.folder.write(RECORD, &serde_json::to_vec(&fields)?)
    }

    /// Takes steps 2 to 5.
    fn convert(&self, state: &StateDir) -> Result<()> {
        let (folder, new) = (&self.folder, mark_for(&self.plan.record));
        if self.mark != new {
            for name in folder.list()?.iter().filter(|it| it.starts_with(DISPLACED) || it.starts_with("manifest-")) {
                let old = thresh_files::read_own(folder.path(), name)?;
                match reseed_manifest(&old, self.mark.job, new.job)? {
                    Some((job, manifest)) if name.starts_with(DISPLACED) => self.copy_for(&job, &manifest, state)?,
                    Some((_, manifest)) if manifest != old => folder.write(name, &manifest)?,
                    _ => {}
                }
            }
            folder.remove_files(is_obsolete)?;
            folder.change_mark(new)?;
        }
        // A host that has stood in for a node may have left a second folder with its number.
        let place = state.free_folder(self.plan.job_folder, self.node);
        place.take_in(folder)?;
        tracing::info!(
            "{}, which an earlier version has saved, is now {}",
            folder.path().display(),
            place.path().display()
        );
        Ok(())
    }

    /// Gives a displaced job a folder of its own, unless its reads can be read again. One file may hold batches of both jobs.
    fn copy_for(&self, job: &SavedJob, manifest: &[u8], state: &StateDir) -> Result<()> {
        let inputs = Vec::from_iter(job.sources.iter().map(|it| it.declared.clone()));
        let (old, own) = (self.folder.open_to_read()?, mark_for(&self.plan.record));
        let is_current = |seed| SavedJob::read(&old, seed).is_ok_and(|it| it.is_some_and(|it| it.id == job.id));
        if inputs.iter().all(can_be_read_again) || [self.mark.job, own.job].into_iter().any(is_current) {
            return Ok(());
        }
        let (place, record) = (state.folder(job.id, Some(self.node)), self.plan.record.clone());
        let record = Record { command: None, milestone: Milestone::Open, spent_job: None, taken_up_by: None, ..record };
        create(&place, &Record { inputs, is_replaced: true, ..record })?;
        let new = place.open()?;
        for name in old.list()?.iter().filter(|name| name.starts_with(NodeDir::BATCHES)) {
            let mut copy = new.open(name)?;
            io::copy(&mut old.open(name)?, &mut copy)?;
            copy.sync_data()?;
        }
        let mut file = new.open("manifest-0")?;
        io::Write::write_all(&mut file, manifest)?;
        Ok(file.sync_data().and_then(|()| new.sync())?)
    }
}

/// Gives `None` for a folder that is not thresh's, or not this user's. One that others can change is refused.
fn mark_of(folder: &MarkedFolder) -> io::Result<Option<Mark>> {
    let is_own = || folder.path().symlink_metadata().is_ok_and(|it| it.uid() == rustix::process::geteuid().as_raw());
    match folder.mark() {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists && !(is_own() && folder.seems_marked()) => Ok(None),
        mark => mark,
    }
}

fn two_jobs(old: &MarkedFolder, new: &Found) -> anyhow::Error {
    let (old, new) = (old.path().display(), new.path.display());
    anyhow::anyhow!(
        "{old} is of an earlier version, and has appeared beside {new}, which may hold streamed reads under the same name; to \
         resume the latter, remove the former and its like on every host, or else remove the latter"
    )
}

fn mark_for(record: &Record) -> Mark {
    record.launcher.mark(record.name.as_deref())
}

fn srun_at(home: &Path) -> Launcher {
    Launcher::Srun { home: home.to_string_lossy().into_owned() }
}

/// Makes a folder with this record, unless it has one.
fn create(folder: &NodeDir, record: &Record) -> Result<()> {
    folder.create(mark_for(record))?;
    if folder.record()?.is_none() { folder.write_record(record) } else { Ok(()) }
}
