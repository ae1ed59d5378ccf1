//! Reads the records of the jobs that have a command's name, and puts the copies of each together.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::Result;
use thresh_cluster::{FolderBeside, SavedJob, Source, SourceKind};

use super::{Identity, LastTeam, Launcher, Milestone, Record};
use crate::args::Job;
use crate::state::{NodeDir, STATE, StateDir};

/// A job, as far as this host sees it.
#[derive(Clone)]
pub struct Found {
    /// The number in the name of its folder.
    pub id: u64,
    pub path: PathBuf,
    pub record: Record,
    pub folders: Vec<NodeDir>,
    /// The [copies](super::Copies) of its folders that lie elsewhere.
    pub copies: Vec<NodeDir>,
    /// The sound manifests in both.
    pub manifests: Vec<SavedJob>,
    pub has_batches: bool,
    /// Under `srun`, the disks that have taken part in it. It is `None` if its home does not know it.
    pub disks: Option<BTreeSet<String>>,
    pub last_team: LastTeam,
    /// Whether the command's own OUT is that home, by whatever path.
    pub is_at_home: bool,
}

/// Which of a job's folders are read. A thousand nodes may share one state folder.
#[derive(Clone, Copy)]
pub enum Scope {
    Node(usize),
    AtMost(usize),
}

impl Found {
    /// Gives the jobs in `state`, and those that have a record or copies in the OUTs which the command names.
    pub fn all(job: &Job, identity: &Identity, state: Option<&StateDir>, scope: Scope) -> Result<Vec<Self>> {
        let (mut jobs, own_home) = (BTreeMap::<u64, Self>::new(), job.assembly.out.join(STATE));
        let mut add = |folder: NodeDir, is_at_home: bool| {
            match (jobs.get_mut(&folder.id), scope) {
                (_, Scope::Node(own)) if folder.node != Some(own) => {}
                (Some(known), Scope::AtMost(most)) if folder.node.is_some() && known.folders.len() >= most => {
                    known.folders.push(folder);
                }
                (known, _) => match (known, Self::read(&folder, identity)?.map(|it| Self { is_at_home, ..it })) {
                    (Some(known), Some(copy)) => known.merge(copy),
                    (_, copy) => jobs.extend(copy.map(|it| (it.id, it))),
                },
            }
            anyhow::Ok(())
        };
        for folder in state.map_or(Ok(Vec::new()), StateDir::folders)?.into_iter().filter(|it| it.node.is_some()) {
            add(folder, false)?;
        }
        // Without its home, a job of `srun` would count as abandoned.
        let is_needed = identity.launcher.home().is_some() && own_home.try_exists()?;
        let home = if is_needed { Some(StateDir::create(&own_home)?) } else { StateDir::existing(&own_home) };
        for folder in home.map_or(Ok(Vec::new()), |it| it.folders())? {
            let is_elsewhere = state.is_none_or(|it| !it.contains(&folder));
            if folder.node.is_none() || is_elsewhere && folder.mark()? != Some(identity.mark()) {
                add(folder, true)?;
            }
        }
        // The assemblies may be anybody's, and so may a home that a folder names.
        let beside =
            homes_beside(job).flat_map(|home| home.folders().unwrap_or_default()).filter(|it| it.node.is_none());
        beside.for_each(|folder| drop(add(folder, false)));
        for found in jobs.values_mut().filter(|it| it.disks.is_none() && identity.concerns(&it.record)) {
            let home = found.record.launcher.home().and_then(|home| Self::in_home(Path::new(home), found.id, identity));
            home.into_iter().for_each(|copy| found.merge(copy));
        }
        if let Scope::AtMost(most) = scope {
            Self::add_copies(&mut jobs, job, identity, state, most)?;
        }
        for found in jobs.values_mut().filter(|it| it.has_lost_hosts_in(&job.assembly.out)) {
            (found.disks, found.is_at_home) = (Some(BTreeSet::new()), true);
        }
        Ok(jobs.into_values().collect())
    }

