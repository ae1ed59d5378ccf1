//! The one place where a node's folder is deleted.
//!
//! Saved batches may be the only copy of their reads: those of a stream or a pipe, or of a file that is gone or has
//! changed. Only success deletes such batches, and only those of the job that has published, and not if its results are
//! on just one other host. Whatever else needs their folder out of the way moves it, and says where. [`clear_away`] decides that.

use std::time::Duration;

use anyhow::Result;
use rayon::prelude::*;
use thresh_cluster::{Declared, Outcome, SourceKind};
use thresh_files::Mark;
use thresh_reads::{Input, Stamp};

use crate::end::End;
use crate::state::{NodeDir, StateDir};

/// Why a folder has to go.
#[derive(Clone, Copy)]
pub enum Reason {
    /// Its job has published, or has found that there are no reads, under the command with this digest.
    Spent(u64),
    /// The command with this mark and this [`crate::state::FirstAttempt::command`] has no use for it.
    Unwanted(Mark, u64),
}

/// Deletes a folder of node number `node`, or sets it aside. The caller holds that node's lock.
pub fn clear_away(state: &StateDir, node: usize, folder: &NodeDir, reason: Reason) -> Result<()> {
    let Some(found) = folder.mark()? else { return Ok(()) };
    let (mark, command) = match reason {
        Reason::Unwanted(mark, command) => (mark, command),
        Reason::Spent(_) if restore_job_with_only_copy(folder)? => return keep_apart(state, node, folder),
        Reason::Spent(command) => {
            // Once the manifests have gone, only this shows that the batches may go too. A full disk is no reason to keep
            // them. The job may have begun with another OUT, and it is this command that will be run again.
            let _ = folder.amend_note(|first| (first.is_spent, first.command) = (true, command));
            return folder.remove();
        }
    };
    // The files of another build cannot be read, so nothing is known of its batches.
    let is_this_build = found.build == mark.build;
    let must_stay = match is_this_build {
        true if folder.is_half_deleted()? => false,
        true => found != mark || holds_only_copy(folder)? || restore_job_with_only_copy(folder)?,
        false => folder.has_saved_reads()?,
    };
    if !must_stay {
        return folder.remove();
    }

    // A job that its own command has replaced does not come back by itself, since that command now means other reads.
    let first = if is_this_build { folder.first_attempt()? } else { None };
    let own_command = first.as_ref().map(|it| it.command).filter(|&it| found != mark || it != command);
    let for_job = (found != mark).then(|| state.waiting(node, found, None));
    let from = folder.path().display();
    for place in for_job.into_iter().chain(own_command.map(|it| state.waiting(node, found, Some(it)))) {
        if place.mark()?.is_none() {
            folder.move_to(&place)?;
            let to = place.path().display();
            tracing::warn!("{from} belongs to another job, and waits in {to}; remove that if it is not needed");
            return Ok(());
        }
    }
    keep_apart(state, node, folder)
}

/// Moves a folder to where no command looks for it.
fn keep_apart(state: &StateDir, node: usize, folder: &NodeDir) -> Result<()> {
    let from = folder.path().display();
    let place = state.replaced(node, fastrand::u64(..));
    let can_resume = !matches!(folder.saved_job(), Ok(None));
    folder.move_to(&place)?;
    let other_way = if can_resume { ", or move it back to resume their job" } else { ". Their job's manifest is lost" };
    tracing::warn!(
        "{from} holds saved reads that cannot be read again, and has been moved to {}; remove that if they are not \
         needed{other_way}",
        place.path().display()
    );
    Ok(())
}

/// Whether the job that a folder is of has batches there that this host could not make again, or of which nobody can tell.
fn holds_only_copy(folder: &NodeDir) -> Result<bool> {
    if !folder.has_saved_reads()? {
        return Ok(false);
    }
    let can_be_made_again = match folder.saved_job()? {
        Some(job) => job.sources.iter().all(|source| can_be_read_again(&source.declared)),
        None => folder.first_attempt()?.is_some_and(|it| it.has_all_inputs && it.inputs.iter().all(can_be_read_again)),
    };
    Ok(!can_be_made_again)
}

