//! Which of the folders on the hosts' own disks are the job's.
//!
//! A host keeps the folder of a job that was cancelled, or that ended without it, for as long as nobody cleans up. So each
//! folder notes its [`Lineage`], and `OUT/state` has a record of the current one. Before its node starts, a task adds an
//! empty file to that record, whose name gives the lineage and the host. Such a file cannot be found half written, and
//! no task replaces what another has written.
//!
//! A job is known by the folder that has its record, its *home*. A command with another OUT takes up only a job that has
//! succeeded and kept its state, and only if it names the same reads. Names can be used again for the next sample, so
//! [`samples`] decides which of them are meant.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use thresh_cluster::Declared;
use thresh_files::{Mark, MarkedFolder};

use super::peer_list::{Claim, Current, Folder, Lineage, Needs};
use crate::args::Job;
use crate::discard::{Reason, clear_away};
use crate::resume::{self, Found};
use crate::samples::{self, Witness};
use crate::slurm_step::Step;
use crate::state::{LINEAGE_PREFIX, NodeDir, STATE, StateDir, read_json};

const NOTE: &str = "lineage.json";

/// What a node's folder notes, and the record too.
#[derive(Serialize, Deserialize)]
struct Note {
    lineage: Lineage,
    /// It is `None` if the path is not UTF-8.
    home: Option<String>,
    /// The [`resume::reads_digest`] of the command.
    reads: u64,
    inputs: Vec<Declared>,
}

/// The part of a [`Note`] by which any build knows whose a record is.
#[derive(Deserialize)]
struct Heading {
    home: PathBuf,
    reads: u64,
}

pub struct Lineages<'a> {
    record: MarkedFolder,
    current: Option<Current>,
    state: &'a StateDir,
    pub home: PathBuf,
    pub mark: Mark,
    command: u64,
    reads: u64,
}

impl<'a> Lineages<'a> {
    /// The jobs whose folders in `state` this command may mean, if its own has no record.
    pub fn kept(&self, job: &Job, needs: Needs) -> Result<Vec<Current>> {
        if needs.lacks_files
            && let Some(current) = self.set_aside()?
        {
            return Ok(vec![current]);
        }
        if job.cluster.state_dir.is_none() {
            return Ok(Vec::new());
        }
        // An assembly of reads that are at hand means those, whatever it replaces.
        let is_in_doubt = needs.wants_saved_reads || !job.evaluated.is_empty();
        let results = if is_in_doubt { samples::witnesses(job) } else { Vec::new() };
        let in_place = Vec::from_iter(self.state.node_numbers()?.into_iter().map(|node| self.state.node(node)));
        let kept = self.kept_in(job, &in_place, &results)?;
        // A job may have been set aside by the next sample at the same paths, so only its result speaks for it then.
        let may_wait = kept.is_empty() && !results.is_empty();
        if may_wait { self.kept_in(job, &self.state.all_waiting()?, &results) } else { Ok(kept) }
    }

    /// Sets aside this host's folders of kept jobs, under whatever numbers, since their names now mean a new job's reads.
    pub fn supersede(&self, kept: &[Current]) -> Result<()> {
        for node in self.state.node_numbers()? {
            let folder = self.state.node(node);
            let is_kept = || matches!(folder.read_json::<Note>(NOTE), Ok(Some(note)) if kept.iter().any(|it| it.lineage == note.lineage));
            // Whoever holds the lock uses the folder, or is about to move it too.
            if is_kept()
                && let Ok(_lock) = self.state.lock_node(node, Duration::ZERO)
                && is_kept()
            {
                clear_away(self.state, node, &folder, Reason::Unwanted(self.mark, self.command))?;
            }
        }
        Ok(())
    }

    fn kept_in(&self, job: &Job, folders: &[NodeDir], results: &[Witness]) -> Result<Vec<Current>> {
        let mut kept = BTreeMap::new();
        for folder in folders {
            // The folder may be anybody's. If it is this job's and cannot be read, the reads are taken from their files.
            let Ok(Some(Note { lineage, home: Some(home), reads, .. })) = folder.read_json(NOTE) else { continue };
            if kept.contains_key(&lineage) || reads != self.reads {
                continue;
            }
            let speaks_for_it =
                |result: &Witness| folder.saved_job().is_ok_and(|it| it.is_some_and(|it| result.speaks_for(&it)));
            if folder.first_attempt()?.is_some_and(|first| first.has_succeeded)
                && (results.is_empty() || results.iter().any(speaks_for_it))
            {
                let current = Self::open(job, Path::new(&home), self.state)?.current;
                kept.insert(lineage, current.filter(|it| it.lineage == lineage));
            }
        }
        Ok(kept.into_values().flatten().collect())
    }

