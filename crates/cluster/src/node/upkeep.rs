//! What a node sees to in the background, whether or not it is in a team.

use std::sync::Arc;
use std::time::Duration;

use crate::control::follower::Follower;
use crate::control::progress::Progress;
use crate::job::node_context::NodeContext;
use crate::protocol::Request;
use crate::protocol::messages::State;
use crate::source::Source;

/// A node looks this often for files that have been deleted from its folder.
const FOLDER_CHECK: Duration = Duration::from_secs(10);
/// The rest before a leader is told again what a pipe has brought.
const REST: Duration = Duration::from_secs(1);

/// Saves again what is deleted from the node's folder, in a team or not. A node that cannot has a broken disk.
pub(super) async fn guard_folder(context: Arc<NodeContext>, follower: Arc<Follower>) {
    loop {
        tokio::time::sleep(FOLDER_CHECK).await;
        if follower.contact.borrow().has_ended {
            return;
        }
        if let Err(error) = context.store.restore_folder(context.manifest.clone().restore()).await {
            context.blame_own_disk(None, &error);
        }
    }
}

/// Tells any leader that waits for a pipe of this process what that has brought.
pub(super) async fn confirm_pipes(follower: Arc<Follower>) {
    let mut updates = follower.job_update.subscribe();
    let awaited = || follower.manifest.inspect(|it| follower.config.pipe_checksums.awaited_by(it)).flatten();
    while updates.changed().await.is_ok() {
        while let Some((source, checksum)) = awaited() {
            follower.ask_leader(Request::closing(source, checksum)).await;
            tokio::time::sleep(REST).await;
        }
    }
}

/// Looks for damage to the node's batches, in a team or not. To those of files only while the job waits, since the patrol takes
/// them out of the page cache. The next team replaces what it drops, and without one the other holder's copier does.
pub(super) async fn patrol(context: Arc<NodeContext>, progress: Arc<Progress>) {
    let reports = progress.state_changes();
    let is_guarded = |source| {
        matches!(reports.borrow().state, State::AwaitingStreams | State::Paused(_) | State::Published)
            || context.manifest.inspect(|it| it.source(source).is_some_and(Source::is_stream)) == Some(true)
    };
    context.store.patrol(is_guarded, |damage| _ = context.blame_own_disk(None, &damage)).await;
}