    /// Those in another OUT count only for a job that has folders in `state`, or whose reads the command cannot do without. It would
    /// otherwise use up kept reads that it has not been given.
    fn add_copies(
        jobs: &mut BTreeMap<u64, Self>,
        job: &Job,
        identity: &Identity,
        state: Option<&StateDir>,
        most: usize,
    ) -> Result<()> {
        let lacks_files = || job.assembly.paths().is_ok_and(|all| all.iter().any(|it| crate::inputs::is_gone(it)));
        let (homes, own_home) = (homes(job, jobs.values().map(|it| &it.record)), job.assembly.out.join(STATE));
        for (home, copies) in homes.iter().flat_map(|home| copies_in(home, identity, state).map(move |it| (home, it))) {
            let is_own = home.path().canonicalize().ok() == own_home.canonicalize().ok();
            let read = copies.iter().take(most).map(|it| Self::read(it, identity)).filter(|it| is_own || it.is_ok());
            let mut read = read.collect::<Result<Vec<_>>>()?.into_iter().flatten();
            let Some(mut found) = read.next() else { continue };
            read.for_each(|it| found.merge(it));
            (found.folders, found.copies) = (Vec::new(), copies);
            let has_folders = jobs.get(&found.id).is_some_and(|it| !it.folders.is_empty());
            if is_own
                || has_folders
                || found.record.names == identity.names && (job.cluster.use_saved_pipes || lacks_files())
            {
                match jobs.get_mut(&found.id) {
                    Some(known) => known.merge(found),
                    None => drop(jobs.insert(found.id, found)),
                }
            }
        }
        Ok(())
    }

    /// Whether it is an unfinished or kept job of `srun` that has most of its folders in this OUT, and no list of hosts there. A
    /// cleaner has then deleted that, since the user who abandons a job removes its folders too.
    fn has_lost_hosts_in(&self, out: &Path) -> bool {
        let Self { record, manifests, folders, copies, .. } = self;
        let is_in_out = |folder: &NodeDir| {
            out.join(STATE)
                .canonicalize()
                .is_ok_and(|home| folder.state_path().canonicalize().is_ok_and(|it| it == home))
        };
        let has_published = |result| manifests.iter().any(|it| it.has_closings_of(result));
        self.disks.is_none()
            && record.launcher.home().is_some()
            && !(record.is_replaced || self.is_spent() || manifests.is_empty())
            && self
                .nodes()
                .is_some_and(|nodes| 2 * folders.iter().chain(copies).filter(|it| is_in_out(it)).count() > nodes)
            && (record.milestone == Milestone::Kept
                || thresh_files::out::held(out).is_ok_and(|it| !it.is_some_and(has_published)))
    }

    /// What the home of a job of `srun` knows of it.
    pub fn in_home(home: &Path, id: u64, identity: &Identity) -> Option<Self> {
        Self::read(&StateDir::existing(home)?.folder(id, None), identity).ok()?
    }

    /// Reads one folder, if it is of a job with the command's name. A record that is lost is made up from the manifest.
    pub fn read(folder: &NodeDir, identity: &Identity) -> Result<Option<Self>> {
        match Self::read_if_there(folder, identity) {
            // A job with another OUT may be deleting its folders here.
            Err(_) if matches!(folder.mark(), Ok(None)) => Ok(None),
            read => read,
        }
    }