    /// Says where the reads are, if the OUT of an evaluated assembly has the record of a job with the same.
    pub fn kept_elsewhere(&self, job: &Job) -> Option<String> {
        for shared in job.evaluated.iter().filter_map(|path| Some(path.parent()?.join(STATE))) {
            // The assembly may be anybody's.
            let mut records = records_of_name(job, &shared).unwrap_or_default().into_iter();
            if let Some(record) = records.find(|it| it.reads == Some(self.reads)) {
                return Some(format!(
                    "no task finds the reads that the job of {} has kept; run this on {} with the --state-dir and the \
                     build of thresh that it had, or remove that folder to use other reads",
                    shared.display(),
                    record.current.hosts(|_| true)
                ));
            }
        }
        None
    }

    /// The lineage of a job of this very command that another has set aside, and whose record went with that one's. It
    /// never has a stream, since the command might then mean other reads.
    fn set_aside(&self) -> Result<Option<Current>> {
        for node in self.state.node_numbers()? {
            let folder = self.state.waiting(node, self.mark, Some(self.command));
            let note = if folder.has_mark(self.mark)? { folder.read_json::<Note>(NOTE)? } else { None };
            if let Some(Note { lineage, inputs, .. }) = note.filter(|it| !it.lineage.has_streams) {
                return Ok(Some(Current { lineage, disks: BTreeSet::new(), home: self.home.clone().into(), inputs }));
            }
        }
        Ok(None)
    }

    /// Reads the record in `home`, for the folders in `state`.
    pub fn open(job: &Job, home: &Path, state: &'a StateDir) -> Result<Self> {
        let mark = identity(job, home);
        let record = MarkedFolder::at(home.join(format!("{LINEAGE_PREFIX}{:016x}", mark.job ^ mark.build)));
        let entries = read(&record).with_context(|| format!("cannot read {}", record.path().display()))?;
        let (command, reads) = (resume::command_digest(job)?, resume::reads_digest(job)?);
        let current = latest(entries, home).map(|current| {
            let note = read_json::<Note>(record.path(), NOTE).filter(|it| it.lineage == current.lineage);
            Current { inputs: note.filter(|it| it.reads == reads).map(|it| it.inputs).unwrap_or_default(), ..current }
        });
        Ok(Self { record, current, state, home: home.to_owned(), mark, command, reads })
    }

    /// Those of a job that a task has found, or of a new one in `shared`.
    pub fn of(job: &Job, current: Option<Current>, shared: &StateDir, state: &'a StateDir) -> Result<Self> {
        let opened = Self::open(job, current.as_ref().map_or(shared.path(), |it| Path::new(&it.home)), state)?;
        Ok(Self { current, ..opened })
    }

    pub fn current(&self) -> Option<&Current> {
        self.current.as_ref()
    }

