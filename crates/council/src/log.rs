//! One seat's record, as `openraft`'s log store.

use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{LogState, RaftLogReader};

use crate::archive::Archive;
use crate::record::Record;
use crate::types::{Charter, Entry, LogId, SeatId, Types, Vote};

#[derive(Clone)]
pub(crate) struct Log {
    pub id: SeatId,
    pub archive: Arc<Archive>,
}

impl Log {
    pub fn with<T>(&self, visit: impl FnOnce(&mut Record) -> T) -> io::Result<T> {
        self.archive.with(self.id, visit).ok_or_else(|| io::Error::other("the seat has been given up"))
    }

    pub fn charter(&self) -> Option<Charter> {
        self.with(|record| record.allegiance().charter).ok()?
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        self.with(|record| record.log.iter().filter(|entry| range.contains(&entry.log_id.index)).cloned().collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        self.with(|record| record.vote)
    }
}

/// Only votes and entries are promises to others. All other edits ride along with the next of those.
impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        self.with(|record| LogState { last_purged_log_id: record.purged, last_log_id: record.last_log() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let previous = self.with(|record| record.vote.replace(*vote))?;
        // Learning that our candidate has won promises nothing new. Syncing would stall its first heartbeats.
        if previous.is_none_or(|previous| previous.leader_id != vote.leader_id) {
            self.archive.sync().await;
        }
        Ok(())
    }

    async fn save_committed(&mut self, committed: Option<LogId>) -> io::Result<()> {
        self.with(|record| record.committed = committed)
    }

    async fn read_committed(&mut self) -> io::Result<Option<LogId>> {
        self.with(|record| record.committed)
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        self.with(|record| record.log.extend(entries))?;
        self.archive.after_sync(|| flushed.io_completed(Ok(())));
        Ok(())
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.with(|record| record.log.retain(|entry| last.is_some_and(|last| entry.log_id.index <= last.index)))
    }

    async fn purge(&mut self, through: LogId) -> io::Result<()> {
        self.with(|record| {
            record.log.retain(|entry| entry.log_id.index > through.index);
            record.purged = Some(through);
        })
    }
}
