//! The one place where a node's folder is deleted.
//!
//! Saved batches may be the [only copy](is_only_copy) of their reads: those of a stream or a pipe, or of a file that is gone or
//! has changed. Only the success of their own job deletes such batches, and only if their folder's own record
//! [lets them go](success_frees) and the results are not on just one other host. A job that is replaced keeps them where they are.
//! A backup goes with its job's success, unless the launcher knows that it must outlast OUT.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use thresh_cluster::{Declared, Keeping, Outcome, SourceKind};
use thresh_files::Lock;
use thresh_reads::{Input, Stamp};

use super::found::copies_in;
use super::{Found, Identity, Launcher, Milestone, Record};
use crate::output::end::End;
use crate::state::lock::TIME_FOR_ORPHANS;
use crate::state::{NodeDir, StateDir};

/// Deals with the folders of a command's job, and of the others with its name.
#[derive(Clone)]
pub struct Cleanup {
    pub identity: Identity,
    /// The [`Found::id`] of the folder that the command has used, if any.
    pub id: Option<u64>,
    pub keep_state: bool,
    pub is_resuming: bool,
    /// The only other jobs that it may give up, if any may have begun after it. A task of `srun` that has hung holds no lock
    /// that would keep them out.
    pub earlier: Option<BTreeSet<u64>>,
}

impl Cleanup {
    /// Gives up the other jobs' folders of this node, or of all nodes of a local job.
    pub(super) fn replace_others(&self, state: &StateDir, own: usize) -> Result<()> {
        let is_local = self.identity.launcher == Launcher::Local;
        let mut ends = Vec::new();
        for folder in self.folders_in(state)?.into_iter().filter(|it| Some(it.id) != self.id) {
            let Some(node) = folder.node.filter(|&node| is_local || node == own) else { continue };
            let _lock = is_local.then(|| state.lock_node(node, TIME_FOR_ORPHANS)).transpose()?;
            let Some(found) = self.read(&folder)? else { continue };
            let Ok(_lock) = self.lock_task(state, &folder) else { continue };
            ends.extend(found.is_spent().then(|| (folder.clone(), found.record.clone())));
            // The user may be running their command again because the result is lost.
            if found.record.is_replaced && found.has_batches && found.has_stream() && found.record.command.is_none() {
                name_kept_reads(&folder, &found, None);
            }
            self.give_up(&folder, found)?;
        }
        // The record of a job's end can go once a later one has taken it over.
        while let Some(index) = ends.iter().position(|(_, end)| ends.iter().any(|(_, later)| takes_over(later, end))) {
            ends.remove(index).0.remove()?;
        }
        Ok(())
    }

    /// Does the same for all nodes that are not running, in a state folder that the command does not use.
    pub fn give_up_all_in(&self, state: &StateDir) {
        for node in self.folders_in(state).into_iter().flatten().filter_map(|it| it.node) {
            let _ = self.replace_others(state, node);
        }
        state.remove_if_unused();
    }

    /// Does the same for a job in the command's own OUT that began with another launcher, or under another path of that OUT.
    pub fn give_up_stranger(&self, home: &StateDir, job: &Found) {
        let identity = Identity { launcher: job.record.launcher.clone(), ..self.identity.clone() };
        let cleanup = Self { identity, id: None, earlier: Some([job.id].into()), ..self.clone() };
        cleanup.tidy_home(home, None);
        cleanup.give_up_all_in(home);
    }

    /// Does the same in the home of a job of `srun`, and applies the job's `outcome` to its own record there. Other tasks
    /// do so at the same time. A record that stays by mistake is outranked by those of later jobs.
    pub fn tidy_home(&self, home: &StateDir, outcome: Option<&Outcome>) {
        let (own, others): (Vec<_>, Vec<_>) = self
            .folders_in(home)
            .into_iter()
            .flatten()
            .filter(|it| it.node.is_none())
            .partition(|it| Some(it.id) == self.id);
        for (folder, found) in others.iter().filter_map(|folder| Some((folder, self.read(folder).ok()??))) {
            let may_be_resumed = found.record.command.is_some_and(|it| it != self.identity.command);
            let _ = match may_be_resumed && !found.record.inputs.iter().all(can_be_read_again) {
                true if found.record.is_replaced => Ok(()),
                true => folder.write_record(&Record { is_replaced: true, ..found.record }),
                false => folder.remove(),
            };
        }
        let Some((folder, outcome)) = own.first().zip(outcome) else { return };
        match Found::read(folder, &self.identity) {
            Ok(Some(found)) if self.leaves_after(outcome, &found) => {
                drop(self.leave(folder, found.record));
            }
            Ok(_) if self.removes_state(outcome) => drop(folder.remove()),
            _ => {}
        }
    }

