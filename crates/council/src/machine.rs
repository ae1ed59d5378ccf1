//! The ledger, as `openraft`'s state machine. It lives in memory, and is rebuilt from the checkpoint and the log.

use std::io;
use std::sync::Arc;

use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};

use crate::Ledger;
use crate::bulletin::Bulletin;
use crate::log::Log;
use crate::record::Checkpoint;
use crate::types::{Charter, Encoded, LogId, Proposal, Snapshot, SnapshotMeta, StoredMembership, Types};

#[derive(Clone)]
pub(crate) struct Machine<L> {
    log: Log,
    bulletin: Arc<Bulletin<L>>,
    meta: SnapshotMeta,
    charter: Option<Charter>,
    ledger: Arc<L>,
}

impl<L: Ledger> Machine<L> {
    pub fn new(log: Log, bulletin: Arc<Bulletin<L>>) -> Self {
        Self { log, bulletin, meta: SnapshotMeta::default(), charter: None, ledger: Arc::default() }
    }

    /// Returns whether the record changed. It does not if it has a checkpoint as recent.
    fn keep_checkpoint(&self, ledger: Encoded) -> io::Result<bool> {
        self.log.with(|record| {
            let is_newer = record.checkpoint.as_ref().is_none_or(|kept| kept.meta.last_log_id < self.meta.last_log_id);
            if is_newer {
                record.checkpoint = Some(Checkpoint { meta: self.meta.clone(), ledger, charter: self.charter });
            }
            is_newer
        })
    }
}

impl<L: Ledger> RaftSnapshotBuilder<Types> for Machine<L> {
    type SnapshotData = Encoded;

    /// Needs no sync: the checkpoint reaches the slate in the same blob as the purge that it allows.
    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let ledger = Encoded::new(&(self.charter, &*self.ledger));
        self.keep_checkpoint(ledger.clone())?;
        Ok(Snapshot { meta: self.meta.clone(), snapshot: ledger })
    }
}

impl<L: Ledger> RaftStateMachine<Types> for Machine<L> {
    type SnapshotData = Encoded;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.meta.last_log_id = Some(entry.log_id);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(Proposal { charter, command }) => {
                    self.charter = Some(charter);
                    Arc::make_mut(&mut self.ledger).apply(postcard::from_bytes(&command.0).map_err(io::Error::other)?)
                }
                EntryPayload::Membership(membership) => {
                    self.meta.last_membership = StoredMembership::new(Some(entry.log_id), membership)
                }
            }
            self.bulletin.post_ledger(self.charter, self.meta.last_log_id, &self.ledger);
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, ledger: Encoded) -> io::Result<()> {
        let (charter, decoded) = postcard::from_bytes(&ledger.0).map_err(io::Error::other)?;
        (self.meta, self.charter, self.ledger) = (meta.clone(), charter, Arc::new(decoded));
        if self.keep_checkpoint(ledger)? {
            self.log.archive.sync().await;
        }
        self.bulletin.post_ledger(self.charter, self.meta.last_log_id, &self.ledger);
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.log.with(|record| {
            record.checkpoint.as_ref().map(|kept| Snapshot { meta: kept.meta.clone(), snapshot: kept.ledger.clone() })
        })
    }
}