/// Makes the folder that of each job that has had it before, until one holds the only copy of its reads there. Gives
/// whether one does.
fn restore_job_with_only_copy(folder: &NodeDir) -> Result<bool> {
    while folder.restore_displaced_job()? {
        if holds_only_copy(folder)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn can_be_read_again(declared: &Declared) -> bool {
    let (SourceKind::File(then), files) = (&declared.kind, declared.files()) else { return false };
    then.are_current(&files, Stamp::of) && files.files().all(|path| Input::open(path).is_ok())
}

/// Deals with the state of a job once it has ended.
#[derive(Clone, Copy)]
pub struct Cleanup {
    pub mark: Mark,
    pub command: u64,
    /// The [`crate::state::FirstAttempt::id`] of the folders that this command has used, if any.
    pub id: Option<u64>,
    pub keep_state: bool,
    pub is_resuming: bool,
    /// Whether every other folder with this mark is known to be of a job that this one has replaced.
    pub replaces_others: bool,
}

impl Cleanup {
    pub fn removes_state(self, outcome: &Outcome) -> bool {
        match outcome {
            Outcome::Published(_) => !self.keep_state,
            Outcome::BadInput(_) => !self.keep_state && !self.is_resuming,
            Outcome::Refused(_) | Outcome::Failed(_) => false,
        }
    }

    /// Removes the job's folders unless they are of further use. That includes those of nodes that have died here, but
    /// not those of nodes that are still running. It sets aside those that may hold acknowledged batches which the job has
    /// forgotten. `end` is given if this process has been one of the job's nodes.
    pub fn run(self, state: &StateDir, outcome: &Outcome, end: Option<&End>) {
        if self.removes_state(outcome) || matches!(outcome, Outcome::Published(_)) {
            self.try_to_run(state, outcome, end).unwrap_or_else(|error| tracing::warn!("{error:#}"));
        }
    }

    fn try_to_run(self, state: &StateDir, outcome: &Outcome, end: Option<&End>) -> Result<()> {
        let nodes = state.nodes_marked(self.mark)?;
        // Other nodes that share the state folder are deleting their own folders, which may go at any moment.
        let is_own =
            |folder: &NodeDir| folder.first_attempt().is_ok_and(|it| it.is_some_and(|it| Some(it.id) == self.id));
        let mut own = nodes.iter().map(|&node| state.node(node)).filter(is_own);
        let job = end.and_then(|it| it.job_id).or_else(|| Some(own.find_map(|folder| folder.saved_job().ok()?)?.id));
        let tidy = |node: usize| {
            let (folder, unwanted) = (state.node(node), Reason::Unwanted(self.mark, self.command));
            let Ok(_lock) = state.lock_node(node, Duration::ZERO) else { return Ok(()) };
            if folder.mark()? != Some(self.mark) {
                return Ok(());
            }
            // Two jobs of `--peers` can have one mark, and a node that could not write still has its last job's folder.
            // Only the manifest says whose the batches are.
            let saved = folder.saved_job()?.filter(|it| Some(it.id) == job);
            let is_of_job = is_own(&folder) || saved.is_some();
            // The job may have read no folder of another rank. A node notes for itself whether it could read its own.
            let is_stranded = |it| end.is_some_and(|end| end.node != node && end.may_have_forgotten(it));
            let was_unread = is_of_job && folder.first_attempt()?.is_some_and(|it| it.was_unread);
            if !self.keep_state
                && (was_unread || saved.as_ref().is_some_and(is_stranded))
                && folder.has_saved_reads()?
            {
                return keep_apart(state, node, &folder);
            }
            // A job with a stream blames its input only if that holds no reads.
            let is_spent = saved.is_some_and(|it| match outcome {
                Outcome::Published(success) => success.only_host.is_none(),
                _ => it.has_stream(),
            });
            match (self.keep_state, is_of_job) {
                (true, true) => folder.amend_note(|first| (first.has_succeeded, first.later_command) = (true, None)),
                (false, true) => {
                    clear_away(state, node, &folder, if is_spent { Reason::Spent(self.command) } else { unwanted })
                }
                (false, false) if self.replaces_others || !folder.has_saved_reads()? => {
                    clear_away(state, node, &folder, unwanted)
                }
                _ => Ok(()),
            }
        };
        nodes.par_iter().for_each(|&node| tidy(node).unwrap_or_else(|error| tracing::warn!("{error:#}")));
        Ok(())
    }
}