    pub fn removes_state(&self, outcome: &Outcome) -> bool {
        match outcome {
            Outcome::Published(_) => !self.keep_state,
            Outcome::BadInput(_) => !self.keep_state && !self.is_resuming,
            Outcome::Refused(_) | Outcome::Failed(_) => false,
        }
    }

    /// Removes the job's folders unless they are of further use. That includes those of nodes that have died here, but
    /// not those of nodes that are still running. `end` is given if this process has been a node, whose lock it still holds.
    pub fn run(&self, state: &StateDir, outcome: &Outcome, end: Option<&End>) {
        if !self.removes_state(outcome) && !matches!(outcome, Outcome::Published(_)) {
            return;
        }
        let warn = |error: anyhow::Error| tracing::warn!("{error:#}");
        let folders = self.folders_in(state).map_err(warn).unwrap_or_default();
        let mut own = folders.iter().filter(|it| Some(it.id) == self.id && self.identity.launcher != Launcher::Peers);
        let job = end.and_then(|it| it.job_id).or_else(|| Some(own.find_map(|it| it.saved_job().ok()?)?.id));
        let tidy = |node: usize| {
            let (is_own, is_of_srun) = (end.is_some_and(|it| it.node == node), self.identity.launcher.home().is_some());
            let lock = (!is_own && !is_of_srun).then(|| state.lock_node(node, Duration::ZERO));
            let mut of_node =
                Vec::from_iter(folders.iter().filter(|it| it.node == Some(node) && !matches!(lock, Some(Err(_)))));
            // Other nodes delete their records of earlier jobs too, so this one's manifest must have gone first.
            of_node.sort_by_key(|it| Some(it.id) != self.id);
            // Where locks do not reach other hosts, several may tidy one folder at once.
            let is_left =
                |it: &NodeDir| it.list().is_ok_and(|names| names.iter().any(|it| it.starts_with(NodeDir::BATCHES)));
            let tidy = |it: &NodeDir| {
                let lock = if is_own && Some(it.id) == self.id { Ok(None) } else { self.lock_task(state, it) };
                let Ok(_lock) = lock else { return Ok(()) };
                self.tidy(it, job, outcome, end).or_else(|error| if is_left(it) { Err(error) } else { Ok(()) })
            };
            of_node.into_iter().try_for_each(tidy).unwrap_or_else(warn);
        };
        BTreeSet::from_iter(folders.iter().filter_map(|it| it.node)).into_par_iter().for_each(tidy);
    }

    /// Removes the job's folders that are only [backups](super::Backup), once it has succeeded. Those of running nodes stay.
    pub fn remove_backups(&self, state: &StateDir) {
        for folder in self.folders_in(state).into_iter().flatten().filter(|it| Some(it.id) == self.id) {
            if let Ok(_lock) = self.lock_task(state, &folder) {
                folder.remove().unwrap_or_else(|error| tracing::warn!("{error:#}"));
            }
        }
    }

    /// Gives up a node's folder of a job whose whole result is in OUT, if its reads can be read again. The caller holds its lock.
    pub fn give_up_finished(&self, folder: &NodeDir) -> Result<()> {
        let found = self.read(folder)?.filter(|it| !self.keep_state && it.record.milestone != Milestone::Kept);
        found.filter(|it| !is_only_copy(it)).map_or(Ok(()), |it| self.give_up(folder, it))
    }

    /// Removes a folder that no node is to work in, if it `is_copied` whole to another. Gives whether it has done so.
    pub fn remove_if(&self, state: &StateDir, folder: &NodeDir, is_copied: impl FnOnce() -> bool) -> bool {
        self.lock_task(state, folder).is_ok_and(|_lock| is_copied() && folder.remove().is_ok())
    }

    /// The same for only those jobs that have copies in `home`, if any have. Jobs that work there are none of the command's.
    pub fn of_copies_in(&self, home: &StateDir) -> Option<Self> {
        let mut ids = BTreeSet::from_iter(copies_in(home, &self.identity, None).map(|it| it[0].id));
        ids.retain(|&id| Some(id) == self.id || self.earlier.as_ref().is_none_or(|it| it.contains(&id)));
        // The only copy that is left may have been cut short before it had a record.
        let mut own = home.folders().unwrap_or_default();
        own.retain(|it| Some(it.id) == self.id && it.node.is_some());
        let is_bare = |it: &NodeDir| matches!(it.record(), Ok(None)) && it.work().is_ok_and(|it| it.is_empty());
        ids.extend(self.id.filter(|_| !own.is_empty() && own.iter().all(is_bare)));
        let id = self.id.filter(|it| ids.contains(it));
        (!ids.is_empty()).then(|| Self { id, earlier: Some(ids), ..self.clone() })
    }

