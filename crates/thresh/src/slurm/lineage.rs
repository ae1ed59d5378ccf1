//! Which of the folders on the hosts' own disks are the job's.
//!
//! A host keeps the folder of a job that was cancelled, or that ended without it, for as long as nobody cleans up. So each
//! folder notes its [`Lineage`], and `OUT/state` has a record of the current one. Before its node starts, a task adds an
//! empty file to that record, whose name gives the lineage and the host. Such a file cannot be found half written, and
//! no task replaces what another has written.

use anyhow::{Context, Result};
use thresh_files::{Mark, MarkedFolder};

use super::peer_list::{Claim, Current, Lineage};
use crate::args::Job;
use crate::resume::{self, Found};
use crate::slurm_step::Step;
use crate::state::{LINEAGE_PREFIX, StateDir};

/// The note in a node's folder.
const NOTE: &str = "lineage.json";

pub struct Lineages<'a> {
    record: MarkedFolder,
    current: Option<Current>,
    state: &'a StateDir,
    mark: Mark,
    command: u64,
}

impl<'a> Lineages<'a> {
    /// Reads the record in `shared`, for the folders in `state`.
    pub fn open(job: &Job, shared: &StateDir, state: &'a StateDir, mark: Mark) -> Result<Self> {
        let record = MarkedFolder::at(shared.path().join(format!("{LINEAGE_PREFIX}{:016x}", mark.job ^ mark.build)));
        let entries = read(&record).with_context(|| format!("cannot read {}", record.path().display()))?;
        let current = entries.iter().map(|(lineage, _)| *lineage).max().map(|lineage| {
            let disks = entries.into_iter().filter(|(of, _)| *of == lineage).map(|(_, disk)| disk).collect();
            Current { lineage, disks }
        });
        Ok(Self { record, current, state, mark, command: resume::command_digest(job)? })
    }

    pub fn current(&self) -> Option<&Current> {
        self.current.as_ref()
    }

    /// The folder that a node has had in a lineage, if this host sees one.
    pub fn folder_of(&self, lineage: Lineage, node: usize) -> Result<Option<Found>> {
        for found in resume::candidates(self.state, node, self.mark, self.command)? {
            if found.folder.read_json(NOTE)? == Some(lineage) {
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
        if folder.read_json(NOTE)? != Some(lineage) {
            folder.write_json(NOTE, &lineage)?;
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
            let _ = self.record.remove_files(is_earlier).and_then(|()| self.record.remove(|it| parse(it).is_some()));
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
