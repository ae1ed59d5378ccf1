//! Where clients hand in batches.
//!
//! In each epoch every batch name has one *primary*, which has learnt from the roll call what any member holds or
//! has witnessed under that name. So it alone can tell a batch that is sent again, which is welcome, from another under
//! the same name. It acts only in a team that is trusted to know of every batch that has been acknowledged.
//!
//! Each acknowledgement, even of a batch that is sent again, follows a pledge of the present epoch. Other reads under
//! that name can then have been pledged only in an earlier epoch, and every later roll call prefers the later pledge.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_exchange::{Interrupted, Interrupter};
use thresh_reads::Batch;

use super::replicator::Replicator;
use super::{Stamp, Store};
use crate::protocol::{Durability, Response, primary};
use crate::source::{BatchId, Source, SourceId};

/// One member's desk in one epoch.
pub(crate) struct SubmitHandler {
    pub store: Arc<Store>,
    pub replicator: Arc<Replicator>,
    pub interrupter: Interrupter,
    /// Why this team cannot be trusted to acknowledge batches, if it cannot.
    pub hindrance: Option<String>,
    /// How many batches those streams have whose last one is known. This outlasts a job state that is rolled back.
    pub lengths: BTreeMap<SourceId, u64>,
    /// The digest under each name that this member registers.
    pub register: Mutex<BTreeMap<BatchId, u64>>,
}

impl SubmitHandler {
    /// Answers [`Response::Done`] only once the batch is synced on two nodes, and its pledge on enough witnesses.
    pub async fn submit(&self, source: &Source, ordinal: u64, batch: Batch, is_trusted: bool) -> Response {
        let id = BatchId { source: source.id, ordinal };
        if primary(id, self.replicator.members.len()) != self.replicator.rank {
            return Response::Later("another node registers this batch".to_owned());
        }
        if source.closed.is_some_and(|checksum| ordinal >= checksum.batches) {
            return Response::Refused(format!("{source} is closed, and has no batch {ordinal}"));
        }
        if !is_trusted {
            return Response::Later(self.hindrance.as_deref().unwrap_or("the team is not ready").to_owned());
        }
        if let Some(length) = self.lengths.get(&source.id).filter(|&&length| ordinal >= length) {
            return Response::Refused(format!("{source} has ended after {length} batches, and cannot be added to"));
        }
        if *self.register.lock().entry(id).or_insert(batch.digest()) != batch.digest() {
            return Response::Refused(format!("batch {ordinal} of {source} was submitted before with other reads"));
        }
        let stamp = Stamp { id, epoch: self.replicator.epoch, first: true };
        let here = self.store.take(stamp, batch.clone(), Durability::Pledge, self.replicator.limit);
        let (here, there) = tokio::join!(biased; here, self.replicator.copy(id, &batch, Durability::Pledge));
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
