//! The folder of a running node, with its copy of the job's record.

mod backup;
mod earlier_backup;

use std::io;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use thresh_cluster::{Disk, File, Keeping, Node};
use thresh_files::NodeFiles;

pub use self::backup::{Backup, warn_of_no_backup};
use super::{Found, Identity, Membership, Milestone, Record, discard};
use crate::state::{NodeDir, StateDir};

/// Where the nodes of a command keep their state, and the record that they keep there.
#[derive(Clone, Serialize, Deserialize)]
pub struct Placement {
    /// See [`Found::id`].
    pub id: u64,
    pub identity: Identity,
    pub record: Record,
    /// The record that the job has if the command begins it.
    pub fresh: Record,
    pub keep_state: bool,
    /// Whether the job that it resumes counts as this command's from now on.
    pub takes_over: bool,
}

impl Placement {
    /// Makes a node's folder, or that of the home of a job of `srun`, unless it is there. The job is the current one again.
    pub fn create(&self, state: &StateDir, node: Option<usize>) -> Result<NodeDir> {
        let folder = state.folder(self.id, node);
        folder.create(self.identity.mark())?;
        let taken_up = |mut record: Record| {
            // A copy may have missed the end at which the reads were kept.
            record.milestone = if self.record.milestone == Milestone::Kept {
                record.milestone.max(Milestone::Kept)
            } else {
                record.milestone
            };
            if self.takes_over {
                (record.command, record.evaluated) = (self.fresh.command, self.fresh.evaluated);
                record.slurm_job.clone_from(&self.fresh.slurm_job);
            }
            let taken_up_by = (record.milestone >= Milestone::Kept).then_some(self.identity.command);
            Record { command: record.command.or(self.record.command), is_replaced: false, taken_up_by, ..record }
        };
        match folder.record()? {
            None => {
                // The home only says that the job exists, and whether it is kept.
                let milestone = if node.is_some() { self.record.milestone } else { Milestone::Open };
                let copy = thresh_files::unique_number();
                let own = Record {
                    milestone,
                    was_unread: false,
                    copy,
                    is_copy: false,
                    has_gone_on: None,
                    ..self.record.clone()
                };
                folder.write_record(&taken_up(own))?;
            }
            // The job can run without this, so a full disk is no reason to fail.
            Some(old) if taken_up(old.clone()) != old => drop(folder.write_record(&taken_up(old))),
            Some(_) => {}
        }
        Ok(folder)
    }
}

/// What a node may do to its own files.
pub struct NodeDisk {
    state: StateDir,
    pub folder: NodeDir,
    pub placement: Placement,
    pub backup: Option<Arc<Backup>>,
    pub membership: Option<Membership>,
    files: RwLock<Arc<NodeFiles>>,
    /// The record as it was last written, or `None` once the node has ended. The lock is held while writing.
    record: Mutex<Option<Record>>,
}

impl NodeDisk {
    /// The caller holds the node's lock.
    pub fn open(state: &StateDir, placement: &Placement, node: usize) -> Result<Self> {
        let folder = placement.create(state, Some(node))?;
        let (files, record) = (RwLock::new(Arc::new(folder.open()?)), folder.record()?);
        folder.note_process()?;
        let record = Mutex::new(Some(record.unwrap_or_else(|| placement.record.clone())));
        Ok(Self {
            state: state.clone(),
            folder,
            placement: placement.clone(),
            backup: None,
            membership: None,
            files,
            record,
        })
    }

    /// Changes the record, and syncs it.
    pub fn amend(&self, amend: impl FnOnce(&mut Record)) -> Result<()> {
        let mut last = self.record.lock();
        let Some(mut record) = last.clone() else { return Ok(()) };
        amend(&mut record);
        if last.as_ref() != Some(&record) {
            self.folder.write_record(&record)?;
            *last = Some(record);
        }
        Ok(())
    }

    /// Notes the checksums of the sources, if the node has them. If that fails, a later command goes by the stamps of files.
    pub fn note_seal(&self, node: &Node) {
        let Some(checksums) = node.sealed().borrow().clone() else { return };
        let _ = self.amend(|it| (it.milestone, it.checksums) = (it.milestone.max(Milestone::Sealed), checksums));
    }

