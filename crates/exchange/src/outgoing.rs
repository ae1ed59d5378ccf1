//! A frame that has yet to be written, and the part of the send budget that it holds until then.

use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;

use crate::frame::{self, Kind};
use crate::gauges::Gauges;

/// A frame that is being filled, or that is waiting for a link's writer.
pub(crate) struct Outgoing {
    pub frame: Vec<u8>,
    pub step: u32,
    pub kind: Kind,
    /// The part of the send budget that the frame holds until it is dropped.
    pub credit: Option<Credit>,
}

impl Outgoing {
    pub fn new(step: u32, kind: Kind, room: usize) -> Self {
        Self { frame: frame::begin(room), step, kind, credit: None }
    }
}

/// Permission to have so many bytes waiting to be sent. Dropping it returns them to the node's send budget.
pub(crate) struct Credit {
    permit: OwnedSemaphorePermit,
    pub gauges: Arc<Gauges>,
}

impl Credit {
    pub fn new(permit: OwnedSemaphorePermit, gauges: &Arc<Gauges>) -> Self {
        gauges.buffer(permit.num_permits());
        Self { permit, gauges: gauges.clone() }
    }

    pub fn merge(&mut self, mut other: Self) {
        let all = other.permit.num_permits();
        self.permit.merge(other.permit.split(all).expect("it has that many"));
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        self.gauges.unbuffer(self.permit.num_permits());
    }
}