    fn read_if_there(folder: &NodeDir, identity: &Identity) -> Result<Option<Self>> {
        let Some(mark) = folder.mark()? else { return Ok(None) };
        let kinds = [identity.launcher.clone(), Launcher::Local, Launcher::Peers, Launcher::Srun { home: "".into() }];
        let Some(launcher) = kinds.into_iter().find(|it| it.mark(identity.name.as_deref()).job == mark.job) else {
            return Ok(None);
        };
        let (record, manifest, names) = (folder.record()?, folder.saved_job()?, folder.list()?);
        let mut record = record.unwrap_or_else(|| {
            let sources = manifest.iter().filter(|_| launcher != Launcher::Peers).flat_map(|it| it.sources.iter());
            let inputs = sources.map(|it| it.declared.clone()).collect();
            let copy = folder.node.unwrap_or_default() as u64;
            Record { launcher, command: None, copy, ..identity.record(0, None, inputs) }
        });
        // The node may have joined another job since, or hold batches that the job has forgotten.
        if record.milestone == Milestone::Spent
            && (record.was_unread || manifest.iter().any(|it| Some(it.id) != record.spent_job))
        {
            record.milestone = Milestone::Open;
        }
        let disks = names.iter().filter_map(|name| Some(name.strip_prefix(NodeDir::DISK)?.to_owned()));
        Ok(Some(Self {
            id: folder.id,
            path: folder.job_folder().0,
            record,
            folders: Vec::from_iter(folder.node.map(|_| folder.clone())),
            copies: Vec::new(),
            manifests: Vec::from_iter(manifest),
            has_batches: names.iter().any(|name| name.starts_with(NodeDir::BATCHES)),
            disks: Some(BTreeSet::from_iter(disks)).filter(|it| !it.is_empty()),
            last_team: LastTeam::among(&names),
            is_at_home: false,
        }))
    }

    /// Any copy may have missed a change, or may have been made up.
    fn merge(&mut self, mut other: Self) {
        let age = |it: &Record| (it.nodes.is_some(), it.milestone, it.is_replaced, it.taken_up_by.is_some());
        // While its home was elsewhere, the same command may have begun another job on the hosts.
        let in_home = [&*self, &other].into_iter().find(|it| it.disks.is_some()).and_then(|it| it.record.command);
        if age(&other.record) > age(&self.record) {
            std::mem::swap(&mut self.record, &mut other.record);
        }
        self.record.command = self.record.command.or(in_home);
        self.record.checksums.append(&mut other.record.checksums);
        self.folders.append(&mut other.folders);
        self.copies.append(&mut other.copies);
        self.manifests.append(&mut other.manifests);
        self.disks = self.disks.take().or(other.disks);
        self.last_team = other.last_team.max(std::mem::take(&mut self.last_team));
        self.has_batches |= other.has_batches;
        self.is_at_home |= other.is_at_home;
    }

    /// The sources of all of its nodes, with every closing that is known here. Without a manifest, they have no ids.
    pub fn sources(&self) -> Vec<Source> {
        let Some(first) = self.manifests.first() else {
            let source =
                |declared: &thresh_cluster::Declared| Source { id: 0, declared: declared.clone(), closed: None };
            return self.record.inputs.iter().map(source).collect();
        };
        let all = self.manifests.iter().flat_map(|it| it.sources.iter());
        let closings = BTreeMap::from_iter(all.filter_map(|it| Some((it.id, it.closed?))));
        first.sources.iter().map(|it| Source { closed: closings.get(&it.id).copied(), ..it.clone() }).collect()
    }

    /// Whether any of its reads come from a client or a pipe.
    pub fn has_stream(&self) -> bool {
        self.manifests.iter().any(SavedJob::has_stream)
            || self.record.inputs.iter().any(|input| input.kind == SourceKind::Stream)
    }

    /// The number of nodes that it has last had. If every record is lost, the folders of a local job still show that.
    pub fn nodes(&self) -> Option<usize> {
        let is_whole = self.record.launcher == Launcher::Local && self.folders.len() > 1;
        let last =
            self.manifests.iter().filter(|it| it.nodes > 0).max_by_key(|it| (it.epoch, it.nodes)).map(|it| it.nodes);
        last.filter(|_| self.record.launcher != Launcher::Local).or(self.record.nodes).or(self
            .folders
            .iter()
            .filter_map(|it| Some(it.node? + 1))
            .max()
            .filter(|_| is_whole))
    }

    /// The last epoch that a manifest here knows of.
    pub fn epoch(&self) -> Option<u64> {
        self.manifests.iter().map(|it| it.epoch).max()
    }

    /// Whether it has batches here that are still wanted, and no manifest that says whose they are.
    pub fn has_lost_manifests(&self) -> bool {
        self.has_batches && self.manifests.is_empty() && !self.is_spent()
    }

