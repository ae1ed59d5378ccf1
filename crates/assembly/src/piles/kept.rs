//! Keeps the marks of a node's batches until their answers have come, if memory is ample. Otherwise they are found twice, which
//! costs less than spilling them.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use thresh_pool::{Pool, Priority, Reservation};

use super::marks::Marks;

/// The marks are kept if they take at most one part in so many of the pool. The table will need twice as much as they do.
const POOL_DIVISOR: u64 = 4;

/// The marks of some batches, by their positions among those that the node has scanned.
pub(super) struct KeptMarks<'a> {
    /// It is `None` if no marks are kept.
    pool: Option<&'a Arc<Pool>>,
    batches: Mutex<BTreeMap<usize, (Marks, Reservation)>>,
}

impl<'a> KeptMarks<'a> {
    /// For a node whose batches have about so many marks.
    pub fn new(pool: &'a Arc<Pool>, marks: u64) -> Self {
        let has_room = Marks::kept_bytes(marks as usize, 0) as u64 <= pool.limit() / POOL_DIVISOR;
        Self { pool: has_room.then_some(pool), batches: Mutex::default() }
    }

    /// Keeps a copy of a batch's marks, if there is room.
    pub fn offer(&self, batch: usize, marks: &Marks) {
        let bytes = Marks::kept_bytes(marks.middles.len(), marks.buckets().count());
        if let Some(pool) = self.pool.filter(|pool| !pool.is_short())
            && let Some(reservation) = pool.try_reserve(bytes, Priority::Low)
        {
            let kept = marks.to_kept();
            self.batches.lock().insert(batch, (kept, reservation));
        }
    }

    /// Takes out the marks of a batch, if they were kept.
    pub fn take(&self, batch: usize) -> Option<Marks> {
        self.batches.lock().remove(&batch).map(|(marks, _)| marks)
    }
}
