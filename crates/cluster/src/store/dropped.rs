//! Keeps the batches of a file from coming back once the file has turned out to give other reads.
//!
//! They stay in their segments. An empty file, `dropped-SOURCE-EPOCH`, says that all which were saved before that epoch are void.
//! The members of a team share that epoch before they save anything, so whoever holds a new batch can tell any later team.

use std::collections::BTreeMap;
use std::io;

use super::Store;
use crate::source::{BatchVersion, SourceId};

const PREFIX: &str = "dropped-";

/// The epoch before which the batches of each such source are void.
#[derive(Default)]
pub(super) struct Dropped(BTreeMap<SourceId, u64>);

impl Dropped {
    /// Takes the names in a node's folder.
    pub fn among(names: &[String]) -> Self {
        let parse = |name: &String| {
            let (source, epoch) = name.strip_prefix(PREFIX)?.split_once('-')?;
            Some((SourceId::from_str_radix(source, 16).ok()?, epoch.parse().ok()?))
        };
        let mut dropped = Self::default();
        names.iter().filter_map(parse).for_each(|(source, epoch)| dropped.add(source, epoch));
        dropped
    }

    pub fn contains(&self, version: BatchVersion) -> bool {
        version.epoch < self.before(version.id.source)
    }

    fn before(&self, source: SourceId) -> u64 {
        self.0.get(&source).copied().unwrap_or(0)
    }

    fn add(&mut self, source: SourceId, epoch: u64) {
        self.0.insert(source, self.before(source).max(epoch));
    }
}

impl Store {
    /// The epoch before which the batches of a source are void. It is 0 for nearly all.
    pub fn dropped_before(&self, source: SourceId) -> u64 {
        self.state.lock().dropped.before(source)
    }

    /// Drops the batches of a source that were saved before an epoch. That is written down if this node `saves_batches`.
    pub fn drop_before(&self, source: SourceId, epoch: u64, saves_batches: bool) -> io::Result<()> {
        if saves_batches {
            let _running = self.begin_disk_work();
            self.platform.disk.open(&format!("{PREFIX}{source:016x}-{epoch}"))?.sync()?;
            self.platform.disk.sync()?;
        }
        let state = &mut *self.state.lock();
        state.dropped.add(source, epoch);
        state.replicas.retain(|_, replica| !state.dropped.contains(replica.version));
        Ok(())
    }
}
