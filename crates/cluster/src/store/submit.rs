//! Takes a stream's batches from clients.
//!
//! In each epoch, one member of the team is the primary for each batch name. When the epoch began, it learnt which
//! versions the members hold under its names. So it can tell a batch that is sent again, which is welcome, from other
//! reads under the same name, which it refuses.
//!
//! While at most one node is absent, the team holds every batch that was ever acknowledged, and that is the whole
//! rule. With two or more absent, a name that the primary does not know may belong to a batch that only they hold. It
//! cannot tell whether the client is restoring that batch or sending other reads. So it saves the batch as a
//! *provisional* version, which keeps no other version out, and the question is settled when the stream is closed:
//!
//! 1. The client sends every member the list of its batches' digests. A primary refuses the list if it would refuse
//!    one of those batches now, for example because the absent nodes have come back with an older version.
//! 2. Every member syncs the list, and the client has the leader close the stream with the list's checksum.
//! 3. From then on only the listed versions are accepted or counted.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Interrupted, Interrupter};
use thresh_reads::Batch;

use super::Store;
use super::replicator::Replicator;
use crate::protocol::{Durability, Response, primary};
use crate::source::{BatchDigests, BatchId, BatchVersion, Source, SourceId};

/// What the whole team held of a stream when the epoch began.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) struct StreamLength {
    /// One more than the highest ordinal.
    pub batches: u64,
    /// Whether the client marked that batch as its last.
    pub is_final: bool,
}

/// Answers clients for one member in one epoch.
pub(crate) struct SubmitHandler {
    pub store: Arc<Store>,
    pub replicator: Arc<Replicator>,
    pub interrupter: Interrupter,
    /// Is called for each batch that has been saved, to show progress.
    pub on_saved: Box<dyn Fn() + Send + Sync>,
    /// Why this team cannot acknowledge batches, if it cannot.
    pub hindrance: Option<String>,
    /// The number of the job's nodes that are not in the team.
    pub absent: usize,
    pub lengths: BTreeMap<SourceId, StreamLength>,
    /// The known versions under each name for which this member is the primary.
    pub versions: Mutex<BTreeMap<BatchId, Vec<BatchVersion>>>,
}

impl SubmitHandler {
    /// Answers [`Response::Done`] only once the batch is synced on two nodes.
    pub async fn submit(&self, stream: &Source, ordinal: u64, batch: Batch) -> Response {
        let (id, replicator) = (BatchId { source: stream.id, ordinal }, &self.replicator);
        if primary(id, replicator.members.len()) != replicator.rank {
            return Response::Later("another node is the primary for this batch".to_owned());
        }
        if stream.closed.is_some_and(|checksum| ordinal >= checksum.batches) {
            return Response::Refused(format!("{stream} is closed, and has no batch {ordinal}"));
        }
        if let Some(hindrance) = &self.hindrance {
            return Response::Later(hindrance.clone());
        }
        let version = match self.admit(stream, id, batch.digest()) {
            Ok(version) => version,
            Err(refusal) => return Response::Refused(refusal),
        };
        let (epoch, own_copy) = (replicator.epoch, batch.clone());
        let put = move |store: &Store| store.put(epoch, version, true, &own_copy);
        let here = self.store.write(put, Durability::Sync, replicator.disk_timeout);
        let (here, there) = tokio::join!(biased; here, replicator.replicate(version, &batch, Durability::Sync));
        let is_in_time = here.map_err(Interrupted::from).and_then(|is_in_time| there.map(|()| is_in_time));
        if matches!(is_in_time, Ok(true)) {
            (self.on_saved)();
        }
        self.answer(is_in_time)
    }

