//! Which of the folders on the hosts' own disks are the job's.
//!
//! A host keeps the folder of a job that was cancelled, or that ended without it, for as long as nobody cleans up. So each
//! folder notes its [`Lineage`], and `OUT/state` has a record of the current one. Before its node starts, a task adds an
//! empty file to that record, whose name gives the lineage and the host. Such a file cannot be found half written, and
//! no task replaces what another has written.
//!
//! A job is known by the folder that has its record, its *home*. A command with another OUT takes up only a job that has
//! succeeded and kept its state, and only if it names the same reads.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use thresh_files::{Mark, MarkedFolder};

use super::peer_list::{Claim, Current, Lineage};
use crate::args::Job;
use crate::inputs;
use crate::resume::{self, Found};
use crate::slurm_step::Step;
use crate::state::{LINEAGE_PREFIX, StateDir};

const NOTE: &str = "lineage.json";

/// What a node's folder notes.
#[derive(Serialize, Deserialize)]
struct Note {
    lineage: Lineage,
    /// It is `None` if the path is not UTF-8.
    home: Option<String>,
    /// The [`resume::reads_digest`] of the command.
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
    /// Those of the command's own job or, if that has not begun, of a job that has kept the same reads in `state`.
    pub fn find(job: &Job, shared: &StateDir, state: &'a StateDir) -> Result<Self> {
        let mut own = Self::open(job, shared.path(), state)?;
        if own.current.is_none() && job.assembly.paths()?.iter().any(|path| inputs::is_gone(path)) {
            own.current = own.set_aside()?;
        }
        if own.current.is_some() || job.cluster.state_dir.is_none() {
            return Ok(own);
        }
        for folder in state.node_numbers()?.into_iter().map(|node| state.node(node)) {
            // The folder may be anybody's. If it is this job's and cannot be read, the reads are taken from their files.
            let Ok(Some(Note { lineage, home: Some(home), reads })) = folder.read_json(NOTE) else { continue };
            if reads == own.reads && folder.first_attempt()?.is_some_and(|first| first.has_succeeded) {
                let kept = Self::open(job, Path::new(&home), state)?;
                if kept.current().is_some_and(|current| current.lineage == lineage) {
                    return Ok(kept);
                }
            }
        }
        Ok(own)
    }

    /// The lineage of a job of this very command that another has set aside, and whose record went with that one's. It
    /// never has a stream, since the command might then mean other reads.
    fn set_aside(&self) -> Result<Option<Current>> {
        for node in self.state.node_numbers()? {
            let folder = self.state.waiting(node, self.mark, Some(self.command));
            let note = if folder.has_mark(self.mark)? { folder.read_json::<Note>(NOTE)? } else { None };
            if let Some(Note { lineage, .. }) = note.filter(|it| !it.lineage.has_streams) {
                return Ok(Some(Current { lineage, disks: BTreeSet::new(), home: self.home.clone() }));
            }
        }
        Ok(None)
    }

    /// Reads the record in `home`, for the folders in `state`.
    pub fn open(job: &Job, home: &Path, state: &'a StateDir) -> Result<Self> {
        let mark = resume::identity(job, &[b"slurm", home.as_os_str().as_encoded_bytes()]);
        let record = MarkedFolder::at(home.join(format!("{LINEAGE_PREFIX}{:016x}", mark.job ^ mark.build)));
        let entries = read(&record).with_context(|| format!("cannot read {}", record.path().display()))?;
        let current = entries.iter().map(|(lineage, _)| *lineage).max().map(|lineage| {
            let disks = entries.into_iter().filter(|(of, _)| *of == lineage).map(|(_, disk)| disk).collect();
            Current { lineage, disks, home: home.to_owned() }
        });
        let (command, reads) = (resume::command_digest(job)?, resume::reads_digest(job)?);
        Ok(Self { record, current, state, home: home.to_owned(), mark, command, reads })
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

    /// Chooses a folder of the current lineage, so that the tasks of a host between them choose all that it has.
    pub fn choose_folder(&self, step: &Step) -> Result<Option<Found>> {
        let Some(Current { lineage, .. }) = self.current else { return Ok(None) };
        let all = self.state.node_numbers()?.into_iter().filter_map(|node| self.folder_of(lineage, node).transpose());
        let seen = all.take(step.tasks_here + 1).collect::<Result<Vec<_>>>()?;
        // With more folders than tasks, the hosts probably share them.
        let own = if seen.len() > step.tasks_here { self.folder_of(lineage, step.task)? } else { None };
        Ok(own.or_else(|| seen.get(step.local_task.checked_rem(seen.len())?).cloned()))
    }

    /// Makes a node's folder part of a lineage, and that the current one. Both are synced.
    pub fn join(&self, lineage: Lineage, node: usize, disk: &str) -> Result<()> {
        let folder = self.state.node(node);
        if folder.read_json::<Note>(NOTE)?.is_none() {
            let home = self.home.to_str().map(str::to_owned);
            folder.write_json(NOTE, &Note { lineage, home, reads: self.reads })?;
        }
        let Lineage { generation, id, tasks, has_streams } = lineage;
        let name = format!("{generation}@{id}@{tasks}@{has_streams}@{disk}");
        let noted = self.record.create(self.mark).and_then(|()| self.record.touch(&name));
        noted.with_context(|| {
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
            let _ = removed.and_then(|()| self.record.remove(|_| false));
        }
    }
}

pub fn claim(found: &Found) -> Result<Claim> {
    let folder = found.first.as_ref().map_or(found.node as u64, |first| first.id);
    Ok(Claim { node: found.node, folder, has_manifest: found.folder.saved_job()?.is_some() })
}

fn read(record: &MarkedFolder) -> std::io::Result<Vec<(Lineage, String)>> {
    let names = if record.mark()?.is_some() { record.list()? } else { Vec::new() };
    Ok(names.iter().filter_map(|name| parse(name)).collect())
}

fn parse(name: &str) -> Option<(Lineage, String)> {
    let [generation, id, tasks, has_streams, disk] = Vec::from_iter(name.splitn(5, '@'))[..] else { return None };
    let (generation, id) = (generation.parse().ok()?, id.parse().ok()?);
    Some((Lineage { generation, id, tasks: tasks.parse().ok()?, has_streams: has_streams.parse().ok()? }, disk.into()))
}
