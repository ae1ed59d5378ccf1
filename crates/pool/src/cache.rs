//! A value that can be computed again, and so is dropped instead of being spilled when the pool needs its memory.

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use crate::cell::Loaded;
use crate::pool::{Evictable, Pool, Priority, Queue, Reservation};

/// Holds a value, with the priority [`Priority::Low`], or nothing.
pub struct Cache<T>(Arc<Slot<T>>);

struct Slot<T>(Mutex<Option<Arc<(T, Reservation)>>>);

impl<T> Default for Cache<T> {
    fn default() -> Self {
        Self(Arc::new(Slot(Mutex::new(None))))
    }
}

impl<T: Send + Sync + 'static> Cache<T> {
    /// The value, if there is one.
    pub fn get(&self) -> Option<Loaded<'_, T>> {
        self.0.0.lock().clone().map(Loaded::new)
    }

    /// Keeps a value that holds so many bytes, if the pool has room for them.
    pub fn offer(&self, bytes: usize, value: T, pool: &Arc<Pool>) {
        let Some(reservation) = pool.try_reserve(bytes, Priority::Low) else { return };
        if self.0.0.lock().replace(Arc::new((value, reservation))).is_none() {
            pool.register(&self.0, Queue::CleanLow);
        }
    }
}

impl<T: Send + Sync> Evictable for Slot<T> {
    fn try_evict(&self, _: Queue) -> io::Result<bool> {
        Ok(self.0.try_lock().map(|mut value| *value = None).is_some())
    }
}
