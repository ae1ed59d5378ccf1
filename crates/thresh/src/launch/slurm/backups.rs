//! Keeps a [`Backup`] in each host's scratch space of the reads that it saves in `OUT/state`.
//!
//! Neither place is safe alone. A site may wipe the scratch space when an allocation ends, and one disk may hold all of OUT.
//!
//! | OUT is stored | A backup is kept | If it fails or hangs | After a success |
//! |---|---|---|---|
//! | On one of the job's hosts | Always, and in `/var/tmp` [if that will do](state_place::for_backups) | The node's disk counts as faulty | It stays, unless the files can be read again and are not to be kept |
//! | Elsewhere, as far as can be seen | If the job has a stream | The node warns, and goes on. So it does beyond half of the free room | It goes |

use std::time::Duration;

use anyhow::Result;
use thresh_cluster::Outcome;
use thresh_files::{Access, Lock};

use super::peer_list::PeerList;
use super::{fallbacks, state_place};
use crate::args::Job;
use crate::output::end::End;
use crate::process::patience::Patience;
use crate::record::{Attempt, Backup, Cleanup, NodeDisk, warn_of_no_backup};
use crate::state::lock::{FolderLock, TIME_TO_DIE};
use crate::state::{StateDir, unless_hung};

/// A host's folder of backups, while a task writes one there.
pub struct Backups {
    state: StateDir,
    locks: ([Lock; 2], FolderLock),
    /// See [`PeerList::server`].
    server: Option<String>,
    has_streams: bool,
    patience: Patience,
}

impl Backups {
    /// Gives the disk of a node in `shared` a backup, if it needs one.
    pub fn begin(
        job: &Job,
        shared: &StateDir,
        (list, host): (&PeerList, &str),
        attempt: &Attempt,
        disk: &mut NodeDisk,
        patience: &Patience,
    ) -> Result<Option<Self>> {
        let (is_needed, has_streams) = (list.server.is_some(), !job.cluster.stream.is_empty());
        let Some(node) = disk.folder.node.filter(|_| is_needed || has_streams) else { return Ok(None) };
        let mut nodes_here = list.nodes_by_host.get(host).cloned().unwrap_or_default();
        nodes_here.insert(node);
        let (shared, id) = (shared.clone(), list.id);
        let (cleanup, placement) = (Cleanup { earlier: None, ..attempt.cleanup() }, attempt.placement.clone());
        let limit = (!is_needed).then(|| patience.clone());
        let begin = move || {
            let state = state_place::for_backups(&shared, is_needed)?;
            let folder_lock = state.lock(state.path(), Access::Shared)?;
            let locks = (state.lock_task(id, node, TIME_TO_DIE)?, folder_lock);
            cleanup.give_up_all_in(&state);
            // The host may have run other nodes in earlier steps. A folder that cannot be moved stays where it is.
            for other in state.folders()?.iter().filter(|it| it.id == id) {
                if let Some(number) = other.node.filter(|it| !nodes_here.contains(it))
                    && let Ok(_lock) = state.lock_task(id, number, Duration::ZERO)
                {
                    let _ = fallbacks::unite(&state.folder(id, Some(node)), other);
                }
            }
            let room = state.free_bytes() / 2 / nodes_here.len() as u64;
            let disk = NodeDisk::open(&state, &placement, node)?;
            let manifests = disk.folder.manifests().unwrap_or_default();
            anyhow::Ok((Backup::new(disk, limit, room)?, manifests, state, locks))
        };
        let begun = if is_needed {
            unless_hung(job, begin)
        } else {
            patience.wait_for(begin).unwrap_or_else(|it| Err(it.into()))
        };
        let (backup, manifests, state, locks) = match begun {
            Err(error) if !is_needed => return Ok(None).inspect(|_| warn_of_no_backup(&error)),
            begun => begun?,
        };
        // OUT may have been rolled back or damaged. Its manifest would be written over the only one that knows of some closings.
        disk.folder.learn_from(&manifests, attempt.placement.identity.mark().job)?;
        disk.backup = Some(backup);
        if let Some(server) = list.server.as_ref().filter(|_| has_streams && node == 0) {
            tracing::warn!(
                "OUT is stored on {server} alone, so acknowledged reads outlast that host only if {} outlasts the allocation; if \
                 the site wipes that, give a --state-dir on the hosts' own disks that lasts",
                state.path().display()
            );
        }
        Ok(Some(Self { state, locks, server: list.server.clone(), has_streams, patience: patience.clone() }))
    }

    /// Deals with the backups of the job once the task's node has ended.
    pub fn finish(self, cleanup: &Cleanup, end: &End) {
        let (place, cleanup, end) = (self.state.path().display().to_string(), cleanup.clone(), end.clone());
        if let Err(silence) = self.patience.clone().wait_for(move || self.tidy(&cleanup, &end)) {
            tracing::warn!("{place} has not been cleared away: {silence}");
        }
    }

    fn tidy(self, cleanup: &Cleanup, end: &End) {
        let Self { state, locks: (task_locks, folder_lock), server, has_streams, .. } = self;
        let has_succeeded = matches!(end.outcome, Outcome::Published(_));
        let keep_state = cleanup.keep_state || has_streams && has_succeeded && server.is_some();
        if has_succeeded && server.is_none() {
            drop(task_locks);
            cleanup.remove_backups(&state);
        } else {
            Cleanup { keep_state, ..cleanup.clone() }.run(&state, &end.outcome, Some(end));
            drop(task_locks);
        }
        // Only now, so that a task which gets the folder to itself finds no backup that another is still removing.
        drop(folder_lock);
        if let Some((server, id)) = server.zip(cleanup.id).filter(|_| has_succeeded && keep_state) {
            let place = state.folder(id, None).job_folder().0;
            tracing::warn!(
                "OUT is stored on {server} alone, so {} keeps a backup of the saved reads; remove it once OUT has been copied",
                place.display()
            );
        }
        state.remove_if_unused();
    }
}