    /// Makes the record say what those of other nodes do. It may have been begun on an empty disk.
    pub fn note_keeping(&self, keeping: Keeping) {
        let noted = self.amend(|record| match keeping {
            _ if keeping <= discard::keeping(record, &self.placement.identity) => {}
            Keeping::Kept => {
                (record.milestone, record.taken_up_by) = (Milestone::Kept, Some(self.placement.identity.command))
            }
            _ => record.command = None,
        });
        noted.unwrap_or_else(|error| tracing::warn!("{error:#}"));
    }

    /// Notes that the job with this id has succeeded and needs its reads no more, unless they are to stay. Gives `false` if
    /// that has failed.
    pub fn note_spent(&self, job: u64) -> bool {
        match Found::read(&self.folder, &self.placement.identity) {
            Ok(Some(found)) if !discard::success_frees(&found, &self.placement.identity) => return true,
            Err(_) if self.placement.record.milestone == Milestone::Kept => return true,
            _ => {}
        }
        let noted = self.amend(|record| {
            discard::spend(record, job, &self.placement.identity);
            record.earlier_jobs = self.placement.fresh.earlier_jobs.iter().copied().filter(|&it| it != job).collect();
        });
        noted.inspect_err(|error| tracing::warn!("{error:#}; give the next job another name")).is_ok()
    }

    /// Lets no more files be made. It does not wait for a disk that hangs.
    pub fn close(&self) {
        self.record.try_lock_for(NodeFiles::LONGEST_CLOSING).into_iter().for_each(|mut record| *record = None);
        self.files().close();
        self.backup.iter().for_each(|it| it.close());
    }

    fn in_backup<T: Send + 'static>(
        &self,
        action: impl FnOnce(&Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<()> {
        self.backup.as_ref().map_or(Ok(()), |it| it.in_folder(action).map(drop))
    }

    fn files(&self) -> Arc<NodeFiles> {
        self.files.read().clone()
    }

    /// If this is cut short, the node is found without a folder, as if its disk were new.
    fn leave_folder_to(&self, other_job: u64) -> Result<()> {
        let (mut record, Placement { id, identity, fresh, .. }) = (self.record.lock(), &self.placement);
        let Some(node) = self.folder.node.filter(|_| record.is_some()) else { anyhow::bail!("the node has ended") };
        if Found::read(&self.folder, identity)?.is_some_and(|it| it.has_batches) {
            let aside = self.state.free_folder(identity.folder_id(id.rotate_left(1) ^ other_job), node);
            self.folder.move_to(&aside)?;
            Found::read(&aside, identity)?.map_or(Ok(()), |found| discard::keep(&aside, found, identity))?;
        }
        let fresh = Record { copy: thresh_files::unique_number(), ..fresh.clone() };
        self.folder.create(identity.mark()).and_then(|()| self.folder.write_record(&fresh))?;
        (*self.files.write(), *record) = (Arc::new(self.folder.open()?), Some(fresh));
        self.folder.note_process()
    }
}

impl Disk for NodeDisk {
    fn list(&self) -> io::Result<Vec<String>> {
        Ok(self.files().list()?.into_iter().chain(self.backup.iter().flat_map(|it| it.earlier_names())).collect())
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        if let Some(earlier) = self.backup.as_ref().and_then(|it| it.open_earlier(name)) {
            return earlier;
        }
        let file = Disk::open(&*self.files(), name)?;
        self.backup.iter().try_fold(file, |file, backup| backup.of_file(name, file))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.files().rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.files().remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.files().sync().and_then(|()| self.in_backup(Self::sync))
    }

    fn restore_notes(&self) -> io::Result<bool> {
        self.in_backup(Self::restore_notes).and(self.files().restore_notes())
    }

    fn note_team(&self, epoch: u64, hosts: usize) {
        let Some(membership) = &self.membership else { return };
        let folder = self.record.lock().as_ref().map(|it| it.copy);
        if let Some(Err(error)) = folder.map(|it| membership.note(epoch, hosts, it)) {
            tracing::warn!("{error:#}; resume this job only on the hosts that it has now");
        }
    }

    fn begin_anew(&self, other_job: u64) -> io::Result<bool> {
        self.in_backup(move |it| it.begin_anew(other_job))?;
        self.leave_folder_to(other_job).map(|()| true).map_err(|error| io::Error::other(format!("{error:#}")))
    }
}
