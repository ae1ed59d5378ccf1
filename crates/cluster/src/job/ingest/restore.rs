//! Restores the replicas of files' batches while the team goes on with the assembly.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures_util::{StreamExt, TryFutureExt, TryStreamExt, stream};
use thresh_exchange::Result;

use super::Ingest;
use super::reconcile::Lacking;
use crate::job::checkpoints::sync_inputs;
use crate::store::Store;
use crate::store::replicator::{Replicator, at_once_in_background};

impl Ingest<'_> {
    /// Sends the lacking replicas, of which none is larger than `bytes`, and syncs the saved batches, all in the background.
    /// The `targets`, which have been sent any since the last inventory, sync them too.
    ///
    /// A replica that cannot be sent ends the epoch. A sync that fails is met again by the one that publishing waits for.
    pub(super) fn finish_saving(&self, lacking: Vec<Lacking>, targets: BTreeSet<usize>, bytes: u64) {
        let (store, replicator) = (self.store.clone(), self.replicator.clone());
        let (team, reporter) = (self.member.team.clone(), self.reporter.clone());
        let (at_once, scheduler) = (at_once_in_background(bytes), self.scheduler.clone());
        let disk_of_genomes = self.config.spec.task.fasta().map(|_| self.disk.clone());
        self.member.team.spawn(async move {
            let restore = |lacking| restore(store.clone(), replicator.clone(), lacking);
            let sending = stream::iter(lacking).map(Ok).try_for_each_concurrent(at_once, restore);
            let restoring = sending.and_then(|()| replicator.sync(targets));
            let restored = async move {
                let restored =
                    tokio::select! { biased; done = restoring => done, cause = team.interruption() => Err(cause) };
                restored.map_err(|cause| team.interrupter().interrupt(cause))
            };
            let synced = async {
                if let Some(disk) = disk_of_genomes {
                    scheduler.offload(move || sync_inputs(&*disk)).await?;
                }
                store.sync().await
            };
            if let (Ok(()), Ok(())) = tokio::join!(biased; restored, synced) {
                reporter.all_saved();
            }
        });
    }

    /// Syncs in the background, here and at the `targets`, while the team waits. A sync that fails is met again by the next.
    pub(super) fn sync_meanwhile(&self, targets: BTreeSet<usize>) {
        let (store, replicator, team) = (self.store.clone(), self.replicator.clone(), self.member.team.clone());
        self.member.team.spawn(async move {
            let synced = async { tokio::join!(biased; store.sync(), replicator.sync(targets)) };
            tokio::select! { biased; _ = team.interruption() => {}, _ = synced => {} }
        });
    }
}

async fn restore(store: Arc<Store>, replicator: Arc<Replicator>, lacking: Lacking) -> Result<()> {
    let batch = store.fetch(lacking.version).await?;
    replicator.replicate_in_background(&lacking.targets, lacking.version, &batch).await
}
