//! Where clients hand in batches.
//!
//! In each epoch every batch name has one *registrar*, which has learnt from the roll call what any member holds under
//! that name. So it alone can tell a batch that is sent again, which is welcome, from another under the same name.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Interrupted, Interrupter};
use thresh_reads::Batch;

use super::copier::Copier;
use super::{Stamp, Store};
use crate::protocol::Response;
use crate::source::{BatchId, Source, hash_of};

/// The rank that registers a batch, in a team of `size`.
pub(crate) fn registrar(id: BatchId, size: usize) -> usize {
    (hash_of(&id.source).wrapping_add(id.ordinal) % size as u64) as usize
}

/// One member's desk in one epoch.
pub(crate) struct Desk {
    pub store: Arc<Store>,
    pub copier: Arc<Copier>,
    pub interrupter: Interrupter,
    pub rank: usize,
    pub size: usize,
    /// Whether the job has had two hosts, and now has one.
    pub lacks_second_host: bool,
    /// Whether some of the job's nodes are not in the team, so that the register may lack what they hold.
    pub lacks_nodes: bool,
    /// The digest under each name that this member registers.
    pub register: Mutex<BTreeMap<BatchId, u64>>,
}

impl Desk {
    /// Answers [`Response::Done`] only once the batch is synced on two nodes.
    pub async fn submit(&self, source: &Source, ordinal: u64, batch: Batch) -> Response {
        let id = BatchId { source: source.id, ordinal };
        if registrar(id, self.size) != self.rank {
            return Response::Later("another node registers this batch".to_owned());
        }
        if source.closed.is_some_and(|extent| ordinal >= extent.batches) {
            return Response::Refused(format!("{source} is closed, and has no batch {ordinal}"));
        }
        // Every batch of a closed stream has been saved once. Only its holders can tell whether this is the same.
        if source.closed.is_some() && self.lacks_nodes && !self.register.lock().contains_key(&id) {
            let remedy = "start the missing nodes, with empty folders if theirs are lost";
            return Response::Later(format!("a missing node may hold batch {ordinal} of {source}; {remedy}"));
        }
        if *self.register.lock().entry(id).or_insert(batch.digest()) != batch.digest() {
            return Response::Refused(format!("batch {ordinal} of {source} was submitted before with other reads"));
        }
        if self.lacks_second_host {
            return Response::Later("no second host is left to hold a copy".to_owned());
        }
        let stamp = Stamp { id, epoch: self.copier.epoch, first: true };
        let here = self.store.take(stamp, batch.clone(), true, self.copier.limit);
        let (here, there) = tokio::join!(biased; here, self.copier.copy(id, &batch, true));
        match here.map_err(Interrupted::from).and_then(|is_in_time| there.map(|()| is_in_time)) {
            Ok(true) => Response::Done,
            Ok(false) => Response::Later("the epoch is over".to_owned()),
            Err(cause) => {
                self.interrupter.interrupt(cause.clone());
                Response::Later(cause.to_string())
            }
        }
    }
}
