//! A frame that has yet to be written, and the part of the send budget that it holds until then.

use std::sync::Arc;

use tokio::sync::OwnedSemaphorePermit;

use crate::Sums;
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

    /// Takes over the messages of another frame.
    pub fn append(&mut self, other: Option<Self>) {
        if let Some(other) = other {
            self.frame.extend_from_slice(&other.frame[frame::OVERHEAD..]);
            other.credit.into_iter().for_each(|credit| self.add_credit(credit));
        }
    }

    pub fn add_credit(&mut self, credit: Credit) {
        match &mut self.credit {
            Some(held) => held.merge(credit),
            none => *none = Some(credit),
        }
    }

    /// Makes an end mark of it, which has these numbers and sums after its messages.
    pub fn ending(mut self, kind: Kind, numbers: &[u16], sums: Sums) -> Self {
        self.frame.reserve_exact(size_of_val(numbers) + Sums::BYTES);
        self.frame.extend(numbers.iter().flat_map(|number| number.to_le_bytes()).chain(sums.to_bytes()));
        Self { kind, ..self }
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