    /// The folder that a node has had in a lineage, if this host sees one.
    pub fn folder_of(&self, lineage: Lineage, node: usize) -> Result<Option<Found>> {
        for found in resume::candidates(self.state, node, self.mark, self.command)? {
            if found.folder.read_json(NOTE)?.is_some_and(|note: Note| note.lineage == lineage) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// This host's folders of the current lineage, up to a limit.
    fn folders(&self, most: usize) -> Result<Vec<Found>> {
        let Some(Current { lineage, .. }) = self.current else { return Ok(Vec::new()) };
        let all = self.state.node_numbers()?.into_iter().filter_map(|node| self.folder_of(lineage, node).transpose());
        all.take(most).collect()
    }

    /// Gives all of those folders if there are more than tasks. Only a host's first task looks.
    pub fn crowded(&self, step: &Step) -> Result<Vec<Folder>> {
        let all = if step.local_task == 0 { self.folders(usize::MAX)? } else { Vec::new() };
        let describe = |Found { node, folder, .. }: &Found| {
            Ok(Folder {
                node: *node,
                path: folder.path().display().to_string(),
                has_saved_reads: folder.has_saved_reads()?,
            })
        };
        all.iter().filter(|_| all.len() > step.tasks_here).map(describe).collect()
    }

    /// Chooses a folder of the current lineage, so that the tasks of a host between them choose all that it has.
    pub fn choose_folder(&self, step: &Step) -> Result<Option<Found>> {
        let Some(Current { lineage, .. }) = self.current else { return Ok(None) };
        let seen = self.folders(step.tasks_here + 1)?;
        // With more folders than tasks, the hosts probably share them.
        let own = if seen.len() > step.tasks_here { self.folder_of(lineage, step.task)? } else { None };
        Ok(own.or_else(|| seen.get(step.local_task.checked_rem(seen.len())?).cloned()))
    }

    /// Makes a node's folder part of a lineage, and that the current one. Both are synced.
    pub fn join(&self, lineage: Lineage, node: usize, disk: &str, inputs: Vec<Declared>) -> Result<()> {
        let folder = self.state.node(node);
        let note = Note { lineage, home: self.home.to_str().map(str::to_owned), reads: self.reads, inputs };
        if folder.read_json::<Note>(NOTE)?.is_none() {
            folder.write_json(NOTE, &note)?;
        }
        let Lineage { generation, id, tasks, has_streams } = lineage;
        let name = format!("{generation}@{id}@{tasks}@{has_streams}@{disk}");
        let add = || {
            self.record.create(self.mark)?;
            if read_json::<Note>(self.record.path(), NOTE).is_none_or(|it| it.lineage < lineage) {
                self.record.write(NOTE, &serde_json::to_vec(&note)?)?;
            }
            self.record.touch(&name)
        };
        add().with_context(|| {
            format!("cannot write in {}; make room, or choose another OUT", self.record.path().display())
        })
    }

    /// Removes the record, unless another job has begun a later lineage. Other tasks do the same at the same time.
    pub fn end(&self, lineage: Lineage) {
        if read(&self.record).is_ok_and(|entries| entries.iter().all(|(other, _)| *other <= lineage)) {
            // A record of only earlier lineages would make one of those current again.
            let is_earlier = |name: &str| parse(name).is_some_and(|(other, _)| other < lineage);
            let removed = self.record.remove_files(is_earlier);
            let removed = removed.and_then(|()| self.record.remove_files(|name| parse(name).is_some()));
            let _ = removed.and_then(|()| self.record.remove(|name| name == NOTE));
        }
    }
}

fn identity(job: &Job, home: &Path) -> Mark {
    resume::identity(job, &[b"slurm", home.as_os_str().as_encoded_bytes()])
}

/// The record of a job, as any build can read it.
pub struct Record {
    pub mark: Mark,
    pub current: Current,
    reads: Option<u64>,
}

/// The records in `shared` of jobs with this command's name, whichever build has made them, and by whatever path.
pub fn records_of_name(job: &Job, shared: &Path) -> io::Result<Vec<Record>> {
    let mut records = Vec::new();
    let entries = match std::fs::read_dir(shared) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(records),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    for entry in entries.iter().filter(|it| it.file_name().to_string_lossy().starts_with(LINEAGE_PREFIX)) {
        let record = MarkedFolder::at(entry.path());
        let (mark, entries) = match record.mark().and_then(|mark| Ok((mark, read(&record)?))) {
            // It is a user's, or has just been removed.
            Err(error) if matches!(error.kind(), ErrorKind::AlreadyExists | ErrorKind::NotFound) => continue,
            found => found?,
        };
        let heading = read_json::<Heading>(record.path(), NOTE);
        let (home, reads) = heading.map_or((shared.to_owned(), None), |it| (it.home, Some(it.reads)));
        let mark = mark.filter(|it| it.job == identity(job, &home).job);
        records.extend(mark.zip(latest(entries, &home)).map(|(mark, current)| Record { mark, current, reads }));
    }
    Ok(records)
}

fn latest(entries: Vec<(Lineage, String)>, home: &Path) -> Option<Current> {
    let lineage = entries.iter().map(|(lineage, _)| *lineage).max()?;
    let disks = entries.into_iter().filter(|(of, _)| *of == lineage).map(|(_, disk)| disk).collect();
    Some(Current { lineage, disks, home: home.into(), inputs: Vec::new() })
}

pub fn claim(found: &Found) -> Result<Claim> {
    let folder = found.first.as_ref().map_or(found.node as u64, |first| first.id);
    Ok(Claim { node: found.node, folder, has_manifest: found.folder.saved_job()?.is_some() })
}

fn read(record: &MarkedFolder) -> io::Result<Vec<(Lineage, String)>> {
    let names = if record.mark()?.is_some() { record.list()? } else { Vec::new() };
    Ok(names.iter().filter_map(|name| parse(name)).collect())
}

fn parse(name: &str) -> Option<(Lineage, String)> {
    let [generation, id, tasks, has_streams, disk] = Vec::from_iter(name.splitn(5, '@'))[..] else { return None };
    let (generation, id) = (generation.parse().ok()?, id.parse().ok()?);
    Some((Lineage { generation, id, tasks: tasks.parse().ok()?, has_streams: has_streams.parse().ok()? }, disk.into()))
}