    /// The hosts that it has had under `srun`, as `--nodelist` takes them.
    pub fn hosts(&self) -> String {
        Vec::from_iter(self.disks.iter().flatten().map(|disk| crate::state::host_of_disk(disk))).join(",")
    }

    /// Whether the batches here are those of a job that has no more use for them.
    pub fn is_spent(&self) -> bool {
        self.record.milestone == Milestone::Spent
    }
}

/// The state folders beside the assemblies that the command names.
fn homes_beside(job: &Job) -> impl Iterator<Item = StateDir> {
    job.task.evaluated().iter().filter_map(|path| StateDir::existing(&path.parent()?.join(STATE)))
}

/// All places in which the jobs with these records may have copies: the command's OUT, those of its assemblies, and their homes.
fn homes<'a>(job: &Job, records: impl Iterator<Item = &'a Record>) -> Vec<StateDir> {
    let named = BTreeSet::from_iter(records.filter_map(|it| it.launcher.home().map(PathBuf::from)));
    let paths = [job.assembly.out.join(STATE)].into_iter().chain(named);
    let (all, mut seen) = (paths.filter_map(|it| StateDir::existing(&it)).chain(homes_beside(job)), BTreeSet::new());
    all.filter(|it| it.path().canonicalize().is_ok_and(|it| seen.insert(it))).collect()
}

/// Gives the folders of each job with the command's name and launcher that has copies in `home`, unless that is its `state` folder.
pub(super) fn copies_in(
    home: &StateDir,
    identity: &Identity,
    state: Option<&StateDir>,
) -> impl Iterator<Item = Vec<NodeDir>> + use<> {
    let mut folders = home.folders().unwrap_or_default();
    folders.retain(|it| it.node.is_some());
    let is_copy = |it: &NodeDir| {
        it.mark().is_ok_and(|it| it == Some(identity.mark()))
            && it.record().is_ok_and(|it| it.is_some_and(|it| it.is_copy))
    };
    let jobs = folders.chunk_by(|a, b| a.id == b.id);
    let jobs = jobs.filter(|all| state.is_none_or(|it| !it.contains(&all[0])) && all.iter().any(is_copy));
    Vec::from_iter(jobs.map(<[NodeDir]>::to_vec)).into_iter()
}

/// All copies of the job with this id and record.
pub(super) fn copies_of(
    job: &Job,
    identity: &Identity,
    (id, record): (u64, &Record),
    state: &StateDir,
) -> Vec<NodeDir> {
    let all = homes(job, [record].into_iter()).into_iter().flat_map(|home| copies_in(&home, identity, Some(state)));
    all.flatten().filter(|it| it.id == id).collect()
}

/// See [`thresh_cluster::Config::jobs_beside`]. The other nodes may be making or deleting their folders, so one that cannot
/// be read is passed over.
pub fn jobs_beside(
    identity: &Identity,
    state: &StateDir,
    (own, resumed): (usize, Option<&Found>),
) -> Result<BTreeMap<(u64, usize), FolderBeside>> {
    if resumed.is_some_and(|it| it.manifests.iter().any(|it| !it.has_open_stream())) {
        return Ok(BTreeMap::new());
    }
    let streamed = |folder: NodeDir| {
        let node = folder.node.filter(|&node| node != own)?;
        let found = Found::read(&folder, identity).ok()??;
        let is_meant = !found.record.is_replaced || found.record.command == Some(identity.command);
        let is_at_stake = is_meant && identity.concerns(&found.record) && found.has_batches && !found.is_spent();
        let saved = found.manifests.first().filter(|it| is_at_stake && it.has_stream())?;
        let segment = folder.list().ok()?.into_iter().find(|name| name.starts_with(NodeDir::BATCHES));
        Some(((saved.id, node), FolderBeside { path: folder.path().display().to_string(), segment }))
    };
    let unknown = resumed
        .filter(|it| it.has_lost_manifests())
        .map(|it| ((0, own), FolderBeside { path: it.path.display().to_string(), segment: None }));
    Ok(state.folders()?.into_iter().filter_map(streamed).chain(unknown).collect())
}
