//! Keeps what a node knows of the streams besides their batches: their [bindings](crate::binding), and the lists that close them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use super::{State, Store, segment};
use crate::binding::Bindings;
use crate::source::{BatchDigests, Source, SourceId};

impl Store {
    /// Writes the list with which a client wants to close a stream, and does not sync it. The list binds the whole stream.
    /// Returns `false` if `epoch`, in which it came, is over.
    pub fn put_digests(&self, epoch: u64, source: SourceId, digests: Arc<BatchDigests>) -> io::Result<bool> {
        let (key, bindings) = ((source, digests.checksum()), Bindings::of_closing(&digests, epoch));
        let is_written = self.state.lock().digest_lists.get(&key).is_some_and(|&(latest, _)| latest == epoch);
        let mut state = match is_written {
            true => self.state.lock(),
            false => self.append(|file, offset| segment::write_of_source(file, offset, epoch, source, &*digests))?.0,
        };
        state.note_list(epoch, source, digests);
        Ok(state.bind(epoch, source, bindings))
    }

    /// Keeps such a list in memory only.
    pub fn note_digests(&self, epoch: u64, source: SourceId, digests: Arc<BatchDigests>) {
        self.state.lock().note_list(epoch, source, digests);
    }

    /// Writes bindings of a stream, and does not sync them. Returns `false` if `epoch`, in which they came, is over.
    pub fn put_bindings(&self, epoch: u64, source: SourceId, bindings: Bindings) -> io::Result<bool> {
        let (mut state, _) =
            self.append(|file, offset| segment::write_of_source(file, offset, epoch, source, &bindings))?;
        Ok(state.bind(epoch, source, bindings))
    }

    /// Keeps bindings in memory only. Returns `false` if `epoch`, in which they came, is over.
    pub fn note_bindings(&self, epoch: u64, source: SourceId, bindings: Bindings) -> bool {
        let mut state = self.state.lock();
        let is_in_time = epoch >= state.fence;
        if is_in_time {
            state.noted_bindings.entry(source).or_default().merge(bindings);
        }
        is_in_time
    }

    /// The bindings that have been kept in memory only.
    pub fn noted_bindings(&self) -> BTreeMap<SourceId, Bindings> {
        self.state.lock().noted_bindings.clone()
    }

    /// The bindings that have been written, for each stream that has any.
    pub fn bindings(&self) -> BTreeMap<SourceId, Bindings> {
        let state = &mut *self.state.lock();
        state.found_bindings.sort_by_key(|&(epoch, ..)| epoch);
        for (_, source, bindings) in std::mem::take(&mut state.found_bindings) {
            state.bindings.entry(source).or_default().merge(bindings);
        }
        state.bindings.clone()
    }

    /// The epochs of which this process is sure to have every binding that is acknowledged. It has been a member in them, or has
    /// got all bindings of a process that knew them. This is never saved, since a disk may lose later records.
    pub fn known_epochs(&self) -> BTreeSet<u64> {
        self.state.lock().known_epochs.clone()
    }

    /// Adds `epoch` and those that its team knows, unless it is over, since the team's bindings may then have come too late.
    pub fn note_known_epochs(&self, epoch: u64, others: BTreeSet<u64>) {
        let mut state = self.state.lock();
        if epoch >= state.fence {
            state.known_epochs.extend(others.into_iter().chain([epoch]));
        }
    }

    /// Whether the stream is closed, and its list of digests is here.
    pub fn has_list_of(&self, stream: &Source) -> bool {
        stream.closed.is_some_and(|checksum| self.state.lock().digest_lists.contains_key(&(stream.id, checksum)))
    }

    /// If the stream is closed and its list of digests is here, hides all other versions and returns that list.
    pub fn select_versions(&self, stream: &Source) -> Option<Arc<BatchDigests>> {
        let mut state = self.state.lock();
        let (_, digests) = state.digest_lists.get(&(stream.id, stream.closed?))?.clone();
        state.selected.insert(stream.id, digests.clone());
        Some(digests)
    }
}

impl State {
    /// Takes on bindings, unless the epoch in which they came is over. Returns whether it did.
    fn bind(&mut self, epoch: u64, source: SourceId, bindings: Bindings) -> bool {
        let is_in_time = epoch >= self.fence;
        if is_in_time {
            self.bindings.entry(source).or_default().merge(bindings);
        }
        is_in_time
    }

    pub(super) fn note_list(&mut self, epoch: u64, source: SourceId, digests: Arc<BatchDigests>) {
        let (latest, _) = self.digest_lists.entry((source, digests.checksum())).or_insert((epoch, digests));
        *latest = epoch.max(*latest);
    }
}