    fn tidy(&self, folder: &NodeDir, job: Option<u64>, outcome: &Outcome, end: Option<&End>) -> Result<()> {
        let Some(mut found) = Found::read(folder, &self.identity)? else { return Ok(()) };
        // Two jobs of `--peers` can have one folder, and a node that could not write still has its last job's.
        let is_peer = self.identity.launcher == Launcher::Peers;
        let own_end = end.filter(|it| Some(it.node) == folder.node);
        let saved = found.manifests.first().filter(|it| Some(it.id) == job).cloned();
        let is_of_job = saved.is_some() || Some(folder.id) == self.id && (!is_peer || own_end.is_some());
        if !is_of_job && (self.keep_state || !self.identity.concerns(&found.record)) {
            return Ok(());
        } else if is_of_job && self.leaves_after(outcome, &found) {
            if !self.keep_state && (own_end.is_some() || end.is_none() && folder.node == Some(0)) {
                let place = found.path.display();
                tracing::info!("{place} stays, since its reads may be the only copy; remove it if they are not needed");
            }
            return self.leave(folder, found.record);
        }
        // The job may have read no folder of another rank. A node notes for itself whether it could read its own.
        let is_stranded =
            own_end.is_none() && saved.as_ref().zip(end).is_some_and(|(it, end)| end.may_have_forgotten(it));
        if is_of_job && found.has_batches && (found.record.was_unread || is_stranded) {
            (found.record.command, found.record.spent_job) = (None, None);
            return keep(folder, found, &self.identity);
        }
        // A job with a stream blames its input only if that holds no reads.
        let spent = saved.filter(|it| match outcome {
            // The folder of another node may be on another disk than the only results, unless it lies among them.
            Outcome::Published(success) if success.is_only_here && own_end.is_none() => {
                std::path::absolute(folder.path()).is_ok_and(|path| path.starts_with(&self.identity.out))
            }
            Outcome::Published(success) => success.only_host.is_none(),
            _ => it.has_stream(),
        });
        let is_known_to_all =
            matches!(outcome, Outcome::Published(_)) && own_end.is_some_and(|it| !it.must_keep_record);
        // A stream's copy gets its manifest last. Its node has fetched it all the same.
        let is_cut_copy =
            is_of_job && found.record.is_copy && found.manifests.is_empty() && (own_end.is_some() || end.is_none());
        match spent {
            Some(_) if found.is_spent() && own_end.is_some() && !is_known_to_all => self.give_up(folder, found),
            Some(saved) => {
                // Once the manifests have gone, only this shows that the batches may go too. A full disk is no reason to keep them.
                if !found.is_spent() {
                    spend(&mut found.record, saved.id, &self.identity);
                    let _ = folder.write_record(&found.record);
                }
                folder.remove()
            }
            None if found.is_spent() && is_known_to_all => folder.remove(),
            None if is_cut_copy && matches!(outcome, Outcome::Published(it) if it.only_host.is_none()) => {
                folder.remove()
            }
            None if is_peer && !is_of_job && own_end.is_none() && (found.has_batches || found.is_spent()) => Ok(()),
            None => self.give_up(folder, found),
        }
    }

    /// Under `srun`, this locks a node's folder, and fails if a task is using that.
    fn lock_task(&self, state: &StateDir, folder: &NodeDir) -> Result<Option<[Lock; 2]>> {
        let node = self.identity.launcher.home().and(folder.node);
        node.map(|node| state.lock_task(folder.id, node, Duration::ZERO)).transpose()
    }

    fn folders_in(&self, state: &StateDir) -> Result<Vec<NodeDir>> {
        let is_known =
            |it: &NodeDir| Some(it.id) == self.id || self.earlier.as_ref().is_none_or(|ids| ids.contains(&it.id));
        Ok(state.folders()?.into_iter().filter(is_known).collect())
    }

    /// Whether the job has succeeded, and this folder of it stays all the same.
    fn leaves_after(&self, outcome: &Outcome, found: &Found) -> bool {
        matches!(outcome, Outcome::Published(_)) && (self.keep_state || !success_frees(found, &self.identity))
    }

    /// Notes that this command is done with a folder that stays.
    fn leave(&self, folder: &NodeDir, record: Record) -> Result<()> {
        let milestone = if self.keep_state { Milestone::Kept } else { record.milestone };
        folder.write_record(&Record { milestone, spent_job: None, taken_up_by: None, ..record })
    }

    fn read(&self, folder: &NodeDir) -> Result<Option<Found>> {
        Ok(Found::read(folder, &self.identity)?.filter(|it| self.identity.concerns(&it.record)))
    }