    /// Decides whether a batch with this digest may be saved under its name, and as which version.
    fn admit(&self, stream: &Source, id: BatchId, digest: u64) -> Result<BatchVersion, String> {
        let new = BatchVersion {
            id,
            digest,
            epoch: self.replicator.epoch,
            is_provisional: false,
            origin: Default::default(),
        };
        if let Some(listed) = self.store.select_versions(stream) {
            return if listed.get(id.ordinal) == Some(digest) { Ok(new) } else { Err(other_reads(stream, id)) };
        }
        let length = self.lengths.get(&stream.id).copied().unwrap_or_default();
        if length.is_final && id.ordinal >= length.batches {
            return Err(format!("{stream} has ended after {} batches, and cannot be added to", length.batches));
        }
        let mut versions = self.versions.lock();
        let known = versions.entry(id).or_default();
        if is_ruled_out(digest, known) {
            return Err(other_reads(stream, id));
        }
        if let Some(&same) = known.iter().find(|version| version.digest == digest) {
            return Ok(same);
        }
        // Consecutive batches have different primaries, so the absent nodes can hardly have taken more than one batch
        // each beyond the last that this team holds.
        let may_be_on_absent_nodes = self.absent >= 2 && id.ordinal < length.batches + self.absent as u64;
        let new = BatchVersion { is_provisional: may_be_on_absent_nodes || !known.is_empty(), ..new };
        known.push(new);
        Ok(new)
    }

    /// Checks the list with which a client wants to close a stream, and answers [`Response::Done`] once it is synced.
    pub async fn prepare_close(&self, stream: &Source, digests: BatchDigests) -> Response {
        let refusal = match stream.closed {
            Some(checksum) if checksum == digests.checksum() => None,
            Some(_) => Some(format!("{stream} was closed with other reads than these")),
            None => self.find_contradiction(stream, &digests),
        };
        if let Some(refusal) = refusal {
            return Response::Refused(refusal);
        }
        let source = stream.id;
        let put = move |store: &Store| store.put_digests(source, Arc::new(digests)).map(|()| true);
        let written = self.store.write(put, Durability::Sync, self.replicator.disk_timeout).await;
        self.answer(written.map_err(Interrupted::from))
    }

    /// Says how the list differs from what is saved under this primary's names, if it does.
    fn find_contradiction(&self, stream: &Source, digests: &BatchDigests) -> Option<String> {
        let versions = self.versions.lock();
        versions.range(BatchId::all_of(stream.id)).find_map(|(&id, known)| match digests.get(id.ordinal) {
            Some(digest) => is_ruled_out(digest, known).then(|| other_reads(stream, id)),
            None => Some(format!(
                "more has been saved of {stream} than the {} batches given now; submit the whole stream, from its start",
                digests.batches()
            )),
        })
    }

    /// A write that fails ends the epoch, so that the leader can form a team without the failing disk or link.
    fn answer(&self, is_in_time: Result<bool, Interrupted>) -> Response {
        match is_in_time {
            Ok(true) => Response::Done,
            Ok(false) => Response::Later("the epoch is over".to_owned()),
            Err(cause) => {
                self.interrupter.interrupt(cause.clone());
                Response::Later(cause.to_string())
            }
        }
    }
}

/// Whether the versions that are `known` under a name keep a batch with this digest out.
///
/// A version that is not provisional keeps out new versions, and provisional ones that came after it. It does not keep
/// out another of its own kind, which happens when a write reached one node and was never acknowledged. Nothing shows
/// which of those two was acknowledged, so the stream may be closed with either.
fn is_ruled_out(digest: u64, known: &[BatchVersion]) -> bool {
    let mut binding = known.iter().filter(|version| !version.is_provisional);
    match known.iter().find(|version| version.digest == digest) {
        Some(same) => same.is_provisional && binding.any(|other| other.epoch < same.epoch),
        None => binding.next().is_some(),
    }
}

fn other_reads(stream: &Source, id: BatchId) -> String {
    format!("batch {} of {stream} was submitted before with other reads", id.ordinal)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_version_that_is_not_provisional_keeps_later_ones_out() {
        let id = BatchId { source: 7, ordinal: 0 };
        let known =
            [(10, 1, true), (20, 2, false), (30, 3, true), (40, 4, false)].map(|(digest, epoch, is_provisional)| {
                BatchVersion { id, digest, epoch, is_provisional, origin: Default::default() }
            });
        let ruled_out = [10, 20, 30, 40, 50].map(|digest| is_ruled_out(digest, &known));
        assert_eq!(ruled_out, [false, false, true, false, true]);
        assert!(!is_ruled_out(50, &known[..1]));
    }
}