    /// Deletes a folder of which `found` has been read, but for what cannot be made again. The caller holds its node's lock.
    fn give_up(&self, folder: &NodeDir, found: Found) -> Result<()> {
        if found.has_batches && is_only_copy(&found) {
            keep(folder, found, &self.identity)
        } else if found.is_spent() && found.record.launcher == Launcher::Peers {
            folder.remove_all_but_record()
        } else {
            folder.remove()
        }
    }
}

/// Whether the reads of a folder's job are still wanted, and this host cannot show that they could be read again.
fn is_only_copy(found: &Found) -> bool {
    let Found { record, manifests, .. } = found;
    let are_all_known = !manifests.is_empty() || record.launcher != Launcher::Peers && !record.inputs.is_empty();
    !(found.is_spent() || are_all_known && found.sources().iter().all(|it| can_be_read_again(&it.declared)))
}

/// Whether a command's result makes a folder of its job needless. An only copy stays if the user has had it kept, or if the
/// command has just borrowed it from an unfinished job, to count or to evaluate.
pub(super) fn success_frees(found: &Found, identity: &Identity) -> bool {
    keeping(&found.record, identity) == Keeping::None || !is_only_copy(found)
}

pub(super) fn keeping(record: &Record, identity: &Identity) -> Keeping {
    match record.milestone {
        Milestone::Kept => Keeping::Kept,
        _ if !identity.assembles && record.command != Some(identity.command) => Keeping::Borrowed,
        _ => Keeping::None,
    }
}

/// Moves a node's batches and checkpoints to another folder of the same job, and removes what is left. The other gets the record
/// and the team of whichever has met last, and the closings of both. It can be interrupted anywhere, and done again.
pub fn empty_into(folder: &NodeDir, other: &NodeDir, job_id: u64) -> Result<()> {
    let (job, other_job) = (folder.saved_job()?, other.saved_job()?);
    let (place, other_place) = (folder.path().display(), other.path().display());
    let complaint = || format!("{place} and {other_place} cannot be made one; remove the one that is not wanted");
    ensure!(job.as_ref().zip(other_job.as_ref()).is_none_or(|(job, other_job)| job.id == other_job.id), complaint());
    folder.hand_work_to(other)?;
    ensure!(!folder.list()?.iter().any(|it| it.starts_with(NodeDir::BATCHES)), complaint());
    if job.map(|it| it.epoch) > other_job.map(|it| it.epoch) {
        folder.record()?.iter().try_for_each(|it| other.write_record(it))?;
    }
    other.learn_from(&folder.manifests()?, job_id)?;
    folder.remove()
}

/// Removes some files of work from a copy, and what a cut has left there. The caller holds its lock.
pub(super) fn tidy_copy(copy: &NodeDir, is_needless: impl Fn(&str) -> bool) -> Result<()> {
    copy.remove_work(is_needless)
}

fn takes_over(later: &Record, end: &Record) -> bool {
    end.spent_job.is_some_and(|job| later.earlier_jobs.contains(&job))
}

/// Notes that this command has seen the job with this id succeed, and may delete its reads.
pub(super) fn spend(record: &mut Record, job: u64, identity: &Identity) {
    (record.milestone, record.spent_job, record.taken_up_by) = (Milestone::Spent, Some(job), Some(identity.command));
}

/// Notes that a folder stays only for its reads, and says so. If this very command has begun its job, it now means another.
pub(super) fn keep(folder: &NodeDir, found: Found, identity: &Identity) -> Result<()> {
    let command = found.record.command.filter(|&it| it != identity.command);
    let record = Record { command, taken_up_by: None, is_replaced: true, ..found.record.clone() };
    if folder.record()?.as_ref() == Some(&record) {
        return Ok(());
    }
    folder.write_record(&record).map(|()| name_kept_reads(folder, &found, command))
}

/// `command` is the one that would resume their job.
fn name_kept_reads(folder: &NodeDir, found: &Found, command: Option<u64>) {
    let other_way = match command {
        _ if found.manifests.is_empty() => ". Their job's manifest is lost".to_owned(),
        Some(_) => ", or run their job's command again".to_owned(),
        None if found.record.launcher == Launcher::Peers => format!(
            ", or give a new state folder to each host that keeps none, and resume their job with --state-dir {}",
            found.path.display()
        ),
        None => format!(", or resume their job with --state-dir {}", found.path.display()),
    };
    let place = folder.path().display();
    tracing::warn!(
        "{place} is kept, since its reads may be the only copy; remove it if they are not needed{other_way}"
    );
}

/// A CRAM file does not show that, since its reference may have gone.
pub(super) fn can_be_read_again(declared: &Declared) -> bool {
    let (SourceKind::File(then), files) = (&declared.kind, declared.files()) else { return false };
    then.are_current(&files, Stamp::of) && files.files().all(|path| Input::open(path).is_ok_and(|it| !it.is_cram()))
}
